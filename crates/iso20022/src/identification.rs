//! The ids in a message, and the ledger's transfer id that follows from them.

use uuid::Uuid;
use zledger_types::TransferId;

use crate::digest::Digester;
use crate::xml::Element;
use crate::{ReasonCode, StatusReason};

const MAX_ID_LENGTH: usize = 35;

/// The type of a payment message. It scopes ids, because a cover payment has its pacs.008's UETR.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PaymentType {
    Customer,
    Institution,
}

impl PaymentType {
    pub const ALL: [Self; 2] = [Self::Customer, Self::Institution];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Customer => "pacs.008",
            Self::Institution => "pacs.009",
        }
    }
}

/// The content of `PmtId`. Each text has 1 to 35 characters.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PaymentIds {
    /// `InstrId`.
    pub instruction_id: Option<String>,
    /// `EndToEndId`.
    pub end_to_end_id: Option<String>,
    /// `TxId`.
    pub transaction_id: Option<String>,
    /// `UETR`, a version 4 UUID.
    pub uetr: Option<Uuid>,
}

impl PaymentIds {
    /// Reads the children of `parent`, whose names start with `prefix`.
    pub(crate) fn read(parent: &Element, prefix: &str) -> Result<Self, StatusReason> {
        let read_field = |name| read_id(parent, &format!("{prefix}{name}"));
        let uetr = parent.find_text(&format!("{prefix}UETR"))?;
        Ok(Self {
            instruction_id: read_field("InstrId")?,
            end_to_end_id: read_field("EndToEndId")?,
            transaction_id: read_field("TxId")?,
            uetr: uetr.map(parse_uetr).transpose()?,
        })
    }

    /// Returns the transfer id that the UETR, or else `TxId`, determines.
    pub(crate) fn derive_transfer_id(&self, payment_type: PaymentType) -> Option<TransferId> {
        match (self.uetr, &self.transaction_id) {
            (Some(uetr), _) if payment_type == PaymentType::Customer => Some(uetr.into()),
            (Some(uetr), _) => Some(hash_ids(&[payment_type.as_str(), "UETR", &uetr.to_string()])),
            (None, Some(id)) => Some(hash_ids(&[payment_type.as_str(), "TxId", id])),
            (None, None) => None,
        }
    }
}

/// Returns the transfer id of a payment that has neither UETR nor `TxId`. `repeat_count` is the
/// number of such payments with the same `end_to_end_id` that precede it in its message.
pub(crate) fn derive_fallback_id(
    payment_type: PaymentType,
    message_id: &str,
    end_to_end_id: &str,
    repeat_count: usize,
) -> TransferId {
    hash_ids(&[
        payment_type.as_str(),
        "MsgId",
        message_id,
        end_to_end_id,
        &repeat_count.to_string(),
    ])
}

/// Reads a `Max35Text` id, which a report must be able to repeat unchanged.
pub(crate) fn read_id(parent: &Element, path: &str) -> Result<Option<String>, StatusReason> {
    match parent.find_text(path)? {
        Some(id) if !is_valid_id(id) => Err(ReasonCode::InvalidFileFormat.with_detail(format!(
            "{path} must have at most {MAX_ID_LENGTH} characters and no control character: {id:?}"
        ))),
        id => Ok(id.map(str::to_owned)),
    }
}

pub(crate) fn is_valid_id(id: &str) -> bool {
    (1..=MAX_ID_LENGTH).contains(&id.chars().count()) && !id.contains(char::is_control)
}

pub(crate) fn is_uetr(uuid: &Uuid) -> bool {
    uuid.get_version_num() == 4 && uuid.get_variant() == uuid::Variant::RFC4122
}

fn parse_uetr(text: &str) -> Result<Uuid, StatusReason> {
    text.parse().ok().filter(is_uetr).ok_or_else(|| {
        ReasonCode::InvalidFileFormat.with_detail(format!("UETR is not a version 4 UUID: {text:?}"))
    })
}

/// Returns a version 8 UUID, which therefore equals no UETR.
pub(crate) fn hash_ids(parts: &[&str]) -> TransferId {
    let mut digester = Digester::default();
    parts.iter().for_each(|part| digester.add_text(part));
    uuid::Builder::from_custom_bytes(digester.finish()).into_uuid().into()
}
