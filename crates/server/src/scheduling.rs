//! The priority of each thread, and its cores on a host with several replicas.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};

use zledger_config::CoreSet;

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

static ARE_CORES_SPLIT: AtomicBool = AtomicBool::new(false);

/// Sets whether the threads that enter a class from now on are confined to its [`CoreSet`].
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

    fn try_enter(self) -> io::Result<()> {
        if self == Self::Background {
            rustix::process::nice(BACKGROUND_NICE)?;
        }
        if !ARE_CORES_SPLIT.load(Ordering::Relaxed) {
            return Ok(());
        }
        if self == Self::Foreground { CoreSet::Foreground } else { CoreSet::Bulk }.confine_thread()
    }
}
