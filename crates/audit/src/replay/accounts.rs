//! The rules for accounts and money.

use std::collections::BTreeMap;

use hashbrown::HashMap;
use serde::{Deserialize, Serialize};
use zledger_types::{
    ACCOUNTS_PER_PAGE, AccountAction, AccountId, AccountPage, AccountState, Administration, Amount,
    Currency, DetailedStatus as Status, MAX_REGION_COUNT, ProtocolVersion, Reason, StatusChange,
    SupplyChange, Totals, Transfer,
};

use crate::rules::require;

/// The most money of one currency that all regions together can have issued.
const MAX_SUPPLY: u128 = MAX_REGION_COUNT as u128 * Amount::MAX.get() as u128;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Account {
    available: u64,
    held: u64,
    currency: Currency,
    status: Status,
}

/// A region's accounts. Balances are unsigned and every debit is checked, so none is negative.
/// A method that returns a [`Reason`] has moved no money.
#[derive(Default, Serialize, Deserialize)]
pub struct Accounts {
    /// Saved separately, in chunks.
    #[serde(skip)]
    table: HashMap<AccountId, Account>,
    /// The keys of `table`, in opening order.
    #[serde(skip)]
    ids: Vec<AccountId>,
    pub totals: BTreeMap<Currency, Totals>,
    /// Whether an account was written since the last signing point.
    pub is_changed: bool,
    /// Set while a rebuild repeats an event, despite any freeze, suspension or floor.
    #[serde(skip)]
    pub ignores_restrictions: bool,
}

impl Accounts {
    /// Iterates over all accounts.
    pub fn list_pages(&self) -> impl Iterator<Item = AccountPage> {
        let describe = |&id: &AccountId| {
            let Account { available, held, currency, status } = self.table[&id];
            AccountState { id, currency, status, available, held }
        };
        self.ids
            .chunks(ACCOUNTS_PER_PAGE)
            .map(move |ids| AccountPage(ids.iter().map(describe).collect()))
    }

    /// Appends the accounts of `page`, without changing the totals. A repeated id is left out.
    pub fn add_page(&mut self, page: AccountPage) {
        for AccountState { id, currency, status, available, held } in page.0 {
            self.add_account(id, Account { available, held, currency, status });
        }
    }

    /// Iterates over all accounts, in opening order.
    pub fn list_accounts(&self) -> impl ExactSizeIterator<Item = (AccountId, Account)> {
        self.ids.iter().map(|id| (*id, self.table[id]))
    }

    /// Like [`Self::add_page`], for one account.
    pub fn add_account(&mut self, id: AccountId, account: Account) {
        if self.table.try_insert(id, account).is_ok() {
            self.ids.push(id);
        }
    }

    /// Frees the accounts, and returns their number.
    pub fn remove_all(&mut self) -> u64 {
        self.table = HashMap::new();
        std::mem::take(&mut self.ids).len() as u64
    }

    /// Returns whether the accounts with held money are those of `sums`, with those amounts.
    pub fn has_held_amounts(&self, sums: &HashMap<(AccountId, Currency), u128>) -> bool {
        let mut holders = self.table.iter().filter(|(_, account)| account.held > 0);
        holders.clone().count() == sums.len()
            && holders.all(|(&id, account)| {
                sums.get(&(id, account.currency)) == Some(&account.held.into())
            })
    }

    pub fn open_account(
        &mut self,
        id: AccountId,
        currency: Currency,
        rules: &Administration,
    ) -> Result<(), Reason> {
        self.check_bank(id, rules)
            .or_else(|reason| require(self.table.contains_key(&id), reason))?;
        let account = self.table.entry(id).or_insert_with(|| {
            self.is_changed = true;
            self.ids.push(id);
            Account { available: 0, held: 0, currency, status: Status::Open }
        });
        require(account.status != Status::Closed, Reason::AccountClosed)?;
        require(account.currency == currency, Reason::CurrencyMismatch)
    }

    pub fn change_status(&mut self, change: &StatusChange) -> Result<(), Reason> {
        use AccountAction::{Close, Freeze, Unfreeze};

        let account = self.table.get_mut(&change.account).ok_or(Reason::AccountNotFound)?;
        account.status = match (account.status, change.action, change.is_by_operator) {
            (Status::FrozenByOperator, Freeze, false) => return Ok(()),
            (Status::FrozenByOperator, _, false) => return Err(Reason::AccountFrozen),
            (Status::Closed, Freeze | Unfreeze, _) => return Err(Reason::AccountClosed),
            (_, Close, _) if (account.available, account.held) == (0, 0) => Status::Closed,
            (_, Close, _) => return Err(Reason::AccountNotEmpty),
            (_, Freeze, true) => Status::FrozenByOperator,
            (_, Freeze, false) => Status::FrozenByBank,
            (_, Unfreeze, _) => Status::Open,
        };
        self.is_changed = true;
        Ok(())
    }

    pub fn issue_money(
        &mut self,
        currency: Currency,
        items: &[(AccountId, Amount)],
    ) -> Result<(), Reason> {
        items.iter().try_for_each(|&(id, _)| self.check_open(id, currency))?;
        let sum: u128 = items.iter().map(|&(_, amount)| u128::from(amount)).sum();
        let Totals { issued, redeemed, .. } = self.get_totals(currency);
        require(issued + sum <= redeemed + u128::from(Amount::MAX), Reason::SupplyCapExceeded)?;
        self.totals.entry(currency).or_default().issued += sum;
        items.iter().for_each(|&(id, amount)| self.add_available(id, amount));
        Ok(())
    }

    pub fn redeem_money(&mut self, change: &SupplyChange) -> Result<(), Reason> {
        self.check_open(change.account, change.currency)?;
        self.subtract_available(change.account, change.amount)?;
        self.totals.entry(change.currency).or_default().redeemed += u128::from(change.amount);
        Ok(())
    }

    pub fn settle_transfer(
        &mut self,
        transfer: &Transfer,
        time_ms: u64,
        rules: &Administration,
    ) -> Result<(), Reason> {
        self.check_bank(transfer.debit_account, rules)?;
        self.check_open(transfer.debit_account, transfer.currency)?;
        let has_funds = self.table[&transfer.debit_account].available >= transfer.amount.get();
        require(
            has_funds || rules.protocol_version < ProtocolVersion::V2,
            Reason::InsufficientFunds,
        )?;
        self.check_floor(transfer)?;
        self.check_payee(transfer, time_ms, rules)?;
        self.subtract_available(transfer.debit_account, transfer.amount)?;
        self.add_available(transfer.credit_account, transfer.amount);
        Ok(())
    }

    pub fn hold_transfer(
        &mut self,
        transfer: &Transfer,
        rules: &Administration,
    ) -> Result<(), Reason> {
        self.check_bank(transfer.debit_account, rules)?;
        self.check_open(transfer.debit_account, transfer.currency)?;
        check_supply(self.get_totals(transfer.currency).held, transfer.amount)?;
        self.check_floor(transfer)?;
        self.subtract_available(transfer.debit_account, transfer.amount)?;
        let (account, totals) = self.modify_account(transfer.debit_account);
        account.held += transfer.amount.get();
        totals.held += transfer.amount.get();
        Ok(())
    }

    pub fn credit_transfer(
        &mut self,
        transfer: &Transfer,
        time_ms: u64,
        rules: &Administration,
    ) -> Result<(), Reason> {
        self.check_payee(transfer, time_ms, rules)?;
        check_supply(self.get_totals(transfer.currency).available, transfer.amount)?;
        self.add_available(transfer.credit_account, transfer.amount);
        Ok(())
    }

    /// `transfer` must be an open hold.
    pub fn end_hold(&mut self, transfer: &Transfer, is_refund: bool) {
        let (account, totals) = self.modify_account(transfer.debit_account);
        account.held -= transfer.amount.get();
        totals.held -= transfer.amount.get();
        if is_refund {
            self.add_available(transfer.debit_account, transfer.amount);
        }
    }

    /// Returns whether the totals, which every head repeats, are the sums of the accounts.
    pub fn has_correct_totals(&self) -> bool {
        let mut sums = BTreeMap::<_, (u128, u128)>::new();
        for account in self.table.values() {
            let (available, held) = sums.entry(account.currency).or_default();
            *available += u128::from(account.available);
            *held += u128::from(account.held);
        }
        sums.keys().chain(self.totals.keys()).all(|&currency| {
            let Totals { available, held, .. } = self.get_totals(currency);
            sums.get(&currency).copied().unwrap_or_default() == (available.into(), held.into())
        })
    }

    fn get_totals(&self, currency: Currency) -> Totals {
        self.totals.get(&currency).copied().unwrap_or_default()
    }

    fn check_open(&self, id: AccountId, currency: Currency) -> Result<(), Reason> {
        let account = self.table.get(&id).ok_or(Reason::AccountNotFound)?;
        match account.status {
            Status::FrozenByBank | Status::FrozenByOperator if !self.ignores_restrictions => {
                Err(Reason::AccountFrozen)
            }
            Status::Closed => Err(Reason::AccountClosed),
            _ => require(account.currency == currency, Reason::CurrencyMismatch),
        }
    }

    fn check_floor(&self, transfer: &Transfer) -> Result<(), Reason> {
        let Some(floor) = transfer.get_min_available() else { return Ok(()) };
        let available = self.table[&transfer.debit_account].available;
        let keeps_floor = available.saturating_sub(transfer.amount.get()) >= floor.get();
        require(keeps_floor || self.ignores_restrictions, Reason::InsufficientFunds)
    }

    pub fn check_payee(
        &self,
        transfer: &Transfer,
        time_ms: u64,
        rules: &Administration,
    ) -> Result<(), Reason> {
        self.check_bank(transfer.credit_account, rules)?;
        self.check_open(transfer.credit_account, transfer.currency)?;
        require(
            transfer.deadline_ms.is_none_or(|deadline_ms| time_ms <= deadline_ms),
            Reason::DeadlineExpired,
        )
    }

    /// Saturates in a history that exceeds every cap, whose heads then do not balance.
    fn add_available(&mut self, id: AccountId, amount: Amount) {
        let (account, totals) = self.modify_account(id);
        account.available = account.available.saturating_add(amount.get());
        totals.available = totals.available.saturating_add(amount.get());
    }

    fn subtract_available(&mut self, id: AccountId, amount: Amount) -> Result<(), Reason> {
        require(self.table[&id].available >= amount.get(), Reason::InsufficientFunds)?;
        let (account, totals) = self.modify_account(id);
        account.available -= amount.get();
        totals.available = totals.available.saturating_sub(amount.get());
        Ok(())
    }

    fn modify_account(&mut self, id: AccountId) -> (&mut Account, &mut Totals) {
        self.is_changed = true;
        let account = self.table.get_mut(&id).expect("the caller found the account");
        let totals = self.totals.entry(account.currency).or_default();
        (account, totals)
    }

    fn check_bank(&self, account: AccountId, rules: &Administration) -> Result<(), Reason> {
        let is_suspended = rules.suspended_banks.contains(&account.bank());
        require(!is_suspended || self.ignores_restrictions, Reason::BankSuspended)
    }
}

fn check_supply(total: u64, amount: Amount) -> Result<(), Reason> {
    require(u128::from(total) + u128::from(amount) <= MAX_SUPPLY, Reason::SupplyCapExceeded)
}
