//! Finds the transfers of a release, whose event has only their sequence numbers.
//!
//! The outbox discards resolved channel batches, so the transfers come from the blocks that held
//! them. Nearly all holds are resolved in order, so one segment's holds serve many releases. The
//! indexer and the feed, which a bank waits for after a drain, try the outbox first. They also
//! prefer it to the archive.

use std::io;
use std::ops::Range;

use zledger_types::service::EntryKind;
use zledger_types::{BankId, MAX_REGION_COUNT, Transfer};

use super::ActivityReader;
use super::entries::{Release, Subject, visit_entries};
use super::outbox_cursor::OutboxCursor;
use crate::archive::{is_archive_error, run_without_archive};
use crate::history::create_rewritten_block_error;

/// A hold with fewer later ones in the index is not part of a backlog, and its block is likely cached.
const MIN_BACKLOG_COUNT: u64 = 16_384;

/// The holds of one segment in one channel, or of one channel batch.
#[derive(Default)]
struct Window {
    segment: u64,
    sequences: Range<u64>,
    /// The selected holds, in the order of their sequence numbers.
    holds: Vec<(u64, Transfer)>,
    outbox: Option<OutboxCursor>,
}

pub(super) struct HoldFinder {
    /// Selects the holds of one bank.
    bank: Option<BankId>,
    /// By destination.
    windows: [Window; MAX_REGION_COUNT],
}

impl HoldFinder {
    pub fn new(bank: Option<BankId>) -> Self {
        Self { bank, windows: Default::default() }
    }

    /// Returns a finder that takes the holds of a backlog from the outbox.
    pub fn with_outbox(bank: Option<BankId>) -> Self {
        let create_window =
            |_| Window { outbox: Some(OutboxCursor::default()), ..Window::default() };
        Self { bank, windows: std::array::from_fn(create_window) }
    }

    /// Calls `visit` with each selected transfer of `release`.
    pub fn visit_transfers(
        &mut self,
        reader: &ActivityReader<'_>,
        release: &Release,
        mut visit: impl FnMut(&Transfer),
    ) -> io::Result<()> {
        let Range { mut start, end } = release.sequences;
        while start < end {
            let Some(window) = self.windows.get_mut(release.destination.index()) else {
                return Err(create_missing_hold_error(release, start));
            };
            if !window.sequences.contains(&start) {
                window.load(reader, self.bank, release, start)?;
            }
            let holds = &window.holds[window.holds.partition_point(|hold| hold.0 < start)..];
            holds.iter().take_while(|hold| hold.0 < end).for_each(|hold| visit(&hold.1));
            start = window.sequences.end;
        }
        Ok(())
    }
}

impl Window {
    /// Moves to the hold `sequence` of `release`, by the cheapest source that has it.
    fn load(
        &mut self,
        reader: &ActivityReader<'_>,
        bank: Option<BankId>,
        release: &Release,
        sequence: u64,
    ) -> io::Result<()> {
        let sent_count = reader.version.last_boundary.sent_counts[release.destination.index()];
        if sent_count.saturating_sub(sequence) < MIN_BACKLOG_COUNT {
            let result =
                run_without_archive(|| self.load_from_blocks(reader, bank, release, sequence));
            if !result.as_ref().is_err_and(is_archive_error) {
                return result;
            }
        }
        match self.load_from_outbox(reader, bank, release, sequence) {
            true => Ok(()),
            false => self.load_from_blocks(reader, bank, release, sequence),
        }
    }

    /// Returns whether it moved to the channel batch that has the hold `sequence` of `release`.
    fn load_from_outbox(
        &mut self,
        reader: &ActivityReader<'_>,
        bank: Option<BankId>,
        release: &Release,
        sequence: u64,
    ) -> bool {
        let Some(holds) = self.outbox.as_mut().and_then(|outbox| {
            outbox.read_holds(&reader.history.files, release.destination, sequence)
        }) else {
            return false;
        };
        // `segment` stays a lower bound for the holds from the window's start on.
        if holds.first_sequence < self.sequences.start {
            self.segment = 0;
        }
        self.sequences = holds.first_sequence..holds.first_sequence + holds.transfers.len() as u64;
        let is_selected =
            |hold: &(u64, Transfer)| bank.is_none_or(|bank| bank == hold.1.debit_account.bank());
        self.holds.clear();
        self.holds.extend(self.sequences.clone().zip(holds.transfers).filter(is_selected));
        true
    }

    /// Moves to the segment that has the hold `sequence` of `release`.
    fn load_from_blocks(
        &mut self,
        reader: &ActivityReader<'_>,
        bank: Option<BankId>,
        release: &Release,
        sequence: u64,
    ) -> io::Result<()> {
        let channel = release.destination.index();
        // A skipped hold ends after later ones.
        let first_segment = if sequence < self.sequences.start { 0 } else { self.segment };
        let segment =
            reader.find_segment(first_segment, |end| end.sent_counts[channel] > sequence)?;
        let (first_sequence, start) = (segment.start.sent_counts[channel], &segment.start);
        (self.segment, self.sequences) = (segment.index, first_sequence..first_sequence);
        self.holds.clear();
        if let (Some(bank), Some(end)) = (bank, &segment.end)
            && end.get_entry_count(bank) == start.get_entry_count(bank)
        {
            self.sequences.end = end.sent_counts[channel];
            return Ok(());
        }
        let last_height = segment.end.as_ref().map_or(release.position.height, |end| end.height);
        for block in reader.read_blocks(start.height + 1..=last_height) {
            visit_entries(&*block?, |entry| {
                if let (EntryKind::Hold, Some((destination, sequence)), Subject::Transfer(transfer)) =
                    (entry.kind, entry.hold, entry.subject)
                    && destination == release.destination
                {
                    self.sequences.end = sequence.saturating_add(1);
                    if bank.is_none_or(|bank| bank == entry.account.bank()) {
                        self.holds.push((sequence, transfer.clone()));
                    }
                }
            });
        }
        match self.sequences.contains(&sequence) {
            true => Ok(()),
            false => Err(create_missing_hold_error(release, sequence)),
        }
    }
}

fn create_missing_hold_error(release: &Release, sequence: u64) -> io::Error {
    let cause = format!("it releases the hold {sequence}, which no earlier block has");
    create_rewritten_block_error(release.position.height, cause)
}
