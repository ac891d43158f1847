//! `zledger account import`. Opening an account is idempotent, so an import can always be repeated.

use std::collections::HashMap;

use anyhow::{Result, ensure};
use clap::Args;
use zledger_client::{
    Client, Error,
    api::{AccountId, BatchReply, OpenAccountRequest, ReceiptMode},
};
use zledger_types::Genesis;

use super::{
    FileArguments, Item, Options, Rows,
    completeness::describe_truncation,
    load_genesis, parse_account, parse_currency,
    report::{Reporter, check_results},
    sender::{RowResult, Sender},
    table::{Column, Table},
};

const COLUMNS: [Column; 2] = [
    Column { names: &["id", "account", "account_id"], is_required: true },
    Column { names: &["currency"], is_required: true },
];
const ID_COLUMN_INDEX: usize = 0;

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    file: FileArguments,
}

pub(in crate::client) async fn run(options: &Options, Arguments { file }: Arguments) -> Result<()> {
    let rows = file.load_rows(&load_genesis(options)?, |text, genesis| {
        parse_rows(&Table::locate(text, &COLUMNS, &file.ignore_column)?, genesis)
    })?;
    let sender = Sender::new(options, &rows)?;
    let reporter = Reporter::open(&file, options.json)?;
    let results = if file.dry_run {
        vec![RowResult::Valid; rows.items.len()]
    } else {
        sender.send_rows(reporter.get_receipt_file()).await?
    };
    reporter.write_results(&rows, &results)?;
    check_results(&rows.lines, &results)
}

fn parse_rows(table: &Table<2>, genesis: &Genesis) -> Result<Rows<OpenAccountRequest>> {
    let (mut rows, mut first_rows) = (Rows::new(), HashMap::new());
    table.visit_rows(|line, [id, currency]| {
        let (id, currency) = (parse_account(genesis, "id", id)?, parse_currency(currency)?);
        let (first_line, first_currency) =
            *first_rows.entry(id.clone()).or_insert((line, currency));
        ensure!(
            currency == first_currency,
            "{id} has {currency} here and {first_currency} on line {first_line}"
        );
        rows.push_row(line, OpenAccountRequest { id, currency: currency.code().into() });
        Ok(())
    })?;
    if table.find_unterminated_column() == Some(ID_COLUMN_INDEX) {
        return Err(describe_truncation(&rows.lines, "id"));
    }
    Ok(rows)
}

impl Item for OpenAccountRequest {
    type Id = AccountId;

    const RESULT_COLUMNS: &[&str] = &["id", "currency"];

    fn get_account(&self) -> &AccountId {
        &self.id
    }

    fn list_cells(&self) -> Vec<String> {
        vec![self.id.to_string(), self.currency.to_string()]
    }

    async fn send_batch(client: &Client, items: &[Self]) -> Result<BatchReply<AccountId>, Error> {
        client.open_accounts(items, ReceiptMode::Shared).await
    }
}
