//! Column encodings of up to [`MAX_CHANNEL_BATCH_SIZE`] values, whose count the caller stores.
//!
//! Only the log has them. A reader returns `None` for malformed input, and never panics.

use foldhash::{HashMap, HashMapExt};
use serde::{Serialize, Serializer};

use super::append_encoding;
use super::deliveries::{read_value, read_varint};
use crate::{AccountId, BankId, MAX_CHANNEL_BATCH_SIZE, RegionId};

/// Replaces the bit width in a column of variable-length integers.
const VARIABLE_WIDTH: u8 = u8::MAX;

/// The size of the longest bit-packed column.
const MAX_PACKED_BYTES: usize = MAX_CHANNEL_BATCH_SIZE * size_of::<u64>();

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
pub(crate) fn write_integers(values: impl Iterator<Item = u64> + Clone, buffer: &mut Vec<u8>) {
    let Some(base) = values.clone().min() else { return };
    let distances = values.map(|value| value - base);
    let (mut count, mut union, mut varint_bytes) = (0, 0, 0);
    for distance in distances.clone() {
        (count, union) = (count + 1, union | distance);
        varint_bytes += (distance | 1).ilog2() / 7 + 1;
    }
    let width = u64::BITS - union.leading_zeros();
    if varint_bytes < (count * width).div_ceil(8) {
        append_encoding(&(VARIABLE_WIDTH, base), buffer);
        return distances.for_each(|distance| append_encoding(&distance, buffer));
    }
    append_encoding(&(width as u8, base), buffer);
    let (mut bits, mut bit_count) = (0_u128, 0);
    for distance in distances {
        (bits, bit_count) = (bits | u128::from(distance) << bit_count, bit_count + width);
        if bit_count >= u64::BITS {
            buffer.extend_from_slice(&(bits as u64).to_le_bytes());
            (bits, bit_count) = (bits >> u64::BITS, bit_count - u64::BITS);
        }
    }
    buffer.extend_from_slice(&bits.to_le_bytes()[..bit_count.div_ceil(8) as usize]);
}

/// Reads what [`write_integers`] wrote for `count` values.
pub(crate) fn read_integers(count: usize, input: &mut &[u8]) -> Option<Vec<u64>> {
    if count == 0 {
        return Some(Vec::new());
    }
    let (width, base): (u8, u64) = read_value(input)?;
    let mut values = vec![base; count];
    match width {
        0 => {}
        1..=64 => {
            let packed = input.split_off(..(count * usize::from(width)).div_ceil(8))?;
            add_packed_distances(packed, width.into(), &mut values)?;
        }
        VARIABLE_WIDTH => {
            for value in &mut values {
                let distance = read_varint::<9>(input).or_else(|| read_value(input))?;
                *value = value.wrapping_add(distance);
            }
        }
        _ => return None,
    }
    Some(values)
}

/// Adds `width` bits of `packed` to each of `values`.
fn add_packed_distances(packed: &[u8], width: usize, values: &mut [u64]) -> Option<()> {
    // The padding lets each value be read with one load, and the fixed size removes its bounds check.
    let mut padded = [0; MAX_PACKED_BYTES + size_of::<u128>()];
    padded.get_mut(..packed.len())?.copy_from_slice(packed);
    let (mask, mut bit_index) = (u64::MAX >> (64 - width), 0_usize);
    for value in values {
        let (bytes, shift) = (&padded[bit_index / 8 % MAX_PACKED_BYTES..], bit_index % 8);
        let bits = match width + 7 <= 64 {
            true => u64::from_le_bytes(*bytes.first_chunk()?) >> shift,
            false => (u128::from_le_bytes(*bytes.first_chunk()?) >> shift) as u64,
        };
        (*value, bit_index) = (value.wrapping_add(bits & mask), bit_index.wrapping_add(width));
    }
    Some(())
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

/// Appends which of `values` repeat an earlier one, and which one. Returns the distinct values, in
/// the order of their first occurrence, for the caller to append.
pub(crate) fn write_repeats<T: Copy + Eq + std::hash::Hash>(
    values: impl ExactSizeIterator<Item = T>,
    buffer: &mut Vec<u8>,
) -> Vec<T> {
    let count = values.len();
    let mut indexes_by_value = HashMap::with_capacity(count);
    let mut distinct = Vec::with_capacity(count);
    let (mut flags, mut repeats) = (Vec::with_capacity(count), Vec::with_capacity(count));
    for value in values {
        let index = *indexes_by_value.entry(value).or_insert(distinct.len());
        flags.push(index < distinct.len());
        if index < distinct.len() { repeats.push(index as u64) } else { distinct.push(value) }
    }
    write_integers(flags.iter().map(|&is_repeat| is_repeat.into()), buffer);
    write_integers(repeats.iter().copied(), buffer);
    distinct
}

/// Reads `count` values that [`write_repeats`] wrote. `read_distinct` reads the given number of
/// distinct values.
pub(crate) fn read_repeats<T: Copy>(
    count: usize,
    input: &mut &[u8],
    read_distinct: impl FnOnce(usize, &mut &[u8]) -> Option<Vec<T>>,
) -> Option<Vec<T>> {
    let flags = Flags::read(count, input)?;
    let repeats = read_integers(flags.count_set(), input)?;
    let distinct = read_distinct(count - repeats.len(), input)?;
    if repeats.is_empty() {
        return Some(distinct);
    }
    // Two passes over the set bits have no unpredictable branch for each value.
    let mut values = vec![*distinct.first()?; count];
    let (mut firsts, mut repeats) = (distinct.iter(), repeats.iter());
    Flags(flags.0.map(|word| !word)).truncate(count).visit_set(|index| {
        *values.get_mut(index)? = *firsts.next()?;
        Some(())
    })?;
    flags.visit_set(|index| {
        *values.get_mut(index)? = *distinct.get(usize::try_from(*repeats.next()?).ok()?)?;
        Some(())
    })?;
    Some(values)
}

/// Appends the regions, the banks and the numbers of `accounts`.
pub(crate) fn write_accounts(
    accounts: impl Iterator<Item = AccountId> + Clone,
    buffer: &mut Vec<u8>,
) {
    write_integers(accounts.clone().map(|account| account.region().0.into()), buffer);
    write_integers(accounts.clone().map(|account| account.bank().0.into()), buffer);
    write_integers(accounts.map(AccountId::number), buffer);
}

/// Reads what [`write_accounts`] wrote for `count` accounts.
pub(crate) fn read_accounts(count: usize, input: &mut &[u8]) -> Option<Vec<AccountId>> {
    let (regions, banks) = (read_integers(count, input)?, read_integers(count, input)?);
    let parts = regions.into_iter().zip(banks).zip(read_integers(count, input)?);
    let mut accounts = vec![AccountId::from_bits(0); count];
    for (account, ((region, bank), number)) in accounts.iter_mut().zip(parts) {
        let (region, bank) = (RegionId(region.try_into().ok()?), BankId(bank.try_into().ok()?));
        *account = AccountId::new(region, bank, number)?;
    }
    Some(accounts)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check_round_trip(values: &[u64]) -> usize {
        let mut buffer = Vec::new();
        write_integers(values.iter().copied(), &mut buffer);
        let mut input = &buffer[..];
        assert_eq!(read_integers(values.len(), &mut input).as_deref(), Some(values));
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
    fn outlier_does_not_widen_the_other_values() {
        let values = Vec::from_iter((0..100).chain([u64::MAX]));
        assert_eq!(check_round_trip(&values), 2 + 100 + 10);
    }
}
