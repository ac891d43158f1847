//! Two restored disks and a reboot of their region, which the quorum rule alone does not survive.
//!
//! Only the wait for all voters protects the region then. The region has no other fault until both
//! disks have rejoined.

use zledger_consensus::RecoveryState;
use zledger_storage::MemoryDisk;
use zledger_types::RegionId;

use crate::coverage::Counter;
use crate::faults::FaultStep;
use crate::machine::Address;
use crate::scenario::MILLISECOND_US;
use crate::upgrade::UpgradePlan;
use crate::world::{Event, World};

/// The smallest region in which every majority has a third disk.
const MIN_VOTER_COUNT: u8 = 4;

impl World {
    /// Cuts off the largest minority, and saves the disks of two other voters.
    pub fn prepare_double_rollback(&mut self, region: RegionId) {
        let scenario = &self.scenario;
        let voter_count = if scenario.changes_members {
            scenario.min_voter_count
        } else {
            scenario.replica_count
        };
        // The restarts of an upgrade would be other faults.
        let is_upgrading = scenario.upgrade_plan != UpgradePlan::None;
        if voter_count < MIN_VOTER_COUNT || is_upgrading || !self.are_disks_intact(region) {
            return;
        }
        let (majority, _, until_us) = self.cut_off_minority(self.list_voters(region));
        let restored = [majority[0], majority[1]];
        for address in restored {
            let machine = &mut self.machines[address];
            machine.double_rollback_disk = Some(machine.disk.deep_copy());
        }
        self.schedule_event(until_us, Event::Fault(FaultStep::RestoreTwoDisks(restored)));
    }

    /// Reboots the region with the saved disks. The replicas start in a random order.
    pub fn restore_two_disks(&mut self, restored: [Address; 2]) {
        let region = restored[0].region;
        let disks = restored.map(|address| self.machines[address].double_rollback_disk.take());
        self.update_recovery_state(region);
        let ([Some(first), Some(second)], true) = (disks, self.are_disks_intact(region)) else {
            return;
        };
        tracing::info!(?restored, "restored two disks");
        self.coverage.count(Counter::DoubleRollback);
        let replicas = Vec::from_iter(self.list_replicas(region));
        self.cut_paths(&replicas, &replicas, self.now_us);
        let long_delay_us = 2 * self.scenario.settings.recovery_wait_ms * MILLISECOND_US;
        let max_delay_us = self.random.choose_item(&[100 * MILLISECOND_US, long_delay_us]);
        for address in replicas {
            self.cut_power(address);
            let delay_us = self.random.draw_uniform(0..=max_delay_us);
            self.schedule_event(self.now_us + delay_us, Event::Start(address));
        }
        for (address, disk) in restored.into_iter().zip([first, second]) {
            let is_whole_machine = self.random.draw_bool(0.5);
            let machine = &mut self.machines[address];
            (machine.disk, machine.recovery_state) = (disk, RecoveryState::DataLost);
            if is_whole_machine {
                // No commit index shows the rollback.
                (machine.key_disk, machine.has_key_disk_fault) = (MemoryDisk::new(), true);
            } else {
                machine.has_reported_fault = true;
            }
        }
    }

    /// Returns whether more disks of `region` have yet to rejoin than its quorum rule tolerates.
    pub fn has_double_rollback(&self, region: RegionId) -> bool {
        let replicas = self.list_replicas(region);
        let data_lost_count = replicas
            .filter(|&address| self.machines[address].recovery_state == RecoveryState::DataLost)
            .count();
        data_lost_count > self.scenario.settings.tolerated_rollbacks.into()
    }

    pub fn are_disks_intact(&self, region: RegionId) -> bool {
        self.list_replicas(region).map(|address| &self.machines[address]).all(|machine| {
            machine.recovery_state != RecoveryState::DataLost
                && machine.disk_fault.is_none()
                && machine.bit_flip_count == 0
        })
    }
}
