//! Reads a camt.056, which names each payment as a status query does.

use zledger_types::MAX_BATCH_SIZE;
use zledger_types::service::TransferRecord;

use crate::canonical_form::list_names;
use crate::envelope::Envelope;
use crate::identification::{is_bic, read_id};
use crate::payment::{check_count, check_totals};
use crate::query_fields::{QueryContext, QueryType};
use crate::resolution::{CancellationReport, CancellationStatus};
use crate::status_query::{read_group, read_query};
use crate::xml::Element;
use crate::{ReasonCode, StatusQuery, StatusReason};

/// What the answer to a camt.056 repeats of it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Case {
    /// `Case/Id`.
    pub id: Option<String>,
    /// The BICs of `Assgnr` and `Assgne`, where they are well-formed.
    pub bics: [Option<String>; 2],
}

/// One `TxInf`.
#[derive(Debug)]
pub struct Cancellation {
    /// `CxlId`.
    id: Option<String>,
    /// The transaction's own `Case/Id`.
    case_id: Option<String>,
    /// The payment.
    pub query: StatusQuery,
}

impl Case {
    /// Even a message that is rejected as a whole has a case, so an invalid part is left out.
    pub(crate) fn read(message: &Element) -> Self {
        let read_bic = |role| {
            let agent = message.find_element(&format!("Assgnmt/{role}/Agt/FinInstnId")).ok()??;
            let bic = list_names("BICFI").find_map(|name| agent.find_text(name).ok()?)?;
            is_bic(bic).then(|| bic.to_owned())
        };
        Self {
            id: read_id(message, "Case/Id").ok().flatten(),
            bics: ["Assgnr", "Assgne"].map(read_bic),
        }
    }
}

impl Cancellation {
    /// Finds the payment among the sender's `records` of the query's ids and keys. The
    /// report's status is that of a payment which was not found, until the caller replaces it.
    pub fn create_report(
        self,
        records: &[&TransferRecord],
        context: QueryContext<'_>,
    ) -> CancellationReport {
        let (transfer_id, status) = match self.query.select_unique_record(records, context) {
            Ok(record) => (Some(record.transfer.id), CancellationStatus::NotFound),
            Err(reason) if reason.code == ReasonCode::PaymentNotReceived => {
                (None, CancellationStatus::NotFound)
            }
            Err(reason) => (None, CancellationStatus::Ambiguous(reason.detail)),
        };
        let Self { id, case_id, query: StatusQuery { query_fields, original, .. } } = self;
        CancellationReport { id, case_id, ids: query_fields.ids, original, transfer_id, status }
    }
}

pub(crate) fn read_cancellations(
    message: &Element,
    envelope: &Envelope<'_>,
) -> Result<Vec<Cancellation>, StatusReason> {
    let describe = |detail: &str| ReasonCode::Narrative.with_detail(detail);
    if envelope.is_copy {
        return Err(describe("the message is a copy for information"));
    }
    read_id(message, "Case/Id")?;
    let mut transactions = Vec::new();
    for underlying in message.list_children("Undrlyg") {
        let group = underlying.find_element("OrgnlGrpInfAndCxl")?;
        let flag = underlying.find_text("OrgnlGrpInfAndCxl/GrpCxl")?;
        if !matches!(flag, None | Some("false" | "0"))
            || underlying.list_children("TxInf").count() == 0
        {
            return Err(describe(
                "a whole message cannot be cancelled; name each payment in a TxInf, without GrpCxl",
            ));
        }
        let group = group.map(read_group).transpose()?;
        transactions
            .extend(underlying.list_children("TxInf").map(|element| (element, group.clone())));
    }
    match transactions.len() {
        0 => return Err(message.describe_absence("Undrlyg")),
        1..=MAX_BATCH_SIZE => {}
        count => {
            return Err(describe(&format!(
                "the message has {count} TxInf; the limit is {MAX_BATCH_SIZE}"
            )));
        }
    }
    if let Some(control) = message.find_element("CtrlData")? {
        check_count(control, transactions.len(), "TxInf")?;
        if control.find_element("CtrlSum")?.is_some() {
            let amounts = transactions
                .iter()
                .map(|transaction| transaction.0.require_element("OrgnlIntrBkSttlmAmt"));
            check_totals(control, &amounts.collect::<Result<Vec<_>, _>>()?)?;
        }
    }
    let assignment = message.require_element("Assgnmt")?;
    let read_cancellation = |(transaction, group): (&Element, Option<_>)| {
        Ok(Cancellation {
            id: read_id(transaction, "CxlId")?,
            case_id: read_id(transaction, "Case/Id")?,
            query: read_query(assignment, transaction, group, QueryType::Cancellation)?,
        })
    };
    transactions.into_iter().map(read_cancellation).collect()
}
