//! An established session: its priority classes, its probes and its silence timeout.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::JoinSet;
use tokio::time::{Instant, Interval, MissedTickBehavior};

use crate::connections::Connections;
use crate::datagram_kind::{
    FIRST_HALF, FRAME, PROBE_REPLY, PROBE_REQUEST, SECOND_HALF, UNUSED_PROBE_REQUEST,
};
use crate::endpoint::{Peer, SILENCE_TIMEOUT};
use crate::error::SessionError;
use crate::handshake::{Candidate, Hello};
use crate::priority_class::{self, PriorityClass, QueuedBytes, Reassembler, Segment, SendQueue};
use crate::proof::PeerIdentity;
use crate::tunnel::{self, FrameClass, HopSender, Tunnel};
use crate::{EventHandler, SessionStatistics, WanEvent};

pub(crate) const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// The first version that has the [tunnel](crate::tunnel).
const TUNNEL_VERSION: u8 = 4;
/// The bookkeeping charged for each delivered message, which bounds their number.
const DELIVERY_OVERHEAD_BYTES: usize = 256;

/// What becomes of the messages that a session receives.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum Inbox {
    Deliver,
    /// They wait, within QUIC's flow control, until the owner gets the session.
    Defer,
    /// The owner has been told that the session ended.
    Discard,
}

/// A message, and its share of the link's delivery budget.
struct Delivery {
    payload: Bytes,
    _charge: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for Delivery {
    fn as_ref(&self) -> &[u8] {
        &self.payload
    }
}

/// The part of a session that other threads use.
#[derive(Debug)]
pub(crate) struct SessionHandle {
    connections: Connections,
    remote_term: u64,
    pub version: u8,
    send_queues: [SendQueue; 3],
    /// Taken when a message is refused. Later ones are dropped, so that no priority class has a
    /// gap.
    failure: Option<mpsc::Sender<SessionError>>,
}

impl SessionHandle {
    pub fn send(&mut self, priority_class: PriorityClass, payload: Bytes) {
        if let Some(failure) = &self.failure
            && let Err(error) = self.send_queues[priority_class as usize].push(payload)
        {
            // This fails only if the session is already ending.
            let _ = failure.try_send(error);
            self.failure = None;
        }
    }

    pub fn get_statistics(&self) -> SessionStatistics {
        let mut statistics = SessionStatistics {
            remote_replica: self.connections.remote_replica,
            remote_term: self.remote_term,
            round_trip: self.connections.control.rtt(),
            queued_bytes: self.send_queues.each_ref().map(SendQueue::get_queued_bytes),
            ..Default::default()
        };
        for counters in self.connections.iter().map(quinn::Connection::stats) {
            statistics.sent_bytes += counters.udp_tx.bytes;
            statistics.received_bytes += counters.udp_rx.bytes;
            statistics.lost_packets += counters.path.lost_packets;
        }
        statistics
    }
}

pub(crate) struct Session {
    pub remote: Hello,
    pub identity: PeerIdentity,
    /// The relay, if this is a detour.
    pub via: Option<u8>,
    /// A detour ends when neither end uses it.
    pub is_used: bool,
    is_used_by_peer: bool,
    region: u8,
    connections: Connections,
    /// Present if the session carries frames.
    tunnel: Option<(Arc<Tunnel>, tunnel::Reassembler)>,
    /// The first error of any task ends the session. Dropping the set stops them.
    tasks: JoinSet<Result<(), SessionError>>,
    failure: mpsc::Receiver<SessionError>,
    segments: mpsc::Receiver<Segment>,
    reassemblers: [Reassembler; 3],
    delivery_budget: Arc<Semaphore>,
    probe_timer: Interval,
    start: Instant,
    last_heard: Instant,
}

impl Session {
    /// `can_tunnel` is for a direct session with a current replica.
    pub fn start(
        peer: &Peer,
        local: Hello,
        candidate: Candidate,
        can_tunnel: bool,
    ) -> (Self, SessionHandle) {
        let Candidate { connections, remote, identity, confirmation } = candidate;
        let mut tasks = JoinSet::new();
        if let Some(stream) = confirmation {
            tasks.spawn(local.write(peer.create_proof(), stream));
        }
        if let Some(authenticator) = &peer.authenticator {
            let validity = authenticator.get_remaining_validity(&identity.certificate);
            tasks.spawn(async move {
                tokio::time::sleep(validity).await;
                Err(SessionError::Expired)
            });
        }
        // QUIC fails a handshake that selects no ALPN name.
        let version = connections.get_version().unwrap_or(1);
        let bandwidth_mbit = peer.get_transport(connections.via).bandwidth_mbit;
        let tunnel = (can_tunnel && version >= TUNNEL_VERSION).then(|| {
            let (hop, queues) = HopSender::new();
            peer.tunnel.set_hop(peer.region, hop);
            tasks.spawn(queues.send_frames(connections.clone(), bandwidth_mbit));
            let inbound_bulk = connections.inbound_bulk.clone();
            tasks.spawn(tunnel::receive_bulk_frames(
                inbound_bulk,
                peer.tunnel.clone(),
                peer.region,
            ));
            (peer.tunnel.clone(), tunnel::Reassembler::default())
        });
        let queued_bytes = Arc::<QueuedBytes>::default();
        let send_queues = PriorityClass::ALL.map(|priority_class| {
            let connection = match priority_class {
                PriorityClass::Control => &connections.control,
                PriorityClass::Bulk | PriorityClass::Background => &connections.outbound_bulk,
            };
            let (send_queue, sender) = SendQueue::new(
                priority_class,
                connection.clone(),
                queued_bytes.clone(),
                bandwidth_mbit,
            );
            tasks.spawn(sender.run());
            send_queue
        });
        let (segment_sender, segments) = mpsc::channel(64);
        for connection in [&connections.control, &connections.inbound_bulk] {
            tasks.spawn(priority_class::receive_segments(
                connection.clone(),
                segment_sender.clone(),
            ));
        }
        let outbound_bulk = connections.outbound_bulk.clone();
        tasks.spawn(async move { Err(outbound_bulk.closed().await.into()) });

        let (failure_sender, failure) = mpsc::channel(1);
        let handle = SessionHandle {
            connections: connections.clone(),
            remote_term: remote.term,
            version,
            send_queues,
            failure: Some(failure_sender),
        };
        let mut probe_timer = tokio::time::interval(PROBE_INTERVAL);
        probe_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        // The other end may start only once it has this end's hello. QUIC sends a lost one again
        // after up to three round trips, and the answer takes another.
        let last_heard = Instant::now() + connections.control.rtt() * 4;
        let session = Self {
            remote,
            identity,
            via: connections.via,
            is_used: true,
            is_used_by_peer: true,
            region: peer.region,
            connections,
            tunnel,
            tasks,
            failure,
            segments,
            reassemblers: PriorityClass::ALL.map(Reassembler::new),
            delivery_budget: peer.delivery_budget.clone(),
            probe_timer,
            start: Instant::now(),
            last_heard,
        };
        (session, handle)
    }

    /// Emits the session's events until it fails. The future is cancellation safe.
    pub async fn run(&mut self, on_event: &EventHandler, inbox: Inbox) -> SessionError {
        loop {
            let result = tokio::select! {
                biased;
                datagram = self.connections.control.read_datagram() => match datagram {
                    Ok(datagram) => self.handle_datagram(datagram, on_event),
                    Err(error) => Err(error.into()),
                },
                _ = self.probe_timer.tick() => self.handle_probe_timer(),
                Some(error) = self.failure.recv() => Err(error),
                Some(result) = self.tasks.join_next() => {
                    result.unwrap_or_else(|error| Err(error.into()))
                }
                Some(segment) = self.segments.recv(), if inbox != Inbox::Defer => match inbox {
                    Inbox::Deliver => self.handle_segment(segment, on_event),
                    Inbox::Defer | Inbox::Discard => Ok(()),
                },
            };
            if let Err(error) = result {
                return error;
            }
        }
    }

    /// Tells the peer why the session ended, if the link allows.
    pub fn close(self, reason: &SessionError) {
        let Self { region, via, .. } = self;
        if reason.needs_attention() {
            tracing::warn!(region, via, %reason, "WAN session failed");
        } else {
            tracing::info!(region, via, %reason, "WAN session ended");
        }
        let reason = reason.to_string();
        for connection in self.connections.iter() {
            connection.close(0u32.into(), reason.as_bytes());
        }
    }

    fn handle_probe_timer(&mut self) -> Result<(), SessionError> {
        // QUIC's own idle timeout is not enough: it grows with the round trip.
        if self.last_heard.elapsed() >= SILENCE_TIMEOUT {
            return Err(SessionError::Timeout);
        }
        let kind = if self.is_used { PROBE_REQUEST } else { UNUSED_PROBE_REQUEST };
        if !self.is_used && !self.is_used_by_peer {
            return Err(SessionError::Unused);
        }
        self.send_probe(kind, (self.start.elapsed().as_micros() as u64).to_be_bytes())
    }

    fn handle_datagram(
        &mut self,
        datagram: Bytes,
        on_event: &EventHandler,
    ) -> Result<(), SessionError> {
        let Some(&(FRAME | FIRST_HALF | SECOND_HALF)) = datagram.first() else {
            return self.handle_probe(&datagram, on_event);
        };
        // A replica that is retired may not know that, so its frames are no protocol violation.
        if let Some((tunnel, reassembler)) = &mut self.tunnel
            && let Some(frame) = reassembler.insert_datagram(datagram)
        {
            tunnel.handle_frame(self.region, FrameClass::Control, &frame);
        }
        Ok(())
    }

    fn handle_probe(
        &mut self,
        datagram: &[u8],
        on_event: &EventHandler,
    ) -> Result<(), SessionError> {
        self.last_heard = Instant::now();
        match datagram.split_last_chunk() {
            Some((&[kind @ (PROBE_REQUEST | UNUSED_PROBE_REQUEST)], timestamp)) => {
                self.is_used_by_peer = kind == PROBE_REQUEST;
                self.send_probe(PROBE_REPLY, *timestamp)
            }
            Some(([PROBE_REPLY], timestamp)) => {
                let sent = Duration::from_micros(u64::from_be_bytes(*timestamp));
                let round_trip = self.start.elapsed().saturating_sub(sent);
                let region = self.region;
                on_event(match self.via {
                    None => WanEvent::ProbeReply { region, round_trip },
                    Some(via) => WanEvent::DetourReply { region, via, round_trip },
                });
                Ok(())
            }
            _ => {
                Err(SessionError::Protocol(format!("unknown datagram of {} bytes", datagram.len())))
            }
        }
    }

    fn send_probe(&self, kind: u8, timestamp: [u8; 8]) -> Result<(), SessionError> {
        Ok(self.connections.control.send_datagram([&[kind], &timestamp[..]].concat().into())?)
    }

    fn handle_segment(
        &mut self,
        segment: Segment,
        on_event: &EventHandler,
    ) -> Result<(), SessionError> {
        self.last_heard = Instant::now();
        let priority_class = segment.priority_class;
        let reassembler = &mut self.reassemblers[priority_class as usize];
        reassembler.insert_segment(segment)?;
        while let Some(payload) = reassembler.take_message()? {
            let cost = (payload.len() + DELIVERY_OVERHEAD_BYTES) as u32;
            let charge = self.delivery_budget.clone().try_acquire_many_owned(cost);
            let _charge = charge.map_err(|_| SessionError::Unconsumed)?;
            let payload = Bytes::from_owner(Delivery { payload, _charge });
            on_event(WanEvent::Message { region: self.region, priority_class, payload });
        }
        Ok(())
    }
}
