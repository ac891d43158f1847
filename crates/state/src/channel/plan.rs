//! Ends the next holds by a [`ReleasePlan`], which is the leader's or is derived from the outbox.
//!
//! No check here can show that the leader's plan is right. They ensure that a wrong one breaks no
//! invariant, so that every replica keeps running, and can compare it with its outbox later.

use std::collections::BTreeMap;
use std::io;

use zledger_types::{
    AccountId, BankId, Currency, CurrencyMap, HoldLocation, HoldWindow, MAX_CHANNEL_BATCH_SIZE,
    OutcomeBatch, PayerSum, ReleasePlan, Stream, Tally, Transfer,
};

use super::Channel;
use crate::accounts::Accounts;
use crate::balances::Balances;
use crate::index::RowIndex;
use crate::{CommandResult, Outbox};

type BankTallies = BTreeMap<(BankId, Currency), Tally>;

/// What a plan changes, once the balances and the counters are known to cover it.
struct CheckedPlan {
    /// The payer's row of each release, and then of each refusal.
    rows: Vec<RowIndex>,
    releases: BankTallies,
}

impl Channel {
    /// Ends the next holds by the leader's `plan`, without a read. Returns `None`, with nothing
    /// changed, if the plan contradicts the state.
    pub(super) fn resolve_planned_holds(
        &mut self,
        (outcomes, plan): (&OutcomeBatch, &ReleasePlan),
        skips: &[u32],
        balances: &mut Balances,
    ) -> Option<CommandResult> {
        let has_next_hold = outcomes.get_end() < self.get_sendable_count();
        (has_next_hold && plan.is_valid(outcomes) && self.is_possible_location(plan.next_hold))
            .then_some(())?;
        self.apply_plan((outcomes, plan), skips, balances).inspect(|_| self.resolving = None)
    }

    /// Ends the next holds as the outbox has them. Those at the offsets in `skips` were refunded by
    /// their cancellation. The result is `Ignored` only after a wrong plan or cancellation, which has
    /// ended the money of one of these holds instead of its own.
    pub(super) fn resolve_holds(
        &mut self,
        outcomes: &OutcomeBatch,
        skips: Vec<u32>,
        balances: &mut Balances,
        outbox: &impl Outbox,
    ) -> io::Result<CommandResult> {
        let end = outcomes.get_end();
        let mut window = HoldWindow::new(self.resolving_index, self.resolving.take());
        let sequences = outcomes.first_sequence..self.open_holds.first_sequence.min(end + 1);
        window
            .load_holds(sequences, |it| outbox.read_channel_batch(self.peer, Stream::Holds, it))?;
        let next_hold = match end < self.open_holds.first_sequence {
            true => window.locate_hold(end),
            false => {
                Some(HoldLocation::new(self.count_closed_channel_batches(), &self.open_holds, end))
            }
        };
        let plan = next_hold.and_then(|next_hold| {
            ReleasePlan::new(outcomes, window.list_holds(outcomes.get_sequences()), next_hold)
        });
        let result = plan.and_then(|it| self.apply_plan((outcomes, &it), &skips, balances));
        self.resolving = window.into_channel_batch(self.resolving_index);
        Ok(result.unwrap_or(CommandResult::Ignored))
    }

    /// Returns whether a channel batch of the tree, from the resolving one on, can be at `location`.
    /// While all later ones are full, as after an outage, this admits no index that is too high.
    fn is_possible_location(&self, location: HoldLocation) -> bool {
        let HoldLocation { channel_batch_index: index, first_sequence, .. } = location;
        let batch_count = self.hold_tree.size().saturating_sub(index);
        let hold_count = self.get_sendable_count().saturating_sub(first_sequence);
        (self.resolving_index..self.hold_tree.size()).contains(&index)
            && (index == self.resolving_index) == (first_sequence <= self.view.resolved_count)
            && (batch_count..=batch_count * MAX_CHANNEL_BATCH_SIZE as u64).contains(&hold_count)
    }

    /// `plan` must be valid for `outcomes`. Returns `None`, with nothing changed, unless the balances
    /// and the counters cover it.
    fn apply_plan(
        &mut self,
        (outcomes, plan): (&OutcomeBatch, &ReleasePlan),
        skips: &[u32],
        balances: &mut Balances,
    ) -> Option<CommandResult> {
        let refunded = self.end_holds((outcomes, plan), skips, balances)?;
        self.view.resolved_count = outcomes.get_end();
        self.resolving_index = plan.next_hold.channel_batch_index;
        self.view.oldest_held_time_ms =
            (self.view.resolved_count < self.view.sent_count).then_some(plan.next_hold.time_ms);
        let result = self.complete_resolution(refunded, skips.to_vec());
        self.unsent.clear_masks_before(plan.next_hold.first_sequence);
        Some(result)
    }

    /// Like [`Self::apply_plan`], but moves no cursor. Returns the refunded transfers.
    pub(super) fn end_holds(
        &mut self,
        (outcomes, plan): (&OutcomeBatch, &ReleasePlan),
        skips: &[u32],
        balances: &mut Balances,
    ) -> Option<Vec<Transfer>> {
        let CheckedPlan { rows, releases } = self.check_plan((outcomes, plan), skips, balances)?;
        let (release_rows, refusal_rows) = rows.split_at(plan.releases.len());
        for (&row, sum) in release_rows.iter().zip(&plan.releases) {
            balances.accounts.modify(row).held -= sum.amount;
        }
        for ((bank, currency), tally) in releases {
            balances.totals.entry(currency).or_default().held -= tally.amount as u64;
            self.flows.entry(currency).or_default().released += tally;
            self.banks.record_releases(bank, currency, tally);
        }
        let mut refunded = Vec::with_capacity(plan.refused.len() - skips.len());
        for ((refusal, transfer), &row) in
            outcomes.refusals.iter().zip(&plan.refused).zip(refusal_rows)
        {
            if skips.binary_search(&refusal.offset).is_ok() {
                self.unsent.record_skip(transfer);
            } else {
                balances.resolve(row, transfer, true);
                self.banks.record_resolution(transfer, Some(refusal.reason));
                self.flows.entry(transfer.currency).or_default().refunded.record(transfer.amount);
                refunded.push(transfer.clone());
            }
        }
        Some(refunded)
    }

    fn check_plan(
        &self,
        (outcomes, plan): (&OutcomeBatch, &ReleasePlan),
        skips: &[u32],
        balances: &Balances,
    ) -> Option<CheckedPlan> {
        let accounts = &balances.accounts;
        let payers = (plan.releases.iter().map(|sum| sum.payer))
            .chain(plan.refused.iter().map(|transfer| transfer.debit_account));
        let rows: Vec<_> = accounts.find_all(payers).into_iter().collect::<Option<_>>()?;
        let (release_rows, refusal_rows) = rows.split_at(plan.releases.len());
        let releases = sum_releases(&plan.releases, release_rows, accounts)?;

        let (mut endings, mut skipped) = (releases.clone(), Vec::with_capacity(skips.len()));
        let mut remainders = BTreeMap::new();
        for ((refusal, transfer), &row) in
            outcomes.refusals.iter().zip(&plan.refused).zip(refusal_rows)
        {
            let (&Transfer { debit_account: payer, amount, currency, .. }, row) =
                (transfer, accounts.get(row));
            (row.currency() == currency && transfer.credit_account.region() == self.peer)
                .then_some(())?;
            if skips.binary_search(&refusal.offset).is_ok() {
                skipped.push(transfer);
                continue;
            }
            let held = remainders
                .entry(payer)
                .or_insert_with(|| row.held - find_released_amount(plan, payer));
            *held = held.checked_sub(amount.get())?;
            endings.entry((payer.bank(), currency)).or_default().record(amount);
        }
        let is_covered = self.unsent.has_cancelled_holds(&skipped)
            && endings
                .into_iter()
                .all(|((bank, currency), tally)| self.banks.has_open_holds(bank, currency, tally));
        is_covered.then_some(CheckedPlan { rows, releases })
    }
}

fn find_released_amount(plan: &ReleasePlan, payer: AccountId) -> u64 {
    let index = plan.releases.binary_search_by_key(&payer, |sum| sum.payer);
    index.map_or(0, |index| plan.releases[index].amount)
}

/// Sums `releases`, whose payers are sorted and have `rows`. Returns `None` if one exceeds what its
/// payer holds.
fn sum_releases(
    releases: &[PayerSum],
    rows: &[RowIndex],
    accounts: &Accounts,
) -> Option<BankTallies> {
    let (mut tallies, mut currencies) = (BankTallies::new(), CurrencyMap::default());
    let mut rows = rows.iter();
    for sums in releases.chunk_by(|first, next| first.payer.bank() == next.payer.bank()) {
        for (sum, &row) in sums.iter().zip(&mut rows) {
            let row = Some(accounts.get(row)).filter(|row| row.held >= sum.amount)?;
            *currencies.get_or_insert_with(row.currency(), Tally::default) +=
                Tally { count: sum.count.into(), amount: sum.amount.into() };
        }
        for (currency, tally) in currencies.drain_entries() {
            *tallies.entry((sums[0].payer.bank(), currency)).or_default() += tally;
        }
    }
    Some(tallies)
}
