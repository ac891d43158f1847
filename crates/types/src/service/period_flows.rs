//! The transfers between each pair of banks that were held in one period, as one region knows them.
//!
//! A period selects holds by their second at the source, which both regions know from the hold's
//! channel batch. It is therefore one range of each channel, and the same on both sides.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{BankId, Currency, Cut, Reason, RegionId, Tally, get_unix_ms};

/// A range of Unix seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HoldPeriod {
    /// The inclusive start.
    pub from_s: Option<u64>,
    /// The exclusive end, at or after `from_s`.
    pub to_s: Option<u64>,
}

impl HoldPeriod {
    /// Returns whether a block with the packed `time_ms` is after the period.
    pub fn ends_by(&self, time_ms: u64) -> bool {
        self.to_s.is_some_and(|to_s| get_unix_ms(time_ms) / 1000 >= to_s)
    }
}

/// A region's side of all its channels, for the holds of one period, after one block.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FlowReport {
    /// The height of that block.
    pub height: u64,
    /// The time of that block.
    pub time_ms: u64,
    /// The channel to each other region.
    pub outgoing: Vec<ChannelFlows>,
    /// The channel from each other region.
    pub incoming: Vec<ChannelFlows>,
}

/// One side of one channel.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChannelFlows {
    /// The region on the other side.
    pub peer: RegionId,
    /// Whether the period has ended at the source, and this side has ended or decided all its holds.
    pub is_final: bool,
    /// The sequence number after that of the last hold that `rows` count.
    pub end_sequence: u64,
    /// The pairs with at least one hold.
    pub rows: BTreeMap<BankPair, PairFlows>,
}

/// The key of a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BankPair {
    /// The payers' bank.
    pub sender: BankId,
    /// The payees' bank.
    pub receiver: BankId,
    /// The currency.
    pub currency: Currency,
}

/// The states of a row's holds.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PairFlows {
    /// Every hold that this side knows.
    pub total: Tally,
    /// Released by the source, or credited by the destination.
    pub credited: Tally,
    /// Refunded by the source, or refused by the destination.
    pub returned: BTreeMap<Reason, Tally>,
    /// Still held by the source.
    pub open: Tally,
}

impl FlowReport {
    /// Returns whether `cut` commits to every event that the report of `region` counts, and to the
    /// end of the period at the source of each final channel.
    pub fn is_covered_by(&self, region: RegionId, period: HoldPeriod, cut: &Cut) -> bool {
        let has_ended = |id| cut.get_head(id).is_some_and(|head| period.ends_by(head.time_ms));
        let get_counts = |peer| {
            cut.get_channel(region, peer)
                .map_or((0, 0), |summary| (summary.resolved_count, summary.decided_count))
        };
        let has_last_block = cut.get_head(region).is_some_and(|head| head.height() >= self.height);
        let covers_outgoing = |channel: &ChannelFlows| {
            has_last_block
                || has_ended(region) && get_counts(channel.peer).0 >= channel.end_sequence
        };
        let covers_incoming = |channel: &ChannelFlows| {
            get_counts(channel.peer).1 >= channel.end_sequence
                && (!channel.is_final || has_ended(channel.peer))
        };
        self.outgoing.iter().all(covers_outgoing) && self.incoming.iter().all(covers_incoming)
    }
}
