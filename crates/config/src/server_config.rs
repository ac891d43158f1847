//! The configuration file of one replica.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use zledger_types::{Endpoints, Genesis, InvalidEndpoints, LinkSettings, SigningKey};

use crate::address::is_family_compatible;
use crate::archive::ArchiveConfig;
use crate::cluster_file::Credential;
use crate::error::{ConfigError, PathContext};
use crate::files::{Access, check_access, read_file, resolve_paths, write_file};
use crate::host_address::HostAddress;
use crate::identity::{get_replica_server_name, read_identity};
use crate::{keys, tls};

/// The default of [`ServerConfig::election_timeout_ms`].
pub const DEFAULT_ELECTION_TIMEOUT_MS: u64 = 300;
/// See [`ServerConfig::index_cache_bytes`].
pub const DEFAULT_INDEX_CACHE_BYTES: u64 = 128 << 20;

const ELECTION_TIMEOUTS_MS: RangeInclusive<u64> = 50..=86_400_000;
const BACKGROUND_RATES: RangeInclusive<u64> = 1 << 20..=16 << 30;

/// The TOML file that `zledger server --config` reads. On disk, paths are relative to the file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServerConfig {
    /// The name of this replica's region.
    pub region: String,
    /// This replica's index in its region.
    pub replica: u8,
    /// The directory of the log, snapshots and indexes.
    pub data_directory: PathBuf,
    /// A directory outside `data_directory` that survives a process crash but not a reboot. It
    /// holds the watermark that proves that `data_directory` was not rolled back.
    pub runtime_directory: PathBuf,
    /// The genesis record, as JSON.
    pub trust_root: PathBuf,
    /// The certificate authority's certificate, as PEM.
    pub ca_certificate: PathBuf,
    /// This replica's TLS certificate, as PEM.
    pub certificate: PathBuf,
    /// The private key of `certificate`, as PEM.
    pub key: PathBuf,
    /// The 32-byte seed of the Ed25519 key that signs receipts and heads.
    pub signing_key: PathBuf,
    /// The TCP address on which the HTTP API listens.
    pub api_address: SocketAddr,
    /// The TCP address on which the replica accepts its peers.
    pub peer_address: SocketAddr,
    /// The UDP address on which the replica accepts other regions.
    pub wan_address: SocketAddr,
    /// The number of network threads. The default is one for each core.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub worker_threads: Option<usize>,
    /// The shortest time without a leader after which the replica starts an election.
    #[serde(default = "get_default_election_timeout_ms")]
    pub election_timeout_ms: u64,
    /// Whether the leader trades CPU and syncs for a lower latency under light load.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub overlap_rounds: bool,
    /// Whether other replicas use this host's cores and disk. Each thread then keeps to a
    /// [`CoreSet`](crate::CoreSet), the WAN transport yields to bulk threads, and the log reserves
    /// space during an outage. That lowers a drain's p99 on a shared host, and gains nothing on a
    /// dedicated one. See `journal/replay-pacing.md`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub shared_host: bool,
    /// The work between snapshots, in units of one transfer, if not the replica's default. A lower
    /// value shortens a restart and writes more to disk.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub snapshot_interval: Option<u64>,
    /// The work between state roots, in the same unit, if not the replica's default. Only blocks
    /// below a root are archived.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub state_root_interval: Option<u64>,
    /// The free disk space below which new cross-region transfers are refused, if not 1 GiB.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub min_available_bytes: Option<u64>,
    /// The least read bandwidth of the background scrub, if not 2 MiB/s. It reads faster if a pass
    /// would otherwise take over a week. 0 turns it off.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scrub_bytes_per_second: Option<u64>,
    /// The disk bandwidth of snapshots and index merges under load. The default is 8 MiB/s for
    /// every two cores, from 8 to 32 MiB/s, or 8 MiB/s with `shared_host`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub background_bytes_per_second: Option<u64>,
    /// The memory for the id index's filters, if not [`DEFAULT_INDEX_CACHE_BYTES`]. Twice as much
    /// halves the index's background writes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub index_cache_bytes: Option<u64>,
    /// Where this replica is reached. Required unless it is in the trust root.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub advertise: Option<Endpoints>,
    /// This region's replicas of the trust root in index order, removed ones included. A further
    /// entry overrides the addresses that an added replica advertises.
    pub peers: Vec<PeerConfig>,
    /// Every other region.
    #[serde(default)]
    pub remote_regions: Vec<RemoteRegionConfig>,
    /// The thresholds of the link modes.
    #[serde(default)]
    pub link: LinkSettings,
    /// Where old blocks are archived. Without it, the whole log stays local.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub archive: Option<ArchiveConfig>,
}

/// A replica of the same region.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PeerConfig {
    /// The TCP address at which the peer is reached.
    pub peer_address: HostAddress,
    /// The base URL at which clients reach the peer.
    pub api_url: String,
}

/// Another region.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RemoteRegionConfig {
    /// The region's name.
    pub name: String,
    /// The provisioned bandwidth of the link to the region. 0 selects BBR, for a link of unknown
    /// rate. It is slower on a known one, and fills its queue (`journal/wan-transport.md`).
    pub bandwidth_mbit: u32,
    /// Whether the link may take a detour through a third region, until an operator's command
    /// says otherwise.
    #[serde(default = "get_default_detour", skip_serializing_if = "Clone::clone")]
    pub detour: bool,
    /// The UDP addresses of the region's replicas, in index order.
    pub wan_addresses: Vec<HostAddress>,
}

impl ServerConfig {
    /// Reads and validates the file at `path`, and makes every path in it absolute.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = toml::from_slice(&read_file(path)?).with_path(path)?;
        resolve_paths(
            path,
            [
                &mut config.data_directory,
                &mut config.runtime_directory,
                &mut config.trust_root,
                &mut config.ca_certificate,
                &mut config.certificate,
                &mut config.key,
                &mut config.signing_key,
            ],
        )?;
        resolve_paths(path, config.archive.iter_mut().flat_map(ArchiveConfig::list_paths))?;
        config.validate().with_path(path)?;
        Ok(config)
    }

    /// Writes the file to `path` atomically, with its paths unchanged.
    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        write_file(path, toml::to_string(self).with_path(path)?.as_bytes(), Access::Public)
    }

    /// Checks the modes of the files that the configuration at `path` names, and that the
    /// certificate is this replica's, is valid now, and matches its key.
    pub fn check_files(&self, path: &Path) -> Result<(), ConfigError> {
        for path in [path, &self.trust_root, &self.ca_certificate, &self.certificate] {
            check_access(path, Access::Public)?;
        }
        for path in [&self.key, &self.signing_key] {
            check_access(path, Access::OwnerOnly)?;
        }
        tls::verify_certificate(&self.ca_certificate, &self.certificate)?;
        let actual =
            read_identity(&tls::load_certificates(&self.certificate)?[0]).unwrap_or_default();
        let expected = get_replica_server_name(&self.region, self.replica);
        if actual != expected {
            return Err(format!("the certificate is for {actual:?}, expected {expected:?}"))
                .with_path(&self.certificate);
        }
        self.load_server_tls().map(drop)
    }

    /// Reads the trust root, and checks that this file has its regions and all of its replicas.
    pub fn load_trust_root(&self) -> Result<Genesis, ConfigError> {
        let genesis = keys::load_trust_root(&self.trust_root)?;
        self.check_membership(&genesis).with_path(&self.trust_root)?;
        Ok(genesis)
    }

    /// Reads the key that signs receipts and heads.
    pub fn load_signing_key(&self) -> Result<SigningKey, ConfigError> {
        keys::load_signing_key(&self.signing_key)
    }

    /// Builds the TLS configuration for connections that this replica opens.
    pub fn load_client_tls(&self) -> Result<rustls::ClientConfig, ConfigError> {
        tls::load_client_tls(&self.ca_certificate, &self.get_credential())
    }

    /// Builds the TLS configuration for connections that this replica accepts.
    pub fn load_server_tls(&self) -> Result<rustls::ServerConfig, ConfigError> {
        tls::load_server_tls(&self.ca_certificate, &self.get_credential())
    }

    /// Returns [`Self::worker_threads`], or else the number of cores of this machine.
    pub fn get_worker_threads(&self) -> usize {
        self.worker_threads
            .unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from))
    }

    fn get_credential(&self) -> Credential {
        Credential { certificate: self.certificate.clone(), key: self.key.clone() }
    }

    fn validate(&self) -> Result<(), String> {
        if let Some(endpoints) = self.advertise.as_ref().filter(|endpoints| !endpoints.is_valid()) {
            let error = InvalidEndpoints(Some(endpoints.clone()));
            return Err(format!("advertise is invalid: {error}"));
        }
        if usize::from(self.replica) >= self.peers.len() && self.advertise.is_none() {
            return Err(format!(
                "replica is {}, but peers has {} entries, and there is no [advertise] table",
                self.replica,
                self.peers.len()
            ));
        }
        if self.worker_threads == Some(0) {
            return Err("worker_threads is 0, expected at least 1".to_owned());
        }
        if let Some(rate) = self.background_bytes_per_second
            && !BACKGROUND_RATES.contains(&rate)
        {
            return Err(format!(
                "background_bytes_per_second is {rate}, expected {BACKGROUND_RATES:?}"
            ));
        }
        if !ELECTION_TIMEOUTS_MS.contains(&self.election_timeout_ms) {
            let timeout_ms = self.election_timeout_ms;
            return Err(format!(
                "election_timeout_ms is {timeout_ms}, expected {ELECTION_TIMEOUTS_MS:?}"
            ));
        }
        if self.runtime_directory.starts_with(&self.data_directory) {
            return Err(format!(
                "runtime_directory {} is inside data_directory",
                self.runtime_directory.display()
            ));
        }
        self.archive.iter().try_for_each(|archive| archive.validate(&self.data_directory))?;
        self.link.validate().map_err(|error| format!("link.{error}"))?;
        let mut names = BTreeSet::from([&self.region]);
        for remote in &self.remote_regions {
            if !names.insert(&remote.name) {
                return Err(format!("region {:?} is configured twice", remote.name));
            }
        }
        self.validate_address_families()
    }

    /// Other regions are dialled from the socket at `wan_address`.
    fn validate_address_families(&self) -> Result<(), String> {
        let advertised =
            self.advertise.iter().filter_map(|endpoints| endpoints.wan_address.parse().ok());
        let remote = self.remote_regions.iter().flat_map(|region| &region.wan_addresses);
        let remote = remote.filter_map(HostAddress::get_socket_address);
        let local = self.wan_address;
        match remote.chain(advertised).find(|addr| !is_family_compatible(local.ip(), addr.ip())) {
            Some(address) => Err(format!(
                "wan_address is {local}, which cannot use the address {address}; use one address \
                 family, or [::]:{} on a host that has both",
                local.port()
            )),
            None => Ok(()),
        }
    }

    fn check_membership(&self, genesis: &Genesis) -> Result<(), String> {
        let remote = self
            .remote_regions
            .iter()
            .map(|region| (region.name.as_str(), region.wan_addresses.len()));
        let configured: BTreeSet<_> =
            remote.chain([(self.region.as_str(), self.peers.len())]).collect();
        let expected: BTreeSet<_> = genesis
            .regions()
            .iter()
            .map(|region| (region.name.as_str(), region.replica_keys.len()))
            .collect();
        let is_covered =
            |(actual, minimum): (&(_, _), &(_, _))| actual.0 == minimum.0 && actual.1 >= minimum.1;
        if configured.len() != expected.len() || !configured.iter().zip(&expected).all(is_covered) {
            return Err(format!(
                "the trust root has regions and replica counts {expected:?}, but the configuration has {configured:?}"
            ));
        }
        Ok(())
    }
}

fn get_default_detour() -> bool {
    true
}

fn get_default_election_timeout_ms() -> u64 {
    DEFAULT_ELECTION_TIMEOUT_MS
}
