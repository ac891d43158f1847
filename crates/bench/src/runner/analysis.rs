//! Turns the record of a run into its report, after the cluster has stopped.

use zledger_client::api::StepKind;
use zledger_types::encoding::Format;
use zledger_types::{Amount, Genesis, HoldBatch};

use super::drain::CompleteDrain;
use crate::accounts::AccountLayout;
use crate::check::{Violations, check_history};
use crate::context::Context;
use crate::deferred_work::measure_deferred_work;
use crate::evidence::Evidence;
use crate::expectations::{check_run_expectations, check_step_expectations};
use crate::history::{History, RegionHistory, Status, Totals, Transfer, to_seconds};
use crate::metrics::{Measurements, Phase};
use crate::monitor::Sample;
use crate::parallel::map_regions;
use crate::report::{Checked, LinkDrain, Report};
use crate::session::Recording;
use crate::validity::check_validity;

/// Everything that a run has recorded.
pub struct RunRecord {
    /// The fields that the runner measures directly.
    pub report: Report,
    pub errors: Vec<String>,
    /// By region.
    pub recordings: Vec<Recording>,
    pub phases: Vec<Phase>,
    pub samples: Vec<Sample>,
    pub last_drain: Option<CompleteDrain>,
    /// The number of the first checkpoint that covers `last_drain`.
    pub covering_checkpoint: Option<u64>,
    pub total_wan_bytes: Option<u64>,
    /// The counters before set-up; absent for a new ledger.
    pub initial_sample: Option<Sample>,
    pub initial_totals: Vec<Totals>,
    pub first_checkpoint: u64,
    pub audited_receipt_count: usize,
    pub replayed_event_count: u64,
    /// Whether the final state was collected, without which the checker cannot run.
    pub is_complete: bool,
}

impl RunRecord {
    pub fn new(layout: &AccountLayout) -> Self {
        Self {
            report: Report::default(),
            errors: Vec::new(),
            recordings: layout.region_names.iter().map(|_| Recording::default()).collect(),
            phases: Vec::new(),
            samples: Vec::new(),
            last_drain: None,
            covering_checkpoint: None,
            total_wan_bytes: None,
            initial_sample: None,
            initial_totals: vec![Totals::default(); layout.currencies.len()],
            first_checkpoint: 1,
            audited_receipt_count: 0,
            replayed_event_count: 0,
            is_complete: false,
        }
    }

    pub fn build_report(mut self, context: &Context, genesis: &Genesis) -> Report {
        self.report_phases(context);
        self.report_drain(context, genesis);
        check_run_expectations(&context.scenario, &mut self.report);
        check_validity(&mut self.report);

        let (mut report, mut violations) = (self.report, Violations::default());
        let mut history = History { regions: Vec::new(), initial_totals: self.initial_totals };
        let mut evidence = Vec::new();
        for recording in self.recordings {
            history.regions.push(recording.history);
            evidence.push(recording.evidence);
            violations.merge(recording.violations);
            for (kind, errors) in recording.errors {
                report.request_errors.entry(kind).or_default().merge(errors);
            }
        }
        if self.is_complete {
            violations.merge(check_history(&context.layout, &history));
            let verify_evidence = |region: usize| {
                evidence[region].verify(
                    &context.layout,
                    genesis,
                    &history.regions[region].checkpoints,
                )
            };
            map_regions(evidence.len(), verify_evidence)
                .into_iter()
                .for_each(|found| violations.merge(found));
            report.checked = count_checked(&history.regions, &evidence);
            let proofs = evidence
                .into_iter()
                .flat_map(|evidence| evidence.proofs)
                .map(|sample| sample.proof);
            report.sample_proof = proofs
                .max_by_key(|proof| proof.steps.iter().any(|step| step.kind == StepKind::Release));
        }
        report.checked.audited_receipt_count = self.audited_receipt_count;
        report.checked.replayed_event_count = self.replayed_event_count;
        report.violations = violations.into_list();
        report.errors = self.errors;
        report.passed = report.violations.is_empty()
            && report.failed_expectations.is_empty()
            && report.errors.is_empty();
        report
    }

    fn report_phases(&mut self, context: &Context) {
        let measurements =
            Measurements::compute(context, &self.recordings, &self.phases, &self.samples);
        for (phase, measured) in measurements.phases {
            let step = &context.scenario.steps[phase.step_index];
            check_step_expectations(&context.scenario, phase, &measured, &mut self.report);
            if let Some(label) = &step.label {
                self.report.phases.insert(label.clone(), measured);
            }
        }
        self.report.timeline = measurements.timeline;
    }

    /// Counts the endings of the last drain's backlog from the clients' record, not from counters.
    fn report_drain(&mut self, context: &Context, genesis: &Genesis) {
        let report = &mut self.report;
        let Some(drain) = &self.last_drain else {
            let records =
                self.recordings.iter().flat_map(|recording| recording.history.iter_transfers());
            let transfer_count = records.filter(|record| record.transfer.is_cross_region()).count();
            report.wan_bytes_per_transfer =
                divide_bytes(self.total_wan_bytes, transfer_count as u64);
            return;
        };
        report.drain_seconds = Some(to_seconds(drain.ended_at - drain.started_at));
        let steps_end = self.phases.last().map_or(drain.ended_at, |phase| phase.last_sample.time);
        let interval = drain.ended_at..steps_end;
        report.deferred_work =
            Some(measure_deferred_work(&self.samples, interval, self.covering_checkpoint));
        let (mut total_count, mut credited_count, mut refunded_count) = (0, 0, 0);
        let mut cancelled_count = 0;
        for (&(source, destination), range) in &drain.backlog {
            let initial =
                self.initial_sample.as_ref().map(|sample| sample.links[source][destination]);
            let skipped_count = range.start.saturating_sub(initial.unwrap_or_default().sent_count);
            let holds = list_channel_holds(&self.recordings[source].history, destination);
            let buffered_count = range.end - range.start;
            let mut payload_bytes = 0;
            for (transfer, status) in
                holds.skip(skipped_count as usize).take(buffered_count as usize)
            {
                payload_bytes += measure_payload(&context.layout, genesis, transfer);
                credited_count += u64::from(status == Status::Settled);
                refunded_count += u64::from(matches!(status, Status::Refunded(_)));
                cancelled_count += u64::from(status == crate::history::CANCELLED);
            }
            total_count += buffered_count;
            // Without the final outcomes, the transfers of the backlog are unknown.
            if !self.is_complete {
                continue;
            }
            let ended_at = drain.find_end(&self.samples, (source, destination));
            let seconds = to_seconds((ended_at - drain.started_at).max(1));
            let goodput_mbit = payload_bytes as f64 * 8.0 / 1e6 / seconds;
            let links = report.drain_links.entry(context.get_region_name(source).into());
            links.or_default().insert(
                context.get_region_name(destination).into(),
                LinkDrain { buffered_count, payload_bytes, seconds, goodput_mbit },
            );
        }
        report.buffered_count = Some(total_count);
        report.credited_count = self.is_complete.then_some(credited_count);
        report.refunded_count = self.is_complete.then_some(refunded_count);
        report.cancelled_count = self.is_complete.then_some(cancelled_count);
        report.wan_bytes_per_transfer = divide_bytes(drain.wan_bytes, total_count);
    }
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

fn count_checked(regions: &[RegionHistory], evidence: &[Evidence]) -> Checked {
    let sum = |count: fn(&RegionHistory) -> usize| regions.iter().map(count).sum();
    Checked {
        transfer_count: sum(|region| region.iter_transfers().count()),
        repeated_reply_count: sum(|region| region.observations.iter().count()),
        account_count: sum(|region| region.final_balances.len()),
        local_read_count: sum(|region| region.local_reads.iter().count()),
        remote_read_count: sum(|region| region.remote_reads.iter().count()),
        checkpoint_count: regions.iter().map(|region| region.checkpoints.len()).max().unwrap_or(0),
        receipt_count: evidence.iter().map(Evidence::count_receipts).sum(),
        proof_count: evidence.iter().map(Evidence::count_proofs).sum(),
        ..Checked::default()
    }
}
