//! The counters of the local replicas' threads. They come from `/proc` and the relay, and so are
//! available for any release of the server.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use crate::history::Timestamp;

/// Stands for the threads that exited between two readings.
const EXITED_THREADS: &str = "exited";
/// The inverse of `USER_HZ`, the unit of the times in `/proc/PID/stat`.
const NANOSECONDS_PER_TICK: f64 = 1e7;

/// The resource usage of some threads.
#[derive(Clone, Copy, Debug, Default, PartialEq, serde::Serialize)]
pub struct ThreadUsage {
    /// CPU time in user and kernel mode.
    pub cpu_ns: f64,
    /// Bytes read from the device, not from the page cache.
    pub read_bytes: f64,
    /// Bytes written directly, or made dirty in the page cache.
    pub written_bytes: f64,
    /// Bytes passed to the `write` family of calls, for files and TLS connections alike.
    pub write_call_bytes: f64,
}

impl ThreadUsage {
    /// Adds `factor` times `other`.
    pub(crate) fn add_scaled(&mut self, other: &Self, factor: f64) {
        self.cpu_ns += factor * other.cpu_ns;
        self.read_bytes += factor * other.read_bytes;
        self.written_bytes += factor * other.written_bytes;
        self.write_call_bytes += factor * other.write_call_bytes;
    }

    /// `directory` is that of a process or a thread in `/proc`.
    fn read_files(directory: &Path, cpu_ns: f64) -> Option<Self> {
        let text = fs::read_to_string(directory.join("io")).ok()?;
        let find_value =
            |name: &str| text.lines().find_map(|line| line.strip_prefix(name))?.parse().ok();
        Some(Self {
            cpu_ns,
            read_bytes: find_value("read_bytes: ")?,
            written_bytes: find_value("write_bytes: ")?,
            write_call_bytes: find_value("wchar: ")?,
        })
    }
}

/// The cumulative counters of one process.
#[derive(Clone, Debug, Default)]
pub struct ProcessCounters {
    /// It includes the threads that have exited.
    pub total: ThreadUsage,
    /// By thread id and name.
    pub threads: BTreeMap<(u32, String), ThreadUsage>,
}

impl ProcessCounters {
    /// Returns `None` if the process has exited, or the kernel lacks one of the files.
    pub fn read_files(process_id: u32) -> Option<Self> {
        let directory = Path::new("/proc").join(process_id.to_string());
        let read_thread = |entry: fs::DirEntry| {
            let read_text = |name| fs::read_to_string(entry.path().join(name)).ok();
            let cpu_ns = read_text("schedstat")?.split(' ').next()?.parse().ok()?;
            let id = entry.file_name().to_str()?.parse().ok()?;
            let name = read_text("comm")?.trim_end().to_owned();
            Some(((id, name), ThreadUsage::read_files(&entry.path(), cpu_ns)?))
        };
        let entries = fs::read_dir(directory.join("task")).ok()?.flatten();
        let threads = entries.filter_map(read_thread).collect();
        // Fields 14 and 15 of proc_pid_stat(5). Field 2 is a name that may contain spaces.
        let stat = fs::read_to_string(directory.join("stat")).ok()?;
        let ticks = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
        let tick_count: f64 = ticks.map(|field| field.parse::<f64>().ok()).sum::<Option<_>>()?;
        let total = ThreadUsage::read_files(&directory, tick_count * NANOSECONDS_PER_TICK)?;
        Some(Self { total, threads })
    }

    /// Returns the usage since `earlier`, by thread name.
    pub fn subtract_earlier(&self, earlier: &Self) -> BTreeMap<String, ThreadUsage> {
        let mut by_name = BTreeMap::<String, ThreadUsage>::new();
        let mut remainder = self.total;
        remainder.add_scaled(&earlier.total, -1.0);
        for (key @ (_, name), usage) in &self.threads {
            let mut increase = *usage;
            increase.add_scaled(&earlier.threads.get(key).copied().unwrap_or_default(), -1.0);
            by_name.entry(name.clone()).or_default().add_scaled(&increase, 1.0);
            remainder.add_scaled(&increase, -1.0);
        }
        // Otherwise the remainder is only the rounding of the total's CPU time.
        if earlier.threads.keys().any(|key| !self.threads.contains_key(key)) {
            by_name.insert(EXITED_THREADS.into(), remainder);
        }
        by_name
    }
}

/// One replica at one time.
#[derive(Clone, Debug)]
pub struct ReplicaCounters {
    pub region: usize,
    pub is_leader: bool,
    pub process: ProcessCounters,
}

/// A local cluster at one time.
#[derive(Clone, Debug, Default)]
pub struct ClusterCounters {
    pub time: Timestamp,
    /// By process id.
    pub replicas: BTreeMap<u32, ReplicaCounters>,
    /// By region, the UDP payload that the relay has forwarded from it.
    pub wan_bytes: Vec<u64>,
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::Write;
    use std::sync::Barrier;
    use std::thread;

    use super::*;

    /// Returns a reading during which no thread wrote, started or exited. A reading is not atomic,
    /// so a concurrent write by another test could be in `total`, and not in its thread's counter.
    fn read_consistent_counters() -> ProcessCounters {
        let read_counters = || ProcessCounters::read_files(std::process::id()).unwrap();
        loop {
            let (earlier, later) = (read_counters(), read_counters());
            if earlier.total.write_call_bytes == later.total.write_call_bytes
                && earlier.threads.keys().eq(later.threads.keys())
            {
                return later;
            }
        }
    }

    #[test]
    fn usage_belongs_to_the_thread_that_caused_it_or_to_the_exited_ones() {
        const SIZE: usize = 3 << 20;
        let barrier = Barrier::new(2);
        let write_twice = || {
            let mut file = tempfile::tempfile().unwrap();
            for _ in 0..2 {
                file.write_all(&vec![1; SIZE]).unwrap();
                barrier.wait();
                barrier.wait();
            }
        };
        let first = read_consistent_counters();
        let second = thread::scope(|scope| {
            let builder = thread::Builder::new().name("counted".into());
            let thread = builder.spawn_scoped(scope, write_twice).unwrap();
            barrier.wait();
            let second = read_consistent_counters();
            (0..3).for_each(|_| _ = barrier.wait());
            thread.join().unwrap();
            second
        });
        let usage = second.subtract_earlier(&first)["counted"];
        assert!(usage.write_call_bytes == SIZE as f64 && usage.cpu_ns > 0.0, "{usage:?}");
        // The kernel removes a thread from `/proc` shortly after it is joined.
        let is_listed = |it: &ProcessCounters| it.threads.keys().any(|(_, name)| name == "counted");
        let third =
            std::iter::repeat_with(read_consistent_counters).find(|it| !is_listed(it)).unwrap();
        let usage = third.subtract_earlier(&second)[EXITED_THREADS];
        assert!(usage.write_call_bytes >= SIZE as f64, "{usage:?}");
    }
}
