//! The readmission of a region that has lost the end of its chain.
//!
//! A majority of the other regions approves a [`ReadmissionRequest`], and the rest record an
//! [`Adoption`] of it. Either freezes the region's cursors in both channels with the lost region.
//! The restored log then gets *rebuild blocks*, which repeat every hold and outcome below those
//! cursors and end the other holds that may have been sent. They extend beyond every lost head, so
//! heads remain ordered by height. See `journal/readmission.md`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    Amount, CertifiedHead, ChannelVerdict, CredentialId, Currency, OutcomeBatch, RegionId, Stream,
    Tally, Transfer, TreeHead, VerdictRecord,
};

/// The largest length of an attestation or a justification in bytes.
pub const MAX_JUSTIFICATION_BYTES: usize = 1024;

/// Returns whether `text` is not blank, and has at most [`MAX_JUSTIFICATION_BYTES`].
pub fn is_valid_justification(text: &str) -> bool {
    !text.trim().is_empty() && text.len() <= MAX_JUSTIFICATION_BYTES
}

/// Returns whether `approval_count` is a majority of the regions other than the lost one.
pub fn is_approval_majority(approval_count: usize, region_count: usize) -> bool {
    2 * approval_count >= region_count
}

/// What the operators agree on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadmissionRequest {
    /// The region that has lost blocks.
    pub region: RegionId,
    /// The number of its new epoch, which is above all that were approved. A chain starts in 0.
    pub epoch: u32,
    /// The tree of the headers that the new epoch continues.
    pub base: TreeHead,
    /// The statement of the region's operators that every old replica has stopped.
    pub attestation: String,
}

/// A request that this region has approved, or by which it was readmitted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadmissionRecord {
    /// The request.
    pub request: ReadmissionRequest,
    /// The credential that recorded it. It is zero while the record [is adopted](Self::is_adopted).
    pub operator: CredentialId,
    /// The block of this region that recorded it.
    pub height: u64,
    /// The height of [`RebuildStep::Complete`]. It is 0 before that, and in an approval.
    pub start_height: u64,
    /// The decisions on indeterminate holds. An approval has none.
    pub decisions: Vec<HoldDecision>,
    /// Whether this is an approval that removed an alarm, under which either region may have ended
    /// holds outside the outcome streams.
    pub has_resolved_alarm: bool,
}

impl ReadmissionRecord {
    /// Returns whether an [`Adoption`] wrote the record, and no operator has approved it since.
    pub fn is_adopted(&self) -> bool {
        self.request.attestation.is_empty()
    }

    fn get_epoch_start(&self) -> EpochStart {
        let ReadmissionRequest { region, epoch, base, .. } = self.request;
        EpochStart { region, epoch, base, start_height: self.start_height }
    }
}

/// The proof of a majority's approval, by which a region records a request without its operator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Adoption {
    /// The approved epoch, with a `start_height` of 0.
    pub start: EpochStart,
    /// Heads that list `start`, in increasing order of region.
    pub heads: Vec<Arc<CertifiedHead>>,
}

/// A write of a lost block that surviving evidence shows, and that the rebuild does not repeat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostWrite {
    /// `transfer`, `open`, `freeze`, `unfreeze`, `close`, `issuance`, `redemption`, or the
    /// [name](crate::AdminAction::get_name) of a command.
    pub kind: String,
    /// The evidence, and what it shows.
    pub detail: String,
}

impl LostWrite {
    /// Returns a line for each of `writes`, but only one for all transfers, which would hide the rest.
    pub fn format_summary(writes: &[Self]) -> Vec<String> {
        let others = writes.iter().filter(|write| write.kind != "transfer");
        let mut lines =
            Vec::from_iter(others.map(|write| format!("lost {}: {}", write.kind, write.detail)));
        if let count @ 1.. = writes.len() - lines.len() {
            lines.push(format!("lost transfers: {count} entries, which the JSON lists"));
        }
        lines
    }
}

/// How the indeterminate holds without a receipt end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HoldVerdict {
    /// Each is refused with [`Reason::Cancelled`](crate::Reason::Cancelled).
    Refund,
    /// Each is credited or refused by the ordinary rules.
    Deliver,
}

/// An operator's decision on the holds that the lost blocks may have decided.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldDecision {
    /// The region that holds them.
    pub source: RegionId,
    /// Their sequence numbers.
    pub sequences: Range<u64>,
    /// It applies to each hold that has no receipt, and that the source has not cancelled.
    pub verdict: HoldVerdict,
    /// The operator's reason.
    pub justification: String,
}

/// Money that was issued to repeat a lost debit, whose funding was lost too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shortfall {
    /// The transfer, which another region has credited.
    pub transfer: Transfer,
    /// The part of its amount that the payer lacked.
    pub amount: Amount,
}

/// A command of the rebuild blocks. All but `Begin` are ignored outside of a rebuild.
///
/// In a rebuild, requests ignore freezes and suspensions, and an expiry ignores the time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RebuildStep {
    /// Starts the rebuild in the block after the base, and resolves the region's own alarm.
    Begin(ReadmissionRequest, CredentialId),
    /// Dictates the outcomes of the next delivery of holds, which must have the same sequence
    /// numbers. Its credits ignore deadlines, freezes and suspensions.
    DictateOutcomes(OutcomeBatch),
    /// Closes the open channel batch of the stream to the region, as a signing point in the lost
    /// blocks did.
    CloseChannelBatch(RegionId, Stream),
    /// Precedes the deliveries of indeterminate holds.
    DecideHolds(HoldDecision),
    /// Records an encoded [`Receipt`](crate::Receipt) of a lost block. It changes no state.
    RecordReceipt(Vec<u8>),
    /// Lists money that the rebuild has issued and not redeemed.
    RecordShortfalls(Vec<Shortfall>),
    /// Ends the rebuild. It has the number of each region's hold batches that are now decided.
    Complete(Vec<u64>),
    /// Lists writes that are lost. It changes no state.
    RecordLostWrites(Vec<LostWrite>),
    /// Sets the region's entry in [`Readmissions::abandoned_counts`].
    AbandonHolds(RegionId, u64),
    /// Repeats a lost [`AdminAction::ResetTime`](crate::AdminAction::ResetTime), so that a later
    /// hold can have an earlier time.
    ResetTime,
}

/// Consecutive holds that a closure had skipped, and that one block has ended since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LateEnding {
    /// Their sequence numbers.
    pub sequences: Range<u64>,
    /// The block.
    pub height: u64,
}

/// The part of the [`Administration`](crate::Administration) that concerns readmissions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Readmissions {
    /// In the order of the chain.
    pub records: Vec<ReadmissionRecord>,
    /// The shortfalls that are not cleared.
    pub shortfalls: Arc<Vec<Shortfall>>,
    /// The sums of `shortfalls`.
    pub shortfall_totals: BTreeMap<Currency, Tally>,
    /// Whether the chain is between [`RebuildStep::Begin`] and [`RebuildStep::Complete`].
    pub is_rebuilding: bool,
    /// See [`RebuildStep::DictateOutcomes`].
    pub dictated_outcomes: Option<OutcomeBatch>,
    /// By destination: it must refuse each hold below this that it has not decided, because a lost
    /// chain of this region may have refunded it after an alarm.
    pub abandoned_counts: BTreeMap<RegionId, u64>,
    /// By source: the same count in the first head of its current epoch.
    pub refused_counts: BTreeMap<RegionId, u64>,
    /// In the order of the chain.
    pub verdicts: Vec<VerdictRecord>,
    /// By destination, in increasing order of sequence numbers.
    pub late_endings: BTreeMap<RegionId, Arc<Vec<LateEnding>>>,
    /// By region: its epoch at the last [`DeclareLoss`](crate::AdminAction::DeclareLoss) about it.
    pub declared_epochs: BTreeMap<RegionId, u32>,
}

impl Readmissions {
    /// Returns the latest record about `region`.
    pub fn find_latest(&self, region: RegionId) -> Option<&ReadmissionRecord> {
        self.records.iter().rfind(|record| record.request.region == region)
    }

    /// Returns the public part of that record.
    pub fn find_epoch_start(&self, region: RegionId) -> Option<EpochStart> {
        self.find_latest(region).map(ReadmissionRecord::get_epoch_start)
    }

    /// Returns the only epoch of `region` whose heads can become recorded heads.
    pub fn get_epoch(&self, region: RegionId) -> u32 {
        self.find_latest(region).map_or(0, |record| record.request.epoch)
    }

    /// Returns whether an operator has declared the current epoch of `region` lost, which can also
    /// follow another alarm about it.
    pub fn is_declared_lost(&self, region: RegionId) -> bool {
        self.declared_epochs.get(&region) == Some(&self.get_epoch(region))
    }

    /// Returns the last epoch of `region` whose approval resolved an alarm, or 0.
    pub fn find_last_alarm_epoch(&self, region: RegionId) -> u32 {
        let mut records = self.records.iter().filter(|record| record.has_resolved_alarm);
        records.rfind(|record| record.request.region == region).map_or(0, |it| it.request.epoch)
    }

    /// Returns the last verdict on the holds from `source`, which is this region, to `destination`,
    /// unless a readmission of either has followed it.
    pub fn find_verdict(&self, source: RegionId, destination: RegionId) -> Option<&VerdictRecord> {
        let last = self.verdicts.iter().rfind(|it| it.verdict.destination == destination)?;
        let mut records = [source, destination].into_iter().filter_map(|it| self.find_latest(it));
        records.all(|record| record.height < last.height).then_some(last)
    }

    /// Returns the verdict in force that `verdict` would change. `source` is this region.
    pub fn find_conflicting_verdict(
        &self,
        source: RegionId,
        verdict: &ChannelVerdict,
    ) -> Option<&VerdictRecord> {
        let record = self.find_verdict(source, verdict.destination);
        record.filter(|record| !record.verdict.has_same_endings(verdict))
    }

    /// Returns the late endings of the holds for `destination`.
    pub fn get_late_endings(&self, destination: RegionId) -> &[LateEnding] {
        self.late_endings.get(&destination).map_or(&[], |endings| endings)
    }

    /// Returns the block that ended the hold `sequence` for `destination`, if it had been skipped.
    pub fn find_late_height(&self, destination: RegionId, sequence: u64) -> Option<u64> {
        let endings = self.get_late_endings(destination);
        let ending = endings.get(endings.partition_point(|it| it.sequences.end <= sequence))?;
        ending.sequences.contains(&sequence).then_some(ending.height)
    }

    /// Appends `sequences`, which are above all earlier ones for `destination`.
    pub fn add_late_ending(&mut self, destination: RegionId, sequences: Range<u64>, height: u64) {
        let endings = Arc::make_mut(self.late_endings.entry(destination).or_default());
        match endings.last_mut() {
            Some(last) if (last.sequences.end, last.height) == (sequences.start, height) => {
                last.sequences.end = sequences.end;
            }
            _ => endings.push(LateEnding { sequences, height }),
        }
    }

    /// Returns whether a head of this region at `height` can only be one of a lost block.
    pub fn is_lost_height(&self, height: u64) -> bool {
        self.records
            .iter()
            .any(|record| record.request.base.size < height && height < record.start_height)
    }

    /// Returns what a head states, or `None` if there was no readmission.
    pub fn summarize(&self) -> Option<Box<ReadmissionSummary>> {
        let epochs = self.records.iter().map(ReadmissionRecord::get_epoch_start);
        (!self.records.is_empty()).then(|| {
            Box::new(ReadmissionSummary {
                epochs: epochs.collect(),
                shortfalls: self.shortfall_totals.clone(),
                abandoned_counts: self.abandoned_counts.clone(),
            })
        })
    }
}

/// What a [`Head`](crate::Head) states about readmissions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadmissionSummary {
    /// One for each of [`Readmissions::records`].
    pub epochs: Vec<EpochStart>,
    /// The part of the region's net issuance that is a [`Shortfall`].
    pub shortfalls: BTreeMap<Currency, Tally>,
    /// See [`Readmissions::abandoned_counts`].
    pub abandoned_counts: BTreeMap<RegionId, u64>,
}

/// The public part of a [`ReadmissionRecord`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochStart {
    /// See [`ReadmissionRequest::region`].
    pub region: RegionId,
    /// See [`ReadmissionRequest::epoch`].
    pub epoch: u32,
    /// See [`ReadmissionRequest::base`].
    pub base: TreeHead,
    /// See [`ReadmissionRecord::start_height`].
    pub start_height: u64,
}
