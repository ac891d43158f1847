//! The account table: copy-on-write pages in opening order, and a hash index over them.

use std::convert::Infallible;
use std::sync::Arc;

use zledger_types::{Account, AccountId, AccountStatus, BankId, Currency};

use crate::digest::{DigestSum, Message};
use crate::index::{AccountIndex, RowIndex, prefetch_word};
use crate::pages::{FrozenPage, Page};
use crate::parallel::{choose_thread_count, map_in_parallel};

/// A page is 32 KiB: few enough to freeze in under a millisecond, and quick to copy.
pub(crate) const PAGE_SIZE: usize = 1024;
/// A scan keeps a copy of at most this many changed rows instead of their page.
const MAX_COMPACTED_ROWS: usize = PAGE_SIZE / 3;
/// The rows that a drain changed have left the CPU cache by the next signing point.
const SIGNING_POINT_PREFETCH_COUNT: usize = 256;

const BANK_COUNT: usize = BankId::MAX.0 as usize + 1;

const CURRENCY_BITS: u32 = 10;
const ATTRIBUTE_BITS: u32 = CURRENCY_BITS + 2;
const ATTRIBUTE_MASK: u64 = (1 << ATTRIBUTE_BITS) - 1;
const CURRENCY_MASK: u64 = (1 << CURRENCY_BITS) - 1;
/// The stored status that follows the three of [`AccountStatus`].
const FROZEN_BY_OPERATOR: u16 = 3;

/// The stored form of an account, which is half a cache line.
#[derive(Clone, Copy, Debug)]
#[repr(align(32))]
pub(crate) struct Row {
    pub id: AccountId,
    pub available: u64,
    pub held: u64,
    /// From the lowest bit: the currency, the status, and the height of the last change.
    packed: u64,
}

impl Row {
    pub fn new(id: AccountId, attributes: u16, changed_height: u64) -> Self {
        let packed = changed_height << ATTRIBUTE_BITS | u64::from(attributes) & ATTRIBUTE_MASK;
        Self { id, available: 0, held: 0, packed }
    }

    /// The currency and status. The attributes of an open account equal its currency's code.
    pub fn attributes(&self) -> u16 {
        (self.packed & ATTRIBUTE_MASK) as u16
    }

    pub fn changed_height(&self) -> u64 {
        self.packed >> ATTRIBUTE_BITS
    }

    pub fn currency_code(&self) -> u16 {
        (self.packed & CURRENCY_MASK) as u16
    }

    pub fn currency(&self) -> Currency {
        Currency::try_from(self.currency_code()).expect("stored from a currency")
    }

    pub fn status(&self) -> AccountStatus {
        match self.attributes() >> CURRENCY_BITS {
            0 => AccountStatus::Open,
            1 | FROZEN_BY_OPERATOR => AccountStatus::Frozen,
            _ => AccountStatus::Closed,
        }
    }

    pub fn is_frozen_by_operator(&self) -> bool {
        self.attributes() >> CURRENCY_BITS == FROZEN_BY_OPERATOR
    }

    pub fn set_status(&mut self, status: AccountStatus, is_by_operator: bool) {
        let code = match status {
            AccountStatus::Frozen if is_by_operator => FROZEN_BY_OPERATOR,
            _ => status as u16,
        };
        let others = self.packed & (!ATTRIBUTE_MASK | CURRENCY_MASK);
        self.packed = others | u64::from(code) << CURRENCY_BITS;
    }

    /// Replicas compare sums of its digest, so it is part of the protocol.
    fn to_message(self) -> Message {
        [self.id.to_bits(), self.available, self.held, self.attributes().into()]
    }

    pub fn to_account(self) -> Account {
        let Self { id, available, held, .. } = self;
        Account { id, currency: self.currency(), status: self.status(), available, held }
    }
}

/// All accounts of a region. Accounts are never removed.
#[derive(Clone)]
pub(crate) struct Accounts {
    pages: Vec<Page>,
    index: AccountIndex,
    row_count: usize,
    /// The number of rows of each bank, indexed by its number.
    bank_row_counts: Vec<u64>,
    /// The height of the block in execution, with which changed rows are stamped.
    height: u64,
    signing_point_height: u64,
    /// The rows whose stamp is above `signing_point_height`.
    changed: Vec<RowIndex>,
    /// The wrapping sum of the digests of all rows at the last signing point.
    digest: u128,
    /// The part of `digest` that belongs to the `changed` rows.
    outdated_digests: DigestSum,
}

impl Accounts {
    /// Returns the table with the rows of `pages`, all but the last of which are full.
    pub fn from_pages(signing_point_height: u64, pages: Vec<Vec<Row>>) -> Self {
        let row_count = pages.iter().map(Vec::len).sum();
        let thread_count = choose_thread_count(row_count as u64);
        let parts = pages.chunks(pages.len().div_ceil(thread_count).max(1));
        let Ok(parts) = map_in_parallel(parts, thread_count, summarize_pages);
        let (mut bank_row_counts, mut digest) = (vec![0; BANK_COUNT], 0_u128);
        for (part_counts, part_digest) in parts {
            bank_row_counts.iter_mut().zip(part_counts).for_each(|(sum, count)| *sum += count);
            digest = digest.wrapping_add(part_digest);
        }
        let get_id = |position: usize| pages[position / PAGE_SIZE][position % PAGE_SIZE].id;
        Self {
            bank_row_counts,
            digest,
            outdated_digests: DigestSum::default(),
            index: AccountIndex::build(row_count, get_id),
            pages: pages.into_iter().map(Page::Owned).collect(),
            row_count,
            height: signing_point_height,
            signing_point_height,
            changed: Vec::new(),
        }
    }

    pub fn row_count(&self) -> usize {
        self.row_count
    }

    pub fn begin_block(&mut self, height: u64) {
        self.height = height;
    }

    pub fn find(&self, id: AccountId) -> Option<RowIndex> {
        self.index.find(self.index.hash_id(id), |index| self.get(index).id == id)
    }

    /// Loads the slots and then the rows of `ids` into the CPU cache, and returns a row with
    /// each id's fingerprint. The misses of each pass overlap, whereas one lookup takes two in series.
    pub fn prefetch(&self, ids: impl Iterator<Item = AccountId>) -> Vec<Option<RowIndex>> {
        let rows = self.index.find_candidates(ids);
        rows.iter().flatten().for_each(|&index| prefetch_word(&self.get(index).available));
        rows
    }

    /// Returns the row of each of `ids`, and leaves it in the CPU cache.
    pub fn find_all(&self, ids: impl Iterator<Item = AccountId> + Clone) -> Vec<Option<RowIndex>> {
        let mut rows = self.prefetch(ids.clone());
        for (row, id) in rows.iter_mut().zip(ids) {
            // Two ids rarely have the same fingerprint.
            if row.is_some_and(|index| self.get(index).id != id) {
                *row = self.find(id);
            }
        }
        rows
    }

    #[inline]
    pub fn get(&self, index: RowIndex) -> &Row {
        let position = index.0 as usize;
        self.pages[position / PAGE_SIZE].get_row(position % PAGE_SIZE)
    }

    /// Returns the row for writing, and records that it changed.
    #[inline(always)]
    pub fn modify(&mut self, index: RowIndex) -> &mut Row {
        let position = index.0 as usize;
        let row = self.pages[position / PAGE_SIZE].modify_row(position % PAGE_SIZE);
        // With skewed traffic, a branch on `is_first_change` would often be mispredicted.
        let is_first_change = row.changed_height() <= self.signing_point_height;
        self.changed.push(index);
        self.changed.truncate(self.changed.len() - usize::from(!is_first_change));
        self.outdated_digests.add_message_if(is_first_change, row.to_message());
        row.packed = self.height << ATTRIBUTE_BITS | row.packed & ATTRIBUTE_MASK;
        row
    }

    /// Adds an open, empty account. `id` must be new.
    pub fn open(&mut self, id: AccountId, currency: Currency) {
        let row = Row::new(id, currency.into(), self.height);
        let index = RowIndex(self.row_count.try_into().expect("fewer than 2^32 accounts"));
        if self.row_count.is_multiple_of(PAGE_SIZE) {
            self.pages.push(Page::Owned(Vec::with_capacity(PAGE_SIZE)));
        }
        self.pages[self.row_count / PAGE_SIZE].make_owned().push(row);
        self.row_count += 1;
        self.bank_row_counts[usize::from(id.bank().0)] += 1;
        self.index.insert(self.index.hash_id(id), index);
        self.changed.push(index);
    }

    /// Returns the accounts that changed since the previous signing point.
    pub fn add_signing_point(&mut self) -> Vec<Account> {
        self.signing_point_height = self.height;
        let changed = std::mem::take(&mut self.changed);
        let (mut accounts, mut digests) = (Vec::with_capacity(changed.len()), DigestSum::default());
        for indexes in changed.chunks(SIGNING_POINT_PREFETCH_COUNT) {
            indexes.iter().for_each(|&index| prefetch_word(&self.get(index).available));
            for row in indexes.iter().map(|&index| self.get(index)) {
                digests.add_message(row.to_message());
                accounts.push(row.to_account());
            }
        }
        let difference = digests.take_sum().wrapping_sub(self.outdated_digests.take_sum());
        self.digest = self.digest.wrapping_add(difference);
        accounts
    }

    /// Shares every page. Later writes do not change the result.
    pub fn freeze(&mut self) -> FrozenAccounts {
        FrozenAccounts { pages: self.pages.iter_mut().map(Page::share).collect() }
    }
}

/// Returns the number of rows of each bank, and the sum of the rows' digests.
fn summarize_pages(pages: &[Vec<Row>]) -> Result<(Vec<u64>, u128), Infallible> {
    let (mut bank_row_counts, mut digests) = (vec![0; BANK_COUNT], DigestSum::default());
    for row in pages.iter().flatten() {
        bank_row_counts[usize::from(row.id.bank().0)] += 1;
        digests.add_message(row.to_message());
    }
    Ok((bank_row_counts, digests.take_sum()))
}

impl crate::Ledger {
    /// Returns a digest of every account's id, balances, currency and status, as of the last
    /// signing point.
    pub fn get_accounts_digest(&self) -> u128 {
        self.balances.accounts.digest
    }

    /// Returns the number of `bank`'s accounts, closed ones included.
    pub fn get_bank_account_count(&self, bank: BankId) -> u64 {
        self.balances.accounts.bank_row_counts[usize::from(bank.0)]
    }

    /// Iterates over the banks that have accounts, with the number of those.
    pub fn list_account_counts(&self) -> impl Iterator<Item = (BankId, u64)> {
        let counts = self.balances.accounts.bank_row_counts.iter().copied();
        (0..).map(BankId).zip(counts).filter(|&(_, count)| count > 0)
    }
}

/// All accounts at one height, which another thread can read while execution continues.
#[derive(Debug)]
pub struct FrozenAccounts {
    pub(crate) pages: Vec<FrozenPage>,
}

impl FrozenAccounts {
    /// Iterates, in opening order, over the accounts that changed after `height`.
    ///
    /// The first step copies those rows out of every page that has few of them, and releases the
    /// page. A slow reader would otherwise make execution copy the whole table.
    pub fn into_changed_since(self, height: u64) -> impl Iterator<Item = Account> + Send {
        let is_changed = move |row: &Row| row.changed_height() > height;
        let compact_page = move |page: Arc<Vec<Row>>| {
            let changed_count = page.iter().filter(|row| is_changed(row)).count();
            if changed_count > MAX_COMPACTED_ROWS {
                return page;
            }
            let mut rows = Vec::with_capacity(changed_count);
            rows.extend(page.iter().copied().filter(is_changed));
            Arc::new(rows)
        };
        std::iter::once(self.pages)
            .flat_map(move |pages| {
                Vec::from_iter(pages.into_iter().map(FrozenPage::into_rows).map(compact_page))
            })
            .flat_map(|page| (0..page.len()).map(move |index| page[index]))
            .filter(is_changed)
            .map(Row::to_account)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batch_lookup_skips_a_row_with_the_same_fingerprint() {
        let mut accounts = Accounts::from_pages(0, Vec::new());
        let [first, second, unknown] = [1, 2, 3].map(AccountId::from_bits);
        accounts.open(first, "EUR".parse().unwrap());
        for id in [second, unknown] {
            accounts.index.insert(accounts.index.hash_id(id), RowIndex(0));
        }
        accounts.open(second, "EUR".parse().unwrap());
        let rows = accounts.find_all([first, second, unknown].into_iter());
        assert_eq!(rows, [Some(RowIndex(0)), Some(RowIndex(1)), None]);
    }

    #[test]
    fn scan_releases_pages_with_few_changes_at_its_first_step() {
        let mut accounts = Accounts::from_pages(0, Vec::new());
        accounts.begin_block(1);
        let currency = "EUR".parse().unwrap();
        (0..3 * PAGE_SIZE as u64).for_each(|id| accounts.open(AccountId::from_bits(id), currency));
        accounts.begin_block(2);
        let changed = [5].into_iter().chain(1024..2048).chain([2100]);
        changed.clone().for_each(|index| _ = accounts.modify(RowIndex(index)));
        let frozen = accounts.freeze();
        let pages = Vec::from_iter(frozen.pages.iter().cloned().map(FrozenPage::into_rows));
        let mut scan =
            frozen.into_changed_since(1).map(|account| account.id.to_bits() as u32).peekable();
        scan.peek();
        // The table and this test hold each page.
        assert_eq!(Vec::from_iter(pages.iter().map(Arc::strong_count)), [2, 3, 2]);
        assert!(scan.eq(changed));
    }
}
