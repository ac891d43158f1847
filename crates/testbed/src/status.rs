//! What the supervisor reports about a cluster.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::options::{ReplicaName, Topology};
use crate::relay::{DirectionStatistics, LinkConditions};

/// The state of every process and link.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// The regions, replicas and banks.
    pub topology: Topology,
    /// Every replica, region by region.
    pub replicas: Vec<ReplicaStatus>,
    /// Both directions of every link.
    pub links: Vec<LinkStatus>,
}

impl ClusterStatus {
    /// Returns the highest resident set size that any replica process has reached.
    pub fn get_peak_rss_bytes(&self) -> u64 {
        self.replicas.iter().map(|replica| replica.peak_rss_bytes).max().unwrap_or(0)
    }

    /// Returns the processes that exited by themselves, including those restarted since.
    pub fn list_exits(&self) -> impl Iterator<Item = &ReplicaExit> {
        self.replicas.iter().flat_map(|replica| &replica.exits)
    }
}

/// The state of one replica's process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// The replica.
    pub name: ReplicaName,
    /// The base URL of its HTTP API.
    pub url: String,
    /// Whether it runs.
    pub state: ProcessState,
    /// The process id, while it is running or paused.
    pub pid: Option<u32>,
    /// The traffic with its peers that is blocked, if any.
    pub isolation: Option<Isolation>,
    /// The highest resident set size of any of its processes, or 0 on a system without `/proc`.
    pub peak_rss_bytes: u64,
    /// The most recent exits that the supervisor did not cause, oldest first.
    pub exits: Vec<ReplicaExit>,
}

/// The life-cycle state of a replica's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProcessState {
    /// Started, though not necessarily ready.
    Running,
    /// Stopped by SIGSTOP.
    Paused,
    /// Ended by the supervisor.
    Killed,
    /// Ended by itself, or by a signal from outside the supervisor.
    Exited,
}

impl fmt::Display for ProcessState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Running => "running",
            Self::Paused => "paused",
            Self::Killed => "killed",
            Self::Exited => "exited",
        })
    }
}

/// Which traffic between a replica and its peers is blocked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Isolation {
    /// The replica receives nothing from its peers, but they still receive what it sends.
    Inbound,
    /// The replica's peers receive nothing from it, but it still receives what they send.
    Outbound,
    /// Nothing passes in either direction.
    Full,
}

/// A process exit that the supervisor did not cause.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaExit {
    /// The replica.
    pub name: ReplicaName,
    /// The id of the process that exited.
    pub pid: u32,
    /// The exit code or signal, as text.
    pub exit_status: String,
    /// The last lines of the replica's log.
    pub log_tail: String,
}

impl fmt::Display for ReplicaExit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "replica {} exited ({}); its log ends:\n{}",
            self.name, self.exit_status, self.log_tail
        )
    }
}

/// One direction of a link.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LinkStatus {
    /// The name of the sending region.
    pub source: String,
    /// The name of the receiving region.
    pub destination: String,
    /// Whether every datagram is dropped.
    pub is_cut: bool,
    /// The current conditions.
    pub conditions: LinkConditions,
    /// The relay's counters since the cluster started.
    pub statistics: DirectionStatistics,
}
