//! The task that keeps a session with one remote region.
//!
//! It alone emits that region's events, which is what orders them across sessions.
//!
//! While a detour exists, it is the owner's session, and the direct one only carries probes and
//! the tunnel. The owner never gets the same session twice: when the detour ends, a direct session
//! that it has not seen takes over at once, and any other is dialled again.

mod attempts;
mod detour;
mod dial_schedule;

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio::time::MissedTickBehavior;

use crate::connections::AttemptKind;
use crate::endpoint::Peer;
use crate::error::SessionError;
use crate::handshake::{Candidate, Hello};
use crate::listener::IncomingAttempt;
use crate::session::{Inbox, Session, SessionHandle};
use crate::tunnel::TunnelReceiver;
use crate::{EventHandler, LinkStatistics, MemberStatus, PriorityClass, WanEvent};
use attempts::Attempts;
use detour::{Detour, DetourChange};
use dial_schedule::{DIAL_INTERVAL, DialRound, DialSchedule, compute_dial_delay};

/// A remote leader without a session dials each replica five times within this period.
const DIALLED_WINDOW: Duration = Duration::from_secs(2);
/// Dialling backs off once the peer's attempts have arrived in this many seconds without a session.
const BACKOFF_THRESHOLD_SECONDS: u32 = 5;
/// The backoff ends when no attempt has arrived for this long. It spans two long attempts.
const BACKOFF_EXPIRY: Duration = Duration::from_secs(25);

/// When the peer's attempts arrived. If they keep arriving and no session begins, the link is not
/// cut, and the attempts themselves may be saturating it.
#[derive(Debug, Default)]
struct AttemptArrivals {
    last_arrival: Option<Instant>,
    /// The seconds that had an arrival since a session began or ended, and the start of the latest.
    second_count: u32,
    second_start: Option<Instant>,
}

impl AttemptArrivals {
    fn record_arrival(&mut self, now: Instant) {
        if !self.has_arrival_within(BACKOFF_EXPIRY, now) {
            self.second_count = 0;
        }
        if self.second_start.is_none_or(|start| now - start >= Duration::from_secs(1)) {
            (self.second_count, self.second_start) =
                (self.second_count.saturating_add(1), Some(now));
        }
        self.last_arrival = Some(now);
    }

    fn has_arrival_within(&self, window: Duration, now: Instant) -> bool {
        self.last_arrival.is_some_and(|arrival| now - arrival < window)
    }

    fn requires_backoff(&self, now: Instant) -> bool {
        self.second_count >= BACKOFF_THRESHOLD_SECONDS
            && self.has_arrival_within(BACKOFF_EXPIRY, now)
    }

    /// A peer that backs off too dials less often than [`DIALLED_WINDOW`].
    fn is_dialled(&self, now: Instant) -> bool {
        self.has_arrival_within(DIALLED_WINDOW, now) || self.requires_backoff(now)
    }
}

#[derive(Debug, Default)]
struct SharedState {
    session: Option<SessionHandle>,
    detour: Option<SessionHandle>,
    /// See [`Link::is_peer_retired`].
    is_peer_retired: bool,
    session_count: u64,
    arrivals: AttemptArrivals,
}

/// The part of a link that other threads use.
#[derive(Clone, Debug, Default)]
pub(crate) struct LinkHandle(Arc<Mutex<SharedState>>);

impl LinkHandle {
    pub fn send(&self, priority_class: PriorityClass, version: u8, payload: Bytes) {
        let SharedState { session, detour, is_peer_retired, .. } = &mut *self.0.lock();
        let direct = session
            .as_mut()
            .filter(|_| priority_class == PriorityClass::Control || !*is_peer_retired);
        if let Some(session) = detour.as_mut().or(direct)
            && version <= session.version
        {
            session.send(priority_class, payload);
        }
    }

    /// Returns whether there is a detour, or a direct session with a replica that is not retired.
    pub fn has_full_session(&self) -> bool {
        let state = self.0.lock();
        state.detour.is_some() || (state.session.is_some() && !state.is_peer_retired)
    }

    /// Records one connection of an attempt. On a saturated link, all three seldom arrive.
    pub fn record_arrival(&self) {
        self.0.lock().arrivals.record_arrival(Instant::now());
    }

    pub fn get_statistics(&self, region: u8, relayed_bytes: u64) -> LinkStatistics {
        let state = self.0.lock();
        let session = state.session.as_ref().filter(|_| !state.is_peer_retired);
        let session = session.map(SessionHandle::get_statistics);
        let is_dialled = state.arrivals.is_dialled(Instant::now());
        LinkStatistics {
            region,
            session_count: state.session_count,
            is_dialled,
            session,
            relayed_bytes,
        }
    }
}

pub(crate) struct Link {
    peer: Arc<Peer>,
    handle: LinkHandle,
    on_event: EventHandler,
    incoming: mpsc::Receiver<IncomingAttempt>,
    /// The direct session.
    session: Option<Session>,
    /// What becomes of its messages. They are delivered exactly while there is no detour.
    inbox: Inbox,
    /// Whether `session` began with a retired replica. The link keeps dialling the others then.
    is_peer_retired: bool,
    attempts: Attempts,
    dial_schedule: DialSchedule,
    last_leader: Option<u8>,
    detour: Detour,
}

impl Link {
    /// `incoming` arrives directly, and `tunnelled` through a relay.
    pub fn new(
        peer: Arc<Peer>,
        [incoming, tunnelled]: [mpsc::Receiver<IncomingAttempt>; 2],
        receiver: TunnelReceiver,
        on_event: EventHandler,
    ) -> (Self, LinkHandle) {
        let handle = LinkHandle::default();
        let link = Self {
            handle: handle.clone(),
            on_event,
            incoming,
            session: None,
            inbox: Inbox::Deliver,
            is_peer_retired: false,
            attempts: Attempts::new(peer.clone()),
            dial_schedule: DialSchedule::new(Instant::now()),
            last_leader: None,
            detour: Detour::new(peer.clone(), receiver, tunnelled),
            peer,
        };
        (link, handle)
    }

    /// Runs until the last [`Wan`](crate::Wan) handle is dropped.
    pub async fn run(mut self, mut activation: watch::Receiver<Option<u64>>) {
        loop {
            let term = *activation.borrow_and_update();
            let result = tokio::select! {
                biased;
                result = activation.changed() => result,
                () = self.serve_term(term.unwrap_or(0)), if term.is_some() => continue,
            };
            self.reset_link(&SessionError::Deactivated);
            self.end_detour(&SessionError::Deactivated);
            if result.is_err() {
                return;
            }
        }
    }

    async fn serve_term(&mut self, term: u64) {
        let mut dial_timer = tokio::time::interval(DIAL_INTERVAL);
        dial_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut directory = self.peer.directory.subscribe();
        loop {
            let has_session = self.get_current_peer().is_some();
            let session =
                async { Some(self.session.as_mut()?.run(&self.on_event, self.inbox).await) };
            tokio::select! {
                Some(error) = session => match self.is_peer_retired {
                    // It must not be able to abort the attempts of the other replicas.
                    true => self.end_session(&error),
                    false => self.reset_link(&error),
                },
                _ = directory.changed() => self.recheck_member_status(),
                due = dial_timer.tick(), if !has_session => {
                    // The first tick after a session is late because it was not polled.
                    if self.dial_schedule.has_started() {
                        dial_timer.reset_after(compute_dial_delay(due.elapsed()));
                    }
                    self.dial_replicas(term);
                }
                Some(incoming) = self.incoming.recv() => self.accept_attempt(term, incoming),
                (candidate, is_retired) = self.attempts.wait_for_candidate() => {
                    if self.is_preferred(term, &candidate, is_retired) {
                        self.end_session(&SessionError::Replaced);
                        self.begin_session(term, candidate, is_retired);
                    }
                }
                change = self.detour.run(term, &self.on_event) => match change {
                    DetourChange::Begin(candidate) => self.begin_detour(term, *candidate),
                    DetourChange::End(reason) => self.end_detour(&reason),
                },
            }
        }
    }

    fn dial_replicas(&mut self, term: u64) {
        let now = Instant::now();
        let requires_backoff = self.handle.0.lock().arrivals.requires_backoff(now);
        let replicas = self.peer.directory.borrow().replicas.clone();
        let DialRound { is_sweep, is_leader_due, long_index } =
            self.dial_schedule.start_round(now, replicas.len(), requires_backoff);
        for (index, (replica, target)) in replicas.into_iter().enumerate() {
            let is_long = long_index == Some(index);
            if is_long || is_sweep || is_leader_due && self.last_leader == Some(replica) {
                let kind = if is_long { AttemptKind::Long } else { AttemptKind::Short };
                self.attempts.dial_replica(self.create_hello(term), None, replica, target, kind);
            }
        }
    }

    fn accept_attempt(&mut self, term: u64, incoming: IncomingAttempt) {
        self.attempts.accept_attempt(self.create_hello(term), None, incoming);
    }

    /// Returns the hello of the session's peer, unless that replica is retired.
    fn get_current_peer(&self) -> Option<Hello> {
        self.session.as_ref().filter(|_| !self.is_peer_retired).map(|session| session.remote)
    }

    /// Ends a session whose peer no longer has the member status with which it began.
    fn recheck_member_status(&mut self) {
        let expected =
            if self.is_peer_retired { MemberStatus::Retired } else { MemberStatus::Current };
        if self
            .session
            .as_ref()
            .is_some_and(|session| self.peer.find_member_status(&session.identity) != expected)
        {
            self.reset_link(&SessionError::Replaced);
        }
        if self.detour.has_lost_member_status() {
            self.end_detour(&SessionError::Replaced);
        }
    }

    /// A retired replica competes only with other retired ones, whatever its term.
    fn is_preferred(&self, term: u64, candidate: &Candidate, is_retired: bool) -> bool {
        match (is_retired, self.get_current_peer()) {
            (true, Some(_)) => false,
            (true, None) => {
                candidate.is_preferred(term, self.session.as_ref().map(|session| session.remote))
            }
            (false, current) => candidate.is_preferred(term, current),
        }
    }

    fn create_hello(&self, term: u64) -> Hello {
        self.attempts.create_hello(term, self.get_current_peer())
    }

    fn begin_session(&mut self, term: u64, candidate: Candidate, is_retired: bool) {
        let has_newer_leader = |detour: Hello| !is_retired && candidate.remote.term > detour.term;
        if self.detour.get_current_peer().is_some_and(has_newer_leader) {
            self.end_detour(&SessionError::Replaced);
        }
        let (region, remote_replica) = (self.peer.region, candidate.connections.remote_replica);
        let local_replica = self.peer.local_replica;
        tracing::info!(
            region,
            remote_replica,
            is_retired,
            local_replica,
            term,
            "WAN session began"
        );
        let (session, handle) =
            Session::start(&self.peer, self.create_hello(term), candidate, !is_retired);
        (self.session, self.is_peer_retired) = (Some(session), is_retired);
        if !is_retired {
            self.attempts.abort_dialled();
            self.last_leader = Some(remote_replica);
        }
        self.attempts.has_logged_failure = false;
        {
            let mut state = self.handle.0.lock();
            (state.session, state.is_peer_retired) = (Some(handle), is_retired);
            state.session_count += 1;
            state.arrivals.second_count = 0;
        }
        self.inbox = Inbox::Defer;
        if self.detour.session.is_none() {
            self.announce_session();
        }
    }

    /// Gives the direct session to the owner.
    fn announce_session(&mut self) {
        let region = self.peer.region;
        self.inbox = Inbox::Deliver;
        (self.on_event)(match self.is_peer_retired {
            true => WanEvent::RetiredConnected { region },
            false => WanEvent::Connected { region },
        });
    }

    fn end_session(&mut self, reason: &SessionError) {
        let Some(session) = self.session.take() else { return };
        self.handle.0.lock().session = None;
        session.close(reason);
        if self.inbox == Inbox::Deliver {
            (self.on_event)(WanEvent::Disconnected { region: self.peer.region });
        }
    }

    /// Starts a new epoch, without the direct session and the attempts of the previous one.
    fn reset_link(&mut self, reason: &SessionError) {
        self.end_session(reason);
        self.attempts.start_epoch();
        self.dial_schedule.restart();
        self.handle.0.lock().arrivals.second_count = 0;
    }

    /// Makes `candidate` the owner's session, unless the direct one has a newer leader.
    fn begin_detour(&mut self, term: u64, candidate: Candidate) {
        if self.get_current_peer().is_some_and(|direct| direct.term > candidate.remote.term) {
            return;
        }
        let (region, remote_replica) = (self.peer.region, candidate.connections.remote_replica);
        let via = candidate.connections.via.expect("the detour dials and accepts through a relay");
        let previous = self.detour.session.take();
        let had_session = previous.is_some() || self.session.is_some();
        match previous {
            Some(previous) => previous.close(&SessionError::Replaced),
            None => self.inbox = Inbox::Discard,
        }
        if had_session {
            (self.on_event)(WanEvent::Disconnected { region });
        }
        tracing::info!(region, via, remote_replica, term, "WAN detour began");
        let handle = self.detour.begin_session(term, candidate);
        self.handle.0.lock().detour = Some(handle);
        (self.on_event)(WanEvent::DetourConnected { region, via });
    }

    /// Starts a new epoch of detours, and returns to the direct link.
    fn end_detour(&mut self, reason: &SessionError) {
        self.detour.start_epoch();
        let Some(detour) = self.detour.session.take() else { return };
        if self.session.is_some() && self.inbox == Inbox::Discard {
            self.reset_link(&SessionError::Replaced);
        }
        detour.close(reason);
        // A closed detour drops what is sent meanwhile, which must not reach the direct session.
        (self.on_event)(WanEvent::Disconnected { region: self.peer.region });
        self.handle.0.lock().detour = None;
        if self.session.is_some() {
            self.announce_session();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_lasting_arrivals_cause_a_backoff() {
        let (mut arrivals, start) = (AttemptArrivals::default(), Instant::now());
        let get_time = |ms| start + Duration::from_millis(ms);
        (0..40).for_each(|index| arrivals.record_arrival(get_time(index * 100)));
        assert!(!arrivals.requires_backoff(get_time(4000)));
        assert!(!arrivals.is_dialled(get_time(6000)));
        arrivals.record_arrival(get_time(6000));
        assert!(arrivals.requires_backoff(get_time(30_000)));
        assert!(arrivals.is_dialled(get_time(30_000)));
        assert!(!arrivals.requires_backoff(get_time(31_000)));
        arrivals.record_arrival(get_time(31_000));
        assert!(!arrivals.requires_backoff(get_time(31_000)));
    }
}
