//! The report of a run. Outside scripts rely on its field names.

use std::collections::BTreeMap;

use serde::Serialize;
use zledger_client::api;

use crate::check::Violation;

/// The result of a run. A figure that the run did not measure is 0.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// Whether `violations`, `failed_expectations` and `errors` are all empty.
    pub passed: bool,
    /// Broken promises.
    pub violations: Vec<Violation>,
    /// Limits of the scenario that did not hold.
    pub failed_expectations: Vec<String>,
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
    pub drain_seconds: f64,
    /// The transfers that this drain waited for.
    pub buffered_count: u64,
    /// How many of them were credited.
    pub credited_count: u64,
    /// How many of them were refunded.
    pub refunded_count: u64,
    /// From the same heal until a checkpoint covered the end of the drain.
    pub checkpoint_covering_backlog_seconds: f64,
    /// UDP payload bytes in both directions during the drain, per buffered transfer. Without a
    /// drain, the bytes of the whole run per cross-region transfer.
    pub wan_bytes_per_transfer: f64,
    /// By source, then destination, the part of that drain that each direction carried.
    pub drain_links: BTreeMap<String, BTreeMap<String, LinkDrain>>,
    /// The highest resident set size of any replica.
    pub peak_replica_rss_bytes: u64,
    /// The disk space of all data directories.
    pub disk_bytes: u64,
    /// The longest time from a `restart` until that replica was ready.
    pub restart_seconds: f64,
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

/// One direction's part of a drain.
#[derive(Clone, Debug, Default, Serialize)]
pub struct LinkDrain {
    /// The transfers of its backlog.
    pub buffered_count: u64,
    /// The size of their encodings, without parcels, proofs, heads or outcomes.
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
    pub local_p50_ms: f64,
    /// 99th percentile of the same.
    pub local_p99_ms: f64,
    /// 99.9th percentile of the same.
    pub local_p999_ms: f64,
    /// `local_p99_ms` divided by that of the phase `baseline`.
    pub local_p99_ratio: f64,
    /// The same ratio for the worst 5-second window.
    pub worst_5s_p99_ratio: f64,
    /// 99th percentile of the local transfers that debit or credit a hot account.
    pub hot_account_p99_ms: f64,
    /// Median time until a sampled cross-region transfer was final at its source.
    pub cross_region_final_p50_ms: f64,
    /// 99th percentile of the same.
    pub cross_region_final_p99_ms: f64,
    /// Median delay from a scheduled arrival until the generator began to send the request. It is
    /// the generator's own part of every latency.
    pub send_delay_p50_ms: f64,
    /// 99th percentile of the same.
    pub send_delay_p99_ms: f64,
    /// Median latency of proofs. A request that counts in `proof_error_count` has the timeout.
    pub proof_p50_ms: f64,
    /// 99th percentile of the same.
    pub proof_p99_ms: f64,
    /// Requests for the proof of a transfer that a checkpoint covered.
    pub proof_count: u64,
    /// Those of them that failed, or whose proof lacked the step of an unreachable region.
    pub proof_error_count: u64,
    /// The longest interval without an acknowledgement.
    pub max_commit_gap_ms: f64,
    /// Transfers that timed out or were refused.
    pub error_count: u64,
    /// Transfers that both arrived and were acknowledged within the phase.
    pub acknowledged_count: u64,
    /// The highest value in `autonomous_entries_by_link`.
    pub autonomous_entries: u64,
    /// How often the link to each other region entered autonomous mode.
    pub autonomous_entries_by_link: BTreeMap<String, u64>,
    /// The highest age of a hold, counted from the last heal at the earliest.
    pub max_held_age_seconds: f64,
}

/// One second of one region.
#[derive(Clone, Debug, Serialize)]
pub struct TimelinePoint {
    /// The start of the second, counted from the first step.
    pub seconds: u64,
    /// Outgoing cross-region transfers that were not final at that time.
    pub buffered_count: u64,
    /// 99th percentile latency of the local transfers that arrived in that second.
    pub local_p99_ms: f64,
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
