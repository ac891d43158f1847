//! The arithmetic of rate limits and shared capacities. It reads no clock.

mod token_bucket;
pub mod trace;

pub use token_bucket::TokenBucket;

/// Returns whether a client that holds `held` units of a shared capacity may take `cost` more.
///
/// A client may hold at most as much as is `free`: the dynamic threshold that switches use for
/// shared packet buffers. One greedy client gets half of the capacity, and `n` of them converge to
/// `1 / (n + 1)` each, which leaves one more share free without a per-client setting. A client that
/// holds nothing is always admitted, so the total is at most the capacity plus one cost per client.
pub fn fits_fair_share(held: u64, cost: u64, free: u64) -> bool {
    held == 0 || held + cost <= free
}
