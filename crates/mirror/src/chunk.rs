//! The compact encoding of sorted accounts, which is the same on the wire and on disk.
//!
//! An account is a flag byte followed by the fields that the flags do not imply, as postcard
//! values: the distance from the previous id, the currency, `available` and `held`.

use std::io;

use bytes::{Buf, Bytes};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zledger_types::{Account, AccountId, AccountStatus};

/// A [`Chunk`] of this many accounts encodes to less than 1 MiB, whatever their values.
pub const MAX_CHUNK_ACCOUNTS: usize = 32_768;
/// The largest number of accounts in a [`Page`].
const MAX_PAGE_ACCOUNTS: usize = 512;

const IS_FROZEN: u8 = 1;
const IS_CLOSED: u8 = 1 << 1;
const HAS_ID_DISTANCE: u8 = 1 << 2;
const HAS_CURRENCY: u8 = 1 << 3;
const HAS_AVAILABLE: u8 = 1 << 4;
const HAS_HELD: u8 = 1 << 5;

/// Accounts in increasing order of id: the unit of transfer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chunk {
    pub pages: Vec<Page>,
}

impl Chunk {
    /// Encodes `accounts`, given in any order. Of several with one id, the first is kept.
    pub fn encode(mut accounts: Vec<Account>) -> Self {
        accounts.sort_by_key(|account| account.id);
        accounts.dedup_by_key(|account| account.id);
        Self::encode_sorted(&accounts)
    }

    /// Encodes `accounts`, whose ids must increase.
    pub fn encode_sorted(accounts: &[Account]) -> Self {
        Self { pages: accounts.chunks(MAX_PAGE_ACCOUNTS).map(Page::encode).collect() }
    }

    pub fn decode(&self) -> impl Iterator<Item = io::Result<Account>> {
        self.pages.iter().flat_map(|page| PageDecoder::new(page.data.clone()))
    }

    pub fn get_account_count(&self) -> usize {
        self.pages.iter().map(|page| usize::from(page.account_count)).sum()
    }

    pub fn get_byte_count(&self) -> usize {
        self.pages.iter().map(|page| size_of::<Page>() + page.data.len()).sum()
    }
}

/// Accounts that decode without any other page: the unit of disk reads and checksums.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    pub first_id: AccountId,
    pub last_id: AccountId,
    pub account_count: u16,
    pub data: Bytes,
}

impl Page {
    fn encode(accounts: &[Account]) -> Self {
        let mut data = Vec::with_capacity(accounts.len() * 8);
        let mut previous = None;
        for account in accounts {
            encode_account(account, previous, &mut data);
            previous = Some(account);
        }
        Self {
            first_id: accounts[0].id,
            last_id: accounts[accounts.len() - 1].id,
            account_count: accounts.len() as u16,
            data: data.into_boxed_slice().into(),
        }
    }
}

fn encode_account(account: &Account, previous: Option<&Account>, data: &mut Vec<u8>) {
    fn put_field(is_present: bool, flag: u8, value: impl Serialize, data: &mut Vec<u8>) -> u8 {
        if !is_present {
            return 0;
        }
        postcard::to_extend(&value, data).expect("a scalar always encodes");
        flag
    }
    let id_distance = account.id.to_bits() - previous.map_or(0, |previous| previous.id.to_bits());
    let has_currency = previous.is_none_or(|previous| previous.currency != account.currency);
    let has_available = previous.is_none_or(|previous| previous.available != account.available);
    let flags_offset = data.len();
    data.push(match account.status {
        AccountStatus::Open => 0,
        AccountStatus::Frozen => IS_FROZEN,
        AccountStatus::Closed => IS_CLOSED,
    });
    let field_flags = put_field(id_distance != 1, HAS_ID_DISTANCE, id_distance, data)
        | put_field(has_currency, HAS_CURRENCY, account.currency, data)
        | put_field(has_available, HAS_AVAILABLE, account.available, data)
        | put_field(account.held != 0, HAS_HELD, account.held, data);
    data[flags_offset] |= field_flags;
}

/// Iterates over the accounts in [`Page::data`].
#[derive(Default)]
pub struct PageDecoder {
    data: Bytes,
    previous: Option<Account>,
}

impl PageDecoder {
    pub fn new(data: Bytes) -> Self {
        Self { data, previous: None }
    }

    fn decode_account(&mut self, flags: u8) -> Option<Account> {
        let previous = self.previous;
        let id_distance = self.take_field(flags & HAS_ID_DISTANCE, Some(1_u64))?;
        let id = id_distance.checked_add(previous.map_or(0, |previous| previous.id.to_bits()))?;
        self.previous = Some(Account {
            id: AccountId::from_bits(id),
            currency: self.take_field(flags & HAS_CURRENCY, previous.map(|p| p.currency))?,
            status: match flags & (IS_FROZEN | IS_CLOSED) {
                0 => AccountStatus::Open,
                IS_FROZEN => AccountStatus::Frozen,
                _ => AccountStatus::Closed,
            },
            available: self.take_field(flags & HAS_AVAILABLE, previous.map(|p| p.available))?,
            held: self.take_field(flags & HAS_HELD, Some(0))?,
        });
        self.previous
    }

    /// Decodes the next field if `flag` is set, and otherwise returns `implied`.
    fn take_field<T: DeserializeOwned>(&mut self, flag: u8, implied: Option<T>) -> Option<T> {
        if flag == 0 {
            return implied;
        }
        let (value, rest) = postcard::take_from_bytes(&self.data).ok()?;
        self.data.advance(self.data.len() - rest.len());
        Some(value)
    }
}

impl Iterator for PageDecoder {
    type Item = io::Result<Account>;

    fn next(&mut self) -> Option<Self::Item> {
        let flags = self.data.try_get_u8().ok()?;
        Some(self.decode_account(flags).ok_or_else(|| {
            self.data.clear();
            io::Error::new(io::ErrorKind::InvalidData, "a mirror page has a malformed account")
        }))
    }
}
