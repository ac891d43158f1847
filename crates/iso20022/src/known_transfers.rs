//! The results of one lookup in several regions, combined.

use std::collections::{HashMap, HashSet};

use zledger_types::service::TransferRecord;
use zledger_types::{PaymentKey, PaymentRecords, Transfer, TransferId};

/// A bank's transfers by id and by secondary key. In each list, this region's records come first.
pub(crate) struct KnownTransfers<'a> {
    by_id: HashMap<TransferId, Vec<&'a Transfer>>,
    by_key: HashMap<PaymentKey, Vec<&'a Transfer>>,
}

impl<'a> KnownTransfers<'a> {
    /// A transfer that both its sending and its receiving region have counts once for a key.
    pub fn new(local_records: &'a PaymentRecords, remote_transfers: &'a [Transfer]) -> Self {
        let list_transfers =
            |records: &'a [TransferRecord]| Vec::from_iter(records.iter().map(|it| &it.transfer));
        let mut known = Self {
            by_id: local_records.by_id.iter().map(|(&id, it)| (id, list_transfers(it))).collect(),
            by_key: local_records
                .by_key
                .iter()
                .map(|(&key, it)| (key, list_transfers(it)))
                .collect(),
        };
        for transfer in remote_transfers {
            known.by_id.entry(transfer.id).or_default().push(transfer);
            for key in transfer.list_payment_keys() {
                known.by_key.entry(key).or_default().push(transfer);
            }
        }
        for transfers in known.by_key.values_mut().filter(|it| it.len() > 1) {
            let mut visited = HashSet::new();
            transfers.retain(|it| visited.insert((it.debit_account.region(), it.id)));
        }
        known
    }

    pub fn get_by_id(&self, id: TransferId) -> &[&'a Transfer] {
        self.by_id.get(&id).map_or(&[], Vec::as_slice)
    }

    pub fn get_by_key(&self, key: PaymentKey) -> &[&'a Transfer] {
        self.by_key.get(&key).map_or(&[], Vec::as_slice)
    }
}
