//! A valid payment, and its comparison with what the ledger has recorded under its id.

<<<<<<< HEAD
use std::sync::Arc;

use zledger_types::{
    Amount, Currency, MAX_BATCH_SIZE, PaymentDetails, PaymentOrigin, Reference, Status, Transfer,
    TransferId, TransferRecord, is_placeholder,
};
||||||| 8c602e51
use zledger_types::{
    Amount, Currency, PaymentDetails, Reference, Status, Transfer, TransferId, TransferRecord,
};
=======
use std::collections::HashMap;

use zledger_types::service::{Status, TransferRecord};
use zledger_types::{Amount, Currency, PaymentDetails, Position, Reference, Transfer, TransferId};
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947

use crate::digest::{Content, extend_digest};
use crate::identification::derive_fallback_id;
use crate::identity::{Resolution, describe_conflict};
use crate::party::Party;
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
<<<<<<< HEAD
    /// The transfer id that the UETR or `TxId` determines. A payment without them gets no record.
||||||| 8c602e51
    /// The ledger's id of the payment.
=======
    /// The ledger's id of the payment's first attempt.
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
    pub id: TransferId,
    /// For a later attempt: its number, and the position of the first.
    pub(crate) attempt: Option<(u8, Position)>,
    pub(crate) amount: Amount,
    pub(crate) currency: Currency,
    pub(crate) debtor: Party,
    pub(crate) creditor: Party,
    pub(crate) terms: Result<Terms, StatusReason>,
    /// The type, the ids and `origin`. [`Self::create_reference`] sets the other fields.
    pub(crate) details: PaymentDetails,
    pub(crate) origin: PaymentOrigin,
    pub(crate) content: Content,
    pub(crate) settlement_date: Option<String>,
    pub(crate) message: Arc<MessageDetails>,
    /// The transfer id that releases up to 0.3 gave the payment without its UETR and `TxId`.
    pub(crate) fallback_id: TransferId,
    /// The transfer id that `TxId` would determine, if the UETR determines another.
    pub(crate) id_without_uetr: Option<TransferId>,
    /// The transfer id that release 0.1 derived from a placeholder in `TxId`.
    pub(crate) placeholder_id: Option<TransferId>,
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
<<<<<<< HEAD
                let record = record.filter(|it| instruction.is_recorded_as(&it.transfer));
                let status = match &record {
                    Some(record) => PaymentStatus::from_ledger(&record.transfer, record.status),
                    None => instruction.get_status(None),
                };
                let status = match route.filter(|_| record.is_some()) {
                    Some(route) => route.explain_status(status),
                    None => status,
                };
                (status, Some(instruction.id), record)
||||||| 8c602e51
                let (route, record) = outcome.expect("a valid payment has an outcome");
                let record = record.filter(|it| instruction.is_recorded_as(&it.transfer));
                let status =
                    instruction.get_status(record.as_ref().map(|it| (&it.transfer, it.status)));
                let status = if record.is_some() { route.explain_status(status) } else { status };
                (status, Some(instruction.id), record)
=======
                let (route, record) = outcome.expect("a valid payment has an outcome");
                let record = record.filter(|record| instruction.is_recorded_as(&record.transfer));
                let status = instruction
                    .get_status(record.as_ref().map(|record| (&record.transfer, record.status)));
                let status = if record.is_some() { route.explain_status(status) } else { status };
                (status, Some(instruction.get_transfer_id()), record)
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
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

<<<<<<< HEAD
    /// Returns whether the payment has or gets a record, so that a transfer is submitted for it.
    pub fn is_recorded(&self) -> bool {
        !matches!(self.resolution, Resolution::Conflict | Resolution::Unrecorded(_))
||||||| 8c602e51
    /// Returns the id under which release 0.1 recorded this payment, if that is not [`Self::id`].
    pub fn get_placeholder_id(&self) -> Option<TransferId> {
        self.placeholder_key.map(|(id, _)| id)
=======
    /// Returns the id of the selected attempt.
    pub fn get_transfer_id(&self) -> TransferId {
        self.attempt.map_or(self.id, |(number, _)| self.id.derive_attempt_id(number))
    }

    /// Selects attempt `number`, or another that none may follow, given the `records` of
    /// [`TransferId::list_attempt_ids`]. The error is the number of a predecessor that is not recorded.
    pub fn select_attempt(
        &mut self,
        number: u8,
        records: &HashMap<TransferId, TransferRecord>,
    ) -> Result<(), u8> {
        // A region's rebuild restores an attempt that was credited, but not the rejected ones.
        let recorded = self.id.list_attempt_ids().filter_map(|id| records.get(&id));
        let last = recorded
            .filter(|recorded| !recorded.permits_attempt())
            .find_map(|record| record.transfer.get_attempt());
        if let Some(last) = last
            && (last.number == number || !records.contains_key(&self.id.derive_attempt_id(number)))
        {
            self.attempt = Some((last.number, last.first_position));
            return Ok(());
        }
        for previous_number in 1..number {
            let record = records.get(&self.get_transfer_id()).ok_or(previous_number)?;
            if !self.start_next_attempt(record) {
                break;
            }
        }
        Ok(())
    }

    /// Selects the next attempt, if `record`, which has [`Self::get_transfer_id`], is this payment's
    /// rejection for lack of funds. Returns whether it is.
    fn start_next_attempt(&mut self, record: &TransferRecord) -> bool {
        let is_permitted = record.permits_attempt() && self.is_recorded_as(&record.transfer);
        if is_permitted {
            let (number, first_position) = self.attempt.unwrap_or((1, record.position));
            self.attempt = Some((number + 1, first_position));
        }
        is_permitted
    }

    /// Returns the id under which release 0.1 recorded this payment, if that is not [`Self::id`].
    pub fn get_placeholder_id(&self) -> Option<TransferId> {
        self.placeholder_key.map(|(id, _)| id)
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
    }

    /// Returns whether the payment gets a record that it does not have yet.
    pub fn needs_new_record(&self) -> bool {
        matches!(self.resolution, Resolution::New | Resolution::Rejected(_))
    }

<<<<<<< HEAD
    /// Returns whether the payment's outcome depends on the time.
||||||| 8c602e51
    /// Rejects this duplicate if `original`, the record under [`Self::get_id_without_uetr`], has
    /// moved the same amount.
    pub fn reject_duplicate_of(&mut self, original: &TransferRecord) {
        let TransferRecord { transfer, status, .. } = original;
        if matches!(status, Status::Settled | Status::Held)
            && (transfer.amount, transfer.currency) == (self.amount, self.currency)
        {
            self.duplicate_rejection = Some(ReasonCode::Duplication.with_detail(
                "the message is flagged as a duplicate, and a payment with this TxId and no UETR \
                 is recorded; this copy is not paid. Query the original with its TxId",
            ));
        }
    }

    /// Returns whether the payment's route depends on the time.
=======
    /// Rejects this duplicate if `original`, the record under [`Self::get_id_without_uetr`], has
    /// moved the same amount, or a later attempt of it may have.
    pub fn reject_duplicate_of(&mut self, original: &TransferRecord) {
        let TransferRecord { transfer, status, .. } = original;
        if (matches!(status, Status::Settled | Status::Held) || original.permits_attempt())
            && (transfer.amount, transfer.currency) == (self.amount, self.currency)
        {
            self.duplicate_rejection = Some(ReasonCode::Duplication.with_detail(
                "the message is flagged as a duplicate, and a payment with this TxId and no UETR \
                 is recorded; this copy is not paid. Query the original with its TxId",
            ));
        }
    }

    /// Returns whether the payment's route depends on the time.
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
    pub fn has_schedule(&self) -> bool {
        matches!(self.resolution, Resolution::New)
            && self.terms.as_ref().is_ok_and(|terms| !terms.schedule.is_empty())
    }

    /// Returns whether the payment's dates and times give one outcome at both Unix times.
    pub fn has_same_schedule_at(&self, times_ms: [u64; 2]) -> bool {
<<<<<<< HEAD
        let (Ok(terms), true) = (&self.terms, self.has_schedule()) else { return true };
        let [first, second] = times_ms.map(|time_ms| terms.schedule.get_deadline_ms(time_ms));
        first == second
||||||| 8c602e51
        let Ok(terms) = &self.terms else { return true };
        let [first, second] = times_ms.map(|time_ms| terms.schedule.get_deadline_ms(time_ms));
        first == second
=======
        self.terms.iter().all(|terms| terms.schedule.has_same_result_at(times_ms))
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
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
<<<<<<< HEAD
        let Some(recorded) = transfer.get_payment() else { return false };
        let second_ids = self.find_second_id(&self.details).zip(self.find_second_id(&recorded));
        (recorded.summary.is_some() || second_ids.is_none_or(|(own, other)| own == other))
            && self.has_content_of(transfer)
            && (transfer.id == self.id || self.has_fallback_id(transfer.id, &recorded))
||||||| 8c602e51
        let Some(payment) = transfer.get_payment() else { return false };
        let key = (transfer.id, payment.digest);
        let has_digest = match transfer.reference.as_deref() {
            Some(Reference::Payment(_)) => key == (self.id, self.details.digest),
            _ => key == (self.id, self.summary_digest) || Some(key) == self.placeholder_key,
        };
        has_digest && (transfer.amount, transfer.currency) == (self.amount, self.currency)
=======
        let Some(payment) = transfer.get_payment() else { return false };
        let key = (transfer.get_first_id(), payment.digest);
        let has_digest = match transfer.reference.as_deref() {
            Some(Reference::Payment(_) | Reference::Attempt(_)) => {
                key == (self.id, self.details.digest)
            }
            _ => key == (self.id, self.summary_digest) || Some(key) == self.placeholder_key,
        };
        has_digest && (transfer.amount, transfer.currency) == (self.amount, self.currency)
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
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

<<<<<<< HEAD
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

    /// Returns all that the chain keeps of the payment.
    pub(crate) fn create_reference(&self, rejection: Option<ReasonCode>) -> Reference {
        let mut payment = self.details.clone();
        payment.rejection_code = rejection.map(|code| code.as_str().to_owned());
        payment.digest = self.compute_digest(self.id, &payment, Spelling::Unchanged);
        Reference::Payment(payment.into())
||||||| 8c602e51
    /// Returns the summary of `payment`. Only a rejected one can lack `EndToEndId`.
    pub(crate) fn format_summary(&self, payment: PaymentDetails) -> String {
        let payment = PaymentDetails { digest: self.summary_digest, ..payment };
        let summary = payment.to_summary();
        (summary
            .or_else(|| PaymentDetails { end_to_end_id: String::new(), ..payment }.to_summary()))
        .expect("the fields alone fit")
    }
}

/// Recognizes the resend of a message in which release 0.1 took a placeholder for an id. `original`
/// is the transfer under that id. The message's other payments with the placeholder did not settle
/// then, and must not now.
pub fn adopt_placeholder_record(payments: &mut [Payment], original: &Transfer) {
    let has_placeholder = |instruction: &&mut Result<Instruction, _>| {
        instruction.as_ref().is_ok_and(|it| it.get_placeholder_id() == Some(original.id))
    };
    let instructions = payments.iter_mut().map(|payment| &mut payment.instruction);
    let mut instructions: Vec<_> = instructions.filter(has_placeholder).collect();
    let is_original =
        |it: &&mut Result<Instruction, _>| it.as_ref().is_ok_and(|it| it.is_recorded_as(original));
    let Some(index) = instructions.iter().position(is_original) else { return };
    if let Ok(instruction) = instructions.remove(index) {
        instruction.id = original.id;
    }
    for instruction in instructions {
        *instruction = Err(ReasonCode::Duplication.with_detail(
            "another payment of this message was recorded under the same TxId; this one was not paid",
        ));
=======
    /// Returns the summary of `payment`. Only a rejected one can lack `EndToEndId`.
    pub(crate) fn format_summary(&self, payment: PaymentDetails) -> String {
        let payment = PaymentDetails { digest: self.summary_digest, ..payment };
        let summary = payment.to_summary();
        (summary
            .or_else(|| PaymentDetails { end_to_end_id: String::new(), ..payment }.to_summary()))
        .expect("the fields alone fit")
    }
}

/// Recognizes the resend of a message in which release 0.1 took a placeholder for an id. `original`
/// is the transfer under that id. The message's other payments with the placeholder did not settle
/// then, and must not now.
pub fn adopt_placeholder_record(payments: &mut [Payment], original: &Transfer) {
    let has_placeholder = |instruction: &&mut Result<Instruction, _>| {
        instruction
            .as_ref()
            .is_ok_and(|instruction| instruction.get_placeholder_id() == Some(original.id))
    };
    let instructions = payments.iter_mut().map(|payment| &mut payment.instruction);
    let mut instructions: Vec<_> = instructions.filter(has_placeholder).collect();
    let is_original = |result: &&mut Result<Instruction, _>| {
        result.as_ref().is_ok_and(|instruction| instruction.is_recorded_as(original))
    };
    let Some(index) = instructions.iter().position(is_original) else { return };
    if let Ok(instruction) = instructions.remove(index) {
        instruction.id = original.id;
    }
    for instruction in instructions {
        *instruction = Err(ReasonCode::Duplication.with_detail(
            "another payment of this message was recorded under the same TxId; this one was not paid",
        ));
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
    }
}
