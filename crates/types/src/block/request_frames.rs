//! The layout of a [`Block`] in the log whose requests have details.
//!
//! ```text
//! time_ms, 2 + is_signing_point, the count of requests, their frames, the commands
//! ```
//!
//! Each frame has [`REQUESTS_PER_FRAME`] requests, so that a lookup decompresses only those.

use super::Block;
use crate::Request;
use crate::encoding::append_encoding;
use crate::encoding::compression::{read_frame, take_frame, write_frame};
use crate::encoding::deliveries::read_value;

/// The number of requests in each compressed frame of a block but the last.
pub const REQUESTS_PER_FRAME: usize = 128;
/// Added to the byte of `is_signing_point`.
const COMPRESSED_FLAG: u8 = 2;

/// Appends all fields of `block` before its commands.
pub(super) fn write_fields(block: &Block, buffer: &mut Vec<u8>) {
    let flags = COMPRESSED_FLAG + u8::from(block.is_signing_point);
    append_encoding(&(block.time_ms, flags, block.requests.len()), buffer);
    let mut bytes = Vec::new();
    for requests in block.requests.chunks(REQUESTS_PER_FRAME) {
        bytes.clear();
        requests.iter().for_each(|request| append_encoding(request, &mut bytes));
        write_frame(&bytes, buffer);
    }
}

/// Returns `time_ms`, `is_signing_point` and the count of requests, or `None` in the other layout.
fn read_start(input: &mut &[u8]) -> Option<(u64, bool, usize)> {
    let (time_ms, flags, count): (_, u8, _) = read_value(input)?;
    (flags & !1 == COMPRESSED_FLAG).then_some((time_ms, flags & 1 == 1, count))
}

/// Reads what [`write_fields`] wrote.
pub(crate) fn read_fields(input: &mut &[u8]) -> Option<(u64, bool, Vec<Request>)> {
    let (time_ms, is_signing_point, count) = read_start(input)?;
    let mut requests = Vec::new();
    while requests.len() < count {
        let frame_count = REQUESTS_PER_FRAME.min(count - requests.len());
        requests.append(&mut Block::read_request_frame(input, frame_count)?);
    }
    Some((time_ms, is_signing_point, requests))
}

impl Block {
    /// Returns the offset of each frame of requests in `payload`, and the end of the last. It is
    /// empty if the requests are not compressed.
    pub fn list_request_frame_offsets(payload: &[u8]) -> Vec<u32> {
        let list_offsets = || {
            let input = &mut payload.get(2..)?;
            let (.., count) = read_start(input)?;
            let mut offsets = vec![(payload.len() - input.len()) as u32];
            for _ in 0..count.div_ceil(REQUESTS_PER_FRAME) {
                take_frame(input)?;
                offsets.push((payload.len() - input.len()) as u32);
            }
            Some(offsets)
        };
        list_offsets().unwrap_or_default()
    }

    /// Takes a frame from `input`, and returns its requests if it has exactly `count`.
    pub fn read_request_frame(input: &mut &[u8], count: usize) -> Option<Vec<Request>> {
        let bytes = read_frame(input)?;
        let input = &mut &bytes[..];
        let requests = (0..count).map(|_| read_value(input)).collect();
        if input.is_empty() { requests } else { None }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::details::tests::create_transfer;
    use crate::encoding::Format;
    use crate::{Command, Control, ProtocolVersion};

    fn create_block(count: usize, is_signing_point: bool) -> Block {
        let create = |index| create_transfer(index as u8, &format!("{index:-<1300}"));
        let requests = (0..count).map(create).map(Request::Transfer).collect();
        let commands = vec![Command::Control(Control::CommitGlobalLog(3))];
        Block { time_ms: 1 << 40, is_signing_point, requests, commands }
    }

    #[test]
    fn compressed_block_round_trips_and_each_frame_decodes_alone() {
        for (count, is_signing_point) in [(4, true), (128, false), (300, true)] {
            let block = create_block(count, is_signing_point);
            let payload = block.encode_prefix(0, ProtocolVersion::V1);
            assert!(payload.len() < block.encode().len() / 8, "{} bytes", payload.len());
            assert_eq!(Block::decode(&payload).unwrap(), block);

            let offsets = Block::list_request_frame_offsets(&payload);
            assert_eq!(offsets.len(), count.div_ceil(REQUESTS_PER_FRAME) + 1);
            for (range, expected) in
                offsets.windows(2).zip(block.requests.chunks(REQUESTS_PER_FRAME))
            {
                let frame = &payload[range[0] as usize..range[1] as usize];
                let read = |count| Block::read_request_frame(&mut &*frame, count);
                assert_eq!(read(expected.len()).unwrap(), expected);
                assert_eq!([read(expected.len() - 1), read(expected.len() + 1)], [None, None]);
            }
        }
    }

    #[test]
    fn block_with_few_details_keeps_its_bytes() {
        let block = create_block(3, true);
        let payload = block.encode_prefix(0, ProtocolVersion::V1);
        assert_eq!(payload, block.encode());
        assert_eq!(Block::list_request_frame_offsets(&payload), [0; 0]);
    }

    #[test]
    fn truncated_block_is_malformed() {
        let payload = create_block(4, false).encode_prefix(0, ProtocolVersion::V1);
        (0..payload.len()).for_each(|length| assert!(Block::decode(&payload[..length]).is_err()));
    }
}
