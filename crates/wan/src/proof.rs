//! The owner's check that a certificate's holder is a listed replica.

use std::sync::Arc;
use std::time::Duration;

use rustls::pki_types::CertificateDer;

/// Makes and checks the proofs that hellos carry.
pub trait Authenticate: Send + Sync {
    /// Returns the proof for this replica's certificate.
    fn create_proof(&self) -> Vec<u8>;

    /// Checks the `proof` of the (region, replica) in `certificate`.
    /// [`Wan::set_directory`](crate::Wan::set_directory) repeats the check for a session's peer.
    fn check_proof(&self, replica: (u8, u8), certificate: &[u8], proof: &[u8]) -> MemberStatus;

    /// Returns the proof for a handshake of [`Wan::probe_region`](crate::Wan::probe_region). It may
    /// add what this replica knows about the replicas of that region.
    fn create_announcement(&self, _region: u8) -> Vec<u8> {
        self.create_proof()
    }

    /// Takes the other end's result of [`Self::create_announcement`].
    fn handle_announcement(&self, _proof: &[u8]) {}

    /// Returns the time until the certificate expires, at which its session ends.
    fn get_remaining_validity(&self, _certificate: &[u8]) -> Duration {
        Duration::MAX
    }
}

/// Which session a remote replica gets.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum MemberStatus {
    /// A full one.
    Current,
    /// A [restricted one](crate::WanEvent::RetiredConnected).
    Retired,
    /// None.
    Unlisted,
}

/// What a remote replica has presented.
#[derive(Clone, Debug)]
pub(crate) struct PeerIdentity {
    pub replica: u8,
    pub certificate: CertificateDer<'static>,
    pub proof: Arc<[u8]>,
}
