//! The leader's measurement of the time by which drain limits count down.

use zledger_types::{AdminAction, Administration, Control, Now, ProtocolVersion};

/// A limit ends up to this late, and a change of leader loses up to this much of the count.
const COUNT_INTERVAL_US: u64 = 250_000;

pub(super) struct DrainClock {
    /// The monotonic time up to which the log has the count. No limit is younger than it.
    counted_until_us: u64,
    has_countdown: bool,
    has_version_4: bool,
}

impl DrainClock {
    pub fn new(now: Now) -> Self {
        Self { counted_until_us: now.monotonic_us, has_countdown: false, has_version_4: false }
    }

    /// Takes the executed settings.
    pub fn record_settings(&mut self, administration: &Administration) {
        self.has_countdown = !administration.drain_countdowns.is_empty();
        self.has_version_4 = administration.protocol_version >= ProtocolVersion::V4;
    }

    /// Returns whether a new limit would end at a ledger time, instead of counting down.
    pub fn needs_ledger_time(&self) -> bool {
        !self.has_version_4
    }

    /// Takes an action that is being proposed. The time before it must not shorten a limit that it starts.
    pub fn record_action(&mut self, action: &AdminAction, now: Now) {
        if matches!(
            action,
            AdminAction::LimitDrain { .. } | AdminAction::ActivateProtocolVersion(_)
        ) {
            self.counted_until_us = now.monotonic_us;
        }
    }

    pub fn get_due_time_us(&self) -> u64 {
        if self.has_countdown { self.counted_until_us + COUNT_INTERVAL_US } else { u64::MAX }
    }

    /// Returns the command that records the uncounted time, if it is due.
    pub fn poll_control(&mut self, now: Now) -> Option<Control> {
        (now.monotonic_us >= self.get_due_time_us()).then(|| {
            let elapsed_ms = (now.monotonic_us - self.counted_until_us) / 1000;
            self.counted_until_us += 1000 * elapsed_ms;
            Control::CountDownDrainLimits(elapsed_ms.try_into().unwrap_or(u32::MAX))
        })
    }
}
