//! One region, from the replies of its URLs.
//!
//! A URL need not be one replica's: it can be a load balancer's, or a duplicate. So a replica is
//! identified by its own reply, and one that was not polled counts neither as ready nor as down.

use std::collections::BTreeSet;

use jiff::Timestamp;
use serde::Serialize;
use zledger_client::api::{ReplicaRole, Status};

use crate::conditions::MAX_HEAD_AGE_SECONDS;
use crate::monitor::REFUSAL_PREFIX;

/// The reply from one URL. Exactly one of `status` and `error` is present.
#[derive(Clone, Debug, Serialize)]
pub struct ReplicaReport {
    /// The URL.
    pub url: String,
    /// The index of the replica behind the URL, if known.
    pub index: Option<u8>,
    /// False if the region has removed the replica, or has not yet added it.
    pub is_member: bool,
    /// Its status.
    #[serde(flatten)]
    pub status: Option<Status>,
    /// Why it has no status.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
    /// With `error`, the last status that the URL returned.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub last_known: Option<Sample>,
    /// When its disk reaches its limit at the recent rate. It needs minutes of polls.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub disk_remaining_seconds: Option<f64>,
}

/// A status from an earlier poll.
#[derive(Clone, Debug, Serialize)]
pub struct Sample {
    /// The time of the poll.
    pub time: Timestamp,
    /// The reply.
    pub status: Status,
}

/// One region. A value is absent if no replica has reported it.
#[derive(Clone, Debug, Serialize)]
pub struct RegionSummary {
    /// Whether the region can commit.
    pub quorum: Quorum,
    /// The leader's index.
    pub leader: Option<u8>,
    /// The members that answered and are ready.
    pub ready_count: usize,
    /// The members that were polled, and are unreachable or not ready.
    pub down_count: usize,
    /// Why replicas refuse the credential, if any does. Their state is then unknown.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub refusal: Option<String>,
    /// All members.
    pub replica_count: usize,
    /// The members that no URL of the cluster file led to.
    pub unlisted_members: Vec<u8>,
    /// How many more replicas may fail before writes stop. It is negative without a quorum, and
    /// absent unless all members were polled.
    pub quorum_margin: Option<i64>,
    /// The time of the poll that gave the following values.
    pub observed_at: Option<Timestamp>,
    /// Whether that is an earlier poll.
    pub is_stale: bool,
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

/// Whether a region can commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Quorum {
    /// A majority is ready, or a ready replica has just applied a signing point.
    Present,
    /// Too many members are down for a majority.
    Lost,
    /// It depends on members that were not polled, or that refuse the credential.
    Unknown,
    /// No replica answered.
    Unreachable,
}

/// A region's summary, and the status that its links are read from.
pub(super) struct RegionView<'a> {
    pub summary: RegionSummary,
    pub newest: Option<&'a Status>,
}

impl ReplicaReport {
    /// Returns the status, or else the last known one, with the time of its poll.
    fn get_sample(&self, now: Timestamp) -> Option<(Timestamp, &Status)> {
        let last_known = self.last_known.as_ref().map(|sample| (sample.time, &sample.status));
        self.status.as_ref().map(|status| (now, status)).or(last_known)
    }
}

/// Sets `index` and `is_member`. A URL that has never answered is the replica at its position,
/// unless another URL shows that the cluster file is not in index order.
pub(super) fn identify_replicas(now: Timestamp, replicas: &mut [ReplicaReport]) {
    let members = select_newest_sample(now, replicas).map(|(_, status)| status.members.clone());
    let get_index =
        |replica: &ReplicaReport| replica.get_sample(now).map(|sample| sample.1.replica);
    let is_in_index_order = (replicas.iter().zip(0..=u8::MAX))
        .all(|(replica, position)| get_index(replica).is_none_or(|index| index == position));
    for (replica, position) in replicas.iter_mut().zip(0..=u8::MAX) {
        replica.index = get_index(replica).or(is_in_index_order.then_some(position));
        // A removed replica keeps its position in the cluster file, and must not count as down.
        replica.is_member = members
            .as_ref()
            .zip(replica.index)
            .is_none_or(|(members, index)| members.contains(&index));
    }
}

/// Selects the leader of the highest term, or else a replica that knows one, or else the status
/// with the highest block, which an earlier poll may have given.
fn select_newest_sample(
    now: Timestamp,
    replicas: &[ReplicaReport],
) -> Option<(Timestamp, &Status)> {
    let samples = replicas.iter().filter_map(|replica| replica.get_sample(now));
    samples.max_by_key(|&(time, status)| {
        let has_leader = time == now && status.leader.is_some();
        let rank = has_leader.then_some((status.role == ReplicaRole::Leader, status.term));
        (rank, status.height, time)
    })
}

impl<'a> RegionView<'a> {
    pub fn new(now: Timestamp, replicas: &'a [ReplicaReport]) -> Self {
        let (observed_at, newest) = select_newest_sample(now, replicas).unzip();
        let is_stale = observed_at.is_some_and(|time| time != now);
        let listed = || replicas.iter().filter(|replica| replica.is_member);
        let statuses = || listed().filter_map(|replica| replica.status.as_ref());
        let ready: BTreeSet<_> =
            statuses().filter(|status| status.ready).map(|status| status.replica).collect();
        let polled: BTreeSet<_> = listed().filter_map(|replica| replica.index).collect();
        let members = newest.iter().flat_map(|status| status.members.iter().copied());
        let mut unlisted_members: Vec<_> =
            members.filter(|member| !polled.contains(member)).collect();
        let replica_count = polled.len() + unlisted_members.len();
        // Each failed URL of unknown index stands for one of the remaining members.
        let unidentified_count = listed().filter(|replica| replica.index.is_none()).count();
        let unpolled_count = unlisted_members.len().saturating_sub(unidentified_count);
        if unpolled_count == 0 {
            unlisted_members.clear();
        }
        let margin = newest.map_or(0, |it| ready.len() as i64 - i64::from(it.quorum_size));
        let refusals: Vec<_> =
            listed().filter_map(|it| it.error.as_ref()?.strip_prefix(REFUSAL_PREFIX)).collect();
        let unpolled_count = (unpolled_count + refusals.len()).min(replica_count - ready.len());
        let quorum = match margin {
            _ if !refusals.is_empty() && statuses().next().is_none() => Quorum::Unknown,
            _ if replicas.iter().all(|replica| replica.status.is_none()) => Quorum::Unreachable,
            _ if margin >= 0 || statuses().any(is_committing) => Quorum::Present,
            _ if margin + (unpolled_count as i64) < 0 => Quorum::Lost,
            _ => Quorum::Unknown,
        };
        let samples = listed().filter_map(|replica| replica.get_sample(now));
        let shown = samples.filter(|&(time, _)| is_stale || time == now).map(|(_, status)| status);
        let height = shown.clone().map(|status| status.height).max();
        let min_height = statuses().map(|status| status.height).min();
        let summary = RegionSummary {
            quorum,
            leader: newest.filter(|_| !is_stale).and_then(|status| status.leader),
            ready_count: ready.len(),
            down_count: replica_count - ready.len() - unpolled_count,
            refusal: refusals.first().map(|&cause| cause.to_owned()),
            replica_count,
            unlisted_members,
            quorum_margin: match quorum {
                Quorum::Present if unpolled_count == 0 => Some(margin.max(0)),
                Quorum::Lost if unpolled_count == 0 => Some(margin),
                _ => None,
            },
            observed_at,
            is_stale,
            height,
            max_lag_blocks: height.zip(min_height).map(|(max, min)| max - min),
            checkpoint: newest.map(|status| status.checkpoint),
            checkpoint_age_ms: newest.and_then(|status| status.checkpoint_age_ms),
            min_headroom_bytes: shown.map(|status| status.storage.get_headroom_bytes()).min(),
        };
        Self { summary, newest }
    }

    /// Returns the newest status unless it is stale.
    pub fn get_current_status(&self) -> Option<&'a Status> {
        self.newest.filter(|_| !self.summary.is_stale)
    }
}

pub(super) fn is_committing(status: &Status) -> bool {
    status.ready && status.head_age_ms.is_some_and(|it| it as f64 <= MAX_HEAD_AGE_SECONDS * 1e3)
}
