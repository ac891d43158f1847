//! Decides when a link that answers probes in time carries its holds too slowly.
//!
//! Probes do not queue behind holds, so the monitor times the holds themselves, up to the receiver's
//! cursor. That does not depend on how fast the receiver applies them. Only a loaded path shows its
//! rate, so the monitor compares the paths by trial: it takes a detour for a limited time. If that
//! is narrow too, the two are compared. See `journal/detour.md`.

use crate::link::DirectCondition;
use crate::stream::SendProgress;

/// Holds are queued in the transport if they are unacknowledged for a round trip and this long.
const MIN_QUEUE_MS: u64 = 1000;
/// The rate is measured over periods of this length, in which holds were always queued.
const PERIOD_MS: u64 = 2000;
/// The periods within [`RETURN_WINDOW_MS`] of a return to the direct link are shorter, because its new
/// session has delayed the holds already.
const RETURN_PERIOD_MS: u64 = 300;
const RETURN_WINDOW_MS: u64 = 10_000;
/// Paths are compared from this period on. The transport loses the earlier ones to finding the rate.
const FIRST_SETTLED_PERIOD: u32 = 2;
/// A link below this rate is narrow. It is that of 30,000 holds a second, a region's design load.
const MIN_BYTES_PER_SECOND: u64 = 1_000_000;
/// A trial lasts this long at first. Each return to a link that is still narrow delays payments by
/// a few seconds, so it grows by [`TRIAL_FACTOR`] up to the maximum.
const MIN_TRIAL_MS: u64 = 60_000;
const MAX_TRIAL_MS: u64 = 960_000;
const TRIAL_FACTOR: u64 = 4;

/// One end's view of the rate of its outgoing holds. All times are monotonic.
#[derive(Default)]
pub(crate) struct NarrowLinkMonitor {
    /// Present while holds are queued in the session.
    period: Option<Period>,
    trial: Option<Trial>,
    /// The length of the last trial that had a detour, and the last time of that detour.
    last_detour: Option<(u64, u64)>,
}

#[derive(Clone, Copy)]
struct Period {
    start_ms: u64,
    received_bytes: u64,
    /// The number of periods before it, since holds began to queue.
    index: u32,
}

#[derive(Clone, Copy)]
struct Trial {
    start_ms: u64,
    duration_ms: u64,
    step: TrialStep,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum TrialStep {
    TryingDetour,
    /// The detour was narrow too, with this many bytes per second, so the holds have left it.
    ComparingDirect(u64),
    /// The direct link had under half of that rate.
    KeepingDetour,
}

impl NarrowLinkMonitor {
    pub fn close_session(&mut self) {
        self.period = None;
    }

    /// Takes the sender's `progress` at a status, in a session whose round trip is `rtt_ms`. Returns
    /// the direct link's bytes per second if a trial begins.
    pub fn handle_status(
        &mut self,
        time_ms: u64,
        progress: SendProgress,
        rtt_ms: u64,
        is_detour: bool,
    ) -> Option<u64> {
        self.trial.take_if(|trial| time_ms - trial.start_ms >= trial.duration_ms);
        let is_queued = progress.unacknowledged_ms >= rtt_ms + MIN_QUEUE_MS;
        let has_returned = self.trial.is_none()
            && self.last_detour.is_some_and(|(_, end_ms)| time_ms - end_ms < RETURN_WINDOW_MS);
        let period_ms = if has_returned { RETURN_PERIOD_MS } else { PERIOD_MS };
        let rate = self.measure_rate(time_ms, period_ms, is_queued, progress.received_bytes);
        let narrow_rate = rate.filter(|&rate| rate < MIN_BYTES_PER_SECOND);
        let Some(trial) = &mut self.trial else {
            return narrow_rate.filter(|_| !is_detour).inspect(|_| self.start_trial(time_ms));
        };
        if is_detour {
            self.last_detour = Some((trial.duration_ms, time_ms));
        }
        let is_settled = self.period.is_some_and(|next| next.index > FIRST_SETTLED_PERIOD);
        match (trial.step, is_detour, narrow_rate.filter(|_| is_settled)) {
            (TrialStep::TryingDetour, false, _) if !is_queued => self.trial = None,
            (TrialStep::TryingDetour, true, Some(rate)) => {
                trial.step = TrialStep::ComparingDirect(rate);
            }
            (TrialStep::ComparingDirect(detour_rate), false, Some(rate))
                if 2 * rate < detour_rate =>
            {
                trial.step = TrialStep::KeepingDetour;
            }
            _ => {}
        }
        None
    }

    /// Returns the condition by which to choose a detour, given that of the probes.
    pub fn adjust_condition(&self, direct: DirectCondition) -> DirectCondition {
        match self.trial.map(|trial| trial.step) {
            // As beside a silent link, any round trip is accepted, since the trial compares the rates.
            Some(TrialStep::TryingDetour | TrialStep::KeepingDetour) => DirectCondition::Silent,
            // The relays are probed meanwhile, so that one is ready at the end of the period.
            None if direct == DirectCondition::Working
                && self.period.is_some_and(|period| period.index == 0) =>
            {
                DirectCondition::Quiet
            }
            _ => direct,
        }
    }

    /// Returns the bytes per second at the end of a period.
    fn measure_rate(
        &mut self,
        time_ms: u64,
        period_ms: u64,
        is_queued: bool,
        received_bytes: u64,
    ) -> Option<u64> {
        let index = self.period.map_or(0, |period| period.index.saturating_add(1));
        let next = Period { start_ms: time_ms, received_bytes: 0, index };
        let Some(period) = self.period.as_mut().filter(|_| is_queued) else {
            self.period = is_queued.then_some(next);
            return None;
        };
        period.received_bytes += received_bytes;
        let elapsed_ms = time_ms - period.start_ms;
        (elapsed_ms >= period_ms)
            .then(|| 1000 * std::mem::replace(period, next).received_bytes / elapsed_ms)
    }

    fn start_trial(&mut self, time_ms: u64) {
        let duration_ms = match self.last_detour {
            Some((duration_ms, end_ms)) if time_ms - end_ms < duration_ms + MIN_TRIAL_MS => {
                (duration_ms * TRIAL_FACTOR).min(MAX_TRIAL_MS)
            }
            _ => MIN_TRIAL_MS,
        };
        self.trial = Some(Trial { start_ms: time_ms, duration_ms, step: TrialStep::TryingDetour });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP_MS: u64 = 100;
    const RTT_MS: u64 = 200;
    const MEGABIT: u64 = 125_000;

    /// Runs a fluid model of a sender whose holds arrive at `load`, and returns the seconds at which its
    /// path changes. `get_rates` takes a second, and returns the rates of the direct link and the detour.
    /// All rates are in bytes per second.
    fn list_path_changes(load: u64, get_rates: impl Fn(u64) -> [u64; 2]) -> Vec<u64> {
        let mut monitor = NarrowLinkMonitor::default();
        let (mut is_detour, mut queued_bytes, mut session_start_ms) = (false, 0, 0);
        let mut changes = Vec::new();
        for time_ms in (0..2_400_000).step_by(STEP_MS as usize) {
            let rate = get_rates(time_ms / 1000)[usize::from(is_detour)];
            queued_bytes += load * STEP_MS / 1000;
            let received_bytes = queued_bytes.min(rate * STEP_MS / 1000);
            queued_bytes -= received_bytes;
            let unacknowledged_ms =
                RTT_MS + (1000 * queued_bytes / load).min(time_ms - session_start_ms);
            let progress = SendProgress { unacknowledged_ms, received_bytes };
            monitor.handle_status(time_ms, progress, RTT_MS, is_detour);
            let condition = monitor.adjust_condition(DirectCondition::Working);
            if is_detour != (condition == DirectCondition::Silent) {
                (is_detour, session_start_ms) = (!is_detour, time_ms);
                monitor.close_session();
                changes.push(time_ms / 1000);
            }
        }
        changes
    }

    #[test]
    fn narrow_link_is_tried_again_at_growing_intervals() {
        let changes = list_path_changes(4 * MEGABIT, |_| [MEGABIT, 400 * MEGABIT]);
        assert_eq!(changes, [3, 63, 65, 305, 306, 1266, 1268, 2228, 2230]);
    }

    #[test]
    fn holds_return_to_a_link_that_has_recovered() {
        let get_rates = |second| {
            let is_narrow = (0..30).contains(&second) || (1000..1030).contains(&second);
            [if is_narrow { MEGABIT } else { 1000 * MEGABIT }, 400 * MEGABIT]
        };
        assert_eq!(list_path_changes(4 * MEGABIT, get_rates), [3, 63, 1003, 1063]);
    }

    #[test]
    fn slower_detour_is_left_and_tried_again_at_growing_intervals() {
        let changes = list_path_changes(4 * MEGABIT, |_| [2 * MEGABIT, MEGABIT]);
        assert_eq!(changes[..6], [3, 10, 63, 70, 303, 310]);
    }

    #[test]
    fn narrow_detour_is_kept_beside_a_much_narrower_link() {
        let changes = list_path_changes(8 * MEGABIT, |_| [MEGABIT / 4, 6 * MEGABIT]);
        assert_eq!(changes[..4], [3, 10, 17, 63]);
    }

    #[test]
    fn link_stays_direct_if_it_carries_its_load_or_is_fast_or_stalls_briefly() {
        assert_eq!(list_path_changes(MEGABIT / 2, |_| [MEGABIT, 400 * MEGABIT]), [0; 0]);
        assert_eq!(list_path_changes(100 * MEGABIT, |_| [16 * MEGABIT, 400 * MEGABIT]), [0; 0]);
        let get_rates = |second| [if second % 10 < 2 { 0 } else { 1000 * MEGABIT }, MEGABIT];
        assert_eq!(list_path_changes(4 * MEGABIT, get_rates), [0; 0]);
    }

    #[test]
    fn trial_without_a_detour_ends_with_the_queue() {
        let mut monitor = NarrowLinkMonitor::default();
        let mut get_condition = |time_ms, unacknowledged_ms| {
            let progress = SendProgress { unacknowledged_ms, received_bytes: 1000 };
            monitor.handle_status(time_ms, progress, RTT_MS, false);
            monitor.adjust_condition(DirectCondition::Working)
        };
        assert_eq!(get_condition(0, 1500), DirectCondition::Quiet);
        assert_eq!(get_condition(2000, 3000), DirectCondition::Silent);
        assert_eq!(get_condition(3000, 200), DirectCondition::Working);
    }
}
