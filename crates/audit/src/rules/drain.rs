//! The countdowns that replace the drain limits from protocol version 4 on.

use zledger_types::{Administration, DrainCountdown, ProtocolVersion, RegionId};

use super::DAY_MS;

/// Turns each drain limit into a countdown of the duration that it has left at `unix_ms`.
pub(super) fn convert_drain_limits(settings: &mut Administration, unix_ms: u64) {
    while settings.protocol_version >= ProtocolVersion::V4
        && let Some((source, limit)) = settings.drain_limits.pop_first()
    {
        settings.drain_countdowns.remove(&source);
        if limit.expires_at_ms > unix_ms {
            let countdown = DrainCountdown {
                transfers_per_second: limit.transfers_per_second,
                remaining_ms: DAY_MS.min(limit.expires_at_ms - unix_ms),
                decided_count: 0,
                idle_ms: 0,
            };
            settings.drain_countdowns.insert(source, countdown);
        }
    }
}

/// Executes a `CountDownDrainLimits` control.
pub fn count_down_drain_limits(
    settings: &mut Administration,
    elapsed_ms: u32,
    get_decided_count: impl Fn(RegionId) -> u64,
) {
    let elapsed_ms = u64::from(elapsed_ms);
    settings.drain_countdowns.retain(|_, countdown| countdown.remaining_ms > elapsed_ms);
    for (&source, countdown) in &mut settings.drain_countdowns {
        countdown.remaining_ms -= elapsed_ms;
        countdown.idle_ms += elapsed_ms;
        if countdown.decided_count != get_decided_count(source) {
            (countdown.decided_count, countdown.idle_ms) = (get_decided_count(source), 0);
        }
    }
}
