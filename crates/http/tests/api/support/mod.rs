//! Two regions of three API servers on loopback, with a cluster file and certificates.

mod backend;
pub mod raw_connection;

use std::{
    collections::BTreeMap,
    net::TcpListener,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard, mpsc},
    thread::{self, JoinHandle},
    time::Duration,
};

use backend::{MemoryBackend, RegionState};
use tempfile::TempDir;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use zledger_client::{Client, ClientConfig, api};
use zledger_config::{
    CertificateAuthority, ClusterFile, Credential, RegionEntry, ReplicaEntry, identify_client,
    load_server_tls, write_json,
};
use zledger_http::{ServeOptions, serve};
use zledger_types::{
    Account, AccountStatus, BankId, Genesis, Principal, Region, RegionId, Signer, SigningKey,
};

const REGIONS: [(&str, &[u16]); 2] = [("sg", &[1, 2]), ("fra", &[3])];
const REPLICA_COUNT: u8 = 3;

pub struct Cluster {
    pub file: ClusterFile,
    pub genesis: Arc<Genesis>,
    pub directory: TempDir,
    states: BTreeMap<&'static str, Arc<Mutex<RegionState>>>,
    servers: BTreeMap<(&'static str, u8), Server>,
}

/// A server with its own thread, so that blocking the thread acts like SIGSTOP.
struct Server {
    /// Each message blocks the thread until its sender is dropped. Dropping this stops the server.
    pauses: UnboundedSender<mpsc::Receiver<()>>,
    thread: JoinHandle<()>,
}

impl Cluster {
    /// Starts the servers. Replica 0 leads each region, and the latest checkpoint is 1.
    pub fn start() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let genesis = Arc::new(build_genesis());
        let file = write_trust_files(directory.path(), &genesis);
        let (states, servers) = (BTreeMap::new(), BTreeMap::new());
        let mut cluster = Self { file, genesis, directory, states, servers };
        for (name, banks) in REGIONS {
            cluster.start_region(name, banks);
        }
        cluster.file.save(&cluster.directory.path().join(ClusterFile::FILE_NAME)).unwrap();
        cluster
    }

    pub fn create_client_config(&self, credential: &str) -> ClientConfig {
        ClientConfig::from_cluster_file(&self.file, credential).unwrap()
    }

    pub fn create_client(&self, credential: &str) -> Client {
        let config = self.create_client_config(credential);
        // Long timeouts keep tests that count attempts exact on a busy machine.
        let (timeout, liveness_timeout) = (Duration::from_secs(60), Duration::from_secs(3));
        Client::new(&ClientConfig { timeout, liveness_timeout, ..config }).unwrap()
    }

    pub fn lock_state(&self, region: &str) -> MutexGuard<'_, RegionState> {
        self.states[region].lock().unwrap()
    }

    /// Makes `region` serve an open EUR account.
    pub fn insert_account(&self, region: &str, id: &str, available: u64) {
        let (id, currency) = (self.genesis.parse_account_id(id).unwrap(), "EUR".parse().unwrap());
        let account = Account { id, currency, status: AccountStatus::Open, available, held: 0 };
        self.lock_state(region).accounts.insert(id, account);
    }

    pub fn kill_replica(&mut self, region: &'static str, index: u8) {
        let Server { pauses, thread } = self.servers.remove(&(region, index)).unwrap();
        drop(pauses);
        thread.join().unwrap();
    }

    /// Returns once the replica is paused. It resumes when the result is dropped.
    pub fn pause_replica(&self, region: &'static str, index: u8) -> mpsc::SyncSender<()> {
        let (sender, receiver) = mpsc::sync_channel(0);
        self.servers[&(region, index)].pauses.send(receiver).unwrap();
        sender.send(()).unwrap();
        sender
    }

    fn start_region(&mut self, name: &'static str, banks: &[u16]) {
        self.states.insert(name, Arc::default());
        self.lock_state(name).leader = Some(0);
        self.lock_state(name).checkpoint = 1;
        let listeners: Vec<_> =
            (0..REPLICA_COUNT).map(|_| TcpListener::bind("127.0.0.1:0").unwrap()).collect();
        let get_url =
            |listener: &TcpListener| format!("https://{}", listener.local_addr().unwrap());
        let api_urls: Vec<_> = listeners.iter().map(get_url).collect();
        let region = self.genesis.find_region(name).unwrap();
        for (replica, listener) in (0..).zip(listeners) {
            let key = get_signing_key(region, replica);
            let signer = Signer { ledger: self.genesis.id(), region, replica, key };
            let (genesis, state) = (self.genesis.clone(), self.states[name].clone());
            let credential = &self.file.credentials["replica"];
            let options = ServeOptions {
                tls: load_server_tls(&self.file.ca_certificate, credential).unwrap(),
                identify: Arc::new(identify_client),
                genesis: genesis.clone(),
                api_urls: api_urls.clone(),
            };
            let backend = MemoryBackend { genesis, signer, state };
            let server = start_server(listener, options, backend);
            self.servers.insert((name, replica), server);
        }
        let replicas = api_urls.into_iter().map(|url| ReplicaEntry { url, data_directory: None });
        let entry = RegionEntry { banks: banks.to_vec(), replicas: replicas.collect() };
        self.file.regions.insert(name.into(), entry);
    }
}

/// Builds a transfer of 1.00 EUR with a new id.
pub fn build_transfer(debit_account: &str, credit_account: &str) -> api::TransferRequest {
    api::TransferRequest {
        id: api::Uuid::new_v4(),
        debit_account: debit_account.into(),
        credit_account: credit_account.into(),
        amount: "1.00".into(),
        currency: "EUR".into(),
        reference: None,
        details: None,
        min_available: None,
        deadline: None,
    }
}

fn start_server(listener: TcpListener, options: ServeOptions, backend: MemoryBackend) -> Server {
    let (pauses, mut pause_requests) = unbounded_channel::<mpsc::Receiver<()>>();
    listener.set_nonblocking(true).unwrap();
    let thread = thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(async {
            let listener = tokio::net::TcpListener::from_std(listener).unwrap();
            tokio::spawn(serve(listener, options, Arc::new(backend)));
            while let Some(pause) = pause_requests.recv().await {
                while pause.recv().is_ok() {}
            }
        });
    });
    Server { pauses, thread }
}

fn get_signing_key(region: RegionId, replica: u8) -> SigningKey {
    SigningKey::from_bytes(&[region.0 * REPLICA_COUNT + replica; 32])
}

fn build_genesis() -> Genesis {
    let regions = (0..).zip(REGIONS).map(|(index, (name, banks))| Region {
        name: name.into(),
        banks: banks.iter().copied().map(BankId).collect(),
        replica_keys: (0..REPLICA_COUNT)
            .map(|replica| (&get_signing_key(RegionId(index), replica)).into())
            .collect(),
    });
    Genesis::new(regions.collect()).unwrap()
}

/// Writes the trust root and a credential for each role, plus `replica`, which has no role.
fn write_trust_files(directory: &Path, genesis: &Genesis) -> ClusterFile {
    let get_credential = |name: &str| Credential {
        certificate: directory.join(format!("{name}.pem")),
        key: directory.join(format!("{name}.key")),
    };
    let authority = CertificateAuthority::create(&get_credential("ca")).unwrap();
    authority.issue_replica("sg", 0, &["127.0.0.1"], &get_credential("replica")).unwrap();
    let mut credentials = BTreeMap::from([("replica".into(), get_credential("replica"))]);
    let banks = (1..=3).map(|bank| Principal::Bank(BankId(bank)));
    let readers = [1, 2].map(|bank| Principal::Reader(BankId(bank)));
    let roles = [Principal::Treasury, Principal::Operator, Principal::Auditor, Principal::Monitor];
    for principal in banks.chain(readers).chain(roles) {
        let name = zledger_config::get_credential_name(principal);
        authority.issue_client(principal, &get_credential(&name)).unwrap();
        credentials.insert(name.clone(), get_credential(&name));
    }
    let trust_root: PathBuf = directory.join("trust-root.json");
    write_json(&trust_root, genesis).unwrap();
    let ca_certificate = get_credential("ca").certificate;
    ClusterFile { ca_certificate, trust_root, regions: BTreeMap::new(), credentials }
}
