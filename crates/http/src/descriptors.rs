//! Keeps connections from taking the file descriptors that storage needs.

use rustix::process::{Resource, getrlimit};

/// Covers every limit on a replica's connections and pending handshakes together.
const FULL_DESCRIPTOR_COUNT: u64 = 11_264;
/// For the replica's files and its connections to other replicas.
const RESERVED_DESCRIPTOR_COUNT: u64 = 2048;
const MIN_CONNECTION_COUNT: usize = 16;

/// Lowers `connection_count` in proportion if `RLIMIT_NOFILE` is too low for all connections. The
/// limit is read on each call, because `prlimit` can change it in a running process.
pub(crate) fn scale_to_descriptor_limit(connection_count: usize) -> usize {
    let Some(limit) = getrlimit(Resource::Nofile).current else { return connection_count };
    let budget = limit.saturating_sub(RESERVED_DESCRIPTOR_COUNT).max(limit / 4);
    let scaled =
        connection_count as u64 * budget.min(FULL_DESCRIPTOR_COUNT) / FULL_DESCRIPTOR_COUNT;
    (scaled as usize).max(MIN_CONNECTION_COUNT).min(connection_count)
}
