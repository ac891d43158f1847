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

/// Finds the rows of `get_id(0)` to `get_id(id_count - 1)`, in that order.
pub(crate) struct RowFinder<F> {
    get_id: F,
    id_count: usize,
    next_index: usize,
    hashes: [IdHash; STAGE_DISTANCE],
    candidates: [Option<RowIndex>; STAGE_DISTANCE],
    rows: [Option<RowIndex>; STAGE_DISTANCE],
}

impl<F: Fn(usize) -> AccountId> RowFinder<F> {
    pub fn new(accounts: &Accounts, id_count: usize, get_id: F) -> Self {
        let (hashes, candidates, rows) = Default::default();
        let mut finder = Self { get_id, id_count, next_index: 0, hashes, candidates, rows };
        finder.prefetch_slots(accounts, 0);
        finder.prefetch_rows(accounts, 0);
        finder
    }

    #[inline(always)]
    pub fn find_next(&mut self, accounts: &Accounts) -> Option<RowIndex> {
        let position = self.next_index % STAGE_DISTANCE;
        if position == 0 {
            self.advance(accounts);
        }
        self.next_index += 1;
        self.rows[position]
    }

    #[inline(never)]
    fn advance(&mut self, accounts: &Accounts) {
        let start = self.next_index;
        for ((row, candidate), index) in self.rows.iter_mut().zip(self.candidates).zip(start..self.id_count) {
            let id = (self.get_id)(index);
            *row = candidate.filter(|&row| accounts.get(row).id == id).or_else(|| accounts.find(id));
        }
        self.prefetch_rows(accounts, start + STAGE_DISTANCE);
    }

    #[inline(always)]
    fn prefetch_slots(&mut self, accounts: &Accounts, start: usize) {
        for (hash, index) in self.hashes.iter_mut().zip(start..self.id_count) {
            *hash = accounts.prefetch_slots((self.get_id)(index));
        }
    }

    #[inline(always)]
    fn prefetch_rows(&mut self, accounts: &Accounts, start: usize) {
        for ((candidate, &hash), _) in self.candidates.iter_mut().zip(&self.hashes).zip(start..self.id_count) {
            *candidate = accounts.prefetch_row(hash);
        }
        self.prefetch_slots(accounts, start + STAGE_DISTANCE);
    }
}
