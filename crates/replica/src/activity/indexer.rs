//! Groups executed blocks into segments, and segments into leaves.

use std::io;
use std::sync::Arc;

use zledger_types::encoding::Format;
use zledger_types::service::EntryKind;

use super::entries::{Activity, visit_activity};
use super::holds::HoldFinder;
use super::node::Posting;
use super::reader::Segment;
use super::tree::FANOUT;
use super::{ActivityIndex, ActivityReader, BalanceChange, Boundary, NAME_PREFIX, Version};
use crate::archive::is_archive_error;
use crate::history::{ExecutedBlock, History};

/// A segment ends with the block that takes it to this weight. It is the least that a statement
/// decodes for one entry. It is part of the stored format.
pub(super) const SEGMENT_WEIGHT: usize = 1024;
/// One step takes about 2 ms.
pub(super) const STEP_WEIGHT: usize = 16 << 10;

/// The segment that is being built.
pub(super) struct Indexer {
    /// The counts after the last indexed block.
    boundary: Boundary,
    weight: usize,
    changes: Vec<BalanceChange>,
    holds: HoldFinder,
}

/// The result of one step.
pub(super) struct Progress {
    /// The weight of the blocks that it read.
    pub weight: usize,
    /// Whether it reached the requested height.
    pub is_current: bool,
}

impl ActivityIndex {
    /// Indexes some of the blocks up to the executed `height`. Any thread may call it.
    pub(super) fn index_blocks(&self, history: &History, height: u64) -> io::Result<Progress> {
        let mut slot = self.indexer.lock();
        // After a failure, the next step starts again from the last boundary.
        let mut indexer = slot.take().unwrap_or_else(|| {
            Indexer::new(self.get_version().last_boundary.clone(), HoldFinder::with_outbox(None))
        });
        let (mut reader, mut weight) = (ActivityReader::new(history), 0);
        // In a drain only readers of feeds and statements get here, and they need no search keys.
        let is_draining = history.get_view().is_reconciling();
        let mut blocks = history.scan_blocks(indexer.boundary.height + 1..=height);
        while let Some(block) = blocks.next().transpose()? {
            weight += indexer.add_block(&reader, &block)?;
            self.count_written_bytes(self.flows.add_block(history, &block)?);
            history.prepare_outline(&block);
            if !is_draining {
                self.count_written_bytes(self.search.add_block(&block)?);
            }
            if indexer.weight >= SEGMENT_WEIGHT {
                self.append_segment(&reader.version, &mut indexer)?;
                reader = ActivityReader::new(history);
            }
            if weight >= STEP_WEIGHT {
                break;
            }
        }
        let is_current = slot.insert(indexer).boundary.height >= height;
        Ok(Progress { weight, is_current })
    }

    /// Does one step of the index that is behind, up to the executed `height`.
    pub(super) fn advance_indexes(&self, history: &History, height: u64) -> io::Result<Progress> {
        // Closing a short lag first lets both trees share the scan of the remaining blocks.
        let indexed_height =
            self.indexer.lock().as_ref().map_or(0, |indexer| indexer.boundary.height);
        let search_lag = indexed_height.saturating_sub(self.search.get_height());
        if (1..height.saturating_sub(indexed_height)).contains(&search_lag) {
            let progress = self.search.index_blocks(history, indexed_height)?;
            return Ok(Progress { is_current: false, ..progress });
        }
        let mut progress = self.index_blocks(history, height)?;
        if progress.is_current {
            progress = self.flows.index_blocks(history, height)?;
        }
        if progress.is_current {
            progress = self.search.index_blocks(history, height)?;
        }
        Ok(progress)
    }

    /// A failed append fails all later ones, so no version ever includes a partial result.
    fn append_segment(&self, version: &Version, indexer: &mut Indexer) -> io::Result<()> {
        let record = indexer.boundary.encode();
        self.boundaries.append(&record)?;
        self.count_written_bytes(record.len() as u64);
        let mut segments = version.recent_segments.clone();
        segments.push(indexer.changes.drain(..).collect());
        indexer.weight = 0;
        let is_leaf_full = segments.len() as u64 == FANOUT;
        if is_leaf_full {
            self.append_leaf(version, &std::mem::take(&mut segments))?;
        }
        self.update_version(|version| {
            version.tree.levels[0].node_count += u64::from(is_leaf_full);
            (version.last_boundary, version.recent_segments) = (indexer.boundary.clone(), segments);
        });
        Ok(())
    }

    fn append_leaf(&self, version: &Version, segments: &[Arc<[BalanceChange]>]) -> io::Result<()> {
        self.count_written_bytes(version.tree.append_leaf(list_leaf_postings(segments))?);
        Ok(())
    }
}

/// Returns a posting for each change in the `segments` of a leaf, ordered by account.
pub(super) fn list_leaf_postings(segments: &[Arc<[BalanceChange]>]) -> Vec<Posting> {
    let mut postings = Vec::with_capacity(segments.iter().map(|changes| changes.len()).sum());
    for (child, changes) in segments.iter().enumerate() {
        let create_posting = |&(account, change)| Posting { account, children: 1 << child, change };
        postings.extend(changes.iter().map(create_posting));
    }
    postings.sort_by_key(|posting| posting.account);
    postings
}

/// Indexes the blocks of the stored `segment` again, and fails unless it ends with the same counts.
/// Returns its changes and its weight. `holds` carries a cache from one call to the next.
pub(super) fn verify_segment(
    history: &History,
    reader: &ActivityReader<'_>,
    Segment { index, start, end }: Segment,
    holds: &mut Option<Box<HoldFinder>>,
) -> io::Result<(Vec<BalanceChange>, usize)> {
    let last_height = end.as_ref().map_or(0, |end| end.height).min(history.get_height());
    let mut blocks = history.scan_blocks(start.height + 1..=last_height);
    let mut indexer = Indexer::new(start, holds.take().map_or(HoldFinder::new(None), |it| *it));
    while indexer.weight < SEGMENT_WEIGHT
        && let Some(block) = blocks.next().transpose()?
    {
        // The block is verified, so a hold is missing only if a stored boundary is wrong.
        indexer.add_block(reader, &block).map_err(|error| match is_archive_error(&error) {
            true => error,
            false => io::Error::new(error.kind(), error.to_string()),
        })?;
    }
    if indexer.weight < SEGMENT_WEIGHT || Some(indexer.boundary) != end {
        let message =
            format!("item {index} of {NAME_PREFIX}-segments was not derived from the blocks");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    *holds = Some(Box::new(indexer.holds));
    Ok((indexer.changes, indexer.weight))
}

impl Indexer {
    fn new(boundary: Boundary, holds: HoldFinder) -> Self {
        Self { boundary, weight: 0, changes: Vec::new(), holds }
    }

    /// Returns the weight of `block`.
    fn add_block(
        &mut self,
        reader: &ActivityReader<'_>,
        block: &ExecutedBlock,
    ) -> io::Result<usize> {
        let (boundary, mut releases) = (&mut self.boundary, Vec::new());
        visit_activity(block, |activity| {
            activity.update_resolved_counts(&mut boundary.resolved_counts);
            match activity {
                Activity::Release(release) => releases.push(release),
                Activity::Entry(entry) => {
                    boundary.count_entry(entry.account.bank());
                    self.changes.extend(
                        entry
                            .get_balance_change()
                            .map(|balance_change| (entry.account, balance_change)),
                    );
                    if let (EntryKind::Hold, Some((destination, _))) = (entry.kind, entry.hold) {
                        boundary.sent_counts[destination.index()] += 1;
                    }
                }
            }
        });
        for release in &releases {
            self.holds.visit_transfers(reader, release, |transfer| {
                boundary.count_entry(transfer.debit_account.bank());
            })?;
        }
        (boundary.height, boundary.time_ms) = (block.height(), block.record.header.time_ms);
        let weight = block.get_weight();
        self.weight += weight;
        Ok(weight)
    }
}
