//! The account statement, camt.053.001.08, written one entry at a time.
//!
//! A hold is booked as a debit and its refund as a separate credit, so no entry is pending.

use std::collections::HashMap;
use std::fmt::Display;
use std::sync::Arc;

use jiff::civil::{Date, date};
use jiff::tz::TimeZone;
use jiff::{SignedDuration, Timestamp};
use uuid::Uuid;
use zledger_api::{
    Direction, EntryKind, Reason, StatementEncoder, StatementEntry, StatementLine,
    StatementSummary, StatementTotals,
};
use zledger_types::{PaymentDetails, Position};

use crate::details::ParsedDetails;
use crate::identification::{hash_ids, is_bic, is_uetr};
use crate::report::write_information_lines;
use crate::xml::XmlWriter;
use crate::{CONTENT_TYPE, ReasonCode, get_day_bounds};

const MAX_ACCOUNT_ID_LENGTH: usize = 34;
const DAY_NANOSECONDS: i128 = SignedDuration::from_hours(24).as_nanos();

/// The most entries and open holds of a statement that has `TxsSummry`, which precedes the entries
/// and so costs one more pass over them before the first byte.
pub const MAX_SUMMARIZED_ITEM_COUNT: usize = 100_000;

/// Selects the form of a camt.053 that has business dates, totals before its entries, and BICs.
/// Without it, a statement has the elements that earlier releases wrote.
pub struct BusinessCalendar {
    /// Determines every date.
    pub time_zone: TimeZone,
    /// See [`select_bics`].
    pub bics: HashMap<u16, String>,
    /// Absent above [`MAX_SUMMARIZED_ITEM_COUNT`].
    pub totals: Option<StatementTotals>,
}

/// Encodes one statement in constant memory.
pub struct Camt053Encoder {
    request_time: Timestamp,
    calendar: Option<Arc<BusinessCalendar>>,
    /// The lines after the summary need these parts of it.
    account: String,
    currency: String,
    is_closed: bool,
    previous_position: Option<Position>,
}

/// Returns one BIC for each bank among the directory's `identifiers`, a head office's if it has one.
pub fn select_bics(identifiers: impl Iterator<Item = (u16, String)>) -> HashMap<u16, String> {
    let mut bics = Vec::from_iter(identifiers.filter(|(_, identifier)| is_bic(identifier)));
    bics.sort_by_cached_key(|(_, bic)| (!bic.ends_with("XXX"), bic.clone()));
    bics.into_iter().rev().collect()
}

impl BusinessCalendar {
    fn get_date(&self, time: Timestamp) -> Date {
        self.time_zone.to_datetime(time).date()
    }

    /// Returns the number of days since 1970, if the period is exactly one business day.
    fn get_day_number(&self, summary: &StatementSummary) -> Option<i32> {
        let (period, day) = ([summary.from?, summary.to?], self.get_date(summary.from?));
        let is_whole_day = get_day_bounds(day, &self.time_zone).ok()? == period;
        is_whole_day.then(|| (day - date(1970, 1, 1)).get_days())
    }

    fn find_bic(&self, account: &str) -> Option<&str> {
        self.bics.get(&account.split(':').nth(1)?.parse().ok()?).map(String::as_str)
    }
}

impl Camt053Encoder {
    /// Starts a statement, or one of its pages. `request_time` dates a statement whose period has
    /// not ended. A closed statement is dated by the end of its period, so that it is identical
    /// whenever it is pulled.
    pub fn new(request_time: Timestamp) -> Self {
        let (account, currency) = Default::default();
        Self {
            request_time,
            calendar: None,
            account,
            currency,
            is_closed: false,
            previous_position: None,
        }
    }

    /// Writes the statement in the business dates of `calendar`, if there is one.
    pub fn with_calendar(self, calendar: Option<Arc<BusinessCalendar>>) -> Self {
        Self { calendar, ..self }
    }

    /// Continues a statement whose earlier pages end with an entry at `previous_position`.
    pub fn with_previous_position(self, previous_position: Option<Position>) -> Self {
        Self { previous_position, ..self }
    }

    /// Formats `time` in the calendar's zone, or else in UTC. `has_milliseconds` keeps zero ones.
    fn format_time(&self, time: Timestamp, has_milliseconds: bool) -> String {
        let offset = self.calendar.as_ref().map(|calendar| calendar.time_zone.to_offset(time));
        let zoned_time = offset.map(|offset| time.display_with_offset(offset));
        let time: &dyn Display = zoned_time.as_ref().map_or(&time, |time| time);
        if has_milliseconds { format!("{time:.3}") } else { time.to_string() }
    }

    /// Writes the element `name` with the business date of `time`, or else with `time` itself.
    fn write_date(&self, writer: &mut XmlWriter<'_>, name: &str, time: Timestamp, text: &str) {
        writer.write_element(name, |writer| match &self.calendar {
            Some(calendar) => writer.write_text("Dt", &calendar.get_date(time).to_string()),
            None => writer.write_text("DtTm", text),
        });
    }

    fn write_summary(&mut self, writer: &mut XmlWriter<'_>, summary: &StatementSummary) {
        self.account = summary.account.to_string();
        (self.currency, self.is_closed) = (summary.currency.to_string(), summary.is_closed);
        let start = summary.from.unwrap_or(Timestamp::UNIX_EPOCH);
        // An importer books a closing balance as final, and reads no free text that says otherwise.
        let closed_end = summary.to.filter(|_| summary.is_closed);
        let (closing_code, end) = match closed_end {
            Some(end) => ("CLBD", end),
            None => {
                let latest_end = summary.to.unwrap_or(Timestamp::MAX).max(start);
                ("ITBD", self.request_time.clamp(start, latest_end))
            }
        };
        let is_interim = closed_end.is_none();
        let creation_time =
            if summary.is_closed || start <= self.request_time { end } else { self.request_time };
        let start_text = start.to_string();
        let end_text = if is_interim { format!("{end:.3}") } else { end.to_string() };
        // The period excludes its end, so one that ends at midnight closes on the day before.
        let last_time =
            end.saturating_sub(SignedDuration::from_millis(1)).unwrap_or(end).max(start);
        let is_midnight = !is_interim && end.as_nanosecond() % DAY_NANOSECONDS == 0;
        let last_text = if is_midnight { last_time.to_string() } else { end_text.clone() };
        let direction = summary.direction.map_or("", get_indicator);
        // An importer that drops repeated ids must still book the closed statement, and its revisions.
        let kind = if summary.is_closed { "camt.053" } else { "camt.053 interim" };
        let kind = summary.revision.map_or(kind.to_owned(), |it| format!("{kind} revision {it}"));
        let id = hash_ids(&[&kind, &summary.account, &start_text, &end_text, direction]);
        let id = Uuid::from(id).simple().to_string();
        writer.open_document("camt.053.001.08");
        writer.open("BkToCstmrStmt");
        writer.write_element("GrpHdr", |writer| {
            writer.write_text("MsgId", &id);
            writer.write_text("CreDtTm", &self.format_time(creation_time, is_interim));
        });
        writer.open("Stmt");
        writer.write_text("Id", &id);
        // An importer would take the day's complete statement for a duplicate of a partial one.
        let is_complete = summary.is_closed && summary.direction.is_none();
        let calendar = self.calendar.as_deref();
        if let Some(number) =
            calendar.filter(|_| is_complete).and_then(|calendar| calendar.get_day_number(summary))
        {
            writer.write_text("ElctrncSeqNb", &number.to_string());
            writer.write_text("LglSeqNb", &number.to_string());
        }
        writer.write_element("FrToDt", |writer| {
            writer.write_text("FrDtTm", &self.format_time(start, false));
            writer.write_text("ToDtTm", &self.format_time(end, is_interim));
        });
        writer.write_element("Acct", |writer| {
            write_account_id(writer, &summary.account);
            writer.write_text("Ccy", &self.currency);
        });
        let opening = ("OPBD", &summary.opening_balance, start, start_text);
        let closing = (closing_code, &summary.closing_balance, last_time, last_text);
        for (code, amount, time, text) in [opening, closing] {
            writer.end_line();
            writer.write_element("Bal", |writer| {
                writer.write_text("Tp/CdOrPrtry/Cd", code);
                writer.write_amount("Amt", amount, &self.currency);
                writer.write_text("CdtDbtInd", "CRDT");
                self.write_date(writer, "Dt", time, &text);
            });
        }
        if let Some(totals) = calendar.and_then(|calendar| calendar.totals.as_ref()) {
            writer.end_line();
            writer.write_element("TxsSummry", |writer| {
                write_tallies(writer, totals, summary.direction)
            });
        }
    }

    fn write_entry(&mut self, writer: &mut XmlWriter<'_>, entry: &StatementEntry) {
        let (time, calendar) = (entry.time.to_string(), self.calendar.as_deref());
        let position = Position { height: entry.position.height, index: entry.position.index };
        let mut reference = format!("{}-{}", position.height, position.index);
        // The items of a bulk issuance share their event, but each has another account or balance.
        // Without a calendar the first keeps its reference of release 0.3, which an importer may know.
        let is_later_item = self.previous_position.replace(position) == Some(position);
        if entry.kind == EntryKind::Issuance && (calendar.is_some() || is_later_item) {
            let digest = Uuid::from(hash_ids(&[&self.account, &entry.balance])).simple();
            reference = format!("{reference}-{}", &digest.to_string()[..12]);
        }
        writer.write_text("NtryRef", &entry.number.to_string());
        writer.write_amount("Amt", &entry.amount, &self.currency);
        writer.write_text("CdtDbtInd", get_indicator(entry.direction));
        writer.write_optional_text("RvslInd", (entry.kind == EntryKind::Refund).then_some("true"));
        writer.write_text("Sts/Cd", "BOOK");
        self.write_date(writer, "BookgDt", entry.time, &time);
        self.write_date(writer, "ValDt", entry.time, &time);
        writer.write_text("AcctSvcrRef", &reference);
        writer.write_text("BkTxCd/Prtry/Cd", get_transaction_code(entry.kind));
        writer.write_element("NtryDtls/TxDtls", |writer| write_details(writer, entry, calendar));
    }

    fn write_totals(&self, writer: &mut XmlWriter<'_>, totals: &StatementTotals) {
        let tallies = [
            ("credits", &totals.credits),
            ("debits", &totals.debits),
            ("open holds", &totals.open_holds),
        ];
        let tallies = tallies.map(|(name, tally)| {
            format!("{name}: {} for {} {}", tally.count, tally.amount, self.currency)
        });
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

/// Writes the counts and sums of the entries that a statement with the filter `direction` lists.
fn write_tallies(
    writer: &mut XmlWriter<'_>,
    totals: &StatementTotals,
    direction: Option<Direction>,
) {
    let tallies = [
        (Direction::Credit, "TtlCdtNtries", &totals.credits),
        (Direction::Debit, "TtlDbtNtries", &totals.debits),
    ];
    let tallies =
        tallies.into_iter().filter(|tally| direction.is_none_or(|listed| listed == tally.0));
    let count: u64 = tallies.clone().map(|(_, _, tally)| tally.count).sum();
    writer.write_text("TtlNtries/NbOfNtries", &count.to_string());
    for (_, name, tally) in tallies {
        writer.write_element(name, |writer| {
            writer.write_text("NbOfNtries", &tally.count.to_string());
            writer.write_text("Sum", &tally.amount);
        });
    }
}

fn write_details(
    writer: &mut XmlWriter<'_>,
    entry: &StatementEntry,
    calendar: Option<&BusinessCalendar>,
) {
    let mut buffer = Uuid::encode_buffer();
    let id = &*entry.id.simple().encode_lower(&mut buffer);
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
        let payment_id = entry.return_of.as_ref().map_or(entry.id, |link| link.original_id);
        let uetr = payment.map_or(entry.counterparty.as_ref().and(Some(payment_id)), |it| it.uetr);
        writer.write_optional_text("UETR", uetr.filter(is_uetr).map(String::from).as_deref());
        let transaction_id = payment.and_then(|payment| payment.transaction_id.as_deref());
        writer.write_optional_text("TxId", transaction_id.or(calendar.map(|_| id)));
        writer.write_text("ClrSysRef", id);
    });
    // The details of another transfer are its sender's text, which may only look like a message.
    let details = payment.and(entry.details.as_deref()).and_then(ParsedDetails::parse);
    if let Some(account) = &entry.counterparty {
        let (counterparty, agent_path) = match entry.kind {
            EntryKind::Credit => ("Dbtr", "RltdAgts/DbtrAgt/FinInstnId/BICFI"),
            _ => ("Cdtr", "RltdAgts/CdtrAgt/FinInstnId/BICFI"),
        };
        writer.write_element("RltdPties", |writer| {
            for (party, account_name) in [("Dbtr", "DbtrAcct"), ("Cdtr", "CdtrAcct")] {
                details.iter().for_each(|details| details.write_party(writer, party));
                if party == counterparty {
                    writer.write_element(account_name, |writer| write_account_id(writer, account));
                } else if let Some(details) = &details {
                    details.write_account(writer, account_name);
                }
            }
        });
        writer.write_optional_text(
            agent_path,
            calendar.and_then(|calendar| calendar.find_bic(account)),
        );
    }
    if !details.is_some_and(|details| details.write_remittance(writer)) {
        writer.write_optional_text("RmtInf/Ustrd", text);
    }
    let times = [("AccptncDtTm", entry.original_time), ("TxDtTm", calendar.map(|_| entry.time))];
    if times.iter().any(|(_, time)| time.is_some()) {
        writer.write_element("RltdDts", |writer| {
            for (name, time) in times {
                writer.write_optional_text(name, time.map(|time| time.to_string()).as_deref());
            }
        });
    }
    if let Some(reason) = entry.reason {
        writer.write_element("RtrInf", |writer| {
            writer.write_text("Rsn/Cd", get_return_code(reason).as_str());
            writer.write_text("AddtlInf", &reason.to_string());
        });
    } else if let Some(link) = &entry.return_of {
        writer.write_element("RtrInf", |writer| {
            writer.write_optional_text("Rsn/Cd", link.reason_code.as_deref());
            let (return_id, original_id) = (&link.return_id, link.original_id.simple());
            write_information_lines(writer, &format!("return {return_id} of {original_id}"));
        });
    }
}

/// Moves the region into `Issr` if a long region name makes the id too long for `Id`.
pub(crate) fn write_account_id(writer: &mut XmlWriter<'_>, account: &str) {
    let parts = account.split_once(':').filter(|_| account.chars().count() > MAX_ACCOUNT_ID_LENGTH);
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
        Reason::AccountFrozen | Reason::BankSuspended => ReasonCode::BlockedAccount,
        Reason::CurrencyMismatch => ReasonCode::NotAllowedCurrency,
        Reason::Cancelled => ReasonCode::FollowingCancellationRequest,
        _ => ReasonCode::Narrative,
    }
}
