//! The second phase: the log, the append-only files and the id index.

use std::io;
use std::sync::Arc;

use zledger_consensus::Entry;
use zledger_state::Ledger;
use zledger_storage::{Disk, Index, IndexMaintainer};
use zledger_types::RegionId;
use zledger_types::encoding::Format;

use super::archive_copy::{ArchiveCopy, ArchiveFailure};
use super::fetcher::{Fetcher, VerifiedPart};
use super::log_copy::LogCopy;
use super::progress::{HistoryPlan, Progress};
use crate::archive::Archive;
use crate::history::{Files, History, Section, SnapshotLayout};
use crate::snapshots::add_snapshot_trailer;
use crate::state_root::PartTree;
use crate::{LogPage, ReplicaConfig};

/// Why a part was not stored.
pub(super) enum PartFailure {
    /// It contradicts the replica's own committed entries.
    Contradiction,
    Archive(ArchiveFailure),
}

pub(super) struct HistoryCopy {
    plan: HistoryPlan,
    /// Only appended to. Its height stays 0.
    history: History,
    maintainer: IndexMaintainer,
    pub archive: ArchiveCopy,
}

impl HistoryCopy {
    /// Queues whatever `files` lack.
    pub fn start(
        plan: HistoryPlan,
        (config, index_secret): (&ReplicaConfig, &[u8; 16]),
        (files, index, log): (Files, Index, &LogCopy),
        disk: &Arc<dyn Disk>,
        fetcher: &mut Fetcher,
    ) -> Self {
        fetcher.push_tree(PartTree::Checkpoints, plan.checkpoints, files.checkpoints.records.len());
        for ((region, peer), &head) in (0..).map(RegionId).zip(&files.peers).zip(&plan.outcomes) {
            fetcher.push_tree(PartTree::Outcomes(region), head, peer.outcomes.records.len());
        }
        let (reader, first_unarchived_index) = (log.get_reader(), plan.archived_height + 1);
        let first_requested_index = match reader.get_first_index() > first_unarchived_index {
            true => first_unarchived_index,
            false => first_unarchived_index.max(log.get_first_needed_index()),
        };
        let tree = PartTree::Sections(first_requested_index);
        fetcher.push_tree(tree, plan.certified.root.sections, files.sections.records.len());
        index.set_summary_deferred(true);
        let (genesis, region) = (config.genesis.clone(), config.signer.region);
        let archive = Archive::new(
            config.settings.archive.clone(),
            &genesis,
            region,
            files.clone(),
            disk.clone(),
        );
        let view = Ledger::new(genesis.clone(), region).get_view();
        Self {
            plan,
            maintainer: index.get_maintainer(),
            history: History::new(genesis, reader.clone(), files, index, index_secret, 0, view),
            archive: ArchiveCopy::new(archive),
        }
    }

    pub fn get_height(&self) -> u64 {
        self.plan.certified.root.height
    }

    /// Returns whether the files have reached the end of the archived entries, which `log` lacks.
    pub fn awaits_log_start(&self, log: &LogCopy) -> bool {
        let height = self.plan.archived_height;
        self.history.files.blocks.records.len() >= height && log.get_first_needed_index() <= height
    }

    /// A failure changes nothing.
    pub fn store_part(
        &mut self,
        VerifiedPart { request, part, leaves, section }: &VerifiedPart,
        log: &mut LogCopy,
    ) -> io::Result<Result<(), PartFailure>> {
        if let Some(section) = section {
            match self.obtain_entries((request.first_index, section), &part.entries, log)? {
                Ok(entries) => {
                    let compact_start = self.plan.compact_start;
                    self.history.append_section_blocks(&entries, &part.records, compact_start)?
                }
                Err(failure) => return Ok(Err(failure)),
            }
        }
        let files = &self.history.files;
        let file = match request.tree {
            PartTree::Checkpoints => &files.checkpoints,
            PartTree::Outcomes(region) => &files.peers[region.index()].outcomes,
            PartTree::Sections(_) => &files.sections,
            tree => unreachable!("{tree:?} was not requested"),
        };
        part.items.iter().zip(leaves).try_for_each(|(item, &leaf)| file.append(item, leaf)).map(Ok)
    }

    /// Returns the entries of the section at `index`, from the encoded page `sent_entries`, the log or
    /// the archive. The log gains them unless they are archived.
    fn obtain_entries(
        &mut self,
        (index, section): (u64, &Section),
        sent_entries: &[u8],
        log: &mut LogCopy,
    ) -> io::Result<Result<Vec<Entry>, PartFailure>> {
        let entries = if !sent_entries.is_empty() {
            let LogPage(entries) = LogPage::decode(sent_entries)?;
            let is_archived = section.totals.height <= self.plan.archived_height;
            (is_archived || log.append_section(section, &entries)?).then_some(entries)
        } else if log.has_section(section) {
            log.read_section(section)?
        } else {
            return Ok(self.archive.read_section(index, section).map_err(PartFailure::Archive));
        };
        Ok(entries.ok_or(PartFailure::Contradiction))
    }

    /// Does one step of the index's flushes and merges, and returns whether there was any.
    pub fn maintain_index(&self) -> io::Result<bool> {
        self.maintainer.run_step(|height| self.history.compute_index_fingerprint(height).map(Some))
    }

    /// Does some steps of the index's summary, after the last part. Returns whether lookups would be
    /// slow without further steps.
    pub fn summarize_index(&self) -> io::Result<bool> {
        /// About 13 MB, between which the replica answers its peers.
        const SUMMARY_STEP_COUNT: usize = 64;
        self.history.index.set_summary_deferred(false);
        for _ in 0..SUMMARY_STEP_COUNT {
            if !self.is_index_behind() {
                return Ok(false);
            }
            self.maintain_index()?;
        }
        Ok(true)
    }

    /// Returns whether further parts must wait for [`Self::maintain_index`].
    pub fn is_index_behind(&self) -> bool {
        self.history.index.is_backlogged()
    }

    /// Makes everything so far durable, and then records it. The log must be synced.
    pub fn store_progress(&mut self, disk: &Arc<dyn Disk>) -> io::Result<()> {
        let History { files, index, .. } = &self.history;
        let height = files.blocks.records.len();
        index.request_flush(height);
        while index.get_durable_height() < height {
            self.maintain_index()?;
        }
        files.sync_all()?;
        let layout = SnapshotLayout { lengths: files.get_lengths(), ..SnapshotLayout::default() };
        Progress::History(self.plan.clone().into(), layout.encode_chunk()).store(&**disk)
    }

    /// Ends the installation. All parts must be stored and durable.
    pub fn finish(&self, disk: &Arc<dyn Disk>) -> io::Result<()> {
        let first_indexes = &self.plan.first_unresolved_channel_batches;
        add_snapshot_trailer(disk, &self.history.files, first_indexes)?;
        Progress::remove(&**disk)
    }
}
