//! A page of sorted pairs, each in three bit fields of the least widths that the page needs: the gap
//! from the previous key, and the high and the low part of the value.

use super::{PAGE_SIZE, Pair, VALUE_LOW_BITS};
use crate::format::{CHECKSUM_SIZE, get_array};

/// First key (8), least high part (8), pair count (2) and the three widths (1 each).
const PREFIX_SIZE: usize = 21;
/// Leaves room to access the last field as a whole `u128`.
const CAPACITY_BITS: usize = 8 * (PAGE_SIZE - PREFIX_SIZE - CHECKSUM_SIZE - 16);
/// Added to the first width. Earlier releases store at most 8 there, and so refuse the page.
const FORMAT_MARKER: u8 = 0x80;

/// Returns the number of bits that `field` needs, at least 1.
fn get_width(field: u64) -> usize {
    (field | 1).ilog2() as usize + 1
}

fn split_value(value: u64) -> (u64, u64) {
    (value >> VALUE_LOW_BITS, value % (1 << VALUE_LOW_BITS))
}

/// The extremes of a page's fields.
#[derive(Clone, Copy, Default)]
struct Bounds {
    max_gap: u64,
    min_high: u64,
    max_high: u64,
    max_low: u64,
}

impl Bounds {
    fn get_widths(self) -> [usize; 3] {
        [self.max_gap, self.max_high - self.min_high, self.max_low].map(get_width)
    }
}

#[derive(Default)]
pub(super) struct DataPageBuilder {
    pairs: Vec<Pair>,
    bounds: Bounds,
}

impl DataPageBuilder {
    pub fn is_empty(&self) -> bool {
        self.pairs.is_empty()
    }

    /// Adds a pair whose key is at least the previous one. Returns false if the page is full.
    pub fn try_add_pair(&mut self, (key, value): Pair) -> bool {
        let ((high, low), old) = (split_value(value), self.bounds);
        let bounds = match self.pairs.last() {
            Some(last) => Bounds {
                max_gap: old.max_gap.max(key - last.0),
                min_high: old.min_high.min(high),
                max_high: old.max_high.max(high),
                max_low: old.max_low.max(low),
            },
            None => Bounds { max_gap: 0, min_high: high, max_high: high, max_low: low },
        };
        if (self.pairs.len() + 1) * bounds.get_widths().iter().sum::<usize>() > CAPACITY_BITS {
            return false;
        }
        self.bounds = bounds;
        self.pairs.push((key, value));
        true
    }

    /// Encodes the pairs, at least one, without the checksum, and empties the builder.
    pub fn take_page(&mut self) -> [u8; PAGE_SIZE] {
        let (mut previous_key, min_high) = (self.pairs[0].0, self.bounds.min_high);
        let (widths, mut page) = (self.bounds.get_widths(), [0; PAGE_SIZE]);
        page[..8].copy_from_slice(&previous_key.to_le_bytes());
        page[8..16].copy_from_slice(&min_high.to_le_bytes());
        page[16..18].copy_from_slice(&(self.pairs.len() as u16).to_le_bytes());
        page[18..PREFIX_SIZE].copy_from_slice(&widths.map(|width| width as u8));
        page[18] |= FORMAT_MARKER;
        let (mut offset, mut pending_bits, mut pending_width) = (PREFIX_SIZE, 0_u128, 0);
        let mut write_field = |field: u64, width: usize| {
            pending_bits |= u128::from(field) << pending_width;
            pending_width += width;
            page[offset..offset + 16].copy_from_slice(&pending_bits.to_le_bytes());
            offset += pending_width / 8;
            pending_bits >>= pending_width & !7;
            pending_width &= 7;
        };
        for (key, value) in self.pairs.drain(..) {
            let (high, low) = split_value(value);
            write_field(key - std::mem::replace(&mut previous_key, key), widths[0]);
            write_field((high - min_high) << widths[2] | low, widths[1] + widths[2]);
        }
        page
    }
}

pub(super) struct DataPage<'a> {
    bytes: &'a [u8],
    pair_count: usize,
    /// Those of the gap, the high part and the low part.
    widths: [usize; 3],
}

impl<'a> DataPage<'a> {
    /// Parses a page whose checksum was verified and removed.
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let pair_count = u16::from_le_bytes(get_array(bytes, 16)).into();
        let widths = [bytes[18] ^ FORMAT_MARKER, bytes[19], bytes[20]].map(usize::from);
        let max_widths = [64, 64 - VALUE_LOW_BITS as usize, VALUE_LOW_BITS as usize];
        let are_widths_valid =
            widths.iter().zip(max_widths).all(|(it, max)| (1..=max).contains(it));
        let bit_count = pair_count * widths.iter().sum::<usize>();
        (are_widths_valid && (1..=CAPACITY_BITS).contains(&bit_count)).then_some(Self {
            bytes,
            pair_count,
            widths,
        })
    }

    /// Returns the pairs whose keys are at least `min_key`, in order.
    pub fn iterate_from(&self, min_key: u64) -> impl Iterator<Item = Pair> {
        let [gap_width, high_width, low_width] = self.widths;
        let [mut key, min_high] = [0, 8].map(|it| u64::from_le_bytes(get_array(self.bytes, it)));
        let pair_width = gap_width + high_width + low_width;
        (0..self.pair_count).filter_map(move |index| {
            key = key.wrapping_add(self.read_field(index * pair_width, gap_width));
            (key >= min_key).then(|| {
                let parts = self.read_field(index * pair_width + gap_width, high_width + low_width);
                let high = min_high.wrapping_add(parts >> low_width);
                (key, high << VALUE_LOW_BITS | parts & ((1 << low_width) - 1))
            })
        })
    }

    #[inline]
    fn read_field(&self, bit_offset: usize, width: usize) -> u64 {
        let word = u128::from_le_bytes(get_array(self.bytes, PREFIX_SIZE + bit_offset / 8));
        (word >> (bit_offset % 8)) as u64 & (u64::MAX >> (64 - width))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Fills a page from `pairs`, requires it to return them, and returns their count.
    fn fill_page(pairs: &[Pair]) -> usize {
        let mut builder = DataPageBuilder::default();
        let count = pairs.iter().take_while(|&&pair| builder.try_add_pair(pair)).count();
        let bytes = builder.take_page();
        assert_eq!(bytes[PAGE_SIZE - CHECKSUM_SIZE..], [0; CHECKSUM_SIZE]);
        let page = DataPage::parse(&bytes[..PAGE_SIZE - CHECKSUM_SIZE]).unwrap();
        for min_key in [0, pairs[count / 2].0, pairs[count - 1].0, u64::MAX] {
            let expected = pairs[..count].iter().copied().filter(|pair| pair.0 >= min_key);
            assert!(page.iterate_from(min_key).eq(expected));
        }
        count
    }

    #[test]
    fn pairs_of_any_widths_are_returned() {
        let mut random = SmallRng::seed_from_u64(1);
        assert_eq!(fill_page(&[(0, u64::MAX), (u64::MAX, 0)]), 2);
        assert_eq!(fill_page(&[(7, 7); 20_000]), CAPACITY_BITS / 5);
        for _ in 0..500 {
            let [key_shift, value_shift] = [(); 2].map(|()| random.random_range(0..64));
            let pairs = (0..random.random_range(1..2000)).map(|_| {
                (random.random::<u64>() >> key_shift, random.random::<u64>() >> value_shift)
            });
            let mut pairs = Vec::from_iter(pairs);
            pairs.sort_unstable();
            fill_page(&pairs);
        }
    }

    #[test]
    fn position_in_a_final_run_takes_under_9_bytes() {
        let mut random = SmallRng::seed_from_u64(2);
        // A run of 2^24 ids in blocks of 16.
        let mut pairs = Vec::from_iter((0..1024).map(|_| {
            let (height, index) =
                (random.random_range(1_u64 << 30..1025 << 20), random.random_range(0..16_u64));
            (random.random::<u64>() >> 14, height << VALUE_LOW_BITS | index)
        }));
        pairs.sort_unstable();
        assert!(9 * fill_page(&pairs) > PAGE_SIZE);
    }

    #[test]
    fn page_of_an_earlier_release_is_refused() {
        let mut bytes = [0; PAGE_SIZE - CHECKSUM_SIZE];
        bytes[16..21].copy_from_slice(&[1, 0, 7, 4, 1]);
        assert!(DataPage::parse(&bytes).is_none());
    }
}
