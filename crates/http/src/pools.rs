//! The limits on requests in flight: which pool a route draws on, and what a request costs there.

use std::sync::Arc;

use zledger_api::{MAX_BATCH_BODY_BYTES, MAX_PAGE_ITEMS, MAX_SINGLE_BODY_BYTES, ProblemCode};
use zledger_types::Principal;

use crate::admission::{FairPool, PartitionedPool, Permit, Share};
use crate::error::{Error, Result};

/// The capacity for writes that hold no list of items.
pub(crate) const SINGLE_CAPACITY_REQUESTS: usize = 32_768;
/// A single write or read counts once more for each time this many bytes.
const REQUEST_UNIT_BYTES: usize = 2 << 10;
/// The capacity for the other writes, in body bytes: about 400,000 transfers.
const BATCH_CAPACITY_BYTES: usize = 64 << 20;
const MIN_BATCH_COST_BYTES: usize = 4 << 10;
/// The capacity for reads of one item.
const READ_CAPACITY_REQUESTS: usize = 8192;
/// The capacity for lookups and audit reads, each of which may occupy a thread.
const LARGE_READ_CAPACITY_BYTES: usize = 8 << 20;
const MIN_LARGE_READ_COST_BYTES: usize = 64 << 10;
/// The capacity for feeds and statements, each of which holds a few pages.
const ACTIVITY_CAPACITY_REQUESTS: usize = 128;
/// The items that one caller's feed and statement replies may hold: about 64 MiB of JSON. The share
/// is fixed, because the reservations of other banks' idle streams occupy no memory.
const MAX_BUFFERED_ITEMS: usize = 24 * MAX_PAGE_ITEMS;
/// The pages that a stream holds while its client does not read.
const STREAM_PAGE_COUNT: usize = 5;
/// The capacity for other replies, which can be far larger than their requests.
const REPLY_CAPACITY_BYTES: usize = 256 << 20;

/// Selects a route's pool and its largest body.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RouteClass {
    /// A write that holds no list of items.
    Single,
    /// A write with a list.
    Batch,
    /// A read of one item.
    Read,
    /// A read that may occupy a thread.
    LargeRead,
    /// A large read with a list.
    Lookup,
    /// A feed, statement or listing.
    Activity,
}

impl RouteClass {
    pub fn takes_list(self) -> bool {
        matches!(self, Self::Batch | Self::Lookup)
    }

    pub fn compute_cost(self, request_bytes: usize) -> usize {
        match self {
            Self::Single | Self::Read => 1 + request_bytes / REQUEST_UNIT_BYTES,
            Self::Batch => request_bytes.max(MIN_BATCH_COST_BYTES),
            Self::LargeRead | Self::Lookup => request_bytes.max(MIN_LARGE_READ_COST_BYTES),
            Self::Activity => 1,
        }
    }

    pub fn get_max_body_bytes(self) -> usize {
        if self.takes_list() { MAX_BATCH_BODY_BYTES } else { MAX_SINGLE_BODY_BYTES }
    }
}

/// Separate pools, so that a bank's reads and batches cannot starve its own single writes.
pub(crate) struct Pools {
    single: Arc<FairPool<Principal>>,
    batch: Arc<FairPool<Principal>>,
    read: Arc<FairPool<Principal>>,
    large_read: Arc<FairPool<Principal>>,
    activity: Arc<FairPool<Principal>>,
    buffered_items: Arc<FairPool<Principal>>,
    replies: PartitionedPool,
}

impl Pools {
    pub fn new() -> Self {
        Self {
            single: FairPool::new(SINGLE_CAPACITY_REQUESTS),
            batch: FairPool::new(BATCH_CAPACITY_BYTES),
            read: FairPool::new(READ_CAPACITY_REQUESTS),
            large_read: FairPool::new(LARGE_READ_CAPACITY_BYTES),
            activity: FairPool::new(ACTIVITY_CAPACITY_REQUESTS),
            buffered_items: FairPool::with_max_share(usize::MAX, MAX_BUFFERED_ITEMS),
            replies: PartitionedPool::new(REPLY_CAPACITY_BYTES),
        }
    }

    /// Returns how many feed and statement requests `principal` has in flight, streams included.
    pub fn count_activity_requests(&self, principal: Principal) -> usize {
        self.activity.count_held_units(principal)
    }

    /// Reserves the memory of one page, or of a stream, with `page_items` items in each page.
    pub fn reserve_pages(
        &self,
        principal: Principal,
        page_items: usize,
        is_paged: bool,
    ) -> Result<Permit<Principal>> {
        let item_count = page_items * if is_paged { 1 } else { STREAM_PAGE_COUNT };
        self.buffered_items.try_acquire(principal, item_count).ok_or_else(|| {
            let detail = format!(
                "the feed and statement replies in flight to {principal} would exceed \
                 {MAX_BUFFERED_ITEMS} items; read or close them, or pass a smaller limit"
            );
            Error::new(ProblemCode::Overloaded, detail)
        })
    }

    /// Reserves `byte_count` bytes for a reply. A write does so before it has any effect.
    pub fn reserve_reply(&self, share: Share, byte_count: usize) -> Result<Permit<Share>> {
        self.replies.try_acquire(share, byte_count).ok_or_else(|| {
            let detail = format!(
                "a reply of {byte_count} bytes would exceed this credential's share of the \
                 replies in flight; read the earlier ones first"
            );
            Error::new(ProblemCode::Overloaded, detail)
        })
    }

    /// Returns `None` if `principal` has used its share of the route's pool.
    pub fn try_acquire(
        &self,
        principal: Principal,
        class: RouteClass,
        request_bytes: usize,
    ) -> Option<Permit<Principal>> {
        let pool = match class {
            RouteClass::Single => &self.single,
            RouteClass::Batch => &self.batch,
            RouteClass::Read => &self.read,
            RouteClass::LargeRead | RouteClass::Lookup => &self.large_read,
            RouteClass::Activity => &self.activity,
        };
        pool.try_acquire(principal, class.compute_cost(request_bytes))
    }
}
