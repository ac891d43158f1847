//! Where closed channel batches go, so that the state does not grow with the backlog.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use bytes::Bytes;
use zledger_types::{Hash, MAX_REGION_COUNT, RegionId, Stream};

/// The closed channel batches of every stream that a region sends.
pub trait Outbox {
    /// Appends an encoded channel batch.
    fn append_channel_batch(
        &mut self,
        peer: RegionId,
        stream: Stream,
        channel_batch: &[u8],
    ) -> io::Result<()>;

    /// Appends the leaf of the first channel batch that has none. Only an outbox that proves
    /// channel batches needs it.
    fn append_leaf(&mut self, _peer: RegionId, _stream: Stream, _leaf: Hash) -> io::Result<()> {
        Ok(())
    }

    /// Returns the channel batch that was appended at `index`.
    fn read_channel_batch(&self, peer: RegionId, stream: Stream, index: u64) -> io::Result<Bytes>;
}

/// An [`Outbox`] for tests.
#[derive(Clone, Debug, Default)]
pub struct MemoryOutbox {
    streams: BTreeMap<(RegionId, Stream), Vec<Bytes>>,
}

impl MemoryOutbox {
    /// Returns the encoded channel batches of one stream.
    pub fn get_channel_batches(&self, peer: RegionId, stream: Stream) -> &[Bytes] {
        self.streams.get(&(peer, stream)).map_or(&[], Vec::as_slice)
    }
}

impl Outbox for MemoryOutbox {
    fn append_channel_batch(
        &mut self,
        peer: RegionId,
        stream: Stream,
        channel_batch: &[u8],
    ) -> io::Result<()> {
        self.streams.entry((peer, stream)).or_default().push(Bytes::copy_from_slice(channel_batch));
        Ok(())
    }

    fn read_channel_batch(&self, peer: RegionId, stream: Stream, index: u64) -> io::Result<Bytes> {
        let channel_batch = self.get_channel_batches(peer, stream).get(index as usize).cloned();
        channel_batch.ok_or_else(|| {
            io::Error::other(format!("{stream:?} channel batch {index} does not exist"))
        })
    }
}

/// The parcels that execution can still read: for each region, the index of the first, and the list.
#[derive(Default)]
pub struct OpenHolds([(u64, VecDeque<Bytes>); MAX_REGION_COUNT]);

impl OpenHolds {
    /// Drops each region's parcels before its index in `first_unresolved`.
    pub fn discard_resolved(&mut self, first_unresolved: &[u64]) {
        for ((first_index, channel_batches), &index) in self.0.iter_mut().zip(first_unresolved) {
            channel_batches.drain(..(index - *first_index) as usize);
            *first_index = index;
        }
    }
}

impl Outbox for OpenHolds {
    fn append_channel_batch(
        &mut self,
        peer: RegionId,
        stream: Stream,
        channel_batch: &[u8],
    ) -> io::Result<()> {
        if stream == Stream::Holds {
            self.0[peer.index()].1.push_back(Bytes::copy_from_slice(channel_batch));
        }
        Ok(())
    }

    fn read_channel_batch(&self, peer: RegionId, stream: Stream, index: u64) -> io::Result<Bytes> {
        let (first_index, channel_batches) = &self.0[peer.index()];
        let offset = index.checked_sub(*first_index).filter(|_| stream == Stream::Holds);
        let channel_batch = offset.and_then(|offset| channel_batches.get(offset as usize)).cloned();
        channel_batch
            .ok_or_else(|| io::Error::other(format!("{stream:?} parcel {index} is not retained")))
    }
}
