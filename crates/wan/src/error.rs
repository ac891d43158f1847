//! Errors of starting the transport, and of its sessions.

use std::io;
use std::net::SocketAddr;

use crate::{MAX_MESSAGE_BYTES, PriorityClass};

/// Why [`Wan::start`](crate::Wan::start) failed.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// A region is configured twice.
    #[error("region {0} appears twice among this replica's region and its peers")]
    DuplicateRegion(u8),
    /// A peer has no replicas, or too many.
    #[error("peer region {region} has {count} replicas, expected 1 to 255")]
    ReplicaCount {
        /// The peer.
        region: u8,
        /// The length of its replica list.
        count: usize,
    },
    /// A server name is malformed.
    #[error("server_name {0:?} is neither a DNS name nor an IP address")]
    ServerName(String),
    /// A TLS configuration cannot be used with QUIC.
    #[error("the TLS configuration does not support QUIC")]
    Tls(#[from] quinn::crypto::rustls::NoInitialCipherSuite),
    /// The caller is outside a Tokio runtime.
    #[error("the WAN transport must be started inside a Tokio runtime")]
    Runtime(#[from] tokio::runtime::TryCurrentError),
    /// The socket could not be set up.
    #[error("cannot bind WAN address {address}")]
    Bind {
        /// The configured address.
        address: SocketAddr,
        /// The operating system's error.
        source: io::Error,
    },
}

/// Why a connection attempt failed or a session ended.
#[derive(Debug, thiserror::Error)]
pub(crate) enum SessionError {
    #[error(transparent)]
    Connect(#[from] quinn::ConnectError),
    #[error(transparent)]
    Connection(quinn::ConnectionError),
    #[error(
        "the peer has no protocol version in common with this release; upgrade a region of a \
         release before 0.3 (docs/operators/upgrading.md)"
    )]
    NoCommonVersion,
    #[error("cannot write a stream: {0}")]
    Write(#[from] quinn::WriteError),
    #[error("cannot finish a stream: {0}")]
    Finish(#[from] quinn::ClosedStream),
    #[error("cannot await an acknowledgement: {0}")]
    Acknowledgement(#[from] quinn::StoppedError),
    #[error("cannot read a stream: {0}")]
    Read(#[from] quinn::ReadToEndError),
    #[error("cannot send a datagram: {0}")]
    Datagram(#[from] quinn::SendDatagramError),
    #[error(transparent)]
    Task(#[from] tokio::task::JoinError),
    #[error("the certificate identifies (region, replica) {actual:?}, expected {expected}")]
    Identity { actual: Option<(u8, u8)>, expected: String },
    #[error("the peer has no signing key that its region lists for replica {0}")]
    Unlisted(u8),
    #[error("protocol violation: {0}")]
    Protocol(String),
    #[error("a message of {0} bytes exceeds the limit of {MAX_MESSAGE_BYTES}")]
    MessageTooLarge(usize),
    #[error("the {0:?} queue exceeds its limit of {limit} bytes", limit = .0.get_queue_limit())]
    QueueOverflow(PriorityClass),
    #[error(
        "the application holds over {} bytes of delivered messages",
        crate::MAX_UNCONSUMED_BYTES
    )]
    Unconsumed,
    #[error("the peer did not respond in time")]
    Timeout,
    #[error("the peer's certificate has expired")]
    Expired,
    #[error("a newer session replaced this one")]
    Replaced,
    #[error("detours are turned off for the link")]
    Forbidden,
    #[error("neither end uses the detour")]
    Unused,
    #[error("the endpoint was deactivated")]
    Deactivated,
}

impl From<quinn::ConnectionError> for SessionError {
    fn from(error: quinn::ConnectionError) -> Self {
        let code = match &error {
            quinn::ConnectionError::ConnectionClosed(close) => close.error_code,
            quinn::ConnectionError::TransportError(error) => error.code,
            _ => return Self::Connection(error),
        };
        let alert = rustls::AlertDescription::NoApplicationProtocol;
        match code == quinn::TransportErrorCode::crypto(alert.into()) {
            true => Self::NoCommonVersion,
            false => Self::Connection(error),
        }
    }
}

impl SessionError {
    /// Returns whether the error indicates a misconfiguration or a bug, as opposed to an outage,
    /// an inactive replica or a lost race between attempts.
    pub fn needs_attention(&self) -> bool {
        use quinn::ConnectionError::{ConnectionClosed, TransportError};
        match self {
            Self::Connection(ConnectionClosed(close)) => !matches!(
                close.error_code,
                quinn::TransportErrorCode::CONNECTION_REFUSED
                    | quinn::TransportErrorCode::APPLICATION_ERROR
            ),
            Self::Connection(TransportError(_))
            | Self::Connect(_)
            | Self::NoCommonVersion
            | Self::Identity { .. }
            | Self::Unlisted(_)
            | Self::Expired
            | Self::Protocol(_)
            | Self::MessageTooLarge(_)
            | Self::Unconsumed
            | Self::QueueOverflow(_) => true,
            _ => false,
        }
    }
}
