//! Bounds the time for which background work yields to the replay of a backlog. A link can stay in
//! `Reconciling` for any length of time, for example while an operator has paused the replay.

/// The work resumes when the replay has not advanced for this long.
const MAX_STALL_US: u64 = 10_000_000;

/// Decides whether background work yields to a replay.
pub struct DrainTimer {
    max_deferral_us: u64,
    started_at_us: u64,
    advanced_at_us: u64,
    progress: Option<u64>,
}

impl DrainTimer {
    /// The work also resumes when one replay has lasted `max_deferral_us`.
    pub fn new(max_deferral_us: u64) -> Self {
        Self { max_deferral_us, started_at_us: 0, advanced_at_us: 0, progress: None }
    }

    /// Returns whether the work yields. `progress` is `None` unless a backlog is replayed.
    pub fn observe_progress(&mut self, progress: Option<u64>, now_us: u64) -> bool {
        if self.progress.is_none() {
            self.started_at_us = now_us;
        }
        if std::mem::replace(&mut self.progress, progress) != progress {
            self.advanced_at_us = now_us;
        }
        progress.is_some()
            && now_us - self.advanced_at_us < MAX_STALL_US
            && now_us - self.started_at_us < self.max_deferral_us
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn maintenance_yields_only_to_a_recent_replay_that_advances() {
        let mut timer = DrainTimer::new(600_000_000);
        for (time_s, progress, expected) in [
            (0, None, false),
            (1, Some(5), true),
            (11, Some(5), false),
            (12, Some(6), true),
            (601, Some(7), false),
            (602, None, false),
            (603, Some(7), true),
        ] {
            assert_eq!(
                timer.observe_progress(progress, time_s * 1_000_000),
                expected,
                "{time_s} s"
            );
        }
    }
}
