//! The replica process: threads, sockets and files.
//!
//! Each actor of [`zledger_replica`] has its own thread. The node's thread also does the I/O of
//! the connections between replicas, so that a consensus message crosses no thread boundary. A
//! shared runtime serves the HTTP API and the links to other regions.

mod backend;
mod marker;
mod peers;
mod ports;
mod queue;
mod threads;
mod wan;

use std::sync::Arc;

use anyhow::{Context, ensure};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use zledger_config::{ServerConfig, identify_client};
use zledger_http::ServeOptions;
pub use zledger_replica::DiskOrigin;
use zledger_replica::{Replica, ReplicaConfig, Settings};
use zledger_storage::{Disk, FileSystemDisk};
use zledger_types::{Genesis, PublicKey, Signer};

use crate::backend::ServiceBackend;
use crate::marker::MarkerFile;
use crate::peers::PeerNetwork;
use crate::ports::ServerPorts;

/// Prepares the empty data directory of `config`, and creates it if it is missing.
pub fn format_directory(config: &ServerConfig, origin: DiskOrigin) -> anyhow::Result<()> {
    let (_, signer) = load_identity(config)?;
    let directory = &config.data_directory;
    std::fs::create_dir_all(directory).with_context(|| format!("cannot create {directory:?}"))?;
    zledger_replica::format_directory(&open_disk(config)?, &signer, origin, rand::random())
        .with_context(|| format!("cannot format {directory:?}"))
}

/// Runs the replica of `config` until SIGINT or SIGTERM. A failure after the start, such as a
/// failed sync, ends the process.
pub fn run_replica(config: &ServerConfig) -> anyhow::Result<()> {
    let (genesis, signer) = load_identity(config)?;
    let disk = open_disk(config)?;
    let (marker_file, marker) = MarkerFile::open(&config.runtime_directory, &signer)?;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(config.get_worker_threads())
        .thread_name("network")
        .enable_all()
        .build()?;
    let _runtime_guard = runtime.enter();

    let (senders, receivers) = ports::create_queues();
    let (peer_network, peer_queues) = PeerNetwork::new(config, genesis.clone(), signer.region)?;
    let wan = wan::start(config, &genesis, &signer, senders.gateway.clone())?;
    let ports = ServerPorts::new(senders, peer_queues, wan, marker_file);
    let defaults = Settings::default();
    let settings = Settings {
        election_timeout_ms: config.election_timeout_ms,
        link: config.link,
        snapshot_interval: config.snapshot_interval.unwrap_or(defaults.snapshot_interval),
        ..defaults
    };
    let incarnation = rand::random();
    let replica_config =
        ReplicaConfig { genesis: genesis.clone(), signer, settings, disk, marker, incarnation };
    let replica = Replica::open(replica_config, ports.clone())
        .with_context(|| format!("cannot open {:?}", config.data_directory))?;
    let peer_listener = std::net::TcpListener::bind(config.peer_address)
        .with_context(|| format!("cannot listen on peer_address {}", config.peer_address))?;
    let service = threads::start_actors(replica, receivers, peer_network, peer_listener, &ports)?;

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
        tokio::spawn(zledger_http::serve(listener, options, Arc::new(ServiceBackend(service))));
        tracing::info!(%config.api_address, "serving");
        tokio::select! {
            _ = terminate.recv() => Ok(()),
            interrupt = tokio::signal::ctrl_c() => Ok(interrupt?),
        }
    });
    // Everything acknowledged is durable, so there is nothing to wait for.
    runtime.shutdown_background();
    result
}

fn open_disk(config: &ServerConfig) -> anyhow::Result<Arc<dyn Disk>> {
    Ok(Arc::new(FileSystemDisk::new(&config.data_directory)?))
}

fn load_identity(config: &ServerConfig) -> anyhow::Result<(Arc<Genesis>, Arc<Signer>)> {
    let (genesis, key) = (config.load_trust_root()?, config.load_signing_key()?);
    let (name, replica) = (&config.region, config.replica);
    let region = genesis.find_region(name).with_context(|| format!("unknown region {name:?}"))?;
    let expected_key = genesis.regions()[region.index()].replica_keys.get(usize::from(replica));
    ensure!(
        expected_key == Some(&PublicKey::from(&key)),
        "signing_key is not the trust root's key for replica {replica} of {name}"
    );
    let signer = Signer { ledger: genesis.id(), region, replica, key };
    Ok((Arc::new(genesis), Arc::new(signer)))
}
