//! Rebuilds the decisions on a peer's holds.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use zledger_state::Outbox;
use zledger_types::encoding::Format;
use zledger_types::{
    Command, Control, Genesis, HoldBatch, HoldDecision, HoldVerdict, MAX_CHANNEL_BATCH_SIZE,
    MAX_JUSTIFICATION_BYTES, NumberedHold, OutcomeBatch, Reason, RebuildStep, Refusal, RegionId,
    Stream, is_valid_justification,
};

use super::outcomes::{ProvenCredits, ReceiptOutcomes};
use super::{BlockBuilder, EvidenceCollector, RebuildOptions, require, require_agreement};

/// A hold that the rebuild delivers.
struct Delivery<'a> {
    hold: &'a NumberedHold,
    time_ms: u64,
    /// If it is `false`, the ordinary rules decide.
    is_dictated: bool,
    refusal: Option<Reason>,
}

/// Verifies and records the operator's receipts.
pub(super) fn record_receipts<'a>(
    builder: &mut BlockBuilder<'_, impl Outbox>,
    genesis: &Genesis,
    RebuildOptions { request, receipts, .. }: &'a RebuildOptions,
) -> io::Result<ReceiptOutcomes<'a>> {
    let genesis = genesis.with_member_history(builder.ledger.get_view().membership.history.clone());
    for receipt in receipts {
        let (region, height) = (receipt.header.region, receipt.header.height);
        let subject = format!("the receipt of block {height} of region {region}");
        receipt
            .verify(&genesis)
            .map_err(|error| io::Error::other(format!("{subject} is invalid: {error}")))?;
        require(region == request.region && height > request.base.size, || {
            format!("{subject} is not of a lost block")
        })?;
        builder.push_step(RebuildStep::RecordReceipt(receipt.encode()))?;
    }
    ReceiptOutcomes::new(receipts)
}

/// The outcomes that the peers have applied and the backup lacks.
///
/// No evidence has the time of a lost decision. A channel batch is repeated at the time of its last
/// hold, so that no credit is booked in a statement period that ended before it was sent.
pub(super) struct LostDecisions<'a> {
    peers: Vec<&'a EvidenceCollector>,
    receipts: &'a ReceiptOutcomes<'a>,
    /// The channel batches that are not repeated yet, sorted by their Unix times.
    pending: VecDeque<(u64, &'a EvidenceCollector, &'a OutcomeBatch)>,
}

impl<'a> LostDecisions<'a> {
    /// No decision gets a Unix time after `max_time_ms`.
    pub fn new(
        peers: &'a [EvidenceCollector],
        receipts: &'a ReceiptOutcomes<'a>,
        max_time_ms: u64,
    ) -> Self {
        let peers = Vec::from_iter(
            peers.iter().filter(|it| it.get_statement().streamed_count >= it.base.decided_count),
        );
        let mut pending = Vec::new();
        for &evidence in &peers {
            let mut time_ms = 0;
            for batch in &evidence.received_outcomes {
                let holds = evidence.list_sent_holds(batch.first_sequence..batch.get_end());
                time_ms = holds.map(|sent| sent.1).fold(time_ms, u64::max).min(max_time_ms);
                pending.push((time_ms, evidence, batch));
            }
        }
        pending.sort_by_key(|&(time_ms, ..)| time_ms);
        Self { peers, receipts, pending: pending.into() }
    }

    /// Repeats the pending channel batches whose Unix time is at most `end_ms`.
    pub fn repeat_until(
        &mut self,
        builder: &mut BlockBuilder<'_, impl Outbox>,
        end_ms: u64,
    ) -> io::Result<()> {
        let due_count = self.pending.partition_point(|&(time_ms, ..)| time_ms <= end_ms);
        for (time_ms, evidence, batch) in self.pending.drain(..due_count) {
            builder.set_time(time_ms);
            if batch.first_sequence >= evidence.base.decided_count {
                builder
                    .push_step(RebuildStep::CloseChannelBatch(evidence.peer, Stream::Outcomes))?;
            }
            let holds = evidence.list_sent_holds(batch.first_sequence..batch.get_end());
            let deliveries = holds.map(|&(ref hold, time_ms)| {
                let refusal = batch.find_refusal(hold.sequence);
                self.receipts.find_outcome(hold, Some(refusal))?;
                Ok(Delivery { hold, time_ms, is_dictated: true, refusal })
            });
            deliver_holds(builder, evidence.peer, &deliveries.collect::<io::Result<Vec<_>>>()?)?;
        }
        Ok(())
    }

    /// Repeats all pending channel batches, and compares the trees of outcomes with the peers'.
    pub fn repeat_remaining(
        mut self,
        builder: &mut BlockBuilder<'_, impl Outbox>,
    ) -> io::Result<()> {
        self.repeat_until(builder, u64::MAX)?;
        self.peers.iter().try_for_each(|evidence| {
            let (peer, expected) = (evidence.peer, evidence.get_statement().received_outcomes);
            builder.push_step(RebuildStep::CloseChannelBatch(peer, Stream::Outcomes))?;
            let tree = builder.ledger.summarize_channel(peer).outcomes;
            require_agreement(tree == expected, peer, "the tree of outcomes")
        })
    }
}

/// Decides the rest of the holds in the peer's tree: by the chains, or else by a receipt, or else by
/// the verdict.
pub(super) fn decide_unapplied_holds(
    builder: &mut BlockBuilder<'_, impl Outbox>,
    evidence: &EvidenceCollector,
    credits: &ProvenCredits<'_>,
    receipts: &ReceiptOutcomes<'_>,
    options: &RebuildOptions,
) -> io::Result<()> {
    let (source, sequences) = (evidence.peer, evidence.get_unapplied_sequences());
    let holds = evidence.list_sent_holds(sequences.clone());
    let holds = Vec::from_iter(holds.map(|sent| (credits.has_outcome(&sent.0), sent)));
    for run in holds.chunk_by(|first, second| first.0 == second.0) {
        let (is_recovered, (NumberedHold { sequence: start, .. }, _)) = run[0];
        let run_sequences = *start..start + run.len() as u64;
        let verdict = (!is_recovered)
            .then(|| record_verdict(builder, source, run_sequences, options))
            .transpose()?;
        let mut deliveries = Vec::new();
        for &(_, &(ref hold, time_ms)) in run {
            let cancellation = evidence.find_cancellation(hold.sequence);
            let known = credits.find_outcome(hold).or(cancellation.map(Some));
            let refund = (verdict == Some(HoldVerdict::Refund)).then_some(Some(Reason::Cancelled));
            let outcome = receipts.find_outcome(hold, known)?.or(refund);
            let (is_dictated, refusal) = (outcome.is_some(), outcome.flatten());
            deliveries.push(Delivery { hold, time_ms, is_dictated, refusal });
        }
        deliver_holds(builder, source, &deliveries)?;
    }
    let (own, certified) = (builder.ledger.summarize_channel(source), evidence.get_summary());
    require_agreement(own.decided_count == sequences.end, source, "the number of its holds")?;
    let is_exact = own.decided_count == certified.sent_count;
    let has_amounts = own.flows.keys().chain(certified.flows.keys()).all(|currency| {
        let [own, peer] = [&own, certified]
            .map(|summary| summary.flows.get(currency).copied().unwrap_or_default());
        let undecided = [own.credited, own.refused]
            .into_iter()
            .try_fold(peer.sent, |rest, tally| rest.checked_sub(tally));
        undecided.is_some_and(|rest| !is_exact || rest == Default::default())
            && own.credited.checked_sub(peer.released).is_some()
    });
    require_agreement(has_amounts, source, "the amounts of its holds")
}

fn record_verdict(
    builder: &mut BlockBuilder<'_, impl Outbox>,
    source: RegionId,
    sequences: Range<u64>,
    options: &RebuildOptions,
) -> io::Result<HoldVerdict> {
    let decision = options.decision.clone().filter(|decision| is_valid_justification(&decision.1));
    let (verdict, justification) = decision.ok_or_else(|| {
        io::Error::other(format!(
            "the holds {sequences:?} of region {source} are indeterminate, and need a verdict \
             with a justification of 1 to {MAX_JUSTIFICATION_BYTES} bytes"
        ))
    })?;
    let decision = HoldDecision { source, sequences, verdict, justification };
    builder.push_step(RebuildStep::DecideHolds(decision)).map(|()| verdict)
}

fn deliver_holds(
    builder: &mut BlockBuilder<'_, impl Outbox>,
    peer: RegionId,
    deliveries: &[Delivery<'_>],
) -> io::Result<()> {
    let groups = deliveries.chunk_by(|first, second| first.is_dictated == second.is_dictated);
    for group in groups.flat_map(|group| group.chunks(MAX_CHANNEL_BATCH_SIZE)) {
        let first_sequence = group[0].hold.sequence;
        let mut commands = Vec::new();
        if group[0].is_dictated {
            let credits = group
                .iter()
                .filter(|delivery| delivery.refusal.is_none())
                .map(|delivery| &delivery.hold.transfer);
            builder.open_missing_accounts(
                credits.map(|transfer| (transfer.credit_account, transfer.currency)),
            )?;
            let refusals = (0..).zip(group).filter_map(|(offset, delivery)| {
                Some(Refusal { offset, reason: delivery.refusal? })
            });
            let outcomes = OutcomeBatch {
                first_sequence,
                count: group.len() as u32,
                refusals: refusals.collect(),
            };
            commands
                .push(Command::Control(Control::Rebuild(RebuildStep::DictateOutcomes(outcomes))));
        }
        let mut channel_batch = HoldBatch { first_sequence, ..HoldBatch::default() };
        let version = builder.ledger.administration().protocol_version;
        for Delivery { hold, time_ms, .. } in group {
            channel_batch.push_hold(&hold.transfer, *time_ms, version);
        }
        commands.push(Command::DeliverHolds(peer, channel_batch));
        builder.push_commands(commands)?;
    }
    Ok(())
}
