//! The event trace and the parameter overrides of `scripts/measure_latency.py`.
//!
//! Both are off unless `ZLEDGER_TRACE_DIRECTORY` is set. Its file `control` has a mode and the
//! overrides, as 64-bit integers. Events stay in memory until the mode requests a dump.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{LazyLock, mpsc};
use std::time::{Duration, SystemTime};

const RECORD_MODE: u64 = 1;
const DUMP_MODE: u64 = 2;
const CONTROL_LENGTH: usize = 40;

/// The kind of an event. The script has the same order, and names the values of each.
#[allow(missing_docs)]
#[derive(Clone, Copy)]
pub enum EventKind {
    Client,
    Request,
    Round,
    Dispatch,
    Execution,
    LogSync,
    SegmentChange,
    SecondSync,
    Read,
    BackgroundWrite,
    Metadata,
    Scrub,
}

/// A parameter that the script can override. The script has the same order.
#[allow(missing_docs)]
#[derive(Clone, Copy)]
pub enum Parameter {
    Rate = 1,
    QuotaUs,
    SigningWeight,
    SigningIntervalUs,
    CopyBytes,
    SlotBytes,
    FanoutDelayUs,
    UnexecutedBatchCount,
    SharedLeaf,
    ScrubPaused,
    FileSyncPaused,
    MaintenancePaused,
    BackgroundChunkBytes,
    ReadAheadBytes,
    LateRequestUs,
    OverlapBytes,
    StaggeredFanout,
    LatePercent,
    ExtraFollowerCount,
    BackgroundRate,
    BytePercent,
    BufferedBytes,
    Gain,
    SlowPercent,
    DecreasePercent,
    InitialRate,
}

type Event = [u64; 7];

static CONTROL: [AtomicU64; CONTROL_LENGTH] = [const { AtomicU64::new(0) }; CONTROL_LENGTH];
static DIRECTORY: LazyLock<Option<PathBuf>> =
    LazyLock::new(|| std::env::var_os("ZLEDGER_TRACE_DIRECTORY").map(PathBuf::from));
static SENDER: LazyLock<Option<mpsc::Sender<Event>>> = LazyLock::new(|| {
    let (directory, (sender, receiver)) = (DIRECTORY.clone()?, mpsc::channel());
    let control = File::open(directory.join("control")).ok()?;
    let collect_events = move || {
        let mut bytes = Vec::with_capacity(256 << 20);
        while CONTROL[0].load(Relaxed) != DUMP_MODE {
            std::thread::sleep(Duration::from_millis(8));
            let mut buffer = [0; 8 * CONTROL_LENGTH];
            if control.read_exact_at(&mut buffer, 0).is_ok() {
                for (value, chunk) in CONTROL.iter().zip(buffer.as_chunks().0) {
                    value.store(u64::from_le_bytes(*chunk), Relaxed);
                }
            }
            bytes.extend(receiver.try_iter().flatten().flat_map(u64::to_le_bytes));
        }
        _ = fs::write(directory.join(format!("{}.events", std::process::id())), bytes);
    };
    std::thread::Builder::new().name("trace".into()).spawn(collect_events).ok()?;
    Some(sender)
});

/// Returns the Unix time in microseconds, which all processes of a host share.
pub fn read_time_us() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

/// Records an event that lasted from `start_us` until now.
pub fn record_event(kind: EventKind, start_us: u64, [first, second, third, fourth]: [u64; 4]) {
    if let Some(sender) = &*SENDER
        && CONTROL[0].load(Relaxed) == RECORD_MODE
    {
        _ = sender.send([kind as u64, start_us, read_time_us(), first, second, third, fourth]);
    }
}

/// Returns the override of `parameter`. The file stores it plus 1, so that 0 means none.
pub fn get_override(parameter: Parameter) -> Option<u64> {
    CONTROL[parameter as usize].load(Relaxed).checked_sub(1)
}

/// Tells the script which step of the scenario has started.
pub fn publish_step(name: &str) {
    if let Some(directory) = &*DIRECTORY {
        _ = fs::write(directory.join("step"), name);
    }
}

/// Tells the script whether the executor of this process is on the write path.
pub fn publish_role(is_leader: bool) {
    if let Some(directory) = &*DIRECTORY {
        let path = directory.join(format!("{}.leader", std::process::id()));
        _ = if is_leader { fs::write(path, "") } else { fs::remove_file(path) };
    }
}

/// Returns whether the calling thread has one of `names`.
pub fn has_thread_name(names: &[&str]) -> bool {
    std::thread::current().name().is_some_and(|name| names.contains(&name))
}
