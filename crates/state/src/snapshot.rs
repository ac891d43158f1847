//! The snapshot format: one summary chunk, then one chunk for each range of 16,384 rows.
//!
//! A *base* has every row. A *delta* has the rows that changed after its base's height, which each
//! row's own height tells, so execution keeps no list of them. Both have the same ranges, so that
//! threads can load the ranges independently.
//!
//! Writing and loading both add up the real balances of all rows and compare them with the running
//! totals, which are what heads and checkpoints publish.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_types::encoding::{Format, Tag};
use zledger_types::view::ClosureState;
use zledger_types::{
    AccountId, Administration, AuditState, Currency, Genesis, Head, Membership, ProtocolVersion,
    Totals,
};

use crate::Ledger;
use crate::accounts::{Accounts, PAGE_SIZE, Row};
use crate::balances::Balances;
use crate::channel::Channel;
use crate::cross_region::CrossRegionState;
use crate::ledger::Chain;
use crate::pages::FrozenPage;
use crate::parallel::{choose_thread_count, map_in_parallel};

const PAGES_PER_CHUNK: usize = 16;
const ROWS_PER_CHUNK: usize = PAGES_PER_CHUNK * PAGE_SIZE;
/// The number of rows from which [`Snapshot::estimate_changed_count`] extrapolates.
const SAMPLE_ROW_COUNT: usize = 4096;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Summary {
    /// The chunks have the rows that changed after this height. It is 0 in a base.
    base_height: u64,
    chain: Chain,
    cross_region: CrossRegionState,
    totals: BTreeMap<Currency, Totals>,
    account_count: u64,
}

impl Format for Summary {
    const TAG: Tag = Tag::Snapshot;

    fn get_version(&self) -> ProtocolVersion {
        self.cross_region.administration.protocol_version
    }
}

/// Replaces a [`Summary`] once any channel has a [`ClosureState`].
#[derive(Serialize, Deserialize)]
struct ClosureSummary(Summary, Vec<ClosureState>);

impl Format for ClosureSummary {
    const TAG: Tag = Tag::ClosureSnapshot;

    fn get_version(&self) -> ProtocolVersion {
        self.0.get_version()
    }
}

impl Summary {
    fn encode_chunk(self) -> Vec<u8> {
        let closures =
            Vec::from_iter(self.cross_region.channels.iter().map(|it| it.closure.clone()));
        match closures.iter().all(|it| *it == ClosureState::default()) {
            true => self.encode(),
            false => ClosureSummary(self, closures).encode(),
        }
    }

    fn decode_chunk(chunk: &[u8]) -> io::Result<Self> {
        if chunk.first() != Some(&(ClosureSummary::TAG as u8)) {
            return Ok(Self::decode(chunk)?);
        }
        let ClosureSummary(mut summary, closures) = ClosureSummary::decode(chunk)?;
        for (channel, closure) in summary.cross_region.channels.iter_mut().zip(closures) {
            channel.closure = closure;
        }
        Ok(summary)
    }
}

/// Rows of one range, in opening order.
#[derive(Serialize, Deserialize)]
struct AccountChunk(Vec<StoredRow>);

impl Format for AccountChunk {
    const TAG: Tag = Tag::AccountChunk;
}

/// Deltas are from the previous stored row of the chunk, or from zero.
#[derive(Serialize, Deserialize)]
struct StoredRow {
    /// The number of unchanged rows since the previous stored one.
    skipped_count: u16,
    id_delta: i64,
    height_delta: i64,
    attributes_delta: i16,
    available: u64,
    held: u64,
}

impl StoredRow {
    fn new(row: &Row, previous: &Row, skipped_count: u16) -> Self {
        Self {
            skipped_count,
            id_delta: row.id.to_bits().wrapping_sub(previous.id.to_bits()) as i64,
            height_delta: row.changed_height().wrapping_sub(previous.changed_height()) as i64,
            attributes_delta: row.attributes().wrapping_sub(previous.attributes()) as i16,
            available: row.available,
            held: row.held,
        }
    }

    fn to_row(&self, previous: &Row) -> Row {
        let mut row = Row::new(
            AccountId::from_bits(previous.id.to_bits().wrapping_add_signed(self.id_delta)),
            previous.attributes().wrapping_add_signed(self.attributes_delta),
            previous.changed_height().wrapping_add_signed(self.height_delta),
        );
        (row.available, row.held) = (self.available, self.held);
        row
    }
}

/// Returns the chunk of a base that has `rows`.
pub(crate) fn encode_base_chunk(rows: impl Iterator<Item = Row>) -> Vec<u8> {
    const { assert!(ROWS_PER_CHUNK == zledger_types::ACCOUNTS_PER_PAGE) };
    let mut previous = create_zero_row();
    let stored = rows.map(|row| StoredRow::new(&row, &std::mem::replace(&mut previous, row), 0));
    AccountChunk(stored.collect()).encode()
}

fn create_zero_row() -> Row {
    Row::new(AccountId::from_bits(0), 0, 0)
}

/// The state after a signing point. Another thread can encode it while execution continues.
pub struct Snapshot {
    summary: Summary,
    pub(crate) pages: Vec<FrozenPage>,
}

impl Snapshot {
    /// Returns the first chunk of a base: all state other than the accounts.
    pub fn encode_summary(&self) -> Vec<u8> {
        self.summary.clone().encode_chunk()
    }

    /// Returns the state after the block of `head`, without the channels' `open_channel_batches`.
    pub fn describe_state(&self, head: Head) -> AuditState {
        let Summary { chain, cross_region, .. } = &self.summary;
        AuditState {
            head,
            last_header: chain.last_hash,
            headers: chain.headers.clone(),
            checkpoints: cross_region.checkpoint_tree.clone(),
            latest_checkpoint: cross_region.global.latest_checkpoint.as_deref().cloned(),
            uncommitted: cross_region.global.uncommitted.clone(),
            has_global_base: cross_region.global.base.number > 0,
            administration: Administration::clone(&cross_region.administration),
            membership: Membership::clone(&cross_region.membership),
            channels: cross_region.channels.iter().map(Channel::describe_state).collect(),
        }
    }

    /// The number of accounts.
    pub fn account_count(&self) -> u64 {
        self.summary.account_count
    }

    /// Returns about how many accounts changed after `height`, from a sample.
    pub fn estimate_changed_count(&self, height: u64) -> u64 {
        let row_count = self.account_count() as usize;
        let stride = (row_count / SAMPLE_ROW_COUNT) | 1;
        let is_changed = |index: &usize| {
            self.pages[index / PAGE_SIZE].get_row(index % PAGE_SIZE).changed_height() > height
        };
        ((0..row_count).step_by(stride).filter(is_changed).count() * stride) as u64
    }

    /// Returns all chunks of [`Self::into_encoder`].
    pub fn encode_chunks(self, base_height: u64) -> Vec<Vec<u8>> {
        self.into_encoder(base_height).collect()
    }

    /// Iterates over the chunks of a delta from the base at `base_height`, or of a base if that is 0.
    pub fn into_encoder(self, base_height: u64) -> ChunkEncoder {
        let summary = Summary { base_height, ..self.summary };
        ChunkEncoder {
            base_height,
            totals: summary.totals.clone(),
            summary: Some(summary),
            pages: self.pages.into_iter(),
            sums: BalanceSums::default(),
            chunk: AccountChunk(Vec::new()),
            buffer: Vec::new(),
        }
    }
}

/// Releases each page as soon as it is encoded, so that execution need not copy it. It panics before
/// it returns the last chunk if the balances do not add up to the totals.
pub struct ChunkEncoder {
    base_height: u64,
    /// Present until the first chunk.
    summary: Option<Summary>,
    totals: BTreeMap<Currency, Totals>,
    pages: std::vec::IntoIter<FrozenPage>,
    sums: BalanceSums,
    chunk: AccountChunk,
    buffer: Vec<u8>,
}

impl ChunkEncoder {
    fn encode_rows(&mut self) -> Vec<u8> {
        let (mut previous, mut skipped_count) = (create_zero_row(), 0);
        self.chunk.0.clear();
        for page in self.pages.by_ref().take(PAGES_PER_CHUNK).map(FrozenPage::into_rows) {
            self.sums.add_rows(&page);
            for row in page.iter() {
                if row.changed_height() > self.base_height {
                    self.chunk.0.push(StoredRow::new(row, &previous, skipped_count));
                    (previous, skipped_count) = (*row, 0);
                } else {
                    skipped_count += 1;
                }
            }
        }
        self.buffer.clear();
        self.chunk.encode_into(&mut self.buffer);
        self.buffer.clone()
    }
}

impl Iterator for ChunkEncoder {
    type Item = Vec<u8>;

    fn next(&mut self) -> Option<Vec<u8>> {
        let summary = self.summary.take().map(Summary::encode_chunk);
        let chunk = summary.or_else(|| (self.pages.len() > 0).then(|| self.encode_rows()))?;
        assert!(
            self.pages.len() > 0 || self.sums.matches(&self.totals),
            "the balances differ from the totals"
        );
        Some(chunk)
    }
}

impl Ledger {
    /// Captures the state.
    ///
    /// # Panics
    /// If the last block was not a signing point.
    pub fn create_snapshot(&mut self) -> Snapshot {
        assert_eq!(self.chain.signing_point_height, self.height(), "a snapshot follows a seal");
        let summary = Summary {
            base_height: 0,
            chain: self.chain.clone(),
            cross_region: self.cross_region.clone(),
            totals: self.balances.totals.clone(),
            account_count: self.account_count() as u64,
        };
        Snapshot { summary, pages: self.freeze_accounts().pages }
    }

    /// Loads the chunks of a base, and those of a delta from that base.
    pub fn load_snapshot<I: Iterator<Item = io::Result<Vec<u8>>> + Send>(
        genesis: Arc<Genesis>,
        base: I,
        delta: Option<I>,
    ) -> io::Result<Self> {
        let mut layers = Vec::new();
        let mut summary = open_layer(&mut layers, base, 0)?;
        if let Some(delta) = delta {
            summary = open_layer(&mut layers, delta, summary.chain.signing_point_height)?;
        }
        let Summary { chain, cross_region, totals, account_count, .. } = summary;
        let first_indexes = (0..account_count).step_by(ROWS_PER_CHUNK);
        let ranges = first_indexes.map(|first_index| {
            let layers = layers.iter_mut().filter(|layer| first_index < layer.account_count);
            let chunks = layers.map(|layer| read_chunk(&mut layer.chunks));
            let row_count = (account_count - first_index).min(ROWS_PER_CHUNK as u64) as usize;
            (chunks.collect::<io::Result<Vec<_>>>(), row_count)
        });
        let load = |(chunks, row_count): (io::Result<Vec<_>>, _)| load_range(&chunks?, row_count);
        let (mut pages, mut sums) = (Vec::new(), BalanceSums::default());
        for range in map_in_parallel(ranges, choose_thread_count(account_count), load)? {
            pages.extend(range.0);
            sums.add_sums(range.1);
        }
        if !sums.matches(&totals) {
            return Err(create_data_error("the snapshot's balances differ from its totals"));
        }
        if !cross_region.channels.iter().all(Channel::has_consistent_counters) {
            let message = "the snapshot's counters by bank differ from those of their channel";
            return Err(create_data_error(message));
        }
        let accounts = Accounts::from_pages(chain.signing_point_height, pages);
        let suspended_banks = cross_region.administration.suspended_banks.clone();
        let ledger = Self {
            genesis,
            chain,
            balances: Balances { accounts, totals, suspended_banks, ignores_restrictions: false },
            cross_region,
        };
        let checked = ledger.check_invariants(&ledger.create_head());
        checked.map_err(|violation| create_data_error(format!("in the snapshot, {violation}")))?;
        Ok(ledger)
    }
}

/// The account chunks of a base or a delta.
struct Layer<I> {
    chunks: I,
    account_count: u64,
}

/// Reads the summary of `chunks`, and adds the rest to `layers`.
fn open_layer<I: Iterator<Item = io::Result<Vec<u8>>>>(
    layers: &mut Vec<Layer<I>>,
    mut chunks: I,
    expected_base_height: u64,
) -> io::Result<Summary> {
    let summary = Summary::decode_chunk(&read_chunk(&mut chunks)?)?;
    if summary.base_height != expected_base_height {
        let actual = summary.base_height;
        let message =
            format!("the snapshot has base height {actual}, expected {expected_base_height}");
        return Err(create_data_error(message));
    }
    layers.push(Layer { chunks, account_count: summary.account_count });
    Ok(summary)
}

fn read_chunk(chunks: &mut impl Iterator<Item = io::Result<Vec<u8>>>) -> io::Result<Vec<u8>> {
    chunks.next().ok_or(io::ErrorKind::UnexpectedEof)?
}

/// Applies each layer's chunk for a range of `row_count` rows, and returns the range's pages.
fn load_range(chunks: &[Vec<u8>], row_count: usize) -> io::Result<(Vec<Vec<Row>>, BalanceSums)> {
    let mut rows = Vec::with_capacity(row_count);
    for chunk in chunks {
        let (mut previous, mut index) = (create_zero_row(), 0);
        for stored in AccountChunk::decode(chunk)?.0 {
            (previous, index) =
                (stored.to_row(&previous), index + usize::from(stored.skipped_count));
            match index.cmp(&rows.len()) {
                std::cmp::Ordering::Less => rows[index] = previous,
                std::cmp::Ordering::Equal => rows.push(previous),
                std::cmp::Ordering::Greater => {
                    let message = format!("a snapshot chunk lacks its row {}", rows.len());
                    return Err(create_data_error(message));
                }
            }
            index += 1;
        }
    }
    if rows.len() != row_count {
        let message = format!("a snapshot chunk has {} rows, expected {row_count}", rows.len());
        return Err(create_data_error(message));
    }
    let mut sums = BalanceSums::default();
    sums.add_rows(&rows);
    Ok((rows.chunks(PAGE_SIZE).map(<[Row]>::to_vec).collect(), sums))
}

fn create_data_error(message: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message.into())
}

/// The sums of `available` and `held` by the numeric code of the currency.
#[derive(Default)]
struct BalanceSums(BTreeMap<u16, (u128, u128)>);

impl BalanceSums {
    fn add_rows(&mut self, rows: &[Row]) {
        for run in rows.chunk_by(|first, second| first.currency_code() == second.currency_code()) {
            let (available, held) = self.0.entry(run[0].currency_code()).or_default();
            for row in run {
                *available += u128::from(row.available);
                *held += u128::from(row.held);
            }
        }
    }

    fn add_sums(&mut self, other: Self) {
        for (code, (available, held)) in other.0 {
            let sums = self.0.entry(code).or_default();
            *sums = (sums.0 + available, sums.1 + held);
        }
    }

    /// Also returns `false` if a row's code is that of no currency.
    fn matches(&self, totals: &BTreeMap<Currency, Totals>) -> bool {
        let mut codes =
            self.0.keys().copied().chain(totals.keys().map(|&currency| currency.into()));
        codes.all(|code| {
            Currency::try_from(code).is_ok_and(|currency| {
                let expected = totals.get(&currency).copied().unwrap_or_default();
                let actual = self.0.get(&code).copied().unwrap_or_default();
                actual == (expected.available.into(), expected.held.into())
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use zledger_types::encoding::FormatSamples;

    use super::*;

    #[test]
    fn released_variants_are_unchanged() {
        FormatSamples::default()
            .add_local::<Summary>()
            .add_local::<ClosureSummary>()
            .add_local::<AccountChunk>()
            .assert_compatible("state.txt");
    }
}
