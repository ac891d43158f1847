//! The real API servers over a backend that serves whichever chains a test chooses.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::process::Command;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use serde_json::Value;
use tempfile::TempDir;
use tokio::runtime::Runtime;
use zledger_client::{Client, ClientConfig};
use zledger_config::{
    CertificateAuthority, ClusterFile, Credential, RegionEntry, ReplicaEntry, get_credential_name,
    identify_client, load_server_tls, write_json,
};
use zledger_http::{Backend, ServeOptions, serve};
use zledger_merkle::{compute_tree_head, prove_inclusion};
use zledger_replica::LogPage;
use zledger_types::encoding::Format;
use zledger_types::service::{
    Acknowledgement, AuditRecord, BankReport, ChannelStatement, EvidencePage, EvidenceQuery,
    FeedPage, FlowReport, HoldPeriod, ListPage, ListQuery, PublishedCheckpoint, PublishedProof,
    ReceiptMode, RemoteAccount, ReplicaStatus, ServiceError, StatementCursor, StatementPage,
    StatementQuery, Status, StorageStatus, TransferRecord,
};
use zledger_types::*;

use crate::history::{Chain, NAMES, REPLICA_COUNT, build_event_tree};

const PAGE_SIZE: usize = 5;

/// What one replica serves.
pub struct Served {
    pub chain: Chain,
    pub alarms: Vec<Arc<Alarm>>,
    /// Without a quorum, a replica signs no statement.
    pub has_quorum: bool,
    /// Whether the replica answers the read of its certified head.
    pub serves_head: bool,
    /// Whether the replica refuses reads of the member sets, as it does once it is removed.
    pub refuses_member_sets: bool,
    /// Every proof is cut to this many hashes.
    pub max_proof_length: usize,
    /// Pages that start above this height fail.
    pub max_page_start: u64,
    /// Replaces the nonce of each statement.
    pub fixed_nonce: Option<Hash>,
    /// An earlier state of `chain`, which only the statements with the region's first nonce cover.
    pub initial_chain: Option<(Chain, Arc<OnceLock<Hash>>)>,
    /// Whether the replica answers the reads of settings and checkpoints, as a readmission requires.
    pub serves_readmission: bool,
}

impl Served {
    fn new(chain: Chain) -> Self {
        let (max_proof_length, max_page_start) = (usize::MAX, u64::MAX);
        Self {
            chain,
            alarms: Vec::new(),
            has_quorum: true,
            serves_head: true,
            refuses_member_sets: false,
            max_proof_length,
            max_page_start,
            fixed_nonce: None,
            initial_chain: None,
            serves_readmission: false,
        }
    }

    fn cut_proof(&self, mut proof: Vec<Hash>) -> Vec<Hash> {
        proof.truncate(self.max_proof_length);
        proof
    }
}

struct ChainBackend {
    replica: u8,
    served: Mutex<Served>,
}

type Answer<T> = Result<T, ServiceError>;

impl ChainBackend {
    fn lock_served(&self) -> MutexGuard<'_, Served> {
        self.served.lock().unwrap()
    }
}

fn refuse_request<T>() -> Answer<T> {
    Err(ServiceError::Unavailable("the test's replica does not answer this".into()))
}

impl Backend for ChainBackend {
    async fn read_credit_times(
        &self,
        _: BankId,
        _: Vec<(RegionId, TransferId)>,
    ) -> BTreeMap<TransferId, u64> {
        BTreeMap::new()
    }

    fn get_status(&self) -> ReplicaStatus {
        let served = self.lock_served();
        ReplicaStatus {
            region: served.chain.region,
            replica: self.replica,
            leader: Some(0),
            epoch: 0,
            term: 1,
            height: served.chain.blocks.len() as u64,
            waiting_for: None,
            members: vec![0, 1, 2],
            quorum_size: 2,
            head_age_ms: Some(40),
            checkpoint_age_ms: Some(1500),
            has_background_work: false,
            pacer_rate: None,
            checkpoint: served.chain.checkpoints.len() as u64,
            readable_checkpoint: 0,
            protocol_version: zledger_types::ProtocolVersion::LATEST,
            links: Vec::new(),
            alarms: served.alarms.clone(),
            clock: Default::default(),
            storage: StorageStatus::default(),
            limits: Default::default(),
            log_syncs: Default::default(),
            writes: Default::default(),
        }
    }

    fn get_administration(&self) -> Arc<zledger_types::Administration> {
        Arc::default()
    }

    async fn read_settings(&self) -> Answer<zledger_types::service::RegionSettings> {
        if self.lock_served().serves_readmission {
            Ok(Default::default())
        } else {
            refuse_request()
        }
    }

    async fn read_command(&self, _: TransferId) -> Answer<Option<zledger_types::AdminAction>> {
        refuse_request()
    }

    async fn read_retained_state(&self, _: zledger_types::service::StateQuery) -> Answer<Vec<u8>> {
        Err(ServiceError::NotFound("this server retains no state".into()))
    }

    async fn read_log(&self, heights: RangeInclusive<u64>) -> Answer<Vec<u8>> {
        let mut entries = self.lock_served().chain.entries.clone();
        entries.retain(|entry| heights.contains(&entry.index));
        Ok(LogPage(entries).encode())
    }

    /// Serves the evidence of a chain without traffic.
    async fn read_channel_evidence(&self, _: RegionId, _: EvidenceQuery) -> Answer<EvidencePage> {
        let (chain, mut cut) = (&self.lock_served().chain, Cut::new(NAMES.len()));
        cut.raise_head(chain.head.as_ref().unwrap());
        Ok(EvidencePage::Statement(Box::new(ChannelStatement {
            cut,
            members: MemberHistory::clone(&chain.genesis.get_member_history()),
            known_height: 0,
            delivered_hold_batches: 0,
            received_outcomes: Default::default(),
            sendable_count: 0,
            streamed_count: 0,
            final_count: 0,
            alarm_epoch: 0,
        })))
    }

    async fn read_recorded_heads(&self) -> Answer<Cut> {
        match self.lock_served().serves_readmission {
            true => Ok(Cut::new(NAMES.len())),
            false => refuse_request(),
        }
    }

    fn get_leader(&self) -> Option<u8> {
        None
    }

    async fn submit(
        &self,
        _: zledger_types::CredentialId,
        _: Vec<Request>,
        _: ReceiptMode,
    ) -> Answer<Acknowledgement> {
        refuse_request()
    }

    async fn submit_conditionally(
        &self,
        _: zledger_types::CredentialId,
        _: Vec<Request>,
        _: Precondition,
    ) -> Result<Acknowledgement, ServiceError> {
        refuse_request()
    }

    async fn find_payments(
        &self,
        _: BankId,
        _: PaymentLookup,
    ) -> Result<PaymentRecords, ServiceError> {
        refuse_request()
    }

    async fn find_remote_payments(
        &self,
        _: BankId,
        _: RemoteLookup,
    ) -> Result<RemotePayments, ServiceError> {
        refuse_request()
    }

    async fn cancel_transfers(
        &self,
        _: zledger_types::CredentialId,
        _: BankId,
        _: Vec<TransferId>,
        _: ReceiptMode,
    ) -> Answer<Acknowledgement> {
        refuse_request()
    }

    async fn read_accounts(&self, _: Vec<AccountId>) -> Answer<Vec<Option<Account>>> {
        refuse_request()
    }

    async fn read_bank_report(&self, _: Option<BankId>) -> Answer<BankReport> {
        refuse_request()
    }

    async fn read_flows(&self, _: HoldPeriod) -> Answer<FlowReport> {
        refuse_request()
    }

    async fn read_remote_account(&self, _: AccountId, _: u64) -> Answer<RemoteAccount> {
        refuse_request()
    }

    async fn list_items(
        &self,
        _: ListQuery,
        _: Option<Position>,
        _: usize,
    ) -> std::result::Result<ListPage, ServiceError> {
        Err(ServiceError::NotFound("this backend has no index".to_owned()))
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

    /// Serves only settled local transfers.
    async fn read_transfers(
        &self,
        _: BankId,
        ids: Vec<TransferId>,
    ) -> Answer<Vec<Vec<TransferRecord>>> {
        let chain = &self.lock_served().chain;
        let read_transfer = |id| {
            let (block_index, index) = chain.find_transfer(id);
            let transfer = chain.blocks[block_index].events[index].get_transfer()?.clone();
            let position = Position { height: block_index as u64 + 1, index: index as u32 };
            let time_ms = chain.blocks[block_index].header.time_ms;
            Some(TransferRecord { time_ms, transfer, status: Status::Settled, position })
        };
        Ok(ids.into_iter().map(read_transfer).map(Vec::from_iter).collect())
    }

    async fn create_receipt(
        &self,
        _: BankId,
        Position { height, index }: Position,
    ) -> Answer<Receipt> {
        let chain = &self.lock_served().chain;
        let block = &chain.blocks[height as usize - 1];
        let Ok(proof) =
            prove_inclusion(&build_event_tree(block), index.into(), block.header.events.size);
        let signature = chain.create_signer(self.replica).sign(block.header.compute_hash());
        let events = vec![block.events[index as usize].clone()];
        Ok(Receipt { header: block.header, signature, first_index: index, events, proof })
    }

    async fn prove_transfer(
        &self,
        bank: BankId,
        id: TransferId,
        _: Option<RegionId>,
        number: Option<u64>,
    ) -> Answer<PublishedProof> {
        let position = self.read_transfers(bank, vec![id]).await?[0][0].position;
        let Receipt { header, mut events, proof: event_path, .. } =
            self.create_receipt(bank, position).await?;
        let (served, number) = (self.lock_served(), number.unwrap());
        let (chain, tree) = (&served.chain, served.chain.build_tree(AuditTree::Checkpoints));
        let checkpoint = chain.checkpoints[number as usize - 1].clone();
        let size = checkpoint.cut.get_height(chain.region);
        let Ok(header_path) =
            prove_inclusion(&chain.build_tree(AuditTree::Blocks), header.height - 1, size);
        let (Ok(checkpoint_path), Ok(TreeHead { root, .. })) =
            (prove_inclusion(&tree, number - 1, number), compute_tree_head(&tree, number));
        let (event, header_path) = (events.remove(0), served.cut_proof(header_path));
        let steps =
            vec![EventProof { event, index: position.index, event_path, header, header_path }];
        let proof = TransferProof { checkpoint, checkpoint_path, steps, outcome: None };
        Ok(PublishedProof { proof, root, unavailable_regions: Vec::new() })
    }

    async fn read_checkpoint(&self, number: Option<u64>) -> Answer<PublishedCheckpoint> {
        let Served { ref chain, serves_readmission: true, .. } = *self.lock_served() else {
            return refuse_request();
        };
        let number = number.unwrap_or(chain.checkpoints.len() as u64);
        let checkpoint = chain.checkpoints.iter().find(|it| it.number == number).cloned();
        let checkpoint =
            checkpoint.ok_or_else(|| ServiceError::NotFound(format!("no checkpoint {number}")))?;
        let Ok(TreeHead { root, .. }) =
            compute_tree_head(&chain.build_tree(AuditTree::Checkpoints), number);
        Ok(PublishedCheckpoint { checkpoint, root, note: String::new() })
    }

    fn get_membership(&self) -> Arc<Membership> {
        let chain = &self.lock_served().chain;
        let history = MemberHistory::clone(&chain.genesis.get_member_history());
        Arc::new(Membership { history, ..Membership::new(&chain.genesis, chain.region) })
    }

    async fn read_membership(&self) -> Answer<Arc<Membership>> {
        if self.lock_served().refuses_member_sets {
            return refuse_request();
        }
        Ok(self.get_membership())
    }

    fn enroll_key(&self) -> Answer<Enrollment> {
        refuse_request()
    }

    async fn read_certified_head(&self) -> Answer<Arc<CertifiedHead>> {
        let Served { ref chain, serves_head: true, .. } = *self.lock_served() else {
            return refuse_request();
        };
        Ok(chain.head.clone().unwrap())
    }

    async fn sign_statement(&self, nonce: Hash) -> Answer<SignedTreeHead> {
        let Served { ref chain, ref initial_chain, has_quorum: true, fixed_nonce, .. } =
            *self.lock_served()
        else {
            return refuse_request();
        };
        let chain = match initial_chain {
            Some((initial, first_nonce)) if *first_nonce.get_or_init(|| nonce) == nonce => initial,
            _ => chain,
        };
        let statement = TreeHeadClaim {
            region: chain.region,
            nonce: fixed_nonce.unwrap_or(nonce),
            blocks: chain.build_tree(AuditTree::Blocks).head(),
            checkpoints: chain.build_tree(AuditTree::Checkpoints).head(),
        };
        let signature = chain.create_signer(self.replica).sign(statement.compute_hash());
        Ok(SignedTreeHead { statement, signature })
    }

    async fn prove_headers(&self, heights: Vec<u64>, size: u64) -> Answer<Vec<HeaderProof>> {
        let served = self.lock_served();
        let tree = served.chain.build_tree(AuditTree::Blocks);
        let prove_header = |height: u64| {
            let Ok(path) = prove_inclusion(&tree, height - 1, size);
            HeaderProof {
                header: served.chain.blocks[height as usize - 1].header,
                path: served.cut_proof(path),
            }
        };
        Ok(heights.into_iter().map(prove_header).collect())
    }

    async fn prove_prefixes(
        &self,
        tree: AuditTree,
        old_sizes: Vec<u64>,
        new_size: u64,
    ) -> Answer<Vec<PrefixProof>> {
        let served = self.lock_served();
        let tree = served.chain.build_tree(tree);
        let prove_prefix = |old_size| {
            let Ok(PrefixProof { root, hashes }) = PrefixProof::create(&tree, old_size, new_size);
            PrefixProof { root, hashes: served.cut_proof(hashes) }
        };
        Ok(old_sizes.into_iter().map(prove_prefix).collect())
    }

    async fn read_page(&self, tree: AuditTree, range: RangeInclusive<u64>) -> Answer<Vec<u8>> {
        let Served { ref chain, max_page_start, .. } = *self.lock_served();
        let indexes = range.clone().take(PAGE_SIZE).map(|number| number as usize - 1);
        match tree {
            _ if *range.start() > max_page_start => refuse_request(),
            AuditTree::Blocks => {
                Ok(BlockPage(indexes.map(|index| chain.blocks[index].clone()).collect()).encode())
            }
            AuditTree::Checkpoints => {
                Ok(CheckpointPage(indexes.map(|index| chain.checkpoints[index].clone()).collect())
                    .encode())
            }
        }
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

/// The result of a command.
#[derive(Debug)]
pub struct Run {
    pub status: i32,
    pub stdout: String,
    pub stderr: String,
}

impl Run {
    /// Requires success, and returns the last line of JSON.
    #[track_caller]
    pub fn expect_success(&self) -> Value {
        assert_eq!(self.status, 0, "{self:?}");
        self.parse_last_line()
    }

    /// Requires findings about exactly `regions`, each of `kind` and containing `text`.
    #[track_caller]
    pub fn expect_findings(&self, regions: &[&str], kind: &str, text: &str) {
        assert_eq!(self.status, 3, "{self:?}");
        let findings = self.parse_last_line()["findings"].as_array().unwrap().clone();
        assert_eq!(
            findings.iter().map(|finding| &finding["region"]).collect::<Vec<_>>(),
            regions,
            "{self:?}"
        );
        for finding in findings {
            assert_eq!(finding["kind"], kind, "{self:?}");
            assert!(finding["detail"].as_str().unwrap().contains(text), "{self:?}");
        }
        assert!(self.stderr.contains(&format!("{kind} in region {}", regions[0])), "{self:?}");
    }

    /// Requires a failure that is not a finding.
    #[track_caller]
    pub fn expect_error(&self, text: &str) {
        assert!(self.status == 1 && self.stderr.contains(text), "{self:?}");
    }

    fn parse_last_line(&self) -> Value {
        serde_json::from_str(self.stdout.lines().last().unwrap()).unwrap()
    }
}

/// Three regions of three servers, and a directory with `cluster.json` and `trust-root.json`.
pub struct Servers {
    pub runtime: Runtime,
    directory: TempDir,
    backends: Vec<Vec<Arc<ChainBackend>>>,
    file: ClusterFile,
}

impl Servers {
    pub fn start(chains: Vec<Chain>) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let get_credential = |name: &str| Credential {
            certificate: directory.path().join(format!("{name}.pem")),
            key: directory.path().join(format!("{name}.key")),
        };
        let (ca, server) = (get_credential("ca"), get_credential("server"));
        let authority = CertificateAuthority::create(&ca).unwrap();
        authority.issue_replica("sg", 0, &["127.0.0.1"], &server).unwrap();
        let principals = [Principal::Auditor, Principal::Operator, Principal::Bank(BankId(1))];
        let credentials = principals.map(|principal| {
            let name = get_credential_name(principal);
            authority.issue_client(principal, &get_credential(&name)).unwrap();
            (name.clone(), get_credential(&name))
        });
        let trust_root = directory.path().join("trust-root.json");
        write_json(&trust_root, &chains[0].genesis).unwrap();
        let (ca_certificate, credentials) = (ca.certificate, credentials.into());
        let file =
            ClusterFile { ca_certificate, trust_root, regions: BTreeMap::new(), credentials };
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
        let mut servers = Self { runtime: runtime.unwrap(), directory, backends: Vec::new(), file };
        chains.iter().for_each(|chain| servers.start_region(chain, &server));
        servers.file.save(&servers.get_path("cluster.json")).unwrap();
        servers
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn create_client(&self) -> Client {
        self.create_client_as("bank-1")
    }

    pub fn create_client_as(&self, credential: &str) -> Client {
        Client::new(&ClientConfig::from_cluster_file(&self.file, credential).unwrap()).unwrap()
    }

    /// Makes all replicas of each chain's region serve it faithfully.
    pub fn serve_chains(&self, chains: &[Chain]) {
        for chain in chains {
            self.edit_region(chain.region, |served| *served = Served::new(chain.clone()));
        }
    }

    pub fn edit_region(&self, region: RegionId, edit: impl Fn(&mut Served)) {
        self.backends[region.index()].iter().for_each(|backend| edit(&mut backend.lock_served()));
    }

    pub fn lock_replica(&self, region: RegionId, replica: usize) -> MutexGuard<'_, Served> {
        self.backends[region.index()][replica].lock_served()
    }

    /// Runs `zledger audit` in the directory, with `--json` and the space-separated `arguments`.
    pub fn run_audit(&self, arguments: &str) -> Run {
        self.run_audit_as_text(&format!("{arguments} --json"))
    }

    pub fn run_audit_as_text(&self, arguments: &str) -> Run {
        let mut zledger = Command::new(env!("CARGO_BIN_EXE_zledger"));
        zledger
            .current_dir(self.directory.path())
            .env("XDG_STATE_HOME", self.get_path("user-state"))
            .arg("audit")
            .args(arguments.split(' '));
        let output = zledger.output().unwrap();
        let [stdout, stderr] =
            [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        Run { status: output.status.code().unwrap(), stdout, stderr }
    }

    pub fn verify_evidence(&self, name: &str) -> Run {
        self.run_audit(&format!("verify-evidence {name} --trust-root trust-root.json"))
    }

    fn start_region(&mut self, chain: &Chain, credential: &Credential) {
        let (mut backends, mut replicas) = (Vec::new(), Vec::new());
        for replica in 0..REPLICA_COUNT {
            let listener =
                self.runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
            let url = format!("https://{}", listener.local_addr().unwrap());
            let options = ServeOptions {
                tls: load_server_tls(&self.file.ca_certificate, credential).unwrap(),
                identify: Arc::new(identify_client),
                genesis: chain.genesis.clone(),
                api_urls: Vec::new(),
            };
            let backend =
                Arc::new(ChainBackend { replica, served: Mutex::new(Served::new(chain.clone())) });
            self.runtime.spawn(serve(listener, options, backend.clone()));
            backends.push(backend);
            replicas.push(ReplicaEntry { url, data_directory: None });
        }
        self.backends.push(backends);
        let entry = RegionEntry { banks: Vec::new(), replicas };
        self.file.regions.insert(NAMES[chain.region.index()].into(), entry);
    }
}
