//! A channel's part of the [`AuditState`](zledger_types::AuditState).

use zledger_types::{CancellationSet, ChannelState, TreeHead};

use super::Channel;

impl Channel {
    /// The result lacks `open_channel_batches`, because those are in the outbox.
    pub fn describe_state(&self) -> ChannelState {
        let recorded_head = self.view.recorded_head.as_ref().map(|recorded_head| {
            let side = recorded_head.head.channels.get(self.region.index());
            let [sent, decided] =
                side.map_or([0; 2], |summary| [summary.sent_count, summary.decided_count]);
            [recorded_head.head.height(), sent, decided]
        });
        let masks = self.unsent.masks.list_masks();
        let is_unresolved =
            |sequence| !self.closure.is_resolved(sequence, self.view.resolved_count);
        ChannelState {
            send_limit: self.view.link.get_send_limit().unwrap_or(u64::MAX),
            needs_confirmation: self.unsent.needs_confirmation,
            recorded_head: recorded_head.filter(|&[height, ..]| height > 0).unwrap_or_default(),
            holds: self.hold_tree.clone(),
            outcomes: self.outcome_tree.clone(),
            open_channel_batches: TreeHead::default(),
            unsent_channel_batch_count: self.unsent.channel_batches.len() as u64,
            unclosed_channel_batch: Some(self.open_holds.clone())
                .filter(|batch| !batch.transfers.is_empty()),
            cancellations: CancellationSet::from_masks(masks, is_unresolved),
            closure: self.closure.clone(),
        }
    }
}
