//! Statements.
//!
//! Block times never decrease, so a period is a range of heights. It is fixed when the statement is
//! opened, and later blocks change none of its pages. The two balances come from the tree and the
//! entries from the blocks, so their agreement at the end checks the index.

use std::io;
use std::ops::ControlFlow;

use zledger_types::{
    AccountId, Amount, Currency, Direction, EntryKind, RegionId, StatementCursor, StatementEntry,
    StatementPage, StatementQuery, StatementSection, Tally,
};

use super::entries::{BorrowedEntry, visit_activity, visit_entries};
use super::reader::MAX_PAGE_WEIGHT;
use super::tree::FANOUT;
use super::{ActivityReader, ChannelCounts};
use crate::history::ExecutedBlock;

impl ActivityReader<'_> {
    /// Returns the cursor of the first page. `query.from_ms` is at most `query.to_ms`.
    pub fn open_statement(
        &self,
        query: StatementQuery,
        currency: Currency,
    ) -> io::Result<StatementCursor> {
        let read_balance = |time_ms| self.read_balance_before(query.account, time_ms);
        let (previous_height, opening_balance) = query.from_ms.map_or(Ok((0, 0)), read_balance)?;
        let (last_height, closing_balance) = read_balance(query.to_ms.unwrap_or(u64::MAX))?;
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
        })
    }

    /// Returns up to `limit` items after `cursor`, or `None` if the cursor does not describe this
    /// chain. `limit` is positive.
    pub fn read_statement(
        &self,
        cursor: StatementCursor,
        limit: usize,
    ) -> io::Result<Option<StatementPage>> {
        if cursor.last_height > self.height {
            return Ok(None);
        }
        let page = StatementPage { entries: Vec::new(), open_holds: Vec::new(), cursor };
        let mut builder = PageBuilder { page, limit, weight: 0, resolved_counts: None };
        if builder.page.cursor.section == StatementSection::Entries
            && self.read_section(&mut builder)?.is_continue()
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
            if self.read_section(&mut builder)?.is_continue() {
                builder.page.cursor.section = StatementSection::End;
            }
        }
        Ok(Some(builder.page))
    }

    /// Returns the height of the last block before `time_ms`, and the balance after that block.
    fn read_balance_before(&self, account: AccountId, time_ms: u64) -> io::Result<(u64, u64)> {
        let segment = self.find_segment(0, |end| end.time_ms >= time_ms)?;
        let mut height = segment.start.height;
        for block in self.read_blocks(self.get_heights(&segment)) {
            height += u64::from(block?.record.header.time_ms < time_ms);
        }
        let leaf = segment.index / FANOUT;
        let mut balance = self.version.tree.sum_changes(account, leaf)?;
        _ = self.visit_account_blocks(account, leaf * FANOUT, 1..=height, |block| {
            visit_entries(block, |entry| {
                if entry.account == account {
                    balance = balance.wrapping_add_signed(entry.get_balance_change().unwrap_or(0));
                }
            });
            ControlFlow::Continue(())
        })?;
        Ok((height, balance))
    }

    /// Moves `cursor` past the segments whose holds are all resolved at the end of the statement,
    /// and returns the resolved counts at that end.
    fn skip_resolved_holds(&self, cursor: &mut StatementCursor) -> io::Result<ChannelCounts> {
        let start = self.find_segment(0, |end| end.height >= cursor.last_height)?.start;
        let mut counts = start.resolved_counts;
        for block in self.read_blocks(start.height + 1..=cursor.last_height) {
            visit_activity(&*block?, |activity| activity.update_resolved_counts(&mut counts));
        }
        let oldest = self.find_segment(0, |end| {
            end.sent_counts.iter().zip(&counts).any(|(sent, resolved)| sent > resolved)
        })?;
        cursor.next_height = cursor.next_height.max(oldest.start.height + 1);
        Ok(counts)
    }

    /// Breaks if the page ends before the section.
    fn read_section(&self, builder: &mut PageBuilder) -> io::Result<ControlFlow<()>> {
        let StatementCursor { query, next_height, last_height, .. } = builder.page.cursor;
        let first_index = self.find_segment(0, |end| end.height >= next_height)?.index;
        let heights = next_height..=last_height;
        self.visit_account_blocks(query.account, first_index, heights, |block| {
            builder.add_block(block)
        })
    }
}

struct PageBuilder {
    page: StatementPage,
    limit: usize,
    /// The weight of the blocks that had an item, which is the same on every replica.
    weight: usize,
    /// Present in the section of the open holds.
    resolved_counts: Option<ChannelCounts>,
}

impl PageBuilder {
    fn add_block(&mut self, block: &ExecutedBlock) -> ControlFlow<()> {
        let cursor = &mut self.page.cursor;
        if cursor.next_height != block.height() {
            (cursor.next_height, cursor.consumed_count) = (block.height(), 0);
        }
        let (account, mut item_count, mut is_full) = (cursor.query.account, 0, false);
        visit_entries(block, |entry| {
            if entry.account == account
                && !is_full
                && let Some((direction, amount)) = self.select_item(&entry)
            {
                item_count += 1;
                if item_count > self.page.cursor.consumed_count {
                    is_full = !self.add_item(&entry, block, direction, amount);
                }
            }
        });
        self.weight += if item_count > 0 { block.get_weight() } else { 0 };
        if is_full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }

    /// Returns the movement of `entry` if it belongs to the current section.
    fn select_item(&self, entry: &BorrowedEntry<'_>) -> Option<(Direction, Amount)> {
        let is_selected = self.resolved_counts.is_none_or(|counts| {
            let is_open =
                |(destination, sequence): (RegionId, u64)| sequence >= counts[destination.index()];
            entry.kind == EntryKind::Hold && entry.hold.is_some_and(is_open)
        });
        entry.get_movement().filter(|_| is_selected)
    }

    /// Returns `false`, and changes nothing, if the item belongs to the next page.
    fn add_item(
        &mut self,
        entry: &BorrowedEntry<'_>,
        block: &ExecutedBlock,
        direction: Direction,
        amount: Amount,
    ) -> bool {
        let StatementPage { entries, open_holds, cursor } = &mut self.page;
        let is_listed = cursor.query.direction.is_none_or(|filter| filter == direction);
        let has_no_room = is_listed && entries.len() + open_holds.len() == self.limit;
        if has_no_room || self.weight >= MAX_PAGE_WEIGHT {
            return false;
        }
        cursor.consumed_count += 1;
        let tally = match (self.resolved_counts, direction) {
            (Some(_), _) => &mut cursor.open_holds,
            (None, Direction::Credit) => &mut cursor.credits,
            (None, Direction::Debit) => &mut cursor.debits,
        };
        // The client may have changed the cursor.
        tally.count = tally.count.wrapping_add(1);
        tally.amount = tally.amount.wrapping_add(amount.into());
        if is_listed && self.resolved_counts.is_some() {
            open_holds.push(entry.to_entry(block));
        } else if is_listed {
            let number = cursor.credits.count.wrapping_add(cursor.debits.count);
            let (balance, entry) = (cursor.get_balance(), entry.to_entry(block));
            entries.push(StatementEntry { number, balance, entry });
        }
        true
    }
}
