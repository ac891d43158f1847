//! Converts a flush's target count of holds into a count of parcels, without reading them.

use zledger_types::{Head, LinkState, RegionId, RegionView};

/// The progress of the link state whose target is being converted.
#[derive(Default)]
pub(crate) struct FlushExtent {
    state: LinkState,
    /// A height by which the region had applied `state`. Every seal from there on has closed the
    /// parcel of the target's last hold.
    applied_height: Option<u64>,
    /// The size of the tree of holds in the first such head.
    parcel_count: Option<u64>,
}

impl FlushExtent {
    /// Takes the link's `state`, which may be proposed and not yet in `view`.
    pub fn handle_state(&mut self, state: LinkState, view: &RegionView, peer: RegionId) {
        if self.state != state {
            *self = Self { state, ..Self::default() };
        }
        if view.peers[peer.index()].link == state {
            self.applied_height.get_or_insert(view.height);
        }
    }

    /// Returns how many of the parcels in this region's `head` may be sent to `peer`.
    pub fn poll_end_index(&mut self, head: &Head, peer: RegionId) -> u64 {
        let summary = &head.channels[peer.index()];
        match self.state.get_send_limit() {
            None => return summary.holds.size,
            Some(limit) if limit <= summary.resolved_count => return 0,
            Some(_) => {}
        }
        if self.applied_height.is_some_and(|height| height <= head.height()) {
            self.parcel_count.get_or_insert(summary.holds.size);
        }
        self.parcel_count.unwrap_or(u64::MAX).min(summary.holds.size)
    }
}
