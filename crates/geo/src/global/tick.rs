//! Scales the timers of global consensus to the links. With a fixed election timeout, a new leader
//! on slow links would step down before its first acknowledgement.

use super::ELECTION_TICKS;
use crate::peer::LinkDelay;

const MIN_TICK_MS: u64 = 100;
/// Limits how far a peer's late answers can delay an election.
const MAX_TICK_MS: u64 = 1000;
/// The election timeout exceeds the round trip over two links by this.
const ELECTION_MARGIN_MS: u64 = 600;

/// Takes the delays of the working links. A queue counts only if a majority cannot avoid it, because
/// a peer that has stopped acknowledging heads seems to have an endless one.
pub(super) fn compute_tick_ms(delays: &[LinkDelay], region_count: usize) -> u64 {
    let rtt_ms = delays.iter().map(|delay| delay.rtt_ms).max().unwrap_or(0);
    let mut queue_delays_ms: Vec<_> = delays.iter().map(|delay| delay.queue_ms).collect();
    queue_delays_ms.sort_unstable();
    let queue_ms = queue_delays_ms.into_iter().take(region_count / 2).max().unwrap_or(0);
    let timeout_ms = 2 * (rtt_ms + queue_ms) + ELECTION_MARGIN_MS;
    (timeout_ms / u64::from(ELECTION_TICKS)).clamp(MIN_TICK_MS, MAX_TICK_MS)
}
