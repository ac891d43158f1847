//! Statements as RFC 4180 CSV. Every row has the same columns, and `record` says what it is.

use std::{fmt::Display, io::Write};

use jiff::Timestamp;

use crate::{
    Direction, EntryKind, OpenHold, Reason, StatementEncoder, StatementEntry, StatementLine,
    StatementSummary, StatementTotals, Tally, Uuid,
};

const HEADER: &str = "record,account,currency,number,kind,direction,time,original_time,id,\
                      counterparty,amount,balance,reason,reference\r\n";

/// Renders one statement as CSV.
#[derive(Debug, Default)]
pub struct CsvEncoder {
    summary: Option<StatementSummary>,
}

/// The cells after `currency`. Only `reference` has text that a client chose.
#[derive(Default)]
struct Row<'a> {
    number: Option<u64>,
    kind: Option<EntryKind>,
    direction: Option<Direction>,
    time: Option<Timestamp>,
    original_time: Option<Timestamp>,
    id: Option<Uuid>,
    counterparty: Option<&'a str>,
    amount: Option<&'a str>,
    balance: Option<&'a str>,
    reason: Option<Reason>,
    reference: Option<&'a str>,
}

impl StatementEncoder for CsvEncoder {
    fn get_content_type(&self) -> &'static str {
        "text/csv; charset=utf-8"
    }

    fn encode_line(&mut self, line: &StatementLine, output: &mut Vec<u8>) {
        if let StatementLine::Summary(summary) = line {
            output.extend_from_slice(HEADER.as_bytes());
            self.summary = Some(summary.clone());
        }
        let summary = self.summary.as_ref().expect("the summary is the first line");
        let mut append_row = |record, row: Row<'_>| row.append(record, summary, output);
        match line {
            StatementLine::Summary(_) => {
                append_row(
                    "opening_balance",
                    Row::for_balance(summary.from, &summary.opening_balance),
                );
            }
            StatementLine::Entry(entry) => append_row("entry", Row::for_entry(entry)),
            StatementLine::OpenHold(hold) => append_row("open_hold", Row::for_open_hold(hold)),
            StatementLine::Totals(StatementTotals { credits, debits, open_holds }) => {
                append_row("total_credits", Row::for_tally(credits));
                append_row("total_debits", Row::for_tally(debits));
                append_row("total_open_holds", Row::for_tally(open_holds));
                let record = if summary.is_closed { "closing_balance" } else { "interim_balance" };
                append_row(record, Row::for_balance(summary.to, &summary.closing_balance));
            }
        }
    }
}

impl<'a> Row<'a> {
    fn for_balance(time: Option<Timestamp>, balance: &'a str) -> Self {
        Self { time, balance: Some(balance), ..Self::default() }
    }

    fn for_tally(tally: &'a Tally) -> Self {
        Self { number: Some(tally.count), amount: Some(&tally.amount), ..Self::default() }
    }

    fn for_entry(entry: &'a StatementEntry) -> Self {
        Self {
            number: Some(entry.number),
            kind: Some(entry.kind),
            direction: Some(entry.direction),
            time: Some(entry.time),
            original_time: entry.original_time,
            id: Some(entry.id),
            counterparty: entry.counterparty.as_deref(),
            amount: Some(&entry.amount),
            balance: Some(&entry.balance),
            reason: entry.reason,
            reference: entry.reference.as_deref(),
        }
    }

    fn for_open_hold(hold: &'a OpenHold) -> Self {
        Self {
            time: Some(hold.time),
            id: Some(hold.id),
            counterparty: Some(&hold.counterparty),
            amount: Some(&hold.amount),
            reference: hold.reference.as_deref(),
            ..Self::default()
        }
    }

    fn append(&self, record: &str, summary: &StatementSummary, output: &mut Vec<u8>) {
        output.extend_from_slice(record.as_bytes());
        append_text(Some(&summary.account), output);
        append_text(Some(&summary.currency), output);
        append_value(self.number, output);
        append_value(self.kind, output);
        append_value(self.direction, output);
        append_value(self.time, output);
        append_value(self.original_time, output);
        append_value(self.id, output);
        append_text(self.counterparty, output);
        append_text(self.amount, output);
        append_text(self.balance, output);
        append_value(self.reason, output);
        append_text(self.reference, output);
        output.extend_from_slice(b"\r\n");
    }
}

/// Appends a cell whose text needs no escaping.
fn append_value(value: Option<impl Display>, output: &mut Vec<u8>) {
    output.push(b',');
    if let Some(value) = value {
        write!(output, "{value}").expect("a vector accepts every write");
    }
}

fn append_text(text: Option<&str>, output: &mut Vec<u8>) {
    output.push(b',');
    let text = text.unwrap_or_default();
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || matches!(byte, b':' | b'.');
    if text.bytes().all(is_plain) {
        return output.extend_from_slice(text.as_bytes());
    }
    let text = escape_formulas(text).replace('"', "\"\"");
    write!(output, "\"{text}\"").expect("a vector accepts every write");
}

/// Puts an apostrophe before each part of `text` that a spreadsheet could evaluate. A part starts
/// after a semicolon too, because a spreadsheet that splits on those ignores our quotes. A part that
/// already starts with an apostrophe gets another, so the escaping can be reversed.
pub fn escape_formulas(text: &str) -> String {
    let escape_part = |part: &str| {
        let start = part.trim_start_matches(|part: char| part.is_whitespace() || part == '"');
        match start.starts_with(['=', '+', '-', '@', '\'', '＝', '＋', '－', '＠']) {
            true => format!("'{part}"),
            false => part.to_owned(),
        }
    };
    text.split_inclusive(';').map(escape_part).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_is_quoted_and_never_starts_a_formula() {
        for (text, expected) in [
            ("sg:1:7", ",sg:1:7"),
            ("a,\"b\"", ",\"a,\"\"b\"\"\""),
            ("=1+1", ",\"'=1+1\""),
            (" @SUM(A1)", ",\"' @SUM(A1)\""),
            ("a;-2+3;\"=4", ",\"a;'-2+3;'\"\"=4\""),
            ("'quoted", ",\"''quoted\""),
            ("Zürich 1-2", ",\"Zürich 1-2\""),
        ] {
            let mut output = Vec::new();
            append_text(Some(text), &mut output);
            assert_eq!(String::from_utf8(output).unwrap(), expected);
        }
    }
}
