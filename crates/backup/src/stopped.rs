//! Evidence that a region's replicas are stopped.
//!
//! A replica that does not answer may be paused, restarting or cut off, and still acknowledge
//! transfers. Only its host can say that no process runs, by refusing connections to its port.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::{SocketAddr, TcpStream, ToSocketAddrs};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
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

/// Fails unless each of `urls`, by replica index, refuses every connection for a while, and its entry
/// in `peer_addresses` accepts none. A replica that is starting, or waits for disk space, has opened
/// only the latter.
pub(crate) fn require_stopped(
    region: &str,
    urls: &BTreeMap<u8, String>,
    peer_addresses: &BTreeMap<u8, SocketAddr>,
) -> Result<()> {
    let describe_failure = |index, url| {
        let error = require_refusals(url, peer_addresses.get(index)).err()?;
        Some(format!(
            "replica {region}-{index} at {url} may be running: {error:#}. Stop it. If it is certain \
             to stay down, pass --stopped-replica {index} to `zledger backup check`"
        ))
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

fn require_refusals(url: &str, peer_address: Option<&SocketAddr>) -> Result<()> {
    let uri: http::Uri = url.parse()?;
    let host = uri.host().context("the URL has no host")?;
    let authority = format!("{host}:{}", uri.port_u16().unwrap_or(HTTPS_PORT));
    let (addresses, start_time) = (Vec::from_iter(authority.to_socket_addrs()?), Instant::now());
    loop {
        let is_last_probe = start_time.elapsed() >= OBSERVATION_PERIOD;
        for address in &addresses {
            match TcpStream::connect_timeout(address, CONNECT_TIMEOUT) {
                Ok(_) => bail!("it accepts connections"),
                Err(error) if error.kind() == ErrorKind::ConnectionRefused => {}
                Err(error) => bail!("its host is unreachable ({error})"),
            }
        }
        if let Some(address) = peer_address {
            let is_accepted = TcpStream::connect_timeout(address, CONNECT_TIMEOUT).is_ok();
            ensure!(!is_accepted, "its peer_address {address} accepts connections");
        }
        if is_last_probe {
            return Ok(());
        }
        thread::sleep(PROBE_INTERVAL);
    }
}
