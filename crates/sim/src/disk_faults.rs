//! Faults that lose or corruption stored data, and the limit on how many a region suffers at once.

use std::io;

use zledger_consensus::{QuorumRule, RecoveryState, Tally};
use zledger_replica::DiskOrigin;
use zledger_storage::{Disk, Fault, find_stream_end};
use zledger_types::RegionId;

use crate::InjectedBug;
use crate::coverage::Counter;
use crate::disk::{LOG_PREFIX, is_derived};
use crate::faults::FaultStep;
use crate::machine::Address;
use crate::scenario::{MILLISECOND_US, SECOND_US};
use crate::world::{Event, World};

impl World {
    /// Promotes the replicas of `region` that have rejoined.
    pub fn update_recovery_state(&mut self, region: RegionId) {
        for address in self.list_replicas(region) {
            let is_losing_power = self.is_losing_power(address);
            let machine = &mut self.machines[address];
            let status = machine.process.as_ref().map(|it| it.replica.service.get_status());
            let is_ready = status.is_some_and(|status| status.waiting_for.is_none());
            machine.is_joining_epoch &= !is_ready || machine.has_failed_process();
            if is_ready
                && !is_losing_power
                && !machine.has_corrupt_log
                && machine.disk_fault != Some(Fault::FailReads)
            {
                machine.recovery_state = RecoveryState::Recovered;
            }
        }
    }

    /// Returns whether the region, with `targets` lowered to `recovery_state`, has at most as many damaged
    /// disks as it could survive if none of them were detected. Unless its members change, it must
    /// also remain a quorum by [`QuorumRule`].
    pub fn is_tolerable(&self, targets: &[Address], recovery_state: RecoveryState) -> bool {
        let get_recovery_state = |address| {
            let limit =
                if targets.contains(&address) { recovery_state } else { RecoveryState::Recovered };
            self.machines[address].recovery_state.min(limit)
        };
        let (region, tolerated_rollbacks) =
            (targets[0].region, self.scenario.settings.tolerated_rollbacks);
        if self.scenario.changes_members && self.is_safety_phase() {
            if self.scenario.omits_small_region_recovery {
                // The worst set that may be in effect is the smallest, with the least trusted replicas.
                let voter_count = self.scenario.min_voter_count;
                let mut trusts: Vec<_> =
                    self.list_replicas(region).map(get_recovery_state).collect();
                trusts.sort_unstable();
                let tally: Tally = trusts.into_iter().take(voter_count.into()).collect();
                return tally.data_lost_count <= tolerated_rollbacks
                    && QuorumRule::new(voter_count, tolerated_rollbacks).is_quorum(tally);
            }
            // Any set may be in effect. The smallest needs an intact disk, from which to recover.
            let tally: Tally = self.list_replicas(region).map(get_recovery_state).collect();
            return tally.data_lost_count
                <= tolerated_rollbacks.min(self.scenario.min_voter_count - 1);
        }
        let voters = self.list_voters(region);
        let live = voters.iter().copied().filter(|&voter| !self.machines[voter].is_retired);
        let tally: Tally = live.map(get_recovery_state).collect();
        tally.data_lost_count <= tolerated_rollbacks
            && QuorumRule::new(voters.len() as u8, tolerated_rollbacks).is_quorum(tally)
    }

    pub fn is_losing_power(&self, address: Address) -> bool {
        matches!(self.machines[address].disk_fault, Some(Fault::FailAfter(_)))
    }

    /// The power fails at once, or after a few more disk operations, which tears a procedure.
    pub fn begin_power_loss(&mut self, targets: &[Address]) -> bool {
        if !self.is_tolerable(targets, RecoveryState::Unverified) {
            return false;
        }
        let delay_us = self.random.choose_item(&[0, 20 * MILLISECOND_US, SECOND_US]);
        for &address in targets {
            let machine = &mut self.machines[address];
            machine.recovery_state = machine.recovery_state.min(RecoveryState::Unverified);
            machine
                .set_disk_fault(Some(Fault::FailAfter(self.random.draw_logarithmic(1..=64) - 1)));
            self.schedule_event(self.now_us + delay_us, Event::Fault(FaultStep::CutPower(address)));
        }
        true
    }

    pub fn inject_disk_error(&mut self, address: Address, until_us: u64) {
        if !self.is_losing_power(address) {
            let fault = self.random.choose_item(&[Fault::FailSync, Fault::StorageFull]);
            self.machines[address].set_disk_fault(Some(fault));
            self.schedule_event(until_us, Event::Fault(FaultStep::ClearDiskError(address)));
        }
    }

    pub fn inject_key_disk_error(&mut self, address: Address, until_us: u64) {
        let fault =
            self.random.choose_item(&[Fault::FailAfter(0), Fault::FailSync, Fault::FailReads]);
        let machine = &mut self.machines[address];
        machine.key_disk.set_fault(Some(fault));
        (machine.has_key_disk_fault, machine.has_reported_fault) = (true, true);
        self.coverage.count(Counter::KeyDiskError);
        self.schedule_event(until_us, Event::Fault(FaultStep::ClearDiskError(address)));
    }

    /// Any number of replicas may be affected. Those that the region does not need give up their
    /// data, so each counts as behind until it is ready again.
    pub fn inject_read_errors(&mut self, targets: &[Address], until_us: u64) {
        let region = targets[0].region;
        let is_recovered =
            |address| self.machines[address].recovery_state == RecoveryState::Recovered;
        if !self.are_disks_intact(region) || !self.list_replicas(region).all(is_recovered) {
            return;
        }
        self.coverage.count(Counter::ReadErrors);
        for &address in targets {
            let machine = &mut self.machines[address];
            machine.set_disk_fault(Some(Fault::FailReads));
            (machine.recovery_state, machine.has_reported_fault) = (RecoveryState::DataLost, true);
            self.schedule_event(until_us, Event::Fault(FaultStep::ClearDiskError(address)));
        }
        if self.random.draw_bool(0.5) {
            self.restart_processes(targets);
        }
    }

    /// Without a restart, only the scrub or a read of old data finds the damage.
    pub fn corrupt_disk(&mut self, address: Address) {
        for _ in 0..self.random.draw_uniform(1..=6) {
            self.flip_bits(address).expect("the disk has no injected error");
        }
        if self.random.draw_bool(0.5) {
            self.restart_processes(&[address]);
        }
    }

    /// Derived data may be corrupted on any number of replicas. Corruption to the log or the
    /// identity can lose entries, and may be found at any later time, so it counts as a rollback
    /// from now on.
    fn flip_bits(&mut self, address: Address) -> io::Result<()> {
        let is_primary =
            self.random.draw_bool(0.5) && self.is_tolerable(&[address], RecoveryState::DataLost);
        let machine = &mut self.machines[address];
        let mut names = machine.disk.list()?;
        names.retain(|name| is_derived(name) != is_primary);
        if names.is_empty() || machine.disk_fault.is_some() {
            return Ok(());
        }
        let name = &names[self.random.draw_index(names.len())];
        let file = machine.disk.open(name)?;
        let mut bytes = vec![0; file.get_length()? as usize];
        file.read_at(0, &mut bytes)?;
        // Most of a log segment is preallocated space.
        if name.starts_with(LOG_PREFIX) {
            bytes.truncate(find_stream_end(&bytes));
        }
        let Some(last_offset) = bytes.iter().rposition(|&byte| byte != 0) else { return Ok(()) };
        let offset = self.random.draw_index(last_offset + 1);
        tracing::info!(name, offset, "flipping bits");
        // The log corrects a single bit by itself, and needs a peer for more.
        let bit = 1 << self.random.draw_index(8);
        let mask = self.random.choose_item(&[bit, !bit, !bit]);
        file.write_at(offset as u64, &[bytes[offset] ^ mask])?;
        self.coverage.count(if is_primary { Counter::LogBitFlip } else { Counter::DerivedBitFlip });
        machine.bit_flip_count += 1;
        if is_primary {
            (machine.has_corrupt_log, machine.recovery_state) = (true, RecoveryState::DataLost);
        }
        file.sync()
    }

    /// Stops the machine for a change of its disk, with or without a reboot, if that is tolerable.
    fn prepare_disk_change(&mut self, address: Address) -> bool {
        self.update_recovery_state(address.region);
        if !self.is_tolerable(&[address], RecoveryState::DataLost) {
            return false;
        }
        if self.random.draw_bool(0.5) {
            self.cut_power(address)
        } else {
            self.kill_process(address)
        }
        self.machines[address].set_disk_fault(None);
        self.machines[address].recovery_state = RecoveryState::DataLost;
        self.schedule_restart(address);
        true
    }

    pub fn wipe_disk(&mut self, address: Address) {
        if self.prepare_disk_change(address) {
            self.coverage.count(Counter::DiskWipe);
            self.machines[address].format_disk(DiskOrigin::Replaced, self.random.draw_bytes());
        }
    }

    pub fn restore_disk(&mut self, address: Address) -> bool {
        let backup = self.machines[address].backup.take();
        let Some(backup) = backup.filter(|_| self.prepare_disk_change(address)) else {
            return false;
        };
        tracing::info!(%address, "restored a disk");
        let restores_watermark = self.injected.bug == Some(InjectedBug::VoteWithRestoredDisk);
        let restores_key_disk = restores_watermark || self.random.draw_bool(0.5);
        let machine = &mut self.machines[address];
        machine.disk = backup.disk;
        if restores_watermark {
            machine.ports.0.watermark.replace(backup.watermark);
        }
        match restores_key_disk {
            true => (machine.key_disk, machine.has_key_disk_fault) = (backup.key_disk, true),
            false => machine.has_reported_fault = true,
        }
        self.coverage.count(Counter::DiskRestore);
        let is_undetected = restores_key_disk && machine.ports.0.watermark.borrow().is_none();
        self.coverage.count_if(is_undetected, Counter::UndetectedRestore);
        true
    }

    /// Cuts off the largest minority and saves the disk of one other replica. Later these form a
    /// majority that lacks everything committed in between.
    pub fn prepare_rollback_election(&mut self, region: RegionId) {
        let (replicas, stale, until_us) =
            self.cut_off_minority(self.list_replicas(region).collect());
        self.machines[replicas[0]].save_backup();
        self.schedule_event(
            until_us,
            Event::Fault(FaultStep::ElectWithRollback(replicas[0], stale)),
        );
    }

    /// Returns a random majority of `replicas`, the rest, and the time until which they are apart.
    pub fn cut_off_minority(
        &mut self,
        mut replicas: Vec<Address>,
    ) -> (Vec<Address>, Vec<Address>, u64) {
        self.random.shuffle_items(&mut replicas);
        let stale = replicas.split_off(replicas.len() / 2 + 1);
        let until_us = self.now_us + self.random.draw_uniform(SECOND_US..=2 * SECOND_US);
        self.cut_paths(&stale, &replicas, until_us);
        self.cut_paths(&replicas, &stale, until_us);
        (replicas, stale, until_us)
    }

    pub fn elect_with_rollback(&mut self, restored: Address, stale: &[Address]) {
        if !self.restore_disk(restored) {
            return;
        }
        self.coverage.count(Counter::RollbackElection);
        self.schedule_event(self.now_us, Event::Start(restored));
        for address in self.list_replicas(restored.region) {
            if address != restored && !stale.contains(&address) {
                self.kill_process(address);
                self.schedule_event(self.now_us + 2 * SECOND_US, Event::Start(address));
            }
        }
    }
}
