//! What one replica reports about itself, its disk, its clocks and its links.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    Administration, Alarm, Currency, LinkSettings, LinkState, Quarantine, RegionId, TimeBounds,
};

/// One replica's own view, which may be stale.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReplicaStatus {
    /// The replica's region.
    pub region: RegionId,
    /// The replica's index.
    pub replica: u8,
    /// The region's leader.
    pub leader: Option<u8>,
    /// The number of the region's recoveries, as far as the replica knows.
    pub epoch: u64,
    /// The regional term.
    pub term: u64,
    /// The height of the last executed block.
    pub height: u64,
    /// The indexes of the region's voters and learners.
    pub members: Vec<u8>,
    /// The number of replicas that the region needs to commit.
    pub quorum_size: u8,
    /// The age of the last executed signing point.
    pub head_age_ms: Option<u64>,
    /// The age of the latest checkpoint.
    pub checkpoint_age_ms: Option<u64>,
    /// What the replica waits for before it is ready, or `None` if it is ready.
    pub waiting_for: Option<String>,
    /// Whether a snapshot, index merge or mirror catch-up is in progress.
    pub has_background_work: bool,
    /// On the leader, the holds and outcomes per second that the pacer allows.
    pub pacer_rate: Option<u64>,
    /// The number of the latest checkpoint.
    pub checkpoint: u64,
    /// The checkpoint at which remote accounts are read.
    pub readable_checkpoint: u64,
    /// The region's active version.
    pub protocol_version: crate::ProtocolVersion,
    /// One row for each other region.
    pub links: Vec<LinkStatus>,
    /// At most one for each region, which can be this region.
    pub alarms: Vec<Arc<Alarm>>,
    /// The condition of the data directory.
    pub storage: crate::service::StorageStatus,
    /// The comparison of the clocks.
    pub clock: crate::service::ClockStatus,
    /// The banks' usage of their limits.
    pub limits: crate::service::LimitStatus,
    /// The syncs of the log.
    pub log_syncs: crate::SyncStatus,
    /// The writes of the replica's own clients.
    pub writes: crate::WriteStatus,
}

/// What a replica's process knows about its certificates and sockets.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HostStatus {
    /// On the leader, the regions from which datagrams arrive.
    pub receiving_regions: Vec<RegionId>,
    /// The bytes of other regions' detours that the process has forwarded to each region.
    pub relayed_bytes: BTreeMap<RegionId, u64>,
    /// The name of each certificate or client role, and its earliest expiry in Unix milliseconds.
    pub certificate_expiries: Vec<(&'static str, u64)>,
    /// See [`Administration::is_listing_enforced`](crate::Administration::is_listing_enforced).
    pub is_listing_enforced: bool,
    /// Whether it accepts other replicas only on loopback addresses, as under `zledger dev up`.
    pub is_single_machine: bool,
}

/// The state of the link to one other region.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LinkStatus {
    /// The other region.
    pub region: RegionId,
    /// The replicated mode.
    pub state: LinkState,
    /// The leader's recent median round trip on the direct link, or `None` without probe replies.
    pub rtt_ms: Option<u32>,
    /// Present while the leader's session passes through a third region.
    pub detour: Option<crate::service::DetourStatus>,
    /// The number of holds for the region.
    pub sent_count: u64,
    /// The number of those whose outcome has arrived.
    pub resolved_count: u64,
    /// The number of the others that were cancelled or have expired.
    pub cancelled_count: u64,
    /// The number of holds that were refunded, after a refusal or a cancellation.
    pub refunded_count: u64,
    /// The number of the region's holds that were credited or refused.
    pub received_count: u64,
    /// The number of closed channel batches that contain an unresolved hold.
    pub buffered_parcel_count: u64,
    /// The age of the oldest unresolved hold.
    pub oldest_held_age_ms: Option<u64>,
    /// The sums of the unresolved holds at the last executed signing point, in minor units.
    pub buffered_amounts: BTreeMap<Currency, u128>,
    /// See [`LinkSettings::max_buffered_count`](crate::LinkSettings::max_buffered_count).
    pub max_buffered_count: u64,
    /// The operator's limit on the transfers from the region.
    pub drain_limit: Option<crate::DrainLimit>,
    /// See [`needs_confirmation`](crate::view::CancellationView::needs_confirmation).
    pub needs_head_confirmation: bool,
}

/// The condition of a replica's data directory.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StorageStatus {
    /// The free space of its file system.
    pub available_bytes: u64,
    /// The free space below which new cross-region transfers are refused.
    pub min_available_bytes: u64,
    /// Whether new cross-region transfers are refused for lack of space.
    pub is_low_on_space: bool,
    /// The complete passes of the scrub since the start.
    pub scrub_pass_count: u64,
    /// The pages that lookups have read from the id index's files since the start.
    pub index_read_count: u64,
    /// How often corruption was detected since the directory was formatted.
    pub damage_count: u64,
    /// The description of the latest corruption.
    pub last_damage: Option<String>,
    /// The time since the latest corruption, or since the replica was opened if that is later.
    pub damage_age_ms: Option<u64>,
    /// The height of the latest recorded [`StateRoot`](crate::StateRoot).
    pub state_root_height: Option<u64>,
    /// The first height whose block is in the local log. Earlier ones are only in the archive.
    pub first_local_height: u64,
    /// The height up to which every archive destination is known to have the blocks.
    pub archived_height: u64,
    /// Each destination that is down, and each object that is missing or altered.
    pub archive_problems: Vec<String>,
    /// Present if the replica is quarantined.
    pub quarantine: Option<Quarantine>,
    /// Whether a rollback of the data directory's volume would include the signing key's directory,
    /// and so the commit index there that detects it.
    pub is_key_on_data_volume: bool,
    /// Why that commit index cannot be written.
    pub commit_record_error: Option<String>,
    /// The first executed [`ReleasePlan`](crate::ReleasePlan) that differs from the outbox.
    pub wrong_release_plan: Option<String>,
}

/// Where a replica's estimate of its region's time comes from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum TimeSource {
    /// The clocks of a majority of the region's voters agree.
    #[default]
    Majority,
    /// They agree, but are ahead of a time that other regions confirm, which is used instead.
    OtherRegions,
    /// No majority agrees, so ledger time is paused.
    None,
}

/// What one replica knows about the clocks. A skew is positive if its subject is ahead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClockStatus {
    /// The replica's estimate of the Unix time.
    pub unix_ms: u64,
    /// The basis of `unix_ms`.
    pub source: TimeSource,
    /// Present while the time is paused or unconfirmed. An outcome must then hold at both bounds.
    pub bounds: Option<TimeBounds>,
    /// What `unix_ms` would be if a step of the clocks needed no confirmation.
    pub wall_clock_ms: u64,
    /// The replica's clock minus the median of the voters' clocks, if a majority is sampled.
    pub skew_ms: Option<i64>,
    /// That median minus the time of the other regions, if any is sampled.
    pub region_skew_ms: Option<i64>,
    /// The number of other regions whose time is sampled.
    pub sampled_region_count: u8,
    /// How far the last executed signing point's time is ahead of `unix_ms`.
    pub ledger_lead_ms: u64,
    /// How far the latest checkpoint's time is ahead of `unix_ms`.
    pub checkpoint_lead_ms: u64,
}

/// A region's settings, as one replica applies them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RegionSettings {
    /// The replicated settings.
    pub administration: Arc<Administration>,
    /// [`Administration::link`], or else the replica's configured thresholds.
    pub link: LinkSettings,
    /// The regions for which the replica's configuration turns the detour off.
    pub disabled_detours: BTreeSet<RegionId>,
    /// The Unix time of the read.
    pub time_ms: u64,
}
