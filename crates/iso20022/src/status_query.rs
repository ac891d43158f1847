//! Reads and answers the transactions of a pacs.028.
//!
//! A payment that is not found is never reported as rejected. It may be on its way, in another
//! region, or recorded under an id that the query omits.

use zledger_types::{MAX_BATCH_SIZE, TransferId, TransferRecord};

use crate::identification::{PaymentType, derive_fallback_id, read_id};
use crate::payment::list_transactions;
use crate::xml::Element;
use crate::{
    MessageHeader, PaymentIds, PaymentStatus, ReasonCode, StatusReason, TransactionReport,
};

/// One `TxInf`.
#[derive(Debug)]
pub struct StatusQuery {
    ids: PaymentIds,
    original: Option<MessageHeader>,
    /// Each id that the payment can have. Empty if the query gives too little to derive one.
    candidate_ids: Vec<TransferId>,
    /// Ids that exist only if several payments match the query.
    repeat_ids: Vec<TransferId>,
}

impl StatusQuery {
    /// Iterates over the ids to look up, of which there are at most 4.
    pub fn list_transfer_ids(&self) -> impl Iterator<Item = TransferId> {
        self.candidate_ids.iter().chain(&self.repeat_ids).copied()
    }

    /// Answers the query from the `records` that exist for [`Self::list_transfer_ids`].
    pub fn create_report(self, records: &[TransferRecord]) -> TransactionReport {
        let (status, transfer_id) = match records {
            [] if self.candidate_ids.is_empty() => {
                let detail =
                    "a TxInf needs OrgnlUETR, OrgnlTxId, or OrgnlEndToEndId with OrgnlGrpInf";
                (PaymentStatus::Unknown(ReasonCode::Narrative.with_detail(detail)), None)
            }
            [] => {
                let detail = "this region has no payment with these ids; resending it is safe";
                (PaymentStatus::Unknown(ReasonCode::PaymentNotReceived.with_detail(detail)), None)
            }
            [TransferRecord { transfer, status, .. }]
                if self.candidate_ids.contains(&transfer.id) =>
            {
                (PaymentStatus::from_ledger(transfer, *status), Some(transfer.id))
            }
            _ => {
                let detail = "several payments match; give OrgnlMsgNmId, or resend the message";
                (PaymentStatus::Unknown(ReasonCode::Narrative.with_detail(detail)), None)
            }
        };
        TransactionReport { ids: self.ids, original: self.original, transfer_id, status }
    }
}

pub(crate) fn read_status_queries(message: &Element) -> Result<Vec<StatusQuery>, StatusReason> {
    let groups = message.list_children("OrgnlGrpInf").map(read_group);
    let groups = groups.collect::<Result<Vec<_>, _>>()?;
    if message.list_children("TxInf").next().is_none() && !groups.is_empty() {
        // The ledger has no index of messages. A rejection could be taken for that of the payments.
        let create = |group| create_query(PaymentIds::default(), Some(group));
        return Ok(groups.into_iter().take(MAX_BATCH_SIZE).map(create).collect());
    }
    let default_group = groups.first().filter(|_| groups.len() == 1);
    let read_query = |transaction: &Element| {
        let group = transaction.find_element("OrgnlGrpInf")?.map(read_group).transpose()?;
        let ids = PaymentIds::read(transaction, "Orgnl")?;
        Ok(create_query(ids, group.or_else(|| default_group.cloned())))
    };
    list_transactions(message, "TxInf")?.into_iter().map(read_query).collect()
}

fn read_group(group: &Element) -> Result<MessageHeader, StatusReason> {
    let require_id = |name| read_id(group, name)?.ok_or_else(|| group.describe_absence(name));
    Ok(MessageHeader { id: require_id("OrgnlMsgId")?, name: require_id("OrgnlMsgNmId")? })
}

fn create_query(ids: PaymentIds, original: Option<MessageHeader>) -> StatusQuery {
    let name = original.as_ref().map_or("", |original| &original.name);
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
        }
    }
    StatusQuery { ids, original, candidate_ids, repeat_ids }
}
