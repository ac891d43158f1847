//! Bounds the CPU time of each bank's requests with a list: batches, lookups and ISO 20022 messages.
//!
//! The leader paces new writes. A refused, abandoned or resent request and a lookup never reach
//! that limit, yet only parsing and looking up their ids tells them from new writes. So their CPU
//! time is charged afterwards, and delays the bank's next requests. Only a request that asks for it is
//! refused instead, so a resend still gets its outcome. See `journal/bank-limits.md`.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::num::NonZero;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use axum::response::Response;
use parking_lot::Mutex;
use prometheus::IntCounter;
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::{OwnedMutexGuard, Semaphore};
use tokio::time::{Instant, sleep_until};
use zledger_types::BankId;

/// The debt that delays no request. One second of debt is paid off in one second.
const BURST: Duration = Duration::from_secs(1);
/// A refused or abandoned request is charged this many times its CPU time in addition.
const PENALTY_FACTOR: u32 = 20;
/// Well below a client's timeout, so that one abandoned request does not cause the next.
const MAX_PENALTY: Duration = Duration::from_secs(1);
/// Several times the CPU time of a new write in any format.
const ALLOWANCE_PER_WRITE: Duration = Duration::from_micros(200);
/// One bank's handlers run on at most one core in this many.
const CORE_SHARE_DIVISOR: usize = 4;
/// One long lookup must not block the bank's other requests.
const MIN_THREAD_COUNT: usize = 2;
/// A lookup of old ids holds about 14 MiB of blocks on each thread.
const MAX_THREAD_COUNT: usize = 4;
/// The estimated CPU time of receiving and decrypting a body, which its connection's task spends.
const RECEIVE_TIME_PER_BYTE: Duration = Duration::from_nanos(1);

tokio::task_local! {
    static METER: Meter;
}

/// The budgets of all banks.
pub(crate) struct CpuBudgets {
    thread_count: usize,
    delayed_requests: IntCounter,
    budgets: Mutex<BTreeMap<BankId, Arc<Budget>>>,
}

struct Budget {
    /// The time at which the debt is paid off.
    payoff_time: Mutex<Instant>,
    /// Held by the request that waits for the debt, until it ends. The others wait in order, so that
    /// they do not all start at once.
    queue: Arc<tokio::sync::Mutex<()>>,
    threads: Semaphore,
}

/// Counts one request's CPU time, and charges it when the last clone is dropped.
#[derive(Clone)]
pub(crate) struct Meter(Arc<Charge>);

struct Charge {
    budget: Arc<Budget>,
    usage: Mutex<Usage>,
    _queue_head: Option<OwnedMutexGuard<()>>,
}

#[derive(Default)]
struct Usage {
    cpu_time: Duration,
    /// Whether the request has a reply other than a 4xx.
    has_response: bool,
    allowance: Duration,
}

impl CpuBudgets {
    pub fn new(delayed_requests: IntCounter) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        let thread_count =
            (core_count / CORE_SHARE_DIVISOR).clamp(MIN_THREAD_COUNT, MAX_THREAD_COUNT);
        Self { thread_count, delayed_requests, budgets: Mutex::default() }
    }

    /// Returns whether a request of `bank` would now wait for its debt.
    pub fn is_exhausted(&self, bank: BankId) -> bool {
        self.budgets.lock().get(&bank).is_some_and(|budget| budget.get_start_time().is_some())
    }

    /// Waits until `bank`'s debt is within [`BURST`]. Dropping the future leaves the queue.
    pub async fn start_request(&self, bank: BankId, body_bytes: usize) -> Meter {
        let create_budget = || {
            let (payoff_time, threads) = (Instant::now().into(), Semaphore::new(self.thread_count));
            Arc::new(Budget { payoff_time, queue: Arc::default(), threads })
        };
        let budget = self.budgets.lock().entry(bank).or_insert_with(create_budget).clone();
        let mut queue_head = None;
        if budget.get_start_time().is_some() {
            self.delayed_requests.inc();
            let guard = budget.queue.clone().lock_owned().await;
            let must_wait = budget.get_start_time().is_some();
            while let Some(start_time) = budget.get_start_time() {
                sleep_until(start_time).await;
            }
            queue_head = must_wait.then_some(guard);
        }
        let cpu_time = RECEIVE_TIME_PER_BYTE * body_bytes as u32;
        let usage = Mutex::new(Usage { cpu_time, ..Usage::default() });
        Meter(Arc::new(Charge { budget, usage, _queue_head: queue_head }))
    }
}

impl Budget {
    /// Returns when the debt is within [`BURST`], or `None` if it already is.
    fn get_start_time(&self) -> Option<Instant> {
        let payoff_time = *self.payoff_time.lock();
        (payoff_time > Instant::now() + BURST).then(|| payoff_time - BURST)
    }
}

impl Meter {
    /// Returns the meter of the request that the current task handles.
    pub fn get_current() -> Option<Self> {
        METER.try_with(Self::clone).ok()
    }

    /// Runs `work`, and counts the calling thread's CPU time for it.
    pub fn measure_work<T>(&self, work: impl FnOnce() -> T) -> T {
        let start_time = read_thread_cpu_time();
        let result = work();
        self.0.usage.lock().cpu_time += read_thread_cpu_time() - start_time;
        result
    }

    /// Exempts the CPU time of `write_count` new writes, which have their own limits.
    pub fn exempt_writes(&self, write_count: usize) {
        self.0.usage.lock().allowance += ALLOWANCE_PER_WRITE * write_count as u32;
    }

    /// Runs `handler`. A poll can block its thread, so each takes one of the bank's threads.
    pub async fn run_handler(self, handler: impl Future<Output = Response>) -> Response {
        let mut handler = pin!(METER.scope(self.clone(), handler));
        loop {
            let permit = self.0.budget.threads.acquire().await.expect("it is never closed");
            let poll = poll_fn(|it| Poll::Ready(self.measure_work(|| handler.as_mut().poll(it))));
            if let Poll::Ready(response) = poll.await {
                self.0.usage.lock().has_response = !response.status().is_client_error();
                return response;
            }
            drop(permit);
            wait_for_wake_up().await;
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        let Usage { cpu_time, has_response, allowance } = *self.usage.get_mut();
        let mut cost = cpu_time.saturating_sub(allowance);
        if !has_response {
            cost += (cost * PENALTY_FACTOR).min(MAX_PENALTY);
        }
        let payoff_time = &mut *self.budget.payoff_time.lock();
        *payoff_time = Instant::now().max(*payoff_time) + cost;
    }
}

/// Ends at the task's next poll, which a waker that is already registered must cause.
fn wait_for_wake_up() -> impl Future<Output = ()> {
    let mut is_woken = false;
    poll_fn(move |_| match std::mem::replace(&mut is_woken, true) {
        true => Poll::Ready(()),
        false => Poll::Pending,
    })
}

fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("a CPU time is not negative")
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use axum::http::StatusCode;
    use axum::response::IntoResponse;
    use futures_util::FutureExt;
    use futures_util::future::join_all;

    use super::*;

    const BANK: BankId = BankId(1);

    fn create_budgets() -> CpuBudgets {
        CpuBudgets::new(IntCounter::new("delayed_requests_total", "A counter").unwrap())
    }

    fn get_debt(budgets: &CpuBudgets) -> Duration {
        *budgets.budgets.lock()[&BANK].payoff_time.lock() - Instant::now()
    }

    fn use_cpu_time(duration: Duration) {
        let end_time = read_thread_cpu_time() + duration;
        while read_thread_cpu_time() < end_time {}
    }

    async fn add_debt(budgets: &CpuBudgets, cpu_time: Duration) {
        let meter = budgets.start_request(BANK, 0).await;
        *meter.0.usage.lock() = Usage { cpu_time, has_response: true, ..Usage::default() };
    }

    #[tokio::test(start_paused = true)]
    async fn charge_depends_on_the_result() {
        let cpu_time = Duration::from_millis(20);
        let penalized_time = cpu_time * (PENALTY_FACTOR + 1);
        for (status, write_count, expected_debt) in [
            (Some(StatusCode::OK), 8192, Duration::ZERO),
            (Some(StatusCode::OK), 50, cpu_time - 50 * ALLOWANCE_PER_WRITE),
            (Some(StatusCode::OK), 0, cpu_time),
            (Some(StatusCode::SERVICE_UNAVAILABLE), 0, cpu_time),
            (Some(StatusCode::TOO_MANY_REQUESTS), 0, penalized_time),
            (None, 0, penalized_time),
        ] {
            let budgets = create_budgets();
            let handler = budgets.start_request(BANK, 0).await.run_handler(async {
                use_cpu_time(cpu_time);
                Meter::get_current().unwrap().exempt_writes(write_count);
                let Some(status) = status else { return std::future::pending().await };
                status.into_response()
            });
            assert_eq!(handler.now_or_never().map(|it| it.status()), status);
            let debt = get_debt(&budgets);
            assert!((expected_debt..=expected_debt * 10).contains(&debt), "{status:?}: {debt:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn body_is_charged_even_if_its_handler_does_no_work() {
        let budgets = create_budgets();
        drop(budgets.start_request(BANK, 3_000_000).await);
        assert_eq!(get_debt(&budgets), Duration::from_millis(63));
    }

    #[tokio::test(start_paused = true)]
    async fn debt_delays_only_its_bank_whose_requests_start_one_at_a_time() {
        let (budgets, start_time) = (create_budgets(), Instant::now());
        add_debt(&budgets, BURST + Duration::from_secs(2)).await;
        assert!(budgets.start_request(BankId(2), 0).now_or_never().is_some());
        assert!(budgets.start_request(BANK, 0).now_or_never().is_none());
        let requests = [(); 3].map(async |()| {
            let meter = budgets.start_request(BANK, 0).await;
            let delay_seconds = start_time.elapsed().as_secs();
            tokio::task::yield_now().await;
            meter.0.usage.lock().cpu_time = Duration::from_secs(4);
            delay_seconds
        });
        assert_eq!(join_all(requests).await, [2, 7, 12]);
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn handlers_of_one_bank_block_a_bounded_number_of_threads() {
        static RUNNING_COUNT: AtomicUsize = AtomicUsize::new(0);
        let (budgets, mut tasks) = (CpuBudgets { thread_count: 2, ..create_budgets() }, vec![]);
        for _ in 0..8 {
            tasks.push(tokio::spawn(budgets.start_request(BANK, 0).await.run_handler(async {
                tokio::task::yield_now().await;
                tokio::task::block_in_place(|| {
                    assert!(RUNNING_COUNT.fetch_add(1, Ordering::SeqCst) < 2);
                    std::thread::sleep(Duration::from_millis(20));
                    RUNNING_COUNT.fetch_sub(1, Ordering::SeqCst);
                });
                Response::default()
            })));
        }
        for result in join_all(tasks).await {
            result.unwrap();
        }
    }
}
