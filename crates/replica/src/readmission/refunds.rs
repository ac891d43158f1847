//! The outgoing holds that a rebuild refunds without their bank's request.

use std::io;

use zledger_state::{Ledger, Outbox};
use zledger_types::encoding::Format;
use zledger_types::view::RegionView;
use zledger_types::{HoldBatch, NumberedHold, Reason, RegionId, Stream};

/// Returns those holds, with the reason that each gets. `base` is the backup's state, and `ledger`
/// and `outbox` have executed the rebuild. That has resolved every hold which a peer has decided,
/// so none of these is a cancellation that any surviving chain has.
pub fn list_unrequested_refunds(
    base: &RegionView,
    ledger: &Ledger,
    outbox: &impl Outbox,
) -> io::Result<Vec<(NumberedHold, Reason)>> {
    let (view, mut refunds) = (ledger.get_view(), Vec::new());
    for (peer, channel) in (0..).map(RegionId).zip(&view.channels) {
        let abandoned_counts = &view.administration.readmissions.abandoned_counts;
        let abandoned_count = abandoned_counts.get(&peer).copied().unwrap_or(0);
        let base_masks = &base.channels[peer.index()].cancellations.masks;
        for index in channel.resolving_index..channel.cancellations.unsent_channel_batches.end {
            let batch =
                HoldBatch::decode(&outbox.read_channel_batch(peer, Stream::Holds, index)?)?;
            for (sequence, transfer) in (batch.first_sequence..).zip(batch.transfers) {
                if view.is_resolved(peer, sequence) || base_masks.find_reason(sequence).is_some() {
                    continue;
                }
                let abandonment = (sequence < abandoned_count).then_some(Reason::ChannelStopped);
                let reason = channel.cancellations.masks.find_reason(sequence).or(abandonment);
                refunds.extend(reason.map(|reason| (NumberedHold { sequence, transfer }, reason)));
            }
        }
    }
    Ok(refunds)
}
