//! Converts a flush's target count of holds into a count of channel batches, without reading them.

use zledger_types::view::RegionView;
use zledger_types::{Head, LinkState, ProtocolVersion, RegionId};

/// The progress of the link state whose target is being converted.
#[derive(Default)]
pub(crate) struct FlushExtent {
    state: LinkState,
    /// A height by which the region had applied `state`. Every signing point from there on has
    /// closed the channel batch of the target's last hold.
    applied_height: Option<u64>,
    /// The size of the tree of holds in the first such head.
    channel_batch_count: Option<u64>,
    /// From protocol version 4 on, the tree itself ends at the target. It may need several signing
    /// points.
    is_tree_limited: bool,
}

impl FlushExtent {
    /// Takes the link's `state`, which may be proposed and not yet in `view`.
    pub fn handle_state(&mut self, state: LinkState, view: &RegionView, peer: RegionId) {
        if self.state != state {
            *self = Self { state, ..Self::default() };
        }
        self.is_tree_limited = view.administration.protocol_version >= ProtocolVersion::V4;
        if view.peers[peer.index()].link == state {
            self.applied_height.get_or_insert(view.height);
        }
    }

    /// Returns how many of the channel batches in this region's `head` may be sent to `peer`.
    pub fn poll_end_index(&mut self, head: &Head, peer: RegionId) -> u64 {
        let summary = &head.channels[peer.index()];
        match self.state.get_send_limit() {
            None => return summary.holds.size,
            Some(limit) if limit <= summary.resolved_count => return 0,
            Some(_) if self.is_tree_limited => return summary.holds.size,
            Some(_) => {}
        }
        if self.applied_height.is_some_and(|height| height <= head.height()) {
            self.channel_batch_count.get_or_insert(summary.holds.size);
        }
        self.channel_batch_count.unwrap_or(u64::MAX).min(summary.holds.size)
    }
}
