//! `zledger account import` and `zledger transfer import`.
//!
//! An import validates the whole file before it sends anything. It then sends each bank's rows to
//! their region in the order of the file, one batch at a time, and reports a result for every row.
//!
//! A file that ends without a line end or a closing quotation mark may be cut inside its last cell:
//!
//! | Last column | Result |
//! |---|---|
//! | An account | Refused |
//! | `amount` | Refused, unless `--total` confirms it or it has all decimals of its currency |
//! | `deadline` | Refused, unless it ends in `Z` or a whole offset |
//! | `reference` | Accepted, with a warning unless there is a `--total` |
//! | Any other | Accepted |

pub mod accounts;
mod amount;
mod completeness;
mod content_markers;
mod derived_ids;
mod earlier_debits;
mod label_spellings;
mod labels;
mod markers;
mod rebuilt_rows;
mod receipts;
mod reference_forms;
mod repetitions;
mod report;
mod sender;
mod table;
pub mod transfers;
mod untrimmed;

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde::Serialize;
use zledger_client::{
    Client, Error,
    api::{self, BatchReply},
};
use zledger_config::load_trust_root;
use zledger_types::{BankId, Currency, Genesis};

use self::table::{parse_cell, read_text};
use super::Options;

/// The arguments that both imports take.
#[derive(Args)]
struct FileArguments {
    /// A CSV file with a header row
    file: PathBuf,
    /// The file's text encoding, such as windows-1252
    #[arg(long, default_value = "utf-8", value_name = "NAME")]
    encoding: String,
    /// A column that is not part of the import; can be repeated
    #[arg(long, value_name = "NAME")]
    ignore_column: Vec<String>,
    /// Write each row's result to this file [default: standard output]
    #[arg(long, value_name = "FILE")]
    results: Option<PathBuf>,
    /// Append the replies to this file, for `audit verify-receipt`
    #[arg(long, value_name = "FILE")]
    receipts: Option<PathBuf>,
    /// Refuse the file unless it has this many rows below its header
    #[arg(long, value_name = "COUNT")]
    row_count: Option<usize>,
    /// Validate the file and list its rows as they were understood, with the outcomes of the
    /// transfers that are already recorded, but send nothing
    #[arg(long)]
    dry_run: bool,
}

/// The request that one row becomes.
trait Item: Serialize + Sized {
    type Id: Serialize;

    /// The names of the columns that [`Self::list_cells`] returns.
    const RESULT_COLUMNS: &[&str];

    /// Returns the account whose region and bank the request belongs to.
    fn get_account(&self) -> &api::AccountId;

    /// Returns whether the request can add a transfer to an outbox.
    fn is_cross_region(&self) -> bool {
        false
    }

    fn list_cells(&self) -> Vec<String>;

    async fn send_batch(client: &Client, items: &[Self]) -> Result<BatchReply<Self::Id>, Error>;
}

/// A file's requests in order, and the line on which each starts.
struct Rows<T> {
    lines: Vec<u64>,
    items: Vec<T>,
}

impl<T> Rows<T> {
    fn new() -> Self {
        Self { lines: Vec::new(), items: Vec::new() }
    }

    fn push_row(&mut self, line: u64, item: T) {
        self.lines.push(line);
        self.items.push(item);
    }
}

impl FileArguments {
    /// Reads the file, and converts its text with `parse`.
    fn load_rows<T>(
        &self,
        genesis: &Genesis,
        parse: impl FnOnce(&str, &Genesis) -> Result<Rows<T>>,
    ) -> Result<Rows<T>> {
        let load = || {
            let rows = parse(&read_text(&self.file, &self.encoding)?, genesis)?;
            let actual = rows.items.len();
            ensure!(actual > 0, "it has no row below its header");
            let expected = self.row_count.unwrap_or(actual);
            ensure!(actual == expected, "it has {actual} rows, and --row-count is {expected}");
            Ok(rows)
        };
        load().with_context(|| format!("cannot import {}; nothing was sent", self.file.display()))
    }
}

fn load_genesis(options: &Options) -> Result<Genesis> {
    Ok(load_trust_root(&options.load_cluster_file()?.trust_root)?)
}

/// Accepts any bank, because the trust root lists only the founding ones.
fn parse_account(genesis: &Genesis, column: &str, cell: &str) -> Result<api::AccountId> {
    parse_cell(column, cell, |text| {
        genesis.parse_account_id_with(text, BankId::is_valid_member).map(|_| text.into())
    })
}

fn parse_currency(cell: &str) -> Result<Currency> {
    parse_cell("currency", cell, |text| text.to_ascii_uppercase().parse())
}
