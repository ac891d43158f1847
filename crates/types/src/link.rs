//! The mode of a link between two regions, and the settings that determine it.

use serde::{Deserialize, Serialize};

/// Determines whether new holds are sent. It never affects a balance.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum LinkMode {
    /// Holds are sent at once.
    #[default]
    Connected,
    /// Holds wait in the outbox, unless a detour carries them.
    Autonomous,
    /// Holds are sent, and some that were buffered are not yet final.
    Reconciling,
}

/// The replicated state of one end of a link, which survives a leader change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkState {
    /// The current mode.
    pub mode: LinkMode,
    /// The Unix time at which `mode` began.
    pub changed_at_ms: u64,
    /// The number of recent relapses, which lengthens the hold-down.
    pub relapse_count: u32,
    /// A reconciliation or flush lasts until this many holds are resolved. See also
    /// [`Self::CONTINUOUS_FLUSH`] and [`Self::WINDOW_FLAG`].
    pub target_count: u64,
    /// How often the link has entered [`LinkMode::Autonomous`], not counting the wait for the
    /// first contact with the peer.
    pub autonomous_entries: u64,
}

impl LinkState {
    /// The `target_count` of a flush without an end, while a detour carries the holds.
    pub const CONTINUOUS_FLUSH: u64 = u64::MAX;
    /// Marks the `target_count` of a reconciliation or a detour that may so far send only a part of
    /// its backlog. The other bits are the number of those holds. It needs protocol version 4.
    pub const WINDOW_FLAG: u64 = 1 << 63;

    /// Returns this state with the send limit `hold_count`. It needs protocol version 4.
    pub fn with_send_limit(self, hold_count: u64) -> Self {
        match self.mode {
            LinkMode::Autonomous => Self { target_count: hold_count, ..self },
            LinkMode::Connected | LinkMode::Reconciling => Self {
                mode: LinkMode::Reconciling,
                target_count: Self::WINDOW_FLAG | hold_count,
                ..self
            },
        }
    }

    /// Returns whether `target_count` is a send limit with [`Self::WINDOW_FLAG`].
    pub fn has_window(&self) -> bool {
        (Self::WINDOW_FLAG..Self::CONTINUOUS_FLUSH).contains(&self.target_count)
    }

    /// Returns whether the link is autonomous, and its holds are sent over a detour.
    pub fn is_flushing_continuously(&self) -> bool {
        self.mode == LinkMode::Autonomous && self.target_count >= Self::WINDOW_FLAG
    }

    /// Returns how many holds may be sent, or `None` if there is no limit.
    pub fn get_send_limit(&self) -> Option<u64> {
        let is_limited = self.mode == LinkMode::Autonomous && !self.is_flushing_continuously();
        (is_limited || self.has_window()).then_some(self.target_count & !Self::WINDOW_FLAG)
    }
}

/// Thresholds and limits of the links to other regions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LinkSettings {
    /// A link becomes autonomous after this long without a probe reply.
    pub silence_timeout_ms: u64,
    /// A link becomes autonomous when the median round trip exceeds this.
    pub enter_rtt_ms: u64,
    /// The period over which the median round trip is taken.
    pub rtt_window_ms: u64,
    /// The round trip must stay under this during the hold-down.
    pub leave_rtt_ms: u64,
    /// The hold-down without a recent relapse.
    pub hold_down_ms: u64,
    /// Each relapse multiplies the hold-down by this.
    pub hold_down_factor: u64,
    /// The longest hold-down.
    pub max_hold_down_ms: u64,
    /// Each period of this length without a mode change cancels one relapse.
    pub relapse_decay_ms: u64,
    /// An autonomous link that answers probes is flushed when its oldest hold is this old.
    pub flush_age_ms: u64,
    /// The capacity of the outbox for one region. See [`crate::view::ChannelView::can_buffer`].
    pub max_buffered_count: u64,
}

/// A field of [`LinkSettings`] that is out of range.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{field} is {value}; {requirement}")]
pub struct LinkSettingError {
    /// The field's name.
    pub field: &'static str,
    /// Its value.
    pub value: u64,
    /// The values that it may have.
    pub requirement: String,
}

impl LinkSettings {
    /// Refuses values with which a link would lose its hysteresis, or a timer could overflow.
    pub fn validate(&self) -> Result<(), LinkSettingError> {
        const DAY_MS: u64 = 24 * 3600 * 1000;
        let ranges = [
            ("silence_timeout_ms", self.silence_timeout_ms, 100..=DAY_MS),
            ("enter_rtt_ms", self.enter_rtt_ms, 1..=DAY_MS),
            ("rtt_window_ms", self.rtt_window_ms, 100..=DAY_MS),
            ("leave_rtt_ms", self.leave_rtt_ms, 1..=self.enter_rtt_ms),
            ("hold_down_ms", self.hold_down_ms, 0..=DAY_MS),
            ("hold_down_factor", self.hold_down_factor, 1..=1000),
            ("max_hold_down_ms", self.max_hold_down_ms, self.hold_down_ms..=DAY_MS),
            ("relapse_decay_ms", self.relapse_decay_ms, 1..=DAY_MS),
            ("flush_age_ms", self.flush_age_ms, 1..=DAY_MS),
            ("max_buffered_count", self.max_buffered_count, 1..=u64::MAX),
        ];
        match ranges.into_iter().find(|(_, value, range)| !range.contains(value)) {
            None => Ok(()),
            Some((field, value, range)) => {
                let requirement = format!("expected {} to {}", range.start(), range.end());
                Err(LinkSettingError { field, value, requirement })
            }
        }
    }
}

impl Default for LinkSettings {
    fn default() -> Self {
        Self {
            silence_timeout_ms: 3000,
            enter_rtt_ms: 500,
            rtt_window_ms: 5000,
            leave_rtt_ms: 400,
            hold_down_ms: 2000,
            hold_down_factor: 4,
            max_hold_down_ms: 300_000,
            relapse_decay_ms: 60_000,
            flush_age_ms: 30_000,
            max_buffered_count: 100_000_000,
        }
    }
}

/// A class of traffic between two regions. Messages keep their order within one priority class.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PriorityClass {
    /// Small and latency-critical.
    Control,
    /// Holds.
    Bulk,
    /// Yields to `Bulk`.
    Background,
}
