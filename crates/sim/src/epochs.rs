//! An operator who recovers regions with the production coordinator, and is often interrupted.
//!
//! A restored region needs that. So do 2 or 3 voters with a damaged disk and a power loss, and a
//! region of any size that lacks both a voter and a proven majority. All others must resume by
//! themselves.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use zledger_consensus::RecoveryState;
use zledger_replica::Service;
use zledger_replica::epoch::{
    RecoveryOptions, RecoveryOutcome, RecoveryStep, RecoveryTransport, ReplicaReport,
    recover_region,
};
use zledger_types::RegionId;

use crate::coverage::Counter;
use crate::machine::Address;
use crate::process::VirtualPorts;
use crate::scenario::{MILLISECOND_US, SECOND_US};
use crate::world::{Event, START_UNIX_MS, World};

const MAX_SMALL_VOTER_COUNT: u8 = 3;
const POLL_INTERVAL_US: u64 = 10 * MILLISECOND_US;
const RETRY_DELAY_US: u64 = 300 * MILLISECOND_US;
/// The operator leaves a started epoch this long to elect a leader, which slow disks can take.
const ELECTION_WAIT_US: u64 = 40 * SECOND_US;
/// The probability that the operator abandons a recovery at one poll.
const INTERRUPTION_PROBABILITY: f64 = 0.08;
/// A run with a power cut has this much longer a safety phase.
const POWER_CUT_DURATION_US: u64 = 12 * SECOND_US;

#[derive(Clone, Debug)]
pub(crate) enum EpochStep {
    /// Cuts the power of a region, and keeps a minority of its hosts down.
    CutPower,
    ReturnHosts(Vec<Address>),
    Poll(RegionId),
}

type Attempt = Pin<Box<dyn Future<Output = Result<RecoveryOutcome, String>>>>;

/// A region that the operator attends to.
#[derive(Default)]
pub(crate) struct PendingRecovery {
    /// Whether the region was restored, so that the operator accepts the loss that it declares.
    is_restored: bool,
    accepted_loss_height: Option<u64>,
    /// The base height of the last epoch that a command has tried to start, or 0.
    base_height: Rc<Cell<u64>>,
    /// Whether the last poll of a command has tried to start an epoch that accepts a loss.
    has_lossy_start: Rc<Cell<bool>>,
    /// The running command, and the start time of each process at its beginning.
    attempt: Option<(Attempt, Vec<Option<u64>>)>,
    next_attempt_us: u64,
}

struct Services {
    replicas: BTreeMap<u8, Service<VirtualPorts>>,
    base_height: Rc<Cell<u64>>,
    has_lossy_start: Rc<Cell<bool>>,
}

impl RecoveryTransport for Services {
    async fn run_step(&self, replica: u8, step: RecoveryStep) -> Result<ReplicaReport, String> {
        let service = self.replicas.get(&replica).ok_or("it is down")?;
        if let RecoveryStep::Start(record) = &step {
            self.base_height.set(record.start.base.index);
            self.has_lossy_start.set(record.start.may_lack_commits);
        }
        service
            .run_recovery_step(step, Default::default(), Vec::new())
            .await
            .map_err(|error| format!("{error:?}"))
    }
}

impl World {
    /// Schedules a power cut with dead hosts in every ninth seed whose regions keep their disks.
    pub fn plan_power_cut(&mut self) {
        let scenario = &mut self.scenario;
        if self.seed % 9 == 2
            && scenario.outage_us.is_none()
            && !scenario.loses_regions
            && !scenario.has_recovery_quorum
            && !scenario.omits_small_region_recovery
        {
            let delay_us = self.random.draw_uniform(2 * SECOND_US..=scenario.safety_end_us);
            scenario.safety_end_us += POWER_CUT_DURATION_US;
            self.schedule_epoch_step(delay_us, EpochStep::CutPower);
        }
    }

    pub fn run_epoch_step(&mut self, step: EpochStep) {
        match step {
            EpochStep::CutPower => self.cut_power_with_dead_hosts(),
            EpochStep::ReturnHosts(hosts) => {
                for address in hosts {
                    self.machines[address].is_retired = false;
                    self.schedule_restart(address);
                }
            }
            EpochStep::Poll(region) => self.poll_recovery(region),
        }
    }

    fn schedule_epoch_step(&mut self, delay_us: u64, step: EpochStep) {
        self.schedule_event(self.now_us + delay_us, Event::Epoch(step));
    }

    fn cut_power_with_dead_hosts(&mut self) {
        let region = self.draw_region();
        self.update_recovery_state(region);
        let (replicas, mut voters) =
            (Vec::from_iter(self.list_replicas(region)), self.list_voters(region));
        if voters.len() < 3 || !self.is_tolerable(&replicas, RecoveryState::Unverified) {
            return;
        }
        let dead_count = 1 + self.random.draw_index((voters.len() - 1) / 2);
        let dead = (0..dead_count).map(|_| voters.remove(self.random.draw_index(voters.len())));
        let dead = Vec::from_iter(dead);
        for &address in &replicas {
            self.cut_power(address);
            self.machines[address].is_retired |= dead.contains(&address);
            self.schedule_restart(address);
        }
        let delay_us = self.random.draw_uniform(5 * SECOND_US..=POWER_CUT_DURATION_US - SECOND_US);
        self.schedule_epoch_step(delay_us, EpochStep::ReturnHosts(dead));
        self.begin_recovery(region, false);
    }

    /// Makes the operator recover `region` until it has a leader, and no sealed replica.
    pub fn begin_recovery(&mut self, region: RegionId, is_restored: bool) {
        let recovery = PendingRecovery { is_restored, ..PendingRecovery::default() };
        if self.recoveries.insert(region, recovery).is_none() {
            self.schedule_epoch_step(POLL_INTERVAL_US, EpochStep::Poll(region));
        }
    }

    /// Begins a recovery if `region` has a damaged disk or waits for a retired voter, or if an
    /// interrupted one has left a replica sealed.
    pub fn recover_if_needed(&mut self, region: RegionId) {
        let voters = self.list_voters(region);
        let live = Vec::from_iter(voters.iter().filter(|&&it| !self.machines[it].is_retired));
        let has_state = |address: Address, state| self.machines[address].recovery_state == state;
        let recovered_count =
            live.iter().filter(|&&&it| has_state(it, RecoveryState::Recovered)).count();
        let lacks_voter = live.len() < voters.len() && 2 * recovered_count < voters.len();
        let is_small_and_damaged = self.scenario.changes_members
            && !self.scenario.omits_small_region_recovery
            && self.scenario.min_voter_count <= MAX_SMALL_VOTER_COUNT
            && self.list_replicas(region).any(|it| has_state(it, RecoveryState::DataLost));
        // A replica that has joined an epoch is behind until it catches up, whatever its disk has.
        let lacks_joined_voters = self.list_services(region).any(|(_, service)| {
            let status = service.get_status();
            status.epoch > 0 && status.waiting_for.is_some_and(|it| it.contains("too many disks"))
        });
        if !self.recoveries.contains_key(&region)
            && !self.readmission.has_wrong_restore(region)
            && (self.has_sealed_member(region)
                || ((lacks_voter || is_small_and_damaged || lacks_joined_voters)
                    && !self.has_leader(region)))
        {
            self.begin_recovery(region, false);
        }
    }

    pub fn list_services(
        &self,
        region: RegionId,
    ) -> impl Iterator<Item = (u8, &Service<VirtualPorts>)> {
        self.list_replicas(region).filter_map(|address| {
            Some((address.replica, &self.machines[address].process.as_ref()?.replica.service))
        })
    }

    fn has_leader(&self, region: RegionId) -> bool {
        self.list_services(region).any(|(replica, service)| service.get_leader() == Some(replica))
    }

    /// A sealed replica of the leader's epoch joins by itself.
    fn has_sealed_member(&self, region: RegionId) -> bool {
        let members = self.checker.get_membership(region).get_current().members.clone();
        let services = self.list_services(region).filter(|it| members.contains_key(&it.0));
        services.into_iter().any(|(_, service)| {
            service.get_status().waiting_for.is_some_and(|reason| reason.contains("sealed for"))
        })
    }

    pub fn list_start_times(&self, region: RegionId) -> Vec<Option<u64>> {
        let processes = self.list_replicas(region).map(|it| self.machines[it].process.as_ref());
        processes.map(|process| Some(process?.started_at_us)).collect()
    }

    fn poll_recovery(&mut self, region: RegionId) {
        let mut recovery = self.recoveries.remove(&region).expect("each poll has a recovery");
        if recovery.attempt.is_none() {
            if self.has_leader(region) && !self.has_sealed_member(region) {
                return;
            }
            if self.now_us >= recovery.next_attempt_us {
                recovery.attempt = self.create_attempt(region, &recovery);
            }
        }
        if let Some((mut attempt, start_times)) = recovery.attempt.take() {
            recovery.next_attempt_us = self.now_us + RETRY_DELAY_US;
            // The service of a process that has ended must not be used.
            if start_times != self.list_start_times(region)
                || self.random.draw_bool(INTERRUPTION_PROBABILITY)
            {
                self.coverage
                    .count_if(self.has_sealed_member(region), Counter::InterruptedRecovery);
            } else {
                match attempt.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
                    Poll::Pending => recovery.attempt = Some((attempt, start_times)),
                    Poll::Ready(result) => self.finish_attempt(region, &mut recovery, result),
                }
                let has_lossy_start = recovery.has_lossy_start.take();
                for address in self.list_replicas(region) {
                    self.machines[address].is_joining_epoch |= has_lossy_start;
                    for effect in self.machines[address].ports.0.effects.take() {
                        self.route_effect(address, effect);
                    }
                }
            }
        }
        let delay_us = if recovery.attempt.is_some() { POLL_INTERVAL_US } else { RETRY_DELAY_US };
        self.recoveries.insert(region, recovery);
        self.schedule_epoch_step(delay_us, EpochStep::Poll(region));
    }

    fn is_disk_intact(&self, address: Address) -> bool {
        let machine = &self.machines[address];
        !machine.is_retired && machine.recovery_state != RecoveryState::DataLost
    }

    /// Returns whether the replicas cannot show that a recovery is lossless, although half of the
    /// disks are intact: the region is new, voters have yet to catch up in an epoch, or no log has the
    /// base of the last epoch any more.
    fn is_proof_missing(&self, region: RegionId, is_below_base: bool) -> bool {
        let voters = self.list_voters(region);
        let is_counted =
            |&&it: &&Address| self.is_disk_intact(it) && !self.machines[it].is_joining_epoch;
        let has_late_voters = 2 * voters.iter().filter(is_counted).count() < voters.len();
        // A retired host with a longer log would be quarantined, so the operator waits for it.
        let has_all_hosts = self.list_replicas(region).all(|it| !self.machines[it].is_retired);
        self.checker.get_height(region) == 0
            || (has_all_hosts && (has_late_voters || is_below_base))
    }

    /// The operator states that no disk was restored undetectably, and so waits while that is false
    /// of more than half of the voters.
    fn create_attempt(
        &mut self,
        region: RegionId,
        recovery: &PendingRecovery,
    ) -> Option<(Attempt, Vec<Option<u64>>)> {
        let voters = self.list_voters(region);
        let is_intact = |address: &&Address| self.is_disk_intact(**address);
        if !recovery.is_restored && 2 * voters.iter().filter(is_intact).count() < voters.len() {
            return None;
        }
        let services = self.list_services(region).map(|(replica, it)| (replica, it.clone()));
        let services = Services {
            replicas: services.collect(),
            base_height: recovery.base_height.clone(),
            has_lossy_start: recovery.has_lossy_start.clone(),
        };
        let retired = self.list_replicas(region).filter(|&it| self.machines[it].is_retired);
        let absent_replicas = BTreeSet::from_iter(retired.map(|address| address.replica));
        let options = RecoveryOptions {
            replicas: services.replicas.keys().copied().collect(),
            absent_replicas,
            statement: "simulated".to_owned(),
            accepted_loss_height: recovery.accepted_loss_height,
            time_ms: START_UNIX_MS + self.now_us / 1000,
            random: self.random.draw_u64(),
            ..RecoveryOptions::default()
        };
        let attempt = Box::pin(async move { recover_region(&services, &options).await });
        Some((attempt, self.list_start_times(region)))
    }

    fn finish_attempt(
        &mut self,
        region: RegionId,
        recovery: &mut PendingRecovery,
        result: Result<RecoveryOutcome, String>,
    ) {
        match result {
            Ok(RecoveryOutcome { record, .. }) => {
                tracing::info!(%region, "{}", record.format_reason());
                self.coverage.count_if(!record.start.may_lack_commits, Counter::LosslessRecovery);
                recovery.next_attempt_us = self.now_us + ELECTION_WAIT_US;
            }
            Err(cause) => {
                tracing::info!(%region, cause, "a recovery was refused");
                let height =
                    cause.rsplit_once("--accept-loss-above ").and_then(|it| it.1.parse().ok());
                let is_below_base = height.is_some_and(|it| it < recovery.base_height.get());
                let mut findings = cause.lines().filter(|line| line.starts_with("  "));
                let lists_loss = findings.any(|line| !line.contains("too few disks are intact"));
                // The checker permits a loss only after a restore.
                if recovery.is_restored
                    || (!lists_loss && self.is_proof_missing(region, is_below_base))
                {
                    recovery.accepted_loss_height = height;
                }
            }
        }
    }
}
