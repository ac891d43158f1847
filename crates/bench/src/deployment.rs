//! The cluster that a run drives: one that it starts itself, or one that already runs.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use tempfile::TempDir;
use zledger_config::ClusterFile;
use zledger_testbed::relay::LinkConditions;
use zledger_testbed::{
    Cluster, ClusterOptions, Controller, LinkOptions, ReplicaExit, Topology, load_topology,
};

use crate::scenario::{Action, Link, Scenario, Step};

const TAMPER_SNAPSHOT_INTERVAL: u64 = 100;

/// Where the cluster of a run is.
#[derive(Clone, Debug)]
pub enum ClusterLocation {
    /// A new cluster in a temporary directory that is deleted afterwards.
    Temporary,
    /// The cluster in this directory, which is created, resumed or already running. It is kept.
    Directory(PathBuf),
    /// The running cluster that this `cluster.json` describes.
    Existing(PathBuf),
}

/// Fields drop in order, so the processes end before their directory is deleted.
pub(crate) struct Deployment {
    pub cluster_file: ClusterFile,
    /// Absent if the cluster has no supervisor on this machine, which rules out most faults.
    pub controller: Option<Controller>,
    /// Whether the ledger is empty.
    pub is_new: bool,
    /// The replica exits of an existing cluster that precede the run.
    pub earlier_exits: Vec<ReplicaExit>,
    _cluster: Option<Cluster>,
    _temporary_directory: Option<TempDir>,
}

impl Deployment {
    pub async fn open(
        location: &ClusterLocation,
        binary: &Path,
        scenario: &Scenario,
    ) -> Result<Self> {
        match location {
            ClusterLocation::Temporary => {
                let directory = create_temporary_directory()?;
                let deployment = Self::start(directory.path(), binary, scenario).await?;
                Ok(Self { _temporary_directory: Some(directory), ..deployment })
            }
            ClusterLocation::Directory(directory) => {
                match Controller::new(directory).get_status().await {
                    Ok(_) => Self::attach(&directory.join(ClusterFile::FILE_NAME), scenario).await,
                    Err(_) => Self::start(directory, binary, scenario).await,
                }
            }
            ClusterLocation::Existing(path) => Self::attach(path, scenario).await,
        }
    }

    async fn start(directory: &Path, binary: &Path, scenario: &Scenario) -> Result<Self> {
        let is_new = load_topology(directory)?.is_none();
        let topology =
            Topology::new(&scenario.regions, scenario.replica_count, scenario.bank_count);
        let mut options = ClusterOptions::new(directory, binary, topology);
        options.peer_proxies =
            scenario.steps.iter().any(|step| matches!(step.action, Action::Isolate(_)));
        options.sync_delays = scenario.steps.iter().any(
            |step| matches!(&step.action, Action::Throttle(it) if it.get_throttle().sync_delay_ms > 0),
        );
        // A restart rehashes everything above the latest snapshot.
        let keeps_hashes =
            |step: &Step| matches!(&step.action, Action::Tamper(tampering) if !tampering.rehash);
        if scenario.steps.iter().any(keeps_hashes) {
            options.snapshot_interval = Some(TAMPER_SNAPSHOT_INTERVAL);
        }
        for link in scenario.list_links() {
            options
                .links
                .push(LinkOptions { conditions: to_conditions(&link), between: link.between });
        }
        let cluster = Cluster::start(options).await?;
        Ok(Self {
            cluster_file: cluster.get_cluster_file().clone(),
            controller: Some(cluster.get_controller()),
            is_new,
            earlier_exits: Vec::new(),
            _cluster: Some(cluster),
            _temporary_directory: None,
        })
    }

    async fn attach(path: &Path, scenario: &Scenario) -> Result<Self> {
        let cluster_file = ClusterFile::load(path)?;
        check_topology(&cluster_file, scenario)
            .with_context(|| format!("the scenario does not fit {}", path.display()))?;
        let directory = std::path::absolute(path)?.with_file_name("");
        let controller = Controller::new(&directory);
        let status = controller.get_status().await.ok();
        let earlier_exits = status.iter().flat_map(|status| status.list_exits()).cloned().collect();
        let controller = status.map(|_| controller);
        if let Some(controller) = &controller {
            reset_links(controller, scenario).await?;
        } else if let Some(step) = scenario.steps.iter().find(|step| step.action.needs_supervisor())
        {
            bail!(
                "action {:?} needs a cluster that `zledger dev up` runs in {}",
                step.name,
                directory.display()
            );
        }
        Ok(Self {
            cluster_file,
            controller,
            is_new: false,
            earlier_exits,
            _cluster: None,
            _temporary_directory: None,
        })
    }
}

/// Heals every link and gives it the conditions that `scenario` starts with.
pub(crate) async fn reset_links(controller: &Controller, scenario: &Scenario) -> Result<()> {
    for link in scenario.list_links() {
        apply_link(controller, &link).await?;
    }
    controller.heal(None, false).await
}

pub(crate) async fn apply_link(controller: &Controller, link: &Link) -> Result<()> {
    controller.set_link(link.between.each_ref().map(String::as_str), to_conditions(link)).await
}

fn to_conditions(link: &Link) -> LinkConditions {
    let Link { rtt_ms, jitter_ms, loss_percent, loss_burst_length, bandwidth_mbit, .. } = *link;
    LinkConditions { rtt_ms, jitter_ms, loss_percent, loss_burst_length, bandwidth_mbit }
}

fn check_topology(cluster_file: &ClusterFile, scenario: &Scenario) -> Result<()> {
    let actual: BTreeSet<_> = cluster_file.regions.keys().collect();
    let expected: BTreeSet<_> = scenario.regions.iter().collect();
    ensure!(actual == expected, "the cluster has regions {actual:?}, expected {expected:?}");
    for (name, region) in &cluster_file.regions {
        let (replica_count, bank_count) = (region.replicas.len(), region.banks.len());
        ensure!(
            replica_count == usize::from(scenario.replica_count)
                && bank_count >= usize::from(scenario.bank_count),
            "region {name} has {replica_count} replicas and {bank_count} banks, expected {} and {}",
            scenario.replica_count,
            scenario.bank_count
        );
    }
    Ok(())
}

/// Prefers `/var/tmp` to `/tmp`, which is often in memory, where an fsync costs nothing.
fn create_temporary_directory() -> Result<TempDir> {
    let create_in = |parent: &Path| tempfile::Builder::new().prefix("zledger-").tempdir_in(parent);
    if std::env::var_os("TMPDIR").is_none()
        && let Ok(directory) = create_in(Path::new("/var/tmp"))
    {
        return Ok(directory);
    }
    create_in(&std::env::temp_dir()).context("cannot create a temporary directory")
}
