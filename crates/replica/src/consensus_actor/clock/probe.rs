//! Work that waits until a majority of the voters has answered a round that began after it arrived.
//!
//! All clocks of a paused virtual machine stop, so only another voter's reply reveals the pause.
//! Every majority has a voter that was not paused, unless most were. See `journal/ledger-time.md`.

use std::collections::VecDeque;

use super::RETRY_INTERVAL_US;

/// The least time between two rounds.
const MIN_INTERVAL_MS: u64 = 2;

/// All times are monotonic.
pub(crate) struct ProbeQueue<T> {
    /// Each item, after the least time of a request that follows its arrival.
    items: VecDeque<(u64, T)>,
    last_request_ms: u64,
}

impl<T> Default for ProbeQueue<T> {
    fn default() -> Self {
        Self { items: VecDeque::new(), last_request_ms: 0 }
    }
}

impl<T> ProbeQueue<T> {
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub fn list_items(&self) -> impl Iterator<Item = &T> {
        self.items.iter().map(|(_, item)| item)
    }

    pub fn push_item(&mut self, item: T, now_ms: u64) {
        self.items.push_back((now_ms.max(self.last_request_ms + 1), item));
    }

    pub fn retain_items(&mut self, is_retained: impl Fn(&T) -> bool) {
        self.items.retain(|(_, item)| is_retained(item));
    }

    pub fn record_request(&mut self, now_ms: u64) {
        self.last_request_ms = now_ms;
    }

    /// Returns when the next round is due, if any item waits. A round without agreement may still get
    /// replies, so the next one waits longer, which also bounds the number of open rounds.
    pub fn get_due_time_ms(&self, is_last_round_agreed: bool) -> Option<u64> {
        let delay_ms =
            if is_last_round_agreed { MIN_INTERVAL_MS } else { RETRY_INTERVAL_US / 1000 };
        (!self.is_empty()).then_some(self.last_request_ms + delay_ms)
    }

    /// Removes the oldest item if it arrived before the request of `answered_ms`.
    pub fn pop_item(&mut self, answered_ms: Option<u64>) -> Option<T> {
        self.items.pop_front_if(|it| Some(it.0) <= answered_ms).map(|(_, item)| item)
    }
}

#[cfg(test)]
mod tests {
    use zledger_types::Now;

    use super::super::rounds::Rounds;
    use super::super::sample::Reading;
    use super::*;

    const VOTERS: [u8; 5] = [0, 1, 2, 3, 4];

    fn create_now(monotonic_ms: u64) -> Now {
        Now { monotonic_us: 1000 * monotonic_ms, unix_ms: monotonic_ms }
    }

    #[test]
    fn item_needs_a_majority_for_a_request_after_its_arrival() {
        let (mut queue, mut rounds) = (ProbeQueue::default(), Rounds::default());
        let mut run_round = |queue: &mut ProbeQueue<u8>, now_ms, replies: &[(u8, u64)]| {
            let now = create_now(now_ms);
            queue.record_request(now_ms);
            rounds.start_round(0, &VOTERS, now);
            for &(from, requested_at_ms) in replies {
                let reading = (from, Reading::from_exact(now_ms));
                rounds.record_reading(reading, requested_at_ms, false, &VOTERS, now);
            }
            (rounds.get_answered_time_ms(), rounds.is_last_round_agreed())
        };
        let (answered_ms, is_agreed) =
            run_round(&mut queue, 10, &[(1, 10), (2, 10), (3, 99), (4, 99)]);
        queue.push_item(1, 10);
        assert_eq!(
            (queue.pop_item(answered_ms), queue.get_due_time_ms(is_agreed)),
            (None, Some(12))
        );
        let (answered_ms, is_agreed) = run_round(&mut queue, 12, &[(1, 12), (7, 12)]);
        assert_eq!(
            (queue.pop_item(answered_ms), queue.get_due_time_ms(is_agreed)),
            (None, Some(112))
        );
        queue.push_item(2, 13);
        let (answered_ms, _) = run_round(&mut queue, 112, &[(2, 112), (2, 12)]);
        assert_eq!([0; 2].map(|_| queue.pop_item(answered_ms)), [Some(1), None]);
        let (answered_ms, is_agreed) = run_round(&mut queue, 212, &[(1, 112)]);
        assert_eq!(
            (queue.pop_item(answered_ms), queue.get_due_time_ms(is_agreed)),
            (Some(2), None)
        );
    }
}
