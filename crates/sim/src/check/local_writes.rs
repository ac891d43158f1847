//! Whether a region may record requests, after the alarm that the simulator injects.

use zledger_types::{AdminAction, Alarm, AlarmKind, RegionId, Request};

use super::{Checker, Verdict, require};
use crate::coverage::Counter;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum LocalWrites {
    /// Any alarm is a violation.
    #[default]
    Open,
    /// The simulator has proposed an alarm.
    AlarmIsDue,
    Stopped,
    Resumed,
    /// The region has lost power since the resumption.
    StopIsDue,
}

impl Checker {
    pub fn get_local_writes(&self, region: RegionId) -> LocalWrites {
        self.chains[region.index()].local_writes
    }

    pub fn set_local_writes(&mut self, region: RegionId, state: LocalWrites) {
        self.chains[region.index()].local_writes = state;
    }

    /// Accepts only the injected alarm, which is the only one without evidence.
    pub(super) fn apply_alarm(&mut self, region: RegionId, alarm: &Alarm) -> Verdict {
        let is_injected = self.get_local_writes(region) != LocalWrites::Open
            && (alarm.region, alarm.kind) == (region, AlarmKind::Rollback)
            && alarm.evidence.is_empty();
        require!(is_injected, Stability, "region {region} raised {alarm:?}");
        if self.get_local_writes(region) == LocalWrites::AlarmIsDue {
            self.set_local_writes(region, LocalWrites::Stopped);
        }
        Ok(())
    }

    pub(super) fn apply_write_stop(&mut self, region: RegionId) -> Verdict {
        let state = self.get_local_writes(region);
        require!(
            state == LocalWrites::StopIsDue,
            Liveness,
            "region {region} recorded StopLocalWrites in the state {state:?}"
        );
        self.coverage.count(Counter::LocalWritesStopped);
        self.set_local_writes(region, LocalWrites::Stopped);
        Ok(())
    }

    /// A stopped region records only operators' commands, and none before a stop that is due.
    pub(super) fn check_local_write(&mut self, region: RegionId, request: &Request) -> Verdict {
        match (self.get_local_writes(region), request.get_operation()) {
            (LocalWrites::Stopped, Request::Administer(command)) => {
                if command.action == AdminAction::ResumeLocalWrites {
                    self.set_local_writes(region, LocalWrites::Resumed);
                }
            }
            (state, _) => require!(
                !matches!(state, LocalWrites::Stopped | LocalWrites::StopIsDue),
                Durability,
                "region {region} recorded {request:?} in the state {state:?}"
            ),
        }
        Ok(())
    }
}
