//! Converts a channel to and from its part of a state root.

use zledger_merkle::Frontier;
use zledger_types::encoding::Format;
use zledger_types::{
    CancellationSet, ChannelState, ChannelSummary, HoldBatch, MAX_CHANNEL_BATCH_SIZE, Transfer,
};

use super::{Channel, RecordedHead, UnsentChannelBatch};
use crate::replay::spill::ChannelSpill;
use crate::replay::{Fault, require_rule};

impl Channel {
    pub fn describe_state(&self) -> ChannelState {
        let mut open_channel_batches = Frontier::default();
        self.open_channel_batches.iter().for_each(|&hash| open_channel_batches.push(hash));
        ChannelState {
            send_limit: self.send_limit.unwrap_or(u64::MAX),
            needs_confirmation: self.needs_confirmation,
            recorded_head: [
                self.recorded_head.height,
                self.recorded_head.sent_count,
                self.recorded_head.decided_count,
            ],
            holds: self.hold_tree.clone(),
            outcomes: self.outcome_tree.clone(),
            open_channel_batches: open_channel_batches.head(),
            unsent_channel_batch_count: self.unsent.len() as u64,
            unclosed_channel_batch: Some(self.open_holds.clone())
                .filter(|batch| !batch.transfers.is_empty()),
            cancellations: CancellationSet::from_masks(self.masks.iter(), |sequence| {
                !self.closure.is_resolved(sequence, self.resolved_count)
            }),
            closure: self.closure.clone(),
        }
    }

    /// `pages` have the open channel batches, which the caller has verified, and `state` has no
    /// skipped hold. Calls `visit_hold` with each transfer whose money is held.
    pub fn load(
        (summary, state): (&ChannelSummary, &ChannelState),
        pages: impl Iterator<Item = Result<Vec<HoldBatch>, Fault>>,
        spill: &mut ChannelSpill,
        mut visit_hold: impl FnMut(&Transfer),
    ) -> Result<Self, Fault> {
        let [height, sent_count, decided_count] = state.recorded_head;
        let mut channel = Self {
            // It advances with each channel batch.
            sent_count: summary.resolved_count,
            resolved_count: summary.resolved_count,
            decided_count: summary.decided_count,
            is_stopped: summary.is_stopped,
            send_limit: Some(state.send_limit),
            needs_confirmation: state.needs_confirmation,
            defers_leaves: true,
            cancelled: summary.cancelled.clone(),
            closure: state.closure.clone(),
            flows: summary.flows.clone(),
            recorded_head: RecordedHead { height, sent_count, decided_count },
            hold_tree: state.holds.clone(),
            outcome_tree: state.outcomes.clone(),
            open_holds: state.unclosed_channel_batch.clone().unwrap_or_default(),
            first_hold: summary.resolved_count,
            first_decision: summary.decided_count,
            ..Self::default()
        };
        let first_unsent_index =
            state.open_channel_batches.size.saturating_sub(state.unsent_channel_batch_count);
        for page in pages {
            for channel_batch in page? {
                let (first_sequence, hash) =
                    (channel_batch.first_sequence, channel_batch.compute_hash());
                if channel.open_channel_batches.len() as u64 >= first_unsent_index {
                    let offset = spill.holds.get_length();
                    channel.unsent.push_back(UnsentChannelBatch { first_sequence, hash, offset });
                }
                let is_oldest =
                    channel.open_channel_batches.is_empty() && channel.unsent.is_empty();
                spill.holds.append_value(channel.load_channel_batch(
                    &channel_batch,
                    is_oldest,
                    state,
                    &mut visit_hold,
                )?)?;
                channel.open_channel_batches.push_back(hash);
            }
        }
        if let Some(channel_batch) = &state.unclosed_channel_batch {
            channel.load_channel_batch(channel_batch, false, state, &mut visit_hold)?;
        }
        Ok(channel)
    }

    /// Returns the unresolved holds of `channel_batch`. Only the oldest that was sent may have
    /// others.
    fn load_channel_batch<'a>(
        &mut self,
        channel_batch: &'a HoldBatch,
        is_oldest: bool,
        state: &ChannelState,
        visit_hold: &mut impl FnMut(&Transfer),
    ) -> Result<&'a [Transfer], Fault> {
        let (start, length) = (channel_batch.first_sequence, channel_batch.transfers.len());
        let resolved_count = self.sent_count.wrapping_sub(start) as usize;
        let is_next = resolved_count < length && (is_oldest || resolved_count == 0);
        require_rule(is_next && length <= MAX_CHANNEL_BATCH_SIZE, || {
            format!(
                "the state has {length} holds from {start} on; expected hold {}",
                self.sent_count
            )
        })?;
        for (offset, transfer) in channel_batch.transfers.iter().enumerate().skip(resolved_count) {
            match state.cancellations.get_reason(self.sent_count) {
                Some(reason) => self.masks.entry(start).or_default().insert(offset as u8, reason),
                None => visit_hold(transfer),
            }
            self.sent_count = self.sent_count.saturating_add(1);
        }
        Ok(&channel_batch.transfers[resolved_count..])
    }
}
