//! `zledger transfer import`.

use std::{collections::HashMap, path::PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use jiff::Timestamp;
use zledger_client::{
    Client, Error,
    api::{AccountId, BatchReply, ReceiptMode, TransferRequest, Uuid},
};
use zledger_types::{Genesis, MAX_REFERENCE_BYTES};

use super::{
    FileArguments, Item, Options, Rows,
    amount::{DecimalSeparator, SeparatorEvidence, check_not_scientific, is_amount, parse_amount},
    derived_ids::{IdDeriver, UnfinishedMarker, check_rows_are_new, check_rows_are_unchanged},
    earlier_debits::SearchArguments,
    labels::{LabeledImport, NewMarkers},
    load_genesis, parse_account, parse_currency,
    report::{Reporter, check_results},
    sender::{RowResult, Sender},
    table::{Column, Table, is_blank, parse_cell},
};

const COLUMNS: [Column; 7] = [
    Column { names: &["id"], is_required: false },
    Column { names: &["debit_account"], is_required: true },
    Column { names: &["credit_account"], is_required: true },
    Column { names: &["amount"], is_required: true },
    Column { names: &["currency"], is_required: true },
    Column { names: &["reference"], is_required: false },
    Column { names: &["deadline"], is_required: false },
];
const ID_COLUMN_INDEX: usize = 0;
const AMOUNT_COLUMN_INDEX: usize = 3;

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    file: FileArguments,
    /// The decimal separator of the amounts [default: the one that they show]
    #[arg(long, value_enum)]
    decimal_separator: Option<DecimalSeparator>,
    /// Without an id column: a name for this set of payments, such as payroll-2027-03. A row is
    /// paid once for each label
    #[arg(long, value_parser = clap::builder::NonEmptyStringValueParser::new())]
    label: Option<String>,
    /// Without an id column: rows that the label's earlier file lacked, or that resemble earlier
    /// ones, are further payments
    #[arg(long)]
    allow_new_rows: bool,
    /// With a label: do not ask this region whether the label was used for its accounts; can be
    /// repeated
    #[arg(long, value_name = "NAME", requires = "label")]
    skip_region: Vec<String>,
    #[command(flatten)]
    search: SearchArguments,
    /// Without an id column or a label: rows that were imported before are the same payments
    #[arg(long, conflicts_with = "label")]
    resume: bool,
    /// Without an id column: identical rows are separate payments
    #[arg(long)]
    allow_identical_rows: bool,
    /// No row omits a cell, so an amount next to a cell of digits is not one split number
    #[arg(long)]
    no_omitted_cells: bool,
    /// Where to note an unfinished import [default: client-state, next to the cluster file]
    #[arg(long, env = "ZLEDGER_STATE_DIRECTORY")]
    state_directory: Option<PathBuf>,
}

pub(in crate::client) async fn run(options: &Options, arguments: Arguments) -> Result<()> {
    let (file, genesis, mut has_ids) = (&arguments.file, load_genesis(options)?, false);
    for name in &arguments.skip_region {
        ensure!(
            genesis.find_region(name).is_some(),
            "--skip-region: the ledger has no region {name:?}"
        );
    }
    let rows = file.load_rows(&genesis, |text, genesis| {
        let table = Table::locate(text, &COLUMNS, &file.ignore_column)?;
        has_ids = table.has_column(ID_COLUMN_INDEX);
        parse_rows(&table, genesis, &arguments)
    })?;
    let sender = Sender::new(options, &rows)?;
    sender.check_payee_banks(&genesis, &rows.lines).await.context("nothing was sent")?;
    let marker = (!has_ids && arguments.label.is_none()).then(|| {
        let directory = options.get_state_directory(arguments.state_directory.clone());
        UnfinishedMarker::locate(&directory.join(genesis.id().to_string()), &rows.items)
    });
    if marker.as_ref().is_some_and(|marker| !marker.is_recent()) {
        let recorded_indexes = sender.find_recorded_rows().await.context("nothing was sent")?;
        if !arguments.resume {
            check_rows_are_new(&rows, &recorded_indexes)?;
        }
        if !arguments.allow_new_rows {
            check_rows_are_unchanged(&sender, &rows, &recorded_indexes, &arguments.search).await?;
        }
    }
    let mut label_markers = NewMarkers::default();
    if let Some(label) = &arguments.label {
        let import = LabeledImport::new(label, &sender, &rows);
        let Arguments { allow_new_rows, skip_region, search, .. } = &arguments;
        let result = import.check_rows(&genesis, *allow_new_rows, skip_region, search).await;
        label_markers = result.context("nothing was sent")?;
    }
    let reporter = Reporter::open(file, options.json)?;
    if !file.dry_run {
        label_markers.record_markers().await.context("no row was sent")?;
    }
    let marker = marker.filter(|_| !file.dry_run);
    marker.as_ref().map(UnfinishedMarker::create).transpose()?;
    let results = sender.send_rows(file).await?;
    reporter.write_results(&rows, &results)?;
    if results.iter().all(RowResult::is_definite) {
        marker.map(UnfinishedMarker::remove).transpose()?;
    }
    check_results(&rows.lines, &results)
}

fn parse_rows(
    table: &Table<7>,
    genesis: &Genesis,
    arguments: &Arguments,
) -> Result<Rows<TransferRequest>> {
    let has_ids = table.has_column(ID_COLUMN_INDEX);
    ensure!(!has_ids || arguments.label.is_none(), "--label has no effect with an id column");
    if !arguments.no_omitted_cells {
        check_amounts_are_whole(table)?;
    }
    let separator = match arguments.decimal_separator {
        Some(separator) => Some(separator),
        None => infer_separator(table)?,
    };
    let mut deriver = IdDeriver::new(arguments.label.as_deref(), arguments.allow_identical_rows);
    let (mut rows, mut first_lines) = (Rows::new(), HashMap::new());
    table.visit_rows(|line, [id, content @ ..]| {
        let mut transfer = parse_content(content, genesis, separator)?;
        if has_ids {
            transfer.id = parse_cell("id", id, parse_id)?;
            let first_line = *first_lines.entry(transfer.id).or_insert(line);
            ensure!(first_line == line, "the id {} is also on line {first_line}", transfer.id);
        } else {
            transfer.id = deriver.derive_id(line, &transfer)?;
        }
        rows.push_row(line, transfer);
        Ok(())
    })?;
    Ok(rows)
}

/// A row that omits one cell and has an unquoted `1,250.50` has as many cells as the header.
fn check_amounts_are_whole(table: &Table<7>) -> Result<()> {
    table.visit_unquoted_pairs(AMOUNT_COLUMN_INDEX, |[_, _, _, amount, currency, ..], pair| {
        ensure!(
            !parse_currency(currency).is_ok_and(|currency| is_amount(pair, currency)),
            "the amount is ambiguous: it is {amount:?}, or {pair:?} in a row that omits a cell. \
             Put the whole amount in quotation marks, or pass --no-omitted-cells if it is {amount:?}"
        );
        Ok(())
    })
}

fn infer_separator(table: &Table<7>) -> Result<Option<DecimalSeparator>> {
    let mut evidence = SeparatorEvidence::default();
    table.visit_rows(|line, [_, _, _, amount, ..]| evidence.add_amount(line, amount.trim()))?;
    Ok(evidence.get_separator())
}

/// Returns the transfer with the nil id.
fn parse_content(
    [debit_account, credit_account, amount, currency, reference, deadline]: [&str; 6],
    genesis: &Genesis,
    separator: Option<DecimalSeparator>,
) -> Result<TransferRequest> {
    let debit_account = parse_account(genesis, "debit_account", debit_account)?;
    let credit_account = parse_account(genesis, "credit_account", credit_account)?;
    ensure!(debit_account != credit_account, "both accounts are {debit_account}");
    let currency = parse_currency(currency)?;
    let amount = parse_cell("amount", amount, |text| parse_amount(text, currency, separator))?;
    parse_cell("reference", reference, |_| check_reference(reference))?;
    Ok(TransferRequest {
        id: Uuid::nil(),
        debit_account,
        credit_account,
        amount: currency.format_amount(amount).into(),
        currency: currency.code().into(),
        reference: (!is_blank(reference)).then(|| reference.to_owned()),
        deadline: parse_cell("deadline", deadline, parse_deadline)?,
    })
}

fn parse_id(text: &str) -> Result<Uuid> {
    check_not_scientific(text)?;
    text.parse().ok().context("expected a UUID; a bank's own number belongs in reference")
}

fn check_reference(text: &str) -> Result<()> {
    if text.len() > MAX_REFERENCE_BYTES || text.contains(char::is_control) {
        bail!("expected at most {MAX_REFERENCE_BYTES} bytes and no control character");
    }
    check_not_scientific(text)
}

fn parse_deadline(text: &str) -> Result<Option<Timestamp>> {
    if text.is_empty() {
        return Ok(None);
    }
    let deadline = text.parse().ok().filter(|time| *time >= Timestamp::UNIX_EPOCH);
    deadline.map(Some).context("expected a time with a UTC offset, such as 2027-03-31T17:00:00Z")
}

impl Item for TransferRequest {
    type Id = Uuid;

    const RESULT_COLUMNS: &[&str] =
        &["id", "debit_account", "credit_account", "amount", "currency", "reference"];

    fn get_account(&self) -> &AccountId {
        &self.debit_account
    }

    fn list_cells(&self) -> Vec<String> {
        vec![
            self.id.to_string(),
            self.debit_account.to_string(),
            self.credit_account.to_string(),
            self.amount.to_string(),
            self.currency.to_string(),
            self.reference.clone().unwrap_or_default(),
        ]
    }

    async fn send_batch(client: &Client, items: &[Self]) -> Result<BatchReply<Uuid>, Error> {
        client.send_transfers(items, ReceiptMode::Shared).await
    }
}
