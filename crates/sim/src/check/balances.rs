//! The accounting rules, written a second time, over accounts that keep every past version.
//!
//! The supply cap is left out, because the workload's amounts stay far below it.

use std::collections::{BTreeMap, BTreeSet};

use zledger_types::{
    Account, AccountAction, AccountId, AccountStatus, Amount, Currency, ProtocolVersion, Reason,
    StatusChange, SupplyChange, Totals, Transfer,
};

/// One region's accounts. A method that returns a [`Reason`] has changed nothing.
#[derive(Clone, Default)]
pub(super) struct Balances {
    /// The height of the block that is being executed, or else of the last one.
    pub height: u64,
    /// Set while a rebuild repeats an event.
    pub ignores_freezes: bool,
    /// Each account's values, with the height from which they hold.
    versions: BTreeMap<AccountId, Vec<(u64, Account)>>,
    frozen_by_operator: BTreeSet<AccountId>,
    /// Only `issued` and `redeemed` are set.
    supply: BTreeMap<Currency, Totals>,
}

impl Balances {
    /// Returns the account after the block at `height`.
    pub fn get_account(&self, id: AccountId, height: u64) -> Option<Account> {
        let versions = self.versions.get(&id)?;
        let count = versions.partition_point(|&(since_height, _)| since_height <= height);
        versions[..count].last().map(|&(_, account)| account)
    }

    /// Iterates over the current accounts that changed above `height`, in the order of their ids.
    pub fn list_changed_accounts(&self, height: u64) -> impl Iterator<Item = Account> {
        let latest = self.versions.values().filter_map(|versions| versions.last());
        latest.filter(move |(since_height, _)| *since_height > height).map(|&(_, account)| account)
    }

    /// Adds up the current balances.
    pub fn compute_totals(&self) -> BTreeMap<Currency, Totals> {
        let mut totals = self.supply.clone();
        for account in self.list_changed_accounts(0) {
            let sum = totals.entry(account.currency).or_default();
            sum.available += account.available;
            sum.held += account.held;
        }
        totals.retain(|_, sum| *sum != Totals::default());
        totals
    }

    pub fn open_account(&mut self, id: AccountId, currency: Currency) -> Result<(), Reason> {
        match self.get_account(id, self.height) {
            Some(account) if account.status == AccountStatus::Closed => Err(Reason::AccountClosed),
            Some(account) if account.currency != currency => Err(Reason::CurrencyMismatch),
            Some(_) => Ok(()),
            None => {
                let account =
                    Account { id, currency, status: AccountStatus::Open, available: 0, held: 0 };
                self.versions.insert(id, vec![(self.height, account)]);
                Ok(())
            }
        }
    }

    pub fn change_account(&mut self, change: &StatusChange) -> Result<(), Reason> {
        let StatusChange { account: id, action, is_by_operator, .. } = *change;
        let account = self.get_account(id, self.height).ok_or(Reason::AccountNotFound)?;
        let is_freeze = action == AccountAction::Freeze;
        if self.frozen_by_operator.contains(&id) && !is_by_operator {
            return if is_freeze { Ok(()) } else { Err(Reason::AccountFrozen) };
        }
        let status = match (action, account.status) {
            (AccountAction::Close, _) if account.available + account.held > 0 => {
                return Err(Reason::AccountNotEmpty);
            }
            (AccountAction::Close, _) => AccountStatus::Closed,
            (_, AccountStatus::Closed) => return Err(Reason::AccountClosed),
            (AccountAction::Freeze, _) => AccountStatus::Frozen,
            (AccountAction::Unfreeze, _) => AccountStatus::Open,
        };
        self.create_version(id).status = status;
        self.frozen_by_operator.remove(&id);
        self.frozen_by_operator.extend((is_freeze && is_by_operator).then_some(id));
        Ok(())
    }

    pub fn issue(
        &mut self,
        currency: Currency,
        items: &[(AccountId, Amount)],
    ) -> Result<(), Reason> {
        items.iter().try_for_each(|&(id, _)| self.check_usable(id, currency))?;
        for &(id, amount) in items {
            self.create_version(id).available += amount.get();
            self.supply.entry(currency).or_default().issued += u128::from(amount);
        }
        Ok(())
    }

    pub fn redeem(&mut self, change: &SupplyChange) -> Result<(), Reason> {
        self.check_usable(change.account, change.currency)?;
        self.debit(change.account, change.amount)?;
        self.supply.entry(change.currency).or_default().redeemed += u128::from(change.amount);
        Ok(())
    }

    pub fn settle(
        &mut self,
        transfer: &Transfer,
        time_ms: u64,
        version: ProtocolVersion,
    ) -> Result<(), Reason> {
        self.check_usable(transfer.debit_account, transfer.currency)?;
        if version >= ProtocolVersion::V2 {
            self.check_funds(transfer.debit_account, transfer.amount)?;
        }
        self.check_floor(transfer)?;
        self.check_creditable(transfer, time_ms)?;
        self.debit(transfer.debit_account, transfer.amount)?;
        self.credit(transfer, time_ms)
    }

    pub fn hold(&mut self, transfer: &Transfer) -> Result<(), Reason> {
        self.check_usable(transfer.debit_account, transfer.currency)?;
        self.check_floor(transfer)?;
        self.debit(transfer.debit_account, transfer.amount)?;
        self.create_version(transfer.debit_account).held += transfer.amount.get();
        Ok(())
    }

    pub fn credit(&mut self, transfer: &Transfer, time_ms: u64) -> Result<(), Reason> {
        self.check_creditable(transfer, time_ms)?;
        self.create_version(transfer.credit_account).available += transfer.amount.get();
        Ok(())
    }

    pub fn resolve(&mut self, transfer: &Transfer, is_refund: bool) {
        let account = self.create_version(transfer.debit_account);
        account.held -= transfer.amount.get();
        account.available += if is_refund { transfer.amount.get() } else { 0 };
    }

    /// A rebuild ignores floors, as it does freezes.
    fn check_floor(&self, transfer: &Transfer) -> Result<(), Reason> {
        let floor = transfer.get_min_available().filter(|_| !self.ignores_freezes);
        let Some(floor) = floor else { return Ok(()) };
        let sum = Amount::new(transfer.amount.get() + floor.get()).expect("amounts are small");
        self.check_funds(transfer.debit_account, sum)
    }

    fn check_funds(&self, id: AccountId, amount: Amount) -> Result<(), Reason> {
        let payer = self.get_account(id, self.height);
        let has_funds = payer.is_some_and(|payer| payer.available >= amount.get());
        has_funds.then_some(()).ok_or(Reason::InsufficientFunds)
    }

    fn debit(&mut self, id: AccountId, amount: Amount) -> Result<(), Reason> {
        self.check_funds(id, amount)?;
        self.create_version(id).available -= amount.get();
        Ok(())
    }

    fn check_creditable(&self, transfer: &Transfer, time_ms: u64) -> Result<(), Reason> {
        self.check_usable(transfer.credit_account, transfer.currency)?;
        let is_late = transfer.deadline_ms.is_some_and(|deadline_ms| time_ms > deadline_ms);
        if is_late { Err(Reason::DeadlineExpired) } else { Ok(()) }
    }

    fn check_usable(&self, id: AccountId, currency: Currency) -> Result<(), Reason> {
        let account = self.get_account(id, self.height).ok_or(Reason::AccountNotFound)?;
        match account.status {
            AccountStatus::Closed => Err(Reason::AccountClosed),
            AccountStatus::Frozen if !self.ignores_freezes => Err(Reason::AccountFrozen),
            _ if account.currency != currency => Err(Reason::CurrencyMismatch),
            _ => Ok(()),
        }
    }

    /// Returns the account's version at the current height.
    fn create_version(&mut self, id: AccountId) -> &mut Account {
        let versions = self.versions.get_mut(&id).expect("the caller found the account");
        let (since_height, account) = versions[versions.len() - 1];
        if since_height < self.height {
            versions.push((self.height, account));
        }
        let index = versions.len() - 1;
        &mut versions[index].1
    }
}
