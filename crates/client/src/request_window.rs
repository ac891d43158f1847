//! Limits the requests in flight to a replica that has refused one for its load.
//!
//! A refusal costs the replica a part of what an answer does, so retries alone could use all of its
//! capacity. The window keeps about as many requests in flight as the replica admits. Others go to
//! another replica, or wait in the client. See `journal/overload.md`.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// The limit ends this long after the last refusal.
const LIMIT_DURATION: Duration = Duration::from_secs(2);
/// Each answer raises the limit by this much, so about that share of the requests is refused.
const GROWTH_PER_ANSWER: f64 = 1.0 / 32.0;

#[derive(Default)]
pub(crate) struct RequestWindow(Mutex<State>);

#[derive(Default)]
struct State {
    in_flight_count: u32,
    /// With the time at which it ends.
    limit: Option<(f64, Instant)>,
}

/// Counts one request as in flight until it is dropped.
pub(crate) struct WindowSlot<'a>(&'a RequestWindow);

impl RequestWindow {
    pub fn is_open(&self, now: Instant) -> bool {
        let state = self.0.lock();
        state
            .limit
            .is_none_or(|(limit, end)| now >= end || f64::from(state.in_flight_count) < limit)
    }

    pub fn take_slot(&self) -> WindowSlot<'_> {
        self.0.lock().in_flight_count += 1;
        WindowSlot(self)
    }

    /// The refused request must have dropped its slot.
    pub fn record_refusal(&self, now: Instant) {
        let mut state = self.0.lock();
        state.limit = Some((state.in_flight_count.max(1).into(), now + LIMIT_DURATION));
    }

    pub fn record_answer(&self) {
        if let Some((limit, _)) = &mut self.0.lock().limit {
            *limit += GROWTH_PER_ANSWER;
        }
    }
}

impl Drop for WindowSlot<'_> {
    fn drop(&mut self) {
        self.0.0.lock().in_flight_count -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refusal_closes_the_window_until_a_request_ends_or_the_limit_expires() {
        let (window, now) = (RequestWindow::default(), Instant::now());
        let mut slots = Vec::from_iter((0..10).map(|_| window.take_slot()));
        assert!(window.is_open(now));
        window.record_refusal(now);
        assert!(!window.is_open(now) && window.is_open(now + LIMIT_DURATION));
        slots.pop();
        assert!(window.is_open(now));
        slots.extend([window.take_slot(), window.take_slot()]);
        (0..32).for_each(|_| window.record_answer());
        assert!(!window.is_open(now));
        window.record_answer();
        assert!(window.is_open(now));
    }
}
