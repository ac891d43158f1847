//! The replicas' configuration files.
//!
//! They are rewritten on every start, because the addresses of the relay and the proxies, and the
//! runtime directory, belong to one run of the supervisor.

use std::path::Path;

use anyhow::Result;
use zledger_config::layout::{CA_CERTIFICATE_FILE, TRUST_ROOT_FILE};
use zledger_config::{DEFAULT_ELECTION_TIMEOUT_MS, PeerConfig, ServerConfig};
use zledger_types::Endpoints;

use crate::directory::ReplicaPaths;
use crate::links::Links;
use crate::options::{ClusterOptions, ReplicaName};
use crate::peer_proxy::PeerProxies;
use crate::ports::PortRange;
use crate::runtime_directory::RuntimeDirectory;

/// A leader does most of a region's network work, so each replica gets twice its share of cores.
const WORKER_THREADS_PER_CORE: usize = 2;
const MAX_WORKER_THREADS: usize = 8;
/// With more replicas than cores, a healthy leader can wait for the CPU longer than the default
/// election timeout.
const OVERSUBSCRIBED_ELECTION_TIMEOUT_MS: u64 = 1500;
/// With fewer cores for each replica, overlapping rounds take CPU and syncs from the others.
const MIN_OVERLAP_CORES_PER_REPLICA: usize = 4;

/// Everything that a replica's configuration refers to.
pub(crate) struct ConfigWriter<'a> {
    pub(crate) options: &'a ClusterOptions,
    pub(crate) ports: &'a PortRange,
    pub(crate) links: &'a Links,
    pub(crate) proxies: Option<&'a PeerProxies>,
    pub(crate) runtime_directory: &'a RuntimeDirectory,
}

impl ConfigWriter<'_> {
    /// Writes the configuration of `replica`, and starts the proxies that it names.
    pub(crate) async fn write_config(&self, replica: &ReplicaName) -> Result<()> {
        let options = self.options;
        let region = options.topology.find_region(&replica.region)?;
        let MachineDefaults { worker_threads, election_timeout_ms, overlap_rounds } =
            choose_defaults(options.topology.list_replicas().len());
        let relative_paths = ReplicaPaths::from_directory(Path::new(""));
        let relative_root = Path::new(ReplicaPaths::CLUSTER_DIRECTORY);
        let config = ServerConfig {
            region: replica.region.clone(),
            replica: replica.index,
            data_directory: relative_paths.data_directory,
            runtime_directory: self.runtime_directory.create_replica_directory(replica)?,
            trust_root: relative_root.join(TRUST_ROOT_FILE),
            ca_certificate: relative_root.join(CA_CERTIFICATE_FILE),
            certificate: relative_paths.credential.certificate,
            key: relative_paths.credential.key,
            signing_key: relative_paths.signing_key,
            api_address: self.ports.get_api_address(region, replica.index),
            peer_address: self.ports.get_internal_address(region, replica.index),
            wan_address: self.ports.get_internal_address(region, replica.index),
            worker_threads: Some(options.worker_threads.unwrap_or(worker_threads)),
            election_timeout_ms: options.election_timeout_ms.unwrap_or(election_timeout_ms),
            overlap_rounds,
            shared_host: options.topology.list_replicas().len() > 1,
            snapshot_interval: options.snapshot_interval,
            state_root_interval: options.state_root_interval,
            min_available_bytes: options.min_available_bytes,
            scrub_bytes_per_second: options.scrub_bytes_per_second,
            archive: None,
            background_bytes_per_second: None,
            index_cache_bytes: None,
            advertise: (replica.index >= options.topology.replica_count).then(|| {
                let address = self.ports.get_internal_address(region, replica.index).to_string();
                let api_url = self.ports.get_api_url(region, replica.index);
                Endpoints { peer_address: address.clone(), wan_address: address, api_url }
            }),
            peers: self.build_peers(region, replica).await?,
            remote_regions: self.links.list_remote_regions(region, options.allows_detours),
            link: options.link_settings,
        };
        Ok(config.save(&ReplicaPaths::new(&options.directory, replica).config)?)
    }

    async fn build_peers(&self, region: u8, replica: &ReplicaName) -> Result<Vec<PeerConfig>> {
        let topology = &self.options.topology;
        let mut peers = Vec::new();
        // An entry for a standby overrides its advertised address, which only a proxy needs.
        let count =
            if self.proxies.is_some() { topology.count_hosts() } else { topology.replica_count };
        for peer in topology.list_region_replicas(&replica.region).into_iter().take(count.into()) {
            let mut peer_address = self.ports.get_internal_address(region, peer.index);
            if let Some(proxies) = self.proxies
                && peer != *replica
            {
                let (dialer, target) =
                    (topology.find_replica(replica)?, topology.find_replica(&peer)?);
                peer_address = proxies.add_route(dialer, target, peer_address).await?;
            }
            peers.push(PeerConfig {
                peer_address: peer_address.into(),
                api_url: self.ports.get_api_url(region, peer.index),
            });
        }
        Ok(peers)
    }
}

/// Returns the base port of the previous run, which is the API port of the first replica.
pub(crate) fn load_previous_base_port(options: &ClusterOptions) -> Option<u16> {
    let paths = ReplicaPaths::new(&options.directory, options.topology.list_replicas().first()?);
    ServerConfig::load(&paths.config).ok().map(|config| config.api_address.port())
}

/// The settings that depend on how many replicas share this machine.
struct MachineDefaults {
    worker_threads: usize,
    election_timeout_ms: u64,
    overlap_rounds: bool,
}

fn choose_defaults(process_count: usize) -> MachineDefaults {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    MachineDefaults {
        worker_threads: (WORKER_THREADS_PER_CORE * core_count / process_count)
            .clamp(1, MAX_WORKER_THREADS),
        election_timeout_ms: match process_count > core_count {
            true => OVERSUBSCRIBED_ELECTION_TIMEOUT_MS,
            false => DEFAULT_ELECTION_TIMEOUT_MS,
        },
        overlap_rounds: core_count >= MIN_OVERLAP_CORES_PER_REPLICA * process_count,
    }
}
