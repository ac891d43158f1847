//! Runs the analysis of each region on its own thread.

/// Returns `function(region)` for every region index below `region_count`.
pub fn map_regions<T: Send>(region_count: usize, function: impl Fn(usize) -> T + Sync) -> Vec<T> {
    std::thread::scope(|scope| {
        let function = &function;
        let threads: Vec<_> = (0..region_count).map(|region| scope.spawn(move || function(region))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))).collect()
    })
}
