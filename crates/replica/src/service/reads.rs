//! Reads of accounts and transfers.

use std::io;

use zledger_types::{
    Account, AccountId, BankId, Position, Receipt, RemoteAccount, RequestKey, ServiceError,
    TransferId, TransferRecord,
};

use super::Service;
use crate::Ports;
use crate::calls::{Address, Call, CallResult};
use crate::history::{HistoryReader, Side};

/// How long one mirror holder may take before the next is asked.
const HOLDER_TIMEOUT_US: u64 = 500_000;

impl<P: Ports> Service<P> {
    /// Reads accounts of this region, linearizably and all at one height.
    pub async fn read_accounts(
        &self,
        ids: Vec<AccountId>,
    ) -> Result<Vec<Option<Account>>, ServiceError> {
        self.read_state(self.get_deadline_us(), move |ledger| {
            ids.into_iter().map(|id| ledger.get_account(id)).collect()
        })
        .await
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
        let checkpoint = context.history.get_view().readable_checkpoint;
        if checkpoint < min_checkpoint.max(1) {
            return Err(ServiceError::Unavailable(format!(
                "remote accounts are readable at checkpoint {checkpoint}, which is below {}",
                min_checkpoint.max(1)
            )));
        }
        let holder_count = context.settings.mirror_holder_count.min(context.replica_count());
        for offset in 0..holder_count {
            let replica = Some((context.replica() + offset) % holder_count);
            let (holder, call) =
                (Address { region: context.region(), replica }, Call::ReadMirror(id, checkpoint));
            if let Ok(CallResult::Account(account)) =
                self.call(holder, call, HOLDER_TIMEOUT_US).await
            {
                return Ok(account);
            }
        }
        Err(ServiceError::Unavailable(format!("no reachable mirror has checkpoint {checkpoint}")))
    }

    /// Reads, linearizably, transfers of the sender `bank` that this region sent or received.
    pub async fn read_transfers(
        &self,
        bank: BankId,
        ids: Vec<TransferId>,
    ) -> Result<Vec<Option<TransferRecord>>, ServiceError> {
        self.wait_until_current().await?;
        let keys: Vec<_> = ids.into_iter().map(|id| RequestKey { bank, id }).collect();
        self.read_history(keys.len(), |reader| find_transfers(&keys, reader))
    }

    /// Creates the receipt of a position that [`Self::read_transfers`] returned.
    pub fn create_receipt(
        &self,
        Position { height, index }: Position,
    ) -> Result<Receipt, ServiceError> {
        self.read_history(1, |reader| {
            Ok(reader.read_block(height)?.create_receipt(index..index + 1, &self.context.signer))
        })
    }
}

/// A transfer that this region sent takes precedence over a received one with the same key.
fn find_transfers(
    keys: &[RequestKey],
    reader: &mut HistoryReader<'_>,
) -> io::Result<Vec<Option<TransferRecord>>> {
    let mut records = vec![None; keys.len()];
    for side in [Side::Source, Side::Destination] {
        let missing: Vec<_> = (0..keys.len()).filter(|&index| records[index].is_none()).collect();
        let missing_keys: Vec<_> = missing.iter().map(|&index| keys[index]).collect();
        let mut matches = Vec::new();
        reader.find_events(side, &missing_keys, |key_index, position, event| {
            matches.push((missing[key_index], position, event.into_owned()));
        })?;
        for (index, position, event) in matches {
            if let (None, Some(transfer)) = (&records[index], event.get_transfer()) {
                let status = reader.get_status(&event)?;
                records[index] =
                    Some(TransferRecord { transfer: transfer.clone(), status, position });
            }
        }
    }
    Ok(records)
}
