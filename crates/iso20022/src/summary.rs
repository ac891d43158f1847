//! What a client reads from a pacs.002, and its comparison with the evidence in it.

use std::collections::HashSet;

use uuid::Uuid;
use zledger_api::{self as api, OutcomeStatus};
use zledger_types::Transfer;

use crate::report::get_group_status;
use crate::xml::{Element, parse_document};
use crate::{Body, MessageError, ReasonCode, StatusReason, parse_message};

/// The rejections that can follow from a message alone, and so have no record.
const UNRECORDED_CODES: [&str; 7] = ["AG03", "AM01", "AM02", "AM05", "AM11", "AM12", "FF01"];

/// What a client reads from a report.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReportSummary {
    /// The message as a whole.
    pub group: TransactionSummary,
    /// Its transactions, in order.
    pub transactions: Vec<TransactionSummary>,
    /// The receipts of the transactions' outcomes, in base64.
    pub receipts: Vec<String>,
}

/// The status of a transaction or of a whole message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TransactionSummary {
    /// `OrgnlEndToEndId`, `OrgnlTxId`, `OrgnlUETR` or `OrgnlMsgId`, whichever comes first.
    pub original_id: String,
    /// `TxSts` or `GrpSts`. It is empty for a mix of pending and rejected payments.
    pub status: String,
    /// The reason code.
    pub reason: Option<String>,
    /// The explanation of the status.
    pub detail: Option<String>,
    /// The ledger's transfer id.
    pub transfer_id: Option<Uuid>,
    /// The recorded outcome from which `status` follows.
    pub outcome: Option<api::Outcome<Uuid>>,
}

/// A report that its own evidence, or the message that it answers, contradicts.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the pacs.002 is not proven for {original_id:?}: {cause}")]
pub struct ReportMismatch {
    original_id: String,
    cause: String,
}

impl ReportSummary {
    /// Parses the result of [`StatusReport::encode`](crate::StatusReport::encode).
    pub fn parse(bytes: &[u8]) -> Result<Self, MessageError> {
        Self::read_document(&parse_document(bytes)?)
    }

    pub(crate) fn read_document(document: &Element) -> Result<Self, MessageError> {
        let report = document.require_element("FIToFIPmtStsRpt")?;
        let transactions = report.list_children("TxInfAndSts").map(|it| read_summary(it, "TxSts"));
        let receipts = report.find_element("SplmtryData/Envlp/Receipts")?.into_iter();
        Ok(Self {
            group: read_summary(report.require_element("OrgnlGrpInfAndSts")?, "GrpSts")?,
            transactions: transactions.collect::<Result<_, _>>()?,
            receipts: receipts.flat_map(|it| &it.children).map(|it| it.get_text().into()).collect(),
        })
    }

    /// Checks that each status follows from its outcome, and returns the outcomes as the reply to a
    /// batch of transfers, whose receipts the caller verifies.
    pub fn to_batch_reply(&self) -> Result<api::BatchReply<Uuid>, ReportMismatch> {
        self.check_statuses()?;
        let outcomes = self.transactions.iter().filter_map(|it| it.outcome.clone());
        let results = outcomes.map(api::BatchResult::Recorded).collect();
        Ok(api::BatchReply { results, receipts: self.receipts.clone() })
    }

    /// Checks that the report answers `message`, and that each outcome is that of the payment which
    /// `message` has at its index. `find_transfer` returns the transfer whose receipt proves an
    /// outcome.
    pub fn check_message<'a>(
        &self,
        message: &[u8],
        find_transfer: impl Fn(&api::Outcome<Uuid>) -> Option<&'a Transfer>,
    ) -> Result<(), ReportMismatch> {
        self.check_statuses()?;
        let other_message = || self.group.create_mismatch_error("it answers another message");
        let message = parse_message(message).map_err(|_| other_message())?;
        let transaction_count = match &message.body {
            Ok(Body::Payments(payments)) => payments.len(),
            Ok(Body::StatusQueries(queries)) => queries.len(),
            Err(_) => 0,
        };
        if (&message.header.id, transaction_count)
            != (&self.group.original_id, self.transactions.len())
        {
            return Err(other_message());
        }
        let mut paid_ids = HashSet::new();
        for (index, transaction) in self.transactions.iter().enumerate() {
            let Some(outcome) = &transaction.outcome else { continue };
            let is_own = find_transfer(outcome).is_some_and(|transfer| match &message.body {
                Ok(Body::Payments(payments)) => {
                    payments[index].instruction.as_ref().is_ok_and(|it| it.is_recorded_as(transfer))
                        && paid_ids.insert(transfer.id)
                }
                Ok(Body::StatusQueries(queries)) => {
                    queries[index].list_transfer_ids().any(|id| id == transfer.id)
                }
                Err(_) => false,
            });
            if !is_own {
                return Err(transaction
                    .create_mismatch_error("no receipt proves this payment with this status"));
            }
        }
        Ok(())
    }

    fn check_statuses(&self) -> Result<(), ReportMismatch> {
        let statuses = self.transactions.iter().map(|it| it.status.as_str());
        let status = self.group.status.as_str();
        // Before protocol version 4, every mix is `PART`.
        if !get_group_status(statuses).map_or(matches!(status, "" | "PART"), |it| it == status) {
            return Err(self.group.create_mismatch_error("GrpSts is not that of the transactions"));
        }
        self.transactions.iter().try_for_each(TransactionSummary::check_status)
    }
}

impl TransactionSummary {
    fn check_status(&self) -> Result<(), ReportMismatch> {
        let expected = match (&self.outcome, self.reason.as_deref()) {
            (Some(outcome), _) => match outcome.status {
                OutcomeStatus::Settled => "ACSC",
                OutcomeStatus::Held => "PDNG",
                _ => "RJCT",
            },
            (None, Some("AG09" | "DUPL" | "NARR")) => "PDNG",
            (None, Some(code)) if UNRECORDED_CODES.contains(&code) => "RJCT",
            (None, _) => {
                return Err(self.create_mismatch_error("it has no receipt"));
            }
        };
        let is_equal = self.status == expected;
        is_equal
            .then_some(())
            .ok_or_else(|| self.create_mismatch_error("TxSts contradicts its outcome"))
    }

    pub(crate) fn create_mismatch_error(&self, cause: &str) -> ReportMismatch {
        ReportMismatch { original_id: self.original_id.clone(), cause: cause.to_owned() }
    }
}

fn read_summary(element: &Element, status_name: &str) -> Result<TransactionSummary, StatusReason> {
    let id_names = ["OrgnlEndToEndId", "OrgnlTxId", "OrgnlUETR", "OrgnlMsgId"];
    let mut ids = id_names.into_iter().flat_map(|name| element.list_children(name));
    let read_detail = |reason: &Element| {
        reason.list_children("AddtlInf").map(Element::get_text).collect::<Vec<_>>().join(" ")
    };
    let (reason, explanation) = match Vec::from_iter(element.list_children("StsRsnInf"))[..] {
        [first, second] if first.find_text("Rsn/Cd")? == Some("DUPL") => {
            (Some("DUPL"), Some(second))
        }
        _ => (element.find_text("StsRsnInf/Rsn/Cd")?, element.find_element("StsRsnInf")?),
    };
    let transfer_id = element.find_text("ClrSysRef")?.and_then(|id| id.parse().ok());
    let outcome = element.find_element("SplmtryData/Envlp/Outcome")?.zip(transfer_id);
    Ok(TransactionSummary {
        original_id: ids.next().map_or("", Element::get_text).to_owned(),
        status: element.find_text(status_name)?.unwrap_or_default().to_owned(),
        reason: reason.map(str::to_owned),
        detail: explanation.map(read_detail),
        transfer_id,
        outcome: outcome.map(|(outcome, id)| read_outcome(outcome, id)).transpose()?,
    })
}

fn read_outcome(outcome: &Element, id: Uuid) -> Result<api::Outcome<Uuid>, StatusReason> {
    let read_text = |name| outcome.require_element(name).map(Element::get_text);
    Ok(api::Outcome {
        id,
        status: parse_name(read_text("Status")?)?,
        reason: outcome.find_text("Reason")?.map(parse_name).transpose()?,
        position: api::Position {
            region: read_text("Region")?.into(),
            height: read_text("Height")?.parse().map_err(describe_invalid_outcome)?,
            index: read_text("Index")?.parse().map_err(describe_invalid_outcome)?,
        },
        receipt: None,
    })
}

/// Parses the JSON name of a variant.
fn parse_name<'a, T: serde::Deserialize<'a>>(name: &'a str) -> Result<T, StatusReason> {
    use serde::de::value::{Error, StrDeserializer};
    T::deserialize(StrDeserializer::<Error>::new(name)).map_err(describe_invalid_outcome)
}

fn describe_invalid_outcome(error: impl std::fmt::Display) -> StatusReason {
    ReasonCode::InvalidFileFormat.with_detail(format!("Outcome is invalid: {error}"))
}
