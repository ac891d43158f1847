//! The two sets of cores on a host that several replicas share.
//!
//! Linux often wakes a thread on the core of its waker, or behind a running thread, even while other
//! cores are idle. Bulk threads run for a millisecond at a time, so each such wake-up delays a local
//! transfer. All processes of a host therefore divide its cores in the same way. See
//! `journal/thread-placement.md`.

use std::io;
use std::sync::LazyLock;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// With fewer cores, a part of them could not carry the bulk work.
const MIN_CORE_COUNT: usize = 8;
/// The foreground's share of the cores.
const FOREGROUND_EIGHTHS: usize = 5;

/// The cores that the main thread may use, which an operator may have restricted.
static CORES: LazyLock<Vec<usize>> = LazyLock::new(|| {
    let allowed = sched_getaffinity(Some(rustix::process::getpid())).unwrap_or_default();
    (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect()
});

/// A part of the cores of a [shared host](crate::ServerConfig::shared_host).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CoreSet {
    /// For the threads that a local transfer waits for.
    Foreground,
    /// For all other threads.
    Bulk,
}

impl CoreSet {
    /// Confines the calling thread to this set, unless the process has too few cores. The caller
    /// must not be the main thread. Threads and processes that it starts inherit the set.
    pub fn confine_thread(self) -> io::Result<()> {
        let Some(cores) = self.select_cores(&CORES) else { return Ok(()) };
        let mut set = CpuSet::new();
        cores.iter().for_each(|&core| set.set(core));
        Ok(sched_setaffinity(None, &set)?)
    }

    fn select_cores(self, cores: &[usize]) -> Option<&[usize]> {
        let (lower, upper) = cores.split_at(cores.len() * FOREGROUND_EIGHTHS / 8);
        let selected = if self == Self::Foreground { lower } else { upper };
        (cores.len() >= MIN_CORE_COUNT).then_some(selected)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bulk_threads_get_the_upper_part_of_enough_cores() {
        let cores: Vec<usize> = (4..13).collect();
        assert_eq!(CoreSet::Foreground.select_cores(&cores), Some(&[4, 5, 6, 7, 8][..]));
        assert_eq!(CoreSet::Bulk.select_cores(&cores), Some(&[9, 10, 11, 12][..]));
        assert_eq!(CoreSet::Bulk.select_cores(&cores[..7]), None);
    }

    #[test]
    fn thread_can_change_its_set() {
        let read_cores = || {
            let allowed = sched_getaffinity(None).unwrap();
            Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)))
        };
        let change_sets = move || {
            for set in [CoreSet::Bulk, CoreSet::Foreground] {
                set.confine_thread().unwrap();
                assert_eq!(read_cores(), set.select_cores(&CORES).unwrap_or(&CORES));
            }
        };
        std::thread::spawn(change_sets).join().unwrap();
    }
}
