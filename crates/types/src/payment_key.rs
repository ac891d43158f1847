//! The secondary keys by which an ISO 20022 payment is found without its transfer id.
//!
//! The id index stores these keys, so a change to their derivation needs a rebuild of that index.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{
    Amount, BankId, Currency, MAX_PAYMENT_ID_LENGTH, PaymentDetails, PaymentOrigin, PaymentType,
    Position, Transfer, TransferId, TransferRecord,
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

/// A summary without a UETR has every `EndToEndId` of up to this length.
const MAX_KEY_ID_BYTES: usize = 64;

/// The hash of a [`PaymentAttribute`]. Like a transfer id, it is scoped by the sending bank.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PaymentKey(pub [u8; 16]);

/// A property that any number of payments can have.
#[derive(Clone, Copy, Serialize)]
pub enum PaymentAttribute<'a> {
    /// The transfer id of a payment without a UETR.
    TransferId(TransferId),
    /// An id from which the payment's transfer id is not derived.
    OtherId(SharedId<'a>),
    /// An id, with the values that no resend changes.
    IdWithAmount(SharedId<'a>, PaymentType, Amount, Currency),
    /// The `TxId` of a payment whose message was flagged as a possible duplicate.
    FlaggedIdWithAmount(SharedId<'a>, PaymentType, Amount, Currency),
    /// An id and the content digest of a flagged payment.
    FlaggedIdWithContent(SharedId<'a>, [u8; 8]),
    /// The `EndToEndId` of a flagged payment.
    FlaggedEndToEndId(&'a str, OwnIds, PaymentType, Amount, Currency),
    /// The content digest of a flagged payment that has no `EndToEndId`.
    FlaggedContent([u8; 8], OwnIds),
    /// The message digest and `EndToEndId` of a payment without UETR and `TxId`, and optionally the
    /// bank that receives it.
    Message([u8; 8], &'a str, Option<BankId>),
    /// The fingerprint of a payment without UETR and `TxId`.
    Fingerprint([u8; 8]),
    /// The fingerprint of a payment whose message was flagged as a possible duplicate.
    FlaggedFingerprint([u8; 8]),
    /// The id of any received transfer whose sender is not a founding bank. It is scoped by the
    /// receiving bank.
    UnlistedSender(TransferId),
    /// The treasury's key of each command that activates a protocol version.
    Activation,
    /// The `EndToEndId` of a record without UETR, `TxId` and origin, and whether the key is scoped by
    /// the receiving bank. See [`Self::from_end_to_end_id`].
    WithoutOrigin(PaymentType, &'a str, bool),
    /// The digests of a payment's origin. They find a copy that adds or drops `EndToEndId`.
    MessageContent {
        /// See [`PaymentOrigin::message_digest`].
        message_digest: [u8; 8],
        /// See [`PaymentOrigin::content_digest`].
        content_digest: [u8; 8],
        /// See [`PaymentOrigin::is_flagged`].
        is_flagged: bool,
        /// Whether `EndToEndId` is no placeholder.
        has_end_to_end_id: bool,
    },
    /// A UETR or a possible `TxId` beside a placeholder in `EndToEndId`, and optionally the
    /// receiving bank.
    OwnIdWithPlaceholder(Option<BankId>),
    /// The `EndToEndId` of a summary with a UETR, which can have had any `TxId`. See
    /// [`PaymentDetails::get_summary_attribute`].
    SummaryWithUetr(&'a str, PaymentType, Amount, Currency),
}

/// Whether a payment has a UETR, and whether it has a `TxId`.
type OwnIds = [bool; 2];

/// What a payment can share with a resend that has another transfer id.
#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
pub enum SharedId<'a> {
    /// `TxId`.
    Transaction(&'a str),
    /// `EndToEndId`.
    EndToEnd(&'a str),
    /// `InstrId`.
    Instruction(&'a str),
    /// The absence of both `TxId` and `EndToEndId`.
    Absent {
        /// Whether the payment has a UETR.
        has_uetr: bool,
    },
}

impl SharedId<'_> {
    /// The `EndToEndId` of a summary that does not have all of it.
    pub const UNKNOWN_END_TO_END_ID: Self = Self::EndToEnd("");
    /// The `TxId` and `InstrId` of a summary whose only known id is its UETR.
    pub const UNKNOWN_TRANSACTION_ID: Self = Self::Transaction("");
}

/// The records to read of one bank.
#[derive(Clone, Debug, Default)]
pub struct PaymentLookup {
    /// Transfer ids, without repeats.
    pub ids: Vec<TransferId>,
    /// Secondary keys, each with the largest number of records to read.
    pub keys: BTreeMap<PaymentKey, usize>,
    /// Those of `keys` to which [`Self::MAX_READ_COST`] applies, each with the number of records
    /// that are read regardless.
    pub budgeted_keys: BTreeMap<PaymentKey, usize>,
    /// Secondary keys for [`PaymentRecords::listings`].
    pub listed_keys: BTreeSet<PaymentKey>,
    /// Whether to read [`PaymentRecords::activation_time_ms`].
    pub needs_activation_time: bool,
}

impl PaymentLookup {
    /// No further block is read for [`Self::budgeted_keys`] once their blocks have this cost.
    pub const MAX_READ_COST: u64 = 1 << 18;

    /// Returns the cost of reading and verifying a block with `event_count` events.
    pub fn compute_read_cost(event_count: u64) -> u64 {
        event_count + 16
    }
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
    /// For each key whose limit or budget was reached: the index entries that were not read.
    pub unread_positions: BTreeMap<PaymentKey, Vec<Position>>,
    /// For each listed key that has records: the id and amount of all of them, or `None` if reading
    /// those takes longer than looking up [`MAX_BATCH_SIZE`](crate::MAX_BATCH_SIZE) ids.
    pub listings: BTreeMap<PaymentKey, Option<Vec<(TransferId, Amount)>>>,
    /// The ids that other regions have confirmed as used there.
    pub remotely_used_ids: BTreeSet<TransferId>,
    /// The Unix time at which the region left protocol version 1, if it has ever had that.
    pub activation_time_ms: Option<u64>,
    /// Whether the leader runs an earlier release, which cannot check a [`Precondition`].
    pub has_earlier_leader: bool,
}

/// A write's requirement that its bank has recorded no payment with any of `keys` above `height`.
#[derive(Clone, Debug, Default)]
pub struct Precondition {
    /// The height of the lookup on which the write depends.
    pub height: u64,
    /// The keys of that lookup.
    pub keys: Arc<[PaymentKey]>,
}

/// Returns whether `id` stands for the absence of an id, as `NOTPROVIDED`, `n/a`, `-` and `000` do.
/// Transfer ids depend on the result, so it must never change.
pub fn is_placeholder(id: &str) -> bool {
    let characters = id.chars().filter(|it| !it.is_ascii_punctuation() && *it != ' ');
    let word: String = characters.map(|it| it.to_ascii_uppercase()).collect();
    word.bytes().all(|byte| byte == b'0') || PLACEHOLDERS.contains(&word.as_str())
}

impl<'a> PaymentAttribute<'a> {
    /// Returns [`Self::WithoutOrigin`]. All ids that a summary may lack have one attribute.
    pub fn from_end_to_end_id(payment_type: PaymentType, id: &'a str, is_received: bool) -> Self {
        let id = if id.len() > MAX_KEY_ID_BYTES { "" } else { id };
        Self::WithoutOrigin(payment_type, id, is_received)
    }

    /// Returns [`Self::MessageContent`].
    pub fn from_origin(origin: PaymentOrigin, has_end_to_end_id: bool) -> Self {
        let PaymentOrigin { message_digest, content_digest, is_flagged, .. } = origin;
        Self::MessageContent { message_digest, content_digest, is_flagged, has_end_to_end_id }
    }

    /// Returns the key of the payments that have the attribute.
    pub fn compute_key(self) -> PaymentKey {
        let mut bytes = Vec::new();
        postcard::to_extend(&self, &mut bytes).expect("a vector has no size limit");
        PaymentKey(*Sha256::digest(bytes).first_chunk().expect("SHA-256 has 32 bytes"))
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

    /// Returns whether a UETR or a `TxId` is known, so that the transfer id is independent of
    /// `MsgId`.
    pub fn has_own_id(&self) -> bool {
        self.uetr.is_some() || self.get_transaction_id().is_some()
    }

    /// Returns [`PaymentAttribute::WithoutOrigin`], if only the transfer id can show the `MsgId`.
    pub fn get_attribute_without_origin(&self, is_received: bool) -> Option<PaymentAttribute<'_>> {
        (self.origin.is_none() && !self.has_own_id()).then(|| {
            PaymentAttribute::from_end_to_end_id(
                self.payment_type,
                &self.end_to_end_id,
                is_received,
            )
        })
    }

    /// Returns the attribute of the summaries that can be this payment with a UETR. All ids that such
    /// a summary may lack have one attribute.
    pub fn get_summary_attribute(
        &self,
        amount: Amount,
        currency: Currency,
    ) -> PaymentAttribute<'_> {
        let id = Some(self.end_to_end_id.as_str()).filter(|id| id.len() <= MAX_PAYMENT_ID_LENGTH);
        PaymentAttribute::SummaryWithUetr(
            id.unwrap_or_default(),
            self.payment_type,
            amount,
            currency,
        )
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
    pub fn get_own_ids(&self) -> OwnIds {
        [self.uetr.is_some(), self.get_transaction_id().is_some()]
    }

    /// Returns a digest of `MsgId` and the transaction that is independent of the transfer id.
    pub fn compute_fingerprint(&self, origin: PaymentOrigin) -> [u8; 8] {
        let instruction_id =
            self.instruction_id.as_deref().filter(|_| self.get_end_to_end_id().is_none());
        let mut hasher = Sha256::new_with_prefix(origin.message_digest);
        hasher.update(origin.content_digest);
        hasher.update([&self.end_to_end_id, instruction_id.unwrap_or_default()].join("\0"));
        *hasher.finalize().first_chunk().expect("SHA-256 has 32 bytes")
    }

    /// Returns what a flagged payment with `own_ids` shares with an original that has none of them.
    pub fn get_flagged_attribute(
        &self,
        origin: PaymentOrigin,
        own_ids: OwnIds,
        (amount, currency): (Amount, Currency),
    ) -> PaymentAttribute<'_> {
        match self.get_end_to_end_id() {
            Some(id) => PaymentAttribute::FlaggedEndToEndId(
                id,
                own_ids,
                self.payment_type,
                amount,
                currency,
            ),
            None => PaymentAttribute::FlaggedContent(origin.content_digest, own_ids),
        }
    }

    /// Iterates over the ids other than the UETR.
    pub fn list_shared_ids(&self) -> impl Iterator<Item = SharedId<'_>> {
        let transaction_id = self.get_transaction_id().map(SharedId::Transaction);
        let end_to_end_id = self.get_end_to_end_id().map(SharedId::EndToEnd);
        let absence = (transaction_id.is_none() && end_to_end_id.is_none())
            .then_some(SharedId::Absent { has_uetr: self.uetr.is_some() });
        let instruction_id = self.get_instruction_id().map(SharedId::Instruction);
        [transaction_id, end_to_end_id, instruction_id, absence].into_iter().flatten()
    }
}

impl Transfer {
    /// Returns the secondary keys, which only a transfer from an ISO 20022 message has.
    pub fn list_payment_keys(&self) -> Vec<PaymentKey> {
        let Some(payment) = self.get_payment() else {
            return Vec::new();
        };
        let (payment_type, amount, currency) = (payment.payment_type, self.amount, self.currency);
        let flagged_origin = payment.origin.filter(|origin| origin.is_flagged);
        let mut attributes = Vec::from_iter(payment.get_attribute_without_origin(false));
        if payment.uetr.is_none() {
            attributes.push(PaymentAttribute::TransferId(self.id));
        }
        let origin_without_id = payment.origin.filter(|_| !payment.has_own_id());
        let create_message_attribute = |origin: PaymentOrigin, receiver| {
            PaymentAttribute::Message(origin.message_digest, &payment.end_to_end_id, receiver)
        };
        attributes.extend(origin_without_id.map(|origin| create_message_attribute(origin, None)));
        if payment.is_duplicate() {
            return attributes.into_iter().map(PaymentAttribute::compute_key).collect();
        }
        let has_end_to_end_id = payment.get_end_to_end_id().is_some();
        attributes
            .extend(payment.origin.map(|it| PaymentAttribute::from_origin(it, has_end_to_end_id)));
        if payment.end_to_end_id.is_empty() {
            let id = SharedId::UNKNOWN_END_TO_END_ID;
            attributes.push(PaymentAttribute::IdWithAmount(id, payment_type, amount, currency));
        }
        // A summary does not show whether its payment had a `TxId`.
        let may_have_own_id = payment.has_own_id() || payment.summary.is_some();
        if may_have_own_id && !has_end_to_end_id {
            let receivers = [None, Some(self.credit_account.bank())];
            attributes.extend(receivers.map(PaymentAttribute::OwnIdWithPlaceholder));
        }
        if payment.summary.is_some() && payment.uetr.is_some() && !has_end_to_end_id {
            let id = SharedId::UNKNOWN_TRANSACTION_ID;
            attributes.push(PaymentAttribute::IdWithAmount(id, payment_type, amount, currency));
        }
        if payment.summary.is_some() && payment.uetr.is_some() && payment.rejection_code.is_none() {
            attributes.push(payment.get_summary_attribute(amount, currency));
        }
        for id in payment.list_shared_ids() {
            attributes.push(PaymentAttribute::IdWithAmount(id, payment_type, amount, currency));
            if let Some(origin) = flagged_origin {
                attributes.push(PaymentAttribute::FlaggedIdWithContent(id, origin.content_digest));
                let attribute =
                    PaymentAttribute::FlaggedIdWithAmount(id, payment_type, amount, currency);
                attributes.extend(matches!(id, SharedId::Transaction(_)).then_some(attribute));
            }
            let is_other_id = match id {
                SharedId::Transaction(_) => payment.uetr.is_some(),
                SharedId::EndToEnd(_) => may_have_own_id,
                SharedId::Instruction(_) | SharedId::Absent { .. } => false,
            };
            attributes.extend(is_other_id.then_some(PaymentAttribute::OtherId(id)));
        }
        if let Some(origin) = flagged_origin {
            attributes
                .push(PaymentAttribute::FlaggedFingerprint(payment.compute_fingerprint(origin)));
            attributes.push(payment.get_flagged_attribute(
                origin,
                payment.get_own_ids(),
                (amount, currency),
            ));
        }
        if let Some(origin) = origin_without_id {
            attributes.push(PaymentAttribute::Fingerprint(payment.compute_fingerprint(origin)));
            attributes.push(create_message_attribute(origin, Some(self.credit_account.bank())));
        }
        attributes.into_iter().map(PaymentAttribute::compute_key).collect()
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
}
