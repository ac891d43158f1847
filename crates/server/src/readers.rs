//! The threads that may wait for the disk.

use std::sync::LazyLock;

use tokio::runtime::{Builder, Runtime};
use zledger_replica::ReadClass;

use crate::scheduling::ThreadClass;

/// At 200 us per read, this many carry 160,000 reads/s. They start on demand, and end when idle.
const MAX_DEVICE_THREAD_COUNT: usize = 32;
/// They mostly wait for a remote store. Each destination's uploader can occupy one.
const MAX_ARCHIVE_THREAD_COUNT: usize = 32;
/// One packs over 2 million holds a second. The others cover for one that is preempted.
const MAX_DRAIN_THREAD_COUNT: usize = 3;
/// They carry 20,000 uncached lookups a second, and bound the reads that a log's sync waits behind.
const MAX_LOOKUP_THREAD_COUNT: usize = 8;

/// Runs `job` on a thread of `class`. The pools are separate from that of the HTTP API, which
/// needs a free thread to replace each worker that blocks.
pub(crate) fn spawn_read(class: ReadClass, job: impl FnOnce() + Send + 'static) {
    static DEVICE: LazyLock<Runtime> =
        LazyLock::new(|| create_pool("reader", MAX_DEVICE_THREAD_COUNT, ThreadClass::Foreground));
    static PROCESSOR: LazyLock<Runtime> =
        LazyLock::new(|| create_pool("history", 1, ThreadClass::Bulk));
    static ARCHIVE: LazyLock<Runtime> =
        LazyLock::new(|| create_pool("archive", MAX_ARCHIVE_THREAD_COUNT, ThreadClass::Background));
    static DRAIN: LazyLock<Runtime> =
        LazyLock::new(|| create_pool("packer", MAX_DRAIN_THREAD_COUNT, ThreadClass::Bulk));
    static LOOKUP: LazyLock<Runtime> =
        LazyLock::new(|| create_pool("lookup", MAX_LOOKUP_THREAD_COUNT, ThreadClass::Background));
    let pool = match class {
        ReadClass::Device => &DEVICE,
        ReadClass::Processor => &PROCESSOR,
        ReadClass::Archive => &ARCHIVE,
        ReadClass::Drain => &DRAIN,
        ReadClass::Lookup => &LOOKUP,
    };
    pool.spawn_blocking(job);
}

fn create_pool(name: &str, max_thread_count: usize, class: ThreadClass) -> Runtime {
    Builder::new_current_thread()
        .max_blocking_threads(max_thread_count)
        .thread_name(name)
        .on_thread_start(move || class.enter())
        .build()
        .expect("a runtime without drivers makes no system call")
}
