//! Handshakes without a session, which inactive endpoints make and answer too.
//!
//! They show a follower whether it would reach a region that its leader does not. And they carry
//! the proofs, from which the owner learns of replicas that were added or removed during an outage.
//! The dialler sends its proof. The acceptor answers with a [`Reachability`] byte and its own.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quinn::{Connection, Incoming};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::connections::{AttemptId, AttemptKind, REACHABILITY_INDEX, verify_identity};
use crate::endpoint::Peer;
use crate::error::SessionError;
use crate::handshake::MAX_PROOF_BYTES;
use crate::proof::PeerIdentity;
use crate::{MemberStatus, PeerReplica};

/// The shortest time between two dials of the region.
const MIN_INTERVAL: Duration = Duration::from_millis(900);
/// Covers the rotation through a minority of replicas that do not answer.
const RESULT_LIFETIME: Duration = Duration::from_secs(6);
const MAX_ACCEPTED_COUNT: usize = 32;
const KIND: AttemptKind = AttemptKind::Short;

/// With which replicas of a region this one has recently completed a handshake.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum Reachability {
    /// With none that would give it a full session.
    None,
    /// Only with inactive endpoints.
    Inactive,
    /// With the active endpoint.
    Active,
}

#[derive(Debug, Default)]
struct State {
    /// The last dialled replica, and the time.
    last_dial: Option<(u8, Instant)>,
    /// The best recent answer, its replica, and its time.
    result: Option<(Reachability, u8, Instant)>,
}

impl State {
    fn get_result(&self) -> Option<(Reachability, u8)> {
        let (reachability, replica, time) = self.result?;
        (time.elapsed() < RESULT_LIFETIME).then_some((reachability, replica))
    }
}

/// Makes and answers the handshakes with one region.
pub(crate) struct Prober {
    peer: Arc<Peer>,
    runtime: Handle,
    state: Mutex<State>,
    permits: Arc<Semaphore>,
}

impl std::fmt::Debug for Prober {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.state.fmt(formatter)
    }
}

impl Prober {
    pub fn new(peer: Arc<Peer>, runtime: Handle) -> Self {
        let permits = Arc::new(Semaphore::new(MAX_ACCEPTED_COUNT));
        Self { peer, runtime, state: Mutex::default(), permits }
    }

    pub fn get_reachability(&self) -> Reachability {
        self.state.lock().get_result().map_or(Reachability::None, |(reachability, _)| reachability)
    }

    /// Dials the active replica if it is known, or else the next one in cyclic order.
    pub fn dial_next(self: Arc<Self>) {
        let mut state = self.state.lock();
        let first = match (state.last_dial, state.get_result()) {
            (Some((_, time)), _) if time.elapsed() < MIN_INTERVAL => return,
            (_, Some((Reachability::Active, replica))) => replica,
            (Some((replica, _)), _) => replica.wrapping_add(1),
            (None, _) => self.peer.local_replica,
        };
        let replicas = self.peer.directory.borrow().replicas.clone();
        let next = replicas.into_iter().min_by_key(|(replica, _)| replica.wrapping_sub(first));
        let Some((replica, target)) = next else { return };
        state.last_dial = Some((replica, Instant::now()));
        let prober = self.clone();
        self.runtime.spawn(async move {
            let result = timeout(KIND.get_timeout(), prober.dial_replica(replica, &target)).await;
            let mut state = prober.state.lock();
            if let Ok(Ok(reachability)) = result
                && state.get_result().is_none_or(|best| reachability >= best.0 || replica == best.1)
            {
                state.result = Some((reachability, replica, Instant::now()));
            }
        });
    }

    pub fn accept_connection(self: Arc<Self>, incoming: Incoming, is_active: bool) {
        if let Ok(permit) = self.permits.clone().try_acquire_owned() {
            tokio::spawn(async move {
                _ = timeout(KIND.get_timeout(), self.answer_dialler(incoming, is_active)).await;
                drop(permit);
            });
        }
    }

    async fn dial_replica(
        &self,
        replica: u8,
        target: &PeerReplica,
    ) -> Result<Reachability, SessionError> {
        let id = AttemptId::generate(&self.peer, KIND);
        let connection = id.start_connection(&self.peer, None, REACHABILITY_INDEX, target)?.await?;
        let (mut send_stream, mut receive_stream) = connection.open_bi().await?;
        send_stream.write_all(&self.create_proof()).await?;
        send_stream.finish()?;
        let reply = receive_stream.read_to_end(1 + MAX_PROOF_BYTES).await?;
        let Some((&response, proof)) = reply.split_first() else { return Ok(Reachability::None) };
        Ok(match self.check_proof(&connection, Some(replica), proof)? {
            MemberStatus::Current if response == Reachability::Active as u8 => Reachability::Active,
            MemberStatus::Current if response == Reachability::Inactive as u8 => {
                Reachability::Inactive
            }
            _ => Reachability::None,
        })
    }

    async fn answer_dialler(
        &self,
        incoming: Incoming,
        is_active: bool,
    ) -> Result<(), SessionError> {
        let config = self.peer.get_transport(None).server_configs[KIND as usize].clone();
        let connection = incoming.accept_with(config)?.await?;
        verify_identity(&self.peer, std::slice::from_ref(&connection), None)?;
        let (mut send_stream, mut receive_stream) = connection.accept_bi().await?;
        let proof = receive_stream.read_to_end(MAX_PROOF_BYTES).await?;
        let response = match self.check_proof(&connection, None, &proof)? {
            MemberStatus::Unlisted => return Ok(()),
            MemberStatus::Retired => Reachability::None,
            MemberStatus::Current if is_active => Reachability::Active,
            MemberStatus::Current => Reachability::Inactive,
        };
        send_stream.write_all(&[vec![response as u8], self.create_proof()].concat()).await?;
        send_stream.finish()?;
        // Closing first could discard the answer.
        connection.closed().await;
        Ok(())
    }

    fn create_proof(&self) -> Vec<u8> {
        let authenticator = self.peer.authenticator.as_ref();
        authenticator.map_or_else(Vec::new, |it| it.create_announcement(self.peer.region))
    }

    fn check_proof(
        &self,
        connection: &Connection,
        expected_replica: Option<u8>,
        proof: &[u8],
    ) -> Result<MemberStatus, SessionError> {
        let (replica, certificate) =
            verify_identity(&self.peer, std::slice::from_ref(connection), expected_replica)?;
        if let Some(authenticator) = &self.peer.authenticator {
            authenticator.handle_announcement(proof);
        }
        Ok(self.peer.find_member_status(&PeerIdentity {
            replica,
            certificate,
            proof: proof.into(),
        }))
    }
}
