//! Spreads the loading of a large snapshot over threads. No result depends on their scheduling.

use std::sync::Mutex;

/// Below this many rows for each, more threads save nothing.
const MIN_ROWS_PER_THREAD: u64 = 1 << 16;
const MAX_THREAD_COUNT: u64 = 8;

/// Returns the number of threads, the caller's included, for a table of `row_count` rows.
pub(crate) fn choose_thread_count(row_count: u64) -> usize {
    (row_count / MIN_ROWS_PER_THREAD).clamp(1, MAX_THREAD_COUNT) as usize
}

/// Returns the results of `convert` in the order of `items`, or the first error in that order.
pub(crate) fn map_in_parallel<T, R: Send, E: Send>(
    items: impl Iterator<Item = T> + Send,
    thread_count: usize,
    convert: impl Fn(T) -> Result<R, E> + Sync,
) -> Result<Vec<R>, E> {
    let (items, results) = (Mutex::new(items.enumerate()), Mutex::new(Vec::new()));
    let take_item = || items.lock().expect("no thread panicked").next();
    let convert_items = || {
        while let Some((index, item)) = take_item() {
            let result = convert(item);
            let has_failed = result.is_err();
            results.lock().expect("no thread panicked").push((index, result));
            if has_failed {
                break;
            }
        }
    };
    std::thread::scope(|scope| {
        // The caller does the share of a thread that cannot be started.
        (1..thread_count).for_each(|_| {
            _ = std::thread::Builder::new().spawn_scoped(scope, convert_items);
        });
        convert_items();
    });
    let mut results = results.into_inner().expect("no thread panicked");
    results.sort_unstable_by_key(|&(index, _)| index);
    results.into_iter().map(|(_, result)| result).collect()
}
