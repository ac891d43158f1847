//! A replica's own state.

use std::collections::BTreeMap;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Amount, Currency, RegionName};

/// A leader adds a signing point at least once a second.
const MAX_RECENT_HEAD_AGE_MS: u64 = 10_000;

/// A replica's own state. It is served without a quorum, so it may be stale.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// The replica's region.
    pub region: RegionName,
    /// The replica's index in its region, from 0.
    pub replica: u8,
    /// The replica's role in regional consensus.
    pub role: ReplicaRole,
    /// The leader's index, if known.
    pub leader: Option<u8>,
    /// The leader's URL, if known.
    pub leader_url: Option<String>,
    /// The number of the region's recoveries, as far as this replica knows.
    #[serde(default)]
    pub epoch: u64,
    /// The regional consensus term.
    pub term: u64,
    /// The height of the last applied block.
    pub height: u64,
    /// The indexes of the region's voters and learners.
    #[serde(default)]
    pub members: Vec<u8>,
    /// The number of ready replicas that the region needs to accept writes.
    #[serde(default)]
    pub quorum_size: u8,
    /// The age in milliseconds of the last applied signing point. A leader adds a signing point at
    /// least once a second, so the rest is this replica's lag.
    pub head_age_ms: Option<u64>,
    /// Whether the replica is caught up, knows a leader and can sync its log.
    pub ready: bool,
    /// What the replica waits for, if it is not ready.
    pub waiting_for: Option<String>,
    /// Whether a snapshot, index merge or mirror catch-up is in progress.
    pub has_background_work: bool,
    /// The incoming holds and outcomes per second that the leader's pacer allows. Only the leader
    /// has it.
    pub pacer_rate: Option<u64>,
    /// The number of the latest checkpoint that the replica knows, or 0.
    pub checkpoint: u64,
    /// The age of that checkpoint in milliseconds.
    pub checkpoint_age_ms: Option<u64>,
    /// The checkpoint at which accounts of other regions are read, or 0.
    pub readable_checkpoint: u64,
    /// The region's active protocol version.
    #[serde(default = "crate::admin::get_first_protocol_version")]
    #[schema(maximum = 255)]
    pub protocol_version: u8,
    /// The highest protocol version that the replica's release supports.
    #[serde(default = "crate::admin::get_first_protocol_version")]
    #[schema(maximum = 255)]
    pub max_protocol_version: u8,
    /// Conditions that need an operator.
    pub alarms: Vec<Alarm>,
    /// The link to each other region.
    pub links: BTreeMap<RegionName, Link>,
    /// The condition of the replica's data directory.
    pub storage: Storage,
    /// The comparison of the clocks. Release 0.1.0 has none.
    pub clock: Option<crate::Clock>,
    /// When the `replica` and `authority` certificates that the process uses expire, and the first
    /// unrevoked `bank`, `treasury`, `operator` and `auditor` credential that it knows.
    #[serde(default)]
    #[schema(value_type = BTreeMap<String, String>)]
    pub certificate_expiries: BTreeMap<String, Timestamp>,
    /// Whether only the credentials and replicas that the trust root or the chain lists work.
    #[serde(default)]
    pub is_listing_enforced: bool,
    /// The number of the region's transfers with a shortfall from a readmission.
    #[serde(default)]
    pub shortfall_count: u64,
    /// The banks' usage of their limits.
    #[serde(default)]
    pub limits: crate::LimitStatus,
    /// The replica's memory, if the operating system reports it.
    pub memory: Option<crate::Memory>,
    /// The syncs of its log. Release 0.3.0 does not report them.
    pub log_syncs: Option<crate::LogSyncs>,
    /// The writes of its own clients. Release 0.3.0 does not report them.
    pub writes: Option<crate::Writes>,
}

impl Status {
    /// Sets `blocked_by` of each link, from the other fields. The holds of a blocked link
    /// wait in the outbox, so its mode is `autonomous`, whichever mode the region last recorded.
    pub fn mark_blocked_links(&mut self) {
        let is_stopped = |region: &RegionName| {
            self.alarms.iter().any(|alarm| alarm.stops_region() && alarm.region == *region)
        };
        for (peer, link) in &mut self.links {
            if is_stopped(&self.region) || is_stopped(peer) {
                link.blocked_by = Some(LinkBlocker::ChannelStopped);
            } else if self.leader.is_none() {
                link.blocked_by = Some(LinkBlocker::NoLeader);
            } else if !self.ready && self.head_age_ms > Some(MAX_RECENT_HEAD_AGE_MS) {
                link.blocked_by = Some(LinkBlocker::NoRecentBlock);
            }
            if link.blocked_by.is_some() {
                link.mode = LinkMode::Autonomous;
                (link.route, link.via, link.detour_rtt_ms) = (Some(LinkRoute::None), None, None);
            }
        }
    }

    /// Removes the amounts of money, from which one bank could read another's transfer.
    pub fn withhold_amounts(&mut self) {
        for link in self.links.values_mut() {
            link.buffered_amounts.clear();
            link.are_amounts_withheld = true;
        }
    }
}

/// The condition of a replica's data directory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Storage {
    /// The free space of its file system.
    pub available_bytes: u64,
    /// The free space below which new cross-region transfers are refused.
    #[serde(default)]
    pub min_available_bytes: u64,
    /// Whether new cross-region transfers are refused for lack of space.
    pub is_low_on_space: bool,
    /// The complete passes of the background scrub since the process started.
    pub scrub_pass_count: u64,
    /// The pages that lookups have read from the id index's files since the process started.
    #[serde(default)]
    pub index_read_count: u64,
    /// The height of the latest certified state root.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub state_root_height: Option<u64>,
    /// The first height whose block is in the local log. Earlier ones are only in the archive.
    #[serde(default)]
    pub first_local_height: u64,
    /// The height up to which every archive destination is known to have the blocks, or 0.
    #[serde(default)]
    pub archived_height: u64,
    /// Each archive destination that is down or gets no uploads, and each object that is missing,
    /// unreadable or altered.
    #[serde(default)]
    pub archive_problems: Vec<String>,
    /// How often corruption was detected since the directory was formatted.
    pub damage_count: u64,
    /// The description of the latest corruption.
    pub last_damage: Option<String>,
    /// The milliseconds since the latest corruption, or since the replica started if that is later.
    pub damage_age_ms: Option<u64>,
    /// The finding that keeps the replica out of its region until its directory is replaced.
    pub quarantine: Option<String>,
    /// Whether the signing key is on the data directory's volume. A rollback of that volume is then
    /// undetected after a reboot. It is null for a replica of release 0.3.
    pub is_key_on_data_volume: Option<bool>,
    /// `is_key_on_data_volume`, unless the replica accepts other replicas only on loopback
    /// addresses: all replicas then share one machine, whose rollback none of them can repair.
    #[serde(default)]
    pub needs_key_volume: bool,
    /// Why the commit index beside the signing key, which detects a rollback, cannot be written.
    pub commit_record_error: Option<String>,
    /// The first block in which the leader's release plan differs from this replica's outbox. The
    /// balances of the region's payers may then be wrong.
    pub wrong_release_plan: Option<String>,
}

impl Storage {
    /// Returns how many bytes can be written before new cross-region transfers are refused.
    pub fn get_headroom_bytes(&self) -> u64 {
        self.available_bytes.saturating_sub(self.min_available_bytes)
    }
}

/// A replica's role in regional consensus.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaRole {
    /// It orders the region's blocks.
    Leader,
    /// It forwards writes to the leader.
    Follower,
}

/// A condition that needs an operator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Alarm {
    /// The region that the alarm is about, which can be the reporting region itself.
    pub region: RegionName,
    /// The kind of condition, such as `fork` or `rollback`.
    pub kind: String,
    /// The signed evidence, in base64, which can be verified offline against the trust root.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub evidence: Option<String>,
    /// Whether `evidence` is omitted because it contains transfers or their sums. Only the operator
    /// and the auditor get such evidence.
    #[serde(default)]
    pub is_evidence_withheld: bool,
}

impl Alarm {
    /// Returns whether the other regions exchange nothing with `region`. Otherwise the alarm is the
    /// quarantine of one replica.
    pub fn stops_region(&self) -> bool {
        self.evidence.is_some() || self.is_evidence_withheld
    }
}

/// The link to another region.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Link {
    /// Whether new holds are sent over the direct link.
    pub mode: LinkMode,
    /// Why no transfer can pass in either direction, however well the network works. The mode is
    /// then `autonomous`.
    pub blocked_by: Option<LinkBlocker>,
    /// The path that the link's transfers take. Release 0.1.0 does not report it.
    pub route: Option<LinkRoute>,
    /// The region that relays them, if `route` is `detour`.
    pub via: Option<RegionName>,
    /// The measured round-trip time of the direct link in milliseconds, if known.
    pub rtt_ms: Option<u32>,
    /// The same for the detour.
    pub detour_rtt_ms: Option<u32>,
    /// The bytes of third regions' detours that this process has forwarded to the other region.
    #[serde(default)]
    pub relayed_bytes: u64,
    /// Whether datagrams from the other region arrive directly. Only the leader knows. The values at the
    /// two ends of a failed link show its direction.
    pub is_receiving: Option<bool>,
    /// Outgoing transfers that are not yet final: `sent_count - resolved_count - cancelled_count`.
    pub buffered_count: u64,
    /// The closed channel batches that store them. Release 0.1.0 does not report it.
    pub buffered_parcel_count: Option<u64>,
    /// The sums of their amounts, as of the last signing point.
    #[serde(default)]
    pub buffered_amounts: BTreeMap<Currency, Amount>,
    /// Whether `buffered_amounts` is empty because only the operator and the auditor get it.
    #[serde(default)]
    pub are_amounts_withheld: bool,
    /// The sum of `buffered_count` and `cancelled_count` at which new transfers to the other region are refused.
    #[serde(default)]
    pub max_buffered_count: u64,
    /// Outgoing transfers held so far.
    pub sent_count: u64,
    /// Outgoing transfers whose outcome has arrived so far.
    pub resolved_count: u64,
    /// Outgoing transfers that were cancelled or have expired. They move to `resolved_count` once
    /// the other region has learned of that.
    #[serde(default)]
    pub cancelled_count: u64,
    /// Outgoing transfers refunded so far, cancelled and expired ones included.
    pub refunded_count: u64,
    /// Incoming transfers credited or refused so far.
    pub received_count: u64,
    /// The age in milliseconds of the oldest outgoing transfer that is not yet final.
    pub oldest_held_age_ms: Option<u64>,
    /// How many times the link has entered `autonomous`.
    pub autonomous_entries: u64,
    /// The operator's limit on incoming transfers, if one is in force.
    pub drain_limit: Option<crate::DrainLimit>,
    /// Whether no hold is cancelled or expires until the other region has accepted this one's head,
    /// as after a restore, a power loss or the activation of protocol version 4.
    #[serde(default)]
    pub needs_head_confirmation: bool,
}

impl Link {
    /// Returns the number of transfers that `max_buffered_count` limits, and that a drain must send.
    pub fn count_outbox_transfers(&self) -> u64 {
        self.buffered_count.saturating_add(self.cancelled_count)
    }

    /// Returns whether the link sends the backlog of an outage, directly or over a detour.
    pub fn is_draining(&self) -> bool {
        /// A live transfer is final long before this.
        const MIN_BACKLOG_AGE_MS: u64 = 5000;
        self.mode == LinkMode::Reconciling
            || self.via.is_some() && self.oldest_held_age_ms > Some(MIN_BACKLOG_AGE_MS)
    }
}

/// The path between two regions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum LinkRoute {
    /// Their own link.
    Direct,
    /// Through a third region, which can neither read nor alter what it forwards.
    Detour,
    /// No path works.
    None,
}

/// A reason why no transfer can pass a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum LinkBlocker {
    /// An alarm has stopped one of the two regions for good.
    ChannelStopped,
    /// The replica knows no leader: its region has no quorum, or the replica is cut off from it.
    NoLeader,
    /// The replica has no recent block: its region cannot commit, or the replica is far behind.
    NoRecentBlock,
}

/// The mode of a link. It gates the sending of new holds, and never affects a balance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum LinkMode {
    /// Holds are sent immediately.
    Connected,
    /// The direct link has failed. Holds wait in the outbox, unless a detour carries them.
    Autonomous,
    /// The outbox is being drained.
    Reconciling,
}
