//! Paces the retransmissions that a peer can ask for.
//!
//! A status with another epoch or incarnation makes this region send a head with all its
//! dependencies, or a whole window of parcels, again. A receiver that keeps rejecting them, or two
//! leaders whose statuses alternate, would otherwise cause that at the rate of their statuses.

/// The sustained interval between restarts.
const INTERVAL_MS: u64 = 250;
/// The number of restarts that need no wait, so that an occasional gap costs one round trip.
const BURST_COUNT: u64 = 8;

/// A token bucket, stored as the time at which it is full again.
#[derive(Default)]
pub(crate) struct RestartLimiter {
    full_at_ms: u64,
}

impl RestartLimiter {
    /// Returns whether a restart may begin now, and counts it if so.
    pub fn try_acquire(&mut self, now_ms: u64) -> bool {
        let full_at_ms = self.full_at_ms.max(now_ms) + INTERVAL_MS;
        let is_allowed = full_at_ms <= now_ms + BURST_COUNT * INTERVAL_MS;
        if is_allowed {
            self.full_at_ms = full_at_ms;
        }
        is_allowed
    }
}
