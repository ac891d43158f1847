//! Evidence that a region's replicas are stopped.
//!
//! A replica that does not answer may be paused, restarting or cut off, and still acknowledge
//! transfers. A refused connection proves no more, because a firewall or a stopped proxy also refuses.
//! So the operator must state that each replica is stopped, and a probe can only contradict that.

use std::collections::BTreeMap;
use std::net::{SocketAddr, TcpStream, ToSocketAddrs};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use zledger_types::MemberSet;

/// It exceeds the time in which the service manager restarts a replica.
const OBSERVATION_PERIOD: Duration = Duration::from_secs(3);
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const HTTPS_PORT: u16 = 443;

/// Returns, by index, the API URL of each added replica in `sets`.
pub(crate) fn list_added_urls<'a>(
    sets: impl Iterator<Item = &'a MemberSet>,
) -> BTreeMap<u8, String> {
    let members = sets.flat_map(|set| &set.members);
    members.filter_map(|(&index, it)| Some((index, it.endpoints.clone()?.api_url))).collect()
}

/// Returns, by index, the `peer_address` of each added replica in `sets`.
pub(crate) fn list_added_peer_addresses<'a>(
    sets: impl Iterator<Item = &'a MemberSet>,
) -> BTreeMap<u8, SocketAddr> {
    (sets.flat_map(|set| &set.members))
        .filter_map(|(&index, it)| Some((index, it.endpoints.as_ref()?.peer_address.parse().ok()?)))
        .collect()
}

/// Fails unless each of `urls`, by replica index, is among `stopped_replicas`, and neither it nor its
/// entry in `peer_addresses` accepts a connection for a while. A replica that is starting, or waits
/// for disk space, has opened only the latter.
pub(crate) fn require_stopped(
    region: &str,
    urls: &BTreeMap<u8, String>,
    peer_addresses: &BTreeMap<u8, SocketAddr>,
    stopped_replicas: &[u8],
) -> Result<()> {
    let describe_failure = |index: &u8, url: &str| {
        let cause = match find_listener(url, peer_addresses.get(index)) {
            Ok(Some(listener)) => {
                format!("{listener} accepts connections. Stop it, and any proxy there")
            }
            Ok(None) if stopped_replicas.contains(index) => return None,
            Ok(None) => format!(
                "it accepts no connection, but neither does a replica behind a firewall or a failed \
                 link. Once you know from its host that it is stopped and stays so, pass \
                 --stopped-replica {index} to `zledger backup check`"
            ),
            Err(error) => format!("{error:#}"),
        };
        Some(format!("replica {region}-{index} at {url} may be running: {cause}"))
    };
    let messages: Vec<_> = thread::scope(|scope| {
        let probes =
            urls.iter().map(|(index, url)| scope.spawn(move || describe_failure(index, url)));
        let probes = Vec::from_iter(probes).into_iter();
        probes.filter_map(|probe| probe.join().expect("a probe does not panic")).collect()
    });
    ensure!(messages.is_empty(), messages.join("\n"));
    Ok(())
}

/// Describes the address that accepted a connection within the observation period, if one did.
fn find_listener(url: &str, peer_address: Option<&SocketAddr>) -> Result<Option<String>> {
    let uri: http::Uri = url.parse()?;
    let host = uri.host().context("the URL has no host")?;
    let authority = format!("{host}:{}", uri.port_u16().unwrap_or(HTTPS_PORT));
    // The name of a lost host may no longer resolve.
    let addresses = Vec::from_iter(authority.to_socket_addrs().into_iter().flatten());
    let is_accepted = |address| TcpStream::connect_timeout(address, CONNECT_TIMEOUT).is_ok();
    let start_time = Instant::now();
    loop {
        let is_last_probe = start_time.elapsed() >= OBSERVATION_PERIOD;
        if addresses.iter().any(is_accepted) {
            return Ok(Some("it".to_owned()));
        }
        if let Some(address) = peer_address.filter(|it| is_accepted(it)) {
            return Ok(Some(format!("its peer_address {address}")));
        }
        if is_last_probe {
            return Ok(None);
        }
        thread::sleep(PROBE_INTERVAL);
    }
}
