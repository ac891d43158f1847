//! What a replica measures about its log and its clients' writes.

use std::ops::AddAssign;

/// The syncs of a replica's log since it was opened. Each includes its write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SyncStatus {
    /// The median duration of the last five syncs, or the age of the one in progress if that is
    /// greater and at least 2 s.
    pub time_us: u64,
    /// The completed syncs.
    pub count: u64,
    /// The sum of their durations.
    pub total_us: u64,
}

/// The writes that a replica's own clients have sent, apart from operators' commands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WriteStatus {
    /// Since the replica was opened.
    pub total: WriteCounts,
    /// In the last 10 s.
    pub recent: WriteCounts,
}

/// Counts of writes that have ended. A batch is one write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WriteCounts {
    /// All writes.
    pub count: u64,
    /// Those that ended as unavailable or unknown although the replica was ready.
    pub failed_count: u64,
    /// Those that did so while it was not ready.
    pub unready_count: u64,
    /// The others that had up to 64 items and took over 250 ms.
    pub slow_count: u64,
}

impl AddAssign for WriteCounts {
    fn add_assign(&mut self, other: Self) {
        self.count += other.count;
        self.failed_count += other.failed_count;
        self.unready_count += other.unready_count;
        self.slow_count += other.slow_count;
    }
}
