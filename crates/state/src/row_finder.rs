//! Looks up a batch's accounts ahead of the loop that uses them.
//!
//! A lookup has two cache misses in series, and a core overlaps only a few dozen. A separate pass
//! for the lookups therefore mostly stalls. Here the caller's work on one account covers the misses
//! of the following ones. See `journal/drain-cost.md`.

use zledger_types::AccountId;

use crate::accounts::Accounts;
use crate::index::{IdHash, RowIndex};

/// The lookups between the prefetch of an id's slots and that of its row, and from there to its use.
const STAGE_DISTANCE: usize = 16;

/// Finds the rows of `get_id(0)` to `get_id(id_count - 1)`, in that order. No account may be opened
/// meanwhile.
pub(crate) struct RowFinder<F> {
    get_id: F,
    id_count: usize,
    next_index: usize,
    /// Both are ring buffers, by the index of the id.
    hashes: [IdHash; STAGE_DISTANCE],
    candidates: [Option<RowIndex>; STAGE_DISTANCE],
}

impl<F: Fn(usize) -> AccountId> RowFinder<F> {
    pub fn new(accounts: &Accounts, id_count: usize, get_id: F) -> Self {
        let (hashes, candidates) = Default::default();
        let mut finder = Self { get_id, id_count, next_index: 0, hashes, candidates };
        (0..STAGE_DISTANCE).for_each(|index| finder.prefetch_slots(accounts, index));
        (0..STAGE_DISTANCE).for_each(|index| finder.prefetch_row(accounts, index));
        finder
    }

    /// Returns the row of the next id, which is in the CPU cache, or `None` if it has no account.
    #[inline(always)]
    pub fn find_next(&mut self, accounts: &Accounts) -> Option<RowIndex> {
        let index = self.next_index;
        let (id, candidate) = ((self.get_id)(index), self.candidates[index % STAGE_DISTANCE]);
        self.next_index += 1;
        self.prefetch_row(accounts, index + STAGE_DISTANCE);
        // Two ids rarely have the same fingerprint.
        candidate.filter(|&row| accounts.get(row).id == id).or_else(|| accounts.find(id))
    }

    #[inline(always)]
    fn prefetch_slots(&mut self, accounts: &Accounts, index: usize) {
        if index < self.id_count {
            self.hashes[index % STAGE_DISTANCE] = accounts.prefetch_slots((self.get_id)(index));
        }
    }

    /// Also starts the lookup that reuses its item of `hashes`.
    #[inline(always)]
    fn prefetch_row(&mut self, accounts: &Accounts, index: usize) {
        if index < self.id_count {
            let position = index % STAGE_DISTANCE;
            self.candidates[position] = accounts.prefetch_row(self.hashes[position]);
            self.prefetch_slots(accounts, index + STAGE_DISTANCE);
        }
    }
}
