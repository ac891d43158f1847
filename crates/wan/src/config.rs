//! The configuration of one replica's endpoint.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;

use rustls::pki_types::{CertificateDer, ServerName};

use crate::{Authenticate, StartError};

/// Maps a certificate that TLS has verified to its (region, replica), or to `None` if it is not a
/// replica's.
pub type Identify = Arc<dyn Fn(&CertificateDer<'_>) -> Option<(u8, u8)> + Send + Sync>;

/// The arguments of [`Wan::start`](crate::Wan::start).
#[derive(Clone)]
pub struct WanConfig {
    /// The UDP address to bind, for both dialling and accepting.
    pub listen: SocketAddr,
    /// This replica's region.
    pub region: u8,
    /// This replica's index in its region.
    pub replica: u8,
    /// The lowest version of a session.
    pub min_version: u8,
    /// The highest version of the owner's messages. A session has the highest that both ends have.
    pub max_version: u8,
    /// All other regions.
    pub peers: Vec<PeerRegion>,
    /// Must support TLS 1.3 and present this replica's certificate. Its ALPN list is replaced.
    pub client_tls: rustls::ClientConfig,
    /// Must support TLS 1.3 and verify client certificates. Its ALPN list is replaced.
    pub server_tls: rustls::ServerConfig,
    /// Extracts a peer's identity.
    pub identify: Identify,
    /// Without one, a certificate suffices.
    pub authenticator: Option<Arc<dyn Authenticate>>,
}

/// A remote region.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct PeerRegion {
    /// Its index.
    pub region: u8,
    /// The provisioned rate toward it. A session starts at this rate, and slows down only if the
    /// link proves slower.
    ///
    /// 0 switches to BBR, which needs no configured rate, and disables the duplication of small
    /// messages. That is off by default because BBR takes twice as long for a 200 MB backlog and
    /// fills the bottleneck queue, which inflates probe round trips. Use it where the rate is
    /// unknown. See `journal/wan-transport.md`.
    pub bandwidth_mbit: u32,
    /// Its replicas in index order, until [`Wan::set_directory`](crate::Wan::set_directory).
    pub replicas: Vec<PeerReplica>,
}

/// A replica of a remote region.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct PeerReplica {
    /// The UDP address to dial.
    pub address: SocketAddr,
    /// The name that its certificate must contain.
    pub server_name: String,
}

/// What is known about the replicas of a remote region.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct RegionDirectory {
    /// The replicas to dial, by index. Any other may dial in, since it may be new.
    pub replicas: BTreeMap<u8, PeerReplica>,
    /// The indexes that get only a [restricted session](crate::WanEvent::RetiredConnected).
    pub retired: BTreeSet<u8>,
}

impl WanConfig {
    pub(crate) fn validate(&self) -> Result<(), StartError> {
        let mut regions = BTreeSet::from([self.region]);
        for PeerRegion { region, replicas, .. } in &self.peers {
            if !regions.insert(*region) {
                return Err(StartError::DuplicateRegion(*region));
            }
            if !(1..=usize::from(u8::MAX)).contains(&replicas.len()) {
                return Err(StartError::ReplicaCount { region: *region, count: replicas.len() });
            }
            for PeerReplica { server_name, .. } in replicas {
                if ServerName::try_from(server_name.as_str()).is_err() {
                    return Err(StartError::ServerName(server_name.clone()));
                }
            }
        }
        Ok(())
    }
}
