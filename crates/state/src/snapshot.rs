//! The snapshot format: one summary chunk, then chunks of delta-coded accounts.
//!
//! Writing and loading both add up the real balances and compare them with the running totals,
//! which are what heads and checkpoints publish.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_types::encoding::{Format, Tag};
use zledger_types::{AccountId, Currency, Genesis, Totals};

use crate::accounts::{Accounts, Row};
use crate::books::Books;
use crate::ledger::Chain;
use crate::relations::Relations;
use crate::{FrozenAccounts, Ledger};

const ROWS_PER_CHUNK: usize = 16_384;

#[derive(Debug, Serialize, Deserialize)]
struct Summary {
    chain: Chain,
    relations: Relations,
    totals: BTreeMap<Currency, Totals>,
    account_count: u64,
}

impl Format for Summary {
    const TAG: Tag = Tag::Snapshot;
}

/// Accounts in opening order.
#[derive(Serialize, Deserialize)]
struct AccountChunk(Vec<StoredRow>);

impl Format for AccountChunk {
    const TAG: Tag = Tag::AccountChunk;
}

/// Deltas are from the previous row of the chunk, or from zero.
#[derive(Serialize, Deserialize)]
struct StoredRow {
    id_delta: i64,
    height_delta: i64,
    attributes: u16,
    available: u64,
    held: u64,
}

/// The state after a sealed block, which another thread can write while execution continues.
#[derive(Debug)]
pub struct Snapshot {
    summary: Summary,
    accounts: FrozenAccounts,
}

impl Snapshot {
    /// Passes each chunk to `write_chunk`.
    ///
    /// # Panics
    /// If the balances do not add up to the totals.
    pub fn write(self, mut write_chunk: impl FnMut(&[u8]) -> io::Result<()>) -> io::Result<()> {
        write_chunk(&self.summary.encode())?;
        let (mut sums, mut rows) = (BalanceSums::default(), self.accounts.into_rows().peekable());
        while rows.peek().is_some() {
            let (mut id, mut height) = (0_u64, 0_u64);
            let chunk = rows.by_ref().take(ROWS_PER_CHUNK).map(|row| {
                sums.add(&row);
                let id_delta = row.id.to_bits().wrapping_sub(id) as i64;
                let height_delta = row.changed_height().wrapping_sub(height) as i64;
                (id, height) = (row.id.to_bits(), row.changed_height());
                let Row { available, held, .. } = row;
                StoredRow { id_delta, height_delta, attributes: row.attributes(), available, held }
            });
            write_chunk(&AccountChunk(chunk.collect()).encode())?;
        }
        assert!(sums.matches(&self.summary.totals), "the balances differ from the totals");
        Ok(())
    }
}

impl Ledger {
    /// Captures the state.
    ///
    /// # Panics
    /// If the last block was not sealed.
    pub fn create_snapshot(&mut self) -> Snapshot {
        assert_eq!(self.chain.sealed_height, self.height(), "a snapshot follows a seal");
        let summary = Summary {
            chain: self.chain.clone(),
            relations: self.relations.clone(),
            totals: self.books.totals.clone(),
            account_count: self.account_count() as u64,
        };
        Snapshot { summary, accounts: self.freeze_accounts() }
    }

    /// Loads the chunks that [`Snapshot::write`] produced.
    pub fn load_snapshot(
        genesis: Arc<Genesis>,
        mut read_chunk: impl FnMut() -> io::Result<Vec<u8>>,
    ) -> io::Result<Self> {
        let Summary { chain, relations, totals, account_count } = Summary::decode(&read_chunk()?)?;
        let mut accounts = Accounts::new(chain.sealed_height, account_count as usize);
        let mut sums = BalanceSums::default();
        while (accounts.row_count() as u64) < account_count {
            let (mut id, mut height) = (0_u64, 0_u64);
            for stored in AccountChunk::decode(&read_chunk()?)?.0 {
                id = id.wrapping_add_signed(stored.id_delta);
                height = height.wrapping_add_signed(stored.height_delta);
                let mut row = Row::new(AccountId::from_bits(id), stored.attributes, height);
                (row.available, row.held) = (stored.available, stored.held);
                sums.add(&row);
                accounts.insert(row);
            }
        }
        if !sums.matches(&totals) {
            let message = "the snapshot's balances differ from its totals";
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(Self { genesis, chain, books: Books { accounts, totals }, relations })
    }
}

/// The sums of `available` and `held` by currency.
#[derive(Default)]
struct BalanceSums(BTreeMap<Currency, (u128, u128)>);

impl BalanceSums {
    fn add(&mut self, row: &Row) {
        let (available, held) = self.0.entry(row.currency()).or_default();
        *available += u128::from(row.available);
        *held += u128::from(row.held);
    }

    fn matches(&self, totals: &BTreeMap<Currency, Totals>) -> bool {
        self.0.keys().chain(totals.keys()).all(|currency| {
            let expected = totals.get(currency).copied().unwrap_or_default();
            let actual = self.0.get(currency).copied().unwrap_or_default();
            actual == (expected.available.into(), expected.held.into())
        })
    }
}
