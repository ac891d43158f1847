//! A region that loses every disk, and is recovered from a backup that has all that others saw.
//!
//! The backup ends at the region's last signing point, which covers every head that has left it.
//! The lost blocks have global votes and entries, but no request, whose loss no restore can
//! prevent. Another region is cut off before the loss, and is usually the first that the restored
//! one meets.

use std::sync::Arc;

use zledger_consensus::{Entry, RecoveryState};
use zledger_replica::{DiskOrigin, remove_host_record, restore_directory};
use zledger_storage::{Disk, MemoryDisk};
use zledger_types::{Control, RegionId};

use crate::InjectedBug;
use crate::coverage::Counter;
use crate::faults::FaultStep;
use crate::injected::HIDDEN_RESTORE_TERM_COUNT;
use crate::machine::Address;
use crate::scenario::{MILLISECOND_US, SECOND_US};
use crate::world::{Event, World};

/// A run with a restore has this much longer a safety phase.
const RESTORE_DURATION_US: u64 = 16 * SECOND_US;
const POLL_INTERVAL_US: u64 = 10 * MILLISECOND_US;
/// The loss waits this long for a global write that it can destroy.
const WRITE_TIMEOUT_US: u64 = 3 * SECOND_US;
/// The other regions record the last head meanwhile.
const DOWNTIME_US: u64 = 2 * SECOND_US;

#[derive(Clone, Copy, Debug)]
pub(crate) enum RestoreStep {
    Begin,
    LoseDisks { region: RegionId, lagging: RegionId, deadline_us: u64 },
    Restart { region: RegionId, lagging: RegionId },
}

impl World {
    /// Schedules a restore in every fifth seed that has several regions and no long outage. Returns
    /// whether it did.
    pub fn plan_region_restore(&mut self) -> bool {
        let scenario = &mut self.scenario;
        if self.seed % 5 != 4 || scenario.region_count == 1 || scenario.outage_us.is_some() {
            return false;
        }
        let delay_us = self.random.draw_uniform(2 * SECOND_US..=scenario.safety_end_us);
        scenario.safety_end_us += RESTORE_DURATION_US;
        self.schedule_restore_step(delay_us, RestoreStep::Begin);
        true
    }

    pub fn run_restore_step(&mut self, step: RestoreStep) {
        match step {
            RestoreStep::Begin => {
                let region = self.draw_region();
                let lagging = self.draw_other_region(region);
                self.isolate_region(lagging, self.scenario.safety_end_us);
                let delay_us = self.random.draw_uniform(0..=5 * SECOND_US);
                let deadline_us = self.now_us + delay_us + WRITE_TIMEOUT_US;
                self.schedule_restore_step(
                    delay_us,
                    RestoreStep::LoseDisks { region, lagging, deadline_us },
                );
            }
            RestoreStep::LoseDisks { region, lagging, deadline_us } => {
                match self.try_lose_disks(region, self.now_us < deadline_us) {
                    true => self.schedule_restore_step(
                        DOWNTIME_US,
                        RestoreStep::Restart { region, lagging },
                    ),
                    false => self.schedule_restore_step(POLL_INTERVAL_US, step),
                }
            }
            RestoreStep::Restart { region, lagging } => self.restart_region(region, lagging),
        }
    }

    fn schedule_restore_step(&mut self, delay_us: u64, step: RestoreStep) {
        self.schedule_event(self.now_us + delay_us, Event::Fault(FaultStep::RestoreRegion(step)));
    }

    /// Returns whether the time was suitable, and the region's disks now hold its backup.
    fn try_lose_disks(&mut self, region: RegionId, needs_global_write: bool) -> bool {
        let Some(controls) = self.checker.list_controls_after_signing_point(region) else {
            return false;
        };
        let has_write =
            controls.iter().any(|control| matches!(control, Control::WriteGlobalLog { .. }));
        let can_restart = self.now_us + DOWNTIME_US < self.scenario.safety_end_us;
        // The draw leaves time for the reply that waits for the write.
        if !can_restart || (needs_global_write && !has_write) || !self.random.draw_bool(0.3) {
            return false;
        }
        self.coverage.count(Counter::RegionRestore);
        self.coverage.count_if(has_write, Counter::GlobalWriteLost);
        self.restore_from_last_signing_point(region);
        true
    }

    /// Replaces every disk of `region`, whose machines stay down until [`Self::start_region`].
    pub fn restore_from_last_signing_point(&mut self, region: RegionId) {
        let mut entries = self.checker.truncate_to_last_signing_point(region);
        let last = entries.last().expect("the backup has a signing point");
        let (commit_index, term) = (last.index, last.term + HIDDEN_RESTORE_TERM_COUNT);
        tracing::info!(%region, commit_index, "restored a region");
        let is_hidden = self.injected.bug == Some(InjectedBug::VoteWithRestoredRegion);
        entries.extend(is_hidden.then(|| Entry {
            index: commit_index + 1,
            term,
            ..<_>::default()
        }));
        self.write_disks(region, &entries, commit_index);
        if is_hidden {
            self.list_replicas(region).for_each(|address| self.hide_restore(address));
        }
    }

    /// Gives the restored directory the identity of one that is not behind, so it needs no recovery.
    fn hide_restore(&mut self, address: Address) {
        let machine = &mut self.machines[address];
        let restored = machine.disk.clone();
        machine.format_disk(DiskOrigin::Replaced, [0; 16]);
        for name in ["identity", "identity.copy"] {
            let [source, target] = [&machine.disk, &restored].map(|it| it.open(name).expect(name));
            let mut bytes = vec![0; source.get_length().expect(name) as usize];
            source.read_at(0, &mut bytes).expect(name);
            target.write_at(0, &bytes).and_then(|()| target.sync()).expect(name);
        }
        machine.disk = restored;
    }

    /// Empties every disk of `region`, whose machines stay down until [`Self::start_region`].
    ///
    /// No connection outlives the region, so no message of the lost chain reaches the restored one.
    pub fn erase_disks(&mut self, region: RegionId) {
        self.drop_lan_messages(region);
        for address in self.list_replicas(region) {
            self.cut_power(address);
            let machine = &mut self.machines[address];
            (machine.disk, machine.recovery_state) = (MemoryDisk::new(), RecoveryState::Unverified);
            (machine.backup, machine.double_rollback_disk) = (None, None);
            machine.unmounted_disk = None;
            (machine.has_corrupt_log, machine.is_retired) = (false, true);
            remove_host_record(&machine.key_disk, &machine.signer)
                .expect("a power cut ends faults");
        }
    }

    pub fn write_disks(&mut self, region: RegionId, entries: &[Entry], commit_index: u64) {
        self.erase_disks(region);
        for address in self.list_replicas(region) {
            self.install_release_for(address, entries);
            let machine = &self.machines[address];
            let disk: Arc<dyn Disk> = Arc::new(machine.disk.clone());
            let (pages, secret) = (std::iter::once(Ok(entries.to_vec())), self.random.draw_bytes());
            restore_directory(&disk, &machine.signer, pages, commit_index, secret)
                .expect("the disk is empty");
        }
    }

    pub fn start_region(&mut self, region: RegionId) {
        for address in self.list_replicas(region) {
            self.machines[address].is_retired = false;
            self.schedule_event(self.now_us, Event::Start(address));
        }
        if self.injected.bug != Some(InjectedBug::VoteWithRestoredRegion) {
            self.begin_recovery(region, true);
        }
    }

    fn restart_region(&mut self, region: RegionId, lagging: RegionId) {
        self.start_region(region);
        self.wan.repair_paths();
        if self.random.draw_bool(0.75) {
            // Every majority that remains then needs both the restored region and the lagging one.
            let others = self
                .genesis
                .region_ids()
                .filter(|region_id| ![region, lagging].contains(region_id));
            for other in others.take(usize::from(self.scenario.region_count - 1) / 2) {
                self.isolate_region(other, self.scenario.safety_end_us);
            }
        }
    }
}
