//! The second approval of issuances and redemptions above a threshold.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use uuid::Uuid;

use crate::{AccountId, Amount, BulkIssuanceItem, Currency, DirectoryChange, RegionName};

/// A treasury credential's approval of one later request by another treasury credential.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ApprovalRequest {
    /// The approval's own idempotency key. The approved request needs another one.
    pub id: Uuid,
    /// The content of the approved request.
    pub subject: ApprovalSubject,
}

/// The content of an approved request: an object whose only key names its type.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum ApprovalSubject {
    /// A bulk issuance with these items in this order, or an issuance that equals the only item.
    Issuance {
        /// The currency of every account.
        currency: Currency,
        /// From 1 to 8,192 credits.
        #[schema(min_items = 1, max_items = 8192)]
        items: Vec<BulkIssuanceItem>,
    },
    /// A redemption.
    Redemption {
        /// The account to debit.
        account: AccountId,
        /// A positive amount.
        amount: Amount,
        /// The account's currency.
        currency: Currency,
    },
    /// The command `set_approval_threshold`.
    Threshold(ThresholdChange),
    /// The command `change_directory`, from protocol version 5.
    Directory {
        /// From 1 to 8,192 changes, in the command's order.
        #[schema(min_items = 1, max_items = 8192)]
        changes: Vec<DirectoryChange>,
    },
}

/// A new threshold for one currency.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ThresholdChange {
    /// The currency.
    pub currency: Currency,
    /// The most that the region issues and redeems in one UTC day without approvals. It may be
    /// zero. Without it, the threshold is removed.
    pub amount: Option<Amount>,
}

/// A region's thresholds, and the approvals that a request can still use.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Approvals {
    /// The region.
    pub region: RegionName,
    /// A currency that is not listed needs no approval.
    pub thresholds: Vec<ApprovalThreshold>,
    /// Oldest first.
    pub open: Vec<OpenApproval>,
}

/// One currency's limit on unapproved issuances and redemptions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ApprovalThreshold {
    /// The currency.
    pub currency: Currency,
    /// The limit on their sum in one UTC day.
    pub amount: Amount,
    /// Their sum today.
    pub used_amount: Amount,
}

/// An approval that no request has used.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OpenApproval {
    /// What it permits, once.
    pub subject: ApprovalSubject,
    /// The id of the credential that gave it, and that cannot use it.
    pub credential: String,
    /// When it expires.
    #[schema(value_type = String, format = DateTime)]
    pub expires_at: Timestamp,
}
