//! Reads and answers the transactions of a pacs.028.
//!
//! A payment that is not found is never reported as rejected. It may be on its way, in another
//! region, or recorded under an id that the query omits.
//!
//! These must agree with the payment, if the query has them. No other element is compared.
//!
//! - `ClrSysRef`, the four ids, and the type in `OrgnlMsgNmId`. A placeholder is ignored only beside
//!   `OrgnlUETR`. A JSON transfer has its id as UETR, its `reference` or a placeholder as `EndToEndId`,
//!   and no other id. A record of version 1 has no `InstrId`, and no `TxId` beside a UETR.
//! - In `OrgnlTxRef`, the amount and the ledger accounts; and `IntrBkSttlmDt`, if the payment has no
//!   UETR. A record from before version 3 lacks that date, and contradicts only one that had begun in no
//!   time zone when it was paid.
//! - The members among the debtor's and the creditor's agents there. An intermediary that was debited or
//!   credited instead must also be in `InstgAgt` or `InstdAgt` of the `TxInf`, or in the message's header.
//!
//! `OrgnlTxId` can be the substitute that a statement shows for a payment without a `TxId`.
//!
//! A query with only `OrgnlTxId` is `NARR` if a payment with a UETR has that `TxId` and another outcome.
//! On a ledger that was created with version 1, it is never `AG09`. A payment that its sender's region
//! rejected is not reported to its payee's bank.

use std::collections::BTreeMap;

use uuid::Uuid;
use zledger_types::service::{Status, TransferRecord};
use zledger_types::{
    PaymentAttribute, PaymentKey, PaymentRecords, PaymentType, ProtocolVersion, Transfer,
    TransferId, is_placeholder,
};

use crate::identification::{derive_fallback_id, is_substitute_id, read_id};
use crate::payment::list_transactions;
use crate::query_fields::{QueryContext, QueryFields, QueryType};
use crate::xml::Element;
use crate::{MessageHeader, PaymentStatus, ReasonCode, StatusReason, TransactionReport};

/// One `TxInf`.
#[derive(Debug)]
pub struct StatusQuery {
    pub(crate) query_fields: QueryFields,
    pub(crate) original: Option<MessageHeader>,
    /// Whether the query has a UETR, a `TxId` or `ClrSysRef`.
    is_complete: bool,
    is_truncated: bool,
    /// Each id that the payment can have. If the query is incomplete, it can have others too.
    candidate_ids: Vec<TransferId>,
    /// The ids that a lower-ranking id of the query determines. A payment with one contradicts it.
    related_ids: Vec<TransferId>,
    /// The keys of the payments that have the quoted `TxId` beside a UETR that the query omits.
    keys: Vec<PaymentKey>,
    /// By height: the Unix times of the blocks that have records of `candidate_ids`.
    block_times_ms: BTreeMap<u64, u64>,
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
        self.candidate_ids.iter().chain(&self.related_ids).copied()
    }

    /// Returns whether `id` is that of a payment that the query can mean.
    pub(crate) fn can_name(&self, id: TransferId) -> bool {
        self.candidate_ids.contains(&id)
    }

    /// Iterates over the keys to look up.
    pub fn list_keys(&self) -> impl Iterator<Item = PaymentKey> {
        self.keys.iter().copied()
    }

    /// Records that one of [`Self::list_keys`] has more payments than were read.
    pub fn mark_search_truncated(&mut self) {
        self.is_truncated = true;
    }

    /// Returns whether `transfer`, which the bank has sent, is the payment in question even if the
    /// bank has also received one with the same ids.
    pub fn is_answered_by(&self, transfer: &Transfer, context: QueryContext<'_>) -> bool {
        self.candidate_ids.contains(&transfer.id)
            && self.query_fields.find_mismatch(transfer, context).is_none()
            && !self.query_fields.has_unverified_party(transfer)
            && !self.query_fields.needs_header_agent(transfer, context)
    }

    /// Answers the query from those `records` of its transfer ids and keys that the bank may read.
    pub fn create_report(
        self,
        records: &[&TransferRecord],
        context: QueryContext<'_>,
    ) -> TransactionReport {
        let transaction_id = self.query_fields.ids.transaction_id.as_deref();
        let record = self.select_record(records, context).and_then(|record| {
            check_recorded_transaction_id(transaction_id, &record.transfer, record.status)?;
            Ok(record)
        });
        let (status, record) = match record {
            Ok(record) => {
                (PaymentStatus::from_ledger(&record.transfer, record.status), Some(record))
            }
            Err(reason) => (PaymentStatus::Unknown(reason), None),
        };
        TransactionReport {
            ids: self.query_fields.ids,
            original: self.original,
            transfer_id: record.map(|record| record.transfer.id),
            status,
            is_received: record.is_some_and(|it| it.transfer.debit_account.bank() != context.bank),
            record: record.cloned(),
        }
    }

    /// Like [`Self::select_record`], for a request that moves money. No other record may match, read
    /// or unread.
    pub(crate) fn select_unique_record<'a>(
        &self,
        records: &[&'a TransferRecord],
        context: QueryContext<'_>,
    ) -> Result<&'a TransferRecord, StatusReason> {
        let record = self.select_record(records, context)?;
        let is_match = |it: &&&TransferRecord| {
            self.query_fields.find_mismatch(&it.transfer, context).is_none()
        };
        let cause = match records.iter().filter(is_match).count() {
            2.. => "several payments match",
            _ if self.is_truncated && self.query_fields.transfer_id.is_none() => {
                "too many payments have this TxId to compare them all"
            }
            _ => return Ok(record),
        };
        Err(ReasonCode::Narrative.with_detail(format!("{cause}; give OrgnlUETR or OrgnlClrSysRef")))
    }

    fn select_record<'a>(
        &self,
        records: &[&'a TransferRecord],
        context: QueryContext<'_>,
    ) -> Result<&'a TransferRecord, StatusReason> {
        let (mut matches, mut mismatch, mut similar) = (Vec::new(), None, Vec::new());
        let mut related_mismatch = None;
        for &record in records {
            let is_candidate = self.is_complete && self.candidate_ids.contains(&record.transfer.id);
            match (is_candidate, self.query_fields.find_mismatch(&record.transfer, context)) {
                (true, None) => matches.push(record),
                (true, name) => mismatch = mismatch.or(name),
                (false, None) => similar.push(record),
                (false, name) if self.is_related(record) => related_mismatch = name,
                (false, Some(_)) => {}
            }
        }
        // The record whose outcome contradicts that of the match, or else a paid one.
        let is_match_paid = matches.first().is_some_and(|record| is_paid(record));
        let is_exact =
            self.query_fields.ids.uetr.is_some() || self.query_fields.transfer_id.is_some();
        let has_other_paid_status = matches.first().is_some_and(|record| {
            is_match_paid && similar.iter().any(|it| is_paid(it) && it.status != record.status)
        });
        let similar = similar.into_iter().max_by_key(|record| is_paid(record) != is_match_paid);
        let similar_id = similar.map(|record| Uuid::from(record.transfer.id).simple());
        let detail = match (&matches[..], mismatch.or(related_mismatch), similar_id) {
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
            ([_], ..) if has_other_paid_status => {
                "a settled and a held payment match; give OrgnlUETR or ClrSysRef"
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
            ([], None, None)
                if !self.is_complete
                    && self.query_fields.payment_type == Some(PaymentType::Return) =>
            {
                "only ClrSysRef names a return; give it, or resend the pacs.004"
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
            ([], None, None) if self.is_truncated && self.query_fields.transfer_id.is_none() => {
                "too many payments have one of these ids; give OrgnlUETR or ClrSysRef"
            }
            ([], None, None) => {
                let detail = "this region has no payment with these ids; resending it is safe";
                return Err(ReasonCode::PaymentNotReceived.with_detail(detail));
            }
        };
        Err(ReasonCode::Narrative.with_detail(detail))
    }

    /// Returns whether `record` has an id of the query, but not the one that outranks it.
    fn is_related(&self, record: &TransferRecord) -> bool {
        self.related_ids.contains(&record.transfer.id)
            || (self.query_fields.transfer_id.is_some()
                && record.transfer.list_payment_keys().iter().any(|key| self.keys.contains(key)))
    }

    /// Returns whether the quoted date, which `record` lacks, had not begun when that was paid.
    fn has_later_date(&self, record: &TransferRecord) -> bool {
        let time_ms = self.block_times_ms.get(&record.position.height);
        is_paid(record)
            && time_ms.is_some_and(|&it| self.query_fields.has_date_after(&record.transfer, it))
    }
}

/// Returns whether the money of `record` has left the debit account.
fn is_paid(record: &TransferRecord) -> bool {
    matches!(record.status, Status::Settled | Status::Held)
}

/// Fails if `transfer` is paid, and its record cannot tell whether it is the payment with
/// `transaction_id`. A record of protocol version 1 has no `TxId` beside a UETR.
pub(crate) fn check_recorded_transaction_id(
    transaction_id: Option<&str>,
    transfer: &Transfer,
    status: Status,
) -> Result<(), StatusReason> {
    let is_unconfirmed = matches!(status, Status::Settled | Status::Held)
        && transaction_id.is_some_and(|id| !is_placeholder(id) && !is_substitute_id(id, transfer))
        && transfer.get_payment().is_some_and(|it| it.summary.is_some() && it.uetr.is_some());
    if !is_unconfirmed {
        return Ok(());
    }
    Err(ReasonCode::Narrative.with_detail(
        "a payment with this UETR was paid under protocol version 1, which kept no TxId. If it is \
         this one, repeat the message without TxId for its status; another needs a new UETR",
    ))
}

fn is_duplicate(record: &TransferRecord) -> bool {
    record.transfer.get_payment().is_some_and(|payment| payment.is_duplicate())
}

pub(crate) fn read_status_queries(message: &Element) -> Result<Vec<StatusQuery>, StatusReason> {
    let groups = message.list_children("OrgnlGrpInf").map(read_group);
    let groups = groups.collect::<Result<Vec<_>, _>>()?;
    if message.list_children("TxInf").next().is_none() && !groups.is_empty() {
        // The ledger has no index of messages. A rejection could be taken for that of the payments.
        let create = |group| create_query(QueryFields::default(), Some(group));
        list_transactions(message, "OrgnlGrpInf")?;
        return Ok(groups.into_iter().map(create).collect());
    }
    let default_group = groups.first().filter(|_| groups.len() == 1);
    let header = message.require_element("GrpHdr")?;
    let transactions = list_transactions(message, "TxInf")?.into_iter();
    transactions
        .map(|element| read_query(header, element, default_group.cloned(), QueryType::Status))
        .collect()
}

/// Reads a `TxInf`, whose message has the `GrpHdr` or `Assgnmt` `header`.
pub(crate) fn read_query(
    header: &Element,
    transaction: &Element,
    default_group: Option<MessageHeader>,
    query_type: QueryType,
) -> Result<StatusQuery, StatusReason> {
    let group = transaction.find_element("OrgnlGrpInf")?.map(read_group).transpose()?;
    Ok(create_query(QueryFields::read(header, transaction, query_type)?, group.or(default_group)))
}

pub(crate) fn read_group(group: &Element) -> Result<MessageHeader, StatusReason> {
    let require_id = |name| read_id(group, name)?.ok_or_else(|| group.describe_absence(name));
    Ok(MessageHeader { id: require_id("OrgnlMsgId")?, name: require_id("OrgnlMsgNmId")? })
}

fn create_query(mut query_fields: QueryFields, original: Option<MessageHeader>) -> StatusQuery {
    let name = original.as_ref().map_or("", |original| &original.name);
    let mut types = PaymentType::ALL.into_iter().chain([PaymentType::Return]);
    let named_type = types.find(|payment_type| name.starts_with(payment_type.as_str()));
    query_fields.payment_type = named_type;
    let QueryFields { ids, transfer_id, .. } = &query_fields;
    let (mut candidate_ids, mut keys) = (Vec::from_iter(*transfer_id), Vec::new());
    let transaction_id = ids.transaction_id.as_deref().filter(|id| !is_placeholder(id));
    // The ids in a pacs.004 are its original's, so only `ClrSysRef` names a return.
    let has_own_id = ids.uetr.is_some() || transaction_id.is_some();
    let is_complete =
        transfer_id.is_some() || (has_own_id && named_type != Some(PaymentType::Return));
    candidate_ids.extend(ids.parse_substitute_id().filter(|_| transfer_id.is_none()));
    let mut related_ids = Vec::from_iter(ids.parse_substitute_id());
    for payment_type in PaymentType::ALL.into_iter().filter(|&it| named_type.unwrap_or(it) == it) {
        let own_ids = if transfer_id.is_none() { &mut candidate_ids } else { &mut related_ids };
        own_ids.extend(ids.derive_transfer_id(payment_type));
        related_ids.extend(ids.derive_id_without_uetr(payment_type));
        if let (None, Some(id)) = (ids.uetr, transaction_id) {
            let attribute = PaymentAttribute::TransactionId(id, true);
            keys.extend([false, true].map(|flag| attribute.compute_key(payment_type, flag)));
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
    candidate_ids.dedup();
    related_ids.retain(|id| !candidate_ids.contains(id));
    StatusQuery {
        query_fields,
        original,
        is_complete,
        is_truncated: false,
        candidate_ids,
        related_ids,
        keys,
        block_times_ms: BTreeMap::new(),
    }
}
