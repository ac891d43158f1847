//! Probes the relays to one region, and keeps the session that passes through one of them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::mpsc;
use tokio::time::{Interval, MissedTickBehavior};

use super::attempts::Attempts;
use crate::connections::AttemptKind;
use crate::endpoint::Peer;
use crate::error::SessionError;
use crate::handshake::{Candidate, Hello};
use crate::listener::IncomingAttempt;
use crate::session::{Inbox, PROBE_INTERVAL, Session, SessionHandle};
use crate::tunnel::{ProbeReply, TunnelAddress, TunnelReceiver};
use crate::{DetourPolicy, EventHandler, MemberStatus, WanEvent};

/// Attempts overlap, as on the direct link. There is only one replica to dial.
const PROBES_PER_DIAL: u64 = 2;

/// What the link must do about its detour.
pub(super) enum DetourChange {
    /// Make this the session.
    Begin(Box<Candidate>),
    /// End the session.
    End(SessionError),
}

pub(super) struct Detour {
    peer: Arc<Peer>,
    receiver: TunnelReceiver,
    incoming: mpsc::Receiver<IncomingAttempt>,
    attempts: Attempts,
    pub session: Option<Session>,
    /// The replica that last answered a probe, by relay.
    remote_leaders: BTreeMap<u8, u8>,
    probe_timer: Interval,
    probe_count: u64,
    /// The origin of the probes' timestamps.
    start: Instant,
}

impl Detour {
    pub fn new(
        peer: Arc<Peer>,
        receiver: TunnelReceiver,
        incoming: mpsc::Receiver<IncomingAttempt>,
    ) -> Self {
        let mut probe_timer = tokio::time::interval(PROBE_INTERVAL);
        probe_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self {
            attempts: Attempts::new(peer.clone()),
            peer,
            receiver,
            incoming,
            session: None,
            remote_leaders: BTreeMap::new(),
            probe_timer,
            probe_count: 0,
            start: Instant::now(),
        }
    }

    pub fn get_current_peer(&self) -> Option<Hello> {
        self.session.as_ref().map(|session| session.remote)
    }

    /// Returns whether the session's peer has been retired or is no longer listed.
    pub fn has_lost_member_status(&self) -> bool {
        let get_member_status = |session: &Session| self.peer.find_member_status(&session.identity);
        self.session
            .as_ref()
            .is_some_and(|session| get_member_status(session) != MemberStatus::Current)
    }

    /// Follows the policy until the session must change. The future is cancellation safe.
    pub async fn run(&mut self, term: u64, on_event: &EventHandler) -> DetourChange {
        loop {
            let policy = *self.receiver.policy.borrow_and_update();
            let is_allowed = policy != DetourPolicy::Forbidden;
            if !is_allowed && self.session.is_some() {
                return DetourChange::End(SessionError::Forbidden);
            }
            let is_probing = matches!(policy, DetourPolicy::Probe | DetourPolicy::Use(_));
            if !matches!(policy, DetourPolicy::Use(_)) {
                self.attempts.abort_dialled();
            }
            let session = async {
                let session = self.session.as_mut()?;
                session.is_used = session.via.map(DetourPolicy::Use) == Some(policy);
                Some(session.run(on_event, Inbox::Deliver).await)
            };
            tokio::select! {
                Some(error) = session => return DetourChange::End(error),
                Ok(()) = self.receiver.policy.changed() => {}
                _ = self.probe_timer.tick(), if is_probing => self.handle_probe_timer(term, policy),
                Some(reply) = self.receiver.probe_replies.recv() => self.handle_reply(&reply, on_event),
                Some(incoming) = self.incoming.recv() => if is_allowed {
                    let via = TunnelAddress::decode(incoming.1[0].remote_address()).via;
                    self.attempts.accept_attempt(self.create_hello(term), Some(via), incoming);
                },
                (candidate, is_retired) = self.attempts.wait_for_candidate() => {
                    if is_allowed && !is_retired && candidate.is_preferred(term, self.get_current_peer()) {
                        return DetourChange::Begin(Box::new(candidate));
                    }
                }
            }
        }
    }

    /// There must be no session.
    pub fn begin_session(&mut self, term: u64, candidate: Candidate) -> SessionHandle {
        let (session, handle) =
            Session::start(&self.peer, self.create_hello(term), candidate, false);
        self.session = Some(session);
        self.attempts.abort_dialled();
        self.attempts.has_logged_failure = false;
        handle
    }

    pub fn start_epoch(&mut self) {
        self.attempts.start_epoch();
    }

    fn create_hello(&self, term: u64) -> Hello {
        self.attempts.create_hello(term, self.get_current_peer())
    }

    /// The session measures its own relay, with probes that the relay cannot answer.
    fn handle_probe_timer(&mut self, term: u64, policy: DetourPolicy) {
        let session_via = self.session.as_ref().and_then(|session| session.via);
        let timestamp_us = self.start.elapsed().as_micros() as u64;
        self.peer.tunnel.send_probe(self.peer.region, session_via, timestamp_us);
        self.probe_count += 1;
        if let DetourPolicy::Use(via) = policy
            && self.session.is_none()
            && self.probe_count.is_multiple_of(PROBES_PER_DIAL)
            && let Some(&replica) = self.remote_leaders.get(&via)
            && let Some(target) = self.peer.directory.borrow().replicas.get(&replica).cloned()
        {
            self.attempts.dial_replica(
                self.create_hello(term),
                Some(via),
                replica,
                target,
                AttemptKind::Short,
            );
        }
    }

    fn handle_reply(&mut self, reply: &ProbeReply, on_event: &EventHandler) {
        let &ProbeReply { via, replica, timestamp_us } = reply;
        // The reply to a previous leader's probe can have any timestamp.
        let Some(round_trip) =
            self.start.elapsed().checked_sub(Duration::from_micros(timestamp_us))
        else {
            return;
        };
        self.remote_leaders.insert(via, replica);
        if self.session.as_ref().is_none_or(|session| session.via != Some(via)) {
            on_event(WanEvent::DetourReply { region: self.peer.region, via, round_trip });
        }
    }
}
