//! Rebuilds this region's holds for its peers, and ends them.

use std::io;

use zledger_state::Outbox;
use zledger_types::encoding::Format;
use zledger_types::{
    Command, Control, HoldBatch, LinkState, NumberedHold, Reason, RebuildStep, Request, Stream,
    Transfer,
};

use super::{Advances, BlockBuilder, EvidenceCollector, require_agreement};

/// Consecutive holds of one channel batch that have the same time.
struct Run<'a> {
    time_ms: u64,
    evidence: &'a EvidenceCollector,
    starts_channel_batch: bool,
    /// With their sequence numbers.
    holds: Vec<(u64, &'a Transfer)>,
}

/// Splits the channel batches that a peer has received. The time can decrease after a reset, but
/// the order within one channel must not change, so no run has an earlier time than the last.
fn list_runs(evidence: &EvidenceCollector) -> Vec<Run<'_>> {
    let mut runs = Vec::<Run<'_>>::new();
    for channel_batch in &evidence.received_holds {
        for (index, hold) in
            (channel_batch.first_sequence..).zip(&channel_batch.transfers).enumerate()
        {
            let time_ms =
                channel_batch.get_time_ms(index).max(runs.last().map_or(0, |run| run.time_ms));
            match runs.last_mut().filter(|run| index > 0 && run.time_ms == time_ms) {
                Some(run) => run.holds.push(hold),
                None => runs.push(Run {
                    time_ms,
                    evidence,
                    starts_channel_batch: index == 0,
                    holds: vec![hold],
                }),
            }
        }
    }
    runs
}

/// Repeats the holds that the peers have decided and the backup lacks, in the same channel batches
/// and at the same times.
pub(super) fn repeat_holds(
    builder: &mut BlockBuilder<'_, impl Outbox>,
    peers: &[EvidenceCollector],
    advances: &mut Advances,
) -> io::Result<()> {
    let peers =
        || peers.iter().filter(|peer| peer.get_summary().decided_count >= peer.base.sent_count);
    let mut runs: Vec<_> = peers().flat_map(list_runs).collect();
    runs.sort_by_key(|run| run.time_ms);
    for Run { time_ms, evidence, starts_channel_batch, holds } in runs {
        let (peer, sent_count) = (evidence.peer, evidence.base.sent_count);
        if starts_channel_batch && holds[0].0 >= sent_count {
            builder.push_step(RebuildStep::CloseChannelBatch(peer, Stream::Holds))?;
        }
        builder.set_time(time_ms);
        let lost: Vec<_> = holds.into_iter().filter(|hold| hold.0 >= sent_count).collect();
        builder.open_missing_accounts(
            lost.iter().map(|(_, transfer)| (transfer.debit_account, transfer.currency)),
        )?;
        let requests = advances.fund_holds(builder.ledger, &lost);
        builder.push_requests(&requests)?;
    }
    for evidence in peers() {
        builder.push_step(RebuildStep::CloseChannelBatch(evidence.peer, Stream::Holds))?;
    }
    Ok(())
}

/// Ends the holds outside the tree that the lost blocks did or may have cancelled: those that the
/// peer received as cancelled, and those that it never decided.
pub(super) fn cancel_unsent_holds(
    builder: &mut BlockBuilder<'_, impl Outbox>,
    evidence: &EvidenceCollector,
) -> io::Result<()> {
    let peer = evidence.peer;
    builder.push_step(RebuildStep::CloseChannelBatch(peer, Stream::Holds))?;
    builder.push_control(Control::SetHeadConfirmed(peer, true))?;
    let view = builder.ledger.get_view().channels.swap_remove(peer.index()).cancellations;
    let mut received = evidence.received_holds.iter();
    for index in view.unsent_channel_batches {
        let own =
            HoldBatch::decode(&builder.outbox.read_channel_batch(peer, Stream::Holds, index)?)?;
        let copy = received.next();
        let is_same = |batch: &HoldBatch| {
            (batch.first_sequence, &batch.transfers) == (own.first_sequence, &own.transfers)
        };
        require_agreement(copy.is_none_or(is_same), peer, "a batch of holds")?;
        let (mut cancellations, mut expiries) = (Vec::new(), Vec::new());
        for (offset, transfer) in (0..).zip(own.transfers) {
            let hold = NumberedHold { sequence: own.first_sequence + offset, transfer };
            match copy
                .map_or(Some(Reason::Cancelled), |batch| batch.mask.as_ref()?.get_reason(offset))
            {
                _ if view.masks.find_reason(hold.sequence).is_some() => {}
                Some(Reason::DeadlineExpired) => expiries.push(hold),
                Some(_) => cancellations.push(Request::Cancel(hold.into())),
                None => {}
            }
        }
        builder.push_requests(&cancellations)?;
        if !expiries.is_empty() {
            builder.push_commands(vec![Command::ExpireHolds(expiries)])?;
        }
    }
    Ok(())
}

/// Adds every channel batch to the tree, and applies all of the peer's outcomes.
pub(super) fn resolve_holds(
    builder: &mut BlockBuilder<'_, impl Outbox>,
    evidence: &EvidenceCollector,
) -> io::Result<()> {
    let (peer, certified) = (evidence.peer, evidence.get_summary());
    builder.push_control(Control::SetLinkState(peer, LinkState::default()))?;
    while !builder.ledger.get_view().channels[peer.index()]
        .cancellations
        .unsent_channel_batches
        .is_empty()
    {
        builder.push_signing_point()?;
    }
    builder.push_control(Control::SetLinkState(peer, evidence.base.link))?;
    for channel_batch in &evidence.sent_outcomes {
        builder.push_commands(vec![Command::DeliverOutcomes(peer, channel_batch.clone())])?;
    }
    let own = builder.ledger.summarize_channel(peer);
    let cursors =
        (own.resolved_count, builder.ledger.get_first_unresolved_channel_batches()[peer.index()]);
    let expected = (certified.decided_count, evidence.get_statement().delivered_hold_batches);
    require_agreement(
        cursors == expected,
        peer,
        "the number of decided holds and channel batches",
    )?;
    let has_amounts = own.flows.keys().chain(certified.flows.keys()).all(|&currency| {
        let [own_flows, peer] = [&own, certified]
            .map(|summary| summary.flows.get(&currency).copied().unwrap_or_default());
        own_flows.released == peer.credited
            && own.get_resolved_refunds(currency) == Some(peer.refused)
    });
    require_agreement(has_amounts, peer, "the amounts of the decided holds")
}
