//! The parameters that stay fixed during a run, drawn from its seed.

use std::ops::Range;
use std::sync::Arc;

use zledger_replica::{ArchiveDestination, ArchiveSettings, MemoryArchive, Settings};
use zledger_storage::{IndexOptions, LogOptions};
use zledger_types::{LinkSettings, ProtocolVersion, RegionId};

use crate::InjectedBug;
use crate::faults::FaultKind;
use crate::random::Random;
use crate::upgrade::{UpgradePlan, choose_initial_version};

pub(crate) const MILLISECOND_US: u64 = 1000;
pub(crate) const SECOND_US: u64 = 1000 * MILLISECOND_US;
pub(crate) const HOUR_US: u64 = 3600 * SECOND_US;

/// The region count and the replica count, with the weight of each size.
const SIZES: &[((u8, u8), u64)] = &[
    ((3, 7), 25),
    ((3, 3), 20),
    ((3, 5), 8),
    ((3, 1), 5),
    ((2, 3), 10),
    ((2, 2), 5),
    ((2, 4), 5),
    ((2, 6), 2),
    ((1, 1), 1),
    ((1, 7), 6),
    ((1, 9), 3),
    ((4, 3), 5),
    ((5, 2), 4),
    ((8, 1), 1),
];

/// The number of timer periods that a long outage is divided into.
const OUTAGE_PERIOD_COUNT: u64 = 100;

/// Overrides of what the seed would choose.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// The number of regions, and of replicas in each.
    pub size: Option<(u8, u8)>,
    /// The length of the long outage, or 0 for none.
    pub outage_hours: Option<u64>,
    /// Fires the replicas' timers on time during a long outage too. It is off by default because it
    /// multiplies a seed's cost (`journal/simulator.md`). Use it after changing a periodic task.
    pub has_exact_timers: bool,
    /// The number of events after which the run fails.
    pub max_event_count: Option<u64>,
    /// Whether replicas, keys and leaders are changed. By default, every third seed does so.
    pub changes_members: Option<bool>,
    /// Limits the disk faults of small regions to those that need no operator, and starts no recovery.
    pub omits_small_region_recovery: bool,
    /// Whether regions lose every disk and are readmitted. By default, every seventh seed does so.
    pub loses_regions: Option<bool>,
    /// Records a recovery quorum of 6, and ends with a power cut that needs it. It is off by default
    /// because the product's default is (`journal/rejoin.md`). Use it after changing elections.
    pub has_recovery_quorum: bool,
    /// A bug that the checker is expected to find.
    pub injected_bug: Option<InjectedBug>,
    /// Prints the faults and the replicas' logs.
    pub is_verbose: bool,
}

#[derive(Debug)]
pub(crate) struct Scenario {
    pub region_count: u8,
    pub replica_count: u8,
    /// Whether an operator changes replicas, keys and leaders.
    pub changes_members: bool,
    /// Whether no file is ever in the page cache.
    pub has_cold_disks: bool,
    /// Whether regions lose every disk and are readmitted.
    pub loses_regions: bool,
    /// The operator never shrinks a region below this. Larger regions tolerate more disk faults.
    pub min_voter_count: u8,
    pub omits_small_region_recovery: bool,
    pub has_recovery_quorum: bool,
    pub upgrade_plan: UpgradePlan,
    /// The version of the trust root.
    pub initial_version: ProtocolVersion,
    pub settings: Settings,
    /// The destinations in `settings`. Every fifth seed has some.
    pub archives: Vec<Arc<MemoryArchive>>,
    /// The end of the safety phase.
    pub safety_end_us: u64,
    /// When links are cut for hours.
    pub outage_us: Option<Range<u64>>,
    /// The longest extra delay of a timer during the outage.
    pub timer_slack_us: u64,
    /// Whether that delay applies only to the generators of operations and faults.
    pub has_exact_timers: bool,
    /// The mean time between two operations, in the whole cluster.
    pub operation_interval_us: u64,
    pub cross_region_probability: f64,
    pub fault_interval_us: u64,
    pub max_fault_us: u64,
    /// The probability of a fault just after a step of a protocol.
    pub trigger_probability: f64,
    /// About half of the kinds have weight 0, so that the others occur close together.
    pub fault_weights: Vec<(FaultKind, u64)>,
    /// The longest usual delay before an actor runs.
    pub actor_delay_us: u64,
    pub sync_delay_us: u64,
    /// The probability that an actor's delay is up to 50 ms instead.
    pub preemption_probability: f64,
    pub lan_delay_us: u64,
    pub lan_loss_probability: f64,
    pub lan_duplicate_probability: f64,
    pub lan_reorder_probability: f64,
    pub wan_loss_probability: f64,
}

impl Scenario {
    pub fn generate(seed: u64, random: &mut Random, options: &Options) -> Self {
        let (region_count, replica_count) = options.size.unwrap_or(random.choose_weighted(SIZES));
        let outage_hours = random.choose_weighted(&[(0, 96), (4, 2), (24, 2)]);
        let outage_length_us = options.outage_hours.unwrap_or(outage_hours) * HOUR_US;
        // A longer run with fewer events per second reaches the timeouts of 20 and 30 s.
        let scale = random.choose_weighted(&[(1, 95), (6, 5)]);
        let active_us = scale * random.draw_uniform(6 * SECOND_US..=16 * SECOND_US);
        let outage_us = active_us / 2..active_us / 2 + outage_length_us;
        let mut fault_weights: Vec<_> = (FaultKind::WEIGHTS.iter())
            .map(|&(kind, weight)| (kind, weight * random.choose_item(&[0, 0, 1, 3])))
            .collect();
        fault_weights.push((FaultKind::Stall, 1));
        fault_weights.extend(crate::slow_replicas::list_fault_weights(seed));
        let (archives, archive) = create_archives(seed);
        let loses_regions = options.loses_regions.unwrap_or(seed % 7 == 6 && seed % 5 != 4);

        Self {
            region_count,
            replica_count,
            changes_members: options.changes_members.unwrap_or(seed % 3 == 2),
            has_cold_disks: seed % 11 < 3,
            loses_regions,
            min_voter_count: choose_min_voter_count(seed, replica_count),
            omits_small_region_recovery: options.omits_small_region_recovery,
            has_recovery_quorum: options.has_recovery_quorum,
            upgrade_plan: UpgradePlan::choose(seed),
            initial_version: choose_initial_version(seed),
            settings: Settings { archive, ..generate_settings(random) },
            archives,
            safety_end_us: active_us + outage_length_us,
            outage_us: (!outage_us.is_empty()).then_some(outage_us),
            timer_slack_us: outage_length_us / OUTAGE_PERIOD_COUNT,
            has_exact_timers: options.has_exact_timers,
            operation_interval_us: scale * random.draw_logarithmic(16_000..=128_000),
            cross_region_probability: random.choose_item(&[0.15, 0.5, 0.9]),
            max_fault_us: scale * 8 * SECOND_US,
            trigger_probability: random.choose_item(&[0.0, 0.01, 0.04]) / scale as f64,
            fault_interval_us: scale * random.draw_logarithmic(200_000..=2_000_000),
            fault_weights,
            actor_delay_us: random.draw_logarithmic(10..=2000),
            sync_delay_us: random.draw_logarithmic(100..=30_000),
            preemption_probability: random.choose_item(&[0.0, 0.001, 0.02]),
            lan_delay_us: random.draw_logarithmic(100..=5000),
            lan_loss_probability: random.choose_item(&[0.0, 0.0, 0.002, 0.05]),
            lan_duplicate_probability: random.choose_item(&[0.0, 0.0, 0.002, 0.05]),
            lan_reorder_probability: random.choose_item(&[0.0, 0.0, 0.002, 0.05]),
            wan_loss_probability: random.choose_item(&[0.0, 0.01, 0.1]),
        }
    }

    /// Returns when a timer that is set for `time_us` fires.
    ///
    /// A driver may run a timer late, and the actors skip the ticks that they miss. So a long
    /// outage costs a fixed number of steps, although both clocks advance by its whole length.
    pub fn add_timer_slack(&self, random: &mut Random, time_us: u64) -> u64 {
        let range_us = self.get_slack_range();
        if !range_us.contains(&time_us) {
            return time_us;
        }
        let slack_us = random.draw_uniform(self.timer_slack_us / 2..=self.timer_slack_us);
        range_us.end.min(time_us + slack_us)
    }

    /// Returns when timers are late. Links become autonomous, and later recover, with exact timers.
    pub fn get_slack_range(&self) -> Range<u64> {
        self.outage_us
            .as_ref()
            .map_or(0..0, |outage_us| outage_us.start + 5 * SECOND_US..outage_us.end - SECOND_US)
    }
}

/// The sizes are so small that a few hundred transfers cause snapshots, merges and evictions.
fn generate_settings(random: &mut Random) -> Settings {
    let mut link = LinkSettings::default();
    if random.draw_bool(0.7) {
        link.silence_timeout_ms = random.draw_uniform(800..=3000);
        link.rtt_window_ms = random.draw_uniform(500..=3000);
        link.hold_down_ms = random.draw_uniform(200..=2000);
        link.max_hold_down_ms = random.draw_uniform(2000..=20_000);
        link.relapse_decay_ms = random.draw_uniform(2000..=20_000);
        link.flush_age_ms = random.draw_uniform(1000..=8000);
        link.max_buffered_count = random.choose_item(&[40, 1_000_000, 1_000_000]);
    }
    let initial_segment_bytes = random.draw_logarithmic(4 << 10..=64 << 10);
    let election_timeout_ms = random.choose_item(&[150, 300, 300]);
    // Without this draw, every recorded seed would name another scenario.
    random.choose_item(&[(); 5]);
    Settings {
        election_timeout_ms,
        link,
        snapshot_interval: random.draw_logarithmic(200..=4000),
        state_root_interval: random.draw_logarithmic(200..=20_000),
        block_cache_weight: random.draw_logarithmic(1..=2000) as usize,
        background_bytes_per_second: random.draw_logarithmic(64 << 10..=16 << 20),
        scrub_bytes_per_second: random.choose_item(&[0, 1 << 20]),
        scrub_pause_ms: random.draw_uniform(2000..=10_000),
        log: LogOptions {
            initial_segment_bytes,
            max_segment_bytes: 2 * initial_segment_bytes,
            max_open_segments: random.choose_item(&[1, 4]),
        },
        index: IndexOptions {
            memtable_entries: random.draw_logarithmic(8..=256) as usize,
            merge_fanout: random.choose_item(&[2, 3, 4]),
            filter_cache_bytes: random.choose_item(&[0, 8 << 10, 1 << 20]),
            step_entries: random.draw_logarithmic(16..=1024) as usize,
            summary_shard_count: 2,
            // Derived from another draw, so that old seeds keep their scenarios.
            max_single_layer_factor: initial_segment_bytes % 2 * 600,
            key_version: 1,
        },
        // The default can take most of the safety phase after each power loss.
        recovery_wait_ms: random.choose_item(&[2000, 2000, 10_000]),
        // An eighth of the seeds turn off the detours to one region, at the other end only.
        disabled_detours: (initial_segment_bytes / 2)
            .is_multiple_of(8)
            .then_some(RegionId(0))
            .into_iter()
            .collect(),
        overlap_rounds: random.draw_bool(0.5),
        min_prefetch_count: random.choose_item(&[1, 1, 32]),
        min_planned_backlog: [1, 1, u64::MAX][(initial_segment_bytes / 16 % 3) as usize],
        ..Settings::default()
    }
}

/// Returns two independent stores, a replicated one, or none. No old block stays local.
fn create_archives(seed: u64) -> (Vec<Arc<MemoryArchive>>, ArchiveSettings) {
    let count = if seed % 5 == 3 { 1 + seed / 5 % 2 } else { 0 };
    let create_store =
        |index| Arc::new(MemoryArchive { name: format!("store {index}"), ..Default::default() });
    let stores = Vec::from_iter((0..count).map(create_store));
    let describe_store = |store: &Arc<MemoryArchive>| ArchiveDestination {
        store: store.clone(),
        is_replicated: count == 1,
    };
    let settings = ArchiveSettings {
        destinations: stores.iter().map(describe_store).collect(),
        local_log_bytes: 0,
        object_section_count: 1 + seed / 10 % 2,
        verification_interval_ms: 1000,
    };
    (stores, settings)
}

/// One voter tolerates no corrupted disk, and 2 tolerate one. Together with a power loss, they need
/// an operator, and 4 do not.
fn choose_min_voter_count(seed: u64, replica_count: u8) -> u8 {
    [1, 2, 4, 4][(seed / 3 % 4) as usize].min(replica_count)
}
