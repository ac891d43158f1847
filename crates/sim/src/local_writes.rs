//! The last phase of some runs: a region with an alarm about its own history resumes local writes,
//! and must stop them again after a power loss, before any request.
//!
//! The model lacks the closure by a region with an alarm about itself. So the region is isolated first, and has no open hold.

use zledger_consensus::RecoveryState;
use zledger_replica::ConsensusInput;
use zledger_types::service::ReceiptMode;
use zledger_types::{
    AdminAction, Alarm, AlarmKind, Control, ProtocolVersion, RegionId, Request, Transfer,
};

use crate::check::{LocalWrites, Verdict};
use crate::client::{Job, Operation};
use crate::machine::Address;
use crate::scenario::{MILLISECOND_US, SECOND_US};
use crate::world::{Event, World};

/// Clients write, and leaders are killed, for this long after the power loss.
const RACE_DURATION_US: u64 = 13 * SECOND_US;

impl World {
    /// Runs on a recovered cluster, which it leaves stopped.
    pub fn check_write_stop(&mut self) -> Verdict {
        if self.seed % 17 >= 2 {
            return Ok(());
        }
        let region = self.draw_region();
        let replicas = Vec::from_iter(self.list_replicas(region));
        self.update_recovery_state(region);
        if self.checker.get_version(region) < ProtocolVersion::V4
            || !self.is_tolerable(&replicas, RecoveryState::Unverified)
        {
            return Ok(());
        }
        self.wait_until("every hold is resolved", |it| {
            it.checker.count_open_holds(|_, _| true) == 0
        })?;
        self.isolate_region(region, u64::MAX);
        self.raise_alarm(region)?;
        self.resume_local_writes(region)?;

        self.checker.set_local_writes(region, LocalWrites::StopIsDue);
        for &address in &replicas {
            self.cut_power(address);
            self.schedule_restart(address);
        }
        self.race_with_stop(region)?;
        self.wait_until("the stop of local writes is recorded", |world| {
            world.checker.get_local_writes(region) == LocalWrites::Stopped
        })?;
        self.wait_for_replies("the refused writes are answered")?;

        // The next leader must not repeat the stop.
        self.resume_local_writes(region)?;
        let voters = self.list_voters(region);
        self.wait_until("every voter has rejoined", |world| {
            world.is_true_on(&voters, |status| status.waiting_for.is_none())
        })?;
        let (leader, _) = self.wait_for_leader(region)?;
        self.restart_processes(&[leader]);
        // Unlike `wait_until`, this starts no recovery, which would stop the writes again.
        let end_us = self.now_us + RACE_DURATION_US;
        while self.find_leader(region).is_none() && self.now_us < end_us {
            self.run_until(self.now_us + 10 * MILLISECOND_US)?;
        }
        self.require_local_transfer(region)
    }

    /// A leader may lose the proposal together with its leadership, so it is repeated.
    fn raise_alarm(&mut self, region: RegionId) -> Verdict {
        self.checker.set_local_writes(region, LocalWrites::AlarmIsDue);
        for _ in 0..10 {
            let (leader, _) = self.wait_for_leader(region)?;
            let alarm = Alarm { region, kind: AlarmKind::Rollback, evidence: vec![], proof: None };
            let proposal = ConsensusInput::ProposeControl(Control::RaiseAlarm(alarm.into()));
            self.route_effect(leader, proposal.into());
            self.run_until(self.now_us + SECOND_US)?;
            if self.checker.get_local_writes(region) == LocalWrites::Stopped {
                break;
            }
        }
        self.wait_until("the alarm is recorded", |world| {
            world.checker.get_local_writes(region) == LocalWrites::Stopped
        })
    }

    fn resume_local_writes(&mut self, region: RegionId) -> Verdict {
        let operation = self.create_command(AdminAction::ResumeLocalWrites);
        self.require_operation(region, None, operation);
        self.wait_for_replies("the operator resumes local writes")?;
        self.require_local_transfer(region)
    }

    /// Sends transfers, none of which may enter the chain, and kills some leaders before their stop.
    fn race_with_stop(&mut self, region: RegionId) -> Verdict {
        let end_us = self.now_us + RACE_DURATION_US;
        let mut kill_count = self.random.draw_uniform(0..=2);
        while self.now_us < end_us {
            let operation = self.draw_local_write(region);
            self.start_job(Job { region, replica: None, operation, is_required: false });
            let is_due = self.checker.get_local_writes(region) == LocalWrites::StopIsDue;
            let delay_us = if is_due { 20 * MILLISECOND_US } else { SECOND_US / 2 };
            let delay_us = self.random.draw_uniform(1..=delay_us);
            self.run_until(self.now_us + delay_us)?;
            if let Some(status) = self.find_leader(region).filter(|_| is_due && kill_count > 0) {
                kill_count -= 1;
                let leader = Address { region, replica: status.replica };
                self.kill_process(leader);
                self.schedule_event(self.now_us, Event::Start(leader));
            }
        }
        Ok(())
    }

    fn require_local_transfer(&mut self, region: RegionId) -> Verdict {
        let operation = self.draw_local_write(region);
        self.require_operation(region, None, operation);
        self.wait_for_replies("a local transfer is recorded after the resumption")
    }

    pub fn draw_local_write(&mut self, region: RegionId) -> Operation {
        let credit_account = self.draw_account(region);
        let transfer = Transfer { credit_account, deadline_ms: None, ..self.draw_transfer(region) };
        Operation::Submit(vec![Request::Transfer(transfer)], ReceiptMode::Shared)
    }
}
