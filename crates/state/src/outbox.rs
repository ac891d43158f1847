//! Where closed parcels go, so that the state does not grow with the backlog.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use bytes::Bytes;
use zledger_types::{Hash, MAX_REGION_COUNT, RegionId, Stream};

/// The closed parcels of every stream that a region sends.
pub trait Outbox {
    /// Appends an encoded parcel whose leaf hash is `leaf`.
    fn append_parcel(
        &mut self,
        peer: RegionId,
        stream: Stream,
        parcel: &[u8],
        leaf: Hash,
    ) -> io::Result<()>;

    /// Returns the parcel that was appended at `index`.
    fn read_parcel(&self, peer: RegionId, stream: Stream, index: u64) -> io::Result<Bytes>;
}

/// An [`Outbox`] for tests.
#[derive(Clone, Debug, Default)]
pub struct MemoryOutbox {
    streams: BTreeMap<(RegionId, Stream), Vec<Bytes>>,
}

impl MemoryOutbox {
    /// Returns the encoded parcels of one stream.
    pub fn get_parcels(&self, peer: RegionId, stream: Stream) -> &[Bytes] {
        self.streams.get(&(peer, stream)).map_or(&[], Vec::as_slice)
    }
}

impl Outbox for MemoryOutbox {
    fn append_parcel(
        &mut self,
        peer: RegionId,
        stream: Stream,
        parcel: &[u8],
        _leaf: Hash,
    ) -> io::Result<()> {
        self.streams.entry((peer, stream)).or_default().push(Bytes::copy_from_slice(parcel));
        Ok(())
    }

    fn read_parcel(&self, peer: RegionId, stream: Stream, index: u64) -> io::Result<Bytes> {
        let parcel = self.get_parcels(peer, stream).get(index as usize).cloned();
        parcel.ok_or_else(|| io::Error::other(format!("{stream:?} parcel {index} does not exist")))
    }
}

/// The parcels that execution can still read: for each region, the index of the first, and the list.
#[derive(Default)]
pub struct OpenHolds([(u64, VecDeque<Bytes>); MAX_REGION_COUNT]);

impl OpenHolds {
    /// Drops each region's parcels before its index in `first_unresolved`.
    pub fn discard_resolved(&mut self, first_unresolved: &[u64]) {
        for ((first_index, parcels), &index) in self.0.iter_mut().zip(first_unresolved) {
            parcels.drain(..(index - *first_index) as usize);
            *first_index = index;
        }
    }
}

impl Outbox for OpenHolds {
    fn append_parcel(
        &mut self,
        peer: RegionId,
        stream: Stream,
        parcel: &[u8],
        _: Hash,
    ) -> io::Result<()> {
        if stream == Stream::Holds {
            self.0[peer.index()].1.push_back(Bytes::copy_from_slice(parcel));
        }
        Ok(())
    }

    fn read_parcel(&self, peer: RegionId, stream: Stream, index: u64) -> io::Result<Bytes> {
        let (first_index, parcels) = &self.0[peer.index()];
        let offset = index.checked_sub(*first_index).filter(|_| stream == Stream::Holds);
        let parcel = offset.and_then(|offset| parcels.get(offset as usize)).cloned();
        parcel.ok_or_else(|| io::Error::other(format!("{stream:?} parcel {index} is not retained")))
    }
}
