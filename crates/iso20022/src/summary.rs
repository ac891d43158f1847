//! What a client reads from a pacs.002 or camt.029, and its comparison with the evidence in it.

use std::collections::HashSet;

use uuid::Uuid;
use zledger_api::{self as api, OutcomeStatus};
use zledger_types::{PaymentType, Transfer};

use crate::report::get_group_status;
use crate::resolution::get_resolution_status;
use crate::xml::{Element, parse_document};
use crate::{Body, MessageError, ReasonCode, StatusReason, parse_message};

/// The rejections that can follow from a message alone, and so have no record.
const UNRECORDED_CODES: [&str; 7] = ["AG03", "AM01", "AM02", "AM05", "AM11", "AM12", "FF01"];

/// The elements that differ between a pacs.002 and a camt.029.
struct ElementNames {
    group_status: &'static str,
    transaction_status: &'static str,
    reason: &'static str,
    transfer_id: &'static str,
}

const STATUS_REPORT_NAMES: ElementNames = ElementNames {
    group_status: "GrpSts",
    transaction_status: "TxSts",
    reason: "StsRsnInf",
    transfer_id: "ClrSysRef",
};
const RESOLUTION_NAMES: ElementNames = ElementNames {
    group_status: "GrpCxlSts",
    transaction_status: "TxCxlSts",
    reason: "CxlStsRsnInf",
    transfer_id: "OrgnlClrSysRef",
};

/// What a client reads from a report.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReportSummary {
    /// Whether it is a camt.029, whose outcomes are those of cancellations.
    pub is_resolution: bool,
    /// Whether it answers a pacs.004.
    pub answers_returns: bool,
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
    /// `TxSts` or `GrpSts`; in a camt.029, `TxCxlSts` or `GrpCxlSts`. It is empty for a mix of
    /// pending and rejected payments.
    pub status: String,
    /// The reason code.
    pub reason: Option<String>,
    /// The explanation of the status.
    pub detail: Option<String>,
    /// The ledger's transfer id.
    pub transfer_id: Option<Uuid>,
    /// For `ACSC`, the time at which the answering region settled the payment.
    pub settlement_time: Option<jiff::Timestamp>,
    /// The recorded outcome from which `status` follows.
    pub outcome: Option<api::Outcome<Uuid>>,
}

/// A report that its own evidence, or the message that it answers, contradicts.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the report is not proven for {original_id:?}: {cause}")]
pub struct ReportMismatch {
    original_id: String,
    cause: String,
}

impl ReportSummary {
    /// Parses an encoded [`StatusReport`](crate::StatusReport) or [`Resolution`](crate::Resolution).
    pub fn parse(bytes: &[u8]) -> Result<Self, MessageError> {
        Self::read_document(&parse_document(bytes)?)
    }

    pub(crate) fn read_document(document: &Element) -> Result<Self, MessageError> {
        let resolution = document.find_element("RsltnOfInvstgtn")?;
        let (report, details, names) = match resolution {
            Some(report) => (report, report.require_element("CxlDtls")?, &RESOLUTION_NAMES),
            None => {
                let report = document.require_element("FIToFIPmtStsRpt")?;
                (report, report, &STATUS_REPORT_NAMES)
            }
        };
        let evidence = report.find_element("SplmtryData/Envlp/Receipts")?;
        let list_evidence =
            |name| evidence.into_iter().flat_map(move |element| element.list_children(name));
        let (mut transactions, mut outcomes) = (Vec::new(), list_evidence("Outcome"));
        for element in details.list_children("TxInfAndSts") {
            let mut summary = read_summary(element, names.transaction_status, names)?;
            let outcome = match summary.status.as_str() {
                "ACCR" => outcomes.next(),
                _ => element.find_element("SplmtryData/Envlp/Outcome")?,
            };
            let outcome = outcome.zip(summary.transfer_id);
            summary.outcome = outcome.map(|(element, id)| read_outcome(element, id)).transpose()?;
            transactions.push(summary);
        }
        let group = details.require_element("OrgnlGrpInfAndSts")?;
        Ok(Self {
            is_resolution: resolution.is_some(),
            answers_returns: group.find_text("OrgnlMsgNmId")?.is_some_and(is_return_name),
            group: read_summary(group, names.group_status, names)?,
            transactions,
            receipts: list_evidence("Receipt").map(|element| element.get_text().into()).collect(),
        })
    }

    /// Checks that each status follows from its outcome, and returns the outcomes as the reply to a
    /// batch of transfers, whose receipts the caller verifies.
    pub fn to_batch_reply(&self) -> Result<api::BatchReply<Uuid>, ReportMismatch> {
        self.check_statuses()?;
        let outcomes = self.transactions.iter().filter_map(|summary| summary.outcome.clone());
        let results = outcomes.map(api::BatchResult::Recorded).collect();
        Ok(api::BatchReply { results, receipts: self.receipts.clone() })
    }

    /// Checks that the report answers `message`, and that each outcome is that of the payment which
    /// `message` has at its index. `find_transfer` returns the transfer whose receipt proves an
    /// outcome; for a camt.029, that must be the receipt of its cancellation.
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
            Ok(Body::Returns(returns)) => returns.len(),
            Ok(Body::StatusQueries(queries)) => queries.len(),
            Ok(Body::Cancellations(cancellations)) => cancellations.len(),
            Err(_) => 0,
        };
        if (&message.header.id, message.case.is_some(), transaction_count)
            != (&self.group.original_id, self.is_resolution, self.transactions.len())
            || is_return_name(&message.header.name) != self.answers_returns
        {
            return Err(other_message());
        }
        let mut paid_ids = HashSet::new();
        for (index, transaction) in self.transactions.iter().enumerate() {
            let Some(outcome) = &transaction.outcome else { continue };
            let is_own = find_transfer(outcome).is_some_and(|transfer| match &message.body {
                Ok(Body::Payments(payments)) => {
                    payments[index]
                        .instruction
                        .as_ref()
                        .is_ok_and(|instruction| instruction.is_recorded_as(transfer))
                        && paid_ids.insert(transfer.id)
                }
                Ok(Body::Returns(returns)) => {
                    returns[index].is_recorded_as(transfer) && paid_ids.insert(transfer.id)
                }
                Ok(Body::StatusQueries(queries)) => queries[index].can_name(transfer.id),
                Ok(Body::Cancellations(cancellations)) => {
                    cancellations[index].query.can_name(transfer.id)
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
        let is_consistent = match self.is_resolution {
            true => get_resolution_status(statuses) == status,
            false => {
                get_group_status(statuses).map_or(matches!(status, "" | "PART"), |it| it == status)
            }
        };
        if !is_consistent {
            return Err(self.group.create_mismatch_error("GrpSts is not that of the transactions"));
        }
        self.transactions.iter().try_for_each(|summary| summary.check_status(self))
    }
}

impl TransactionSummary {
    fn check_status(&self, report: &ReportSummary) -> Result<(), ReportMismatch> {
        let is_resolution = report.is_resolution;
        let expected = match (&self.outcome, self.reason.as_deref()) {
            (Some(outcome), _) if is_resolution && outcome.status == OutcomeStatus::Refunded => {
                "ACCR"
            }
            (None, _) if is_resolution => "RJCR",
            (Some(_), _) if is_resolution => {
                return Err(self.create_mismatch_error("it has no refund"));
            }
            (Some(outcome), _) => match outcome.status {
                OutcomeStatus::Settled => "ACSC",
                OutcomeStatus::Held => "PDNG",
                _ => "RJCT",
            },
            // The original was refused, or has all the returns that it can have.
            (None, Some("AM09")) if report.answers_returns => "RJCT",
            (None, Some("AG09" | "DUPL" | "NARR")) => "PDNG",
            (None, Some(code)) if UNRECORDED_CODES.contains(&code) => "RJCT",
            (None, _) => {
                return Err(self.create_mismatch_error("it has no receipt"));
            }
        };
        let is_equal = self.status == expected;
        is_equal
            .then_some(())
            .ok_or_else(|| self.create_mismatch_error("the status contradicts its outcome"))
    }

    pub(crate) fn create_mismatch_error(&self, cause: &str) -> ReportMismatch {
        ReportMismatch { original_id: self.original_id.clone(), cause: cause.to_owned() }
    }
}

fn is_return_name(message_name: &str) -> bool {
    message_name.starts_with(PaymentType::Return.as_str())
}

fn read_summary(
    element: &Element,
    status_name: &str,
    names: &ElementNames,
) -> Result<TransactionSummary, StatusReason> {
    let id_names = ["OrgnlEndToEndId", "OrgnlTxId", "OrgnlUETR", "OrgnlMsgId"];
    let mut ids = id_names.into_iter().flat_map(|name| element.list_children(name));
    let read_detail = |reason: &Element| {
        reason.list_children("AddtlInf").map(Element::get_text).collect::<Vec<_>>().join(" ")
    };
    let (reason, explanation) = match Vec::from_iter(element.list_children(names.reason))[..] {
        [first, second] if first.find_text("Rsn/Cd")? == Some("DUPL") => {
            (Some("DUPL"), Some(second))
        }
        _ => (
            element.find_text(&format!("{}/Rsn/Cd", names.reason))?,
            element.find_element(names.reason)?,
        ),
    };
    let transfer_id = element.find_text(names.transfer_id)?.and_then(|id| id.parse().ok());
    Ok(TransactionSummary {
        original_id: ids.next().map_or("", Element::get_text).to_owned(),
        status: element.find_text(status_name)?.unwrap_or_default().to_owned(),
        reason: reason.map(str::to_owned),
        detail: explanation.map(read_detail),
        transfer_id,
        settlement_time: element
            .find_text("FctvIntrBkSttlmDt/DtTm")?
            .and_then(|text| text.parse().ok()),
        outcome: None,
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
