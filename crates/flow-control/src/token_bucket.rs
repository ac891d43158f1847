//! A token bucket whose balance can be overdrawn.

/// The balance is in millionths of a token, so a refill of any number of microseconds is exact.
const UNITS_PER_TOKEN: i128 = 1_000_000;

/// A balance that grows with time. Each refill states the rate and the capacity, so both may vary.
///
/// Buckets are ordered by their balance. The default is empty at time 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct TokenBucket {
    balance: i128,
    refilled_at_us: u64,
}

impl TokenBucket {
    /// Returns a bucket that has `token_count` tokens at `now_us`.
    pub fn new(now_us: u64, token_count: u64) -> Self {
        Self { balance: i128::from(token_count) * UNITS_PER_TOKEN, refilled_at_us: now_us }
    }

    /// Adds the tokens of the time since the last refill, and discards those above `capacity`.
    pub fn refill(&mut self, now_us: u64, tokens_per_second: u64, capacity: u64) {
        let elapsed_us = now_us.saturating_sub(self.refilled_at_us);
        let earned = i128::from(tokens_per_second).saturating_mul(elapsed_us.into());
        self.balance =
            self.balance.saturating_add(earned).min(i128::from(capacity) * UNITS_PER_TOKEN);
        self.refilled_at_us += elapsed_us;
    }

    /// Removes `token_count` tokens, even if that leaves a debt.
    pub fn charge(&mut self, token_count: u64) {
        self.balance -= i128::from(token_count) * UNITS_PER_TOKEN;
    }

    /// Raises a negative balance to 0.
    pub fn clear_debt(&mut self) {
        self.balance = self.balance.max(0);
    }

    /// Returns whether the balance is negative.
    pub fn has_debt(&self) -> bool {
        self.balance < 0
    }

    /// Returns the number of whole tokens.
    pub fn count_tokens(&self) -> u64 {
        (self.balance.max(0) / UNITS_PER_TOKEN) as u64
    }

    /// Returns the time from which there is no debt. A rate of 0 counts as 1.
    pub fn get_payoff_time_us(&self, tokens_per_second: u64) -> u64 {
        let wait_us = self.balance.min(0).unsigned_abs().div_ceil(tokens_per_second.max(1).into());
        self.refilled_at_us.saturating_add(wait_us.try_into().unwrap_or(u64::MAX))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_refills_add_up_exactly_until_the_capacity() {
        let mut bucket = TokenBucket::default();
        (0..=1_000_000).for_each(|now_us| bucket.refill(now_us, 3, 10));
        assert_eq!(bucket.count_tokens(), 3);
        bucket.refill(u64::MAX, u64::MAX, 10);
        assert_eq!(bucket.count_tokens(), 10);
    }

    #[test]
    fn debt_ends_at_the_payoff_time() {
        let mut bucket = TokenBucket::new(500, 1);
        bucket.charge(2);
        assert_eq!((bucket.count_tokens(), bucket.get_payoff_time_us(3)), (0, 333_834));
        for (now_us, has_debt) in [(333_833, true), (0, true), (333_833, true), (333_834, false)] {
            bucket.refill(now_us, 3, 10);
            assert_eq!(bucket.has_debt(), has_debt, "at {now_us} us");
        }
    }
}
