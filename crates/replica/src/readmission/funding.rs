//! Funds the lost debits whose money came from lost local transfers or issuances.
//!
//! The rebuild issues what a payer lacks. After all credits and refunds, it redeems as much of that
//! as the payer then has, so the order of the rebuild does not affect the result. The rest is the
//! shortfall.

use std::collections::BTreeMap;
use std::io;

use zledger_merkle::hash_leaf;
use zledger_state::{Ledger, Outbox};
use zledger_types::{
    AccountId, Amount, Hash, MAX_CHANNEL_BATCH_SIZE, ReadmissionRequest, RebuildStep, Request,
    Shortfall, SupplyChange, Transfer, TransferId,
};

use super::{BlockBuilder, EvidenceCollector};

/// The issuances of one rebuild.
pub(super) struct Advances {
    /// Each with the sequence number of its hold.
    issued: Vec<(u64, Shortfall)>,
    /// The ids of the supply changes are prefixes of a hash chain, of which this is the end.
    id_hash: Hash,
}

/// The available balances after the requests of a block that is not executed yet.
#[derive(Default)]
struct Balances(BTreeMap<AccountId, u64>);

impl Balances {
    /// Debits up to `amount` from `id`, and returns what it debited.
    fn debit_available(&mut self, ledger: &Ledger, id: AccountId, amount: Amount) -> u64 {
        let available = self
            .0
            .entry(id)
            .or_insert_with(|| ledger.get_account(id).map_or(0, |account| account.available));
        let debited = amount.get().min(*available);
        *available -= debited;
        debited
    }
}

impl Advances {
    pub fn new(request: &ReadmissionRequest) -> Self {
        let seed = [&request.base.root.0[..], &request.epoch.to_le_bytes()].concat();
        Self { issued: Vec::new(), id_hash: hash_leaf(&seed) }
    }

    /// Returns the requests of `holds`, each after an issuance of what its payer lacks.
    pub fn fund_holds(&mut self, ledger: &Ledger, holds: &[(u64, &Transfer)]) -> Vec<Request> {
        let (mut balances, mut requests) = (Balances::default(), Vec::new());
        for &(sequence, transfer) in holds {
            let debited = balances.debit_available(ledger, transfer.debit_account, transfer.amount);
            if let Some(amount) = Amount::new(transfer.amount.get() - debited) {
                requests.push(Request::Issue(self.create_change(transfer, amount)));
                self.issued.push((sequence, Shortfall { transfer: transfer.clone(), amount }));
            }
            requests.push(Request::Transfer(transfer.clone()));
        }
        requests
    }

    /// Redeems what the payers can return, and records the rest. Refunded holds come first, so that
    /// only a credited one has a shortfall.
    pub fn redeem_and_record(
        mut self,
        builder: &mut BlockBuilder<'_, impl Outbox>,
        peers: &[EvidenceCollector],
    ) -> io::Result<()> {
        let mut issued = std::mem::take(&mut self.issued);
        issued.sort_by_cached_key(|(sequence, advance)| {
            let peer =
                peers.iter().find(|peer| peer.peer == advance.transfer.credit_account.region());
            peer.and_then(|evidence| evidence.find_refusal(*sequence)).is_none()
        });
        let (mut balances, mut requests, mut shortfalls) =
            (Balances::default(), Vec::new(), Vec::new());
        for (_, Shortfall { transfer, amount }) in issued {
            let debited = balances.debit_available(builder.ledger, transfer.debit_account, amount);
            requests.extend(
                Amount::new(debited)
                    .map(|amount| Request::Redeem(self.create_change(&transfer, amount))),
            );
            shortfalls.extend(
                Amount::new(amount.get() - debited).map(|amount| Shortfall { transfer, amount }),
            );
        }
        builder.push_requests(&requests)?;
        let mut chunks = shortfalls.chunks(MAX_CHANNEL_BATCH_SIZE);
        chunks
            .try_for_each(|chunk| builder.push_step(RebuildStep::RecordShortfalls(chunk.to_vec())))
    }

    fn create_change(&mut self, transfer: &Transfer, amount: Amount) -> SupplyChange {
        self.id_hash = hash_leaf(&self.id_hash.0);
        let id = TransferId(*self.id_hash.0.first_chunk().expect("a hash has 32 bytes"));
        SupplyChange { id, account: transfer.debit_account, amount, currency: transfer.currency }
    }
}
