//! The interface between the HTTP layer and a replica.

use std::collections::BTreeMap;
use std::{ops::RangeInclusive, sync::Arc};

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

/// The future of a [`Backend`] operation. It ends within a few seconds, and may be dropped.
pub trait Reply<T>: Future<Output = Result<T, ServiceError>> + Send {}

impl<T, F: Future<Output = Result<T, ServiceError>> + Send> Reply<T> for F {}

/// One replica. Callers validate and authorize every argument first.
pub trait Backend: Send + Sync + 'static {
    /// Returns the replica's own state, without consulting any other replica.
    fn get_status(&self) -> ReplicaStatus;

    /// Returns what the process knows about its certificates and sockets.
    fn get_host_status(&self) -> HostStatus {
        HostStatus::default()
    }

    /// Returns the region's time, which no single machine's clock decides.
    fn get_unix_ms(&self) -> u64 {
        self.get_status().clock.unix_ms
    }

    /// Returns the time of a majority's clocks, confirmed or not, by which credentials expire.
    fn get_wall_clock_ms(&self) -> u64 {
        self.get_unix_ms()
    }

    /// Waits until the estimate of the time accounts for any pause of this machine before this call.
    fn check_clock(&self) -> impl Reply<()> {
        async { Ok(()) }
    }

    /// Returns the index of the region's leader. It is cheap enough to call for every request.
    fn get_leader(&self) -> Option<u8>;

    /// Returns the replicated settings as far as this replica has executed. It is cheap enough to
    /// call for every request.
    fn get_administration(&self) -> Arc<Administration>;

    /// Returns whether this replica's host consents to the unlisted operator `credential` recording
    /// itself.
    fn is_recovery_operator(&self, _credential: CredentialId) -> bool {
        false
    }

    /// Reads the region's settings, linearizably.
    fn read_settings(&self) -> impl Reply<RegionSettings>;

    /// Reads, linearizably, the action of the command that is recorded with `id`.
    fn read_command(&self, id: TransferId) -> impl Reply<Option<AdminAction>>;

    /// Records `requests`, whose total weight is at most `MAX_BATCH_SIZE`, in order, and before
    /// any revocation of `credential`.
    fn submit(
        &self,
        credential: CredentialId,
        requests: Vec<Request>,
        mode: ReceiptMode,
    ) -> impl Reply<Acknowledgement>;

    /// Like [`Self::submit`] with shared receipts, but records a new request only while
    /// `precondition` holds.
    fn submit_conditionally(
        &self,
        credential: CredentialId,
        requests: Vec<Request>,
        precondition: Precondition,
    ) -> impl Reply<Acknowledgement>;

    /// Reads payments of the sender `bank` as far as this replica has executed, which includes
    /// whatever an earlier linearizable read has seen.
    fn find_payments(&self, bank: BankId, lookup: PaymentLookup) -> impl Reply<PaymentRecords>;

    /// Reads, linearizably, the transfers of the sender `bank` that match `request` in the other
    /// regions that may have debited it, and claims its new ids against them. It fails unless each of
    /// those answers, or is cut off and the bank's scope lets a payment do without it.
    fn find_remote_payments(
        &self,
        bank: BankId,
        request: RemoteLookup,
    ) -> impl Reply<RemotePayments>;

    /// Refunds each of the transfers `ids` of `bank` that is held here and never left the region.
    /// A result is `Recorded` if the hold was cancelled or has expired, now or before.
    fn cancel_transfers(
        &self,
        credential: CredentialId,
        bank: BankId,
        ids: Vec<TransferId>,
        mode: ReceiptMode,
    ) -> impl Reply<Acknowledgement>;

    /// Reads accounts of this region, linearizably and all at one height.
    fn read_accounts(&self, ids: Vec<AccountId>) -> impl Reply<Vec<Option<Account>>>;

    /// Reads an account of another region at a checkpoint that is at least `min_checkpoint`.
    fn read_remote_account(&self, id: AccountId, min_checkpoint: u64) -> impl Reply<RemoteAccount>;

    /// Reads, linearizably, transfers of the sender `bank` that this region sent or received.
    /// An id has one record for each region in which `bank` has used it, this region's first.
    fn read_transfers(
        &self,
        bank: BankId,
        ids: Vec<TransferId>,
    ) -> impl Reply<Vec<Vec<TransferRecord>>>;

    /// Reads the time at which each of the settled `transfers` of `bank` was credited in its destination
    /// region, if that answers.
    fn read_credit_times(
        &self,
        bank: BankId,
        transfers: Vec<(RegionId, TransferId)>,
    ) -> impl Future<Output = BTreeMap<TransferId, u64>> + Send;

    /// Creates the receipt of a position that [`Self::read_transfers`] returned for `bank`.
    fn create_receipt(&self, bank: BankId, position: Position) -> impl Reply<Receipt>;

    /// Creates receipts that cover exactly `positions`, on behalf of `bank`.
    fn create_receipts(&self, bank: BankId, positions: Vec<Position>) -> impl Reply<Vec<Receipt>> {
        let receipts =
            positions.into_iter().map(move |position| self.create_receipt(bank, position));
        futures_util::future::try_join_all(receipts)
    }

    /// Proves a transfer of the sender `bank` against `checkpoint`, by default the latest.
    /// Without a `source` region, the id must match only one transfer.
    fn prove_transfer(
        &self,
        bank: BankId,
        id: TransferId,
        source: Option<RegionId>,
        checkpoint: Option<u64>,
    ) -> impl Reply<PublishedProof>;

    /// Reads the checkpoint `number`, by default the latest.
    fn read_checkpoint(&self, number: Option<u64>) -> impl Reply<PublishedCheckpoint>;

    /// Reads, linearizably, the cross-region transfers from this region of `bank`, or of all banks.
    fn read_bank_report(&self, bank: Option<BankId>) -> impl Reply<BankReport>;

    /// Reads, linearizably, the transfers to and from this region that were held in `period`.
    fn read_flows(&self, period: HoldPeriod) -> impl Reply<FlowReport>;

    /// Returns the members as far as this replica has executed, without waiting.
    fn get_membership(&self) -> Arc<Membership>;

    /// Reads member sets that verify all that the region signed before this call.
    fn read_membership(&self) -> impl Reply<Arc<Membership>>;

    /// Enrolls a stored signing key that no member set lists.
    fn enroll_key(&self) -> Result<Enrollment, ServiceError>;

    /// Encodes the page of the first committed log entries in `heights`, which is not empty and
    /// counts from 1.
    fn read_log(&self, heights: RangeInclusive<u64>) -> impl Reply<Vec<u8>>;

    /// Runs the encoded `step` of a recovery for `sender`, and returns the encoded report of this replica.
    fn run_recovery_step(&self, _step: Vec<u8>, _sender: CredentialId) -> impl Reply<Vec<u8>> {
        async { Err(ServiceError::Unsupported("the backend has no log to recover".to_owned())) }
    }

    /// Reads, linearizably, the highest head of each other region that this region has recorded.
    fn read_recorded_heads(&self) -> impl Reply<Cut>;

    /// Reads what this region knows of its channels with `region`, whose readmission it approved.
    fn read_channel_evidence(
        &self,
        region: RegionId,
        query: zledger_types::service::EvidenceQuery,
    ) -> impl Reply<zledger_types::service::EvidencePage>;

    /// Encodes a state root, or a page of its state.
    fn read_retained_state(&self, query: zledger_types::service::StateQuery)
    -> impl Reply<Vec<u8>>;

    /// Reads the region's latest certified head.
    fn read_certified_head(&self) -> impl Reply<Arc<CertifiedHead>>;

    /// Signs, with `nonce`, the trees of everything that was committed before this call.
    fn sign_statement(&self, nonce: Hash) -> impl Reply<SignedTreeHead>;

    /// Proves the headers at `heights`, each from 1 to `size`, in the tree of `size` blocks.
    fn prove_headers(&self, heights: Vec<u64>, size: u64) -> impl Reply<Vec<HeaderProof>>;

    /// Proves the prefixes of `old_sizes`, each from 1 to `new_size`, in `tree` of that size.
    fn prove_prefixes(
        &self,
        tree: AuditTree,
        old_sizes: Vec<u64>,
        new_size: u64,
    ) -> impl Reply<Vec<PrefixProof>>;

    /// Encodes the page of the first leaves of `tree` in `range`, which is not empty and counts
    /// from 1.
    fn read_page(&self, tree: AuditTree, range: RangeInclusive<u64>) -> impl Reply<Vec<u8>>;

    /// Reads, linearizably, up to `limit` entries of `bank` after `after_sequence`.
    fn read_feed(&self, bank: BankId, after_sequence: u64, limit: usize) -> impl Reply<FeedPage>;

    /// Reads, linearizably, up to `limit` items that match `query`, from the position `start` on.
    fn list_items(
        &self,
        query: ListQuery,
        start: Option<Position>,
        limit: usize,
    ) -> impl Reply<ListPage>;

    /// Reads, linearizably, the request that the treasury or the operator sent under `id`.
    fn read_audit_record(&self, id: TransferId) -> impl Reply<Option<AuditRecord>>;

    /// Proves a result of [`Self::read_audit_record`] against `checkpoint`, by default the latest.
    fn prove_audit_record(
        &self,
        position: Position,
        checkpoint: Option<u64>,
    ) -> impl Reply<PublishedProof>;

    /// Fixes, linearizably, the blocks and the balances of a statement.
    fn open_statement(&self, query: StatementQuery) -> impl Reply<StatementCursor>;

    /// Reads up to `limit` items of a statement after `cursor`, which a client may have changed.
    fn read_statement(&self, cursor: StatementCursor, limit: usize) -> impl Reply<StatementPage>;

    /// Runs `work`, which may take milliseconds, at a priority below that of a local transfer.
    fn run_at_low_priority<T: Send>(
        &self,
        work: impl FnOnce() -> T + Send,
    ) -> Result<T, ServiceError> {
        Ok(work())
    }
}
