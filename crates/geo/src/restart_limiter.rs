//! Paces the retransmissions that a peer can ask for.
//!
//! A status with another epoch or incarnation makes this region send a head with all its
//! dependencies, or a whole window of channel batches, again. A receiver that keeps rejecting them,
//! or two leaders whose statuses alternate, would otherwise cause that at the rate of their
//! statuses.

use zledger_flow_control::TokenBucket;

const RESTARTS_PER_SECOND: u64 = 4;
/// The number of restarts that need no wait, so that an occasional gap costs one round trip.
const BURST_COUNT: u64 = 8;

pub(crate) struct RestartLimiter(TokenBucket);

impl Default for RestartLimiter {
    fn default() -> Self {
        Self(TokenBucket::new(0, BURST_COUNT))
    }
}

impl RestartLimiter {
    /// Returns whether a restart may begin now, and counts it if so.
    pub fn try_acquire(&mut self, now_ms: u64) -> bool {
        self.0.refill(now_ms * 1000, RESTARTS_PER_SECOND, BURST_COUNT);
        let is_allowed = self.0.count_tokens() > 0;
        self.0.charge(is_allowed.into());
        is_allowed
    }
}
