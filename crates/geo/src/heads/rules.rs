//! The rules that every head of an honest region satisfies, and that need no proof to check.

use std::cmp::Ordering;

use zledger_types::{AlarmKind, ChannelSummary, Currency, Flows, Head};

/// Returns whether `head` has one channel per region and accounts for all of its region's money.
/// Any consistent cut of such heads conserves money.
pub(super) fn is_valid(head: &Head, region_count: usize) -> bool {
    let flow_currencies = head.channels.iter().flat_map(|channel| channel.flows.keys());
    let mut currencies = head.totals.keys().chain(flow_currencies);
    head.channels.len() == region_count
        && currencies.all(|&currency| is_balanced(head, currency) == Some(true))
}

/// Returns `None` if a sum overflows.
fn is_balanced(head: &Head, currency: Currency) -> Option<bool> {
    let sum_flows = |initial: u128, get_amount: fn(&Flows) -> u128| {
        let flows = head.channels.iter().filter_map(|channel| channel.flows.get(&currency));
        flows.map(get_amount).try_fold(initial, u128::checked_add)
    };
    let totals = head.totals.get(&currency).copied().unwrap_or_default();
    let held_or_released = sum_flows(totals.held.into(), |flows| flows.released.amount)?;
    let inflow = sum_flows(totals.issued, |flows| flows.credited.amount)?;
    let remaining = inflow.checked_sub(totals.redeemed)?.checked_sub(held_or_released)?;
    let sent = sum_flows(0, |flows| flows.sent.amount)?;
    let is_held_correct = sent == sum_flows(held_or_released, |flows| flows.refunded.amount)?;
    Some(is_held_correct && remaining == u128::from(totals.available))
}

/// Returns the reason why two valid heads of one region cannot be on one chain.
pub(super) fn find_contradiction(known: &Head, new: &Head) -> Option<AlarmKind> {
    match new.height().cmp(&known.height()) {
        Ordering::Less => (!can_precede(new, known)).then_some(AlarmKind::Rollback),
        Ordering::Equal => (new != known).then_some(AlarmKind::Fork),
        Ordering::Greater => (!can_precede(known, new)).then_some(AlarmKind::Fork),
    }
}

/// Times and counters never decrease along a chain. A region that was restored from a backup signs
/// a lower height with a later time, which distinguishes it from a deposed leader.
fn can_precede(earlier: &Head, later: &Head) -> bool {
    let list_counters = |channel: &ChannelSummary| {
        let ChannelSummary { holds, outcomes, sent_count, resolved_count, decided_count, .. } =
            *channel;
        [holds.size, outcomes.size, sent_count, resolved_count, decided_count]
    };
    let earlier_counters = earlier.channels.iter().flat_map(list_counters);
    let later_counters = later.channels.iter().flat_map(list_counters);
    earlier.time_ms <= later.time_ms
        && earlier.checkpoints.size <= later.checkpoints.size
        && earlier_counters.zip(later_counters).all(|(earlier, later)| earlier <= later)
}

/// Returns whether a peer with these counters has done everything that `side` reacted to.
pub(super) fn is_caused_by(side: &ChannelSummary, sent_count: u64, decided_count: u64) -> bool {
    side.decided_count <= sent_count && side.resolved_count <= decided_count
}
