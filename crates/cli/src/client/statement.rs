//! `zledger account statement`. It prints each page as it arrives, so its memory is bounded.

mod camt053;

use std::io::Write;

use anyhow::Result;
use clap::{Args, ValueEnum};
use indicatif::ProgressBar;
use jiff::{Timestamp, civil::Date, tz::TimeZone};
use zledger_client::{
    Client, Pager, StatementQuery,
    api::{
        AccountId, CsvEncoder, Direction, MAX_PAGE_ITEMS, StatementEncoder, StatementLine,
        StatementPage, StatementTotals,
    },
};
use zledger_iso20022::{
    BusinessCalendar, Camt053Encoder, MAX_SUMMARIZED_ITEM_COUNT, get_day_bounds, parse_time_zone,
    select_bics,
};

use super::{Options, output::write_escaped};
use crate::escape::Notation;

#[derive(Args)]
pub struct Arguments {
    /// REGION:BANK:NUMBER
    account: AccountId,
    /// The inclusive start, such as 2027-01-08T00:00:00+08:00 [default: the first entry]
    #[arg(long, value_name = "TIME", value_parser = super::parse_time)]
    from: Option<Timestamp>,
    /// The exclusive end [default: now]
    #[arg(long, value_name = "TIME", value_parser = super::parse_time)]
    to: Option<Timestamp>,
    /// One business day, such as 2027-01-08
    #[arg(long, conflicts_with_all = ["from", "to"])]
    date: Option<Date>,
    /// The IANA time zone of --date, and of the dates in a camt.053. With either option, a
    /// camt.053 has booking dates and a summary [default: UTC]
    #[arg(long, value_name = "NAME", env = "ZLEDGER_TIME_ZONE")]
    #[arg(value_parser = parse_time_zone)]
    time_zone: Option<TimeZone>,
    /// List only the entries in this direction
    #[arg(long, value_parser = ["credit", "debit"])]
    direction: Option<String>,
    /// The output format
    #[arg(long, value_enum, default_value_t = Format::Text, conflicts_with = "json")]
    format: Format,
}

#[derive(Clone, Copy, ValueEnum)]
enum Format {
    Text,
    Json,
    Csv,
    #[value(alias = "camt.053")]
    Camt053,
}

pub(super) async fn print_statement(options: &Options, arguments: Arguments) -> Result<()> {
    let Arguments { account, from, to, date, time_zone, direction, format } = arguments;
    let client = options.open_owner_session(&account)?.client;
    let direction = direction.map(|name| serde_json::from_value(name.into())).transpose()?;
    let [from, to] = match date {
        Some(date) => get_day_bounds(date, time_zone.as_ref().unwrap_or(&TimeZone::UTC))?.map(Some),
        None => [from, to],
    };
    let is_camt053 = !options.json && matches!(format, Format::Camt053);
    let interim_end = match is_camt053 {
        true => camt053::find_interim_end(&client, &account, (from, to), options.timeout).await?,
        false => None,
    };
    let to = interim_end.or(to);
    let mut query =
        StatementQuery { from, to, direction, cursor: None, limit: Some(MAX_PAGE_ITEMS) };
    let mut pager = Pager::new(&client, account.get_region());
    let mut page = pager.get_account_statement(&account, &query).await?;
    let (mut encoder, notation): (Box<dyn StatementEncoder>, _) =
        match if options.json { Format::Json } else { format } {
            Format::Text => (Box::new(TextEncoder::default()), Notation::Backslash),
            Format::Json => (Box::new(JsonEncoder::default()), Notation::Backslash),
            Format::Camt053 => {
                let calendar = match time_zone.or(date.map(|_| TimeZone::UTC)) {
                    Some(time_zone) => Some(read_calendar(&client, &page, time_zone).await?.into()),
                    None => None,
                };
                let encoder = Camt053Encoder::new(interim_end.unwrap_or_default());
                (Box::new(encoder.with_calendar(calendar)), Notation::Xml)
            }
            Format::Csv => (Box::new(CsvEncoder::default()), Notation::choose_for_csv_on_stdout()),
        };
    let (progress, mut entry_count) = (ProgressBar::new_spinner(), 0);
    loop {
        let is_first = std::mem::replace(&mut query.cursor, page.next_cursor.take()).is_none();
        entry_count += page.entries.len();
        page.summary.is_closed &= interim_end.is_none();
        if is_camt053 {
            camt053::add_summarized_payments(&client, &account, &mut page.entries).await?;
        }
        let mut output = Vec::new();
        page.into_lines(is_first).for_each(|line| encoder.encode_line(&line, &mut output));
        if progress.suspend(|| write_escaped(&output, notation))?.is_break()
            || query.cursor.is_none()
        {
            progress.finish_and_clear();
            return Ok(());
        }
        progress.set_message(format!("{entry_count} entries"));
        page = pager.get_account_statement(&account, &query).await?;
    }
}

async fn read_calendar(
    client: &Client,
    first_page: &StatementPage,
    time_zone: TimeZone,
) -> Result<BusinessCalendar> {
    let banks = client.get_directory(first_page.summary.account.get_region()).await?.banks;
    let identifiers =
        banks.into_iter().flat_map(|bank| std::iter::repeat(bank.bank).zip(bank.identifiers));
    let (bics, totals) = (select_bics(identifiers), read_totals(client, first_page).await?);
    Ok(BusinessCalendar { time_zone, bics, totals })
}

/// Reads ahead to the end of the statement, unless it is too long to summarize.
async fn read_totals(
    client: &Client,
    first_page: &StatementPage,
) -> Result<Option<StatementTotals>> {
    let (account, mut page, mut item_count) = (&first_page.summary.account, first_page.clone(), 0);
    loop {
        item_count += page.entries.len() + page.open_holds.len();
        if item_count > MAX_SUMMARIZED_ITEM_COUNT {
            return Ok(None);
        }
        let cursor @ Some(_) = page.next_cursor else { return Ok(page.totals) };
        let query = StatementQuery { cursor, limit: Some(MAX_PAGE_ITEMS), ..Default::default() };
        page = client.get_account_statement(account, &query).await?;
    }
}

/// Renders one line of text for each line of the statement.
#[derive(Default)]
struct TextEncoder {
    closing_line: String,
}

impl StatementEncoder for TextEncoder {
    fn get_content_type(&self) -> &'static str {
        "text/plain; charset=utf-8"
    }

    fn encode_line(&mut self, line: &StatementLine, output: &mut Vec<u8>) {
        let text = match line {
            StatementLine::Summary(summary) => {
                let (currency, label) =
                    (&summary.currency, if summary.is_closed { "closing" } else { "interim" });
                self.closing_line =
                    format!("{label} balance  {} {currency}", summary.closing_balance);
                format!(
                    "{}\nopening balance  {} {currency}",
                    summary.account, summary.opening_balance
                )
            }
            StatementLine::Entry(entry) => {
                let sign = if entry.direction == Direction::Credit { '+' } else { '-' };
                let (kind, amount) = (entry.kind.to_string(), format!("{sign}{}", entry.amount));
                let counterparty = entry.counterparty.as_deref().unwrap_or_default();
                let reference = entry.reference.as_deref().unwrap_or_default();
                format!(
                    "{:.3}  {kind:10}  {amount:>16}  {:>16}  {}  {counterparty}  {reference}",
                    entry.time, entry.balance, entry.id
                )
            }
            StatementLine::OpenHold(hold) => format!(
                "{:.3}  {:10}  {:>16}  {:16}  {}  {}",
                hold.time, "open hold", hold.amount, "", hold.id, hold.counterparty
            ),
            StatementLine::Totals(totals) => {
                let tallies = [
                    ("credits", &totals.credits),
                    ("debits", &totals.debits),
                    ("open holds", &totals.open_holds),
                ];
                let lines = tallies.map(|(name, tally)| {
                    format!("{name:15}  {} in {}\n", tally.amount, tally.count)
                });
                lines.concat() + &self.closing_line
            }
        };
        writeln!(output, "{}", text.trim_end()).expect("a vector accepts every write");
    }
}

/// Renders the statement as one page that has everything.
#[derive(Default)]
struct JsonEncoder {
    has_started_open_holds: bool,
    has_item: bool,
}

impl StatementEncoder for JsonEncoder {
    fn get_content_type(&self) -> &'static str {
        "application/json"
    }

    fn encode_line(&mut self, line: &StatementLine, output: &mut Vec<u8>) {
        let is_after_entries =
            matches!(line, StatementLine::OpenHold(_) | StatementLine::Totals(_));
        if is_after_entries && !std::mem::replace(&mut self.has_started_open_holds, true) {
            output.extend_from_slice(b"\n],\"open_holds\":[");
            self.has_item = false;
        }
        let separator = if self.has_item { ",\n" } else { "\n" };
        let text = match line {
            StatementLine::Summary(summary) => {
                let object = encode_json(summary);
                format!("{},\"entries\":[", &object[..object.len() - "}".len()])
            }
            StatementLine::Entry(entry) => format!("{separator}{}", encode_json(entry)),
            StatementLine::OpenHold(hold) => format!("{separator}{}", encode_json(hold)),
            StatementLine::Totals(totals) => format!("\n],\"totals\":{}}}\n", encode_json(totals)),
        };
        self.has_item = !matches!(line, StatementLine::Summary(_));
        output.extend_from_slice(text.as_bytes());
    }
}

fn encode_json(document: &impl serde::Serialize) -> String {
    serde_json::to_string(document).expect("reply documents are serializable")
}
