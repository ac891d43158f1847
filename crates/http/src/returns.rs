//! Records returns, each after the highest used id of its original. See [`ReturnCursor`].

use std::collections::{BTreeSet, HashMap, HashSet};

use zledger_iso20022::ReturnResult;
use zledger_types::service::{
    ReceiptMode, ReturnCursor, ReturnRequest, ServiceError, TransferRecord,
};
use zledger_types::{BankId, CredentialId, Receipt, Request, TransferId};

use crate::{Backend, service::Service};

/// One return on its way to a result.
struct PendingReturn {
    index: usize,
    /// The id of each return that the original can have.
    ids: Vec<TransferId>,
    cursor: ReturnCursor,
    request: ReturnRequest,
}

impl<B: Backend> Service<B> {
    /// Returns the result of each of `items`, and the receipts of the recorded ones. The returns of
    /// one original are recorded in order.
    pub async fn record_returns(
        &self,
        credential: CredentialId,
        bank: BankId,
        items: Vec<(ReturnCursor, ReturnRequest)>,
    ) -> Result<(Vec<ReturnResult>, Vec<Receipt>), ServiceError> {
        let mut results = vec![ReturnResult::LimitReached; items.len()];
        let mut pending: Vec<_> = (items.into_iter().enumerate())
            .map(|(index, (cursor, request))| PendingReturn {
                index,
                ids: cursor.list_next_ids().collect(),
                cursor,
                request,
            })
            .collect();
        let mut used_ids = HashSet::new();
        let run_rounds = async {
            while !pending.is_empty() {
                let requests =
                    self.read_returns(bank, &mut pending, &used_ids, &mut results).await?;
                if !requests.is_empty() {
                    let ids = Vec::from_iter(
                        requests.iter().filter_map(|request| Some(request.get_key()?.id)),
                    );
                    // The next round reads what each id has: this request, or one that won the race.
                    self.backend.submit(credential, requests, ReceiptMode::Shared).await?;
                    used_ids.extend(ids);
                }
            }
            let positions = results.iter().filter_map(|result| match result {
                ReturnResult::Recorded(record) => Some(record.position),
                _ => None,
            });
            self.backend.create_receipts(bank, positions.collect()).await
        };
        match run_rounds.await {
            Ok(receipts) => Ok((results, receipts)),
            Err(error @ ServiceError::UnknownOutcome(_)) => Err(error),
            Err(error) if used_ids.is_empty() => Err(error),
            Err(error) => Err(ServiceError::UnknownOutcome(error.to_string())),
        }
    }

    /// Reads all ids of each of `pending`, removes those that have a result, and returns one
    /// request for each original. Each of `used_ids` has a request, which need not be a transfer.
    async fn read_returns(
        &self,
        bank: BankId,
        pending: &mut Vec<PendingReturn>,
        used_ids: &HashSet<TransferId>,
        results: &mut [ReturnResult],
    ) -> Result<Vec<Request>, ServiceError> {
        let ids = BTreeSet::from_iter(
            pending.iter().flat_map(|pending_return| pending_return.ids.iter().copied()),
        );
        let records = self.read_sent_transfers(bank, Vec::from_iter(ids)).await?;
        let (mut originals, mut requests) = (HashSet::new(), Vec::new());
        pending.retain(|PendingReturn { index, ids, cursor, request }| {
            let mut recorded = ids.iter().filter_map(|id| records.get(id));
            if let Some(record) = recorded.find(|record| request.has_key_of(&record.transfer)) {
                results[*index] = match request.is_recorded_as(&record.transfer) {
                    true => ReturnResult::Recorded(record.clone()),
                    false => ReturnResult::Conflict,
                };
                return false;
            }
            if ids.last().is_some_and(|id| records.contains_key(id) || used_ids.contains(id)) {
                return false;
            }
            if originals.insert(ids[0]) {
                let mut cursor = cursor.clone();
                cursor.skip_used_ids(&records, used_ids);
                requests.extend(cursor.create_transfer(request).map(Request::Transfer));
            }
            true
        });
        Ok(requests)
    }

    /// Returns those of `ids` under which `bank` has sent a transfer from this region.
    pub async fn read_sent_transfers(
        &self,
        bank: BankId,
        ids: Vec<TransferId>,
    ) -> Result<HashMap<TransferId, TransferRecord>, ServiceError> {
        if ids.is_empty() {
            return Ok(HashMap::new());
        }
        // One call reads each old block once, however many ids there are.
        let records = self.backend.read_transfers(bank, ids).await?.into_iter().flatten();
        let records =
            records.filter(|record| record.transfer.debit_account.region() == self.region);
        Ok(records.map(|record| (record.transfer.id, record)).collect())
    }
}
