//! Ordered message priority classes on top of short QUIC streams.
//!
//! A priority class is a sequence of length-prefixed messages, cut into numbered *segments*. Each
//! segment is one unidirectional stream, and the receiver restores their order. A single long
//! stream would fail under loss at high rates, because quinn limits the number of gaps in a stream.
//! Numbering also lets a small segment be sent twice, which hides most losses from latency-critical
//! traffic.

mod receiver;
mod sender;

use bytes::{Buf, BufMut, Bytes};

pub(crate) use receiver::{Reassembler, receive_segments};
pub(crate) use sender::{QueuedBytes, SendQueue};

use crate::error::SessionError;

/// The largest payload of [`Wan::send`](crate::Wan::send).
pub const MAX_MESSAGE_BYTES: usize = 8 << 20;
/// A message's length prefix is a big-endian `u32`.
const PREFIX_BYTES: usize = 4;
/// A segment is delivered whole, and a retransmission waits for the segment in transmission, so
/// this size is the granularity of progress on a narrow link. It is far below quinn's 1,024 gaps.
const MAX_SEGMENT_BYTES: usize = 64 << 10;
/// The sender's limit for each priority class.
const MAX_UNACKNOWLEDGED_SEGMENTS: usize = 2048;

/// A class of traffic. Each is ordered and lossless within a session, independently of the others.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub enum PriorityClass {
    /// Latency-critical messages, on a connection without bulk traffic.
    Control,
    /// High-volume messages.
    Bulk,
    /// Messages that are transmitted only while `Bulk` has nothing to transmit.
    Background,
}

impl PriorityClass {
    /// All priority classes, indexed by `PriorityClass as usize`.
    pub const ALL: [Self; 3] = [Self::Control, Self::Bulk, Self::Background];

    /// Returns the most bytes that may be sent and not yet acknowledged, per remote region.
    pub const fn get_queue_limit(self) -> usize {
        match self {
            Self::Control => 64 << 20,
            Self::Bulk | Self::Background => 128 << 20,
        }
    }
}

/// The content of one stream: the priority class as a `u8`, the sequence number as a `u64`, and the
/// bytes.
#[derive(Clone, Debug, Eq, PartialEq)]
pub(crate) struct Segment {
    pub priority_class: PriorityClass,
    sequence: u64,
    bytes: Bytes,
}

impl Segment {
    const HEADER_BYTES: usize = 9;

    fn encode(&self) -> [Bytes; 2] {
        let mut header = Vec::with_capacity(Self::HEADER_BYTES);
        header.put_u8(self.priority_class as u8);
        header.put_u64(self.sequence);
        [header.into(), self.bytes.clone()]
    }

    fn decode(mut bytes: Bytes) -> Result<Self, SessionError> {
        if bytes.len() <= Self::HEADER_BYTES {
            return Err(SessionError::Protocol(format!("a segment has {} bytes", bytes.len())));
        }
        let index = bytes.get_u8();
        let Some(&priority_class) = PriorityClass::ALL.get(usize::from(index)) else {
            return Err(SessionError::Protocol(format!("unknown lane {index}")));
        };
        Ok(Self { priority_class, sequence: bytes.get_u64(), bytes })
    }
}

/// Returns the messages that a session would deliver from these encoded segments of one priority
/// class, or `None` if it would end with an error. Fuzzers use it to reach the parser without QUIC.
#[doc(hidden)]
pub fn reassemble_messages(segments: impl IntoIterator<Item = Bytes>) -> Option<Vec<Bytes>> {
    let (mut reassembler, mut messages) = (Reassembler::new(PriorityClass::Control), Vec::new());
    for bytes in segments {
        reassembler.insert_segment(Segment::decode(bytes).ok()?).ok()?;
        while let Some(message) = reassembler.take_message().ok()? {
            messages.push(message);
        }
    }
    Some(messages)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn segment_encoding_is_stable() {
        let segment =
            Segment { priority_class: PriorityClass::Background, sequence: 258, bytes: "x".into() };
        let encoded = segment.encode().concat();
        assert_eq!(encoded, b"\x02\0\0\0\0\0\0\x01\x02x");
        assert_eq!(Segment::decode(encoded.into()).unwrap(), segment);
    }

    #[test]
    fn malformed_segments_are_refused() {
        let describe_error =
            |bytes: &'static [u8]| Segment::decode(bytes.into()).unwrap_err().to_string();
        assert_eq!(describe_error(&[0; 9]), "protocol violation: a segment has 9 bytes");
        assert_eq!(describe_error(&[3; 10]), "protocol violation: unknown lane 3");
    }
}
