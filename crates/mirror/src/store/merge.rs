//! Size-tiered merges of adjacent layers, one chunk at a time.

use std::ops::Range;

use zledger_types::AccountId;

use super::contents::Contents;
use super::cursor::AccountCursor;
use super::layer::LayerWriter;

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
    pub cursor: AccountCursor,
}

impl Merge {
    pub fn new(plan: MergePlan, contents: &Contents, writer: LayerWriter) -> Self {
        let inputs = &contents.layers[plan.origin][plan.layers.clone()];
        Self { cursor: AccountCursor::new(inputs, AccountId::from_bits(0)), plan, writer }
    }

    pub fn is_finished(&self) -> bool {
        self.cursor.get_next_id().is_none()
    }

    /// Releases the input layers, so that their files can be removed.
    pub fn into_output(self) -> (MergePlan, LayerWriter) {
        (self.plan, self.writer)
    }
}
