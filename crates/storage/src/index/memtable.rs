//! A fixed-capacity hash multimap with one writer and lock-free readers.
//!
//! Chaining keeps the randomly accessed part small (the bucket heads) and writes the entries
//! sequentially. The table never grows, so an insert never rehashes.

use std::sync::atomic::{AtomicU32, AtomicU64, AtomicUsize, Ordering};

use super::{Pair, mix_key, scale_to_range};

/// The bucket heads that an insert loads ahead.
const LOAD_COUNT: usize = 128;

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
        assert!(u32::try_from(capacity).is_ok(), "memtable capacity {capacity} exceeds 32 bits");
        Self {
            heads: (0..2 * capacity).map(|_| AtomicU32::default()).collect(),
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
        for (pairs, first_index) in pairs.chunks(LOAD_COUNT).zip((length..).step_by(LOAD_COUNT)) {
            // Without stores between them, the cache misses of these loads overlap.
            let heads = pairs.iter().map(|pair| self.get_head(pair.0).load(Ordering::Relaxed));
            std::hint::black_box(heads.fold(0, |union, link| union | link));
            for (&(key, value), index) in pairs.iter().zip(first_index..) {
                let (slot, head) = (&self.slots[index], self.get_head(key));
                slot.key.store(key, Ordering::Relaxed);
                slot.value.store(value, Ordering::Relaxed);
                slot.next_link.store(head.load(Ordering::Relaxed), Ordering::Relaxed);
                head.store(index as u32 + 1, Ordering::Release);
            }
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
