//! A search of the ledger's history, for imported rows that no marker or id leads to.
//!
//! It reads everything that the user has not excluded, or fails. It never reports that there is no
//! match in a history of which it has read only a part.

use std::{cell::Cell, collections::BTreeSet};

use anyhow::{Result, ensure};
use clap::Args;
use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use jiff::{SignedDuration, Timestamp};
use tokio::sync::RwLock;
use zledger_client::{
    FeedQuery, ListQuery, StatementQuery,
    api::{
        AccountId, Amount, Direction, EntryKind, MAX_PAGE_ITEMS, Position, ProblemCode, Transfer,
        TransferRequest, Uuid,
    },
};

use super::sender::RowGroup;

/// With more payers in a row group, the bank's feed replaces one request for each payer's statement.
const MAX_STATEMENT_COUNT: usize = 256;
const CONCURRENT_STATEMENT_COUNT: usize = 8;
/// The first pages of statements are read concurrently, and together fit a slow link.
const FIRST_PAGE_ITEMS: usize = 32;

#[derive(Args)]
pub struct SearchArguments {
    /// Search only the debits of this many days for rows that a release before 0.4.0 imported, or
    /// that a readmission rebuilt. 0 searches nothing [default: the whole history]
    #[arg(long, value_name = "DAYS")]
    search_days: Option<u16>,
    /// Refuse the import if that search needs more entries of one bank and region
    #[arg(long, value_name = "COUNT", default_value_t = 5_000_000)]
    max_search_entries: usize,
}

impl SearchArguments {
    pub fn is_disabled(&self) -> bool {
        self.search_days == Some(0)
    }

    fn get_start_time(&self) -> Option<Timestamp> {
        let hours = self.search_days.map(|days| 24 * i64::from(days));
        hours.map(|hours| Timestamp::now() - SignedDuration::from_hours(hours))
    }

    fn check_entry_count(&self, row_group: &RowGroup, entry_count: usize) -> Result<()> {
        ensure!(
            entry_count <= self.max_search_entries,
            "cannot check whether these rows were imported before: bank {} has \
             more than {} entries to search in {}.\n  \
             Pass --search-days with the age of the oldest file that this one may repeat, or 0 if \
             it repeats none; or pass a higher --max-search-entries.",
            row_group.bank,
            self.max_search_entries,
            row_group.region
        );
        Ok(())
    }
}

/// Reads every page of `query` in the period of `arguments`, and returns what `is_match` accepts.
pub async fn list_transfers(
    row_group: &RowGroup,
    query: ListQuery,
    arguments: &SearchArguments,
    is_match: impl Fn(&Transfer) -> bool,
) -> Result<Vec<Transfer>> {
    let mut query = ListQuery { from: arguments.get_start_time(), ..query };
    let (mut transfers, mut entry_count) = (Vec::new(), 0);
    loop {
        let page = row_group.client.list_transfers(&row_group.region, &query).await?;
        entry_count += page.items.len();
        arguments.check_entry_count(row_group, entry_count)?;
        transfers.extend(page.items.into_iter().filter(&is_match));
        if page.next_cursor.is_none() {
            return Ok(transfers);
        }
        query.cursor = page.next_cursor;
    }
}

/// Whose debits can match.
#[derive(Clone, Copy, PartialEq)]
pub enum SearchScope {
    /// Those of the file's debit accounts.
    Payers,
    /// Those of every account of the file's banks, unless `--search-days` is given.
    Banks,
}

/// A transfer that was settled or held.
pub struct Debit {
    pub id: Uuid,
    pub time: Timestamp,
    /// The height of its block in the payer's region.
    pub height: u64,
    pub payer: AccountId,
    pub payee: AccountId,
    pub amount: Amount,
    pub reference: Option<String>,
}

/// Calls `find_match` with non-empty pages of debits, and returns one of its matches. Each of
/// `row_groups` has the last block height to search.
pub async fn search_debits<T>(
    row_groups: impl Iterator<Item = (&RowGroup, u64)>,
    transfers: &[TransferRequest],
    arguments: &SearchArguments,
    scope: SearchScope,
    find_match: impl AsyncFn(&RowGroup, &[Debit]) -> Result<Option<T>>,
) -> Result<Option<T>> {
    if arguments.is_disabled() {
        return Ok(None);
    }
    let from = arguments.get_start_time();
    let style = ProgressStyle::with_template("Searching earlier debits: {human_pos} entries");
    let progress = ProgressBar::no_length().with_style(style.expect("a constant"));
    let progress = progress.with_finish(ProgressFinish::AndClear);
    let searches = row_groups.map(async |(row_group, max_height)| {
        let search = PartitionSearch {
            row_group,
            max_height,
            find_match: &find_match,
            progress: &progress,
            arguments,
            entry_count: Cell::new(0),
            link_lock: RwLock::new(()),
        };
        let payers = row_group.row_indexes.iter().map(|&index| &transfers[index].debit_account);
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
    row_group: &'a RowGroup,
    max_height: u64,
    find_match: &'a F,
    progress: &'a ProgressBar,
    arguments: &'a SearchArguments,
    entry_count: Cell<usize>,
    /// Exclusive while a full page is read, whose timeouts need the whole of a slow link.
    link_lock: RwLock<()>,
}

impl<T, F: AsyncFn(&RowGroup, &[Debit]) -> Result<Option<T>>> PartitionSearch<'_, F> {
    async fn search_feed(&self) -> Result<Option<T>> {
        let mut query = FeedQuery { limit: Some(MAX_PAGE_ITEMS), ..FeedQuery::default() };
        loop {
            let page = self.row_group.client.get_events(&self.row_group.region, &query).await?;
            let entry_count = page.events.len();
            let is_last = page.events.last().is_some_and(|it| self.is_past_end(&it.position));
            let events = page.events.into_iter();
            let events = events.filter(|it| matches!(it.kind, EntryKind::Debit | EntryKind::Hold));
            let debits = events.filter_map(|it| {
                let (payer, payee, amount) = (it.account, it.counterparty?, it.amount?);
                Some(Debit {
                    id: it.id,
                    time: it.time,
                    height: it.position.height,
                    payer,
                    payee,
                    amount,
                    reference: it.reference,
                })
            });
            let found = self.search_page(debits, entry_count).await?;
            if found.is_some() || is_last || !page.has_more {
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
        let (limit, direction) = (Some(FIRST_PAGE_ITEMS), Some(Direction::Debit));
        let mut query = StatementQuery { from, to: None, direction, limit, cursor: None };
        loop {
            let read = self.row_group.client.get_account_statement(payer, &query);
            let result = if query.cursor.is_none() {
                let _guard = self.link_lock.read().await;
                read.await
            } else {
                let _guard = self.link_lock.write().await;
                read.await
            };
            let page = match result {
                Err(error) if query.cursor.is_none() && error.has_code(ProblemCode::NotFound) => {
                    return Ok(None);
                }
                result => result?,
            };
            let entry_count = page.entries.len() + page.open_holds.len();
            let is_last = page.entries.last().is_some_and(|it| self.is_past_end(&it.position));
            let debits = page.entries.into_iter().filter_map(|it| {
                let (payer, payee, amount) = (payer.clone(), it.counterparty?, it.amount);
                Some(Debit {
                    id: it.id,
                    time: it.time,
                    height: it.position.height,
                    payer,
                    payee,
                    amount,
                    reference: it.reference,
                })
            });
            let found = self.search_page(debits, entry_count).await?;
            if found.is_some() || is_last || page.next_cursor.is_none() {
                return Ok(found);
            }
            (query.cursor, query.limit) = (page.next_cursor, Some(MAX_PAGE_ITEMS));
        }
    }

    fn is_past_end(&self, position: &Position) -> bool {
        *position.region == *self.row_group.region && position.height > self.max_height
    }

    /// `entry_count` is the size of the page that has `debits`.
    async fn search_page(
        &self,
        debits: impl Iterator<Item = Debit>,
        entry_count: usize,
    ) -> Result<Option<T>> {
        self.entry_count.update(|count| count + entry_count);
        self.progress.inc(entry_count as u64);
        self.arguments.check_entry_count(self.row_group, self.entry_count.get())?;
        let debits: Vec<_> = debits.filter(|it| it.height <= self.max_height).collect();
        if debits.is_empty() { Ok(None) } else { (self.find_match)(self.row_group, &debits).await }
    }
}
