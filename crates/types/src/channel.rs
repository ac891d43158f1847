//! The two streams that one region sends to another, and their counters.
//!
//! Each stream is an RFC 6962 tree whose leaves are *parcels*: runs of consecutive holds or
//! outcomes. A parcel closes at a seal or when it is full, so every replica forms the same
//! parcels, and a head's tree sizes cover all of its counters.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::encoding::{Format, Tag};
use crate::{Currency, Reason, Tally, Transfer, TreeHead};

/// The largest number of holds or outcomes in one parcel.
pub const MAX_PARCEL_SIZE: usize = 256;

/// One of the two streams from a region to a peer region.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Stream {
    /// The transfers that this region holds for the peer.
    Holds,
    /// This region's decisions on the peer's holds.
    Outcomes,
}

/// Consecutive holds for one destination.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldParcel {
    /// The sequence number of the first transfer.
    pub first_sequence: u64,
    /// The block time of the first transfer.
    pub time_ms: u64,
    /// From 1 to [`MAX_PARCEL_SIZE`] transfers.
    pub transfers: Vec<Transfer>,
}

impl Format for HoldParcel {
    const TAG: Tag = Tag::HoldParcel;
}

/// Decisions on consecutive holds. Every hold that `refusals` does not list was credited.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutcomeParcel {
    /// The sequence number of the first hold.
    pub first_sequence: u64,
    /// From 1 to [`MAX_PARCEL_SIZE`].
    pub count: u32,
    /// The refused holds, in increasing order of offset.
    pub refusals: Vec<Refusal>,
}

impl Format for OutcomeParcel {
    const TAG: Tag = Tag::OutcomeParcel;
}

/// A hold that the destination did not credit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refusal {
    /// The distance from the parcel's `first_sequence`.
    pub offset: u32,
    /// The cause.
    pub reason: Reason,
}

/// A region's side of both channels that it shares with one peer region.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChannelSummary {
    /// The tree of hold parcels for the peer.
    pub holds: TreeHead,
    /// The tree of outcome parcels for the peer.
    pub outcomes: TreeHead,
    /// The number of holds for the peer, and so the next sequence number.
    pub sent_count: u64,
    /// The number of those that were released or refunded.
    pub resolved_count: u64,
    /// The number of the peer's holds that were credited or refused.
    pub decided_count: u64,
    /// The same counters by currency, with amounts.
    pub flows: BTreeMap<Currency, Flows>,
}

impl ChannelSummary {
    /// Returns the tree of `stream`.
    pub fn get_tree(&self, stream: Stream) -> TreeHead {
        match stream {
            Stream::Holds => self.holds,
            Stream::Outcomes => self.outcomes,
        }
    }
}

/// Cumulative movements of one currency between a region and one peer region.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flows {
    /// Held for the peer.
    pub sent: Tally,
    /// Sent, and known to be credited.
    pub released: Tally,
    /// Sent, and returned to the payer.
    pub refunded: Tally,
    /// Received from the peer and credited.
    pub credited: Tally,
    /// Received from the peer and refused.
    pub refused: Tally,
}
