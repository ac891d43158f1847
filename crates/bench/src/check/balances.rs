//! Replays a region's transfers in position order.
//!
//! An available balance has two parts. The *ordered* part is the opening balance plus the events
//! whose positions clients know: debits, holds and local credits. The *unordered* part is the sum
//! of incoming credits and refunds, for which clients know only time windows; it never decreases.
//! The replay computes the first exactly and bounds the second from both sides.

use foldhash::HashMap;

use super::order::{IncomingCredit, Order, OrderedTransfer};
use super::{ViolationKind, Violations};
use crate::accounts::{Account, AccountLayout};
use crate::history::{Balance, History, Reason, Status, Timestamp};

/// An account's state once the first `transfer_count` transfers of the order are applied.
#[derive(Clone, Copy)]
pub struct Version {
    pub transfer_count: usize,
    /// The ordered part of the available balance.
    pub ordered: i64,
    /// The sum of all holds so far, an upper bound on the held balance.
    pub holds: i64,
    /// The sum of those holds that end in a refund.
    pub refundable: i64,
}

/// A running sum over time.
#[derive(Default)]
pub struct RunningSum(Vec<(Timestamp, i64)>);

impl RunningSum {
    /// Returns the sum of the amounts added with a time below `time`.
    pub fn get_sum_before(&self, time: Timestamp) -> i64 {
        let count = self.0.partition_point(|&(added_at, _)| added_at < time);
        count.checked_sub(1).map_or(0, |index| self.0[index].1)
    }

    /// `time` must not decrease between calls.
    fn add_amount(&mut self, time: Timestamp, amount: i64) {
        let sum = self.0.last().map_or(0, |&(_, sum)| sum);
        self.0.push((time, sum.saturating_add(amount)));
    }
}

/// The past of an account that a client read.
pub struct Timeline {
    /// Starts with the opening balance.
    pub versions: Vec<Version>,
    /// Incoming credits by the earliest time at which they can have been applied.
    pub possible_credits: RunningSum,
    /// Incoming credits and refunds by the time at which a reply showed them applied.
    pub certain_credits: RunningSum,
}

pub type Timelines = HashMap<Account, Timeline>;

/// Changes to one account since it was funded.
#[derive(Clone, Copy, Default)]
struct Changes {
    ordered: i64,
    max_unordered: i64,
    min_unordered: i64,
}

struct Replay<'a> {
    layout: &'a AccountLayout,
    changes: HashMap<Account, Changes>,
    timelines: Timelines,
}

/// Checks every debit of `region` against the funds, and every final balance against the sum of
/// the account's transfers. Returns the timelines of the accounts that clients read.
pub fn replay_region(
    layout: &AccountLayout,
    history: &History,
    region: usize,
    order: &Order,
    credits: &[IncomingCredit],
    violations: &mut Violations,
) -> Timelines {
    let timelines = create_timelines(layout, history, region);
    let mut replay = Replay { layout, changes: HashMap::default(), timelines };
    let confirmed = list_confirmed_credits(order, credits);
    let (mut possible, mut certain) = (credits.iter().peekable(), confirmed.iter().peekable());
    for (index, transfer) in order.transfers.iter().enumerate() {
        while let Some(credit) = possible.next_if(|credit| credit.not_before <= transfer.not_after)
        {
            replay.add_possible_credit(credit);
        }
        while let Some(credit) = certain.next_if(|credit| credit.not_after < transfer.not_before) {
            replay.add_certain_credit(credit);
        }
        replay.check_funds(transfer, violations);
        replay.apply_transfer(transfer, index + 1);
    }
    possible.for_each(|credit| replay.add_possible_credit(credit));
    certain.for_each(|credit| replay.add_certain_credit(credit));
    replay.check_final_balances(&history.regions[region].final_balances, violations);
    replay.timelines
}

fn create_timelines(layout: &AccountLayout, history: &History, region: usize) -> Timelines {
    let remote_reads = history.regions.iter().flat_map(|reader| reader.remote_reads.iter());
    let reads =
        history.regions[region].local_reads.iter().chain(remote_reads.map(|remote| &remote.read));
    let accounts = reads.map(|read| read.account).filter(|account| account.get_region() == region);
    let create_timeline = |account| {
        let ordered = layout.get_opening_balance(account) as i64;
        Timeline {
            versions: vec![Version { transfer_count: 0, ordered, holds: 0, refundable: 0 }],
            possible_credits: RunningSum::default(),
            certain_credits: RunningSum::default(),
        }
    };
    accounts.map(|account| (account, create_timeline(account))).collect()
}

/// Returns the incoming credits and refunds that some reply showed, sorted by `not_after`.
fn list_confirmed_credits(order: &Order, credits: &[IncomingCredit]) -> Vec<IncomingCredit> {
    let is_refund = |status| matches!(status, Status::Refunded(_));
    let refunds = order.transfers.iter().filter(|transfer| is_refund(transfer.outcome.status)).map(
        |refunded| IncomingCredit {
            account: refunded.record.transfer.debit,
            amount: refunded.record.transfer.amount as i64,
            not_before: refunded.not_before,
            not_after: order.find_first_reply(refunded.record, is_refund),
        },
    );
    let all = credits.iter().copied().chain(refunds);
    let mut confirmed: Vec<_> = all.filter(|credit| credit.not_after != Timestamp::MAX).collect();
    confirmed.sort_unstable_by_key(|credit| credit.not_after);
    confirmed
}

// The arithmetic saturates, because a faulty ledger can accept any number of huge overdrafts.
impl Replay<'_> {
    fn add_possible_credit(&mut self, credit: &IncomingCredit) {
        let changes = self.changes.entry(credit.account).or_default();
        changes.max_unordered = changes.max_unordered.saturating_add(credit.amount);
        if let Some(timeline) = self.timelines.get_mut(&credit.account) {
            timeline.possible_credits.add_amount(credit.not_before, credit.amount);
        }
    }

    fn add_certain_credit(&mut self, credit: &IncomingCredit) {
        let changes = self.changes.entry(credit.account).or_default();
        changes.min_unordered = changes.min_unordered.saturating_add(credit.amount);
        if let Some(timeline) = self.timelines.get_mut(&credit.account) {
            timeline.certain_credits.add_amount(credit.not_after, credit.amount);
        }
    }

    fn check_funds(&mut self, ordered: &OrderedTransfer, violations: &mut Violations) {
        let transfer = &ordered.record.transfer;
        let (id, amount) = (transfer.id, transfer.amount as i64);
        let changes = *self.changes.entry(transfer.debit).or_default();
        let balance = changes
            .ordered
            .saturating_add_unsigned(self.layout.get_opening_balance(transfer.debit));
        let minimum = balance.saturating_add(changes.min_unordered);
        let maximum = balance.saturating_add(changes.max_unordered);
        let account = self.layout.format_account(transfer.debit);
        match ordered.outcome.status {
            Status::Rejected(Reason::InsufficientFunds) if minimum >= amount => violations.add(
                ViolationKind::UnjustifiedRejection,
                format_args!("transfer {id} of {amount} was rejected, but {account} had at least {minimum}"),
            ),
            Status::Settled | Status::Held | Status::Refunded(_) if maximum < amount => violations.add(
                ViolationKind::NegativeBalance,
                format_args!("transfer {id} of {amount} was accepted, but {account} had at most {maximum}"),
            ),
            _ => {}
        }
    }

    fn apply_transfer(&mut self, ordered: &OrderedTransfer, transfer_count: usize) {
        let (transfer, status) = (&ordered.record.transfer, ordered.outcome.status);
        if matches!(status, Status::Rejected(_)) {
            return;
        }
        let amount = transfer.amount as i64;
        let holds = if transfer.is_cross_region() { amount } else { 0 };
        let refundable = if matches!(status, Status::Refunded(_)) { amount } else { 0 };
        self.apply_change(
            transfer.debit,
            Version { transfer_count, ordered: -amount, holds, refundable },
        );
        if !transfer.is_cross_region() {
            self.apply_change(
                transfer.credit,
                Version { transfer_count, ordered: amount, holds: 0, refundable: 0 },
            );
        }
    }

    /// Adds the amounts in `change` to the latest version of `account`.
    fn apply_change(&mut self, account: Account, change: Version) {
        let changes = self.changes.entry(account).or_default();
        changes.ordered = changes.ordered.saturating_add(change.ordered);
        changes.max_unordered = changes.max_unordered.saturating_add(change.refundable);
        if let Some(Timeline { versions, .. }) = self.timelines.get_mut(&account) {
            let latest = versions[versions.len() - 1];
            versions.push(Version {
                transfer_count: change.transfer_count,
                ordered: latest.ordered.saturating_add(change.ordered),
                holds: latest.holds.saturating_add(change.holds),
                refundable: latest.refundable.saturating_add(change.refundable),
            });
        }
    }

    fn check_final_balances(
        &mut self,
        balances: &[(Account, Option<Balance>)],
        violations: &mut Violations,
    ) {
        for &(account, actual) in balances {
            let changes = self.changes.remove(&account).unwrap_or_default();
            let change = changes.ordered.saturating_add(changes.max_unordered);
            let available =
                change.saturating_add_unsigned(self.layout.get_opening_balance(account));
            let expected = Balance { available, held: 0 };
            if actual != Some(expected) {
                let account = self.layout.format_account(account);
                let description =
                    format_args!("{account} ended with {actual:?}, expected {expected:?}");
                violations.add(ViolationKind::WrongBalance, description);
            }
        }
        if let Some(&account) = self.changes.keys().min() {
            let (count, account) = (self.changes.len(), self.layout.format_account(account));
            let description =
                format_args!("{count} changed accounts have no final balance, such as {account}");
            violations.add(ViolationKind::WrongBalance, description);
        }
    }
}
