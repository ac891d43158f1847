//! Rebuilds this region's holds for its peers, and ends them.

use std::collections::BTreeSet;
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

/// Splits the lost holds that a peer has received. `base_time_ms` is the backup's last Unix time,
/// and `starts` has the first sequence number of each channel batch.
fn list_runs<'a>(
    evidence: &'a EvidenceCollector,
    base_time_ms: u64,
    starts: &BTreeSet<u64>,
) -> Vec<Run<'a>> {
    let (mut runs, mut reset_count, mut previous_ms) = (Vec::<Run<'_>>::new(), 0, base_time_ms);
    for (hold, time_ms) in list_received_holds(evidence, evidence.base.sent_count) {
        reset_count += u32::from(time_ms < std::mem::replace(&mut previous_ms, time_ms));
        let starts_channel_batch = starts.contains(&hold.0);
        match runs.last_mut().filter(|run| !starts_channel_batch && run.time_ms == time_ms) {
            Some(run) => run.holds.push(hold),
            None => {
                let holds = vec![hold];
                runs.push(Run { reset_count, time_ms, evidence, starts_channel_batch, holds });
            }
        }
    }
    runs
}

/// Iterates over the holds that the peer has received from `first_sequence` on, with their times.
fn list_received_holds(
    evidence: &EvidenceCollector,
    first_sequence: u64,
) -> impl Iterator<Item = ((u64, &Transfer), u64)> {
    let holds = evidence.received_holds.iter().flat_map(|channel_batch| {
        let holds = (channel_batch.first_sequence..).zip(&channel_batch.transfers).enumerate();
        holds.map(|(index, hold)| (hold, channel_batch.get_time_ms(index)))
    });
    holds.filter(move |(hold, _)| hold.0 >= first_sequence)
}

/// Returns the first sequence number of each channel batch that the backup has not closed.
///
/// These are the batches in the peer's chain, unless the peer's own rebuild has delivered the holds.
/// That keeps only the number of the original batches, which is the peer's cursor in the stream. Any
/// partition with that number then serves: full batches first, and then one for each hold.
fn list_batch_starts(
    builder: &BlockBuilder<'_, impl Outbox>,
    evidence: &EvidenceCollector,
) -> io::Result<BTreeSet<u64>> {
    let peer = evidence.peer;
    let channel = builder.ledger.get_view().channels.swap_remove(peer.index());
    let closed_count = channel.cancellations.unsent_channel_batches.end;
    let mut open =
        HoldBatch { first_sequence: evidence.base_resolved_count, ..HoldBatch::default() };
    if channel.resolving_index < closed_count {
        let bytes = builder.outbox.read_channel_batch(peer, Stream::Holds, closed_count - 1)?;
        open = HoldBatch::decode(&bytes)?;
        open.start_next();
    }
    let starts = evidence.received_holds.iter().map(|channel_batch| channel_batch.first_sequence);
    let starts = BTreeSet::from_iter(starts.filter(|&start| start >= open.first_sequence));
    let expected_count =
        evidence.get_statement().delivered_hold_batches.saturating_sub(closed_count);
    let is_original = starts.len() as u64 == expected_count
        && starts.range(open.first_sequence + 1..).all(|&it| it >= evidence.base.sent_count);
    if is_original || evidence.get_head().get_epoch() == 0 {
        return Ok(starts);
    }
    let (mut starts, end) = (BTreeSet::new(), evidence.get_summary().decided_count);
    let version = builder.ledger.administration().protocol_version;
    for ((sequence, transfer), time_ms) in list_received_holds(evidence, open.first_sequence) {
        if open.is_full() || starts.len() as u64 + (end - sequence) <= expected_count {
            open.start_next();
        }
        if open.transfers.is_empty() {
            starts.insert(sequence);
        }
        open.push_hold(transfer, time_ms, version);
    }
    Ok(starts)
}

/// Repeats the holds that the peers have decided and the backup lacks, in the same channel batches
/// and at the same times. Each follows the `decisions` that are not later.
pub(super) fn repeat_holds(
    builder: &mut BlockBuilder<'_, impl Outbox>,
    all_peers: &[EvidenceCollector],
    advances: &mut Advances,
    decisions: &mut LostDecisions<'_>,
) -> io::Result<()> {
    let peers =
        all_peers.iter().filter(|peer| peer.get_summary().decided_count >= peer.base.sent_count);
    let base_time_ms = get_unix_ms(builder.ledger.time_ms());
    let mut runs = Vec::new();
    for evidence in peers {
        runs.extend(list_runs(evidence, base_time_ms, &list_batch_starts(builder, evidence)?));
    }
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
    for evidence in all_peers {
        builder.push_step(RebuildStep::CloseChannelBatch(evidence.peer, Stream::Holds))?;
    }
    Ok(())
}

/// Ends the holds outside the tree that the lost blocks did or may have cancelled: those that
/// `evidence` has as cancelled, and those that the peer never decided.
pub(super) fn cancel_unsent_holds(
    builder: &mut BlockBuilder<'_, impl Outbox>,
    peer: RegionId,
    evidence: Option<&EvidenceCollector>,
) -> io::Result<()> {
    builder.push_step(RebuildStep::CloseChannelBatch(peer, Stream::Holds))?;
    builder.push_control(Control::SetHeadConfirmed(peer, true))?;
    let view = builder.ledger.get_view().channels.swap_remove(peer.index()).cancellations;
    for index in view.unsent_channel_batches {
        let own =
            HoldBatch::decode(&builder.outbox.read_channel_batch(peer, Stream::Holds, index)?)?;
        let (mut cancellations, mut expiries) = (Vec::new(), Vec::new());
        for (offset, transfer) in (0..).zip(own.transfers) {
            let hold = NumberedHold { sequence: own.first_sequence + offset, transfer };
            let copy = evidence.and_then(|it| it.find_received_hold(hold.sequence));
            match copy.map_or(Some(Reason::Cancelled), |(_, cancellation)| cancellation) {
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
