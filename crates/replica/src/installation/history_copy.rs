//! The second phase: the log, the append-only files and the id index.

use std::io;
use std::sync::Arc;

use zledger_storage::{Disk, Index, IndexMaintainer};
use zledger_types::RegionId;

use super::fetcher::{Fetcher, VerifiedPart};
use super::log_copy::LogCopy;
use super::progress::{HistoryPlan, Progress};
use crate::history::{Files, IndexRecovery, KeyHasher, SnapshotLayout};
use crate::state_root::PartTree;

pub(super) struct HistoryCopy {
    plan: HistoryPlan,
    index: Index,
    maintainer: IndexMaintainer,
    hasher: KeyHasher,
}

impl HistoryCopy {
    /// Queues whatever `files` lack.
    pub fn start(
        plan: HistoryPlan,
        (index, hasher): (Index, KeyHasher),
        (files, log): (&Files, &LogCopy),
        fetcher: &mut Fetcher,
    ) -> Self {
        fetcher.push_tree(PartTree::Checkpoints, plan.checkpoints, files.checkpoints.records.len());
        for ((region, peer), &head) in (0..).map(RegionId).zip(&files.peers).zip(&plan.outcomes) {
            fetcher.push_tree(PartTree::Outcomes(region), head, peer.outcomes.records.len());
        }
        let tree = PartTree::Sections(log.get_first_needed_index().max(plan.archived_height + 1));
        fetcher.push_tree(tree, plan.certified.root.sections, files.sections.records.len());
        index.set_summary_deferred(true);
        Self { plan, maintainer: index.get_maintainer(), index, hasher }
    }

    pub fn get_height(&self) -> u64 {
        self.plan.certified.root.height
    }

    /// Returns whether `files` have reached the end of the archived entries, which `log` lacks.
    pub fn awaits_archive(&self, files: &Files, log: &LogCopy) -> bool {
        let height = self.plan.archived_height;
        files.blocks.records.len() >= height && log.get_first_needed_index() <= height
    }

    /// Returns `false` if the part contradicts the replica's own committed entries.
    pub fn store_part(
        &mut self,
        VerifiedPart { request, part, leaves, section }: VerifiedPart,
        files: &Files,
        log: &mut LogCopy,
    ) -> io::Result<bool> {
        let file = match (request.tree, section) {
            (PartTree::Checkpoints, _) => &files.checkpoints,
            (PartTree::Outcomes(region), _) => &files.peers[region.index()].outcomes,
            (_, Some(section))
                if !log.append_section(&section, &part.entries, self.plan.archived_height)? =>
            {
                return Ok(false);
            }
            (_, Some(section)) => {
                files.append_section_items(&section, &part.records, self.plan.compact_start)?;
                self.index.insert(section.totals.height, &section.list_index_pairs(&self.hasher));
                &files.sections
            }
            (tree, None) => unreachable!("{tree:?} was not requested"),
        };
        part.items.iter().zip(leaves).try_for_each(|(item, leaf)| file.append(item, leaf))?;
        Ok(true)
    }

    /// Does one step of the index's flushes and merges, and returns whether there was any.
    pub fn maintain_index(&self, files: &Files) -> io::Result<bool> {
        let recovery = IndexRecovery::new(&self.index, &self.hasher.get_secret(), 0);
        self.maintainer.run_step(|height| {
            Ok(Some(recovery.compute_fingerprint(files.read_header_hash(height)?)))
        })
    }

    /// Does some steps of the index's summary, after the last part. Returns whether lookups would be
    /// slow without further steps.
    pub fn summarize_index(&self, files: &Files) -> io::Result<bool> {
        /// About 13 MB, between which the replica answers its peers.
        const SUMMARY_STEP_COUNT: usize = 64;
        self.index.set_summary_deferred(false);
        for _ in 0..SUMMARY_STEP_COUNT {
            if !self.index.is_backlogged() {
                return Ok(false);
            }
            self.maintain_index(files)?;
        }
        Ok(true)
    }

    /// Returns whether further parts must wait for [`Self::maintain_index`].
    pub fn is_index_behind(&self) -> bool {
        self.index.is_backlogged()
    }

    /// Makes everything so far durable, and then records it. The log must be synced.
    pub fn store_progress(&mut self, disk: &Arc<dyn Disk>, files: &Files) -> io::Result<()> {
        let height = files.blocks.records.len();
        self.index.request_flush(height);
        while self.index.get_durable_height() < height {
            self.maintain_index(files)?;
        }
        files.sync_all()?;
        let layout = SnapshotLayout { lengths: files.get_lengths(), ..SnapshotLayout::default() };
        Progress::History(self.plan.clone().into(), layout.encode_chunk()).store(&**disk)
    }
}
