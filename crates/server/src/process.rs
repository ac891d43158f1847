//! The life of a replica process: it opens the replica, starts its threads, and serves the API
//! until a signal or a failure.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tokio::net::{TcpListener, TcpSocket};
use tokio::runtime::Runtime;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::sync::{oneshot, watch};
use zledger_config::{DEFAULT_INDEX_CACHE_BYTES, ServerConfig, identify_client};
use zledger_http::{ServeOptions, WRITE_TIMEOUT};
use zledger_replica::{Recovery, Replica, ReplicaConfig, Service, Settings, is_archive_error};
use zledger_storage::{Disk, IndexOptions, is_read_error};
use zledger_types::{Genesis, MemberSet, Membership, Signer};
use zledger_wan::Wan;

use crate::archive::build_archive_settings;
use crate::authenticator::Authenticator;
use crate::directory::{open_disk, open_key_directory, restrict_directory};
use crate::issuer_log::IssuerLog;
use crate::members::{KeyFile, MemberFollower, PeerDirectory};
use crate::peers::{PROXY_CLOSE_TIMEOUT, PeerNetwork};
use crate::ports::{Receivers, ServerPorts, create_queues};
use crate::resolver::Resolver;
use crate::shutdown::{ApiServer, shut_down};
use crate::threads::{Failure, start_actors};
use crate::watermark::WatermarkFile;
use crate::{HostMonitor, ServiceBackend, load_identity, wan};

/// Bounds the rate of restarts if a failure repeats.
const RESTART_DELAY: Duration = Duration::from_millis(100);
const READ_ERROR_DELAY: Duration = Duration::from_secs(1);
/// A replica whose disk was full restarts once this much is free: room for a few log segments.
const RESTART_AVAILABLE_BYTES: u64 = 128 << 20;
/// It also restarts after this many delays, because a start frees unfinished and unlinked files.
const MAX_RESTART_DELAY_COUNT: u32 = 100;
/// It first waits this long with `peer_address` open, or a recovery quorum would take it for a proxy
/// whose replica is down. A write can lack space although the file system reports free bytes.
const MIN_FULL_DISK_DELAY: Duration = PROXY_CLOSE_TIMEOUT.saturating_mul(2);

/// Why [`run_replica`] returned. Its threads keep running until the process ends or is replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    /// SIGINT or SIGTERM, after a graceful shutdown.
    Signal,
    /// The caller must replace the process with a new one, which recovers from a storage failure.
    Restart,
}

/// Runs the replica of `config` until a signal or a failure. A failure from which no restart
/// recovers is an error. A failed write or sync ends the process at once, and later calls return a
/// [`DiskFailure`](crate::DiskFailure).
pub fn run_replica(config: &ServerConfig) -> anyhow::Result<Exit> {
    let (genesis, signer) = load_identity(config)?;
    // A missing directory then gets the same instructions as an empty one.
    _ = std::fs::create_dir(&config.data_directory);
    let process = Process { config, genesis, signer, disk: open_disk(config)? };
    // Opening a replica can take minutes, in which a recovery quorum must not take it to be down.
    let peer_listener = bind_peer_listener(config.peer_address)
        .with_context(|| format!("cannot listen on peer_address {}", config.peer_address))?;
    let (watermark_file, watermark) =
        WatermarkFile::open(&config.runtime_directory, &process.signer)?;
    crate::scheduling::set_core_split(config.shared_host);
    let runtime = create_runtime(config)?;
    let wan_runtime = wan::create_runtime(config)?;
    let _runtime_guard = wan_runtime.enter();

    let transports = process.create_transports(watermark_file)?;
    let host = HostMonitor::new(config, transports.wan.clone(), transports.authenticator.clone())?;
    let record = zledger_config::ListingRecord::load(config, &process.genesis)?;
    let recorded_set = record.get_surviving_sets().last().map(|it| it.set.clone());
    let replica = match process.open_replica(watermark, recorded_set, transports.ports.clone()) {
        Ok(replica) => replica,
        Err(failure) => return runtime.block_on(process.prepare_restart(failure)),
    };
    // A failure ends the node's thread, but `peer_listener` must stay open until the restart.
    let (service, failures) =
        process.start_replica(replica, transports, peer_listener.try_clone()?, &runtime)?;
    let result = runtime.block_on(process.serve_api(service, host, failures));
    // Everything acknowledged is durable, so there is nothing to wait for.
    runtime.shutdown_background();
    wan_runtime.shutdown_background();
    result
}

struct Process<'a> {
    config: &'a ServerConfig,
    genesis: Arc<Genesis>,
    signer: Arc<Signer>,
    disk: Arc<dyn Disk>,
}

/// The queues between the actors, and the connections to other replicas and regions.
struct Transports {
    ports: ServerPorts,
    receivers: Receivers,
    peers: watch::Sender<PeerDirectory>,
    peer_network: PeerNetwork,
    wan: Wan,
    authenticator: Arc<Authenticator>,
}

impl Process<'_> {
    /// The transport between regions runs on the current runtime.
    fn create_transports(&self, watermark_file: WatermarkFile) -> anyhow::Result<Transports> {
        let Self { config, genesis, signer, .. } = self;
        let (senders, receivers) = create_queues();
        let peers =
            watch::Sender::new(PeerDirectory::new(config, Membership::new(genesis, signer.region)));
        let authenticator = Arc::new(Authenticator::open(config, genesis.clone(), signer.clone())?);
        let (peer_network, peer_queues) = PeerNetwork::new(
            config,
            genesis.clone(),
            signer.region,
            peers.clone(),
            authenticator.clone(),
        )?;
        let wan =
            wan::start(config, genesis, signer, authenticator.clone(), senders.gateway.clone())?;
        let ports = ServerPorts::new(senders, peer_queues, wan.clone(), watermark_file);
        Ok(Transports { ports, receivers, peers, peer_network, wan, authenticator })
    }

    fn open_replica(
        &self,
        watermark: Option<Vec<u8>>,
        recorded_set: Option<MemberSet>,
        ports: ServerPorts,
    ) -> Result<Replica<ServerPorts>, Failure> {
        let archive = build_archive_settings(self.config.archive.as_ref())
            .map_err(|error| (Recovery::Stop, error))?;
        let config = ReplicaConfig {
            genesis: self.genesis.clone(),
            signer: self.signer.clone(),
            settings: Settings { archive, ..build_settings(self.config, &self.genesis) },
            disk: self.disk.clone(),
            key_directory: open_key_directory(self.config),
            watermark,
            recorded_set,
            incarnation: rand::random(),
        };
        self.disk.set_listing_cached(true);
        let result = Replica::open(config, ports);
        self.disk.set_listing_cached(false);
        result.map_err(|error| {
            let recovery = match Recovery::choose(&error) {
                // The device fails reads of what the start has just written, perhaps only for now.
                // An outage of the archive ends too.
                Recovery::Reopen if is_read_error(&error) || is_archive_error(&error) => {
                    std::thread::sleep(READ_ERROR_DELAY);
                    Recovery::Reopen
                }
                // A start repairs whatever corruption it can, so another one helps only with more
                // space.
                Recovery::Reopen => Recovery::Stop,
                recovery => recovery,
            };
            let context = format!("cannot open {:?}", self.config.data_directory);
            (recovery, anyhow::Error::new(error).context(context))
        })
    }

    /// Starts the actors' threads, and returns the service in front of them and their failures.
    fn start_replica(
        &self,
        replica: Replica<ServerPorts>,
        transports: Transports,
        peer_listener: std::net::TcpListener,
        runtime: &Runtime,
    ) -> anyhow::Result<(Service<ServerPorts>, UnboundedReceiver<Failure>)> {
        let Transports { ports, receivers, peers, peer_network, wan, authenticator } = transports;
        let config = self.config;
        restrict_directory(&config.data_directory)?;
        replica.service.attach_key_store(KeyFile::new(config, authenticator.clone()))?;
        let follower = MemberFollower {
            config: config.clone(),
            genesis: self.genesis.clone(),
            service: replica.service.clone(),
            peers,
            wan,
            authenticator,
            resolver: Resolver::start(config),
        };
        follower.start(runtime);
        crate::memory::start_monitor(replica.service.clone())?;
        Ok(start_actors(replica, receivers, peer_network, peer_listener, &ports)?)
    }

    /// Serves until a signal or the first of `failures`.
    async fn serve_api(
        &self,
        service: Service<ServerPorts>,
        host: HostMonitor,
        mut failures: UnboundedReceiver<Failure>,
    ) -> anyhow::Result<Exit> {
        let config = self.config;
        let (credentials, issuer_log) = (host.credentials.clone(), IssuerLog::new(config)?);
        let options = ServeOptions {
            tls: config.load_server_tls()?,
            identify: Arc::new(move |certificate| {
                identify_client(certificate).inspect(|identity| {
                    credentials.handle_identity(identity);
                    issuer_log.record_client(identity, certificate);
                })
            }),
            genesis: self.genesis.clone(),
            api_urls: config.peers.iter().map(|peer| peer.api_url.clone()).collect(),
        };
        let listener = bind_api_listener(config.api_address)
            .with_context(|| format!("cannot listen on api_address {}", config.api_address))?;
        // Accepted sockets inherit it. It covers the last bytes of a reply, which hyper buffers.
        #[cfg(target_os = "linux")]
        rustix::net::sockopt::set_tcp_user_timeout(&listener, WRITE_TIMEOUT.as_millis() as u32)?;
        let mut terminate = signal(SignalKind::terminate())?;
        let mut interrupt = signal(SignalKind::interrupt())?;
        let (stop, stopped) = oneshot::channel();
        let backend = Arc::new(ServiceBackend { service: service.clone(), host });
        let server =
            zledger_http::serve_until(listener, options, backend, async { _ = stopped.await });
        let api = ApiServer { task: tokio::spawn(server), stop };
        tracing::info!(%config.api_address, "serving");
        let wait_for_failure = async {
            self.prepare_restart(failures.recv().await.context("every thread ended")?).await
        };
        tokio::select! {
            result = wait_for_failure => return result,
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
        shut_down(&service, api).await;
        Ok(Exit::Signal)
    }

    /// Returns once a restart can recover from `error`.
    async fn prepare_restart(&self, (recovery, error): Failure) -> anyhow::Result<Exit> {
        if recovery == Recovery::Stop {
            return Err(error);
        }
        tracing::warn!(?recovery, "the replica restarts: {error:#}");
        for delay_count in 1..=MAX_RESTART_DELAY_COUNT {
            tokio::time::sleep(RESTART_DELAY).await;
            if recovery == Recovery::Reopen
                || (RESTART_DELAY * delay_count >= MIN_FULL_DISK_DELAY
                    && self.disk.get_available_bytes()? >= RESTART_AVAILABLE_BYTES)
            {
                break;
            }
        }
        Ok(Exit::Restart)
    }
}

fn bind_peer_listener(address: std::net::SocketAddr) -> io::Result<std::net::TcpListener> {
    /// Until the replica is open, each peer leaves a connection in the backlog every 5 s.
    const BACKLOG: i32 = 8192;
    let listener = std::net::TcpListener::bind(address)?;
    rustix::net::listen(&listener, BACKLOG)?;
    Ok(listener)
}

fn bind_api_listener(address: std::net::SocketAddr) -> io::Result<TcpListener> {
    /// A burst of connections overflows the default backlog, and the kernel then drops other
    /// clients' SYNs, which they repeat only after a second. `net.core.somaxconn` caps this.
    const BACKLOG: u32 = 8192;
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Returns the runtime of the HTTP API.
fn create_runtime(config: &ServerConfig) -> io::Result<Runtime> {
    /// A batch occupies a thread, and the allocator keeps several MiB for each thread. Tokio's
    /// default of 512 lets an overload take gigabytes.
    const MAX_BLOCKING_THREADS: usize = 64;
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(config.get_worker_threads())
        .max_blocking_threads(MAX_BLOCKING_THREADS)
        .thread_name("network")
        .on_thread_start(|| crate::scheduling::ThreadClass::Foreground.enter())
        .enable_all()
        .build()
}

/// Returns the default of `background_bytes_per_second`. On a dedicated host it follows
/// `core_count`, because the work also takes CPU time. See `journal/separate-machines.md`.
fn compute_background_rate(is_shared_host: bool, core_count: usize) -> u64 {
    let factor = if is_shared_host { 1 } else { (core_count as u64 / 2).clamp(1, 4) };
    factor * Settings::default().background_bytes_per_second
}

fn build_settings(config: &ServerConfig, genesis: &Genesis) -> Settings {
    let defaults = Settings::default();
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    // A change of segment stalls a shared device for milliseconds. See `journal/drain-latency.md`.
    let mut log = defaults.log;
    if config.shared_host {
        log.max_segment_bytes = 256 << 20;
    }
    Settings {
        log,
        election_timeout_ms: config.election_timeout_ms,
        overlap_rounds: config.overlap_rounds,
        reserves_log_space: config.shared_host,
        background_bytes_per_second: (config.background_bytes_per_second)
            .unwrap_or_else(|| compute_background_rate(config.shared_host, core_count)),
        link: config.link,
        disabled_detours: (config.remote_regions.iter().filter(|region| !region.detour))
            .filter_map(|region| genesis.find_region(&region.name))
            .collect(),
        link_bandwidths_mbit: (config.remote_regions.iter())
            .map(|region| (region.name.clone(), region.bandwidth_mbit))
            .collect(),
        snapshot_interval: config.snapshot_interval.unwrap_or(defaults.snapshot_interval),
        state_root_interval: config.state_root_interval.unwrap_or(defaults.state_root_interval),
        min_available_bytes: config.min_available_bytes.unwrap_or(defaults.min_available_bytes),
        scrub_bytes_per_second: config
            .scrub_bytes_per_second
            .unwrap_or(defaults.scrub_bytes_per_second),
        index: IndexOptions {
            filter_cache_bytes: config.index_cache_bytes.unwrap_or(DEFAULT_INDEX_CACHE_BYTES),
            ..defaults.index
        },
        ..defaults
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn background_rate_follows_the_core_count_only_on_a_dedicated_host() {
        let list_mib = |is_shared_host| {
            [1, 2, 4, 8, 64].map(|count| compute_background_rate(is_shared_host, count) >> 20)
        };
        assert_eq!(list_mib(false), [8, 8, 16, 32, 32]);
        assert_eq!(list_mib(true), [8; 5]);
    }
}
