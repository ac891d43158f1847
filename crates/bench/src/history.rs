//! The record of what clients sent and received.
//!
//! These types are the checker's only input. They are plain integers, independent of the ledger's
//! own types, and compact: a transfer takes 72 bytes.

use std::time::{Duration, Instant};

use uuid::Uuid;

use crate::accounts::Account;

/// Microseconds since the start of the run.
pub type Timestamp = u64;

/// The monotonic clock that all records of a run share.
#[derive(Clone, Copy, Debug)]
pub struct Clock(Instant);

impl Clock {
    pub fn start() -> Self {
        Self(Instant::now())
    }

    pub fn read_time(self) -> Timestamp {
        self.0.elapsed().as_micros() as Timestamp
    }

    pub fn to_instant(self, time: Timestamp) -> Instant {
        self.0 + Duration::from_micros(time)
    }
}

/// Converts a difference of timestamps to seconds.
pub fn to_seconds(microseconds: u64) -> f64 {
    microseconds as f64 / 1e6
}

/// A transfer as sent. Its currency is that of the debit account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Transfer {
    pub id: Uuid,
    pub debit: Account,
    pub credit: Account,
    /// In minor units.
    pub amount: u64,
}

impl Transfer {
    pub fn is_cross_region(&self) -> bool {
        self.debit.get_region() != self.credit.get_region()
    }
}

/// An event's position in its region's chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    pub height: u32,
    pub index: u32,
}

/// The reasons that the workload provokes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Reason {
    InsufficientFunds,
    AccountNotFound,
    AccountClosed,
    Cancelled,
    /// Any other reason, or none.
    Other,
}

/// The status of a transfer that its sender cancelled.
pub const CANCELLED: Status = Status::Refunded(Reason::Cancelled);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Status {
    Settled,
    Held,
    Refunded(Reason),
    Rejected(Reason),
}

/// What a reply said about a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outcome {
    pub position: Position,
    pub status: Status,
}

/// The first submission of a transfer, and what the final lookup returned for it.
#[derive(Clone, Copy, Debug)]
pub struct TransferRecord {
    pub transfer: Transfer,
    /// The scheduled arrival; nothing was sent earlier.
    pub scheduled_at: Timestamp,
    /// When the reply came or the client gave up.
    pub completed_at: Timestamp,
    /// Absent if the client gave up, which leaves the outcome unknown.
    pub acknowledged: Option<Outcome>,
    /// Absent until the final lookup, and afterwards if the region does not know the transfer.
    pub final_outcome: Option<Outcome>,
}

/// A reply to a duplicate submission or to a status read.
#[derive(Clone, Copy, Debug)]
pub struct Observation {
    pub id: Uuid,
    pub invoked_at: Timestamp,
    pub completed_at: Timestamp,
    /// Absent if the region did not know the transfer.
    pub outcome: Option<Outcome>,
}

/// An account's balances in minor units; signed so that a negative reply can be recorded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Balance {
    pub available: i64,
    pub held: i64,
}

/// An answered read of an account.
#[derive(Clone, Copy, Debug)]
pub struct AccountRead {
    pub account: Account,
    pub invoked_at: Timestamp,
    pub completed_at: Timestamp,
    /// Absent if the region did not know the account.
    pub balance: Option<Balance>,
}

/// An answered read of another region's account.
#[derive(Clone, Copy, Debug)]
pub struct RemoteRead {
    pub read: AccountRead,
    /// The `min_checkpoint` parameter, or 0 if it was not sent.
    pub min_checkpoint: u64,
    pub checkpoint: u64,
}

/// A checkpoint's totals of one currency, in minor units.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    pub issued: i128,
    pub redeemed: i128,
    pub available: i128,
    pub held: i128,
    pub in_flight: i128,
}

/// A checkpoint as served by one region.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Checkpoint {
    pub number: u64,
    pub root: String,
    /// By region, the height of the last block covered.
    pub heights: Vec<u64>,
    /// By currency.
    pub totals: Vec<Totals>,
}

impl Checkpoint {
    /// Returns whether it includes the block at `heights[region]` of every region.
    pub fn covers_heights(&self, heights: &[u64]) -> bool {
        self.heights.iter().zip(heights).all(|(covered, height)| covered >= height)
    }

    pub fn has_holds(&self) -> bool {
        self.totals.iter().any(|totals| totals.held != 0)
    }
}

/// A sequence that grows in fixed chunks, so that an append never copies earlier items.
#[derive(Debug)]
pub struct ChunkedList<T> {
    chunks: Vec<Vec<T>>,
}

impl<T> Default for ChunkedList<T> {
    fn default() -> Self {
        Self { chunks: Vec::new() }
    }
}

impl<T> ChunkedList<T> {
    const CHUNK_LENGTH: usize = 1 << 15;

    pub fn push(&mut self, item: T) {
        if self.chunks.last().is_none_or(|chunk| chunk.len() == Self::CHUNK_LENGTH) {
            self.chunks.push(Vec::with_capacity(Self::CHUNK_LENGTH));
        }
        self.chunks.last_mut().expect("a chunk with free capacity exists").push(item);
    }

    pub fn append(&mut self, mut other: Self) {
        self.chunks.append(&mut other.chunks);
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &T> {
        self.chunks.iter().flatten()
    }

    pub fn take_chunks(&mut self) -> Vec<Vec<T>> {
        std::mem::take(&mut self.chunks)
    }

    pub fn push_chunk(&mut self, chunk: Vec<T>) {
        self.chunks.push(chunk);
    }
}

/// Everything exchanged with one region.
#[derive(Debug, Default)]
pub struct RegionHistory {
    /// Transfers of the `[load]`; only these count toward latency.
    pub live_transfers: ChunkedList<TransferRecord>,
    /// Transfers of `backlog` steps.
    pub backlog_transfers: ChunkedList<TransferRecord>,
    /// The cancellations that took effect. Their times and outcomes are those of the cancellation.
    pub cancellations: ChunkedList<TransferRecord>,
    pub observations: ChunkedList<Observation>,
    pub local_reads: ChunkedList<AccountRead>,
    pub remote_reads: ChunkedList<RemoteRead>,
    /// Every touched account after all transfers became final; absent if the region lost it.
    pub final_balances: Vec<(Account, Option<Balance>)>,
    /// The checkpoints of the run in order, from one before set-up to one after the last transfer.
    pub checkpoints: Vec<Checkpoint>,
}

impl RegionHistory {
    pub fn iter_transfers(&self) -> impl Iterator<Item = &TransferRecord> {
        self.live_transfers.iter().chain(self.backlog_transfers.iter())
    }

    /// Returns the position of the last transfer or cancellation that any reply reported.
    pub fn find_last_position(&self) -> Option<Position> {
        let outcomes = self
            .iter_transfers()
            .chain(self.cancellations.iter())
            .filter_map(|record| record.acknowledged);
        let observed = self.observations.iter().filter_map(|observation| observation.outcome);
        outcomes.chain(observed).map(|outcome| outcome.position).max()
    }

    /// Moves the requests that `other` recorded into this history.
    pub fn merge(&mut self, other: Self) {
        self.live_transfers.append(other.live_transfers);
        self.backlog_transfers.append(other.backlog_transfers);
        self.cancellations.append(other.cancellations);
        self.observations.append(other.observations);
        self.local_reads.append(other.local_reads);
        self.remote_reads.append(other.remote_reads);
    }
}

/// The record of a run.
#[derive(Debug, Default)]
pub struct History {
    pub regions: Vec<RegionHistory>,
    /// By currency, the totals before set-up; zero on a new cluster.
    pub initial_totals: Vec<Totals>,
}

const _: () = assert!(size_of::<TransferRecord>() == 72);
