//! The consensus actor's reactions to the condition of its disk.

use std::io;

<<<<<<< HEAD
use zledger_consensus::RecoveryState;
use zledger_types::{Command, Control, DiskAttestation, QuarantineKind};
||||||| 8c602e51
use zledger_consensus::{DiskOrigin, Status};
use zledger_types::{Command, Control, DiskAttestation, QuarantineKind};
=======
use zledger_consensus::{DiskOrigin, Status};
use zledger_types::{DiskAttestation, QuarantineKind};
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947

use super::{ConsensusActor, ConsensusActorMessage};
use crate::Ports;
use crate::context::Context;
use crate::health::create_quarantine_error;
use crate::rejoin_record::{record_creation, record_rejoin};

/// An attestation is sent to the leader again if it is not executed within this time.
const ATTESTATION_RETRY_US: u64 = 3_000_000;
<<<<<<< HEAD
||||||| 8c602e51
/// A new leader hands over if it needs longer than this to execute the blocks that it inherited.
const MAX_LEADER_LOG_REPLAY_US: u64 = 2_000_000;
=======
/// A new leader transfers the leadership if it needs longer than this to execute the blocks that it
/// inherited.
const MAX_LEADER_LOG_REPLAY_US: u64 = 2_000_000;
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947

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
<<<<<<< HEAD
||||||| 8c602e51
        if self.disk.detector.observe(&status, now_us) {
            self.consensus.transfer_leadership();
            if !self.consensus.get_status().is_leader {
                tracing::warn!(status.term, "handed over the leadership because the disk is slow");
            }
        }
        self.transfer_leadership_during_log_replay(&status, now_us);
=======
        if self.disk.detector.is_transfer_due(&status, now_us) {
            self.consensus.transfer_leadership();
            if !self.consensus.get_status().is_leader {
                tracing::warn!(status.term, "handed over the leadership because the disk is slow");
            }
        }
        self.transfer_leadership_during_log_replay(&status, now_us);
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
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

<<<<<<< HEAD
||||||| 8c602e51
    /// A leader proposes nothing until it has executed its log, which takes long while it rebuilds
    /// derived data. It hands over only once, because every replica may be in that position.
    fn transfer_leadership_during_log_replay(&mut self, status: &Status, now_us: u64) {
        let disk = &mut self.disk;
        if self.context.history.get_height() + 1 >= status.term_start_index {
            disk.replaying_since_us = None;
        } else if now_us - *disk.replaying_since_us.get_or_insert(now_us)
            >= MAX_LEADER_LOG_REPLAY_US
            && !disk.has_transferred_for_log_replay
        {
            self.consensus.transfer_leadership();
            disk.has_transferred_for_log_replay = !self.consensus.get_status().is_leader;
        }
    }

=======
    /// A leader proposes nothing until it has executed its log, which takes long while it rebuilds
    /// derived data. It transfers the leadership only once, because every replica may be in that
    /// position.
    fn transfer_leadership_during_log_replay(&mut self, status: &Status, now_us: u64) {
        let disk = &mut self.disk;
        if self.context.history.get_height() + 1 >= status.term_start_index {
            disk.replaying_since_us = None;
        } else if now_us - *disk.replaying_since_us.get_or_insert(now_us)
            >= MAX_LEADER_LOG_REPLAY_US
            && !disk.has_transferred_for_log_replay
        {
            self.consensus.transfer_leadership();
            disk.has_transferred_for_log_replay = !self.consensus.get_status().is_leader;
        }
    }

>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
    pub(super) fn attest_disk(&mut self) {
        self.consensus.attest_disk();
        self.disk.next_attestation_us = 0;
    }
}
