//! Checks account reads against the replayed timelines (P4).

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::RangeInclusive;

use foldhash::HashMap;

use super::balances::{Timeline, Timelines};
use super::order::Order;
use super::{ViolationKind, Violations};
use crate::accounts::{Account, AccountLayout};
use crate::history::{AccountRead, Balance, Checkpoint, History, RegionHistory};

/// A lower bound on the state that a read saw, and therefore on what later reads may see.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Progress {
    transfer_count: usize,
    unordered: i64,
}

/// Checks the reads of `region`'s accounts, and the checkpoint numbers that `region` served.
pub fn check_reads(
    layout: &AccountLayout,
    history: &History,
    region: usize,
    order: &Order,
    timelines: &Timelines,
    violations: &mut Violations,
) {
    check_local_reads(layout, &history.regions[region], order, timelines, violations);
    check_checkpoint_numbers(&layout.region_names[region], &history.regions[region], violations);
    check_remote_balances(layout, history, region, order, timelines, violations);
}

/// Visits reads by invocation time, giving each the earliest state that explains it. No other
/// choice leaves more room for the reads that start after it completes.
fn check_local_reads(
    layout: &AccountLayout,
    history: &RegionHistory,
    order: &Order,
    timelines: &Timelines,
    violations: &mut Violations,
) {
    let mut reads: Vec<&AccountRead> = history.local_reads.iter().collect();
    reads.sort_unstable_by_key(|read| read.invoked_at);
    let mut in_flight = BinaryHeap::<Reverse<(u64, Account, Progress)>>::new();
    let mut min_transfer_count = 0;
    let mut min_unordered = HashMap::<Account, i64>::default();
    for read in reads {
        while let Some(&Reverse((completed_at, account, seen))) = in_flight.peek()
            && completed_at < read.invoked_at
        {
            in_flight.pop();
            min_transfer_count = seen.transfer_count.max(min_transfer_count);
            let unordered = min_unordered.entry(account).or_default();
            *unordered = seen.unordered.max(*unordered);
        }
        let timeline = &timelines[&read.account];
        let first = order.count_certain(read.invoked_at).max(min_transfer_count);
        let last = order.count_possible(read.completed_at);
        let seen_unordered = min_unordered.get(&read.account).copied().unwrap_or(0);
        let certain_unordered = timeline.certain_credits.get_sum_before(read.invoked_at);
        match explain_read(read, timeline, first..=last, seen_unordered.max(certain_unordered)) {
            Some(seen) => in_flight.push(Reverse((read.completed_at, read.account, seen))),
            None => report_read(layout, read, ViolationKind::NonLinearizableRead, violations),
        }
    }
}

/// Returns the least progress among the states that explain `read`, which must have applied a
/// number of transfers in `transfer_counts` and unordered credits of at least `min_unordered`.
fn explain_read(
    read: &AccountRead,
    timeline: &Timeline,
    transfer_counts: RangeInclusive<usize>,
    min_unordered: i64,
) -> Option<Progress> {
    let balance =
        read.balance.filter(|balance| balance.available >= 0 && !transfer_counts.is_empty())?;
    let find_end =
        |count| timeline.versions.partition_point(|version| version.transfer_count <= count);
    let versions = &timeline.versions
        [find_end(*transfer_counts.start()) - 1..find_end(*transfer_counts.end())];
    let possible_credits = timeline.possible_credits.get_sum_before(read.completed_at + 1);
    let explanations = versions.iter().filter_map(|version| {
        let unordered = balance.available.saturating_sub(version.ordered);
        let max_unordered = possible_credits.saturating_add(version.refundable);
        let fits = (min_unordered..=max_unordered).contains(&unordered)
            && (0..=version.holds).contains(&balance.held);
        fits.then_some(Progress { transfer_count: version.transfer_count, unordered })
    });
    explanations.reduce(|first, other| Progress {
        unordered: first.unordered.min(other.unordered),
        ..first
    })
}

/// Checks that the readable checkpoint of one region never decreases, across all of its clients.
fn check_checkpoint_numbers(
    region_name: &str,
    history: &RegionHistory,
    violations: &mut Violations,
) {
    // A read that found no account has no recorded checkpoint, and fails the check of its balance.
    let found = history.remote_reads.iter().filter(|remote| remote.read.balance.is_some());
    let mut by_invocation: Vec<_> = found.collect();
    let mut by_completion = by_invocation.clone();
    by_invocation.sort_unstable_by_key(|remote| remote.read.invoked_at);
    by_completion.sort_unstable_by_key(|remote| remote.read.completed_at);
    let mut completed = by_completion.into_iter().peekable();
    let mut highest = 0;
    for remote in by_invocation {
        while let Some(earlier) =
            completed.next_if(|earlier| earlier.read.completed_at < remote.read.invoked_at)
        {
            highest = earlier.checkpoint.max(highest);
        }
        if remote.checkpoint < highest.max(remote.min_checkpoint) {
            let description = format_args!(
                "{region_name} served checkpoint {} after {highest}, with min_checkpoint {}",
                remote.checkpoint, remote.min_checkpoint
            );
            violations.add(ViolationKind::CheckpointRegression, description);
        }
    }
}

/// Checks that other regions served `region`'s accounts as of the checkpoint that they named.
fn check_remote_balances(
    layout: &AccountLayout,
    history: &History,
    region: usize,
    order: &Order,
    timelines: &Timelines,
    violations: &mut Violations,
) {
    let checkpoints = &history.regions[region].checkpoints;
    let remote_reads = history.regions.iter().flat_map(|reader| reader.remote_reads.iter());
    let mut first_answers = HashMap::default();
    for remote in remote_reads.filter(|remote| remote.read.account.get_region() == region) {
        let read = &remote.read;
        let first_answer =
            *first_answers.entry((read.account, remote.checkpoint)).or_insert(read.balance);
        let explanation = find_checkpoint(checkpoints, remote.checkpoint).and_then(|checkpoint| {
            let transfer_count = order.count_through_height(checkpoint.heights[region]);
            explain_read(read, &timelines[&read.account], transfer_count..=transfer_count, 0)
        });
        if explanation.is_none() || first_answer != read.balance {
            report_read(layout, read, ViolationKind::WrongRemoteRead, violations);
        }
    }
}

fn find_checkpoint(checkpoints: &[Checkpoint], number: u64) -> Option<&Checkpoint> {
    let index = checkpoints.binary_search_by_key(&number, |checkpoint| checkpoint.number).ok()?;
    Some(&checkpoints[index])
}

fn report_read(
    layout: &AccountLayout,
    read: &AccountRead,
    kind: ViolationKind,
    violations: &mut Violations,
) {
    let AccountRead { account, invoked_at, completed_at, balance } = *read;
    let is_negative = balance.is_some_and(|Balance { available, held }| available < 0 || held < 0);
    let account = layout.format_account(account);
    violations.add(
        if is_negative { ViolationKind::NegativeBalance } else { kind },
        format_args!(
            "a read of {account} from {invoked_at} to {completed_at} us returned {balance:?}"
        ),
    );
}
