//! Turns the record of a run into its report, after the cluster has stopped.

use zledger_client::api::StepKind;
use zledger_types::Genesis;

use super::drain::CompleteDrain;
use crate::accounts::AccountLayout;
use crate::check::check_history;
use crate::context::Context;
use crate::credit_reads::Feed;
use crate::evidence::Evidence;
use crate::expectations::{check_run_expectations, check_step_expectations};
use crate::history::{History, RegionHistory, Totals};
use crate::metrics::{Measurements, Phase};
use crate::monitor::Sample;
use crate::parallel::map_regions;
use crate::report::{Checked, Report};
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
    pub drains: Vec<CompleteDrain>,
    /// By region.
    pub feeds: Vec<Feed>,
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
            drains: Vec::new(),
            feeds: layout.region_names.iter().map(|_| Feed::default()).collect(),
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
        self.report_drains(context, genesis);
        check_run_expectations(&context.scenario, &mut self.report);
        check_validity(&mut self.report);

        let mut violations = self.check_feeds(&context.layout);
        let mut report = self.report;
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
        let credit_reads = self.drains.iter().filter_map(|drain| drain.credit_reads.as_ref());
        report.checked.credit_read_count = credit_reads.map(|reads| reads.read_by_id_count).sum();
        report.checked.feed_credit_count = self.feeds.iter().map(|feed| feed.credits.len()).sum();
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
