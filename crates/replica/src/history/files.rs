//! The append-only files that execution derives from the log.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zledger_state::Outbox;
use zledger_storage::{Disk, RecordFile, TreeFile};
use zledger_types::{Hash, RegionId, Stream};

use super::block_files::BlockFiles;
use super::resolutions::Resolutions;
use crate::activity::ActivityIndex;

/// Starts the name of every file that can be rebuilt by executing the log.
pub(crate) const DERIVED_PREFIX: &str = "derived-";
/// Starts the name of every file of the id index.
pub(crate) const INDEX_NAME: &str = "derived-ids";
/// A derived file without a header.
pub(crate) const SCRUB_POSITION_NAME: &str = "derived-scrub-position";

/// Returns whether `name` is that of the records of hold batches, or of their offsets.
pub(crate) fn is_outbox_name(name: &str) -> bool {
    name.starts_with(&format!("{DERIVED_PREFIX}holds-")) && !name.contains(".tree")
}

/// Records, each with one leaf in a Merkle tree. A batch of holds gets its leaf once it may be
/// sent.
#[derive(Clone)]
pub(crate) struct HashedFile {
    pub records: RecordFile,
    pub tree: TreeFile,
}

impl HashedFile {
    fn open(disk: &Arc<dyn Disk>, name: &str, length: u64) -> io::Result<Self> {
        Self::open_with_leaf_count(disk, name, length, length)
    }

    fn open_with_leaf_count(
        disk: &Arc<dyn Disk>,
        name: &str,
        length: u64,
        leaf_count: u64,
    ) -> io::Result<Self> {
        Ok(Self {
            records: RecordFile::open(disk.clone(), &format!("{DERIVED_PREFIX}{name}"), length)?,
            tree: TreeFile::open(
                disk.clone(),
                &format!("{DERIVED_PREFIX}{name}.tree"),
                leaf_count,
            )?,
        })
    }

    pub fn append(&self, record: &[u8], leaf: Hash) -> io::Result<()> {
        self.tree.append(leaf)?;
        self.records.append(record)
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
    pub fn open(
        disk: &Arc<dyn Disk>,
        region_count: usize,
        lengths: &FileLengths,
    ) -> io::Result<Self> {
        let peers = (0..region_count).map(|index| {
            let [holds, outcomes, resolutions, received] =
                lengths.peers.get(index).copied().unwrap_or_default();
            let resolutions_name = format!("{DERIVED_PREFIX}resolutions-{index}");
            let leaf_count = *lengths.hold_leaves.get(index).unwrap_or(&holds);
            let holds_name = format!("holds-{index}");
            Ok(PeerFiles {
                holds: HashedFile::open_with_leaf_count(disk, &holds_name, holds, leaf_count)?,
                outcomes: HashedFile::open(disk, &format!("outcomes-{index}"), outcomes)?,
                resolutions: Resolutions::open(disk.clone(), &resolutions_name, resolutions)?,
                received_outcomes: HashedFile::open(disk, &format!("received-{index}"), received)?,
            })
        });
        let is_own_name = |name: &String| {
            name.starts_with(DERIVED_PREFIX)
                && !name.starts_with(INDEX_NAME)
                && !name.ends_with(".tmp")
                && name != SCRUB_POSITION_NAME
        };
        Ok(Self {
            blocks: BlockFiles::open(disk, &format!("{DERIVED_PREFIX}blocks"), lengths.blocks)?,
            checkpoints: HashedFile::open(disk, "checkpoints", lengths.checkpoints)?,
            peers: peers.collect::<io::Result<_>>()?,
            activity: Arc::new(ActivityIndex::open(disk, &lengths.activity)?),
            sections: HashedFile::open(disk, "sections", lengths.sections)?,
            names: disk.list()?.into_iter().filter(is_own_name).collect(),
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
        self.get_stream(peer, stream).records.append(channel_batch)
    }

    fn append_leaf(&mut self, peer: RegionId, stream: Stream, leaf: Hash) -> io::Result<()> {
        self.get_stream(peer, stream).tree.append(leaf)
    }

    fn read_channel_batch(&self, peer: RegionId, stream: Stream, index: u64) -> io::Result<Bytes> {
        self.get_stream(peer, stream).records.read(index)
    }
}
