//! The parameters of a local cluster.

use std::ffi::OsString;
use std::fmt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use zledger_types::{LinkSettings, ProtocolVersion};

use crate::relay::LinkConditions;

/// How to start a [`Cluster`](crate::Cluster).
#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// The directory to create the cluster in, or to resume it from.
    pub directory: PathBuf,
    /// The `zledger` binary that runs the replicas.
    pub binary: PathBuf,
    /// Further environment variables of every replica process.
    pub environment: Vec<(OsString, OsString)>,
    /// The regions, replicas and banks. It must equal that of a resumed cluster.
    pub topology: Topology,
    /// The protocol version in the trust root of a new cluster.
    pub protocol_version: ProtocolVersion,
    /// The links whose conditions differ from [`get_default_link_conditions`].
    pub links: Vec<LinkOptions>,
    /// The first of 20 consecutive ports for each region. `None` takes the ports of the previous
    /// run if they are free, and otherwise any free range.
    pub base_port: Option<u16>,
    /// Routes the connections between replicas through TCP proxies, which
    /// [`Controller::isolate`](crate::Controller::isolate) requires. It is off by default because
    /// it adds a hop to every replication message.
    pub peer_proxies: bool,
    /// Preloads a library into the replicas, which [`Throttle::sync_delay_ms`](crate::Throttle) requires.
    /// It is off by default because it needs a C compiler, and reads a file at every sync.
    pub sync_delays: bool,
    /// The replicas' thresholds for link modes.
    pub link_settings: LinkSettings,
    /// The replicas' [`detour`](zledger_config::RemoteRegionConfig::detour), for every link.
    pub allows_detours: bool,
    /// The network threads of each replica. `None` derives it from the number of cores.
    pub worker_threads: Option<usize>,
    /// The replicas' election timeout. `None` derives it from the number of cores.
    pub election_timeout_ms: Option<u64>,
    /// The replicas' [`snapshot_interval`](zledger_config::ServerConfig::snapshot_interval).
    pub snapshot_interval: Option<u64>,
    /// The replicas' [`state_root_interval`](zledger_config::ServerConfig::state_root_interval).
    pub state_root_interval: Option<u64>,
    /// The replicas' [`min_available_bytes`](zledger_config::ServerConfig::min_available_bytes).
    pub min_available_bytes: Option<u64>,
    /// The replicas' [`scrub_bytes_per_second`](zledger_config::ServerConfig::scrub_bytes_per_second).
    pub scrub_bytes_per_second: Option<u64>,
}

impl ClusterOptions {
    /// Returns the default options for `topology`.
    pub fn new(
        directory: impl Into<PathBuf>,
        binary: impl Into<PathBuf>,
        topology: Topology,
    ) -> Self {
        Self {
            directory: directory.into(),
            binary: binary.into(),
            environment: Vec::new(),
            topology,
            protocol_version: ProtocolVersion::LATEST,
            links: Vec::new(),
            base_port: None,
            peer_proxies: false,
            sync_delays: false,
            link_settings: LinkSettings::default(),
            allows_detours: true,
            worker_threads: None,
            election_timeout_ms: None,
            snapshot_interval: None,
            state_root_interval: None,
            min_available_bytes: None,
            scrub_bytes_per_second: None,
        }
    }
}

/// The initial conditions of one link.
#[derive(Clone, Debug)]
pub struct LinkOptions {
    /// The names of the link's regions, in any order.
    pub between: [String; 2],
    /// The conditions. The replicas are told that `bandwidth_mbit` is the provisioned bandwidth.
    pub conditions: LinkConditions,
}

/// Returns the conditions of a link that [`ClusterOptions::links`] omits: no loss, 1000 Mbit/s and
/// a round trip of 180 ms (sg-fra), 250 ms (sg-va), 150 ms (fra-va) or 200 ms (any other).
pub fn get_default_link_conditions(first_region: &str, second_region: &str) -> LinkConditions {
    let rtt_ms = match (first_region.min(second_region), first_region.max(second_region)) {
        ("fra", "sg") => 180.0,
        ("sg", "va") => 250.0,
        ("fra", "va") => 150.0,
        _ => 200.0,
    };
    LinkConditions { rtt_ms, bandwidth_mbit: 1000.0, ..LinkConditions::default() }
}

/// The shape of a cluster, which is fixed at its creation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Topology {
    /// The names of 1 to 8 regions, in index order.
    pub regions: Vec<String>,
    /// The number of replicas in each region, from 1 to 9.
    pub replica_count: u8,
    /// The number of further hosts in each region, which run but are no members until they are added.
    #[serde(default)]
    pub spare_count: u8,
    /// The number of banks in each region. Banks are numbered from 1, region by region.
    pub bank_count: u16,
}

impl Default for Topology {
    fn default() -> Self {
        Self::new(&["sg", "fra", "va"], 7, 14)
    }
}

impl fmt::Display for Topology {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let regions = self.regions.join(",");
        write!(
            formatter,
            "regions {regions} with {} replicas and {} banks each",
            self.replica_count, self.bank_count
        )?;
        match self.spare_count {
            0 => Ok(()),
            spare_count => write!(formatter, ", plus {spare_count} spare(s)"),
        }
    }
}

impl Topology {
    /// Returns a topology with `replica_count` replicas and `bank_count` banks in each region.
    pub fn new(regions: &[impl AsRef<str>], replica_count: u8, bank_count: u16) -> Self {
        Self {
            regions: regions.iter().map(|name| name.as_ref().to_owned()).collect(),
            replica_count,
            spare_count: 0,
            bank_count,
        }
    }

    /// Returns the number of replicas and standbys in each region.
    pub fn count_hosts(&self) -> u8 {
        self.replica_count.saturating_add(self.spare_count)
    }

    /// Returns every replica, region by region.
    pub fn list_replicas(&self) -> Vec<ReplicaName> {
        self.regions.iter().flat_map(|region| self.list_region_replicas(region)).collect()
    }

    /// Returns the replicas of `region` in index order, standbys included.
    pub fn list_region_replicas(&self, region: &str) -> Vec<ReplicaName> {
        (0..self.count_hosts()).map(|index| ReplicaName::new(region, index)).collect()
    }

    /// Returns the numbers of the banks that are based in the region at `region_index`.
    pub(crate) fn list_banks(&self, region_index: u8) -> Vec<u16> {
        (1..=self.bank_count)
            .map(|offset| u16::from(region_index) * self.bank_count + offset)
            .collect()
    }

    /// Returns the index of the region called `name`.
    pub fn find_region(&self, name: &str) -> Result<u8> {
        let index =
            (0..).zip(&self.regions).find_map(|(index, region)| (region == name).then_some(index));
        index.with_context(|| {
            format!("unknown region {name:?}, expected one of {}", self.regions.join(", "))
        })
    }

    /// Returns the index of `replica` in [`Self::list_replicas`].
    pub(crate) fn find_replica(&self, replica: &ReplicaName) -> Result<usize> {
        let region_index = self.find_region(&replica.region)?;
        let ReplicaName { region, index } = replica;
        let last_index = self.count_hosts() - 1;
        ensure!(
            *index <= last_index,
            "replica index is {index}, but region {region} has indexes 0 to {last_index}"
        );
        Ok(usize::from(region_index) * usize::from(self.count_hosts()) + usize::from(*index))
    }
}

/// Identifies a replica by region name and index.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReplicaName {
    /// The name of the region.
    pub region: String,
    /// The index in the region, from 0.
    pub index: u8,
}

impl ReplicaName {
    /// Returns the name of replica `index` of `region`.
    pub fn new(region: &str, index: u8) -> Self {
        Self { region: region.to_owned(), index }
    }
}

impl fmt::Display for ReplicaName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.region, self.index)
    }
}
