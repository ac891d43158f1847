//! Runs many seeds in parallel.

use std::ops::{ControlFlow, Range};
use std::sync::{Mutex, mpsc};

use crate::{Options, Report, run_simulation};

/// Runs `seeds` on `thread_count` threads, and passes each report to `on_report` when it is
/// complete. After `on_report` breaks, each thread stops at the end of its current seed.
pub fn run_seeds<T>(
    seeds: Range<u64>,
    options: &Options,
    thread_count: usize,
    on_report: impl FnMut(Report) -> ControlFlow<T>,
) -> ControlFlow<T> {
    let seeds = Mutex::new(seeds);
    let take_seed = || seeds.lock().expect("no thread panics with the lock").next();
    let (sender, reports) = mpsc::channel();
    std::thread::scope(|scope| {
        for sender in std::iter::repeat_n(sender, thread_count) {
            scope.spawn(move || {
                std::iter::from_fn(take_seed)
                    .all(|seed| sender.send(run_simulation(seed, options)).is_ok())
            });
        }
        reports.into_iter().try_for_each(on_report)
    })
}
