//! The thread that starts the replicas, serves the control socket and stops everything.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::StreamExt;
use futures_util::future::try_join_all;
use futures_util::stream::FuturesUnordered;
use serde_json::{Value, json};
use tokio::sync::{Mutex, oneshot, watch};
use zledger_config::layout::{CA_CERTIFICATE_FILE, get_client_credential};

use crate::control::{ControlConnection, ControlListener, ReplicaAction, Request};
use crate::directory::{self, ClusterDirectory, ReplicaPaths};
use crate::disk;
use crate::links::Links;
use crate::log_tail::read_log_tail;
use crate::options::{ClusterOptions, ReplicaName, Topology};
use crate::peer_proxy::PeerProxies;
use crate::ports::{PortRange, retry_accept};
use crate::process::ReplicaProcess;
use crate::provision;
use crate::readiness::ReadinessProbe;
use crate::replica_config::{ConfigWriter, load_previous_base_port};
use crate::runtime_directory::RuntimeDirectory;
use crate::status::{ClusterStatus, Isolation, ProcessState, ReplicaStatus};
use crate::throttle::{SyncDelays, Throttle};

/// Long enough for every replica of a large resumed cluster to load its snapshot on a few cores.
const STARTUP_TIMEOUT: Duration = Duration::from_mins(10);
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How often exits and peak RSS are recorded between requests.
const MONITOR_INTERVAL: Duration = Duration::from_millis(500);
const MAX_CONTROL_CONNECTIONS: usize = 256;

/// Runs a cluster until the sender of `stop` is dropped. When it returns, no replica is left.
pub(crate) fn run_supervisor(
    options: ClusterOptions,
    started: oneshot::Sender<Result<()>>,
    stop: oneshot::Receiver<()>,
) {
    let mut started = Some(started);
    let mut report_start = |result| drop(started.take().map(|sender| sender.send(result)));
    let run_until_stopped = async {
        tokio::select! {
            result = run_cluster(options, || report_start(Ok(()))) => result,
            _ = stop => Ok(()),
        }
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let result = runtime
        .context("cannot start the supervisor's runtime")
        .and_then(|runtime| runtime.block_on(run_until_stopped));
    report_start(result);
}

/// Returns only if the cluster fails to start.
async fn run_cluster(options: ClusterOptions, on_serving: impl FnOnce()) -> Result<()> {
    let supervisor = Supervisor::start(options).await?;
    let wait_until_serving = async {
        supervisor.wait_until_serving().await?;
        provision::write_client_files(
            supervisor.directory.get_path(),
            &supervisor.topology,
            &supervisor.ports,
        )?;
        on_serving();
        Ok(())
    };
    tokio::try_join!(
        wait_until_serving,
        supervisor.serve_requests(),
        supervisor.monitor_replicas(),
        try_join_all(supervisor.replicas.iter().map(Replica::limit_cpu_time))
    )?;
    Ok(())
}

/// Fields drop in order, so the processes end before their ports and directories are released.
struct Supervisor {
    /// In the order of [`Topology::list_replicas`].
    replicas: Vec<Replica>,
    topology: Topology,
    probe: ReadinessProbe,
    links: Links,
    proxies: Option<PeerProxies>,
    sync_delays: Option<SyncDelays>,
    listener: ControlListener,
    _runtime_directory: RuntimeDirectory,
    ports: PortRange,
    directory: ClusterDirectory,
}

struct Replica {
    name: ReplicaName,
    api_address: SocketAddr,
    /// Held for a whole action, so that the actions on one replica never interleave.
    process: Mutex<ReplicaProcess>,
    throttle: watch::Sender<Throttle>,
}

impl Replica {
    /// Returns only if a signal fails.
    async fn limit_cpu_time(&self) -> Result<()> {
        let mut throttle = self.throttle.subscribe();
        loop {
            let duty_cycle = throttle.borrow_and_update().get_duty_cycle();
            let Some([run_time, stop_time]) = duty_cycle else {
                throttle.changed().await?;
                continue;
            };
            for (duration, is_scheduled) in [(run_time, false), (stop_time, true)] {
                tokio::time::sleep(duration).await;
                self.process.lock().await.set_scheduled(is_scheduled)?;
            }
        }
    }
}

impl Supervisor {
    /// Creates or resumes the cluster, and starts its processes.
    async fn start(options: ClusterOptions) -> Result<Self> {
        let (root, topology) = (&options.directory, &options.topology);
        let directory = ClusterDirectory::open(root)?;
        let new_ledger = match directory::load_topology(root)? {
            Some(stored) if stored == *topology => None,
            Some(stored) => bail!("the cluster in {} has {stored}, not {topology}", root.display()),
            None => Some(
                provision::generate_ledger(topology)?
                    .with_protocol_version(options.protocol_version)?,
            ),
        };
        let ports = match options.base_port {
            Some(base_port) => PortRange::claim(base_port, topology)?,
            None => PortRange::claim_any(load_previous_base_port(&options), topology)?,
        };
        let links = Links::start(topology, &ports, &options.links)?;
        if let Some(ledger) = &new_ledger {
            directory.begin_creation()?;
            ledger.save(root)?;
            provision::provision_standbys(root, topology)?;
        }
        directory.remove_client_files()?;

        let supervisor = Self::configure_replicas(&options, directory, ports, links).await?;
        if new_ledger.is_some() {
            let format_disk = async |replica: &Replica| {
                let is_standby = replica.name.index >= topology.replica_count;
                let mode = if is_standby { "replacement" } else { "new" };
                replica.process.lock().await.format_disk(mode).await
            };
            try_join_all(supervisor.replicas.iter().map(format_disk)).await?;
            supervisor.directory.finish_creation()?;
        }
        for replica in &supervisor.replicas {
            replica.process.lock().await.apply_action(ReplicaAction::Restart).await?;
        }
        Ok(supervisor)
    }

    /// Writes the replicas' configuration files, and returns a supervisor with no processes yet.
    async fn configure_replicas(
        options: &ClusterOptions,
        directory: ClusterDirectory,
        ports: PortRange,
        links: Links,
    ) -> Result<Self> {
        let (root, topology) = (&options.directory, &options.topology);
        let names = topology.list_replicas();
        let proxies = options.peer_proxies.then(|| PeerProxies::new(names.len()));
        let sync_delays = options.sync_delays.then(|| SyncDelays::build(root)).transpose()?;
        let runtime_directory = RuntimeDirectory::create()?;
        let writer = ConfigWriter {
            options,
            ports: &ports,
            links: &links,
            proxies: proxies.as_ref(),
            runtime_directory: &runtime_directory,
        };
        let mut replicas = Vec::new();
        for name in names {
            writer.write_config(&name).await?;
            let api_address =
                ports.get_api_address(topology.find_region(&name.region)?, name.index);
            let mut process =
                ReplicaProcess::new(name.clone(), options, ReplicaPaths::new(root, &name));
            if let Some(sync_delays) = &sync_delays {
                process.extend_environment(sync_delays.list_environment(&name));
            }
            let throttle = watch::Sender::new(Throttle::NONE);
            replicas.push(Replica { name, api_address, process: Mutex::new(process), throttle });
        }
        let operator = get_client_credential(root, "operator");
        Ok(Self {
            replicas,
            topology: topology.clone(),
            probe: ReadinessProbe::new(zledger_config::load_client_tls(
                &root.join(CA_CERTIFICATE_FILE),
                &operator,
            )?),
            links,
            proxies,
            sync_delays,
            listener: ControlListener::bind(root)?,
            _runtime_directory: runtime_directory,
            ports,
            directory,
        })
    }

    /// Waits until every voter is ready or has ended. It fails if a region loses its majority.
    async fn wait_until_serving(&self) -> Result<()> {
        let wait_for_region = async |replicas: &[Replica]| {
            let mut waits: FuturesUnordered<_> =
                replicas.iter().map(|replica| self.wait_for_startup(replica)).collect();
            let mut live_count = replicas.len();
            while let Some(result) = waits.next().await {
                if let Err(error) = result? {
                    live_count -= 1;
                    ensure!(live_count > replicas.len() / 2, error);
                }
            }
            Ok(())
        };
        let regions = self.replicas.chunks(usize::from(self.topology.count_hosts()));
        try_join_all(regions.map(wait_for_region)).await.map(drop)
    }

    /// The outer error is a timeout. The inner error is that of [`Self::wait_until_ready`].
    async fn wait_for_startup(&self, replica: &Replica) -> Result<Result<()>> {
        let wait_until_started = async {
            tokio::select! {
                result = self.wait_until_ready(replica) => result,
                () = self.wait_until_excluded(&replica.name) => Ok(()),
            }
        };
        tokio::time::timeout(STARTUP_TIMEOUT, wait_until_started).await.with_context(|| {
            let log_tail =
                read_log_tail(&ReplicaPaths::new(self.directory.get_path(), &replica.name).log);
            format!(
                "replica {} is not ready after {STARTUP_TIMEOUT:?}; its log ends:\n{log_tail}",
                replica.name
            )
        })
    }

    /// Returns only if the region reports that `name` is no voter, and so never becomes ready.
    async fn wait_until_excluded(&self, name: &ReplicaName) {
        for peer in self.replicas.iter().filter(|peer| peer.name.region == name.region).cycle() {
            tokio::time::sleep(MONITOR_INTERVAL).await;
            match self.probe.list_voters(peer.api_address).await {
                Some(voters) if voters.contains(&name.index) => std::future::pending().await,
                Some(_) => return,
                None => {}
            }
        }
    }

    /// Waits until `replica` is ready. It fails if the replica has no process.
    async fn wait_until_ready(&self, replica: &Replica) -> Result<()> {
        while !self.probe.is_ready(replica.api_address).await {
            let observation = replica.process.lock().await.observe_state()?;
            match (observation.state, observation.exits.last()) {
                (ProcessState::Running | ProcessState::Paused, _) => {}
                (ProcessState::Exited, Some(exit)) => bail!("{exit}"),
                (state, _) => {
                    bail!("replica {} cannot become ready: its state is {state}", replica.name)
                }
            }
            tokio::time::sleep(READINESS_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Never returns.
    async fn monitor_replicas(&self) -> Result<()> {
        loop {
            tokio::time::sleep(MONITOR_INTERVAL).await;
            if let Err(error) = self.get_status().await {
                tracing::warn!(%error, "cannot observe the replicas");
            }
        }
    }

    /// Never returns.
    async fn serve_requests(&self) -> Result<()> {
        let mut connections = FuturesUnordered::new();
        loop {
            tokio::select! {
                connection = retry_accept(|| self.listener.accept()), if connections.len() < MAX_CONTROL_CONNECTIONS => {
                    connections.push(self.serve_connection(connection));
                }
                Some(()) = connections.next() => {}
            }
        }
    }

    async fn serve_connection(&self, mut connection: ControlConnection) {
        let reply = match connection.read_request().await {
            // A wait ends with its client. Any other request runs to completion.
            Ok(request @ Request::WaitUntilReady { .. }) => tokio::select! {
                reply = self.handle_request(request) => reply,
                () = connection.wait_until_closed() => return,
            },
            Ok(request) => self.handle_request(request).await,
            Err(error) => Err(error),
        };
        // A failed write means that the client is gone.
        let _ = connection.write_reply(reply).await;
    }

    async fn handle_request(&self, request: Request) -> Result<Value> {
        match request {
            Request::GetStatus => return Ok(json!(self.get_status().await?)),
            Request::GetDiskBytes => return Ok(json!(self.measure_disk_bytes().await?)),
            Request::GetLink { between } => return Ok(json!(self.links.get_conditions(&between)?)),
            Request::SetLink { between, conditions } => {
                self.links.set_conditions(&between, conditions)?
            }
            Request::SetCut { between, one_way, is_cut } => {
                self.links.set_cut(between.as_ref(), one_way, is_cut)?
            }
            Request::SetIsolation { replica, isolation } => {
                self.set_isolation(&replica, isolation)?
            }
            Request::SetThrottle { replica, throttle } => {
                self.set_throttle(self.get_replica(&replica)?, throttle).await?
            }
            Request::ApplyAction { replica, action } => {
                self.get_replica(&replica)?.process.lock().await.apply_action(action).await?;
            }
            Request::WaitUntilReady { replica } => {
                self.wait_until_ready(self.get_replica(&replica)?).await?
            }
        }
        Ok(Value::Null)
    }

    async fn get_status(&self) -> Result<ClusterStatus> {
        let mut replicas = Vec::new();
        for (index, replica) in self.replicas.iter().enumerate() {
            let observation = replica.process.lock().await.observe_state()?;
            replicas.push(ReplicaStatus {
                name: replica.name.clone(),
                url: self.ports.get_api_url(
                    self.topology.find_region(&replica.name.region)?,
                    replica.name.index,
                ),
                state: observation.state,
                pid: observation.pid,
                isolation: self.proxies.as_ref().and_then(|proxies| proxies.get_isolation(index)),
                peak_rss_bytes: observation.peak_rss_bytes,
                exits: observation.exits,
            });
        }
        Ok(ClusterStatus {
            topology: self.topology.clone(),
            replicas,
            links: self.links.get_status(),
        })
    }

    async fn measure_disk_bytes(&self) -> Result<u64> {
        let root = self.directory.get_path();
        let paths: Vec<_> = self
            .replicas
            .iter()
            .map(|replica| ReplicaPaths::new(root, &replica.name).data_directory)
            .collect();
        let measure = move || {
            paths.iter().map(|path| disk::measure_allocated_bytes(path)).sum::<Result<u64, _>>()
        };
        tokio::task::spawn_blocking(measure).await?.context("cannot measure the data directories")
    }

    fn set_isolation(&self, replica: &ReplicaName, isolation: Option<Isolation>) -> Result<()> {
        let index = self.topology.find_replica(replica)?;
        match &self.proxies {
            Some(proxies) => proxies.set_isolation(index, isolation),
            None => ensure!(
                isolation.is_none(),
                "isolation requires a cluster started with --peer-proxies"
            ),
        }
        Ok(())
    }

    async fn set_throttle(&self, replica: &Replica, throttle: Throttle) -> Result<()> {
        throttle.validate()?;
        let pid = replica.process.lock().await.observe_state()?.pid;
        match &self.sync_delays {
            Some(delays) => delays.set_delay(&replica.name, pid, throttle.sync_delay_ms)?,
            None => ensure!(
                throttle.sync_delay_ms == 0,
                "sync_delay_ms requires a cluster that `zledger bench` starts for the scenario"
            ),
        }
        replica.throttle.send_replace(throttle);
        Ok(())
    }

    fn get_replica(&self, replica: &ReplicaName) -> Result<&Replica> {
        Ok(&self.replicas[self.topology.find_replica(replica)?])
    }
}
