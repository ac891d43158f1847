//! Parallel execution on threads and on tasks.

use anyhow::Result;
use tokio::task::JoinSet;

/// Returns the number of cores that this process may use.
pub fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Returns `function(region)` for every index below `region_count`, each computed on a thread.
pub fn map_regions<T: Send>(region_count: usize, function: impl Fn(usize) -> T + Sync) -> Vec<T> {
    std::thread::scope(|scope| {
        let function = &function;
        let threads: Vec<_> =
            (0..region_count).map(|region| scope.spawn(move || function(region))).collect();
        let results = threads.into_iter().map(|thread| thread.join());
        results
            .map(|result| result.unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
            .collect()
    })
}

/// Runs `jobs` as tasks, at most `limit` at a time, and returns their results in completion order.
/// The first error cancels the others.
pub async fn run_jobs<T: Send + 'static>(
    limit: usize,
    jobs: impl IntoIterator<Item = impl Future<Output = Result<T>> + Send + 'static>,
) -> Result<Vec<T>> {
    let (mut jobs, mut running, mut results) = (jobs.into_iter(), JoinSet::new(), Vec::new());
    loop {
        for job in jobs.by_ref().take(limit - running.len()) {
            running.spawn(job);
        }
        match running.join_next().await {
            Some(result) => results.push(result??),
            None => return Ok(results),
        }
    }
}
