//! Addressing of the live lane: a second gapless sequence in each direction.
//!
//! With `n` regions, each table of channels has `2n` rows. Row `peer` is the main lane and row
//! `n + peer` is the live lane. A *channel id* is such a row index, in a [`RegionId`].
//!
//! Commands and events name real regions instead, and set one bit in the sequence numbers of the
//! live lane. Parcels in the outbox and on the WAN, and all counters, do not have that bit.

use crate::RegionId;

/// The number of sequences in each direction.
pub const LANE_COUNT: usize = 2;

const LIVE_SEQUENCE_BIT: u64 = 1 << 41;

/// Returns the sequence number that commands and events use for `sequence` of a lane.
pub fn tag_sequence(sequence: u64, is_live: bool) -> u64 {
    if is_live { sequence | LIVE_SEQUENCE_BIT } else { sequence }
}

/// Returns the sequence number within its lane.
pub fn untag_sequence(sequence: u64) -> u64 {
    sequence & !LIVE_SEQUENCE_BIT
}

/// Returns whether the `sequence` of a command or an event is in the live lane.
pub fn is_live_sequence(sequence: u64) -> bool {
    sequence & LIVE_SEQUENCE_BIT != 0
}

/// Returns the channel id and the untagged number of the hold `sequence` for `peer`.
pub fn locate_hold(peer: RegionId, sequence: u64, region_count: usize) -> (RegionId, u64) {
    (peer.to_channel(is_live_sequence(sequence), region_count), untag_sequence(sequence))
}

impl RegionId {
    /// Returns the id of a channel with this region.
    pub fn to_channel(self, is_live: bool, region_count: usize) -> Self {
        if is_live { Self(self.0.saturating_add(region_count as u8)) } else { self }
    }

    /// Returns the region of this channel id, and whether the channel is the live lane.
    pub fn split_channel(self, region_count: usize) -> (Self, bool) {
        match self.0.checked_sub(region_count as u8) {
            Some(index) => (Self(index), true),
            None => (self, false),
        }
    }
}
