//! Size-tiered merges of adjacent layers, one chunk at a time.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use zledger_types::{Account, AccountId};

use super::contents::Contents;
use super::layer::{Layer, LayerWriter};
use crate::chunk::{Chunk, MAX_CHUNK_ACCOUNTS, PageDecoder};

const MIN_MERGED_LAYERS: usize = 4;
/// A layer is merged once it is at most this many times as large as all higher ones together.
const SIZE_RATIO: u64 = 3;
/// A merge of more accounts has its own file, and is deferred during a replay.
const MAX_SMALL_MERGE_ACCOUNTS: u64 = 200_000;

/// Adjacent layers of one origin.
pub struct MergePlan {
    pub origin: usize,
    pub layers: Range<usize>,
    account_count: u64,
}

impl MergePlan {
    /// Iterates over the merges that are due. None of them crosses a pinned boundary.
    pub fn find_all(contents: &Contents) -> impl Iterator<Item = Self> {
        contents.layers.iter().enumerate().flat_map(move |(origin, layers)| {
            (0..layers.len()).filter_map(move |start| Self::plan_from(contents, origin, start))
        })
    }

    fn plan_from(contents: &Contents, origin: usize, start: usize) -> Option<Self> {
        let above = &contents.layers[origin][start..];
        let pinned_index = above.iter().position(|l| contents.is_pinned(origin, l.height()));
        let inputs = &above[..pinned_index.map_or(above.len(), |index| index + 1)];
        let account_count = inputs.iter().map(|layer| layer.descriptor.account_count).sum();
        let lowest_count = inputs[0].descriptor.account_count;
        let is_tier_full = inputs.len() >= MIN_MERGED_LAYERS
            && lowest_count <= SIZE_RATIO * (account_count - lowest_count);
        let layers = start..start + inputs.len();
        (is_tier_full || inputs[0].runs.len() > 1).then_some(Self { origin, layers, account_count })
    }

    pub fn is_large(&self) -> bool {
        self.account_count > MAX_SMALL_MERGE_ACCOUNTS
    }
}

/// A merge in progress.
pub struct Merge {
    pub plan: MergePlan,
    pub writer: LayerWriter,
    /// Those of higher layers come first, and so win among equal ids.
    cursors: Vec<RunCursor>,
    /// The id of each cursor's current account, with the cursor's index.
    heap: BinaryHeap<Reverse<(AccountId, usize)>>,
    last_id: Option<AccountId>,
}

impl Merge {
    pub fn new(plan: MergePlan, contents: &Contents, writer: LayerWriter) -> Self {
        let inputs = contents.layers[plan.origin][plan.layers.clone()].iter().rev();
        let cursors: Vec<_> = inputs
            .flat_map(|layer| (0..layer.runs.len()).map(|run| RunCursor::new(layer.clone(), run)))
            .collect();
        let heap = (cursors.iter().enumerate())
            .filter_map(|(index, cursor)| Some(Reverse((cursor.current?.id, index))))
            .collect();
        Self { plan, writer, cursors, heap, last_id: None }
    }

    /// Returns the next merged accounts. They are incomplete if an input is now marked as damaged,
    /// and the caller must then discard the merge.
    pub fn read_chunk(&mut self) -> Chunk {
        let mut accounts = Vec::new();
        for _ in 0..MAX_CHUNK_ACCOUNTS {
            let Some(mut top) = self.heap.peek_mut() else { break };
            let Reverse((id, index)) = *top;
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

    pub fn is_finished(&self) -> bool {
        self.heap.is_empty()
    }

    /// Releases the input layers, so that their files can be removed.
    pub fn into_output(self) -> (MergePlan, LayerWriter) {
        (self.plan, self.writer)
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
    fn new(layer: Arc<Layer>, run_index: usize) -> Self {
        let page = PageDecoder::default();
        let mut cursor = Self { layer, run_index, next_page_index: 0, page, current: None };
        cursor.advance();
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
