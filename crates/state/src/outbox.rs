//! Where closed channel batches go, so that the state does not grow with the backlog.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use bytes::Bytes;
use zledger_types::encoding::Format;
use zledger_types::view::RegionView;
use zledger_types::{Hash, MAX_REGION_COUNT, OutcomeBatch, RegionId, Stream};

/// The closed channel batches of every stream that a region sends.
pub trait Outbox {
    /// Appends an encoded channel batch, which may be
    /// [compressed](zledger_types::HoldBatch::create_stored_form).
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

/// The channel batches that execution can still read.
#[derive(Default)]
pub struct OpenHolds {
    /// By region and [`Stream`]: the index of the first channel batch, and the list.
    streams: [[(u64, VecDeque<Bytes>); 2]; MAX_REGION_COUNT],
    retains_outcomes: bool,
}

impl OpenHolds {
    /// Returns one that also retains the outcome batches, until [`Self::discard_applied_outcomes`].
    pub fn with_outcomes() -> Self {
        Self { retains_outcomes: true, ..Self::default() }
    }

    /// Drops each region's parcels before its index in `first_unresolved`.
    pub fn discard_resolved(&mut self, first_unresolved: &[u64]) {
        for (streams, &index) in self.streams.iter_mut().zip(first_unresolved) {
            let (first_index, channel_batches) = &mut streams[Stream::Holds as usize];
            channel_batches.drain(..(index - *first_index) as usize);
            *first_index = index;
        }
    }

    /// Drops the outcome batches whose holds have all ended, by the recorded heads in `view`.
    pub fn discard_applied_outcomes(&mut self, view: &RegionView) {
        for (peer, streams) in (0..).map(RegionId).zip(&mut self.streams) {
            let side = view.foreign_heads.get_channel(peer, view.membership.region);
            let resolved_count = side.map_or(0, |side| side.resolved_count);
            let is_applied = |bytes: &mut Bytes| {
                OutcomeBatch::decode(bytes).is_ok_and(|batch| batch.get_end() <= resolved_count)
            };
            let (first_index, channel_batches) = &mut streams[Stream::Outcomes as usize];
            while channel_batches.pop_front_if(is_applied).is_some() {
                *first_index += 1;
            }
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
        if stream == Stream::Holds || self.retains_outcomes {
            let (_, channel_batches) = &mut self.streams[peer.index()][stream as usize];
            channel_batches.push_back(Bytes::copy_from_slice(channel_batch));
        }
        Ok(())
    }

    fn read_channel_batch(&self, peer: RegionId, stream: Stream, index: u64) -> io::Result<Bytes> {
        let (first_index, channel_batches) = &self.streams[peer.index()][stream as usize];
        let offset = index.checked_sub(*first_index);
        let channel_batch = offset.and_then(|offset| channel_batches.get(offset as usize)).cloned();
        channel_batch
            .ok_or_else(|| io::Error::other(format!("{stream:?} parcel {index} is not retained")))
    }
}
