//! The adapter between the HTTP API and a replica's service.

use zledger_http::{Backend, Reply};
use zledger_replica::Service;
use zledger_types::{
    Account, AccountId, Acknowledgement, BankId, Position, PublishedCheckpoint, PublishedProof,
    Receipt, ReceiptMode, RemoteAccount, ReplicaStatus, Request, TransferId, TransferRecord,
};

use crate::ports::ServerPorts;

pub(crate) struct ServiceBackend(pub Service<ServerPorts>);

impl Backend for ServiceBackend {
    fn get_status(&self) -> ReplicaStatus {
        self.0.get_status()
    }

    fn get_leader(&self) -> Option<u8> {
        self.0.get_leader()
    }

    fn submit(&self, requests: Vec<Request>, mode: ReceiptMode) -> impl Reply<Acknowledgement> {
        self.0.submit(requests, mode)
    }

    fn read_accounts(&self, ids: Vec<AccountId>) -> impl Reply<Vec<Option<Account>>> {
        self.0.read_accounts(ids)
    }

    fn read_remote_account(&self, id: AccountId, min_checkpoint: u64) -> impl Reply<RemoteAccount> {
        self.0.read_remote_account(id, min_checkpoint)
    }

    fn read_transfers(
        &self,
        bank: BankId,
        ids: Vec<TransferId>,
    ) -> impl Reply<Vec<Option<TransferRecord>>> {
        self.0.read_transfers(bank, ids)
    }

    fn create_receipt(&self, position: Position) -> impl Reply<Receipt> {
        std::future::ready(self.0.create_receipt(position))
    }

    fn prove_transfer(
        &self,
        bank: BankId,
        id: TransferId,
        checkpoint: Option<u64>,
    ) -> impl Reply<PublishedProof> {
        self.0.prove_transfer(bank, id, checkpoint)
    }

    fn read_checkpoint(&self, number: Option<u64>) -> impl Reply<PublishedCheckpoint> {
        self.0.read_checkpoint(number)
    }
}
