//! The course of a run: faults under load, then recovery, then a final audit.

use zledger_storage::Fault;
use zledger_types::{LinkMode, ReceiptMode, ReplicaStatus, Request};

use crate::check::{Verdict, fail};
use crate::client::Operation;
use crate::coverage::Counter;
use crate::faults::FaultStep;
use crate::machine::Address;
use crate::process::Process;
use crate::scenario::{HOUR_US, MILLISECOND_US, SECOND_US};
use crate::wan::WanEvent;
use crate::workload::list_account_ids;
use crate::world::{Event, World};

/// The limit for each wait after the faults. The slowest path is a flush, by default after 30 s.
const LIVENESS_TIMEOUT_US: u64 = 60 * SECOND_US;
const POLL_INTERVAL_US: u64 = 100 * MILLISECOND_US;
const AUDITED_TRANSFER_COUNT: usize = 8;

impl World {
    pub fn run_phases(&mut self) -> Verdict {
        self.run_safety_phase()?;
        self.stop_faults();
        self.wait_until("every replica is ready", |world| {
            world.is_true_everywhere(|status| status.waiting_for.is_none())
        })?;
        self.write_on_every_replica();
        self.wait_until("every replica accepts a write", |it| it.workload.required_count == 0)?;
        self.wait_until("every hold is resolved", |world| world.checker.count_open_holds() == 0)?;
        self.wait_until("every replica has a checkpoint of everything", Self::is_checkpointed)?;
        self.start_audit();
        self.wait_until("the final reads and proofs succeed", |it| {
            it.workload.required_count == 0
        })?;
        self.wait_until("every request has a reply", |world| {
            world.list_processes().all(|process| process.clients.is_idle())
        })
    }

    fn run_safety_phase(&mut self) -> Verdict {
        for address in self.list_addresses() {
            let time_us = self.random.draw_uniform(0..=100 * MILLISECOND_US);
            self.schedule_event(time_us, Event::Start(address));
        }
        self.genesis.region_ids().for_each(|region| self.start_setup(region));
        self.schedule_event(0, Event::Wan(WanEvent::Tick));
        self.schedule_event(SECOND_US / 2, Event::Operation);
        let first_fault_us = self.random.draw_uniform(0..=4 * SECOND_US);
        self.schedule_event(first_fault_us, Event::Fault(FaultStep::Generate));
        if let Some(outage_us) = self.scenario.outage_us.clone() {
            self.schedule_event(outage_us.start, Event::Fault(FaultStep::BeginOutage));
            self.run_until(outage_us.end)?;
            let hours = (outage_us.end - outage_us.start) / HOUR_US;
            let has_backlog = self.checker.count_open_holds() > 0;
            self.coverage.count_if(has_backlog && hours == 4, Counter::Outage4Hours);
            self.coverage.count_if(has_backlog && hours == 24, Counter::Outage24Hours);
        }
        self.run_until(self.scenario.safety_end_us)
    }

    /// Cuts, pauses and stalls end by themselves at this time. Clocks stay wrong in half the runs.
    fn stop_faults(&mut self) {
        tracing::info!("the faults stop");
        let are_clocks_corrected = self.random.draw_bool(0.5);
        for address in self.list_addresses() {
            if matches!(self.machines[address].disk_fault, Some(Fault::FailAfter(_))) {
                self.cut_power(address);
            }
            self.machines[address].set_disk_fault(None);
            if are_clocks_corrected {
                self.machines[address].clock_offset_ms = 0;
            }
            self.schedule_event(self.now_us, Event::Start(address));
        }
    }

    fn write_on_every_replica(&mut self) {
        for Address { region, replica } in self.list_addresses() {
            let requests = vec![Request::Transfer(self.draw_transfer(region))];
            let operation = Operation::Submit(requests, ReceiptMode::Individual);
            self.require_operation(region, Some(replica), operation);
        }
    }

    fn is_checkpointed(&self) -> bool {
        let Some(number) = self.checker.find_covering_checkpoint() else { return false };
        self.is_true_everywhere(|status| {
            status.checkpoint >= number
                && (status.links.is_empty() || status.readable_checkpoint >= number)
        })
    }

    /// Reads local and remote accounts on every replica, and reads and proves some transfers.
    fn start_audit(&mut self) {
        let number = self.checker.find_covering_checkpoint().unwrap_or_default();
        for Address { region, replica } in self.list_addresses() {
            let operation = Operation::ReadAccounts(list_account_ids(region).collect());
            self.require_operation(region, Some(replica), operation);
            let peer = self.draw_other_region(region);
            for id in list_account_ids(peer).filter(|_| peer != region) {
                self.require_operation(region, Some(replica), Operation::ReadRemote(id, number));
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

    fn list_processes(&self) -> impl Iterator<Item = &Process> {
        self.machines.0.iter().flatten().filter_map(|machine| machine.process.as_ref())
    }

    /// Returns whether every replica runs, and has a status that satisfies `is_met`.
    fn is_true_everywhere(&self, is_met: impl Fn(&ReplicaStatus) -> bool) -> bool {
        self.machines.0.iter().flatten().all(|machine| {
            machine.process.as_ref().is_some_and(|it| is_met(&it.replica.service.get_status()))
        })
    }

    fn wait_until(&mut self, condition: &str, is_met: impl Fn(&Self) -> bool) -> Verdict {
        let deadline_us = self.now_us + LIVENESS_TIMEOUT_US;
        while !is_met(self) {
            if self.now_us >= deadline_us {
                let lines: String = self.list_processes().map(describe_process).collect();
                fail!(Liveness, "timed out waiting until {condition}{lines}");
            }
            self.run_until(self.now_us + POLL_INTERVAL_US)?;
        }
        tracing::info!(condition, "a liveness condition holds");
        Ok(())
    }
}

fn describe_process(process: &Process) -> String {
    let status = &process.replica.service.get_status();
    let ReplicaStatus { region, replica, leader, term, height, checkpoint, .. } = status;
    let links = status.links.iter().map(|it| (it.state.mode, it.sent_count - it.resolved_count));
    format!(
        "\n  {region}/{replica}: leader {leader:?}, term {term}, height {height}, checkpoint \
         {checkpoint}, readable {}, open holds {:?}, waiting for {:?}",
        status.readable_checkpoint,
        links.collect::<Vec<(LinkMode, u64)>>(),
        status.waiting_for
    )
}
