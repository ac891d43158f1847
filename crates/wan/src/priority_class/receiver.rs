//! The receiving half of a priority class.

use std::collections::BTreeMap;

use bytes::{Buf, Bytes, BytesMut};
use quinn::{Connection, ReadToEndError};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use super::{
    MAX_MESSAGE_BYTES, MAX_SEGMENT_BYTES, MAX_UNACKNOWLEDGED_SEGMENTS, PREFIX_BYTES, PriorityClass,
    Segment,
};
use crate::error::SessionError;

/// Covers two priority classes and the duplicates of one, with slack for QUIC's batched credit
/// updates.
const STREAM_LIMIT: u32 = 4 * MAX_UNACKNOWLEDGED_SEGMENTS as u32;
/// The bookkeeping charged for each buffered segment, which bounds their number.
const SEGMENT_OVERHEAD_BYTES: usize = 64;

/// Reads the connection's streams concurrently, and forwards each segment when it is complete.
pub(crate) async fn receive_segments(
    connection: Connection,
    segments: mpsc::Sender<Segment>,
) -> Result<(), SessionError> {
    connection.set_max_concurrent_uni_streams(STREAM_LIMIT.into());
    let mut readers = JoinSet::<Result<Vec<u8>, ReadToEndError>>::new();
    loop {
        tokio::select! {
            biased;
            Some(result) = readers.join_next() => {
                if segments.send(Segment::decode(Bytes::from(result??))?).await.is_err() {
                    return Ok(());
                }
            }
            stream = connection.accept_uni() => {
                let mut stream = stream?;
                let limit = Segment::HEADER_BYTES + MAX_SEGMENT_BYTES;
                readers.spawn(async move { stream.read_to_end(limit).await });
            }
        }
    }
}

/// Turns a priority class's segments, in any order and with duplicates, back into its messages.
pub(crate) struct Reassembler {
    priority_class: PriorityClass,
    next_sequence: u64,
    /// Segments from `next_sequence` on, and the bytes charged for them.
    segments: BTreeMap<u64, Bytes>,
    segment_bytes: usize,
    /// The undelivered bytes of the segments before `next_sequence`.
    buffer: BytesMut,
}

impl Reassembler {
    pub fn new(priority_class: PriorityClass) -> Self {
        let (segments, buffer) = Default::default();
        Self { priority_class, next_sequence: 0, segments, segment_bytes: 0, buffer }
    }

    pub fn insert_segment(&mut self, segment: Segment) -> Result<(), SessionError> {
        let Segment { sequence, bytes, .. } = segment;
        if sequence < self.next_sequence || self.segments.contains_key(&sequence) {
            return Ok(());
        }
        self.segment_bytes += bytes.len() + SEGMENT_OVERHEAD_BYTES;
        // The sender's limit is doubled because QUIC acknowledges a segment before it gets here.
        if self.segment_bytes > 2 * self.priority_class.get_queue_limit() {
            let Self { priority_class, segment_bytes, next_sequence, .. } = self;
            return Err(SessionError::Protocol(format!(
                "{segment_bytes} bytes of lane {priority_class:?} wait for segment {next_sequence}"
            )));
        }
        self.segments.insert(sequence, bytes);
        Ok(())
    }

    /// Returns the next message if all of it has arrived.
    pub fn take_message(&mut self) -> Result<Option<Bytes>, SessionError> {
        loop {
            if let Some(prefix) = self.buffer.first_chunk::<PREFIX_BYTES>() {
                let length = u32::from_be_bytes(*prefix) as usize;
                if length > MAX_MESSAGE_BYTES {
                    return Err(SessionError::MessageTooLarge(length));
                }
                if self.buffer.len() >= PREFIX_BYTES + length {
                    self.buffer.advance(PREFIX_BYTES);
                    return Ok(Some(self.buffer.split_to(length).freeze()));
                }
            }
            let Some(bytes) = self.segments.remove(&self.next_sequence) else { return Ok(None) };
            self.segment_bytes -= bytes.len() + SEGMENT_OVERHEAD_BYTES;
            self.next_sequence += 1;
            self.buffer.extend_from_slice(&bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::seq::SliceRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn create_segment(sequence: usize, bytes: impl Into<Bytes>) -> Segment {
        Segment {
            priority_class: PriorityClass::Control,
            sequence: sequence as u64,
            bytes: bytes.into(),
        }
    }

    #[test]
    fn shuffled_and_duplicated_segments_yield_the_messages_in_order() {
        for seed in 0..200 {
            let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
            let expected: Vec<_> =
                (0..30).map(|index| vec![index; rng.random_range(0..40)]).collect();
            let stream: Vec<u8> = expected
                .iter()
                .flat_map(|message| [&(message.len() as u32).to_be_bytes(), &message[..]].concat())
                .collect();
            let chunks = stream.chunks(rng.random_range(1..100)).enumerate();
            let mut segments: Vec<_> = chunks.clone().chain(chunks.step_by(2)).collect();
            segments.shuffle(&mut rng);

            let mut reassembler = Reassembler::new(PriorityClass::Control);
            let mut messages = Vec::new();
            for (sequence, bytes) in segments {
                reassembler.insert_segment(create_segment(sequence, bytes.to_vec())).unwrap();
                messages.extend(std::iter::from_fn(|| reassembler.take_message().unwrap()));
            }
            assert_eq!(messages, expected, "seed {seed}");
            assert_eq!(reassembler.segment_bytes, 0, "seed {seed}");
        }
    }

    #[test]
    fn oversized_length_prefix_is_refused() {
        let mut reassembler = Reassembler::new(PriorityClass::Control);
        reassembler.insert_segment(create_segment(0, vec![0xff; 4])).unwrap();
        assert!(matches!(reassembler.take_message(), Err(SessionError::MessageTooLarge(_))));
    }

    #[test]
    fn bytes_behind_a_missing_segment_are_bounded() {
        let mut reassembler = Reassembler::new(PriorityClass::Control);
        let bytes = Bytes::from(vec![0; MAX_SEGMENT_BYTES]);
        let refused = (1..4000).find(|sequence| {
            reassembler.insert_segment(create_segment(*sequence, bytes.clone())).is_err()
        });
        assert_eq!(refused, Some(2047));
    }
}
