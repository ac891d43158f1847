//! A valid payment, and its comparison with what the ledger has recorded under its id.

use std::sync::Arc;

use zledger_types::{
    Amount, Currency, PaymentDetails, PaymentOrigin, PaymentSummary, ProtocolVersion, Reference,
    Status, Transfer, TransferId, TransferRecord, is_placeholder,
};

use crate::digest::{Content, extend_digest};
use crate::identification::hash_ids;
use crate::party::Party;
use crate::resemblance::are_different;
use crate::resend::{Resolution, describe_ambiguity, describe_conflict};
use crate::search::IdSequence;
use crate::spelling::Spelling;
use crate::terms::Terms;
use crate::{PaymentIds, PaymentStatus, ReasonCode, Route, StatusReason, TransactionReport};

/// One `CdtTrfTxInf`.
#[derive(Debug)]
pub struct Payment {
    /// The sender's ids.
    pub ids: PaymentIds,
    /// What to settle, or a rejection that depends on the message alone and is not recorded.
    pub instruction: Result<Instruction, StatusReason>,
}

/// A valid payment, before the directory is consulted.
#[derive(Debug)]
pub struct Instruction {
    /// The transfer id that the message determines.
    pub id: TransferId,
    pub(crate) amount: Amount,
    pub(crate) currency: Currency,
    pub(crate) debtor: Party,
    pub(crate) creditor: Party,
    pub(crate) terms: Result<Terms, StatusReason>,
    /// The type and the ids. [`Self::create_reference`] sets the other fields.
    pub(crate) details: PaymentDetails,
    pub(crate) origin: PaymentOrigin,
    pub(crate) fingerprint: [u8; 8],
    pub(crate) content: Content,
    pub(crate) settlement_date: Option<String>,
    pub(crate) message: Arc<MessageDetails>,
    /// Without UETR and `TxId`: the first transfer ids of this `MsgId` and `EndToEndId`, and then
    /// those that [`extend_lookup`](crate::extend_lookup) has added.
    pub(crate) sibling_ids: Option<Arc<[TransferId]>>,
    /// The transfer id that `TxId` would determine, if the UETR determines another.
    pub(crate) id_without_uetr: Option<TransferId>,
    /// The transfer id that release 0.1 derived from a placeholder in `TxId`.
    pub(crate) placeholder_id: Option<TransferId>,
    /// See [`extend_summary_lookup`](crate::extend_summary_lookup).
    pub(crate) max_summary_count: usize,
    /// The height at which an earlier attempt found the payment to be new, or 0. The summaries up to
    /// it stay distinct, because their content is fixed and an unpaid one never becomes paid.
    pub(crate) compared_height: u64,
    pub(crate) resolution: Resolution,
}

/// What all payments of a message have in common.
#[derive(Debug)]
pub(crate) struct MessageDetails {
    /// `MsgId`.
    pub id: String,
    /// The ids in the group header's `SttlmAcct`.
    pub settlement_accounts: Vec<String>,
    /// The earliest Unix time that `CreDtTm` can mean.
    pub creation_time_ms: Option<i64>,
    /// See [`Envelope`](crate::envelope::Envelope).
    pub duplicate_flag: Option<&'static str>,
    pub is_copy: bool,
}

impl Payment {
    /// Returns the report of the payment. If it was submitted with `route`, `record` is what the
    /// ledger has under the id of that transfer, unless that is another type of request.
    pub fn create_report(
        self,
        route: Option<&Route>,
        record: Option<TransferRecord>,
    ) -> TransactionReport {
        let (status, transfer_id, record) = match self.instruction {
            Err(reason) => (PaymentStatus::Rejected(reason), None, None),
            Ok(Instruction { resolution: Resolution::Unrecorded(status), .. }) => {
                (status, None, None)
            }
            // A concurrent message has taken the id, and may have this payment at another index.
            Ok(it @ Instruction { resolution: Resolution::New(id), sibling_ids: Some(_), .. })
                if record.as_ref().is_some_and(|record| !it.is_recorded_as(&record.transfer)) =>
            {
                (describe_ambiguity(id), None, None)
            }
            Ok(instruction) => {
                let record = record.filter(|it| instruction.is_recorded_as(&it.transfer));
                let status = match &record {
                    Some(record) => PaymentStatus::from_ledger(&record.transfer, record.status),
                    None => instruction.get_status(None),
                };
                let status = match route.filter(|_| record.is_some()) {
                    Some(route) => route.explain_status(status),
                    None => status,
                };
                (status, Some(record.as_ref().map_or(instruction.id, |it| it.transfer.id)), record)
            }
        };
        TransactionReport {
            ids: self.ids,
            original: None,
            transfer_id,
            status,
            record,
            is_received: false,
        }
    }
}

impl Instruction {
    /// `EndToEndId`.
    pub fn end_to_end_id(&self) -> &str {
        &self.details.end_to_end_id
    }

    /// Returns whether the payment has a UETR or a `TxId`.
    pub fn has_own_id(&self) -> bool {
        self.details.has_own_id()
    }

    /// Returns whether the payment has or gets a record, so that a transfer is submitted for it.
    pub fn is_recorded(&self) -> bool {
        !matches!(self.resolution, Resolution::Conflict | Resolution::Unrecorded(_))
    }

    /// Returns whether the payment gets a record that it does not have yet.
    pub fn needs_new_record(&self) -> bool {
        matches!(self.resolution, Resolution::New(_) | Resolution::Rejected(..))
    }

    /// Returns whether the message must be refused, because the payment is flagged and may be new, and
    /// `version` cannot keep the flag by which a delayed original is recognized.
    pub fn needs_later_version(&self, version: ProtocolVersion) -> bool {
        matches!(
            self.resolution,
            Resolution::New(_) | Resolution::Unrecorded(PaymentStatus::Unknown(_))
        ) && self.origin.is_flagged
            && version < ProtocolVersion::V3
    }

    /// Returns whether the payment's outcome depends on the time.
    pub fn has_schedule(&self) -> bool {
        matches!(self.resolution, Resolution::New(_))
            && self.terms.as_ref().is_ok_and(|terms| !terms.schedule.is_empty())
    }

    /// Returns whether the payment's dates and times give one outcome at both Unix times.
    pub fn has_same_schedule_at(&self, times_ms: [u64; 2]) -> bool {
        let (Ok(terms), true) = (&self.terms, self.has_schedule()) else { return true };
        let [first, second] = times_ms.map(|time_ms| terms.schedule.get_deadline_ms(time_ms));
        first == second
    }

    /// Returns this payment's status, given the transfer that the ledger has under its id.
    pub fn get_status(&self, recorded: Option<(&Transfer, Status)>) -> PaymentStatus {
        match recorded.filter(|(transfer, _)| self.is_recorded_as(transfer)) {
            Some((transfer, status)) => PaymentStatus::from_ledger(transfer, status),
            None => PaymentStatus::Rejected(describe_conflict()),
        }
    }

    /// Returns whether `transfer` is the record of this payment, in the form of any version.
    pub fn is_recorded_as(&self, transfer: &Transfer) -> bool {
        let Some(recorded) = transfer.get_payment() else { return false };
        let has_fingerprint = |origin| recorded.compute_fingerprint(origin) == self.fingerprint;
        let has_id = transfer.id == self.id
            || Some(transfer.id) == self.placeholder_id
            || self.sibling_ids.as_ref().is_some_and(|ids| {
                (recorded.origin.is_some_and(has_fingerprint) && !recorded.has_own_id())
                    || ids.contains(&transfer.id)
            })
            || Some(transfer.id) == self.derive_rejection_id();
        let has_other_id = recorded.summary.is_none()
            && are_different(
                self.find_second_id(&self.details).zip(self.find_second_id(&recorded)),
            );
        // A client that checks a report has no lookup that extends `sibling_ids`.
        let has_later_id = || {
            let sequence = self.get_id_sequence().filter(|_| recorded.origin.is_none());
            sequence.is_some_and(|it| it.list_ids().any(|id| id == transfer.id))
        };
        !has_other_id && self.has_content_of(transfer) && (has_id || has_later_id())
    }

    /// Returns `None` if the payment has a UETR or a `TxId`.
    pub(crate) fn get_id_sequence(&self) -> Option<IdSequence> {
        self.sibling_ids.as_ref().map(|_| IdSequence {
            payment_type: self.details.payment_type,
            message_id: self.message.id.clone(),
            end_to_end_id: self.details.end_to_end_id.clone(),
        })
    }

    /// Without UETR and `TxId`: returns the transfer id, independent of what a resend may
    /// change, under which it is rejected if another payment has [`Self::id`].
    pub(crate) fn derive_rejection_id(&self) -> Option<TransferId> {
        self.sibling_ids.as_ref()?;
        let fingerprint = u64::from_be_bytes(self.fingerprint).to_string();
        let date = self.settlement_date.as_deref().unwrap_or_default();
        let mut parts = vec!["rejection", &fingerprint, date];
        let accounts = self.message.settlement_accounts.iter().map(String::as_str);
        parts.extend(accounts);
        Some(hash_ids(&parts))
    }

    /// Returns whether `transfer` has the `EndToEndId` and the content of this payment, in any
    /// version of the schemas, whatever its other ids are.
    pub(crate) fn has_content_of(&self, transfer: &Transfer) -> bool {
        (transfer.amount, transfer.currency) == (self.amount, self.currency)
            && transfer.get_payment().is_some_and(|recorded| {
                let compute_digest = |it| self.compute_digest(transfer.id, &recorded, it);
                self.content.list_spellings().any(|it| compute_digest(it) == recorded.digest)
            })
    }

    /// Returns the digest that this payment has under the transfer `id`, with the ids of `payment`.
    fn compute_digest(
        &self,
        id: TransferId,
        payment: &PaymentDetails,
        spelling: Spelling,
    ) -> [u8; 8] {
        // A UETR is unique forever. A bank may use its other ids again on another day.
        let date = self.settlement_date.as_deref().filter(|_| payment.uetr.is_none());
        let texts = [self.end_to_end_id()].into_iter().chain(date);
        let digest = self.content.compute_digest(id, texts, spelling);
        if payment.summary.is_some() {
            return digest;
        }
        let instruction_id =
            payment.instruction_id.as_deref().filter(|_| self.has_only_instruction_id(payment));
        let accounts = self.message.settlement_accounts.iter().map(String::as_str);
        extend_digest(digest, accounts.chain(instruction_id))
    }

    /// Without any other id, `InstrId` is all that tells two equal payments apart.
    pub(crate) fn has_only_instruction_id(&self, payment: &PaymentDetails) -> bool {
        !payment.has_own_id() && is_placeholder(self.end_to_end_id())
    }

    /// Returns the id in which `payment` can differ from an equal one with its transfer id.
    fn find_second_id<'a>(&self, payment: &'a PaymentDetails) -> Option<&'a str> {
        match self.has_only_instruction_id(payment) {
            true => Some(payment.instruction_id.as_deref().unwrap_or_default()),
            false => payment.get_transaction_id().filter(|_| payment.uetr.is_some()),
        }
    }

    /// Fails if version 1 could not keep the payment's ids, or could pay it twice.
    pub(crate) fn check_version_1(&self) -> Result<(), StatusReason> {
        let cause = if self.placeholder_id.is_some() {
            // A replica of release 0.1 would settle a resend under the placeholder's id.
            "a placeholder in TxId without a UETR"
        } else if self.details.to_summary().is_none() {
            "an EndToEndId with this many non-ASCII characters"
        } else {
            return Ok(());
        };
        let detail =
            format!("{cause} needs protocol version 2, which the operator has not activated");
        Err(ReasonCode::InvalidFileFormat.with_detail(detail))
    }

    /// Returns all that `version` keeps of the payment under the transfer `id`.
    pub(crate) fn create_reference(
        &self,
        id: TransferId,
        rejection: Option<ReasonCode>,
        version: ProtocolVersion,
    ) -> Reference {
        let mut payment = self.details.clone();
        payment.rejection_code = rejection.map(|code| code.as_str().to_owned());
        payment.summary = (version < ProtocolVersion::V2).then(PaymentSummary::default);
        payment.digest = self.compute_digest(id, &payment, Spelling::Unchanged);
        if payment.summary.is_some() {
            return Reference::Text(format_summary(payment).into());
        }
        let needs_origin = self.origin.is_flagged
            || !payment.has_own_id()
            || (payment.uetr.is_none() && self.origin.settlement_day.is_some());
        payment.origin = (needs_origin && version >= ProtocolVersion::V3).then_some(self.origin);
        Reference::Payment(payment.into())
    }
}

/// Omits what does not fit. Only a rejected payment can lack `EndToEndId`.
fn format_summary(mut payment: PaymentDetails) -> String {
    let summary = payment.to_summary();
    payment.end_to_end_id.clear();
    summary.or_else(|| payment.to_summary()).expect("the fields alone fit")
}
