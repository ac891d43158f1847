//! Turns the record of each complete drain into its part of the report.

use zledger_types::encoding::Format;
use zledger_types::{Amount, Genesis, HoldBatch};

use super::analysis::RunRecord;
use super::drain::CompleteDrain;
use crate::accounts::AccountLayout;
use crate::check::Violations;
use crate::context::Context;
use crate::credit_reads::check_feed;
use crate::deferred_work::measure_deferred_work;
use crate::drain_cost::measure_costs;
use crate::history::{CANCELLED, RegionHistory, Status, Timestamp, Transfer, to_seconds};
use crate::report::{DrainReport, LinkDrain};
use crate::scenario::Action;

impl RunRecord {
    /// Reports every drain, and repeats the last one in the report's own fields.
    pub(super) fn report_drains(&mut self, context: &Context, genesis: &Genesis) {
        let build_report = |drain| self.build_drain_report(drain, context, genesis);
        self.report.drains = self.drains.iter().map(build_report).collect();
        let report = &mut self.report;
        let Some(last) = report.drains.last().cloned() else {
            let records =
                self.recordings.iter().flat_map(|recording| recording.history.iter_transfers());
            let transfer_count = records.filter(|record| record.transfer.is_cross_region()).count();
            report.wan_bytes_per_transfer =
                divide_bytes(self.total_wan_bytes, transfer_count as u64);
            return;
        };
        report.drain_seconds = Some(last.seconds);
        report.buffered_count = Some(last.buffered_count);
        report.credited_count = last.credited_count;
        report.refunded_count = last.refunded_count;
        report.cancelled_count = last.cancelled_count;
        report.checkpoint_covering_backlog_seconds = last.checkpoint_covering_backlog_seconds;
        report.wan_bytes_per_transfer = last.wan_bytes_per_transfer;
        report.drain_links = last.links;
        report.deferred_work = Some(last.deferred_work);
    }

    fn build_drain_report(
        &self,
        drain: &CompleteDrain,
        context: &Context,
        genesis: &Genesis,
    ) -> DrainReport {
        let buffered_count = drain.backlog.values().map(|range| range.end - range.start).sum();
        let interval = drain.ended_at..self.find_observation_end(drain, context);
        let mut report = DrainReport {
            seconds: to_seconds(drain.ended_at - drain.started_at),
            buffered_count,
            checkpoint_covering_backlog_seconds: (drain.covered_at)
                .map(|time| to_seconds(time - drain.started_at)),
            wan_bytes_per_transfer: divide_bytes(drain.wan_bytes, buffered_count),
            deferred_work: measure_deferred_work(&self.samples, interval, drain.checkpoint),
            ..DrainReport::default()
        };
        let (work, reads) = (&mut report.deferred_work, drain.credit_reads.as_ref());
        let measure_delay = |time: Timestamp| to_seconds(time.saturating_sub(drain.ended_at));
        work.checkpoint_seconds = drain.covered_at.map(measure_delay);
        work.credit_reads_seconds = reads.map(|reads| measure_delay(reads.read_by_id_at));
        work.feeds_seconds = reads.map(|reads| measure_delay(reads.feeds_read_at));
        report_costs(drain, context.layout.get_region_count(), &mut report);
        // Without the final outcomes, the transfers of the backlog are unknown.
        if self.is_complete {
            self.report_endings(drain, context, genesis, &mut report);
        }
        report
    }

    /// Returns the start of the next outage or backlog, or else the end of the last step.
    fn find_observation_end(&self, drain: &CompleteDrain, context: &Context) -> Timestamp {
        let next = self.phases.iter().find(|phase| {
            let action = &context.scenario.steps[phase.step_index].action;
            phase.first_sample.time >= drain.ended_at
                && matches!(action, Action::Cut(_) | Action::Backlog { .. })
        });
        let steps_end = self.phases.last().map_or(drain.ended_at, |phase| phase.last_sample.time);
        next.map_or(steps_end, |phase| phase.first_sample.time)
    }

    /// Counts the endings of the backlog from the clients' record, not from counters.
    fn report_endings(
        &self,
        drain: &CompleteDrain,
        context: &Context,
        genesis: &Genesis,
        report: &mut DrainReport,
    ) {
        let (mut credited_count, mut refunded_count, mut cancelled_count) = (0, 0, 0);
        for (&direction @ (source, destination), range) in &drain.backlog {
            let mut payload_bytes = 0;
            for (transfer, status) in self.list_backlog(drain, direction) {
                payload_bytes += measure_payload(&context.layout, genesis, transfer);
                credited_count += u64::from(status == Status::Settled);
                refunded_count += u64::from(matches!(status, Status::Refunded(_)));
                cancelled_count += u64::from(status == CANCELLED);
            }
            let ended_at = drain.find_end(&self.samples, direction);
            let seconds = to_seconds((ended_at - drain.started_at).max(1));
            let goodput_mbit = payload_bytes as f64 * 8.0 / 1e6 / seconds;
            let buffered_count = range.end - range.start;
            let links = report.links.entry(context.get_region_name(source).into());
            links.or_default().insert(
                context.get_region_name(destination).into(),
                LinkDrain { buffered_count, payload_bytes, seconds, goodput_mbit },
            );
        }
        report.credited_count = Some(credited_count);
        report.refunded_count = Some(refunded_count);
        report.cancelled_count = Some(cancelled_count);
    }

    /// Compares each drain's backlog with what the feeds had directly after that drain.
    pub(super) fn check_feeds(&self, layout: &AccountLayout) -> Violations {
        let mut violations = Violations::default();
        for drain in self.drains.iter().filter(|_| self.is_complete) {
            let Some(reads) = &drain.credit_reads else { continue };
            for &direction @ (_, destination) in drain.backlog.keys() {
                let credits = &self.feeds[destination].credits[..reads.credit_counts[destination]];
                check_feed(layout, credits, self.list_backlog(drain, direction), &mut violations);
            }
        }
        violations
    }

    /// Returns one direction's transfers of `drain`, with their final statuses.
    fn list_backlog(
        &self,
        drain: &CompleteDrain,
        direction @ (source, destination): (usize, usize),
    ) -> impl Iterator<Item = (&Transfer, Status)> {
        let range = drain.backlog[&direction].clone();
        let initial = self.initial_sample.as_ref().map(|sample| sample.links[source][destination]);
        let skipped_count = range.start.saturating_sub(initial.unwrap_or_default().sent_count);
        let holds = list_channel_holds(&self.recordings[source].history, destination);
        holds.skip(skipped_count as usize).take((range.end - range.start) as usize)
    }
}

fn report_costs(drain: &CompleteDrain, region_count: usize, report: &mut DrainReport) {
    // A transfer is one credit and one release, so each of the two counts as half of one.
    let mut transfer_counts = vec![0.0; region_count];
    for (&(source, destination), range) in &drain.backlog {
        for region in [source, destination] {
            transfer_counts[region] += (range.end - range.start) as f64 / 2.0;
        }
    }
    let counters = &drain.counters;
    let measure =
        |(measured, reference)| measure_costs(measured, Some(reference), &transfer_counts);
    report.gross_cost = counters.drain.as_ref().map(|it| measure_costs(it, None, &transfer_counts));
    report.cost = counters.drain.as_ref().zip(counters.outage.as_ref()).map(measure);
    // The live load costs more with its links up, which only the baseline shows.
    let reference = counters.baseline.as_ref().or(counters.outage.as_ref());
    report.deferred_cost = counters.deferred.as_ref().zip(reference).map(measure);
}

fn divide_bytes(bytes: Option<u64>, transfer_count: u64) -> Option<f64> {
    bytes.filter(|_| transfer_count > 0).map(|bytes| bytes as f64 / transfer_count as f64)
}

/// Returns the holds toward `destination` and their final statuses, in the order of their channel.
fn list_channel_holds(
    history: &RegionHistory,
    destination: usize,
) -> impl Iterator<Item = (&Transfer, Status)> {
    let records = history
        .iter_transfers()
        .filter(|record| record.transfer.credit.get_region() == destination);
    let outcomes = records.filter_map(|record| Some((&record.transfer, record.final_outcome?)));
    let mut holds: Vec<_> =
        outcomes.filter(|(_, outcome)| !matches!(outcome.status, Status::Rejected(_))).collect();
    holds.sort_unstable_by_key(|(_, outcome)| outcome.position);
    holds.into_iter().map(|(transfer, outcome)| (transfer, outcome.status))
}

/// Returns the size of `transfer` in a batch of holds.
fn measure_payload(layout: &AccountLayout, genesis: &Genesis, transfer: &Transfer) -> u64 {
    let convert_account = |account| {
        let text = layout.format_account(account).to_string();
        genesis.parse_account_id(&text).expect("the ledger accepted this account id")
    };
    let currency = &layout.currencies[layout.get_currency(transfer.debit)].code;
    let transfer = zledger_types::Transfer {
        id: transfer.id.into(),
        debit_account: convert_account(transfer.debit),
        credit_account: convert_account(transfer.credit),
        amount: Amount::new(transfer.amount).expect("the ledger accepted this amount"),
        currency: currency.parse().expect("the ledger accepted this currency"),
        reference: None,
        deadline_ms: None,
    };
    let measure_channel_batch =
        |transfers| HoldBatch { transfers, ..Default::default() }.encode().len();
    (measure_channel_batch(vec![transfer]) - measure_channel_batch(Vec::new())) as u64
}
