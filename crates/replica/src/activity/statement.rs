//! Statements.
//!
//! [Booking times](super::epochs) never decrease, so a period is a range of heights. It is fixed when the statement is
//! opened, and later blocks change none of its pages. The two balances come from the tree and the
//! entries from the blocks, so their agreement at the end checks the index.

use std::io;
use std::ops::ControlFlow;

use zledger_types::service::{
    AccountEntry, Direction, StatementCursor, StatementEntry, StatementPage, StatementQuery,
    StatementSection,
};
use zledger_types::{AccountId, Currency, ProtocolVersion, RegionId, Tally};

use super::entries::{visit_activity, visit_entries};
use super::reader::{MAX_PAGE_DETAILS_BYTES, MAX_PAGE_WEIGHT};
use super::section_scan::{BlockItems, ItemFilter, RunWorkers};
use super::tree::FANOUT;
use super::{ActivityReader, ChannelCounts};

impl ActivityReader<'_> {
    /// Returns the cursor of the first page. `query.from_ms` is at most `query.to_ms`.
    pub fn open_statement(
        &self,
        query: StatementQuery,
        currency: Currency,
    ) -> io::Result<StatementCursor> {
        let epochs = self.list_epoch_starts(self.height)?;
        let read_balance =
            |unix_ms| self.read_balance_before(query.account, epochs.find_packed_time(unix_ms));
        let (previous_height, opening_balance) = query.from_ms.map_or(Ok((0, 0)), read_balance)?;
        let (last_height, closing_balance) = read_balance(query.to_ms.unwrap_or(u64::MAX))?;
        let has_block_tags = self.get_view().administration.protocol_version >= ProtocolVersion::V5;
        Ok(StatementCursor {
            query,
            currency,
            is_closed: last_height < self.height,
            opening_balance,
            closing_balance,
            last_height,
            section: StatementSection::Entries,
            next_height: previous_height + 1,
            consumed_count: 0,
            credits: Tally::default(),
            debits: Tally::default(),
            open_holds: Tally::default(),
            block_tag: self.read_block_tag(last_height)?.filter(|_| has_block_tags),
        })
    }

    fn read_block_tag(&self, height: u64) -> io::Result<Option<u64>> {
        let hash = (height > 0).then(|| self.history.files.read_header_hash(height)).transpose()?;
        Ok(hash.and_then(|hash| hash.0.first_chunk().copied().map(u64::from_be_bytes)))
    }

    /// Returns up to `limit` items after `cursor`, or `None` if the cursor does not describe this
    /// chain. `limit` is positive.
    pub fn read_statement(
        &self,
        cursor: StatementCursor,
        limit: usize,
        run_workers: impl RunWorkers,
    ) -> io::Result<Option<StatementPage>> {
        if cursor.last_height > self.height
            || cursor.block_tag.is_some()
                && cursor.block_tag != self.read_block_tag(cursor.last_height)?
        {
            return Ok(None);
        }
        let page =
            StatementPage { entries: Vec::new(), open_holds: Vec::new(), cursor, revision: 0 };
        let mut builder =
            PageBuilder { page, limit, details_bytes: 0, weight: 0, resolved_counts: None };
        if builder.page.cursor.section == StatementSection::Entries
            && self.read_section(&mut builder, &run_workers)?.is_continue()
        {
            let cursor = &mut builder.page.cursor;
            if cursor.get_balance() != cursor.closing_balance {
                return Ok(None);
            }
            (cursor.section, cursor.next_height, cursor.consumed_count) =
                (StatementSection::OpenHolds, 1, 0);
        }
        if builder.page.cursor.section == StatementSection::OpenHolds {
            builder.resolved_counts = Some(self.skip_resolved_holds(&mut builder.page.cursor)?);
            if self.read_section(&mut builder, &run_workers)?.is_continue() {
                builder.page.cursor.section = StatementSection::End;
            }
        }
        let mut page = builder.page;
        let epochs = self.list_epoch_starts(page.cursor.last_height)?;
        page.revision = page.cursor.query.to_ms.map_or(0, |it| epochs.count_reopenings(it));
        for entry in
            page.entries.iter_mut().map(|entry| &mut entry.entry).chain(&mut page.open_holds)
        {
            entry.time_ms = epochs.get_booking_time_ms(entry.time_ms);
            entry.original_time_ms =
                entry.original_time_ms.map(|original_time_ms| original_time_ms.min(entry.time_ms));
        }
        Ok(Some(page))
    }

    /// Returns the height of the last block before the packed `time_ms`, and the balance after it.
    fn read_balance_before(&self, account: AccountId, time_ms: u64) -> io::Result<(u64, u64)> {
        let (segment, height) = self.find_height_before(time_ms)?;
        let leaf = segment.index / FANOUT;
        let mut balance = self.version.tree.sum_changes(account, leaf)?;
        for heights in self.list_account_segments(account, leaf * FANOUT, 1..=height) {
            for block in self.read_blocks(heights?) {
                visit_entries(&*block?, |entry| {
                    if entry.account == account {
                        balance =
                            balance.wrapping_add_signed(entry.get_balance_change().unwrap_or(0));
                    }
                });
            }
        }
        Ok((height, balance))
    }

    /// Moves `cursor` past the segments whose holds are all resolved at the end of the statement,
    /// and returns the resolved counts at that end.
    fn skip_resolved_holds(&self, cursor: &mut StatementCursor) -> io::Result<ChannelCounts> {
        let (counts, first_height) = self.locate_open_holds(cursor.last_height)?;
        cursor.next_height = cursor.next_height.max(first_height);
        Ok(counts)
    }

    /// Returns the resolved counts after the block `last_height`, and a lower bound of the heights
    /// of the holds that were open then.
    pub(super) fn locate_open_holds(&self, last_height: u64) -> io::Result<(ChannelCounts, u64)> {
        let start = self.find_segment(0, |end| end.height >= last_height)?.start;
        let mut counts = start.resolved_counts;
        for block in self.read_blocks(start.height + 1..=last_height) {
            visit_activity(&*block?, |activity| activity.update_resolved_counts(&mut counts));
        }
        let mut prefixes = counts;
        for (destination, prefix) in (0..).map(RegionId).zip(&mut prefixes) {
            let skipped = self.get_view().find_first_skipped_at(destination, last_height);
            *prefix = skipped.map_or(*prefix, |sequence| sequence.min(*prefix));
        }
        let oldest = self.find_segment(0, |end| {
            end.sent_counts.iter().zip(&prefixes).any(|(sent, resolved)| sent > resolved)
        })?;
        Ok((counts, oldest.start.height + 1))
    }

    /// Breaks if the page ends before the section.
    fn read_section(
        &self,
        builder: &mut PageBuilder,
        run_workers: &impl RunWorkers,
    ) -> io::Result<ControlFlow<()>> {
        let StatementCursor { query, next_height, last_height, .. } = builder.page.cursor;
        let first_index = self.find_segment(0, |end| end.height >= next_height)?.index;
        let mut segments =
            self.list_account_segments(query.account, first_index, next_height..=last_height);
        let (resolved_counts, view) = (builder.resolved_counts, &*self.get_view());
        let filter = ItemFilter { account: query.account, resolved_counts, view, last_height };
        loop {
            // With a `direction`, most items may be unlisted, and short scans would be many.
            let listed_count = if query.direction.is_none() { builder.count_items() } else { 0 };
            let item_count = builder.limit - listed_count;
            let blocks = self.scan_section(&mut segments, filter, item_count, run_workers)?;
            if blocks.is_empty() {
                return Ok(ControlFlow::Continue(()));
            }
            if blocks.into_iter().try_for_each(|block| builder.add_block(block)).is_break() {
                return Ok(ControlFlow::Break(()));
            }
        }
    }
}

struct PageBuilder {
    page: StatementPage,
    limit: usize,
    details_bytes: usize,
    /// The weight of the blocks that had an item, which is the same on every replica.
    weight: usize,
    /// Present in the section of the open holds.
    resolved_counts: Option<ChannelCounts>,
}

impl PageBuilder {
    fn count_items(&self) -> usize {
        self.page.entries.len() + self.page.open_holds.len()
    }

    fn add_block(&mut self, BlockItems { height, weight, items }: BlockItems) -> ControlFlow<()> {
        let cursor = &mut self.page.cursor;
        if cursor.next_height != height {
            (cursor.next_height, cursor.consumed_count) = (height, 0);
        }
        items
            .into_iter()
            .skip(cursor.consumed_count as usize)
            .try_for_each(|item| self.add_item(item))?;
        self.weight += weight;
        ControlFlow::Continue(())
    }

    /// Breaks, and changes nothing, if the item belongs to the next page.
    fn add_item(&mut self, entry: AccountEntry) -> ControlFlow<()> {
        let is_full =
            self.count_items() == self.limit || self.details_bytes >= MAX_PAGE_DETAILS_BYTES;
        let StatementPage { entries, open_holds, cursor, .. } = &mut self.page;
        let (direction, (amount, _)) =
            (entry.kind.get_direction().zip(entry.money)).expect("an item changes the balance");
        let is_listed = cursor.query.direction.is_none_or(|filter| filter == direction);
        if (is_listed && is_full) || self.weight >= MAX_PAGE_WEIGHT {
            return ControlFlow::Break(());
        }
        cursor.consumed_count += 1;
        self.details_bytes += entry.get_details().filter(|_| is_listed).map_or(0, str::len);
        let tally = match (self.resolved_counts, direction) {
            (Some(_), _) => &mut cursor.open_holds,
            (None, Direction::Credit) => &mut cursor.credits,
            (None, Direction::Debit) => &mut cursor.debits,
        };
        // The client may have changed the cursor.
        tally.count = tally.count.wrapping_add(1);
        tally.amount = tally.amount.wrapping_add(amount.into());
        if is_listed && self.resolved_counts.is_some() {
            open_holds.push(entry);
        } else if is_listed {
            let number = cursor.credits.count.wrapping_add(cursor.debits.count);
            entries.push(StatementEntry { number, balance: cursor.get_balance(), entry });
        }
        ControlFlow::Continue(())
    }
}
