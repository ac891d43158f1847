//! The payment status report, pacs.002.001.10.

use jiff::Timestamp;
use uuid::Uuid;
use zledger_types::TransferId;

use crate::xml::{Element, XmlWriter, parse_document};
use crate::{MessageError, MessageHeader, PaymentIds, PaymentStatus, StatusReason};

const MAX_INFORMATION_LENGTH: usize = 105;

/// The answer to one message.
#[derive(Debug)]
pub struct StatusReport {
    /// The message.
    pub original: MessageHeader,
    /// One item per transaction, in order, or the reason why the whole message is rejected.
    pub transactions: Result<Vec<TransactionReport>, StatusReason>,
}

/// One `TxInfAndSts`.
#[derive(Debug)]
pub struct TransactionReport {
    /// The ids that the sender gave.
    pub ids: PaymentIds,
    /// The payment's message, if a status query named it.
    pub original: Option<MessageHeader>,
    /// The id under which the ledger has recorded a transfer.
    pub transfer_id: Option<TransferId>,
    /// The payment's status.
    pub status: PaymentStatus,
}

impl StatusReport {
    /// Returns the report as a bare `Document`.
    pub fn encode(&self, report_id: Uuid, time: Timestamp) -> Vec<u8> {
        let mut buffer = Vec::new();
        let mut writer = XmlWriter(&mut buffer);
        writer.open_document("pacs.002.001.10");
        writer.write_element("FIToFIPmtStsRpt", |writer| {
            writer.write_element("GrpHdr", |writer| {
                writer.write_text("MsgId", &report_id.simple().to_string());
                writer.write_text("CreDtTm", &format!("{time:.3}"));
            });
            writer.end_line();
            writer.write_element("OrgnlGrpInfAndSts", |writer| {
                write_original(writer, &self.original);
                writer.write_text("GrpSts", self.get_group_status());
                write_reason(writer, self.transactions.as_ref().err());
            });
            writer.end_line();
            for transaction in self.transactions.iter().flatten() {
                writer
                    .write_element("TxInfAndSts", |writer| write_transaction(writer, transaction));
                writer.end_line();
            }
        });
        writer.close("Document");
        writer.end_line();
        buffer
    }

    fn get_group_status(&self) -> &'static str {
        let codes = self.transactions.iter().flatten().map(|it| it.status.get_code());
        codes.reduce(|common, code| if code == common { common } else { "PART" }).unwrap_or("RJCT")
    }
}

fn write_original(writer: &mut XmlWriter<'_>, original: &MessageHeader) {
    writer.write_text("OrgnlMsgId", &original.id);
    writer.write_text("OrgnlMsgNmId", &original.name);
}

fn write_transaction(writer: &mut XmlWriter<'_>, transaction: &TransactionReport) {
    let TransactionReport { ids, original, transfer_id, status } = transaction;
    if let Some(original) = original {
        writer.write_element("OrgnlGrpInf", |writer| write_original(writer, original));
    }
    writer.write_optional_text("OrgnlInstrId", ids.instruction_id.as_deref());
    writer.write_optional_text("OrgnlEndToEndId", ids.end_to_end_id.as_deref());
    writer.write_optional_text("OrgnlTxId", ids.transaction_id.as_deref());
    writer.write_optional_text("OrgnlUETR", ids.uetr.map(String::from).as_deref());
    writer.write_text("TxSts", status.get_code());
    write_reason(writer, status.get_reason());
    let transfer_id = transfer_id.map(|id| Uuid::from(id).simple().to_string());
    writer.write_optional_text("ClrSysRef", transfer_id.as_deref());
}

fn write_reason(writer: &mut XmlWriter<'_>, reason: Option<&StatusReason>) {
    let Some(StatusReason { code, detail }) = reason else { return };
    writer.write_element("StsRsnInf", |writer| {
        writer.write_text("Rsn/Cd", code.as_str());
        let mut rest = detail.as_str();
        while !rest.is_empty() {
            let limit = rest.char_indices().nth(MAX_INFORMATION_LENGTH).map(|(offset, _)| offset);
            let end = limit.map(|limit| rest[..limit].rfind(' ').map_or(limit, |space| space + 1));
            let (line, remainder) = rest.split_at(end.unwrap_or(rest.len()));
            writer.write_text("AddtlInf", line);
            rest = remainder;
        }
    });
}

/// What a client reads from a report.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReportSummary {
    /// The message as a whole.
    pub group: TransactionSummary,
    /// Its transactions, in order.
    pub transactions: Vec<TransactionSummary>,
}

/// The status of a transaction or of a whole message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TransactionSummary {
    /// `OrgnlEndToEndId`, `OrgnlTxId`, `OrgnlUETR` or `OrgnlMsgId`, whichever comes first.
    pub original_id: String,
    /// `TxSts` or `GrpSts`.
    pub status: String,
    /// The reason code.
    pub reason: Option<String>,
    /// The explanation of the reason.
    pub detail: Option<String>,
    /// The ledger's transfer id.
    pub transfer_id: Option<Uuid>,
}

impl ReportSummary {
    /// Parses the result of [`StatusReport::encode`].
    pub fn parse(bytes: &[u8]) -> Result<Self, MessageError> {
        let document = parse_document(bytes)?;
        let report = document.require_element("FIToFIPmtStsRpt")?;
        let transactions = report.list_children("TxInfAndSts").map(|it| read_summary(it, "TxSts"));
        Ok(Self {
            group: read_summary(report.require_element("OrgnlGrpInfAndSts")?, "GrpSts")?,
            transactions: transactions.collect::<Result<_, _>>()?,
        })
    }
}

fn read_summary(element: &Element, status_name: &str) -> Result<TransactionSummary, StatusReason> {
    let id_names = ["OrgnlEndToEndId", "OrgnlTxId", "OrgnlUETR", "OrgnlMsgId"];
    let mut ids = id_names.into_iter().flat_map(|name| element.list_children(name));
    let read_detail = |reason: &Element| {
        reason.list_children("AddtlInf").map(Element::get_text).collect::<Vec<_>>().join(" ")
    };
    Ok(TransactionSummary {
        original_id: ids.next().map_or("", Element::get_text).to_owned(),
        status: element.require_element(status_name)?.get_text().to_owned(),
        reason: element.find_text("StsRsnInf/Rsn/Cd")?.map(str::to_owned),
        detail: element.find_element("StsRsnInf")?.map(read_detail),
        transfer_id: element.find_text("ClrSysRef")?.and_then(|id| id.parse().ok()),
    })
}
