//! Reads of accounts and transfers.

use std::io;
use std::sync::Arc;

use futures_channel::oneshot;
use zledger_state::Ledger;
use zledger_types::service::{RemoteAccount, ServiceError, TransferRecord};
use zledger_types::{
    Account, AccountId, BankId, LinkMode, PaymentLookup, PaymentRecords, Position, Receipt,
    RegionId, RequestKey, Transfer, TransferId,
};

use super::Service;
use crate::calls::{Address, Call, CallResult};
use crate::history::HistoryReader;
use crate::{CallInput, ExecutorInput, Ports};

/// How long one mirror replica may take before the next is asked.
const MIRROR_REPLICA_TIMEOUT_US: u64 = 500_000;
/// The time that one id or key of a lookup, and its share of the result, take on a link of 256 kbit/s.
const LOOKUP_KEY_TRANSMISSION_US: u64 = 1_000;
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
        if context.health.get_epoch_record().is_none() {
            return Ok(false);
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

    /// Reads the time at which each of the holds of `bank` at `positions` was released.
    pub async fn read_release_times(
        &self,
        bank: BankId,
        positions: Vec<Position>,
    ) -> Result<Vec<Option<u64>>, ServiceError> {
        self.read_blocks(bank, positions.len(), &mut Vec::new(), move |reader| {
            positions.iter().map(|&position| reader.find_release_time(position)).collect()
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

    /// Reads, linearizably, the transfers of the sender `bank` that match `lookup` in the other
    /// regions that may have debited it, or in all others if `is_flagged`. It fails unless each of
    /// those answers.
    pub async fn find_remote_payments(
        &self,
        bank: BankId,
        lookup: PaymentLookup,
        is_flagged: bool,
    ) -> Result<Vec<Transfer>, ServiceError> {
        let (context, view) = (&self.context, self.context.history.get_view());
        // `may_have_debits` ignores JSON transfers, which can be the original of a flagged payment.
        let is_checked = |it| {
            it != context.region() && (is_flagged || view.administration.may_have_debits(it, bank))
        };
        let regions = || context.genesis.region_ids().filter(|&it| is_checked(it));
        let create_error = |region| {
            let name = context.genesis.get_region_name(region);
            ServiceError::Unavailable(format!("{name} has not answered"))
        };
        let has_alarm = |region: RegionId| view.peers[region.index()].alarm.is_some();
        if let Some(region) = regions().find(|&it| has_alarm(it) || has_alarm(context.region())) {
            return Err(ServiceError::Unavailable(format!(
                "an alarm has stopped the link to {}; the treasury must first give the bank the \
                 debit scope home",
                context.genesis.get_region_name(region)
            )));
        }
        if let Some(region) = regions().find(|&it| self.is_unreachable(it)) {
            return Err(create_error(region));
        }
        // It covers the callee's read, the round trip and one retransmission, and `lookup`.
        let timeout_us = context.settings.get_request_timeout_us()
            + 2 * 1000 * context.get_link_settings(&view).enter_rtt_ms
            + (lookup.ids.len() + lookup.keys.len()) as u64 * LOOKUP_KEY_TRANSMISSION_US;
        let start_call = |region| {
            let (to, (reply, receiver)) = (Address { region, replica: None }, oneshot::channel());
            let call = Call::FindPayments(bank, lookup.clone());
            self.ports.send(CallInput::Start { to, call, timeout_us, reply });
            (region, receiver)
        };
        let mut transfers = Vec::new();
        for (region, receiver) in Vec::from_iter(regions().map(start_call)) {
            match receiver.await {
                Ok(CallResult::Payments(found)) => transfers.extend(found),
                _ => return Err(create_error(region)),
            }
        }
        Ok(transfers)
    }

    /// Returns whether a call to `region` could only time out. The link's mode alone does not show
    /// that: an autonomous link that is slow or has a detour still carries calls.
    fn is_unreachable(&self, region: RegionId) -> bool {
        let link = self.context.history.get_view().peers[region.index()].link;
        let gateway = self.context.gateway.get();
        link.mode == LinkMode::Autonomous
            && gateway.round_trips_ms.get(region.index()).copied().flatten().is_none()
            && !gateway.detours.contains_key(&region)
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
