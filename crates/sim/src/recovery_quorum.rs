//! A power cut with one dead host, in a region that has recorded a recovery quorum of 6.
//!
//! The last transfers are on a bare majority. One of its hosts stays down, and up to two others
//! return from machine images, which nothing detects. The region must resume without an operator.

use zledger_consensus::RecoveryState;
use zledger_types::service::ReceiptMode;
use zledger_types::{AdminAction, ProtocolVersion, RegionId, Request};

use crate::InjectedBug;
use crate::check::{Verdict, fail};
use crate::client::{Job, Operation};
use crate::coverage::Counter;
use crate::machine::Address;
use crate::scenario::{MILLISECOND_US, SECOND_US};
use crate::world::{Event, World};

const RECOVERY_QUORUM: u8 = 6;
const MAX_IMAGE_COUNT: u64 = 2;
/// From the last start of a replica until every running voter is ready.
const RESUMPTION_TIMEOUT_US: u64 = 45 * SECOND_US;
const MAX_START_DELAY_US: u64 = 4 * SECOND_US;

impl World {
    /// Sends the setting to every region, so that the faults of the safety phase meet it too.
    pub fn send_recovery_quorums(&mut self) {
        for region in self.genesis.region_ids() {
            if self.checker.get_version(region) >= ProtocolVersion::V4 {
                let operation = self.create_recovery_quorum_command();
                self.start_job(Job { region, replica: None, operation, is_required: false });
            }
        }
    }

    /// Runs on a recovered cluster, and leaves it so.
    pub fn check_recovery_quorum(&mut self) -> Verdict {
        if !self.scenario.has_recovery_quorum {
            return Ok(());
        }
        let region = self.draw_region();
        self.update_recovery_state(region);
        let mut majority = self.list_voters(region);
        let is_recovered =
            |&address: &Address| self.machines[address].recovery_state == RecoveryState::Recovered;
        if self.checker.get_version(region) < ProtocolVersion::V4
            || majority.len() <= RECOVERY_QUORUM.into()
            || !majority.iter().all(is_recovered)
        {
            return Ok(());
        }
        let operation = self.create_recovery_quorum_command();
        self.require_operation(region, None, operation);
        self.wait_for_replies("the operator sets the recovery quorum")?;
        self.run_recovery()?;

        self.random.shuffle_items(&mut majority);
        let stale = majority.split_off(majority.len() / 2 + 1);
        let image_count = match self.injected.bug {
            Some(InjectedBug::ThirdMachineImage) => MAX_IMAGE_COUNT + 1,
            _ => self.random.draw_uniform(0..=MAX_IMAGE_COUNT),
        };
        let (dead, restored) = (majority[0], &majority[1..=image_count as usize]);
        restored.iter().for_each(|&address| self.machines[address].save_backup());
        stale.iter().for_each(|&address| self.kill_process(address));
        let end_us = self.now_us + self.random.draw_uniform(SECOND_US..=3 * SECOND_US);
        self.run_load_until(region, 50 * MILLISECOND_US, |world| world.now_us >= end_us)?;
        self.cut_power_with_dead_host(dead, restored);

        let mut live = self.list_voters(region);
        live.retain(|&address| address != dead);
        let deadline_us = self.now_us + MAX_START_DELAY_US + RESUMPTION_TIMEOUT_US;
        let is_ready = |world: &Self| world.is_true_on(&live, |it| it.waiting_for.is_none());
        self.run_load_until(region, SECOND_US, |it| is_ready(it) || it.now_us >= deadline_us)?;
        if !is_ready(self) {
            let lines = self.describe_processes();
            fail!(Liveness, "region {region} has not resumed without replica {dead}{lines}");
        }
        self.coverage.count(Counter::RecoveryQuorum);
        self.coverage.count_if(image_count == MAX_IMAGE_COUNT, Counter::RecoveryQuorumWithImages);
        self.update_recovery_state(region);
        self.run_recovery()?;
        self.machines[dead].is_retired = false;
        self.run_recovery()
    }

    fn create_recovery_quorum_command(&mut self) -> Operation {
        self.create_command(AdminAction::SetRecoveryQuorum(Some(RECOVERY_QUORUM)))
    }

    fn cut_power_with_dead_host(&mut self, dead: Address, restored: &[Address]) {
        tracing::info!(%dead, ?restored, "cut the power of a region with a recovery quorum");
        self.drop_lan_messages(dead.region);
        self.machines[dead].is_retired = true;
        for address in self.list_replicas(dead.region) {
            self.cut_power(address);
            let delay_us = self.random.draw_uniform(0..=MAX_START_DELAY_US);
            self.schedule_event(self.now_us + delay_us, Event::Start(address));
        }
        for &address in restored {
            let machine = &mut self.machines[address];
            let image = machine.backup.take().expect("the machine has an image");
            (machine.disk, machine.key_disk) = (image.disk, image.key_disk);
            (machine.recovery_state, machine.has_key_disk_fault) = (RecoveryState::DataLost, true);
        }
    }

    /// Sends transfers to `region` until `is_done`. Unlike [`Self::wait_until`], it starts no recovery.
    fn run_load_until(
        &mut self,
        region: RegionId,
        max_interval_us: u64,
        is_done: impl Fn(&Self) -> bool,
    ) -> Verdict {
        while !is_done(self) {
            let requests = vec![Request::Transfer(self.draw_transfer(region))];
            let operation = Operation::Submit(requests, ReceiptMode::Shared);
            self.start_job(Job { region, replica: None, operation, is_required: false });
            let interval_us = self.random.draw_uniform(1..=max_interval_us);
            self.run_until(self.now_us + interval_us)?;
        }
        Ok(())
    }
}
