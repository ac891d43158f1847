//! Whether the leader's reports show that another region has stopped answering.
//!
//! One report without a path does not show it. A new leader has had no time to open a session, and the
//! other region's change of leader interrupts a link that works.

/// The silence timeouts to wait after a leader has lost a path that it had.
const LOSS_TIMEOUT_COUNT: u64 = 1;
/// The silence timeouts to wait for the first path of a leader.
const START_TIMEOUT_COUNT: u64 = 3;

/// What one replica knows of the path to another region. Its times are monotonic.
#[derive(Clone, Copy, Default)]
pub(crate) struct LinkSilence {
    /// The term of the last report.
    term: Option<u64>,
    /// While the reports have no path: the start of the wait, and its length in silence timeouts.
    wait: Option<(u64, u64)>,
}

impl LinkSilence {
    /// Takes a report of the leader of `term`, which `has_path` if a direct link or a detour answers.
    pub fn record_report(&mut self, term: u64, has_path: bool, now_us: u64, timeout_ms: u64) {
        let is_new_leader = self.term.replace(term) != Some(term);
        if has_path {
            self.wait = None;
        } else if self.wait.is_none() || (is_new_leader && !self.is_silent(now_us, timeout_ms)) {
            let count = if is_new_leader { START_TIMEOUT_COUNT } else { LOSS_TIMEOUT_COUNT };
            self.wait = Some((now_us, count));
        }
    }

    pub fn is_silent(&self, now_us: u64, timeout_ms: u64) -> bool {
        self.wait.is_some_and(|(start_us, count)| now_us >= start_us + count * timeout_ms * 1000)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn region_is_silent_only_after_a_leader_has_had_time_to_reach_it() {
        let mut silence = LinkSilence::default();
        // The time in seconds, the term, whether the report has a path, and the expected result.
        for (time_s, term, has_path, expected) in [
            (0, 1, false, false),
            (2, 1, true, false),
            (10, 2, false, false),
            (18, 2, false, false),
            (18, 3, false, false),
            (26, 3, false, false),
            (27, 3, false, true),
            (28, 4, false, true),
            (29, 4, true, false),
            (40, 4, false, false),
            (42, 4, false, false),
            (43, 4, false, true),
        ] {
            let now_us = time_s * 1_000_000;
            silence.record_report(term, has_path, now_us, 3000);
            assert_eq!(silence.is_silent(now_us, 3000), expected, "at {time_s} s");
        }
    }
}
