//! Replays a region's transfers in position order.
//!
//! An available balance has two parts. The *ordered* part is the opening balance plus the events
//! whose positions clients know: debits, holds, cancellations and local credits. The *unordered* part is the sum
//! of incoming credits and refunds, for which clients know only time windows; it never decreases.
//! The replay computes the first exactly and bounds the second from both sides.

use foldhash::HashMap;

use super::order::{IncomingCredit, Order, OrderedTransfer};
use super::{ViolationKind, Violations};
use crate::accounts::{Account, AccountLayout};
use crate::history::{Balance, CANCELLED, History, Reason, Status, Timestamp};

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
}

/// Checks every debit of `region` against the funds, and every final balance against the sum of
/// the account's transfers.
pub fn replay_region(
    layout: &AccountLayout,
    history: &History,
    region: usize,
    order: &Order,
    credits: &[IncomingCredit],
    violations: &mut Violations,
) {
    let mut replay = Replay { layout, changes: HashMap::default() };
    let confirmed = list_confirmed_credits(order, credits);
    let (mut possible, mut certain) = (credits.iter().peekable(), confirmed.iter().peekable());
    for transfer in &order.transfers {
        while let Some(credit) = possible.next_if(|credit| credit.not_before <= transfer.not_after)
        {
            replay.add_possible_credit(credit);
        }
        while let Some(credit) = certain.next_if(|credit| credit.not_after < transfer.not_before) {
            replay.add_certain_credit(credit);
        }
        if !transfer.is_cancellation {
            replay.check_funds(transfer, violations);
        }
        replay.apply_transfer(transfer);
    }
    possible.for_each(|credit| replay.add_possible_credit(credit));
    replay.check_final_balances(&history.regions[region].final_balances, violations);
}

/// Returns the incoming credits and refunds that some reply showed, sorted by `not_after`.
fn list_confirmed_credits(order: &Order, credits: &[IncomingCredit]) -> Vec<IncomingCredit> {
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

/// Returns whether the money came back at a position that clients do not know.
fn is_refund(status: Status) -> bool {
    matches!(status, Status::Refunded(_)) && status != CANCELLED
}

// The arithmetic saturates, because a faulty ledger can accept any number of huge overdrafts.
impl Replay<'_> {
    fn add_possible_credit(&mut self, credit: &IncomingCredit) {
        let changes = self.changes.entry(credit.account).or_default();
        changes.max_unordered = changes.max_unordered.saturating_add(credit.amount);
    }

    fn add_certain_credit(&mut self, credit: &IncomingCredit) {
        let changes = self.changes.entry(credit.account).or_default();
        changes.min_unordered = changes.min_unordered.saturating_add(credit.amount);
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

    fn apply_transfer(&mut self, ordered: &OrderedTransfer) {
        let (transfer, status) = (&ordered.record.transfer, ordered.outcome.status);
        if matches!(status, Status::Rejected(_)) {
            return;
        }
        let amount = transfer.amount as i64;
        let payer = self.changes.entry(transfer.debit).or_default();
        let change = if ordered.is_cancellation { amount } else { -amount };
        payer.ordered = payer.ordered.saturating_add(change);
        if is_refund(status) {
            payer.max_unordered = payer.max_unordered.saturating_add(amount);
        }
        if !transfer.is_cross_region() {
            let payee = self.changes.entry(transfer.credit).or_default();
            payee.ordered = payee.ordered.saturating_add(amount);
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
