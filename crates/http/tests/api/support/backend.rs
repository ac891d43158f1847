//! A backend that records requests in memory. It signs real receipts and does no accounting.

use std::{
    borrow::Cow,
    collections::{BTreeMap, VecDeque},
    ops::RangeInclusive,
    sync::{Arc, Mutex, MutexGuard},
};

use rustix::time::{ClockId, clock_gettime};
use tokio::sync::watch;
use zledger_http::Backend;
use zledger_types::service::{
    Acknowledgement, BankReport, FlowReport, HoldPeriod, LinkStatus, PublishedCheckpoint,
    PublishedProof, ReceiptMode, RegionSettings, RemoteAccount, ReplicaStatus, RequestResult,
    ServiceError, Status, TransferRecord,
};
use zledger_types::service::{
    AuditRecord, FeedPage, ListItem, ListPage, ListQuery, StatementCursor, StatementPage,
    StatementQuery,
};
use zledger_types::*;
use zledger_types::{CredentialId, RemoteLookup, RemotePayments, encoding::Format};

/// The state that a region's replicas share. Tests read and set it directly.
#[derive(Default)]
pub struct RegionState {
    /// The request at index `i` is the only event of block `i + 1`.
    pub log: Vec<(Request, Status)>,
    pub accounts: BTreeMap<AccountId, Account>,
    pub leader: Option<u8>,
    pub checkpoint: u64,
    pub alarms: Vec<Arc<Alarm>>,
    pub administration: Arc<Administration>,
    /// The heads of every checkpoint.
    pub heads: Vec<Head>,
    /// The replica that got each submission.
    pub submissions: Vec<u8>,
    /// The results of the next submissions. `UnknownOutcome` is returned after recording.
    pub failures: VecDeque<ServiceError>,
    /// Whether the reads of settings and of transfers by id fail.
    pub are_reads_unavailable: bool,
    /// The replica that got each read of transfers.
    pub transfer_reads: Vec<u8>,
    /// The replica whose reads of settings, member sets and transfers by id fail.
    pub isolated_replica: Option<u8>,
    /// How long each submission takes.
    pub submission_delay: std::time::Duration,
    /// The CPU time that each submission uses before it waits.
    pub submission_cpu_time: std::time::Duration,
    /// While this is set, its bank's submissions wait.
    pub blocked_bank: watch::Sender<Option<BankId>>,
    /// If set, every proof is of this transfer instead of the requested one.
    pub proven_id: Option<TransferId>,
    /// Whether every write and read of a transfer gets the result of the first request.
    pub answers_with_first_event: bool,
    /// Whether receipts have an invalid signature.
    pub forges_signatures: bool,
    pub ignores_min_checkpoint: bool,
    pub membership_read_count: usize,
    pub recovery_operator: Option<CredentialId>,
    /// The root of every prefix of the chain.
    pub block_root: Hash,
    log_indexes: BTreeMap<RequestKey, usize>,
}

pub struct MemoryBackend {
    pub genesis: Arc<Genesis>,
    pub signer: Signer,
    pub state: Arc<Mutex<RegionState>>,
}

impl MemoryBackend {
    fn lock_state(&self) -> MutexGuard<'_, RegionState> {
        self.state.lock().unwrap()
    }

    fn check_isolation(&self) -> Result<(), ServiceError> {
        match self.lock_state().isolated_replica == Some(self.signer.replica) {
            true => Err(ServiceError::Unavailable("the replica has no leader".into())),
            false => Ok(()),
        }
    }

    fn check_read(&self) -> Result<(), ServiceError> {
        self.check_isolation()?;
        match self.lock_state().are_reads_unavailable {
            true => Err(ServiceError::Unavailable("the read timed out".into())),
            false => Ok(()),
        }
    }

    fn record_requests(&self, requests: Vec<Request>) -> Result<Acknowledgement, ServiceError> {
        let mut state = self.lock_state();
        let failure = state.failures.pop_front();
        if let Some(error @ (ServiceError::Unavailable(_) | ServiceError::Overloaded(_))) = failure
        {
            return Err(error);
        }
        let mut keys = requests.iter().filter_map(Request::get_key);
        let has_resends = keys.any(|key| state.log_indexes.contains_key(&key));
        let mut acknowledgement =
            Acknowledgement { results: Vec::new(), receipts: Vec::new(), has_resends };
        for request in requests {
            let index =
                if state.answers_with_first_event { 0 } else { state.append_once(&request) };
            let (recorded, status) = &state.log[index];
            if *recorded != request && !state.answers_with_first_event {
                acknowledgement.results.push(RequestResult::Conflict);
                continue;
            }
            let (position, receipt_index) = (get_position(index), acknowledgement.receipts.len());
            acknowledgement.receipts.push(self.sign_receipt(&state, position));
            let result = RequestResult::Recorded { status: *status, position, receipt_index };
            acknowledgement.results.push(result);
        }
        failure.map_or(Ok(acknowledgement), Err)
    }

    fn sign_receipt(&self, state: &RegionState, Position { height, .. }: Position) -> Receipt {
        let (request, status) = state.log[height as usize - 1].clone();
        let outcome = match status {
            Status::Rejected(reason) => Outcome::Rejected(reason),
            _ if is_cross_region(&request) => Outcome::Held { sequence: 0 },
            _ => Outcome::Settled,
        };
        let event = Event::Request { request: Cow::Owned(request), outcome };
        let header = BlockHeader {
            region: self.signer.region,
            height,
            previous: Hash::default(),
            time_ms: 0,
            is_signing_point: false,
            events: TreeHead { size: 1, root: event.compute_hash() },
        };
        let digest = if state.forges_signatures { Hash::default() } else { header.compute_hash() };
        let signature = self.signer.sign(digest);
        Receipt { header, signature, first_index: 0, events: vec![event], proof: Vec::new() }
    }
}

impl RegionState {
    fn append_once(&mut self, request: &Request) -> usize {
        let next_index = self.log.len();
        let index = (request.get_key())
            .map_or(next_index, |key| *self.log_indexes.entry(key).or_insert(next_index));
        if index == next_index {
            let status = if is_cross_region(request) { Status::Held } else { Status::Settled };
            self.log.push((request.clone(), status));
        }
        index
    }

    fn find_transfer(&self, bank: BankId, id: TransferId) -> Option<TransferRecord> {
        let index = self.log_indexes.get(&RequestKey { bank, id }).copied();
        let index = if self.answers_with_first_event { 0 } else { index? };
        let (Request::Transfer(transfer), status) = self.log[index].clone() else { return None };
        Some(TransferRecord { time_ms: 0, transfer, status, position: get_position(index) })
    }
}

impl Backend for MemoryBackend {
    fn is_recovery_operator(&self, credential: CredentialId) -> bool {
        self.lock_state().recovery_operator == Some(credential)
    }

    fn get_status(&self) -> ReplicaStatus {
        let state = self.lock_state();
        let link = LinkStatus {
            region: RegionId(1 - self.signer.region.0),
            state: LinkState { mode: LinkMode::Autonomous, ..LinkState::default() },
            rtt_ms: Some(160),
            detour: None,
            sent_count: 12,
            resolved_count: 5,
            cancelled_count: 0,
            refunded_count: 1,
            received_count: 3,
            buffered_parcel_count: 2,
            oldest_held_age_ms: None,
            buffered_amounts: [("EUR".parse().unwrap(), 12_550)].into(),
            max_buffered_count: 100,
            drain_limit: None,
            needs_head_confirmation: false,
        };
        ReplicaStatus {
            region: self.signer.region,
            replica: self.signer.replica,
            leader: state.leader,
            epoch: 0,
            term: 1,
            height: state.log.len() as u64,
            waiting_for: state.leader.is_none().then(|| "a leader".into()),
            members: vec![0, 1, 2],
            quorum_size: 2,
            head_age_ms: Some(40),
            checkpoint_age_ms: Some(1500),
            has_background_work: false,
            pacer_rate: Some(9000),
            storage: Default::default(),
            limits: Default::default(),
            log_syncs: Default::default(),
            writes: Default::default(),
            checkpoint: state.checkpoint,
            readable_checkpoint: state.checkpoint,
            protocol_version: zledger_types::ProtocolVersion::LATEST,
            links: vec![link],
            alarms: state.alarms.clone(),
            clock: Default::default(),
        }
    }

    fn get_administration(&self) -> Arc<Administration> {
        self.lock_state().administration.clone()
    }

    async fn read_settings(&self) -> Result<RegionSettings, ServiceError> {
        self.check_read()?;
        Ok(RegionSettings { administration: self.get_administration(), ..Default::default() })
    }

    async fn read_command(
        &self,
        _: TransferId,
    ) -> Result<Option<zledger_types::AdminAction>, ServiceError> {
        Ok(None)
    }

    async fn read_log(&self, _: RangeInclusive<u64>) -> Result<Vec<u8>, ServiceError> {
        Ok(Vec::new())
    }

    async fn read_retained_state(
        &self,
        _: zledger_types::service::StateQuery,
    ) -> Result<Vec<u8>, ServiceError> {
        Ok(Vec::new())
    }

    async fn read_channel_evidence(
        &self,
        _: RegionId,
        _: zledger_types::service::EvidenceQuery,
    ) -> Result<zledger_types::service::EvidencePage, ServiceError> {
        Ok(zledger_types::service::EvidencePage::Outcomes(Vec::new()))
    }

    async fn read_recorded_heads(&self) -> Result<Cut, ServiceError> {
        Ok(Cut::new(self.genesis.regions().len()))
    }

    fn get_leader(&self) -> Option<u8> {
        self.lock_state().leader
    }

    async fn submit(
        &self,
        _: CredentialId,
        requests: Vec<Request>,
        _: ReceiptMode,
    ) -> Result<Acknowledgement, ServiceError> {
        let cpu_time = self.lock_state().submission_cpu_time;
        use_cpu_time(cpu_time);
        self.lock_state().submissions.push(self.signer.replica);
        let mut blocked_bank = self.lock_state().blocked_bank.subscribe();
        if let Some(key) = requests[0].get_key() {
            blocked_bank.wait_for(|bank| *bank != Some(key.bank)).await.unwrap();
        }
        let delay = self.lock_state().submission_delay;
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        self.record_requests(requests)
    }

    async fn submit_conditionally(
        &self,
        _: zledger_types::CredentialId,
        _: Vec<Request>,
        _: Precondition,
    ) -> Result<Acknowledgement, ServiceError> {
        Err(ServiceError::Unsupported("this backend has no secondary keys".to_owned()))
    }

    async fn find_payments(
        &self,
        bank: BankId,
        lookup: PaymentLookup,
    ) -> Result<PaymentRecords, ServiceError> {
        let records = self.read_transfers(bank, lookup.ids.clone()).await?;
        Ok(PaymentRecords {
            by_id: lookup.ids.into_iter().zip(records).collect(),
            ..PaymentRecords::default()
        })
    }

    async fn find_remote_payments(
        &self,
        _: BankId,
        _: RemoteLookup,
    ) -> Result<RemotePayments, ServiceError> {
        Ok(RemotePayments::default())
    }

    /// No hold here is released.
    async fn read_credit_times(
        &self,
        _: BankId,
        _: Vec<(RegionId, TransferId)>,
    ) -> BTreeMap<TransferId, u64> {
        BTreeMap::new()
    }

    /// No hold here can be cancelled.
    async fn cancel_transfers(
        &self,
        _: CredentialId,
        bank: BankId,
        ids: Vec<TransferId>,
        _: ReceiptMode,
    ) -> Result<Acknowledgement, ServiceError> {
        let records = self.read_transfers(bank, ids).await?;
        let results = records.iter().map(|records| {
            records
                .first()
                .map_or(RequestResult::NotFound, |record| RequestResult::TooLate(record.status))
        });
        Ok(Acknowledgement { results: results.collect(), receipts: Vec::new(), has_resends: false })
    }

    async fn read_accounts(
        &self,
        ids: Vec<AccountId>,
    ) -> Result<Vec<Option<Account>>, ServiceError> {
        let state = self.lock_state();
        Ok(ids.iter().map(|id| state.accounts.get(id).copied()).collect())
    }

    async fn read_remote_account(
        &self,
        id: AccountId,
        min_checkpoint: u64,
    ) -> Result<RemoteAccount, ServiceError> {
        let state = self.lock_state();
        if state.checkpoint < min_checkpoint && !state.ignores_min_checkpoint {
            return Err(ServiceError::Unavailable(format!("behind checkpoint {min_checkpoint}")));
        }
        let account = state.accounts.get(&id).copied();
        Ok(RemoteAccount { account, checkpoint: state.checkpoint, as_of_ms: 1000 })
    }

    async fn list_items(
        &self,
        query: ListQuery,
        start: Option<Position>,
        limit: usize,
    ) -> std::result::Result<ListPage, ServiceError> {
        let state = self.lock_state();
        let keys = state.log.iter().filter_map(|(request, _)| request.get_key());
        let records = keys.filter_map(|key| state.find_transfer(key.bank, key.id));
        let is_listed = |record: &TransferRecord| {
            query.subject == service::ListSubject::Transfers && Some(record.position) >= start
        };
        let mut records = records.filter(is_listed);
        let items = records.by_ref().take(limit).map(ListItem::Transfer).collect();
        Ok(ListPage { items, next_position: records.next().map(|record| record.position) })
    }

    async fn read_audit_record(
        &self,
        _: TransferId,
    ) -> std::result::Result<Option<AuditRecord>, ServiceError> {
        Err(ServiceError::NotFound("this backend has no index".to_owned()))
    }

    async fn prove_audit_record(
        &self,
        _: Position,
        _: Option<u64>,
    ) -> std::result::Result<PublishedProof, ServiceError> {
        Err(ServiceError::NotFound("this backend has no index".to_owned()))
    }

    async fn read_transfers(
        &self,
        bank: BankId,
        ids: Vec<TransferId>,
    ) -> Result<Vec<Vec<TransferRecord>>, ServiceError> {
        self.lock_state().transfer_reads.push(self.signer.replica);
        self.check_read()?;
        let state = self.lock_state();
        Ok(ids.into_iter().map(|id| Vec::from_iter(state.find_transfer(bank, id))).collect())
    }

    async fn create_receipt(
        &self,
        _bank: BankId,
        position: Position,
    ) -> Result<Receipt, ServiceError> {
        Ok(self.sign_receipt(&self.lock_state(), position))
    }

    async fn prove_transfer(
        &self,
        bank: BankId,
        id: TransferId,
        _source: Option<RegionId>,
        checkpoint: Option<u64>,
    ) -> Result<PublishedProof, ServiceError> {
        let id = self.lock_state().proven_id.unwrap_or(id);
        let record = self.lock_state().find_transfer(bank, id);
        let record = record.ok_or(ServiceError::NotFound("no such transfer".into()))?;
        let Receipt { header, mut events, .. } = self.create_receipt(bank, record.position).await?;
        let PublishedCheckpoint { checkpoint, root, .. } = self.read_checkpoint(checkpoint).await?;
        let (event_path, header_path) = (Vec::new(), Vec::new());
        let step =
            EventProof { event: events.remove(0), index: 0, event_path, header, header_path };
        let proof = TransferProof {
            checkpoint,
            checkpoint_path: Vec::new(),
            steps: vec![step],
            outcome: None,
        };
        Ok(PublishedProof { proof, root, unavailable_regions: Vec::new() })
    }

    async fn read_bank_report(&self, _: Option<BankId>) -> Result<BankReport, ServiceError> {
        Ok(BankReport::default())
    }

    async fn read_flows(&self, _: HoldPeriod) -> Result<FlowReport, ServiceError> {
        Ok(FlowReport::default())
    }

    async fn read_checkpoint(
        &self,
        number: Option<u64>,
    ) -> Result<PublishedCheckpoint, ServiceError> {
        let state = self.lock_state();
        let number = number.unwrap_or(state.checkpoint);
        if !(1..=state.checkpoint).contains(&number) {
            return Err(ServiceError::NotFound(format!("no checkpoint {number}")));
        }
        let entry = GlobalEntry { term: 1, proposal: None };
        let mut checkpoint =
            Checkpoint { number, ..Checkpoint::derive(&self.genesis, None, &entry) };
        for head in state.heads.iter().cloned() {
            checkpoint.cut.raise_head(&Arc::new(CertifiedHead { head, signatures: Vec::new() }));
        }
        Ok(PublishedCheckpoint { root: checkpoint.compute_hash(), checkpoint, note: String::new() })
    }

    fn get_membership(&self) -> Arc<Membership> {
        Arc::new(Membership::new(&self.genesis, self.signer.region))
    }

    async fn read_membership(&self) -> Result<Arc<Membership>, ServiceError> {
        self.lock_state().membership_read_count += 1;
        self.check_isolation()?;
        Ok(self.get_membership())
    }

    async fn run_recovery_step(
        &self,
        step: Vec<u8>,
        _: CredentialId,
    ) -> Result<Vec<u8>, ServiceError> {
        Ok(step)
    }

    fn enroll_key(&self) -> Result<Enrollment, ServiceError> {
        Ok(Enrollment::new(&self.signer, None))
    }

    async fn read_certified_head(&self) -> Result<Arc<CertifiedHead>, ServiceError> {
        Err(ServiceError::NotFound("no certified head".into()))
    }

    async fn sign_statement(&self, nonce: Hash) -> Result<SignedTreeHead, ServiceError> {
        let (blocks, checkpoints) = Default::default();
        let statement = TreeHeadClaim { region: self.signer.region, nonce, blocks, checkpoints };
        Ok(SignedTreeHead { statement, signature: self.signer.sign(statement.compute_hash()) })
    }

    async fn prove_headers(&self, _: Vec<u64>, _: u64) -> Result<Vec<HeaderProof>, ServiceError> {
        Ok(Vec::new())
    }

    async fn prove_prefixes(
        &self,
        _: AuditTree,
        _: Vec<u64>,
        _: u64,
    ) -> Result<Vec<PrefixProof>, ServiceError> {
        Ok(vec![PrefixProof { root: self.lock_state().block_root, hashes: Vec::new() }])
    }

    async fn read_page(
        &self,
        _: AuditTree,
        _: RangeInclusive<u64>,
    ) -> Result<Vec<u8>, ServiceError> {
        Ok(Vec::new())
    }

    async fn read_feed(&self, _: BankId, _: u64, _: usize) -> Result<FeedPage, ServiceError> {
        Err(ServiceError::NotFound("this backend records no activity".into()))
    }

    async fn open_statement(&self, _: StatementQuery) -> Result<StatementCursor, ServiceError> {
        Err(ServiceError::NotFound("this backend records no activity".into()))
    }

    async fn read_statement(
        &self,
        _: StatementCursor,
        _: usize,
    ) -> Result<StatementPage, ServiceError> {
        Err(ServiceError::NotFound("this backend records no activity".into()))
    }
}

/// Spins on the clock that the server's CPU budget reads.
fn use_cpu_time(duration: std::time::Duration) {
    let end_time = clock_gettime(ClockId::ThreadCPUTime) + duration.try_into().unwrap();
    while clock_gettime(ClockId::ThreadCPUTime) < end_time {}
}

fn get_position(log_index: usize) -> Position {
    Position { height: log_index as u64 + 1, index: 0 }
}

fn is_cross_region(request: &Request) -> bool {
    matches!(request, Request::Transfer(transfer)
        if transfer.debit_account.region() != transfer.credit_account.region())
}
