//! The owner's check that a certificate's holder is a listed replica.

use std::sync::Arc;

use rustls::pki_types::CertificateDer;

/// Makes and checks the proofs that hellos carry from version 2 on.
pub trait Authenticate: Send + Sync {
    /// Returns the proof for this replica's certificate.
    fn create_proof(&self) -> Vec<u8>;

    /// Checks the `proof`, which is empty in version 1, of the (region, replica) in `certificate`.
    /// [`Wan::set_directory`](crate::Wan::set_directory) repeats the check for a session's peer.
    fn check_proof(&self, replica: (u8, u8), certificate: &[u8], proof: &[u8]) -> Standing;
}

/// Which session a remote replica gets.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Standing {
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
