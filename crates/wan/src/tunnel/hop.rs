//! Moves frames over one direct session.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quinn::{Connection, SendDatagramError};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use super::budget::Budget;
use super::frame::split_frame;
use super::{FrameClass, Reassembler, Tunnel};
use crate::connections::Connections;
use crate::error::SessionError;

/// With [`MAX_BULK_FRAMES`], this bounds a session's queues at 25 MB.
const MAX_CONTROL_FRAMES: usize = 4096;
pub(super) const MAX_BULK_FRAMES: usize = 16_384;
/// An older frame is dropped. The detour's congestion controller reacts to the delay before that.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(200);
/// Reading a link's rate locks its connection, so it is not done for each frame.
const RATE_REFRESH_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Debug)]
pub(super) struct QueuedFrame {
    pub bytes: Bytes,
    queued_at: Instant,
}

/// The queues into which any task puts a session's frames.
#[derive(Debug)]
pub(crate) struct HopSender {
    control: mpsc::Sender<QueuedFrame>,
    bulk: mpsc::Sender<QueuedFrame>,
}

/// The other end of a [`HopSender`].
pub(crate) struct HopQueues {
    pub(super) control: mpsc::Receiver<QueuedFrame>,
    pub(super) bulk: mpsc::Receiver<QueuedFrame>,
}

impl HopSender {
    pub fn new() -> (Self, HopQueues) {
        let (control_sender, control) = mpsc::channel(MAX_CONTROL_FRAMES);
        let (bulk_sender, bulk) = mpsc::channel(MAX_BULK_FRAMES);
        (Self { control: control_sender, bulk: bulk_sender }, HopQueues { control, bulk })
    }

    /// Returns false if the queue is full or the session has ended.
    pub(super) fn try_send(&self, class: FrameClass, bytes: Bytes) -> bool {
        let queue = match class {
            FrameClass::Control => &self.control,
            FrameClass::Bulk => &self.bulk,
        };
        queue.try_send(QueuedFrame { bytes, queued_at: Instant::now() }).is_ok()
    }
}

impl HopQueues {
    /// Sends the frames within the budget, control frames first.
    pub async fn send_frames(
        mut self,
        connections: Connections,
        bandwidth_mbit: u32,
    ) -> Result<(), SessionError> {
        let mut budget = Budget::new(Instant::now());
        let (mut link_rate, mut next_refresh) = (0.0, Instant::now());
        let mut frame_number = 0u8;
        loop {
            let (frame, connection) = tokio::select! {
                biased;
                Some(frame) = self.control.recv() => (frame, &connections.control),
                Some(frame) = self.bulk.recv() => (frame, &connections.outbound_bulk),
                else => return Ok(()),
            };
            let now = Instant::now();
            if now - frame.queued_at > MAX_QUEUE_DELAY {
                continue;
            }
            if now >= next_refresh {
                link_rate = estimate_link_rate(&connections.outbound_bulk, bandwidth_mbit);
                next_refresh = now + RATE_REFRESH_INTERVAL;
            }
            frame_number = frame_number.wrapping_add(1);
            match connection.send_datagram(frame.bytes.clone()) {
                Err(SendDatagramError::TooLarge) => {
                    let halves = split_frame(&frame.bytes, frame_number);
                    halves.into_iter().try_for_each(|half| connection.send_datagram(half))?;
                }
                result => result?,
            }
            let delay = budget.charge_frame(now, frame.bytes.len(), link_rate);
            if !delay.is_zero() {
                sleep(delay).await;
            }
        }
    }
}

/// Returns the bytes per second that the congestion controller allows, up to the configured rate.
fn estimate_link_rate(connection: &Connection, bandwidth_mbit: u32) -> f64 {
    let path = connection.stats().path;
    let rate = path.cwnd as f64 / path.rtt.max(Duration::from_millis(1)).as_secs_f64();
    match bandwidth_mbit {
        0 => rate,
        _ => rate.min(f64::from(bandwidth_mbit) * 125_000.0),
    }
}

/// Passes the frames of the bulk connection from `neighbor` to `tunnel`.
pub(crate) async fn receive_bulk_frames(
    connection: Connection,
    tunnel: Arc<Tunnel>,
    neighbor: u8,
) -> Result<(), SessionError> {
    let mut reassembler = Reassembler::default();
    loop {
        if let Some(frame) = reassembler.insert_datagram(connection.read_datagram().await?) {
            tunnel.handle_frame(neighbor, FrameClass::Bulk, &frame);
        }
        tokio::task::consume_budget().await;
    }
}
