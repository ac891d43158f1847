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

use crate::Ledger;
use crate::accounts::{Accounts, Row};
use crate::books::Books;
use crate::channel::Channel;
use crate::ledger::Chain;
use crate::relations::Relations;

const ROWS_PER_CHUNK: usize = 16_384;
/// Bounds the allocation that a false account count causes. A larger table grows as it loads.
const MAX_RESERVED_ACCOUNTS: u64 = 1 << 25;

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

/// The state after a sealed block, as an iterator over encoded chunks. Another thread can consume
/// it while execution continues.
///
/// # Panics
/// Instead of ending, if the balances do not add up to the totals.
pub struct Snapshot {
    summary: Option<Summary>,
    totals: BTreeMap<Currency, Totals>,
    rows: Box<dyn Iterator<Item = Row> + Send>,
    sums: BalanceSums,
}

impl Iterator for Snapshot {
    type Item = Vec<u8>;

    fn next(&mut self) -> Option<Vec<u8>> {
        if let Some(summary) = self.summary.take() {
            return Some(summary.encode());
        }
        let (mut id, mut height) = (0_u64, 0_u64);
        let rows = self.rows.by_ref().take(ROWS_PER_CHUNK).map(|row| {
            self.sums.add(&row);
            let id_delta = row.id.to_bits().wrapping_sub(id) as i64;
            let height_delta = row.changed_height().wrapping_sub(height) as i64;
            (id, height) = (row.id.to_bits(), row.changed_height());
            let Row { available, held, .. } = row;
            StoredRow { id_delta, height_delta, attributes: row.attributes(), available, held }
        });
        let chunk = AccountChunk(rows.collect());
        if chunk.0.is_empty() {
            assert!(self.sums.matches(&self.totals), "the balances differ from the totals");
            return None;
        }
        Some(chunk.encode())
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
        Snapshot {
            totals: summary.totals.clone(),
            summary: Some(summary),
            rows: Box::new(self.freeze_accounts().into_rows()),
            sums: BalanceSums::default(),
        }
    }

    /// Loads the chunks of a [`Snapshot`].
    pub fn load_snapshot(
        genesis: Arc<Genesis>,
        mut read_chunk: impl FnMut() -> io::Result<Vec<u8>>,
    ) -> io::Result<Self> {
        let Summary { chain, relations, totals, account_count } = Summary::decode(&read_chunk()?)?;
        let mut accounts =
            Accounts::new(chain.sealed_height, account_count.min(MAX_RESERVED_ACCOUNTS) as usize);
        let mut sums = BalanceSums::default();
        while (accounts.row_count() as u64) < account_count {
            let (mut id, mut height) = (0_u64, 0_u64);
            for stored in AccountChunk::decode(&read_chunk()?)?.0 {
                if !Row::are_attributes_valid(stored.attributes) {
                    let message =
                        format!("a snapshot row has invalid attributes {}", stored.attributes);
                    return Err(io::Error::new(io::ErrorKind::InvalidData, message));
                }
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
        if !relations.channels.iter().all(Channel::has_consistent_counters) {
            let message = "the snapshot's counters by bank differ from those of their channel";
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
