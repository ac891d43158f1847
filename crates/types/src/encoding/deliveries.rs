//! The postcard bytes of delivered holds, written and read without serde.
//!
//! Every replica decodes each transfer of a backlog twice and encodes it once, and serde's
//! per-byte calls were a fifth of its execution. The derived implementations define the format. A
//! reader here returns `None` for anything unusual, which they then decode or refuse. See
//! `journal/drain-cost.md`.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::append_encoding;
use crate::block::request_frames;
use crate::channel::layout;
use crate::{
    AccountId, Block, Command, Event, HoldBatch, ProtocolVersion, Reference, Transfer, TransferId,
};

/// The index of [`Command::DeliverHolds`].
const DELIVER_HOLDS: u8 = 0;
/// The index of [`Event::Decision`].
const DECISION: u8 = 1;
/// The encoding of a transfer's end if it has neither a reference nor a deadline.
const NO_OPTIONAL_FIELDS: [u8; 2] = [0, 0];
const MIN_TRANSFER_BYTES: usize = 24;
/// The id, and six integers of at most 10 bytes.
const MAX_REQUIRED_FIELD_BYTES: usize = 16 + 6 * 10;

/// The end of a [`Transfer`].
#[derive(Deserialize)]
pub(crate) struct OptionalFields(
    #[serde(with = "crate::reference")] pub Option<Box<Reference>>,
    pub Option<u64>,
);

#[derive(Serialize)]
pub(crate) struct BorrowedOptionalFields<'a>(
    #[serde(with = "crate::reference")] pub &'a Option<Box<Reference>>,
    pub Option<u64>,
);

pub(crate) fn write_command(command: &Command, buffer: &mut Vec<u8>) {
    let Command::DeliverHolds(peer, channel_batch) = command else {
        return append_encoding(command, buffer);
    };
    buffer.extend_from_slice(&[DELIVER_HOLDS, peer.0]);
    write_channel_batch(channel_batch, buffer);
}

pub(crate) fn read_block(input: &mut &[u8]) -> Option<Block> {
    // A failed read consumes nothing.
    let (time_ms, is_signing_point, requests) =
        read_value(input).or_else(|| request_frames::read_fields(input))?;
    let command_count: usize = read_value(input)?;
    let read_command = |_| match *input {
        [DELIVER_HOLDS, rest @ ..] => {
            *input = rest;
            Some(Command::DeliverHolds(read_value(input)?, read_channel_batch(input)?))
        }
        _ => read_value(input),
    };
    let commands = (0..command_count).map(read_command).collect::<Option<_>>()?;
    Some(Block { time_ms, is_signing_point, requests, commands })
}

pub(crate) fn write_channel_batch(channel_batch: &HoldBatch, buffer: &mut Vec<u8>) {
    let HoldBatch { first_sequence, time_ms, transfers, time_changes, mask } = channel_batch;
    let marker = layout::get_marker(channel_batch.get_layout());
    marker.iter().for_each(|marker| append_encoding(marker, buffer));
    append_encoding(&(first_sequence, time_ms, transfers.len()), buffer);
    transfers.iter().for_each(|transfer| write_transfer(transfer, buffer));
    if marker.is_some() {
        append_encoding(time_changes, buffer);
    }
    mask.iter().for_each(|mask| append_encoding(mask, buffer));
}

pub(crate) fn read_channel_batch(input: &mut &[u8]) -> Option<HoldBatch> {
    let (layout, first_sequence) = layout::read_start(input)?;
    let (time_ms, count): (_, usize) = read_value(input)?;
    let mut transfers = Vec::with_capacity(count.min(input.len() / MIN_TRANSFER_BYTES));
    // A local copy stays in registers.
    let mut rest = *input;
    for _ in 0..count {
        transfers.push(read_transfer(&mut rest)?);
    }
    *input = rest;
    let time_changes = if layout >= ProtocolVersion::V3 { read_value(input)? } else { Vec::new() };
    let mask = if layout >= ProtocolVersion::V4 { Some(read_value(input)?) } else { None };
    let channel_batch = HoldBatch { first_sequence, time_ms, transfers, time_changes, mask };
    (channel_batch.get_layout() == layout).then_some(channel_batch)
}

#[inline]
pub(crate) fn write_event(event: &Event<'_>, buffer: &mut Vec<u8>) {
    let Event::Decision { sequence, transfer, refusal: None, batch_proof: None } = event else {
        return append_encoding(event, buffer);
    };
    append_bytes::<11>(buffer, |bytes| {
        bytes[0] = DECISION;
        write_varint(bytes, 1, *sequence)
    });
    write_transfer(transfer, buffer);
    buffer.push(0);
}

#[inline]
pub(crate) fn write_transfer(transfer: &Transfer, buffer: &mut Vec<u8>) {
    let Transfer { id, debit_account, credit_account, amount, currency, reference, deadline_ms } =
        transfer;
    append_bytes::<MAX_REQUIRED_FIELD_BYTES>(buffer, |bytes| {
        bytes[..16].copy_from_slice(&id.0);
        let mut end = 16;
        for account in [debit_account, credit_account] {
            let (prefix, number): (u32, u64) = (*account).into();
            end = write_varint(bytes, end, prefix.into());
            end = write_varint(bytes, end, number);
        }
        end = write_varint(bytes, end, amount.get());
        write_varint(bytes, end, u16::from(*currency).into())
    });
    if reference.is_none() && deadline_ms.is_none() {
        buffer.extend_from_slice(&NO_OPTIONAL_FIELDS);
    } else {
        append_encoding(&BorrowedOptionalFields(reference, *deadline_ms), buffer);
    }
}

#[inline(always)]
fn read_transfer(input: &mut &[u8]) -> Option<Transfer> {
    let id;
    (id, *input) = input.split_first_chunk()?;
    let (debit_account, credit_account) = (read_account(input)?, read_account(input)?);
    let amount = crate::Amount::new(read_varint::<9>(input)?)?;
    let currency = (read_varint::<2>(input)? as u16).try_into().ok()?;
    let OptionalFields(reference, deadline_ms) = match input.strip_prefix(&NO_OPTIONAL_FIELDS) {
        Some(rest) => {
            *input = rest;
            OptionalFields(None, None)
        }
        None => read_value(input)?,
    };
    let id = TransferId(*id);
    Some(Transfer { id, debit_account, credit_account, amount, currency, reference, deadline_ms })
}

#[inline(always)]
fn read_account(input: &mut &[u8]) -> Option<AccountId> {
    (read_varint::<3>(input)? as u32, read_varint::<7>(input)?).try_into().ok()
}

/// Appends the bytes that `write` fills, of `MAX_BYTES`, and whose number it returns.
#[inline(always)]
fn append_bytes<const MAX_BYTES: usize>(
    buffer: &mut Vec<u8>,
    write: impl FnOnce(&mut [u8]) -> usize,
) {
    let start = buffer.len();
    buffer.extend_from_slice(&[0; MAX_BYTES]);
    let length = write(&mut buffer[start..]);
    buffer.truncate(start + length);
}

/// Writes `value` at `offset`, and returns the offset after it.
#[inline(always)]
fn write_varint(bytes: &mut [u8], mut offset: usize, mut value: u64) -> usize {
    while value >= 0x80 {
        bytes[offset] = value as u8 | 0x80;
        (offset, value) = (offset + 1, value >> 7);
    }
    bytes[offset] = value as u8;
    offset + 1
}

/// Reads an integer of at most `MAX_BYTES`, which have 7 bits each.
#[inline(always)]
pub(crate) fn read_varint<const MAX_BYTES: usize>(input: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for index in 0..MAX_BYTES {
        let byte = *input.get(index)?;
        value |= u64::from(byte & 0x7f) << (7 * index);
        if byte < 0x80 {
            *input = &input[index + 1..];
            return Some(value);
        }
    }
    None
}

#[inline(always)]
pub(crate) fn read_value<T: DeserializeOwned>(input: &mut &[u8]) -> Option<T> {
    let value;
    (value, *input) = postcard::take_from_bytes(input).ok()?;
    Some(value)
}

#[cfg(test)]
mod tests {
    use std::borrow::Cow;

    use super::*;
    use crate::encoding::Format;
    use crate::{Amount, BankId, CancellationMask, Control, Reason, RegionId, Request, TimeChange};

    /// Returns transfers whose integers have every length, with each set of optional fields.
    fn create_transfers() -> Vec<Transfer> {
        let create_transfer = |index: u32| {
            let value = (1 << (index / 2)) - u64::from(index % 2);
            let create_account = |region, value: u64| {
                let bank = BankId(value.min(BankId::MAX.0.into()) as u16);
                AccountId::new(RegionId(region), bank, value.min(AccountId::MAX_NUMBER)).unwrap()
            };
            Transfer {
                id: TransferId(std::array::from_fn(|offset| (offset as u32 * index) as u8)),
                debit_account: create_account(0, value),
                credit_account: create_account(7, value / 3),
                amount: Amount::new(value.clamp(1, Amount::MAX.get())).unwrap(),
                currency: ["ALL", "EUR"][index as usize % 2].parse().unwrap(),
                reference: index.is_multiple_of(3).then(|| "invoice 7".into()),
                deadline_ms: index.is_multiple_of(5).then_some(value),
            }
        };
        (0..128).map(create_transfer).collect()
    }

    fn create_block(transfers: Vec<Transfer>) -> Block {
        let requests = vec![Request::Transfer(transfers[0].clone())];
        let channel_batch =
            HoldBatch { first_sequence: 1 << 40, time_ms: 9, transfers, ..HoldBatch::default() };
        let with_times = HoldBatch {
            transfers: channel_batch.transfers[..2].to_vec(),
            time_changes: vec![TimeChange { index: 1, offset_ms: -3 }],
            ..channel_batch.clone()
        };
        let mut mask = Box::<CancellationMask>::default();
        mask.insert(1, Reason::Cancelled);
        let with_mask = HoldBatch { mask: Some(mask), ..with_times.clone() };
        let with_only_mask = HoldBatch { time_changes: Vec::new(), ..with_mask.clone() };
        let commands = vec![
            Command::DeliverHolds(RegionId(1), with_times),
            Command::DeliverHolds(RegionId(1), with_mask),
            Command::DeliverHolds(RegionId(1), with_only_mask),
            Command::DeliverHolds(RegionId(2), channel_batch),
            Command::Control(Control::CommitGlobalLog(3)),
        ];
        Block { time_ms: 1 << 40, is_signing_point: true, requests, commands }
    }

    fn encode_with_serde(value: &impl Serialize) -> Vec<u8> {
        let mut bytes = Vec::new();
        append_encoding(value, &mut bytes);
        bytes
    }

    #[test]
    fn blocks_and_decisions_have_the_bytes_of_serde() {
        let block = create_block(create_transfers());
        let bytes = encode_with_serde(&block);
        for command in &block.commands {
            assert_eq!(command.encode_in_block(), encode_with_serde(command));
        }
        assert_eq!(read_block(&mut &bytes[..]), Some(block));
        for (index, transfer) in create_transfers().iter().enumerate() {
            for refusal in [None, Some(Reason::AccountClosed)] {
                let (sequence, transfer) = (u64::MAX >> (index / 2), Cow::Borrowed(transfer));
                let event = Event::Decision { sequence, transfer, refusal, batch_proof: None };
                assert_eq!(event.encode()[2..], encode_with_serde(&event));
            }
        }
    }

    #[test]
    fn changed_or_truncated_block_decodes_as_with_serde() {
        let bytes = create_block(create_transfers().into_iter().step_by(31).collect()).encode();
        let check_bytes = |bytes: &[u8]| {
            assert_eq!(Block::decode(bytes).ok(), postcard::from_bytes_exact(&bytes[2..]).ok());
        };
        for offset in 2..bytes.len() {
            check_bytes(&bytes[..offset]);
            let mut changed = bytes.clone();
            for value in 0..=u8::MAX {
                changed[offset] = value;
                check_bytes(&changed);
            }
            for padding_count in 1..10 {
                let padding = std::iter::repeat_n(0x80, padding_count - 1).chain([0]);
                changed.clone_from(&bytes);
                changed.splice(offset..=offset, [bytes[offset] | 0x80].into_iter().chain(padding));
                check_bytes(&changed);
            }
        }
        check_bytes(&[&bytes[..], &[0]].concat());
    }
}
