//! The replica process: threads, sockets and files.
//!
//! Each actor of [`zledger_replica`] has its own thread. The node's thread also does the I/O of
//! the connections between replicas, so that a consensus message crosses no thread boundary. The HTTP
//! API and the links to other regions have a runtime each, so that a replay delays no request.

mod attestation;
mod backend;
mod host;
mod marker;
mod members;
mod peers;
mod ports;
mod queue;
mod scheduling;
mod shutdown;
mod threads;
mod wan;

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use zledger_config::{ServerConfig, identify_client};
use zledger_http::ServeOptions;
pub use zledger_replica::{DiskOrigin, RestoreScope};
use zledger_replica::{Recovery, Replica, ReplicaConfig, Settings};
use zledger_storage::{Disk, FileSystemDisk};
use zledger_types::{Genesis, Membership, PublicKey, Signer};

pub use crate::attestation::attest_disk;
pub use crate::backend::ServiceBackend;
pub use crate::host::HostMonitor;
use crate::marker::MarkerFile;
pub use crate::marker::get_marker_path;
use crate::members::{KeyFile, MemberFollower, PeerBook};
use crate::peers::PeerNetwork;
pub use crate::peers::read_frame;
use crate::ports::ServerPorts;
use crate::shutdown::{ApiServer, shut_down};
use crate::threads::Failure;

/// Bounds the rate of restarts if a failure repeats.
const RESTART_DELAY: Duration = Duration::from_millis(100);
/// A replica whose disk was full restarts once this much is free: room for a few log segments.
const RESTART_AVAILABLE_BYTES: u64 = 128 << 20;
/// It also restarts after this many delays, because a start frees unfinished and unlinked files.
const MAX_RESTART_DELAY_COUNT: u32 = 100;

/// Why [`run_replica`] returned. Its threads keep running until the process ends or is replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    /// SIGINT or SIGTERM, after a graceful shutdown.
    Signal,
    /// The caller must replace the process with a new one, which recovers from a storage failure.
    Restart,
}

/// Prepares the empty data directory of `config`, and creates it if it is missing.
pub fn format_directory(config: &ServerConfig, origin: DiskOrigin) -> anyhow::Result<()> {
    let (_, signer) = load_identity(config)?;
    let directory = &config.data_directory;
    std::fs::create_dir_all(directory).with_context(|| format!("cannot create {directory:?}"))?;
    zledger_replica::format_directory(&open_disk(config)?, &signer, origin, rand::random())
        .with_context(|| format!("cannot format {directory:?}"))?;
    restrict_directory(directory)
}

/// Runs the replica of `config` until a signal or a failure. A failure from which no restart
/// recovers, such as a failed sync, is an error.
pub fn run_replica(config: &ServerConfig) -> anyhow::Result<Exit> {
    let (genesis, signer) = load_identity(config)?;
    // A missing directory then gets the same instructions as an empty one.
    _ = std::fs::create_dir(&config.data_directory);
    let disk = open_disk(config)?;
    let (marker_file, marker) = MarkerFile::open(&config.runtime_directory, &signer)?;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(config.get_worker_threads())
        .thread_name("network")
        .enable_all()
        .build()?;
    let wan_runtime = wan::create_runtime(config)?;
    let _runtime_guard = wan_runtime.enter();

    let (senders, receivers) = ports::create_queues();
    let peers = watch::Sender::new(PeerBook::new(config, Membership::new(&genesis, signer.region)));
    let (peer_network, peer_queues) =
        PeerNetwork::new(config, genesis.clone(), signer.region, peers.clone())?;
    let wan = wan::start(config, &genesis, &signer, senders.gateway.clone())?;
    let host = HostMonitor::new(config, wan.clone())?;
    let ports = ServerPorts::new(senders, peer_queues, wan.clone(), marker_file);
    let defaults = Settings::default();
    let settings = Settings {
        election_timeout_ms: config.election_timeout_ms,
        overlap_rounds: config.overlap_rounds,
        link: config.link,
        snapshot_interval: config.snapshot_interval.unwrap_or(defaults.snapshot_interval),
        min_available_bytes: config.min_available_bytes.unwrap_or(defaults.min_available_bytes),
        scrub_bytes_per_second: config
            .scrub_bytes_per_second
            .unwrap_or(defaults.scrub_bytes_per_second),
        ..defaults
    };
    let incarnation = rand::random();
    let replica_config = ReplicaConfig {
        genesis: genesis.clone(),
        signer: signer.clone(),
        settings,
        disk: disk.clone(),
        marker,
        incarnation,
    };
    let replica = match Replica::open(replica_config, ports.clone()) {
        Ok(replica) => replica,
        Err(error) => {
            let recovery = Recovery::choose(&error);
            let error = anyhow::Error::new(error)
                .context(format!("cannot open {:?}", config.data_directory));
            // A start repairs whatever damage it can, so another one helps only with more space.
            let recovery = if recovery == Recovery::Reopen { Recovery::Stop } else { recovery };
            return runtime.block_on(prepare_restart((recovery, error), &*disk));
        }
    };
    restrict_directory(&config.data_directory)?;
    replica.service.attach_key_store(KeyFile::new(config))?;
    let follower = MemberFollower {
        config: config.clone(),
        genesis: genesis.clone(),
        service: replica.service.clone(),
        peers,
        wan,
    };
    follower.start(&runtime);
    let peer_listener = std::net::TcpListener::bind(config.peer_address)
        .with_context(|| format!("cannot listen on peer_address {}", config.peer_address))?;
    let (service, mut failures) =
        threads::start_actors(replica, receivers, peer_network, peer_listener, &ports)?;
    if let Err(error) =
        attestation::start_listener(&config.runtime_directory, &signer, service.clone())
    {
        tracing::warn!(%error, "cannot listen for attestations in runtime_directory");
    }

    let options = ServeOptions {
        tls: config.load_server_tls()?,
        identify: Arc::new(identify_client),
        genesis,
        api_urls: config.peers.iter().map(|peer| peer.api_url.clone()).collect(),
    };
    let result = runtime.block_on(async {
        let listener = (TcpListener::bind(config.api_address).await)
            .with_context(|| format!("cannot listen on api_address {}", config.api_address))?;
        let mut terminate = signal(SignalKind::terminate())?;
        let mut interrupt = signal(SignalKind::interrupt())?;
        let (stop, stopped) = tokio::sync::oneshot::channel();
        let backend = Arc::new(ServiceBackend(service.clone(), host));
        let server =
            zledger_http::serve_until(listener, options, backend, async { _ = stopped.await });
        let api = ApiServer { task: tokio::spawn(server), stop };
        tracing::info!(%config.api_address, "serving");
        let wait_for_failure = async {
            prepare_restart(failures.recv().await.context("every thread ended")?, &*disk).await
        };
        tokio::select! {
            result = wait_for_failure => return result,
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
        shut_down(&service, api, config.peers.len() > 1).await;
        Ok(Exit::Signal)
    });
    // Everything acknowledged is durable, so there is nothing to wait for.
    runtime.shutdown_background();
    wan_runtime.shutdown_background();
    result
}

/// Returns once a restart can recover from `error`.
async fn prepare_restart((recovery, error): Failure, disk: &dyn Disk) -> anyhow::Result<Exit> {
    if recovery == Recovery::Stop {
        return Err(error);
    }
    tracing::warn!(?recovery, "the replica restarts: {error:#}");
    for _ in 0..MAX_RESTART_DELAY_COUNT {
        tokio::time::sleep(RESTART_DELAY).await;
        if recovery == Recovery::Reopen || disk.get_available_bytes()? >= RESTART_AVAILABLE_BYTES {
            break;
        }
    }
    Ok(Exit::Restart)
}

/// Keeps other users out of a directory that is known to be a replica's. It holds every payment.
fn restrict_directory(directory: &Path) -> anyhow::Result<()> {
    if fs::metadata(directory)?.permissions().mode() & 0o077 != 0 {
        fs::set_permissions(directory, Permissions::from_mode(0o700))
            .with_context(|| format!("other users can access {directory:?}; run chmod 700"))?;
    }
    Ok(())
}

fn open_disk(config: &ServerConfig) -> anyhow::Result<Arc<dyn Disk>> {
    Ok(Arc::new(FileSystemDisk::new(&config.data_directory)?))
}

/// Reads the trust root and the signing key of `config`, and checks that they match.
pub fn load_identity(config: &ServerConfig) -> anyhow::Result<(Arc<Genesis>, Arc<Signer>)> {
    let (genesis, key) = (config.load_trust_root()?, config.load_signing_key()?);
    let (name, replica) = (&config.region, config.replica);
    let region = genesis.find_region(name).with_context(|| format!("unknown region {name:?}"))?;
    // The replica's own key may be in a later member set, which only its log can tell.
    let is_of_another_replica = genesis.region_ids().zip(genesis.regions()).any(|(id, it)| {
        let index = it.replica_keys.iter().position(|listed| *listed == PublicKey::from(&key));
        index.is_some_and(|index| (id, index) != (region, replica.into()))
    });
    ensure!(
        !is_of_another_replica,
        "signing_key is the trust root's key for another replica than {replica} of {name}"
    );
    let signer = Signer { ledger: genesis.id(), region, replica, key };
    Ok((Arc::new(genesis), Arc::new(signer)))
}
