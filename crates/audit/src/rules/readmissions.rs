//! The records of readmissions, and the shortfalls that rebuilds leave.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use zledger_types::{
    Administration, Adoption, ChannelVerdict, CredentialId, EpochStart, Head, HoldEnding,
    LateEnding, OutcomeBatch, ProtocolVersion, ReadmissionRecord, ReadmissionRequest,
    ReadmissionSummary, Readmissions, Reason, RebuildStep, RegionId, RequestKey, Shortfall, Tally,
    Transfer, VerdictRecord,
};

use super::commands::MAX_TIME_RESET_COUNT;
use super::{BlockRules, require_valid};

const MAX_TEXT_BYTES: usize = 1024;
const MAX_OUTCOME_COUNT: u32 = 256;

impl BlockRules<'_> {
    /// Executes the part of `step` that changes `settings`, and returns whether it took effect. The
    /// caller compares the root of a `Begin`'s base with the chain's.
    pub fn accept_rebuild_step(&self, settings: &mut Administration, step: &RebuildStep) -> bool {
        let state = &mut settings.readmissions;
        let own_record = state.records.iter_mut().rfind(|it| it.request.region == self.region);
        match (step, own_record.filter(|_| state.is_rebuilding)) {
            (RebuildStep::Begin(request, operator), None) => {
                state.is_rebuilding = settings.protocol_version >= ProtocolVersion::V4
                    && (request.region, request.base.size) == (self.region, self.height - 1)
                    && self.accept_readmission(state, request, *operator);
                settings.has_resumed_local_writes &= !state.is_rebuilding;
                if state.is_rebuilding && self.has_alarm[self.region.index()] {
                    settings.debited_banks.retain(|_, banks| !banks.is_empty());
                }
                return state.is_rebuilding;
            }
            (RebuildStep::DictateOutcomes(channel_batch), Some(_))
                if are_outcomes_valid(channel_batch) =>
            {
                state.dictated_outcomes = Some(channel_batch.clone());
            }
            (RebuildStep::CloseChannelBatch(peer, _), Some(_)) if self.is_peer(*peer) => {}
            (&RebuildStep::AbandonHolds(peer, count), Some(_)) if self.is_peer(peer) => {
                state.abandoned_counts.insert(peer, count);
            }
            (RebuildStep::ResetTime, Some(_)) if settings.time_epoch < MAX_TIME_RESET_COUNT => {
                settings.time_epoch += 1;
            }
            (RebuildStep::DecideHolds(decision), Some(record)) => {
                record.decisions.push(decision.clone())
            }
            (RebuildStep::RecordReceipt(_) | RebuildStep::RecordLostWrites(_), Some(_)) => {}
            (RebuildStep::RecordShortfalls(added), Some(_)) => {
                replace_shortfalls(state, [&state.shortfalls[..], added].concat());
            }
            (RebuildStep::Complete(counts), Some(record))
                if counts.len() == self.genesis.regions().len() =>
            {
                record.start_height = self.height;
                state.dictated_outcomes = None;
                state.is_rebuilding = false;
            }
            _ => return false,
        }
        true
    }

    /// Records the epoch of `adoption`, and returns whether it took effect. The caller verifies the
    /// signatures of its heads.
    pub fn accept_adoption(&self, settings: &mut Administration, adoption: &Adoption) -> bool {
        let EpochStart { region, epoch, base, start_height } = adoption.start;
        let voters = self
            .genesis
            .region_ids()
            .filter(|&region_id| region_id != region && region_id != self.region);
        let mut heads = adoption.heads.iter().map(|certified| &certified.head).peekable();
        let has_approval = |head: &Head| {
            let starts = head.readmissions.iter().flat_map(|summary| &summary.epochs);
            starts.rev().find(|start| start.region == region) == Some(&adoption.start)
        };
        let approval_count = voters
            .filter(|&voter| {
                heads.next_if(|head| head.region == voter && has_approval(head)).is_some()
            })
            .count();
        let state = &mut settings.readmissions;
        let is_valid = settings.protocol_version >= ProtocolVersion::V4
            && self.can_readmit(region)
            && approval_count == adoption.heads.len()
            && approval_count > (self.genesis.regions().len() - 1) / 2
            && (find_epoch(state, region) < epoch && base.size != 0 && start_height == 0);
        let request = ReadmissionRequest { region, epoch, base, attestation: String::new() };
        state.records.extend(is_valid.then(|| self.create_record(request, CredentialId([0; 32]))));
        is_valid
    }

    fn create_record(
        &self,
        request: ReadmissionRequest,
        operator: CredentialId,
    ) -> ReadmissionRecord {
        ReadmissionRecord {
            has_resolved_alarm: self.is_peer(request.region)
                && self.has_alarm[request.region.index()],
            request,
            operator,
            height: self.height,
            start_height: 0,
            decisions: Vec::new(),
        }
    }

    /// Executes a `DecideHolds` command.
    pub(super) fn record_verdict(
        &self,
        settings: &mut Administration,
        verdict: &ChannelVerdict,
        operator: CredentialId,
    ) -> Result<(), Reason> {
        require_valid(self.is_peer(verdict.destination) && is_text_valid(&verdict.justification))?;
        let peer = verdict.destination.index();
        require_valid(self.has_alarm[peer] || self.has_alarm[self.region.index()])?;
        let end_sequence = self.open_ends[peer].ok_or(Reason::InvalidCommand)?;
        let state = &mut settings.readmissions;
        if settings.protocol_version >= ProtocolVersion::V5
            && let Some(VerdictRecord { verdict: earlier, .. }) =
                find_verdict(state, self.region, verdict.destination)
        {
            let [old_keys, new_keys] =
                [earlier, verdict].map(|it| BTreeSet::from_iter(&it.exceptions));
            require_valid(earlier.ending == verdict.ending && old_keys == new_keys)?;
        }
        let (verdict, height) = (verdict.clone(), self.height);
        state.verdicts.push(VerdictRecord { verdict, operator, height, end_sequence });
        Ok(())
    }

    /// Records `request`, whose region exists, and returns whether it was valid.
    pub(super) fn accept_readmission(
        &self,
        state: &mut Readmissions,
        request: &ReadmissionRequest,
        operator: CredentialId,
    ) -> bool {
        if request.base.size == 0 || !is_text_valid(&request.attestation) {
            return false;
        }
        let epoch = find_epoch(state, request.region);
        if epoch < request.epoch {
            state.records.push(self.create_record(request.clone(), operator));
            return true;
        }
        let adopted = ReadmissionRequest { attestation: String::new(), ..request.clone() };
        let record = state
            .records
            .iter_mut()
            .find(|record| record.request == adopted && epoch == request.epoch);
        record
            .map(|record| (record.request, record.operator) = (request.clone(), operator))
            .is_some()
    }
}

/// Returns the highest recorded epoch of `region`, or 0.
pub fn find_epoch(state: &Readmissions, region: RegionId) -> u32 {
    let requests = state.records.iter().map(|record| &record.request);
    requests
        .filter(|request| request.region == region)
        .fold(0, |epoch, request| epoch.max(request.epoch))
}

/// Returns the verdict that is in force for the holds from `source` to `destination`.
pub fn find_verdict(
    state: &Readmissions,
    source: RegionId,
    destination: RegionId,
) -> Option<&VerdictRecord> {
    let records =
        state.records.iter().filter(|it| [source, destination].contains(&it.request.region));
    let readmission_height = records.fold(0, |height, record| height.max(record.height));
    let verdicts = state.verdicts.iter().rev().take_while(|it| it.height > readmission_height);
    verdicts.into_iter().find(|record| record.verdict.destination == destination)
}

/// Returns whether `verdict` releases the hold of `transfer`.
pub fn is_released_by(verdict: &ChannelVerdict, transfer: &Transfer) -> bool {
    let is_exception = verdict.exceptions.iter().any(|key| *key == transfer.get_key());
    match verdict.ending {
        HoldEnding::Refund => is_exception,
        HoldEnding::Release => !is_exception,
    }
}

/// Records that the block at `height` has ended the skipped hold `sequence` for `destination`.
pub fn record_late_ending(
    state: &mut Readmissions,
    destination: RegionId,
    sequence: u64,
    height: u64,
) {
    let endings = Arc::make_mut(state.late_endings.entry(destination).or_default());
    let previous = endings.pop_if(|last| last.height == height && last.sequences.end == sequence);
    let start = previous.map_or(sequence, |previous| previous.sequences.start);
    endings.push(LateEnding { sequences: start..sequence + 1, height });
}

/// Executes what the first `head` of an approved epoch changes in the `settings` of `recorder`.
pub fn reopen_channel(settings: &mut Administration, recorder: RegionId, head: &Head) {
    let counts =
        head.readmissions.iter().flat_map(|summary| summary.abandoned_counts.get(&recorder));
    settings.readmissions.refused_counts.remove(&head.region);
    settings.readmissions.refused_counts.extend(counts.map(|&count| (head.region, count)));
    if settings.debited_banks.get(&head.region).is_some_and(BTreeSet::is_empty) {
        settings.debited_banks.remove(&head.region);
    }
}

/// Returns what a head states about `state`.
pub fn summarize_readmissions(state: &Readmissions) -> Option<Box<ReadmissionSummary>> {
    state.records.first()?;
    let epochs = state.records.iter().map(get_epoch_start).collect();
    Some(Box::new(ReadmissionSummary {
        epochs,
        shortfalls: state.shortfall_totals.clone(),
        abandoned_counts: state.abandoned_counts.clone(),
    }))
}

pub fn get_epoch_start(
    ReadmissionRecord { request, start_height, .. }: &ReadmissionRecord,
) -> EpochStart {
    EpochStart {
        region: request.region,
        epoch: request.epoch,
        base: request.base,
        start_height: *start_height,
    }
}

/// Executes a `ClearShortfalls` command.
pub fn remove_shortfalls(
    state: &mut Readmissions,
    transfers: &[RequestKey],
    justification: &str,
) -> Result<(), Reason> {
    let named = BTreeSet::from_iter(transfers);
    let (cleared, remaining): (Vec<_>, Vec<_>) = state
        .shortfalls
        .iter()
        .cloned()
        .partition(|shortfall| named.contains(&shortfall.transfer.get_key()));
    let cleared_keys =
        BTreeSet::from_iter(cleared.iter().map(|shortfall| shortfall.transfer.get_key()));
    require_valid(
        is_text_valid(justification) && !named.is_empty() && cleared_keys.len() == named.len(),
    )?;
    replace_shortfalls(state, remaining);
    Ok(())
}

fn replace_shortfalls(state: &mut Readmissions, shortfalls: Vec<Shortfall>) {
    let mut totals = BTreeMap::<_, Tally>::new();
    for Shortfall { transfer, amount } in &shortfalls {
        let total = totals.entry(transfer.currency).or_default();
        *total = Tally { count: total.count + 1, amount: total.amount + u128::from(*amount) };
    }
    (state.shortfalls, state.shortfall_totals) = (Arc::new(shortfalls), totals);
}

pub(super) fn is_text_valid(text: &str) -> bool {
    text.len() <= MAX_TEXT_BYTES && !text.chars().all(char::is_whitespace)
}

fn are_outcomes_valid(channel_batch: &OutcomeBatch) -> bool {
    let bounds =
        channel_batch.refusals.iter().map(|refusal| refusal.offset).chain([channel_batch.count]);
    (1..=MAX_OUTCOME_COUNT).contains(&channel_batch.count)
        && bounds.is_sorted_by(|first, second| first < second)
}
