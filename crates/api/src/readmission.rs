//! The readmission of a region that has lost the end of its chain.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use uuid::Uuid;

use crate::{Amount, RegionName, TransferContent};

/// What the operators agree on. `zledger backup request-readmission` writes it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReadmissionRequest {
    /// The region that has lost blocks.
    pub region: RegionName,
    /// The number of its new epoch, above every one that was approved. A chain starts in epoch 0.
    #[schema(minimum = 1, maximum = 4_294_967_295_u32)]
    pub epoch: u32,
    /// The last block that the new epoch keeps.
    #[schema(minimum = 1)]
    pub base_height: u64,
    /// The root of the tree of the headers up to that block, in hex.
    pub base_root: String,
    /// The statement of the region's operators that every old replica has stopped, in up to
    /// 1,024 bytes.
    pub attestation: String,
}

/// The readmissions that one region has recorded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Readmissions {
    /// The region.
    pub region: RegionName,
    /// Its own readmissions and those that it has approved, in the order of its chain.
    pub records: Vec<ReadmissionRecord>,
    /// Its shortfalls that are not cleared.
    pub shortfalls: Vec<Shortfall>,
    /// Its verdicts on the holds of stopped channels, in the order of its chain.
    pub verdicts: Vec<VerdictRecord>,
}

/// An operator's verdict on the open holds of a stopped channel.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ChannelVerdict {
    /// The region that the holds are for.
    pub destination: RegionName,
    /// The ending of each open hold that is not in `exceptions`.
    pub ending: HoldEnding,
    /// The transfers that get the other ending.
    #[serde(default)]
    pub exceptions: Vec<TransferKey>,
    /// The reason, in up to 1,024 bytes.
    pub justification: String,
}

/// How a hold ends at its source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HoldEnding {
    /// The transfer is refunded as `channel_stopped`.
    Refund,
    /// The transfer is settled, and no account is credited.
    Release,
}

/// A verdict that a region has recorded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VerdictRecord {
    /// The verdict.
    pub verdict: ChannelVerdict,
    /// The id of the credential that recorded it.
    pub operator: String,
    /// The block that recorded it.
    pub height: u64,
}

/// A request that a region has approved, or by which it was readmitted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReadmissionRecord {
    /// The request.
    pub request: ReadmissionRequest,
    /// The id of the credential that recorded it. A request that the region has adopted from a
    /// majority of the others has none, and an empty `attestation`.
    pub operator: Option<String>,
    /// Whether it is an approval that counts once with those of its credential in other regions, as
    /// each does from protocol version 5 on, except in a rebuild.
    #[serde(default)]
    pub is_exclusive: bool,
    /// The block that recorded it.
    pub height: u64,
    /// The block that completed the rebuild. An approval has none.
    pub start_height: Option<u64>,
    /// The decisions on indeterminate holds. An approval has none.
    pub decisions: Vec<HoldDecision>,
}

/// An operator's decision on the holds that the lost blocks may have decided.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HoldDecision {
    /// The region that held them.
    pub source: RegionName,
    /// The sequence number of the first.
    pub first_sequence: u64,
    /// The number of consecutive holds.
    pub count: u64,
    /// It applies to each hold that has no receipt, and that the source has not cancelled.
    pub verdict: HoldVerdict,
    /// The operator's reason.
    pub justification: String,
}

/// How indeterminate holds end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HoldVerdict {
    /// Each is refunded as `cancelled`.
    Refund,
    /// Each is credited or refused by the ordinary rules.
    Deliver,
}

/// Money that was issued to repeat a lost debit, whose funding was lost too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Shortfall {
    /// The sending bank.
    pub bank: u16,
    /// The transfer, which another region has credited.
    pub transfer: TransferContent,
    /// The part of its amount that the payer lacked.
    pub amount: Amount,
}

/// Identifies a transfer in its debit account's region.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TransferKey {
    /// The sending bank.
    #[schema(minimum = 1, maximum = 16383)]
    pub bank: u16,
    /// The transfer's id.
    pub id: Uuid,
}
