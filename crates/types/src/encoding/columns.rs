//! Column encodings of up to [`MAX_CHANNEL_BATCH_SIZE`] values, whose count the caller stores.
//!
//! Only the log has them. A reader returns `None` for malformed input, and never panics. Columns
//! are on the stack, because dozens of allocations per batch took a fifth of the time to decode it.

use serde::{Serialize, Serializer};

use super::append_encoding;
use super::deliveries::{read_value, read_varint};
use crate::{AccountId, BankId, MAX_CHANNEL_BATCH_SIZE, RegionId};

/// Replaces the bit width in a column of variable-length integers.
const VARIABLE_WIDTH: u8 = u8::MAX;

/// The size of the longest bit-packed column.
const MAX_PACKED_BYTES: usize = MAX_CHANNEL_BATCH_SIZE * size_of::<u64>();

/// The size of the hash table that finds repeats.
const REPEAT_SLOT_BITS: u32 = 12;

/// Room for the longest column. The values after its count have no meaning.
pub(crate) type Column = [u64; MAX_CHANNEL_BATCH_SIZE];
pub(crate) const EMPTY_COLUMN: Column = [0; MAX_CHANNEL_BATCH_SIZE];

/// Bit-packed values, and padding that lets each be read or written with one access.
type PaddedBytes = [u8; MAX_PACKED_BYTES + size_of::<u128>()];

/// Serializes like a `[u8]`, with one copy instead of one call for each byte.
pub(crate) struct ByteString<'a>(pub &'a [u8]);

impl Serialize for ByteString<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

/// Reads a number of values.
pub(crate) fn read_count(input: &mut &[u8]) -> Option<usize> {
    read_value(input).filter(|&count| count <= MAX_CHANNEL_BATCH_SIZE)
}

/// Appends a bit width, the least value, and each value's distance from it, lowest bit first. If an
/// outlier makes that longer, the distances are variable-length integers.
#[inline]
pub(crate) fn write_integers(values: impl ExactSizeIterator<Item = u64>, buffer: &mut Vec<u8>) {
    let mut column = EMPTY_COLUMN;
    let column = &mut column[..values.len()];
    column.iter_mut().zip(values).for_each(|(item, value)| *item = value);
    write_column(column, buffer);
}

fn write_column(values: &[u64], buffer: &mut Vec<u8>) {
    let Some(&first) = values.first() else { return };
    let (base, max) =
        values.iter().fold((first, first), |(min, max), &it| (min.min(it), max.max(it)));
    let width = (u64::BITS - (max - base).leading_zeros()) as usize;
    let packed_bytes = (values.len() * width).div_ceil(8);
    let distances = values.iter().map(|value| value.wrapping_sub(base));
    let count_varint_bytes = |distance: u64| (distance | 1).ilog2() as usize / 7 + 1;
    if width > 8 && distances.clone().map(count_varint_bytes).sum::<usize>() < packed_bytes {
        append_encoding(&(VARIABLE_WIDTH, base), buffer);
        return distances.for_each(|distance| append_encoding(&distance, buffer));
    }
    append_encoding(&(width as u8, base), buffer);
    if width == 0 {
        return;
    }
    let (mut words, mut bit_index) = ([0_u64; MAX_CHANNEL_BATCH_SIZE + 1], 0_usize);
    // The bits of the word at `bit_index`. Storing them each time avoids a branch.
    let mut word = 0;
    for distance in distances {
        let (word_index, shift) = (bit_index / 64 % MAX_CHANNEL_BATCH_SIZE, bit_index % 64);
        word |= distance << shift;
        words[word_index] = word;
        word = if shift + width >= 64 { distance >> 1 >> (63 - shift) } else { word };
        bit_index = bit_index.wrapping_add(width);
    }
    words[bit_index / 64] = word;
    let end = buffer.len() + packed_bytes;
    buffer.extend(words[..packed_bytes.div_ceil(8)].iter().flat_map(|word| word.to_le_bytes()));
    buffer.truncate(end);
}

/// Reads what [`write_integers`] wrote for `count` values into `column`.
pub(crate) fn read_integers(count: usize, input: &mut &[u8], column: &mut Column) -> Option<()> {
    if count == 0 {
        return Some(());
    }
    let (width, base): (u8, u64) = read_value(input)?;
    match width {
        0 => column.get_mut(..count)?.fill(base),
        1..=64 => {
            let packed = input.split_off(..(count * usize::from(width)).div_ceil(8))?;
            let mut padded: PaddedBytes = [0; _];
            padded.get_mut(..packed.len())?.copy_from_slice(packed);
            let groups = column.as_chunks_mut().0.get_mut(..count.div_ceil(8))?;
            // A constant width makes every offset and shift within a group a constant.
            macro_rules! unpack_by_width {
                ($($width:literal)*) => {
                    match width {
                        $($width => unpack_groups(&padded, $width, base, groups),)*
                        _ => unpack_groups(&padded, width.into(), base, groups),
                    }
                };
            }
            unpack_by_width!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24);
        }
        VARIABLE_WIDTH => {
            for value in column.get_mut(..count)? {
                *value = base.wrapping_add(read_varint::<9>(input).or_else(|| read_value(input))?);
            }
        }
        _ => return None,
    }
    Some(())
}

/// Sets each value of `groups` to `base` plus the next `width` bits of `padded`.
#[inline(always)]
fn unpack_groups(padded: &PaddedBytes, width: usize, base: u64, groups: &mut [[u64; 8]]) {
    let mask = u64::MAX >> (64 - width);
    for (group_index, group) in groups.iter_mut().enumerate() {
        let bytes = &padded[group_index * width..][..width + size_of::<u128>()];
        for (index, value) in group.iter_mut().enumerate() {
            let (bytes, shift) = (&bytes[index * width / 8..], index * width % 8);
            let bits = match width + 7 <= 64 {
                true => u64::from_le_bytes(*bytes.first_chunk().expect("padded")) >> shift,
                false => {
                    (u128::from_le_bytes(*bytes.first_chunk().expect("padded")) >> shift) as u64
                }
            };
            *value = base.wrapping_add(bits & mask);
        }
    }
}

/// A column of the integers 0 and 1, which is never unpacked.
#[derive(Clone, Copy)]
pub(crate) struct Flags([u64; MAX_CHANNEL_BATCH_SIZE / 64]);

impl Flags {
    /// Reads what [`write_integers`] wrote for `count` flags.
    pub fn read(count: usize, input: &mut &[u8]) -> Option<Self> {
        let mut bytes = [0; MAX_CHANNEL_BATCH_SIZE / 8];
        let used_bytes = bytes.get_mut(..count.div_ceil(8))?;
        match if count == 0 { [0, 0] } else { read_value::<[u8; 2]>(input)? } {
            [0, 0] => {}
            [0, 1] => used_bytes.fill(u8::MAX),
            [1, 0] => used_bytes.copy_from_slice(input.split_off(..used_bytes.len())?),
            _ => return None,
        }
        let words = bytes.as_chunks().0;
        Some(Self(std::array::from_fn(|index| u64::from_le_bytes(words[index]))).truncate(count))
    }

    fn truncate(self, count: usize) -> Self {
        Self(std::array::from_fn(|index| {
            let bit_count = count.saturating_sub(64 * index).min(64) as u32;
            self.0[index] & !u64::MAX.unbounded_shl(bit_count)
        }))
    }

    fn count_set(self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    /// Calls `visit` with the index of each set flag, in order, until it returns `None`.
    #[inline(always)]
    pub fn visit_set(self, mut visit: impl FnMut(usize) -> Option<()>) -> Option<()> {
        for (first_index, mut word) in (0..MAX_CHANNEL_BATCH_SIZE).step_by(64).zip(self.0) {
            while word != 0 {
                visit(first_index | word.trailing_zeros() as usize)?;
                word &= word - 1;
            }
        }
        Some(())
    }
}

/// Appends which of `values` repeat an earlier one, and which one. `write_distinct` then appends the
/// others, in their order. A collision in the hash table can hide a repeat, which only costs bytes.
#[inline]
pub(crate) fn write_repeats(
    values: impl ExactSizeIterator<Item = u64>,
    buffer: &mut Vec<u8>,
    write_distinct: impl FnOnce(&[u64], &mut Vec<u8>),
) {
    let (count, mut distinct_count) = (values.len(), 0);
    let (mut flags, mut repeats, mut distinct) = (EMPTY_COLUMN, EMPTY_COLUMN, EMPTY_COLUMN);
    let mut slots = [0_u8; 1 << REPEAT_SLOT_BITS];
    // With skewed accounts, a branch on `is_repeat` would often be mispredicted.
    for (index, value) in values.enumerate() {
        let hash = value.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - REPEAT_SLOT_BITS);
        let slot = &mut slots[hash as usize];
        let candidate = usize::from(*slot);
        let is_repeat = (candidate < distinct_count) & (distinct[candidate] == value);
        *slot = std::hint::select_unpredictable(is_repeat, *slot, distinct_count as u8);
        flags[index] = is_repeat.into();
        repeats[index - distinct_count] = candidate as u64;
        distinct[distinct_count] = value;
        distinct_count += usize::from(!is_repeat);
    }
    write_column(&flags[..count], buffer);
    write_column(&repeats[..count - distinct_count], buffer);
    write_distinct(&distinct[..distinct_count], buffer);
}

/// Reads `count` values that [`write_repeats`] wrote into `column`. `read_distinct` reads the given
/// number of distinct values.
pub(crate) fn read_repeats(
    count: usize,
    input: &mut &[u8],
    column: &mut Column,
    read_distinct: fn(usize, &mut &[u8], &mut Column) -> Option<()>,
) -> Option<()> {
    let flags = Flags::read(count, input)?;
    let repeat_count = flags.count_set();
    if repeat_count == 0 {
        return read_distinct(count, input, column);
    }
    let (mut repeats, mut distinct) = (EMPTY_COLUMN, EMPTY_COLUMN);
    read_integers(repeat_count, input, &mut repeats)?;
    read_distinct(count - repeat_count, input, &mut distinct)?;
    let distinct = &distinct[..count - repeat_count];
    // Two passes over the set bits have no unpredictable branch for each value.
    let (mut firsts, mut repeats) = (distinct.iter(), repeats.iter());
    Flags(flags.0.map(|word| !word)).truncate(count).visit_set(|index| {
        *column.get_mut(index)? = *firsts.next()?;
        Some(())
    })?;
    flags.visit_set(|index| {
        *column.get_mut(index)? = *distinct.get(usize::try_from(*repeats.next()?).ok()?)?;
        Some(())
    })
}

/// Appends the regions, the banks and the numbers of the accounts with these
/// [bits](AccountId::to_bits).
pub(crate) fn write_accounts(
    bits: impl ExactSizeIterator<Item = u64> + Clone,
    buffer: &mut Vec<u8>,
) {
    let accounts = bits.map(AccountId::from_bits);
    write_integers(accounts.clone().map(|account| account.region().0.into()), buffer);
    write_integers(accounts.clone().map(|account| account.bank().0.into()), buffer);
    write_integers(accounts.map(AccountId::number), buffer);
}

/// Reads the bits of `count` valid accounts, which [`write_accounts`] wrote, into `column`.
pub(crate) fn read_accounts(count: usize, input: &mut &[u8], column: &mut Column) -> Option<()> {
    let (mut regions, mut banks) = (EMPTY_COLUMN, EMPTY_COLUMN);
    for part in [&mut regions, &mut banks, column] {
        read_integers(count, input, part)?;
    }
    for ((value, &region), &bank) in column.get_mut(..count)?.iter_mut().zip(&regions).zip(&banks) {
        let (region, bank) = (RegionId(region.try_into().ok()?), BankId(bank.try_into().ok()?));
        *value = AccountId::new(region, bank, *value)?.to_bits();
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check_round_trip(values: &[u64]) -> usize {
        let mut buffer = Vec::new();
        write_integers(values.iter().copied(), &mut buffer);
        let (mut input, mut column) = (&buffer[..], EMPTY_COLUMN);
        read_integers(values.len(), &mut input, &mut column).unwrap();
        assert_eq!(&column[..values.len()], values);
        assert!(input.is_empty());
        buffer.len()
    }

    #[test]
    fn integers_of_every_width_take_that_many_bits() {
        for (width, count) in (0..=64).flat_map(|width| [2, 7, 8, 9, 256].map(|it| (width, it))) {
            let max_value = ((1_u128 << width) - 1) as u64;
            let values = Vec::from_iter((0..count).map(|index| match index {
                0 => 0,
                _ => max_value - index % (max_value / 2 + 1),
            }));
            assert!(check_round_trip(&values) as u64 <= 2 + (count * width).div_ceil(8));
        }
        assert_eq!(check_round_trip(&[]), 0);
    }

    #[test]
    fn flags_of_every_count_are_read_back() {
        for (count, period) in (0..=256).flat_map(|count| [1, 2, 7, 1000].map(|it| (count, it))) {
            let (is_set, mut buffer) =
                (|index: &usize| (index + 1).is_multiple_of(period), Vec::new());
            write_integers((0..count).map(|index| is_set(&index).into()), &mut buffer);
            let (mut input, mut indexes) = (&buffer[..], Vec::new());
            Flags::read(count, &mut input).unwrap().visit_set(|index| {
                indexes.push(index);
                Some(())
            });
            assert_eq!(indexes, Vec::from_iter((0..count).filter(is_set)), "{count} {period}");
            assert!(input.is_empty());
        }
    }

    #[test]
    fn repeats_are_read_back_even_if_their_hashes_collide() {
        // 4,181 is a Fibonacci number, so its multiples have almost the same hash.
        for (step, period) in [1, 4181].into_iter().flat_map(|it| [(it, 1), (it, 7), (it, 256)]) {
            let values = Vec::from_iter((0..256).map(|index| index % period * step));
            let (mut buffer, mut distinct_count) = (Vec::new(), 0);
            write_repeats(values.iter().copied(), &mut buffer, |distinct, buffer| {
                distinct_count = distinct.len() as u64;
                write_column(distinct, buffer);
            });
            assert_eq!(distinct_count > period, (step, period) == (4181, 7), "{step} {period}");
            let (mut input, mut column) = (&buffer[..], EMPTY_COLUMN);
            read_repeats(256, &mut input, &mut column, read_integers).unwrap();
            assert_eq!((&column[..], input), (&values[..], &[][..]));
        }
    }

    #[test]
    fn outlier_does_not_widen_the_other_values() {
        let values = Vec::from_iter((0..100).chain([u64::MAX]));
        assert_eq!(check_round_trip(&values), 2 + 100 + 10);
    }
}
