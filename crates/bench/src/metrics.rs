//! Computes latency, throughput and link figures from the record, after the run.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use hdrhistogram::Histogram;
use zledger_client::api;

use crate::accounts::{AccountKind, AccountLayout};
use crate::context::{Context, LIVE_TIMEOUT};
use crate::history::{ChunkedList, RegionHistory, Timestamp, TransferRecord, to_seconds};
use crate::monitor::{LinkCounters, Sample};
use crate::parallel::map_regions;
use crate::report::{PacerRate, PhaseReport, RegionReport, TimelinePoint};
use crate::scenario::StepExpectations;
use crate::session::{Recording, TimedSample};
use crate::usage::{MIN_INTERVAL_SECONDS, UsageInterval};

const SECOND: Timestamp = 1_000_000;
const WINDOW_SECONDS: usize = 5;

/// One performed step.
#[derive(Clone, Debug, Default)]
pub struct Phase {
    pub step_index: usize,
    pub first_sample: Sample,
    pub last_sample: Sample,
    /// Where the search for a commit gap starts: before any fault that directly precedes the step.
    pub gap_origin: Timestamp,
    pub last_heal_at: Timestamp,
    /// When a later step first cut a link or stopped a replica.
    pub next_disruption_at: Option<Timestamp>,
    /// Source and destination regions.
    pub oscillating_links: BTreeSet<(usize, usize)>,
    /// The alarms raised up to the end of the step.
    pub alarms: Vec<api::Alarm>,
    /// Empty unless the step has a label.
    pub usage: UsageInterval,
}

impl Phase {
    fn get_interval(&self) -> Range<Timestamp> {
        self.first_sample.time..self.last_sample.time
    }
}

pub struct Measurements<'a> {
    /// The steps that have a label or an expectation.
    pub phases: Vec<(&'a Phase, PhaseReport)>,
    pub timeline: BTreeMap<String, Vec<TimelinePoint>>,
}

impl<'a> Measurements<'a> {
    pub fn compute(
        context: &Context,
        recordings: &[Recording],
        phases: &'a [Phase],
        samples: &[Sample],
    ) -> Self {
        let (Some(first), Some(last)) = (phases.first(), phases.last()) else {
            return Self { phases: Vec::new(), timeline: BTreeMap::new() };
        };
        let interval = first.first_sample.time..last.last_sample.time;
        let get_step = |phase: &Phase| &context.scenario.steps[phase.step_index];
        let is_measured = |phase: &&Phase| {
            get_step(phase).label.is_some() || get_step(phase).expect != StepExpectations::default()
        };
        let baseline = phases.iter().find(|phase| get_step(phase).is_baseline());
        let phases: Vec<_> = phases.iter().filter(is_measured).collect();
        let regions = map_regions(recordings.len(), |region| {
            let meter = RegionMeter {
                layout: &context.layout,
                region,
                recording: &recordings[region],
                samples,
            };
            let baseline_ms =
                baseline.and_then(|phase| meter.measure_phase(phase, None).local_p99_ms);
            let reports: Vec<_> =
                phases.iter().map(|phase| meter.measure_phase(phase, baseline_ms)).collect();
            (reports, meter.compute_timeline(&interval))
        });
        let names = context.scenario.regions.iter().cloned();
        let build_report = |(index, &phase): (usize, &&'a Phase)| {
            let Range { start, end } = phase.get_interval();
            let regions = names
                .clone()
                .zip(regions.iter().map(|(reports, _)| reports[index].clone()))
                .collect();
            (
                phase,
                PhaseReport {
                    start_seconds: to_seconds(start - interval.start),
                    seconds: to_seconds(end - start),
                    steal_percent: (phase.usage.measure_steal_percent())
                        .filter(|_| to_seconds(end - start) >= MIN_INTERVAL_SECONDS),
                    regions,
                },
            )
        };
        let phases = phases.iter().enumerate().map(build_report).collect();
        Self {
            phases,
            timeline: names.zip(regions.into_iter().map(|(_, timeline)| timeline)).collect(),
        }
    }
}

/// A distribution of latencies in microseconds, accurate to 0.1 percent.
#[derive(Clone)]
struct Latencies(Histogram<u32>);

impl Latencies {
    fn new() -> Self {
        Self(Histogram::new(3).expect("3 significant digits are supported"))
    }

    fn record(&mut self, microseconds: u64) {
        self.0.record(microseconds).expect("the histogram resizes itself");
    }

    fn sum(parts: &[Self]) -> Self {
        parts.iter().fold(Self::new(), |total, part| Self(total.0 + &part.0))
    }

    fn get_quantile_ms(&self, quantile: f64) -> Option<f64> {
        (!self.0.is_empty()).then(|| self.0.value_at_quantile(quantile) as f64 / 1000.0)
    }
}

struct RegionMeter<'a> {
    layout: &'a AccountLayout,
    region: usize,
    recording: &'a Recording,
    samples: &'a [Sample],
}

impl RegionMeter<'_> {
    fn measure_phase(&self, phase: &Phase, baseline_p99_ms: Option<f64>) -> RegionReport {
        let mut report = RegionReport::default();
        self.measure_local_latency(&phase.get_interval(), baseline_p99_ms, &mut report);
        self.measure_samples(phase, &mut report);
        self.measure_proofs(&phase.get_interval(), &mut report);
        self.measure_history_requests(&phase.get_interval(), &mut report);
        self.measure_throughput(&phase.get_interval(), &mut report);
        self.measure_links(phase, &mut report);
        self.measure_leader_changes(phase, &mut report);
        self.measure_usage(phase, &mut report);
        let gap =
            find_longest_gap(&self.recording.history, phase.gap_origin..phase.last_sample.time);
        RegionReport { max_commit_gap_ms: gap as f64 / 1000.0, ..report }
    }

    fn iter_local_transfers(
        &self,
        interval: &Range<Timestamp>,
    ) -> impl Iterator<Item = &TransferRecord> {
        let records = self.recording.history.live_transfers.iter();
        records.filter(|record| {
            interval.contains(&record.scheduled_at) && !record.transfer.is_cross_region()
        })
    }

    fn group_by_second(&self, interval: &Range<Timestamp>) -> Vec<Latencies> {
        // The last group also takes the fraction of a second that remains.
        let mut seconds =
            vec![Latencies::new(); ((interval.end - interval.start) / SECOND).max(1) as usize];
        let last_index = seconds.len() - 1;
        for record in self.iter_local_transfers(interval) {
            let index = ((record.scheduled_at - interval.start) / SECOND) as usize;
            seconds[index.min(last_index)].record(get_latency(record));
        }
        seconds
    }

    fn measure_local_latency(
        &self,
        interval: &Range<Timestamp>,
        baseline_p99_ms: Option<f64>,
        report: &mut RegionReport,
    ) {
        let seconds = self.group_by_second(interval);
        let all = Latencies::sum(&seconds);
        report.local_p50_ms = all.get_quantile_ms(0.5);
        report.local_p99_ms = all.get_quantile_ms(0.99);
        report.local_p999_ms = all.get_quantile_ms(0.999);
        let get_p99_ms = |window: &[Latencies]| Latencies::sum(window).get_quantile_ms(0.99);
        let windows = seconds.windows(WINDOW_SECONDS.min(seconds.len()));
        let worst_ms = windows.filter_map(get_p99_ms).reduce(f64::max);
        report.local_p99_ratio = divide(report.local_p99_ms, baseline_p99_ms);
        report.worst_5s_p99_ratio = divide(worst_ms, baseline_p99_ms);
        let p99s_ms: Vec<_> = seconds.chunks_exact(WINDOW_SECONDS).filter_map(get_p99_ms).collect();
        let [min_ms, max_ms] =
            [f64::min, f64::max].map(|select| p99s_ms.iter().copied().reduce(select));
        report.p99_spread_5s = divide(max_ms, min_ms).filter(|_| p99s_ms.len() > 1);
        let mut hot = Latencies::new();
        for record in self.iter_local_transfers(interval) {
            let accounts = [record.transfer.debit, record.transfer.credit];
            if accounts.into_iter().any(|account| self.layout.get_kind(account) == AccountKind::Hot)
            {
                hot.record(get_latency(record));
            }
        }
        report.hot_account_p99_ms = hot.get_quantile_ms(0.99);
    }

    fn measure_samples(&self, phase: &Phase, report: &mut RegionReport) {
        let collect_latencies = |samples: &ChunkedList<TimedSample>, cutoff: Timestamp| {
            let mut latencies = Latencies::new();
            for sample in samples.iter() {
                if phase.get_interval().contains(&sample.scheduled_at) {
                    latencies.record(sample.microseconds.min(cutoff - sample.scheduled_at));
                }
            }
            (latencies.get_quantile_ms(0.5), latencies.get_quantile_ms(0.99))
        };
        // A transfer that a later step's fault catches in flight counts with its age at that fault.
        let cutoff = phase.next_disruption_at.unwrap_or(Timestamp::MAX);
        (report.cross_region_final_p50_ms, report.cross_region_final_p99_ms) =
            collect_latencies(&self.recording.finality_samples, cutoff);
        (report.send_delay_p50_ms, report.send_delay_p99_ms) =
            collect_latencies(&self.recording.send_delays, Timestamp::MAX);
    }

    fn measure_proofs(&self, interval: &Range<Timestamp>, report: &mut RegionReport) {
        let mut latencies = Latencies::new();
        let reads = self.recording.proof_reads.iter();
        for read in reads.filter(|read| interval.contains(&read.latency.scheduled_at)) {
            latencies.record(read.latency.microseconds);
            report.proof_count += 1;
            report.proof_error_count += u64::from(read.is_error);
        }
        report.proof_p50_ms = latencies.get_quantile_ms(0.5);
        report.proof_p99_ms = latencies.get_quantile_ms(0.99);
    }

    fn measure_history_requests(&self, interval: &Range<Timestamp>, report: &mut RegionReport) {
        let (mut latencies, mut send_delays) = (Latencies::new(), Latencies::new());
        let requests = self.recording.history_requests.iter();
        for request in requests.filter(|request| interval.contains(&request.scheduled_at)) {
            latencies.record(request.latency_us);
            send_delays.record(request.send_delay_us);
            report.history_request_count += 1;
            report.history_error_count += u64::from(request.is_error);
        }
        report.history_p99_ms = latencies.get_quantile_ms(0.99);
        report.history_send_delay_p99_ms = send_delays.get_quantile_ms(0.99);
    }

    fn measure_throughput(&self, interval: &Range<Timestamp>, report: &mut RegionReport) {
        let mut completed_count = 0;
        for record in self.recording.history.iter_transfers() {
            let has_arrived = interval.contains(&record.scheduled_at);
            let is_completed =
                record.acknowledged.is_some() && interval.contains(&record.completed_at);
            completed_count += u64::from(is_completed);
            report.acknowledged_count += u64::from(has_arrived && is_completed);
            report.error_count += u64::from(has_arrived && record.acknowledged.is_none());
        }
        report.usage_transfer_count = completed_count;
        report.transfers_per_second =
            completed_count as f64 / to_seconds((interval.end - interval.start).max(1));
    }

    fn measure_leader_changes(&self, phase: &Phase, report: &mut RegionReport) {
        let [first, last] = [&phase.first_sample, &phase.last_sample]
            .map(|sample| sample.leaders.get(self.region).copied().unwrap_or_default());
        report.leader_changes = last.change_count - first.change_count;
        report.last_leader_change_seconds = (report.leader_changes > 0)
            .then(|| to_seconds(last.changed_at.saturating_sub(phase.first_sample.time)));
    }

    fn measure_links(&self, phase: &Phase, report: &mut RegionReport) {
        let (first, last) =
            (&phase.first_sample.links[self.region], &phase.last_sample.links[self.region]);
        for (other, name) in
            self.layout.region_names.iter().enumerate().filter(|&(other, _)| other != self.region)
        {
            let entries =
                last[other].autonomous_entries.saturating_sub(first[other].autonomous_entries);
            report.autonomous_entries = report.autonomous_entries.max(entries);
            report.autonomous_entries_by_link.insert(name.clone(), entries);
        }
        for sample in
            self.samples.iter().filter(|sample| phase.get_interval().contains(&sample.time))
        {
            let age_ms = sample.links[self.region]
                .iter()
                .map(|link| link.oldest_held_age_ms)
                .max()
                .unwrap_or(0);
            let age = (age_ms * 1000).min(sample.time.saturating_sub(phase.last_heal_at));
            report.max_held_age_seconds = report.max_held_age_seconds.max(to_seconds(age));
        }
    }

    fn measure_usage(&self, phase: &Phase, report: &mut RegionReport) {
        let links = phase.first_sample.links[self.region].iter();
        for (first, last) in links.zip(&phase.last_sample.links[self.region]) {
            report.usage_transfer_count +=
                last.resolved_count.min(first.sent_count).saturating_sub(first.resolved_count);
        }
        let failed_reads = self.recording.failed_account_reads.iter();
        let read_count = failed_reads.filter(|time| phase.get_interval().contains(time)).count();
        report.refusal_count =
            phase.usage.count_refusals(self.region).map(|count| count + read_count as u64);
        [report.leader, report.follower] = [true, false].map(|is_leader| {
            phase.usage.measure_role(self.region, is_leader, report.usage_transfer_count)
        });
        let samples =
            self.samples.iter().filter(|sample| phase.get_interval().contains(&sample.time));
        let rates: Vec<_> =
            samples.filter_map(|sample| sample.get_pacer_rate(self.region)).collect();
        report.pacer_rate = rates.iter().min().zip(rates.iter().max()).map(|(&min, &max)| {
            PacerRate { min, mean: rates.iter().sum::<u64>() / rates.len() as u64, max }
        });
    }

    fn compute_timeline(&self, interval: &Range<Timestamp>) -> Vec<TimelinePoint> {
        let build_point = |(seconds, latencies): (u64, Latencies)| {
            let index = self
                .samples
                .partition_point(|sample| sample.time < interval.start + seconds * SECOND);
            let links =
                self.samples.get(index).into_iter().flat_map(|sample| &sample.links[self.region]);
            let buffered_count = links.map(LinkCounters::count_buffered).sum();
            TimelinePoint {
                seconds,
                buffered_count,
                local_p99_ms: latencies.get_quantile_ms(0.99),
                pacer_rate: self
                    .samples
                    .get(index)
                    .and_then(|sample| sample.get_pacer_rate(self.region)),
            }
        };
        (0..).zip(self.group_by_second(interval)).map(build_point).collect()
    }
}

fn divide(dividend: Option<f64>, divisor: Option<f64>) -> Option<f64> {
    Some(dividend? / divisor.filter(|&divisor| divisor > 0.0)?)
}

/// A quick refusal must not look better than a slow answer, so it counts as a timeout.
fn get_latency(record: &TransferRecord) -> u64 {
    let latency = record.completed_at - record.scheduled_at;
    if record.acknowledged.is_some() {
        latency
    } else {
        latency.max(LIVE_TIMEOUT.as_micros() as u64)
    }
}

/// Returns the longest part of `interval` without an acknowledgement.
fn find_longest_gap(history: &RegionHistory, interval: Range<Timestamp>) -> u64 {
    let acknowledged = history.iter_transfers().filter(|record| record.acknowledged.is_some());
    let mut times = vec![interval.start, interval.end];
    for time in
        acknowledged.map(|record| record.completed_at).filter(|time| interval.contains(time))
    {
        // The transfers of a batch share one time.
        if times.last() != Some(&time) {
            times.push(time);
        }
    }
    times.sort_unstable();
    times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::accounts::Account;
    use crate::accounts::tests::build_scenario;
    use crate::history::{Outcome, Position, Status, Transfer};

    /// Measures 10 s of 1,000 local transfers per second. Each takes 2 ms unless `change` says so.
    fn measure_transfers(change: impl Fn(&mut TransferRecord)) -> RegionReport {
        let (_, layout) = build_scenario("");
        let transfer = Transfer {
            id: uuid::Uuid::nil(),
            debit: Account::new(0, 0),
            credit: Account::new(0, 1),
            amount: 1,
        };
        let acknowledged =
            Some(Outcome { position: Position { height: 1, index: 0 }, status: Status::Settled });
        let mut recording = Recording::default();
        for scheduled_at in (0..10 * SECOND).step_by(1000) {
            let mut record = TransferRecord {
                transfer,
                scheduled_at,
                completed_at: scheduled_at + 2000,
                acknowledged,
                final_outcome: None,
            };
            change(&mut record);
            recording.history.live_transfers.push(record);
        }
        let build_sample = |time| Sample {
            leaders: Vec::new(),
            time,
            heights: vec![0; 2],
            links: vec![vec![LinkCounters::default(); 2]; 2],
            replicas: Vec::new(),
        };
        let phase = Phase {
            first_sample: build_sample(0),
            last_sample: build_sample(10 * SECOND),
            ..Phase::default()
        };
        RegionMeter { layout: &layout, region: 0, recording: &recording, samples: &[] }
            .measure_phase(&phase, Some(2.0))
    }

    #[test]
    fn a_short_stall_shows_in_the_worst_window_and_the_commit_gap() {
        let report = measure_transfers(|record| {
            if (3_000_000..3_080_000).contains(&record.scheduled_at) {
                record.completed_at = 3_082_000;
            }
        });
        assert_eq!((report.local_p50_ms, report.local_p99_ratio), (Some(2.0), Some(1.0)));
        assert!((15.0..17.0).contains(&report.worst_5s_p99_ratio.unwrap()), "{report:?}");
        assert_eq!(report.p99_spread_5s, report.worst_5s_p99_ratio);
        assert_eq!((report.cross_region_final_p99_ms, report.proof_p99_ms), (None, None));
        assert_eq!(report.max_commit_gap_ms, 81.0);
        assert_eq!(report.transfers_per_second, 999.8);
    }

    #[test]
    fn a_refusal_counts_as_slow() {
        let report = measure_transfers(|record| {
            if record.scheduled_at >= 9_800_000 {
                record.acknowledged = None;
            }
        });
        assert_eq!((report.error_count, report.max_commit_gap_ms), (200, 199.0));
        assert!(report.local_p99_ms >= Some(10_000.0), "{report:?}");
    }
}
