//! Slow disks and starved processes: as faults of the safety phase, and as a phase of their own that
//! checks which replica leads.

use std::collections::HashMap;

use zledger_types::RegionId;
use zledger_types::service::ReplicaStatus;

use crate::Violation;
use crate::check::{Verdict, require};
use crate::coverage::Counter;
use crate::faults::FaultKind;
use crate::machine::Address;
use crate::scenario::{MILLISECOND_US, SECOND_US};
use crate::upgrade::UpgradePlan;
use crate::world::{Event, World};

const MAX_SYNC_US: u64 = 4 * SECOND_US;
/// From a leader's crash to the next commit.
const MAX_ELECTION_SYNC_COUNT: u64 = 20;
/// From the leader's starvation, or from its first slow write, to the next leader.
const MAX_LEADERSHIP_TRANSFER_US: u64 = 3 * SECOND_US;
/// A starved process runs for a twentieth of this.
const CPU_PERIOD_US: u64 = 100 * MILLISECOND_US;

/// The limits of each machine. They outlast its processes.
#[derive(Default)]
pub(crate) struct Throttles(HashMap<Address, Throttle>);

#[derive(Clone, Copy, Default)]
struct Throttle {
    sync_us: u64,
    slow_until_us: u64,
    starved_until_us: u64,
    /// The offset of the machine's share within [`CPU_PERIOD_US`].
    cpu_offset_us: u64,
}

impl Throttles {
    /// Returns when `sync_count` syncs that begin at `now_us` end.
    pub fn get_sync_end_us(&self, address: Address, sync_count: u64, now_us: u64) -> u64 {
        let Some(throttle) = self.0.get(&address) else { return now_us };
        (now_us + sync_count * throttle.sync_us).min(throttle.slow_until_us).max(now_us)
    }

    /// Returns the first time from `now_us` on at which the machine's process gets CPU time.
    pub fn get_resume_us(&self, address: Address, now_us: u64) -> u64 {
        let Some(throttle) = self.0.get(&address) else { return now_us };
        let phase_us = (now_us + throttle.cpu_offset_us) % CPU_PERIOD_US;
        let wait_us = if phase_us < CPU_PERIOD_US / 20 { 0 } else { CPU_PERIOD_US - phase_us };
        (now_us + wait_us).min(throttle.starved_until_us).max(now_us)
    }
}

/// Returns the weights of these faults. They take no random draw, so other seeds keep their runs.
pub(crate) fn list_fault_weights(seed: u64) -> &'static [(FaultKind, u64)] {
    match seed % 7 {
        0 | 1 | 6 => &[(FaultKind::SlowDisks, 5), (FaultKind::Starvation, 3)],
        _ => &[],
    }
}

impl World {
    pub fn slow_down_disks(&mut self, addresses: &[Address], sync_us: u64, until_us: u64) {
        self.coverage.count(Counter::SlowDisk);
        for &address in addresses {
            let throttle = self.throttles.0.entry(address).or_default();
            (throttle.sync_us, throttle.slow_until_us) = (sync_us, until_us);
        }
    }

    pub fn draw_sync_us(&mut self) -> u64 {
        self.random.draw_logarithmic(100 * MILLISECOND_US..=MAX_SYNC_US)
    }

    pub fn starve_processes(&mut self, addresses: &[Address], until_us: u64) {
        self.coverage.count(Counter::Starvation);
        let (shared_us, is_shared) = (self.random.draw_u64() >> 1, self.random.draw_bool(0.5));
        for &address in addresses {
            let offset_us = if is_shared { shared_us } else { self.random.draw_u64() };
            let throttle = self.throttles.0.entry(address).or_default();
            (throttle.cpu_offset_us, throttle.starved_until_us) =
                (offset_us % CPU_PERIOD_US, until_us);
        }
    }

    /// Runs on a recovered cluster. Returns whether the seed has this phase.
    pub fn check_slow_replicas(&mut self) -> Result<bool, Violation> {
        if !self.seed.is_multiple_of(7) || self.scenario.upgrade_plan == UpgradePlan::Partial {
            return Ok(false);
        }
        let region = self.draw_region();
        let voters = self.list_voters(region);
        if voters.len() < 3 {
            return Ok(false);
        }
        self.coverage.count(Counter::SlowReplicaPhase);
        // Each of these can depose a leader by itself.
        (self.scenario.lan_loss_probability, self.scenario.lan_reorder_probability) = (0.0, 0.0);
        self.scenario.preemption_probability = 0.0;
        self.run_until(self.now_us + SECOND_US)?;
        self.require_stable_leader(region, &voters)?;
        self.require_leadership_transfers(region)?;
        self.require_slow_election(region, &voters)?;
        Ok(true)
    }

    /// The scrub can still find a bit that was flipped in the safety phase. A leader that fails on it
    /// before it loses its term repeats the check, at most once for each flip on its machine.
    fn require_stable_leader(&mut self, region: RegionId, voters: &[Address]) -> Verdict {
        let mut retry_counts = HashMap::<Address, u32>::new();
        let (term, sync_us) = loop {
            let (leader, term) = self.wait_for_leader(region)?;
            let (sync_us, end_us) = (self.draw_sync_us(), self.now_us + 30 * SECOND_US);
            // The followers slow down just after they have committed the leader's first slow write.
            self.slow_down_disks(&[leader], sync_us, end_us);
            self.wait_for_block(region, 2 * SECOND_US)?;
            self.slow_down_disks(voters, sync_us, end_us);
            self.run_until(end_us + SECOND_US)?;
            let (machine, retry_count) =
                (&self.machines[leader], retry_counts.entry(leader).or_default());
            if machine.corruption_failure_term != Some(term)
                || *retry_count == machine.bit_flip_count
            {
                break (term, sync_us);
            }
            *retry_count += 1;
            self.run_recovery()?;
        };
        self.require_term(region, term, &format!("every sync took {sync_us} us"))?;
        // Shorter election timeouts expire between two shares of CPU time.
        if self.scenario.settings.election_timeout_ms * MILLISECOND_US >= 3 * CPU_PERIOD_US {
            self.starve_processes(voters, self.now_us + 10 * SECOND_US);
            self.run_until(self.now_us + 12 * SECOND_US)?;
            self.require_term(region, term, "every process was starved")?;
        }
        Ok(())
    }

    fn require_leadership_transfers(&mut self, region: RegionId) -> Verdict {
        for is_starved in [true, false] {
            let (leader, _) = self.wait_for_leader(region)?;
            let end_us = self.now_us + 2 * MAX_LEADERSHIP_TRANSFER_US;
            if is_starved {
                self.starve_processes(&[leader], end_us);
            } else {
                self.slow_down_disks(&[leader], SECOND_US, end_us);
                self.wait_for_block(region, 2 * SECOND_US)?;
            }
            let condition = format!("leader {leader} is replaced; is_starved: {is_starved}");
            self.wait_within(MAX_LEADERSHIP_TRANSFER_US, &condition, |world| {
                world.find_leader(region).is_some_and(|it| it.replica != leader.replica)
            })?;
            self.run_until(end_us + SECOND_US)?;
        }
        Ok(())
    }

    fn require_slow_election(&mut self, region: RegionId, voters: &[Address]) -> Verdict {
        let (leader, _) = self.wait_for_leader(region)?;
        let sync_us = self.random.draw_uniform(SECOND_US / 2..=2 * SECOND_US);
        let (start_us, timeout_us) = (self.now_us, MAX_ELECTION_SYNC_COUNT * sync_us);
        let probability = self.random.choose_item(&[0.5, 0.8, 1.0]);
        let slow: Vec<_> =
            voters.iter().copied().filter(|_| self.random.draw_bool(probability)).collect();
        self.slow_down_disks(&slow, sync_us, u64::MAX);
        self.kill_process(leader);
        self.wait_within(timeout_us, "slow disks elect a leader", |world| {
            world.find_leader(region).is_some()
        })?;
        self.wait_for_block(region, (start_us + timeout_us).saturating_sub(self.now_us))?;
        self.throttles = Throttles::default();
        self.schedule_event(self.now_us, Event::Start(leader));
        Ok(())
    }

    fn require_term(&self, region: RegionId, expected_term: u64, cause: &str) -> Verdict {
        let term = self.find_leader(region).map(|status| status.term);
        require!(
            term == Some(expected_term),
            Liveness,
            "the leader's term in region {region} went from {expected_term} to {term:?} while {cause}"
        );
        Ok(())
    }

    pub fn find_leader(&self, region: RegionId) -> Option<ReplicaStatus> {
        let processes = self.list_replicas(region).flat_map(|it| &self.machines[it].process);
        let statuses = processes.map(|process| process.replica.service.get_status());
        statuses.filter(|it| it.leader == Some(it.replica)).max_by_key(|it| it.term)
    }

    /// Returns the leader and its term.
    pub fn wait_for_leader(&mut self, region: RegionId) -> Result<(Address, u64), Violation> {
        self.wait_until("there is a leader", |world| world.find_leader(region).is_some())?;
        let status = self.find_leader(region).expect("the condition holds");
        Ok((Address { region, replica: status.replica }, status.term))
    }

    fn wait_for_block(&mut self, region: RegionId, timeout_us: u64) -> Verdict {
        let get_height = |world: &Self| {
            let processes = world.list_replicas(region).flat_map(|it| &world.machines[it].process);
            processes.map(|process| process.replica.service.get_status().height).max()
        };
        let height = get_height(self);
        self.wait_within(timeout_us, "a block commits", |world| get_height(world) > height)
    }
}
