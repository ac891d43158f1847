//! What verifies a stored hold batch whose hash is not a leaf of its tree: an unsent one has no leaf
//! yet, the leaf of one with a cancelled hold also covers its mask, and that of a compressed one
//! covers its canonical encoding.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use parking_lot::Mutex;
use zledger_types::{Hash, HoldBatch, MaskTable};

#[derive(Default)]
pub(super) struct RecordHashes {
    /// By index. Each was computed by execution, or is from the state in the snapshot.
    hashes: Mutex<BTreeMap<u64, Hash>>,
    /// The masks in that state, for the hold batches that already had their leaves.
    initial_masks: OnceLock<MaskTable>,
}

impl RecordHashes {
    pub fn load(&self, unsent_hashes: impl Iterator<Item = (u64, Hash)>, masks: MaskTable) {
        self.hashes.lock().extend(unsent_hashes);
        self.initial_masks.get_or_init(|| masks);
    }

    /// Must precede the append of the record at `index`.
    pub fn insert_hash(&self, index: u64, hash: Hash) {
        self.hashes.lock().insert(index, hash);
    }

    /// Must follow the append of `leaf` at `index`.
    pub fn remove_if_leaf(&self, index: u64, leaf: Hash) {
        let mut hashes = self.hashes.lock();
        if hashes.get(&index) == Some(&leaf) {
            hashes.remove(&index);
        }
    }

    /// Must follow the discard of the records before `index`.
    pub fn remove_before(&self, index: u64) {
        let mut hashes = self.hashes.lock();
        *hashes = hashes.split_off(&index);
    }

    pub fn get_hash(&self, index: u64) -> Option<Hash> {
        self.hashes.lock().get(&index).copied()
    }

    /// Returns the leaf of a `record` with `hash`, for which [`Self::get_hash`] has nothing.
    pub fn compute_leaf(&self, record: &[u8], hash: Hash) -> Hash {
        let masks = self.initial_masks.get();
        let mask = masks.and_then(|it| it.get_mask(HoldBatch::decode_first_sequence(record)?));
        mask.map_or(hash, |mask| mask.compute_leaf(hash))
    }
}
