//! Sends rows in batches, and collects a result for each.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    path::Path,
    rc::Rc,
};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use zledger_client::{
    Client, Error, Origin,
    api::{
        BatchReply, BatchResult, MAX_BATCH_ITEMS, OutcomeStatus, Position, Problem, ProblemCode,
        Reason, Transfer, TransferRequest, Uuid,
    },
};
use zledger_types::{BankId, Genesis, Limit};

use super::{FileArguments, Item, Options, Rows, receipts::ReceiptFile};

/// What became of one row.
#[derive(Clone)]
pub enum RowResult {
    /// `--dry-run` accepted it.
    Valid,
    /// The ledger recorded this outcome.
    Recorded(OutcomeStatus, Option<Reason>, Position),
    /// Its id was used for other content.
    Conflict,
    /// It may have taken effect. The text is the cause.
    Unknown(Rc<str>),
    /// This run has not changed the ledger for it. The text is the cause.
    NotSent(Rc<str>),
}

impl RowResult {
    /// Returns whether repeating the import would tell nothing more about whether the row is paid.
    pub fn is_definite(&self) -> bool {
        !matches!(self, Self::Unknown(_) | Self::NotSent(_))
    }
}

/// The rows of one bank and region, which keep their order.
pub struct PriorityClass {
    pub client: Client,
    pub region: String,
    pub bank: u16,
    pub row_indexes: Vec<usize>,
}

pub struct Sender<'a, T> {
    items: &'a [T],
    lanes: Vec<PriorityClass>,
}

impl<'a, T: Item + Clone> Sender<'a, T> {
    /// Loads the credential of every bank that has a row.
    pub fn new(options: &Options, rows: &'a Rows<T>) -> Result<Self> {
        let mut lanes = BTreeMap::new();
        for (index, item) in rows.items.iter().enumerate() {
            let account = item.get_account();
            let (prefix, _) = account.rsplit_once(':').expect("the account id was validated");
            let lane = match lanes.entry(prefix) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    let session = options.open_owner_session(account);
                    let context = || format!("line {}; nothing was sent", rows.lines[index]);
                    let client = session.with_context(context)?.client;
                    let (region, bank) = prefix.split_once(':').expect("it was validated");
                    let (region, bank) = (region.to_owned(), bank.parse()?);
                    entry.insert(PriorityClass { client, region, bank, row_indexes: Vec::new() })
                }
            };
            lane.row_indexes.push(index);
        }
        Ok(Self { items: &rows.items, lanes: lanes.into_values().collect() })
    }

    pub fn list_partitions(&self) -> &[PriorityClass] {
        &self.lanes
    }

    /// Returns the results in the order of the rows.
    pub async fn send_rows(&self, arguments: &FileArguments) -> Result<Vec<RowResult>> {
        let mut results = vec![RowResult::Valid; self.items.len()];
        if arguments.dry_run {
            return Ok(results);
        }
        let receipts = arguments.receipts.as_deref().map(open_receipt_file).transpose()?;
        let progress = self.create_progress_bar("Sending");
        let sends =
            self.lanes.iter().map(|it| self.send_partition(it, receipts.as_ref(), &progress));
        for (lane, partition_results) in self.lanes.iter().zip(try_join_all(sends).await?) {
            for (&index, result) in lane.row_indexes.iter().zip(partition_results) {
                results[index] = result;
            }
        }
        Ok(results)
    }

    /// Stops at the first batch that fails, because later rows can depend on its money.
    async fn send_partition(
        &self,
        lane: &PriorityClass,
        receipts: Option<&ReceiptFile>,
        progress: &ProgressBar,
    ) -> Result<Vec<RowResult>> {
        let mut results = Vec::with_capacity(lane.row_indexes.len());
        for indexes in lane.row_indexes.chunks(MAX_BATCH_ITEMS) {
            let items: Vec<_> = indexes.iter().map(|&index| self.items[index].clone()).collect();
            let reply = match send_within_limits(&lane.client, &items, progress).await {
                Ok(reply) => reply,
                Err(error) => {
                    let cause: Rc<str> = error.to_string().into();
                    if let Error::OutcomeUnknown(_) = error {
                        results
                            .resize(results.len() + items.len(), RowResult::Unknown(cause.clone()));
                    }
                    results.resize(lane.row_indexes.len(), RowResult::NotSent(cause));
                    break;
                }
            };
            if let Some(file) = receipts.filter(|_| !reply.receipts.is_empty()) {
                file.append_reply(&reply)
                    .context("cannot write to the --receipts file; run the import again")?;
            }
            results.extend(reply.results.into_iter().map(|result| match result {
                BatchResult::Recorded(it) => RowResult::Recorded(it.status, it.reason, it.position),
                BatchResult::Failed { .. } => RowResult::Conflict,
            }));
            progress.inc(items.len() as u64);
        }
        Ok(results)
    }

    /// The bar is drawn only on a terminal.
    fn create_progress_bar(&self, message: &'static str) -> ProgressBar {
        let style = ProgressStyle::with_template("{msg} {wide_bar} {human_pos}/{human_len} {eta}");
        let progress = ProgressBar::new(self.items.len() as u64).with_message(message);
        progress.with_style(style.expect("a constant")).with_finish(ProgressFinish::AndClear)
    }
}

impl Sender<'_, TransferRequest> {
    /// Fails if a payee's bank is not a member, which would fail the payer's whole batch.
    pub async fn check_payee_banks(&self, genesis: &Genesis, lines: &[u64]) -> Result<()> {
        for lane in &self.lanes {
            let get_payee = |index: usize| &self.items[index].credit_account;
            let is_new = |&index: &usize| genesis.parse_account_id(get_payee(index)).is_err();
            let mut indexes = lane.row_indexes.iter().copied().filter(is_new).peekable();
            if indexes.peek().is_none() {
                continue;
            }
            let banks = lane.client.get_directory(&lane.region).await?.banks;
            let is_member = |bank: BankId| banks.iter().any(|member| member.bank == bank.0);
            for (index, payee) in indexes.map(|index| (index, get_payee(index))) {
                (genesis.parse_account_id_with(payee, is_member)).with_context(|| {
                    format!("line {}: credit_account = {payee:?}", lines[index])
                })?;
            }
        }
        Ok(())
    }

    /// Returns the indexes of the rows whose ids the ledger has recorded.
    pub async fn find_recorded_rows(&self) -> Result<Vec<usize>> {
        let progress = self.create_progress_bar("Looking for earlier imports");
        let searches = self.lanes.iter().map(async |lane| {
            let mut recorded_indexes = Vec::new();
            for indexes in lane.row_indexes.chunks(MAX_BATCH_ITEMS) {
                let ids: Vec<_> = indexes.iter().map(|&index| self.items[index].id).collect();
                let transfers = lookup_sent_transfers(&lane.client, &lane.region, &ids).await?;
                let pairs = indexes.iter().zip(transfers);
                recorded_indexes.extend(pairs.filter_map(|(&index, found)| found.map(|_| index)));
                progress.inc(ids.len() as u64);
            }
            anyhow::Ok(recorded_indexes)
        });
        Ok(try_join_all(searches).await?.concat())
    }
}

/// Looks up transfers that the client's bank sent from `region`. It names the source region only if
/// it must, because a replica of release 0.1.0 refuses that.
pub async fn lookup_sent_transfers(
    client: &Client,
    region: &str,
    ids: &[Uuid],
) -> Result<Vec<Option<Transfer>>, Error> {
    let transfers = match client.lookup_transfers(region, ids, None).await {
        Err(error) if error.has_code(ProblemCode::AmbiguousId) => {
            let origin = Origin { bank: None, source_region: Some(region) };
            client.lookup_transfers(region, ids, origin).await
        }
        result => result,
    };
    let is_sent = |transfer: &Transfer| transfer.debit_account.get_region() == region;
    Ok(transfers?.into_iter().map(|transfer| transfer.filter(is_sent)).collect())
}

/// Sends a batch, and waits for a rate limit for as long as that takes, whatever the timeout.
async fn send_within_limits<T: Item>(
    client: &Client,
    items: &[T],
    progress: &ProgressBar,
) -> Result<BatchReply<T::Id>, Error> {
    let rate_limits = [Limit::WriteBurst, Limit::RejectionBurst, Limit::PeakWritesPerSecond];
    loop {
        let result = T::send_batch(client, items).await;
        let Some(problem @ Problem { limit: Some(name), retry_after_seconds: Some(seconds), .. }) =
            result.as_ref().err().and_then(Error::get_problem)
        else {
            return result;
        };
        if !rate_limits.iter().any(|limit| limit.get_name() == name) {
            return result;
        }
        progress.suspend(|| eprintln!("waiting for {seconds} s: {}", problem.detail));
        tokio::time::sleep(std::time::Duration::from_secs((*seconds).into())).await;
    }
}

fn open_receipt_file(path: &Path) -> Result<ReceiptFile> {
    let file = ReceiptFile::open(path);
    file.with_context(|| format!("cannot open {}; nothing was sent", path.display()))
}
