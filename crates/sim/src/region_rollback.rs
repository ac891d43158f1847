//! Every replica of a region reboots with an old copy of its data directory.
//!
//! Only the commit indexes beside the signing keys show that, so the region must not resume. The
//! operator then mounts the current directories again. The region has no other fault meanwhile.

use std::sync::Arc;

use zledger_consensus::RecoveryState;
use zledger_replica::{ActorKind, find_recorded_log_end, load_host_record};
use zledger_storage::{MemoryDisk, Salvage};
use zledger_types::RegionId;

use crate::coverage::Counter;
use crate::faults::FaultStep;
use crate::machine::Machine;
use crate::process::Thread;
use crate::scenario::SECOND_US;
use crate::upgrade::UpgradePlan;
use crate::world::{Event, World};

/// Long enough for an election, and for a commit in place of a lost one.
const ROLLBACK_DURATION_US: u64 = 2 * SECOND_US;

impl World {
    pub fn prepare_region_rollback(&mut self, region: RegionId, until_us: u64) {
        if self.scenario.changes_members || self.scenario.upgrade_plan != UpgradePlan::None {
            return;
        }
        for address in self.list_replicas(region) {
            let machine = &mut self.machines[address];
            machine.old_disk = Some(machine.disk.deep_copy());
            machine.commit_index_at_record_poll = 0;
        }
        self.schedule_event(until_us, Event::Fault(FaultStep::RollBackRegion(region)));
    }

    /// Does nothing unless every replica must detect that its copy is old.
    pub fn roll_back_region(&mut self, region: RegionId) {
        self.update_recovery_state(region);
        let end_us = self.now_us + ROLLBACK_DURATION_US;
        let is_detectable = self.are_disks_intact(region)
            && self.list_replicas(region).map(|address| &self.machines[address]).all(|machine| {
                let is_older = |disk| is_older_copy(disk, machine);
                !machine.has_key_disk_fault
                    && machine.recovery_state == RecoveryState::Recovered
                    && machine.old_disk.as_ref().is_some_and(is_older)
            });
        if !is_detectable || end_us + SECOND_US >= self.scenario.safety_end_us {
            return;
        }
        tracing::info!(%region, "rolled back every data directory");
        self.coverage.count(Counter::RegionRollback);
        // No connection outlives the reboot. A late append could otherwise complete an old copy.
        self.drop_lan_messages(region);
        for address in self.list_replicas(region) {
            // A shutdown writes the page cache back.
            let machine = &mut self.machines[address];
            let (old_disk, key_disk) = (machine.old_disk.take(), machine.key_disk.deep_copy());
            self.cut_power(address);
            let machine = &mut self.machines[address];
            let old_disk = old_disk.expect("every replica has a copy");
            machine.unmounted_disk = Some(std::mem::replace(&mut machine.disk, old_disk));
            (machine.key_disk, machine.recovery_state) = (key_disk, RecoveryState::DataLost);
            machine.has_reported_fault = true;
            self.schedule_event(self.now_us, Event::Start(address));
        }
        self.schedule_event(end_us, Event::Fault(FaultStep::RemountRegion(region)));
    }

    pub fn remount_region(&mut self, region: RegionId) {
        for address in self.list_replicas(region) {
            // A restore of the region has replaced both directories.
            let Some(disk) = self.machines[address].unmounted_disk.take() else { continue };
            self.cut_power(address);
            let machine = &mut self.machines[address];
            (machine.disk, machine.recovery_state, machine.backup) =
                (disk, RecoveryState::Unverified, None);
            self.schedule_restart(address);
        }
    }
}

impl Machine {
    /// Call it after each step that has polled the writer of the record beside the key.
    pub fn observe_record_poll(&mut self) {
        // The writer needs the creation time, which the consensus actor finds in its first step.
        let consensus_index = Thread::Actor(ActorKind::ConsensusActor).index();
        let can_write = self.process.as_ref().is_some_and(|it| it.threads[consensus_index].has_run);
        // A read of a faulty disk could consume the fault.
        if can_write && self.old_disk.is_some() && self.disk_fault.is_none() {
            self.commit_index_at_record_poll = find_recorded_log_end(&self.disk).unwrap_or(0);
        }
    }
}

/// Returns whether `copy` lacks an entry that the record beside the key has, or must have.
///
/// The record may lag only until its writer runs. A record that is missing or outdated after that
/// does not prevent the fault, so the seed fails.
fn is_older_copy(copy: &MemoryDisk, machine: &Machine) -> bool {
    let salvage = Salvage::scan(Arc::new(copy.deep_copy())).expect("the copy has no faults");
    let record = load_host_record(&machine.key_disk, &machine.signer);
    let recorded_index = record.map_or(0, |entry| entry.index);
    recorded_index.max(machine.commit_index_at_record_poll) > salvage.get_last_index()
}
