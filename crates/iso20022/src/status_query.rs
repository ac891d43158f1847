//! Reads and answers the transactions of a pacs.028.
//!
//! A payment that is not found is never reported as rejected. It may be on its way, in another
//! region, or recorded under an id that the query omits.

use std::collections::BTreeMap;

use uuid::Uuid;
<<<<<<< HEAD
use zledger_types::{
    PaymentAttribute, PaymentKey, PaymentRecords, PaymentType, ProtocolVersion, Status, Transfer,
    TransferId, TransferRecord, is_placeholder,
};
||||||| 8c602e51
use zledger_types::{
    Amount, BankId, Currency, Genesis, PaymentType, Transfer, TransferId, TransferRecord,
};
=======
use zledger_types::service::TransferRecord;
use zledger_types::{Amount, BankId, Currency, Genesis, PaymentType, Transfer, TransferId};
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947

use crate::identification::{derive_fallback_id, read_id};
use crate::payment::list_transactions;
use crate::quotation::{QueryContext, Quotation};
use crate::xml::Element;
use crate::{MessageHeader, PaymentStatus, ReasonCode, StatusReason, TransactionReport};

/// One `TxInf`.
#[derive(Debug)]
pub struct StatusQuery {
<<<<<<< HEAD
    quotation: Quotation,
    original: Option<MessageHeader>,
    /// Whether the query has a UETR, a `TxId` or `ClrSysRef`.
    is_complete: bool,
    is_truncated: bool,
    /// Each id that the payment can have. If the query is incomplete, it can have others too.
||||||| 8c602e51
    ids: PaymentIds,
    original: Option<MessageHeader>,
    /// Each id that the payment can have. Empty if the query gives too little to derive one.
=======
    pub(crate) ids: PaymentIds,
    pub(crate) original: Option<MessageHeader>,
    /// Each id that the payment can have. Empty if the query gives too little to derive one.
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
    candidate_ids: Vec<TransferId>,
<<<<<<< HEAD
    /// The keys of the payments that have the quoted `TxId` beside a UETR that the query omits.
    keys: Vec<PaymentKey>,
    /// By height: the Unix times of the blocks that have records of `candidate_ids`.
    block_times_ms: BTreeMap<u64, u64>,
||||||| 8c602e51
    /// Ids that exist only if several payments match the query.
    repeat_ids: Vec<TransferId>,
    /// These are from `OrgnlTxRef`.
    amount: Option<(Amount, Currency)>,
    debit_accounts: Vec<NamedAccount>,
    credit_accounts: Vec<NamedAccount>,
=======
    /// Ids that exist only if several payments match the query.
    repeat_ids: Vec<TransferId>,
    /// The ledger's own id of the payment, if the query has it.
    reference_id: Option<TransferId>,
    /// These are from `OrgnlTxRef`, and for a cancellation from `OrgnlIntrBkSttlmAmt`.
    amounts: Vec<(Amount, Currency)>,
    debit_accounts: Vec<NamedAccount>,
    credit_accounts: Vec<NamedAccount>,
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
}

impl StatusQuery {
    /// Keeps the times of the blocks that have `records` of the payment's possible ids.
    pub fn add_block_times(&mut self, records: &PaymentRecords) {
        let candidates = self.candidate_ids.iter().flat_map(|&id| records.get_by_id(id));
        let heights = candidates.map(|record| record.position.height);
        let times_ms = heights.filter_map(|it| records.block_times_ms.get_key_value(&it));
        self.block_times_ms.extend(times_ms);
    }

    /// Iterates over the ids to look up.
    pub fn list_transfer_ids(&self) -> impl Iterator<Item = TransferId> {
        self.candidate_ids.iter().copied()
    }

<<<<<<< HEAD
    /// Iterates over the keys to look up.
    pub fn list_keys(&self) -> impl Iterator<Item = PaymentKey> {
        self.keys.iter().copied()
||||||| 8c602e51
    /// Returns whether `transfer`, which has one of the ids, agrees with the rest of the query.
    pub fn is_match(&self, transfer: &Transfer, genesis: &Genesis) -> bool {
        self.find_mismatch(transfer, genesis).is_none()
=======
    /// Returns whether `id` is that of any attempt of a payment that the query can mean.
    pub(crate) fn can_name(&self, id: TransferId) -> bool {
        self.list_transfer_ids()
            .flat_map(TransferId::list_attempt_ids)
            .any(|transfer_id| transfer_id == id)
    }

    /// Returns whether `transfer`, which has one of the ids, agrees with the rest of the query.
    pub fn is_match(&self, transfer: &Transfer, genesis: &Genesis) -> bool {
        self.find_mismatch(transfer, genesis).is_none()
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
    }

<<<<<<< HEAD
    /// Records that one of [`Self::list_keys`] has more payments than were read.
    pub fn mark_search_truncated(&mut self) {
        self.is_truncated = true;
||||||| 8c602e51
    /// Returns the name of an element that contradicts `transfer`. The query is then about another
    /// payment with that id, such as one that was rejected as a duplicate.
    fn find_mismatch(&self, transfer: &Transfer, genesis: &Genesis) -> Option<&'static str> {
        let payment = transfer.get_payment();
        let recorded_id = payment.as_ref().map(|it| it.end_to_end_id.as_str());
        let ids = self.ids.end_to_end_id.as_deref().zip(recorded_id);
        if ids.is_some_and(|(id, recorded)| {
            id != recorded && !is_placeholder(id) && !recorded.is_empty()
        }) {
            return Some("OrgnlEndToEndId");
        }
        if self.amount.is_some_and(|amount| amount != (transfer.amount, transfer.currency)) {
            return Some("IntrBkSttlmAmt");
        }
        // A payment that was rejected for its message is not recorded with its accounts.
        if payment.is_some_and(|payment| payment.rejection_code.is_some()) {
            return None;
        }
        let debit_names = self.debit_accounts.iter().map(|name| (name, transfer.debit_account));
        let credit_names = self.credit_accounts.iter().map(|name| (name, transfer.credit_account));
        let mut names =
            debit_names.chain(credit_names).filter(|(it, _)| it.has_ledger_notation(genesis));
        let mismatch = names.find(|(name, account)| name.id != genesis.format_account_id(*account));
        mismatch.map(|(name, _)| name.element_name)
=======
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
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
    }

    /// Returns whether `transfer`, which the bank has sent, is the payment in question even if the
    /// bank has also received one with the same ids.
    pub fn is_answered_by(&self, transfer: &Transfer, context: QueryContext<'_>) -> bool {
        self.candidate_ids.contains(&transfer.id)
            && self.quotation.find_mismatch(transfer, context).is_none()
            && !self.quotation.has_unverified_party(transfer)
    }

    /// Answers the query from those `records` of its transfer ids and keys that the bank may read.
    pub fn create_report(
        self,
        records: &[&TransferRecord],
        context: QueryContext<'_>,
    ) -> TransactionReport {
        let (status, record) = match self.select_record(records, context) {
            Ok(record) => {
                (PaymentStatus::from_ledger(&record.transfer, record.status), Some(record))
            }
            Err(reason) => (PaymentStatus::Unknown(reason), None),
        };
        TransactionReport {
            ids: self.quotation.ids,
            original: self.original,
            transfer_id: record.map(|record| record.transfer.id),
            status,
<<<<<<< HEAD
            is_received: record.is_some_and(|it| it.transfer.debit_account.bank() != context.bank),
||||||| 8c602e51
            is_received: record.is_some_and(|it| it.transfer.debit_account.bank() != bank),
=======
            is_received: record.is_some_and(|record| record.transfer.debit_account.bank() != bank),
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
            record: record.cloned(),
        }
    }

    pub(crate) fn select_record<'a>(
        &self,
        records: &[&'a TransferRecord],
        context: QueryContext<'_>,
    ) -> Result<&'a TransferRecord, StatusReason> {
<<<<<<< HEAD
        let (mut matches, mut mismatch, mut similar) = (Vec::new(), None, Vec::new());
        for &record in records {
            let is_candidate = self.is_complete && self.candidate_ids.contains(&record.transfer.id);
            match (is_candidate, self.quotation.find_mismatch(&record.transfer, context)) {
                (true, None) => matches.push(record),
                (true, name) => mismatch = mismatch.or(name),
                (false, None) => similar.push(record),
                (false, Some(_)) => {}
||||||| 8c602e51
        let has_repeat = records.iter().any(|it| self.repeat_ids.contains(&it.transfer.id));
        let matches = records.iter().filter(|it| self.is_match(&it.transfer, genesis));
        let mismatch = records.first().and_then(|it| self.find_mismatch(&it.transfer, genesis));
        let detail = match (&matches.collect::<Vec<_>>()[..], mismatch) {
            ([record], _) if !has_repeat => return Ok(record),
            ([], None) if self.candidate_ids.is_empty() => {
                "a TxInf needs OrgnlUETR, OrgnlTxId, ClrSysRef, or OrgnlEndToEndId with OrgnlGrpInf"
=======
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
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
            }
        }
        // The record whose outcome contradicts that of the match, or else a paid one.
        let is_match_paid = matches.first().is_some_and(|record| is_paid(record));
        let is_exact = self.quotation.ids.uetr.is_some() || self.quotation.transfer_id.is_some();
        let similar = similar.into_iter().max_by_key(|record| is_paid(record) != is_match_paid);
        let similar_id = similar.map(|record| Uuid::from(record.transfer.id).simple());
        let detail = match (&matches[..], mismatch, similar_id) {
            ([_, _, ..], ..) => {
                "several payments match; give ClrSysRef, OrgnlMsgNmId or OrgnlTxRef, or resend the \
                 message"
            }
            ([record, ..], _, Some(id)) if !is_paid(record) && similar.is_some_and(is_paid) => {
                &format!("a rejected payment matches, and so does the paid one with ClrSysRef {id}")
            }
            ([_, ..], _, Some(id)) if is_match_paid && !similar.is_some_and(is_paid) => {
                &format!("a paid payment matches, and so does the rejected one with ClrSysRef {id}")
            }
            ([record, ..], ..)
                if !is_paid(record) && !is_exact && (self.is_truncated || is_duplicate(record)) =>
            {
                "a rejected payment matches, but a paid one may too; give OrgnlUETR or ClrSysRef"
            }
            ([record, ..], ..) if self.has_later_date(record) => &format!(
                "the payment with ClrSysRef {} has these ids, but was recorded before IntrBkSttlmDt",
                Uuid::from(record.transfer.id).simple()
            ),
            ([record, ..], ..) => return Ok(record),
            ([], Some(name), _) => &format!("the payment with this id has another {name}"),
            ([], None, Some(id)) => {
                &format!("the ids identify no payment, but it may be the one with ClrSysRef {id}")
            }
            ([], None, None) if !self.is_complete => {
                "a TxInf needs OrgnlUETR, OrgnlTxId or ClrSysRef"
            }
            ([], None, None)
                if !is_exact && context.genesis.protocol_version() == ProtocolVersion::V1 =>
            {
                "no payment has this TxId, but protocol version 1 kept none beside a UETR; give \
                 OrgnlUETR or ClrSysRef, or resend the message"
            }
            ([], None, None) if self.is_truncated => {
                "too many payments have one of these ids; give OrgnlUETR or ClrSysRef"
            }
            ([], None, None) => {
                let detail = "this region has no payment with these ids; resending it is safe";
                return Err(ReasonCode::PaymentNotReceived.with_detail(detail));
            }
        };
        Err(ReasonCode::Narrative.with_detail(detail))
    }

<<<<<<< HEAD
    /// Returns whether the quoted date, which `record` lacks, had not begun when that was paid.
    fn has_later_date(&self, record: &TransferRecord) -> bool {
        let time_ms = self.block_times_ms.get(&record.position.height);
        is_paid(record)
            && time_ms.is_some_and(|&it| self.quotation.has_date_after(&record.transfer, it))
||||||| 8c602e51
    /// Adds what `transaction` says about the payment besides its own ids.
    fn add_details(mut self, transaction: &Element) -> Result<Self, StatusReason> {
        if self.candidate_ids.is_empty() {
            let id = transaction.find_text("ClrSysRef")?.and_then(|id| id.parse::<Uuid>().ok());
            self.candidate_ids.extend(id.map(TransferId::from));
        }
        if let Some(reference) = transaction.find_element("OrgnlTxRef")? {
            self.amount = reference.find_element("IntrBkSttlmAmt")?.map(read_amount).transpose()?;
            self.debit_accounts = NamedAccount::read(reference, "DbtrAcct")?;
            self.credit_accounts = NamedAccount::read(reference, "CdtrAcct")?;
        }
        Ok(self)
=======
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
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
    }
}

/// Returns whether the money of `record` has left the debit account.
fn is_paid(record: &TransferRecord) -> bool {
    matches!(record.status, Status::Settled | Status::Held)
}

fn is_duplicate(record: &TransferRecord) -> bool {
    record.transfer.get_payment().is_some_and(|payment| payment.is_duplicate())
}

pub(crate) fn read_status_queries(message: &Element) -> Result<Vec<StatusQuery>, StatusReason> {
    let groups = message.list_children("OrgnlGrpInf").map(read_group);
    let groups = groups.collect::<Result<Vec<_>, _>>()?;
    if message.list_children("TxInf").next().is_none() && !groups.is_empty() {
        // The ledger has no index of messages. A rejection could be taken for that of the payments.
        let create = |group| create_query(Quotation::default(), Some(group));
        list_transactions(message, "OrgnlGrpInf")?;
        return Ok(groups.into_iter().map(create).collect());
    }
    let default_group = groups.first().filter(|_| groups.len() == 1);
<<<<<<< HEAD
    let transactions = list_transactions(message, "TxInf")?;
    let read_query = |transaction: &Element| {
        let group = transaction.find_element("OrgnlGrpInf")?.map(read_group).transpose()?;
        Ok(create_query(Quotation::read(transaction)?, group.or_else(|| default_group.cloned())))
    };
    transactions.into_iter().map(read_query).collect()
||||||| 8c602e51
    let read_query = |transaction: &Element| {
        let group = transaction.find_element("OrgnlGrpInf")?.map(read_group).transpose()?;
        let ids = PaymentIds::read(transaction, "Orgnl")?;
        create_query(ids, group.or_else(|| default_group.cloned())).add_details(transaction)
    };
    list_transactions(message, "TxInf")?.into_iter().map(read_query).collect()
=======
    let transactions = list_transactions(message, "TxInf")?.into_iter();
    transactions.map(|element| read_query(element, default_group.cloned(), "ClrSysRef")).collect()
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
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

fn create_query(mut quotation: Quotation, original: Option<MessageHeader>) -> StatusQuery {
    let name = original.as_ref().map_or("", |original| &original.name);
<<<<<<< HEAD
    let named_type = PaymentType::ALL.into_iter().find(|it| name.starts_with(it.as_str()));
    quotation.payment_type = named_type;
    let Quotation { ids, transfer_id, .. } = &quotation;
    let (mut candidate_ids, mut keys) = (Vec::from_iter(*transfer_id), Vec::new());
    let transaction_id = ids.transaction_id.as_deref().filter(|id| !is_placeholder(id));
    let is_complete = transfer_id.is_some() || ids.uetr.is_some() || transaction_id.is_some();
    let is_searched = |&it: &PaymentType| transfer_id.is_none() && named_type.unwrap_or(it) == it;
    for payment_type in PaymentType::ALL.into_iter().filter(is_searched) {
        candidate_ids.extend(ids.derive_transfer_id(payment_type));
        if let (None, Some(id)) = (ids.uetr, transaction_id) {
            let attribute = PaymentAttribute::TransactionId(id, true);
            keys.extend([false, true].map(|flag| attribute.compute_key(payment_type, flag)));
||||||| 8c602e51
    let named_type = PaymentType::ALL.into_iter().find(|it| name.starts_with(it.as_str()));
    let (mut candidate_ids, mut repeat_ids) = (Vec::new(), Vec::new());
    for payment_type in PaymentType::ALL.into_iter().filter(|&it| named_type.unwrap_or(it) == it) {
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
=======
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
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
        }
        // The answer then names a record of an earlier release that may be the payment.
        if !is_complete {
            let message_ids = original.as_ref().zip(ids.end_to_end_id.as_ref());
            candidate_ids.extend(ids.derive_placeholder_id(payment_type));
            candidate_ids.extend(
                message_ids.map(|(group, id)| derive_fallback_id(payment_type, &group.id, id, 0)),
            );
        }
    }
    StatusQuery {
        quotation,
        original,
        is_complete,
        is_truncated: false,
        candidate_ids,
        keys,
        block_times_ms: BTreeMap::new(),
    }
}
