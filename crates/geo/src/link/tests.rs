use std::collections::VecDeque;

use super::send_window::MIN_WINDOW_COUNT;
use super::*;
use crate::rtt_window::PROBE_INTERVAL_MS;

const STEP_MS: u64 = 10;
/// The time from sending a hold until it is final.
const FINALITY_MS: u64 = 1000;

/// Drives a monitor with a latency trace and one new hold per step.
struct Trace {
    monitor: LinkMonitor,
    time_ms: u64,
    /// Added to the monotonic time to give the Unix time.
    clock_offset_ms: u64,
    peer: PeerView,
    /// The monotonic and Unix time of each unresolved hold.
    holds: VecDeque<(u64, u64)>,
    /// The arrival time and round trip of each probe in transit.
    replies: Vec<(u64, u64)>,
    /// The times at which `resolved_count` reaches each value.
    resolutions: VecDeque<(u64, u64)>,
    max_age_ms: u64,
    /// While set, probes are answered and no hold is.
    is_drain_paused: bool,
}

impl Trace {
    fn new(state: LinkState) -> Self {
        Self {
            monitor: LinkMonitor::new(LinkSettings::default(), state, Now::default()),
            time_ms: 0,
            clock_offset_ms: 0,
            peer: PeerView::default(),
            holds: VecDeque::new(),
            replies: Vec::new(),
            resolutions: VecDeque::new(),
            max_age_ms: 0,
            is_drain_paused: false,
        }
    }

    /// Returns a trace whose link has been healthy for 10 s.
    fn connect() -> Self {
        let mut trace = Self::new(LinkState::default());
        trace.run_for(10_000, |_| Some(200));
        trace
    }

    /// Makes the link autonomous by latency, since these traces record no recorded head.
    fn degrade_link(&mut self) {
        self.run_until_mode(LinkMode::Autonomous, |_| Some(700));
    }

    fn run_step(&mut self, rtt_ms: Option<u64>) {
        self.time_ms += STEP_MS;
        let time_ms = self.time_ms;
        let now = Now { monotonic_us: time_ms * 1000, unix_ms: time_ms + self.clock_offset_ms };
        if time_ms.is_multiple_of(PROBE_INTERVAL_MS) {
            self.replies.extend(rtt_ms.map(|rtt_ms| (time_ms + rtt_ms, rtt_ms)));
        }
        for (_, rtt_ms) in self.replies.extract_if(.., |(due_ms, _)| *due_ms <= time_ms) {
            self.monitor.handle_probe_reply(now, rtt_ms);
        }
        self.holds.push_back((time_ms, now.unix_ms));
        self.peer.sent_count += 1;
        if rtt_ms.is_some() && !self.is_drain_paused {
            let count = self.monitor.state().get_send_limit().unwrap_or(self.peer.sent_count);
            self.resolutions.push_back((time_ms + FINALITY_MS, count));
        }
        while let Some((_, count)) = self.resolutions.pop_front_if(|(due, _)| *due <= time_ms) {
            self.holds.drain(..count.saturating_sub(self.peer.resolved_count) as usize);
            self.peer.resolved_count = self.peer.resolved_count.max(count);
        }
        self.peer.oldest_held_time_ms = Some(self.holds[0].1);
        self.max_age_ms = self.max_age_ms.max(time_ms - self.holds[0].0);
        self.monitor.poll_state(now, &self.peer);
    }

    /// `get_rtt_ms` takes the time since the call.
    fn run_for(&mut self, duration_ms: u64, get_rtt_ms: impl Fn(u64) -> Option<u64>) {
        (0..duration_ms / STEP_MS).for_each(|step| self.run_step(get_rtt_ms(step * STEP_MS)));
    }

    /// Returns the elapsed time.
    fn run_until_mode(&mut self, mode: LinkMode, get_rtt_ms: impl Fn(u64) -> Option<u64>) -> u64 {
        let start_ms = self.time_ms;
        while self.monitor.state.mode != mode {
            assert!(self.time_ms - start_ms < 600_000, "the link never became {mode:?}");
            self.run_step(get_rtt_ms(self.time_ms - start_ms));
        }
        self.time_ms - start_ms
    }

    /// Fails the link, and adds `hold_count` holds.
    fn create_backlog(&mut self, hold_count: u64) {
        self.monitor.enable_send_window();
        self.run_until_mode(LinkMode::Autonomous, |_| None);
        self.holds.extend(std::iter::repeat_n((self.time_ms, self.time_ms), hold_count as usize));
        self.peer.sent_count += hold_count;
        self.run_for(1000, |_| None);
    }

    /// Returns the holds that may be sent and are not resolved.
    fn count_sendable(&self) -> u64 {
        let limit = self.monitor.state.get_send_limit().unwrap_or(u64::MAX);
        limit.min(self.peer.sent_count).saturating_sub(self.peer.resolved_count)
    }

    /// Returns the time that a healthy link needs to leave autonomous mode, in whole seconds.
    fn measure_hold_down_seconds(&mut self) -> u64 {
        self.run_until_mode(LinkMode::Reconciling, |_| Some(200)) / 1000
    }
}

#[test]
fn new_leader_waits_for_the_whole_silence_timeout() {
    let mut trace = Trace::new(LinkState::default());
    assert_eq!(trace.run_until_mode(LinkMode::Autonomous, |_| None), 3000);
}

#[test]
fn late_first_contact_has_no_hold_down_and_no_penalty() {
    let mut trace = Trace::new(LinkState::default());
    trace.run_for(8000, |_| None);
    assert!(trace.run_until_mode(LinkMode::Reconciling, |_| Some(450)) <= 550);
    assert_eq!(trace.monitor.state.autonomous_entries, 0);
    trace.degrade_link();
    assert_eq!(trace.measure_hold_down_seconds(), 2);
}

#[test]
fn latency_between_the_thresholds_keeps_the_mode() {
    let mut trace = Trace::connect();
    trace.run_for(60_000, |_| Some(450));
    assert_eq!(trace.monitor.state.mode, LinkMode::Connected);
    trace.degrade_link();
    trace.run_for(60_000, |_| Some(450));
    assert_eq!(trace.monitor.state.mode, LinkMode::Autonomous);
}

#[test]
fn outliers_neither_trip_the_link_nor_restart_the_hold_down() {
    let get_rtt_ms = |time_ms| Some(if time_ms % 1000 < 100 { 900 } else { 200 });
    let mut trace = Trace::connect();
    trace.run_for(60_000, get_rtt_ms);
    assert_eq!(trace.monitor.state.autonomous_entries, 0);
    trace.degrade_link();
    assert!(trace.run_until_mode(LinkMode::Reconciling, get_rtt_ms) < 3000);
}

#[test]
fn silence_does_not_complete_a_hold_down() {
    let mut trace = Trace::connect();
    trace.degrade_link();
    trace.run_for(60_000, |time_ms| (time_ms % 5000 < 1000).then_some(200));
    assert_eq!(trace.monitor.state.mode, LinkMode::Autonomous);
    assert_eq!(trace.monitor.state.autonomous_entries, 1);
}

#[test]
fn relapses_lengthen_the_hold_down_and_stability_resets_it() {
    let mut trace = Trace::connect();
    let mut measure_outage = |stable_ms| {
        trace.run_for(stable_ms, |_| Some(200));
        trace.degrade_link();
        trace.measure_hold_down_seconds()
    };
    let stable_times_ms = [0, 0, 0, 0, 0, 0, 130_000, 300_000];
    assert_eq!(stable_times_ms.map(&mut measure_outage), [2, 8, 32, 128, 300, 300, 32, 2]);
}

#[test]
fn reconciling_ends_when_the_buffered_holds_are_final() {
    let mut trace = Trace::connect();
    trace.degrade_link();
    trace.measure_hold_down_seconds();
    assert_eq!(trace.monitor.state.target_count, trace.peer.sent_count);
    assert_eq!(trace.run_until_mode(LinkMode::Connected, |_| Some(200)), FINALITY_MS + STEP_MS);
}

#[test]
fn slow_link_is_flushed_even_after_the_clock_is_set_back() {
    let mut trace = Trace::connect();
    trace.clock_offset_ms = 3_600_000;
    trace.run_for(20_000, |_| Some(700));
    trace.clock_offset_ms = 0;
    trace.run_for(600_000, |_| Some(700));
    assert_eq!(trace.monitor.state.autonomous_entries, 1);
    assert!((30_000..33_000).contains(&trace.max_age_ms), "{}", trace.max_age_ms);
}

#[test]
fn square_waves_cause_few_mode_changes_and_strand_nothing() {
    for period_ms in [1000, 3000, 5000, 9000, 16_000, 20_000, 40_000, 60_000] {
        for phase_ms in (0..period_ms).step_by(period_ms as usize / 8) {
            let is_low = |time_ms| (time_ms + phase_ms) % period_ms < period_ms / 2;
            let mut trace = Trace::connect();
            trace.degrade_link();
            trace.run_for(300_000, |time_ms| Some(if is_low(time_ms) { 300 } else { 700 }));
            let entry_count = trace.monitor.state.autonomous_entries;
            let recovery_ms = trace.run_until_mode(LinkMode::Connected, |_| Some(250));
            let figures = (period_ms, phase_ms, entry_count, trace.max_age_ms, recovery_ms);
            assert!(entry_count <= 4, "{figures:?}");
            assert!(trace.max_age_ms <= 33_000 && recovery_ms <= 34_000, "{figures:?}");
        }
    }
}

#[test]
fn link_that_stops_answering_during_its_hold_down_allows_a_detour() {
    let get_condition = |trace: &Trace| {
        let now = Now { monotonic_us: trace.time_ms * 1000, unix_ms: trace.time_ms };
        trace.monitor.get_direct_condition(now, &trace.peer)
    };
    let mut trace = Trace::connect();
    trace.degrade_link();
    trace.run_for(4000, |_| None);
    trace.run_for(700, |_| Some(200));
    assert_eq!(get_condition(&trace), DirectCondition::Recovering);
    trace.run_for(200 + QUIET_MS, |_| None);
    assert_eq!(get_condition(&trace), DirectCondition::Degraded);
}

#[test]
fn large_backlog_does_not_wait_for_the_hold_down_of_a_second_outage() {
    for (hold_count, is_flushed) in [(LARGE_BACKLOG_COUNT / 2, false), (LARGE_BACKLOG_COUNT, true)]
    {
        let mut trace = Trace::connect();
        trace.degrade_link();
        trace.run_until_mode(LinkMode::Connected, |_| Some(200));
        trace.create_backlog(hold_count);
        assert_eq!(trace.count_sendable(), 0);
        let sent_count = trace.peer.sent_count;
        trace.run_for(1500, |_| Some(200));
        assert_eq!(trace.peer.resolved_count >= sent_count, is_flushed);
        assert_eq!(trace.measure_hold_down_seconds(), 6);
        assert_eq!(trace.monitor.state.autonomous_entries, 2);
    }
}

#[test]
fn new_session_starts_a_flush_before_the_first_probe_reply() {
    let mut trace = Trace::connect();
    trace.create_backlog(LARGE_BACKLOG_COUNT);
    trace.monitor.handle_connected(Now { monotonic_us: trace.time_ms * 1000, unix_ms: 0 });
    trace.run_step(None);
    assert_eq!(trace.monitor.state.get_send_limit(), Some(trace.peer.sent_count));
    // The session is no path after the silence timeout.
    let send_limit = trace.monitor.state.get_send_limit();
    trace.run_for(3000, |_| None);
    trace.create_backlog(LARGE_BACKLOG_COUNT);
    assert_eq!(trace.monitor.state.get_send_limit(), send_limit);
}

#[test]
fn path_that_resolves_nothing_makes_only_one_window_sendable() {
    for detour in [DetourCondition::Absent, DetourCondition::Usable] {
        let mut trace = Trace::connect();
        trace.degrade_link();
        trace.create_backlog(3 * MIN_WINDOW_COUNT);
        trace.run_for(3000, |_| None);
        trace.is_drain_paused = true;
        trace.monitor.set_detour(detour);
        // A flush or the detour, and then a reconciliation.
        for mode in [LinkMode::Autonomous, LinkMode::Reconciling, LinkMode::Reconciling] {
            trace.run_for(1500, |_| Some(200));
            assert_eq!(trace.monitor.state.mode, mode);
            let count = trace.count_sendable();
            assert!((MIN_WINDOW_COUNT / 2..=MIN_WINDOW_COUNT).contains(&count), "{count}");
        }
    }
}

#[test]
fn window_grows_with_the_drain_and_ends_with_it() {
    let mut trace = Trace::connect();
    trace.create_backlog(10 * MIN_WINDOW_COUNT);
    let elapsed_ms = trace.run_until_mode(LinkMode::Connected, |_| Some(200));
    assert!(elapsed_ms < 6 * FINALITY_MS, "{elapsed_ms}");
    assert!(trace.holds.len() <= 2 * (FINALITY_MS / STEP_MS) as usize, "{}", trace.holds.len());
}

#[test]
fn new_leader_continues_a_drain_at_its_window() {
    for (detour, rtt_ms) in [
        (DetourCondition::Absent, Some(700)),
        (DetourCondition::Absent, Some(200)),
        (DetourCondition::Usable, None),
    ] {
        let mut trace = Trace::connect();
        trace.create_backlog(10 * MIN_WINDOW_COUNT);
        let sent_count = trace.peer.sent_count;
        trace.monitor.set_detour(detour);
        trace.run_for(2500, |_| rtt_ms);
        let (state, now) =
            (trace.monitor.state, Now { monotonic_us: trace.time_ms * 1000, unix_ms: 0 });
        assert!(state.get_send_limit().is_some_and(|limit| (1..sent_count).contains(&limit)));
        trace.monitor = LinkMonitor::new(LinkSettings::default(), state, now);
        trace.monitor.enable_send_window();
        trace.monitor.set_detour(detour);
        trace.run_for(8000, |_| rtt_ms.or(Some(700)));
        assert!(trace.peer.resolved_count >= sent_count, "{:?}", trace.monitor.state);
        assert!(!trace.monitor.state.has_window());
    }
}
