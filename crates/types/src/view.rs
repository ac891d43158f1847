//! The part of a region's replicated state that concerns other regions.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    Administration, Alarm, BankId, CertifiedHead, Checkpoint, Currency, Cut, Flows, GlobalEntry,
    LinkMode, LinkState, Membership, RegionId,
};

/// A copy of the cross-region state after one block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionView {
    /// The height of that block.
    pub height: u64,
    /// One row per region. The region's own is empty, apart from an alarm about itself.
    pub peers: Vec<PeerView>,
    /// One row per region, like `peers`.
    pub channels: Vec<ChannelView>,
    /// The highest recorded head of every other region. With any head of this region at `height`
    /// added, it is a consistent cut.
    pub foreign_heads: Cut,
    /// This region's state in the global consensus group.
    pub global: GlobalState,
    /// The checkpoint at which remote accounts are read, or 0.
    pub readable_checkpoint: u64,
    /// The settings that operators have changed.
    pub administration: Arc<Administration>,
    /// The replicas and keys of all regions.
    pub membership: Arc<Membership>,
}

impl RegionView {
    /// Returns the highest head of each other region in the recorded heads and in the global log.
    /// A global leader proposes its own head before the others have recorded it.
    pub fn collect_known_heads(&self) -> Cut {
        let GlobalState { latest_checkpoint, uncommitted, .. } = &self.global;
        let proposals = uncommitted.iter().filter_map(|entry| entry.proposal.as_ref());
        let cuts = latest_checkpoint.iter().map(|it| &it.cut).chain(proposals.map(|it| &it.cut));
        let mut known = self.foreign_heads.clone();
        let heads = cuts.flat_map(Cut::iter).filter(|it| it.head.region != self.membership.region);
        heads.for_each(|certified| known.raise_head(certified));
        known
    }

    /// Returns whether any link is replaying the backlog of an outage.
    pub fn is_reconciling(&self) -> bool {
        self.peers.iter().any(|peer| peer.link.mode == LinkMode::Reconciling)
    }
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
    pub delivered_hold_batches: u64,
    /// The number of the peer's outcome parcels that were delivered.
    pub delivered_outcome_batches: u64,
    /// The time of the parcel that contains the oldest unresolved hold.
    pub oldest_held_time_ms: Option<u64>,
    /// The peer's highest head whose consistency with the earlier anchors was proven.
    pub recorded_head: Option<Arc<CertifiedHead>>,
    /// This end of the link.
    pub link: LinkState,
    /// While set, nothing is delivered from the peer.
    pub alarm: Option<Arc<Alarm>>,
}

/// The contents of the channels with one other region.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChannelView {
    /// The counters of the [`PeerView`] by currency, with amounts.
    pub flows: BTreeMap<Currency, Flows>,
    /// The index of the hold parcel that contains the oldest unresolved hold, or the next hold.
    pub resolving_index: u64,
    /// The number of holds in closed parcels.
    pub closed_count: u64,
    /// The number of unresolved holds of each bank that has any.
    pub buffered_counts: Vec<(BankId, u64)>,
}

impl ChannelView {
    /// Returns whether an outbox of `capacity` holds admits `new_count` more from `bank`: the bank
    /// must then hold no more than remains free. A bank that holds nothing may always add one.
    pub fn can_buffer(&self, bank: BankId, new_count: u64, capacity: u64) -> bool {
        let (mut own_count, mut total_count) = (new_count, new_count);
        for &(other, count) in &self.buffered_counts {
            own_count += if other == bank { count } else { 0 };
            total_count += count;
        }
        own_count <= capacity.saturating_sub(total_count).max(1)
    }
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
    /// Zero, unless the honest regions' checkpoints have diverged.
    pub base: GlobalBase,
}

/// The checkpoint after which the honest regions resume global consensus, once a faulty region has
/// made their logs diverge. Each fills its own chain up to it with entries that have no proposal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GlobalBase {
    /// The checkpoint's number.
    pub number: u64,
    /// Its term.
    pub term: u64,
}

impl GlobalState {
    /// Returns the number of the latest checkpoint, or 0.
    pub fn get_checkpoint_number(&self) -> u64 {
        self.latest_checkpoint.as_ref().map_or(0, |checkpoint| checkpoint.number)
    }
}
