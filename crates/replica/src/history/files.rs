//! The append-only files that execution derives from the log.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
<<<<<<< HEAD
use zledger_merkle::{
    NodeSource, compute_root, compute_tree_head, hash_leaf, prove_range, verify_range,
};
use zledger_state::{Ledger, Outbox, TreeHeads};
use zledger_storage::{Disk, RecordFile, TreeFile, is_index_file_name};
use zledger_types::encoding::{Format, Tag};
use zledger_types::{Hash, OutcomeBatch, RegionId, Stream};
||||||| 8c602e51
use zledger_state::Outbox;
use zledger_storage::{Disk, RecordFile, TreeFile};
use zledger_types::encoding::{Format, Tag};
use zledger_types::{Hash, RegionId, Stream};
=======
use zledger_state::Outbox;
use zledger_storage::{Disk, RecordFile, TreeFile};
use zledger_types::{Hash, RegionId, Stream};
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947

<<<<<<< HEAD
use super::ExecutedBlock;
use super::resolutions::{Resolution, Resolutions};
||||||| 8c602e51
use super::resolutions::Resolutions;
=======
use super::block_files::BlockFiles;
use super::resolutions::Resolutions;
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
use crate::activity::ActivityIndex;

/// Starts the name of every file that can be rebuilt by executing the log.
const DERIVED_PREFIX: &str = "derived-";
/// Starts the name of every file of the id index.
pub(crate) const INDEX_NAME: &str = "derived-ids";
/// A derived file without a header.
pub(crate) const SCRUB_POSITION_NAME: &str = "derived-scrub-position";

<<<<<<< HEAD
/// Returns whether a replica gives `name` to a derived file. It leaves all other files alone.
pub(crate) fn is_derived_name(name: &str) -> bool {
    is_append_only_name(name) || is_index_file_name(INDEX_NAME, name) || name == SCRUB_POSITION_NAME
}

/// Returns whether `name` is that of one of the [`Files`].
fn is_append_only_name(name: &str) -> bool {
    let Some(name) = name.strip_prefix(DERIVED_PREFIX) else { return false };
    let (stem, extension) = name.split_once('.').unwrap_or((name, ""));
    let is_known_stem = match stem.rsplit_once('-').filter(|it| it.1.parse::<u8>().is_ok()) {
        Some((kind, _)) => {
            matches!(kind, "holds" | "outcomes" | "resolutions" | "received" | "activity-level")
        }
        None => matches!(stem, "blocks" | "checkpoints" | "activity-segments"),
    };
    is_known_stem && matches!(extension, "" | "offsets" | "tree" | "keys" | "nodes")
}

/// Records, each with one leaf in a Merkle tree.
||||||| 8c602e51
/// Records, each with one leaf in a Merkle tree.
=======
/// Returns whether `name` is that of the records of hold batches, or of their offsets.
pub(crate) fn is_outbox_name(name: &str) -> bool {
    name.starts_with(&format!("{DERIVED_PREFIX}holds-")) && !name.contains(".tree")
}

/// Records, each with one leaf in a Merkle tree. A batch of holds gets its leaf once it may be
/// sent.
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
#[derive(Clone)]
pub(crate) struct HashedFile {
    pub records: RecordFile,
    pub tree: TreeFile,
    name: Arc<str>,
}

fn report_foreign_item(name: &str, index: u64) -> io::Error {
    let message = format!("{DERIVED_PREFIX}{name} has data of another history near item {index}");
    io::Error::new(io::ErrorKind::InvalidData, message)
}

impl HashedFile {
<<<<<<< HEAD
    fn open(disk: &Arc<dyn Disk>, name: &str, length: u64, owner: u64) -> io::Result<Self> {
||||||| 8c602e51
    fn open(disk: &Arc<dyn Disk>, name: &str, length: u64) -> io::Result<Self> {
=======
    fn open(disk: &Arc<dyn Disk>, name: &str, length: u64) -> io::Result<Self> {
        Self::open_with_leaf_count(disk, name, length, length)
    }

    fn open_with_leaf_count(
        disk: &Arc<dyn Disk>,
        name: &str,
        length: u64,
        leaf_count: u64,
    ) -> io::Result<Self> {
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
        Ok(Self {
<<<<<<< HEAD
            name: name.into(),
            records: RecordFile::open(
                disk.clone(),
                &format!("{DERIVED_PREFIX}{name}"),
                length,
                owner,
            )?,
            tree: TreeFile::open(
                disk.clone(),
                &format!("{DERIVED_PREFIX}{name}.tree"),
                length,
                owner,
||||||| 8c602e51
            records: RecordFile::open(disk.clone(), &format!("{DERIVED_PREFIX}{name}"), length)?,
            tree: TreeFile::open(disk.clone(), &format!("{DERIVED_PREFIX}{name}.tree"), length)?,
=======
            records: RecordFile::open(disk.clone(), &format!("{DERIVED_PREFIX}{name}"), length)?,
            tree: TreeFile::open(
                disk.clone(),
                &format!("{DERIVED_PREFIX}{name}.tree"),
                leaf_count,
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
            )?,
        })
    }

    pub fn append(&self, record: &[u8], leaf: Hash) -> io::Result<()> {
        self.tree.append(leaf)?;
        self.records.append(record)
    }

<<<<<<< HEAD
    /// Returns the record at `index` of a file whose leaves are the hashes of its records, if it
    /// leads to the root of the tree, which is in memory.
    pub fn read_verified_record(&self, index: u64) -> io::Result<Bytes> {
        let record = self.records.read(index)?;
        self.verify_leaves(index, &[hash_leaf(&record)])?;
        Ok(record)
    }

    /// Verifies the nodes and the retained records at `indexes` of such a file, and returns the size
    /// of those records. No other thread may discard records meanwhile.
    pub fn verify_items(&self, indexes: Range<u64>) -> io::Result<u64> {
        if indexes.is_empty() {
            return Ok(0);
        }
        let leaves = self.tree.read_consistent_leaves(indexes.clone())?;
        let mut leaves = leaves.ok_or_else(|| self.create_mismatch_error(indexes.start))?;
        self.verify_leaves(indexes.start, &leaves)?;
        let retained = indexes.start.max(self.records.get_first_index())..indexes.end;
        let records =
            if retained.is_empty() { Vec::new() } else { self.records.read_range(retained)? };
        if records.iter().rev().any(|record| Some(hash_leaf(record)) != leaves.pop()) {
            return Err(self.create_mismatch_error(indexes.start));
        }
        Ok(records.iter().map(|record| record.len() as u64).sum())
    }

    fn verify_leaves(&self, first_index: u64, leaves: &[Hash]) -> io::Result<()> {
        let (head, end_index) = (self.tree.head(), first_index + leaves.len() as u64);
        let proof = prove_range(&self.tree, first_index..end_index, head.size)?;
        verify_range(leaves, first_index, &proof, &head)
            .map_err(|_| self.create_mismatch_error(first_index))
    }

    fn create_mismatch_error(&self, index: u64) -> io::Error {
        report_foreign_item(&self.name, index)
    }

    /// Returns the root of the tree and a hash of the last records, as of the end of `indexes`.
    fn hash_tails(&self, indexes: Range<u64>) -> io::Result<[Hash; 2]> {
        Ok([compute_tree_head(&self.tree, indexes.end)?.root, self.records.hash_tail(indexes)?])
    }

    fn sync(&self) -> io::Result<()> {
||||||| 8c602e51
    fn sync(&self) -> io::Result<()> {
=======
    pub fn sync(&self) -> io::Result<()> {
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
        self.tree.sync()?;
        self.records.sync()
    }
}

#[derive(Clone)]
pub(crate) struct PeerFiles {
    pub holds: HashedFile,
    pub outcomes: HashedFile,
    pub resolutions: Resolutions,
    /// The prefix of the peer's outcome stream for this region that was applied.
    pub received_outcomes: HashedFile,
}

/// The item counts that a snapshot stores, and to which a restart truncates the files.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct FileLengths {
    blocks: u64,
    checkpoints: u64,
    /// Holds, outcomes, resolutions and received outcomes, by region.
    peers: Vec<[u64; 4]>,
    /// The nodes on each level of the activity index.
    activity: Vec<u64>,
<<<<<<< HEAD
}

impl FileLengths {
    /// Returns these lengths with an empty activity index.
    pub fn without_activity(&self) -> Self {
        Self { activity: Vec::new(), ..self.clone() }
    }
}

/// The first chunk of a snapshot: what the other files must have for it to be usable.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct SnapshotLayout {
    /// The term of the last executed entry.
    pub term: u64,
    pub lengths: FileLengths,
}

impl Format for SnapshotLayout {
    const TAG: Tag = Tag::SnapshotLayout;
||||||| 8c602e51
}

/// The first chunk of a snapshot: what the other files must have for it to be usable.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct SnapshotLayout {
    /// The term of the last executed entry.
    pub term: u64,
    pub lengths: FileLengths,
}

impl Format for SnapshotLayout {
    const TAG: Tag = Tag::SnapshotLayout;
=======
    /// Version 1 lacks it, so [`SnapshotLayout`](super::SnapshotLayout) stores it.
    #[serde(skip)]
    pub sections: u64,
    /// The same for the leaves of each region's holds. Empty if every channel batch has its leaf.
    #[serde(skip)]
    pub hold_leaves: Vec<u64>,
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
}

/// Clones share the files.
#[derive(Clone)]
pub(crate) struct Files {
    /// Block `height` has index `height - 1`.
    pub blocks: BlockFiles,
    /// Checkpoint `number` has index `number - 1`.
    pub checkpoints: HashedFile,
    /// One per region. The region's own stays empty.
    pub peers: Vec<PeerFiles>,
    /// The executor does not append to it, and [`Self::sync`] leaves it out.
    pub activity: Arc<ActivityIndex>,
    /// The [sections](super::section). The same applies to them.
    pub sections: HashedFile,
    /// The names of all these files.
    pub names: Arc<[String]>,
}

impl Files {
    /// `owner` must differ between data directories.
    pub fn open(
        disk: &Arc<dyn Disk>,
        region_count: usize,
        lengths: &FileLengths,
        owner: u64,
    ) -> io::Result<Self> {
        let peers = (0..region_count).map(|index| {
            let [holds, outcomes, resolutions, received] =
                lengths.peers.get(index).copied().unwrap_or_default();
            let resolutions_name = format!("{DERIVED_PREFIX}resolutions-{index}");
            let leaf_count = *lengths.hold_leaves.get(index).unwrap_or(&holds);
            let holds_name = format!("holds-{index}");
            Ok(PeerFiles {
<<<<<<< HEAD
                holds: HashedFile::open(disk, &format!("holds-{index}"), holds, owner)?,
                outcomes: HashedFile::open(disk, &format!("outcomes-{index}"), outcomes, owner)?,
                resolutions: Resolutions::open(
                    disk.clone(),
                    &resolutions_name,
                    resolutions,
                    owner,
                )?,
                received_outcomes: HashedFile::open(
                    disk,
                    &format!("received-{index}"),
                    received,
                    owner,
                )?,
||||||| 8c602e51
                holds: HashedFile::open(disk, &format!("holds-{index}"), holds)?,
                outcomes: HashedFile::open(disk, &format!("outcomes-{index}"), outcomes)?,
                resolutions: Resolutions::open(disk.clone(), &resolutions_name, resolutions)?,
                received_outcomes: HashedFile::open(disk, &format!("received-{index}"), received)?,
=======
                holds: HashedFile::open_with_leaf_count(disk, &holds_name, holds, leaf_count)?,
                outcomes: HashedFile::open(disk, &format!("outcomes-{index}"), outcomes)?,
                resolutions: Resolutions::open(disk.clone(), &resolutions_name, resolutions)?,
                received_outcomes: HashedFile::open(disk, &format!("received-{index}"), received)?,
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
            })
        });
<<<<<<< HEAD
||||||| 8c602e51
        let is_own_name = |name: &String| {
            name.starts_with(DERIVED_PREFIX)
                && !name.starts_with(INDEX_NAME)
                && name != SCRUB_POSITION_NAME
        };
=======
        let is_own_name = |name: &String| {
            name.starts_with(DERIVED_PREFIX)
                && !name.starts_with(INDEX_NAME)
                && !name.ends_with(".tmp")
                && name != SCRUB_POSITION_NAME
        };
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
        Ok(Self {
<<<<<<< HEAD
            blocks: HashedFile::open(disk, "blocks", lengths.blocks, owner)?,
            checkpoints: HashedFile::open(disk, "checkpoints", lengths.checkpoints, owner)?,
||||||| 8c602e51
            blocks: HashedFile::open(disk, "blocks", lengths.blocks)?,
            checkpoints: HashedFile::open(disk, "checkpoints", lengths.checkpoints)?,
=======
            blocks: BlockFiles::open(disk, &format!("{DERIVED_PREFIX}blocks"), lengths.blocks)?,
            checkpoints: HashedFile::open(disk, "checkpoints", lengths.checkpoints)?,
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
            peers: peers.collect::<io::Result<_>>()?,
<<<<<<< HEAD
            activity: Arc::new(ActivityIndex::open(disk, &lengths.activity, owner)?),
            names: disk.list()?.into_iter().filter(|name| is_append_only_name(name)).collect(),
||||||| 8c602e51
            activity: Arc::new(ActivityIndex::open(disk, &lengths.activity)?),
            names: disk.list()?.into_iter().filter(is_own_name).collect(),
=======
            activity: Arc::new(ActivityIndex::open(disk, &lengths.activity)?),
            sections: HashedFile::open(disk, "sections", lengths.sections)?,
            names: disk.list()?.into_iter().filter(is_own_name).collect(),
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
        })
    }

    pub fn list_channel_batch_and_checkpoint_files(&self) -> impl Iterator<Item = &HashedFile> {
        self.peers
            .iter()
            .flat_map(|peer| [&peer.holds, &peer.outcomes, &peer.received_outcomes])
            .chain([&self.checkpoints, &self.sections])
    }

    /// Frees the space of up to `max_count` hold batches before each region's index in
    /// `first_unresolved_channel_batches`, and returns their size.
    pub fn discard_resolved_holds(
        &self,
        first_unresolved_channel_batches: &[u64],
        max_count: u64,
    ) -> io::Result<u64> {
        let outboxes = self.peers.iter().map(|peer| &peer.holds.records);
        let discard = |(outbox, &end_index): (&RecordFile, &u64)| {
            outbox.discard_before(end_index.min(outbox.get_first_index().saturating_add(max_count)))
        };
        outboxes.zip(first_unresolved_channel_batches).map(discard).sum()
    }

    pub fn get_stream(&self, peer: RegionId, stream: Stream) -> &HashedFile {
        let files = &self.peers[peer.index()];
        match stream {
            Stream::Holds => &files.holds,
            Stream::Outcomes => &files.outcomes,
        }
    }

    pub fn get_lengths(&self) -> FileLengths {
        let (activity, sections) = (self.activity.get_node_counts(), self.sections.records.len());
        FileLengths { activity, sections, ..self.get_executed_lengths() }
    }

    /// Omits the files that are built in the background, so all replicas agree on the result.
    pub fn get_executed_lengths(&self) -> FileLengths {
        let peers = self.peers.iter().map(|peer| {
            [
                peer.holds.records.len(),
                peer.outcomes.records.len(),
                peer.resolutions.len(),
                peer.received_outcomes.records.len(),
            ]
        });
        let holds = || self.peers.iter().map(|peer| &peer.holds);
        let has_unsent = holds().any(|file| file.tree.len() != file.records.len());
        let hold_leaves = holds().filter(|_| has_unsent).map(|file| file.tree.len()).collect();
        FileLengths {
            blocks: self.blocks.records.len(),
            checkpoints: self.checkpoints.records.len(),
            hold_leaves,
            peers: peers.collect(),
            ..FileLengths::default()
        }
    }

<<<<<<< HEAD
    /// Returns a hash that tells these files, as of `lengths`, from those of another history. It
    /// reads only their ends, and no hold parcel before `first_unresolved_parcels`.
    pub fn compute_fingerprint(
        &self,
        lengths: &FileLengths,
        first_unresolved_channel_batches: &[u64],
    ) -> io::Result<Hash> {
        let mut hashes = self.activity.hash_tails(&lengths.activity)?;
        hashes.extend(self.blocks.hash_tails(0..lengths.blocks)?);
        hashes.extend(self.checkpoints.hash_tails(0..lengths.checkpoints)?);
        let peers = self.peers.iter().zip(&lengths.peers).zip(first_unresolved_channel_batches);
        for ((peer, &[holds, outcomes, resolutions, received]), &first_unresolved) in peers {
            hashes.extend(peer.holds.hash_tails(first_unresolved..holds)?);
            hashes.extend(peer.outcomes.hash_tails(0..outcomes)?);
            hashes.push(peer.resolutions.hash_tail(resolutions)?);
            hashes.extend(peer.received_outcomes.hash_tails(0..received)?);
        }
        Ok(compute_root(&hashes))
    }

    /// Fails unless the files, which end at the height of `ledger`, have the roots of its trees.
    pub fn verify_roots(&self, ledger: &Ledger) -> io::Result<()> {
        let TreeHeads { blocks, checkpoints, channels } = ledger.get_tree_heads();
        let streams = (self.peers.iter().zip(&channels)).flat_map(|(peer, channel)| {
            [(&peer.holds, channel.holds), (&peer.outcomes, channel.outcomes)]
        });
        let mut pairs = streams.chain([(&self.blocks, blocks), (&self.checkpoints, checkpoints)]);
        let mismatch = pairs.find(|(file, head)| file.tree.head() != *head);
        mismatch.map_or(Ok(()), |(file, head)| Err(file.create_mismatch_error(head.size)))
    }

    /// Compares the last item of each parcel, checkpoint and resolution file with its tree or with
    /// the blocks, for a snapshot that has no fingerprint of them. `read_block` returns `None` for a
    /// malformed block, and for a height that the snapshot does not cover.
    pub fn verify_last_items(
        &self,
        read_block: impl Fn(u64) -> io::Result<Option<ExecutedBlock>>,
    ) -> io::Result<()> {
        for file in self.list_channel_batch_and_checkpoint_files() {
            file.verify_items(file.records.len().saturating_sub(1)..file.records.len())?;
        }
        for (peer, files) in (0..).map(RegionId).zip(&self.peers) {
            let Some(index) = files.resolutions.len().checked_sub(1) else { continue };
            let create_mismatch_error =
                || report_foreign_item(&format!("resolutions-{}", peer.0), index);
            let height = files.resolutions.read(index)?.1.position.height;
            let block = read_block(height)?.ok_or_else(create_mismatch_error)?;
            // A rebuild must not adopt a rewritten block, which its next reader reports.
            if block.get_tree().is_err() {
                continue;
            }
            let last = block.list_resolutions().into_iter().rfind(|it| it.0 == peer);
            let (_, end_sequence, resolution) = last.ok_or_else(create_mismatch_error)?;
            self.verify_resolution(peer, index, (end_sequence, resolution))?;
            if let Some((_, channel_batch)) =
                block.list_received_outcomes().rfind(|it| it.0 == peer)
            {
                let index = files.received_outcomes.records.len().saturating_sub(1);
                self.verify_received_outcomes(peer, index, channel_batch)?;
            }
        }
        Ok(())
    }

    /// Fails unless the item at `index` of the resolutions for `peer` is `expected`.
    pub fn verify_resolution(
        &self,
        peer: RegionId,
        index: u64,
        expected: (u64, Resolution),
    ) -> io::Result<()> {
        let file = &self.peers[peer.index()].resolutions;
        if index >= file.len() || file.read(index)? != expected {
            return Err(report_foreign_item(&format!("resolutions-{}", peer.0), index));
        }
        Ok(())
    }

    /// Fails unless the leaf at `index` of the outcomes from `peer` is that of `expected`.
    pub fn verify_received_outcomes(
        &self,
        peer: RegionId,
        index: u64,
        expected: &OutcomeBatch,
    ) -> io::Result<()> {
        let file = &self.peers[peer.index()].received_outcomes;
        if index >= file.tree.len() || file.tree.get_node(0, index)? != expected.compute_hash() {
            return Err(file.create_mismatch_error(index));
        }
        Ok(())
    }

    /// Returns the hash of the header at `height`, which is at least 1.
    pub fn read_header_hash(&self, height: u64) -> io::Result<Hash> {
        self.blocks.tree.get_node(0, height - 1)
||||||| 8c602e51
=======
    /// Also syncs the files that are built in the background.
    pub fn sync_all(&self) -> io::Result<()> {
        self.sync()?;
        self.activity.sync()?;
        self.sections.sync()
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
    }

    pub fn sync(&self) -> io::Result<()> {
        for peer in &self.peers {
            peer.holds.sync()?;
            peer.outcomes.sync()?;
            peer.resolutions.sync()?;
            peer.received_outcomes.sync()?;
        }
        self.checkpoints.sync()?;
        self.blocks.sync()
    }
}

impl Outbox for Files {
    fn append_channel_batch(
        &mut self,
        peer: RegionId,
        stream: Stream,
        channel_batch: &[u8],
    ) -> io::Result<()> {
        self.get_stream(peer, stream).records.append(channel_batch)
    }

    fn append_leaf(&mut self, peer: RegionId, stream: Stream, leaf: Hash) -> io::Result<()> {
        self.get_stream(peer, stream).tree.append(leaf)
    }

    fn read_channel_batch(&self, peer: RegionId, stream: Stream, index: u64) -> io::Result<Bytes> {
        self.get_stream(peer, stream).read_verified_record(index)
    }
}
