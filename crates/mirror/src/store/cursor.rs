//! Iterates over the accounts of several layers in order of id.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::io;
use std::sync::Arc;

use zledger_types::{Account, AccountId};

use super::layer::Layer;
use crate::chunk::{Chunk, MAX_CHUNK_ACCOUNTS, PageDecoder};

/// Yields each account once, with its value in the highest layer that has it.
pub struct AccountCursor {
    /// Those of higher layers come first, and so win among equal ids.
    cursors: Vec<RunCursor>,
    /// The id of each cursor's current account, with the cursor's index.
    heap: BinaryHeap<Reverse<(AccountId, usize)>>,
    last_id: Option<AccountId>,
}

impl AccountCursor {
    /// Starts at `first_id`. `layers` are in increasing order of height.
    pub fn new(layers: &[Arc<Layer>], first_id: AccountId) -> Self {
        let cursors: Vec<_> = (layers.iter().rev())
            .flat_map(|layer| {
                (0..layer.runs.len()).map(|run| RunCursor::new(layer.clone(), run, first_id))
            })
            .collect();
        let heap = (cursors.iter().enumerate())
            .filter_map(|(index, cursor)| Some(Reverse((cursor.current?.id, index))))
            .collect();
        Self { cursors, heap, last_id: None }
    }

    /// Returns the next merged accounts. They are incomplete if an input is now marked as damaged,
    /// and the caller must then discard them.
    pub fn read_chunk(&mut self) -> Chunk {
        let mut accounts = Vec::new();
        for step in 0.. {
            let Some(mut top) = self.heap.peek_mut() else { break };
            let Reverse((id, index)) = *top;
            if step >= MAX_CHUNK_ACCOUNTS && self.last_id != Some(id) {
                break;
            }
            let cursor = &mut self.cursors[index];
            if self.last_id.replace(id) != Some(id) {
                accounts.extend(cursor.current);
            }
            cursor.advance();
            match cursor.current {
                Some(next) => *top = Reverse((next.id, index)),
                None => drop(PeekMut::pop(top)),
            }
        }
        Chunk::encode_sorted(&accounts)
    }

    /// Returns the id with which the next chunk starts, or `None` after the last chunk.
    pub fn get_next_id(&self) -> Option<AccountId> {
        self.heap.peek().map(|&Reverse((id, _))| id)
    }
}

/// A position in one run. It ends early at a damaged page, and marks the layer.
struct RunCursor {
    layer: Arc<Layer>,
    run_index: usize,
    next_page_index: usize,
    page: PageDecoder,
    current: Option<Account>,
}

impl RunCursor {
    fn new(layer: Arc<Layer>, run_index: usize, first_id: AccountId) -> Self {
        let next_page_index = layer.runs[run_index].partition_point(|page| page.last_id < first_id);
        let page = PageDecoder::default();
        let mut cursor = Self { layer, run_index, next_page_index, page, current: None };
        cursor.advance();
        while cursor.current.is_some_and(|account| account.id < first_id) {
            cursor.advance();
        }
        cursor
    }

    fn advance(&mut self) {
        self.current = self.read_account().unwrap_or_else(|error| {
            self.layer.mark_corrupted(&error);
            None
        });
    }

    fn read_account(&mut self) -> io::Result<Option<Account>> {
        loop {
            if let Some(account) = self.page.next() {
                return account.map(Some);
            }
            let run = &self.layer.runs[self.run_index];
            let Some(entry) = run.get(self.next_page_index) else { return Ok(None) };
            self.page = self.layer.read_page(entry)?;
            self.next_page_index += 1;
        }
    }
}
