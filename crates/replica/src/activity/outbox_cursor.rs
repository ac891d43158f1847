//! Reads a backlog's holds from the outbox, which costs a fraction of verifying their blocks.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use zledger_types::encoding::Format;
use zledger_types::{CancellationMask, HoldBatch, OutcomeBatch, Reason, RegionId, Stream};

use super::read_boundary_before;
use super::reader::find_first;
use super::tree::FANOUT;
use crate::history::{Files, HashedFile, PeerFiles, ResolutionKind};

/// Consecutive channel batches share one read, of about 60 kB, and one range proof.
const READ_AHEAD_COUNT: u64 = 8;
/// The most resolved channel batches that stay for the indexer. A start reads each.
const MAX_RETAINED_COUNT: u64 = 16_384;

/// A position in the outbox of one channel.
#[derive(Default)]
pub(super) struct OutboxCursor {
    /// The index and the first sequence number of the channel batch after the last one read.
    next: Option<(u64, u64)>,
    /// The verified records from the index in `next` on.
    records: VecDeque<Bytes>,
    /// Holds below this were passed or discarded, so they are not searched for.
    min_sequence: u64,
}

impl OutboxCursor {
    /// Returns the verified channel batch with the hold `sequence`, unless it is discarded, not yet
    /// stored or unreadable. A discard can run concurrently, so only the scrub reports an error.
    pub fn read_holds(
        &mut self,
        files: &Files,
        destination: RegionId,
        sequence: u64,
    ) -> Option<HoldBatch> {
        (sequence >= self.min_sequence).then_some(())?;
        let file = files.get_stream(destination, Stream::Holds);
        let index = match self.next {
            Some((index, first_sequence)) if first_sequence == sequence => index,
            _ => {
                self.records.clear();
                let is_reached = |index| Ok(get_end(&read_batch(file, index)?) > sequence);
                find_first(file.records.get_first_index()..file.records.len(), is_reached).ok()?
            }
        };
        if self.records.is_empty() {
            let indexes = index..file.records.len().min(index + READ_AHEAD_COUNT);
            (!indexes.is_empty()).then_some(())?;
            self.records = file.read_verified_range(indexes).ok()?.into();
        }
        self.next = None;
        let holds = HoldBatch::decode(&self.records.pop_front()?).ok()?;
        (self.next, self.min_sequence) = (Some((index + 1, get_end(&holds))), holds.first_sequence);
        (holds.first_sequence..get_end(&holds)).contains(&sequence).then_some(holds)
    }
}

impl Files {
    /// Lowers each region's index in `first_needed_channel_batches` to the first stored channel batch
    /// with a hold whose release is after the first `leaf_count` leaves of the activity index. A start
    /// resumes there, and the indexer then needs no archived block for that release.
    pub fn retain_unindexed_holds(
        &self,
        leaf_count: u64,
        first_needed_channel_batches: &mut [u64],
    ) {
        // The scrub reports a damaged boundary.
        let boundary = read_boundary_before(&self.activity.boundaries, leaf_count * FANOUT);
        let resolved_counts = boundary.unwrap_or_default().resolved_counts;
        for ((peer, end_index), resolved_count) in
            self.peers.iter().zip(first_needed_channel_batches).zip(resolved_counts)
        {
            let is_needed = |index| Ok(get_end(&read_batch(&peer.holds, index)?) > resolved_count);
            let indexes = list_retainable_indexes(&peer.holds, *end_index);
            *end_index = find_first(indexes, is_needed).unwrap_or(*end_index);
        }
    }

    /// Like [`Self::retain_unindexed_holds`], at a start. It verifies each retained channel batch,
    /// because the file does not say which were discarded, and the state has dropped their masks.
    pub fn recover_unindexed_holds(&self, first_needed_channel_batches: &mut [u64]) {
        for ((peer, end_index), resolved_count) in self
            .peers
            .iter()
            .zip(first_needed_channel_batches)
            .zip(self.activity.get_version().last_boundary.resolved_counts)
        {
            let is_needed = |&index: &u64| {
                let holds =
                    read_batch(&peer.holds, index).or_else(|_| recover_masked_batch(peer, index));
                holds.is_ok_and(|it| get_end(&it) > resolved_count)
            };
            let indexes = list_retainable_indexes(&peer.holds, *end_index).rev();
            *end_index -= indexes.take_while(is_needed).count() as u64;
        }
    }
}

fn list_retainable_indexes(file: &HashedFile, end_index: u64) -> Range<u64> {
    let first_index =
        end_index.saturating_sub(MAX_RETAINED_COUNT).max(file.records.get_first_index());
    first_index.min(end_index)..end_index
}

/// Returns the resolved channel batch at `index`, which has a cancelled hold, and makes it readable.
/// The destination has refused each such hold for the mask's reason, and the source has skipped it.
/// The leaf confirms the mask that follows from this.
fn recover_masked_batch(peer: &PeerFiles, index: u64) -> io::Result<HoldBatch> {
    let record = peer.holds.records.read(index)?;
    let holds = HoldBatch::decode(&record)?;
    let read_outcomes = |index| -> io::Result<OutcomeBatch> {
        Ok(OutcomeBatch::decode(&peer.received_outcomes.records.read(index)?)?)
    };
    let outcome_count = peer.received_outcomes.records.len();
    let is_reached = |index| Ok(read_outcomes(index)?.get_end() > holds.first_sequence);
    let (mut mask, mut hint) = (CancellationMask::default(), 0);
    for outcome_index in find_first(0..outcome_count, is_reached)?..outcome_count {
        let outcomes = read_outcomes(outcome_index)?;
        for (offset, sequence) in (0..=u8::MAX).zip(holds.first_sequence..get_end(&holds)) {
            if let Some(reason @ (Reason::Cancelled | Reason::DeadlineExpired)) =
                outcomes.find_refusal(sequence)
                && peer.resolutions.len() > 0
                && peer.resolutions.find(sequence, &mut hint)?.kind == ResolutionKind::Skip
            {
                mask.insert(offset, reason);
            }
        }
        if outcomes.get_end() >= get_end(&holds) {
            break;
        }
    }
    peer.holds.adopt_masked_record(index, &record, &mask).map(|()| holds)
}

fn read_batch(file: &HashedFile, index: u64) -> io::Result<HoldBatch> {
    Ok(HoldBatch::decode(&file.read_verified_record(index)?)?)
}

fn get_end(holds: &HoldBatch) -> u64 {
    holds.first_sequence + holds.transfers.len() as u64
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use zledger_merkle::hash_leaf;
    use zledger_storage::{Disk, MemoryDisk};
    use zledger_types::{AccountId, Amount, BankId, Position, Refusal, Transfer, TransferId};

    use super::*;
    use crate::history::Resolution;

    const BATCH_COUNT: u64 = 400;

    /// Returns files after a start, with resolved channel batches of three holds. In the last but one,
    /// the source has cancelled the first hold, and the destination has found the second expired.
    fn open_resolved_outbox() -> Files {
        let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::new());
        let files = Files::open(&disk, 2, &Default::default(), 1).unwrap();
        let get_account = |region| AccountId::new(RegionId(region), BankId(1), 1).unwrap();
        let transfer = Transfer {
            id: TransferId([1; 16]),
            debit_account: get_account(0),
            credit_account: get_account(1),
            amount: Amount::new(1).unwrap(),
            currency: "JPY".parse().unwrap(),
            reference: None,
            deadline_ms: None,
        };
        let (peer, position) = (&files.peers[1], Position { height: 1, index: 0 });
        for index in 0..BATCH_COUNT {
            let (first_sequence, transfers) = (3 * index, vec![transfer.clone(); 3]);
            let record = HoldBatch { first_sequence, transfers, ..HoldBatch::default() }.encode();
            let mut outcomes = OutcomeBatch { first_sequence, count: 3, refusals: Vec::new() };
            let (mut leaf, mut kinds) = (hash_leaf(&record), [ResolutionKind::Release; 3]);
            if index == BATCH_COUNT - 2 {
                let mut mask = CancellationMask::default();
                mask.insert(0, Reason::Cancelled);
                leaf = mask.compute_leaf(leaf);
                kinds = [ResolutionKind::Skip, ResolutionKind::Refund, ResolutionKind::Release];
                let reasons = (0..).zip([Reason::Cancelled, Reason::DeadlineExpired]);
                outcomes
                    .refusals
                    .extend(reasons.map(|(offset, reason)| Refusal { offset, reason }));
            }
            peer.holds.append(&record, leaf).unwrap();
            let record = outcomes.encode();
            peer.received_outcomes.append(&record, hash_leaf(&record)).unwrap();
            for (end_sequence, kind) in (first_sequence + 1..).zip(kinds) {
                peer.resolutions.append(end_sequence, Resolution { position, kind }).unwrap();
            }
        }
        files
    }

    #[test]
    fn start_retains_many_resolved_batches_although_one_has_lost_its_mask() {
        let (files, mut first_indexes) = (open_resolved_outbox(), [0, BATCH_COUNT]);
        files.peers[1].holds.verify_items(0..BATCH_COUNT).unwrap_err();
        files.recover_unindexed_holds(&mut first_indexes);
        assert_eq!(first_indexes, [0, 0]);
        files.peers[1].holds.verify_items(0..BATCH_COUNT).unwrap();

        let mut first_indexes = [0, BATCH_COUNT];
        // A start forgets the segments after the last leaf, so their releases do not count.
        files.activity.update_version(|it| it.last_boundary.resolved_counts[1] = 3 * BATCH_COUNT);
        files.retain_unindexed_holds(0, &mut first_indexes);
        assert_eq!(first_indexes, [0, 0]);
    }
}
