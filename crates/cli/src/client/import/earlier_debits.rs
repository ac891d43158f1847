//! A search of the ledger's history, for earlier imports that no id leads to.
//!
//! It reads everything that the user has not excluded, or fails. It never reports that there is no
//! match in a history of which it has read only a part.

use std::{cell::Cell, collections::BTreeSet};

use anyhow::{Result, ensure};
use clap::Args;
use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use jiff::{SignedDuration, Timestamp};
use zledger_client::{
    FeedQuery, StatementQuery,
    api::{
        AccountId, Amount, Direction, EntryKind, MAX_PAGE_ITEMS, ProblemCode, TransferRequest, Uuid,
    },
};

use super::sender::{PriorityClass, Sender};

/// With more payers in a lane, the bank's feed replaces one request for each payer's statement.
const MAX_STATEMENT_COUNT: usize = 256;
const CONCURRENT_STATEMENT_COUNT: usize = 8;
/// The UUID version of derived ids.
const DERIVED_ID_VERSION: usize = 8;

#[derive(Args)]
pub struct SearchArguments {
    /// Without an id column: search only the payers' debits of this many days for an earlier
    /// import of changed rows. 0 searches nothing [default: the whole history]
    #[arg(long, value_name = "DAYS")]
    search_days: Option<u16>,
    /// Without an id column: refuse the import if that search needs more entries of one bank and
    /// region
    #[arg(long, value_name = "COUNT", default_value_t = 5_000_000)]
    max_search_entries: usize,
}

/// Whose debits can match.
#[derive(Clone, Copy, PartialEq)]
pub enum SearchScope {
    /// Those of the file's debit accounts.
    Payers,
    /// Those of every account of the file's banks, unless `--search-days` is given.
    Banks,
}

/// A transfer with a derived id that was settled or held.
pub struct Debit {
    pub id: Uuid,
    pub time: Timestamp,
    pub payer: AccountId,
    pub payee: AccountId,
    pub amount: Amount,
    pub reference: Option<String>,
}

/// Calls `find_match` with non-empty pages of debits, and returns one of its matches.
pub async fn search_debits<T>(
    sender: &Sender<'_, TransferRequest>,
    transfers: &[TransferRequest],
    arguments: &SearchArguments,
    scope: SearchScope,
    find_match: impl AsyncFn(&PriorityClass, &[Debit]) -> Result<Option<T>>,
) -> Result<Option<T>> {
    let from = match arguments.search_days.map(i64::from) {
        Some(0) => return Ok(None),
        days => days.map(|days| Timestamp::now() - SignedDuration::from_hours(24 * days)),
    };
    let style = ProgressStyle::with_template("Searching earlier debits: {human_pos} entries");
    let progress = ProgressBar::no_length().with_style(style.expect("a constant"));
    let progress = progress.with_finish(ProgressFinish::AndClear);
    let searches = sender.list_partitions().iter().map(async |lane| {
        let search = PartitionSearch {
            lane,
            find_match: &find_match,
            progress: &progress,
            max_entry_count: arguments.max_search_entries,
            entry_count: Cell::new(0),
        };
        let payers = lane.row_indexes.iter().map(|&index| &transfers[index].debit_account);
        let payers: BTreeSet<_> = payers.collect();
        // A feed cannot start at a time.
        if from.is_none() && (scope == SearchScope::Banks || payers.len() > MAX_STATEMENT_COUNT) {
            return search.search_feed().await;
        }
        let searches = stream::iter(payers).map(|payer| search.search_statement(payer, from));
        let results = searches.buffer_unordered(CONCURRENT_STATEMENT_COUNT);
        results.try_filter_map(|found| std::future::ready(Ok(found))).try_next().await
    });
    Ok(try_join_all(searches).await?.into_iter().flatten().next())
}

struct PartitionSearch<'a, F> {
    lane: &'a PriorityClass,
    find_match: &'a F,
    progress: &'a ProgressBar,
    max_entry_count: usize,
    entry_count: Cell<usize>,
}

impl<T, F: AsyncFn(&PriorityClass, &[Debit]) -> Result<Option<T>>> PartitionSearch<'_, F> {
    async fn search_feed(&self) -> Result<Option<T>> {
        let mut query = FeedQuery { limit: Some(MAX_PAGE_ITEMS), ..FeedQuery::default() };
        loop {
            let page = self.lane.client.get_events(&self.lane.region, &query).await?;
            let entry_count = page.events.len();
            let events = page.events.into_iter();
            let events = events.filter(|it| matches!(it.kind, EntryKind::Debit | EntryKind::Hold));
            let debits = events.filter_map(|it| {
                let (payer, payee, amount) = (it.account, it.counterparty?, it.amount?);
                Some(Debit {
                    id: it.id,
                    time: it.time,
                    payer,
                    payee,
                    amount,
                    reference: it.reference,
                })
            });
            let found = self.search_page(debits, entry_count).await?;
            if found.is_some() || !page.has_more {
                return Ok(found);
            }
            query.cursor = Some(page.next_cursor);
        }
    }

    async fn search_statement(
        &self,
        payer: &AccountId,
        from: Option<Timestamp>,
    ) -> Result<Option<T>> {
        let (limit, direction) = (Some(MAX_PAGE_ITEMS), Some(Direction::Debit));
        let mut query = StatementQuery { from, to: None, direction, limit, cursor: None };
        loop {
            let page = match self.lane.client.get_account_statement(payer, &query).await {
                Err(error) if query.cursor.is_none() && error.has_code(ProblemCode::NotFound) => {
                    return Ok(None);
                }
                result => result?,
            };
            let entry_count = page.entries.len() + page.open_holds.len();
            let debits = page.entries.into_iter().filter_map(|it| {
                let (payer, payee, amount) = (payer.clone(), it.counterparty?, it.amount);
                Some(Debit {
                    id: it.id,
                    time: it.time,
                    payer,
                    payee,
                    amount,
                    reference: it.reference,
                })
            });
            let found = self.search_page(debits, entry_count).await?;
            if found.is_some() || page.next_cursor.is_none() {
                return Ok(found);
            }
            query.cursor = page.next_cursor;
        }
    }

    /// `entry_count` is the size of the page that has `debits`.
    async fn search_page(
        &self,
        debits: impl Iterator<Item = Debit>,
        entry_count: usize,
    ) -> Result<Option<T>> {
        self.entry_count.update(|count| count + entry_count);
        self.progress.inc(entry_count as u64);
        ensure!(
            self.entry_count.get() <= self.max_entry_count,
            "cannot check whether an earlier import paid these rows in a changed form: bank {} has \
             more than {} entries to search in {}.\n  \
             Pass --search-days with the age of the oldest file that this one may repeat, or 0 if \
             it repeats none; or pass a higher --max-search-entries.",
            self.lane.bank,
            self.max_entry_count,
            self.lane.region
        );
        let debits = debits.filter(|it| it.id.get_version_num() == DERIVED_ID_VERSION);
        let debits: Vec<_> = debits.collect();
        if debits.is_empty() { Ok(None) } else { (self.find_match)(self.lane, &debits).await }
    }
}
