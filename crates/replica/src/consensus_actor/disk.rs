//! The consensus actor's reactions to the condition of its disk.

use std::io;

use zledger_consensus::RecoveryState;
use zledger_types::QuarantineKind;

use super::ConsensusActor;
use crate::health::create_quarantine_error;
use crate::rejoin_record::{record_creation, record_rejoin};

#[derive(Default)]
pub(super) struct DiskState {
    has_stored_creation: bool,
    pub has_stored_proof: bool,
}

impl ConsensusActor {
    /// Runs before consensus emits messages, so that none claims a trust that a restart would lose.
    pub(super) fn poll_disk(&mut self) -> io::Result<()> {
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
        if status.is_recovered && !std::mem::replace(&mut self.disk.has_stored_proof, true) {
            record_rejoin(&self.context, status.durable_index)?;
        }
        Ok(())
    }
}
