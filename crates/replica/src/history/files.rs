//! The append-only files that execution derives from the log.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zledger_state::Outbox;
use zledger_storage::{Disk, RecordFile, TreeFile};
use zledger_types::encoding::{Format, Tag};
use zledger_types::{Hash, RegionId, Stream};

use super::resolutions::Resolutions;
use crate::activity::ActivityIndex;

/// Starts the name of every file that can be rebuilt by executing the log.
pub(crate) const DERIVED_PREFIX: &str = "derived-";
/// Starts the name of every file of the id index.
pub(crate) const INDEX_NAME: &str = "derived-ids";
/// A derived file without a header.
pub(crate) const SCRUB_POSITION_NAME: &str = "derived-scrub-position";

/// Records, each with one leaf in a Merkle tree.
#[derive(Clone)]
pub(crate) struct HashedFile {
    pub records: RecordFile,
    pub tree: TreeFile,
}

impl HashedFile {
    fn open(disk: &Arc<dyn Disk>, name: &str, length: u64) -> io::Result<Self> {
        Ok(Self {
            records: RecordFile::open(disk.clone(), &format!("{DERIVED_PREFIX}{name}"), length)?,
            tree: TreeFile::open(disk.clone(), &format!("{DERIVED_PREFIX}{name}.tree"), length)?,
        })
    }

    pub fn append(&self, record: &[u8], leaf: Hash) -> io::Result<()> {
        self.tree.append(leaf)?;
        self.records.append(record)
    }

    fn sync(&self) -> io::Result<()> {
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
}

/// Clones share the files.
#[derive(Clone)]
pub(crate) struct Files {
    /// Block `height` has index `height - 1`.
    pub blocks: HashedFile,
    /// Checkpoint `number` has index `number - 1`.
    pub checkpoints: HashedFile,
    /// One per region. The region's own stays empty.
    pub peers: Vec<PeerFiles>,
    /// The executor does not append to it, and [`Self::sync`] leaves it out.
    pub activity: Arc<ActivityIndex>,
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
            Ok(PeerFiles {
                holds: HashedFile::open(disk, &format!("holds-{index}"), holds)?,
                outcomes: HashedFile::open(disk, &format!("outcomes-{index}"), outcomes)?,
                resolutions: Resolutions::open(disk.clone(), &resolutions_name, resolutions)?,
                received_outcomes: HashedFile::open(disk, &format!("received-{index}"), received)?,
            })
        });
        let is_own_name = |name: &String| {
            name.starts_with(DERIVED_PREFIX)
                && !name.starts_with(INDEX_NAME)
                && name != SCRUB_POSITION_NAME
        };
        Ok(Self {
            blocks: HashedFile::open(disk, "blocks", lengths.blocks)?,
            checkpoints: HashedFile::open(disk, "checkpoints", lengths.checkpoints)?,
            peers: peers.collect::<io::Result<_>>()?,
            activity: Arc::new(ActivityIndex::open(disk, &lengths.activity)?),
            names: disk.list()?.into_iter().filter(is_own_name).collect(),
        })
    }

    pub fn list_channel_batch_and_checkpoint_files(&self) -> impl Iterator<Item = &HashedFile> {
        self.peers
            .iter()
            .flat_map(|peer| [&peer.holds, &peer.outcomes, &peer.received_outcomes])
            .chain([&self.checkpoints])
    }

    /// Frees the space of up to `max_count` hold parcels before each region's index in
    /// `first_unresolved_parcels`, and returns their size.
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
        let peers = self.peers.iter().map(|peer| {
            [
                peer.holds.records.len(),
                peer.outcomes.records.len(),
                peer.resolutions.len(),
                peer.received_outcomes.records.len(),
            ]
        });
        FileLengths {
            blocks: self.blocks.records.len(),
            checkpoints: self.checkpoints.records.len(),
            peers: peers.collect(),
            activity: self.activity.get_node_counts(),
        }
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
        leaf: Hash,
    ) -> io::Result<()> {
        self.get_stream(peer, stream).append(channel_batch, leaf)
    }

    fn read_channel_batch(&self, peer: RegionId, stream: Stream, index: u64) -> io::Result<Bytes> {
        self.get_stream(peer, stream).records.read(index)
    }
}
