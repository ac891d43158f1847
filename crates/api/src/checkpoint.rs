//! Global checkpoints.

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
    /// Whether `totals` is empty because the credential is a bank's.
    #[serde(default)]
    pub are_totals_withheld: bool,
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
    /// The part of `issued - redeemed` that a readmission created to repeat lost debits, and that
    /// no operator has cleared. Absent if there is none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shortfall: Option<Amount>,
}
