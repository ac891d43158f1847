//! Finds the unsent holds whose deadline has passed, and proposes their refunds.
//!
//! It reads each unsent channel batch once to learn its earliest deadline, and again whenever that
//! has passed. So it keeps 16 bytes for each channel batch, and a new leader needs nothing from the
//! old one. Channel batches that closed while no unsent hold had a deadline are not read.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::io;
use std::ops::Range;

use zledger_types::encoding::Format;
use zledger_types::view::CancellationView;
use zledger_types::{
    Command, HoldBatch, LedgerTime, Now, NumberedHold, RegionId, Stream, get_unix_ms,
};

use crate::output::Outputs;
use crate::{GatewayOutput, GatewayStore};

/// Together they bound the gateway's reads, and so the rate to about 400,000 holds per second.
const MAX_CHANNEL_BATCHES_PER_STEP: usize = 16;
const STEP_INTERVAL_MS: u64 = 10;
/// Bounds the holds that are proposed and not yet applied. Other links' deliveries wait behind them.
const MAX_PROPOSED_HOLDS: usize = 4096;
/// One in this many reads prefers an unread channel batch, which is 100,000 holds per second.
const UNREAD_PRIORITY_PERIOD: u64 = 4;

/// The expiry of the holds for one peer.
#[derive(Default)]
pub(crate) struct Expirer {
    /// The epoch of the time with which the holds so far were selected.
    epoch: u64,
    /// The unread channel batches among those that had closed before the first step.
    backlog: Range<u64>,
    /// The first later channel batch that was not read. `None` until there is a view.
    next_index: Option<u64>,
    selection_count: u64,
    /// The earliest deadline and the index of each channel batch that was read and still has one.
    deadlines: BinaryHeap<Reverse<(u64, u64)>>,
    /// The sequence numbers of the proposed holds that have not ended. One whose deadline is
    /// undecidable stays here until the clocks have passed it, while later ones expire.
    proposed: BTreeSet<u64>,
    next_step_ms: u64,
}

impl Expirer {
    /// Proposes only holds that are overdue in `view`. Time does not decrease within an epoch, so
    /// each of them expires, unless it is cancelled or enters the tree first.
    pub fn poll_commands(
        &mut self,
        now: Now,
        peer: RegionId,
        view: &CancellationView,
        store: &impl GatewayStore,
        outputs: &mut Outputs,
    ) -> io::Result<()> {
        let epoch = LedgerTime::unpack(view.time_ms).epoch.into();
        if !view.is_enabled || !view.has_deadlines || epoch != self.epoch {
            let next_index = (!view.has_deadlines).then_some(view.unsent_channel_batches.end);
            *self = Self { epoch, next_index, ..Self::default() };
            return Ok(());
        }
        if now.monotonic_ms() < self.next_step_ms {
            return Ok(());
        }
        self.next_step_ms = now.monotonic_ms() + STEP_INTERVAL_MS;
        self.proposed.retain(|&sequence| view.can_cancel(sequence));
        let new_holds =
            view.overdue_holds.iter().filter(|it| !self.proposed.contains(&it.sequence));
        self.propose(new_holds.cloned().collect(), outputs);
        for _ in 0..MAX_CHANNEL_BATCHES_PER_STEP {
            let has_room = self.proposed.len() < MAX_PROPOSED_HOLDS;
            let Some(index) = has_room.then(|| self.select_channel_batch(view)).flatten() else {
                break;
            };
            let channel_batch = match store.read_channel_batch(peer, Stream::Holds, index) {
                // Only a deposed leader finds a channel batch that it has not sent discarded.
                Err(error) if error.kind() == io::ErrorKind::NotFound => break,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    // A deadline of 0 makes the next step select the channel batch first.
                    self.deadlines.push(Reverse((0, index)));
                    break;
                }
                result => HoldBatch::decode(&result?)?,
            };
            let overdue_holds = self.take_overdue_holds(index, channel_batch, view);
            self.propose(overdue_holds, outputs);
        }
        Ok(())
    }

    /// Returns the index of an unsent channel batch that has an overdue hold, or of one not yet
    /// read. Neither kind can starve the other.
    fn select_channel_batch(&mut self, view: &CancellationView) -> Option<u64> {
        self.selection_count += 1;
        if self.selection_count.is_multiple_of(UNREAD_PRIORITY_PERIOD) {
            self.select_unread_batch(view).or_else(|| self.select_overdue_batch(view))
        } else {
            self.select_overdue_batch(view).or_else(|| self.select_unread_batch(view))
        }
    }

    fn select_overdue_batch(&mut self, view: &CancellationView) -> Option<u64> {
        while let Some(&Reverse((deadline_ms, index))) = self.deadlines.peek()
            && deadline_ms < get_unix_ms(view.time_ms)
        {
            self.deadlines.pop();
            if view.unsent_channel_batches.contains(&index) {
                return Some(index);
            }
        }
        None
    }

    /// New channel batches precede the backlog, so that its size does not delay their holds.
    fn select_unread_batch(&mut self, view: &CancellationView) -> Option<u64> {
        let unsent = &view.unsent_channel_batches;
        // Flushes of a slow link leave the deadlines of sent channel batches behind.
        if self.deadlines.len() as u64 > 2 * (unsent.end - unsent.start) {
            self.deadlines.retain(|Reverse((_, index))| unsent.contains(index));
        }
        let next_index = self.next_index.get_or_insert_with(|| {
            self.backlog = unsent.clone();
            unsent.end
        });
        let index = unsent.start.max(*next_index);
        if index < unsent.end {
            *next_index = index + 1;
            return Some(index);
        }
        self.backlog.start = self.backlog.start.max(unsent.start);
        self.backlog.next()
    }

    /// Also schedules the next read of the channel batch.
    fn take_overdue_holds(
        &mut self,
        index: u64,
        channel_batch: HoldBatch,
        view: &CancellationView,
    ) -> Vec<NumberedHold> {
        let mask = view.masks.get_mask(channel_batch.first_sequence).copied().unwrap_or_default();
        let open =
            (0..).zip(channel_batch.transfers).filter(|hold| mask.get_reason(hold.0).is_none());
        let (overdue, others): (Vec<_>, Vec<_>) = open
            .map(|(offset, transfer)| NumberedHold {
                sequence: channel_batch.first_sequence + offset,
                transfer,
            })
            .partition(|hold| hold.transfer.is_overdue(get_unix_ms(view.time_ms)));
        let earliest_ms = others.iter().filter_map(|hold| hold.transfer.deadline_ms).min();
        self.deadlines.extend(earliest_ms.map(|deadline_ms| Reverse((deadline_ms, index))));
        overdue
    }

    fn propose(&mut self, holds: Vec<NumberedHold>, outputs: &mut Outputs) {
        if !holds.is_empty() {
            self.proposed.extend(holds.iter().map(|hold| hold.sequence));
            outputs.push(GatewayOutput::Propose(Command::ExpireHolds(holds)));
        }
    }
}

#[cfg(test)]
mod tests;
