//! Which addresses can reach each other.

use std::net::{IpAddr, SocketAddr};

/// Returns whether a socket bound to `local` can exchange packets with `remote`. Only `::` serves
/// both address families.
pub fn is_family_compatible(local: IpAddr, remote: IpAddr) -> bool {
    local.is_ipv4() == remote.is_ipv4() || (local.is_ipv6() && local.is_unspecified())
}

/// Returns whether `address` names one host, in a form that is valid on every other host.
pub(crate) fn is_routable(address: SocketAddr) -> bool {
    let ip = address.ip();
    let is_special = match address {
        SocketAddr::V4(address) => address.ip().is_broadcast(),
        SocketAddr::V6(address) => {
            address.ip().is_unicast_link_local() || address.ip().to_ipv4_mapped().is_some()
        }
    };
    !(is_special || ip.is_unspecified() || ip.is_multicast())
}
