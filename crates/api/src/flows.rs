//! The flows between banks in one period, from both sides.

use std::collections::BTreeSet;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Currency, RefundTally, RegionName, Tally};

/// The cross-region transfers that were held in a period, as the serving region knows them now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FlowReport {
    /// The inclusive start of the period, rounded up to a whole second.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub from: Option<Timestamp>,
    /// The exclusive end of the period, rounded up to a whole second.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub to: Option<Timestamp>,
    /// The latest checkpoint's number.
    pub checkpoint: u64,
    /// That checkpoint's root, in hex.
    pub root: String,
    /// Whether the checkpoint includes every event that the rows count, and a head from after the
    /// period of each final channel's source.
    pub is_covered: bool,
    /// The channel to each other region.
    pub outgoing: Vec<ChannelFlows<OutgoingFlow>>,
    /// The channel from each other region.
    pub incoming: Vec<ChannelFlows<IncomingFlow>>,
    /// The regions that an alarm has stopped, as the serving region knows. Unless it is empty, the
    /// ledger does not reconcile.
    #[schema(value_type = Vec<RegionName>)]
    pub stopped_regions: BTreeSet<RegionName>,
}

/// One side of the channel between two regions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChannelFlows<Row> {
    /// The debit accounts' region.
    pub source: RegionName,
    /// The credit accounts' region.
    pub destination: RegionName,
    /// Whether the period has ended, and this side has finished with all its holds. The rows then
    /// no longer change.
    pub is_final: bool,
    /// One row for each pair of banks and currency with a transfer.
    pub rows: Vec<Row>,
}

/// Transfers as their source knows them, for which `sent = credited + refunded + open`. The
/// receiving bank gets only `credited`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OutgoingFlow {
    /// The debit accounts' bank.
    pub sending_bank: u16,
    /// The credit accounts' bank.
    pub receiving_bank: u16,
    /// The currency of the amounts.
    pub currency: Currency,
    /// Transfers that the source held.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sent: Option<Tally>,
    /// Transfers whose credit the destination has confirmed to the source.
    pub credited: Tally,
    /// Transfers that the source refunded, those that were cancelled or expired included.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub refunded: Option<Tally>,
    /// Transfers that the source still holds, those with an unconfirmed credit included.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub open: Option<Tally>,
    /// `refunded` for each reason that occurred.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub refunds: Vec<RefundTally>,
}

/// Transfers as their destination has decided them. The receiving bank gets only `credited`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct IncomingFlow {
    /// The debit accounts' bank.
    pub sending_bank: u16,
    /// The credit accounts' bank.
    pub receiving_bank: u16,
    /// The currency of the amounts.
    pub currency: Currency,
    /// Transfers that the destination credited.
    pub credited: Tally,
    /// Transfers that it did not credit, those that the source had already refunded included.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub refused: Option<Tally>,
}
