//! Work that waits until a majority of the voters has answered a clock request sent after it arrived.
//!
//! Both clocks of a paused virtual machine stop, so only another voter's reply reveals the pause.
//! A *probe* is a request that starts no round. See `journal/bug-229-suspended-machine.md`.

use std::collections::{BTreeMap, VecDeque};

use super::RETRY_INTERVAL_US;

/// The least time between a request and the next probe.
const MIN_INTERVAL_MS: u64 = 2;

/// All times are monotonic.
pub(crate) struct ProbeQueue<T> {
    /// Each item, after the least time of a request that follows its arrival.
    items: VecDeque<(u64, T)>,
    last_request_ms: u64,
    /// By replica, the time of the latest request that it has answered.
    answered_ms: BTreeMap<u8, u64>,
}

impl<T> Default for ProbeQueue<T> {
    fn default() -> Self {
        Self { items: VecDeque::new(), last_request_ms: 0, answered_ms: BTreeMap::new() }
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

    pub fn record_reply(&mut self, from: u8, requested_at_ms: u64) {
        // A later time is that of a request from before a restart.
        if requested_at_ms <= self.last_request_ms {
            let answered_ms = self.answered_ms.entry(from).or_default();
            *answered_ms = requested_at_ms.max(*answered_ms);
        }
    }

    /// Returns when the next probe is due, if any item waits.
    pub fn get_due_time_ms(&self) -> Option<u64> {
        let is_requested = self.items.back()?.0 <= self.last_request_ms;
        let delay_ms = if is_requested { RETRY_INTERVAL_US / 1000 } else { MIN_INTERVAL_MS };
        Some(self.last_request_ms + delay_ms)
    }

    /// Removes the oldest item if a majority of `voters` has answered since it arrived, or is exempt.
    pub fn pop_item(&mut self, voters: &[u8], is_exempt: impl Fn(u8) -> bool) -> Option<T> {
        let &(min_request_ms, _) = self.items.front()?;
        let has_answered = |&&voter: &&u8| {
            self.answered_ms.get(&voter).is_some_and(|&it| it >= min_request_ms) || is_exempt(voter)
        };
        let has_majority = voters.iter().filter(has_answered).count() > voters.len() / 2;
        self.items.pop_front_if(|_| has_majority).map(|(_, item)| item)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn item_needs_a_majority_for_a_request_after_its_arrival() {
        let mut queue = ProbeQueue::default();
        let pop_item = |queue: &mut ProbeQueue<u8>| queue.pop_item(&[0, 1, 2, 3, 4], |it| it == 0);
        queue.record_request(10);
        queue.push_item(1, 10);
        for (from, requested_at_ms) in [(1, 10), (2, 10), (3, 99), (4, 99)] {
            queue.record_reply(from, requested_at_ms);
        }
        assert_eq!((pop_item(&mut queue), queue.get_due_time_ms()), (None, Some(12)));
        queue.record_request(12);
        [1, 7].into_iter().for_each(|from| queue.record_reply(from, 12));
        assert_eq!((pop_item(&mut queue), queue.get_due_time_ms()), (None, Some(112)));
        queue.push_item(2, 13);
        queue.record_request(14);
        queue.record_reply(2, 14);
        assert_eq!([pop_item(&mut queue), pop_item(&mut queue)], [Some(1), None]);
        queue.record_reply(1, 14);
        assert_eq!((pop_item(&mut queue), queue.get_due_time_ms()), (Some(2), None));
    }
}
