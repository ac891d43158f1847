//! Reads of accounts and transfers.

mod remote_payments;

use std::io;
use std::sync::Arc;

use futures_channel::oneshot;
use zledger_state::Ledger;
use zledger_types::service::{RemoteAccount, ServiceError, TransferRecord};
use zledger_types::{
    Account, AccountId, BankId, PaymentLookup, PaymentRecords, Position, Receipt, RequestKey,
    TransferId,
};

use super::Service;
use crate::calls::{Address, Call, CallResult};
use crate::history::HistoryReader;
use crate::{ExecutorInput, Ports};

/// How long one mirror replica may take before the next is asked.
const MIRROR_REPLICA_TIMEOUT_US: u64 = 500_000;
/// A lookup of more accounts than this waits until the executor has no block to execute.
const MAX_SMALL_LOOKUP_SIZE: usize = 64;

impl<P: Ports> Service<P> {
    /// Reads accounts of this region, linearizably and all at one height.
    pub async fn read_accounts(
        &self,
        ids: Vec<AccountId>,
    ) -> Result<Vec<Option<Account>>, ServiceError> {
        let is_small = ids.len() <= MAX_SMALL_LOOKUP_SIZE;
        let look_up =
            move |ledger: &Ledger| ids.into_iter().map(|id| ledger.get_account(id)).collect();
        if is_small {
            return self.read_state(self.get_deadline_us(), look_up).await;
        }
        // Any later state is as good, because the executor has only committed blocks.
        self.wait_until_current().await?;
        let (sender, receiver) = oneshot::channel();
        let query = Box::new(move |ledger: &Ledger| _ = sender.send(look_up(ledger)));
        self.ports.send(ExecutorInput::LargeQuery(query));
        receiver.await.map_err(|_| self.describe_unavailability())
    }

    /// Reads an account of another region at the region's readable checkpoint. That number is
    /// read linearizably, so it never decreases between the reads of any client.
    pub async fn read_remote_account(
        &self,
        id: AccountId,
        min_checkpoint: u64,
    ) -> Result<RemoteAccount, ServiceError> {
        self.wait_until_current().await?;
        let context = &self.context;
        let view = context.history.get_view();
        if view.peers[id.region().index()].alarm.is_some() {
            let cause = "the account's region is stopped by an alarm";
            return Err(ServiceError::Stopped(cause.to_owned()));
        }
        let checkpoint = view.readable_checkpoint;
        if checkpoint < min_checkpoint.max(1) {
            return Err(ServiceError::Unavailable(format!(
                "remote accounts are readable at checkpoint {checkpoint}, which is below {}",
                min_checkpoint.max(1)
            )));
        }
        if self.is_before_loss(checkpoint)? {
            return Err(ServiceError::Unavailable(format!(
                "remote accounts are readable at checkpoint {checkpoint}, but the blocks that the \
                 region has lost may have served a later one"
            )));
        }
        // This replica comes first. A majority of the voters has the checkpoint. A call to a
        // replica that has crashed would wait for its timeout, so those come last.
        let mut mirror_replicas: Vec<_> =
            view.membership.get_current().members.keys().copied().collect();
        mirror_replicas.sort_by_cached_key(|&replica| {
            (!context.peer_versions.is_connected(replica), replica.wrapping_sub(context.replica()))
        });
        for replica in mirror_replicas.into_iter().map(Some) {
            let (mirror_replica, call) =
                (Address { region: context.region(), replica }, Call::ReadMirror(id, checkpoint));
            if let Ok(CallResult::Account(account)) =
                self.send_call(mirror_replica, call, MIRROR_REPLICA_TIMEOUT_US).await
            {
                return Ok(account);
            }
        }
        Err(ServiceError::Unavailable(format!(
            "no reachable mirror has the account's region at checkpoint {checkpoint}"
        )))
    }

    /// Returns whether checkpoint `number` has no head of this region from after its last loss. One
    /// that has is above all that the lost blocks had.
    fn is_before_loss(&self, number: u64) -> Result<bool, ServiceError> {
        let context = &self.context;
        let Some(record) = context.health.get_epoch_record() else { return Ok(false) };
        // An executed block may not be in the stored log yet, which can still have a replaced entry.
        let base_height = record.start.base.index;
        if context.get_stored_height() < base_height {
            return Err(ServiceError::Unavailable(format!(
                "block {base_height}, the base of the epoch, is not yet on this disk"
            )));
        }
        self.read_history(1, |_| {
            let height =
                context.history.read_cached_checkpoint(number)?.cut.get_height(context.region());
            Ok(crate::epoch::find_last_loss(context, height)?.is_some())
        })
    }

    /// Reads, linearizably, transfers of the sender `bank` that this region sent or received.
    /// An id has one record for each region in which `bank` has used it, this region's first.
    pub async fn read_transfers(
        &self,
        bank: BankId,
        ids: Vec<TransferId>,
    ) -> Result<Vec<Vec<TransferRecord>>, ServiceError> {
        self.wait_until_current().await?;
        let keys: Arc<[_]> = ids.into_iter().map(|id| RequestKey { bank, id }).collect();
        self.read_blocks(bank, keys.len(), &mut Vec::new(), move |reader| {
            find_transfers(&keys, reader)
        })
        .await
    }

    /// Reads payments of the sender `bank` as far as this replica has executed, which includes
    /// whatever an earlier linearizable read has seen.
    pub async fn find_payments(
        &self,
        bank: BankId,
        lookup: PaymentLookup,
    ) -> Result<PaymentRecords, ServiceError> {
        let item_count = lookup.ids.len() + lookup.keys.len();
        let item_count = lookup.keys.values().fold(item_count, |count, &limit| count.max(limit));
        let lookup = Arc::new(lookup);
        self.read_blocks(bank, item_count, &mut Vec::new(), move |reader| {
            reader.find_payments(bank, &lookup)
        })
        .await
    }

    /// Creates the receipt of a position that [`Self::read_transfers`] returned for `bank`.
    pub async fn create_receipt(
        &self,
        bank: BankId,
        position: Position,
    ) -> Result<Receipt, ServiceError> {
        Ok(self.create_receipts(bank, vec![position]).await?.remove(0))
    }

    /// Creates one receipt for each run of consecutive `positions`, and reads each block once.
    pub async fn create_receipts(
        &self,
        bank: BankId,
        mut positions: Vec<Position>,
    ) -> Result<Vec<Receipt>, ServiceError> {
        positions.sort_unstable();
        positions.dedup();
        let Some(last) = positions.last() else { return Ok(Vec::new()) };
        let signer = self.get_signer(last.height)?;
        self.read_blocks(bank, positions.len(), &mut Vec::new(), move |reader| {
            let mut receipts = Vec::new();
            for group in positions.chunk_by(|left, right| left.height == right.height) {
                let runs = group.chunk_by(|left, right| left.index + 1 == right.index);
                let ranges = runs.map(|run| run[0].index..run[0].index + run.len() as u32);
                receipts.extend(reader.create_receipts(
                    group[0],
                    &Vec::from_iter(ranges),
                    &signer,
                )?);
            }
            Ok(receipts)
        })
        .await
    }
}

fn find_transfers(
    keys: &[RequestKey],
    reader: &mut HistoryReader<'_>,
) -> io::Result<Vec<Vec<TransferRecord>>> {
    let mut records = vec![Vec::new(); keys.len()];
    for (key_index, position, time_ms, event) in reader.find_transfer_events(keys)? {
        records[key_index].push(reader.describe_transfer(position, time_ms, &event)?);
    }
    Ok(records)
}
