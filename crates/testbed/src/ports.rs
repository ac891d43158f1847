//! The ports of a cluster.
//!
//! A replica's ports must stay its own while it is killed, so asking the kernel for free ports is
//! not enough. A cluster instead takes a range below the ephemeral ports, and claims it by listening
//! on one port that no replica uses. Clusters that start concurrently therefore never share a range.
//!
//! With `R` regions, replica `i` of region `r` serves the API on `base + 10 r + i`, and its peers
//! (TCP) and other regions (UDP) on `base + 10 (R + r) + i`.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::options::Topology;

const PORTS_PER_REGION: u16 = 10;
/// The offset of the port that claims a range. No replica has this index.
const CLAIM_OFFSET: u16 = PORTS_PER_REGION - 1;
const FIRST_AUTOMATIC_PORT: u16 = 10_000;
/// The distance between automatic ranges, which exceeds the 160 ports of 8 regions.
const AUTOMATIC_RANGE_LENGTH: u16 = 200;
const AUTOMATIC_RANGE_COUNT: u16 = 100;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// A range of loopback ports, claimed until drop.
#[derive(Debug)]
pub(crate) struct PortRange {
    base_port: u16,
    region_count: u8,
    _claim: TcpListener,
}

impl PortRange {
    /// Claims the range at `base_port`, and checks that all its ports are free.
    pub(crate) fn claim(base_port: u16, topology: &Topology) -> Result<Self> {
        let region_count = u8::try_from(topology.regions.len())?;
        let max_base_port = u16::MAX - 2 * PORTS_PER_REGION * u16::from(region_count);
        ensure!(
            (1..=max_base_port).contains(&base_port),
            "base port is {base_port}, expected 1 to {max_base_port}"
        );
        let claim = bind_tcp(get_loopback_address(base_port + CLAIM_OFFSET))?;
        let range = Self { base_port, region_count, _claim: claim };
        for region in 0..region_count {
            for replica in 0..topology.count_hosts() {
                let internal_address = range.get_internal_address(region, replica);
                bind_tcp(range.get_api_address(region, replica))?;
                bind_tcp(internal_address)?;
                UdpSocket::bind(internal_address)
                    .with_context(|| format!("cannot bind UDP {internal_address}"))?;
            }
        }
        Ok(range)
    }

    /// Claims the range at `preferred_base_port` if it is free, and otherwise any free range.
    pub(crate) fn claim_any(preferred_base_port: Option<u16>, topology: &Topology) -> Result<Self> {
        // A random start makes it unlikely that a stopped cluster's range is taken before it resumes.
        let first_index = rand::random_range(0..AUTOMATIC_RANGE_COUNT);
        let automatic_ports = (first_index..first_index + AUTOMATIC_RANGE_COUNT).map(|index| {
            FIRST_AUTOMATIC_PORT + index % AUTOMATIC_RANGE_COUNT * AUTOMATIC_RANGE_LENGTH
        });
        // Any outgoing connection can take an ephemeral port while its replica is not running.
        let first_ephemeral_port = read_first_ephemeral_port().unwrap_or(u16::MAX);
        let (safe_ports, ephemeral_ports): (Vec<_>, Vec<_>) = automatic_ports
            .partition(|base_port| base_port + AUTOMATIC_RANGE_LENGTH <= first_ephemeral_port);
        let mut candidates =
            preferred_base_port.into_iter().chain(safe_ports).chain(ephemeral_ports);
        candidates.find_map(|base_port| Self::claim(base_port, topology).ok()).with_context(|| {
            format!("none of the {AUTOMATIC_RANGE_COUNT} port ranges from {FIRST_AUTOMATIC_PORT} is free")
        })
    }

    pub(crate) fn get_api_address(&self, region: u8, replica: u8) -> SocketAddr {
        get_loopback_address(
            self.base_port + PORTS_PER_REGION * u16::from(region) + u16::from(replica),
        )
    }

    pub(crate) fn get_api_url(&self, region: u8, replica: u8) -> String {
        format!("https://{}", self.get_api_address(region, replica))
    }

    /// Returns the address for both peer (TCP) and WAN (UDP) traffic.
    pub(crate) fn get_internal_address(&self, region: u8, replica: u8) -> SocketAddr {
        self.get_api_address(self.region_count + region, replica)
    }
}

pub(crate) fn get_loopback_address(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

/// Calls `accept` until it succeeds. Its errors, such as a lack of descriptors, are transient.
pub(crate) async fn retry_accept<T, F: Future<Output = io::Result<T>>>(
    accept: impl Fn() -> F,
) -> T {
    loop {
        match accept().await {
            Ok(connection) => return connection,
            Err(error) => tracing::warn!(%error, "cannot accept a connection"),
        }
        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
    }
}

fn read_first_ephemeral_port() -> Option<u16> {
    let range = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    range.split_whitespace().next()?.parse().ok()
}

fn bind_tcp(address: SocketAddr) -> Result<TcpListener> {
    TcpListener::bind(address).with_context(|| format!("cannot listen on TCP {address}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn claimed_range_is_not_assigned_again() {
        let topology = Topology::default();
        let first = PortRange::claim_any(None, &topology).unwrap();
        assert!(PortRange::claim(first.base_port, &topology).is_err());
        let second = PortRange::claim_any(Some(first.base_port), &topology).unwrap();
        assert_ne!(first.base_port, second.base_port);
    }

    #[test]
    fn range_beyond_the_last_port_is_refused() {
        let error = PortRange::claim(65_500, &Topology::default()).unwrap_err();
        assert_eq!(error.to_string(), "base port is 65500, expected 1 to 65475");
    }
}
