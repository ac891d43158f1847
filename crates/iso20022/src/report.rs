//! The payment status report, pacs.002.001.10.

use std::collections::{BTreeSet, HashMap};

use jiff::Timestamp;
use uuid::Uuid;
use zledger_types::service::{Status, TransferRecord};
use zledger_types::{Genesis, Position, ProtocolVersion, RegionId, Transfer, TransferId};

use crate::statement::write_account_id;
use crate::xml::XmlWriter;
use crate::{MessageHeader, PaymentIds, PaymentStatus, ReasonCode, StatusReason};

const MAX_INFORMATION_LENGTH: usize = 105;
/// Starts the explanation of a received payment. The number of the sending bank follows.
pub(crate) const INCOMING_NOTE_PREFIX: &str = "an incoming payment from bank ";

/// The answer to one message.
#[derive(Debug)]
pub struct StatusReport {
    /// The message.
    pub original: MessageHeader,
    /// One item per transaction, in order, or the reason why the whole message is rejected.
    pub transactions: Result<Vec<TransactionReport>, StatusReason>,
    /// The settlement time of each settled record, by its position. It must be empty before protocol
    /// version 4, because release 0.3 refuses a saved report that has one.
    pub settlement_times: HashMap<Position, Timestamp>,
    /// The receipts that cover the record of each transaction, in base64.
    pub receipts: Vec<String>,
}

/// What a report says about itself and the region that sends it.
#[derive(Clone, Copy)]
pub struct ReportContext<'a> {
    /// The report's `MsgId`.
    pub id: Uuid,
    /// The report's `CreDtTm`.
    pub time: Timestamp,
    /// The trust root, which names the regions.
    pub genesis: &'a Genesis,
    /// The region that has the records.
    pub region: RegionId,
    /// Its active protocol version.
    pub version: ProtocolVersion,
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
    /// The record from which `status` follows, if there is one.
    pub record: Option<TransferRecord>,
    /// Whether the bank that asks has received the payment, and not sent it.
    pub is_received: bool,
}

impl StatusReport {
    /// Returns the report as a bare `Document`.
    pub fn encode(&self, context: ReportContext<'_>) -> Vec<u8> {
        let mut buffer = Vec::new();
        let mut writer = XmlWriter(&mut buffer);
        writer.open_document("pacs.002.001.10");
        writer.write_element("FIToFIPmtStsRpt", |writer| {
            writer.write_element("GrpHdr", |writer| {
                writer.write_text("MsgId", &context.id.simple().to_string());
                writer.write_text("CreDtTm", &format!("{:.3}", context.time));
            });
            writer.end_line();
            writer.write_element("OrgnlGrpInfAndSts", |writer| {
                write_original(writer, &self.original);
                let codes = self.transactions.iter().flatten().map(|it| it.status.get_code());
                // Clients of release 0.3, which may be in use before version 4, require `PART`.
                let default = (context.version < ProtocolVersion::V4).then_some("PART");
                writer.write_optional_text("GrpSts", get_group_status(codes).or(default));
                write_reason(writer, self.transactions.as_ref().err());
            });
            writer.end_line();
            for transaction in self.transactions.iter().flatten() {
                writer.write_element("TxInfAndSts", |writer| {
                    write_transaction(writer, transaction, &self.settlement_times, context)
                });
                writer.end_line();
            }
            if !self.receipts.is_empty() {
                writer.write_supplement("Receipts", |writer| {
                    self.receipts.iter().for_each(|receipt| writer.write_text("Receipt", receipt));
                });
            }
        });
        writer.close("Document");
        writer.end_line();
        buffer
    }
}

/// Returns the common status, or `PART` if only some payments are settled. A message without
/// transactions is rejected as a whole.
pub(crate) fn get_group_status<'a>(codes: impl Iterator<Item = &'a str>) -> Option<&'a str> {
    let mut codes = BTreeSet::from_iter(codes);
    match codes.len() {
        0 => Some("RJCT"),
        1 => codes.pop_first(),
        _ => codes.contains("ACSC").then_some("PART"),
    }
}

pub(crate) fn write_original(writer: &mut XmlWriter<'_>, original: &MessageHeader) {
    writer.write_text("OrgnlMsgId", &original.id);
    writer.write_text("OrgnlMsgNmId", &original.name);
}

fn write_transaction(
    writer: &mut XmlWriter<'_>,
    transaction: &TransactionReport,
    settlement_times: &HashMap<Position, Timestamp>,
    context: ReportContext<'_>,
) {
    let TransactionReport { ids, original, transfer_id, status, record, is_received } = transaction;
    if let Some(original) = original {
        writer.write_element("OrgnlGrpInf", |writer| write_original(writer, original));
    }
    writer.write_optional_text("OrgnlInstrId", ids.instruction_id.as_deref());
    writer.write_optional_text("OrgnlEndToEndId", ids.end_to_end_id.as_deref());
    writer.write_optional_text("OrgnlTxId", ids.transaction_id.as_deref());
    writer.write_optional_text("OrgnlUETR", ids.uetr.map(String::from).as_deref());
    writer.write_text("TxSts", status.get_code());
    let received = record.as_ref().map(|record| &record.transfer).filter(|_| *is_received);
    let note = received.map(|it| format!("{INCOMING_NOTE_PREFIX}{}", it.debit_account.bank()));
    match (status.get_reason(), note) {
        (None, Some(note)) => writer.write_text("StsRsnInf/AddtlInf", &note),
        (Some(StatusReason { code, detail }), Some(note)) => {
            write_reason(writer, Some(&code.with_detail(format!("{note}; {detail}"))));
        }
        (reason, None) => write_reason(writer, reason),
    }
    if let Some(time) = record.as_ref().and_then(|record| settlement_times.get(&record.position)) {
        writer.write_text("FctvIntrBkSttlmDt/DtTm", &format!("{time:.3}"));
    }
    let transfer_id = transfer_id.map(|id| Uuid::from(id).simple().to_string());
    writer.write_optional_text("ClrSysRef", transfer_id.as_deref());
    if let Some(transfer) = received {
        writer.write_element("OrgnlTxRef", |writer| {
            write_transfer(writer, transfer, context.genesis)
        });
    }
    if let Some(record) = record {
        writer.write_supplement("Outcome", |writer| {
            write_outcome(writer, record.status, record.position, context)
        });
    }
}

/// Senders choose their ids independently, so a receiver needs this to know which payment it is.
fn write_transfer(writer: &mut XmlWriter<'_>, transfer: &Transfer, genesis: &Genesis) {
    let amount = transfer.currency.format_amount(transfer.amount);
    writer.write_amount("IntrBkSttlmAmt", &amount, transfer.currency.code());
    for (name, id) in [("DbtrAcct", transfer.debit_account), ("CdtrAcct", transfer.credit_account)]
    {
        writer
            .write_element(name, |writer| write_account_id(writer, &genesis.format_account_id(id)));
    }
}

/// Writes the fields of a JSON outcome, which a receipt proves.
pub(crate) fn write_outcome(
    writer: &mut XmlWriter<'_>,
    status: Status,
    position: Position,
    context: ReportContext<'_>,
) {
    let (status, reason) = match status {
        Status::Settled => ("settled", None),
        Status::Held => ("held", None),
        Status::Refunded(reason) => ("refunded", Some(reason.as_str())),
        Status::Rejected(reason) => ("rejected", Some(reason.as_str())),
    };
    writer.write_text("Status", status);
    writer.write_optional_text("Reason", reason);
    writer.write_text("Region", context.genesis.get_region_name(context.region));
    writer.write_text("Height", &position.height.to_string());
    writer.write_text("Index", &position.index.to_string());
}

fn write_reason(writer: &mut XmlWriter<'_>, reason: Option<&StatusReason>) {
    let Some(StatusReason { code, detail }) = reason else { return };
    // The command of release 0.1 takes any `PDNG` for a hold, but fails on a second `StsRsnInf`.
    if *code == ReasonCode::DuplicatePayment {
        writer.write_text("StsRsnInf/Rsn/Cd", code.as_str());
        return write_reason(writer, Some(&ReasonCode::Narrative.with_detail(detail)));
    }
    writer.write_element("StsRsnInf", |writer| write_information(writer, code.as_str(), detail));
}

/// Writes a reason code, and its explanation in lines that the schemas allow.
pub(crate) fn write_information(writer: &mut XmlWriter<'_>, code: &str, detail: &str) {
    writer.write_text("Rsn/Cd", code);
    write_information_lines(writer, detail);
}

/// Writes `text` as consecutive `AddtlInf`, whose concatenation is `text`.
pub(crate) fn write_information_lines(writer: &mut XmlWriter<'_>, text: &str) {
    let mut rest = text;
    while !rest.is_empty() {
        let limit = rest.char_indices().nth(MAX_INFORMATION_LENGTH).map(|(offset, _)| offset);
        let end = limit.map(|limit| rest[..limit].rfind(' ').map_or(limit, |space| space + 1));
        let (line, remainder) = rest.split_at(end.unwrap_or(rest.len()));
        writer.write_text("AddtlInf", line);
        rest = remainder;
    }
}
