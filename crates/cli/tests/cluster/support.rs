//! Fixtures that the tests share.

mod cluster;
mod command;
mod dev_up;
mod ledger;
mod load;
mod shim;

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use tokio::sync::{Semaphore, SemaphorePermit};

pub use cluster::TestCluster;
pub use command::{assert_failure, run_command};
pub use dev_up::DevUp;
pub use ledger::{CURRENCY, Ledger, assert_outcome, build_transfer};
pub use load::Phases;
pub use shim::compile_shim;

/// The binary under test.
pub const BINARY: &str = env!("CARGO_BIN_EXE_zledger");
/// The limit on any one wait. Only a failing test reaches it.
pub const TIMEOUT: Duration = Duration::from_secs(90);

const POLL_INTERVAL: Duration = Duration::from_millis(25);
const PROCESSES_PER_CORE: usize = 3;

/// Waits until the machine has room for `process_count` more replicas, and reserves it. A cluster
/// that is larger than the whole budget runs alone.
pub async fn reserve_processes(process_count: usize) -> SemaphorePermit<'static> {
    static BUDGET: LazyLock<usize> = LazyLock::new(|| {
        PROCESSES_PER_CORE * std::thread::available_parallelism().map_or(1, usize::from)
    });
    static SEMAPHORE: LazyLock<Semaphore> = LazyLock::new(|| Semaphore::new(*BUDGET));
    SEMAPHORE.acquire_many(process_count.min(*BUDGET).try_into().unwrap()).await.unwrap()
}

/// Makes the replicas record frequent state roots. A replica installs a snapshot only after one.
pub fn enable_state_roots(options: &mut zledger_testbed::ClusterOptions) {
    options.state_root_interval = Some(200);
}

/// Polls until `probe` returns a value. It panics with `description` after [`TIMEOUT`].
pub async fn wait_for_value<T>(description: &str, mut probe: impl AsyncFnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = probe().await {
            return value;
        }
        assert!(
            Instant::now() < deadline,
            "timed out after {TIMEOUT:?} waiting until {description}"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Polls until `condition` holds. It panics with `description` after [`TIMEOUT`].
pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    wait_for_value(description, async || condition().await.then_some(())).await;
}

/// Prints the end of each replica's log if the test is failing.
fn print_logs_on_panic(cluster_directory: &std::path::Path) {
    if !std::thread::panicking() {
        return;
    }
    for entry in
        std::fs::read_dir(cluster_directory.join("replicas")).into_iter().flatten().flatten()
    {
        let tail = zledger_testbed::read_log_tail(&entry.path().join("server.log"));
        eprintln!("--- log of {}\n{tail}", entry.file_name().display());
    }
}
