//! Reads and answers the transactions of a pacs.028.
//!
//! A payment that is not found is never reported as rejected. It may be on its way, in another
//! region, or recorded under an id that the query omits.

use uuid::Uuid;
use zledger_types::{
    PaymentAttribute, PaymentKey, PaymentType, SharedId, Transfer, TransferId, TransferRecord,
    is_placeholder,
};

use crate::identification::{derive_fallback_id, read_id};
use crate::payment::list_transactions;
use crate::quotation::{QueryContext, Quotation};
use crate::xml::Element;
use crate::{MessageHeader, PaymentStatus, ReasonCode, StatusReason, TransactionReport};

/// One `TxInf`.
#[derive(Debug)]
pub struct StatusQuery {
    quotation: Quotation,
    original: Option<MessageHeader>,
    /// Each id that the payment can have. Empty if the query gives too little to derive one.
    candidate_ids: Vec<TransferId>,
    /// Ids that exist only if several payments match the query.
    repeat_ids: Vec<TransferId>,
    /// The ids that release 0.1 gave to every payment with the query's placeholder in `TxId`.
    placeholder_ids: Vec<TransferId>,
}

impl StatusQuery {
    /// Iterates over the ids to look up, of which there are at most 6.
    pub fn list_transfer_ids(&self) -> impl Iterator<Item = TransferId> {
        self.candidate_ids.iter().chain(&self.repeat_ids).chain(&self.placeholder_ids).copied()
    }

    /// Iterates over the keys of payments whose transfer id follows from an id that the query omits.
    pub fn list_keys(&self) -> impl Iterator<Item = PaymentKey> {
        let Quotation { ids, transfer_id, .. } = &self.quotation;
        let [transaction_id, end_to_end_id] = [&ids.transaction_id, &ids.end_to_end_id]
            .map(|id| id.as_deref().filter(|id| !is_placeholder(id)));
        [transaction_id.map(SharedId::Transaction), end_to_end_id.map(SharedId::EndToEnd)]
            .into_iter()
            .flatten()
            .filter(|_| {
                ids.uetr.is_none() && transfer_id.is_none() && !self.candidate_ids.is_empty()
            })
            .map(|id| PaymentAttribute::OtherId(id).compute_key())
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
        let has_repeat = records.iter().any(|it| self.repeat_ids.contains(&it.transfer.id));
        let (mut matches, mut mismatch, mut similar_id) = (Vec::new(), None, None);
        for &record in records {
            let is_candidate = self.candidate_ids.contains(&record.transfer.id);
            match (is_candidate, self.quotation.find_mismatch(&record.transfer, context)) {
                (true, None) => matches.push(record),
                (true, name) => mismatch = mismatch.or(name),
                (false, None) => similar_id = Some(Uuid::from(record.transfer.id).simple()),
                (false, Some(_)) => {}
            }
        }
        let detail = match (&matches[..], mismatch, similar_id) {
            _ if has_repeat || matches.len() > 1 => {
                "several payments match; give ClrSysRef, OrgnlMsgNmId or OrgnlTxRef, or resend the \
                 message"
            }
            ([record, ..], ..) => return Ok(record),
            ([], Some(name), _) => &format!("the payment with this id has another {name}"),
            ([], None, Some(id)) => {
                &format!("the ids identify no payment, but it may be the one with ClrSysRef {id}")
            }
            ([], None, None) if self.candidate_ids.is_empty() => {
                "a TxInf needs OrgnlUETR, OrgnlTxId, ClrSysRef, or OrgnlEndToEndId with OrgnlGrpInf"
            }
            ([], None, None) => {
                let detail = "this region has no payment with these ids; resending it is safe";
                return Err(ReasonCode::PaymentNotReceived.with_detail(detail));
            }
        };
        Err(ReasonCode::Narrative.with_detail(detail))
    }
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
    let read_query = |transaction: &Element| {
        let group = transaction.find_element("OrgnlGrpInf")?.map(read_group).transpose()?;
        Ok(create_query(Quotation::read(transaction)?, group.or_else(|| default_group.cloned())))
    };
    list_transactions(message, "TxInf")?.into_iter().map(read_query).collect()
}

fn read_group(group: &Element) -> Result<MessageHeader, StatusReason> {
    let require_id = |name| read_id(group, name)?.ok_or_else(|| group.describe_absence(name));
    Ok(MessageHeader { id: require_id("OrgnlMsgId")?, name: require_id("OrgnlMsgNmId")? })
}

fn create_query(mut quotation: Quotation, original: Option<MessageHeader>) -> StatusQuery {
    let name = original.as_ref().map_or("", |original| &original.name);
    let named_type = PaymentType::ALL.into_iter().find(|it| name.starts_with(it.as_str()));
    quotation.payment_type = named_type;
    let Quotation { ids, transfer_id, .. } = &quotation;
    let mut candidate_ids = Vec::from_iter(*transfer_id);
    let (mut repeat_ids, mut placeholder_ids) = (Vec::new(), Vec::new());
    let is_searched = |&it: &PaymentType| transfer_id.is_none() && named_type.unwrap_or(it) == it;
    for payment_type in PaymentType::ALL.into_iter().filter(is_searched) {
        match (ids.derive_transfer_id(payment_type), &original, &ids.end_to_end_id) {
            (Some(id), ..) => candidate_ids.push(id),
            (None, Some(original), Some(end_to_end_id)) => {
                let derive_id =
                    |it| derive_fallback_id(payment_type, &original.id, end_to_end_id, it);
                candidate_ids.push(derive_id(0));
                repeat_ids.push(derive_id(1));
            }
            _ => {}
        }
        // Such a record can confirm `EndToEndId`, but not the `MsgId` that identifies a later one.
        let is_identified = original.is_none()
            && ids.end_to_end_id.as_deref().is_some_and(|id| !is_placeholder(id));
        let list = if is_identified { &mut candidate_ids } else { &mut placeholder_ids };
        list.extend(ids.derive_placeholder_id(payment_type));
    }
    StatusQuery { quotation, original, candidate_ids, repeat_ids, placeholder_ids }
}
