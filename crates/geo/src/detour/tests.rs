use super::*;
use crate::link::DirectCondition::{Degraded, Quiet, Recovering, Silent, Working};

const NEAR: RegionId = RegionId(2);
const FAR: RegionId = RegionId(3);
const BOTH_RELAYS: [(RegionId, u64); 2] = [(NEAR, 330), (FAR, 430)];

/// Drives a monitor in steps of one probe interval.
#[derive(Default)]
struct Trace {
    monitor: DetourMonitor,
    time_ms: u64,
    is_forbidden: bool,
}

impl Trace {
    /// Returns the policy after `duration_ms`, in which each relay answers with its round trip.
    fn run_for(
        &mut self,
        duration_ms: u64,
        direct: DirectCondition,
        round_trips: &[(RegionId, u64)],
    ) -> DetourPolicy {
        let settings = LinkSettings::default();
        for _ in 0..duration_ms / 100 {
            self.time_ms += 100;
            for &(via, rtt_ms) in round_trips {
                self.monitor.handle_probe_reply(self.time_ms, via, rtt_ms, &settings);
            }
            self.monitor.poll_policy(self.time_ms, &settings, !self.is_forbidden, direct);
        }
        self.monitor.policy
    }

    fn start_with_session() -> Self {
        let mut trace = Self::default();
        trace.run_for(3000, Degraded, &BOTH_RELAYS);
        trace.monitor.set_session(Some(NEAR));
        assert_eq!(trace.run_for(10_000, Degraded, &[(NEAR, 330)]), DetourPolicy::Use(NEAR));
        assert_eq!(trace.monitor.get_condition(), DetourCondition::Usable);
        trace
    }
}

#[test]
fn fastest_relay_is_dialled_only_when_the_direct_link_has_failed() {
    let mut trace = Trace::default();
    assert_eq!(trace.run_for(1000, Working, &[]), DetourPolicy::Accept);
    assert_eq!(trace.run_for(3000, Quiet, &BOTH_RELAYS), DetourPolicy::Probe);
    assert_eq!(trace.run_for(3000, Recovering, &BOTH_RELAYS), DetourPolicy::Probe);
    assert_eq!(trace.run_for(100, Degraded, &BOTH_RELAYS), DetourPolicy::Use(NEAR));
    assert_eq!(trace.monitor.get_condition(), DetourCondition::Absent);
}

#[test]
fn relay_that_has_just_returned_is_dialled_at_once_only_to_resume_a_detour() {
    let mut trace = Trace::default();
    assert_eq!(trace.run_for(MIN_PROBING_MS, Degraded, &BOTH_RELAYS), DetourPolicy::Probe);
    assert_eq!(trace.run_for(100, Degraded, &BOTH_RELAYS), DetourPolicy::Use(NEAR));

    let mut successor = Trace { monitor: DetourMonitor::new(Some(0)), ..Trace::default() };
    assert_eq!(successor.run_for(100, Degraded, &BOTH_RELAYS), DetourPolicy::Use(NEAR));
}

#[test]
fn slow_or_silent_relay_does_not_replace_a_slow_link() {
    let mut trace = Trace::default();
    assert_eq!(trace.run_for(10_000, Degraded, &[(NEAR, 501)]), DetourPolicy::Probe);
    assert_eq!(trace.run_for(3000, Degraded, &[(FAR, 500)]), DetourPolicy::Use(FAR));
    assert_eq!(trace.run_for(MAX_REPLY_AGE_MS, Degraded, &[]), DetourPolicy::Probe);
}

#[test]
fn relays_that_yield_no_session_are_dialled_in_turn() {
    let mut trace = Trace::default();
    assert_eq!(trace.run_for(3000, Degraded, &BOTH_RELAYS), DetourPolicy::Use(NEAR));
    for expected in [FAR, NEAR, FAR] {
        let policy = trace.run_for(DIAL_TIMEOUT_MS, Degraded, &BOTH_RELAYS);
        assert_eq!(policy, DetourPolicy::Use(expected));
    }
}

#[test]
fn detour_is_kept_until_the_direct_link_leaves_autonomous_mode() {
    let mut trace = Trace::start_with_session();
    assert_eq!(trace.run_for(2000, Recovering, &[(NEAR, 330)]), DetourPolicy::Use(NEAR));
    assert_eq!(trace.run_for(100, Working, &[(NEAR, 330)]), DetourPolicy::Accept);
}

#[test]
fn detour_that_turns_slow_is_replaced() {
    let mut trace = Trace::start_with_session();
    assert_eq!(trace.run_for(2000, Degraded, &[(NEAR, 700)]), DetourPolicy::Use(NEAR));
    assert_eq!(trace.run_for(1000, Degraded, &[(NEAR, 700)]), DetourPolicy::Probe);
    assert_eq!(trace.monitor.get_condition(), DetourCondition::Slow);
    assert_eq!(trace.run_for(100, Degraded, &[(NEAR, 700), (FAR, 430)]), DetourPolicy::Use(FAR));
}

#[test]
fn slow_relay_serves_a_silent_link_until_a_faster_path_exists() {
    let mut trace = Trace::default();
    assert_eq!(trace.run_for(3000, Silent, &[(NEAR, 700)]), DetourPolicy::Use(NEAR));
    trace.monitor.set_session(Some(NEAR));
    assert_eq!(trace.run_for(20_000, Silent, &[(NEAR, 700), (FAR, 600)]), DetourPolicy::Use(NEAR));
    assert_eq!(trace.monitor.get_condition(), DetourCondition::Slow);
    assert_eq!(trace.run_for(100, Degraded, &[(NEAR, 700), (FAR, 600)]), DetourPolicy::Probe);
    assert_eq!(trace.run_for(3000, Silent, &[(NEAR, 700), (FAR, 430)]), DetourPolicy::Use(FAR));
}

#[test]
fn forbidden_detour_carries_nothing() {
    let mut trace = Trace { is_forbidden: true, ..Trace::start_with_session() };
    assert_eq!(trace.run_for(100, Degraded, &BOTH_RELAYS), DetourPolicy::Forbidden);
    assert_eq!(trace.monitor.get_condition(), DetourCondition::Absent);
}
