//! Reads and answers the transactions of a pacs.028.
//!
//! A payment that is not found is never reported as rejected. It may be on its way, in another
//! region, or recorded under an id that the query omits.

use std::collections::{BTreeMap, HashSet};

use uuid::Uuid;
use zledger_types::{
    BankId, MAX_BATCH_SIZE, PaymentAttribute, PaymentKey, PaymentRecords, PaymentType, SharedId,
    Transfer, TransferId, TransferRecord, is_placeholder,
};

use crate::digest::compute_message_digest;
use crate::identification::read_id;
use crate::payment::list_transactions;
use crate::quotation::{QueryContext, Quotation};
use crate::resemblance::is_paid;
use crate::search::{IdSequence, Search, SearchResults, SearchTarget};
use crate::xml::Element;
use crate::{MessageHeader, PaymentStatus, ReasonCode, StatusReason, TransactionReport};

/// The number of transfer ids of a `MsgId` and `EndToEndId` that are looked up without a
/// [`Search`]: for a whole pacs.028, and at least for one `TxInf`.
const SIBLING_ID_BUDGET: usize = 256;
const MIN_SIBLING_ID_COUNT: usize = 2;

/// One `TxInf`.
#[derive(Debug)]
pub struct StatusQuery {
    quotation: Quotation,
    original: Option<MessageHeader>,
    /// Whether the query has the ids from which a new payment's transfer id is derived.
    is_complete: bool,
    is_truncated: bool,
    /// Whether a scan of a [`Search`] omitted some indexes.
    is_search_incomplete: bool,
    /// Each id that the payment can have.
    candidate_ids: Vec<TransferId>,
    /// Ids that exist only if several payments match the query.
    repeat_ids: Vec<TransferId>,
    /// The ids that release 0.1 gave to every payment with the query's placeholder in `TxId`.
    placeholder_ids: Vec<TransferId>,
    /// Those of the types under which the payment is searched by `MsgId`.
    message_digests: Vec<[u8; 8]>,
    /// One for each of `message_digests`.
    sequences: Vec<IdSequence>,
    /// By height: the Unix times of the blocks that have records of `candidate_ids`.
    block_times_ms: BTreeMap<u64, u64>,
}

/// Returns the search for the further transfer ids that the payments of `queries` can have, if they
/// were recorded before protocol version 3. It covers the payments that the bank has either sent or
/// received.
pub fn create_query_search<'a>(
    queries: impl Iterator<Item = &'a StatusQuery>,
    is_received: bool,
) -> Search {
    let sequences = HashSet::<_>::from_iter(queries.flat_map(|query| &query.sequences));
    let create_target = |sequence: &IdSequence| SearchTarget {
        sequence: sequence.clone(),
        known_ids: sequence.list_ids().take(1).collect(),
        amounts: None,
    };
    Search { targets: sequences.into_iter().map(create_target).collect(), is_received }
}

impl StatusQuery {
    /// Adds the `results` of [`create_query_search`] to [`Self::list_transfer_ids`].
    pub fn add_search_results(&mut self, results: &SearchResults) {
        for result in self.sequences.iter().filter_map(|sequence| results.0.get(sequence)) {
            self.is_search_incomplete |= result.scan_depth.is_some_and(|it| it < MAX_BATCH_SIZE);
            // One repeat makes a query ambiguous.
            self.repeat_ids.extend(result.ids.iter().find(|id| !self.candidate_ids.contains(id)));
        }
    }

    /// Keeps the times of the blocks that have `records` of the payment's possible ids.
    pub fn add_block_times(&mut self, records: &PaymentRecords) {
        let candidates = self.candidate_ids.iter().flat_map(|&id| records.get_by_id(id));
        let heights = candidates.map(|record| record.position.height);
        let times_ms = heights.filter_map(|it| records.block_times_ms.get_key_value(&it));
        self.block_times_ms.extend(times_ms);
    }

    /// Iterates over the ids to look up.
    pub fn list_transfer_ids(&self) -> impl Iterator<Item = TransferId> {
        self.candidate_ids.iter().chain(&self.repeat_ids).chain(&self.placeholder_ids).copied()
    }

    /// Iterates over the keys to look up. With `receiver`, only that bank's payments matter.
    pub fn list_keys(&self, receiver: Option<BankId>) -> impl Iterator<Item = PaymentKey> {
        let end_to_end_id = self.quotation.ids.end_to_end_id.as_deref().unwrap_or_default();
        let compute_key =
            move |&it| PaymentAttribute::Message(it, end_to_end_id, receiver).compute_key();
        self.list_id_keys(receiver).chain(self.message_digests.iter().map(compute_key))
    }

    /// Returns the key of the most specific quoted id, which every similar payment has.
    pub fn get_similarity_key(&self, receiver: Option<BankId>) -> Option<PaymentKey> {
        self.list_id_keys(receiver).next()
    }

    /// Records that [`Self::get_similarity_key`] has more payments than were read.
    pub fn mark_search_truncated(&mut self) {
        self.is_truncated = true;
    }

    /// Iterates over the keys of payments whose transfer id follows from an id that the query omits.
    fn list_id_keys(&self, receiver: Option<BankId>) -> impl Iterator<Item = PaymentKey> {
        let Quotation { ids, transfer_id, .. } = &self.quotation;
        let [transaction_id, end_to_end_id] = [&ids.transaction_id, &ids.end_to_end_id]
            .map(|id| id.as_deref().filter(|id| !is_placeholder(id)));
        [transaction_id.map(SharedId::Transaction), end_to_end_id.map(SharedId::EndToEnd)]
            .into_iter()
            .flatten()
            .filter(|_| {
                ids.uetr.is_none() && transfer_id.is_none() && !self.candidate_ids.is_empty()
            })
            .map(PaymentAttribute::OtherId)
            .chain(
                self.has_only_message_id()
                    .then_some(PaymentAttribute::OwnIdWithPlaceholder(receiver)),
            )
            .map(PaymentAttribute::compute_key)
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
            is_received: record.is_some_and(|it| it.transfer.debit_account.bank() != context.bank),
            record: record.cloned(),
        }
    }

    fn select_record<'a>(
        &self,
        records: &[&'a TransferRecord],
        context: QueryContext<'_>,
    ) -> Result<&'a TransferRecord, StatusReason> {
        let has_repeat = records.iter().any(|it| self.is_repeat(&it.transfer));
        let (mut matches, mut mismatch, mut similar) = (Vec::new(), None, Vec::new());
        for &record in records {
            let is_candidate = self.candidate_ids.contains(&record.transfer.id)
                && !self.quotation.has_unverified_id(&record.transfer);
            match (is_candidate, self.quotation.find_mismatch(&record.transfer, context)) {
                (true, None) => matches.push(record),
                (true, name) => mismatch = mismatch.or(name),
                (false, None) => similar.push(record),
                (false, Some(_)) => {}
            }
        }
        // The record whose outcome contradicts that of the match, or else a paid one.
        let is_match_paid = matches.first().is_some_and(|record| is_paid(record));
        let is_identified = matches.first().is_some_and(|record| self.is_identified(record));
        similar.retain(|record| match record.transfer.get_payment() {
            Some(payment) if payment.has_own_id() => !is_identified,
            // Nothing shows that such a summary has a `TxId`, and so can have this `MsgId`.
            Some(payment) if payment.summary.is_some() => !is_match_paid && !is_identified,
            _ => true,
        });
        let similar = similar.into_iter().max_by_key(|record| is_paid(record) != is_match_paid);
        let similar_id = similar.map(|record| Uuid::from(record.transfer.id).simple());
        let detail = match (&matches[..], mismatch, similar_id) {
            _ if has_repeat || matches.len() > 1 => {
                "several payments match; give ClrSysRef, OrgnlMsgNmId or OrgnlTxRef, or resend the \
                 message"
            }
            ([record, ..], _, Some(id)) if !is_paid(record) && similar.is_some_and(is_paid) => {
                &format!("a rejected payment matches, and so does the paid one with ClrSysRef {id}")
            }
            ([_, ..], _, Some(id)) if is_match_paid && !similar.is_some_and(is_paid) => {
                &format!("a paid payment matches, and so does the rejected one with ClrSysRef {id}")
            }
            ([record, ..], ..) if !is_paid(record) && self.is_truncated && !is_identified => {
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
                "a TxInf needs OrgnlUETR, OrgnlTxId, ClrSysRef, or OrgnlEndToEndId with OrgnlGrpInf"
            }
            ([], None, None) if self.is_search_incomplete => {
                "too many payments from before protocol version 3 have this EndToEndId; give \
                 ClrSysRef, or send fewer TxInf"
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

    /// Returns whether `transfer` has the quoted `MsgId` and `EndToEndId`, and is not the first.
    fn is_repeat(&self, transfer: &Transfer) -> bool {
        let is_sibling = transfer.get_payment().is_some_and(|payment| {
            !payment.has_own_id()
                && !payment.is_duplicate()
                && payment
                    .origin
                    .is_some_and(|it| self.message_digests.contains(&it.message_digest))
        });
        self.repeat_ids.contains(&transfer.id)
            || (is_sibling && !self.candidate_ids.contains(&transfer.id))
    }

    /// Returns whether the quoted date, which `record` lacks, had not begun when that was paid.
    fn has_later_date(&self, record: &TransferRecord) -> bool {
        let time_ms = self.block_times_ms.get(&record.position.height);
        is_paid(record)
            && time_ms.is_some_and(|&it| self.quotation.has_date_after(&record.transfer, it))
    }

    /// Returns whether the match `record` outweighs payments that share only a placeholder with it.
    fn is_identified(&self, record: &TransferRecord) -> bool {
        let instruction_id = self.quotation.ids.instruction_id.as_deref();
        let has_instruction_id = instruction_id.is_some_and(|id| !is_placeholder(id))
            && record.transfer.get_payment().is_some_and(|it| !it.is_duplicate());
        self.has_only_message_id() && (is_paid(record) || has_instruction_id)
    }

    /// Returns whether the query has `MsgId` and a placeholder in `EndToEndId`, and no own id.
    fn has_only_message_id(&self) -> bool {
        let end_to_end_id = self.quotation.ids.end_to_end_id.as_deref();
        !self.message_digests.is_empty() && end_to_end_id.is_some_and(is_placeholder)
    }
}

pub(crate) fn read_status_queries(message: &Element) -> Result<Vec<StatusQuery>, StatusReason> {
    let groups = message.list_children("OrgnlGrpInf").map(read_group);
    let groups = groups.collect::<Result<Vec<_>, _>>()?;
    if message.list_children("TxInf").next().is_none() && !groups.is_empty() {
        // The ledger has no index of messages. A rejection could be taken for that of the payments.
        let create = |group| create_query(Quotation::default(), Some(group), 0);
        list_transactions(message, "OrgnlGrpInf")?;
        return Ok(groups.into_iter().map(create).collect());
    }
    let default_group = groups.first().filter(|_| groups.len() == 1);
    let transactions = list_transactions(message, "TxInf")?;
    let id_count = (SIBLING_ID_BUDGET / transactions.len()).max(MIN_SIBLING_ID_COUNT);
    let read_query = |transaction: &Element| {
        let group = transaction.find_element("OrgnlGrpInf")?.map(read_group).transpose()?;
        Ok(create_query(
            Quotation::read(transaction)?,
            group.or_else(|| default_group.cloned()),
            id_count,
        ))
    };
    transactions.into_iter().map(read_query).collect()
}

fn read_group(group: &Element) -> Result<MessageHeader, StatusReason> {
    let require_id = |name| read_id(group, name)?.ok_or_else(|| group.describe_absence(name));
    Ok(MessageHeader { id: require_id("OrgnlMsgId")?, name: require_id("OrgnlMsgNmId")? })
}

fn create_query(
    mut quotation: Quotation,
    original: Option<MessageHeader>,
    sibling_id_count: usize,
) -> StatusQuery {
    let name = original.as_ref().map_or("", |original| &original.name);
    let named_type = PaymentType::ALL.into_iter().find(|it| name.starts_with(it.as_str()));
    quotation.payment_type = named_type;
    let Quotation { ids, transfer_id, .. } = &quotation;
    let mut candidate_ids = Vec::from_iter(*transfer_id);
    let (mut repeat_ids, mut placeholder_ids) = (Vec::new(), Vec::new());
    let (mut message_digests, mut sequences) = (Vec::new(), Vec::new());
    let is_searched = |&it: &PaymentType| transfer_id.is_none() && named_type.unwrap_or(it) == it;
    for payment_type in PaymentType::ALL.into_iter().filter(is_searched) {
        match (ids.derive_transfer_id(payment_type), &original, &ids.end_to_end_id) {
            (Some(id), ..) => candidate_ids.push(id),
            (None, Some(original), Some(end_to_end_id)) => {
                let (message_id, end_to_end_id) = (original.id.clone(), end_to_end_id.clone());
                let sequence = IdSequence { payment_type, message_id, end_to_end_id };
                candidate_ids.extend(sequence.list_ids().next());
                repeat_ids.extend(sequence.list_ids().take(sibling_id_count).skip(1));
                sequences.push(sequence);
                message_digests.push(compute_message_digest(payment_type, &original.id));
            }
            _ => {}
        }
        placeholder_ids.extend(ids.derive_placeholder_id(payment_type));
    }
    let is_complete = !candidate_ids.is_empty();
    // Such a record can confirm `EndToEndId`, but not the `MsgId` that identifies a later one.
    if original.is_none() && ids.end_to_end_id.as_deref().is_some_and(|id| !is_placeholder(id)) {
        candidate_ids.append(&mut placeholder_ids);
    }
    StatusQuery {
        quotation,
        original,
        is_complete,
        is_truncated: false,
        is_search_incomplete: false,
        candidate_ids,
        repeat_ids,
        placeholder_ids,
        message_digests,
        sequences,
        block_times_ms: BTreeMap::new(),
    }
}
