//! Work that may wait for the disk, and so must not run on a thread that others wait for.
//!
//! A driver's threads take jobs in any order. Each job therefore only says "run the next one", and
//! this queue decides which that is, so that no bank can delay another's reads or those of the log.

use std::sync::Arc;

use parking_lot::Mutex;
use zledger_storage::LogReader;
use zledger_types::{BankId, RegionId};

use crate::archive::run_on_archive_thread;
use crate::fair_queue::FairQueue;
use crate::{Effect, Ports};

/// A read, and the effect that reports its end.
pub type ReadJob = Box<dyn FnOnce() -> Option<Effect> + Send>;

/// What limits a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadClass {
    /// The device: it reads a few pages, which a request or a follower waits for. Many such jobs
    /// should run at once.
    Device,
    /// The processor: it decodes and hashes old blocks for milliseconds. One should run at a time.
    Processor,
    /// The archive: it waits for a remote store, up to a timeout.
    Archive,
    /// The processor too, but a drain waits for it. A few should run at once.
    Drain,
    /// Both: it reads and hashes a few pages of old blocks. No new transfer waits for it.
    Lookup,
}

impl ReadClass {
    /// Returns the class of a read of `log` from `first_index`.
    pub(crate) fn select_for_log(log: &LogReader, first_index: u64) -> Self {
        if first_index < log.get_first_index() { Self::Archive } else { Self::Device }
    }
}

/// On whose behalf a job runs.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Requester {
    Consensus,
    Archiver,
    /// Remote reads, whose bank the mirror holder does not know.
    Mirror,
    /// A bank, through a replica of the region.
    Bank(RegionId, BankId),
}

/// The capacity of each class's queue, of which one requester gets at most half. The first and the
/// last exceed the requests that the API admits.
const CAPACITIES: [usize; 5] = [1 << 17, 1024, 1024, 1024, 1 << 17];

/// By class.
pub(crate) struct ReadQueues([Arc<Mutex<FairQueue<Requester, ReadJob>>>; CAPACITIES.len()]);

impl Default for ReadQueues {
    fn default() -> Self {
        Self(CAPACITIES.map(|capacity| Arc::new(Mutex::new(FairQueue::new(capacity)))))
    }
}

impl ReadQueues {
    /// Returns false, and drops `job`, if `requester` has too many waiting.
    pub fn try_start(
        &self,
        (class, requester): (ReadClass, Requester),
        ports: &impl Ports,
        job: impl FnOnce() -> Option<Effect> + Send + 'static,
    ) -> bool {
        let queue = self.0[class as usize].clone();
        let is_queued = queue.lock().push(requester, Box::new(job), 1).is_ok();
        if is_queued {
            let run_next = move || {
                let job = queue.lock().pop();
                if class == ReadClass::Archive { run_on_archive_thread(job?) } else { job?() }
            };
            ports.spawn_read(class, Box::new(run_next));
        }
        is_queued
    }
}
