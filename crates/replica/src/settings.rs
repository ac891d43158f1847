//! The tuning parameters of a replica. None of them affects the result of a block.

use std::collections::{BTreeMap, BTreeSet};

use zledger_storage::{IndexOptions, LogOptions};
use zledger_types::view::LARGE_BACKLOG_COUNT;
use zledger_types::{LinkSettings, RegionId};

use crate::ArchiveSettings;

/// The length of one consensus tick.
pub(crate) const TICK_US: u64 = 10_000;
/// Timeouts, limits and budgets.
#[derive(Clone, Debug)]
pub struct Settings {
    /// The shortest time without a leader after which a replica starts an election.
    pub election_timeout_ms: u64,
    /// Whether the leader proposes a round while one small block is still uncommitted. It saves
    /// about 0.2 ms of a lightly loaded commit. It is off because it takes a quarter more CPU and
    /// syncs; turn it on where both are idle. See `journal/single-region-targets.md`.
    pub overlap_rounds: bool,
    /// Whether log segments are zero-filled during an outage, which halves the drain's writes. It
    /// is off because only a disk that several replicas share gains from it. See
    /// `journal/replay-pacing.md`.
    pub reserves_log_space: bool,
    /// A channel batch with this many holds is packed on a worker thread, and reaches the followers
    /// ahead of its block. A smaller one is live traffic, which should not wait for either. See
    /// `journal/parcel-prefetch.md` and `journal/batch-drain.md`.
    pub min_prefetch_count: usize,
    /// While a channel has this many unresolved holds, its outcomes have release plans. Fewer are
    /// live traffic, whose holds are still in the page cache. See `journal/batch-drain.md`.
    pub min_planned_backlog: u64,
    /// The thresholds of the link modes.
    pub link: LinkSettings,
    /// The provisioned bandwidth of the link to each region, by its name, where it is known.
    pub link_bandwidths_mbit: BTreeMap<String, u32>,
    /// The regions to which no detour is taken, unless an operator's command allows it.
    pub disabled_detours: BTreeSet<RegionId>,
    /// How many undetected disk rollbacks a region survives at once.
    pub tolerated_rollbacks: u8,
    /// How long a region without a recovered quorum waits for the other regions.
    pub recovery_wait_ms: u64,
    /// The work between snapshots under a steady load, in units of one transfer. Half the number
    /// of accounts in the last delta is added while that delta exceeds a third of the budget.
    pub snapshot_interval: u64,
    /// The work between state roots, in the same unit. There is also one every hour.
    pub state_root_interval: u64,
    /// The total weight of the recent blocks that stay decoded in memory.
    pub block_cache_weight: usize,
    /// The disk bandwidth of snapshots and index merges under load.
    pub background_bytes_per_second: u64,
    /// The least read bandwidth of the scrub while there is no other background work. 0 turns it off.
    pub scrub_bytes_per_second: u64,
    /// The scrub reads as fast as a pass needs to end within this time. The default leaves two days
    /// of a week for restarts.
    pub max_scrub_pass_ms: u64,
    /// The time between the end of one pass of the scrub and the start of the next.
    pub scrub_pause_ms: u64,
    /// With less free disk space, new cross-region transfers are refused and snapshots postponed.
    pub min_available_bytes: u64,
    /// The sizes of log segments.
    pub log: LogOptions,
    /// The sizes of the id index's memtables and caches.
    pub index: IndexOptions,
    /// Where old blocks go.
    pub archive: ArchiveSettings,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            election_timeout_ms: 300,
            overlap_rounds: false,
            reserves_log_space: false,
            min_prefetch_count: 32,
            min_planned_backlog: LARGE_BACKLOG_COUNT,
            link: LinkSettings::default(),
            link_bandwidths_mbit: BTreeMap::new(),
            disabled_detours: BTreeSet::new(),
            tolerated_rollbacks: 1,
            recovery_wait_ms: 10_000,
            snapshot_interval: 2_000_000,
            state_root_interval: 20_000_000,
            block_cache_weight: 200_000,
            background_bytes_per_second: 8 << 20,
            scrub_bytes_per_second: 2 << 20,
            max_scrub_pass_ms: 5 * 24 * 3600 * 1000,
            scrub_pause_ms: 10_000,
            min_available_bytes: 1 << 30,
            log: LogOptions::default(),
            index: IndexOptions::default(),
            archive: ArchiveSettings::default(),
        }
    }
}

impl Settings {
    /// How long a client request waits for a leader and a majority: time for several elections.
    pub(crate) fn get_request_timeout_us(&self) -> u64 {
        (1500 + 5 * self.election_timeout_ms) * 1000
    }
}
