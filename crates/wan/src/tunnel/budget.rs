//! Limits the share of a direct link that frames take.
//!
//! QUIC sends datagrams ahead of streams, so without a limit a backlog on a detour would stop the
//! link's own priority classes.

use std::time::Duration;

use tokio::time::Instant;
use zledger_flow_control::TokenBucket;

/// The share of a link's rate that all frames together may take.
const LINK_SHARE: f64 = 0.5;
/// The share at which a detour starts. The rest of [`LINK_SHARE`] covers the second headers.
const DETOUR_SHARE: f64 = 0.45;
/// The IP, UDP and QUIC headers around a frame.
const FRAME_OVERHEAD_BYTES: usize = 60;
/// An idle link may send this long at once, since timers have a resolution of 1 ms.
const BURST_MS: u64 = 10;
/// Enough for the handshakes of a session on a narrow link.
const MIN_BURST_BYTES: u64 = 32_000;

/// Returns the rate of a detour whose first link has `bandwidth_mbit`. 0 remains 0, for BBR.
pub(crate) fn get_detour_bandwidth_mbit(bandwidth_mbit: u32) -> u32 {
    (f64::from(bandwidth_mbit) * DETOUR_SHARE).ceil() as u32
}

/// The bytes that frames may take on one link.
pub(super) struct Budget {
    bytes: TokenBucket,
    start_time: Instant,
}

impl Budget {
    pub fn new(now: Instant) -> Self {
        Self { bytes: TokenBucket::new(0, MIN_BURST_BYTES), start_time: now }
    }

    /// Charges a frame on a link of `link_rate` bytes per second. Returns the time to wait before
    /// the next one.
    pub fn charge_frame(&mut self, now: Instant, frame_bytes: usize, link_rate: f64) -> Duration {
        let (rate, now_us) =
            ((link_rate * LINK_SHARE) as u64, (now - self.start_time).as_micros() as u64);
        self.bytes.refill(now_us, rate, (rate / 1000 * BURST_MS).max(MIN_BURST_BYTES));
        self.bytes.charge((frame_bytes + FRAME_OVERHEAD_BYTES) as u64);
        Duration::from_micros(self.bytes.get_payoff_time_us(rate) - now_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_take_half_of_the_link_also_after_an_idle_period() {
        for link_rate in [1.25e6, 125e6] {
            let start = Instant::now() + Duration::from_secs(3600);
            let (mut budget, mut now, mut sent_bytes) = (Budget::new(Instant::now()), start, 0.0);
            while now - start < Duration::from_secs(10) {
                now += budget.charge_frame(now, 1204, link_rate);
                sent_bytes += 1264.0;
            }
            let share = sent_bytes / (10.0 * link_rate);
            assert!((0.5..0.505).contains(&share), "share {share} of {link_rate} bytes/s");
        }
    }
}
