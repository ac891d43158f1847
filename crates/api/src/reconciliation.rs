//! The reconciliation report.

use std::collections::{BTreeMap, BTreeSet};

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use uuid::Uuid;

use crate::{AccountId, Amount, Currency, Reason, RegionName, Totals};

/// The cross-region transfers of the whole ledger as of the latest checkpoint, and those of each
/// bank from the serving region as of now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Reconciliation {
    /// The checkpoint's number.
    pub checkpoint: u64,
    /// The checkpoint's root, in hex.
    pub root: String,
    /// At the checkpoint, one row for each source, destination and currency with at least one
    /// transfer. Empty in a report for one bank.
    pub channels: Vec<ChannelReport>,
    /// At the checkpoint, the totals over all regions. Empty in a report for one bank.
    pub totals: BTreeMap<Currency, Totals>,
    /// The block after which each source region of `banks` was read. A reply has one source.
    pub sources: BTreeMap<RegionName, ReportSource>,
    /// One row for each source, destination, sending bank and currency with at least one transfer.
    pub banks: Vec<BankReport>,
    /// The regions that an alarm has stopped, as the serving region knows. Unless it is empty, the
    /// ledger does not reconcile although the equations hold: such a region's accounts can differ
    /// from its last head, and `totals` can count what it sent as issued.
    #[serde(default)]
    #[schema(value_type = Vec<RegionName>)]
    pub stopped_regions: BTreeSet<RegionName>,
}

/// The state of a region from which bank rows were read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReportSource {
    /// The height of the region's last block.
    pub height: u64,
    /// The time of that block.
    pub time: Timestamp,
    /// Whether the checkpoint includes every hold, release and refund of the region up to that
    /// block, so that each has a proof against its root.
    pub is_covered: bool,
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

/// One bank's transfers of one currency in one direction, as their source knows them, for which
/// `sent = credited + refunded + open`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BankReport {
    /// The debit accounts' region.
    pub source: RegionName,
    /// The credit accounts' region.
    pub destination: RegionName,
    /// The debit accounts' bank.
    pub bank: u16,
    /// The currency of the amounts.
    pub currency: Currency,
    /// Transfers that the source held.
    pub sent: Tally,
    /// Transfers whose credit the destination has confirmed to the source.
    pub credited: Tally,
    /// Transfers that the source refunded.
    pub refunded: Tally,
    /// Transfers that the source still holds, those with an unconfirmed credit included.
    pub open: Tally,
    /// `refunded` for each reason that occurred.
    pub refunds: Vec<RefundTally>,
    /// The first of the `open` transfers.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub oldest_open: Option<OldestHold>,
}

/// The refunds that have one reason.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RefundTally {
    /// Why the destination refused the credits.
    pub reason: Reason,
    /// The number of refunds.
    pub count: u64,
    /// The sum of their amounts.
    pub amount: Amount,
}

/// A transfer that is still held.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OldestHold {
    /// The transfer's id.
    pub id: Uuid,
    /// The account that holds the amount.
    pub debit_account: AccountId,
    /// The amount.
    pub amount: Amount,
    /// The time of the hold.
    pub held_since: Timestamp,
}

/// A number of transfers and the sum of their amounts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Tally {
    /// The number of transfers.
    pub count: u64,
    /// The sum of their amounts.
    pub amount: Amount,
}
