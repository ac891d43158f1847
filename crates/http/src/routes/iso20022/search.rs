//! Runs a [`Search`] as short jobs, so that other banks get their turns and a client can cancel it.

use futures_util::{StreamExt, TryStreamExt, stream};
use zledger_iso20022::{Search, SearchResults, SearchStep};
use zledger_types::{BankId, MAX_BATCH_SIZE, PaymentLookup, PaymentRecords};

use crate::{Backend, error::Result, service::Service};

/// Two for each thread that one bank can use, so that neither waits for the next job.
const CONCURRENT_STEP_COUNT: usize = 4;

/// Finds the records of `bank`'s message with `item_count` transactions, as far as this replica has
/// executed. `read_records` is called with transfer ids, at most `scan_budget` of them for scans.
pub(super) async fn run_search<B: Backend, Read: Future<Output = Result<PaymentRecords>>>(
    service: &Service<B>,
    bank: BankId,
    item_count: usize,
    search: Search,
    scan_budget: usize,
    read_records: impl Fn(PaymentLookup) -> Read,
) -> Result<SearchResults> {
    if search.is_empty() {
        return Ok(SearchResults::default());
    }
    let (lookup, search) =
        service.run_job(item_count, move || Ok((search.create_lookup(), search))).await?;
    let records = service.backend.find_payments(bank, lookup).await?;
    let create_steps = move || Ok(search.create_steps(&records, scan_budget));
    let (steps, read_records) = (service.run_job(item_count, create_steps).await?, &read_records);
    let run_step = |step: SearchStep| async move {
        let (mut results, lookup) =
            service.run_job(MAX_BATCH_SIZE, move || Ok(step.derive_ids())).await?;
        if !lookup.ids.is_empty() {
            results.retain_recorded(&read_records(lookup).await?);
        }
        Ok(results)
    };
    stream::iter(steps).map(run_step).buffer_unordered(CONCURRENT_STEP_COUNT).try_collect().await
}

/// Runs the complete search of the payments that `bank` has sent.
pub(super) async fn search_sent_records<B: Backend>(
    service: &Service<B>,
    bank: BankId,
    item_count: usize,
    search: Search,
) -> Result<SearchResults> {
    let read_records =
        |lookup| async move { Ok(service.backend.find_payments(bank, lookup).await?) };
    run_search(service, bank, item_count, search, usize::MAX, read_records).await
}
