//! The state from which an auditor replays, other than the accounts and the open holds.
//!
//! It has only what the rules depend on, so the replicas and the auditor each compute it from their
//! own representation.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use zledger_merkle::Frontier;

use crate::encoding::{Format, Tag};
use crate::view::ClosureState;
use crate::{
    Administration, CancellationMask, Checkpoint, GlobalEntry, Hash, Head, HoldBatch,
    MAX_CHANNEL_BATCH_SIZE, Membership, ProtocolVersion, Reason, StateRoot, TreeHead,
};

/// The number of channel batches in every [`ChannelBatchPage`] but the last of a channel.
pub const CHANNEL_BATCHES_PER_PAGE: u64 = 16;

/// A region's state after a signing point. [`StateRoot::state`] is its hash.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AuditState {
    /// The head after that block.
    pub head: Head,
    /// The hash of the block's header.
    pub last_header: Hash,
    /// The right edge of [`Head::blocks`].
    pub headers: Frontier,
    /// The right edge of [`Head::checkpoints`].
    pub checkpoints: Frontier,
    /// The last of those.
    pub latest_checkpoint: Option<Checkpoint>,
    /// The entries of the global log after it.
    pub uncommitted: Vec<GlobalEntry>,
    /// Whether the region has left diverged checkpoints, after which it approves no readmission.
    pub has_global_base: bool,
    /// The settings that operators have changed.
    pub administration: Administration,
    /// The replicas and keys of all regions.
    pub membership: Membership,
    /// One per region.
    pub channels: Vec<ChannelState>,
}

impl Format for AuditState {
    const TAG: Tag = Tag::AuditState;

    fn get_version(&self) -> ProtocolVersion {
        ProtocolVersion::V4.max(self.administration.protocol_version)
    }
}

impl AuditState {
    /// Returns the number of pages of the state of `root`. See [`StateQuery::Page`](crate::service::StateQuery::Page).
    pub fn count_pages(&self, root: &StateRoot) -> u64 {
        let counts = self
            .channels
            .iter()
            .map(|channel| channel.open_channel_batches.size.div_ceil(CHANNEL_BATCHES_PER_PAGE));
        counts.fold(root.accounts.size.saturating_add(1), u64::saturating_add)
    }
}

/// What a [`ChannelSummary`](crate::ChannelSummary) lacks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChannelState {
    /// The number of holds that the link may send, or `u64::MAX`.
    pub send_limit: u64,
    /// Whether the region was restored, and the peer has accepted no head since.
    pub needs_confirmation: bool,
    /// The height of the peer's highest recorded head, and its counts of sent and decided holds.
    pub recorded_head: [u64; 3],
    /// The right edge of the tree of holds.
    pub holds: Frontier,
    /// The right edge of the tree of outcomes.
    pub outcomes: Frontier,
    /// The tree of the closed channel batches that have an unresolved hold, without masks.
    pub open_channel_batches: TreeHead,
    /// How many of the last of those are not in `holds`.
    pub unsent_channel_batch_count: u64,
    /// The channel batch that is not closed, unless it is empty.
    pub unclosed_channel_batch: Option<HoldBatch>,
    /// The unresolved holds that were cancelled.
    pub cancellations: CancellationSet,
    /// The default until an alarm stops the channels.
    pub closure: ClosureState,
}

/// Masks over consecutive groups of 256 sequence numbers, by the group's number.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CancellationSet(BTreeMap<u64, CancellationMask>);

impl CancellationSet {
    /// Collects the holds for whose number `is_unresolved` holds. Each of `masks` has its channel
    /// batch's first number.
    pub fn from_masks<'a>(
        masks: impl Iterator<Item = (&'a u64, &'a CancellationMask)>,
        is_unresolved: impl Fn(u64) -> bool,
    ) -> Self {
        let (mut set, size) = (Self::default(), MAX_CHANNEL_BATCH_SIZE as u64);
        for (start, mask) in masks {
            for sequence in (*start..start + size).filter(|&sequence| is_unresolved(sequence)) {
                if let Some(reason) = mask.get_reason(sequence - start) {
                    set.0.entry(sequence / size).or_default().insert(sequence as u8, reason);
                }
            }
        }
        set
    }

    /// Returns the reason of the cancellation of the hold `sequence`, if it has one.
    pub fn get_reason(&self, sequence: u64) -> Option<Reason> {
        let size = MAX_CHANNEL_BATCH_SIZE as u64;
        self.0.get(&(sequence / size))?.get_reason(sequence % size)
    }
}

/// Consecutive leaves of [`ChannelState::open_channel_batches`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChannelBatchPage(pub Vec<HoldBatch>);

impl Format for ChannelBatchPage {
    const TAG: Tag = Tag::ParcelPage;

    fn get_version(&self) -> ProtocolVersion {
        ProtocolVersion::V4
    }
}
