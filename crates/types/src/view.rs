//! The part of a region's replicated state that concerns other regions, as its actors read it.
//!
//! No block, head or proof has these types. A snapshot stores [`PeerView`] and [`GlobalState`].

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_flow_control::fits_fair_share;

use crate::{
    Administration, Alarm, BankId, CertifiedHead, Checkpoint, Currency, Cut, Flows, GlobalBase,
    GlobalEntry, Head, LinkMode, LinkState, MaskTable, Membership, NumberedHold, RegionId, Tally,
};

/// Live traffic keeps far fewer holds in transit, and a drain of fewer ends too soon to matter.
pub const LARGE_BACKLOG_COUNT: u64 = 50_000;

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
        let cuts = latest_checkpoint
            .iter()
            .map(|checkpoint| &checkpoint.cut)
            .chain(proposals.map(|proposal| &proposal.cut));
        let mut known = self.foreign_heads.clone();
        let heads = cuts
            .flat_map(Cut::iter)
            .filter(|certified| certified.head.region != self.membership.region);
        heads.for_each(|certified| known.raise_head(certified));
        known
    }

    /// Returns the head of each other region that its restore must not lose. A final head replaces
    /// even a higher one, which is then of a chain that has not survived.
    pub fn collect_required_heads(&self) -> Cut {
        let heads = self.channels.iter().zip(self.collect_known_heads().0);
        Cut(heads.map(|(channel, known)| channel.closure.final_head.clone().or(known)).collect())
    }

    /// Returns this region's head in its latest checkpoint.
    pub fn get_checkpointed_head(&self) -> Option<&Head> {
        self.global.latest_checkpoint.as_ref()?.cut.get_head(self.membership.region)
    }

    /// Returns whether the hold `sequence` for `destination` was released or refunded.
    pub fn is_resolved(&self, destination: RegionId, sequence: u64) -> bool {
        let resolved_count = self.peers[destination.index()].resolved_count;
        self.channels[destination.index()].closure.is_resolved(sequence, resolved_count)
    }

    /// Returns whether the hold `sequence` for `destination` had been skipped, and was still open
    /// after the block at `height`.
    pub fn is_skipped_at(&self, destination: RegionId, sequence: u64, height: u64) -> bool {
        let late_height = self.administration.readmissions.find_late_height(destination, sequence);
        late_height.is_some_and(|late_height| late_height > height)
            || self
                .channels
                .get(destination.index())
                .is_some_and(|it| it.closure.is_skipped(sequence))
    }

    /// Returns the first hold for `destination` for which [`Self::is_skipped_at`] is true.
    pub fn find_first_skipped_at(&self, destination: RegionId, height: u64) -> Option<u64> {
        let endings = self.administration.readmissions.get_late_endings(destination);
        let late = endings.iter().find(|ending| ending.height > height).map(|it| &it.sequences);
        late.or(self.channels.get(destination.index())?.closure.skipped.first()).map(|it| it.start)
    }

    /// Returns whether `source` is known to have refunded its hold `sequence`, which this region
    /// has refused.
    pub fn is_refusal_refunded(&self, source: RegionId, sequence: u64) -> bool {
        let side = self.foreign_heads.get_channel(source, self.membership.region);
        side.is_some_and(|side| sequence < side.resolved_count)
            || self.channels[source.index()].closure.has_peer_closed
    }

    /// Returns whether any link is replaying the backlog of an outage.
    pub fn is_reconciling(&self) -> bool {
        self.list_reconciling_peers().next().is_some()
    }

    /// Returns the peers of those links. A detour has no mode for that, and a link that an alarm has
    /// stopped replays nothing.
    pub fn list_reconciling_peers(&self) -> impl Iterator<Item = &PeerView> {
        let is_stopped = self.peers[self.membership.region.index()].alarm.is_some();
        self.peers.iter().filter(move |peer| {
            let is_draining_on_detour = peer.link.is_flushing_continuously()
                && peer.count_outgoing() >= LARGE_BACKLOG_COUNT;
            (peer.link.mode == LinkMode::Reconciling || is_draining_on_detour)
                && peer.alarm.is_none()
                && !is_stopped
        })
    }

    /// Returns whether the leader adds a [`ReleasePlan`](crate::ReleasePlan) to the next outcomes
    /// from `peer`, if it does so from `min_backlog` unresolved holds on.
    pub fn expects_release_plans(&self, peer: RegionId, min_backlog: u64) -> bool {
        self.administration.protocol_version >= crate::ProtocolVersion::V4
            && self.peers[peer.index()].count_outgoing() >= min_backlog
            && [peer, self.membership.region]
                .iter()
                .all(|it| self.peers[it.index()].alarm.is_none())
    }

    /// Returns whether a readmission of `peer` is approved, and no head of its new epoch is recorded.
    pub fn is_channel_closed(&self, peer: RegionId) -> bool {
        peer != self.membership.region
            && self.administration.readmissions.get_epoch(peer) > 0
            && self.peers[peer.index()].recorded_head.is_none()
    }

    /// Returns whether a large backlog is in transit to or from `region`, this view's. Unlike
    /// [`Self::is_reconciling`], it holds in any mode, also under heavy live traffic.
    pub fn is_draining_large_backlog(&self, region: RegionId) -> bool {
        self.peers.iter().any(|peer| count_draining(region, peer) >= LARGE_BACKLOG_COUNT)
    }

    /// Returns the peers of those backlogs, and those that send one while this end is autonomous.
    pub fn list_large_backlog_peers(&self) -> impl Iterator<Item = &PeerView> {
        let region = self.membership.region;
        self.peers.iter().filter(move |peer| {
            count_draining(region, peer).max(peer.count_incoming(region)) >= LARGE_BACKLOG_COUNT
        })
    }
}

/// Counts both directions, because this end can be `Connected` while the peer still drains.
fn count_draining(region: RegionId, peer: &PeerView) -> u64 {
    // After a long outage, a flush starts the drain before the hold-down ends.
    if peer.link.mode == LinkMode::Autonomous && peer.link.target_count <= peer.resolved_count {
        return 0;
    }
    let channel = peer
        .recorded_head
        .as_ref()
        .and_then(|recorded_head| recorded_head.head.channels.get(region.index()));
    let incoming =
        channel.map_or(0, |channel| channel.sent_count.saturating_sub(peer.decided_count));
    incoming.saturating_add(peer.sent_count.saturating_sub(peer.resolved_count))
}

/// The cursors and link state for one other region.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerView {
    /// The number of holds for the peer.
    pub sent_count: u64,
    /// The number of those whose outcome has arrived.
    pub resolved_count: u64,
    /// The number of holds that were refunded, after a refusal or a cancellation.
    pub refunded_count: u64,
    /// The number of the peer's holds that were credited or refused.
    pub decided_count: u64,
    /// The number of the peer's hold batches that were delivered.
    pub delivered_hold_batches: u64,
    /// The number of the peer's outcome batches that were delivered.
    pub delivered_outcome_batches: u64,
    /// The time that its channel batch records for the oldest unresolved hold.
    pub oldest_held_time_ms: Option<u64>,
    /// The peer's highest head whose consistency with the earlier recorded heads was verified.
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
    /// The index of the hold batch that contains the oldest unresolved hold, or the next hold.
    pub resolving_index: u64,
    /// The number of holds in closed channel batches that are in the tree.
    pub closed_count: u64,
    /// The number of those channel batches.
    pub closed_parcel_count: u64,
    /// The holds that are not sent yet, and the cancelled ones.
    pub cancellations: CancellationView,
    /// The number of unresolved holds of each bank that has any. Cancelled ones are stored too.
    pub buffered_counts: Vec<(BankId, u64)>,
    /// The default until an alarm stops the channels, and again once they have reopened.
    pub closure: ClosureState,
}

/// What the closure of the stopped channels with one other region has recorded.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClosureState {
    /// The sequence numbers of the holds that are open, although a later one has ended. The ranges
    /// are increasing and not empty. A verdict or a readmission ends them, in that order.
    pub skipped: Vec<Range<u64>>,
    /// Whether the peer has stated that it holds no transfer that this region has refused.
    pub has_peer_closed: bool,
    /// The peer's last final head by which this region ended holds, which is of the surviving chain.
    /// The head that sets `has_peer_closed` can be of any chain.
    pub final_head: Option<Arc<CertifiedHead>>,
}

impl ClosureState {
    /// Returns the sequence number after the last of the channel's `resolved_count` ended holds.
    pub fn get_cursor(&self, resolved_count: u64) -> u64 {
        resolved_count + self.skipped.iter().map(|it| it.end - it.start).sum::<u64>()
    }

    /// Returns the number of holds before the first open one.
    pub fn get_resolved_prefix(&self, resolved_count: u64) -> u64 {
        self.skipped.first().map_or(resolved_count, |it| it.start)
    }

    /// Returns whether the hold `sequence` is among the channel's `resolved_count` ended holds.
    pub fn is_resolved(&self, sequence: u64, resolved_count: u64) -> bool {
        sequence < self.get_cursor(resolved_count) && !self.is_skipped(sequence)
    }

    /// Returns whether [`Self::skipped`] has the hold `sequence`.
    pub fn is_skipped(&self, sequence: u64) -> bool {
        self.skipped.iter().any(|it| it.contains(&sequence))
    }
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
        // The last of the holds decides, with all of them stored.
        fits_fair_share(own_count.saturating_sub(1), 1, capacity.saturating_sub(total_count))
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

impl GlobalState {
    /// Returns the number of the latest checkpoint, or 0.
    pub fn get_checkpoint_number(&self) -> u64 {
        self.latest_checkpoint.as_ref().map_or(0, |checkpoint| checkpoint.number)
    }
}

impl PeerView {
    /// Returns the number of the peer's known holds for `own_region` that are undecided.
    pub fn count_incoming(&self, own_region: RegionId) -> u64 {
        let channel =
            self.recorded_head.as_ref().and_then(|it| it.head.channels.get(own_region.index()));
        channel.map_or(0, |channel| channel.sent_count.saturating_sub(self.decided_count))
    }

    /// Returns the number of unresolved holds for the peer.
    pub fn count_outgoing(&self) -> u64 {
        self.sent_count.saturating_sub(self.resolved_count)
    }

    /// Returns the cursor of the direction with the larger backlog. Live traffic in the other
    /// direction is no progress of the replay.
    pub fn get_drain_cursor(&self, own_region: RegionId) -> u64 {
        match self.count_incoming(own_region) > self.count_outgoing() {
            true => self.decided_count,
            false => self.resolved_count,
        }
    }
}

/// What a [`ChannelView`] says about holds that were or can be cancelled.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CancellationView {
    /// The number of holds in the tree. Any of them may have been sent, and no other.
    pub sendable_count: u64,
    /// The indexes of the closed channel batches that are not in the tree.
    pub unsent_channel_batches: Range<u64>,
    /// Whether the region's version and history allow a cancellation.
    pub is_enabled: bool,
    /// Whether the region was restored, and the peer has not accepted a new head since.
    pub needs_confirmation: bool,
    /// The cancelled holds. It may also have resolved ones.
    pub masks: MaskTable,
    /// See [`ChannelSummary::cancelled`](crate::ChannelSummary::cancelled).
    pub tallies: BTreeMap<Currency, Tally>,
    /// Whether a hold that is not in the tree has a deadline.
    pub has_deadlines: bool,
    /// The holds of the open channel batch that are not cancelled, and whose deadline has passed.
    pub overdue_holds: Vec<NumberedHold>,
    /// The open channel batch, but only while the link's send limit equals `sendable_count`, as it
    /// does after a loss of blocks. A copy for every view would slow execution down.
    #[serde(skip)]
    pub withheld_batch: Option<crate::HoldBatch>,
    /// The [`time_ms`](crate::BlockHeader::time_ms) of the last block.
    pub time_ms: u64,
}

impl CancellationView {
    /// Returns whether a cancellation of the hold `sequence` would take effect.
    pub fn can_cancel(&self, sequence: u64) -> bool {
        self.is_enabled
            && sequence >= self.sendable_count
            && self.masks.find_reason(sequence).is_none()
    }

    /// Returns the number of cancelled holds that the destination has yet to refuse.
    pub fn count_cancelled(&self) -> u64 {
        self.tallies.values().map(|tally| tally.count).sum()
    }
}
