//! Refuses the banks' excess requests early while the HTTP threads are saturated.
//!
//! The pools are large enough for requests to wait out an election. If the threads are the limit
//! instead, every further request in flight only delays the others. The sign of that is a run queue
//! that stays long although requests complete. The banks then share a small capacity, and a request
//! beyond it is refused before it is routed or parsed. See `journal/overload.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use axum::body::Body;
use axum::http::Request;
use axum::response::{IntoResponse, Response};
use parking_lot::Mutex;
use tokio::runtime::{Handle, RuntimeMetrics};
use zledger_api::Problem;
use zledger_types::BankId;

use crate::admission::{FairPool, Permit};
use crate::error::Error;
use crate::guard::discard_body;

/// The value of the metrics' label `route` for these refusals.
pub(crate) const SHED_ROUTE: &str = "shed";
/// The requests in flight during an overload. A thread serves them in about 20 ms.
const CAPACITY_PER_THREAD: usize = 256;
/// A run queue with more tasks for each thread is long.
const MAX_SHORT_QUEUE_PER_THREAD: usize = 16;
/// The time constant of the moving average. An overload starts after 2.3 of them.
const AVERAGING_TIME: Duration = Duration::from_millis(400);
/// A sample stands for at most this time. The rest of a gap counts as a short queue, so that a stall
/// of the region or of the process is no overload.
const MAX_SAMPLE_TIME: Duration = Duration::from_millis(50);
/// The shares of the time with a long queue at which an overload starts, and ends.
const START_SHARE: f64 = 0.9;
const END_SHARE: f64 = 0.2;

/// Decides from samples of the run queue whether the threads are overloaded.
struct OverloadDetector {
    /// The moving average of the time with a long queue.
    long_share: f64,
    sample_time: Instant,
    is_overloaded: bool,
}

impl OverloadDetector {
    fn new(now: Instant) -> Self {
        Self { long_share: 0.0, sample_time: now, is_overloaded: false }
    }

    fn add_sample(&mut self, is_long: bool, now: Instant) -> bool {
        let elapsed = now - std::mem::replace(&mut self.sample_time, now);
        let compute_decay = |time: Duration| (-time.div_duration_f64(AVERAGING_TIME)).exp();
        self.long_share *= compute_decay(elapsed);
        if is_long {
            self.long_share += 1.0 - compute_decay(elapsed.min(MAX_SAMPLE_TIME));
        }
        self.is_overloaded =
            self.long_share > if self.is_overloaded { END_SHARE } else { START_SHARE };
        self.is_overloaded
    }
}

pub(crate) struct LoadShedder {
    runtime: RuntimeMetrics,
    requests: Arc<FairPool<BankId>>,
    detector: Mutex<OverloadDetector>,
    is_overloaded: AtomicBool,
}

impl LoadShedder {
    /// Watches the current runtime.
    pub fn new() -> Self {
        Self {
            runtime: Handle::current().metrics(),
            requests: FairPool::new(usize::MAX),
            detector: Mutex::new(OverloadDetector::new(Instant::now())),
            is_overloaded: false.into(),
        }
    }

    /// Returns `None` if the request is to be refused. The caller keeps the permit until the reply
    /// starts, and then calls [`Self::record_completion`].
    pub fn admit_request(&self, bank: BankId) -> Option<Permit<BankId>> {
        let capacity = match self.is_overloaded.load(Ordering::Relaxed) {
            true => CAPACITY_PER_THREAD * self.runtime.num_workers(),
            false => usize::MAX,
        };
        self.requests.try_acquire_within(bank, capacity)
    }

    pub fn record_completion(&self) {
        static IS_OFF: std::sync::LazyLock<bool> =
            std::sync::LazyLock::new(|| std::env::var("SHEDDING").is_ok_and(|it| it == "0"));
        if *IS_OFF {
            return;
        }
        // Another thread is taking a sample.
        let Some(mut detector) = self.detector.try_lock() else { return };
        let max_task_count = MAX_SHORT_QUEUE_PER_THREAD * self.runtime.num_workers();
        let is_long = self.runtime.global_queue_depth() > max_task_count;
        self.is_overloaded.store(detector.add_sample(is_long, Instant::now()), Ordering::Relaxed);
    }
}

/// Answers a request that [`LoadShedder::admit_request`] has refused.
pub(crate) fn refuse_request(request: Request<Body>) -> Response {
    let (parts, body) = request.into_parts();
    discard_body(parts, body);
    Error::from(Problem::for_replica_load()).into_response()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Adds samples at `interval_ms` for `duration_ms`, and returns the last decision.
    fn add_samples(
        detector: &mut OverloadDetector,
        (duration_ms, interval_ms): (u64, u64),
        is_long: impl Fn(u64) -> bool,
    ) -> bool {
        for index in 0..duration_ms / interval_ms {
            let now = detector.sample_time + Duration::from_millis(interval_ms);
            detector.add_sample(is_long(index), now);
        }
        detector.is_overloaded
    }

    #[test]
    fn overload_starts_after_a_second_of_long_queues_and_ends_after_one_of_short_queues() {
        let detector = &mut OverloadDetector::new(Instant::now());
        assert!(!add_samples(detector, (800, 1), |_| true));
        assert!(add_samples(detector, (200, 1), |_| true));
        assert!(add_samples(detector, (5000, 1), |index| index % 3 == 0));
        assert!(!add_samples(detector, (1000, 1), |_| false));
    }

    #[test]
    fn bursts_and_stalls_are_no_overload() {
        let detector = &mut OverloadDetector::new(Instant::now());
        assert!(!add_samples(detector, (10_000, 1), |index| index % 500 >= 100));
        assert!(!add_samples(detector, (10_000, 200), |_| true));
    }

    #[tokio::test]
    async fn only_an_overload_limits_the_banks_and_it_leaves_a_share_free() {
        let shedder = LoadShedder::new();
        let admit_requests = |bank| {
            let permits = std::iter::from_fn(|| shedder.admit_request(BankId(bank)));
            Vec::from_iter(permits.take(4 * CAPACITY_PER_THREAD))
        };
        assert_eq!(admit_requests(1).len(), 4 * CAPACITY_PER_THREAD);
        shedder.is_overloaded.store(true, Ordering::Relaxed);
        let permits = [1, 2].map(admit_requests);
        assert_eq!(permits.map(|it| it.len()), [CAPACITY_PER_THREAD / 2, CAPACITY_PER_THREAD / 4]);
    }
}
