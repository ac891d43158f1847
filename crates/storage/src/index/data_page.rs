//! A page of sorted pairs, stored as differences from the page's least key and least value in as
//! few whole bytes as its greatest differences need.

use super::{PAGE_SIZE, Pair};
use crate::format::{CHECKSUM_SIZE, get_array};

/// Base key (8), base value (8), pair count (2), key width (1) and value width (1).
const PREFIX_SIZE: usize = 20;
/// Leaves room to access the last field as a whole `u64`.
const PAIRS_CAPACITY: usize = PAGE_SIZE - PREFIX_SIZE - CHECKSUM_SIZE - 8;

/// Returns the number of bytes that `difference` needs, at least 1.
fn get_width(difference: u64) -> usize {
    (difference | 1).ilog2() as usize / 8 + 1
}

#[derive(Default)]
pub(super) struct DataPageBuilder {
    pairs: Vec<Pair>,
    min_value: u64,
    max_value: u64,
}

impl DataPageBuilder {
    pub fn is_empty(&self) -> bool {
        self.pairs.is_empty()
    }

    /// Adds a pair whose key is at least the previous one. Returns false if the page is full.
    pub fn try_add_pair(&mut self, (key, value): Pair) -> bool {
        let (base_key, min_value, max_value) = match self.pairs.first() {
            Some(first) => (first.0, self.min_value.min(value), self.max_value.max(value)),
            None => (key, value, value),
        };
        let pair_size = get_width(key - base_key) + get_width(max_value - min_value);
        if (self.pairs.len() + 1) * pair_size > PAIRS_CAPACITY {
            return false;
        }
        (self.min_value, self.max_value) = (min_value, max_value);
        self.pairs.push((key, value));
        true
    }

    /// Encodes the pairs, at least one, without the checksum, and empties the builder.
    pub fn take_page(&mut self) -> [u8; PAGE_SIZE] {
        let base_key = self.pairs[0].0;
        let key_width = get_width(self.pairs[self.pairs.len() - 1].0 - base_key);
        let value_width = get_width(self.max_value - self.min_value);
        let mut page = [0; PAGE_SIZE];
        let mut offset = 0;
        // The zero high bytes of each field are overwritten by the next one.
        let mut write_field = |field: u64, width: usize| {
            page[offset..offset + 8].copy_from_slice(&field.to_le_bytes());
            offset += width;
        };
        write_field(base_key, 8);
        write_field(self.min_value, 8);
        write_field(self.pairs.len() as u64, 2);
        write_field(key_width as u64, 1);
        write_field(value_width as u64, 1);
        for (key, value) in self.pairs.drain(..) {
            write_field(key - base_key, key_width);
            write_field(value - self.min_value, value_width);
        }
        page
    }
}

pub(super) struct DataPage<'a> {
    bytes: &'a [u8],
    base: Pair,
    pair_count: usize,
    key_width: usize,
    value_width: usize,
}

impl<'a> DataPage<'a> {
    /// Parses a page whose checksum was verified and removed.
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let page = Self {
            bytes,
            base: (
                u64::from_le_bytes(get_array(bytes, 0)),
                u64::from_le_bytes(get_array(bytes, 8)),
            ),
            pair_count: u16::from_le_bytes(get_array(bytes, 16)).into(),
            key_width: bytes[18].into(),
            value_width: bytes[19].into(),
        };
        let are_widths_valid =
            [page.key_width, page.value_width].iter().all(|w| (1..=8).contains(w));
        let size = page.pair_count * (page.key_width + page.value_width);
        (are_widths_valid && (1..=PAIRS_CAPACITY).contains(&size)).then_some(page)
    }

    /// Returns the pairs whose keys are at least `min_key`, in order.
    pub fn iterate_from(&self, min_key: u64) -> impl Iterator<Item = Pair> {
        let (mut low, mut high) = (0, self.pair_count);
        while low < high {
            let middle = low.midpoint(high);
            if self.get_pair(middle).0 < min_key { low = middle + 1 } else { high = middle }
        }
        (low..self.pair_count).map(|index| self.get_pair(index))
    }

    fn get_pair(&self, index: usize) -> Pair {
        let read_field = |offset: usize, width: usize| {
            u64::from_le_bytes(get_array(self.bytes, offset)) & (u64::MAX >> (64 - 8 * width))
        };
        let offset = PREFIX_SIZE + index * (self.key_width + self.value_width);
        (
            self.base.0.wrapping_add(read_field(offset, self.key_width)),
            self.base.1.wrapping_add(read_field(offset + self.key_width, self.value_width)),
        )
    }
}
