//! Decides when a replica gives up data that its device cannot read.
//!
//! A read error may be transient, and affect any number of replicas. One that gives up its data is
//! behind, and a region cannot resume with a majority of those. So it waits until the region has
//! committed an entry without it, which needs a majority that has given up nothing.

/// A leader steps down within three election timeouts of losing its quorum. Until then, its commits
/// may rest on replicas that have failed since.
const LEADER_ELECTION_TIMEOUT_COUNT: u64 = 4;
const RETRY_INTERVAL_US: u64 = 1_000_000;

/// The wait for a successful read, or for a region that makes it unnecessary.
pub(crate) struct ReadWait {
    /// A leader's replies count from this time on.
    min_reply_time_us: u64,
    /// The commit index in the first reply that counts.
    first_commit_index: Option<u64>,
    next_retry_us: u64,
    retry_count: usize,
}

impl ReadWait {
    pub fn new(now_us: u64, election_timeout_ms: u64) -> Self {
        Self {
            min_reply_time_us: now_us + LEADER_ELECTION_TIMEOUT_COUNT * election_timeout_ms * 1000,
            first_commit_index: None,
            next_retry_us: now_us + RETRY_INTERVAL_US,
            retry_count: 0,
        }
    }

    /// Takes a leader's `commit_index`, and returns whether the region commits without this replica.
    pub fn observe_leader(&mut self, commit_index: u64, now_us: u64) -> bool {
        now_us >= self.min_reply_time_us
            && commit_index > *self.first_commit_index.get_or_insert(commit_index)
    }

    /// Calls `read` with the number of earlier attempts if one is due, and returns its result.
    /// `get_time_us` is read again afterwards, because a device can take seconds to fail a read.
    pub fn retry_read(
        &mut self,
        get_time_us: impl Fn() -> u64,
        read: impl FnOnce(usize) -> bool,
    ) -> bool {
        if get_time_us() < self.next_retry_us {
            return false;
        }
        let is_readable = read(self.retry_count);
        self.retry_count += 1;
        self.next_retry_us = get_time_us() + RETRY_INTERVAL_US;
        is_readable
    }
}
