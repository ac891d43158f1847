//! The append-only files that execution derives from the log.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zledger_merkle::{
    NodeSource, compute_root, compute_tree_head, hash_leaf, prove_range, verify_range,
};
use zledger_state::{Ledger, Outbox, TreeHeads};
use zledger_storage::{Disk, RecordFile, TreeFile, is_index_file_name};
use zledger_types::encoding::Format;
use zledger_types::encoding::Tag;
use zledger_types::{
    CancellationMask, Checkpoint, Hash, HoldBatch, MaskTable, OutcomeBatch, RegionId, Stream,
};

use super::ExecutedBlock;
use super::block_files::BlockFiles;
use super::record_hashes::RecordHashes;
use super::resolutions::{Resolution, Resolutions};
use crate::activity::ActivityIndex;

/// Starts the name of every file that can be rebuilt by executing the log.
const DERIVED_PREFIX: &str = "derived-";
/// Starts the name of every file of the id index.
pub(crate) const INDEX_NAME: &str = "derived-ids";
/// A derived file without a header.
pub(crate) const SCRUB_POSITION_NAME: &str = "derived-scrub-position";

/// Returns whether a replica gives `name` to a derived file. It leaves all other files alone.
pub(crate) fn is_derived_name(name: &str) -> bool {
    is_append_only_name(name)
        || name.strip_suffix(".tmp").is_some_and(is_length_name)
        || is_index_file_name(INDEX_NAME, name)
        || name == SCRUB_POSITION_NAME
}

fn is_length_name(name: &str) -> bool {
    is_append_only_name(name) && (name.ends_with(".length") || name.ends_with(".start"))
}

/// Returns whether `name` is that of one of the [`Files`].
fn is_append_only_name(name: &str) -> bool {
    let Some(name) = name.strip_prefix(DERIVED_PREFIX) else { return false };
    let (stem, extension) = name.split_once('.').unwrap_or((name, ""));
    let is_known_stem = match stem.rsplit_once('-').filter(|it| it.1.parse::<u8>().is_ok()) {
        Some((kind, _)) => {
            matches!(
                kind,
                "holds"
                    | "outcomes"
                    | "resolutions"
                    | "received"
                    | "activity-level"
                    | "activity-search"
            )
        }
        None => matches!(
            stem,
            "blocks"
                | "checkpoints"
                | "sections"
                | "activity-segments"
                | "activity-flows"
                | "activity-search-headers"
        ),
    };
    is_known_stem
        && matches!(extension, "" | "offsets" | "tree" | "keys" | "nodes" | "tree.start" | "length")
}

/// Records, each with one leaf in a Merkle tree. A batch of holds gets its leaf once it may be
/// sent.
#[derive(Clone)]
pub(crate) struct HashedFile {
    pub records: RecordFile,
    pub tree: TreeFile,
    name: Arc<str>,
    record_hashes: Arc<RecordHashes>,
}

/// A checkpoint is hashed with its heads concealed, and a hold batch decompressed.
fn hash_record(record: &[u8]) -> Hash {
    match record.first() == Some(&(Tag::Checkpoint as u8)) {
        true => Checkpoint::hash_encoding(record),
        false => hash_leaf(HoldBatch::decompress(record).as_deref().unwrap_or(record)),
    }
}

fn create_foreign_item_error(name: &str, index: u64) -> io::Error {
    let message = format!("{DERIVED_PREFIX}{name} has data of another history near item {index}");
    io::Error::new(io::ErrorKind::InvalidData, message)
}

impl HashedFile {
    fn open(disk: &Arc<dyn Disk>, name: &str, length: u64, owner: u64) -> io::Result<Self> {
        Self::open_with_leaf_count(disk, name, length, length, owner)
    }

    fn open_with_leaf_count(
        disk: &Arc<dyn Disk>,
        name: &str,
        length: u64,
        leaf_count: u64,
        owner: u64,
    ) -> io::Result<Self> {
        Ok(Self {
            record_hashes: Arc::default(),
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
                leaf_count,
                owner,
            )?,
        })
    }

    /// `unsent_hashes` are those of the records without leaves.
    pub(super) fn load_record_hashes(
        &self,
        unsent_hashes: impl Iterator<Item = Hash>,
        masks: MaskTable,
    ) {
        self.record_hashes.load((self.tree.len()..).zip(unsent_hashes), masks);
    }

    pub fn append(&self, record: &[u8], leaf: Hash) -> io::Result<()> {
        self.tree.append(leaf)?;
        self.records.append(record)
    }

    /// Returns the record at `index`, if it leads to the root of the tree, which is in memory, or has
    /// the hash that execution gave it.
    pub fn read_verified_record(&self, index: u64) -> io::Result<Bytes> {
        let record = self.records.read(index)?;
        self.verify_records(index, std::slice::from_ref(&record))?;
        Ok(record)
    }

    /// Makes the hold batch `record` at `index` readable, if it leads to the root with `mask`.
    pub fn adopt_masked_record(
        &self,
        index: u64,
        record: &[u8],
        mask: &CancellationMask,
    ) -> io::Result<()> {
        let hash = hash_record(record);
        self.verify_leaves(index, &[mask.compute_leaf(hash)])?;
        self.record_hashes.insert_hash(index, hash);
        Ok(())
    }

    /// Like [`Self::read_verified_record`], for consecutive records.
    pub fn read_verified_range(&self, indexes: Range<u64>) -> io::Result<Vec<Bytes>> {
        let records = self.records.read_range(indexes.clone())?;
        self.verify_records(indexes.start, &records)?;
        Ok(records)
    }

    /// Verifies the nodes and the retained records at `indexes`, and returns the size of those
    /// records. No other thread may discard records meanwhile.
    pub fn verify_items(&self, indexes: Range<u64>) -> io::Result<u64> {
        let leaf_indexes = indexes.start..indexes.end.min(self.tree.len());
        if !leaf_indexes.is_empty() {
            let leaves = self.tree.read_consistent_leaves(leaf_indexes)?;
            let leaves = leaves.ok_or_else(|| self.create_mismatch_error(indexes.start))?;
            self.verify_leaves(indexes.start, &leaves)?;
        }
        let retained = indexes.start.max(self.records.get_first_index())..indexes.end;
        let records =
            if retained.is_empty() { Vec::new() } else { self.read_verified_range(retained)? };
        Ok(records.iter().map(|record| record.len() as u64).sum())
    }

    fn verify_records(&self, first_index: u64, records: &[Bytes]) -> io::Result<()> {
        let result = self.compare_records(first_index, records);
        // A discard since the read has removed the hashes. A second read reports that.
        if result.is_err() && first_index < self.records.get_first_index() {
            self.records.read(first_index)?;
        }
        result
    }

    fn compare_records(&self, first_index: u64, records: &[Bytes]) -> io::Result<()> {
        let (mut start, mut leaves) = (first_index, Vec::new());
        for (index, record) in (first_index..).zip(records) {
            let Some(expected) = self.record_hashes.get_hash(index) else {
                leaves.push(self.record_hashes.compute_leaf(record, hash_record(record)));
                continue;
            };
            // Execution hashes the stored form, and a snapshot has the hash of the canonical one.
            if hash_leaf(record) != expected && hash_record(record) != expected {
                return Err(self.create_mismatch_error(index));
            }
            self.verify_leaves(start, &std::mem::take(&mut leaves))?;
            start = index + 1;
        }
        self.verify_leaves(start, &leaves)
    }

    fn verify_leaves(&self, first_index: u64, leaves: &[Hash]) -> io::Result<()> {
        let (head, end_index) = (self.tree.head(), first_index + leaves.len() as u64);
        if leaves.is_empty() {
            return Ok(());
        }
        if end_index > head.size {
            return Err(self.create_mismatch_error(first_index));
        }
        let proof = prove_range(&self.tree, first_index..end_index, head.size)?;
        verify_range(leaves, first_index, &proof, &head)
            .map_err(|_| self.create_mismatch_error(first_index))
    }

    fn create_mismatch_error(&self, index: u64) -> io::Error {
        create_foreign_item_error(&self.name, index)
    }

    /// Returns the root of the first `leaf_count` leaves, and a hash of the last records of `indexes`.
    fn hash_tails(&self, indexes: Range<u64>, leaf_count: u64) -> io::Result<[Hash; 2]> {
        Ok([compute_tree_head(&self.tree, leaf_count)?.root, self.records.hash_tail(indexes)?])
    }

    pub fn sync(&self) -> io::Result<()> {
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
    /// Version 1 lacks it, so [`SnapshotLayout`](super::SnapshotLayout) stores it.
    #[serde(skip)]
    pub sections: u64,
    /// The same for the leaves of each region's holds. Empty if every channel batch has its leaf.
    #[serde(skip)]
    pub hold_leaves: Vec<u64>,
}

impl FileLengths {
    fn get_hold_leaf_count(&self, region_index: usize) -> u64 {
        let record_count = self.peers.get(region_index).map_or(0, |lengths| lengths[0]);
        self.hold_leaves.get(region_index).copied().unwrap_or(record_count)
    }

    /// Returns these lengths with an empty activity index.
    pub fn without_activity(&self) -> Self {
        Self { activity: Vec::new(), ..self.clone() }
    }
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
        let blocks =
            BlockFiles::open(disk, &format!("{DERIVED_PREFIX}blocks"), lengths.blocks, owner)?;
        let activity = ActivityIndex::open(disk, &lengths.activity, owner)?;
        activity.verify_headers(&blocks.tree)?;
        let peers = (0..region_count).map(|index| {
            let [holds, outcomes, resolutions, received] =
                lengths.peers.get(index).copied().unwrap_or_default();
            let resolutions_name = format!("{DERIVED_PREFIX}resolutions-{index}");
            let leaf_count = lengths.get_hold_leaf_count(index);
            let holds_name = format!("holds-{index}");
            Ok(PeerFiles {
                holds: HashedFile::open_with_leaf_count(
                    disk,
                    &holds_name,
                    holds,
                    leaf_count,
                    owner,
                )?,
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
            })
        });
        Ok(Self {
            blocks,
            checkpoints: HashedFile::open(disk, "checkpoints", lengths.checkpoints, owner)?,
            peers: peers.collect::<io::Result<_>>()?,
            activity: Arc::new(activity),
            sections: HashedFile::open(disk, "sections", lengths.sections, owner)?,
            names: disk.list()?.into_iter().filter(|name| is_append_only_name(name)).collect(),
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
        let outboxes = self.peers.iter().map(|peer| &peer.holds);
        let discard =
            |(HashedFile { records, record_hashes, .. }, &end_index): (&HashedFile, &u64)| {
                let end_index = end_index.min(records.get_first_index().saturating_add(max_count));
                records
                    .discard_before(end_index)
                    .inspect(|_| record_hashes.remove_before(end_index))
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

    /// Returns a hash that tells these files, as of `lengths`, from those of another history. It
    /// reads only their ends, and no hold parcel before `first_unresolved_parcels`.
    pub fn compute_fingerprint(
        &self,
        lengths: &FileLengths,
        first_unresolved_channel_batches: &[u64],
    ) -> io::Result<Hash> {
        let mut hashes = self.activity.hash_tails(&lengths.activity)?;
        hashes.extend(self.blocks.hash_tails(lengths.blocks)?);
        hashes.extend(self.checkpoints.hash_tails(0..lengths.checkpoints, lengths.checkpoints)?);
        let peers = self.peers.iter().zip(&lengths.peers).zip(first_unresolved_channel_batches);
        for (index, ((peer, &[holds, outcomes, resolutions, received]), &first_unresolved)) in
            peers.enumerate()
        {
            hashes.extend(
                peer.holds
                    .hash_tails(first_unresolved..holds, lengths.get_hold_leaf_count(index))?,
            );
            hashes.extend(peer.outcomes.hash_tails(0..outcomes, outcomes)?);
            hashes.push(peer.resolutions.hash_tail(resolutions)?);
            hashes.extend(peer.received_outcomes.hash_tails(0..received, received)?);
        }
        // Without sections, the result is that of release 0.3.
        if lengths.sections > 0 {
            hashes.extend(self.sections.hash_tails(0..lengths.sections, lengths.sections)?);
        }
        Ok(compute_root(&hashes))
    }

    /// Fails unless the files, which end at the height of `ledger`, have the roots of its trees.
    pub fn verify_roots(&self, ledger: &Ledger) -> io::Result<()> {
        let TreeHeads { blocks, checkpoints, channels } = ledger.get_tree_heads();
        let streams = (self.peers.iter().zip(&channels)).flat_map(|(peer, channel)| {
            [(&peer.holds, channel.holds), (&peer.outcomes, channel.outcomes)]
        });
        if self.blocks.tree.head() != blocks {
            return Err(create_foreign_item_error("blocks", blocks.size));
        }
        let mut pairs = streams.chain([(&self.checkpoints, checkpoints)]);
        let mismatch = pairs.find(|(file, head)| file.tree.head() != *head);
        mismatch.map_or(Ok(()), |(file, head)| Err(file.create_mismatch_error(head.size)))
    }

    /// Takes what verifies the hold batches whose leaves are missing or masked from `ledger`, at whose
    /// height the files end.
    pub fn load_record_hashes(&self, ledger: &Ledger) {
        let channels = ledger.get_view().channels.into_iter();
        for ((peer, files), channel) in (0..).map(RegionId).zip(&self.peers).zip(channels) {
            files
                .holds
                .load_record_hashes(ledger.list_unsent_hashes(peer), channel.cancellations.masks);
        }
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
                || create_foreign_item_error(&format!("resolutions-{}", peer.0), index);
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
            return Err(create_foreign_item_error(&format!("resolutions-{}", peer.0), index));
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
    }

    /// Also syncs the files that are built in the background.
    pub fn sync_all(&self) -> io::Result<()> {
        self.sync()?;
        self.activity.sync()?;
        self.sections.sync()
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
        let HashedFile { records, record_hashes, .. } = self.get_stream(peer, stream);
        record_hashes.insert_hash(records.len(), hash_leaf(channel_batch));
        records.append(channel_batch)
    }

    fn append_leaf(&mut self, peer: RegionId, stream: Stream, leaf: Hash) -> io::Result<()> {
        let HashedFile { tree, record_hashes, .. } = self.get_stream(peer, stream);
        tree.append(leaf).map(|()| record_hashes.remove_if_leaf(tree.len() - 1, leaf))
    }

    fn read_channel_batch(&self, peer: RegionId, stream: Stream, index: u64) -> io::Result<Bytes> {
        self.get_stream(peer, stream).read_verified_record(index)
    }
}
