//! A lost region that first runs from its backup, so that an alarm precedes its readmission.

use zledger_types::{AdminAction, RegionId, Request};

use crate::check::RegionBackup;
use crate::client::{Job, Operation};
use crate::scenario::SECOND_US;
use crate::world::World;

/// The probability of an operator's command at each poll.
const COMMAND_PROBABILITY: f64 = 0.02;

pub(crate) struct RolledBackRegion {
    pub backup: RegionBackup,
    /// When it is stopped for its readmission.
    end_us: u64,
    /// Whether its operator selects the chain, without which no peer ends a hold by its final head.
    resumes_writes: bool,
    /// Whether the operators of the other regions record verdicts.
    has_verdicts: bool,
}

impl World {
    /// Returns whether each lost region of this run is rolled back before its readmission.
    pub fn has_rollbacks(&self) -> bool {
        self.seed / 7 % 2 == 1 && !self.scenario.changes_members
    }

    pub fn restore_with_rollback(&mut self, backup: RegionBackup) -> RolledBackRegion {
        let entries = backup.get_entries().to_vec();
        let commit_index = entries.last().expect("the backup has a signing point").index;
        tracing::info!(region = %backup.region, commit_index, "restored a region with a rollback");
        self.checker.set_rolled_back(Some(&backup));
        self.write_disks(backup.region, &entries, commit_index);
        self.start_region(backup.region);
        RolledBackRegion {
            backup,
            end_us: self.now_us + self.random.draw_uniform(2 * SECOND_US..=25 * SECOND_US),
            resumes_writes: self.random.draw_bool(0.7),
            has_verdicts: self.random.draw_bool(0.5),
        }
    }

    /// Lets the operators act. Returns `false` once it has stopped the region.
    pub fn continue_rollback(&mut self, rollback: &RolledBackRegion) -> bool {
        let region = rollback.backup.region;
        if self.now_us >= rollback.end_us {
            self.erase_disks(region);
            self.checker.set_rolled_back(None);
            return false;
        }
        if rollback.resumes_writes && self.random.draw_bool(COMMAND_PROBABILITY) {
            self.send_command(region, AdminAction::ResumeLocalWrites);
        }
        let source = self.draw_other_region(region);
        if rollback.has_verdicts && self.random.draw_bool(COMMAND_PROBABILITY) {
            let verdict = self.checker.create_verdict(source, &rollback.backup);
            self.send_command(source, AdminAction::DecideHolds(verdict));
        }
        true
    }

    /// A rolled-back region gets no other job, because the model does not execute its chain. A late
    /// retry of its operator's command must not reach the rebuilt chain.
    pub fn is_job_deferred(&self, job: &Job) -> bool {
        let is_resumption = matches!(&job.operation, Operation::Submit(requests, _)
            if Request::find_sole_action(requests) == Some(&AdminAction::ResumeLocalWrites));
        match self.checker.is_rolled_back(job.region) {
            true => !is_resumption,
            false => is_resumption && !job.is_required,
        }
    }

    pub fn send_command(&mut self, region: RegionId, action: AdminAction) {
        let operation = self.create_command(action);
        self.start_job(Job { region, replica: None, operation, is_required: false });
    }

    /// Like [`Self::send_command`], but repeats it until it is recorded.
    pub fn require_command(&mut self, region: RegionId, action: AdminAction) {
        let operation = self.create_command(action);
        self.require_operation(region, None, operation);
    }
}
