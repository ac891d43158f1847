//! The task that keeps a session with one remote region.
//!
//! It alone emits that region's events, which is what orders them across sessions.
//!
//! While a detour exists, it is the owner's session, and the direct one only carries probes and
//! the tunnel. The owner never gets the same session twice: when the detour ends, a direct session
//! that it has not seen takes over at once, and any other is dialled again.

mod attempts;
mod detour;

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio::time::MissedTickBehavior;

<<<<<<< HEAD
use crate::connections::{AttemptKind, Connections};
||||||| 8c602e51
use crate::connections::Connections;
=======
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
use crate::endpoint::Peer;
use crate::error::SessionError;
use crate::handshake::{Candidate, Hello};
use crate::listener::IncomingAttempt;
use crate::session::{Inbox, Session, SessionHandle};
use crate::tunnel::TunnelReceiver;
use crate::{EventHandler, LinkStatistics, PriorityClass, Standing, WanEvent};
use attempts::Attempts;
use detour::{Detour, DetourChange};

/// Without a session, the last known leader is dialled this often. Attempts overlap, because the
/// retransmission timer of a single attempt backs off to seconds.
const DIAL_INTERVAL: Duration = Duration::from_millis(100);
/// All other replicas are dialled at every fourth interval.
const INTERVALS_PER_SWEEP: u64 = 4;
<<<<<<< HEAD
/// Every replica gets an [`AttemptKind::Long`] attempt in each such period without a session. They
/// take turns, because the queue of a narrow link would drop all but the first of a burst.
const LONG_DIAL_INTERVAL: Duration = Duration::from_secs(10);
/// At the end of an outage, every pending attempt arrives at once. Each costs three TLS handshakes.
const MAX_ACCEPTED_ATTEMPTS: usize = 8;
/// On a slow link, short attempts that their dialler has given up would displace every long one.
const RESERVED_LONG_ATTEMPTS: usize = 4;
||||||| 8c602e51
/// Leaves time for the 2.5 round trips of an attempt on the slowest usable link.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
/// At the end of an outage, every pending attempt arrives at once. Each costs three TLS handshakes.
const MAX_ACCEPTED_ATTEMPTS: usize = 8;
=======
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
/// A timer that is later than this shows that the runtime is short of CPU.
const MAX_TIMER_LATENESS: Duration = Duration::from_millis(20);
/// Dialling then pauses for this multiple of the lateness, and at most for [`MAX_DIAL_PAUSE`].
const DIAL_PAUSE_FACTOR: u32 = 20;
const MAX_DIAL_PAUSE: Duration = Duration::from_secs(2);
/// A remote leader without a session dials each replica five times within this period.
const DIALLED_WINDOW: Duration = Duration::from_secs(2);
/// Dialling backs off once the peer's attempts have arrived in this many seconds without a session.
const BACKOFF_THRESHOLD_SECONDS: u32 = 5;
/// Short attempts then go only to the last known leader, at every such number of intervals.
const INTERVALS_PER_BACKOFF_DIAL: u64 = 16;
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

<<<<<<< HEAD
    /// Records one connection of an attempt. On a saturated link, all three seldom arrive.
    pub fn record_arrival(&self) {
        self.0.lock().arrivals.record_arrival(Instant::now());
    }

    pub fn get_statistics(&self, region: u8) -> LinkStatistics {
||||||| 8c602e51
    pub fn get_statistics(&self, region: u8) -> LinkStatistics {
=======
    pub fn get_statistics(&self, region: u8, relayed_bytes: u64) -> LinkStatistics {
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
        let state = self.0.lock();
        let session = state.session.as_ref().filter(|_| !state.is_peer_retired);
        let session = session.map(SessionHandle::get_statistics);
<<<<<<< HEAD
        let is_dialled = state.arrivals.is_dialled(Instant::now());
        LinkStatistics { region, session_count: state.session_count, is_dialled, session }
||||||| 8c602e51
        let is_dialled =
            state.last_incoming_attempt.is_some_and(|it| it.elapsed() < DIALLED_WINDOW);
        LinkStatistics { region, session_count: state.session_count, is_dialled, session }
=======
        let is_dialled =
            state.last_incoming_attempt.is_some_and(|instant| instant.elapsed() < DIALLED_WINDOW);
        LinkStatistics {
            region,
            session_count: state.session_count,
            is_dialled,
            session,
            relayed_bytes,
        }
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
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
    elapsed_dial_intervals: u64,
    next_long_dial: Instant,
    long_dial_count: usize,
    last_leader: Option<u8>,
    detour: Detour,
}

impl Link {
    /// `incoming` arrives directly, and `tunnelled` through a relay.
    pub fn new(
<<<<<<< HEAD
        peer: Arc<Peer>,
        incoming: mpsc::Receiver<IncomingAttempt>,
||||||| 8c602e51
        peer: Peer,
        incoming: mpsc::Receiver<IncomingAttempt>,
=======
        peer: Peer,
        [incoming, tunnelled]: [mpsc::Receiver<IncomingAttempt>; 2],
        receiver: TunnelReceiver,
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
        on_event: EventHandler,
    ) -> (Self, LinkHandle) {
        let (peer, handle) = (Arc::new(peer), LinkHandle::default());
        let link = Self {
<<<<<<< HEAD
            peer,
||||||| 8c602e51
            peer: Arc::new(peer),
=======
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
            handle: handle.clone(),
            on_event,
            incoming,
            session: None,
            inbox: Inbox::Deliver,
            is_peer_retired: false,
            attempts: Attempts::new(peer.clone()),
            elapsed_dial_intervals: 0,
            next_long_dial: Instant::now(),
            long_dial_count: 0,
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
                _ = directory.changed() => self.recheck_standing(),
                due = dial_timer.tick(), if !has_session => {
                    // The first tick after a session is late because it was not polled.
                    if self.elapsed_dial_intervals > 0 {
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
        if self.elapsed_dial_intervals == 0 {
            self.next_long_dial = now + LONG_DIAL_INTERVAL / 2;
        }
        let is_due = |period| self.elapsed_dial_intervals.is_multiple_of(period);
        let (is_sweep, is_leader_due) = match self.handle.0.lock().arrivals.requires_backoff(now) {
            true => (false, is_due(INTERVALS_PER_BACKOFF_DIAL)),
            false => (is_due(INTERVALS_PER_SWEEP), true),
        };
        self.elapsed_dial_intervals += 1;
        let replicas = self.peer.directory.borrow().replicas.clone();
<<<<<<< HEAD
        let mut long_index = None;
        if now >= self.next_long_dial && !replicas.is_empty() {
            self.next_long_dial = now + LONG_DIAL_INTERVAL / replicas.len() as u32;
            long_index = Some(self.long_dial_count % replicas.len());
            self.long_dial_count += 1;
        }
        for (index, (replica, target)) in replicas.into_iter().enumerate() {
            let is_long = long_index == Some(index);
            if is_long || is_sweep || is_leader_due && self.last_leader == Some(replica) {
                let kind = if is_long { AttemptKind::Long } else { AttemptKind::Short };
                let peer = self.peer.clone();
                let connect =
                    async move { Connections::dial_region(&peer, replica, &target, kind).await };
                self.dialled_attempts.spawn(self.create_attempt(term, kind, connect));
||||||| 8c602e51
        for (replica, target) in replicas {
            if is_sweep || self.last_leader == Some(replica) {
                let peer = self.peer.clone();
                let connect =
                    async move { Connections::dial_region(&peer, replica, &target).await };
                self.dialled_attempts.spawn(self.create_attempt(term, connect));
=======
        for (replica, target) in replicas {
            if is_sweep || self.last_leader == Some(replica) {
                self.attempts.dial_replica(self.create_hello(term), None, replica, target);
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
            }
        }
    }

<<<<<<< HEAD
    fn accept_attempt(&mut self, term: u64, (kind, incoming): IncomingAttempt) {
        let reserved_count = if kind == AttemptKind::Long { RESERVED_LONG_ATTEMPTS } else { 0 };
        if self.accepted_attempts.len() < MAX_ACCEPTED_ATTEMPTS + reserved_count {
            let peer = self.peer.clone();
            let connect = async move { Connections::accept(&peer, incoming, kind).await };
            self.accepted_attempts.spawn(self.create_attempt(term, kind, connect));
        }
    }

    fn create_attempt<F: Future<Output = Result<Connections, SessionError>>>(
        &self,
        term: u64,
        kind: AttemptKind,
        connect: F,
    ) -> impl Future<Output = Result<Candidate, SessionError>> + use<F> {
        let (peer, hello) = (self.peer.clone(), self.create_hello(term));
        let attempt = async move { Candidate::exchange_hellos(&peer, connect.await?, hello).await };
        async move { timeout(kind.get_timeout(), attempt).await.unwrap_or(Err(SessionError::Timeout)) }
||||||| 8c602e51
    fn accept_attempt(&mut self, term: u64, incoming: IncomingAttempt) {
        self.handle.0.lock().last_incoming_attempt = Some(Instant::now());
        if self.accepted_attempts.len() < MAX_ACCEPTED_ATTEMPTS {
            let peer = self.peer.clone();
            let connect = async move { Connections::accept(&peer, incoming).await };
            self.accepted_attempts.spawn(self.create_attempt(term, connect));
        }
    }

    fn create_attempt<F: Future<Output = Result<Connections, SessionError>>>(
        &self,
        term: u64,
        connect: F,
    ) -> impl Future<Output = Result<Candidate, SessionError>> + use<F> {
        let (peer, hello) = (self.peer.clone(), self.create_hello(term));
        let attempt = async move { Candidate::exchange_hellos(&peer, connect.await?, hello).await };
        async { timeout(ATTEMPT_TIMEOUT, attempt).await.unwrap_or(Err(SessionError::Timeout)) }
=======
    fn accept_attempt(&mut self, term: u64, incoming: IncomingAttempt) {
        self.handle.0.lock().last_incoming_attempt = Some(Instant::now());
        self.attempts.accept_attempt(self.create_hello(term), None, incoming);
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
    }

    /// Returns the hello of the session's peer, unless that replica is retired.
    fn get_current_peer(&self) -> Option<Hello> {
        self.session.as_ref().filter(|_| !self.is_peer_retired).map(|session| session.remote)
    }

    /// Ends a session whose peer no longer has the standing with which it began.
    fn recheck_standing(&mut self) {
        let expected = if self.is_peer_retired { Standing::Retired } else { Standing::Current };
        if self
            .session
            .as_ref()
            .is_some_and(|session| self.peer.find_standing(&session.identity) != expected)
        {
            self.reset_link(&SessionError::Replaced);
        }
        if self.detour.has_lost_standing() {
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
        self.elapsed_dial_intervals = 0;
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

/// Returns the time until the next dial, given the `lateness` of the timer for this one.
///
/// Without a pause, attempts pile up on an overloaded runtime until each takes longer than its
/// timeout, and the overload sustains itself. See `journal/narrow-links.md`.
fn compute_dial_delay(lateness: Duration) -> Duration {
    if lateness <= MAX_TIMER_LATENESS {
        return DIAL_INTERVAL - lateness;
    }
    (lateness * DIAL_PAUSE_FACTOR).min(MAX_DIAL_PAUSE)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_late_timer_delays_the_next_dial() {
        for (lateness_ms, expected_ms) in [(0, 100), (20, 80), (50, 1000), (60_000, 2000)] {
            let delay = compute_dial_delay(Duration::from_millis(lateness_ms));
            assert_eq!(delay, Duration::from_millis(expected_ms));
        }
    }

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
