//! The answer to a cancellation request, camt.029.001.09.

use uuid::Uuid;
use zledger_types::service::Status;
use zledger_types::{BankId, Position, TransferId};

use crate::report::{write_information, write_original, write_outcome};
use crate::xml::XmlWriter;
use crate::{Case, MessageHeader, PaymentIds, ReportContext, StatusReason};

/// The answer to one camt.056.
#[derive(Debug)]
pub struct Resolution {
    /// The message.
    pub original: MessageHeader,
    /// Its case.
    pub case: Case,
    /// Its sender.
    pub bank: BankId,
    /// One item per transaction, in order, or the reason why the whole message is rejected.
    pub transactions: Result<Vec<CancellationReport>, StatusReason>,
    /// The receipts that cover the refund of each accepted transaction, in base64.
    pub receipts: Vec<String>,
}

/// One `TxInfAndSts`.
#[derive(Debug)]
pub struct CancellationReport {
    pub(crate) id: Option<String>,
    pub(crate) case_id: Option<String>,
    pub(crate) ids: PaymentIds,
    pub(crate) original: Option<MessageHeader>,
    /// The transfer that the request names, if the sender has exactly one such.
    pub transfer_id: Option<TransferId>,
    /// What became of the request.
    pub status: CancellationStatus,
}

/// What became of the request to cancel one payment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CancellationStatus {
    /// The event at the position has refunded the hold, with this status.
    Accepted(Status, Position),
    /// The payment may have been sent, or has ended otherwise. This is its status.
    TooLate(Status),
    /// The payment is held, and a block that the region has lost may have sent it.
    HeadUnconfirmed,
    /// The sender has no such payment from this region.
    NotFound,
    /// The request names no single payment, for this cause.
    Ambiguous(String),
}

impl CancellationStatus {
    fn get_code(&self) -> &'static str {
        if matches!(self, Self::Accepted(..)) { "ACCR" } else { "RJCR" }
    }

    /// Returns a code of `ExternalPaymentCancellationRejection1Code`, and its explanation.
    fn describe_rejection(&self) -> Option<(&'static str, String)> {
        Some(match self {
            Self::Accepted(..) => return None,
            Self::TooLate(Status::Held) => {
                ("PTNA", "too late: the payment may have been sent, so its destination decides it".into())
            }
            Self::HeadUnconfirmed => (
                "PTNA",
                "the region cannot know whether it has sent the payment, after a restore, a power \
                 loss or an upgrade; it cancels nothing until the destination has accepted its head"
                    .into(),
            ),
            Self::TooLate(Status::Settled) => ("NARR", "too late: the payment has settled".into()),
            Self::TooLate(Status::Refunded(reason) | Status::Rejected(reason)) => {
                ("ARDT", format!("the payment was not made, and the sender has the money: {}", reason.as_str()))
            }
            Self::NotFound => {
                ("NOOR", "the bank has no such payment from this region; one that is still on its way takes effect".into())
            }
            Self::Ambiguous(cause) => ("NARR", cause.clone()),
        })
    }
}

impl Resolution {
    /// Returns the resolution as a bare `Document`.
    pub fn encode(&self, context: ReportContext<'_>) -> Vec<u8> {
        let transactions = self.transactions.as_deref().unwrap_or_default();
        let status =
            get_resolution_status(transactions.iter().map(|report| report.status.get_code()));
        let mut buffer = Vec::new();
        let mut writer = XmlWriter(&mut buffer);
        writer.open_document("camt.029.001.09");
        writer.write_element("RsltnOfInvstgtn", |writer| {
            writer.write_element("Assgnmt", |writer| {
                writer.write_text("Id", &context.id.simple().to_string());
                let region_name = context.genesis.get_region_name(context.region);
                write_agent(writer, "Assgnr", &self.case.bics[1], region_name);
                self.write_sender(writer, "Assgne");
                writer.write_text("CreDtTm", &format!("{:.3}", context.time));
            });
            self.write_case(writer, &self.case.id);
            writer.write_text("Sts/Conf", get_confirmation_code(status));
            writer.end_line();
            writer.write_element("CxlDtls", |writer| {
                writer.write_element("OrgnlGrpInfAndSts", |writer| {
                    write_original(writer, &self.original);
                    writer.write_text("GrpCxlSts", status);
                    let reason = self.transactions.as_ref().err();
                    write_rejection(writer, reason.map(|reason| ("NARR", reason.detail.clone())));
                });
                writer.end_line();
                for transaction in transactions {
                    writer.write_element("TxInfAndSts", |writer| {
                        self.write_transaction(writer, transaction)
                    });
                    writer.end_line();
                }
            });
            self.write_evidence(writer, context);
        });
        writer.close("Document");
        writer.end_line();
        buffer
    }

    fn write_transaction(&self, writer: &mut XmlWriter<'_>, transaction: &CancellationReport) {
        let CancellationReport { id, case_id, ids, original, transfer_id, status } = transaction;
        writer.write_optional_text("CxlStsId", id.as_deref());
        self.write_case(writer, case_id);
        if let Some(original) = original {
            writer.write_element("OrgnlGrpInf", |writer| write_original(writer, original));
        }
        writer.write_optional_text("OrgnlInstrId", ids.instruction_id.as_deref());
        writer.write_optional_text("OrgnlEndToEndId", ids.end_to_end_id.as_deref());
        writer.write_optional_text("OrgnlTxId", ids.transaction_id.as_deref());
        let transfer_id = transfer_id.map(|id| Uuid::from(id).simple().to_string());
        writer.write_optional_text("OrgnlClrSysRef", transfer_id.as_deref());
        writer.write_optional_text("OrgnlUETR", ids.uetr.map(String::from).as_deref());
        writer.write_text("TxCxlSts", status.get_code());
        write_rejection(writer, status.describe_rejection());
    }

    /// A transaction has no `SplmtryData`, so the outcomes of the accepted ones follow in order.
    fn write_evidence(&self, writer: &mut XmlWriter<'_>, context: ReportContext<'_>) {
        if self.receipts.is_empty() {
            return;
        }
        writer.write_supplement("Receipts", |writer| {
            for transaction in self.transactions.iter().flatten() {
                if let CancellationStatus::Accepted(status, position) = transaction.status {
                    writer.write_element("Outcome", |writer| {
                        write_outcome(writer, status, position, context)
                    });
                }
            }
            self.receipts.iter().for_each(|receipt| writer.write_text("Receipt", receipt));
        });
    }

    fn write_case(&self, writer: &mut XmlWriter<'_>, id: &Option<String>) {
        let Some(id) = id else { return };
        writer.write_element("RslvdCase", |writer| {
            writer.write_text("Id", id);
            self.write_sender(writer, "Cretr");
        });
    }

    fn write_sender(&self, writer: &mut XmlWriter<'_>, role: &str) {
        write_agent(writer, role, &self.case.bics[0], &format!("bank-{}", self.bank));
    }
}

/// Returns the common status, or `PACR`. A message without transactions is rejected as a whole.
pub(crate) fn get_resolution_status<'a>(codes: impl Iterator<Item = &'a str>) -> &'a str {
    codes.reduce(|common, code| if code == common { common } else { "PACR" }).unwrap_or("RJCR")
}

/// Returns the code in `Sts/Conf` that goes with the `GrpCxlSts` `status`.
pub(crate) fn get_confirmation_code(status: &str) -> &'static str {
    match status {
        "ACCR" => "CNCL",
        "PACR" => "PECR",
        _ => "RJCR",
    }
}

fn write_agent(writer: &mut XmlWriter<'_>, role: &str, bic: &Option<String>, name: &str) {
    writer.write_element(role, |writer| match bic {
        Some(bic) => writer.write_text("Agt/FinInstnId/BICFI", bic),
        None => writer.write_text("Agt/FinInstnId/Othr/Id", name),
    });
}

fn write_rejection(writer: &mut XmlWriter<'_>, rejection: Option<(&str, String)>) {
    let Some((code, detail)) = rejection else { return };
    writer.write_element("CxlStsRsnInf", |writer| write_information(writer, code, &detail));
}
