//! Refunds the holds that a region's lost blocks may have cancelled.
//!
//! A hold that was unsent in the last surviving block may have been refunded later, and its bank may
//! have paid again. So the epoch's first block sets the link's send limit to the holds in the tree.
//! The limit stays there, also across a change of leader, until each such hold is cancelled. That
//! waits for the destination's confirmation, because the lost blocks may have sent it instead.

use std::io;

use zledger_types::encoding::Format;
use zledger_types::view::CancellationView;
use zledger_types::{HoldBatch, Now, NumberedHold, RegionId, Stream};

use crate::output::Outputs;
use crate::store::get_if_loaded;
use crate::{GatewayOutput, GatewayStore};

/// Bounds the reads of one poll, and the cancellations that are submitted and not yet executed.
const MAX_CHANNEL_BATCHES_PER_STEP: u64 = 16;
/// A submission can be refused, and is repeated after this long.
const RETRY_DELAY_MS: u64 = 1000;

/// The refunds for one peer.
pub(crate) struct LostCancellations {
    /// The holds of the blocks up to this height precede the loss.
    base_height: u64,
    /// No earlier channel batch has such a hold that is still open.
    next_index: u64,
    /// The sequence number of the last such hold that was found, and the time of the next attempt.
    pending: Option<(u64, u64)>,
}

impl LostCancellations {
    pub fn new(base_height: u64) -> Self {
        Self { base_height, next_index: 0, pending: None }
    }

    /// Returns whether every hold from before the loss is cancelled or in the tree. `view` must
    /// include the epoch's first block.
    pub fn poll_cancellations(
        &mut self,
        now: Now,
        peer: RegionId,
        view: &CancellationView,
        store: &impl GatewayStore,
        outputs: &mut Outputs,
    ) -> io::Result<bool> {
        let Some(open_batch) = &view.withheld_batch else { return Ok(true) };
        if let Some((sequence, retry_ms)) = self.pending
            && view.masks.find_reason(sequence).is_none()
            && (now.monotonic_ms() < retry_ms || !view.is_enabled)
        {
            return Ok(false);
        }
        self.pending = None;
        let indexes = &view.unsent_channel_batches;
        let first_index = self.next_index.max(indexes.start);
        for index in first_index..first_index + MAX_CHANNEL_BATCHES_PER_STEP {
            let batch = match index < indexes.end {
                true => match get_if_loaded(store.read_channel_batch(peer, Stream::Holds, index)) {
                    Ok(Some(bytes)) => HoldBatch::decode(&bytes)?,
                    // Only a deposed leader finds a channel batch that it has not sent discarded.
                    Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                    Ok(None) | Err(_) => break,
                },
                false => open_batch.clone(),
            };
            let Some(count) = get_if_loaded(self.count_earlier_holds(&batch, store))? else {
                break;
            };
            let is_last = index >= indexes.end || count < batch.transfers.len();
            let holds = (batch.first_sequence..).zip(batch.transfers).take(count);
            let holds = (holds.filter(|(sequence, _)| view.masks.find_reason(*sequence).is_none()))
                .map(|(sequence, transfer)| NumberedHold { sequence, transfer });
            let holds = Vec::from_iter(holds);
            if let Some(last) = holds.last() {
                let delay_ms = if view.is_enabled { RETRY_DELAY_MS } else { 0 };
                self.pending = Some((last.sequence, now.monotonic_ms() + delay_ms));
                if !view.is_enabled {
                    break;
                }
                outputs.push(GatewayOutput::CancelHolds(holds));
            }
            if is_last {
                return Ok(self.pending.is_none());
            }
            if self.pending.is_none() {
                self.next_index = index + 1;
            }
        }
        Ok(false)
    }

    /// Returns how many holds of `batch` precede the loss. Their times do not tell, because the
    /// ledger's time can stand still or be reset.
    fn count_earlier_holds(
        &self,
        batch: &HoldBatch,
        store: &impl GatewayStore,
    ) -> io::Result<usize> {
        let mut offsets = 0..batch.transfers.len();
        // One lookup decides each channel batch but the last.
        let mut offset = offsets.end.saturating_sub(1);
        while !offsets.is_empty() {
            match store.is_ordered_after(batch.transfers[offset].get_key(), self.base_height)? {
                true => offsets.end = offset,
                false => offsets.start = offset + 1,
            }
            offset = offsets.start.midpoint(offsets.end);
        }
        Ok(offsets.start)
    }
}
