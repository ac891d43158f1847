//! Transfers and their proofs.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use uuid::Uuid;

use crate::{AccountId, Amount, Currency, OutcomeStatus, Position, Reason, RegionName};

/// A request to move money. It is sent to the debit account's region.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TransferRequest {
    /// The idempotency key, chosen by the sending bank.
    pub id: Uuid,
    /// The account to debit, which belongs to the sending bank.
    pub debit_account: AccountId,
    /// The account to credit, in any region.
    pub credit_account: AccountId,
    /// A positive amount.
    pub amount: Amount,
    /// The currency of both accounts.
    pub currency: Currency,
    /// Free text for the receiving bank, of at most 140 bytes.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(max_length = 140, pattern = r"^[^\u0000-\u001f\u007f-\u009f]*$")]
    pub reference: Option<String>,
    /// Party and remittance data for the receiving bank: text in any format, of 1 to 4,096 bytes.
    /// It needs protocol version 4.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(min_length = 1, max_length = 4096)]
    #[schema(pattern = r"^[^\u0000-\u0008\u000b\u000c\u000e-\u001f\u007f-\u009f]*$")]
    pub details: Option<String>,
    /// Rejects the transfer with `insufficient_funds` if less than this would remain `available` in
    /// the debit account. The receiving bank can read it. It needs protocol version 4.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_available: Option<Amount>,
    /// The time after which the credit account's region refuses the credit, by its own clock. A hold
    /// that has not left the debit account's region by then is refunded there.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub deadline: Option<Timestamp>,
}

/// A request to cancel a transfer of the calling bank. It is sent to the debit account's region.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CancellationRequest {
    /// The transfer's id.
    pub id: Uuid,
}

/// A transfer as the ledger recorded it: the fields of its request, in canonical form.
pub type TransferContent = TransferRequest;

/// A recorded transfer with its current status.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Transfer {
    /// The id chosen by the sending bank.
    pub id: Uuid,
    /// The account to debit.
    pub debit_account: AccountId,
    /// The account to credit.
    pub credit_account: AccountId,
    /// The amount.
    pub amount: Amount,
    /// The currency.
    pub currency: Currency,
    /// The sender's free text.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reference: Option<String>,
    /// The sender's party and remittance data. For an ISO 20022 payment, it is the sender's pacs.008
    /// or pacs.009 with only this transaction.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub details: Option<String>,
    /// The ids of a transfer that was sent as an ISO 20022 payment.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub iso20022: Option<Box<crate::Iso20022Payment>>,
    /// Present if the transfer is a return.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub return_of: Option<Box<crate::ReturnLink>>,
    /// The sender's floor for the debit account.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_available: Option<Amount>,
    /// The sender's deadline.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub deadline: Option<Timestamp>,
    /// The current status.
    pub status: OutcomeStatus,
    /// Why the status is `rejected` or `refunded`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<Reason>,
    /// The position of the transfer's first event, which never changes.
    pub position: Position,
    /// The time of that event's block. Only a replica of release 0.1 omits it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub time: Option<Timestamp>,
    /// Signed evidence of that event, in base64. Absent in a lookup.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub receipt: Option<String>,
}

impl From<Transfer> for TransferContent {
    fn from(transfer: Transfer) -> Self {
        let Transfer {
            id,
            debit_account,
            credit_account,
            amount,
            currency,
            reference,
            details,
            min_available,
            deadline,
            ..
        } = transfer;
        Self {
            id,
            debit_account,
            credit_account,
            amount,
            currency,
            reference,
            details,
            min_available,
            deadline,
        }
    }
}

/// A self-contained proof of each of a transfer's events that a checkpoint covers.
///
/// `proof` is the evidence. The other fields are readable copies that a verifier checks against it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Proof {
    /// The version of this document's format.
    pub version: u32,
    /// The checkpoint's number.
    pub checkpoint: u64,
    /// The checkpoint's root, in hex.
    pub root: String,
    /// The transfer.
    #[schema(value_type = TransferRequest)]
    pub transfer: TransferContent,
    /// The proven steps, in causal order.
    pub steps: Vec<ProofStep>,
    /// Regions that may hold a further step but could not be reached.
    pub unavailable_regions: Vec<RegionName>,
    /// The binary proof, in base64.
    pub proof: String,
}

impl Proof {
    /// The current value of [`Proof::version`].
    pub const VERSION: u32 = 1;
}

/// One proven step of a transfer.
///
/// A step of the region that served the proof is proven by its event, and has a position. A step of
/// the other region usually has none, and is proven by that region's head in the checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProofStep {
    /// What the step did.
    pub kind: StepKind,
    /// The region that took the step.
    pub region: RegionName,
    /// The height of the event's block.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub height: Option<u64>,
    /// The event's index in the block, from 0.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub index: Option<u32>,
}

impl ProofStep {
    /// Returns where the evidence of the step is, for people.
    pub fn format_location(&self) -> String {
        let region = &self.region;
        match self.height.zip(self.index) {
            Some((height, index)) => format!("{region} at height {height}, index {index}"),
            None => format!("{region}, by its certified head"),
        }
    }
}

/// What an event did to a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum StepKind {
    /// A local transfer settled.
    Settlement,
    /// The source rejected the transfer.
    Rejection,
    /// The source held the amount.
    Hold,
    /// The destination credited the amount.
    Credit,
    /// The destination refused the credit.
    Refusal,
    /// The source released the hold after a credit.
    Release,
    /// The source refunded the hold after a refusal.
    Refund,
    /// The source refunded a hold that never left it, at the bank's request or at its deadline.
    Cancellation,
}
