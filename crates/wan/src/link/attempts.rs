//! The concurrent attempts to establish one kind of session.

use std::sync::Arc;

use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::MemberStatus;
use crate::PeerReplica;
use crate::connections::{AttemptKind, Connections};
use crate::endpoint::Peer;
use crate::error::SessionError;
use crate::handshake::{Candidate, Hello};
use crate::listener::IncomingAttempt;

/// At the end of an outage, every pending attempt arrives at once. Each costs three TLS handshakes.
const MAX_ACCEPTED_ATTEMPTS: usize = 8;
/// On a slow link, short attempts that their dialler has given up would displace every long one.
const RESERVED_LONG_ATTEMPTS: usize = 4;

pub(super) struct Attempts {
    peer: Arc<Peer>,
    dialled: JoinSet<Result<Candidate, SessionError>>,
    accepted: JoinSet<Result<Candidate, SessionError>>,
    /// See [`Hello::epoch`].
    epoch: u64,
    /// Keeps a persistent misconfiguration from being logged at every attempt.
    pub has_logged_failure: bool,
}

impl Attempts {
    pub fn new(peer: Arc<Peer>) -> Self {
        let (dialled, accepted) = Default::default();
        Self { peer, dialled, accepted, epoch: rand::random(), has_logged_failure: false }
    }

    /// `current` is the hello of the session's peer.
    pub fn create_hello(&self, term: u64, current: Option<Hello>) -> Hello {
        Hello { term, epoch: self.epoch, minimum_term: current.map_or(0, |remote| remote.term) }
    }

    /// Dials `replica` directly, or through the region `via`.
    pub fn dial_replica(
        &mut self,
        hello: Hello,
        via: Option<u8>,
        replica: u8,
        target: PeerReplica,
        kind: AttemptKind,
    ) {
        let peer = self.peer.clone();
        let connect =
            async move { Connections::dial_region(&peer, via, replica, &target, kind).await };
        self.dialled.spawn(self.create_attempt(hello, kind, connect));
    }

    pub fn accept_attempt(
        &mut self,
        hello: Hello,
        via: Option<u8>,
        (kind, incoming): IncomingAttempt,
    ) {
        let reserved_count = if kind == AttemptKind::Long { RESERVED_LONG_ATTEMPTS } else { 0 };
        if self.accepted.len() < MAX_ACCEPTED_ATTEMPTS + reserved_count {
            let peer = self.peer.clone();
            let connect = async move { Connections::accept(&peer, via, incoming, kind).await };
            self.accepted.spawn(self.create_attempt(hello, kind, connect));
        }
    }

    /// Returns the next attempt that succeeds with a listed replica, and whether that is retired.
    /// The future is cancellation safe.
    pub async fn wait_for_candidate(&mut self) -> (Candidate, bool) {
        loop {
            let result = tokio::select! {
                Some(result) = self.dialled.join_next() => result,
                Some(result) = self.accepted.join_next() => result,
                else => std::future::pending().await,
            };
            let error = match result {
                Ok(Ok(candidate)) => match self.peer.find_member_status(&candidate.identity) {
                    MemberStatus::Unlisted => SessionError::Unlisted(candidate.identity.replica),
                    member_status => return (candidate, member_status == MemberStatus::Retired),
                },
                Ok(Err(error)) => error,
                Err(error) => error.into(),
            };
            if error.needs_attention() && !self.has_logged_failure {
                tracing::warn!(region = self.peer.region, %error, "cannot establish a WAN session");
                self.has_logged_failure = true;
            }
        }
    }

    pub fn abort_dialled(&mut self) {
        self.dialled = JoinSet::new();
    }

    /// Starts a new epoch, without the attempts of the previous one.
    pub fn start_epoch(&mut self) {
        (self.dialled, self.accepted) = Default::default();
        self.epoch = rand::random();
    }

    fn create_attempt<F: Future<Output = Result<Connections, SessionError>>>(
        &self,
        hello: Hello,
        kind: AttemptKind,
        connect: F,
    ) -> impl Future<Output = Result<Candidate, SessionError>> + use<F> {
        let peer = self.peer.clone();
        let attempt = async move { Candidate::exchange_hellos(&peer, connect.await?, hello).await };
        async move { timeout(kind.get_timeout(), attempt).await.unwrap_or(Err(SessionError::Timeout)) }
    }
}
