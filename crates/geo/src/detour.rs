//! Decides when a link's session takes a detour, and through which region.
//!
//! The transport measures the round trip through each third region, and carries the session. To
//! the rest of the gateway a change of path is a new session, so it cannot lose or repeat a hold.
//! Each end decides for itself, and a detour lasts while either end uses it.

use std::collections::BTreeMap;

use zledger_types::service::{DetourPolicy, DetourStatus};
use zledger_types::{LinkSettings, RegionId};

use crate::link::DirectCondition;
use crate::rtt_window::RttWindow;

/// A relay is selected after it has answered for this long. When all links return at once, the
/// direct one thus has time to connect.
const MIN_PROBING_MS: u64 = 2000;
/// For this long after a detour was in use, one reply suffices, as after a leader change.
const RESUMPTION_WINDOW_MS: u64 = 10_000;
/// A relay is selected only if its last reply is newer than this.
const MAX_REPLY_AGE_MS: u64 = 1000;
/// A relay that answers probes but yields no session in this time counts as failed.
const DIAL_TIMEOUT_MS: u64 = 5000;

/// What a detour can carry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum DetourCondition {
    /// There is no detour that answers probes.
    #[default]
    Absent,
    /// Its round trip is over `enter_rtt_ms`, so holds wait as on a slow direct link.
    Slow,
    /// Holds are sent at once.
    Usable,
}

/// One end's view of the detours to one region. All times are monotonic.
#[derive(Default)]
pub(crate) struct DetourMonitor {
    relays: BTreeMap<RegionId, Relay>,
    /// The relay of the current session.
    via: Option<RegionId>,
    condition: DetourCondition,
    /// The relay that is dialled, and since when.
    dial: Option<(RegionId, u64)>,
    last_used_ms: Option<u64>,
    /// The last result of [`Self::poll_policy`].
    policy: DetourPolicy,
}

#[derive(Default)]
struct Relay {
    window: RttWindow,
    /// When it last failed to give a usable session.
    failed_at_ms: Option<u64>,
}

impl DetourMonitor {
    /// `last_used_ms` is present if the previous leader used a detour.
    pub fn new(last_used_ms: Option<u64>) -> Self {
        Self { last_used_ms, ..Self::default() }
    }

    /// Takes the relay of a new session, or `None` for a direct session or the end of one.
    pub fn set_session(&mut self, via: Option<RegionId>) {
        (self.via, self.condition, self.dial) = (via, DetourCondition::Absent, None);
    }

    pub fn handle_probe_reply(
        &mut self,
        time_ms: u64,
        via: RegionId,
        rtt_ms: u64,
        settings: &LinkSettings,
    ) {
        let window = &mut self.relays.entry(via).or_default().window;
        window.record_reply(time_ms, rtt_ms, settings.rtt_window_ms);
    }

    pub fn get_condition(&self) -> DetourCondition {
        self.condition
    }

    pub fn get_status(&self) -> Option<DetourStatus> {
        let via = self.via?;
        let rtt_ms = self.relays.get(&via).and_then(|relay| relay.window.get_median_ms());
        Some(DetourStatus {
            via,
            rtt_ms: rtt_ms.map(|rtt_ms| rtt_ms.try_into().unwrap_or(u32::MAX)),
        })
    }

    /// Returns the new policy if it changed.
    pub fn poll_policy(
        &mut self,
        time_ms: u64,
        settings: &LinkSettings,
        is_allowed: bool,
        direct: DirectCondition,
    ) -> Option<DetourPolicy> {
        for Relay { window, .. } in self.relays.values_mut() {
            if window
                .get_last_reply_ms()
                .is_some_and(|last_reply_ms| time_ms - last_reply_ms >= settings.silence_timeout_ms)
            {
                *window = RttWindow::default();
            }
        }
        let is_slow = self.check_session(time_ms, settings);
        let dial = self.dial.take();
        let policy = match (direct, self.via) {
            _ if !is_allowed => DetourPolicy::Forbidden,
            (DirectCondition::Working, _) => DetourPolicy::Accept,
            (DirectCondition::Quiet, _) => DetourPolicy::Probe,
            (_, Some(via)) if !is_slow => DetourPolicy::Use(via),
            (DirectCondition::Recovering, _) => DetourPolicy::Probe,
            (DirectCondition::Degraded | DirectCondition::Silent, current) => {
                // A slow path is better than none, but replaces no other.
                let accepts_slow = direct == DirectCondition::Silent;
                let max_rtt_ms = if accepts_slow && current.is_none() {
                    u64::MAX
                } else {
                    settings.enter_rtt_ms
                };
                self.dial = self.select_relay(time_ms, max_rtt_ms, dial);
                let via = self.dial.map(|(via, _)| via).or(current.filter(|_| accepts_slow));
                via.map_or(DetourPolicy::Probe, DetourPolicy::Use)
            }
        };
        match policy {
            DetourPolicy::Forbidden => self.condition = DetourCondition::Absent,
            DetourPolicy::Use(_) if self.via.is_some() => self.last_used_ms = Some(time_ms),
            _ => {}
        }
        (std::mem::replace(&mut self.policy, policy) != policy).then_some(policy)
    }

    /// Updates the condition, and returns whether the session has proved slow. As on a
    /// direct link, that takes a whole window.
    fn check_session(&mut self, time_ms: u64, settings: &LinkSettings) -> bool {
        let Some(via) = self.via else { return false };
        let relay = self.relays.entry(via).or_default();
        let is_window_full = relay.window.has_run_for(time_ms, settings.rtt_window_ms);
        self.condition = match relay.window.get_median_ms() {
            None => DetourCondition::Absent,
            Some(rtt_ms) if rtt_ms <= settings.enter_rtt_ms => DetourCondition::Usable,
            Some(_) if self.condition == DetourCondition::Usable && !is_window_full => {
                self.condition
            }
            Some(_) => DetourCondition::Slow,
        };
        let is_slow = self.condition == DetourCondition::Slow && is_window_full;
        if is_slow {
            relay.failed_at_ms = Some(time_ms);
        }
        is_slow
    }

    /// Continues `dial`, or else starts one to the fastest relay. One that has failed comes last,
    /// so a relay that answers probes and discards the rest cannot block the others.
    fn select_relay(
        &mut self,
        time_ms: u64,
        max_rtt_ms: u64,
        dial: Option<(RegionId, u64)>,
    ) -> Option<(RegionId, u64)> {
        let is_resumption = self
            .last_used_ms
            .is_some_and(|last_used_ms| time_ms - last_used_ms < RESUMPTION_WINDOW_MS);
        let is_eligible = |Relay { window, .. }: &Relay| {
            window.has_run_for(time_ms, if is_resumption { 0 } else { MIN_PROBING_MS })
                && window
                    .get_last_reply_ms()
                    .is_some_and(|last_reply_ms| time_ms - last_reply_ms < MAX_REPLY_AGE_MS)
                && window.get_median_ms().is_some_and(|rtt_ms| rtt_ms <= max_rtt_ms)
        };
        if let Some((via, start_ms)) = dial
            && let Some(relay) = self.relays.get_mut(&via).filter(|relay| is_eligible(relay))
        {
            if time_ms - start_ms < DIAL_TIMEOUT_MS {
                return dial;
            }
            relay.failed_at_ms = Some(time_ms);
        }
        let eligible = self.relays.iter().filter(|(_, relay)| is_eligible(relay));
        let best =
            eligible.min_by_key(|(_, relay)| (relay.failed_at_ms, relay.window.get_median_ms()));
        best.map(|(&via, _)| (via, time_ms))
    }
}

#[cfg(test)]
mod tests;
