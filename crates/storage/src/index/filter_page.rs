//! A page with the Bloom filter and the data page directory of one key range.
//!
//! A run divides the key space evenly among its filter pages, and each of them evenly among its
//! partitions. A key therefore determines its page by arithmetic, and no part of a run has to stay
//! in memory. The filter is a split block Bloom filter: a key sets one bit in each word of one
//! cache line.

use std::array;

use super::{PAGE_SIZE, mix_key, scale_to_range};
use crate::format::get_array;

const BLOCK_COUNT: usize = 63;
const BLOCK_SIZE: usize = 64;
const BITS_PER_KEY: usize = 12;
pub(super) const KEYS_PER_PAGE: u64 = (BLOCK_COUNT * BLOCK_SIZE * 8 / BITS_PER_KEY) as u64;
/// The directory and the checksum fill the cache line after the blocks.
pub(super) const PARTITIONS_PER_PAGE: u64 = 15;
const DIRECTORY_OFFSET: usize = BLOCK_COUNT * BLOCK_SIZE;

/// Returns the run-wide index of the partition of `key`.
pub(super) fn get_partition(key: u64, filter_page_count: u64) -> u64 {
    scale_to_range(key, filter_page_count * PARTITIONS_PER_PAGE)
}

/// The filter bits of a key. They are the same in every run.
#[derive(Clone, Copy)]
pub(super) struct Probe {
    block_offset: usize,
    masks: [u64; 8],
}

impl Probe {
    pub fn new(key: u64) -> Self {
        let hash = mix_key(key);
        Self {
            block_offset: scale_to_range(hash, BLOCK_COUNT as u64) as usize * BLOCK_SIZE,
            masks: array::from_fn(|word_index| 1 << ((hash >> (6 * word_index)) & 63)),
        }
    }
}

#[repr(align(64))]
pub(super) struct FilterPage(pub [u8; PAGE_SIZE]);

impl Default for FilterPage {
    fn default() -> Self {
        Self([0; PAGE_SIZE])
    }
}

impl FilterPage {
    pub fn add_key(&mut self, probe: &Probe) {
        let (words, _) = self.0[probe.block_offset..][..BLOCK_SIZE].as_chunks_mut();
        for (word, mask) in words.iter_mut().zip(probe.masks) {
            *word = (u64::from_le_bytes(*word) | mask).to_le_bytes();
        }
    }

    pub fn may_contain(&self, probe: &Probe) -> bool {
        let (words, _) = self.0[probe.block_offset..][..BLOCK_SIZE].as_chunks();
        let words = words.iter().map(|word| u64::from_le_bytes(*word));
        words.zip(probe.masks).fold(0, |missing, (word, mask)| missing | (mask & !word)) == 0
    }

    /// Returns the data page at which a search in `partition` starts, unless the filter excludes
    /// the key of `probe`.
    pub fn find_data_page(&self, partition: u64, probe: &Probe) -> Option<u64> {
        self.may_contain(probe).then(|| self.get_first_data_page(partition))
    }

    /// Returns the first data page that can hold a key of `partition`.
    pub fn get_first_data_page(&self, partition: u64) -> u64 {
        u32::from_le_bytes(get_array(&self.0, get_directory_offset(partition))).into()
    }

    pub fn set_first_data_page(&mut self, partition: u64, data_page_index: u64) {
        let index = u32::try_from(data_page_index).expect("a run is smaller than 16 TiB");
        self.0[get_directory_offset(partition)..][..4].copy_from_slice(&index.to_le_bytes());
    }
}

fn get_directory_offset(partition: u64) -> usize {
    DIRECTORY_OFFSET + 4 * (partition % PARTITIONS_PER_PAGE) as usize
}
