//! A valid payment, and its comparison with what the ledger has recorded under its id.

use std::collections::HashMap;

use zledger_types::service::{Status, TransferRecord};
use zledger_types::{Amount, Currency, PaymentDetails, Position, Reference, Transfer, TransferId};

use crate::party::Party;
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
    /// The ledger's id of the payment's first attempt.
    pub id: TransferId,
    /// For a later attempt: its number, and the position of the first.
    pub(crate) attempt: Option<(u8, Position)>,
    pub(crate) amount: Amount,
    pub(crate) currency: Currency,
    pub(crate) debtor: Party,
    pub(crate) creditor: Party,
    pub(crate) terms: Result<Terms, StatusReason>,
    /// The outcome of a message that is flagged as a duplicate, unless its id is recorded.
    pub(crate) duplicate_rejection: Option<StatusReason>,
    /// In a message that is flagged as a duplicate: the id of an original that had only `TxId`.
    pub(crate) id_without_uetr: Option<TransferId>,
    pub(crate) details: PaymentDetails,
    /// The digest in a summary, which covers less than the one in `details`.
    pub(crate) summary_digest: [u8; 8],
    /// The id and the digest that release 0.1 derived from a placeholder in `TxId`.
    pub(crate) placeholder_key: Option<(TransferId, [u8; 8])>,
}

impl Payment {
    /// Returns the report of a payment whose instruction took `route`, and has `record` under its
    /// id. Without a record, the id belongs to another type of request.
    pub fn create_report(
        self,
        outcome: Option<(Route, Option<TransferRecord>)>,
    ) -> TransactionReport {
        let (status, transfer_id, record) = match self.instruction {
            Err(reason) => (PaymentStatus::Rejected(reason), None, None),
            Ok(instruction) => {
                let (route, record) = outcome.expect("a valid payment has an outcome");
                let record = record.filter(|record| instruction.is_recorded_as(&record.transfer));
                let status = instruction
                    .get_status(record.as_ref().map(|record| (&record.transfer, record.status)));
                let status = if record.is_some() { route.explain_status(status) } else { status };
                (status, Some(instruction.get_transfer_id()), record)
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
    }

    /// Returns the id of a flagged duplicate's original, if that was sent without the UETR.
    pub fn get_id_without_uetr(&self) -> Option<TransferId> {
        self.id_without_uetr
    }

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
    pub fn has_schedule(&self) -> bool {
        self.terms.as_ref().is_ok_and(|terms| !terms.schedule.is_empty())
    }

    /// Returns whether the payment's dates and times give one result at both Unix times.
    pub fn has_same_schedule_at(&self, times_ms: [u64; 2]) -> bool {
        self.terms.iter().all(|terms| terms.schedule.has_same_result_at(times_ms))
    }

    /// Returns this payment's status, given the transfer that the ledger has under its id.
    pub fn get_status(&self, recorded: Option<(&Transfer, Status)>) -> PaymentStatus {
        match recorded.filter(|(transfer, _)| self.is_recorded_as(transfer)) {
            Some((transfer, status)) => PaymentStatus::from_ledger(transfer, status),
            None => PaymentStatus::Rejected(ReasonCode::Duplication.with_detail(
                "the id was already used with other content; that payment's status is unchanged",
            )),
        }
    }

    /// Returns whether `transfer` is the record of this payment, in the form of any version.
    pub fn is_recorded_as(&self, transfer: &Transfer) -> bool {
        let Some(payment) = transfer.get_payment() else { return false };
        let key = (transfer.get_first_id(), payment.digest);
        let has_digest = match transfer.reference.as_deref() {
            Some(Reference::Payment(_) | Reference::Attempt(_)) => {
                key == (self.id, self.details.digest)
            }
            _ => key == (self.id, self.summary_digest) || Some(key) == self.placeholder_key,
        };
        has_digest && (transfer.amount, transfer.currency) == (self.amount, self.currency)
    }

    /// Fails if version 1 could not keep the payment's ids, or could pay it twice.
    pub(crate) fn check_version_1(&self) -> Result<(), StatusReason> {
        let cause = if self.placeholder_key.is_some() {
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
    }
}
