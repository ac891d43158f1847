//! Writes a result for each row, as CSV or JSON, and a summary to standard error.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, BufWriter, Write},
    os::{fd::AsFd, unix::fs::MetadataExt},
};

use anyhow::{Context, Result, bail};
use serde::Serialize;
use zledger_client::api::{OutcomeStatus, Position, escape_formulas};

use super::{FileArguments, Item, Rows, receipts::ReceiptFile, sender::RowResult};
use crate::escape::{EscapingWriter, Notation};

pub struct Reporter {
    output: BufWriter<EscapingWriter<Box<dyn Write>>>,
    is_json: bool,
    receipts: Option<ReceiptFile>,
}

#[derive(Serialize)]
struct ResultRow<'a, T> {
    line: u64,
    #[serde(flatten)]
    item: &'a T,
    status: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    position: Option<&'a Position>,
}

impl Reporter {
    /// Creates the output files, so that a bad path fails before anything is sent.
    pub fn open(arguments: &FileArguments, is_json: bool) -> Result<Self> {
        // This file must exist before it can be compared with the others.
        let receipts = arguments.receipts.as_ref().filter(|_| !arguments.dry_run).map(|path| {
            let file = ReceiptFile::open(path);
            file.with_context(|| format!("cannot open {}; nothing was sent", path.display()))
        });
        let receipts = receipts.transpose()?;
        check_files_differ(arguments)?;
        let output: Box<dyn Write> = match &arguments.results {
            Some(path) => {
                Box::new(zledger_config::create_private_file(path).with_context(|| {
                    format!("cannot create {}; nothing was sent", path.display())
                })?)
            }
            None => Box::new(io::stdout().lock()),
        };
        let notation = match (is_json, &arguments.results) {
            (true, _) => Notation::Backslash,
            (false, None) => Notation::choose_for_csv_on_stdout(),
            (false, Some(_)) => Notation::Verbatim,
        };
        Ok(Self {
            output: BufWriter::new(EscapingWriter::new(output, notation)),
            is_json,
            receipts,
        })
    }

    pub fn get_receipt_file(&self) -> Option<&ReceiptFile> {
        self.receipts.as_ref()
    }

    pub fn write_results<T: Item>(mut self, rows: &Rows<T>, results: &[RowResult]) -> Result<()> {
        let list_rows = || {
            let triples = rows.lines.iter().zip(&rows.items).zip(results);
            triples.map(|((&line, item), result)| ResultRow::new(line, item, result))
        };
        let written =
            if self.is_json { self.write_json(list_rows()) } else { self.write_csv(list_rows()) };
        let mut counts = BTreeMap::<_, u64>::new();
        list_rows().for_each(|row| *counts.entry(row.status).or_default() += 1);
        let counts: Vec<_> =
            counts.iter().map(|(status, count)| format!("{count} {status}")).collect();
        eprintln!("Rows: {}", counts.join(", "));
        match written {
            Err(error) if error.kind() != io::ErrorKind::BrokenPipe => {
                Err(error).context("cannot write the results")
            }
            _ => Ok(()),
        }
    }

    fn write_json<'a, T: Item + 'a>(
        &mut self,
        rows: impl Iterator<Item = ResultRow<'a, T>>,
    ) -> io::Result<()> {
        self.output.write_all(b"{\"results\": [")?;
        for (index, row) in rows.enumerate() {
            self.output.write_all(if index == 0 { b"\n" } else { b",\n" })?;
            serde_json::to_writer(&mut self.output, &row)?;
        }
        self.output.write_all(b"\n]}\n")?;
        self.output.flush()
    }

    fn write_csv<'a, T: Item + 'a>(
        &mut self,
        rows: impl Iterator<Item = ResultRow<'a, T>>,
    ) -> io::Result<()> {
        let mut writer = csv::Writer::from_writer(&mut self.output);
        let header = [&["line", "status", "reason"], T::RESULT_COLUMNS, &["height", "index"]];
        writer.write_record(header.concat()).map_err(convert_csv_error)?;
        for ResultRow { line, item, status, reason, position } in rows {
            let position = position.map(|it| [it.height.to_string(), it.index.to_string()]);
            let cells = [line.to_string(), status, reason.unwrap_or_default()].into_iter();
            for cell in cells.chain(item.list_cells()).chain(position.unwrap_or_default()) {
                writer.write_field(escape_formulas(&cell)).map_err(convert_csv_error)?;
            }
            writer.write_record(None::<&[u8]>).map_err(convert_csv_error)?;
        }
        writer.flush()
    }
}

impl<'a, T> ResultRow<'a, T> {
    fn new(line: u64, item: &'a T, result: &'a RowResult) -> Self {
        let (status, reason, position) = match result {
            RowResult::Recorded(status, reason, position) => {
                (status.to_string(), reason.map(|it| it.to_string()), Some(position))
            }
            RowResult::AlreadyImported(position) => {
                ("already_imported".into(), None, Some(position))
            }
            RowResult::Valid => ("valid".into(), None, None),
            RowResult::Expired => ("expired".into(), None, None),
            RowResult::Conflict => ("id_conflict".into(), None, None),
            RowResult::Unknown(cause) => ("unknown".into(), Some(cause.to_string()), None),
            RowResult::NotSent(cause) => ("not_sent".into(), Some(cause.to_string()), None),
        };
        Self { line, item, status, reason, position }
    }
}

/// Compares inodes, because links give one file several paths.
fn check_files_differ(arguments: &FileArguments) -> Result<()> {
    let results = match &arguments.results {
        Some(path) => fs::metadata(path),
        None => io::stdout().as_fd().try_clone_to_owned().and_then(|it| File::from(it).metadata()),
    };
    let mut names = BTreeMap::new();
    for (name, metadata) in [
        ("the input", fs::metadata(&arguments.file).ok()),
        ("the results", results.ok()),
        ("the receipts", arguments.receipts.as_ref().and_then(|path| fs::metadata(path).ok())),
    ] {
        if let Some(metadata) = metadata.filter(fs::Metadata::is_file)
            && let Some(other_name) = names.insert((metadata.dev(), metadata.ino()), name)
        {
            bail!("{other_name} and {name} are the same file; nothing was sent");
        }
    }
    Ok(())
}

/// Keeps the kind of an I/O error, which the library's own conversion hides.
fn convert_csv_error(error: csv::Error) -> io::Error {
    match error.kind() {
        csv::ErrorKind::Io(cause) => io::Error::new(cause.kind(), error),
        _ => error.into(),
    }
}

/// Fails unless every row is settled or held.
pub fn check_results(lines: &[u64], results: &[RowResult]) -> Result<()> {
    let mut failed_line = None;
    for (line, result) in lines.iter().zip(results) {
        match result {
            RowResult::Unknown(cause) | RowResult::NotSent(cause) => {
                bail!("the import is unfinished from line {line} on; run it again: {cause}")
            }
            RowResult::Expired => bail!("the deadline on line {line} has expired"),
            RowResult::Valid
            | RowResult::Recorded(OutcomeStatus::Settled | OutcomeStatus::Held, ..) => {}
            _ => failed_line = failed_line.or(Some(line)),
        }
    }
    failed_line.map_or(Ok(()), |line| bail!("some rows had no effect; the first is on line {line}"))
}
