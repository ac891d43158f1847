//! Carries the packets of detours as QUIC datagrams of the direct sessions.
//!
//! A detour is an ordinary session between its two ends, with its own TLS handshake, on a second
//! QUIC endpoint whose socket is this tunnel. The relay sees only encrypted packets, and keeps no
//! state for them. It forwards a frame only from the direct session of the frame's origin to that
//! of its destination, so a frame crosses one relay at most.

mod budget;
mod frame;
mod hop;
mod socket;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};

use crate::DetourPolicy;
pub(crate) use budget::get_detour_bandwidth_mbit;
use frame::{Content, Frame};
pub(crate) use frame::{MAX_PACKET_BYTES, Reassembler};
pub(crate) use hop::{HopSender, receive_bulk_frames};
pub(crate) use socket::{TunnelAddress, TunnelSocket};

/// The packets that may wait for the detours' endpoint. They fill 80 ms at 1000 Mbit/s.
const MAX_INBOUND_PACKETS: usize = 8192;
const MAX_QUEUED_PROBE_REPLIES: usize = 64;

/// Which connection of each direct session carries a frame. It follows the detour's own
/// connections, so that its probes and control priority class never wait behind its bulk data.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum FrameClass {
    Control,
    Bulk,
}

/// The answer to [`Tunnel::send_probe`]. The relay could have forged it, so it is only a hint.
pub(crate) struct ProbeReply {
    pub via: u8,
    /// The replica that answered.
    pub replica: u8,
    pub timestamp_us: u64,
}

/// What the tunnel has for one remote region.
#[derive(Debug)]
struct Remote {
    policy: watch::Sender<DetourPolicy>,
    /// Closed once its session has ended.
    hop: Mutex<Option<HopSender>>,
    probe_replies: mpsc::Sender<ProbeReply>,
    relayed_bytes: AtomicU64,
}

/// The end of every detour of one replica, and its relay for those of other regions.
#[derive(Debug)]
pub(crate) struct Tunnel {
    region: u8,
    replica: u8,
    remotes: BTreeMap<u8, Remote>,
    inbound: mpsc::Sender<(TunnelAddress, Bytes)>,
}

/// What the tunnel gives to the link with one region.
pub(crate) struct TunnelReceiver {
    pub policy: watch::Receiver<DetourPolicy>,
    pub probe_replies: mpsc::Receiver<ProbeReply>,
}

impl Tunnel {
    /// Also returns the socket, and a receiver for each of `remote_regions` in their order.
    pub fn new(
        (region, replica): (u8, u8),
        remote_regions: impl Iterator<Item = u8>,
    ) -> (Arc<Self>, TunnelSocket, Vec<TunnelReceiver>) {
        let create_remote = |remote_region| {
            let (policy, policy_receiver) = watch::channel(DetourPolicy::default());
            let (sender, probe_replies) = mpsc::channel(MAX_QUEUED_PROBE_REPLIES);
            let (hop, relayed_bytes) = Default::default();
            let remote = Remote { policy, hop, probe_replies: sender, relayed_bytes };
            ((remote_region, remote), TunnelReceiver { policy: policy_receiver, probe_replies })
        };
        let (remotes, receivers) = remote_regions.map(create_remote).unzip();
        let (inbound, packets) = mpsc::channel(MAX_INBOUND_PACKETS);
        let tunnel = Arc::new(Self { region, replica, remotes, inbound });
        (tunnel.clone(), TunnelSocket::new(tunnel, packets), receivers)
    }

    pub fn set_policy(&self, region: u8, policy: DetourPolicy) {
        if let Some(remote) = self.remotes.get(&region) {
            remote.policy.send_replace(policy);
        }
    }

    /// Takes the queue of a new direct session with `region`.
    pub fn set_hop(&self, region: u8, hop: HopSender) {
        *self.remotes[&region].hop.lock() = Some(hop);
    }

    /// Returns the bytes of third regions' frames that were queued for `region`.
    pub fn get_relayed_bytes(&self, region: u8) -> u64 {
        self.remotes[&region].relayed_bytes.load(Ordering::Relaxed)
    }

    /// Asks the leader of `destination` for a reply, through each third region but `excluded`.
    pub fn send_probe(&self, destination: u8, excluded: Option<u8>, timestamp_us: u64) {
        for &via in self.remotes.keys().filter(|&&key| key != destination && Some(key) != excluded)
        {
            let address = TunnelAddress { region: destination, via, class: FrameClass::Control };
            self.send_content(address, Content::ProbeRequest { timestamp_us });
        }
    }

    /// Delivers or forwards a frame from the direct session with `neighbor`. A frame that is
    /// malformed or not permitted is dropped: its relay may not be at fault.
    pub fn handle_frame(&self, neighbor: u8, class: FrameClass, bytes: &Bytes) {
        let Some(Frame { origin, destination, content }) = Frame::decode(bytes) else { return };
        if destination != self.region {
            // The copy releases the buffer of all the datagrams that were received together.
            if origin == neighbor
                && destination != origin
                && self.enqueue_frame(destination, class, Bytes::copy_from_slice(bytes))
            {
                let counter = &self.remotes[&destination].relayed_bytes;
                counter.fetch_add(bytes.len() as u64, Ordering::Relaxed);
            }
            return;
        }
        let Some(remote) = self.remotes.get(&origin).filter(|_| origin != neighbor) else { return };
        if *remote.policy.borrow() == DetourPolicy::Forbidden {
            return;
        }
        let address = TunnelAddress { region: origin, via: neighbor, class };
        // A full queue loses the frame, as a network would.
        match content {
            Content::Packet(packet) => {
                _ = self.inbound.try_send((address, bytes.slice_ref(packet)))
            }
            Content::ProbeRequest { timestamp_us } => {
                self.send_content(
                    address,
                    Content::ProbeReply { timestamp_us, replica: self.replica },
                );
            }
            Content::ProbeReply { timestamp_us, replica } => {
                _ = remote.probe_replies.try_send(ProbeReply {
                    via: neighbor,
                    replica,
                    timestamp_us,
                });
            }
        }
    }

    fn send_content(&self, address: TunnelAddress, content: Content<'_>) {
        let frame = Frame { origin: self.region, destination: address.region, content };
        self.enqueue_frame(address.via, address.class, frame.encode());
    }

    /// Returns whether the direct session with `neighbor` took the frame.
    fn enqueue_frame(&self, neighbor: u8, class: FrameClass, bytes: Bytes) -> bool {
        let hop = self.remotes.get(&neighbor).map(|remote| remote.hop.lock());
        hop.is_some_and(|hop| hop.as_ref().is_some_and(|hop| hop.try_send(class, bytes)))
    }
}

#[cfg(test)]
mod tests;
