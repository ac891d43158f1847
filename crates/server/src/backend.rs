//! The adapter between the HTTP API and a replica's service.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use zledger_http::{Backend, Reply};
use zledger_replica::epoch::{MAX_STEP_BYTES, RecoveryStep, UnsentHoldQuery};
use zledger_replica::{Ports, Service};
use zledger_types::encoding::Format;
use zledger_types::service::{
    Acknowledgement, AuditRecord, BankReport, FeedPage, FlowReport, HoldPeriod, HostStatus,
    ListPage, ListQuery, PublishedCheckpoint, PublishedProof, ReceiptMode, RegionSettings,
    RemoteAccount, ReplicaStatus, ServiceError, StatementCursor, StatementPage, StatementQuery,
    TransferRecord,
};
use zledger_types::{
    Account, AccountId, AdminAction, Administration, AuditTree, BankId, CertifiedHead,
    CredentialId, Cut, Enrollment, Hash, HeaderProof, Membership, PaymentLookup, PaymentRecords,
    Position, Precondition, PrefixProof, Receipt, RegionId, RemoteLookup, RemotePayments, Request,
    SignedTreeHead, TransferId,
};

use crate::HostMonitor;

/// Serves the HTTP API from a replica.
pub struct ServiceBackend<P> {
    /// The replica.
    pub service: Service<P>,
    /// The source of the host's part of the status.
    pub host: HostMonitor,
}

impl<P: Ports + Send + Sync + 'static> Backend for ServiceBackend<P> {
    fn get_status(&self) -> ReplicaStatus {
        self.service.get_status()
    }

    fn get_host_status(&self) -> HostStatus {
        self.host.get_status(&self.service.get_administration())
    }

    fn get_unix_ms(&self) -> u64 {
        self.service.get_unix_ms()
    }

    fn get_wall_clock_ms(&self) -> u64 {
        self.service.get_wall_clock_ms()
    }

    fn check_clock(&self) -> impl Reply<()> {
        self.service.check_clock()
    }

    fn get_leader(&self) -> Option<u8> {
        self.service.get_leader()
    }

    fn get_administration(&self) -> Arc<Administration> {
        self.service.get_administration()
    }

    fn is_recovery_operator(&self, credential: CredentialId) -> bool {
        self.host.is_recovery_operator(credential)
    }

    fn read_settings(&self) -> impl Reply<RegionSettings> {
        self.service.read_settings()
    }

    fn read_command(&self, id: TransferId) -> impl Reply<Option<AdminAction>> {
        self.service.read_command(id)
    }

    fn submit(
        &self,
        credential: CredentialId,
        requests: Vec<Request>,
        mode: ReceiptMode,
    ) -> impl Reply<Acknowledgement> {
        self.service.submit(credential, requests, mode)
    }

    fn submit_conditionally(
        &self,
        credential: CredentialId,
        requests: Vec<Request>,
        precondition: Precondition,
    ) -> impl Reply<Acknowledgement> {
        self.service.submit_conditionally(credential, requests, ReceiptMode::Shared, precondition)
    }

    fn find_payments(&self, bank: BankId, lookup: PaymentLookup) -> impl Reply<PaymentRecords> {
        self.service.find_payments(bank, lookup)
    }

    fn find_remote_payments(
        &self,
        bank: BankId,
        request: RemoteLookup,
    ) -> impl Reply<RemotePayments> {
        self.service.find_remote_payments(bank, request)
    }

    fn cancel_transfers(
        &self,
        credential: CredentialId,
        bank: BankId,
        ids: Vec<TransferId>,
        mode: ReceiptMode,
    ) -> impl Reply<Acknowledgement> {
        self.service.cancel_transfers(credential, bank, ids, mode)
    }

    fn read_accounts(&self, ids: Vec<AccountId>) -> impl Reply<Vec<Option<Account>>> {
        self.service.read_accounts(ids)
    }

    fn read_remote_account(&self, id: AccountId, min_checkpoint: u64) -> impl Reply<RemoteAccount> {
        self.service.read_remote_account(id, min_checkpoint)
    }

    fn read_transfers(
        &self,
        bank: BankId,
        ids: Vec<TransferId>,
    ) -> impl Reply<Vec<Vec<TransferRecord>>> {
        self.service.read_transfers(bank, ids)
    }

    fn read_credit_times(
        &self,
        bank: BankId,
        transfers: Vec<(RegionId, TransferId)>,
    ) -> impl Future<Output = BTreeMap<TransferId, u64>> + Send {
        self.service.read_credit_times(bank, transfers)
    }

    fn create_receipts(&self, bank: BankId, positions: Vec<Position>) -> impl Reply<Vec<Receipt>> {
        self.service.create_receipts(bank, positions)
    }

    fn create_receipt(&self, bank: BankId, position: Position) -> impl Reply<Receipt> {
        self.service.create_receipt(bank, position)
    }

    fn prove_transfer(
        &self,
        bank: BankId,
        id: TransferId,
        source: Option<RegionId>,
        checkpoint: Option<u64>,
    ) -> impl Reply<PublishedProof> {
        self.service.prove_transfer(bank, id, source, checkpoint)
    }

    fn read_checkpoint(&self, number: Option<u64>) -> impl Reply<PublishedCheckpoint> {
        self.service.read_checkpoint(number)
    }

    fn read_bank_report(&self, bank: Option<BankId>) -> impl Reply<BankReport> {
        self.service.read_bank_report(bank)
    }

    fn read_flows(&self, period: HoldPeriod) -> impl Reply<FlowReport> {
        self.service.read_flows(period)
    }

    fn get_membership(&self) -> Arc<Membership> {
        self.service.get_membership()
    }

    fn read_membership(&self) -> impl Reply<Arc<Membership>> {
        self.service.read_membership()
    }

    fn enroll_key(&self) -> Result<Enrollment, ServiceError> {
        self.service.enroll_key()
    }

    fn read_log(&self, heights: RangeInclusive<u64>) -> impl Reply<Vec<u8>> {
        self.service.read_log(heights)
    }

    async fn run_recovery_step(
        &self,
        step: Vec<u8>,
        sender: CredentialId,
    ) -> Result<Vec<u8>, ServiceError> {
        if let Ok(query) = UnsentHoldQuery::decode(&step) {
            return Ok(self.service.list_unsent_holds(query).await?.encode());
        }
        let step = (RecoveryStep::decode(&step).ok().filter(|_| step.len() <= MAX_STEP_BYTES))
            .ok_or_else(|| ServiceError::Unsupported("the body is no recovery step".to_owned()))?;
        if step.needs_host_consent() && !self.is_recovery_operator(sender) {
            return Err(ServiceError::Unsupported(
                "an epoch of so high a number needs the operator's certificate as \
                 recovery-operator.pem beside the replica's signing key"
                    .to_owned(),
            ));
        }
        Ok(self
            .service
            .run_recovery_step(step, sender, self.host.list_recorded_sets())
            .await?
            .encode())
    }

    fn read_recorded_heads(&self) -> impl Reply<Cut> {
        self.service.read_recorded_heads()
    }

    fn read_channel_evidence(
        &self,
        region: RegionId,
        query: zledger_types::service::EvidenceQuery,
    ) -> impl Reply<zledger_types::service::EvidencePage> {
        self.service.read_channel_evidence(region, query)
    }

    fn read_retained_state(
        &self,
        query: zledger_types::service::StateQuery,
    ) -> impl Reply<Vec<u8>> {
        self.service.read_retained_state(query)
    }

    fn read_certified_head(&self) -> impl Reply<Arc<CertifiedHead>> {
        self.service.read_certified_head()
    }

    fn sign_statement(&self, nonce: Hash) -> impl Reply<SignedTreeHead> {
        self.service.sign_statement(nonce)
    }

    fn prove_headers(&self, heights: Vec<u64>, size: u64) -> impl Reply<Vec<HeaderProof>> {
        self.service.prove_headers(heights, size)
    }

    fn prove_prefixes(
        &self,
        tree: AuditTree,
        old_sizes: Vec<u64>,
        new_size: u64,
    ) -> impl Reply<Vec<PrefixProof>> {
        self.service.prove_prefixes(tree, old_sizes, new_size)
    }

    fn read_page(&self, tree: AuditTree, range: RangeInclusive<u64>) -> impl Reply<Vec<u8>> {
        self.service.read_page(tree, range)
    }

    fn read_feed(&self, bank: BankId, after_sequence: u64, limit: usize) -> impl Reply<FeedPage> {
        self.service.read_feed(bank, after_sequence, limit)
    }

    fn list_items(
        &self,
        query: ListQuery,
        start: Option<Position>,
        limit: usize,
    ) -> impl Reply<ListPage> {
        self.service.list_items(query, start, limit)
    }

    fn read_audit_record(&self, id: TransferId) -> impl Reply<Option<AuditRecord>> {
        self.service.read_audit_record(id)
    }

    fn prove_audit_record(
        &self,
        position: Position,
        checkpoint: Option<u64>,
    ) -> impl Reply<PublishedProof> {
        self.service.prove_audit_record(position, checkpoint)
    }

    fn open_statement(&self, query: StatementQuery) -> impl Reply<StatementCursor> {
        self.service.open_statement(query)
    }

    fn read_statement(&self, cursor: StatementCursor, limit: usize) -> impl Reply<StatementPage> {
        self.service.read_statement(cursor, limit)
    }

    fn run_at_low_priority<T: Send>(
        &self,
        work: impl FnOnce() -> T + Send,
    ) -> Result<T, ServiceError> {
        self.service.run_at_low_priority(work)
    }
}
