//! What a transfer carries for its two banks: the sender's text, or the ids of an ISO 20022 payment.
//!
//! Version 1 has only text, and so keeps a payment as a *summary*, whose last two fields are
//! optional:
//!
//! ```text
//! END_TO_END_ID [pacs.008 digest=HEX uetr=UUID rejected=CODE]
//! ```

use std::borrow::Cow;
use std::fmt::Write;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use uuid::Uuid;

use crate::attribution::Excluded;
use crate::{
    Amount, DetailedReference, Hash, MAX_DETAILS_BYTES, MAX_REFERENCE_BYTES, ProtocolVersion,
    ReturnDetails, TransferDetails, TransferId,
};

/// The largest number of characters in an ISO 20022 id.
pub const MAX_PAYMENT_ID_LENGTH: usize = 35;
/// An upper bound of the encoding of a transfer without details: three ids of 4-byte characters, and the rest.
pub const MAX_TRANSFER_BYTES: usize = 3 * 4 * MAX_PAYMENT_ID_LENGTH + 158;
/// Release 0.1 shortened `EndToEndId` at a character boundary, so a longer summary may lack its end.
const MAX_COMPLETE_SUMMARY_BYTES: usize = MAX_REFERENCE_BYTES - 4;

/// The content of [`Transfer::reference`](crate::Transfer::reference).
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reference {
    /// The sender's text, or the summary of a payment.
    Text(Box<str>),
    /// An ISO 20022 payment, from version 2.
    Payment(Box<PaymentDetails>),
    /// The sender's text where it would read as a summary, from version 2.
    Literal(Box<str>),
    /// A return of another transfer, from version 4.
    Return(Box<ReturnDetails>),
    /// Any of the others, or none, with party and remittance data, from version 4.
    Detailed(Box<DetailedReference>),
    /// The sender's text, or none, with a floor for the payer's balance, from version 4.
    Floor(Box<BalanceFloor>),
}

/// The condition that a transfer leaves some money in the debited account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BalanceFloor {
    /// The least `available` that must remain.
    pub min_available: Amount,
    /// The sender's text, which is never read as a payment.
    pub text: Option<Box<str>>,
}

/// The type of a payment message. It scopes ids, because a cover payment has its pacs.008's UETR.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PaymentType {
    /// A pacs.008.
    Customer,
    /// A pacs.009.
    Institution,
    /// A pacs.004, which has the ids of the payment that it returns.
    Return,
}

/// All that the chain keeps of an ISO 20022 payment's message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PaymentDetails {
    /// The type of the message.
    pub payment_type: PaymentType,
    /// `EndToEndId`. Empty if a summary does not have all of it.
    pub end_to_end_id: String,
    /// `InstrId`. A summary has none.
    pub instruction_id: Option<String>,
    /// `TxId`. A summary has none.
    pub transaction_id: Option<String>,
    /// `UETR`.
    pub uetr: Option<[u8; 16]>,
    /// Tells a resend from another payment with the same transfer id.
    pub digest: [u8; 8],
    /// The four-character reason code, if the payment was rejected for its message.
    pub rejection_code: Option<String>,
    /// From version 3. Release 0.3 omitted it where the ids alone identified the payment. It selects
    /// the variant of the encoding.
    #[serde(skip)]
    pub origin: Option<PaymentOrigin>,
    /// Present if the payment is kept as a summary.
    #[serde(skip)]
    pub summary: Option<PaymentSummary>,
}

/// What the chain keeps of the message in which a payment first arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PaymentOrigin {
    /// A digest of the type and `MsgId`.
    pub message_digest: [u8; 8],
    /// A digest of the type and the transaction, without its ids and its date.
    pub content_digest: [u8; 8],
    /// `IntrBkSttlmDt`, in days since 1970-01-01.
    pub settlement_day: Option<u32>,
    /// Whether the message was flagged as a possible duplicate, so that its original may follow.
    pub is_flagged: bool,
    /// 0, except in a record of release 0.3 without UETR and `TxId`: the number of such payments with
    /// this `EndToEndId` in the message.
    pub sibling_count: u16,
}

/// The parts of a payment that only its summary has.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PaymentSummary {
    /// `EndToEndId`, or its start if release 0.1 has shortened it.
    pub end_to_end_prefix: String,
}

impl PaymentType {
    /// Every type whose ids determine a transfer id.
    pub const ALL: [Self; 2] = [Self::Customer, Self::Institution];

    /// Returns the name of the message, without a version.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Customer => "pacs.008",
            Self::Institution => "pacs.009",
            Self::Return => "pacs.004",
        }
    }
}

impl Reference {
    /// Returns the reference in which the `text` of the transfer `id` is never read as a payment.
    pub fn from_text(id: TransferId, text: Box<str>) -> Self {
        match PaymentDetails::parse_summary(id, &text) {
            Some(_) => Self::Literal(text),
            None => Self::Text(text),
        }
    }

    /// Returns the lowest version that has the reference.
    pub fn get_version(&self) -> ProtocolVersion {
        match self {
            Self::Text(_) => ProtocolVersion::V1,
            Self::Return(_) | Self::Detailed(_) | Self::Floor(_) => ProtocolVersion::V4,
            Self::Payment(payment) if payment.payment_type == PaymentType::Return => {
                ProtocolVersion::V4
            }
            Self::Payment(payment) if payment.origin.is_some() => ProtocolVersion::V3,
            Self::Payment(_) | Self::Literal(_) => ProtocolVersion::V2,
        }
    }

    /// Returns the text that the API shows, which for a payment is its `EndToEndId`.
    pub fn get_text(&self) -> Option<&str> {
        match self {
            Self::Text(text) | Self::Literal(text) => Some(text),
            Self::Payment(payment) => Some(&payment.end_to_end_id),
            Self::Return(details) => details.content.text.as_deref(),
            Self::Detailed(detailed) => detailed.base.as_ref()?.get_text(),
            Self::Floor(floor) => floor.text.as_deref(),
        }
    }

    /// Returns the total length of the texts, ids and details.
    pub fn count_text_bytes(&self) -> usize {
        let count_id_bytes = |payment: &PaymentDetails| {
            let other_ids = [&payment.instruction_id, &payment.transaction_id];
            payment.end_to_end_id.len()
                + other_ids.into_iter().flatten().map(String::len).sum::<usize>()
        };
        match self {
            Self::Text(text) | Self::Literal(text) => text.len(),
            Self::Floor(floor) => floor.text.as_deref().map_or(0, str::len),
            Self::Payment(payment) => count_id_bytes(payment),
            Self::Return(details) => {
                let content = &details.content;
                content.return_id.len()
                    + content.text.as_deref().map_or(0, str::len)
                    + content.payment.as_ref().map_or(0, count_id_bytes)
            }
            Self::Detailed(detailed) => {
                detailed.base.as_ref().map_or(0, Self::count_text_bytes)
                    + self.get_details().map_or(0, str::len)
            }
        }
    }

    /// Returns the details of a return.
    pub fn get_return(&self) -> Option<&ReturnDetails> {
        if let Self::Return(details) = self.get_base()? { Some(details) } else { None }
    }

    /// Returns the payment, if the transfer `id` came from a pacs.008 or pacs.009.
    pub fn get_payment(&self, id: TransferId) -> Option<Cow<'_, PaymentDetails>> {
        match self {
            Self::Text(text) => PaymentDetails::parse_summary(id, text).map(Cow::Owned),
            Self::Payment(payment) => Some(Cow::Borrowed(payment)),
            Self::Literal(_) | Self::Return(_) | Self::Floor(_) => None,
            Self::Detailed(detailed) => detailed.base.as_ref()?.get_payment(id),
        }
    }

    /// Also returns the details of a pacs.004. Its ids are its original's, so they identify nothing.
    pub fn get_payment_or_return(&self, id: TransferId) -> Option<Cow<'_, PaymentDetails>> {
        match self.get_base()? {
            Self::Return(details) => details.content.payment.as_ref().map(Cow::Borrowed),
            _ => self.get_payment(id),
        }
    }
}

impl From<&str> for Box<Reference> {
    fn from(text: &str) -> Self {
        Self::new(Reference::Text(text.into()))
    }
}

impl From<String> for Box<Reference> {
    fn from(text: String) -> Self {
        Self::new(Reference::Text(text.into()))
    }
}

impl PaymentDetails {
    /// Returns the summary, or `None` if `end_to_end_id` has too many bytes for one.
    pub fn to_summary(&self) -> Option<String> {
        Some(self.format_summary()).filter(|text| text.len() <= MAX_COMPLETE_SUMMARY_BYTES)
    }

    fn format_summary(&self) -> String {
        let (name, digest) = (self.payment_type.as_str(), u64::from_be_bytes(self.digest));
        let mut text = format!("{} [{name} digest={digest:016x}", self.end_to_end_id);
        if let Some(uetr) = self.uetr {
            _ = write!(text, " uetr={}", Uuid::from_bytes(uetr));
        }
        if let Some(code) = &self.rejection_code {
            _ = write!(text, " rejected={code}");
        }
        text + "]"
    }

    /// Returns `None` unless `text` is exactly what a payment with the transfer `id` can have.
    pub fn parse_summary(id: TransferId, text: &str) -> Option<Self> {
        let (end_to_end_id, fields) = text.strip_suffix(']')?.rsplit_once(" [")?;
        let (type_name, fields) = fields.split_once(' ')?;
        let find_field = |key| fields.split(' ').find_map(|field| field.strip_prefix(key));
        let uetr = find_field("uetr=").and_then(|uetr| uetr.parse::<Uuid>().ok());
        let summary = PaymentSummary { end_to_end_prefix: end_to_end_id.to_owned() };
        let mut payment = Self {
            payment_type: PaymentType::ALL
                .into_iter()
                .find(|payment_type| payment_type.as_str() == type_name)?,
            digest: u64::from_str_radix(find_field("digest=")?, 16).ok()?.to_be_bytes(),
            end_to_end_id: end_to_end_id.to_owned(),
            instruction_id: None,
            transaction_id: None,
            uetr: uetr.map(Uuid::into_bytes),
            rejection_code: find_field("rejected=").filter(|it| it.len() == 4).map(str::to_owned),
            origin: None,
            summary: Some(summary),
        };
        let has_own_id = match (payment.payment_type, payment.uetr) {
            (PaymentType::Customer, Some(uetr)) => uetr == id.0,
            _ => Uuid::from(id).get_version_num() == 8,
        };
        let is_uetr =
            |id: Uuid| id.get_version_num() == 4 && id.get_variant() == uuid::Variant::RFC4122;
        let is_summary = has_own_id
            && uetr.is_none_or(is_uetr)
            && end_to_end_id.chars().count() <= MAX_PAYMENT_ID_LENGTH
            && payment.format_summary() == text;
        if text.len() > MAX_COMPLETE_SUMMARY_BYTES {
            payment.end_to_end_id.clear();
        }
        is_summary.then_some(payment)
    }
}

/// The encoding of an optional reference. Its first two variants have the bytes of an `Option`.
#[derive(Serialize, Deserialize)]
enum Encoding<Text, Payment, Return, Base, Floor> {
    None,
    Text(Text),
    Payment(Payment),
    Literal(Text),
    PaymentWithOrigin(Payment, PaymentOrigin),
    Return(Return),
    WithDetails([u8; 16], Text, Base),
    WithDigest(Hash, Base),
    Floor(Floor),
}

/// The variants that can follow details.
#[derive(Deserialize)]
enum BaseEncoding {
    None,
    Text(Box<str>),
    Payment(Box<PaymentDetails>),
    Literal(Box<str>),
    PaymentWithOrigin(Box<PaymentDetails>, PaymentOrigin),
    Return(Box<ReturnDetails>),
    ExcludedDetails(Excluded),
    ExcludedDigest(Excluded),
    Floor(Box<BalanceFloor>),
}

struct BorrowedReference<'a>(Option<&'a Reference>);

impl Serialize for BorrowedReference<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0 {
            None => Encoding::None,
            Some(Reference::Text(text)) => Encoding::Text(&**text),
            Some(Reference::Payment(payment)) => match payment.origin {
                None => Encoding::Payment(payment),
                Some(origin) => Encoding::PaymentWithOrigin(payment, origin),
            },
            Some(Reference::Literal(text)) => Encoding::Literal(&**text),
            Some(Reference::Return(details)) => Encoding::Return(details),
            Some(Reference::Floor(floor)) => Encoding::Floor(floor),
            Some(Reference::Detailed(detailed)) => {
                let base = Self(detailed.base.as_ref());
                match &detailed.details {
                    TransferDetails::Open { salt, text } => {
                        Encoding::WithDetails(*salt, &**text, base)
                    }
                    TransferDetails::Digest(digest) => Encoding::WithDigest(*digest, base),
                }
            }
        }
        .serialize(serializer)
    }
}

impl BaseEncoding {
    fn into_reference(self) -> Option<Reference> {
        Some(match self {
            Self::None => return None,
            Self::Text(text) => Reference::Text(text),
            Self::Payment(payment) => Reference::Payment(payment),
            Self::Literal(text) => Reference::Literal(text),
            Self::PaymentWithOrigin(mut payment, origin) => {
                payment.origin = Some(origin);
                Reference::Payment(payment)
            }
            Self::Return(details) => Reference::Return(details),
            Self::Floor(floor) => Reference::Floor(floor),
            Self::ExcludedDetails(excluded) | Self::ExcludedDigest(excluded) => match excluded {},
        })
    }
}

pub(crate) fn serialize<S: Serializer>(
    reference: &Option<Box<Reference>>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    BorrowedReference(reference.as_deref()).serialize(serializer)
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Box<Reference>>, D::Error> {
    use BaseEncoding as Base;
    let (base, details) = match Encoding::<Box<str>, _, _, Base, _>::deserialize(deserializer)? {
        Encoding::None => return Ok(None),
        Encoding::Text(text) => (Base::Text(text), None),
        Encoding::Payment(payment) => (Base::Payment(payment), None),
        Encoding::Literal(text) => (Base::Literal(text), None),
        Encoding::PaymentWithOrigin(payment, origin) => {
            (Base::PaymentWithOrigin(payment, origin), None)
        }
        Encoding::Return(details) => (Base::Return(details), None),
        Encoding::Floor(floor) => (Base::Floor(floor), None),
        Encoding::WithDetails(_, text, _) if !(1..=MAX_DETAILS_BYTES).contains(&text.len()) => {
            return Err(de::Error::invalid_length(text.len(), &"details of 1 to 4,096 bytes"));
        }
        Encoding::WithDetails(salt, text, base) => {
            (base, Some(TransferDetails::Open { salt, text: text.into() }))
        }
        Encoding::WithDigest(digest, base) => (base, Some(TransferDetails::Digest(digest))),
    };
    let base = base.into_reference();
    let Some(details) = details else { return Ok(base.map(Box::new)) };
    Ok(Some(Box::new(Reference::Detailed(Box::new(DetailedReference { base, details })))))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        AccountId, Amount, BankId, MAX_RETURN_ID_BYTES, Position, RegionId, ReturnContent, Transfer,
    };

    const UETR: &str = "0f8fad5b-d9cb-469f-a165-70867728950e";

    fn parse_id(text: &str) -> TransferId {
        text.parse::<Uuid>().unwrap().into()
    }

    fn encode_transfer(reference: Option<Reference>) -> Vec<u8> {
        let account = AccountId::new(RegionId(7), BankId::MAX, 10_u64.pow(14) - 1).unwrap();
        let transfer = Transfer {
            id: parse_id(UETR),
            debit_account: account,
            credit_account: account,
            amount: Amount::MAX,
            currency: "EUR".parse().unwrap(),
            reference: reference.map(Box::new),
            deadline_ms: Some(u64::MAX),
        };
        let mut bytes = Vec::new();
        postcard::to_extend(&transfer, &mut bytes).unwrap();
        assert_eq!(postcard::from_bytes_exact::<Transfer>(&bytes).unwrap(), transfer);
        bytes
    }

    #[test]
    fn text_has_the_encoding_of_version_1() {
        const DEADLINE_BYTES: usize = 11;
        for (text, expected) in [(None, &[0][..]), (Some("ab"), b"\x01\x02ab")] {
            let bytes = encode_transfer(text.map(|text: &str| Reference::Text(text.into())));
            assert!(bytes[..bytes.len() - DEADLINE_BYTES].ends_with(expected), "{bytes:?}");
        }
    }

    #[test]
    fn largest_transfer_is_within_its_bounds() {
        let id = "\u{1f600}".repeat(MAX_PAYMENT_ID_LENGTH);
        let payment = PaymentDetails {
            payment_type: PaymentType::Customer,
            end_to_end_id: id.clone(),
            instruction_id: Some(id.clone()),
            transaction_id: Some(id),
            uetr: Some([1; 16]),
            digest: [2; 8],
            rejection_code: Some("AC02".to_owned()),
            origin: Some(PaymentOrigin {
                message_digest: [3; 8],
                content_digest: [4; 8],
                settlement_day: Some(u32::MAX),
                is_flagged: true,
                sibling_count: u16::MAX,
            }),
            summary: None,
        };
        let (id, position) = (parse_id(UETR), Position { height: u64::MAX, index: u32::MAX });
        let content = ReturnContent {
            return_id: "R".repeat(MAX_RETURN_ID_BYTES),
            reason_code: Some("AC04".to_owned()),
            text: None,
            payment: Some(PaymentDetails { instruction_id: None, origin: None, ..payment.clone() }),
            is_flagged: true,
        };
        let details = ReturnDetails {
            original_id: id,
            original_position: position,
            number: 1,
            returnable_amount: u64::MAX,
            content,
        };
        for reference in [Reference::Payment(payment.into()), Reference::Return(details.into())] {
            let length = encode_transfer(Some(reference)).len();
            assert!(length <= MAX_TRANSFER_BYTES, "{length}");
        }
        assert!(size_of::<Transfer>() <= 72);
    }

    #[test]
    fn text_is_a_payment_only_if_it_is_an_exact_summary_for_its_id() {
        let summary = format!("E [1] [pacs.008 digest=00000000000000ff uetr={UETR}]");
        let get_payment = |id: &str, text: &str| {
            Reference::Text(text.into()).get_payment(parse_id(id)).map(Cow::into_owned)
        };
        assert_eq!(get_payment(UETR, &summary).unwrap().end_to_end_id, "E [1]");
        assert_eq!(get_payment(&UETR.replace("0f8f", "1f8f"), &summary), None);
        for (old, new) in [("00000000000000", ""), ("ff", "FF"), ("]", " x]"), (".008", ".009")] {
            let (end_to_end_id, fields) = summary.split_at(5);
            let text = format!("{end_to_end_id}{}", fields.replace(old, new));
            assert_eq!(get_payment(UETR, &text), None, "{text}");
        }
        let literal = Reference::from_text(parse_id(UETR), summary.as_str().into());
        assert_eq!(
            (literal.get_text(), literal.get_payment(parse_id(UETR))),
            (Some(&*summary), None)
        );
    }

    #[test]
    fn shortened_id_is_not_reported() {
        let text = format!("{} [pacs.008 digest={:016} uetr={UETR}]", "\u{20ac}".repeat(21), 0);
        let reference = Reference::Text(text.into());
        assert_eq!(reference.get_payment(parse_id(UETR)).unwrap().end_to_end_id, "");
    }
}
