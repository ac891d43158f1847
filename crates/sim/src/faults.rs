//! The faults of the safety phase.
//!
//! Any number of replicas may be down at once. Only damage to disks is limited, to the fault model
//! within which a region is safe and recovers without an operator: see [`World::is_tolerable`].

use std::io;

use zledger_consensus::{QuorumRule, Tally, Trust};
use zledger_replica::{
    DiskOrigin, Effect, GatewayInput, MirrorInput, NodeInput, SheddingClass, WanCommand,
};
use zledger_storage::{Disk, Fault};
use zledger_types::{Command, Control, RegionId};

use crate::PlantedBug;
use crate::coverage::Counter;
use crate::disk::is_derived;
use crate::machine::Address;
use crate::process::Thread;
use crate::scenario::{HOUR_US, MILLISECOND_US, SECOND_US};
use crate::world::{Event, World};

#[derive(Clone, Copy, Debug)]
pub(crate) enum FaultKind {
    Kill,
    KillSeveral,
    PowerLoss,
    RegionPowerLoss,
    DiskError,
    BitFlip,
    Restore,
    RollbackElection,
    Wipe,
    Pause,
    Stall,
    Shedding,
    ClockJump,
    Partition,
    ConnectionReset,
    CutLink,
    IsolateRegion,
    Hover,
}

impl FaultKind {
    pub const WEIGHTS: &[(Self, u64)] = &[
        (Self::Kill, 4),
        (Self::KillSeveral, 1),
        (Self::PowerLoss, 4),
        (Self::RegionPowerLoss, 2),
        (Self::DiskError, 2),
        (Self::BitFlip, 4),
        (Self::Restore, 3),
        (Self::RollbackElection, 2),
        (Self::Wipe, 2),
        (Self::Pause, 3),
        (Self::Stall, 4),
        (Self::Shedding, 3),
        (Self::ClockJump, 2),
        (Self::Partition, 4),
        (Self::ConnectionReset, 2),
        (Self::CutLink, 3),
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
    /// Cuts the power, unless the disk has already reached its [`Fault::FailAfter`].
    CutPower(Address),
    ClearDiskError(Address),
    Restore(Address),
    /// Restores the first replica, and leaves it alone with the others, which are stale.
    ElectWithRollback(Address, Vec<Address>),
    BeginOutage,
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
            FaultStep::BeginOutage => self.begin_outage(),
        }
    }

    /// May inject a fault at `address` just after `effect`. Random times rarely hit these windows.
    pub fn trigger_fault(&mut self, address: Address, effect: &Effect) {
        let weight = match effect {
            Effect::Gateway(GatewayInput::Leadership(Some(_)))
            | Effect::Wan(WanCommand::Activate(_))
            | Effect::Mirror(MirrorInput::Scan(_)) => 10.0,
            Effect::Node(NodeInput::Propose(_, Command::Control(Control::RecordHeads { .. }))) => {
                0.0
            }
            Effect::Node(NodeInput::Propose(..)) | Effect::Snapshot(_) => 1.0,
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
        let are_clocks_corrected = self.random.draw_bool(0.5);
        for address in self.list_addresses() {
            if self.is_losing_power(address) {
                self.cut_power(address);
            }
            self.machines[address].set_disk_fault(None);
            if are_clocks_corrected {
                self.machines[address].clock_offset_ms = 0;
            }
        }
    }

    fn inject_fault(&mut self, address: Address) {
        let kind = self.random.choose_weighted(&self.scenario.fault_weights);
        let region = address.region;
        self.update_trust(region);
        let duration_us =
            self.random.draw_logarithmic(64 * MILLISECOND_US..=self.scenario.max_fault_us);
        let until_us = self.scenario.safety_end_us.min(self.now_us + duration_us);
        tracing::info!(?kind, %address, duration_us, "injecting a fault");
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
            FaultKind::BitFlip => self.corrupt_disk(address),
            FaultKind::Restore => {
                self.machines[address].save_backup();
                self.schedule_event(until_us, Event::Fault(FaultStep::Restore(address)));
            }
            FaultKind::RollbackElection => self.prepare_rollback_election(region),
            FaultKind::Wipe => self.wipe_disk(address),
            FaultKind::Pause | FaultKind::Stall => self.suspend_process(kind, address, until_us),
            FaultKind::Shedding => {
                let class = self.random.choose_item(&SheddingClass::ALL);
                if let Some(process) = &mut self.machines[address].process {
                    process.shedding_until_us[class as usize] = until_us;
                }
            }
            FaultKind::ClockJump => {
                self.coverage.count(Counter::ClockJump);
                let offset_ms = self.random.draw_logarithmic(64..=48 * HOUR_US / 1000) as i64;
                self.machines[address].clock_offset_ms =
                    self.random.choose_item(&[-1, 0, 1]) * offset_ms;
            }
            FaultKind::Partition => self.partition_region(address, until_us),
            FaultKind::ConnectionReset if self.random.draw_bool(0.5) => {
                self.reset_sessions(address)
            }
            FaultKind::ConnectionReset => self.close_connections(address),
            FaultKind::CutLink => {
                let (peer, is_one_way) =
                    (self.draw_other_region(region), self.random.draw_bool(0.5));
                self.cut_link(region, peer, is_one_way, until_us);
            }
            FaultKind::IsolateRegion => self.isolate_region(region, until_us),
            FaultKind::Hover => self.start_hovering(region),
        }
    }

    /// Prefers leaders, whose faults have the most consequences.
    fn draw_target(&mut self) -> Address {
        let region = self.draw_region();
        let replica = self.random.draw_index(self.scenario.replica_count.into()) as u8;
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

    fn restart_processes(&mut self, targets: &[Address]) {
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
            process.threads[thread as usize].stalled_until_us = until_us;
        }
    }

    /// Promotes the replicas of `region` that have rejoined.
    pub fn update_trust(&mut self, region: RegionId) {
        for address in self.list_replicas(region) {
            let is_losing_power = self.is_losing_power(address);
            let machine = &mut self.machines[address];
            let status = machine.process.as_ref().map(|it| it.replica.service.get_status());
            if status.is_some_and(|status| status.waiting_for.is_none())
                && !is_losing_power
                && !machine.has_corrupt_log
            {
                machine.trust = Trust::Proven;
            }
        }
    }

    /// Returns whether the region, with `targets` lowered to `trust`, is still a quorum, and has at
    /// most as many damaged disks as it could survive if none of them were detected.
    pub fn is_tolerable(&self, targets: &[Address], trust: Trust) -> bool {
        let get_trust = |address| {
            let limit = if targets.contains(&address) { trust } else { Trust::Proven };
            self.machines[address].trust.min(limit)
        };
        let tally: Tally = self
            .list_replicas(targets[0].region)
            .filter(|&it| !self.machines[it].is_retired)
            .map(get_trust)
            .collect();
        let tolerated_rollbacks = self.scenario.settings.tolerated_rollbacks;
        tally.behind_count <= tolerated_rollbacks
            && QuorumRule::new(self.scenario.replica_count, tolerated_rollbacks).is_quorum(tally)
    }

    fn is_losing_power(&self, address: Address) -> bool {
        matches!(self.machines[address].disk_fault, Some(Fault::FailAfter(_)))
    }

    /// The power fails at once, or after a few more disk operations, which tears a procedure.
    fn begin_power_loss(&mut self, targets: &[Address]) -> bool {
        if !self.is_tolerable(targets, Trust::Unverified) {
            return false;
        }
        let delay_us = self.random.choose_item(&[0, 20 * MILLISECOND_US, SECOND_US]);
        for &address in targets {
            let machine = &mut self.machines[address];
            machine.trust = machine.trust.min(Trust::Unverified);
            machine
                .set_disk_fault(Some(Fault::FailAfter(self.random.draw_logarithmic(1..=64) - 1)));
            self.schedule_event(self.now_us + delay_us, Event::Fault(FaultStep::CutPower(address)));
        }
        true
    }

    fn inject_disk_error(&mut self, address: Address, until_us: u64) {
        if !self.is_losing_power(address) {
            let fault = self.random.choose_item(&[Fault::FailSync, Fault::StorageFull]);
            self.machines[address].set_disk_fault(Some(fault));
            self.schedule_event(until_us, Event::Fault(FaultStep::ClearDiskError(address)));
        }
    }

    /// Without a restart, only the scrub or a read of old data finds the damage.
    fn corrupt_disk(&mut self, address: Address) {
        for _ in 0..self.random.draw_uniform(1..=6) {
            self.flip_bits(address).expect("the disk has no injected error");
        }
        if self.random.draw_bool(0.5) {
            self.restart_processes(&[address]);
        }
    }

    /// Derived data may be damaged on any number of replicas. Damage to the log or the identity can
    /// lose entries, and may be found at any later time, so it counts as a rollback from now on.
    fn flip_bits(&mut self, address: Address) -> io::Result<()> {
        let is_primary = self.random.draw_bool(0.5) && self.is_tolerable(&[address], Trust::Behind);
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
        let Some(last_offset) = bytes.iter().rposition(|&byte| byte != 0) else { return Ok(()) };
        let offset = self.random.draw_index(last_offset + 1);
        tracing::info!(name, offset, "flipping bits");
        // The log corrects a single bit by itself, and needs a peer for more.
        let bit = 1 << self.random.draw_index(8);
        let mask = self.random.choose_item(&[bit, !bit, !bit]);
        file.write_at(offset as u64, &[bytes[offset] ^ mask])?;
        self.coverage.count(if is_primary { Counter::LogBitFlip } else { Counter::DerivedBitFlip });
        machine.has_flipped_bit = true;
        if is_primary {
            (machine.has_corrupt_log, machine.trust) = (true, Trust::Behind);
        }
        file.sync()
    }

    /// Stops the machine for a change of its disk, with or without a reboot, if that is tolerable.
    fn prepare_disk_change(&mut self, address: Address) -> bool {
        self.update_trust(address.region);
        if !self.is_tolerable(&[address], Trust::Behind) {
            return false;
        }
        if self.random.draw_bool(0.5) {
            self.cut_power(address)
        } else {
            self.kill_process(address)
        }
        self.machines[address].set_disk_fault(None);
        self.machines[address].trust = Trust::Behind;
        self.schedule_restart(address);
        true
    }

    fn wipe_disk(&mut self, address: Address) {
        if self.prepare_disk_change(address) {
            self.coverage.count(Counter::DiskWipe);
            self.machines[address].format_disk(DiskOrigin::Replaced, self.random.draw_bytes());
        }
    }

    fn restore_disk(&mut self, address: Address) -> bool {
        let backup = self.machines[address].backup.take();
        let Some(backup) = backup.filter(|_| self.prepare_disk_change(address)) else {
            return false;
        };
        tracing::info!(%address, "restored a disk");
        let machine = &mut self.machines[address];
        machine.disk = backup.disk;
        if self.planted.bug == Some(PlantedBug::VoteWithRestoredDisk) {
            machine.ports.0.marker.replace(backup.marker);
        }
        self.coverage.count(Counter::DiskRestore);
        self.coverage
            .count_if(machine.ports.0.marker.borrow().is_none(), Counter::UndetectedRestore);
        true
    }

    /// Cuts off the largest minority and saves the disk of one other replica. Later these form a
    /// majority that lacks everything committed in between.
    fn prepare_rollback_election(&mut self, region: RegionId) {
        let mut replicas: Vec<_> = self.list_replicas(region).collect();
        self.random.shuffle_items(&mut replicas);
        let stale = replicas.split_off(replicas.len() / 2 + 1);
        let until_us = self.now_us + self.random.draw_uniform(SECOND_US..=2 * SECOND_US);
        self.cut_paths(&stale, &replicas, until_us);
        self.cut_paths(&replicas, &stale, until_us);
        self.machines[replicas[0]].save_backup();
        self.schedule_event(
            until_us,
            Event::Fault(FaultStep::ElectWithRollback(replicas[0], stale)),
        );
    }

    fn elect_with_rollback(&mut self, restored: Address, stale: &[Address]) {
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

    fn cut_paths(&mut self, senders: &[Address], recipients: &[Address], until_us: u64) {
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
