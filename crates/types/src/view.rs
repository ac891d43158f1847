//! The part of a region's replicated state that concerns other regions.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    Administration, Alarm, CertifiedHead, Checkpoint, Cut, GlobalEntry, LinkState, RegionId,
};

/// A copy of the cross-region state after one block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionView {
    /// The height of that block.
    pub height: u64,
    /// One row per region. The region's own is empty, apart from an alarm about itself.
    pub peers: Vec<PeerView>,
    /// The highest recorded head of every other region. With any head of this region at `height`
    /// added, it is a consistent cut.
    pub foreign_heads: Cut,
    /// This region's state in the global consensus group.
    pub global: GlobalState,
    /// The checkpoint at which remote accounts are read, or 0.
    pub readable_checkpoint: u64,
    /// The settings that operators have changed.
    pub administration: Arc<Administration>,
}

/// The cursors and link state for one other region.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerView {
    /// The number of holds for the peer.
    pub sent_count: u64,
    /// The number of those that were released or refunded.
    pub resolved_count: u64,
    /// The number of those that were refunded.
    pub refunded_count: u64,
    /// The number of the peer's holds that were credited or refused.
    pub decided_count: u64,
    /// The number of the peer's hold parcels that were delivered.
    pub delivered_hold_parcels: u64,
    /// The number of the peer's outcome parcels that were delivered.
    pub delivered_outcome_parcels: u64,
    /// The time of the parcel that contains the oldest unresolved hold.
    pub oldest_held_time_ms: Option<u64>,
    /// The peer's highest head whose consistency with the earlier anchors was proven.
    pub anchor: Option<Arc<CertifiedHead>>,
    /// This end of the link.
    pub link: LinkState,
    /// While set, nothing is delivered from the peer.
    pub alarm: Option<Arc<Alarm>>,
}

/// A region's durable state as a member of the global consensus group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GlobalState {
    /// The global term.
    pub term: u64,
    /// The region that has this region's vote in `term`.
    pub vote: Option<RegionId>,
    /// The number of [`Control::WriteGlobalLog`](crate::Control::WriteGlobalLog) commands so far.
    pub write_count: u64,
    /// The last entry known to be committed.
    pub latest_checkpoint: Option<Arc<Checkpoint>>,
    /// The entries after `latest_checkpoint`.
    pub uncommitted: Vec<GlobalEntry>,
}

impl GlobalState {
    /// Returns the number of the latest checkpoint, or 0.
    pub fn get_checkpoint_number(&self) -> u64 {
        self.latest_checkpoint.as_ref().map_or(0, |checkpoint| checkpoint.number)
    }
}
