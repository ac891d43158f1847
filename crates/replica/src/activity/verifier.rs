//! Derives the stored index again, for the scrub: each leaf from the blocks, and each other node from
//! its children. Checksums cannot show foreign or edited bytes in the middle of a file.

use std::io;
use std::iter::Peekable;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::holds::HoldFinder;
use super::indexer::{list_leaf_postings, verify_segment};
use super::maintainer::ChildPostings;
use super::node::{Posting, Postings, TreeKind};
use super::search::derive_keys;
use super::tree::FANOUT;
use super::{ActivityReader, BalanceChange};
use crate::archive::is_archive_failure;
use crate::history::History;
use crate::scrub::Coverage;

/// The postings that one step compares.
const STEP_POSTING_COUNT: u64 = 4096;
/// What reading one unit of weight, and comparing one posting, count as in the scrub's budget.
pub(super) const WEIGHT_COST_BYTES: u64 = 64;
const POSTING_COST_BYTES: u64 = 16;

/// The position of a verification. After a restart it continues at the start of its node.
#[derive(Serialize, Deserialize)]
pub(crate) struct ActivityVerifier {
    /// The nodes on each level at the start of the verification.
    node_counts: Vec<u64>,
    level: usize,
    node: u64,
    #[serde(skip)]
    progress: Progress,
}

enum Progress {
    /// The changes in the verified segments of a leaf.
    Deriving(Vec<Arc<[BalanceChange]>>, Option<Box<HoldFinder>>),
    Comparing {
        expected: Peekable<Postings>,
        stored: Postings,
    },
    /// The comparison has consumed its input, so a repeated call returns this finding.
    Failed(String),
}

impl Default for Progress {
    fn default() -> Self {
        Self::Deriving(Vec::new(), None)
    }
}

impl ActivityVerifier {
    pub fn new(history: &History, kind: TreeKind) -> Self {
        let levels = history.files.activity.get_tree(kind).levels;
        let node_counts = levels.iter().map(|level| level.node_count).collect();
        Self { node_counts, level: 0, node: 0, progress: Progress::default() }
    }

    /// Returns the cost in bytes, or `None` at the end. `kind` is the one that [`Self::new`] got. A leaf
    /// is omitted unless `coverage` has its first block, and the archive supplies what it needs.
    pub fn verify_next(
        &mut self,
        history: &History,
        kind: TreeKind,
        coverage: &Coverage,
    ) -> io::Result<Option<u64>> {
        let result = self.run_step(&ActivityReader::new(history), history, kind, coverage);
        if result.as_ref().is_err_and(is_archive_failure) {
            (self.node, self.progress) = (self.node + 1, Progress::default());
            return Ok(Some(0));
        }
        let result = result.map_err(classify_range_error);
        if let (Err(error), Progress::Comparing { .. }) = (&result, &self.progress) {
            self.progress = match error.kind() {
                io::ErrorKind::InvalidData => Progress::Failed(error.to_string()),
                _ => Progress::default(),
            };
        }
        result
    }

    fn run_step(
        &mut self,
        reader: &ActivityReader<'_>,
        history: &History,
        kind: TreeKind,
        coverage: &Coverage,
    ) -> io::Result<Option<u64>> {
        let (levels, level, node) =
            (&history.files.activity.get_tree(kind).levels, self.level, self.node);
        let (Some(nodes), Some(&node_count)) = (levels.get(level), self.node_counts.get(level))
        else {
            return Ok(None);
        };
        // A restart truncates the index, and the search index can be ahead of the boundaries.
        let max_count = if level == 0 { reader.version.tree.get_leaf_count() } else { u64::MAX };
        if node >= node_count.min(nodes.node_count).min(max_count) {
            (self.level, self.node) = (level + 1, 0);
            return Ok(Some(0));
        }
        let expected: Postings = match &mut self.progress {
            Progress::Failed(cause) => {
                return Err(io::Error::new(io::ErrorKind::InvalidData, cause.clone()));
            }
            Progress::Comparing { expected, stored } => {
                for count in 0..STEP_POSTING_COUNT {
                    let posting = stored.next().transpose()?;
                    if posting != combine_next_postings(expected)? {
                        let message = format!(
                            "node {node} of {}{level} was not derived from the blocks",
                            kind.get_name_prefix()
                        );
                        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
                    }
                    if posting.is_none() {
                        (self.node, self.progress) = (node + 1, Progress::default());
                        return Ok(Some(count * POSTING_COST_BYTES));
                    }
                }
                return Ok(Some(STEP_POSTING_COUNT * POSTING_COST_BYTES));
            }
            Progress::Deriving(..) if level > 0 => {
                Box::new(ChildPostings::open(&levels[level - 1], node)?)
            }
            Progress::Deriving(segments, _) if segments.len() as u64 == FANOUT => {
                Box::new(list_leaf_postings(segments).into_iter().map(Ok))
            }
            Progress::Deriving(segments, holds) => {
                let segment = reader.read_segment(node * FANOUT + segments.len() as u64)?;
                if segments.is_empty() && !coverage.has_height(segment.start.height + 1) {
                    self.node += 1;
                    return Ok(Some(0));
                }
                let (changes, weight) = match kind {
                    TreeKind::Balances => verify_segment(history, reader, segment, holds)?,
                    TreeKind::Search => derive_keys(history, segment)?,
                };
                segments.push(changes.into());
                return Ok(Some(weight as u64 * WEIGHT_COST_BYTES));
            }
        };
        self.progress = Progress::Comparing {
            expected: expected.peekable(),
            stored: nodes.read_postings(node)?,
        };
        Ok(Some(0))
    }
}

/// A stored offset that is out of range is corruption.
pub(super) fn classify_range_error(error: io::Error) -> io::Error {
    match error.kind() {
        io::ErrorKind::InvalidInput => io::Error::new(io::ErrorKind::InvalidData, error),
        _ => error,
    }
}

/// Returns the sum of the next account's postings.
fn combine_next_postings(postings: &mut Peekable<Postings>) -> io::Result<Option<Posting>> {
    let Some(mut sum) = postings.next().transpose()? else { return Ok(None) };
    while let Some(next) = postings.next_if(|it| !matches!(it, Ok(it) if it.account != sum.account))
    {
        sum.add_posting(next?);
    }
    Ok(Some(sum))
}
