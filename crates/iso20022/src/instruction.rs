//! A valid payment, and its comparison with what the ledger has recorded under its id.

use std::sync::Arc;

use zledger_types::service::{Status, TransferRecord};
use zledger_types::{
    Amount, BankId, Currency, MAX_BATCH_SIZE, PaymentDetails, PaymentOrigin, Reference, Transfer,
    TransferId, is_placeholder,
};

use crate::canonical_form::CanonicalForm;
use crate::details::PaymentDocument;
use crate::digest::{Content, extend_digest};
use crate::identification::derive_fallback_id;
use crate::identity::{Resolution, describe_conflict};
use crate::party::Party;
use crate::status_query::check_recorded_transaction_id;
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
    /// The transfer id that the UETR or `TxId` determines. A payment without them gets no record.
    pub id: TransferId,
    pub(crate) amount: Amount,
    pub(crate) currency: Currency,
    pub(crate) debtor: Party,
    pub(crate) creditor: Party,
    pub(crate) terms: Result<Terms, StatusReason>,
    /// The type, the ids and `origin`. [`Self::create_reference`] sets the other fields.
    pub(crate) details: PaymentDetails,
    pub(crate) origin: PaymentOrigin,
    pub(crate) content: Content,
    pub(crate) document: PaymentDocument,
    pub(crate) settlement_date: Option<String>,
    pub(crate) message: Arc<MessageDetails>,
    /// The transfer id that releases up to 0.3 gave the payment without its UETR and `TxId`.
    pub(crate) fallback_id: TransferId,
    /// The transfer id that `TxId` would determine, if the UETR determines another.
    pub(crate) id_without_uetr: Option<TransferId>,
    /// The transfer id that release 0.1 derived from a placeholder in `TxId`.
    pub(crate) placeholder_id: Option<TransferId>,
    /// The transfer id of which `TxId` can be the substitute in a statement.
    pub(crate) substitute_id: Option<TransferId>,
    /// The bank of the credit account, if [`Router::set_payee_banks`](crate::Router::set_payee_banks)
    /// has found one.
    pub(crate) payee_bank: Option<BankId>,
    pub(crate) resolution: Resolution,
}

/// What all payments of a message have in common.
#[derive(Debug)]
pub(crate) struct MessageDetails {
    /// `MsgId`.
    pub id: String,
    /// The ids in the group header's `SttlmAcct`.
    pub settlement_accounts: Vec<String>,
    /// See [`Envelope`](crate::envelope::Envelope).
    pub is_flagged: bool,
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
            Ok(instruction) => {
                let record = record.filter(|it| instruction.is_recorded_as(&it.transfer));
                let status = match &record {
                    Some(it) => instruction.convert_status(&it.transfer, it.status),
                    None => instruction.get_status(None),
                };
                let record = record.filter(|_| !matches!(status, PaymentStatus::Unknown(_)));
                let status = match route.filter(|_| record.is_some()) {
                    Some(route) => route.explain_status(status),
                    None => status,
                };
                (status, Some(instruction.id), record)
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

    /// Returns whether the payment has or gets a record, so that a transfer is submitted for it.
    pub fn is_recorded(&self) -> bool {
        !matches!(self.resolution, Resolution::Conflict | Resolution::Unrecorded(_))
    }

    /// Returns whether the payment gets a record that it does not have yet.
    pub fn needs_new_record(&self) -> bool {
        matches!(self.resolution, Resolution::New | Resolution::Rejected(_))
    }

    /// Returns the most bytes that [`Route::add_details`] adds for the payment.
    pub fn count_new_details_bytes(&self) -> usize {
        let length = self.document.check_length().ok();
        length.filter(|_| matches!(self.resolution, Resolution::New)).unwrap_or(0)
    }

    /// Returns whether the payment's outcome depends on the time.
    pub fn has_schedule(&self) -> bool {
        matches!(self.resolution, Resolution::New)
            && self.terms.as_ref().is_ok_and(|terms| !terms.schedule.is_empty())
    }

    /// Returns whether the payment's dates and times give one outcome at both Unix times.
    pub fn has_same_schedule_at(&self, times_ms: [u64; 2]) -> bool {
        !self.has_schedule()
            || self.terms.iter().all(|terms| terms.schedule.has_same_result_at(times_ms))
    }

    /// Returns this payment's status, given the transfer that the ledger has under its id.
    pub fn get_status(&self, recorded: Option<(&Transfer, Status)>) -> PaymentStatus {
        match recorded.filter(|(transfer, _)| self.is_recorded_as(transfer)) {
            Some((transfer, status)) => self.convert_status(transfer, status),
            None => PaymentStatus::Rejected(describe_conflict()),
        }
    }

    fn convert_status(&self, transfer: &Transfer, status: Status) -> PaymentStatus {
        match check_recorded_transaction_id(self.details.get_transaction_id(), transfer, status) {
            Ok(()) => PaymentStatus::from_ledger(transfer, status),
            Err(reason) => PaymentStatus::Unknown(reason),
        }
    }

    /// Returns whether `transfer` is the record of this payment, in the form of any version.
    pub fn is_recorded_as(&self, transfer: &Transfer) -> bool {
        let Some(recorded) = transfer.get_payment() else { return false };
        let second_ids = self.find_second_id(&self.details).zip(self.find_second_id(&recorded));
        (recorded.summary.is_some() || second_ids.is_none_or(|(own, other)| own == other))
            && self.has_content_of(transfer)
            && (transfer.id == self.id || self.has_fallback_id(transfer.id, &recorded))
    }

    /// Returns whether an earlier release can have recorded the payment under `id`, for lack of a UETR
    /// and a `TxId`. A client needs this to check the report of a replica of release 0.3.
    fn has_fallback_id(&self, id: TransferId, recorded: &PaymentDetails) -> bool {
        let (payment_type, message_id) = (self.details.payment_type, &self.message.id);
        let derive_id = |it| derive_fallback_id(payment_type, message_id, self.end_to_end_id(), it);
        !self.details.has_own_id()
            && !recorded.has_own_id()
            && (Some(id) == self.placeholder_id
                || match recorded.origin {
                    Some(origin) => origin.message_digest == self.origin.message_digest,
                    None => (0..MAX_BATCH_SIZE).any(|index| derive_id(index) == id),
                })
    }

    /// Returns whether `transfer` has the `EndToEndId` and the content of this payment, in any
    /// version of the schemas, whatever its other ids are.
    pub(crate) fn has_content_of(&self, transfer: &Transfer) -> bool {
        self.has_content_with_id(transfer, self.end_to_end_id())
    }

    /// Returns whether `transfer` can have the content of this payment, whatever its ids are.
    pub(crate) fn may_have_content_of(&self, transfer: &Transfer) -> bool {
        transfer.get_payment().is_some_and(|recorded| {
            // A summary that shortens `EndToEndId` lacks an input of its digest.
            recorded.end_to_end_id.is_empty()
                || self.has_content_with_id(transfer, &recorded.end_to_end_id)
        })
    }

    fn has_content_with_id(&self, transfer: &Transfer, end_to_end_id: &str) -> bool {
        (transfer.amount, transfer.currency) == (self.amount, self.currency)
            && transfer.get_payment().is_some_and(|recorded| {
                self.content.list_canonical_forms().any(|form| {
                    self.compute_digest(transfer.id, end_to_end_id, &recorded, form)
                        == recorded.digest
                })
            })
    }

    /// Returns the digest that this payment has under the transfer `id`, with the ids of `payment`.
    fn compute_digest(
        &self,
        id: TransferId,
        end_to_end_id: &str,
        payment: &PaymentDetails,
        canonical_form: CanonicalForm,
    ) -> [u8; 8] {
        // A UETR is unique forever. A bank may use its other ids again on another day.
        let date = self.settlement_date.as_deref().filter(|_| payment.uetr.is_none());
        let texts = [end_to_end_id].into_iter().chain(date);
        let digest = self.content.compute_digest(id, texts, canonical_form);
        if payment.summary.is_some() {
            return digest;
        }
        let is_only_id = !payment.has_own_id() && is_placeholder(end_to_end_id);
        let instruction_id = payment.instruction_id.as_deref().filter(|_| is_only_id);
        let accounts = self.message.settlement_accounts.iter().map(String::as_str);
        extend_digest(digest, accounts.chain(instruction_id))
    }

    /// Without any other id, `InstrId` is all that tells two equal payments apart.
    fn has_only_instruction_id(&self, payment: &PaymentDetails) -> bool {
        !payment.has_own_id() && is_placeholder(self.end_to_end_id())
    }

    /// Returns the id in which `payment` can differ from an equal one with its transfer id.
    fn find_second_id<'a>(&self, payment: &'a PaymentDetails) -> Option<&'a str> {
        match self.has_only_instruction_id(payment) {
            true => Some(payment.instruction_id.as_deref().unwrap_or_default()),
            false => payment.get_transaction_id().filter(|_| payment.uetr.is_some()),
        }
    }

    /// Returns all that the chain keeps of the payment, apart from its details.
    pub(crate) fn create_reference(&self, rejection: Option<ReasonCode>) -> Reference {
        let mut payment = self.details.clone();
        payment.rejection_code = rejection.map(|code| code.as_str().to_owned());
        payment.digest =
            self.compute_digest(self.id, self.end_to_end_id(), &payment, CanonicalForm::Unchanged);
        Reference::Payment(payment.into())
    }
}
