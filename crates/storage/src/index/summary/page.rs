//! A page of ascending integers in the Elias-Fano code.
//!
//! Each integer is stored as its difference from the first. The `low_width` low bits of all
//! differences are packed after the prefix. A bitmap follows, in which integer `i` sets the bit
//! `i + high bits`. That takes about 2 bits more than the logarithm of the mean gap.

use crate::format::get_array;
use crate::index::PAGE_SIZE;
use crate::index::paged_file::{PAGE_DATA_SIZE, Page};

/// First integer (8), count (2) and overflow flag (1).
const PREFIX_SIZE: usize = 11;
/// Leaves room to align the bitmap to a byte, and to access its end as a whole `u64`.
pub(super) const CAPACITY_BITS: u64 = 8 * (PAGE_DATA_SIZE - PREFIX_SIZE - 9) as u64;
/// A field of this width fits in a `u64` at any bit offset.
pub(super) const MAX_LOW_WIDTH: u32 = 56;

pub(super) struct PageBuilder {
    low_width: u32,
    integers: Vec<u64>,
}

impl PageBuilder {
    pub fn new(low_width: u32) -> Self {
        Self { low_width, integers: Vec::new() }
    }

    /// Adds an integer that is at least the previous one. Returns false if the page is full.
    #[inline]
    pub fn try_add_integer(&mut self, integer: u64) -> bool {
        let high_bits = self.integers.first().map_or(0, |base| (integer - base) >> self.low_width);
        let bit_count = (self.integers.len() as u64 + 1) * u64::from(self.low_width + 1);
        let has_room = bit_count.saturating_add(high_bits) <= CAPACITY_BITS;
        if has_room {
            self.integers.push(integer);
        }
        has_room
    }

    /// Encodes the integers without the checksum, and empties the builder.
    pub fn take_page(&mut self, has_overflow: bool) -> Page {
        let (base, count) = (self.integers.first().copied().unwrap_or(0), self.integers.len());
        let mut page = [0; PAGE_SIZE];
        page[..8].copy_from_slice(&base.to_le_bytes());
        page[8..10].copy_from_slice(&(count as u16).to_le_bytes());
        page[10] = has_overflow.into();
        let (mut offset, mut pending_bits, mut pending_width) = (PREFIX_SIZE, 0, 0);
        for integer in &self.integers {
            pending_bits |= ((integer - base) & get_mask(self.low_width)) << pending_width;
            pending_width += self.low_width;
            page[offset..offset + 8].copy_from_slice(&u64::to_le_bytes(pending_bits));
            offset += pending_width as usize / 8;
            pending_bits >>= pending_width & !7;
            pending_width &= 7;
        }
        let bitmap = &mut page[get_bitmap_offset(count, self.low_width)..];
        for (index, integer) in self.integers.drain(..).enumerate() {
            let position = index + ((integer - base) >> self.low_width) as usize;
            bitmap[position / 8] |= 1 << (position % 8);
        }
        page
    }
}

pub(super) struct SummaryPage<'a> {
    bytes: &'a Page,
    low_width: u32,
    count: usize,
}

impl<'a> SummaryPage<'a> {
    /// Parses a page whose checksum was verified.
    pub fn parse(bytes: &'a Page, low_width: u32) -> Option<Self> {
        let count = u16::from_le_bytes(get_array(bytes, 8));
        let page = Self { bytes, low_width, count: count.into() };
        let is_valid = u64::from(count) * u64::from(low_width + 1) <= CAPACITY_BITS
            && page.list_words().map(u64::count_ones).sum::<u32>() == count.into();
        is_valid.then_some(page)
    }

    /// Returns whether the next page has integers whose home is this page or an earlier one.
    pub fn has_overflow(&self) -> bool {
        self.bytes[10] != 0
    }

    /// Calls `visit` in order with each integer from `min_integer` on, while it returns true.
    /// Returns whether the end was reached.
    #[inline]
    pub fn visit_from(&self, min_integer: u64, mut visit: impl FnMut(u64) -> bool) -> bool {
        let base = u64::from_le_bytes(get_array(self.bytes, 0));
        let min_high_bits = min_integer.saturating_sub(base) >> self.low_width;
        let mut index = 0;
        for (mut word, first_position) in self.list_words().zip((0..).step_by(64)) {
            let end_index = index + u64::from(word.count_ones());
            if first_position + 64 - end_index < min_high_bits {
                index = end_index;
                continue;
            }
            while word != 0 {
                let high_bits = first_position + u64::from(word.trailing_zeros()) - index;
                let difference = high_bits << self.low_width | self.get_low_bits(index as usize);
                let integer = base.wrapping_add(difference);
                if integer >= min_integer && !visit(integer) {
                    return false;
                }
                (word, index) = (word & (word - 1), index + 1);
            }
        }
        true
    }

    fn list_words(&self) -> impl Iterator<Item = u64> {
        let bitmap = &self.bytes[get_bitmap_offset(self.count, self.low_width)..PAGE_DATA_SIZE];
        bitmap.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word))
    }

    fn get_low_bits(&self, index: usize) -> u64 {
        let position = index * self.low_width as usize;
        let word = u64::from_le_bytes(get_array(self.bytes, PREFIX_SIZE + position / 8));
        (word >> (position % 8)) & get_mask(self.low_width)
    }
}

fn get_bitmap_offset(count: usize, low_width: u32) -> usize {
    PREFIX_SIZE + (count * low_width as usize).div_ceil(8)
}

pub(super) fn get_mask(width: u32) -> u64 {
    (1 << width) - 1
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn full_page_returns_each_suffix_of_its_integers() {
        let mut rng = SmallRng::seed_from_u64(1);
        for low_width in 0..=MAX_LOW_WIDTH {
            let (mut builder, mut expected) = (PageBuilder::new(low_width), Vec::new());
            let max_gap = 1 << (low_width + rng.random_range(0..4));
            let mut next = Some(rng.random::<u64>() >> 4);
            while let Some(integer) = next.filter(|&integer| builder.try_add_integer(integer)) {
                expected.push(integer);
                next = integer.checked_add(rng.random_range(0..=max_gap));
            }
            let bytes = builder.take_page(true);
            let page = SummaryPage::parse(&bytes, low_width).unwrap();
            let middle = expected[expected.len() / 2];
            for min_integer in [0, middle, middle + 1, *expected.last().unwrap(), u64::MAX] {
                let mut actual = Vec::new();
                page.visit_from(min_integer, |integer| {
                    actual.push(integer);
                    true
                });
                let start = expected.partition_point(|&integer| integer < min_integer);
                assert!(actual == expected[start..], "width {low_width}, from {min_integer}");
            }
        }
    }
}
