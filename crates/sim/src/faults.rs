//! The faults of the safety phase.
//!
//! Any number of replicas may be down at once. Only corruption to disks is limited, to the fault
//! model within which a region is safe and can recover: see [`World::is_tolerable`].

use zledger_replica::{
    ConsensusInput, Effect, GatewayInput, MirrorInput, SheddingClass, WanCommand,
};
use zledger_types::{Control, RegionId};

use crate::coverage::Counter;
use crate::machine::Address;
use crate::process::Thread;
use crate::region_restore::RestoreStep;
use crate::scenario::{MILLISECOND_US, SECOND_US};
use crate::world::{Event, World};

#[derive(Clone, Copy, Debug)]
pub(crate) enum FaultKind {
    Kill,
    KillSeveral,
    PowerLoss,
    RegionPowerLoss,
    DiskError,
    KeyDiskError,
    ReadErrors,
    BitFlip,
    Restore,
    RollbackElection,
    DoubleRollback,
    RegionRollback,
    Wipe,
    Pause,
    Stall,
    Shedding,
    MinorityClockStep,
    MajorityClockStep,
    TimeReset,
    Partition,
    ConnectionReset,
    CutLink,
    LongCut,
    IsolateRegion,
    Hover,
    SlowDisks,
    Starvation,
}

impl FaultKind {
    pub const WEIGHTS: &[(Self, u64)] = &[
        (Self::Kill, 4),
        (Self::KillSeveral, 1),
        (Self::PowerLoss, 4),
        (Self::RegionPowerLoss, 2),
        (Self::DiskError, 2),
        (Self::KeyDiskError, 1),
        (Self::ReadErrors, 2),
        (Self::BitFlip, 4),
        (Self::Restore, 3),
        (Self::RollbackElection, 2),
        (Self::DoubleRollback, 3),
        (Self::RegionRollback, 2),
        (Self::Wipe, 2),
        (Self::Pause, 3),
        (Self::Stall, 4),
        (Self::Shedding, 3),
        (Self::MinorityClockStep, 2),
        (Self::MajorityClockStep, 1),
        (Self::TimeReset, 1),
        (Self::Partition, 4),
        (Self::ConnectionReset, 2),
        (Self::CutLink, 3),
        (Self::LongCut, 3),
        (Self::IsolateRegion, 1),
        (Self::Hover, 2),
    ];
}

/// A fault, or a later part of one.
#[derive(Debug)]
pub(crate) enum FaultStep {
    /// Injects a random fault, and schedules the next.
    Generate,
    /// Injects a random fault that centers on the replica.
    Inject(Address),
    /// Cuts the power, unless the disk has already reached its `Fault::FailAfter`.
    CutPower(Address),
    ClearDiskError(Address),
    Restore(Address),
    /// Restores the first replica, and leaves it alone with the others, which are stale.
    ElectWithRollback(Address, Vec<Address>),
    RestoreTwoDisks([Address; 2]),
    RollBackRegion(RegionId),
    RemountRegion(RegionId),
    RestoreRegion(RestoreStep),
    SetRecoveryQuorums,
    BeginOutage,
    EndArchiveOutage,
    /// Sends an operator's command about members, and schedules the next.
    AdministerMembers,
    /// Takes a step of a rolling upgrade, and schedules the next.
    Upgrade,
}

impl World {
    pub fn run_fault_step(&mut self, step: FaultStep) {
        match step {
            FaultStep::Generate => {
                let delay_us = self.random.draw_uniform(0..=2 * self.scenario.fault_interval_us);
                self.schedule_timer(delay_us, Event::Fault(FaultStep::Generate));
                // With delayed timers an election takes hours, and refuses the outage's load.
                let is_delayed =
                    self.scenario.add_timer_slack(&mut self.random, self.now_us) > self.now_us;
                if !is_delayed || self.random.draw_bool(0.05) {
                    let address = self.draw_target();
                    self.inject_fault(address);
                }
            }
            FaultStep::Inject(address) => self.inject_fault(address),
            FaultStep::CutPower(address) if self.is_losing_power(address) => {
                self.cut_power(address);
                self.schedule_restart(address);
            }
            FaultStep::ClearDiskError(address) if !self.is_losing_power(address) => {
                self.machines[address].set_disk_fault(None);
            }
            FaultStep::CutPower(_) | FaultStep::ClearDiskError(_) => {}
            FaultStep::Restore(address) => _ = self.restore_disk(address),
            FaultStep::ElectWithRollback(address, stale) => {
                self.elect_with_rollback(address, &stale)
            }
            FaultStep::RestoreTwoDisks(restored) => self.restore_two_disks(restored),
            FaultStep::RollBackRegion(region) => self.roll_back_region(region),
            FaultStep::RemountRegion(region) => self.remount_region(region),
            FaultStep::AdministerMembers => self.administer_members(),
            FaultStep::Upgrade => self.continue_upgrade(),
            FaultStep::RestoreRegion(step) => self.run_restore_step(step),
            FaultStep::EndArchiveOutage => self.end_archive_outage(),
            FaultStep::SetRecoveryQuorums => self.send_recovery_quorums(),
            FaultStep::BeginOutage => self.begin_outage(),
        }
    }

    /// May inject a fault at `address` just after `effect`. Random times rarely hit these windows.
    pub fn trigger_fault(&mut self, address: Address, effect: &Effect) {
        self.trigger_cancellations(address, effect);
        let weight = match effect {
            Effect::Gateway(GatewayInput::Leadership(Some(_)))
            | Effect::Wan(WanCommand::Activate(_))
            | Effect::Mirror(MirrorInput::Scan(_)) => 10.0,
            Effect::ConsensusActor(ConsensusInput::Propose(_, Control::RecordHeads { .. })) => 0.0,
            Effect::ConsensusActor(ConsensusInput::Propose(..) | ConsensusInput::Deliver(..))
            | Effect::Snapshot(_) => 1.0,
            _ => 0.0,
        };
        if self.is_safety_phase()
            && self.random.draw_bool(weight * self.scenario.trigger_probability)
        {
            self.coverage.count(Counter::TriggeredFault);
            let time_us = self.now_us + self.random.draw_logarithmic(16..=64 * MILLISECOND_US);
            self.schedule_event(time_us, Event::Fault(FaultStep::Inject(address)));
        }
    }

    /// Cuts, pauses and stalls end by themselves at this time. Clocks stay wrong in half the runs.
    pub fn stop_faults(&mut self) {
        tracing::info!("the faults stop");
        self.end_archive_outage();
        let are_clocks_corrected = self.random.draw_bool(0.5);
        for address in self.list_addresses() {
            if self.is_losing_power(address) {
                self.cut_power(address);
            }
            self.machines[address].set_disk_fault(None);
        }
        if are_clocks_corrected {
            self.correct_clocks();
        }
    }

    fn inject_fault(&mut self, address: Address) {
        let kind = self.random.choose_weighted(&self.scenario.fault_weights);
        let region = address.region;
        self.update_recovery_state(region);
        if self.has_double_rollback(region) {
            return;
        }
        let duration_us =
            self.random.draw_logarithmic(64 * MILLISECOND_US..=self.scenario.max_fault_us);
        let until_us = self.scenario.safety_end_us.min(self.now_us + duration_us);
        tracing::info!(?kind, %address, duration_us, "injecting a fault");
        self.inject_archive_fault(until_us);
        match kind {
            FaultKind::Kill => self.restart_processes(&[address]),
            FaultKind::KillSeveral => {
                let targets = self.draw_subset(address);
                self.restart_processes(&targets);
            }
            FaultKind::PowerLoss => _ = self.begin_power_loss(&[address]),
            FaultKind::RegionPowerLoss => {
                let is_injected =
                    self.begin_power_loss(&Vec::from_iter(self.list_replicas(region)));
                self.coverage.count_if(is_injected, Counter::RegionPowerLoss);
            }
            FaultKind::DiskError => self.inject_disk_error(address, until_us),
            FaultKind::KeyDiskError => self.inject_key_disk_error(address, until_us),
            FaultKind::ReadErrors => {
                let targets = self.draw_subset(address);
                self.inject_read_errors(&targets, until_us);
            }
            FaultKind::BitFlip => self.corrupt_disk(address),
            FaultKind::Restore => {
                self.machines[address].save_backup();
                self.schedule_event(until_us, Event::Fault(FaultStep::Restore(address)));
            }
            FaultKind::RollbackElection => self.prepare_rollback_election(region),
            FaultKind::DoubleRollback => self.prepare_double_rollback(region),
            FaultKind::RegionRollback => self.prepare_region_rollback(region, until_us),
            FaultKind::Wipe => self.wipe_disk(address),
            FaultKind::Pause | FaultKind::Stall => self.suspend_process(kind, address, until_us),
            FaultKind::SlowDisks => {
                let (targets, sync_us) = (self.draw_subset(address), self.draw_sync_us());
                let until_us = self.scenario.safety_end_us.min(until_us + 2 * sync_us);
                self.slow_down_disks(&targets, sync_us, until_us);
            }
            FaultKind::Starvation => {
                let targets = self.draw_subset(address);
                self.starve_processes(&targets, until_us);
            }
            FaultKind::Shedding => {
                let class = self.random.choose_item(&SheddingClass::ALL);
                if let Some(process) = &mut self.machines[address].process {
                    process.shedding_until_us[class as usize] = until_us;
                }
            }
            FaultKind::MinorityClockStep => self.step_clocks(address, false),
            FaultKind::MajorityClockStep => self.step_clocks(address, true),
            FaultKind::TimeReset => self.send_time_reset(region),
            FaultKind::Partition => self.partition_region(address, until_us),
            FaultKind::ConnectionReset if self.random.draw_bool(0.5) => {
                self.reset_sessions(address)
            }
            FaultKind::ConnectionReset => self.close_connections(address),
            FaultKind::CutLink | FaultKind::LongCut => {
                // A detour takes seconds to start, and must then meet other faults.
                let extension_us =
                    if matches!(kind, FaultKind::LongCut) { 10 * SECOND_US } else { 0 };
                let until_us = self.scenario.safety_end_us.min(until_us + extension_us);
                let (peer, is_one_way) =
                    (self.draw_other_region(region), self.random.draw_bool(0.5));
                self.cut_link(region, peer, is_one_way, until_us);
            }
            FaultKind::IsolateRegion => self.isolate_region(region, until_us),
            FaultKind::Hover => self.start_hovering(region),
        }
    }

    /// Prefers leaders, whose faults have the most consequences.
    pub fn draw_target(&mut self) -> Address {
        let region = self.draw_region();
        let replica = self.random.draw_index(self.list_replicas(region).count()) as u8;
        let process = self.machines[Address { region, replica }].process.as_ref();
        let leader = process.and_then(|process| process.replica.service.get_leader());
        Address {
            region,
            replica: leader.filter(|_| self.random.draw_bool(0.5)).unwrap_or(replica),
        }
    }

    /// Returns `address` and any number of the other replicas of its region.
    fn draw_subset(&mut self, address: Address) -> Vec<Address> {
        let probability = self.random.choose_item(&[0.0, 0.3, 0.6, 0.9]);
        let replicas = self.list_replicas(address.region);
        replicas.filter(|&other| other == address || self.random.draw_bool(probability)).collect()
    }

    pub fn restart_processes(&mut self, targets: &[Address]) {
        for &address in targets {
            self.kill_process(address);
            self.schedule_restart(address);
        }
    }

    fn suspend_process(&mut self, kind: FaultKind, address: Address, until_us: u64) {
        let Some(process) = &mut self.machines[address].process else { return };
        if matches!(kind, FaultKind::Pause) {
            self.coverage.count(Counter::Pause);
            process.paused_until_us = until_us;
        } else {
            self.coverage.count(Counter::ActorStall);
            let thread = self.random.choose_item(&Thread::ALL);
            process.threads[thread.index()].stalled_until_us = until_us;
        }
    }

    /// Cuts the paths out of a subset, into it, both, or random ones.
    fn partition_region(&mut self, address: Address, until_us: u64) {
        self.coverage.count(Counter::LanPartition);
        let inside = self.draw_subset(address);
        let outside: Vec<_> =
            self.list_replicas(address.region).filter(|other| !inside.contains(other)).collect();
        match self.random.draw_index(4) {
            0 => self.cut_paths(&inside, &outside, until_us),
            1 => self.cut_paths(&outside, &inside, until_us),
            2 => {
                self.cut_paths(&inside, &outside, until_us);
                self.cut_paths(&outside, &inside, until_us);
            }
            _ => {
                for sender in self.list_replicas(address.region) {
                    let recipients = self.draw_subset(sender);
                    self.cut_paths(&[sender], &recipients, until_us);
                }
            }
        }
    }

    pub fn cut_paths(&mut self, senders: &[Address], recipients: &[Address], until_us: u64) {
        for (&from, to) in senders.iter().flat_map(|a| recipients.iter().map(move |b| (a, b))) {
            self.lan.get_path(from, to.replica).cut_until_us =
                until_us.min(self.scenario.safety_end_us);
        }
    }

    pub fn cut_link(&mut self, from: RegionId, to: RegionId, is_one_way: bool, until_us: u64) {
        self.coverage
            .count_if(from != to, if is_one_way { Counter::WanOneWayCut } else { Counter::WanCut });
        for (from, to) in [(from, to), (to, from)].into_iter().take(if is_one_way { 1 } else { 2 })
        {
            let path = self.wan.get_path(from, to);
            path.cut_until_us = path.cut_until_us.max(until_us);
        }
    }

    pub fn isolate_region(&mut self, region: RegionId, until_us: u64) {
        self.genesis.region_ids().for_each(|peer| self.cut_link(region, peer, false, until_us));
    }

    fn start_hovering(&mut self, region: RegionId) {
        let peer = self.draw_other_region(region);
        self.coverage.count_if(peer != region, Counter::WanHover);
        let until_us = self.now_us + self.random.draw_uniform(4 * SECOND_US..=20 * SECOND_US);
        let period_us = self.random.draw_logarithmic(200 * MILLISECOND_US..=8 * SECOND_US);
        for (from, to) in [(region, peer), (peer, region)] {
            let path = self.wan.get_path(from, to);
            path.hover_until_us = until_us.min(self.scenario.safety_end_us);
            path.hover_period_us = period_us;
        }
    }

    /// Isolates one region, or all of them, for hours.
    fn begin_outage(&mut self) {
        let Some(outage_us) = self.scenario.outage_us.clone() else { return };
        let (isolated, is_total) = (self.draw_region(), self.random.draw_bool(0.5));
        tracing::info!(%isolated, is_total, outage_us.end, "a long outage begins");
        for region in self.genesis.region_ids().filter(|&region| is_total || region == isolated) {
            self.isolate_region(region, outage_us.end);
        }
    }
}
