//! A fixed-capacity hash multimap with one writer and lock-free readers.
//!
//! Chaining keeps the randomly accessed part small (the bucket heads) and writes the entries
//! sequentially. The table never grows, so an insert never rehashes.

use std::sync::atomic::{AtomicU32, AtomicU64, AtomicUsize, Ordering};

use super::{Pair, mix_key, scale_to_range};

pub(super) struct Memtable {
    /// The link to the newest slot of each bucket. A link is a slot index plus 1, or 0 for none.
    heads: Box<[AtomicU32]>,
    slots: Box<[Slot]>,
    length: AtomicUsize,
}

/// Written once, before the release store of the bucket head that links it.
#[derive(Default)]
struct Slot {
    key: AtomicU64,
    value: AtomicU64,
    next_link: AtomicU32,
}

impl Memtable {
    pub fn new(capacity: usize) -> Self {
        Self::with_bucket_count(capacity, 2 * capacity)
    }

    /// Returns a memtable for a burst of inserts, after which it is compacted. Its chains are eight
    /// times as long, but its heads stay in the CPU cache. See `journal/drain-cost.md`.
    pub fn for_bulk_inserts(capacity: usize) -> Self {
        Self::with_bucket_count(capacity, capacity.div_ceil(4))
    }

    fn with_bucket_count(capacity: usize, bucket_count: usize) -> Self {
        assert!(u32::try_from(capacity).is_ok(), "memtable capacity {capacity} exceeds 32 bits");
        Self {
            heads: (0..bucket_count).map(|_| AtomicU32::default()).collect(),
            slots: (0..capacity).map(|_| Slot::default()).collect(),
            length: AtomicUsize::new(0),
        }
    }

    pub fn has_room(&self, pair_count: usize) -> bool {
        self.length.load(Ordering::Acquire) + pair_count <= self.slots.len()
    }

    /// The caller serializes inserts and has checked [`has_room`](Self::has_room).
    pub fn insert_pairs(&self, pairs: &[Pair]) {
        let length = self.length.load(Ordering::Acquire);
        for (&(key, value), index) in pairs.iter().zip(length..) {
            let (slot, head) = (&self.slots[index], self.get_head(key));
            slot.key.store(key, Ordering::Relaxed);
            slot.value.store(value, Ordering::Relaxed);
            slot.next_link.store(head.load(Ordering::Relaxed), Ordering::Relaxed);
            head.store(index as u32 + 1, Ordering::Release);
        }
        self.length.store(length + pairs.len(), Ordering::Release);
    }

    /// Reports the values of `key` while `on_value` returns true.
    pub fn lookup_key(&self, key: u64, mut on_value: impl FnMut(u64) -> bool) {
        let mut link = self.get_head(key).load(Ordering::Acquire);
        while let Some(index) = link.checked_sub(1) {
            let slot = &self.slots[index as usize];
            if slot.key.load(Ordering::Relaxed) == key
                && !on_value(slot.value.load(Ordering::Relaxed))
            {
                return;
            }
            link = slot.next_link.load(Ordering::Relaxed);
        }
    }

    pub fn list_pairs(&self) -> impl Iterator<Item = Pair> {
        self.slots[..self.length.load(Ordering::Acquire)]
            .iter()
            .map(|slot| (slot.key.load(Ordering::Relaxed), slot.value.load(Ordering::Relaxed)))
    }

    fn get_head(&self, key: u64) -> &AtomicU32 {
        &self.heads[scale_to_range(mix_key(key), self.heads.len() as u64) as usize]
    }
}
