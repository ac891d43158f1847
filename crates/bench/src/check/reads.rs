//! Checks reads of other regions' accounts (P4).

use foldhash::HashMap;

use super::order::Order;
use super::timeline::{APPLIED, Bounds, Timelines};
use super::{ViolationKind, Violations};
use crate::accounts::AccountLayout;
use crate::history::{AccountRead, Balance, Checkpoint, History, RegionHistory};

/// Checks the remote reads of `region`'s accounts, and the checkpoint numbers that `region` served.
pub fn check_remote_reads(
    layout: &AccountLayout,
    history: &History,
    region: usize,
    orders: &[Order],
    timelines: &Timelines,
    violations: &mut Violations,
) {
    check_checkpoint_numbers(&layout.region_names[region], &history.regions[region], violations);
    check_remote_balances(layout, history, region, orders, timelines, violations);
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
    orders: &[Order],
    timelines: &Timelines,
    violations: &mut Violations,
) {
    let checkpoints = &history.regions[region].checkpoints;
    let remote_reads = history.regions.iter().flat_map(|reader| reader.remote_reads.iter());
    let mut first_responses = HashMap::default();
    for remote in remote_reads.filter(|remote| remote.read.account.get_region() == region) {
        let read = &remote.read;
        let first_response =
            *first_responses.entry((read.account, remote.checkpoint)).or_insert(read.balance);
        let explanation = find_checkpoint(checkpoints, remote.checkpoint).and_then(|checkpoint| {
            let heights = orders.iter().zip(&checkpoint.heights);
            let counts = heights.map(|(order, &height)| order.count_through_height(height));
            let mut allowed = Bounds::from_counts(region, counts);
            allowed.0[APPLIED].0 = allowed.0[APPLIED].1;
            timelines[&read.account].explain_balance(read.balance?, &allowed)
        });
        if explanation.is_none() || first_response != read.balance {
            report_read(layout, read, ViolationKind::WrongRemoteRead, violations);
        }
    }
}

fn find_checkpoint(checkpoints: &[Checkpoint], number: u64) -> Option<&Checkpoint> {
    let index = checkpoints.binary_search_by_key(&number, |checkpoint| checkpoint.number).ok()?;
    Some(&checkpoints[index])
}

pub fn report_read(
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
