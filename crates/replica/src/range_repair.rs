//! Repairs the corrupted range of a derived file with the bytes that other replicas have there.
//!
//! Array and record files are a function of the log and of their layout, so
//! the replicas' copies are equal. A range is written only if two peers agree on it, have this
//! replica's layout, and continue this replica's bytes before it. Otherwise the replica rebuilds
//! all derived data.
//!
//! Each replica discards resolved channel batches of its outbox at its own time. The zeros that a
//! peer has in their place are never compared or copied, because this replica may still need those
//! channel batches.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zledger_storage::{
    Disk, File, find_discarded_range, parse_corruption, read_derived_header, read_length_file,
};

use crate::context::Context;
use crate::history::{DERIVED_PREFIX, is_outbox_name};
use crate::identity::Identity;
use crate::state_root::SnapshotMessage;
use crate::{PeerMessage, Ports};

const WINDOW_BYTES: u64 = 256 << 10;
/// The first window must start with this many intact bytes.
const OVERLAP_BYTES: usize = 256;
/// The corruption can begin before the offset at which a read found it, by at most this much.
const MAX_LOOKBACK_BYTES: u64 = 16 << 20;
const REQUEST_INTERVAL_US: u64 = 100_000;
/// Long enough to connect to the peers.
const TIMEOUT_US: u64 = 3_000_000;

/// Names [`WINDOW_BYTES`] of a file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeRequest {
    name: String,
    layout: Layout,
    offset: u64,
}

/// A file's header, and where the block files change their layout if it is one of those.
type Layout = (Vec<u8>, u64);

fn read_layout(disk: &dyn Disk, name: &str) -> Option<Layout> {
    let blocks_name = format!("{DERIVED_PREFIX}blocks");
    let compact_start = match name.starts_with(&blocks_name) {
        true => read_length_file(disk, &format!("{blocks_name}.tree.start")).ok()?,
        false => 0,
    };
    Some((read_derived_header(disk, name)?, compact_start))
}

/// An installed outbox has shorter records for resolved channel batches, and so other offsets.
fn is_shared_file(name: &str, identity: &Identity) -> bool {
    name.starts_with(DERIVED_PREFIX) && !(identity.is_index_by_fingerprint && is_outbox_name(name))
}

/// Returns as much of the window at `offset` as `file` has.
fn read_window(file: &dyn File, offset: u64) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; file.get_length()?.saturating_sub(offset).min(WINDOW_BYTES) as usize];
    if !bytes.is_empty() {
        file.read_at(offset, &mut bytes)?;
    }
    Ok(bytes)
}

/// Answers the replica `from`, unless `disk` has no such file with that layout.
pub(crate) fn respond_to_range_request(
    (from, request): (u8, RangeRequest),
    disk: &dyn Disk,
    context: &Context,
    ports: &impl Ports,
) {
    if is_shared_file(&request.name, &context.health.get_identity())
        && read_layout(disk, &request.name).is_some_and(|layout| layout == request.layout)
        && let Ok(bytes) =
            disk.open(&request.name).and_then(|file| read_window(&*file, request.offset))
    {
        let reply = SnapshotMessage::RangeReply(request, bytes.into());
        ports.send((from, PeerMessage::Snapshot(reply.into())));
    }
}

pub(crate) struct RangeRepair {
    pub disk: Arc<dyn Disk>,
    file: Arc<dyn File>,
    /// Where a read found the corruption.
    corruption_offset: u64,
    request: RangeRequest,
    /// By peer, for `request`.
    replies: BTreeMap<u8, Bytes>,
    /// Whether a window has continued this replica's bytes. Until then, the windows move backward.
    has_intact_start: bool,
    /// The number of bytes that were replaced or appended.
    changed_count: u64,
    next_request_us: u64,
    timeout_us: Option<u64>,
}

impl RangeRepair {
    /// Returns `None` unless the recorded corruption is in a file that peers have too, behind an
    /// intact header.
    pub fn start(disk: &Arc<dyn Disk>, identity: &Identity) -> Option<Self> {
        let cause = identity.last_damage.as_deref().filter(|_| !identity.needs_rebuild)?;
        let (name, corruption_offset) = parse_corruption(cause)?;
        let layout = read_layout(&**disk, name).filter(|_| is_shared_file(name, identity))?;
        let file = disk.open(name).ok()?;
        let corruption_offset = corruption_offset.min(file.get_length().ok()?);
        let offset = corruption_offset.saturating_sub(WINDOW_BYTES / 2);
        Some(Self {
            disk: disk.clone(),
            file,
            corruption_offset,
            request: RangeRequest { name: name.to_owned(), layout, offset },
            replies: BTreeMap::new(),
            has_intact_start: false,
            changed_count: 0,
            next_request_us: 0,
            timeout_us: None,
        })
    }

    /// Returns what the replica waits for, to complete "waiting for".
    pub fn describe_wait(&self) -> String {
        format!(
            "the repair of {} at offset {} from its peers",
            self.request.name, self.corruption_offset
        )
    }

    /// Fails with `Interrupted` when the repair has ended.
    pub fn handle_reply(
        &mut self,
        (from, request, bytes): (u8, RangeRequest, Bytes),
        context: &Context,
    ) -> io::Result<()> {
        if request != self.request {
            return Ok(());
        }
        let discarded = self.find_discarded_range(&bytes);
        if discarded.contains(&self.corruption_offset) {
            return Ok(());
        }
        // Each peer's file ends wherever it was last written.
        let others = self.replies.iter().filter(|(peer, _)| **peer != from);
        let ranges = others.filter_map(|(_, other)| {
            let start = discarded.end.max(self.find_discarded_range(other).end) - request.offset;
            let range = start as usize..other.len().min(bytes.len());
            (other.get(range.clone())? == bytes.get(range.clone())?).then_some(range)
        });
        let is_sufficient = |range: &Range<usize>| {
            range.end as u64 == WINDOW_BYTES
                || request.offset + range.end as u64 > self.corruption_offset
        };
        match ranges.max_by_key(|range| range.end).filter(is_sufficient) {
            Some(range) => self.write_window(&bytes[..range.end], range.start, context),
            None => {
                self.replies.insert(from, bytes);
                Ok(())
            }
        }
    }

    /// Returns the time of the next call. Fails with `Interrupted` when the repair has ended.
    pub fn poll(&mut self, context: &Context, ports: &impl Ports) -> io::Result<u64> {
        let now_us = ports.now().monotonic_us;
        if now_us >= *self.timeout_us.get_or_insert(now_us + TIMEOUT_US) {
            return Err(self.finish(context));
        }
        if now_us >= self.next_request_us {
            self.next_request_us = now_us + REQUEST_INTERVAL_US;
            for peer in context.list_known_peers() {
                let request = SnapshotMessage::RangeRequest(self.request.clone());
                ports.send((peer, PeerMessage::Snapshot(request.into())));
            }
        }
        Ok(self.next_request_us)
    }

    /// Returns the file offsets at the start of a peer's `window` that have no data.
    fn find_discarded_range(&self, window: &[u8]) -> Range<u64> {
        let RangeRequest { ref name, offset, .. } = self.request;
        match is_outbox_name(name) && !name.ends_with(".offsets") {
            true => find_discarded_range(offset, window),
            false => offset..offset,
        }
    }

    /// Writes `bytes` from the index `start` on. The repair ends at the first window after the
    /// corruption that needs no change.
    fn write_window(&mut self, bytes: &[u8], start: usize, context: &Context) -> io::Result<()> {
        let offset = self.request.offset;
        // A sector that the device cannot read is replaced too.
        let own = read_window(&*self.file, offset).unwrap_or_default();
        let mut overlap = vec![0; OVERLAP_BYTES.min(bytes.len())];
        // The peers have nothing before discarded channel batches, so no earlier window would help.
        if !self.has_intact_start
            && offset > 0
            && start < OVERLAP_BYTES
            && (self.file.read_at(offset, &mut overlap).is_err() || !bytes.starts_with(&overlap))
        {
            if offset + MAX_LOOKBACK_BYTES < self.corruption_offset {
                return Err(self.finish(context));
            }
            self.move_window(offset.saturating_sub(WINDOW_BYTES));
            return Ok(());
        }
        let equal_count = own.iter().zip(bytes).skip(start).filter(|(own, new)| own == new).count();
        let changed_count = (bytes.len() - start - equal_count) as u64;
        if changed_count > 0 {
            self.file.write_at(offset + start as u64, &bytes[start..])?;
            self.file.sync()?;
            self.changed_count += changed_count;
        }
        let is_past_corruption = offset + WINDOW_BYTES > self.corruption_offset;
        if (changed_count == 0 && is_past_corruption) || (bytes.len() as u64) < WINDOW_BYTES {
            return Err(self.finish(context));
        }
        self.has_intact_start = true;
        self.move_window(offset + WINDOW_BYTES);
        Ok(())
    }

    fn move_window(&mut self, offset: u64) {
        self.request.offset = offset;
        (self.replies, self.next_request_us, self.timeout_us) = (BTreeMap::new(), 0, None);
    }

    /// Returns the error that ends this start. Whatever corruption remains is found again.
    fn finish(&self, context: &Context) -> io::Error {
        let (name, count) = (&self.request.name, self.changed_count);
        let result = match count {
            0 => context.health.update_identity(|identity| identity.needs_rebuild = true),
            _ => context.health.mark_range_repaired(),
        };
        let message = match count {
            0 => format!("no two peers have a repair for {name}"),
            _ => format!("{name} is repaired: {count} bytes were replaced"),
        };
        result.err().unwrap_or_else(|| io::Error::new(io::ErrorKind::Interrupted, message))
    }
}
