//! `zledger transfer import`.

use std::collections::HashMap;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use jiff::Timestamp;
use zledger_client::{
    Client, Error,
    api::{AccountId, BatchReply, ReceiptMode, Transfer, TransferRequest, Uuid},
};
use zledger_types::{Genesis, MAX_REFERENCE_BYTES};

use super::{
    FileArguments, Item, Options, Rows,
    amount::{DecimalSeparator, SeparatorEvidence, check_not_scientific, is_amount, parse_amount},
    completeness::{ControlTotal, check_last_cell, check_totals},
    derived_ids::{NO_LABEL, assign_ids, compute_id},
    earlier_debits::SearchArguments,
    labels::{CheckedRows, LabeledImport},
    load_genesis, parse_account, parse_currency,
    repetitions::{PaidRows, RepetitionCheck},
    report::{Reporter, check_results},
    sender::{RowResult, Sender},
    table::{Column, Table, is_blank, parse_cell},
    untrimmed::UntrimmedReferences,
};

pub(super) const COLUMNS: [Column; 7] = [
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
    pub(super) decimal_separator: Option<DecimalSeparator>,
    /// Refuse the file unless its amounts in this currency have this sum, as in EUR=1234.50. Repeat
    /// it for each currency
    #[arg(long, value_name = "CURRENCY=AMOUNT")]
    pub(super) total: Vec<ControlTotal>,
    /// Required without an id column: a name for this set of payments, such as payroll-2027-03.
    /// Pass the same one to run the import again
    #[arg(long, value_parser = clap::builder::NonEmptyStringValueParser::new())]
    label: Option<String>,
    /// With a label: the file is the label's earlier file, with further payments added
    #[arg(long, requires = "label")]
    pub(super) allow_new_rows: bool,
    /// With a label: pay rows again that were imported under another label, or without one
    #[arg(long, requires = "label")]
    repeat: bool,
    /// With a label: do not ask this region whether the label was used for its accounts; can be
    /// repeated
    #[arg(long, value_name = "NAME", requires = "label")]
    pub(super) skip_region: Vec<String>,
    #[command(flatten)]
    pub(super) search: SearchArguments,
    /// With a label: identical rows are separate payments
    #[arg(long)]
    allow_identical_rows: bool,
    /// No row omits a cell, so an amount next to a cell of digits is not one split number
    #[arg(long)]
    no_omitted_cells: bool,
}

pub(in crate::client) async fn run(options: &Options, arguments: Arguments) -> Result<()> {
    let (file, genesis) = (&arguments.file, load_genesis(options)?);
    for name in &arguments.skip_region {
        ensure!(
            genesis.find_region(name).is_some(),
            "--skip-region: the ledger has no region {name:?}"
        );
    }
    let (label, mut untrimmed) = (arguments.label.as_deref(), UntrimmedReferences::default());
    let mut rows = file.load_rows(&genesis, |text, genesis| {
        let table = Table::locate(text, &COLUMNS, &file.ignore_column)?;
        parse_rows(&table, genesis, &arguments, &mut untrimmed)
    })?;
    let unlabeled_ids = label.map(|_| untrimmed.derive_unlabeled_ids(&rows.items));
    untrimmed.restore_recorded(options, label, &mut rows).await.context("nothing was sent")?;
    let sender = Sender::new(options, &rows)?;
    sender.check_payee_banks(&genesis, &rows.lines).await.context("nothing was sent")?;
    let mut labeled = None;
    if let Some((label, unlabeled_ids)) = label.zip(unlabeled_ids.as_ref()) {
        let import = LabeledImport::new(label, &arguments, &genesis, &sender, &rows);
        let CheckedRows { recorded, new_markers, rebuilt_rows } =
            import.check_rows().await.context("nothing was sent")?;
        let mut check =
            RepetitionCheck::new(label, &genesis, &sender, &rows, unlabeled_ids, recorded);
        if !arguments.repeat
            && let Some(paid_rows) =
                check.find_unlabeled_rows().await.context("nothing was sent")?
        {
            return refuse_paid_rows(Reporter::open(file, options.json)?, &rows, paid_rows);
        }
        if !arguments.repeat {
            check.check_rebuilt_rows(&rebuilt_rows).context("nothing was sent")?;
        }
        let search = &arguments.search;
        check.check_labels(search, arguments.repeat).await.context("nothing was sent")?;
        labeled = Some((import, new_markers, check));
    }
    // A failed lookup must not truncate the results of an earlier run.
    let predictions = match file.dry_run {
        true => Some(predict_results(&sender, &rows).await.context("nothing was sent")?),
        false => None,
    };
    let reporter = Reporter::open(file, options.json)?;
    let results = if let Some(results) = predictions {
        results
    } else {
        if let Some((import, markers, check)) = labeled {
            import.record_markers(markers).await.context("no row was sent")?;
            check.record_markers(arguments.repeat).await.context("no row was sent")?;
        }
        sender.send_rows(reporter.get_receipt_file()).await?
    };
    reporter.write_results(&rows, &results)?;
    check_results(&rows.lines, &results)
}

/// Lists which rows are paid, so that the user can import the others, and fails.
fn refuse_paid_rows(
    reporter: Reporter,
    rows: &Rows<TransferRequest>,
    paid: PaidRows,
) -> Result<()> {
    let mut results = vec![RowResult::NotSent("the file was refused".into()); rows.items.len()];
    for (index, position) in paid.positions {
        results[index] = RowResult::AlreadyImported(position);
    }
    reporter.write_results(rows, &results)?;
    bail!(
        "{} of {} rows, from line {} on, were paid by an import without a label; nothing was sent.\n  \
         If they are the same payments, import only the rows that the results list as not_sent, \
         under a new --label.\n  \
         If they are further payments, pass --repeat.",
        paid.unlabeled_count,
        rows.items.len(),
        rows.lines[paid.first_unlabeled_index]
    )
}

/// Returns the results of `--dry-run`. The deadline of a row that is recorded no longer matters.
async fn predict_results(
    sender: &Sender<'_, TransferRequest>,
    rows: &Rows<TransferRequest>,
) -> Result<Vec<RowResult>> {
    let convert = |index: usize, it: Transfer| {
        let result = RowResult::Recorded(it.status, it.reason, it.position.clone());
        Some(if has_same_content(&rows.items[index], it) { result } else { RowResult::Conflict })
    };
    let mut recorded = sender.map_transfers(|index| Some(rows.items[index].id), convert).await?;
    if !recorded.is_empty() {
        let (count, row_count) = (recorded.len(), rows.items.len());
        eprintln!("warning: the ids of {count} of {row_count} rows are already recorded");
    }
    let now = Timestamp::now();
    let results = rows.items.iter().enumerate().map(|(index, row)| {
        let is_expired = row.deadline.is_some_and(|deadline| deadline < now);
        recorded.remove(&index).unwrap_or(if is_expired {
            RowResult::Expired
        } else {
            RowResult::Valid
        })
    });
    Ok(results.collect())
}

/// The ledger records a deadline in milliseconds.
fn has_same_content(row: &TransferRequest, recorded: Transfer) -> bool {
    let [expected_ms, actual_ms] =
        [row.deadline, recorded.deadline].map(|it| it.map(Timestamp::as_millisecond));
    expected_ms == actual_ms
        && recorded.return_of.is_none()
        && *row == TransferRequest { deadline: row.deadline, ..recorded.into() }
}

fn parse_rows(
    table: &Table<7>,
    genesis: &Genesis,
    arguments: &Arguments,
    untrimmed: &mut UntrimmedReferences,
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
    let (mut rows, mut first_lines) = (Rows::new(), HashMap::new());
    table.visit_untrimmed_rows(|line, [id, content @ ..], [.., untrimmed_reference, _]| {
        let mut transfer = parse_content(content, genesis, separator)?;
        if has_ids {
            transfer.id = parse_cell("id", id, parse_id)?;
            let first_line = *first_lines.entry(transfer.id).or_insert(line);
            ensure!(first_line == line, "the id {} is also on line {first_line}", transfer.id);
        } else if !arguments.allow_identical_rows {
            let first_line = *first_lines.entry(compute_id(NO_LABEL, &transfer, 0)).or_insert(line);
            ensure!(
                first_line == line,
                "the row is identical to line {first_line}; remove it if it is a duplicate, or \
                 pass --allow-identical-rows if it is another payment"
            );
        }
        if !is_blank(untrimmed_reference)
            && transfer.reference.as_deref() != Some(untrimmed_reference)
            && check_reference(untrimmed_reference).is_ok()
        {
            untrimmed.add_reference(rows.items.len(), untrimmed_reference);
        }
        rows.push_row(line, transfer);
        Ok(())
    })?;
    check_totals(&rows.items, &arguments.total)?;
    check_last_cell(table, &rows, arguments)?;
    match &arguments.label {
        Some(label) => assign_ids(label, &mut rows.items),
        None => ensure!(
            has_ids,
            "it has no id column, so it needs a --label: a name for this set of payments, such as \
             payroll-2027-03. Pass the same label whenever you import these payments again"
        ),
    }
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
    table.visit_rows(|line, [_, _, _, amount, ..]| evidence.add_amount(line, amount))?;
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
    parse_cell("reference", reference, check_reference)?;
    Ok(TransferRequest {
        id: Uuid::nil(),
        debit_account,
        credit_account,
        amount: currency.format_amount(amount).into(),
        currency: currency.code().into(),
        reference: (!reference.is_empty()).then(|| reference.to_owned()),
        details: None,
        min_available: None,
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

    fn is_cross_region(&self) -> bool {
        self.debit_account.get_region() != self.credit_account.get_region()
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
