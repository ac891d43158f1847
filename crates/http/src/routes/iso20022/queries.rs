//! Answers a pacs.028 about payments that the bank sent, or else received.

use std::collections::{BTreeSet, HashMap};

use futures_util::{StreamExt, TryStreamExt, stream};
use zledger_api::ProblemCode;
use zledger_iso20022::StatusQuery;
use zledger_types::{BankId, Principal, TransferId, TransferRecord};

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

pub(super) async fn respond_to_queries<B: Backend>(
    service: &Service<B>,
    bank: BankId,
    queries: Vec<StatusQuery>,
) -> Result<Answer> {
    let (genesis, item_count) = (service.renderer.genesis.clone(), queries.len());
    let mut sent = Records::default();
    sent.add_records(read_records(service, bank, bank, list_ids(queries.iter())).await?);
    // A bank that passes a payment on has sent and received its UETR. Its own leg comes first.
    let is_sent: Vec<_> = (queries.iter())
        .map(|query| {
            sent.list_records(query).iter().any(|it| query.is_match(&it.transfer, &genesis))
        })
        .collect();
    let other_queries = queries.iter().zip(&is_sent).filter(|(_, is_sent)| !**is_sent);
    let other_ids = list_ids(other_queries.map(|(query, _)| query));
    let received = read_received_records(service, bank, other_ids).await?;
    let respond_to_query = move |(query, is_sent): (StatusQuery, bool)| {
        let mut records = sent.list_records(&query);
        records.extend(if is_sent { Vec::new() } else { received.list_records(&query) });
        query.create_report(&records, bank, &genesis)
    };
    let create_reports =
        move || Ok(Vec::from_iter(queries.into_iter().zip(is_sent).map(respond_to_query)));
    let reports = service.run_job(item_count, create_reports).await?;
    let positions = reports.iter().filter_map(|it| Some(it.record.as_ref()?.position)).collect();
    let receipts = service.backend.create_receipts(bank, positions).await?;
    Ok((reports, receipts))
}

fn list_ids<'a>(queries: impl Iterator<Item = &'a StatusQuery>) -> Vec<TransferId> {
    Vec::from_iter(BTreeSet::from_iter(queries.flat_map(StatusQuery::list_transfer_ids)))
}

/// Reads the transfers with `ids` that any other member has sent to `bank`.
async fn read_received_records<B: Backend>(
    service: &Service<B>,
    bank: BankId,
    ids: Vec<TransferId>,
) -> Result<Records> {
    let mut records = Records::default();
    if ids.is_empty() {
        return Ok(records);
    }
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
    }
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
