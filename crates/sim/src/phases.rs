//! The course of a run: faults under load, then recovery, which ends with an audit.
//!
//! Repairing everything at once would hide a system that needs every replica and link. So a third
//! of the runs must first recover with some [permanent faults](World::begin_permanent_faults).

use zledger_types::service::{ReceiptMode, ReplicaStatus};
use zledger_types::{LinkMode, RegionId, Request};

use crate::check::{Verdict, fail};
use crate::client::Operation;
use crate::coverage::Counter;
use crate::faults::FaultStep;
use crate::machine::Address;
use crate::process::Process;
use crate::scenario::{HOUR_US, MILLISECOND_US, SECOND_US};
use crate::upgrade::UpgradePlan;
use crate::wan::WanEvent;
use crate::workload::list_account_ids;
use crate::world::{Event, World};

/// The limit for each wait after the faults. The slowest path is a flush, by default after 30 s.
const LIVENESS_TIMEOUT_US: u64 = 60 * SECOND_US;
const POLL_INTERVAL_US: u64 = 100 * MILLISECOND_US;
const AUDITED_TRANSFER_COUNT: usize = 8;

impl World {
    pub fn run_phases(&mut self) -> Verdict {
        let has_loss = self.plan_region_loss();
        let has_restore = has_loss || self.plan_region_restore();
        if !has_restore {
            self.plan_power_cut();
        }
        self.run_safety_phase()?;
        let is_upgrading = self.scenario.upgrade_plan == UpgradePlan::Complete;
        if is_upgrading {
            self.finish_upgrade();
        }
        if has_loss {
            self.finish_readmission()?;
        }
        if self.scenario.changes_members {
            self.settle_members()?;
        }
        if self.random.draw_bool(1.0 / 3.0) {
            // A restored region counts toward a majority only once the others have met without it.
            if has_restore {
                self.run_recovery()?;
            }
            self.begin_permanent_faults();
            self.run_recovery()?;
            self.end_permanent_faults();
        }
        self.run_recovery()?;
        if is_upgrading {
            self.require_activation();
            self.wait_for_replies("every region activates the protocol version")?;
            self.run_recovery()?;
        }
        if self.check_slow_replicas()? {
            self.run_recovery()?;
        }
        self.recover_time()?;
        self.check_recovery_quorum()?;
        self.check_write_stop()
    }

    /// Schedules the start of every replica, and of the clients.
    pub fn start_cluster(&mut self) {
        for address in self.list_addresses() {
            let time_us = self.random.draw_uniform(0..=100 * MILLISECOND_US);
            self.schedule_event(time_us, Event::Start(address));
        }
        self.genesis.region_ids().for_each(|region| self.start_setup(region));
        self.schedule_event(0, Event::Wan(WanEvent::Tick));
        self.schedule_event(SECOND_US / 2, Event::Operation);
    }

    fn run_safety_phase(&mut self) -> Verdict {
        self.start_cluster();
        let first_fault_us = self.random.draw_uniform(0..=3 * SECOND_US);
        self.schedule_event(first_fault_us, Event::Fault(FaultStep::Generate));
        if self.scenario.changes_members {
            self.schedule_event(SECOND_US, Event::Fault(FaultStep::AdministerMembers));
        }
        if self.scenario.has_recovery_quorum {
            self.schedule_event(SECOND_US, Event::Fault(FaultStep::SetRecoveryQuorums));
        }
        if self.scenario.upgrade_plan != UpgradePlan::None {
            self.schedule_event(SECOND_US, Event::Fault(FaultStep::Upgrade));
        }
        if let Some(outage_us) = self.scenario.outage_us.clone() {
            self.schedule_event(outage_us.start, Event::Fault(FaultStep::BeginOutage));
            self.run_until(outage_us.end)?;
            let hours = (outage_us.end - outage_us.start) / HOUR_US;
            let has_backlog = self.checker.count_open_holds(|_, _| true) > 0;
            self.coverage.count_if(has_backlog && hours == 4, Counter::Outage4Hours);
            self.coverage.count_if(has_backlog && hours == 24, Counter::Outage24Hours);
        }
        self.run_until(self.scenario.safety_end_us)?;
        self.stop_faults();
        Ok(())
    }

    /// Waits until no change of members is in progress, or can still be committed.
    fn settle_members(&mut self) -> Verdict {
        for address in self.list_addresses() {
            self.schedule_event(self.now_us, Event::Start(address));
        }
        self.wait_for_replies("the operator's commands are answered")?;
        for region in self.genesis.region_ids() {
            let requests = vec![self.draw_required_transfer(region)];
            self.require_operation(
                region,
                None,
                Operation::Submit(requests, ReceiptMode::Individual),
            );
        }
        self.wait_for_replies("every region accepts a write")?;
        self.wait_until("every member set is endorsed", |world| {
            world
                .genesis
                .region_ids()
                .all(|region| world.checker.get_membership(region).pending.is_none())
        })
    }

    /// Requires all the progress that the permanent faults allow.
    pub fn run_recovery(&mut self) -> Verdict {
        let addresses = self.list_live_addresses();
        addresses
            .iter()
            .for_each(|&address| self.schedule_event(self.now_us, Event::Start(address)));
        self.wait_until("every replica is ready", |world| {
            world.is_true_on(&addresses, |status| status.waiting_for.is_none())
        })?;
        for &Address { region, replica } in &addresses {
            let requests = vec![self.draw_required_transfer(region)];
            let operation = Operation::Submit(requests, ReceiptMode::Individual);
            self.require_operation(region, Some(replica), operation);
        }
        self.wait_for_replies("every replica accepts a write")?;
        self.wait_until("every hold on a working link or detour is resolved", |world| {
            let is_due =
                |from, to| world.has_path(from, to) && !world.is_waiting_for_time(from, to);
            world.checker.count_open_holds(is_due) == 0
        })?;
        self.wait_until("every unsent hold expires", |world| {
            let mut regions = world.genesis.region_ids();
            !regions.any(|it| world.checker.has_overdue_hold(it, world.get_expiry_time_ms(it)))
        })?;
        let regions = self.list_connected_regions();
        let members: Vec<_> =
            addresses.iter().copied().filter(|address| regions.contains(&address.region)).collect();
        self.wait_until("every replica has a checkpoint of everything", |world| {
            let number = world.checker.find_covering_checkpoint(&regions).unwrap_or(u64::MAX);
            world.is_true_on(&members, |status| status.checkpoint >= number)
        })?;
        if regions.len() == self.scenario.region_count.into() {
            self.start_audit(&regions, &addresses);
        }
        self.wait_for_replies("the final reads and proofs succeed")
    }

    /// Omits a local deadline once clocks have stepped, since it can then be undecidable at any time.
    fn draw_required_transfer(&mut self, region: RegionId) -> Request {
        let mut transfer = self.draw_transfer(region);
        let is_local = transfer.credit_account.region() == region;
        transfer.deadline_ms.take_if(|_| is_local && self.has_stepped_clocks());
        Request::Transfer(transfer)
    }

    /// Reads local and remote accounts on every replica, and reads and proves some transfers.
    fn start_audit(&mut self, regions: &[RegionId], addresses: &[Address]) {
        let number = self.checker.find_covering_checkpoint(regions).unwrap_or_default();
        for &Address { region, replica } in addresses {
            let operation = Operation::ReadAccounts(list_account_ids(region).collect());
            self.require_operation(region, Some(replica), operation);
            let peer = self.draw_other_region(region);
            if peer != region {
                let operation = Operation::ReadRemote(self.draw_account(peer), number);
                self.require_operation(region, Some(replica), operation);
            }
        }
        let mut transfers = self.workload.transfers.clone();
        transfers.retain(|transfer| self.checker.is_recorded(transfer.get_key()));
        self.random.shuffle_items(&mut transfers);
        for transfer in transfers.iter().take(AUDITED_TRANSFER_COUNT) {
            let (region, key) = (transfer.debit_account.region(), transfer.get_key());
            self.require_operation(region, None, Operation::ReadTransfer(key));
            self.require_operation(region, None, Operation::Prove(key));
        }
    }

    /// Returns whether the holds of `from` must reach `to`.
    pub fn has_path(&self, from: RegionId, to: RegionId) -> bool {
        self.is_link_up(from, to) || self.has_usable_detour(from, to)
    }

    pub fn list_processes(&self) -> impl Iterator<Item = &Process> {
        self.machines.0.iter().flatten().filter_map(|machine| machine.process.as_ref())
    }

    pub fn describe_processes(&self) -> String {
        self.list_processes().map(describe_process).collect()
    }

    /// Returns whether each replica at `addresses` runs, with a status that satisfies `is_met`.
    pub fn is_true_on(
        &self,
        addresses: &[Address],
        is_met: impl Fn(&ReplicaStatus) -> bool,
    ) -> bool {
        addresses.iter().all(|&address| {
            let process = self.machines[address].process.as_ref();
            process.is_some_and(|process| is_met(&process.replica.service.get_status()))
        })
    }

    /// Waits until the required operations have succeeded, and all others have some reply.
    pub fn wait_for_replies(&mut self, condition: &str) -> Verdict {
        self.wait_until(condition, |world| {
            world.workload.required_count == 0
                && world.list_processes().all(|process| process.clients.is_idle())
        })
    }

    pub fn wait_until(&mut self, condition: &str, is_met: impl Fn(&Self) -> bool) -> Verdict {
        self.wait_within(LIVENESS_TIMEOUT_US, condition, is_met)
    }

    pub fn wait_within(
        &mut self,
        timeout_us: u64,
        condition: &str,
        is_met: impl Fn(&Self) -> bool,
    ) -> Verdict {
        let start_us = self.now_us;
        while !is_met(self) {
            if self.now_us >= start_us + timeout_us {
                let lines = self.describe_processes();
                fail!(Liveness, "timed out waiting until {condition}{lines}");
            }
            self.genesis.region_ids().for_each(|region| self.recover_if_needed(region));
            self.run_until(self.now_us + POLL_INTERVAL_US)?;
        }
        tracing::info!(condition, waited_us = self.now_us - start_us, "a condition holds");
        Ok(())
    }
}

fn describe_process(process: &Process) -> String {
    let status = &process.replica.service.get_status();
    let ReplicaStatus { region, replica, leader, term, height, checkpoint, .. } = status;
    let links =
        status.links.iter().map(|link| (link.state.mode, link.sent_count - link.resolved_count));
    format!(
        "\n  {region}/{replica}: leader {leader:?}, term {term}, height {height}, checkpoint \
         {checkpoint}, readable {}, open holds {:?}, waiting for {:?}, head age {:?} ms, \
         checkpoint age {:?} ms, {:?}",
        status.readable_checkpoint,
        links.collect::<Vec<(LinkMode, u64)>>(),
        status.waiting_for,
        status.head_age_ms,
        status.checkpoint_age_ms,
        status.clock
    )
}
