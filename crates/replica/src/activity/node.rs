//! The files of one level of the tree, in which a node is a sorted list of postings.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_storage::{ArrayFile, Disk, RecordFile};
use zledger_types::encoding::{Format, Tag};
use zledger_types::{AccountId, Hash};

use super::NAME_PREFIX;

/// A page then takes about 2 KB.
const PAGE_RUN_COUNT: usize = 256;

/// What one account did within one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Posting {
    pub account: AccountId,
    /// Has a bit for each child of the node in which the balance changes.
    pub children: u32,
    /// The wrapping sum of the changes.
    pub change: i64,
}

impl Posting {
    /// Adds what the same account did in other children.
    pub fn add_posting(&mut self, other: Self) {
        self.children |= other.children;
        self.change = self.change.wrapping_add(other.change);
    }
}

/// Postings of consecutive accounts that are otherwise equal, as a bulk issuance leaves them.
#[derive(Serialize, Deserialize)]
struct Run {
    /// The distance of the first account from the last of the previous run, or from 0.
    gap: u64,
    /// The number of accounts after the first.
    extra_count: u32,
    /// The index of the only child, which takes one byte, or 32 plus the bits of the children.
    children: u64,
    change: i64,
}

#[derive(Default, Serialize, Deserialize)]
struct Page(Vec<Run>);

impl Format for Page {
    const TAG: Tag = Tag::PostingPage;
}

/// A [`Page`] without balance changes. Each run has its gap, then its children shifted left by one
/// bit, and then its `extra_count` if that bit is set.
#[derive(Serialize, Deserialize)]
struct KeyPage(Vec<u64>);

impl Format for KeyPage {
    const TAG: Tag = Tag::KeyPage;
}

/// The use of a tree, which determines the names and the format of its files.
#[derive(Clone, Copy)]
pub(crate) enum TreeKind {
    Balances,
    /// The accounts of its postings are search keys, and every change is 0.
    Search,
}

impl TreeKind {
    /// Returns the start of the name of each file, which the level's number follows.
    pub fn get_name_prefix(self) -> String {
        match self {
            Self::Balances => format!("{NAME_PREFIX}-level-"),
            Self::Search => format!("{NAME_PREFIX}-search-"),
        }
    }

    fn encode_page(self, page: &Page) -> Vec<u8> {
        let Self::Search = self else { return page.encode() };
        let mut numbers = Vec::with_capacity(2 * page.0.len());
        for run in &page.0 {
            numbers.extend([run.gap, run.children << 1 | u64::from(run.extra_count > 0)]);
            numbers.extend(Some(u64::from(run.extra_count)).filter(|&count| count > 0));
        }
        KeyPage(numbers).encode()
    }

    fn decode_page(self, bytes: &[u8]) -> io::Result<Page> {
        let Self::Search = self else { return Ok(Page::decode(bytes)?) };
        let mut numbers = KeyPage::decode(bytes)?.0.into_iter();
        let read_run = || {
            let (gap, packed) = (numbers.next()?, numbers.next()?);
            let extra_count = if packed & 1 == 1 { numbers.next()? as u32 } else { 0 };
            Some(Run { gap, extra_count, children: packed >> 1, change: 0 })
        };
        Ok(Page(std::iter::from_fn(read_run).collect()))
    }
}

impl Run {
    fn pack_children(children: u32) -> u64 {
        match children.is_power_of_two() {
            true => children.trailing_zeros().into(),
            false => u64::from(u32::BITS) + u64::from(children),
        }
    }

    fn to_posting(&self, account_bits: u64) -> Posting {
        let bits = self.children.checked_sub(u32::BITS.into());
        let children = bits.map_or_else(|| 1 << self.children, |bits| bits as u32);
        Posting { account: AccountId::from_bits(account_bits), children, change: self.change }
    }
}

impl Page {
    /// Returns each run with the packed ids of its first and last accounts.
    fn into_runs(self) -> impl Iterator<Item = (u64, u64, Run)> {
        self.0.into_iter().scan(0_u64, |last, run| {
            let first = last.wrapping_add(run.gap);
            *last = first.wrapping_add(run.extra_count.into());
            Some((first, *last, run))
        })
    }

    fn into_postings(self) -> impl Iterator<Item = Posting> {
        self.into_runs()
            .flat_map(|(first, last, run)| (first..=last).map(move |bits| run.to_posting(bits)))
    }
}

/// The first `node_count` nodes of one level. Clones share the files.
#[derive(Clone)]
pub(super) struct Level {
    pub kind: TreeKind,
    pages: RecordFile,
    /// The last account of each page.
    last_accounts: ArrayFile<8>,
    /// The number of pages up to the end of each node.
    node_ends: ArrayFile<8>,
    pub node_count: u64,
}

impl Level {
    /// Opens the files and truncates them to `node_count` nodes, or creates them if that is 0.
    pub fn open(
        disk: &Arc<dyn Disk>,
        kind: TreeKind,
        level: usize,
        node_count: u64,
        owner: u64,
    ) -> io::Result<Self> {
        let name = format!("{}{level}", kind.get_name_prefix());
        let node_ends = ArrayFile::open(disk.clone(), &format!("{name}.nodes"), node_count, owner)?;
        let page_count = read_first_page_index(&node_ends, node_count)?;
        Ok(Self {
            kind,
            pages: RecordFile::open(disk.clone(), &name, page_count, owner)?,
            last_accounts: ArrayFile::open(
                disk.clone(),
                &format!("{name}.keys"),
                page_count,
                owner,
            )?,
            node_ends,
            node_count,
        })
    }

    /// Removes the files of `first_level` and above.
    pub fn remove_from(disk: &dyn Disk, kind: TreeKind, first_level: usize) -> io::Result<()> {
        let prefix = kind.get_name_prefix();
        let parse_level = |name: &str| name.strip_prefix(&prefix)?.split('.').next()?.parse().ok();
        let names = disk.list()?.into_iter();
        names
            .filter(|name| parse_level(name).is_some_and(|level: usize| level >= first_level))
            .try_for_each(|name| disk.remove(&name))
    }

    pub fn sync(&self) -> io::Result<()> {
        self.pages.sync()?;
        self.last_accounts.sync()?;
        self.node_ends.sync()
    }

    /// Returns a hash of the end of each file, as of `node_count` nodes.
    pub fn hash_tails(&self, node_count: u64) -> io::Result<[Hash; 3]> {
        let page_count = read_first_page_index(&self.node_ends, node_count)?;
        Ok([
            self.pages.hash_tail(0..page_count)?,
            self.last_accounts.hash_tail(page_count)?,
            self.node_ends.hash_tail(node_count)?,
        ])
    }

    pub fn get_page_count(&self) -> u64 {
        self.last_accounts.len().max(self.node_ends.len())
    }

    /// Verifies the item `index` of each file that has one, and returns the size of the page.
    pub fn verify_items(&self, index: u64) -> io::Result<u64> {
        if index < self.node_ends.len() {
            self.node_ends.read(index)?;
        }
        if index >= self.last_accounts.len() {
            return Ok(0);
        }
        let (key, bytes) = (self.last_accounts.read(index)?, self.pages.read(index)?);
        let last_run = self.kind.decode_page(&bytes)?.into_runs().last();
        if last_run.map(|(_, last, _)| last) != Some(u64::from_le_bytes(key)) {
            let message = format!(
                "page {index} of a {}* file has another's key",
                self.kind.get_name_prefix()
            );
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(bytes.len() as u64)
    }

    pub fn find_posting(&self, node: u64, account: AccountId) -> io::Result<Option<Posting>> {
        Ok(self.find_postings(node, &[account])?.pop())
    }

    /// Returns the postings that `node` has of the sorted `accounts`, and reads no page twice.
    pub fn find_postings(&self, node: u64, accounts: &[AccountId]) -> io::Result<Vec<Posting>> {
        let (mut pages, mut postings) = (self.read_page_range(node)?, Vec::new());
        let mut pending = accounts.iter().map(|account| account.to_bits()).peekable();
        while let Some(&bits) = pending.peek() {
            pages.start = super::reader::find_first(pages.clone(), |index| {
                Ok(u64::from_le_bytes(self.last_accounts.read(index)?) >= bits)
            })?;
            let Some(index) = pages.next() else { break };
            for (first, last, run) in self.read_page(index)?.into_runs() {
                while let Some(bits) = pending.next_if(|&bits| bits <= last) {
                    postings.extend((bits >= first).then(|| run.to_posting(bits)));
                }
            }
        }
        Ok(postings)
    }

    /// Iterates over the postings of `node`, with one page in memory.
    pub fn read_postings(&self, node: u64) -> io::Result<Postings> {
        let level = self.clone();
        Ok(Box::new(self.read_page_range(node)?.flat_map(move |index| {
            let (page, error) = match level.read_page(index) {
                Ok(page) => (page, None),
                Err(error) => (Page::default(), Some(Err(error))),
            };
            page.into_postings().map(Ok).chain(error)
        })))
    }

    fn read_page_range(&self, node: u64) -> io::Result<Range<u64>> {
        let read_start = |node| read_first_page_index(&self.node_ends, node);
        Ok(read_start(node)?..read_start(node + 1)?)
    }

    fn read_page(&self, index: u64) -> io::Result<Page> {
        self.kind.decode_page(&self.pages.read(index)?)
    }
}

pub(super) type Postings = Box<dyn Iterator<Item = io::Result<Posting>> + Send>;

fn read_first_page_index(node_ends: &ArrayFile<8>, node: u64) -> io::Result<u64> {
    node.checked_sub(1).map_or(Ok(0), |node| node_ends.read(node).map(u64::from_le_bytes))
}

/// Appends the next node of a level. If it is dropped unfinished, the level must be reopened.
pub(super) struct NodeWriter {
    level: Level,
    /// The sum so far of the postings of the latest account.
    pending: Option<Posting>,
    page: Page,
    /// The last account in `page`, or 0.
    last_bits: u64,
    /// The size of the pages that were written, which the caller may reset.
    pub byte_count: u64,
}

impl NodeWriter {
    pub fn new(level: Level) -> Self {
        Self { level, pending: None, page: Page::default(), last_bits: 0, byte_count: 0 }
    }

    /// Adds postings in the order of their accounts. Those of one account are combined.
    pub fn add_posting(&mut self, posting: Posting) -> io::Result<()> {
        if let Some(pending) = self.pending.as_mut().filter(|it| it.account == posting.account) {
            pending.add_posting(posting);
            return Ok(());
        }
        self.pending.replace(posting).map_or(Ok(()), |complete| self.append_posting(complete))
    }

    /// Completes the node. The caller then raises the level's `node_count`.
    pub fn finish(&mut self) -> io::Result<()> {
        self.pending.take().map_or(Ok(()), |complete| self.append_posting(complete))?;
        if !self.page.0.is_empty() {
            self.write_page()?;
        }
        self.level.node_ends.append(&self.level.pages.len().to_le_bytes())
    }

    fn append_posting(&mut self, posting: Posting) -> io::Result<()> {
        let (bits, children) = (posting.account.to_bits(), Run::pack_children(posting.children));
        let change = posting.change;
        match self.page.0.last_mut() {
            Some(run)
                if (bits - self.last_bits, children, change) == (1, run.children, run.change) =>
            {
                run.extra_count += 1;
            }
            _ => {
                if self.page.0.len() == PAGE_RUN_COUNT {
                    self.write_page()?;
                }
                let gap = bits - self.last_bits;
                self.page.0.push(Run { gap, extra_count: 0, children, change });
            }
        }
        self.last_bits = bits;
        Ok(())
    }

    fn write_page(&mut self) -> io::Result<()> {
        let bytes = self.level.kind.encode_page(&self.page);
        self.page.0.clear();
        self.byte_count += bytes.len() as u64;
        self.level.pages.append(&bytes)?;
        self.level.last_accounts.append(&std::mem::take(&mut self.last_bits).to_le_bytes())
    }
}
