//! A limit on the CPU time of proofs and exports.

use tokio::time::{Instant, sleep};

use crate::fair_queue::{FairQueue, Slot};

/// Runs one job at a time, and idles as long as each job took, so that its jobs use at most half
/// of one core however many callers there are. Callers are served in round-robin order.
pub(crate) struct Throttle(FairQueue);

/// Keeps the slot for the idle period after a job has ended or was cancelled.
struct RunningJob {
    slot: Option<Slot>,
    start_time: Instant,
}

impl Throttle {
    pub fn new() -> Self {
        Self(FairQueue::new(1))
    }

    pub async fn run_job<T>(&self, job: impl Future<Output = T>) -> T {
        let slot = Some(self.0.acquire_slot().await);
        let _running = RunningJob { slot, start_time: Instant::now() };
        job.await
    }
}

impl Drop for RunningJob {
    fn drop(&mut self) {
        let (slot, idle_time) = (self.slot.take(), self.start_time.elapsed());
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            runtime.spawn(async move {
                sleep(idle_time).await;
                drop(slot);
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use parking_lot::Mutex;
    use zledger_types::{BankId, Principal};

    use super::*;
    use crate::fair_queue::run_as_caller;

    #[tokio::test]
    async fn callers_alternate() {
        let (throttle, order) = (Throttle::new(), &Mutex::new(Vec::new()));
        let jobs = [1, 1, 1, 1, 2, 2].map(|bank| {
            let job = throttle.run_job(async move { order.lock().push(bank) });
            run_as_caller(Principal::Bank(BankId(bank)), job)
        });
        join_all(jobs).await;
        assert_eq!(*order.lock(), [1, 2, 1, 2, 1, 1]);
    }
}
