//! The report of a run. Outside scripts rely on its field names.

use std::collections::BTreeMap;

use serde::Serialize;
use zledger_client::api;

use crate::check::Violation;
use crate::process_counters::ThreadUsage;

/// The result of a run. A figure that the run did not measure is `None`, and null in JSON.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// Whether `violations`, `failed_expectations` and `errors` are all empty.
    pub passed: bool,
    /// Whether the times and ratios count. It is `None` if no reason against that was found, but
    /// the baseline's spread or the steal time was not measured. It does not affect `passed`.
    pub valid: Option<bool>,
    /// Why the run is not valid.
    pub invalid_reasons: Vec<String>,
    /// Differences from a real deployment, and faults that no step caused.
    pub warnings: Vec<String>,
    /// Broken promises.
    pub violations: Vec<Violation>,
    /// Limits of the scenario that did not hold.
    pub failed_expectations: Vec<String>,
    /// Limits of the scenario on figures that the run did not measure.
    pub unchecked_expectations: Vec<String>,
    /// What kept the run from completing, such as a replica that exited by itself.
    pub errors: Vec<String>,
    /// Every alarm that any replica raised, and every finding of the auditor.
    pub alarms: Vec<api::Alarm>,
    /// The auditor's first finding of each kind about each region.
    pub findings: Vec<zledger_audit::Finding>,
    /// The regions whose history a step rewrote or rolled back. The clients' record is then not
    /// checked, because a rewrite is detected and not prevented.
    pub rewritten_regions: Vec<String>,
    /// From the first heal before the last complete drain to the end of that drain.
    pub drain_seconds: Option<f64>,
    /// The transfers that this drain waited for.
    pub buffered_count: Option<u64>,
    /// How many of them were credited.
    pub credited_count: Option<u64>,
    /// How many of them were refunded.
    pub refunded_count: Option<u64>,
    /// How many of those were cancelled.
    pub cancelled_count: Option<u64>,
    /// From the same heal until a checkpoint covered the end of the drain.
    pub checkpoint_covering_backlog_seconds: Option<f64>,
    /// UDP payload bytes in both directions during the drain, per buffered transfer. Without a
    /// drain, the bytes of the whole run per cross-region transfer.
    pub wan_bytes_per_transfer: Option<f64>,
    /// By source, then destination, the part of that drain that each direction carried.
    pub drain_links: BTreeMap<String, BTreeMap<String, LinkDrain>>,
    /// What that drain left for later.
    pub deferred_work: Option<DeferredWork>,
    /// Every complete drain, in order. The fields above repeat the last one.
    pub drains: Vec<DrainReport>,
    /// The largest backlog that a heal found.
    pub backlog_at_heal: Option<BacklogAtHeal>,
    /// The highest resident set size of any replica.
    pub peak_replica_rss_bytes: Option<u64>,
    /// The disk space of all data directories.
    pub disk_bytes: Option<u64>,
    /// The longest time from a `restart` until that replica was ready.
    pub restart_seconds: Option<f64>,
    /// The labelled steps.
    pub phases: BTreeMap<String, PhaseReport>,
    /// How much the checker examined.
    pub checked: Checked,
    /// Requests without an answer, by kind of request. Faults cause them, so they fail no run.
    pub request_errors: BTreeMap<&'static str, RequestErrors>,
    /// The ledger's own reconciliation report after the run.
    pub reconciliation: Option<api::Reconciliation>,
    /// One of the proofs that the checker verified.
    pub sample_proof: Option<api::Proof>,
    /// By region, one point for each second of the steps.
    pub timeline: BTreeMap<String, Vec<TimelinePoint>>,
}

impl Report {
    /// Returns the source, destination and figures of the direction with the largest backlog.
    pub fn find_busiest_link(&self) -> Option<(&str, &str, &LinkDrain)> {
        let links = self.drain_links.iter().flat_map(|(source, links)| {
            links.iter().map(move |(destination, link)| (&**source, &**destination, link))
        });
        links.max_by_key(|(_, _, link)| link.payload_bytes)
    }
}

/// One complete drain.
#[derive(Clone, Debug, Default, Serialize)]
pub struct DrainReport {
    /// From the first heal until the backlog was final at its source.
    pub seconds: f64,
    /// The transfers of the backlog.
    pub buffered_count: u64,
    /// How many of them were credited.
    pub credited_count: Option<u64>,
    /// How many of them were refunded.
    pub refunded_count: Option<u64>,
    /// How many of those were cancelled.
    pub cancelled_count: Option<u64>,
    /// From the same heal until a checkpoint covered the end of the drain.
    pub checkpoint_covering_backlog_seconds: Option<f64>,
    /// UDP payload bytes in both directions, per transfer of the backlog.
    pub wan_bytes_per_transfer: Option<f64>,
    /// By source, then destination, the part that each direction carried.
    pub links: BTreeMap<String, BTreeMap<String, LinkDrain>>,
    /// What the drain left for later.
    pub deferred_work: DeferredWork,
    /// All work during the drain.
    pub gross_cost: Option<RoleCosts>,
    /// The same, net of the rates of the last `run` step of the outage.
    pub cost: Option<RoleCosts>,
    /// The work in the `run` steps that follow it, net of the baseline's rates, or else the outage's.
    pub deferred_cost: Option<RoleCosts>,
}

/// The work per drained transfer in one interval.
#[derive(Clone, Debug, Serialize)]
pub struct RoleCosts {
    /// The length of the interval.
    pub seconds: f64,
    /// That of a leader.
    pub leader: Option<RoleCost>,
    /// That of a follower.
    pub follower: Option<RoleCost>,
}

/// What one credit and one release cost one replica. Noise can make a small figure negative.
#[derive(Clone, Debug, Serialize)]
pub struct RoleCost {
    /// The replicas of all regions that had the role throughout, without a restart.
    pub replica_count: usize,
    /// CPU time in user and kernel mode.
    pub cpu_ns: f64,
    /// Bytes read from the device, not from the page cache.
    pub read_bytes: f64,
    /// Bytes written directly, or made dirty in the page cache.
    pub written_bytes: f64,
    /// TLS bytes to the other replicas of the region.
    pub peer_sent_bytes: f64,
    /// UDP payload bytes to other regions.
    pub wan_sent_bytes: f64,
    /// By thread name.
    pub threads: BTreeMap<String, ThreadUsage>,
}

/// Times from the end of a drain, under the scenario's load.
#[derive(Clone, Debug, Default, Serialize)]
pub struct DeferredWork {
    /// Until the next `cut` or `backlog`, or else the end of the last step.
    pub observed_seconds: f64,
    /// Until a checkpoint covered the drain.
    pub checkpoint_seconds: Option<f64>,
    /// Until the receiving banks had read a sample of the credits by id. This and `feeds_seconds`
    /// are measured only if the scenario limits one of them.
    pub credit_reads_seconds: Option<f64>,
    /// Until one bank of each destination had read its feed to the end.
    pub feeds_seconds: Option<f64>,
    /// Until every replica read remote accounts at a checkpoint that covers the drain, to about
    /// 300 ms. This and the next are `None` if the observation ended first.
    pub remote_reads_current_seconds: Option<f64>,
    /// Until every replica had also begun a second without background work.
    pub background_work_seconds: Option<f64>,
}

/// The state of all outboxes when a `heal` step began.
#[derive(Clone, Debug, Default, Serialize)]
pub struct BacklogAtHeal {
    /// The transfers that were not final.
    pub buffered_count: u64,
    /// The closed channel batches that stored them.
    pub parcel_count: Option<u64>,
    /// The quotient of the two.
    pub mean_parcel_size: Option<f64>,
    /// The replicas whose history the run dropped from the page cache.
    pub evicted_replica_count: usize,
    /// The replicas that had background work.
    pub background_work_replica_count: usize,
}

/// The mean usage of the replicas that had one role for a whole phase, without a restart. Figures
/// per transfer divide by [`RegionReport::usage_transfer_count`].
#[derive(Clone, Debug, Default, Serialize)]
pub struct RoleUsage {
    /// The number of those replicas.
    pub replica_count: usize,
    /// CPU time in user and kernel mode.
    pub cpu_seconds: f64,
    /// The part of it in kernel mode.
    pub system_cpu_seconds: f64,
    /// CPU time per second.
    pub cpu_cores: f64,
    /// CPU time in microseconds.
    pub cpu_us_per_transfer: Option<f64>,
    /// Bytes read from the device, not from the page cache.
    pub disk_read_bytes_per_transfer: Option<f64>,
    /// Pages that lookups read from the id index's files. With a cold cache, each is a device read.
    pub index_reads_per_transfer: Option<f64>,
    /// Bytes written directly, or made dirty in the page cache.
    pub disk_written_bytes_per_transfer: Option<f64>,
    /// Calls of `read`, `readv`, `pread` and `preadv`, but not of `recv` and its variants.
    pub read_calls_per_transfer: Option<f64>,
    /// Calls of `write`, `writev`, `pwrite` and `pwritev`, but not of `send` and its variants.
    pub write_calls_per_transfer: Option<f64>,
}

/// The holds and outcomes per second that a leader's pacer allowed, sampled every 100 ms.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct PacerRate {
    /// The lowest sample.
    pub min: u64,
    /// The mean of the samples.
    pub mean: u64,
    /// The highest sample.
    pub max: u64,
}

/// One direction's part of a drain.
#[derive(Clone, Debug, Default, Serialize)]
pub struct LinkDrain {
    /// The transfers of its backlog.
    pub buffered_count: u64,
    /// The size of their encodings, without channel batches, proofs, heads or outcomes.
    pub payload_bytes: u64,
    /// From the heal until all of them were final at the source, to about 100 ms.
    pub seconds: f64,
    /// `payload_bytes` over `seconds`, in Mbit/s.
    pub goodput_mbit: f64,
}

/// The measurements of one step.
#[derive(Clone, Debug, Default, Serialize)]
pub struct PhaseReport {
    /// When the step started, counted from the first step.
    pub start_seconds: f64,
    /// How long the step took.
    pub seconds: f64,
    /// The highest share of CPU time that a hypervisor withheld from a replica's host or this one.
    pub steal_percent: Option<f64>,
    /// By region name.
    pub regions: BTreeMap<String, RegionReport>,
}

/// One region's part of a phase. Latency runs from a transfer's scheduled arrival, which also
/// assigns the transfer to a phase. A transfer without an answer counts with at least the timeout.
#[derive(Clone, Debug, Default, Serialize)]
pub struct RegionReport {
    /// Transfers acknowledged per second.
    pub transfers_per_second: f64,
    /// Median latency of local transfers.
    pub local_p50_ms: Option<f64>,
    /// 99th percentile of the same.
    pub local_p99_ms: Option<f64>,
    /// 99.9th percentile of the same.
    pub local_p999_ms: Option<f64>,
    /// `local_p99_ms` divided by that of the phase `baseline`.
    pub local_p99_ratio: Option<f64>,
    /// The same ratio for the worst 5-second window.
    pub worst_5s_p99_ratio: Option<f64>,
    /// The highest p99 of the phase's consecutive 5-second windows, divided by the lowest.
    pub p99_spread_5s: Option<f64>,
    /// 99th percentile of the local transfers that debit or credit a hot account.
    pub hot_account_p99_ms: Option<f64>,
    /// Median time until a sampled cross-region transfer was final at its source.
    pub cross_region_final_p50_ms: Option<f64>,
    /// 99th percentile of the same.
    pub cross_region_final_p99_ms: Option<f64>,
    /// Median delay from a scheduled arrival until the generator began to send the request. It is
    /// the generator's own part of every latency.
    pub send_delay_p50_ms: Option<f64>,
    /// 99th percentile of the same.
    pub send_delay_p99_ms: Option<f64>,
    /// Median latency of proofs. A request that counts in `proof_error_count` has the timeout.
    pub proof_p50_ms: Option<f64>,
    /// 99th percentile of the same.
    pub proof_p99_ms: Option<f64>,
    /// Requests for the proof of a transfer that a checkpoint covered.
    pub proof_count: u64,
    /// Those of them that failed, or whose proof lacked the step of an unreachable region.
    pub proof_error_count: u64,
    /// The status reads, resends and proof requests for transfers of the whole run.
    pub history_request_count: u64,
    /// Those of them that got no answer.
    pub history_error_count: u64,
    /// Their 99th percentile latency.
    pub history_p99_ms: Option<f64>,
    /// The 99th percentile of their send delay.
    pub history_send_delay_p99_ms: Option<f64>,
    /// The replies with status 429 or 503, including those whose retry succeeded. It omits feeds,
    /// and replicas that restarted.
    pub refusal_count: Option<u64>,
    /// The longest interval without an acknowledgement.
    pub max_commit_gap_ms: f64,
    /// Transfers that timed out or were refused.
    pub error_count: u64,
    /// Transfers that both arrived and were acknowledged within the phase.
    pub acknowledged_count: u64,
    /// The terms that got a leader.
    pub leader_changes: u64,
    /// The time from the start of the phase until the last of them was observed.
    pub last_leader_change_seconds: Option<f64>,
    /// The highest value in `autonomous_entries_by_link`.
    pub autonomous_entries: u64,
    /// How often the link to each other region entered autonomous mode.
    pub autonomous_entries_by_link: BTreeMap<String, u64>,
    /// The highest age of a hold, counted from the last heal at the earliest.
    pub max_held_age_seconds: f64,
    /// The transfers acknowledged in the phase, plus the earlier holds that became final in it.
    pub usage_transfer_count: u64,
    /// The leader's resource usage.
    pub leader: Option<RoleUsage>,
    /// The mean resource usage of a follower.
    pub follower: Option<RoleUsage>,
    /// The limit on the region's incoming holds and outcomes.
    pub pacer_rate: Option<PacerRate>,
}

/// One second of one region.
#[derive(Clone, Debug, Serialize)]
pub struct TimelinePoint {
    /// The start of the second, counted from the first step.
    pub seconds: u64,
    /// Outgoing cross-region transfers that were not final at that time.
    pub buffered_count: u64,
    /// 99th percentile latency of the local transfers that arrived in that second.
    pub local_p99_ms: Option<f64>,
    /// The rate that the leader's pacer allowed at that time.
    pub pacer_rate: Option<u64>,
}

/// How many of each item the checker examined.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Checked {
    /// Transfers, each with its final outcome.
    pub transfer_count: usize,
    /// Replies to duplicate submissions and to status reads.
    pub repeated_reply_count: usize,
    /// Final balances.
    pub account_count: usize,
    /// Reads of local accounts.
    pub local_read_count: usize,
    /// Reads of other regions' accounts.
    pub remote_read_count: usize,
    /// Checkpoints.
    pub checkpoint_count: usize,
    /// Receipts verified offline.
    pub receipt_count: usize,
    /// Proofs verified offline.
    pub proof_count: usize,
    /// Credits that their receiving bank read by id directly after a drain.
    pub credit_read_count: usize,
    /// Credits from other regions in the feeds that were read.
    pub feed_credit_count: usize,
    /// Receipts that the last audit found in the present chains.
    pub audited_receipt_count: usize,
    /// Events that the last audit exported and replayed.
    pub replayed_event_count: u64,
}

/// The failed requests of one kind.
#[derive(Clone, Debug, Default, Serialize)]
pub struct RequestErrors {
    /// How many failed.
    pub count: u64,
    /// The error of one of them.
    pub example: String,
}

impl RequestErrors {
    pub(crate) fn merge(&mut self, other: Self) {
        if self.count == 0 {
            self.example = other.example;
        }
        self.count += other.count;
    }
}
