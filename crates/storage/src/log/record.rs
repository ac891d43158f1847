//! The records of a segment's stream: a tag, the length of the body, and the body.

use bytes::Bytes;
use zledger_consensus::{Entry, HardState};

use super::layout::Layout;
use crate::format::{decode_value, encode_value, get_array};

const ENTRY_TAG: u8 = 1;
const COMMIT_TAG: u8 = 2;
const FOOTER_TAG: u8 = 3;
const PREFIX_SIZE: usize = 5;
/// A footer ends with its own size, so that it can be found from the end of the file.
pub(super) const FOOTER_TRAILER_SIZE: usize = 4;

pub(super) enum Record {
    Entry(Entry),
    /// Ends a batch.
    Commit(HardState),
    /// Ends a segment. It follows a commit record and repeats its hard state.
    Footer(HardState, Layout),
}

/// Why [`decode_record`] returned no record.
pub(super) enum DecodeError {
    Incomplete,
    Malformed,
}

/// Fixes the stored field order independently of [`HardState`]'s own serialization.
type StoredHardState = (u64, Option<u8>, u64, u64);

fn pack_hard_state(hard_state: &HardState) -> StoredHardState {
    (hard_state.term, hard_state.vote, hard_state.commit_index, hard_state.configuration_index)
}

fn unpack_hard_state(stored: StoredHardState) -> HardState {
    let (term, vote, commit_index, configuration_index) = stored;
    HardState { term, vote, commit_index, configuration_index }
}

pub(super) fn encode_entry(entry: &Entry, stream: &mut Vec<u8>) {
    let header = encode_value(&(entry.index, entry.term, entry.context.len()));
    encode_record(ENTRY_TAG, &[&header, &entry.context, &entry.payload], stream);
}

pub(super) fn encode_commit(hard_state: &HardState, stream: &mut Vec<u8>) {
    encode_record(COMMIT_TAG, &[&encode_value(&pack_hard_state(hard_state))], stream);
}

pub(super) fn encode_footer(hard_state: &HardState, layout: &Layout, stream: &mut Vec<u8>) {
    let value = encode_value(&(pack_hard_state(hard_state), layout));
    let record_size = (PREFIX_SIZE + value.len() + FOOTER_TRAILER_SIZE) as u32;
    encode_record(FOOTER_TAG, &[&value, &record_size.to_le_bytes()], stream);
}

fn encode_record(tag: u8, parts: &[&[u8]], stream: &mut Vec<u8>) {
    let body_size: usize = parts.iter().map(|part| part.len()).sum();
    stream.push(tag);
    stream.extend_from_slice(&(body_size as u32).to_le_bytes());
    parts.iter().for_each(|part| stream.extend_from_slice(part));
}

/// Returns the size of the first record of `stream`, if its prefix is complete.
pub(super) fn get_record_size(stream: &[u8]) -> Option<u64> {
    let body_size = u32::from_le_bytes(get_array(stream.get(..PREFIX_SIZE)?, 1));
    Some(PREFIX_SIZE as u64 + u64::from(body_size))
}

/// Removes the first record from `stream`. An entry shares its buffer.
pub(super) fn decode_record(stream: &mut Bytes) -> Result<Record, DecodeError> {
    let prefix = stream.get(..PREFIX_SIZE).ok_or(DecodeError::Incomplete)?;
    let (tag, body_size) = (prefix[0], u32::from_le_bytes(get_array(prefix, 1)) as usize);
    if stream.len() - PREFIX_SIZE < body_size {
        return Err(DecodeError::Incomplete);
    }
    let body = stream.split_to(PREFIX_SIZE + body_size).split_off(PREFIX_SIZE);
    decode_body(tag, &body).ok_or(DecodeError::Malformed)
}

fn decode_body(tag: u8, body: &Bytes) -> Option<Record> {
    match tag {
        ENTRY_TAG => {
            let ((index, term, context_size), data) = postcard::take_from_bytes(body).ok()?;
            let (context, payload) = data.split_at_checked(context_size)?;
            let (context, payload) = (body.slice_ref(context), body.slice_ref(payload));
            Some(Record::Entry(Entry { index, term, context, payload }))
        }
        COMMIT_TAG => Some(Record::Commit(unpack_hard_state(decode_value(body)?))),
        FOOTER_TAG => {
            let (hard_state, layout) =
                decode_value(body.split_last_chunk::<FOOTER_TRAILER_SIZE>()?.0)?;
            Some(Record::Footer(unpack_hard_state(hard_state), layout))
        }
        _ => None,
    }
}
