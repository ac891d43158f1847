//! The gateway's read access to its region's history.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use zledger_types::{Checkpoint, Hash, RegionId, Stream};

/// This region's derived files. They cover every view and head that the gateway has received, and
/// the gateway asks for nothing beyond those.
pub trait GatewayStore: Clone {
    /// Returns the encoding of parcel `index` of the `stream` to `peer`. The parcel's leaf is the
    /// leaf hash of these bytes. A hold parcel that was resolved and discarded must give
    /// [`io::ErrorKind::NotFound`], which is not fatal.
    fn read_parcel(&self, peer: RegionId, stream: Stream, index: u64) -> io::Result<Bytes>;

    /// Returns the range proof of the non-empty `range` in the stream's tree of `size` parcels.
    fn prove_parcels(
        &self,
        peer: RegionId,
        stream: Stream,
        range: Range<u64>,
        size: u64,
    ) -> io::Result<Vec<Hash>>;

    /// Returns the consistency proof of the header tree, for `0 < old_height <= new_height`.
    fn prove_consistency(&self, old_height: u64, new_height: u64) -> io::Result<Vec<Hash>>;

    /// Returns checkpoint `number`, counted from 1.
    fn read_checkpoint(&self, number: u64) -> io::Result<Checkpoint>;
}
