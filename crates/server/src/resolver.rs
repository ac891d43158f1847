//! Resolves the DNS names of other replicas in the background.
//!
//! Neither a start nor a reconnection waits for DNS, and a name that stops resolving keeps its last
//! address. Of several addresses, one that answers is used. DNS is not trusted: a certificate
//! must name the replica's region and index.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use futures_util::future::join_all;
use tokio::net::{TcpStream, UdpSocket};
use tokio::sync::watch;
use zledger_config::{HostAddress, ServerConfig, is_family_compatible};

const REFRESH_INTERVAL: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// A long header with a reserved version and two connection ids of 8 bytes. A QUIC server answers
/// it with a Version Negotiation packet, and keeps no state (RFC 9000, sections 6 and 15).
const QUIC_PROBE_HEADER: &[u8] = b"\xc0\x1a\x2a\x3a\x4a\x08zledger0\x08zledger1";
/// A server ignores a shorter datagram.
const QUIC_PROBE_BYTES: usize = 1200;

type Addresses = BTreeMap<HostAddress, SocketAddr>;

/// The last known address of each name in a configuration.
pub(crate) struct Resolver(watch::Receiver<Addresses>);

impl Resolver {
    /// Spawns a task for each name on the current runtime.
    pub fn start(config: &ServerConfig) -> Self {
        let (sender, receiver) = watch::channel(Addresses::new());
        let peers = config.peers.iter().map(|peer| (&peer.peer_address, Transport::Tcp));
        let remote = config.remote_regions.iter().flat_map(|region| &region.wan_addresses);
        let mut started_hosts = BTreeSet::new();
        for (host, transport) in peers.chain(remote.map(|host| (host, Transport::Quic))) {
            let local = match transport {
                Transport::Tcp => config.peer_address.ip(),
                Transport::Quic => config.wan_address.ip(),
            };
            if host.get_socket_address().is_none() && started_hosts.insert(host) {
                let probe = move |address| transport.is_listening(local, address);
                let sender = sender.clone();
                tokio::spawn(refresh_address(host.clone(), local, sender, look_up_host, probe));
            }
        }
        Self(receiver)
    }

    /// Returns `None` for a name that has never resolved.
    pub fn get_address(&self, host: &HostAddress) -> Option<SocketAddr> {
        host.get_socket_address().or_else(|| self.0.borrow().get(host).copied())
    }

    /// Returns whether an address has changed since the last call.
    pub fn take_change(&mut self) -> bool {
        self.0.borrow_and_update().has_changed()
    }
}

async fn look_up_host(host: String) -> io::Result<Vec<SocketAddr>> {
    Ok(tokio::net::lookup_host(host).await?.collect())
}

#[derive(Clone, Copy)]
enum Transport {
    Tcp,
    Quic,
}

impl Transport {
    /// Returns whether `address` answers this host, whose listener of the transport is on `local`.
    async fn is_listening(self, local: IpAddr, address: SocketAddr) -> bool {
        let probe = async {
            match self {
                Self::Tcp => TcpStream::connect(address).await.map(drop),
                Self::Quic => {
                    let (socket, mut datagram) =
                        (UdpSocket::bind((local, 0)).await?, QUIC_PROBE_HEADER.to_vec());
                    datagram.resize(QUIC_PROBE_BYTES, 0);
                    socket.connect(address).await?;
                    socket.send(&datagram).await?;
                    socket.recv(&mut datagram).await.map(drop)
                }
            }
        };
        matches!(tokio::time::timeout(PROBE_TIMEOUT, probe).await, Ok(Ok(())))
    }
}

/// Keeps an address of `host` in the family of `local`. The same one stays for as long as it is
/// listed, unless it fails `probe` and another one passes. A sole address is not probed.
async fn refresh_address<Lookup, Probe>(
    host: HostAddress,
    local: IpAddr,
    addresses: watch::Sender<Addresses>,
    mut look_up: impl FnMut(String) -> Lookup,
    probe: impl Fn(SocketAddr) -> Probe,
) where
    Lookup: Future<Output = io::Result<Vec<SocketAddr>>>,
    Probe: Future<Output = bool>,
{
    let (mut current, mut is_failing) = (None, false);
    loop {
        let lookup = look_up(host.to_string()).await;
        let mut candidates = lookup.as_ref().cloned().unwrap_or_default();
        candidates.retain(|address| is_family_compatible(local, address.ip()));
        candidates.sort_by_key(|&address| Some(address) != current);
        let listening_index = match candidates.len() {
            0 | 1 => Some(0),
            _ => {
                let probes = Vec::from_iter(candidates.iter().map(|&address| probe(address)));
                join_all(probes).await.into_iter().position(|is_listening| is_listening)
            }
        };
        let result = lookup.and_then(|_| {
            let address = candidates.get(listening_index.unwrap_or(0)).copied();
            address.ok_or_else(|| io::Error::other(format!("no address has the family of {local}")))
        });
        match &result {
            &Ok(address) if current.replace(address) != Some(address) => {
                tracing::info!(%host, %address, "resolved a host");
                addresses.send_modify(|known| _ = known.insert(host.clone(), address));
            }
            Err(error) if !is_failing => {
                tracing::warn!(%host, %error, last_address = ?current, "cannot resolve a host");
            }
            _ => {}
        }
        is_failing = result.is_err();
        let is_settled = current.is_some() && listening_index.is_some();
        tokio::time::sleep(if is_settled { REFRESH_INTERVAL } else { RETRY_INTERVAL }).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn address_follows_its_name_and_survives_a_failed_lookup() {
        let [first, second, other_family] = ["127.0.0.1:1", "127.0.0.2:1", "[::1]:1"]
            .map(|text| text.parse::<SocketAddr>().unwrap());
        let host: HostAddress = "localhost:1".parse().unwrap();
        let ((sender, receiver), (records, response)) =
            (watch::channel(Addresses::new()), watch::channel(None));
        let look_up = move |_| {
            std::future::ready(response.borrow().clone().ok_or(io::ErrorKind::TimedOut.into()))
        };
        tokio::spawn(refresh_address(host.clone(), first.ip(), sender, look_up, |_| async {
            true
        }));
        let mut resolver = Resolver(receiver);
        for (response, expected) in [
            (None, (false, None)),
            (Some(vec![other_family, first]), (true, Some(first))),
            (Some(vec![second, first]), (false, Some(first))),
            (None, (false, Some(first))),
            (Some(vec![other_family]), (false, Some(first))),
            (Some(vec![second]), (true, Some(second))),
        ] {
            records.send_replace(response);
            tokio::time::sleep(2 * REFRESH_INTERVAL).await;
            assert_eq!((resolver.take_change(), resolver.get_address(&host)), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn address_changes_only_to_one_that_answers() {
        let [first, second] =
            ["127.0.0.1:1", "127.0.0.2:1"].map(|text| text.parse::<SocketAddr>().unwrap());
        let host: HostAddress = "localhost:1".parse().unwrap();
        let ((sender, receiver), (listeners, listening)) =
            (watch::channel(Addresses::new()), watch::channel(Vec::new()));
        let look_up = move |_| std::future::ready(Ok(vec![first, second]));
        let probe = move |address| std::future::ready(listening.borrow().contains(&address));
        tokio::spawn(refresh_address(host.clone(), first.ip(), sender, look_up, probe));
        let resolver = Resolver(receiver);
        for (addresses, delay, expected) in [
            (vec![], RETRY_INTERVAL, first),
            (vec![second], RETRY_INTERVAL, second),
            (vec![first, second], REFRESH_INTERVAL, second),
            (vec![], REFRESH_INTERVAL, second),
            (vec![first], RETRY_INTERVAL, first),
        ] {
            listeners.send_replace(addresses);
            tokio::time::sleep(2 * delay).await;
            assert_eq!(resolver.get_address(&host), Some(expected));
        }
    }
}
