//! An append-only array of fixed-size items.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use zledger_merkle::{Hash, hash_leaf};

use super::block_file::BlockFile;
use crate::Disk;
use crate::error::create_input_error;
use crate::format::{CHECKSUM_SIZE, Magic, get_array};

const MAGIC: Magic = *b"ZLARRAYF";

/// An append-only array of `N`-byte items, with 4 bytes of overhead each.
///
/// Clones share the file. One thread appends, and any thread reads or syncs.
#[derive(Clone, Debug)]
pub struct ArrayFile<const N: usize> {
    blocks: Arc<BlockFile>,
}

impl<const N: usize> ArrayFile<N> {
    const BLOCK_SIZE: u64 = (N + CHECKSUM_SIZE) as u64;

    /// Opens the file and truncates it to `length` items, which must have been synced. Creates it
    /// if `length` is 0.
    pub fn open(disk: Arc<dyn Disk>, name: &str, length: u64, owner: u64) -> io::Result<Self> {
        let byte_length = length.saturating_mul(Self::BLOCK_SIZE);
        Ok(Self {
            blocks: Arc::new(BlockFile::open(&*disk, name, MAGIC, N as u64, byte_length, owner)?),
        })
    }

    /// Appends `item`. Does I/O only if 32 MiB were appended without a sync.
    pub fn append(&self, item: &[u8; N]) -> io::Result<()> {
        self.blocks.append_block(item).map(drop)
    }

    /// Returns the item at `index`.
    pub fn read(&self, index: u64) -> io::Result<[u8; N]> {
        self.check_index(index)?;
        let offset = index * Self::BLOCK_SIZE;
        Ok(get_array(&self.blocks.read_block(offset..offset + Self::BLOCK_SIZE)?, 0))
    }

    /// Returns the items at `indexes`, usually with one read.
    pub fn read_range(&self, indexes: Range<u64>) -> io::Result<Vec<[u8; N]>> {
        indexes.clone().next_back().map_or(Ok(()), |last| self.check_index(last))?;
        let offsets = (indexes.start..=indexes.end).map(|index| index * Self::BLOCK_SIZE);
        let blocks = self.blocks.read_blocks(&offsets.collect::<Vec<_>>())?;
        Ok(blocks.iter().map(|block| get_array(block, 0)).collect())
    }

    /// Returns the hash of the last items before `length`, which tells this file from another.
    pub fn hash_tail(&self, length: u64) -> io::Result<Hash> {
        const ITEM_COUNT: u64 = 256;
        Ok(hash_leaf(self.read_range(length.saturating_sub(ITEM_COUNT)..length)?.as_flattened()))
    }

    /// Returns the number of items.
    pub fn len(&self) -> u64 {
        self.blocks.get_length() / Self::BLOCK_SIZE
    }

    /// Returns whether there is no item.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Makes all earlier appends durable, without blocking the appender.
    pub fn sync(&self) -> io::Result<()> {
        self.blocks.sync()
    }

    fn check_index(&self, index: u64) -> io::Result<()> {
        let (length, name) = (self.len(), self.blocks.get_name());
        match index < length {
            true => Ok(()),
            false => {
                Err(create_input_error(format!("index {index} of {name} is not in 0..{length}")))
            }
        }
    }
}
