//! The ids of a payment that was sent as an ISO 20022 message.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use uuid::Uuid;

/// The ids that an ISO 20022 message gave a transfer. Only such a message can set them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Iso20022Payment {
    /// `pacs.008`, `pacs.009`, or `pacs.004`, whose ids are those of the payment that it returns.
    pub message_type: String,
    /// `EndToEndId`. Absent only if protocol version 1 could not store all of it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub end_to_end_id: Option<String>,
    /// `InstrId`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub instruction_id: Option<String>,
    /// `TxId`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub transaction_id: Option<String>,
    /// `UETR`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub uetr: Option<Uuid>,
    /// The ISO reason code, if the payment was rejected for its message and not for an account.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rejection_code: Option<String>,
}
