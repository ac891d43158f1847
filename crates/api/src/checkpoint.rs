//! Global checkpoints and the reconciliation report.

use std::collections::BTreeMap;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Amount, Currency, RegionName};

/// A consistent cut through all regions' chains.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Checkpoint {
    /// The checkpoint's number.
    pub number: u64,
    /// The root that proofs are verified against, in hex.
    pub root: String,
    /// The time at which the checkpoint was proposed.
    pub time: Timestamp,
    /// The number and root as a C2SP signed note.
    pub note: String,
    /// The certified head of each region that has one.
    pub heads: BTreeMap<RegionName, Head>,
    /// The totals over all regions.
    pub totals: BTreeMap<Currency, Totals>,
}

/// A region's certified head.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Head {
    /// The height of the last block that it covers.
    pub height: u64,
    /// The root of the tree over the region's block headers, in hex.
    pub root: String,
    /// The time of that block.
    pub time: Timestamp,
}

/// The totals of one currency, for which `available + in_flight = issued - redeemed`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Totals {
    /// The sum of all issuances.
    pub issued: Amount,
    /// The sum of all redemptions.
    pub redeemed: Amount,
    /// The sum of all `available` balances.
    pub available: Amount,
    /// The sum of all `held` balances. It includes amounts credited but not yet released.
    pub held: Amount,
    /// The sum of cross-region transfers that were sent and neither credited nor refunded.
    pub in_flight: Amount,
}

/// Every cross-region flow as of the latest checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Reconciliation {
    /// The checkpoint's number.
    pub checkpoint: u64,
    /// The checkpoint's root, in hex.
    pub root: String,
    /// One row for each source, destination and currency with at least one transfer.
    pub channels: Vec<ChannelReport>,
    /// The totals over all regions.
    pub totals: BTreeMap<Currency, Totals>,
}

/// The transfers of one currency in one direction, for which `sent = credited + refunded + open`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChannelReport {
    /// The debit accounts' region.
    pub source: RegionName,
    /// The credit accounts' region.
    pub destination: RegionName,
    /// The currency of the amounts.
    pub currency: Currency,
    /// Transfers that the source held.
    pub sent: Tally,
    /// Transfers that the destination credited.
    pub credited: Tally,
    /// Transfers that the source refunded.
    pub refunded: Tally,
    /// Transfers that are neither credited nor refunded.
    pub open: Tally,
}

/// A number of transfers and the sum of their amounts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Tally {
    /// The number of transfers.
    pub count: u64,
    /// The sum of their amounts.
    pub amount: Amount,
}
