//! The rules that change balances, and the totals that must follow them.

use std::collections::{BTreeMap, BTreeSet};

use zledger_types::{
    AccountAction, AccountId, AccountStatus, Amount, BankId, Currency, CurrencyMap,
    MAX_REGION_COUNT, ProtocolVersion, Reason, Refusal, StatusChange, SupplyChange, Tally, Totals,
    Transfer,
};

use crate::accounts::Accounts;
use crate::index::RowIndex;

/// The most money of one currency that can exist. Twice this still fits in a `u64`.
const MAX_SUPPLY: u64 = MAX_REGION_COUNT as u64 * Amount::MAX.get();

/// A region's accounts and their totals. A method that returns a [`Reason`] has changed nothing.
#[derive(Clone)]
pub(crate) struct Balances {
    pub accounts: Accounts,
    pub totals: BTreeMap<Currency, Totals>,
    /// A copy of the set in the region's `Administration`.
    pub suspended_banks: BTreeSet<BankId>,
    /// Set while a rebuild repeats what has already happened, despite any freeze or suspension.
    pub ignores_restrictions: bool,
}

/// The decisions on the transfers of one channel batch in one currency.
pub(crate) struct CreditTallies {
    pub currency: Currency,
    pub credited: Tally,
    pub refused: Tally,
    /// The currency's [`Totals::available`], including `credited`.
    available: u64,
}

impl Balances {
    pub fn open_account(&mut self, id: AccountId, currency: Currency) -> Result<(), Reason> {
        let Some(index) = self.accounts.find(id) else {
            self.check_bank(id)?;
            self.accounts.open(id, currency);
            return Ok(());
        };
        match self.accounts.get(index) {
            row if row.status() == AccountStatus::Closed => Err(Reason::AccountClosed),
            row if row.currency() != currency => Err(Reason::CurrencyMismatch),
            _ => Ok(()),
        }
    }

    pub fn change_account(&mut self, change: &StatusChange) -> Result<(), Reason> {
        let StatusChange { account, action, is_by_operator, .. } = *change;
        let index = self.accounts.find(account).ok_or(Reason::AccountNotFound)?;
        let row = self.accounts.get(index);
        if row.is_frozen_by_operator() && !is_by_operator {
            return if action == AccountAction::Freeze {
                Ok(())
            } else {
                Err(Reason::AccountFrozen)
            };
        }
        let status = match action {
            AccountAction::Close if row.available > 0 || row.held > 0 => {
                return Err(Reason::AccountNotEmpty);
            }
            AccountAction::Close => AccountStatus::Closed,
            _ if row.status() == AccountStatus::Closed => return Err(Reason::AccountClosed),
            AccountAction::Freeze => AccountStatus::Frozen,
            AccountAction::Unfreeze => AccountStatus::Open,
        };
        self.accounts.modify(index).set_status(status, is_by_operator);
        Ok(())
    }

    /// Credits all of `items` or none.
    pub fn issue(
        &mut self,
        currency: Currency,
        items: &[(AccountId, Amount)],
    ) -> Result<(), Reason> {
        let rows = self.accounts.find_all(items.iter().map(|&(id, _)| id)).into_iter();
        let indexes: Vec<_> =
            rows.map(|row| self.check_open(row, currency)).collect::<Result<_, _>>()?;
        let sum: u128 = items.iter().map(|&(_, amount)| u128::from(amount)).sum();
        let totals = self.totals.get(&currency).copied().unwrap_or_default();
        if totals.issued + sum > totals.redeemed + u128::from(Amount::MAX) {
            return Err(Reason::SupplyCapExceeded);
        }
        let totals = self.totals.entry(currency).or_default();
        totals.issued += sum;
        for (index, (_, amount)) in indexes.into_iter().zip(items) {
            self.accounts.modify(index).available += amount.get();
            totals.available += amount.get();
        }
        Ok(())
    }

    pub fn redeem(&mut self, change: &SupplyChange) -> Result<(), Reason> {
        let index = self.find_open(change.account, change.currency)?;
        self.debit(index, change.amount)?;
        let totals = self.totals.entry(change.currency).or_default();
        totals.available -= change.amount.get();
        totals.redeemed += u128::from(change.amount);
        Ok(())
    }

    /// Settles a transfer between two accounts of this region, by the rules of `version`.
    pub fn settle(
        &mut self,
        transfer: &Transfer,
        time_ms: u64,
        version: ProtocolVersion,
    ) -> Result<(), Reason> {
        self.check_bank(transfer.debit_account)?;
        let payer = self.find_open(transfer.debit_account, transfer.currency)?;
        // Any later reason describes the payee's account, so a payer without funds must not get it.
        if !self.has_funds(payer, transfer) && version >= ProtocolVersion::V2 {
            return Err(Reason::InsufficientFunds);
        }
        let payee =
            self.check_payee(self.accounts.find(transfer.credit_account), transfer, time_ms)?;
        self.debit(payer, transfer.amount)?;
        self.accounts.modify(payee).available += transfer.amount.get();
        Ok(())
    }

    /// Moves the amount of a transfer to another region from `available` to `held`.
    pub fn hold_transfer(&mut self, transfer: &Transfer) -> Result<(), Reason> {
        self.check_bank(transfer.debit_account)?;
        let payer = self.find_open(transfer.debit_account, transfer.currency)?;
        let amount = transfer.amount.get();
        // Money that returns before its hold is released can be held again, so the supply cap
        // alone does not bound `held`.
        if self.totals.get(&transfer.currency).is_some_and(|sum| sum.held + amount > MAX_SUPPLY) {
            return Err(Reason::SupplyCapExceeded);
        }
        if !self.has_funds(payer, transfer) {
            return Err(Reason::InsufficientFunds);
        }
        self.debit(payer, transfer.amount)?;
        self.accounts.modify(payer).held += amount;
        let totals = self.totals.entry(transfer.currency).or_default();
        totals.available -= amount;
        totals.held += amount;
        Ok(())
    }

    /// Credits `transfers` from another region in order, except each offset for which `get_refusal`
    /// has a reason. Returns all refusals, and the tallies of each currency.
    pub fn credit_all(
        &mut self,
        transfers: &[Transfer],
        time_ms: u64,
        get_refusal: impl Fn(u32) -> Option<Reason>,
    ) -> (Vec<Refusal>, Vec<CreditTallies>) {
        let payees = self.accounts.find_all(transfers.iter().map(|it| it.credit_account));
        let (mut refusals, mut currencies) = (Vec::new(), CurrencyMap::default());
        for ((offset, transfer), payee) in (0..).zip(transfers).zip(payees) {
            let &Transfer { amount, currency, .. } = transfer;
            let tallies = currencies.get_or_insert_with(currency, || {
                let available = self.totals.get(&currency).map_or(0, |totals| totals.available);
                let (credited, refused) = Default::default();
                CreditTallies { currency, credited, refused, available }
            });
            let payee =
                get_refusal(offset).map_or_else(|| self.check_payee(payee, transfer, time_ms), Err);
            match payee {
                // Only a region that ignores its own supply cap can exceed `MAX_SUPPLY`.
                Ok(payee) if tallies.available + amount.get() <= MAX_SUPPLY => {
                    self.accounts.modify(payee).available += amount.get();
                    tallies.available += amount.get();
                    tallies.credited.record(amount);
                }
                _ => {
                    let reason = payee.err().unwrap_or(Reason::SupplyCapExceeded);
                    refusals.push(Refusal { offset, reason });
                    tallies.refused.record(amount);
                }
            }
        }
        let currencies = Vec::from_iter(currencies.drain_entries().map(|(_, tallies)| tallies));
        for tallies in currencies.iter().filter(|tallies| tallies.credited.count > 0) {
            self.totals.entry(tallies.currency).or_default().available = tallies.available;
        }
        (refusals, currencies)
    }

    /// Returns the row of the payer, if it holds the amount of `transfer`.
    pub fn find_payer_with_hold(&self, transfer: &Transfer) -> Option<RowIndex> {
        self.accounts.find(transfer.debit_account).filter(|&index| {
            let row = self.accounts.get(index);
            row.currency() == transfer.currency && row.held >= transfer.amount.get()
        })
    }

    /// Ends a hold, and returns its money to the row `payer` if `is_refund`. It cannot fail: an account
    /// with an open hold cannot be closed, and freezing is ignored.
    pub fn resolve(&mut self, payer: RowIndex, transfer: &Transfer, is_refund: bool) {
        let row = self.accounts.modify(payer);
        let totals = self.totals.entry(transfer.currency).or_default();
        let amount = transfer.amount.get();
        row.held = row.held.checked_sub(amount).expect("held covers every open hold");
        totals.held -= amount;
        if is_refund {
            row.available += amount;
            totals.available += amount;
        }
    }

    /// A rebuild ignores the floor: it repeats an accepted hold without the credits that were lost.
    #[inline]
    fn has_funds(&self, payer: RowIndex, transfer: &Transfer) -> bool {
        let floor = transfer.get_min_available().filter(|_| !self.ignores_restrictions);
        self.accounts.get(payer).available >= transfer.amount.get() + floor.map_or(0, Amount::get)
    }

    fn debit(&mut self, index: RowIndex, amount: Amount) -> Result<(), Reason> {
        let remainder = self.accounts.get(index).available.checked_sub(amount.get());
        self.accounts.modify(index).available = remainder.ok_or(Reason::InsufficientFunds)?;
        Ok(())
    }

    #[inline(always)]
    fn check_payee(
        &self,
        row: Option<RowIndex>,
        transfer: &Transfer,
        time_ms: u64,
    ) -> Result<RowIndex, Reason> {
        self.check_bank(transfer.credit_account)?;
        let index = self.check_open(row, transfer.currency)?;
        if transfer.is_overdue(time_ms) { Err(Reason::DeadlineExpired) } else { Ok(index) }
    }

    #[inline]
    fn check_bank(&self, account: AccountId) -> Result<(), Reason> {
        let banks = &self.suspended_banks;
        let is_active =
            banks.is_empty() || !banks.contains(&account.bank()) || self.ignores_restrictions;
        is_active.then_some(()).ok_or(Reason::BankSuspended)
    }

    fn find_open(&self, id: AccountId, currency: Currency) -> Result<RowIndex, Reason> {
        self.check_open(self.accounts.find(id), currency)
    }

    #[inline(always)]
    fn check_open(&self, row: Option<RowIndex>, currency: Currency) -> Result<RowIndex, Reason> {
        let index = row.ok_or(Reason::AccountNotFound)?;
        let row = self.accounts.get(index);
        if row.attributes() == u16::from(currency) {
            return Ok(index);
        }
        match row.status() {
            AccountStatus::Open => Err(Reason::CurrencyMismatch),
            AccountStatus::Frozen if self.ignores_restrictions && row.currency() == currency => {
                Ok(index)
            }
            AccountStatus::Frozen => Err(Reason::AccountFrozen),
            AccountStatus::Closed => Err(Reason::AccountClosed),
        }
    }
}
