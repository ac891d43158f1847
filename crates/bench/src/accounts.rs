//! Maps compact account handles to banks, numbers and currencies.
//!
//! Every region has the same layout, computed from the index alone, so 54 million accounts need no
//! table. Indexes run through the ordinary accounts (one contiguous range per currency), the hot
//! accounts, the closed accounts and the accounts that are never opened. Banks take turns, which
//! gives each bank consecutive account numbers, unless the scenario scatters them.

use std::fmt;
use std::ops::Range;

use anyhow::Result;

use crate::scenario::{Scenario, get_currency_decimals};

const INDEX_BITS: u32 = 29;
/// Closed accounts per currency and region; there are as many unknown ones.
const INVALID_ACCOUNTS_PER_CURRENCY: u32 = 16;
/// The default opening balance in minor units: 4 million debits of the default mean amount.
const AMPLE_BALANCE: u64 = 20_000_000_000;
/// Default opening balances shrink to keep a region's issuance at half of the ledger's supply cap.
const MAX_DEFAULT_SUPPLY: u64 = 500_000_000_000_000_000;
/// Sparse account numbers start at the lowest one of 14 digits, and span this many bits.
const SPARSE_NUMBER_BITS: u32 = 46;
const MIN_SPARSE_NUMBER: u64 = 10_000_000_000_000;

/// A region index and an account index in 32 bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Account(u32);

impl Account {
    pub fn new(region: usize, index: u32) -> Self {
        debug_assert!(region < 8 && index < 1 << INDEX_BITS);
        Self((region as u32) << INDEX_BITS | index)
    }

    pub fn get_region(self) -> usize {
        (self.0 >> INDEX_BITS) as usize
    }

    pub fn get_index(self) -> u32 {
        self.0 & ((1 << INDEX_BITS) - 1)
    }
}

/// What set-up does with an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AccountKind {
    /// Opened and funded.
    Ordinary,
    /// Opened and funded; a correspondent account.
    Hot,
    /// Opened, then closed.
    Closed,
    /// Never opened.
    Unknown,
}

/// One of the scenario's currencies.
#[derive(Clone, Debug)]
pub struct CurrencyInfo {
    pub code: String,
    pub decimals: u32,
    /// In minor units.
    pub opening_balance: u64,
}

/// The accounts of a run.
#[derive(Clone, Debug)]
pub struct AccountLayout {
    pub region_names: Vec<String>,
    /// Bank numbers by region; every region has the same count.
    pub banks: Vec<Vec<u16>>,
    pub currencies: Vec<CurrencyInfo>,
    /// Whether every transfer has details.
    pub has_payment_details: bool,
    first_number: u64,
    has_sparse_numbers: bool,
    ordinary_count: u32,
    funded_count: u32,
}

impl AccountLayout {
    /// Lays out the accounts of `scenario`; each bank's numbers start at `first_number`.
    pub fn new(scenario: &Scenario, banks: Vec<Vec<u16>>, first_number: u64) -> Result<Self> {
        let describe_currency = |code: &String| {
            let decimals = get_currency_decimals(code)?;
            let opening_balance = match scenario.load.opening_balance {
                Some(money) => money.to_minor_units(decimals),
                None => AMPLE_BALANCE.min(MAX_DEFAULT_SUPPLY / u64::from(scenario.account_count)),
            };
            Ok(CurrencyInfo { code: code.clone(), decimals, opening_balance })
        };
        let hot_count = scenario.list_loads()?.iter().map(|load| load.hot_account_count).max();
        Ok(Self {
            region_names: scenario.regions.clone(),
            banks,
            currencies: scenario.currencies.iter().map(describe_currency).collect::<Result<_>>()?,
            has_payment_details: scenario.payment_details,
            first_number,
            has_sparse_numbers: scenario.sparse_account_numbers,
            ordinary_count: scenario.account_count - hot_count.unwrap_or(0),
            funded_count: scenario.account_count,
        })
    }

    pub fn get_region_count(&self) -> usize {
        self.region_names.len()
    }

    pub fn get_bank_count(&self) -> usize {
        self.banks[0].len()
    }

    /// Returns the indexes of the ordinary and hot accounts.
    pub fn get_funded_range(&self) -> Range<u32> {
        0..self.funded_count
    }

    pub fn get_ordinary_range(&self, currency: usize) -> Range<u32> {
        let length = self.ordinary_count / self.get_currency_count();
        let start = currency as u32 * length;
        let is_last = currency + 1 == self.currencies.len();
        start..if is_last { self.ordinary_count } else { start + length }
    }

    pub fn get_hot_range(&self) -> Range<u32> {
        self.ordinary_count..self.funded_count
    }

    pub fn get_closed_range(&self) -> Range<u32> {
        let count = INVALID_ACCOUNTS_PER_CURRENCY * self.get_currency_count();
        self.funded_count..self.funded_count + count
    }

    /// Returns the index of a closed or unknown account in `currency`, selected by `random`.
    pub fn select_invalid_index(&self, currency: usize, random: u32) -> u32 {
        let slot = random % (2 * INVALID_ACCOUNTS_PER_CURRENCY);
        self.funded_count + slot * self.get_currency_count() + currency as u32
    }

    pub fn get_kind(&self, account: Account) -> AccountKind {
        match account.get_index() {
            index if index < self.ordinary_count => AccountKind::Ordinary,
            index if index < self.funded_count => AccountKind::Hot,
            index if index < self.get_closed_range().end => AccountKind::Closed,
            _ => AccountKind::Unknown,
        }
    }

    /// Returns an index into [`Self::currencies`].
    pub fn get_currency(&self, account: Account) -> usize {
        let (index, count) = (account.get_index(), self.get_currency_count());
        let currency = match self.get_kind(account) {
            AccountKind::Ordinary => (index / (self.ordinary_count / count)).min(count - 1),
            AccountKind::Hot => (index - self.ordinary_count) % count,
            AccountKind::Closed | AccountKind::Unknown => (index - self.funded_count) % count,
        };
        currency as usize
    }

    /// Returns the opening balance of a funded account.
    pub fn get_opening_balance(&self, account: Account) -> u64 {
        self.currencies[self.get_currency(account)].opening_balance
    }

    /// Returns how many funded accounts of one region have `currency`.
    pub fn count_funded_accounts(&self, currency: usize) -> u64 {
        let hot_count = self.get_hot_range().skip(currency).step_by(self.currencies.len()).len();
        (self.get_ordinary_range(currency).len() + hot_count) as u64
    }

    /// Returns the index of the owner among its region's banks.
    pub fn get_bank_index(&self, account: Account) -> usize {
        account.get_index() as usize % self.get_bank_count()
    }

    pub fn get_bank(&self, account: Account) -> u16 {
        self.banks[account.get_region()][self.get_bank_index(account)]
    }

    pub fn get_number(&self, account: Account) -> u64 {
        let number =
            self.first_number + u64::from(account.get_index()) / self.get_bank_count() as u64;
        if self.has_sparse_numbers {
            scatter_number(number, self.get_bank(account))
        } else {
            number
        }
    }

    /// Formats `account` as `REGION:BANK:NUMBER`.
    pub fn format_account(&self, account: Account) -> impl fmt::Display {
        let region = &self.region_names[account.get_region()];
        let (bank, number) = (self.get_bank(account), self.get_number(account));
        fmt::from_fn(move |formatter| write!(formatter, "{region}:{bank}:{number}"))
    }

    fn get_currency_count(&self) -> u32 {
        self.currencies.len() as u32
    }
}

/// Maps the numbers of one bank to 14 digits, by a pseudo-random bijection of their low bits.
fn scatter_number(mut number: u64, bank: u16) -> u64 {
    for _ in 0..3 {
        number = number.wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add(bank.into());
        number %= 1 << SPARSE_NUMBER_BITS;
        number ^= number >> (SPARSE_NUMBER_BITS / 2);
    }
    MIN_SPARSE_NUMBER + number
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    /// Returns a scenario of 2 regions, each with 1,000 accounts that open with 10.00.
    pub fn build_scenario(load_keys: &str) -> (Scenario, AccountLayout) {
        let header = r#"
            regions = ["sg", "fra"]
            replica_count = 1
            bank_count = 3
            account_count = 1000
            currencies = ["SGD", "EUR", "USD"]
            [load]
            opening_balance = 10
        "#;
        let scenario =
            Scenario::parse(&format!("{header}{}", load_keys.replace("; ", "\n"))).unwrap();
        let layout = AccountLayout::new(&scenario, vec![vec![1, 2, 3], vec![4, 5, 6]], 1).unwrap();
        (scenario, layout)
    }

    #[test]
    fn funded_counts_match_the_currency_of_each_account() {
        let (_, layout) = build_scenario("hot_account_count = 2");
        for currency in 0..3 {
            let accounts = layout.get_funded_range().map(|index| Account::new(1, index));
            let count =
                accounts.filter(|&account| layout.get_currency(account) == currency).count();
            assert_eq!(layout.count_funded_accounts(currency), count as u64);
        }
    }

    #[test]
    fn sparse_numbers_have_14_digits_and_irregular_gaps() {
        let (scenario, layout) = build_scenario("");
        let scenario = Scenario { sparse_account_numbers: true, ..scenario };
        let layout = AccountLayout::new(&scenario, layout.banks, 1).unwrap();
        let mut numbers: Vec<_> =
            (0..1000).map(|index| layout.get_number(Account::new(1, index))).collect();
        numbers.sort_unstable();
        assert!(numbers.iter().all(|number| number.to_string().len() == 14));
        let gaps: std::collections::BTreeSet<_> =
            numbers.windows(2).map(|it| it[1] - it[0]).collect();
        assert!(gaps.len() == 999 && !gaps.contains(&0));
    }

    #[test]
    fn banks_have_consecutive_numbers() {
        let (_, layout) = build_scenario("");
        let ids = [0, 1, 3].map(|index| layout.format_account(Account::new(1, index)).to_string());
        assert_eq!(ids, ["fra:4:1", "fra:5:1", "fra:4:2"]);
    }
}
