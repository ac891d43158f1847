//! The load and checker of `zledger bench`, running while a test injects faults itself.
//!
//! A scenario's steps wait for fixed times. A test instead waits for states, and so can assert that
//! a fault hit the intended moment on a machine of any speed.

use std::sync::Arc;

use tokio::sync::Barrier;
use zledger_bench::scenario::{Action, Step};
use zledger_bench::{ClusterLocation, Progress, Report, RunOptions, Scenario};
use zledger_client::api::{Status, Transfer, TransferRequest};
use zledger_config::ClusterFile;
use zledger_testbed::relay::LinkConditions;
use zledger_testbed::{ClusterOptions, LinkOptions, ProcessState, ReplicaName};

use super::{BINARY, TestCluster, wait_for_value, wait_until};

const REPLICA_COUNT: u8 = 7;
/// Replicas write snapshots throughout a test, and a restart also replays part of the log.
const SNAPSHOT_INTERVAL: u64 = 2000;
/// Far more blocks than an idle region makes while a test waits for them.
const PROGRESS_BLOCK_COUNT: u64 = 100;

/// The load is in euros, so it does not affect the test's own totals in yen.
const SCENARIO: &str = r#"
seed = 3
bank_count = 2
account_count = 2000
currencies = ["EUR"]
step = [{ action = "run", seconds = 2, label = "baseline" }]

[load]
transfers_per_second = 200
zipf_exponent = 0.99
hot_account_count = 2
hot_credit_percent = 30
overdraft_percent = 5
retry_percent = 5
local_reads_per_second = 30
status_reads_per_second = 10
proof_reads_per_second = 1
"#;
const CROSS_REGION_LOAD: &str =
    "cross_region_percent = 25\nrefund_percent = 10\nremote_reads_per_second = 10";

/// Divides a test's script into the labelled phases of the report.
pub struct Phases(Arc<Barrier>);

impl Phases {
    /// Ends the current phase, and returns once the next has started.
    pub async fn start_next(&self) {
        self.0.wait().await;
        self.0.wait().await;
    }
}

impl TestCluster {
    /// Starts region `sg` with seven replicas and peer proxies.
    pub async fn start_one_region() -> Self {
        Self::start_with_options(&["sg"], REPLICA_COUNT, |options| {
            options.snapshot_interval = Some(SNAPSHOT_INTERVAL);
            options.peer_proxies = true;
        })
        .await
    }

    /// Starts regions `sg` and `fra` with seven replicas each.
    pub async fn start_two_regions(
        conditions: LinkConditions,
        customize: impl FnOnce(&mut ClusterOptions),
    ) -> Self {
        Self::start_with_options(&["sg", "fra"], REPLICA_COUNT, |options| {
            options.snapshot_interval = Some(SNAPSHOT_INTERVAL);
            options.links = vec![LinkOptions { between: ["sg".into(), "fra".into()], conditions }];
            customize(options);
        })
        .await
    }

    /// Runs `script` under load, and checks everything that the load's clients received against
    /// the ledger's promises. `script` has one phase for each of `labels`, and must not issue money.
    pub async fn run_under_load(
        &self,
        labels: &[&str],
        script: impl AsyncFnOnce(&Phases),
    ) -> Report {
        let barrier = Arc::new(Barrier::new(2));
        let mut scenario = self.build_scenario().await;
        scenario.steps.extend(labels.iter().map(|&label| Step {
            name: "external".into(),
            action: Action::External(barrier.clone()),
            label: Some(label.into()),
            expect: Default::default(),
            caption: None,
        }));
        let cluster_file = self.controller.get_directory().join(ClusterFile::FILE_NAME);
        let options = RunOptions {
            hook: None,
            binary: BINARY.into(),
            location: ClusterLocation::Existing(cluster_file),
            progress: Progress::to_captured_output(),
        };
        let run_bench = async {
            let report = zledger_bench::run_scenario(scenario, options).await.unwrap();
            println!("{}", zledger_bench::format_summary(&report));
            assert!(report.passed && report.checked.transfer_count > 0);
            report
        };
        let run_script = async {
            barrier.wait().await;
            script(&Phases(barrier.clone())).await;
            barrier.wait().await;
        };
        tokio::join!(run_bench, run_script).0
    }

    async fn build_scenario(&self) -> Scenario {
        let regions = &self.topology.regions;
        let mut text = format!("regions = {regions:?}\nreplica_count = {REPLICA_COUNT}{SCENARIO}");
        if let [first, second] = &regions[..] {
            let LinkConditions { rtt_ms, bandwidth_mbit, loss_percent, .. } =
                self.controller.get_link([first, second]).await.unwrap();
            text += &format!(
                "{CROSS_REGION_LOAD}\n[[link]]\nbetween = {regions:?}\nrtt_ms = {rtt_ms}\n\
                 bandwidth_mbit = {bandwidth_mbit}\nloss_percent = {loss_percent}"
            );
        }
        Scenario::parse(&text).unwrap()
    }

    /// Waits until the load has added many blocks to `region`.
    pub async fn wait_for_progress(&self, region: &str) {
        let expected_height = self.get_newest_status(region).await.height + PROGRESS_BLOCK_COUNT;
        wait_until(&format!("{region} reaches height {expected_height}"), async || {
            self.get_newest_status(region).await.height >= expected_height
        })
        .await;
    }

    /// Returns the status of the running replica of `region` that has applied the most blocks.
    pub async fn get_newest_status(&self, region: &str) -> Status {
        wait_for_value(&format!("a replica of {region} answers"), async || {
            let replicas = self.controller.get_status().await.unwrap().replicas;
            let running = replicas.iter().filter(|replica| {
                replica.name.region == region && replica.state == ProcessState::Running
            });
            let polls = running.map(|replica| self.get_replica_status(&replica.name));
            let statuses = futures_util::future::join_all(polls).await;
            statuses.into_iter().flatten().max_by_key(|status| status.height)
        })
        .await
    }

    /// Returns the status of `replica`, unless it does not answer.
    pub async fn get_replica_status(&self, replica: &ReplicaName) -> Option<Status> {
        self.status_clients[replica].get_status(&replica.region).await.ok()
    }

    /// Returns the replicas of `region`, its leader first.
    pub async fn list_leader_first(&self, region: &str) -> Vec<ReplicaName> {
        let leader = self.wait_for_leader(region, None).await;
        let mut replicas = self.topology.list_region_replicas(region);
        replicas.sort_by_key(|replica| *replica != leader);
        replicas
    }

    /// Empties the runtime directory of a killed replica, as a reboot does.
    pub fn remove_watermark(&self, replica: &ReplicaName) {
        let config = self.load_config(replica);
        let entries: Vec<_> = std::fs::read_dir(config.runtime_directory).unwrap().collect();
        assert!(!entries.is_empty(), "replica {replica} has no marker");
        entries.into_iter().for_each(|entry| std::fs::remove_file(entry.unwrap().path()).unwrap());
    }

    /// Returns the path of the commit index beside the replica's signing key, once it exists.
    pub fn find_commit_record(&self, replica: &ReplicaName) -> Option<std::path::PathBuf> {
        let directory = self.load_config(replica).signing_key.with_file_name(".");
        let mut entries = std::fs::read_dir(directory).unwrap().map(Result::unwrap);
        let entry =
            entries.find(|it| it.file_name().to_string_lossy().starts_with("commit-index-"));
        entry.map(|entry| entry.path())
    }

    /// Returns the commit index beside the signing key of `replica`, or 0.
    pub fn read_recorded_index(&self, replica: &ReplicaName) -> u64 {
        let path = self.find_commit_record(replica);
        let bytes = path.map_or(Vec::new(), |path| std::fs::read(path).unwrap());
        bytes.last_chunk().map_or(0, |&index| u64::from_le_bytes(index))
    }

    /// Hides a rollback of the stopped replica, as a restore of its whole machine does.
    pub fn remove_commit_record(&self, replica: &ReplicaName) {
        self.find_commit_record(replica)
            .into_iter()
            .for_each(|it| std::fs::remove_file(it).unwrap());
    }

    /// Looks up `requests`, which bank 1 sent, at `replica`. Each of them must exist.
    pub async fn lookup_transfers(
        &self,
        replica: &ReplicaName,
        requests: &[TransferRequest],
    ) -> Vec<Transfer> {
        let client = self.pin_client("bank-1", replica).with_retries(true);
        let ids: Vec<_> = requests.iter().map(|request| request.id).collect();
        let transfers = client.lookup_transfers(&replica.region, &ids, None).await.unwrap();
        let require_transfer = |(transfer, id): (Option<Transfer>, _)| {
            transfer.unwrap_or_else(|| panic!("replica {replica} lacks transfer {id}"))
        };
        transfers.into_iter().zip(ids).map(require_transfer).collect()
    }
}
