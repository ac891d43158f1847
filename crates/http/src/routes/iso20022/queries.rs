//! Answers a pacs.028 about payments that the bank sent, or else received.

use std::collections::{BTreeSet, HashMap};

use futures_util::{StreamExt, TryStreamExt, stream};
use zledger_api::ProblemCode;
use zledger_iso20022::StatusQuery;
use zledger_types::service::TransferRecord;
use zledger_types::{BankId, MAX_ATTEMPT_COUNT, Principal, TransferId};

use super::Answer;
use crate::{
    Backend,
    access::can_read_transfer,
    error::{Error, Result},
    service::{MAX_INLINE_ITEMS, Service},
};

/// The index is by sender, so a received payment costs one lookup for each member and id.
const MAX_LOOKUP_COUNT: usize = 1 << 21;
/// The number of members whose small lookups share one round trip to the leader.
const CONCURRENT_SENDER_COUNT: usize = 64;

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

pub(super) async fn respond_to_queries<B: Backend>(
    service: &Service<B>,
    bank: BankId,
    queries: Vec<StatusQuery>,
) -> Result<Answer> {
    let (genesis, item_count) = (service.renderer.genesis.clone(), queries.len());
    let sent = read_sent_records(service, bank, queries.iter()).await?;
    // A bank that passes a payment on has sent and received its UETR. Its own leg comes first.
    let is_sent: Vec<_> = (queries.iter())
        .map(|query| {
            sent.list_records(query).iter().any(|record| query.is_match(&record.transfer, &genesis))
        })
        .collect();
    let other_queries = queries.iter().zip(&is_sent).filter(|(_, is_sent)| !**is_sent);
    let other_ids = list_ids(other_queries.map(|(query, _)| query));
    let received = read_received_records(service, bank, other_ids).await?;
    let respond_to_query = move |(query, is_sent): (StatusQuery, bool)| {
        let records = if is_sent { &sent } else { &received }.list_records(&query);
        query.create_report(&records, bank, &genesis)
    };
    let create_reports =
        move || Ok(Vec::from_iter(queries.into_iter().zip(is_sent).map(respond_to_query)));
    let reports = service.run_job(item_count, create_reports).await?;
    let positions =
        reports.iter().filter_map(|report| Some(report.record.as_ref()?.position)).collect();
    let receipts = service.backend.create_receipts(bank, positions).await?;
    Ok((reports, receipts))
}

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
}

/// Reads the transfers with `ids`, of any member, that `bank` may read. Another region's rejected
/// attempts leave no record here, so the id of every attempt is looked up.
pub(super) async fn read_received_records<B: Backend>(
    service: &Service<B>,
    bank: BankId,
    ids: Vec<TransferId>,
) -> Result<Records> {
    let mut records = Records::default();
    if ids.is_empty() {
        return Ok(records);
    }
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
    }
    let id_count = ids.len();
    let add_attempt_ids =
        move || Ok(Vec::from_iter(ids.into_iter().flat_map(TransferId::list_attempt_ids)));
    let ids = service.run_job(id_count, add_attempt_ids).await?;
    let read_sender = |sender| {
        let (is_small, read) =
            (ids.len() <= MAX_INLINE_ITEMS, read_records(service, bank, sender, ids.clone()));
        async move { if is_small { read.await } else { service.proof_throttle.run_job(read).await } }
    };
    let mut reads =
        stream::iter(senders).map(read_sender).buffer_unordered(CONCURRENT_SENDER_COUNT);
    while let Some(found) = reads.try_next().await? {
        records.add_records(found);
    }
    Ok(records)
}

/// Reads the transfers of `sender` with `ids` that `bank` may read.
async fn read_records<B: Backend>(
    service: &Service<B>,
    bank: BankId,
    sender: BankId,
    ids: Vec<TransferId>,
) -> Result<Vec<TransferRecord>> {
    if ids.is_empty() {
        return Ok(Vec::new());
    }
    let records = service.backend.read_transfers(sender, ids).await?.into_iter().flatten();
    Ok(records.filter(|record| can_read_transfer(Principal::Bank(bank), record)).collect())
}
