//! A bank's feed: the entries of its accounts, numbered from 1 in the order of the chain.

use std::io;

use zledger_types::BankId;
use zledger_types::encoding::Format;
use zledger_types::service::{EntryKind, FeedPage};

use super::ActivityReader;
use super::entries::{Activity, BorrowedEntry, visit_activity};
use super::holds::HoldFinder;
use super::reader::{MAX_PAGE_DETAILS_BYTES, MAX_PAGE_WEIGHT};
use crate::history::ExecutedBlock;

/// Collects a page from entries that may start before it.
struct PageBuilder {
    page: FeedPage,
    after_sequence: u64,
    limit: usize,
    details_bytes: usize,
    /// The sequence number of the last entry that was seen.
    sequence: u64,
}

impl PageBuilder {
    fn add_entry(&mut self, entry: &BorrowedEntry<'_>, block: &ExecutedBlock) {
        self.sequence += 1;
        if self.page.entries.len() == self.limit || self.details_bytes >= MAX_PAGE_DETAILS_BYTES {
            self.page.has_more = true;
        } else if self.sequence > self.after_sequence {
            let entry = entry.to_entry(block);
            self.details_bytes += entry.get_details().map_or(0, str::len);
            self.page.entries.push(entry);
            let compute_hash = || block.record.header.compute_hash();
            self.page.block_hashes.entry(block.height()).or_insert_with(compute_hash);
        }
    }
}

impl ActivityReader<'_> {
    /// Returns up to `limit` entries of `bank` after `after_sequence`, or `None` if its feed is
    /// shorter than that number. `limit` is positive.
    pub fn read_feed(
        &self,
        bank: BankId,
        after_sequence: u64,
        limit: usize,
    ) -> io::Result<Option<FeedPage>> {
        let page = FeedPage::default();
        let mut builder =
            PageBuilder { page, after_sequence, limit, details_bytes: 0, sequence: 0 };
        let (mut holds, mut first_index, mut weight) = (HoldFinder::with_outbox(Some(bank)), 0, 0);
        while !builder.page.has_more {
            let known_count = builder.sequence.max(after_sequence);
            let segment =
                self.find_segment(first_index, |end| end.get_entry_count(bank) > known_count)?;
            if weight >= MAX_PAGE_WEIGHT && segment.end.is_some() {
                builder.page.has_more = true;
                break;
            }
            builder.sequence = segment.start.get_entry_count(bank);
            for block in self.read_blocks(self.get_heights(&segment)) {
                let block = block?;
                weight += block.get_weight();
                self.add_block(&block, bank, &mut holds, &mut builder)?;
            }
            if segment.end.is_none() {
                break;
            }
            first_index = segment.index + 1;
        }
        Ok((builder.sequence >= after_sequence).then_some(builder.page))
    }

    fn add_block(
        &self,
        block: &ExecutedBlock,
        bank: BankId,
        holds: &mut HoldFinder,
        builder: &mut PageBuilder,
    ) -> io::Result<()> {
        let mut result = Ok(());
        visit_activity(block, |activity| match activity {
            Activity::Entry(entry) if entry.account.bank() == bank => {
                builder.add_entry(&entry, block);
            }
            Activity::Release(release) if result.is_ok() && !builder.page.has_more => {
                result = holds.visit_transfers(self, &release, |transfer| {
                    let index = release.position.index;
                    let entry = BorrowedEntry::for_transfer(EntryKind::Release, index, transfer);
                    builder.add_entry(&entry, block);
                });
            }
            Activity::Entry(_) | Activity::Release(_) => {}
        });
        result
    }
}
