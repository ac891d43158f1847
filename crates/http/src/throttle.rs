//! A limit on the CPU time of proofs and exports.

use std::sync::Arc;

use tokio::{sync::Semaphore, time::Instant};

/// Runs one job at a time, and idles as long as each job took, so that its jobs use at most half
/// of one core however many callers there are.
pub(crate) struct Throttle(Arc<Semaphore>);

impl Throttle {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(1)))
    }

    pub async fn run_job<T>(&self, job: impl Future<Output = T>) -> T {
        let permit = self.0.clone().acquire_owned().await.expect("never closed");
        let start_time = Instant::now();
        let output = job.await;
        let idle_period = tokio::time::sleep(start_time.elapsed());
        tokio::spawn(async move {
            idle_period.await;
            drop(permit);
        });
        output
    }
}
