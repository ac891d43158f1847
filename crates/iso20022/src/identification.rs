//! The ids in a message, and the ledger's transfer id that follows from them.

use uuid::Uuid;
use zledger_api::{Iso20022Payment, ReturnLink};
use zledger_types::{
    MAX_PAYMENT_ID_LENGTH, PaymentType, Reference, Transfer, TransferId, is_placeholder,
};

use crate::digest::Digester;
use crate::xml::Element;
use crate::{ReasonCode, StatusReason};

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
            (None, Some(id)) if !is_placeholder(id) => Some(hash_transaction_id(payment_type, id)),
            (None, _) => None,
        }
    }

    /// Returns whether the UETR determines the transfer `id`, for any type of payment.
    pub(crate) fn has_uetr_of(&self, id: TransferId) -> bool {
        self.uetr.is_some()
            && PaymentType::ALL.iter().any(|&it| self.derive_transfer_id(it) == Some(id))
    }

    /// Returns the transfer id that `TxId` would determine, if the UETR determines another.
    pub(crate) fn derive_id_without_uetr(&self, payment_type: PaymentType) -> Option<TransferId> {
        let id =
            self.transaction_id.as_deref().filter(|id| self.uetr.is_some() && !is_placeholder(id));
        id.map(|id| hash_transaction_id(payment_type, id))
    }

    /// Returns the transfer id of which `TxId` can be the substitute. See [`is_substitute_id`].
    pub(crate) fn parse_substitute_id(&self) -> Option<TransferId> {
        self.transaction_id.as_deref().and_then(parse_simple_id)
    }

    /// Returns the transfer id that release 0.1 derived from a placeholder in `TxId` without a UETR.
    pub(crate) fn derive_placeholder_id(&self, payment_type: PaymentType) -> Option<TransferId> {
        let id = self.transaction_id.as_deref().filter(|id| is_placeholder(id));
        id.map(|id| hash_transaction_id(payment_type, id))
    }
}

fn parse_simple_id(text: &str) -> Option<TransferId> {
    Uuid::try_parse(text).ok().filter(|_| text.len() == uuid::fmt::Simple::LENGTH).map(Into::into)
}

/// Returns whether `transaction_id` is the transfer id, which a statement shows as the `TxId` of a
/// `transfer` whose record has none.
pub(crate) fn is_substitute_id(transaction_id: &str, transfer: &Transfer) -> bool {
    parse_simple_id(transaction_id) == Some(transfer.id)
        && transfer.get_payment_or_return().is_none_or(|it| it.transaction_id.is_none())
}

/// Returns the payment or the pacs.004 in the `reference` of the transfer `id`, as the API shows it.
pub fn convert_payment(
    id: TransferId,
    reference: Option<&Reference>,
) -> Option<Box<Iso20022Payment>> {
    let payment = reference?.get_payment_or_return(id)?.into_owned();
    Some(Box::new(Iso20022Payment {
        message_type: payment.payment_type.as_str().to_owned(),
        end_to_end_id: Some(payment.end_to_end_id).filter(|id| !id.is_empty()),
        instruction_id: payment.instruction_id,
        transaction_id: payment.transaction_id,
        uetr: payment.uetr.map(Uuid::from_bytes),
        rejection_code: payment.rejection_code,
    }))
}

/// Returns the link in the `reference` of a return, as the API shows it.
pub fn convert_return(reference: Option<&Reference>) -> Option<Box<ReturnLink>> {
    let details = reference?.get_return()?;
    Some(Box::new(ReturnLink {
        original_id: details.original_id.into(),
        number: details.number,
        return_id: details.content.return_id.clone(),
        reason_code: details.content.reason_code.clone(),
    }))
}

fn hash_transaction_id(payment_type: PaymentType, id: &str) -> TransferId {
    hash_ids(&[payment_type.as_str(), "TxId", id])
}

/// Returns the transfer id that releases up to 0.3 gave a payment without UETR and `TxId`. `index` is
/// the number of such payments with its `end_to_end_id` that precede it in its message.
pub(crate) fn derive_fallback_id(
    payment_type: PaymentType,
    message_id: &str,
    end_to_end_id: &str,
    index: usize,
) -> TransferId {
    hash_ids(&[payment_type.as_str(), "MsgId", message_id, end_to_end_id, &index.to_string()])
}

/// Reads a `Max35Text` id, which a report must be able to repeat unchanged.
pub(crate) fn read_id(parent: &Element, path: &str) -> Result<Option<String>, StatusReason> {
    match parent.find_text(path)? {
        Some(id) if !is_valid_id(id) => Err(ReasonCode::InvalidFileFormat.with_detail(format!(
            "{path} must have at most {MAX_PAYMENT_ID_LENGTH} characters and no control character: {id:?}"
        ))),
        id => Ok(id.map(str::to_owned)),
    }
}

fn is_valid_id(id: &str) -> bool {
    (1..=MAX_PAYMENT_ID_LENGTH).contains(&id.chars().count()) && !id.contains(char::is_control)
}

/// Returns whether the schemas allow `text` in `BICFI`.
pub(crate) fn is_bic(text: &str) -> bool {
    matches!(text.len(), 8 | 11)
        && text.bytes().all(|byte| byte.is_ascii_uppercase() || byte.is_ascii_digit())
        && text.as_bytes()[4..6].iter().all(u8::is_ascii_uppercase)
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
