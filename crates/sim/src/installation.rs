//! Faults of a snapshot's installation, and the counters of its paths.

use std::io;

use bytes::Bytes;
use zledger_replica::{PeerMessage, Recovery, SnapshotMessage};
use zledger_storage::Disk;

use crate::coverage::Counter;
use crate::faults::FaultStep;
use crate::machine::Address;
use crate::scenario::MILLISECOND_US;
use crate::world::{Event, World};

const PROGRESS_NAME: &str = "installation";
const WRONG_PART_PROBABILITY: f64 = 0.05;
/// For each part, at the replica that receives it.
const FAULT_PROBABILITY: f64 = 0.04;

impl World {
    /// May alter a part on its way to the replica `to`, and inject a fault there.
    pub fn inject_installation_fault(&mut self, to: Address, message: &mut PeerMessage) {
        let PeerMessage::Snapshot(message) = message else { return };
        let SnapshotMessage::PartReply { part: Some(part), .. } = &mut **message else { return };
        if !self.is_safety_phase() {
            return;
        }
        if self.random.draw_bool(WRONG_PART_PROBABILITY) {
            let fields = part.items.iter_mut().chain([&mut part.records, &mut part.entries]);
            let mut fields = Vec::from_iter(fields.filter(|bytes| !bytes.is_empty()));
            let field = fields.swap_remove(self.random.draw_index(fields.len()));
            let mut bytes = field.to_vec();
            bytes[self.random.draw_index(field.len())] ^= 1 << self.random.draw_index(8);
            *field = Bytes::from(bytes);
            self.coverage.count(Counter::WrongPart);
        }
        if self.random.draw_bool(FAULT_PROBABILITY) {
            let time_us = self.now_us + self.random.draw_logarithmic(16..=8 * MILLISECOND_US);
            self.schedule_event(time_us, Event::Fault(FaultStep::Inject(to)));
            self.coverage.count(Counter::FaultDuringInstallation);
        }
    }

    /// Counts the start of a replica, before it opens its disk.
    pub fn count_installation_start(&self, address: Address) {
        let names = self.machines[address].disk.list().unwrap_or_default();
        let is_resumed = names.iter().any(|name| name == PROGRESS_NAME)
            && names.iter().any(|name| name.starts_with("snapshot-"));
        self.coverage.count_if(is_resumed, Counter::InstallationResumed);
    }
}

/// Returns the counter of a restart that begins or ends a copy from other replicas.
pub(crate) fn classify_restart(error: &io::Error, recovery: Option<Recovery>) -> Option<Counter> {
    let message = error.to_string();
    let counters = [
        ("the replica installs a snapshot", Counter::InstallationStarted),
        ("the replica joins epoch", Counter::EpochJoined),
        ("the snapshot is installed", Counter::SnapshotInstalled),
        ("because its peers cannot supply", Counter::InstallationAbandoned),
    ];
    let counter = counters.into_iter().find(|(text, _)| message.contains(text))?.1;
    (recovery == Some(Recovery::Reopen)).then_some(counter)
}
