//! The results and the header tree of the blocks.
//!
//! A block of unbatched transfers has only a few of them, so hashes that are stored once per block
//! are a large part of a transfer's size. From protocol version 4 on, after which no earlier release
//! opens the directory, two kinds are computed when they are read: the low nodes of the header
//! tree, and a header's `previous` hash.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use zledger_merkle::compute_tree_head;
use zledger_storage::{Disk, LeafSource, RecordFile, TreeFile};
use zledger_types::encoding::Format;
use zledger_types::{BlockHeader, Hash};

use super::create_rewritten_block_error;

/// The first record of each group of this many is complete, which bounds the cost of a read.
const GROUP_SIZE: u64 = 16;
/// A record after a larger one is complete too, so that a read of it need not load that one.
const MAX_CHAINED_BYTES: usize = 512;
/// Replaces the tag of a record that lacks `previous`.
const CHAINED_TAG: u8 = 0;
/// The tag and the version of an encoding.
pub(super) const PREFIX_SIZE: usize = 2;

/// Block `height` has index `height - 1`. Clones share the files.
#[derive(Clone)]
pub(crate) struct BlockFiles {
    pub records: BlockRecords,
    pub tree: TreeFile,
    /// The header hash of the last appended record, if the next one may omit it.
    chained_hash: Arc<Mutex<Option<Hash>>>,
}

/// Encoded [`BlockRecord`](super::BlockRecord)s.
#[derive(Clone, Debug)]
pub(crate) struct BlockRecords(RecordFile);

impl BlockFiles {
    pub fn open(disk: &Arc<dyn Disk>, name: &str, length: u64, owner: u64) -> io::Result<Self> {
        let records = BlockRecords(RecordFile::open(disk.clone(), name, length, owner)?);
        let (tree_name, leaves) = (format!("{name}.tree"), Arc::new(records.clone()));
        let tree = TreeFile::open_with_leaves(disk.clone(), &tree_name, length, owner, leaves)?;
        // A restart must not change the stored bytes, which the fingerprint of a snapshot covers.
        let last = length.checked_sub(1).map(|index| records.read(index)).transpose()?;
        let last = last.filter(|record| record.len() <= MAX_CHAINED_BYTES);
        let chained_hash = last.map(|record| hash_header(&record, length - 1)).transpose()?;
        Ok(Self { records, tree, chained_hash: Arc::new(Mutex::new(chained_hash)) })
    }

    /// Makes the blocks from the next group on take less space. Does I/O only the first time.
    pub fn start_compact_layout(&self) -> io::Result<()> {
        self.tree.start_omitting_low_nodes()
    }

    /// Appends the encoded `record` of the block whose header has `header_hash`.
    pub fn append(&self, record: &[u8], header_hash: Hash) -> io::Result<()> {
        let index = self.records.len();
        let next_hash = (record.len() <= MAX_CHAINED_BYTES).then_some(header_hash);
        let chained = std::mem::replace(&mut *self.chained_hash.lock(), next_hash)
            .filter(|_| {
                !index.is_multiple_of(GROUP_SIZE) && self.tree.count_omitted_levels(index) > 0
            })
            .and_then(|previous| {
                let (start, rest) = split_before_previous(record)?;
                Some([&[CHAINED_TAG], &start[1..], rest.strip_prefix(&previous.0)?].concat())
            });
        // A reader of the tree computes its newest leaves from their records, so those come first.
        self.records.0.append(chained.as_deref().unwrap_or(record))?;
        self.tree.append(header_hash)
    }

    /// Returns the root of the tree and a hash of the last records, as of `length` blocks.
    pub fn hash_tails(&self, length: u64) -> io::Result<[Hash; 2]> {
        Ok([compute_tree_head(&self.tree, length)?.root, self.records.0.hash_tail(0..length)?])
    }

    pub fn sync(&self) -> io::Result<()> {
        self.tree.sync()?;
        self.records.0.sync()
    }
}

impl BlockRecords {
    pub fn len(&self) -> u64 {
        self.0.len()
    }

    pub fn read(&self, index: u64) -> io::Result<Bytes> {
        Ok(self.read_range(index..index + 1)?.remove(0))
    }

    /// See [`RecordFile::read_part`]. The part must follow the header, whose stored size varies.
    pub fn read_part(&self, index: u64, end_distance: u32, size: u32) -> io::Result<Vec<u8>> {
        self.0.read_part(index, end_distance, size)
    }

    pub fn read_range(&self, indexes: Range<u64>) -> io::Result<Vec<Bytes>> {
        let (mut records, mut first_index) = (self.0.read_range(indexes.clone())?, indexes.start);
        if records.first().is_some_and(|record| is_chained(record)) {
            let earlier = self.0.read_range(first_index - first_index % GROUP_SIZE..first_index)?;
            let start = earlier.iter().rposition(|record| !is_chained(record));
            let start = start.ok_or_else(|| create_record_error(first_index))?;
            first_index -= (earlier.len() - start) as u64;
            records.splice(..0, earlier.into_iter().skip(start));
        }
        for offset in 1..records.len() {
            if is_chained(&records[offset]) {
                let index = first_index + offset as u64;
                let previous = hash_header(&records[offset - 1], index - 1)?;
                let parts = split_before_previous(&records[offset]);
                let (start, rest) = parts.ok_or_else(|| create_record_error(index))?;
                let tag = &records[offset - 1][..1];
                records[offset] = [tag, &start[1..], &previous.0, rest].concat().into();
            }
        }
        Ok(records.split_off((indexes.start - first_index) as usize))
    }
}

impl LeafSource for BlockRecords {
    fn read_leaves(&self, indexes: Range<u64>) -> io::Result<Vec<Hash>> {
        let records = self.read_range(indexes.start..indexes.end.min(self.len()))?;
        records.iter().zip(indexes).map(|(record, index)| hash_header(record, index)).collect()
    }
}

fn is_chained(record: &[u8]) -> bool {
    record.first() == Some(&CHAINED_TAG)
}

/// A record starts with its header, whose region and height precede `previous`.
fn split_before_previous(record: &[u8]) -> Option<(&[u8], &[u8])> {
    let (_, rest) = postcard::take_from_bytes::<(u8, u64)>(record.get(PREFIX_SIZE..)?).ok()?;
    Some(record.split_at(record.len() - rest.len()))
}

fn hash_header(record: &[u8], index: u64) -> io::Result<Hash> {
    let fields = record.get(PREFIX_SIZE..).unwrap_or_default();
    let header = postcard::take_from_bytes::<BlockHeader>(fields);
    header.map(|(header, _)| header.compute_hash()).map_err(|_| create_record_error(index))
}

fn create_record_error(index: u64) -> io::Error {
    create_rewritten_block_error(index + 1, "its record has no valid header")
}

#[cfg(test)]
mod tests {
    use zledger_merkle::{MemoryTree, NodeSource, prove_inclusion};
    use zledger_state::BlockResults;
    use zledger_storage::MemoryDisk;
    use zledger_types::{RegionId, TreeHead};

    use super::*;
    use crate::history::BlockRecord;

    /// Returns the record and the header hash of each block. Every 23rd record is large.
    fn create_chain(count: u64) -> Vec<(Vec<u8>, Hash)> {
        let mut previous = Hash([1; 32]);
        let create_block = |height| {
            let events = TreeHead { size: height % 5, root: Hash([height as u8; 32]) };
            let (region, time_ms) = (RegionId(2), 1_800_000_000_000 + height);
            let header =
                BlockHeader { region, height, previous, time_ms, is_signing_point: false, events };
            previous = header.compute_hash();
            let subtree_roots = vec![previous; if height % 23 == 0 { 20 } else { 0 }];
            let record = BlockRecord { header, results: BlockResults::default(), subtree_roots };
            (record.encode(), previous)
        };
        (1..=count).map(create_block).collect()
    }

    fn check_contents(files: &BlockFiles, chain: &[(Vec<u8>, Hash)]) {
        let expected_tree = MemoryTree::from_leaves(chain.iter().map(|block| block.1).collect());
        let size = chain.len() as u64;
        assert_eq!(files.tree.head(), expected_tree.head());
        for index in 0..size {
            let end = size.min(index + 1 + index % 20);
            let expected = chain[index as usize..end as usize].iter().map(|block| &block.0);
            assert!(files.records.read_range(index..end).unwrap().iter().eq(expected), "{index}");
            let Ok(path) = prove_inclusion(&expected_tree, index, size);
            assert_eq!(prove_inclusion(&files.tree, index, size).unwrap(), path);
            let Ok(head) = compute_tree_head(&expected_tree, index);
            assert_eq!(compute_tree_head(&files.tree, index).unwrap(), head);
        }
    }

    #[test]
    fn layout_can_change_at_any_height_and_across_power_losses() {
        let chain = create_chain(150);
        for switch_index in [0, 1, 16, 37, 70, 149] {
            for (seed, synced_count) in (0..).zip([0, 5, 16, 38, 48, 71, 131]) {
                let (memory, mut length) = (MemoryDisk::new(), 0);
                let disk: Arc<dyn Disk> = Arc::new(memory.clone());
                for _ in 0..2 {
                    let files = BlockFiles::open(&disk, "blocks", length as u64, 1).unwrap();
                    check_contents(&files, &chain[..length]);
                    for (index, (record, hash)) in chain.iter().enumerate().skip(length) {
                        if index >= switch_index {
                            files.start_compact_layout().unwrap();
                        }
                        if index == synced_count {
                            files.sync().unwrap();
                        }
                        files.append(record, *hash).unwrap();
                    }
                    check_contents(&files, &chain);
                    memory.crash(seed);
                    length = synced_count;
                }
            }
        }
    }

    #[test]
    fn every_leaf_of_the_tree_is_readable_during_an_append() {
        let files = BlockFiles::open(&(Arc::new(MemoryDisk::new()) as _), "blocks", 0, 1).unwrap();
        files.start_compact_layout().unwrap();
        let chain = create_chain(50_000);
        files.append(&chain[0].0, chain[0].1).unwrap();
        std::thread::scope(|scope| {
            let appender = scope.spawn(|| {
                chain[1..].iter().for_each(|(record, hash)| files.append(record, *hash).unwrap());
            });
            while !appender.is_finished() {
                let index = files.tree.len() - 1;
                assert_eq!(files.tree.get_node(0, index).unwrap(), chain[index as usize].1);
            }
        });
    }

    #[test]
    fn compact_layout_saves_over_90_bytes_per_block() {
        let [full_bytes, compact_bytes] = [false, true].map(|is_compact| {
            let memory = MemoryDisk::new();
            let files = BlockFiles::open(&(Arc::new(memory.clone()) as _), "blocks", 0, 1).unwrap();
            if is_compact {
                files.start_compact_layout().unwrap();
            }
            create_chain(1000).iter().for_each(|record| files.append(&record.0, record.1).unwrap());
            files.sync().unwrap();
            memory.get_used_bytes()
        });
        assert!(compact_bytes + 90_000 < full_bytes, "{compact_bytes} and {full_bytes} bytes");
    }
}
