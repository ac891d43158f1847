//! Sends one stream to one peer.

use std::collections::VecDeque;
use std::io;

use zledger_types::encoding::Format;
use zledger_types::{HoldBatch, MAX_CHANNEL_BATCH_SIZE, MaskTable, Now, RegionId, Stream};

use super::get_profile;
use crate::GatewayStore;
use crate::message::{ChannelBatchRange, Message, StreamCursor};
use crate::output::Outputs;

/// Bounds the work of one poll. At one poll per 10 ms it allows 1.6 Gbit/s of holds.
const MAX_RANGES_PER_POLL: usize = 16;
/// The sender may run this far ahead of its pace. It is the longest interval between polls.
const MAX_BURST_US: u64 = 10_000;
/// A window is spread over at least this time, so that it does not arrive as one burst: holds leave
/// at 50 MB/s at first, and at 100 MB/s once the receiver has kept up.
const MIN_SPREAD_MS: u64 = 500;
/// A smaller window is sent at the rate of this one.
const MIN_SPREAD_BYTES: u64 = 2 << 20;
/// An idle sender with unacknowledged ranges announces its position this often.
const POSITION_INTERVAL_MS: u64 = 500;
/// The size of a hold without a reference, by which the sender estimates the holds in a range.
const HOLD_BYTES: u64 = 32;

/// The state of one session's stream.
pub(crate) struct StreamSender {
    peer: RegionId,
    stream: Stream,
    /// The receiver's last report.
    cursor: StreamCursor,
    /// The first channel batch that was not sent in this epoch.
    pub next_index: u64,
    /// The end index and window cost of each range beyond `cursor`.
    inflight: VecDeque<(u64, u64)>,
    pub inflight_bytes: u64,
    last_send_ms: u64,
    /// The time at which the ranges so far would have been sent by spreading each window.
    paced_until_us: u64,
    /// The same at the rate that the last poll allowed.
    limited_until_us: u64,
    /// Whether channel batches were left at the last poll.
    pub has_unsent_channel_batches: bool,
    /// Whether that rate kept one of them back.
    pub is_rate_limited: bool,
}

impl StreamSender {
    pub fn new(peer: RegionId, stream: Stream, cursor: StreamCursor) -> Self {
        Self {
            peer,
            stream,
            cursor,
            next_index: cursor.next_index,
            inflight: VecDeque::new(),
            inflight_bytes: 0,
            last_send_ms: 0,
            paced_until_us: 0,
            limited_until_us: 0,
            has_unsent_channel_batches: false,
            is_rate_limited: false,
        }
    }

    pub fn handle_cursor(&mut self, cursor: StreamCursor) {
        if cursor.epoch != self.cursor.epoch {
            *self = Self::new(self.peer, self.stream, cursor);
        }
        self.cursor = cursor;
        self.next_index = self.next_index.max(cursor.next_index);
        while let Some((_, cost)) = self.inflight.pop_front_if(|(end, _)| *end <= cursor.next_index)
        {
            self.inflight_bytes -= cost;
        }
    }

    /// Returns whether a new channel batch would wait behind several full ranges.
    pub fn is_backlogged(&self) -> bool {
        self.inflight_bytes > 4 * get_profile(self.stream).range_bytes as u64
    }

    /// Sends channel batches below `end_index`, with proofs in the tree of `tree_size >=
    /// end_index`. A channel batch of holds follows its mask in `masks`, which no longer changes
    /// once the channel batch is in a tree.
    pub fn poll_ranges(
        &mut self,
        now: Now,
        (end_index, tree_size): (u64, u64),
        masks: &MaskTable,
        (rtt_ms, max_holds_per_second): (u64, u64),
        store: &impl GatewayStore,
        outputs: &mut Outputs,
    ) -> io::Result<()> {
        let window_bytes = self.cursor.window_bytes.min(get_profile(self.stream).window_bytes);
        self.is_rate_limited = false;
        for _ in 0..MAX_RANGES_PER_POLL {
            if self.next_index >= end_index
                || self.inflight_bytes >= window_bytes
                || self.paced_until_us > now.monotonic_us + MAX_BURST_US
            {
                break;
            }
            if self.limited_until_us > now.monotonic_us + MAX_BURST_US {
                self.is_rate_limited = true;
                break;
            }
            let range = match self.read_range(end_index, tree_size, masks, store) {
                // Only a deposed or rolled-back receiver asks for a channel batch that is resolved.
                Err(error) if error.kind() == io::ErrorKind::NotFound => break,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                result => result?,
            };
            self.next_index = range.get_end_index();
            self.inflight.push_back((self.next_index, range.get_window_cost()));
            self.inflight_bytes += range.get_window_cost();
            let duration_us = rtt_ms.max(MIN_SPREAD_MS) * 1000 * range.get_window_cost()
                / window_bytes.max(MIN_SPREAD_BYTES);
            self.paced_until_us = self.paced_until_us.max(now.monotonic_us) + duration_us;
            // A channel batch counts as at most its holds, or large ones could arrive faster than
            // the pacer's floor lets them leave.
            let max_count = (range.lengths.len() * MAX_CHANNEL_BATCH_SIZE) as u64;
            let hold_count = range.get_window_cost().div_ceil(HOLD_BYTES).min(max_count);
            let duration_us = 1_000_000 * hold_count / max_holds_per_second.max(1);
            self.limited_until_us = self.limited_until_us.max(now.monotonic_us) + duration_us;
            self.send_range(now, range, outputs);
        }
        self.has_unsent_channel_batches = self.next_index < end_index;
        let is_idle = now.monotonic_ms() - self.last_send_ms >= POSITION_INTERVAL_MS;
        if is_idle && !self.inflight.is_empty() {
            self.send_range(now, self.create_empty_range(), outputs);
        }
        Ok(())
    }

    fn read_range(
        &self,
        end_index: u64,
        tree_size: u64,
        masks: &MaskTable,
        store: &impl GatewayStore,
    ) -> io::Result<ChannelBatchRange> {
        let (mut data, mut lengths) = (Vec::new(), Vec::new());
        for index in self.next_index..end_index {
            let channel_batch = store.read_channel_batch(self.peer, self.stream, index)?;
            let start = data.len();
            if self.stream == Stream::Holds
                && let Some(first_sequence) = HoldBatch::decode_first_sequence(&channel_batch)
                && let Some(mask) = masks.get_mask(first_sequence)
            {
                mask.encode_into(&mut data);
            }
            data.extend_from_slice(&channel_batch);
            lengths.push((data.len() - start) as u32);
            let byte_count =
                data.len() + lengths.len() * ChannelBatchRange::CHANNEL_BATCH_OVERHEAD_BYTES;
            if byte_count >= get_profile(self.stream).range_bytes {
                break;
            }
        }
        let indexes = self.next_index..self.next_index + lengths.len() as u64;
        let proof = store.prove_channel_batches(self.peer, self.stream, indexes, tree_size)?;
        Ok(ChannelBatchRange {
            tree_size,
            proof,
            lengths,
            data: data.into(),
            ..self.create_empty_range()
        })
    }

    fn create_empty_range(&self) -> ChannelBatchRange {
        ChannelBatchRange {
            stream: self.stream,
            epoch: self.cursor.epoch,
            first_index: self.next_index,
            tree_size: 0,
            proof: Vec::new(),
            lengths: Vec::new(),
            data: Default::default(),
        }
    }

    fn send_range(&mut self, now: Now, range: ChannelBatchRange, outputs: &mut Outputs) {
        self.last_send_ms = now.monotonic_ms();
        outputs.send(self.peer, get_profile(self.stream).priority_class, &Message::Range(range));
    }
}
