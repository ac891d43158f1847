//! Keeps bulk work off the cores that a local transfer needs, on a host with several replicas.
//!
//! Linux often wakes a thread on the core of its waker, or behind a running thread, even while other
//! cores are idle. A drain's threads run for a millisecond at a time, so each such wake-up delays a
//! commit. Bulk threads therefore use the upper half of the process's cores, and the actors of a
//! commit the lower half. The HTTP pool may need every core, and has no class. All replicas on
//! a host choose the same halves. See `journal/thread-placement.md`.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// With fewer cores, half of them could not carry the bulk work.
const MIN_CORE_COUNT: usize = 8;
const BACKGROUND_NICE: i32 = 5;

/// What a thread's delay costs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ThreadClass {
    /// A local transfer waits for it.
    Foreground,
    /// A drain or a cross-region transfer waits for it.
    Bulk,
    /// It also yields to bulk threads. A thread cannot leave this class.
    Background,
}

/// The cores that the main thread may use, which an operator may have restricted.
static CORES: LazyLock<Vec<usize>> = LazyLock::new(|| {
    let allowed = sched_getaffinity(Some(rustix::process::getpid())).unwrap_or_default();
    (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect()
});

static ARE_CORES_SPLIT: AtomicBool = AtomicBool::new(false);

/// Sets whether the threads that enter a class from now on are confined to half of the cores.
pub(crate) fn set_core_split(is_split: bool) {
    ARE_CORES_SPLIT.store(is_split, Ordering::Relaxed);
}

impl ThreadClass {
    /// Moves the calling thread into this class. A failure only costs latency.
    pub fn enter(self) {
        if let Err(error) = self.try_enter() {
            tracing::warn!(class = ?self, %error, "cannot set the scheduling of a thread");
        }
    }

    fn try_enter(self) -> rustix::io::Result<()> {
        if self == Self::Background {
            rustix::process::nice(BACKGROUND_NICE)?;
        }
        if !ARE_CORES_SPLIT.load(Ordering::Relaxed) {
            return Ok(());
        }
        let Some(cores) = self.select_cores(&CORES) else { return Ok(()) };
        let mut set = CpuSet::new();
        cores.iter().for_each(|&core| set.set(core));
        sched_setaffinity(None, &set)
    }

    fn select_cores(self, cores: &[usize]) -> Option<&[usize]> {
        let (lower, upper) = cores.split_at(cores.len() / 2);
        let half = if self == Self::Foreground { lower } else { upper };
        (cores.len() >= MIN_CORE_COUNT).then_some(half)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bulk_threads_get_the_upper_half_of_enough_cores() {
        let cores: Vec<usize> = (4..13).collect();
        assert_eq!(ThreadClass::Foreground.select_cores(&cores), Some(&[4, 5, 6, 7][..]));
        assert_eq!(ThreadClass::Bulk.select_cores(&cores), Some(&[8, 9, 10, 11, 12][..]));
        assert_eq!(ThreadClass::Background.select_cores(&cores[..7]), None);
    }
}
