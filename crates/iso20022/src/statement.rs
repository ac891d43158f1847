//! The account statement, camt.053.001.08, written one entry at a time.
//!
//! A hold is booked as a debit and its refund as a separate credit, so no entry is pending.
//! `TxsSummry` would precede the entries, whose totals are known only after them, so the totals are
//! in `AddtlStmtInf`.

use jiff::{SignedDuration, Timestamp};
use uuid::Uuid;
use zledger_api::{
    Direction, EntryKind, Reason, StatementEncoder, StatementEntry, StatementLine,
    StatementSummary, StatementTotals,
};
use zledger_types::PaymentDetails;

use crate::identification::{hash_ids, is_uetr};
use crate::xml::XmlWriter;
use crate::{CONTENT_TYPE, ReasonCode};

const MAX_ACCOUNT_ID_LENGTH: usize = 34;
const DAY_NANOSECONDS: i128 = SignedDuration::from_hours(24).as_nanos();

/// Encodes one statement in constant memory.
pub struct Camt053Encoder {
    request_time: Timestamp,
    /// The lines after the summary need these parts of it.
    currency: String,
    is_closed: bool,
}

impl Camt053Encoder {
    /// `request_time` dates a statement whose period has not ended. A closed statement is dated by
    /// the end of its period, so that it is identical whenever it is pulled.
    pub fn new(request_time: Timestamp) -> Self {
        Self { request_time, currency: String::new(), is_closed: false }
    }

    fn write_summary(&mut self, writer: &mut XmlWriter<'_>, summary: &StatementSummary) {
        (self.currency, self.is_closed) = (summary.currency.to_string(), summary.is_closed);
        let start = summary.from.unwrap_or(Timestamp::UNIX_EPOCH);
        // An importer books a closing balance as final, and reads no free text that says otherwise.
        let (closing_code, end) = match summary.to.filter(|_| summary.is_closed) {
            Some(end) => ("CLBD", end.to_string()),
            None => {
                let end =
                    self.request_time.clamp(start, summary.to.unwrap_or(Timestamp::MAX).max(start));
                ("ITBD", format!("{end:.3}"))
            }
        };
        let creation_time = match summary.is_closed || start <= self.request_time {
            true => end.clone(),
            false => format!("{:.3}", self.request_time),
        };
        // The period excludes its end, so one that ends at midnight closes on the day before.
        let is_midnight = |it: &Timestamp| it.as_nanosecond() % DAY_NANOSECONDS == 0 && *it > start;
        let midnight = summary.to.filter(|_| summary.is_closed).filter(is_midnight);
        let last_time = midnight.map(|it| (it - SignedDuration::from_millis(1)).to_string());
        let start = start.to_string();
        let direction = summary.direction.map_or("", get_indicator);
        // An importer that drops repeated ids must still book the closed statement, and its revisions.
        let kind = if summary.is_closed { "camt.053" } else { "camt.053 interim" };
        let kind = summary.revision.map_or(kind.to_owned(), |it| format!("{kind} revision {it}"));
        let id = hash_ids(&[&kind, &summary.account, &start, &end, direction]);
        let id = Uuid::from(id).simple().to_string();
        writer.open_document("camt.053.001.08");
        writer.open("BkToCstmrStmt");
        writer.write_element("GrpHdr", |writer| {
            writer.write_text("MsgId", &id);
            writer.write_text("CreDtTm", &creation_time);
        });
        writer.open("Stmt");
        writer.write_text("Id", &id);
        writer.write_element("FrToDt", |writer| {
            writer.write_text("FrDtTm", &start);
            writer.write_text("ToDtTm", &end);
        });
        writer.write_element("Acct", |writer| {
            write_account_id(writer, &summary.account);
            writer.write_text("Ccy", &self.currency);
        });
        let opening = ("OPBD", &summary.opening_balance, &start);
        let closing = (closing_code, &summary.closing_balance, last_time.as_ref().unwrap_or(&end));
        for (code, amount, time) in [opening, closing] {
            writer.end_line();
            writer.write_element("Bal", |writer| {
                writer.write_text("Tp/CdOrPrtry/Cd", code);
                writer.write_amount("Amt", amount, &self.currency);
                writer.write_text("CdtDbtInd", "CRDT");
                writer.write_text("Dt/DtTm", time);
            });
        }
    }

    fn write_entry(&self, writer: &mut XmlWriter<'_>, entry: &StatementEntry) {
        let (time, position) = (entry.time.to_string(), &entry.position);
        writer.write_text("NtryRef", &entry.number.to_string());
        writer.write_amount("Amt", &entry.amount, &self.currency);
        writer.write_text("CdtDbtInd", get_indicator(entry.direction));
        writer.write_optional_text("RvslInd", (entry.kind == EntryKind::Refund).then_some("true"));
        writer.write_text("Sts/Cd", "BOOK");
        writer.write_text("BookgDt/DtTm", &time);
        writer.write_text("ValDt/DtTm", &time);
        writer.write_text("AcctSvcrRef", &format!("{}-{}", position.height, position.index));
        writer.write_text("BkTxCd/Prtry/Cd", get_transaction_code(entry.kind));
        writer.write_element("NtryDtls/TxDtls", |writer| write_details(writer, entry));
    }

    fn write_totals(&self, writer: &mut XmlWriter<'_>, totals: &StatementTotals) {
        let tallies = [
            ("credits", &totals.credits),
            ("debits", &totals.debits),
            ("open holds", &totals.open_holds),
        ];
        let tallies = tallies
            .map(|(name, it)| format!("{name}: {} for {} {}", it.count, it.amount, self.currency));
        let period = if self.is_closed { "closed" } else { "not closed" };
        writer
            .write_text("AddtlStmtInf", &format!("{}; the period is {period}", tallies.join("; ")));
        writer.close("Document/BkToCstmrStmt/Stmt");
    }
}

impl StatementEncoder for Camt053Encoder {
    fn get_content_type(&self) -> &'static str {
        CONTENT_TYPE
    }

    fn encode_line(&mut self, line: &StatementLine, output: &mut Vec<u8>) {
        let writer = &mut XmlWriter(output);
        match line {
            StatementLine::Summary(summary) => self.write_summary(writer, summary),
            StatementLine::Entry(entry) => {
                writer.write_element("Ntry", |writer| self.write_entry(writer, entry));
            }
            StatementLine::OpenHold(_) => return,
            StatementLine::Totals(totals) => self.write_totals(writer, totals),
        }
        writer.end_line();
    }
}

fn write_details(writer: &mut XmlWriter<'_>, entry: &StatementEntry) {
    let text = entry.reference.as_deref().filter(|text| !text.is_empty());
    let payment = entry.iso20022.as_ref();
    writer.write_element("Refs", |writer| {
        writer.write_optional_text("InstrId", payment.and_then(|it| it.instruction_id.as_deref()));
        // Release 0.1 wrote all that a summary has of the id, and a closed statement never changes.
        let end_to_end_id = payment.and_then(|it| it.end_to_end_id.clone()).or_else(|| {
            let summary =
                PaymentDetails::parse_summary(entry.id.into(), payment.and(text)?)?.summary?;
            Some(summary.end_to_end_prefix).filter(|id| !id.is_empty())
        });
        writer.write_optional_text("EndToEndId", end_to_end_id.as_deref());
        let uetr = payment.map_or(entry.counterparty.as_ref().and(Some(entry.id)), |it| it.uetr);
        writer.write_optional_text("UETR", uetr.filter(is_uetr).map(String::from).as_deref());
        writer.write_optional_text("TxId", payment.and_then(|it| it.transaction_id.as_deref()));
        writer.write_text("ClrSysRef", entry.id.simple().encode_lower(&mut Uuid::encode_buffer()));
    });
    if let Some(account) = &entry.counterparty {
        let path = match entry.kind {
            EntryKind::Credit => "RltdPties/DbtrAcct",
            _ => "RltdPties/CdtrAcct",
        };
        writer.write_element(path, |writer| write_account_id(writer, account));
    }
    writer.write_optional_text("RmtInf/Ustrd", text);
    if let Some(time) = entry.original_time {
        writer.write_text("RltdDts/AccptncDtTm", &time.to_string());
    }
    if let Some(reason) = entry.reason {
        writer.write_element("RtrInf", |writer| {
            writer.write_text("Rsn/Cd", get_return_code(reason).as_str());
            writer.write_text("AddtlInf", &reason.to_string());
        });
    }
}

/// Moves the region into `Issr` if a long region name makes the id too long for `Id`.
pub(crate) fn write_account_id(writer: &mut XmlWriter<'_>, account: &str) {
    let parts = account.split_once(':').filter(|_| account.len() > MAX_ACCOUNT_ID_LENGTH);
    writer.write_element("Id/Othr", |writer| {
        writer.write_text("Id", parts.map_or(account, |(_, rest)| rest));
        writer.write_optional_text("Issr", parts.map(|(region, _)| region));
    });
}

fn get_indicator(direction: Direction) -> &'static str {
    match direction {
        Direction::Credit => "CRDT",
        Direction::Debit => "DBIT",
    }
}

fn get_transaction_code(kind: EntryKind) -> &'static str {
    match kind {
        EntryKind::Debit => "debit",
        EntryKind::Credit => "credit",
        EntryKind::Hold => "hold",
        EntryKind::Refund => "refund",
        EntryKind::Issuance => "issuance",
        EntryKind::Redemption => "redemption",
        _ => "other",
    }
}

/// The code set for returns has no code for a timeout.
fn get_return_code(reason: Reason) -> ReasonCode {
    match reason {
        Reason::AccountNotFound => ReasonCode::InvalidCreditorAccountNumber,
        Reason::AccountClosed => ReasonCode::ClosedAccountNumber,
        Reason::AccountFrozen => ReasonCode::BlockedAccount,
        Reason::CurrencyMismatch => ReasonCode::NotAllowedCurrency,
        _ => ReasonCode::Narrative,
    }
}
