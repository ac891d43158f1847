//! The bank directory: the members, their identifiers in payment messages, and their default
//! settlement accounts.
//!
//! Each region keeps its own complete copy, which only commands in its own chain change. A payment
//! to another region is therefore routed without asking that region, also during an outage.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{AccountId, AccountIdError, BankId, Currency, Genesis, RegionId};

/// The largest number of identifiers, and of settlement accounts, in a directory.
pub const MAX_DIRECTORY_ENTRY_COUNT: usize = 65_536;
const HEAD_OFFICE_BRANCH: &str = "XXX";

/// One region's copy of the directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directory {
    /// The home region of every member. An entry is never changed or removed.
    pub home_regions: BTreeMap<BankId, RegionId>,
    /// The bank that each identifier names.
    pub identifiers: BTreeMap<BankIdentifier, BankId>,
    /// Account numbers in the bank's home region. Ids are unique per region, so a default that
    /// could move to another region would let a resent message settle twice.
    pub settlement_numbers: BTreeMap<(BankId, Currency), u64>,
}

/// A change of the [`Directory`]. Repeating one changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DirectoryChange {
    /// Admits a bank.
    AddBank {
        /// Its number.
        bank: BankId,
        /// The region of its settlement accounts.
        home_region: RegionId,
    },
    /// Maps an identifier, which no other bank may have, to the bank.
    AddIdentifier(BankId, BankIdentifier),
    /// Removes an identifier, which no other bank may have.
    RemoveIdentifier(BankId, BankIdentifier),
    /// Makes the account, which need not exist yet, its bank's default for the currency.
    SetSettlementAccount(AccountId, Currency),
    /// Removes the bank's default for the currency.
    RemoveSettlementAccount(BankId, Currency),
    /// Sets the bank's entry in [`Administration::debit_scopes`](crate::Administration::debit_scopes),
    /// from version 4.
    SetDebitScope(BankId, DebitScope),
}

/// The regions in which a bank's ISO 20022 payments are debited. Ids are unique only per region.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DebitScope {
    /// Its home region.
    Home,
    /// Its home region, once every other region has confirmed that it lacks the payment.
    HomeChecked,
    /// Any region. Only a flagged payment needs that confirmation.
    Any,
}

impl DirectoryChange {
    /// Returns whether the change can alter the accounts of a payment or let it be paid twice.
    pub fn affects_routing(&self) -> bool {
        !matches!(self, Self::AddBank { .. } | Self::SetDebitScope(_, DebitScope::HomeChecked))
    }
}

impl Directory {
    /// Returns the directory with which every region starts.
    pub fn new(genesis: &Genesis) -> Self {
        let regions = genesis.region_ids().zip(genesis.regions());
        let banks =
            regions.flat_map(|(id, region)| region.banks.iter().map(move |&bank| (bank, id)));
        Self {
            home_regions: banks.collect(),
            identifiers: BTreeMap::new(),
            settlement_numbers: BTreeMap::new(),
        }
    }

    /// Returns the home region of `bank`, or `None` if it is not a member.
    pub fn get_home_region(&self, bank: BankId) -> Option<RegionId> {
        self.home_regions.get(&bank).copied()
    }

    /// Returns the number of members, which never decreases.
    pub fn count_banks(&self) -> usize {
        self.home_regions.len()
    }

    /// Iterates over the members with their home regions.
    pub fn list_banks(&self) -> impl Iterator<Item = (BankId, RegionId)> {
        self.home_regions.iter().map(|(&bank, &region)| (bank, region))
    }

    /// Iterates over the identifiers with their banks.
    pub fn list_identifiers(&self) -> impl Iterator<Item = (&BankIdentifier, BankId)> {
        self.identifiers.iter().map(|(identifier, &bank)| (identifier, bank))
    }

    /// Iterates over the default settlement accounts of all banks.
    pub fn list_settlement_accounts(&self) -> impl Iterator<Item = (AccountId, Currency)> {
        self.settlement_numbers.keys().filter_map(|&(bank, currency)| {
            Some((self.get_settlement_account(bank, currency)?, currency))
        })
    }

    /// Returns the bank that has `identifier`. A branch's BIC without an entry of its own belongs
    /// to the bank that has the head office's BIC.
    pub fn find_bank(&self, identifier: &BankIdentifier) -> Option<BankId> {
        let find_head_office = || self.identifiers.get(&identifier.to_head_office()?);
        self.identifiers.get(identifier).or_else(find_head_office).copied()
    }

    /// Returns the default settlement account of `bank` for `currency`.
    pub fn get_settlement_account(&self, bank: BankId, currency: Currency) -> Option<AccountId> {
        let number = *self.settlement_numbers.get(&(bank, currency))?;
        AccountId::new(self.get_home_region(bank)?, bank, number)
    }

    /// Parses the id of a member's account.
    pub fn parse_account_id(
        &self,
        genesis: &Genesis,
        text: &str,
    ) -> Result<AccountId, AccountIdError> {
        genesis.parse_account_id_with(text, |bank| self.home_regions.contains_key(&bank))
    }
}

impl BankId {
    /// Returns whether a member can have this number.
    pub fn is_valid_member(self) -> bool {
        self != Self::TREASURY && self <= Self::MAX
    }
}

/// How a payment message names a bank: a BIC, kept in its 11-character form, or `SYSTEM:MEMBER`
/// for a member of a clearing system, such as `USABA:021000021`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct BankIdentifier(String);

impl BankIdentifier {
    fn to_head_office(&self) -> Option<Self> {
        (!self.0.contains(':')).then(|| Self(format!("{}{HEAD_OFFICE_BRANCH}", &self.0[..8])))
    }
}

impl FromStr for BankIdentifier {
    type Err = MalformedBankIdentifier;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_code = |part: &str| {
            part.bytes().all(|byte| byte.is_ascii_uppercase() || byte.is_ascii_digit())
        };
        let is_member_id = |part: &str| {
            (1..=35).contains(&part.len()) && part.bytes().all(|byte| byte.is_ascii_graphic())
        };
        match text.split_once(':') {
            None if text.len() == 8 && is_code(text) => {
                Ok(Self(format!("{text}{HEAD_OFFICE_BRANCH}")))
            }
            None if text.len() == 11 && is_code(text) => Ok(Self(text.to_owned())),
            Some((system, member))
                if system.len() <= 35 && is_code(system) && is_member_id(member) =>
            {
                Ok(Self(text.to_owned()))
            }
            _ => Err(MalformedBankIdentifier),
        }
    }
}

impl TryFrom<String> for BankIdentifier {
    type Error = MalformedBankIdentifier;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<BankIdentifier> for String {
    fn from(identifier: BankIdentifier) -> Self {
        identifier.0
    }
}

impl fmt::Display for BankIdentifier {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A string that is not a [`BankIdentifier`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "expected a BIC of 8 or 11 upper-case letters and digits, or SYSTEM:MEMBER such as \
     USABA:021000021"
)]
pub struct MalformedBankIdentifier;
