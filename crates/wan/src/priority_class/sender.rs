//! The sending half of a priority class.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::{BufMut, Bytes, BytesMut};
use quinn::{Connection, SendStream};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::{
    MAX_MESSAGE_BYTES, MAX_SEGMENT_BYTES, MAX_UNACKNOWLEDGED_SEGMENTS, PREFIX_BYTES, PriorityClass,
    Segment,
};
use crate::error::SessionError;

/// Segments up to this size are sent twice while their priority class is lightly loaded.
const MAX_DUPLICATED_BYTES: usize = 4096;
/// Puts the second copy into other packets than the first.
const DUPLICATE_DELAY: Duration = Duration::from_millis(5);
/// A priority class is lightly loaded while it holds less than 5 ms of the configured rate. At a
/// round trip of 250 ms, its duplicates then take at most 2% of the link.
const LIGHT_LOAD_BYTES_PER_MBIT: usize = 625;
/// Nothing is sent twice while [`PriorityClass::Bulk`] holds this much, since the link may then be
/// full.
const MAX_BULK_BYTES_FOR_DUPLICATES: usize = 1 << 20;

/// For each priority class of a session, the bytes pushed and not yet acknowledged, with length
/// prefixes.
pub(crate) type QueuedBytes = [AtomicUsize; PriorityClass::ALL.len()];

/// The queue into which any thread puts a priority class's messages.
#[derive(Debug)]
pub(crate) struct SendQueue {
    priority_class: PriorityClass,
    /// Bounded through `queued_bytes`.
    messages: mpsc::UnboundedSender<Bytes>,
    queued_bytes: Arc<QueuedBytes>,
}

impl SendQueue {
    pub fn new(
        priority_class: PriorityClass,
        connection: Connection,
        queued_bytes: Arc<QueuedBytes>,
        bandwidth_mbit: u32,
    ) -> (Self, PrioritySender) {
        let (sender, messages) = mpsc::unbounded_channel();
        let send_queue =
            Self { priority_class, messages: sender, queued_bytes: queued_bytes.clone() };
        let light_load_bytes = match priority_class {
            PriorityClass::Control | PriorityClass::Bulk => {
                bandwidth_mbit as usize * LIGHT_LOAD_BYTES_PER_MBIT
            }
            PriorityClass::Background => 0,
        };
        let segmenter =
            Segmenter { priority_class, messages, buffer: BytesMut::new(), next_sequence: 0 };
        (send_queue, PrioritySender { connection, segmenter, queued_bytes, light_load_bytes })
    }

    pub fn push(&mut self, payload: Bytes) -> Result<(), SessionError> {
        if payload.len() > MAX_MESSAGE_BYTES {
            return Err(SessionError::MessageTooLarge(payload.len()));
        }
        let length = PREFIX_BYTES + payload.len();
        if self.get_queued_bytes() + length > self.priority_class.get_queue_limit() {
            return Err(SessionError::QueueOverflow(self.priority_class));
        }
        self.queued_bytes[self.priority_class as usize].fetch_add(length, Ordering::Relaxed);
        // This fails only if the session is already ending.
        let _ = self.messages.send(payload);
        Ok(())
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.queued_bytes[self.priority_class as usize].load(Ordering::Relaxed)
    }
}

/// Cuts queued messages into segments, without waiting for a segment to fill.
struct Segmenter {
    priority_class: PriorityClass,
    messages: mpsc::UnboundedReceiver<Bytes>,
    buffer: BytesMut,
    next_sequence: u64,
}

impl Segmenter {
    /// Returns `None` once the outbox is dropped.
    async fn take_segment(&mut self) -> Option<Segment> {
        while self.buffer.len() < MAX_SEGMENT_BYTES {
            let message = match self.messages.try_recv() {
                Ok(message) => message,
                Err(_) if self.buffer.is_empty() => self.messages.recv().await?,
                Err(_) => break,
            };
            self.buffer.reserve(PREFIX_BYTES + message.len());
            self.buffer.put_u32(message.len() as u32);
            self.buffer.put(message);
        }
        let bytes = self.buffer.split_to(self.buffer.len().min(MAX_SEGMENT_BYTES)).freeze();
        let sequence = self.next_sequence;
        self.next_sequence += 1;
        Some(Segment { priority_class: self.priority_class, sequence, bytes })
    }
}

/// The task that moves a priority class's messages from its [`SendQueue`] to the connection.
pub(crate) struct PrioritySender {
    connection: Connection,
    segmenter: Segmenter,
    queued_bytes: Arc<QueuedBytes>,
    light_load_bytes: usize,
}

impl PrioritySender {
    pub async fn run(self) -> Result<(), SessionError> {
        let Self { connection, mut segmenter, queued_bytes, light_load_bytes } = self;
        let (stream_sender, streams) = mpsc::channel(MAX_UNACKNOWLEDGED_SEGMENTS);
        let (duplicate_sender, duplicates) = mpsc::channel(64);
        let get_queued_bytes = |priority_class: PriorityClass| {
            queued_bytes[priority_class as usize].load(Ordering::Relaxed)
        };
        let priority_class = segmenter.priority_class;
        let write_segments = async {
            while let Ok(permit) = stream_sender.reserve().await
                && let Some(segment) = segmenter.take_segment().await
            {
                let length = segment.bytes.len();
                permit.send((write_segment(&connection, &segment).await?, length));
                if length <= MAX_DUPLICATED_BYTES
                    && get_queued_bytes(priority_class) < light_load_bytes
                    && get_queued_bytes(PriorityClass::Bulk) < MAX_BULK_BYTES_FOR_DUPLICATES
                {
                    // A duplicate is optional, so a full queue omits it.
                    let _ = duplicate_sender.try_send((Instant::now() + DUPLICATE_DELAY, segment));
                }
            }
            Ok(())
        };
        tokio::select! {
            result = write_segments => result,
            result = write_duplicates(&connection, duplicates) => result,
            result = release_acknowledged(streams, &queued_bytes[priority_class as usize]) => result,
        }
    }
}

async fn write_duplicates(
    connection: &Connection,
    mut duplicates: mpsc::Receiver<(Instant, Segment)>,
) -> Result<(), SessionError> {
    while let Some((deadline, segment)) = duplicates.recv().await {
        tokio::time::sleep_until(deadline).await;
        write_segment(connection, &segment).await?;
    }
    Ok(())
}

/// Releases segments in order, so that the queue limit also bounds the receiver's reordering.
async fn release_acknowledged(
    mut streams: mpsc::Receiver<(SendStream, usize)>,
    queued_bytes: &AtomicUsize,
) -> Result<(), SessionError> {
    while let Some((stream, length)) = streams.recv().await {
        if let Some(code) = stream.stopped().await? {
            return Err(quinn::WriteError::Stopped(code).into());
        }
        queued_bytes.fetch_sub(length, Ordering::Relaxed);
    }
    Ok(())
}

async fn write_segment(
    connection: &Connection,
    segment: &Segment,
) -> Result<SendStream, SessionError> {
    let mut stream = connection.open_uni().await?;
    stream.set_priority(compute_priority(segment))?;
    stream.write_all_chunks(&mut segment.encode()).await?;
    stream.finish()?;
    Ok(stream)
}

/// Orders streams by priority class, then oldest first, so that a retransmission overtakes queued
/// segments. When the sequence number wraps, segments are briefly transmitted out of order, which
/// is safe.
fn compute_priority(segment: &Segment) -> i32 {
    const SEQUENCE_BITS: u32 = 29;
    let sequence = (segment.sequence % (1 << SEQUENCE_BITS)) as i32;
    -((segment.priority_class as i32) << SEQUENCE_BITS | sequence)
}
