//! The leader's side: it sends channel batches ahead, and replaces them in appends.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use zledger_consensus::{MemberMask, Message};

use super::{PrefetchBatch, PrefetchMessage, RETENTION_US, Reference};
use crate::consensus_actor::{ConsensusActorMessage, Delivery};

/// A batch closes once its channel batches reach this size, and batches are at least an interval
/// apart. So a consensus message never waits behind much data.
pub(super) const BATCH_BYTES: usize = 64 << 10;
pub(super) const BATCH_INTERVAL_US: u64 = 500;
/// The interval before a batch that is not full. Each one wakes every follower.
pub(super) const PARTIAL_BATCH_INTERVAL_US: u64 = 4_000;
/// A delivery waits this long for acknowledgements. A follower without one then gets the bytes.
pub(super) const ACKNOWLEDGEMENT_TIMEOUT_US: u64 = 50_000;
/// A follower that is sent an entry later than this gets the bytes.
const ENTRY_RETENTION_US: u64 = 1_000_000;

/// The followers that can take part.
pub(in crate::consensus_actor) struct Followers {
    /// Those that reply, and understand [`PrefetchMessage`].
    pub current: Vec<u8>,
    /// Those that commits do not wait for.
    pub non_quorum: Vec<u8>,
}

struct Batch {
    sent_at_us: u64,
    /// The recipients that have not acknowledged it.
    pending: MemberMask,
    acknowledged_followers: MemberMask,
}

/// A proposed entry without its prefetched channel batches.
struct CompactEntry {
    proposed_at_us: u64,
    payload: Bytes,
    references: Vec<Reference>,
    batch_numbers: Vec<u64>,
}

/// The state of one leadership. On a follower it stays empty.
pub(in crate::consensus_actor) struct Distributor {
    term: u64,
    /// Deliveries in order, from the first whose channel batch was not sent yet.
    unsent: VecDeque<Delivery>,
    /// The deliveries before those, which may wait for acknowledgements.
    sent: VecDeque<Delivery>,
    batches: BTreeMap<u64, Batch>,
    next_batch_number: u64,
    last_batch_us: Option<u64>,
    /// By index.
    entries: BTreeMap<u64, CompactEntry>,
    /// By follower, the last index that it was sent. Anything up to there is a retransmission.
    sent_indexes: BTreeMap<u8, u64>,
}

impl Distributor {
    pub fn new(term: u64) -> Self {
        Self {
            term,
            unsent: VecDeque::new(),
            sent: VecDeque::new(),
            batches: BTreeMap::new(),
            // A late acknowledgement to an earlier leader then matches no batch.
            next_batch_number: term << 32,
            last_batch_us: None,
            entries: BTreeMap::new(),
            sent_indexes: BTreeMap::new(),
        }
    }

    /// Queues a delivery. The gateway bounds how many it has outstanding.
    pub fn push_delivery(&mut self, delivery: Delivery) {
        if self.unsent.is_empty() && delivery.prefetch_hash.is_none() {
            self.sent.push_back(delivery);
        } else {
            self.unsent.push_back(delivery);
        }
    }

    pub fn discard_deliveries(&mut self, source: zledger_types::RegionId) {
        for queue in [&mut self.unsent, &mut self.sent] {
            queue.retain(|delivery| !delivery.is_from(source));
        }
    }

    pub fn has_due_batch(&self, now_us: u64) -> bool {
        self.get_batch_time_us().is_some_and(|time_us| time_us <= now_us)
    }

    /// Returns the next batch, and the follower that relays it.
    pub fn create_batch(
        &mut self,
        Followers { current, non_quorum }: &Followers,
        now_us: u64,
    ) -> Option<(u8, PrefetchMessage)> {
        if current.is_empty() {
            self.sent.append(&mut self.unsent);
            return None;
        }
        let (number, mut channel_batches, mut byte_count) = (self.next_batch_number, Vec::new(), 0);
        while let Some(mut delivery) = self
            .unsent
            .pop_front_if(|delivery| byte_count < BATCH_BYTES || delivery.prefetch_hash.is_none())
        {
            if let Some(hash) = delivery.prefetch_hash {
                byte_count += delivery.bytes.len();
                channel_batches.push((hash, delivery.bytes.clone()));
                delivery.batch_number = Some(number);
            }
            self.sent.push_back(delivery);
        }
        let (pending, acknowledged_followers) =
            (current.iter().copied().collect(), MemberMask::default());
        self.batches.insert(number, Batch { sent_at_us: now_us, pending, acknowledged_followers });
        (self.next_batch_number, self.last_batch_us) = (number + 1, Some(now_us));

        let non_quorum: Vec<u8> =
            current.iter().copied().filter(|follower| non_quorum.contains(follower)).collect();
        let relays = if non_quorum.is_empty() { current } else { &non_quorum };
        let relay = relays[(number % relays.len() as u64) as usize];
        Some((
            relay,
            PrefetchMessage::Batch {
                batch: PrefetchBatch::new(number, channel_batches),
                recipients: current.clone(),
            },
        ))
    }

    pub fn record_acknowledgement(&mut self, follower: u8, numbers: &[u64]) {
        for number in numbers {
            if let Some(batch) = self.batches.get_mut(number) {
                batch.pending = batch.pending.without(follower);
                batch.acknowledged_followers =
                    batch.acknowledged_followers | MemberMask::from_iter([follower]);
            }
        }
    }

    /// The follower may have restarted, without its cache.
    pub fn remove_follower(&mut self, follower: u8) {
        for batch in self.batches.values_mut() {
            batch.pending = batch.pending.without(follower);
            batch.acknowledged_followers = batch.acknowledged_followers.without(follower);
        }
    }

    /// Returns the next delivery once all recipients have its channel batch, or at the timeout.
    pub fn take_ready_delivery(&mut self, now_us: u64) -> Option<Delivery> {
        self.drop_expired(now_us);
        let is_ready = self.get_ready_time_us()? <= now_us;
        self.sent.pop_front_if(|_| is_ready)
    }

    pub fn get_wake_time_us(&self) -> Option<u64> {
        self.get_batch_time_us().into_iter().chain(self.get_ready_time_us()).min()
    }

    /// Records that the entry at `index` has `payload`, which ends with `deliveries`.
    pub fn record_entry(
        &mut self,
        index: u64,
        payload: &[u8],
        deliveries: &[Delivery],
        now_us: u64,
    ) {
        if deliveries.iter().all(|delivery| delivery.batch_number.is_none()) {
            return;
        }
        let delivery_bytes: usize = deliveries.iter().map(|delivery| delivery.bytes.len()).sum();
        let mut compact = payload[..payload.len() - delivery_bytes].to_vec();
        let (mut references, mut batch_numbers) = (Vec::new(), Vec::new());
        for delivery in deliveries {
            match delivery.prefetch_hash.zip(delivery.batch_number) {
                Some((hash, number)) => {
                    references.push(Reference { entry_index: index, offset: compact.len(), hash });
                    batch_numbers.push(number);
                }
                None => compact.extend_from_slice(&delivery.bytes),
            }
        }
        let payload = compact.into();
        let entry = CompactEntry { proposed_at_us: now_us, payload, references, batch_numbers };
        self.entries.insert(index, entry);
    }

    /// Returns `message` without the channel batches that `follower` has cached, and with the
    /// cluster's `creation_time_ms`.
    pub fn compact_message(
        &mut self,
        follower: u8,
        creation_time_ms: Option<u64>,
        mut message: Message,
    ) -> ConsensusActorMessage {
        let mut references = Vec::new();
        for entry in message.get_entries_mut().iter_mut().filter(|entry| entry.term == self.term) {
            let Some(compact) = self.entries.get(&entry.index) else { continue };
            let is_cached = |number| {
                self.batches
                    .get(number)
                    .is_some_and(|batch| batch.acknowledged_followers.contains(follower))
            };
            let sent_index = self.sent_indexes.entry(follower).or_default();
            if *sent_index < entry.index && compact.batch_numbers.iter().all(is_cached) {
                entry.payload = compact.payload.clone();
                references.extend_from_slice(&compact.references);
            }
            *sent_index = entry.index.max(*sent_index);
        }
        match creation_time_ms {
            _ if !references.is_empty() => ConsensusActorMessage::Prefetch(
                PrefetchMessage::Append(creation_time_ms, message, references),
            ),
            Some(time_ms) => ConsensusActorMessage::ClusterConsensus(time_ms, message),
            None => ConsensusActorMessage::Consensus(message),
        }
    }

    /// Returns the time from which the next batch may be sent.
    fn get_batch_time_us(&self) -> Option<u64> {
        self.unsent.front()?;
        let mut byte_count = 0;
        let is_full = self.unsent.iter().any(|delivery| {
            byte_count += delivery.bytes.len();
            byte_count >= BATCH_BYTES
        });
        let interval_us = if is_full { BATCH_INTERVAL_US } else { PARTIAL_BATCH_INTERVAL_US };
        Some(self.last_batch_us.map_or(0, |time_us| time_us + interval_us))
    }

    /// Returns the time from which the first delivery in `sent` may be proposed.
    fn get_ready_time_us(&self) -> Option<u64> {
        let batch = self.sent.front()?.batch_number.and_then(|number| self.batches.get(&number));
        let pending = batch.filter(|batch| batch.pending.count_members() > 0);
        Some(pending.map_or(0, |batch| batch.sent_at_us + ACKNOWLEDGEMENT_TIMEOUT_US))
    }

    fn drop_expired(&mut self, now_us: u64) {
        while let Some(batch) = self.batches.first_entry()
            && batch.get().sent_at_us + RETENTION_US / 2 <= now_us
        {
            batch.remove();
        }
        while let Some(entry) = self.entries.first_entry()
            && entry.get().proposed_at_us + ENTRY_RETENTION_US <= now_us
        {
            entry.remove();
        }
    }
}
