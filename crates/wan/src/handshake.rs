//! Decides which of many concurrent attempts becomes the session.
//!
//! Both ends dial, repeatedly, so several attempts usually succeed at once. The end with the lower
//! region index is the *selector*. On every attempt, the other end sends a [`Hello`]. The selector
//! answers with its own on the attempt that it adopts, and closes the rest. The
//! sender's [proof](crate::Authenticate) follows each hello on its stream.

use bytes::Buf;
use quinn::{RecvStream, SendStream};

use crate::connections::Connections;
use crate::endpoint::Peer;
use crate::error::SessionError;
use crate::proof::PeerIdentity;

/// Room for a few thousand member sets.
pub(crate) const MAX_PROOF_BYTES: usize = 4 << 20;

/// One end's description of itself.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) struct Hello {
    /// The term in which the sender leads its region.
    pub term: u64,
    /// A random value that changes whenever the sender is left without a session. It distinguishes
    /// a peer that restarted or timed out from a late attempt of the current session's peer.
    pub epoch: u64,
    /// The term of the sender's current peer, or 0. It will refuse a lower one.
    pub minimum_term: u64,
}

impl Hello {
    const ENCODED_BYTES: usize = 24;

    pub async fn write(self, proof: Vec<u8>, mut stream: SendStream) -> Result<(), SessionError> {
        stream.write_all(&[self.encode(), proof].concat()).await?;
        Ok(stream.finish()?)
    }

    /// Also returns the proof.
    async fn read(mut stream: RecvStream) -> Result<(Self, Vec<u8>), SessionError> {
        let mut bytes = stream.read_to_end(Self::ENCODED_BYTES + MAX_PROOF_BYTES).await?;
        let proof = bytes.split_off(Self::ENCODED_BYTES.min(bytes.len()));
        Ok((Self::decode(&bytes)?, proof))
    }

    fn encode(self) -> Vec<u8> {
        [self.term, self.epoch, self.minimum_term].map(u64::to_be_bytes).concat()
    }

    fn decode(mut bytes: &[u8]) -> Result<Self, SessionError> {
        if bytes.len() != Self::ENCODED_BYTES {
            return Err(SessionError::Protocol(format!("a hello has {} bytes", bytes.len())));
        }
        Ok(Self { term: bytes.get_u64(), epoch: bytes.get_u64(), minimum_term: bytes.get_u64() })
    }
}

/// Decodes a hello and encodes it again, or returns `None` if a session would refuse it. Fuzzers
/// use it to reach the parser without QUIC.
#[doc(hidden)]
pub fn reencode_hello(bytes: &[u8]) -> Option<Vec<u8>> {
    Hello::decode(bytes).ok().map(Hello::encode)
}

/// An attempt whose remote end has sent its [`Hello`].
pub(crate) struct Candidate {
    pub connections: Connections,
    pub remote: Hello,
    pub identity: PeerIdentity,
    /// At the selector, the stream on which to confirm the adoption.
    pub confirmation: Option<SendStream>,
}

impl Candidate {
    pub async fn exchange_hellos(
        peer: &Peer,
        connections: Connections,
        local: Hello,
    ) -> Result<Self, SessionError> {
        let is_selector = peer.local_region < peer.region;
        let (confirmation, receive_stream) = if is_selector {
            let (send_stream, receive_stream) = connections.control.accept_bi().await?;
            (Some(send_stream), receive_stream)
        } else {
            let (send_stream, receive_stream) = connections.control.open_bi().await?;
            local.write(peer.create_proof(), send_stream).await?;
            (None, receive_stream)
        };
        let (remote, proof) = Hello::read(receive_stream).await?;
        let (replica, certificate) = (connections.remote_replica, connections.certificate.clone());
        let identity = PeerIdentity { replica, certificate, proof: proof.into() };
        Ok(Self { connections, remote, identity, confirmation })
    }

    /// Returns whether this candidate should become the session, given the current one's peer.
    ///
    /// Terms are compared only with a live session, so a region that restarts from a lower term
    /// connects as soon as its previous session has timed out.
    pub fn is_preferred(&self, local_term: u64, current: Option<Hello>) -> bool {
        let is_selector = self.confirmation.is_some();
        if is_selector && local_term < self.remote.minimum_term {
            return false;
        }
        current.is_none_or(|current| {
            let is_duplicate = is_selector && self.remote.epoch == current.epoch;
            self.remote.term >= current.term && !is_duplicate
        })
    }
}
