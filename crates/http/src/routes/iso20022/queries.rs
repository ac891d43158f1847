//! Answers a pacs.028 about payments that the bank sent, or else received.

use std::collections::BTreeSet;

use futures_util::{StreamExt, TryStreamExt, stream};
use zledger_api::ProblemCode;
<<<<<<< HEAD
use zledger_iso20022::{QueryContext, StatusQuery};
use zledger_types::{
    BankId, Directory, PaymentKey, PaymentLookup, PaymentRecords, Principal, TransferRecord,
};
||||||| 8c602e51
use zledger_iso20022::StatusQuery;
use zledger_types::{BankId, Principal, TransferId, TransferRecord};
=======
use zledger_iso20022::StatusQuery;
use zledger_types::service::TransferRecord;
use zledger_types::{BankId, MAX_ATTEMPT_COUNT, Principal, TransferId};
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947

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
<<<<<<< HEAD
/// The number of a sender's newest payments with a quoted id that are compared with the query.
const SIMILAR_RECORD_COUNT: usize = 16;
||||||| 8c602e51

/// The records of each id.
#[derive(Default)]
struct Records(HashMap<TransferId, Vec<TransferRecord>>);

impl Records {
    fn add_records(&mut self, records: impl IntoIterator<Item = TransferRecord>) {
        for record in records {
            self.0.entry(record.transfer.id).or_default().push(record);
        }
    }

    fn list_records(&self, query: &StatusQuery) -> Vec<&TransferRecord> {
        query.list_transfer_ids().filter_map(|id| self.0.get(&id)).flatten().collect()
    }
}
=======

/// The records of each id. The id of a payment's first attempt has only its last attempt.
#[derive(Default)]
pub(super) struct Records(HashMap<TransferId, Vec<TransferRecord>>);

impl Records {
    fn add_records(&mut self, records: impl IntoIterator<Item = TransferRecord>) {
        let get_number =
            |record: &TransferRecord| record.transfer.get_attempt().map(|attempt| attempt.number);
        let get_source = |record: &TransferRecord| {
            (record.transfer.debit_account.bank(), record.transfer.debit_account.region())
        };
        for record in records {
            for id in BTreeSet::from([record.transfer.id, record.transfer.get_first_id()]) {
                let known = self.0.entry(id).or_default();
                match known
                    .iter_mut()
                    .find(|transfer_record| get_source(transfer_record) == get_source(&record))
                {
                    Some(other) if get_number(other) < get_number(&record) => {
                        *other = record.clone()
                    }
                    Some(_) => {}
                    None => known.push(record.clone()),
                }
            }
        }
    }

    pub fn list_records(&self, query: &StatusQuery) -> Vec<&TransferRecord> {
        query.list_transfer_ids().filter_map(|id| self.0.get(&id)).flatten().collect()
    }
}
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947

pub(super) async fn respond_to_queries<B: Backend>(
    service: &Service<B>,
    bank: BankId,
    queries: Vec<StatusQuery>,
) -> Result<Answer> {
    let (genesis, item_count) = (service.renderer.genesis.clone(), queries.len());
<<<<<<< HEAD
    // This read makes the later lookups linearizable.
    let directory = service.read_directory().await?;
    let (queries, sent) = read_sent_records(service, bank, queries).await?;
||||||| 8c602e51
    let mut sent = Records::default();
    sent.add_records(read_records(service, bank, bank, list_ids(queries.iter())).await?);
=======
    let sent = read_sent_records(service, bank, queries.iter()).await?;
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
    // A bank that passes a payment on has sent and received its UETR. Its own leg comes first.
    let context = QueryContext { genesis: &genesis, directory: &directory, bank };
    let is_sent: Vec<_> = (queries.iter())
        .map(|query| {
<<<<<<< HEAD
            let mut records = query.list_transfer_ids().flat_map(|id| sent.get_by_id(id));
            records.any(|record| query.is_answered_by(&record.transfer, context))
||||||| 8c602e51
            sent.list_records(query).iter().any(|it| query.is_match(&it.transfer, &genesis))
=======
            sent.list_records(query).iter().any(|record| query.is_match(&record.transfer, &genesis))
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
        })
        .collect();
<<<<<<< HEAD
    let other_queries = queries.iter().zip(&is_sent).filter(|it| !*it.1).map(|it| it.0);
    let sender_count = directory.list_banks().filter(|&(it, _)| it != bank).count();
    let lookup = create_lookup(other_queries);
    check_lookup_count(sender_count * lookup.ids.len())?;
    let received = read_received_records(service, bank, &directory, lookup).await?;
    let respond_to_query = move |(mut query, is_sent): (StatusQuery, bool)| {
        let mut records = list_records(&sent, &mut query);
        records.extend(if is_sent { Vec::new() } else { list_records(&received, &mut query) });
        query.create_report(
            &records,
            QueryContext { genesis: &genesis, directory: &directory, bank },
        )
||||||| 8c602e51
    let other_queries = queries.iter().zip(&is_sent).filter(|(_, is_sent)| !**is_sent);
    let other_ids = list_ids(other_queries.map(|(query, _)| query));
    let received = read_received_records(service, bank, other_ids).await?;
    let respond_to_query = move |(query, is_sent): (StatusQuery, bool)| {
        let mut records = sent.list_records(&query);
        records.extend(if is_sent { Vec::new() } else { received.list_records(&query) });
        query.create_report(&records, bank, &genesis)
=======
    let other_queries = queries.iter().zip(&is_sent).filter(|(_, is_sent)| !**is_sent);
    let other_ids = list_ids(other_queries.map(|(query, _)| query));
    let received = read_received_records(service, bank, other_ids).await?;
    let respond_to_query = move |(query, is_sent): (StatusQuery, bool)| {
        let records = if is_sent { &sent } else { &received }.list_records(&query);
        query.create_report(&records, bank, &genesis)
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
    };
    let create_reports =
        move || Ok(Vec::from_iter(queries.into_iter().zip(is_sent).map(respond_to_query)));
    let reports = service.run_job(item_count, create_reports).await?;
    let positions =
        reports.iter().filter_map(|report| Some(report.record.as_ref()?.position)).collect();
    let receipts = service.backend.create_receipts(bank, positions).await?;
    Ok((reports, receipts))
}

<<<<<<< HEAD
/// Returns `queries` with the records of the bank's own ids and keys.
async fn read_sent_records<B: Backend>(
    service: &Service<B>,
    bank: BankId,
    queries: Vec<StatusQuery>,
) -> Result<(Vec<StatusQuery>, PaymentRecords)> {
    let item_count = queries.len();
    let create = move || Ok((create_lookup(queries.iter()), queries));
    let (lookup, queries) = service.run_job(item_count, create).await?;
    Ok((queries, service.backend.find_payments(bank, lookup).await?))
||||||| 8c602e51
fn list_ids<'a>(queries: impl Iterator<Item = &'a StatusQuery>) -> Vec<TransferId> {
    Vec::from_iter(BTreeSet::from_iter(queries.flat_map(StatusQuery::list_transfer_ids)))
=======
/// Reads the transfers of `bank` that one of `queries` may name.
pub(super) async fn read_sent_records<'a, B: Backend>(
    service: &Service<B>,
    bank: BankId,
    queries: impl Iterator<Item = &'a StatusQuery>,
) -> Result<Records> {
    let (mut records, ids) = (Records::default(), list_ids(queries));
    records.add_records(read_records(service, bank, bank, ids).await?);
    let rejected = records.0.values().flatten().filter(|record| record.permits_attempt());
    let ids = rejected.flat_map(|record| record.transfer.id.list_attempt_ids().skip(1)).collect();
    records.add_records(read_records(service, bank, bank, ids).await?);
    Ok(records)
}

pub(super) fn list_ids<'a>(queries: impl Iterator<Item = &'a StatusQuery>) -> Vec<TransferId> {
    Vec::from_iter(BTreeSet::from_iter(queries.flat_map(StatusQuery::list_transfer_ids)))
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
}

<<<<<<< HEAD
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

fn create_lookup<'a>(queries: impl Iterator<Item = &'a StatusQuery> + Clone) -> PaymentLookup {
    let ids = BTreeSet::from_iter(queries.clone().flat_map(StatusQuery::list_transfer_ids));
    let keys = queries.flat_map(StatusQuery::list_keys).map(|key| (key, SIMILAR_RECORD_COUNT));
    PaymentLookup { ids: Vec::from_iter(ids), keys: keys.collect() }
}

/// Returns the records of `query`, and marks it if the lookup may have omitted some.
fn list_records<'a>(
    records: &'a PaymentRecords,
    query: &mut StatusQuery,
) -> Vec<&'a TransferRecord> {
    query.add_block_times(records);
    if query.list_keys().any(|key| records.get_by_key(key).len() >= SIMILAR_RECORD_COUNT) {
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
async fn read_received_records<B: Backend>(
||||||| 8c602e51
/// Reads the transfers with `ids` that any other member has sent to `bank`.
async fn read_received_records<B: Backend>(
=======
/// Reads the transfers with `ids`, of any member, that `bank` may read. Another region's rejected
/// attempts leave no record here, so the id of every attempt is looked up.
pub(super) async fn read_received_records<B: Backend>(
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
    service: &Service<B>,
    bank: BankId,
    directory: &Directory,
    lookup: PaymentLookup,
) -> Result<PaymentRecords> {
    let mut records = PaymentRecords::default();
    if lookup.ids.is_empty() {
        return Ok(records);
    }
<<<<<<< HEAD
    let senders: Vec<_> =
        directory.list_banks().map(|(it, _)| it).filter(|&it| it != bank).collect();
    let is_readable = |record: &TransferRecord| can_read_transfer(Principal::Bank(bank), record);
    // Another region can have a member that this region's directory still lacks.
    let keys = lookup.ids.iter().map(|&id| PaymentKey::from_unlisted_sender(id));
    let keys = keys.map(|key| (key, SIMILAR_RECORD_COUNT)).collect();
    let unlisted =
        service.backend.find_payments(bank, PaymentLookup { keys, ..Default::default() });
    for record in unlisted.await?.by_key.into_values().flatten().filter(is_readable) {
        if directory.get_home_region(record.transfer.debit_account.bank()).is_none() {
            records.by_id.entry(record.transfer.id).or_default().push(record);
        }
||||||| 8c602e51
    let directory = service.read_directory().await?;
    let senders: Vec<_> =
        directory.list_banks().map(|(it, _)| it).filter(|&it| it != bank).collect();
    let lookup_count = senders.len() * ids.len();
    if lookup_count > MAX_LOOKUP_COUNT {
        return Err(Error::new(
            ProblemCode::TooLarge,
            format!(
                "the TxInf about payments that the bank has not sent need {lookup_count} lookups, and \
             the limit is {MAX_LOOKUP_COUNT}; split the message"
            ),
        ));
=======
    let directory = service.read_directory().await?;
    let senders: Vec<_> = directory.list_banks().map(|(bank, _)| bank).collect();
    let lookup_count = senders.len() * ids.len() * usize::from(MAX_ATTEMPT_COUNT);
    if lookup_count > MAX_LOOKUP_COUNT {
        return Err(Error::new(
            ProblemCode::TooLarge,
            format!(
                "the TxInf about payments that the bank has not sent need {lookup_count} lookups, and \
             the limit is {MAX_LOOKUP_COUNT}; split the message"
            ),
        ));
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
    }
    let id_count = ids.len();
    let add_attempt_ids =
        move || Ok(Vec::from_iter(ids.into_iter().flat_map(TransferId::list_attempt_ids)));
    let ids = service.run_job(id_count, add_attempt_ids).await?;
    let read_sender = |sender| {
        let is_small = lookup.ids.len() + lookup.keys.len() <= MAX_INLINE_ITEMS;
        let read = service.backend.find_payments(sender, lookup.clone());
        async move { if is_small { read.await } else { service.proof_throttle.run_job(read).await } }
    };
    let mut reads =
        stream::iter(senders).map(read_sender).buffer_unordered(CONCURRENT_SENDER_COUNT);
    while let Some(found) = reads.try_next().await? {
        records.block_times_ms.extend(found.block_times_ms);
        for (id, list) in found.by_id {
            records.by_id.entry(id).or_default().extend(list.into_iter().filter(is_readable));
        }
        for (key, list) in found.by_key {
            records.by_key.entry(key).or_default().extend(list.into_iter().filter(is_readable));
        }
    }
    Ok(records)
}
