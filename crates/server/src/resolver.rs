//! Resolves the DNS names of other replicas in the background.
//!
//! Neither a start nor a reconnection waits for DNS, and a name that stops resolving keeps its last
//! address. DNS is not trusted: a certificate must name the replica's region and index.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use tokio::sync::watch;
use zledger_config::{HostAddress, ServerConfig, is_family_compatible};

const REFRESH_INTERVAL: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

type Addresses = BTreeMap<HostAddress, SocketAddr>;

/// The last known address of each name in a configuration.
pub(crate) struct Resolver(watch::Receiver<Addresses>);

impl Resolver {
    /// Spawns a task for each name on the current runtime.
    pub fn start(config: &ServerConfig) -> Self {
        let (sender, receiver) = watch::channel(Addresses::new());
        let peers = config.peers.iter().map(|peer| (&peer.peer_address, config.peer_address));
        let remote = config.remote_regions.iter().flat_map(|region| &region.wan_addresses);
        for (host, local) in peers.chain(remote.map(|host| (host, config.wan_address))) {
            if host.get_socket_address().is_none() {
                tokio::spawn(refresh_address(
                    host.clone(),
                    local.ip(),
                    sender.clone(),
                    look_up_host,
                ));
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

/// Keeps an address of `host` in the family of `local`, and the same one for as long as it is listed.
async fn refresh_address<Lookup: Future<Output = io::Result<Vec<SocketAddr>>>>(
    host: HostAddress,
    local: IpAddr,
    addresses: watch::Sender<Addresses>,
    mut look_up: impl FnMut(String) -> Lookup,
) {
    let (mut current, mut is_failing) = (None, false);
    loop {
        let result = look_up(host.to_string()).await.and_then(|candidates| {
            let usable =
                candidates.into_iter().filter(|addr| is_family_compatible(local, addr.ip()));
            let address = usable.min_by_key(|&addr| Some(addr) != current);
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
        tokio::time::sleep(if current.is_some() { REFRESH_INTERVAL } else { RETRY_INTERVAL }).await;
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
        tokio::spawn(refresh_address(host.clone(), first.ip(), sender, look_up));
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
}
