//! One member's part in a [recovery](crate::epoch).

use super::Consensus;
use crate::{EpochStart, LogPosition, LogReport, LogSource, RecoveryState};

impl<L: LogSource> Consensus<L> {
    /// Describes this member's log.
    pub fn get_log_report(&self) -> LogReport {
        let last = self.get_log_end();
        let recorded_commit = self.config.rejoin.and_then(|it| it.recorded_commit);
        let groups = self.active_configuration.list_groups();
        let (mut epoch, has_joined_intact) = (self.config.epoch, self.rejoin.has_joined_intact());
        // A member joins only an epoch that has committed the record of its loss.
        epoch.start.may_lack_commits &= !has_joined_intact;
        LogReport {
            term: self.raft.term,
            epoch,
            last,
            committed: self.get_position(self.raft.raft_log.committed).into(),
            is_behind: (self.rejoin.get_recovery_state() == RecoveryState::DataLost
                && !has_joined_intact)
                || recorded_commit > Some(last),
            voter_groups: groups.map(|voters| voters.iter().collect()).collect(),
        }
    }

    /// Ends this member's part in its epoch, so that its log no longer changes. The caller must
    /// have checked [`Epoch::can_seal`](crate::Epoch::can_seal), and stored `id` durably.
    pub fn seal_log(&mut self, id: u64) {
        self.config.epoch.id = id;
        self.withdraw_candidacy();
        self.step_down();
    }

    /// Starts the epoch for which this incarnation was sealed. The caller must have stored `start`
    /// durably. After a restart, the disk may be a copy from before the start, and so must not start.
    pub fn start_epoch(&mut self, start: EpochStart) {
        assert!(self.config.epoch.is_sealed() && start.id == self.config.epoch.id);
        self.config.epoch.start = start;
        self.rejoin.mark_recovered();
        self.run_raft(|raft| raft.become_follower(start.id, raft::INVALID_ID));
    }

    pub(super) fn is_sealed(&self) -> bool {
        self.config.epoch.is_sealed()
    }

    pub(super) fn get_log_end(&self) -> LogPosition {
        self.get_position(self.raft.raft_log.last_index()).into()
    }
}
