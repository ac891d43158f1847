//! The secondary keys by which an ISO 20022 payment is found without its transfer id.
//!
//! The id index stores these keys, so a change to their derivation needs a new version of that index.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::service::TransferRecord;
use crate::{
    Amount, Currency, DebitScope, MAX_PAYMENT_ID_LENGTH, PaymentDetails, PaymentOrigin,
    PaymentType, Transfer, TransferId,
};

/// What senders put into an id that they do not have, in upper case and without punctuation.
const PLACEHOLDERS: [&str; 14] = [
    "NOTPROVIDED",
    "NOTAVAILABLE",
    "NOTAPPLICABLE",
    "NOTSPECIFIED",
    "NOTUSED",
    "NONREF",
    "NOREF",
    "NOREFERENCE",
    "NONE",
    "NULL",
    "NIL",
    "NA",
    "UNKNOWN",
    "UNDEFINED",
];

/// The hash of a [`PaymentAttribute`]. Like a transfer id, it is scoped by the sending bank.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PaymentKey(pub [u8; 16]);

/// A value that a payment can share with a copy that has another transfer id.
#[derive(Clone, Copy, Serialize)]
pub enum PaymentAttribute<'a> {
    /// `TxId`, and whether the payment has a UETR.
    TransactionId(&'a str, bool),
    /// [`PaymentDetails::get_end_to_end_prefix`], unless that id is a placeholder.
    EndToEndId(&'a [u8], Amount, Currency),
    /// The digest of `MsgId`, and an `EndToEndId` that is no placeholder.
    Message([u8; 8], &'a str),
    /// The content digest, if `EndToEndId` is a placeholder.
    Content([u8; 8]),
    /// Replaces [`Self::Content`] in a record without a content digest.
    UnknownContent(Amount, Currency),
    /// The digests of `MsgId` and of the content, and whether `EndToEndId` is no placeholder.
    MessageContent([u8; 8], [u8; 8], bool),
    /// `InstrId` and [`PaymentDetails::get_own_ids`], unless the payment has both of those.
    InstructionId(&'a str, [bool; 2], Amount, Currency),
    /// The digest of `MsgId`, and `EndToEndId`, of a record without UETR and `TxId`.
    MessageWithoutOwnId([u8; 8], &'a str, Amount, Currency),
    /// [`PaymentDetails::get_end_to_end_prefix`] of a summary with a UETR, which omits its `TxId`.
    SummaryWithUetr(&'a [u8], Amount, Currency),
    /// Replaces [`Self::Message`] in a record without the digest of `MsgId`.
    UnknownMessage(&'a [u8]),
    /// Replaces [`Self::MessageContent`] in such a record, if its `EndToEndId` is no placeholder.
    UnknownMessageContent(Amount, Currency),
}

/// The records to read of one bank.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PaymentLookup {
    /// Transfer ids, without repeats.
    pub ids: Vec<TransferId>,
    /// Secondary keys, each with the largest number of records to read.
    pub keys: BTreeMap<PaymentKey, usize>,
}

/// The result of a [`PaymentLookup`], among the transfers that a region sent or received.
#[derive(Clone, Debug, Default)]
pub struct PaymentRecords {
    /// The lookup covers exactly the blocks up to this height.
    pub height: u64,
    /// The records of each id that has any, this region's first.
    pub by_id: BTreeMap<TransferId, Vec<TransferRecord>>,
    /// By height: the Unix time of each block with a record of `by_id` that may lack its date.
    pub block_times_ms: BTreeMap<u64, u64>,
    /// The newest records of each key that has any, newest first.
    pub by_key: BTreeMap<PaymentKey, Vec<TransferRecord>>,
}

/// What a region asks the others before it records or rejects the payments of a message.
#[derive(Clone, Debug, Default)]
pub struct RemoteLookup {
    /// The records to read.
    pub lookup: PaymentLookup,
    /// Whether the message has a duplicate flag.
    pub is_flagged: bool,
    /// The transfer ids that this region would record.
    pub new_ids: Vec<TransferId>,
}

/// The result of a [`RemoteLookup`].
#[derive(Clone, Debug, Default)]
pub struct RemotePayments {
    /// The matching transfers of the other regions.
    pub transfers: Vec<Transfer>,
    /// Absent if no region was asked to leave the new ids to this one.
    pub claim: Option<PaymentClaim>,
}

/// The period in which no other region records the new ids of a [`RemoteLookup`].
#[derive(Clone, Copy, Debug)]
pub struct PaymentClaim {
    /// The regional term.
    pub term: u64,
    /// The end, on the monotonic clock of the replica that made the lookup.
    pub expiry_us: u64,
}

/// A write's requirement that its bank has recorded no payment with any of `keys` above `height`.
#[derive(Clone, Debug, Default)]
pub struct Precondition {
    /// The height of the lookup on which the write depends.
    pub height: u64,
    /// The keys of that lookup.
    pub keys: Arc<[PaymentKey]>,
    /// If present, the bank must also still have this scope.
    pub debit_scope: Option<DebitScope>,
    /// If present, the write must also be submitted within this period.
    pub claim: Option<PaymentClaim>,
}

/// Returns whether `id` stands for the absence of an id, as `NOTPROVIDED`, `n/a`, `-` and `000` do.
/// Transfer ids depend on the result, so it must never change.
pub fn is_placeholder(id: &str) -> bool {
    let characters = id.chars().filter(|it| !it.is_ascii_punctuation() && *it != ' ');
    let word: String = characters.map(|it| it.to_ascii_uppercase()).collect();
    word.bytes().all(|byte| byte == b'0') || PLACEHOLDERS.contains(&word.as_str())
}

impl DebitScope {
    /// Returns whether a payment waits even for a region that is cut off.
    pub fn requires_remote_answer(self, is_flagged: bool) -> bool {
        self == Self::HomeChecked || (self == Self::Any && is_flagged)
    }
}

impl PaymentKey {
    /// On an upgraded ledger, the key of each payment whose source is not its bank's region in the
    /// trust root.
    pub const REMOTE_DEBIT: Self = Self([0; 16]);
    /// No record has this key. It tells a [`Precondition`] from one with the keys of release 0.3.
    pub const VERSION_MARKER: Self = Self([1; 16]);

    /// No record has this key. With it, a [`Precondition`] also requires that no return was refunded.
    pub const RETURN_REFUND: Self = Self([2; 16]);

    /// Returns the key of a received transfer whose sender is not a founding bank. It is scoped by
    /// the receiving bank.
    pub fn from_unlisted_sender(id: TransferId) -> Self {
        Self::from_value(&("unlisted sender", id))
    }

    /// Returns the hash of the encoding of `value`.
    pub fn from_value(value: &impl Serialize) -> Self {
        let mut bytes = Vec::new();
        postcard::to_extend(value, &mut bytes).expect("a vector has no size limit");
        Self(*Sha256::digest(bytes).first_chunk().expect("SHA-256 has 32 bytes"))
    }
}

impl PaymentAttribute<'_> {
    /// Returns the key of the payments that have the attribute, `payment_type` and `is_flagged`.
    pub fn compute_key(self, payment_type: PaymentType, is_flagged: bool) -> PaymentKey {
        PaymentKey::from_value(&("payment", payment_type, is_flagged, self))
    }
}

impl PaymentDetails {
    /// Returns `TxId`, unless it is a placeholder.
    pub fn get_transaction_id(&self) -> Option<&str> {
        self.transaction_id.as_deref().filter(|id| !is_placeholder(id))
    }

    /// Returns `EndToEndId`, unless it is a placeholder.
    pub fn get_end_to_end_id(&self) -> Option<&str> {
        Some(self.end_to_end_id.as_str()).filter(|id| !is_placeholder(id))
    }

    /// Returns `InstrId`, unless it is a placeholder.
    pub fn get_instruction_id(&self) -> Option<&str> {
        self.instruction_id.as_deref().filter(|id| !is_placeholder(id))
    }

    /// Returns the first bytes of `EndToEndId`, which even a summary that shortens it has.
    pub fn get_end_to_end_prefix(&self) -> &[u8] {
        let id = self.summary.as_ref().map_or(&self.end_to_end_id, |it| &it.end_to_end_prefix);
        &id.as_bytes()[..id.len().min(MAX_PAYMENT_ID_LENGTH)]
    }

    /// Returns whether a UETR or a `TxId` is known.
    pub fn has_own_id(&self) -> bool {
        self.uetr.is_some() || self.get_transaction_id().is_some()
    }

    /// Returns whether the message was flagged as a possible duplicate.
    pub fn is_flagged(&self) -> bool {
        self.origin.is_some_and(|origin| origin.is_flagged)
    }

    /// Returns whether a settlement date can identify the payment without being recorded.
    pub fn may_lack_date(&self) -> bool {
        self.uetr.is_none() && self.origin.is_none()
    }

    /// Returns whether the payment was rejected as a duplicate, and so is the original of no other.
    pub fn is_duplicate(&self) -> bool {
        self.rejection_code.as_deref() == Some("AM05")
    }

    /// Returns whether a UETR is known, and whether a `TxId` is.
    pub fn get_own_ids(&self) -> [bool; 2] {
        [self.uetr.is_some(), self.get_transaction_id().is_some()]
    }

    /// Returns the attributes of the payment's record.
    pub fn list_attributes(&self, amount: Amount, currency: Currency) -> Vec<PaymentAttribute<'_>> {
        use PaymentAttribute::*;
        let (prefix, own_ids) = (self.get_end_to_end_prefix(), self.get_own_ids());
        let id = self.summary.as_ref().map_or(&self.end_to_end_id, |it| &it.end_to_end_prefix);
        let has_id = !is_placeholder(id);
        let instruction_id = self.get_instruction_id().filter(|_| own_ids != [true, true]);
        let mut attributes = vec![
            self.get_transaction_id().map(|id| TransactionId(id, self.uetr.is_some())),
            has_id.then_some(EndToEndId(prefix, amount, currency)),
            instruction_id.map(|id| InstructionId(id, own_ids, amount, currency)),
        ];
        attributes.extend(match self.origin {
            Some(PaymentOrigin { message_digest: message, content_digest, .. }) => [
                Some(if has_id { Message(message, id) } else { Content(content_digest) }),
                Some(MessageContent(message, content_digest, has_id)),
                (!self.has_own_id()).then_some(MessageWithoutOwnId(message, id, amount, currency)),
            ],
            None => [
                Some(match has_id {
                    true => UnknownMessageContent(amount, currency),
                    false => UnknownContent(amount, currency),
                }),
                (self.summary.is_some() && self.uetr.is_some())
                    .then_some(SummaryWithUetr(prefix, amount, currency)),
                has_id.then_some(UnknownMessage(prefix)),
            ],
        });
        attributes.into_iter().flatten().collect()
    }
}

impl Transfer {
    /// Returns the secondary keys, which only a transfer from an ISO 20022 message has.
    pub fn list_payment_keys(&self) -> Vec<PaymentKey> {
        let Some(payment) = self.get_payment().filter(|it| !it.is_duplicate()) else {
            return Vec::new();
        };
        let attributes = payment.list_attributes(self.amount, self.currency).into_iter();
        attributes.map(|it| it.compute_key(payment.payment_type, payment.is_flagged())).collect()
    }
}

impl PaymentRecords {
    /// Returns the records with the transfer `id`.
    pub fn get_by_id(&self, id: TransferId) -> &[TransferRecord] {
        self.by_id.get(&id).map_or(&[], Vec::as_slice)
    }

    /// Returns the records with `key`.
    pub fn get_by_key(&self, key: PaymentKey) -> &[TransferRecord] {
        self.by_key.get(&key).map_or(&[], Vec::as_slice)
    }

    /// Returns the transfer of each record once.
    pub fn into_transfers(self) -> Vec<Transfer> {
        let records = self.by_id.into_values().chain(self.by_key.into_values()).flatten();
        BTreeMap::from_iter(records.map(|it| (it.position, it.transfer))).into_values().collect()
    }
}
