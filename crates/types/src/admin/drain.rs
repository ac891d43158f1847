//! Limits on the rate of incoming transfers.
//!
//! From protocol version 4 on, a limit counts down by the monotonic time that the leaders record, so
//! no wall clock and no restart changes its duration. Before, it ends at a ledger time.

use serde::{Deserialize, Serialize};

use super::Administration;
use crate::{ProtocolVersion, RegionId};

/// A limit on the rate at which one region's transfers are credited or refused.
///
/// A channel is ordered, so new transfers wait behind the backlog and count toward the limit. It
/// expires, so that a forgotten pause cannot strand them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DrainLimit {
    /// 0 if the drain is paused.
    pub transfers_per_second: u32,
    /// The Unix time from which the limit no longer applies.
    pub expires_at_ms: u64,
}

impl DrainLimit {
    /// The longest duration of one limit.
    pub const MAX_DURATION_MS: u64 = 24 * 3600 * 1000;
}

/// A [`DrainLimit`] from protocol version 4 on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DrainCountdown {
    /// 0 if the drain is paused.
    pub transfers_per_second: u32,
    /// At least 1.
    pub remaining_ms: u64,
    /// The number of decided holds at the last count.
    pub decided_count: u64,
    /// The counted time since `decided_count` last changed.
    pub idle_ms: u64,
}

impl Administration {
    /// Returns the limit that applies to transfers from `source` at the Unix time `time_ms`.
    pub fn get_drain_limit(&self, source: RegionId, time_ms: u64) -> Option<DrainLimit> {
        let counted = self.drain_countdowns.get(&source).map(|it| DrainLimit {
            transfers_per_second: it.transfers_per_second,
            expires_at_ms: time_ms.saturating_add(it.remaining_ms),
        });
        counted.or(self.drain_limits.get(&source).copied().filter(|it| time_ms < it.expires_at_ms))
    }

    /// Returns for how long the limit of `source` has let no hold pass, if `decided_count` are decided.
    /// A new leader starts with the allowance of that time, since a parcel can need more than one term.
    pub fn get_drain_idle_ms(&self, source: RegionId, decided_count: u64) -> u64 {
        let countdown = self.drain_countdowns.get(&source);
        countdown.filter(|it| it.decided_count == decided_count).map_or(0, |it| it.idle_ms)
    }

    /// Executes [`Control::CountDownDrainLimits`](crate::Control::CountDownDrainLimits).
    pub fn count_down_drain_limits(
        &mut self,
        elapsed_ms: u32,
        get_decided_count: impl Fn(RegionId) -> u64,
    ) {
        self.drain_countdowns.retain(|&source, it| {
            let (elapsed_ms, decided_count) = (u64::from(elapsed_ms), get_decided_count(source));
            let is_idle = std::mem::replace(&mut it.decided_count, decided_count) == decided_count;
            it.idle_ms = if is_idle { it.idle_ms + elapsed_ms } else { 0 };
            it.remaining_ms = it.remaining_ms.saturating_sub(elapsed_ms);
            it.remaining_ms > 0
        });
    }

    /// Removes the limits of the sources for which `is_removed` holds.
    pub fn remove_drain_limits(&mut self, is_removed: impl Fn(&RegionId) -> bool) {
        self.drain_limits.retain(|source, _| !is_removed(source));
        self.drain_countdowns.retain(|source, _| !is_removed(source));
    }

    /// From protocol version 4 on, replaces each of `drain_limits` by a countdown of the duration that
    /// it has left at the Unix time `time_ms`.
    pub fn start_drain_countdowns(&mut self, time_ms: u64) {
        if self.protocol_version < ProtocolVersion::V4 {
            return;
        }
        for (source, limit) in std::mem::take(&mut self.drain_limits) {
            let DrainLimit { transfers_per_second, expires_at_ms } = limit;
            let remaining_ms =
                expires_at_ms.saturating_sub(time_ms).min(DrainLimit::MAX_DURATION_MS);
            let countdown =
                DrainCountdown { transfers_per_second, remaining_ms, decided_count: 0, idle_ms: 0 };
            self.drain_countdowns.insert(source, countdown);
        }
        self.drain_countdowns.retain(|_, it| it.remaining_ms > 0);
    }
}
