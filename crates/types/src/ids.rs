//! Identifiers of regions, banks, accounts, requests and events.

use std::fmt;

use serde::{Deserialize, Serialize};
use uuid::Uuid;

/// The largest number of regions in one ledger.
pub const MAX_REGION_COUNT: usize = 8;
/// The largest number of replicas in one region.
pub const MAX_REPLICA_COUNT: usize = 9;

/// The index of a region in [`Genesis::regions`](crate::Genesis::regions).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RegionId(pub u8);

impl RegionId {
    /// Returns the index into tables that have one row per region.
    pub fn index(self) -> usize {
        self.0.into()
    }
}

impl fmt::Display for RegionId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A member bank. Numbers start at 1 and are unique across regions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BankId(pub u16);

impl BankId {
    /// The owner of the ids of issuances, redemptions and the operator's status changes.
    pub const TREASURY: Self = Self(0);
    /// The highest bank number.
    pub const MAX: Self = Self((1 << BANK_BITS) - 1);
}

impl fmt::Display for BankId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

const NUMBER_BITS: u32 = 47;
const BANK_BITS: u32 = 14;
const REGION_BITS: u32 = 3;

/// An account: its region, bank and number, packed into 64 bits and ordered in that order.
///
/// It is encoded as two variable-length integers, `bank * 8 + region` and the number.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "(u32, u64)", try_from = "(u32, u64)")]
pub struct AccountId(u64);

impl AccountId {
    /// The highest account number, which has 14 digits.
    pub const MAX_NUMBER: u64 = 99_999_999_999_999;

    /// Returns `None` if a part is out of range.
    pub fn new(region: RegionId, bank: BankId, number: u64) -> Option<Self> {
        let is_valid =
            region.index() < MAX_REGION_COUNT && bank <= BankId::MAX && number <= Self::MAX_NUMBER;
        let prefix = u64::from(region.0) << BANK_BITS | u64::from(bank.0);
        is_valid.then_some(Self(prefix << NUMBER_BITS | number))
    }

    /// Unpacks the result of [`Self::to_bits`].
    pub fn from_bits(bits: u64) -> Self {
        Self(bits)
    }

    /// Returns the packed form.
    pub fn to_bits(self) -> u64 {
        self.0
    }

    /// The region that holds the account.
    pub fn region(self) -> RegionId {
        RegionId((self.0 >> (NUMBER_BITS + BANK_BITS)) as u8)
    }

    /// The bank that owns the account.
    pub fn bank(self) -> BankId {
        BankId((self.0 >> NUMBER_BITS) as u16 & BankId::MAX.0)
    }

    /// The number that the bank chose.
    pub fn number(self) -> u64 {
        self.0 & ((1 << NUMBER_BITS) - 1)
    }
}

impl From<AccountId> for (u32, u64) {
    fn from(id: AccountId) -> Self {
        (u32::from(id.bank().0) << REGION_BITS | u32::from(id.region().0), id.number())
    }
}

impl TryFrom<(u32, u64)> for AccountId {
    type Error = &'static str;

    fn try_from((prefix, number): (u32, u64)) -> Result<Self, Self::Error> {
        let region = RegionId((prefix % (1 << REGION_BITS)) as u8);
        u16::try_from(prefix >> REGION_BITS)
            .ok()
            .and_then(|bank| Self::new(region, BankId(bank), number))
            .ok_or("the bank or number of an account id is out of range")
    }
}

impl fmt::Debug for AccountId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}:{}", self.region(), self.bank(), self.number())
    }
}

/// The UUID that a client chose for a transfer, issuance or redemption.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TransferId(pub [u8; 16]);

impl From<Uuid> for TransferId {
    fn from(uuid: Uuid) -> Self {
        Self(uuid.into_bytes())
    }
}

impl From<TransferId> for Uuid {
    fn from(id: TransferId) -> Self {
        Self::from_bytes(id.0)
    }
}

impl fmt::Display for TransferId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Uuid::from(*self).fmt(formatter)
    }
}

impl fmt::Debug for TransferId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// The idempotency key. It has one outcome, forever, in the region that it was sent to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestKey {
    /// The sending bank, or [`BankId::TREASURY`].
    pub bank: BankId,
    /// The id that the sender chose.
    pub id: TransferId,
}

/// The location of an event in a region's chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position {
    /// The height of the block, from 1.
    pub height: u64,
    /// The index of the event in the block, from 0.
    pub index: u32,
}

/// The authenticated sender of an API request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Principal {
    /// Opens, debits and reads its own accounts.
    Bank(BankId),
    /// Issues and redeems money.
    Treasury,
    /// Administers the cluster and cannot move money.
    Operator,
    /// Reads everything and writes nothing.
    Auditor,
    /// Reads what its bank reads, and writes nothing.
    Reader(BankId),
    /// Reads only the status and the metrics.
    Monitor,
}

impl Principal {
    /// Returns the role whose data this one reads: a reader's bank, or else the role itself.
    pub fn get_read_scope(self) -> Self {
        match self {
            Self::Reader(bank) => Self::Bank(bank),
            other => other,
        }
    }

    /// Returns whether the role exists only from protocol version 4.
    pub fn requires_version_4(self) -> bool {
        matches!(self, Self::Reader(_) | Self::Monitor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn account_id_keeps_its_largest_parts() {
        let id = AccountId::new(RegionId(7), BankId::MAX, AccountId::MAX_NUMBER).unwrap();
        assert_eq!(
            (id.region(), id.bank(), id.number()),
            (RegionId(7), BankId::MAX, AccountId::MAX_NUMBER)
        );
        assert_eq!(AccountId::try_from(<(u32, u64)>::from(id)), Ok(id));
    }

    #[test]
    fn account_id_refuses_parts_out_of_range() {
        assert_eq!(AccountId::new(RegionId(8), BankId(1), 1), None);
        assert_eq!(AccountId::new(RegionId(0), BankId(16_384), 1), None);
        assert_eq!(AccountId::new(RegionId(0), BankId(1), AccountId::MAX_NUMBER + 1), None);
        assert!(AccountId::try_from((u32::MAX, 1)).is_err());
    }
}
