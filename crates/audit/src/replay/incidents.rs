//! Checks that each readmission was approved, and summarizes it.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use zledger_types::{EpochStart, LostWrite};

use super::cross_checks::CrossChecks;
use crate::finding::merge_finding;
use crate::incident::{lacks_distinct_approvers, list_unapproved_epochs};
use crate::readable::get_region_name;
use crate::rules::{find_exclusive_approver, get_epoch_start};
use crate::{Finding, FindingKind, Incident};

/// A readmission that the replay has verified.
#[derive(Clone, Debug, Serialize)]
pub struct IncidentReport {
    /// What was lost.
    #[serde(flatten)]
    pub incident: Incident,
    /// The regions whose chains have an operator's approval.
    pub approved_by: Vec<String>,
    /// The number of credentials that gave those approvals. Release 0.4 let one give several.
    pub approver_count: usize,
    /// The regions that have recorded it on the proof of a majority's approval.
    pub adopted_by: Vec<String>,
    /// The statement of the region's operators that every old replica had stopped.
    pub attestation: String,
    /// The block that completed the rebuild.
    pub start_height: u64,
    /// The number of holds that an operator's decision covers.
    pub indeterminate_count: u64,
    /// The lost writes that the rebuild lists, which the replay does not recompute. It is `None` if
    /// the replay started after the rebuild.
    pub lost_writes: Option<Vec<LostWrite>>,
}

impl CrossChecks<'_> {
    /// Returns the approved epochs that the regions have started. Any other epoch goes to
    /// `findings`, unless the export lacks blocks that can have its approval.
    pub fn list_incidents(&self, findings: &mut Vec<Finding>) -> Vec<IncidentReport> {
        let (mut starts, mut records) = (Vec::new(), Vec::new());
        for machine in self.regions.iter().map(|replay| &replay.state.machine) {
            let readmissions = &machine.administration.readmissions;
            let epochs = readmissions.records.iter().map(get_epoch_start);
            starts.extend(epochs.map(|start| (machine.region, start)));
            records.extend(&readmissions.records);
        }
        if let Some(start) = list_unapproved_epochs(self.genesis, &starts).next()
            && self.genesis.region_ids().all(|region| self.is_current(region))
        {
            let detail = format!("no majority of the others approved its epoch {}", start.epoch);
            let kind = FindingKind::RuleViolation;
            merge_finding(findings, Finding::new(self.genesis, start.region, kind, detail));
        }
        let approved = Incident::list_approved(self.genesis, starts.iter().copied());
        let own = starts.iter().zip(&records).filter(|((region, start), _)| {
            *region == start.region && approved.contains(&Incident::new(self.genesis, start))
        });
        let reports = own.map(|((_, start), record)| {
            let approval = EpochStart { start_height: 0, ..*start };
            let list_records = |is_adopted: bool| {
                let records = starts.iter().zip(&records).filter(move |((region, other), record)| {
                    *other == approval && *region != start.region && record.is_adopted() == is_adopted
                });
                records.map(|((region, _), record)| (*region, *record))
            };
            let list_recorders = |is_adopted| {
                list_records(is_adopted).map(|it| get_region_name(self.genesis, it.0).into()).collect()
            };
            let approvers = list_records(false).map(|(region, record)| {
                find_exclusive_approver(&self.get_replay(region).state.machine.administration, record)
            });
            if lacks_distinct_approvers(self.genesis, &Vec::from_iter(approvers)) {
                let detail = format!(
                    "its epoch {} has a majority only because one credential approved it in several \
                     regions",
                    start.epoch
                );
                let kind = FindingKind::RuleViolation;
                merge_finding(findings, Finding::new(self.genesis, start.region, kind, detail));
            }
            let machine = &self.get_replay(start.region).state.machine;
            let ranges = record.decisions.iter().map(|decision| &decision.sequences);
            IncidentReport {
                incident: Incident::new(self.genesis, start),
                approved_by: list_recorders(false),
                approver_count: BTreeSet::from_iter(list_records(false).map(|it| it.1.operator)).len(),
                adopted_by: list_recorders(true),
                lost_writes: machine.lost_writes.get(&start.epoch).cloned(),
                attestation: record.request.attestation.clone(),
                start_height: start.start_height,
                indeterminate_count: ranges.fold(0, |sum: u64, range| {
                    sum.saturating_add(range.end.saturating_sub(range.start))
                }),
            }
        });
        reports.collect()
    }

    /// Returns the sums of all regions' shortfalls that are not cleared, by currency.
    pub fn sum_shortfalls(&self) -> BTreeMap<String, String> {
        let mut sums = BTreeMap::<_, u128>::new();
        for replay in self.regions {
            let readmissions = &replay.state.machine.administration.readmissions;
            for shortfall in readmissions.shortfalls.iter() {
                *sums.entry(shortfall.transfer.currency).or_default() +=
                    u128::from(shortfall.amount);
            }
        }
        sums.into_iter()
            .map(|(currency, sum)| (currency.code().to_owned(), currency.format_amount(sum)))
            .collect()
    }
}
