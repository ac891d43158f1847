//! Column encodings of up to [`MAX_CHANNEL_BATCH_SIZE`] values, whose count the caller stores.
//!
//! Only the log has them. A reader returns `None` for malformed input, and never panics.

use foldhash::{HashMap, HashMapExt};
use serde::{Serialize, Serializer};

use super::append_encoding;
use super::deliveries::read_value;
use crate::{AccountId, BankId, MAX_CHANNEL_BATCH_SIZE, RegionId};

/// Replaces the bit width in a column of variable-length integers.
const VARIABLE_WIDTH: u8 = u8::MAX;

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
    if width == VARIABLE_WIDTH {
        return (0..count).map(|_| Some(base.wrapping_add(read_value(input)?))).collect();
    }
    if width == 0 {
        return Some(vec![base; count]);
    }
    let mask = u64::try_from(1_u128.checked_shl(width.into())? - 1).ok()?;
    let width = usize::from(width);
    let packed = input.split_off(..(count * width).div_ceil(8))?;
    // The padding lets each value be read with one load.
    let padded = [packed, &[0; size_of::<u128>()]].concat();
    let unpack_value = |index| {
        let bit_index: usize = index * width;
        let bytes = padded[bit_index / 8..].first_chunk().expect("the padding covers a load");
        base.wrapping_add((u128::from_le_bytes(*bytes) >> (bit_index % 8)) as u64 & mask)
    };
    Some((0..count).map(unpack_value).collect())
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
    let flags = read_integers(count, input)?;
    let repeat_count = flags.iter().filter(|&&flag| flag != 0).count();
    let mut repeats = read_integers(repeat_count, input)?;
    // Every iteration reads the next repeat, so that an unpredictable flag causes no branch.
    repeats.push(0);
    let distinct = read_distinct(count - repeat_count, input)?;
    let (mut values, mut repeat_index) = (Vec::with_capacity(count), 0);
    for (index, flag) in flags.into_iter().enumerate() {
        let candidates = [index - repeat_index, usize::try_from(repeats[repeat_index]).ok()?];
        values.push(*distinct.get(candidates[usize::from(flag != 0)])?);
        repeat_index += usize::from(flag != 0);
    }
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
    let mut accounts = Vec::with_capacity(count);
    for ((region, bank), number) in regions.into_iter().zip(banks).zip(read_integers(count, input)?)
    {
        let (region, bank) = (RegionId(region.try_into().ok()?), BankId(bank.try_into().ok()?));
        accounts.push(AccountId::new(region, bank, number)?);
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
    fn outlier_does_not_widen_the_other_values() {
        let values = Vec::from_iter((0..100).chain([u64::MAX]));
        assert_eq!(check_round_trip(&values), 2 + 100 + 10);
    }
}
