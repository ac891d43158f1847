//! The operator's attestation of this replica's disk.

use std::io;
use std::sync::atomic::Ordering;

use zledger_types::DiskAttestation;
use zledger_types::encoding::Format;

use super::Service;
use crate::{ConsensusInput, Ports};

impl<P: Ports> Service<P> {
    /// Returns the value that an attestation must name, which differs for each start.
    pub fn get_incarnation(&self) -> u64 {
        self.context.incarnation
    }

    /// Makes the replica count toward quorums at once, and records `attestation` in the chain as
    /// soon as there is a leader. It blocks on the disk.
    pub fn attest_disk(&self, attestation: DiskAttestation) -> io::Result<()> {
        let (context, statement) = (&self.context, &attestation.statement);
        let actual = (statement.region, attestation.signature.replica, statement.incarnation);
        let expected = (context.region(), context.replica(), context.incarnation);
        let refusal = if let Err(error) = statement.validate() {
            error
        } else if actual != expected {
            format!("(region, replica, incarnation) is {actual:?}; expected {expected:?}")
        } else if !context.keys.has_signed(statement.compute_hash(), &attestation.signature) {
            "the signature is invalid for each of the replica's keys".to_owned()
        } else if context.health.is_waiting_for_read.load(Ordering::Relaxed) {
            tracing::warn!(statement.reason, "an operator ended the wait for unreadable data");
            context.health.must_give_up_read.store(true, Ordering::Relaxed);
            "the disk is not attested yet: the replica now gives up the data that it cannot read, \
             and restarts as behind. Repeat the command then"
                .to_owned()
        } else if let Some(reason) = &*context.suspension_reason.lock() {
            format!("the replica is waiting for {reason}")
        } else if context.consensus_actor.get().consensus.is_recovered {
            "the replica's disk is already proven".to_owned()
        } else {
            tracing::warn!(statement.reason, "an operator attested the disk");
            context
                .health
                .update_identity(|identity| identity.unrecorded_attestation = Some(attestation))?;
            self.ports.send(ConsensusInput::AttestDisk);
            return Ok(());
        };
        Err(io::Error::new(io::ErrorKind::InvalidInput, refusal))
    }
}
