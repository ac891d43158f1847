//! Where closed channel batches go, so that the state does not grow with the backlog.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use zledger_types::{Hash, RegionId, Stream};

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
