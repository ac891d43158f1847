//! A cluster in a temporary directory, supervised by the test process.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use tempfile::TempDir;
use tokio::sync::SemaphorePermit;
use zledger_client::Client;
use zledger_config::ServerConfig;
use zledger_config::layout::{self, ReplicaFiles};
use zledger_testbed::{Cluster, ClusterOptions, Controller, ReplicaName, Topology};

use super::{BINARY, Ledger, TIMEOUT, print_logs_on_panic, reserve_processes};

/// Banks 1 and 2 exist in every cluster. A bank can hold accounts in any region.
const BANKS_PER_REGION: u16 = 2;
/// Small enough that restarts in a short test load snapshots.
const SNAPSHOT_INTERVAL: u64 = 20;

/// Dereferences to the [`Ledger`] that the cluster serves.
pub struct TestCluster {
    pub controller: Controller,
    pub topology: Topology,
    /// An operator's client for each replica, so that polling reuses its connection.
    pub(super) status_clients: BTreeMap<ReplicaName, Client>,
    ledger: Ledger,
    cluster: Cluster,
    directory: TempDir,
    _permit: SemaphorePermit<'static>,
}

impl TestCluster {
    pub async fn start(regions: &[&str], replica_count: u8) -> Self {
        Self::start_with_options(regions, replica_count, |_| {}).await
    }

    /// Starts a cluster in which one cut link holds its transfers.
    pub async fn start_without_detours(regions: &[&str], replica_count: u8) -> Self {
        Self::start_with_options(regions, replica_count, |options| options.allows_detours = false)
            .await
    }

    pub async fn start_with_options(
        regions: &[&str],
        replica_count: u8,
        customize: impl FnOnce(&mut ClusterOptions),
    ) -> Self {
        let topology = Topology::new(regions, replica_count, BANKS_PER_REGION);
        let directory = tempfile::tempdir().unwrap();
        let mut options = ClusterOptions::new(directory.path(), BINARY, topology);
        // Repeated faults would otherwise lengthen the hold-down to minutes.
        options.link_settings.max_hold_down_ms = options.link_settings.hold_down_ms;
        options.snapshot_interval = Some(SNAPSHOT_INTERVAL);
        customize(&mut options);
        let topology = options.topology.clone();
        let permit = reserve_processes(topology.list_replicas().len()).await;
        let cluster = Cluster::start(options).await.unwrap();
        let (controller, ledger) =
            (cluster.get_controller(), Ledger::new(cluster.get_cluster_file()));
        let status_clients = (topology.list_replicas().into_iter())
            .map(|replica| (replica.clone(), ledger.pin_client("operator", &replica)))
            .collect();
        Self { controller, topology, status_clients, ledger, cluster, directory, _permit: permit }
    }

    /// Kills the leader of `region`, waits until another replica leads, and brings the first back.
    pub async fn replace_leader(&self, region: &str) {
        let leader = self.wait_for_leader(region, None).await;
        self.controller.kill(&leader).await.unwrap();
        self.wait_for_leader(region, Some(&leader)).await;
        self.restart_replicas(&[leader]).await;
    }

    pub async fn kill_replicas(&self, replicas: &[ReplicaName]) {
        for replica in replicas {
            self.controller.kill(replica).await.unwrap();
        }
    }

    /// Kills all of `replicas`, starts them again, and waits until they are ready.
    pub async fn restart_replicas(&self, replicas: &[ReplicaName]) {
        self.kill_replicas(replicas).await;
        for replica in replicas {
            self.controller.restart(replica).await.unwrap();
        }
        for replica in replicas {
            self.controller.wait_until_ready(replica, TIMEOUT).await.unwrap();
        }
    }

    /// Returns whether every replica of `region` has a snapshot at `height` or above.
    pub fn has_snapshots(&self, region: &str, height: u64) -> bool {
        self.cluster.get_cluster_file().regions[region].replicas.iter().all(|replica| {
            let entries = std::fs::read_dir(replica.data_directory.as_ref().unwrap()).unwrap();
            let names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
            let mut heights =
                names.filter_map(|name| name.strip_prefix("snapshot-")?.parse::<u64>().ok());
            heights.any(|snapshot_height| snapshot_height >= height)
        })
    }

    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    pub fn get_replica_files(&self, replica: &ReplicaName) -> ReplicaFiles {
        ReplicaFiles::new(&self.get_replica_directory(replica))
    }

    pub fn load_config(&self, replica: &ReplicaName) -> ServerConfig {
        ServerConfig::load(&self.get_replica_files(replica).config).unwrap()
    }

    pub fn read_log(&self, replica: &ReplicaName) -> String {
        std::fs::read_to_string(self.get_replica_directory(replica).join("server.log")).unwrap()
    }

    fn get_replica_directory(&self, replica: &ReplicaName) -> PathBuf {
        layout::get_replica_directory(self.get_directory(), &replica.region, replica.index)
    }

    /// Returns a client command of `zledger` for this cluster.
    pub fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(BINARY);
        command.args(arguments).arg("--cluster").arg(self.get_directory());
        command.args(["--timeout", &TIMEOUT.as_secs().to_string()]);
        command
    }

    pub fn run_command(&self, arguments: &[&str]) -> Output {
        self.build_command(arguments).output().unwrap()
    }

    /// Ends a test: checks that money is conserved, and that no replica exited by itself.
    pub async fn check_invariants(self) {
        self.ledger.check_conservation().await;
        if let Some(exit) = self.controller.get_status().await.unwrap().list_exits().next() {
            panic!("{exit}");
        }
    }
}

impl Deref for TestCluster {
    type Target = Ledger;

    fn deref(&self) -> &Ledger {
        &self.ledger
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        print_logs_on_panic(self.directory.path());
    }
}
