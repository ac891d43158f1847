//! Answers a pacs.028 about payments that the bank sent, or else received.

use std::collections::BTreeSet;

use futures_util::{StreamExt, TryStreamExt, stream};
use zledger_api::ProblemCode;
use zledger_iso20022::{QueryContext, StatusQuery};
use zledger_types::service::TransferRecord;
use zledger_types::{BankId, Directory, PaymentKey, PaymentLookup, PaymentRecords, Principal};

use super::Answer;
use crate::{
    Backend,
    access::can_read_transfer,
    error::{Error, Result},
    service::{MAX_INLINE_ITEMS, Service},
};

/// The index is by sender, so a received payment costs one lookup for each member and id.
const MAX_LOOKUP_COUNT: usize = 1 << 21;
/// The number of members whose lookups can wait for old blocks at once.
const CONCURRENT_SENDER_COUNT: usize = 64;
/// The number of a sender's newest payments with a quoted id that are compared with the query.
const SIMILAR_RECORD_COUNT: usize = 16;

/// The records of a lookup that the bank may read.
#[derive(Default)]
pub(super) struct SearchResult {
    records: PaymentRecords,
    /// The keys of which a sender may have more records than were read.
    truncated_keys: BTreeSet<PaymentKey>,
}

impl SearchResult {
    /// Adds the `found` records of one sender that satisfy `is_readable`.
    fn add_records(
        &mut self,
        found: PaymentRecords,
        is_readable: impl Fn(&TransferRecord) -> bool,
    ) {
        self.records.block_times_ms.extend(found.block_times_ms);
        for (id, list) in found.by_id {
            self.records.by_id.entry(id).or_default().extend(list.into_iter().filter(&is_readable));
        }
        for (key, list) in found.by_key {
            self.truncated_keys.extend((list.len() >= SIMILAR_RECORD_COUNT).then_some(key));
            self.records
                .by_key
                .entry(key)
                .or_default()
                .extend(list.into_iter().filter(&is_readable));
        }
    }
}

pub(super) async fn respond_to_queries<B: Backend>(
    service: &Service<B>,
    bank: BankId,
    queries: Vec<StatusQuery>,
) -> Result<Answer> {
    let (genesis, item_count) = (service.renderer.genesis.clone(), queries.len());
    // This read makes the later lookups linearizable.
    let directory = service.read_directory().await?;
    let (queries, sent) = read_sent_records(service, bank, queries, |query| query).await?;
    // A bank that passes a payment on has sent and received its UETR. Its own leg comes first.
    let context = QueryContext { genesis: &genesis, directory: &directory, bank };
    let is_sent: Vec<_> = (queries.iter())
        .map(|query| {
            let mut records = query.list_transfer_ids().flat_map(|id| sent.records.get_by_id(id));
            records.any(|record| query.is_answered_by(&record.transfer, context))
        })
        .collect();
    let other_queries = queries.iter().zip(&is_sent).filter(|it| !*it.1).map(|it| it.0);
    let lookup = create_lookup(other_queries);
    let received = read_received_records(service, bank, &directory, lookup).await?;
    let respond_to_query = move |(mut query, is_sent): (StatusQuery, bool)| {
        let mut records = list_records(&sent, &mut query);
        records.extend(if is_sent { Vec::new() } else { list_records(&received, &mut query) });
        query.create_report(
            &records,
            QueryContext { genesis: &genesis, directory: &directory, bank },
        )
    };
    let create_reports =
        move || Ok(Vec::from_iter(queries.into_iter().zip(is_sent).map(respond_to_query)));
    let reports = service.run_job(item_count, create_reports).await?;
    let positions =
        reports.iter().filter_map(|report| Some(report.record.as_ref()?.position)).collect();
    let receipts = service.backend.create_receipts(bank, positions).await?;
    Ok((reports, receipts))
}

/// Returns `items` with the records of the bank's own ids and keys that their queries have.
pub(super) async fn read_sent_records<B: Backend, Item: Send + 'static>(
    service: &Service<B>,
    bank: BankId,
    items: Vec<Item>,
    get_query: fn(&Item) -> &StatusQuery,
) -> Result<(Vec<Item>, SearchResult)> {
    let item_count = items.len();
    let create = move || Ok((create_lookup(items.iter().map(get_query)), items));
    let (lookup, items) = service.run_job(item_count, create).await?;
    let mut result = SearchResult::default();
    result.add_records(service.backend.find_payments(bank, lookup).await?, |_| true);
    Ok((items, result))
}

fn check_lookup_count(lookup_count: usize) -> Result<()> {
    if lookup_count <= MAX_LOOKUP_COUNT {
        return Ok(());
    }
    let detail = format!(
        "the TxInf about payments that the bank has not sent need {lookup_count} lookups, and the \
         limit is {MAX_LOOKUP_COUNT}; split the message"
    );
    Err(Error::new(ProblemCode::TooLarge, detail))
}

pub(super) fn create_lookup<'a>(
    queries: impl Iterator<Item = &'a StatusQuery> + Clone,
) -> PaymentLookup {
    let ids = BTreeSet::from_iter(queries.clone().flat_map(StatusQuery::list_transfer_ids));
    let keys = queries.flat_map(StatusQuery::list_keys).map(|key| (key, SIMILAR_RECORD_COUNT));
    PaymentLookup { ids: Vec::from_iter(ids), keys: keys.collect() }
}

/// Returns the records of `query`, and marks it if the lookup may have omitted some.
pub(super) fn list_records<'a>(
    SearchResult { records, truncated_keys }: &'a SearchResult,
    query: &mut StatusQuery,
) -> Vec<&'a TransferRecord> {
    query.add_block_times(records);
    if query.list_keys().any(|key| truncated_keys.contains(&key)) {
        query.mark_search_truncated();
    }
    let mut found: Vec<_> =
        query.list_transfer_ids().flat_map(|id| records.get_by_id(id)).collect();
    found.extend(query.list_keys().flat_map(|key| records.get_by_key(key)));
    found.sort_by_key(|record| record.position);
    found.dedup_by_key(|record| record.position);
    found
}

/// Reads the transfers of `lookup` that any other bank has sent to `bank`.
pub(super) async fn read_received_records<B: Backend>(
    service: &Service<B>,
    bank: BankId,
    directory: &Directory,
    lookup: PaymentLookup,
) -> Result<SearchResult> {
    let mut result = SearchResult::default();
    if lookup.ids.is_empty() {
        return Ok(result);
    }
    let senders: Vec<_> =
        directory.list_banks().map(|(it, _)| it).filter(|&it| it != bank).collect();
    check_lookup_count(senders.len() * lookup.ids.len())?;
    let is_readable = |record: &TransferRecord| can_read_transfer(Principal::Bank(bank), record);
    // Another region can have a member that this region's directory still lacks.
    let keys = lookup.ids.iter().map(|&id| PaymentKey::from_unlisted_sender(id));
    let keys = keys.map(|key| (key, SIMILAR_RECORD_COUNT)).collect();
    let unlisted =
        service.backend.find_payments(bank, PaymentLookup { keys, ..Default::default() });
    for record in unlisted.await?.by_key.into_values().flatten().filter(is_readable) {
        if directory.get_home_region(record.transfer.debit_account.bank()).is_none() {
            result.records.by_id.entry(record.transfer.id).or_default().push(record);
        }
    }
    let read_sender = |sender| {
        let is_small = lookup.ids.len() + lookup.keys.len() <= MAX_INLINE_ITEMS;
        let read = service.backend.find_payments(sender, lookup.clone());
        async move { if is_small { read.await } else { service.proof_throttle.run_job(read).await } }
    };
    let mut reads =
        stream::iter(senders).map(read_sender).buffer_unordered(CONCURRENT_SENDER_COUNT);
    while let Some(found) = reads.try_next().await? {
        result.add_records(found, is_readable);
    }
    Ok(result)
}
