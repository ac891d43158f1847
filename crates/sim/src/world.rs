//! The virtual clock, the event queue, and the scheduling of every replica's threads.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, Hash};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use foldhash::quality::FixedState;
use zledger_replica::{
    ActorKind, ConsensusInput, Effect, ExecutorInput, GatewayInput, MirrorInput, PeerMessage,
    WanCommand, WanInput,
};
use zledger_types::{Control, Genesis, LinkMode, PublicKey, Region, RegionId, Signer, SigningKey};

use crate::budget::Budget;
use crate::check::{Checker, Verdict, fail};
use crate::client::Job;
use crate::clocks::ClockHistory;
use crate::coverage::{Counter, Coverage};
use crate::epochs::{EpochStep, PendingRecovery};
use crate::event_queue::EventQueue;
use crate::faults::FaultStep;
use crate::injected::Injected;
use crate::lan::Lan;
use crate::machine::{Address, Machine, Machines};
use crate::process::Thread;
use crate::random::Random;
use crate::readmission::Readmission;
use crate::scenario::{MILLISECOND_US, Scenario};
use crate::slow_replicas::Throttles;
use crate::upgrade::UpgradeState;
use crate::wan::{Wan, WanEvent};
use crate::workload::{Workload, get_bank};
use crate::{Options, Report, logs};

/// The true Unix time at virtual time 0.
pub(crate) const START_UNIX_MS: u64 = 1_800_000_000_000;

/// A warning with one of these words reports bad data, which needs a disk fault.
const DISTRUST_WORDS: [&str; 6] =
    ["dropp", "damaged", "discard", "cannot", "skipped", "release plan"];
/// What a replica logs about a head of an epoch whose approval it has not executed.
const EARLY_EPOCH_WARNINGS: [&str; 2] = ["an epoch that is not approved", "with an invalid cut"];

pub(crate) enum Event {
    Step(Address, Thread),
    /// A message arrives at the replica with the index.
    Message(Address, u8, Box<PeerMessage>),
    /// Another input arrives from the region's network.
    Input(Address, Box<Effect>),
    Wan(WanEvent),
    Start(Address),
    /// A process ends after the failure of a thread.
    Exit(Address),
    Operation,
    Retry(Box<Job>),
    Fault(FaultStep),
    /// The next step of a region's loss and readmission.
    Readmission,
    /// The next step of a power cut or of the operator's recovery, which outlasts the faults.
    Epoch(EpochStep),
}

pub(crate) struct World {
    pub seed: u64,
    pub now_us: u64,
    pub random: Random,
    pub scenario: Scenario,
    pub genesis: Arc<Genesis>,
    pub machines: Machines,
    pub lan: Lan,
    pub wan: Wan,
    pub workload: Workload,
    pub checker: Checker,
    pub coverage: Coverage,
    pub injected: Injected,
    pub clocks: ClockHistory,
    pub upgrade: UpgradeState,
    pub throttles: Throttles,
    pub readmission: Readmission,
    pub recoveries: BTreeMap<RegionId, PendingRecovery>,
    budget: Budget,
    events: EventQueue<Event>,
    trace_hash: u64,
}

impl World {
    pub fn new(seed: u64, options: &Options) -> Self {
        let mut random = Random::new(seed);
        let scenario = Scenario::generate(seed, &mut random, options);
        tracing::info!(?scenario);
        let (genesis, machines) = create_cluster(&scenario, &mut random);
        let coverage = Coverage::new();
        Self {
            seed,
            now_us: 0,
            lan: Lan::new(&scenario),
            wan: Wan::new(&scenario, &mut random),
            workload: Workload::default(),
            checker: Checker::new(Arc::new(Genesis::clone(&genesis)), coverage.clone()),
            clocks: ClockHistory::default(),
            injected: Injected::new(options.injected_bug),
            upgrade: UpgradeState::default(),
            throttles: Throttles::default(),
            readmission: Readmission::default(),
            recoveries: BTreeMap::new(),
            budget: Budget::new(&scenario, options.max_event_count),
            events: EventQueue::default(),
            trace_hash: 0,
            random,
            scenario,
            genesis,
            machines,
            coverage,
        }
    }

    pub fn run(mut self) -> Report {
        let verdict =
            catch_unwind(AssertUnwindSafe(|| self.run_phases())).unwrap_or_else(|panic| {
                let formatted = panic.downcast_ref::<String>().map(String::as_str);
                let message = formatted.or(panic.downcast_ref::<&str>().copied());
                fail!(Stability, "panic: {}", message.unwrap_or_default())
            });
        Report {
            seed: self.seed,
            size: (self.scenario.region_count, self.scenario.replica_count),
            violation: verdict.err(),
            elapsed_us: self.now_us,
            trace_hash: self.trace_hash,
            counts: self.coverage.get_counts(),
        }
    }

    /// Processes the events before `end_us`.
    pub fn run_until(&mut self, end_us: u64) -> Verdict {
        while let Some((time_us, event)) = self.events.pop_before(end_us) {
            self.now_us = time_us;
            self.budget.charge_event()?;
            self.handle_event(event)?;
        }
        self.now_us = end_us;
        Ok(())
    }

    pub fn schedule_event(&mut self, time_us: u64, event: Event) {
        self.events.push(time_us, event);
    }

    /// Drops the messages that are on their way between the replicas of `region`.
    pub fn drop_lan_messages(&mut self, region: RegionId) {
        self.events
            .remove_all(|event| matches!(event, Event::Message(from, ..) if from.region == region));
    }

    /// Schedules a recurring event, which a long outage delays.
    pub fn schedule_timer(&mut self, delay_us: u64, event: Event) {
        let time_us = self.scenario.add_timer_slack(&mut self.random, self.now_us + delay_us);
        self.schedule_event(time_us, event);
    }

    pub fn record_trace(&mut self, value: impl Hash) {
        self.trace_hash = FixedState::default().hash_one((self.trace_hash, self.now_us, value));
    }

    pub fn is_safety_phase(&self) -> bool {
        self.now_us < self.scenario.safety_end_us
    }

    /// Includes learners, and machines that were removed or are yet to be added.
    pub fn list_replicas(&self, region: RegionId) -> impl Iterator<Item = Address> + use<> {
        (0..self.machines.0[region.index()].len() as u8)
            .map(move |replica| Address { region, replica })
    }

    pub fn list_addresses(&self) -> Vec<Address> {
        self.genesis.region_ids().flat_map(|region| self.list_replicas(region)).collect()
    }

    pub fn draw_region(&mut self) -> RegionId {
        RegionId(self.random.draw_index(self.scenario.region_count.into()) as u8)
    }

    /// Returns `region` itself if there is no other.
    pub fn draw_other_region(&mut self, region: RegionId) -> RegionId {
        let count = self.scenario.region_count;
        let offset = self.random.draw_uniform(1..=u64::from(count.max(2) - 1)) as u8;
        RegionId((region.0 + offset) % count)
    }

    /// Schedules a step of `thread` after the delay that a real scheduler would add.
    pub fn wake_thread(&mut self, address: Address, thread: Thread) {
        let max_delay_us = match thread {
            _ if self.random.draw_bool(self.scenario.preemption_probability) => 50 * MILLISECOND_US,
            Thread::Actor(ActorKind::Log) => self.scenario.sync_delay_us,
            _ => self.scenario.actor_delay_us,
        };
        let time_us = self.now_us + self.random.draw_uniform(1..=max_delay_us);
        self.schedule_step(address, thread, time_us);
    }

    /// Queues an input for its thread at `address`, or passes it to a network.
    pub fn route_effect(&mut self, address: Address, effect: Effect) {
        let thread = match effect {
            Effect::Peer((replica, message)) => {
                return self.send_on_lan(address, replica, message);
            }
            Effect::Wan(command) => return self.execute_wan_command(address, command),
            _ => Thread::Actor(effect.get_recipient().expect("it is no message to a network")),
        };
        let Some(process) = &mut self.machines[address].process else { return };
        if let Some((class, _)) = effect.get_shedding_cost()
            && self.now_us < process.shedding_until_us[class as usize]
        {
            return self.coverage.count(Counter::InputShed);
        }
        let inputs = &mut process.threads[thread.index()].inputs;
        inputs.push_back(effect);
        if inputs.len() == 1 {
            self.wake_thread(address, thread);
        }
    }

    pub fn send_wan_input(&mut self, address: Address, peer: RegionId, input: WanInput) {
        self.route_effect(address, GatewayInput::Wan(peer, input).into());
    }

    pub fn check_warnings(&self, address: Address) -> Verdict {
        let machine = &self.machines[address];
        let is_expected = machine.disk_fault.is_some()
            || machine.has_damaged_file()
            || machine.has_failed_process();
        // Reads of archived blocks fail during an outage of the archive, and until they retry it.
        let is_archive_outage = |line: &str| {
            line.contains(" is archived: ") && self.coverage.has_reached(Counter::ArchiveOutage)
        };
        // A deposed leader whose consensus actor is stalled can meet a readmitted region before the
        // approval.
        let is_early_epoch = |line: &str| {
            EARLY_EPOCH_WARNINGS.iter().any(|warning| line.contains(warning))
                && self.lacks_approval(address)
        };
        let is_distrust = |line: &String| {
            DISTRUST_WORDS.iter().any(|word| line.contains(word))
                && !is_archive_outage(line)
                && !is_early_epoch(line)
        };
        match logs::take_warnings().into_iter().find(is_distrust) {
            Some(line) if !is_expected => {
                fail!(Stability, "replica {address} logged {line}")
            }
            _ => Ok(()),
        }
    }

    /// Returns whether the replica has yet to execute an approval that its region has committed.
    fn lacks_approval(&self, address: Address) -> bool {
        let Some(process) = &self.machines[address].process else { return false };
        let readmissions = &process.replica.service.get_administration().readmissions;
        let mut peers = self.genesis.region_ids().filter(|&peer| peer != address.region);
        peers.any(|peer| readmissions.get_epoch(peer) < self.checker.get_approved_epoch(peer))
    }

    fn handle_event(&mut self, event: Event) -> Verdict {
        let address = match event {
            Event::Step(address, _) | Event::Start(address) => Some(address),
            _ => None,
        };
        logs::set_current_step(self.now_us, address);
        match event {
            Event::Step(address, thread) => self.run_step(address, thread)?,
            Event::Message(from, to, message) => self.deliver_on_lan(from, to, *message),
            Event::Input(address, input) => self.route_effect(address, *input),
            Event::Wan(event) => self.handle_wan_event(event),
            Event::Start(address) => self.start_process(address)?,
            Event::Epoch(step) => self.run_epoch_step(step),
            Event::Readmission => self.continue_readmission()?,
            Event::Exit(address) => self.exit_failed_process(address),
            Event::Retry(job) if job.is_required || self.is_safety_phase() => self.start_job(*job),
            Event::Operation if self.is_safety_phase() => self.generate_operation(),
            Event::Fault(step) if self.is_safety_phase() => self.run_fault_step(step),
            Event::Retry(_) | Event::Operation | Event::Fault(_) => {}
        }
        Ok(())
    }

    fn schedule_step(&mut self, address: Address, thread: Thread, time_us: u64) {
        let Some(process) = &mut self.machines[address].process else { return };
        let due_us = &mut process.threads[thread.index()].due_us;
        if due_us.is_none_or(|due_us| time_us < due_us) {
            *due_us = Some(time_us);
            self.schedule_event(time_us, Event::Step(address, thread));
        }
    }

    fn run_step(&mut self, address: Address, thread: Thread) -> Verdict {
        let (now_us, machine) = (self.now_us, &mut self.machines[address]);
        machine.set_clocks(now_us);
        let Some(process) = &mut machine.process else { return Ok(()) };
        let state = &mut process.threads[thread.index()];
        if state.due_us.take_if(|due_us| *due_us == now_us).is_none() || state.has_failed {
            return Ok(());
        }
        let resume_us = (state.stalled_until_us.max(process.paused_until_us))
            .max(self.throttles.get_resume_us(address, now_us));
        if resume_us > now_us {
            let delay_us = self.random.draw_uniform(0..=self.scenario.actor_delay_us);
            self.schedule_step(address, thread, resume_us + delay_us);
            return Ok(());
        }
        if let Some(effects) = state.effects_after_sync.take() {
            self.wake_thread(address, thread);
            return self.emit_effects(address, effects);
        }
        // A thread may poll after any prefix of its queue.
        let queued_count = state.inputs.len();
        let is_partial = queued_count > 1 && self.random.draw_bool(0.2);
        let count = if is_partial { self.random.draw_index(queued_count) } else { queued_count };
        let previous_sync_count = self.coverage.get_count(Counter::FileSync);
        machine.outbox_wait_count.store(0, Ordering::Relaxed);
        let result = process.run_step(thread, count, &machine.ports);
        let sync_count = self.coverage.get_count(Counter::FileSync) - previous_sync_count;
        if thread == Thread::Actor(ActorKind::Gateway)
            && machine.outbox_wait_count.load(Ordering::Relaxed) > 0
 // The closure of a stopped channel uses `read_channel_batch_blocking`.
 && !self.checker.may_close_channel(address.region)
        {
            fail!(Stability, "the gateway of replica {address} waited for a read of the outbox");
        }

        let wake_us = result.map(|time_us| time_us.map(|time_us| process.started_at_us + time_us));
        let replies = std::mem::take(&mut process.clients.completed);
        let is_client_woken = process.clients.take_wake_flag();
        let mut effects = machine.ports.0.effects.take();
        let sync_end_us = self.throttles.get_sync_end_us(address, sync_count, now_us);
        // In the server, a request's sync blocks only that request.
        if sync_end_us > now_us && thread != Thread::Service && wake_us.is_ok() {
            let state = &mut process.threads[thread.index()];
            state.stalled_until_us = sync_end_us;
            state.effects_after_sync = Some(std::mem::take(&mut effects));
            self.schedule_step(address, thread, sync_end_us);
        }
        if thread == Thread::Actor(ActorKind::Maintenance) && wake_us.is_ok() {
            self.machines[address].observe_record_poll();
        }
        self.record_trace((address, thread, effects.len()));
        self.emit_effects(address, effects)?;
        replies.into_iter().try_for_each(|(job, at, reply)| self.finish_job(job, at, &reply))?;
        self.check_warnings(address)?;
        if is_client_woken {
            self.wake_thread(address, Thread::Service);
        }
        match wake_us {
            Err(error) => return self.handle_failure(address, Some(thread), &error),
            Ok(_) if is_partial => self.wake_thread(address, thread),
            Ok(Some(wake_us)) => self.set_timer(address, thread, wake_us),
            Ok(None) => {}
        }
        Ok(())
    }

    fn emit_effects(&mut self, address: Address, effects: Vec<Effect>) -> Verdict {
        for effect in effects {
            self.observe_effect(address, &effect)?;
            self.check_versions(address, &effect)?;
            self.trigger_fault(address, &effect);
            let effect = self.intercept_effect(address, effect);
            self.route_effect(address, effect);
        }
        Ok(())
    }

    fn set_timer(&mut self, address: Address, thread: Thread, wake_us: u64) {
        if wake_us <= self.now_us {
            self.wake_thread(address, thread);
        } else if self.scenario.has_exact_timers {
            self.schedule_step(address, thread, wake_us);
        } else {
            let time_us = self.scenario.add_timer_slack(&mut self.random, wake_us);
            self.schedule_step(address, thread, time_us);
        }
    }

    /// Shows an effect to the checker and the coverage.
    fn observe_effect(&mut self, address: Address, effect: &Effect) -> Verdict {
        if let Effect::Log(batch) = effect {
            batch
                .entries
                .iter()
                .try_for_each(|entry| self.check_entry_times(address.region, entry))?;
        }
        let (checker, coverage, region) = (&mut self.checker, &self.coverage, address.region);
        match effect {
            Effect::Executor(ExecutorInput::Execute { entries, .. }) => {
                entries.iter().try_for_each(|entry| checker.check_entry(region, entry))?;
            }
            Effect::Wan(WanCommand::Send(to, ..)) => {
                self.budget.charge_message(self.now_us, region, *to)?;
            }
            Effect::Gateway(GatewayInput::Head(head, ..)) => checker.check_head(head)?,
            Effect::Mirror(MirrorInput::SigningPoint(changes, ..)) => {
                checker.check_changes(region, changes)?;
            }
            Effect::Peer((_, PeerMessage::Repair(_))) => coverage.count(Counter::LogRepairMessage),
            Effect::Peer((_, PeerMessage::ConsensusActor(message)))
                if message.is_compact_append() =>
            {
                coverage.count(Counter::CompactAppend);
            }
            Effect::Mirror(MirrorInput::Scan(_)) => coverage.count(Counter::MirrorScan),
            Effect::Gateway(GatewayInput::Leadership(Some(leadership))) if leadership.term > 1 => {
                coverage.count(Counter::LeaderChange);
                coverage.count_if(
                    checker.count_open_holds(|source, _| source == region) > 0,
                    Counter::LeaderChangeWithOpenHolds,
                );
            }
            Effect::ConsensusActor(ConsensusInput::Propose(_, Control::SetLinkState(_, link))) => {
                let is_flush =
                    link.changed_at_ms != self.machines[address].ports.0.now.get().unix_ms;
                match link.mode {
                    LinkMode::Autonomous if is_flush => coverage.count(Counter::AutonomousFlush),
                    LinkMode::Autonomous => coverage.count(Counter::AutonomousMode),
                    LinkMode::Reconciling => coverage.count(Counter::ReconcilingMode),
                    LinkMode::Connected => {}
                }
            }
            Effect::Log(batch) => {
                if let (Some(process), Some(first)) =
                    (&mut self.machines[address].process, batch.entries.first())
                {
                    coverage
                        .count_if(first.index <= process.written_index, Counter::LogSuffixReplaced);
                    process.written_index = first.index + batch.entries.len() as u64 - 1;
                }
            }
            _ => {}
        }
        Ok(())
    }
}

fn create_cluster(scenario: &Scenario, random: &mut Random) -> (Arc<Genesis>, Machines) {
    let mut create_keys = |_| -> Vec<_> {
        (0..scenario.replica_count).map(|_| SigningKey::from_bytes(&random.draw_bytes())).collect()
    };
    let keys: Vec<_> = (0..scenario.region_count).map(&mut create_keys).collect();
    let regions = (0..).map(RegionId).zip(&keys).map(|(region, keys)| Region {
        name: format!("r{region}"),
        banks: vec![get_bank(region)],
        replica_keys: keys.iter().map(PublicKey::from).collect(),
    });
    let version = scenario.initial_version;
    let genesis = Genesis::with_protocol_version(regions.collect(), version)
        .expect("the size is within the limits");
    let machines = genesis.region_ids().zip(keys).map(|(region, keys)| {
        let create_machine = |(replica, key)| {
            Machine::new(Signer { ledger: genesis.id(), region, replica, key }, random.draw_bytes())
        };
        (0..).zip(keys).map(create_machine).collect()
    });
    let machines = Machines(machines.collect());
    (Arc::new(genesis), machines)
}
