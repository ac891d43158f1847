//! Records returns, each after the last return of its original. See
//! [`ReturnCursor`](zledger_types::service::ReturnCursor).

use std::collections::{BTreeSet, HashMap, HashSet};

use zledger_iso20022::{ReturnResult, ReturnSubmission};
use zledger_types::service::{ServiceError, Status, TransferRecord};
use zledger_types::{
    BankId, CredentialId, MAX_RETURN_COUNT, PaymentKey, Precondition, Receipt, Request, TransferId,
};

use crate::{Backend, error::Result, service::Service};

/// The memory for the lookup of every id that one return can have.
pub(crate) const RETURN_LOOKUP_BYTES: usize = MAX_RETURN_COUNT as usize * 96;

/// How often a rejection is decided again because a hold may have been refunded meanwhile.
const MAX_FAILURE_COUNT: usize = 16;

/// One return on its way to a result.
struct PendingReturn {
    index: usize,
    /// The id of each return that the original can have.
    ids: Vec<TransferId>,
    submission: ReturnSubmission,
}

impl<B: Backend> Service<B> {
    /// Returns the result of each of `items`, and the receipts of the recorded ones. The returns of
    /// one original are recorded in order.
    pub async fn record_returns(
        &self,
        credential: CredentialId,
        bank: BankId,
        items: Vec<ReturnSubmission>,
    ) -> Result<(Vec<ReturnResult>, Vec<Receipt>)> {
        let mut results = vec![ReturnResult::LimitReached; items.len()];
        let item_count = items.len();
        let create_pending = |(index, submission): (usize, ReturnSubmission)| PendingReturn {
            index,
            ids: submission.cursor.list_next_ids().collect(),
            submission,
        };
        let derive_ids =
            move || Ok(Vec::from_iter(items.into_iter().enumerate().map(create_pending)));
        let mut pending = self.run_job(item_count, derive_ids).await?;
        let keys =
            HashSet::from_iter(pending.iter().map(|PendingReturn { ids, submission, .. }| {
                (ids[0], submission.request.content.return_id.clone())
            }));
        let mut used_ids = HashSet::new();
        let run_rounds = async {
            let mut failure_count = 0;
            while !pending.is_empty() {
                let height = self.backend.get_status().height;
                let (requests, depends_on_hold) =
                    self.read_returns(bank, &mut pending, &keys, &used_ids, &mut results).await?;
                if requests.is_empty() {
                    continue;
                }
                let ids = Vec::from_iter(requests.iter().filter_map(|it| Some(it.get_key()?.id)));
                // A rejection is final, so it must not follow the refund of a return that it counts.
                let keys =
                    depends_on_hold.then_some(PaymentKey::RETURN_REFUND).into_iter().collect();
                let precondition = Precondition { height, keys, ..Precondition::default() };
                // The next round reads what each id has: this request, or one that won the race.
                match self.backend.submit_conditionally(credential, requests, precondition).await {
                    Err(ServiceError::PreconditionFailed(_))
                        if failure_count < MAX_FAILURE_COUNT =>
                    {
                        failure_count += 1;
                    }
                    result => used_ids.extend(result.map(|_| ids)?),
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
            Err(error @ ServiceError::UnknownOutcome(_)) => Err(error.into()),
            Err(error) if used_ids.is_empty() => Err(error.into()),
            Err(error) => Err(ServiceError::UnknownOutcome(error.to_string()).into()),
        }
    }

    /// Reads all ids of each of `pending`, removes those that have a result, and returns one
    /// request for each original. Each of `used_ids` has a request, which need not be a transfer.
    /// The flag says whether a request exceeds its original while one of its returns is held.
    /// `keys` has the `return_id` of each return of the message, under its original's first id.
    async fn read_returns(
        &self,
        bank: BankId,
        pending: &mut Vec<PendingReturn>,
        keys: &HashSet<(TransferId, String)>,
        used_ids: &HashSet<TransferId>,
        results: &mut [ReturnResult],
    ) -> std::result::Result<(Vec<Request>, bool), ServiceError> {
        let ids = BTreeSet::from_iter(
            pending.iter().flat_map(|pending_return| pending_return.ids.iter().copied()),
        );
        let records = self.read_sent_transfers(bank, Vec::from_iter(ids)).await?;
        let (mut originals, mut requests) = (HashSet::new(), Vec::new());
        let mut depends_on_hold = false;
        pending.retain(|PendingReturn { index, ids, submission }| {
            let returns = Vec::from_iter(ids.iter().filter_map(|id| records.get(id)));
            let is_in_message = |return_id: &str| keys.contains(&(ids[0], return_id.to_owned()));
            if let Some(result) = submission.resolve_result(&returns, is_in_message) {
                results[*index] = result;
                return false;
            }
            if originals.contains(&ids[0]) {
                return true;
            }
            let mut cursor = submission.cursor.clone();
            cursor.skip_used_ids(&records, used_ids);
            let Some(transfer) = cursor.create_transfer(&submission.request) else { return false };
            originals.insert(ids[0]);
            depends_on_hold |= transfer.amount.get() > cursor.returnable_amount()
                && returns.iter().any(|record| record.status == Status::Held);
            requests.push(Request::Transfer(transfer));
            true
        });
        Ok((requests, depends_on_hold))
    }

    /// Returns those of `ids` under which `bank` has sent a transfer from this region.
    pub async fn read_sent_transfers(
        &self,
        bank: BankId,
        ids: Vec<TransferId>,
    ) -> std::result::Result<HashMap<TransferId, TransferRecord>, ServiceError> {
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
