//! Presents the tunnel to quinn as a UDP socket.

use std::io::{self, IoSliceMut};
use std::net::{Ipv4Addr, SocketAddr};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use parking_lot::Mutex;
use quinn::udp::{RecvMeta, Transmit};
use quinn::{AsyncUdpSocket, UdpPoller};
use tokio::sync::mpsc;

use super::frame::Content;
use super::{FrameClass, Tunnel};

/// The number of packets that quinn may pass in one call.
const MAX_TRANSMIT_PACKETS: usize = 10;

/// The other end of a packet, and its path.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) struct TunnelAddress {
    pub region: u8,
    pub via: u8,
    pub class: FrameClass,
}

impl TunnelAddress {
    /// Returns the form in which quinn handles the address. No operating system socket sees it.
    pub fn encode(self) -> SocketAddr {
        (Ipv4Addr::new(127, self.class as u8, self.via, self.region), 1).into()
    }

    pub fn decode(address: SocketAddr) -> Self {
        let SocketAddr::V4(address) = address else {
            unreachable!("{address} is not the encoding of a tunnel address");
        };
        let [_, class, via, region] = address.ip().octets();
        let is_control = class == FrameClass::Control as u8;
        Self { region, via, class: if is_control { FrameClass::Control } else { FrameClass::Bulk } }
    }
}

#[derive(Debug)]
pub(crate) struct TunnelSocket {
    tunnel: Arc<Tunnel>,
    packets: Mutex<mpsc::Receiver<(TunnelAddress, Bytes)>>,
}

impl TunnelSocket {
    pub(super) fn new(
        tunnel: Arc<Tunnel>,
        packets: mpsc::Receiver<(TunnelAddress, Bytes)>,
    ) -> Self {
        Self { tunnel, packets: Mutex::new(packets) }
    }
}

impl AsyncUdpSocket for TunnelSocket {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        Box::pin(AlwaysWritable)
    }

    /// Never blocks: a full queue loses the packet, as a network would.
    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        let address = TunnelAddress::decode(transmit.destination);
        for packet in transmit.contents.chunks(transmit.segment_size.unwrap_or(usize::MAX)) {
            self.tunnel.send_content(address, Content::Packet(packet));
        }
        Ok(())
    }

    fn poll_recv(
        &self,
        context: &mut Context,
        buffers: &mut [IoSliceMut<'_>],
        metadata: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let (mut packets, mut packet_count) = (self.packets.lock(), 0);
        for (buffer, metadata) in buffers.iter_mut().zip(metadata) {
            // The tunnel has the sender, so the queue is never closed.
            let Poll::Ready(Some((address, packet))) = packets.poll_recv(context) else { break };
            let len = packet.len();
            buffer[..len].copy_from_slice(&packet);
            *metadata = RecvMeta { addr: address.encode(), len, stride: len, ..Default::default() };
            packet_count += 1;
        }
        if packet_count == 0 { Poll::Pending } else { Poll::Ready(Ok(packet_count)) }
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok((Ipv4Addr::LOCALHOST, 0).into())
    }

    fn max_transmit_segments(&self) -> usize {
        MAX_TRANSMIT_PACKETS
    }

    /// This turns MTU discovery off, so packets keep [`MAX_PACKET_BYTES`](super::MAX_PACKET_BYTES).
    fn may_fragment(&self) -> bool {
        true
    }
}

#[derive(Debug)]
struct AlwaysWritable;

impl UdpPoller for AlwaysWritable {
    fn poll_writable(self: Pin<&mut Self>, _context: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
