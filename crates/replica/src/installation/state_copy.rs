//! The first phase: what the peers retain only while it is being read.

use std::io;
use std::sync::Arc;

use zledger_state::encode_installed_accounts;
use zledger_storage::{Disk, SnapshotWriter};
use zledger_types::encoding::Format;
use zledger_types::{AccountPage, HoldBatch, RegionId};

use super::fetcher::{Fetcher, VerifiedPart};
use super::offer_search::VerifiedOffer;
use super::progress::HistoryPlan;
use crate::history::{Files, SnapshotLayout};
use crate::state_root::{PartTree, ReplicaSummary};

/// Writes the snapshot and the outboxes.
pub(super) struct StateCopy {
    offer: VerifiedOffer,
    summary_bytes: Vec<u8>,
    /// Present once the summary is complete.
    snapshot: Option<(ReplicaSummary, SnapshotWriter)>,
}

impl StateCopy {
    pub fn start(offer: VerifiedOffer) -> (Self, Fetcher) {
        let (mut fetcher, root) =
            (Fetcher::new(offer.peers.clone(), offer.leader), offer.certified.root);
        fetcher.push_tree(PartTree::Summary(root.height), root.summary, 0);
        (Self { offer, summary_bytes: Vec::new(), snapshot: None }, fetcher)
    }

    pub fn store_part(
        &mut self,
        VerifiedPart { request, part, leaves, .. }: VerifiedPart,
        (disk, files): (&Arc<dyn Disk>, &Files),
        fetcher: &mut Fetcher,
    ) -> io::Result<()> {
        let Some((summary, writer)) = &mut self.snapshot else {
            self.summary_bytes.extend_from_slice(&part.items[0]);
            return if fetcher.is_empty() { self.start_snapshot(disk, fetcher) } else { Ok(()) };
        };
        match request.tree {
            PartTree::Accounts(height) => {
                let page = AccountPage::decode(&part.items[0])?;
                writer.write_chunk(&encode_installed_accounts(&page, height))
            }
            PartTree::HoldLeaves(_, region) => {
                let holds = &files.peers[region.index()].holds;
                let first_open_index = summary.peers[region.index()].open_channel_batches.start;
                // Every replica discards resolved channel batches, and keeps their indexes.
                (request.first_index..).zip(leaves).try_for_each(|(index, leaf)| {
                    holds.tree.append(leaf)?;
                    if index < first_open_index { holds.records.append(&[]) } else { Ok(()) }
                })
            }
            PartTree::OpenChannelBatches(_, region) => {
                let outbox = &files.peers[region.index()].holds.records;
                let append_item =
                    |item: &[u8]| outbox.append(&HoldBatch::decode(item)?.create_stored_form(item));
                part.items.iter().try_for_each(|item| append_item(item))
            }
            tree => unreachable!("{tree:?} was not requested"),
        }
    }

    fn start_snapshot(&mut self, disk: &Arc<dyn Disk>, fetcher: &mut Fetcher) -> io::Result<()> {
        let (summary, root) =
            (ReplicaSummary::decode(&self.summary_bytes)?, self.offer.certified.root);
        let mut layout = SnapshotLayout::decode_chunk(&summary.layout)?;
        layout.lengths.sections = root.sections.size;
        layout.state_root = Some(self.offer.certified.clone());
        let mut writer = SnapshotWriter::create(disk.clone(), root.height)?;
        writer.write_chunk(&layout.encode_chunk())?;
        writer.write_chunk(&summary.state)?;
        fetcher.push_tree(PartTree::Accounts(root.height), root.accounts, 0);
        for (region, peer) in (0..).map(RegionId).zip(&summary.peers) {
            fetcher.push_tree(PartTree::HoldLeaves(root.height, region), peer.holds, 0);
            fetcher.push_tree(PartTree::OpenChannelBatches(root.height, region), peer.open_tree, 0);
        }
        self.snapshot = Some((summary, writer));
        Ok(())
    }

    /// Publishes the snapshot. All parts must be stored.
    pub fn finish(self) -> io::Result<HistoryPlan> {
        let (summary, writer) = self.snapshot.expect("the summary is the first part");
        writer.finish()?;
        let VerifiedOffer { certified, peers, compact_start, archived_height, .. } = self.offer;
        let outcomes = summary.peers.iter().map(|peer| peer.outcomes).collect();
        let first_indexes = summary.peers.iter().map(|peer| peer.open_channel_batches.start);
        Ok(HistoryPlan {
            first_unresolved_channel_batches: first_indexes.collect(),
            certified,
            peers,
            compact_start,
            archived_height,
            checkpoints: summary.checkpoints,
            outcomes,
        })
    }
}
