//! A non-blocking UDP socket with segmentation offload.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::AsRawFd;

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};

use super::shaper::Batch;

/// Absorbs scheduling delays at 1000 Mbit/s. Linux limits it to `net.core.rmem_max`.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;

#[derive(Debug)]
pub(super) struct Socket {
    socket: std::net::UdpSocket,
    state: UdpSocketState,
}

impl Socket {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = std::net::UdpSocket::bind(address).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot bind relay address {address}: {error}"))
        })?;
        let state = UdpSocketState::new((&socket).into())?;
        state.set_recv_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        state.set_send_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        Ok(Self { socket, state })
    }

    /// Binds a free port from which `target` is reachable, on loopback if that suffices.
    pub fn bind_toward(target: SocketAddr) -> io::Result<Self> {
        let ip = match target.ip() {
            ip if ip.is_loopback() => ip,
            IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        };
        Self::bind(SocketAddr::new(ip, 0))
    }

    pub fn get_local_address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Registers for edge-triggered read events, until the socket is closed.
    pub fn register(&self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut SourceFd(&self.socket.as_raw_fd()), token, Interest::READABLE)
    }

    /// Fills buffers with one batch each, and returns the number filled.
    pub fn receive(
        &self,
        buffers: &mut [IoSliceMut<'_>],
        metadata: &mut [RecvMeta],
    ) -> io::Result<usize> {
        self.state.recv((&self.socket).into(), buffers, metadata)
    }

    pub fn send(&self, batch: &Batch, destination: SocketAddr) -> io::Result<()> {
        for contents in batch.bytes.chunks(batch.stride * self.state.max_gso_segments()) {
            let segment_size = (contents.len() > batch.stride).then_some(batch.stride);
            let transmit =
                Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
            self.state.try_send((&self.socket).into(), &transmit)?;
        }
        Ok(())
    }
}
