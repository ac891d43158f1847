//! The gateway's read access to its region's history.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use zledger_types::{
    Checkpoint, EventRangeProof, Hash, PrefixProof, RegionId, RequestKey, Stream, Tree,
};

/// This region's derived files. They cover every view and head that the gateway has received, and
/// the gateway asks for nothing beyond those.
///
/// A channel batch or a proof that is not in memory may give [`io::ErrorKind::WouldBlock`]. The
/// store then loads it, and the gateway asks again at a later poll.
pub trait GatewayStore: Clone {
    /// Returns the encoding of channel batch `index` of the `stream` to `peer`. Its leaf is the
    /// leaf hash of these bytes, [decompressed](zledger_types::HoldBatch::decompress). A hold batch that was resolved and discarded must give
    /// [`io::ErrorKind::NotFound`], which is not fatal. The bytes must be verified against the
    /// stream's tree, because every replica executes the release plan that is built from them.
    fn read_channel_batch(&self, peer: RegionId, stream: Stream, index: u64) -> io::Result<Bytes>;

    /// Returns the range proof of the non-empty `range` in the stream's tree of `size` channel
    /// batches.
    fn prove_channel_batches(
        &self,
        peer: RegionId,
        stream: Stream,
        range: Range<u64>,
        size: u64,
    ) -> io::Result<Vec<Hash>>;

    /// Proves the root of `tree` at `old_size` in that tree at `new_size`, for
    /// `0 < old_size < new_size`.
    fn prove_prefix(&self, tree: Tree, old_size: u64, new_size: u64) -> io::Result<PrefixProof>;

    /// Like [`Self::read_channel_batch`], but waits for the disk. The closure of a stopped channel
    /// searches the whole outbox, and cannot resume that search after each load.
    fn read_channel_batch_blocking(
        &self,
        peer: RegionId,
        stream: Stream,
        index: u64,
    ) -> io::Result<Bytes> {
        self.read_channel_batch(peer, stream, index)
    }

    /// Returns checkpoint `number`, counted from 1.
    fn read_checkpoint(&self, number: u64) -> io::Result<Checkpoint>;

    /// Proves the decision on the transfer `key` of `source`, against the header tree of `height`.
    /// The proof continues with the adjacent decisions while they are on `next_keys` of that source,
    /// up to the size of a channel batch, so a removed replica learns of no transfer that it cannot name.
    /// Returns `None` only if no block up to `height` has a decision on `key`. A store that cannot
    /// tell yet must give [`io::ErrorKind::WouldBlock`], which is not fatal.
    fn prove_decisions(
        &self,
        source: RegionId,
        key: RequestKey,
        next_keys: &[RequestKey],
        height: u64,
    ) -> io::Result<Option<EventRangeProof>>;

    /// Returns whether the request `key`, which this region has executed, is in a block above
    /// `height`. A store that cannot tell yet must give [`io::ErrorKind::WouldBlock`].
    fn is_ordered_after(&self, key: RequestKey, height: u64) -> io::Result<bool>;

    /// Returns whether a read of checkpoint `number` would not wait for a disk. If not, the store
    /// loads it.
    fn prepare_checkpoint(&self, _number: u64) -> bool {
        true
    }
}

/// Returns `None` while the store loads what the read of `result` needs.
pub(crate) fn get_if_loaded<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(None),
        result => result.map(Some),
    }
}
