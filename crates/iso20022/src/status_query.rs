//! Reads and answers the transactions of a pacs.028.
//!
//! A payment that is not found is never reported as rejected. It may be on its way, in another
//! region, or recorded under an id that the query omits.

use uuid::Uuid;
use zledger_types::service::TransferRecord;
use zledger_types::{Amount, BankId, Currency, Genesis, PaymentType, Transfer, TransferId};

use crate::amount::read_amount;
use crate::identification::{derive_fallback_id, is_placeholder, read_id};
use crate::party::NamedAccount;
use crate::payment::list_transactions;
use crate::xml::Element;
use crate::{
    MessageHeader, PaymentIds, PaymentStatus, ReasonCode, StatusReason, TransactionReport,
};

/// One `TxInf`.
#[derive(Debug, Default)]
pub struct StatusQuery {
    pub(crate) ids: PaymentIds,
    pub(crate) original: Option<MessageHeader>,
    /// Each id that the payment can have. Empty if the query gives too little to derive one.
    candidate_ids: Vec<TransferId>,
    /// Ids that exist only if several payments match the query.
    repeat_ids: Vec<TransferId>,
    /// The ledger's own id of the payment, if the query has it.
    reference_id: Option<TransferId>,
    /// These are from `OrgnlTxRef`, and for a cancellation from `OrgnlIntrBkSttlmAmt`.
    amounts: Vec<(Amount, Currency)>,
    debit_accounts: Vec<NamedAccount>,
    credit_accounts: Vec<NamedAccount>,
}

impl StatusQuery {
    /// Iterates over the ids to look up, of which there are at most 6.
    pub fn list_transfer_ids(&self) -> impl Iterator<Item = TransferId> {
        self.candidate_ids.iter().chain(&self.repeat_ids).copied()
    }

    /// Returns whether `id` is that of any attempt of a payment that the query can mean.
    pub(crate) fn can_name(&self, id: TransferId) -> bool {
        self.list_transfer_ids()
            .flat_map(TransferId::list_attempt_ids)
            .any(|transfer_id| transfer_id == id)
    }

    /// Returns whether `transfer`, which has one of the ids, agrees with the rest of the query.
    pub fn is_match(&self, transfer: &Transfer, genesis: &Genesis) -> bool {
        self.find_mismatch(transfer, genesis).is_none()
    }

    /// Returns the name of an element that contradicts `transfer`. The query is then about another
    /// payment with that id, such as one that was rejected as a duplicate.
    fn find_mismatch(&self, transfer: &Transfer, genesis: &Genesis) -> Option<&'static str> {
        let payment = transfer.get_payment();
        let recorded_id = payment.as_ref().map(|payment| payment.end_to_end_id.as_str());
        let ids = self.ids.end_to_end_id.as_deref().zip(recorded_id);
        if ids.is_some_and(|(id, recorded)| {
            id != recorded && !is_placeholder(id) && !recorded.is_empty()
        }) {
            return Some("OrgnlEndToEndId");
        }
        if self.reference_id.is_some_and(|id| id != transfer.id && id != transfer.get_first_id()) {
            return Some("ClrSysRef");
        }
        if self.amounts.iter().any(|&amount| amount != (transfer.amount, transfer.currency)) {
            return Some("IntrBkSttlmAmt");
        }
        // A payment that was rejected for its message is not recorded with its accounts.
        if payment.is_some_and(|payment| payment.rejection_code.is_some()) {
            return None;
        }
        let debit_names = self.debit_accounts.iter().map(|name| (name, transfer.debit_account));
        let credit_names = self.credit_accounts.iter().map(|name| (name, transfer.credit_account));
        let mut names = debit_names
            .chain(credit_names)
            .filter(|(account, _)| account.has_ledger_notation(genesis));
        let mismatch = names.find(|(name, account)| name.id != genesis.format_account_id(*account));
        mismatch.map(|(name, _)| name.element_name)
    }

    /// Answers the query of `bank` from the `records` of [`Self::list_transfer_ids`] that it may
    /// read.
    pub fn create_report(
        self,
        records: &[&TransferRecord],
        bank: BankId,
        genesis: &Genesis,
    ) -> TransactionReport {
        let (status, record) = match self.select_record(records, genesis) {
            Ok(record) => {
                (PaymentStatus::from_ledger(&record.transfer, record.status), Some(record))
            }
            Err(reason) => (PaymentStatus::Unknown(reason), None),
        };
        TransactionReport {
            ids: self.ids,
            original: self.original,
            transfer_id: record.map(|record| record.transfer.id),
            status,
            is_received: record.is_some_and(|record| record.transfer.debit_account.bank() != bank),
            record: record.cloned(),
        }
    }

    pub(crate) fn select_record<'a>(
        &self,
        records: &[&'a TransferRecord],
        genesis: &Genesis,
    ) -> Result<&'a TransferRecord, StatusReason> {
        let has_repeat =
            records.iter().any(|record| self.repeat_ids.contains(&record.transfer.get_first_id()));
        let matches = records.iter().filter(|record| self.is_match(&record.transfer, genesis));
        let mismatch =
            records.first().and_then(|record| self.find_mismatch(&record.transfer, genesis));
        let detail = match (&matches.collect::<Vec<_>>()[..], mismatch) {
            ([record], _) if !has_repeat => return Ok(record),
            ([], None) if self.candidate_ids.is_empty() => {
                "a TxInf needs OrgnlUETR, OrgnlTxId, ClrSysRef, or OrgnlEndToEndId with OrgnlGrpInf; \
                 only ClrSysRef names a return"
            }
            ([], None) => {
                let detail = "this region has no payment with these ids; resending it is safe";
                return Err(ReasonCode::PaymentNotReceived.with_detail(detail));
            }
            ([], Some(name)) if !has_repeat => {
                &format!("the payment with this id has another {name}")
            }
            _ => "several payments match; give OrgnlMsgNmId or OrgnlTxRef, or resend the message",
        };
        Err(ReasonCode::Narrative.with_detail(detail))
    }

    /// Adds what `transaction` says about the payment besides its own ids.
    fn add_details(mut self, transaction: &Element, id_name: &str) -> Result<Self, StatusReason> {
        let id = transaction.find_text(id_name)?.and_then(|id| id.parse::<Uuid>().ok());
        self.reference_id = id.map(TransferId::from);
        if self.candidate_ids.is_empty() {
            self.candidate_ids.extend(self.reference_id);
        }
        for path in ["OrgnlIntrBkSttlmAmt", "OrgnlTxRef/IntrBkSttlmAmt"] {
            self.amounts.extend(transaction.find_element(path)?.map(read_amount).transpose()?);
        }
        if let Some(reference) = transaction.find_element("OrgnlTxRef")? {
            self.debit_accounts = NamedAccount::read(reference, "DbtrAcct")?;
            self.credit_accounts = NamedAccount::read(reference, "CdtrAcct")?;
        }
        Ok(self)
    }
}

pub(crate) fn read_status_queries(message: &Element) -> Result<Vec<StatusQuery>, StatusReason> {
    let groups = message.list_children("OrgnlGrpInf").map(read_group);
    let groups = groups.collect::<Result<Vec<_>, _>>()?;
    if message.list_children("TxInf").next().is_none() && !groups.is_empty() {
        // The ledger has no index of messages. A rejection could be taken for that of the payments.
        let create = |group| create_query(PaymentIds::default(), Some(group));
        list_transactions(message, "OrgnlGrpInf")?;
        return Ok(groups.into_iter().map(create).collect());
    }
    let default_group = groups.first().filter(|_| groups.len() == 1);
    let transactions = list_transactions(message, "TxInf")?.into_iter();
    transactions.map(|element| read_query(element, default_group.cloned(), "ClrSysRef")).collect()
}

/// Reads a `TxInf`, whose child `id_name` has the ledger's transfer id.
pub(crate) fn read_query(
    transaction: &Element,
    default_group: Option<MessageHeader>,
    id_name: &str,
) -> Result<StatusQuery, StatusReason> {
    let group = transaction.find_element("OrgnlGrpInf")?.map(read_group).transpose()?;
    let ids = PaymentIds::read(transaction, "Orgnl")?;
    create_query(ids, group.or(default_group)).add_details(transaction, id_name)
}

pub(crate) fn read_group(group: &Element) -> Result<MessageHeader, StatusReason> {
    let require_id = |name| read_id(group, name)?.ok_or_else(|| group.describe_absence(name));
    Ok(MessageHeader { id: require_id("OrgnlMsgId")?, name: require_id("OrgnlMsgNmId")? })
}

fn create_query(ids: PaymentIds, original: Option<MessageHeader>) -> StatusQuery {
    let name = original.as_ref().map_or("", |original| &original.name);
    // The ids in a pacs.004 are its original's, so only `ClrSysRef` names a return.
    let mut types = PaymentType::ALL.into_iter().chain([PaymentType::Return]);
    let named_type = types.find(|payment_type| name.starts_with(payment_type.as_str()));
    let (mut candidate_ids, mut repeat_ids) = (Vec::new(), Vec::new());
    for payment_type in PaymentType::ALL
        .into_iter()
        .filter(|&payment_type| named_type.unwrap_or(payment_type) == payment_type)
    {
        match (ids.derive_transfer_id(payment_type), &original, &ids.end_to_end_id) {
            (Some(id), ..) => candidate_ids.push(id),
            (None, Some(original), Some(end_to_end_id)) => {
                candidate_ids.push(derive_fallback_id(
                    payment_type,
                    &original.id,
                    end_to_end_id,
                    0,
                ));
                repeat_ids.push(derive_fallback_id(payment_type, &original.id, end_to_end_id, 1));
            }
            _ => {}
        }
        // Only `EndToEndId` shows that a payment which release 0.1 recorded is the one in question.
        if ids.end_to_end_id.as_deref().is_some_and(|id| !is_placeholder(id)) {
            candidate_ids.extend(ids.derive_placeholder_id(payment_type));
        }
    }
    StatusQuery { ids, original, candidate_ids, repeat_ids, ..StatusQuery::default() }
}
