//! Prints documents as JSON or as text.

use std::{
    fmt::Display,
    io::{self, Write},
    ops::ControlFlow,
};

use anyhow::{Result, bail};
use serde::Serialize;
use zledger_client::api::{Outcome, OutcomeStatus, Position, Reason, Uuid};

use crate::escape::{Notation, escape_lines, escape_value};

/// Prints `document` if `json` is set, and `text` otherwise.
pub fn print_document(json: bool, document: &impl Serialize, text: &str) -> Result<()> {
    let output = if json { &serde_json::to_string_pretty(document)? } else { text.trim_end() };
    write_output(format!("{output}\n").as_bytes()).map(drop)
}

/// Writes text or JSON to stdout, and breaks if its reader is gone.
pub fn write_output(bytes: &[u8]) -> Result<ControlFlow<()>> {
    write_escaped(bytes, Notation::Backslash)
}

/// Like [`write_output`], for any format.
pub fn write_escaped(bytes: &[u8], notation: Notation) -> Result<ControlFlow<()>> {
    match io::stdout().write_all(escape_lines(str::from_utf8(bytes)?, notation).as_bytes()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(ControlFlow::Break(())),
        result => Ok(ControlFlow::Continue(result?)),
    }
}

/// Returns the `--id` of a write, or else a random one that is shown before anything is sent, so
/// that an interrupted command can be repeated.
pub fn resolve_request_id(id: Option<Uuid>) -> Uuid {
    id.unwrap_or_else(|| {
        let id = Uuid::new_v4();
        eprintln!("Sending with --id {id}");
        id
    })
}

/// Prints `outcome`, whatever its status.
pub fn print_any_outcome<Id: Display + Serialize>(json: bool, outcome: &Outcome<Id>) -> Result<()> {
    let fields = [
        ("id", Some(outcome.id.to_string())),
        ("status", Some(format_status(outcome.status, outcome.reason))),
        ("position", Some(format_position(&outcome.position))),
    ];
    print_document(json, outcome, &format_fields(fields))
}

/// Prints `outcome`, and fails if the request was rejected or refunded.
pub fn print_outcome<Id: Display + Serialize>(json: bool, outcome: &Outcome<Id>) -> Result<()> {
    print_any_outcome(json, outcome)?;
    if matches!(outcome.status, OutcomeStatus::Rejected | OutcomeStatus::Refunded) {
        let status = format_status(outcome.status, outcome.reason);
        bail!("the request for {} was {status}", outcome.id);
    }
    Ok(())
}

pub fn format_status(status: OutcomeStatus, reason: Option<Reason>) -> String {
    reason.map_or_else(|| status.to_string(), |reason| format!("{status} ({reason})"))
}

pub fn format_position(Position { region, height, index }: &Position) -> String {
    format!("{region}, height {height}, index {index}")
}

/// Formats one line for each field that has a value.
pub fn format_fields<const N: usize>(fields: [(&str, Option<String>); N]) -> String {
    align_columns(
        fields.into_iter().filter_map(|(name, value)| Some([name.into(), value?])).collect(),
    )
}

pub fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    align_columns([header.map(str::to_owned)].into_iter().chain(rows).collect())
}

/// Returns nothing for a `table` without a row.
pub fn format_section(title: &str, table: String) -> String {
    if table.lines().count() > 1 { format!("\n{title}\n{table}") } else { String::new() }
}

fn align_columns<const N: usize>(mut rows: Vec<[String; N]>) -> String {
    rows.iter_mut().flatten().for_each(|cell| *cell = escape_value(cell).into_owned());
    let widths: [usize; N] = std::array::from_fn(|column| {
        rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0)
    });
    let format_row = |row: &[String; N]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        cells.collect::<String>().trim_end().to_owned() + "\n"
    };
    rows.iter().map(format_row).collect()
}
