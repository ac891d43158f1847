//! Counts the outcomes and the latency of this replica's clients' writes.

use parking_lot::Mutex;
use zledger_types::service::ServiceError;
use zledger_types::{Request, WriteCounts, WriteStatus};

use super::Service;
use crate::Ports;

/// The recent counts cover the current second and those before it, up to this many in all.
const WINDOW_SECONDS: u64 = 10;
/// A write that takes longer is slow.
const MAX_FAST_US: u64 = 250_000;
/// The latency of a heavier write depends on its size and on its bank's peak rate.
const MAX_TIMED_WEIGHT: usize = 64;

#[derive(Default)]
pub(super) struct WriteMonitor(Mutex<State>);

#[derive(Default)]
struct State {
    total: WriteCounts,
    /// A ring of monotonic seconds with their counts.
    seconds: [(u64, WriteCounts); WINDOW_SECONDS as usize],
}

impl WriteMonitor {
    fn add_counts(&self, counts: WriteCounts, now_us: u64) {
        let (mut state, second) = (self.0.lock(), now_us / 1_000_000);
        state.total += counts;
        let slot = &mut state.seconds[(second % WINDOW_SECONDS) as usize];
        if slot.0 < second {
            *slot = (second, WriteCounts::default());
        }
        slot.1 += counts;
    }

    pub fn get_status(&self, now_us: u64) -> WriteStatus {
        let (state, mut recent) = (self.0.lock(), WriteCounts::default());
        for &(second, counts) in &state.seconds {
            if second + WINDOW_SECONDS > now_us / 1_000_000 {
                recent += counts;
            }
        }
        WriteStatus { total: state.total, recent }
    }
}

/// Counts one write when it is dropped, so also one whose client stops waiting.
pub(super) struct WriteTimer<'a, P: Ports> {
    service: &'a Service<P>,
    requests: &'a [Request],
    started_at_us: u64,
    has_failed: bool,
}

impl<'a, P: Ports> WriteTimer<'a, P> {
    pub fn start(service: &'a Service<P>, requests: &'a [Request]) -> Self {
        let started_at_us = service.ports.now().monotonic_us;
        Self { service, requests, started_at_us, has_failed: false }
    }

    /// A refusal for the request's content or for a limit is no failure of the region.
    pub fn finish(mut self, error: Option<&ServiceError>) {
        self.has_failed =
            matches!(error, Some(ServiceError::Unavailable(_) | ServiceError::UnknownOutcome(_)))
                && !P::is_request_cancelled();
    }
}

impl<P: Ports> Drop for WriteTimer<'_, P> {
    fn drop(&mut self) {
        // A healthy follower lets a command about members time out.
        if matches!(self.requests, [Request::Administer(_)]) {
            return;
        }
        let now_us = self.service.ports.now().monotonic_us;
        let is_slow = !self.has_failed
            && now_us - self.started_at_us > MAX_FAST_US
            && self.requests.iter().map(Request::get_weight).sum::<usize>() <= MAX_TIMED_WEIGHT;
        let is_unready = self.has_failed && self.service.get_wait_reason().is_some();
        let counts = WriteCounts {
            count: 1,
            failed_count: (self.has_failed && !is_unready).into(),
            unready_count: is_unready.into(),
            slow_count: is_slow.into(),
        };
        self.service.write_monitor.add_counts(counts, now_us);
    }
}
