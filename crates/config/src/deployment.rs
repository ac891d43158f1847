//! The input of `zledger init`: the regions, hosts and banks of a ledger on real hosts.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use serde::Deserialize;
use zledger_types::LinkSettings;

use crate::address::{is_family_compatible, is_routable};
use crate::cluster_file::{ClusterFile, RegionEntry, ReplicaEntry};
use crate::error::{ConfigError, PathContext};
use crate::files::{Access, create_empty_directory, read_file, write_file};
use crate::host_address::HostAddress;
use crate::layout::{
    CA_CERTIFICATE_FILE, ReplicaFiles, TRUST_ROOT_FILE, format_replica_name, get_replica_directory,
    get_request_path,
};
use crate::provision::{NewLedger, NewRegion, ReplicaKeys};
use crate::request::SigningRequest;
use crate::server_config::{
    DEFAULT_ELECTION_TIMEOUT_MS, PeerConfig, RemoteRegionConfig, ServerConfig,
};

/// The TOML file. `docs/operators/configuration.md` describes the keys.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Deployment {
    data_directory: PathBuf,
    runtime_directory: PathBuf,
    bandwidth_mbit: NonZeroU32,
    listen_address: Option<IpAddr>,
    #[serde(rename = "region")]
    regions: Vec<DeployedRegion>,
    #[serde(default)]
    link: LinkSettings,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct DeployedRegion {
    name: String,
    banks: Vec<u16>,
    /// The API address of each replica, in index order.
    hosts: Vec<HostAddress>,
}

/// Creates the ledger that the TOML file at `path` describes in `output_directory`, which must be
/// missing or empty, and returns the contents of its `cluster.json`.
///
/// With `request_directory`, which has each replica's signing request, no private key is generated
/// but the authority's. A replica's host needs no file outside its own directory. Invalid input
/// writes nothing. `cluster.json` is written last, so its presence shows that the rest is complete.
pub fn initialize_deployment(
    path: &Path,
    request_directory: Option<&Path>,
    output_directory: &Path,
) -> Result<ClusterFile, ConfigError> {
    let deployment: Deployment = toml::from_slice(&read_file(path)?).with_path(path)?;
    deployment.validate().with_path(path)?;
    let regions = deployment.regions.iter().map(DeployedRegion::to_new_region);
    let ledger = match request_directory {
        Some(directory) => NewLedger::new(regions.collect(), deployment.load_requests(directory)?),
        None => NewLedger::generate(regions.collect()),
    };
    let ledger = ledger.with_path(path)?;
    create_empty_directory(output_directory)?;
    ledger.save(output_directory)?;
    for region in &deployment.regions {
        for index in 0..region.hosts.len() as u8 {
            deployment.write_replica_files(output_directory, region, index)?;
        }
    }
    let regions = deployment.regions.iter().map(|region| (region.name.clone(), region.to_entry()));
    let cluster_file = ClusterFile::new(regions.collect());
    cluster_file.save(&output_directory.join(ClusterFile::FILE_NAME))?;
    Ok(cluster_file)
}

impl Deployment {
    fn validate(&self) -> Result<(), String> {
        let Self { data_directory, runtime_directory, .. } = self;
        for (key, path) in
            [("data_directory", data_directory), ("runtime_directory", runtime_directory)]
        {
            if !path.is_absolute() {
                return Err(format!("{key} is {path:?}, expected an absolute path"));
            }
        }
        if runtime_directory.starts_with(data_directory) {
            return Err(format!(
                "runtime_directory {runtime_directory:?} is inside data_directory"
            ));
        }
        self.link.validate().map_err(|error| format!("link.{error}"))?;
        let mut addresses = BTreeSet::new();
        for host in self.regions.iter().flat_map(|region| &region.hosts) {
            if !host.get_socket_address().is_none_or(is_routable)
                || !(1..u16::MAX).contains(&host.get_port())
            {
                return Err(format!(
                    "host is {host}, expected a routable address and a port from 1 to 65534"
                ));
            }
            for address in [host.clone(), get_internal_address(host)] {
                if !addresses.insert(address.clone()) {
                    return Err(format!(
                        "two replicas use {address}; each needs its listed port and the next"
                    ));
                }
            }
        }
        self.validate_address_families()
    }

    /// A replica sends to other regions from the socket on which it listens.
    fn validate_address_families(&self) -> Result<(), String> {
        for region in &self.regions {
            let other_regions = self.regions.iter().filter(|other| other.name != region.name);
            let remote_hosts = other_regions.flat_map(|other| &other.hosts);
            for host in &region.hosts {
                let local = self.get_listen_address(host).ip();
                let mut targets =
                    remote_hosts.clone().chain([host]).filter_map(HostAddress::get_socket_address);
                if let Some(target) =
                    targets.find(|target| !is_family_compatible(local, target.ip()))
                {
                    return Err(format!(
                        "host {host} listens on {local}, and so cannot use the address {target}; \
                         use one address family, or listen_address = \"::\" on hosts that have both"
                    ));
                }
            }
        }
        Ok(())
    }

    /// A host's own name often resolves to a loopback address there, so it is not used for binding.
    fn get_listen_address(&self, host: &HostAddress) -> SocketAddr {
        let ip = self.listen_address.or(host.get_socket_address().map(|addr| addr.ip()));
        SocketAddr::new(ip.unwrap_or(Ipv4Addr::UNSPECIFIED.into()), host.get_port())
    }

    /// Refuses a repeated key, with which one host would count as two replicas.
    fn load_requests(&self, directory: &Path) -> Result<Vec<Vec<ReplicaKeys>>, ConfigError> {
        let mut keys = BTreeSet::new();
        let mut load_request = |region: &DeployedRegion, index: u8| {
            let path = get_request_path(directory, &format_replica_name(&region.name, index));
            let request = SigningRequest::load(&path)?;
            match request.signing_key {
                Some(key) if keys.insert(*key.as_bytes()) => {
                    Ok(ReplicaKeys::Requested(request, key))
                }
                Some(_) => {
                    Err("another replica's request has the same signing key").with_path(&path)
                }
                None => {
                    Err("the request has no signing key; make it with --replica").with_path(&path)
                }
            }
        };
        (self.regions.iter())
            .map(|region| {
                (0..).zip(&region.hosts).map(|(index, _)| load_request(region, index)).collect()
            })
            .collect()
    }

    /// Adds the configuration and the ledger's public files to a replica's directory under `root`.
    fn write_replica_files(
        &self,
        root: &Path,
        region: &DeployedRegion,
        index: u8,
    ) -> Result<(), ConfigError> {
        let directory = get_replica_directory(root, &region.name, index);
        for name in [CA_CERTIFICATE_FILE, TRUST_ROOT_FILE] {
            write_file(&directory.join(name), &read_file(&root.join(name))?, Access::Public)?;
        }
        self.build_config(region, index).save(&ReplicaFiles::new(&directory).config)
    }

    fn build_config(&self, region: &DeployedRegion, index: u8) -> ServerConfig {
        let host = &region.hosts[usize::from(index)];
        let internal_address = self.get_listen_address(&get_internal_address(host));
        let replica_name = format_replica_name(&region.name, index);
        let files = ReplicaFiles::new(Path::new(""));
        let peers = region.hosts.iter().map(|host| PeerConfig {
            peer_address: get_internal_address(host),
            api_url: format_api_url(host),
        });
        let remote_regions = self.regions.iter().filter(|other| other.name != region.name);
        let remote_regions = remote_regions.map(|other| RemoteRegionConfig {
            name: other.name.clone(),
            bandwidth_mbit: self.bandwidth_mbit.get(),
            detour: true,
            wan_addresses: other.hosts.iter().map(get_internal_address).collect(),
        });
        ServerConfig {
            region: region.name.clone(),
            replica: index,
            data_directory: self.data_directory.join(&replica_name),
            runtime_directory: self.runtime_directory.join(&replica_name),
            trust_root: TRUST_ROOT_FILE.into(),
            ca_certificate: CA_CERTIFICATE_FILE.into(),
            certificate: files.credential.certificate,
            key: files.credential.key,
            signing_key: files.signing_key,
            api_address: self.get_listen_address(host),
            peer_address: internal_address,
            wan_address: internal_address,
            worker_threads: None,
            election_timeout_ms: DEFAULT_ELECTION_TIMEOUT_MS,
            overlap_rounds: false,
            snapshot_interval: None,
            state_root_interval: None,
            min_available_bytes: None,
            scrub_bytes_per_second: None,
            archive: None,
            background_bytes_per_second: None,
            index_cache_bytes: None,
            shared_host: false,
            advertise: None,
            peers: peers.collect(),
            remote_regions: remote_regions.collect(),
            link: self.link,
        }
    }
}

impl DeployedRegion {
    fn to_new_region(&self) -> NewRegion {
        NewRegion {
            name: self.name.clone(),
            banks: self.banks.clone(),
            replica_hosts: self.hosts.iter().map(|host| vec![host.format_host()]).collect(),
        }
    }

    fn to_entry(&self) -> RegionEntry {
        let replicas = (self.hosts.iter())
            .map(|host| ReplicaEntry { url: format_api_url(host), data_directory: None });
        RegionEntry { banks: self.banks.clone(), replicas: replicas.collect() }
    }
}

/// Returns the address for peers (TCP) and other regions (UDP) of the replica at `api_address`.
fn get_internal_address(api_address: &HostAddress) -> HostAddress {
    api_address.with_port(api_address.get_port() + 1)
}

fn format_api_url(api_address: &HostAddress) -> String {
    format!("https://{api_address}")
}
