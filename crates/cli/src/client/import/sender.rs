//! Sends rows in batches, and collects a result for each.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    rc::Rc,
    sync::LazyLock,
};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use indicatif::{MultiProgress, ProgressBar, ProgressFinish, ProgressStyle};
use zledger_client::{
    Client, Error, Origin,
    api::{
        BatchResult, MAX_BATCH_ITEMS, OutcomeStatus, Position, Problem, Reason, Transfer,
        TransferRequest, Uuid,
    },
};
use zledger_types::{BankId, Genesis, Limit};

use super::{Item, Options, Rows, receipts::ReceiptFile};

/// A shorter wait at a rate limit is not reported.
const MIN_REPORTED_WAIT_SECONDS: u32 = 3;

/// Lets a message interrupt whichever bar is drawn.
static PROGRESS_BARS: LazyLock<MultiProgress> = LazyLock::new(MultiProgress::new);

/// What became of one row.
#[derive(Clone)]
pub enum RowResult {
    /// `--dry-run` accepted it, and found no record of it.
    Valid,
    /// `--dry-run` found that its deadline has passed.
    Expired,
    /// The ledger recorded this outcome.
    Recorded(OutcomeStatus, Option<Reason>, Position),
    /// The file was refused, and an earlier import has paid this row.
    AlreadyImported(Position),
    /// Its id was used for other content.
    Conflict,
    /// It may have taken effect. The text is the cause.
    Unknown(Rc<str>),
    /// This run has not changed the ledger for it. The text is the cause.
    NotSent(Rc<str>),
}

/// The rows of one bank and region, which keep their order.
pub struct RowGroup {
    pub client: Client,
    pub region: String,
    pub bank: u16,
    pub row_indexes: Vec<usize>,
}

pub struct Sender<'a, T> {
    items: &'a [T],
    row_groups: Vec<RowGroup>,
}

impl<'a, T: Item + Clone> Sender<'a, T> {
    /// Loads the credential of every bank that has a row.
    pub fn new(options: &Options, rows: &'a Rows<T>) -> Result<Self> {
        let mut row_groups = BTreeMap::new();
        for (index, item) in rows.items.iter().enumerate() {
            let account = item.get_account();
            let (prefix, _) = account.rsplit_once(':').expect("the account id was validated");
            let row_group = match row_groups.entry(prefix) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    let session = options.open_owner_session(account);
                    let context = || format!("line {}; nothing was sent", rows.lines[index]);
                    let client = session.with_context(context)?.client;
                    let client = client.with_timeout_restart(accept_rate_limit_wait);
                    let (region, bank) = prefix.split_once(':').expect("it was validated");
                    let (region, bank) = (region.to_owned(), bank.parse()?);
                    entry.insert(RowGroup { client, region, bank, row_indexes: Vec::new() })
                }
            };
            row_group.row_indexes.push(index);
        }
        Ok(Self { items: &rows.items, row_groups: row_groups.into_values().collect() })
    }

    pub fn list_partitions(&self) -> &[RowGroup] {
        &self.row_groups
    }

    /// Returns the results in the order of the rows.
    pub async fn send_rows(&self, receipts: Option<&ReceiptFile>) -> Result<Vec<RowResult>> {
        let mut results = vec![RowResult::Valid; self.items.len()];
        let progress = self.create_progress_bar("Sending");
        let sends = self
            .row_groups
            .iter()
            .map(|row_group| self.send_partition(row_group, receipts, &progress));
        for (row_group, partition_results) in self.row_groups.iter().zip(try_join_all(sends).await?)
        {
            for (&index, result) in row_group.row_indexes.iter().zip(partition_results) {
                results[index] = result;
            }
        }
        Ok(results)
    }

    /// Stops at the first batch that fails, because later rows can depend on its money.
    async fn send_partition(
        &self,
        row_group: &RowGroup,
        receipts: Option<&ReceiptFile>,
        progress: &ProgressBar,
    ) -> Result<Vec<RowResult>> {
        let row_group_items: Vec<_> =
            row_group.row_indexes.iter().map(|&index| &self.items[index]).collect();
        let mut results = Vec::with_capacity(row_group_items.len());
        for items in split_into_batches(row_group, &row_group_items).await {
            let items: Vec<_> = items.iter().copied().cloned().collect();
            let reply = match T::send_batch(&row_group.client, &items).await {
                Ok(reply) => reply,
                Err(error) => {
                    let cause: Rc<str> = error.to_string().into();
                    if let Error::OutcomeUnknown(_) = error {
                        results
                            .resize(results.len() + items.len(), RowResult::Unknown(cause.clone()));
                    }
                    results.resize(row_group_items.len(), RowResult::NotSent(cause));
                    break;
                }
            };
            results.extend(reply.results.iter().map(|result| match result {
                BatchResult::Recorded(it) => {
                    RowResult::Recorded(it.status, it.reason, it.position.clone())
                }
                BatchResult::Failed { .. } => RowResult::Conflict,
            }));
            if let Some(file) = receipts
                && reply.results.iter().any(|result| matches!(result, BatchResult::Recorded(_)))
            {
                file.append_reply(&reply)
                    .context("cannot write to the --receipts file; run the import again")?;
            }
            progress.inc(reply.results.len() as u64);
        }
        Ok(results)
    }

    /// The bar is drawn only on a terminal.
    fn create_progress_bar(&self, message: &'static str) -> ProgressBar {
        let style = ProgressStyle::with_template("{msg} {wide_bar} {human_pos}/{human_len} {eta}");
        let progress = ProgressBar::new(self.items.len() as u64).with_message(message);
        let progress = PROGRESS_BARS.add(progress);
        progress.with_style(style.expect("a constant")).with_finish(ProgressFinish::AndClear)
    }
}

impl Sender<'_, TransferRequest> {
    /// Fails if a payee's bank is not a member, which would fail the payer's whole batch.
    pub async fn check_payee_banks(&self, genesis: &Genesis, lines: &[u64]) -> Result<()> {
        for row_group in &self.row_groups {
            let get_payee = |index: usize| &self.items[index].credit_account;
            let is_new = |&index: &usize| genesis.parse_account_id(get_payee(index)).is_err();
            let mut indexes = row_group.row_indexes.iter().copied().filter(is_new).peekable();
            if indexes.peek().is_none() {
                continue;
            }
            let banks = row_group.client.get_directory(&row_group.region).await?.banks;
            let is_member = |bank: BankId| banks.iter().any(|member| member.bank == bank.0);
            for (index, payee) in indexes.map(|index| (index, get_payee(index))) {
                (genesis.parse_account_id_with(payee, is_member)).with_context(|| {
                    format!("line {}: credit_account = {payee:?}", lines[index])
                })?;
            }
        }
        Ok(())
    }

    /// Returns the position of each row whose id the ledger has recorded, by the row's index.
    pub async fn find_recorded_rows(&self) -> Result<BTreeMap<usize, Position>> {
        self.find_transfers(|index| Some(self.items[index].id), |_, _| true).await
    }

    /// Looks up the id that `get_id` returns for the index of each row. Returns the position of each
    /// transfer that `is_match` accepts, by that index.
    pub async fn find_transfers(
        &self,
        get_id: impl Fn(usize) -> Option<Uuid>,
        is_match: impl Fn(usize, &Transfer) -> bool,
    ) -> Result<BTreeMap<usize, Position>> {
        self.map_transfers(get_id, |index, it| is_match(index, &it).then_some(it.position)).await
    }

    /// Like [`Self::find_transfers`], but returns what `convert` makes of each transfer.
    pub async fn map_transfers<V>(
        &self,
        get_id: impl Fn(usize) -> Option<Uuid>,
        convert: impl Fn(usize, Transfer) -> Option<V>,
    ) -> Result<BTreeMap<usize, V>> {
        let progress = self.create_progress_bar("Looking for earlier imports");
        let searches = self.row_groups.iter().map(async |row_group| {
            let mut values = Vec::new();
            for chunk in row_group.row_indexes.chunks(MAX_BATCH_ITEMS) {
                let (indexes, ids): (Vec<_>, Vec<_>) =
                    chunk.iter().filter_map(|&index| Some((index, get_id(index)?))).unzip();
                let transfers =
                    lookup_sent_transfers(&row_group.client, &row_group.region, &ids).await?;
                let found = indexes.into_iter().zip(transfers);
                values.extend(found.filter_map(|(index, it)| Some((index, convert(index, it?)?))));
                progress.inc(chunk.len() as u64);
            }
            anyhow::Ok(values)
        });
        Ok(try_join_all(searches).await?.into_iter().flatten().collect())
    }
}

/// Keeps each batch within half of the bank's share of an empty outbox. The replica refuses a batch
/// beyond that share however long its sender waits.
async fn split_into_batches<'a, 'b, T: Item>(
    row_group: &RowGroup,
    items: &'a [&'b T],
) -> Vec<&'a [&'b T]> {
    let mut max_hold_count = MAX_BATCH_ITEMS;
    // A region that does not answer also fails the first batch, which reports the cause.
    if items.iter().filter(|item| item.is_cross_region()).nth(1).is_some()
        && let Ok(status) = row_group.client.get_status(&row_group.region).await
        && let Some(capacity) = status.links.values().map(|link| link.max_buffered_count).min()
    {
        max_hold_count = (capacity / 4).clamp(1, MAX_BATCH_ITEMS as u64) as usize;
    }
    let (mut batches, mut remaining) = (Vec::new(), items);
    while !remaining.is_empty() {
        let max_length = remaining.len().min(MAX_BATCH_ITEMS);
        let mut hold_indexes = (0..max_length).filter(|&index| remaining[index].is_cross_region());
        batches
            .extend(remaining.split_off(..hold_indexes.nth(max_hold_count).unwrap_or(max_length)));
    }
    batches
}

/// Looks up transfers that the client's bank sent from `region`.
pub async fn lookup_sent_transfers(
    client: &Client,
    region: &str,
    ids: &[Uuid],
) -> Result<Vec<Option<Transfer>>, Error> {
    if ids.is_empty() {
        return Ok(Vec::new());
    }
    let origin = Origin { bank: None, source_region: Some(region) };
    client.lookup_transfers(region, ids, origin).await
}

/// Returns whether `problem` is a rate limit, which an import waits for whatever its timeout is.
fn accept_rate_limit_wait(problem: &Problem) -> bool {
    let rate_limits = [Limit::WriteBurst, Limit::RejectionBurst, Limit::PeakWritesPerSecond];
    let Problem { limit: Some(name), retry_after_seconds: Some(seconds), .. } = problem else {
        return false;
    };
    let is_rate_limit = rate_limits.iter().any(|limit| limit.get_name() == name);
    if is_rate_limit && *seconds >= MIN_REPORTED_WAIT_SECONDS {
        PROGRESS_BARS.suspend(|| eprintln!("waiting for {seconds} s: {}", problem.detail));
    }
    is_rate_limit
}
