//! Combines the statuses of all replicas into one document.

use std::collections::BTreeMap;

use jiff::Timestamp;
use serde::Serialize;
use zledger_client::api::{Link, ReplicaRole, Status};

use crate::notices::{Notice, list_notices};

/// The state of every region and link, as far as the observer can reach the replicas.
#[derive(Clone, Debug, Serialize)]
pub struct Overview {
    /// When the replicas were polled.
    pub time: Timestamp,
    /// What needs attention, most severe first.
    pub notices: Vec<Notice>,
    /// By region name.
    pub summaries: BTreeMap<String, RegionSummary>,
    /// Each direction of each link whose source region answered.
    pub links: Vec<LinkSummary>,
    /// Each region's replicas in index order.
    pub regions: BTreeMap<String, Vec<ReplicaReport>>,
}

/// One replica's reply. Exactly one of `status` and `error` is present.
#[derive(Clone, Debug, Serialize)]
pub struct ReplicaReport {
    /// The replica's URL.
    pub url: String,
    /// False if the region has removed the replica, or has not yet added it.
    pub is_member: bool,
    /// Its status.
    #[serde(flatten)]
    pub status: Option<Status>,
    /// Why it has no status.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
}

/// One region. A value is absent if no replica reported it.
#[derive(Clone, Debug, Serialize)]
pub struct RegionSummary {
    /// The leader's index.
    pub leader: Option<u8>,
    /// The members that answered and are ready.
    pub ready_count: usize,
    /// All members.
    pub replica_count: usize,
    /// The members that the cluster file lacks, and that therefore were not polled.
    pub unlisted_members: Vec<u8>,
    /// How many more replicas may fail before writes stop. It is negative without a quorum.
    pub quorum_margin: Option<i64>,
    /// The highest applied block.
    pub height: Option<u64>,
    /// How many blocks the slowest replica that answered is behind `height`.
    pub max_lag_blocks: Option<u64>,
    /// The latest checkpoint that the region knows.
    pub checkpoint: Option<u64>,
    /// The age of that checkpoint.
    pub checkpoint_age_ms: Option<u64>,
    /// The least disk space that any replica has above its limit.
    pub min_headroom_bytes: Option<u64>,
}

/// One direction of a link, as its source region reports it.
#[derive(Clone, Debug, Serialize)]
pub struct LinkSummary {
    /// The region that holds the transfers.
    pub source: String,
    /// The region that they go to.
    pub destination: String,
    /// Whether datagrams from `source` reach `destination`.
    pub path: PathState,
    /// The source's counters.
    #[serde(flatten)]
    pub link: Link,
    /// Present while the link reconciles, once it was polled twice.
    pub drain: Option<Drain>,
}

/// Whether datagrams get through in one direction. Only the receiving end can tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum PathState {
    /// They arrive.
    Up,
    /// The leaders of both regions answered, and none arrive.
    Down,
    /// One of the regions has no leader that answered.
    Unknown,
}

/// The progress of a reconciliation.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Drain {
    /// Transfers that became final, per second.
    pub transfers_per_second: f64,
    /// The time until the backlog is empty, new holds included. Absent unless it shrinks.
    pub remaining_seconds: Option<f64>,
}

impl Overview {
    /// `measure_drain` gets the source, the destination and the counters of each link.
    pub(crate) fn new(
        time: Timestamp,
        mut regions: BTreeMap<String, Vec<ReplicaReport>>,
        mut measure_drain: impl FnMut(&str, &str, &Link) -> Option<Drain>,
    ) -> Self {
        regions.values_mut().for_each(|replicas| mark_members(replicas));
        let summarize = |(name, replicas): (&String, &Vec<_>)| (name.clone(), summarize(replicas));
        let summaries = regions.iter().map(summarize).collect();
        let mut links = Vec::new();
        for (source, replicas) in &regions {
            let Some(status) = select_newest_status(replicas) else { continue };
            links.extend(status.links.iter().map(|(destination, link)| LinkSummary {
                source: source.clone(),
                destination: destination.to_string(),
                path: get_path_state(status, regions.get(destination.as_str())),
                link: link.clone(),
                drain: measure_drain(source, destination, link),
            }));
        }
        let mut overview = Self { time, notices: Vec::new(), summaries, links, regions };
        overview.notices = list_notices(&overview);
        overview
    }

    /// Iterates over the statuses of all replicas that answered.
    pub fn iter_statuses(&self) -> impl Iterator<Item = &Status> {
        self.regions.values().flatten().filter_map(|replica| replica.status.as_ref())
    }
}

/// Selects the leader of the highest term, or else the replica that has applied most.
fn select_newest_status(replicas: &[ReplicaReport]) -> Option<&Status> {
    let statuses = replicas.iter().filter_map(|replica| replica.status.as_ref());
    statuses.max_by_key(|status| (status.role == ReplicaRole::Leader, status.term, status.height))
}

/// A removed replica keeps its position in the cluster file, and must not count as failed.
fn mark_members(replicas: &mut [ReplicaReport]) {
    let Some(members) = select_newest_status(replicas).map(|it| it.members.clone()) else { return };
    for (replica, index) in replicas.iter_mut().zip(0..=u8::MAX) {
        replica.is_member = members.contains(&index);
    }
}

fn summarize(replicas: &[ReplicaReport]) -> RegionSummary {
    let listed = || replicas.iter().filter(|replica| replica.is_member);
    let statuses = || listed().filter_map(|replica| replica.status.as_ref());
    let newest = select_newest_status(replicas);
    let members = newest.iter().flat_map(|status| status.members.iter().copied());
    let unlisted_members: Vec<_> =
        members.filter(|&it| usize::from(it) >= replicas.len()).collect();
    let ready_count = statuses().filter(|status| status.ready).count();
    let height = statuses().map(|status| status.height).max();
    let min_height = statuses().map(|status| status.height).min();
    RegionSummary {
        leader: newest.and_then(|status| status.leader),
        ready_count,
        replica_count: listed().count() + unlisted_members.len(),
        unlisted_members,
        quorum_margin: newest.map(|status| ready_count as i64 - i64::from(status.quorum_size)),
        height,
        max_lag_blocks: height.zip(min_height).map(|(max, min)| max - min),
        checkpoint: newest.map(|status| status.checkpoint),
        checkpoint_age_ms: newest.and_then(|status| status.checkpoint_age_ms),
        min_headroom_bytes: statuses().map(|status| status.storage.get_headroom_bytes()).min(),
    }
}

fn get_path_state(source: &Status, destination: Option<&Vec<ReplicaReport>>) -> PathState {
    let receiver = destination.and_then(|replicas| select_newest_status(replicas));
    match receiver.and_then(|status| status.links.get(&source.region)?.is_receiving) {
        Some(true) => PathState::Up,
        // Without a leader the source sends nothing, which is no fault of the path.
        Some(false) if source.role == ReplicaRole::Leader => PathState::Down,
        _ => PathState::Unknown,
    }
}
