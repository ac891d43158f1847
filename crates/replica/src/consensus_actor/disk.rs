//! The consensus actor's reactions to the condition of its disk.

use std::io;

use zledger_consensus::RecoveryState;
use zledger_types::{DiskAttestation, QuarantineKind};

use super::{ConsensusActor, ConsensusActorMessage};
use crate::Ports;
use crate::context::Context;
use crate::health::create_quarantine_error;
use crate::rejoin_record::{record_creation, record_rejoin};

/// An attestation is sent to the leader again if it is not executed within this time.
const ATTESTATION_RETRY_US: u64 = 3_000_000;

#[derive(Default)]
pub(super) struct DiskState {
    has_stored_creation: bool,
    has_stored_proof: bool,
    next_attestation_us: u64,
}

impl ConsensusActor {
    /// Runs before consensus emits messages, so that none claims a trust that a restart would lose,
    /// unless it is that of an attestation.
    pub(super) fn poll_disk(&mut self, ports: &impl Ports) -> io::Result<()> {
        let (health, status) = (&self.context.health, self.consensus.get_status());
        health.check_running()?;
        if let Some(height) = self.consensus.get_conflict_index() {
            let cause = format!(
                "the leader has committed another block at height {height} than this replica, so \
                 the region has lost acknowledged history, and this log may be its only copy"
            );
            return Err(create_quarantine_error(QuarantineKind::Divergence, cause));
        }
        if self.consensus.get_recovery_state() == RecoveryState::Unverified
            && !std::mem::replace(&mut self.disk.has_stored_creation, true)
        {
            record_creation(health)?;
        }
        if self.consensus.has_lasting_proof()
            && !std::mem::replace(&mut self.disk.has_stored_proof, true)
        {
            record_rejoin(&self.context, status.durable_index)?;
        }
        let now_us = ports.now().monotonic_us;
        if let Some(leader) = status.leader.filter(|_| now_us >= self.disk.next_attestation_us) {
            self.disk.next_attestation_us = now_us + ATTESTATION_RETRY_US;
            if let Some(attestation) = self.prepare_attestation()? {
                self.send_message(
                    leader,
                    ConsensusActorMessage::Attestation(Box::new(attestation)),
                    ports,
                );
            }
        }
        Ok(())
    }

    /// Returns the unrecorded attestation once the chain would accept it, which needs a voter's key.
    /// A learner's waits for its promotion, and is signed again if its key was never a voter's.
    fn prepare_attestation(&self) -> io::Result<Option<DiskAttestation>> {
        let Context { health, keys, .. } = &*self.context;
        let Some(attestation) = health.get_unrecorded_attestation() else { return Ok(None) };
        let membership = self.context.get_membership();
        let is_valid =
            |attestation: &DiskAttestation| attestation.verify(&membership.history).is_ok();
        if is_valid(&attestation) {
            return Ok(Some(attestation));
        }
        let signer = keys.find_in_set(membership.get_current());
        let signed = signer
            .map(|signer| DiskAttestation::new(attestation.statement, &signer))
            .filter(is_valid);
        if signed.is_some() {
            health
                .update_identity(|identity| identity.unrecorded_attestation.clone_from(&signed))?;
        }
        Ok(signed)
    }

    pub(super) fn attest_disk(&mut self) {
        self.consensus.attest_disk();
        self.disk.next_attestation_us = 0;
    }
}
