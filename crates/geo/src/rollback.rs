//! Detects that this region has lost a part of its own history, where no peer can prove that.
//!
//! A peer needs two heads that contradict each other. It has none if the replicas have erased the
//! keys that the old chain lists, or if their clocks went back together with their disks. So each
//! peer shows the region's highest head and member sets that it knows.
//!
//! A gateway whose view lacks one of those belongs to a rolled-back region or to a deposed leader,
//! and cannot tell which. It therefore only proposes the alarm, which a deposed leader never
//! commits. Once committed, the alarm stops the channels, and the region admits it to its peers.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_types::encoding::Format;
use zledger_types::view::RegionView;
use zledger_types::{
    Alarm, AlarmKind, Control, Genesis, Hash, LATEST_HEIGHT, Membership, Now, RegionId,
    ReplicaSignature, Signer,
};

use crate::output::Outputs;

/// An alarm ends the sessions, and only the first one is kept. This delay lets the region's heads
/// give the peers evidence that anyone can verify.
const ALARM_DELAY_MS: u64 = 2000;

#[derive(Default)]
pub(crate) struct RollbackDetector {
    has_lost_history: bool,
    alarm_due_ms: Option<u64>,
    is_alarm_proposed: bool,
}

impl RollbackDetector {
    pub fn has_lost_history(&self) -> bool {
        self.has_lost_history
    }

    /// Takes the height of a certified head of this region. The heads of this and of all earlier
    /// terms are at or below `view`.
    pub fn handle_own_height(&mut self, height: u64, view: &RegionView) {
        self.has_lost_history |= height > view.height;
    }

    /// Proposes the alarm when it is due. `genesis` has the member sets that peers have sent.
    pub fn poll_alarm(
        &mut self,
        now: Now,
        genesis: &Genesis,
        view: &RegionView,
        outputs: &mut Outputs,
    ) {
        let Membership { region, history, pending } = &*view.membership;
        let known = genesis.get_member_history();
        let unrecorded = known.get_chain(*region).get(history.get_chain(*region).len());
        self.has_lost_history |= unrecorded.is_some_and(|set| pending.as_ref() != Some(&set.set));
        if !self.has_lost_history || self.is_alarm_proposed {
            return;
        }
        let now_ms = now.monotonic_ms();
        if now_ms >= *self.alarm_due_ms.get_or_insert(now_ms + ALARM_DELAY_MS) {
            self.is_alarm_proposed = true;
            outputs.propose_control(Control::RaiseAlarm(Arc::new(create_alarm(*region))));
        }
    }
}

/// A region's statement that it has recorded its own rollback.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RollbackAdmission {
    pub region: RegionId,
    /// Of the hash of the region's alarm.
    signature: ReplicaSignature,
}

impl RollbackAdmission {
    /// Returns `None` unless `alarm` is the one that a [`RollbackDetector`] of the signer proposes.
    pub fn create(alarm: &Alarm, epoch: u32, signer: &Signer) -> Option<Self> {
        let region = signer.region;
        (*alarm == create_alarm(region))
            .then(|| Self { region, signature: signer.sign(compute_digest(alarm, epoch)) })
    }

    /// Returns the alarm if a voter of the region's latest set signed it. A retired key or a TLS
    /// certificate must not suffice to stop a region.
    pub fn verify(&self, genesis: &Genesis, epoch: u32) -> Option<Alarm> {
        let alarm = create_alarm(self.region);
        let digest = compute_digest(&alarm, epoch);
        genesis.verify_signature(self.region, LATEST_HEIGHT, digest, &self.signature).ok()?;
        Some(alarm)
    }
}

/// A region's statement that its operator has declared the recipient lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LossDeclaration {
    /// The recipient's last epoch that the sender has approved.
    epoch: u32,
    signature: ReplicaSignature,
}

impl LossDeclaration {
    pub fn create(recipient: RegionId, epoch: u32, signer: &Signer) -> Self {
        let digest = compute_digest(&Alarm::create_unproven(recipient, AlarmKind::Lost), epoch);
        Self { epoch, signature: signer.sign(digest) }
    }

    /// Returns whether a voter of `sender` has signed it, and it retires `epoch` of `recipient`.
    pub fn verify(
        &self,
        genesis: &Genesis,
        [sender, recipient]: [RegionId; 2],
        epoch: u32,
    ) -> bool {
        let digest =
            compute_digest(&Alarm::create_unproven(recipient, AlarmKind::Lost), self.epoch);
        self.epoch >= epoch
            && genesis.verify_signature(sender, LATEST_HEIGHT, digest, &self.signature).is_ok()
    }
}

/// A statement about an earlier epoch must not stop a readmitted region.
fn compute_digest(alarm: &Alarm, epoch: u32) -> Hash {
    match epoch {
        0 => alarm.compute_hash(),
        _ => zledger_merkle::hash_leaf(&[&alarm.encode()[..], &epoch.to_le_bytes()].concat()),
    }
}

fn create_alarm(region: RegionId) -> Alarm {
    Alarm::create_unproven(region, AlarmKind::Rollback)
}
