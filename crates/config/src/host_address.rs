//! The address of a replica, with an IP address or a DNS name.

use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;

use rustls::pki_types::DnsName;
use serde::{Deserialize, Serialize};

/// `IP:PORT` or `NAME:PORT`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum HostAddress {
    /// An address that needs no resolution.
    Ip(SocketAddr),
    /// A lower-case DNS name, and a port.
    Name(String, u16),
}

impl HostAddress {
    /// Returns the address, unless it has a name.
    pub fn get_socket_address(&self) -> Option<SocketAddr> {
        match self {
            Self::Ip(address) => Some(*address),
            Self::Name(..) => None,
        }
    }

    /// Returns the IP address or the name, as a certificate lists it.
    pub(crate) fn format_host(&self) -> String {
        match self {
            Self::Ip(address) => address.ip().to_string(),
            Self::Name(name, _) => name.clone(),
        }
    }

    pub(crate) fn get_port(&self) -> u16 {
        match self {
            Self::Ip(address) => address.port(),
            Self::Name(_, port) => *port,
        }
    }

    pub(crate) fn with_port(&self, port: u16) -> Self {
        match self {
            Self::Ip(address) => Self::Ip(SocketAddr::new(address.ip(), port)),
            Self::Name(name, _) => Self::Name(name.clone(), port),
        }
    }
}

/// Returns the canonical form of an IP address or a DNS name that a replica's certificate can list.
pub fn parse_host(text: &str) -> Result<String, String> {
    text.parse::<IpAddr>().map(|ip| ip.to_string()).or_else(|_| parse_name(text))
}

fn parse_name(text: &str) -> Result<String, String> {
    let name = text.to_ascii_lowercase();
    if DnsName::try_from(name.as_str()).is_err() || name.ends_with('.') {
        return Err(format!(
            "{text:?} is neither an IP address nor a DNS name without a final dot"
        ));
    }
    match name.rsplit('.').next() {
        Some(domain @ ("zledger" | "invalid")) => {
            Err(format!("{text:?} is in the domain {domain}, which is reserved for identities"))
        }
        _ => Ok(name),
    }
}

impl FromStr for HostAddress {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if let Ok(address) = text.parse() {
            return Ok(Self::Ip(address));
        }
        match text.rsplit_once(':').map(|(name, port)| (name, port.parse())) {
            Some((name, Ok(port))) => Ok(Self::Name(parse_name(name)?, port)),
            _ => Err(format!("invalid socket address {text:?}, expected IP:PORT or NAME:PORT")),
        }
    }
}

impl fmt::Display for HostAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ip(address) => address.fmt(formatter),
            Self::Name(name, port) => write!(formatter, "{name}:{port}"),
        }
    }
}

impl From<SocketAddr> for HostAddress {
    fn from(address: SocketAddr) -> Self {
        Self::Ip(address)
    }
}

impl TryFrom<String> for HostAddress {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<HostAddress> for String {
    fn from(address: HostAddress) -> Self {
        address.to_string()
    }
}
