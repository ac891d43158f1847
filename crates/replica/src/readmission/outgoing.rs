//! Rebuilds this region's holds for its peers, and ends them.

use std::io;

use zledger_state::Outbox;
use zledger_types::encoding::Format;
use zledger_types::{
    Command, Control, HoldBatch, LinkState, NumberedHold, Reason, RebuildStep, RegionId, Request,
    Stream, Transfer, get_unix_ms,
};

use super::{Advances, BlockBuilder, EvidenceCollector, LostDecisions, require_agreement};

/// Consecutive holds of one channel batch that have the same time.
struct Run<'a> {
    /// The number of times that the channel's time has decreased since the backup.
    reset_count: u32,
    time_ms: u64,
    evidence: &'a EvidenceCollector,
    starts_channel_batch: bool,
    /// With their sequence numbers.
    holds: Vec<(u64, &'a Transfer)>,
}

/// Splits the lost holds that a peer has received. `base_time_ms` is the backup's last Unix time.
fn list_runs(evidence: &EvidenceCollector, base_time_ms: u64) -> Vec<Run<'_>> {
    let (mut runs, mut reset_count, mut previous_ms) = (Vec::<Run<'_>>::new(), 0, base_time_ms);
    for channel_batch in &evidence.received_holds {
        let holds = (channel_batch.first_sequence..).zip(&channel_batch.transfers).enumerate();
        for (index, hold) in holds.filter(|(_, hold)| hold.0 >= evidence.base.sent_count) {
            let time_ms = channel_batch.get_time_ms(index);
            reset_count += u32::from(time_ms < std::mem::replace(&mut previous_ms, time_ms));
            match runs.last_mut().filter(|run| index > 0 && run.time_ms == time_ms) {
                Some(run) => run.holds.push(hold),
                None => runs.push(Run {
                    reset_count,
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
/// and at the same times. Each follows the `decisions` that are not later.
pub(super) fn repeat_holds(
    builder: &mut BlockBuilder<'_, impl Outbox>,
    peers: &[EvidenceCollector],
    advances: &mut Advances,
    decisions: &mut LostDecisions<'_>,
) -> io::Result<()> {
    let peers =
        || peers.iter().filter(|peer| peer.get_summary().decided_count >= peer.base.sent_count);
    let base_time_ms = get_unix_ms(builder.ledger.time_ms());
    let mut runs: Vec<_> = peers().flat_map(|peer| list_runs(peer, base_time_ms)).collect();
    runs.sort_by_key(|run| (run.reset_count, run.time_ms));
    let mut previous_count = 0;
    for Run { reset_count, time_ms, evidence, starts_channel_batch, holds: lost } in runs {
        if starts_channel_batch {
            builder.push_step(RebuildStep::CloseChannelBatch(evidence.peer, Stream::Holds))?;
        }
        if reset_count > std::mem::replace(&mut previous_count, reset_count) {
            builder.reset_time()?;
        }
        decisions.repeat_until(builder, time_ms)?;
        builder.set_time(time_ms);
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
/// peer has `received` as cancelled, and those that it never decided.
pub(super) fn cancel_unsent_holds<'a>(
    builder: &mut BlockBuilder<'_, impl Outbox>,
    peer: RegionId,
    mut received: impl Iterator<Item = &'a HoldBatch>,
) -> io::Result<()> {
    builder.push_step(RebuildStep::CloseChannelBatch(peer, Stream::Holds))?;
    builder.push_control(Control::SetHeadConfirmed(peer, true))?;
    let view = builder.ledger.get_view().channels.swap_remove(peer.index()).cancellations;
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
    // The backup may precede the late outcomes of an earlier readmission of the peer.
    let closure = builder.ledger.get_view().channels.swap_remove(peer.index()).closure;
    let cursor = closure.get_cursor(evidence.base.resolved_count);
    for (index, outcomes) in
        (evidence.base.delivered_outcome_batches..).zip(&evidence.sent_outcomes)
    {
        builder.push_commands(vec![match outcomes.first_sequence < cursor {
            true => Command::DeliverLateOutcomes(peer, index, outcomes.clone()),
            false => Command::DeliverOutcomes(peer, outcomes.clone()),
        }])?;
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
