//! Link modes: the hysteresis that decides when new holds wait in the outbox.
//!
//! ```text
//!             silence or high median          hold-down passed
//! Connected ------------------------> Autonomous ------------> Reconciling
//!     ^                                    ^--------------------'  |
//!     '------------------- all buffered holds are final -----------'
//! ```
//!
//! The mode gates nothing but the sending of holds, so no sequence of modes can lose or repeat a
//! transfer. The monitor is a function of probe replies and outbox counters alone. While a usable
//! detour exists, an autonomous link is flushed continuously. Without one, it is flushed when its
//! backlog is old or large.

mod send_window;

use zledger_types::view::PeerView;
use zledger_types::{LinkMode, LinkSettings, LinkState, Now};

use self::send_window::SendWindow;
use crate::detour::DetourCondition;
use crate::rtt_window::RttWindow;

/// The hold-down is judged on the median of this many samples, so an outlier does not restart it.
const HOLD_DOWN_SAMPLE_COUNT: usize = 5;
/// Detours are measured after this long without a reply, to have one ready at the silence timeout.
const QUIET_MS: u64 = 1000;
/// No detour is started for a hold-down that ends within this time.
const MAX_RECOVERY_MS: u64 = 5000;
/// This many waiting holds are flushed as soon as a path exists, whatever their age.
const LARGE_BACKLOG_COUNT: u64 = 16_384;

/// One end of a link.
pub(crate) struct LinkMonitor {
    settings: LinkSettings,
    /// Includes the changes that are proposed and not yet committed.
    state: LinkState,
    /// The probe replies of the last `rtt_window_ms`, since the last silence timeout.
    window: RttWindow,
    detour: DetourCondition,
    /// The last probe reply, new session, or the monitor's start.
    last_contact_ms: u64,
    /// The first probe reply of the current hold-down.
    hold_down_start_ms: Option<u64>,
    /// A `sent_count`, and a monotonic time by which that many holds existed.
    backlog_mark: Option<(u64, u64)>,
    /// Whether a session has opened since the last silence timeout. Its handshake shows a path one
    /// round trip before the first probe reply does.
    has_new_session: bool,
    /// The `target_count` that the current flush reaches once the window allows it.
    flush_end_count: u64,
    /// Present while holds can be cancelled.
    send_window: Option<SendWindow>,
}

/// What the probes of the direct link imply for a detour.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DirectCondition {
    /// It answers, and is not autonomous.
    Working,
    /// It has stopped answering, and is not yet autonomous.
    Quiet,
    /// It is autonomous, and about to carry the holds again.
    Recovering,
    /// It is autonomous, and is slow, in a long hold-down, or has stopped answering during one.
    Degraded,
    /// It is autonomous, and does not answer.
    Silent,
}

impl LinkMonitor {
    pub fn new(settings: LinkSettings, state: LinkState, now: Now) -> Self {
        Self {
            settings,
            state,
            window: RttWindow::default(),
            detour: DetourCondition::Absent,
            last_contact_ms: now.monotonic_ms(),
            hold_down_start_ms: None,
            backlog_mark: None,
            has_new_session: false,
            flush_end_count: 0,
            send_window: None,
        }
    }

    pub fn set_settings(&mut self, settings: LinkSettings) {
        self.settings = settings;
    }

    pub fn get_settings(&self) -> &LinkSettings {
        &self.settings
    }

    pub fn set_detour(&mut self, detour: DetourCondition) {
        self.detour = detour;
    }

    /// Bounds the holds that may be sent and are not resolved. It needs protocol version 4.
    pub fn enable_send_window(&mut self) {
        self.send_window.get_or_insert_default();
    }

    /// Returns whether the direct link or a detour answers.
    fn has_path(&self) -> bool {
        self.has_new_session
            || self.get_rtt_ms().is_some()
            || self.detour != DetourCondition::Absent
    }

    pub fn get_direct_condition(&self, now: Now, peer: &PeerView) -> DirectCondition {
        let time_ms = now.monotonic_ms();
        let is_quiet = time_ms - self.last_contact_ms >= QUIET_MS;
        if self.state.mode != LinkMode::Autonomous {
            return if is_quiet { DirectCondition::Quiet } else { DirectCondition::Working };
        }
        let is_flushing =
            self.state.get_send_limit().is_some_and(|send_limit| send_limit > peer.resolved_count);
        let is_recovering = self.hold_down_start_ms.is_some_and(|start_ms| {
            is_flushing || self.get_hold_down_ms() <= time_ms - start_ms + MAX_RECOVERY_MS
        });
        match self.get_rtt_ms() {
            None => DirectCondition::Silent,
            // Only a reply can end the hold-down, and a flapping link restarts it each time.
            Some(_) if is_recovering && !is_quiet => DirectCondition::Recovering,
            Some(_) => DirectCondition::Degraded,
        }
    }

    /// Returns the direct link's median round trip, unless it is silent.
    pub fn get_rtt_ms(&self) -> Option<u64> {
        self.window.get_median_ms()
    }

    /// Returns the percentage of probes without a reply, between the first and the last sample.
    pub fn compute_loss_percent(&self) -> u64 {
        self.window.compute_loss_percent()
    }

    /// Includes the changes that are proposed and not yet committed.
    pub fn state(&self) -> LinkState {
        self.state
    }

    /// Gives a new session the whole silence timeout for its first probe reply.
    pub fn handle_connected(&mut self, now: Now) {
        self.record_contact(now.monotonic_ms());
        self.has_new_session = true;
    }

    pub fn handle_probe_reply(&mut self, now: Now, rtt_ms: u64) {
        let time_ms = now.monotonic_ms();
        self.record_contact(time_ms);
        self.window.record_reply(time_ms, rtt_ms, self.settings.rtt_window_ms);
        self.update_hold_down(time_ms);
    }

    /// Returns the new state if it changed.
    pub fn poll_state(&mut self, now: Now, peer: &PeerView) -> Option<LinkState> {
        let previous = self.state;
        let is_silent = self.expire_samples(now.monotonic_ms());
        let backlog_age_ms = self.measure_backlog_age(now, peer);
        let is_target_final = peer.resolved_count >= self.state.target_count;
        let window_end_count = (self.send_window.as_mut())
            .map_or(u64::MAX, |window| window.poll_end_count(now, peer.resolved_count))
            .max(previous.get_send_limit().unwrap_or(0));
        let limit_target = |target_count| match peer.sent_count > window_end_count {
            true => LinkState::WINDOW_FLAG | window_end_count,
            false => target_count,
        };
        match self.state.mode {
            LinkMode::Autonomous if self.is_hold_down_over() => {
                self.leave_autonomous(now, limit_target(peer.sent_count));
            }
            LinkMode::Autonomous
                if self.detour == DetourCondition::Usable
                    && self.state.target_count == LinkState::CONTINUOUS_FLUSH => {}
            LinkMode::Autonomous if self.detour == DetourCondition::Usable => {
                self.state.target_count = limit_target(LinkState::CONTINUOUS_FLUSH);
            }
            LinkMode::Autonomous if self.state.is_flushing_continuously() => {
                (self.state.target_count, self.flush_end_count) = (0, 0);
            }
            LinkMode::Autonomous if self.has_path() => {
                let target_count = self.state.target_count;
                let is_old = backlog_age_ms.is_some_and(|age| age >= self.settings.flush_age_ms);
                let flushed_count = self.flush_end_count.max(target_count).max(peer.resolved_count);
                let is_large = peer.sent_count >= flushed_count + LARGE_BACKLOG_COUNT;
                if is_large || (is_old && is_target_final) {
                    self.flush_end_count = peer.sent_count;
                }
                self.state.target_count =
                    self.flush_end_count.clamp(target_count, window_end_count);
            }
            LinkMode::Autonomous => {}
            _ if is_silent || self.is_slow(now) => self.enter_autonomous(now, peer),
            LinkMode::Reconciling if self.state.has_window() => {
                self.state.target_count = limit_target(peer.sent_count);
            }
            LinkMode::Reconciling if is_target_final => self.set_mode(now, LinkMode::Connected, 0),
            LinkMode::Connected | LinkMode::Reconciling => {}
        }
        (self.state != previous).then_some(self.state)
    }

    fn record_contact(&mut self, time_ms: u64) {
        self.expire_samples(time_ms);
        self.last_contact_ms = time_ms;
    }

    /// Discards all measurements if the silence timeout has passed. Returns whether it has.
    fn expire_samples(&mut self, time_ms: u64) -> bool {
        let is_silent = time_ms - self.last_contact_ms >= self.settings.silence_timeout_ms;
        if is_silent {
            self.window = RttWindow::default();
            self.hold_down_start_ms = None;
            self.has_new_session = false;
        }
        is_silent
    }

    fn is_slow(&self, now: Now) -> bool {
        let is_window_full =
            self.window.has_run_for(now.monotonic_ms(), self.settings.rtt_window_ms);
        is_window_full && self.get_rtt_ms().is_some_and(|rtt| rtt > self.settings.enter_rtt_ms)
    }

    /// Starts the hold-down at a good sample, and cancels it when the samples since then turn bad.
    fn update_hold_down(&mut self, time_ms: u64) {
        let start_ms = self.hold_down_start_ms.unwrap_or(time_ms);
        let rtt_ms = self.window.compute_recent_median_ms(HOLD_DOWN_SAMPLE_COUNT, start_ms);
        let is_good = self.state.mode == LinkMode::Autonomous
            && (rtt_ms.is_some_and(|rtt_ms| rtt_ms < self.settings.leave_rtt_ms)
                || self.is_first_contact());
        self.hold_down_start_ms = is_good.then_some(start_ms);
    }

    /// Returns whether the link is autonomous only because the peer had not started yet.
    fn is_first_contact(&self) -> bool {
        self.state.autonomous_entries == 0
    }

    /// Elapsed time is measured up to the last reply, so that silence cannot end a hold-down.
    fn is_hold_down_over(&self) -> bool {
        let required_ms = if self.is_first_contact() { 0 } else { self.get_hold_down_ms() };
        (self.hold_down_start_ms.zip(self.window.get_last_reply_ms()))
            .is_some_and(|(start_ms, last_ms)| last_ms - start_ms >= required_ms)
    }

    fn get_hold_down_ms(&self) -> u64 {
        let factor = self.settings.hold_down_factor.saturating_pow(self.state.relapse_count);
        self.settings.hold_down_ms.saturating_mul(factor).min(self.settings.max_hold_down_ms)
    }

    fn enter_autonomous(&mut self, now: Now, peer: &PeerView) {
        if !self.is_first_contact() {
            let stable_ms = now.unix_ms.saturating_sub(self.state.changed_at_ms);
            let decay = stable_ms.checked_div(self.settings.relapse_decay_ms).unwrap_or(u64::MAX);
            let penalty = u32::from(self.get_hold_down_ms() < self.settings.max_hold_down_ms);
            self.state.relapse_count = (self.state.relapse_count.saturating_add(penalty))
                .saturating_sub(decay.try_into().unwrap_or(u32::MAX));
        }
        if peer.recorded_head.is_some() || self.get_rtt_ms().is_some() || !self.is_first_contact() {
            self.state.autonomous_entries += 1;
        }
        self.flush_end_count = 0;
        self.set_mode(now, LinkMode::Autonomous, 0);
    }

    /// Discards the samples from before the hold-down, which could otherwise cause a relapse.
    fn leave_autonomous(&mut self, now: Now, target_count: u64) {
        let start_ms = self.hold_down_start_ms.take().expect("the hold-down has started");
        self.window.restart_at(start_ms);
        self.set_mode(now, LinkMode::Reconciling, target_count);
    }

    fn set_mode(&mut self, now: Now, mode: LinkMode, target_count: u64) {
        self.state = LinkState { mode, changed_at_ms: now.unix_ms, target_count, ..self.state };
    }

    /// Returns the age of the oldest unresolved hold. The monotonic clock gives a lower bound, so
    /// that a Unix clock that was set back cannot postpone a flush.
    fn measure_backlog_age(&mut self, now: Now, peer: &PeerView) -> Option<u64> {
        self.backlog_mark.take_if(|(sent_count, _)| *sent_count <= peer.resolved_count);
        let recorded_age_ms = now.unix_ms.saturating_sub(peer.oldest_held_time_ms?);
        let (_, marked_ms) = self.backlog_mark.get_or_insert((peer.sent_count, now.monotonic_ms()));
        Some(recorded_age_ms.max(now.monotonic_ms() - *marked_ms))
    }
}

#[cfg(test)]
mod tests;
