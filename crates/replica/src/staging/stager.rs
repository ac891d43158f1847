//! Collects the leader's verified parcels into chunks.

use zledger_types::encoding::Format;
use zledger_types::{HoldParcel, RegionId};

use super::{CHUNK_ALIGNMENT, StagedParcel, StagingStore};

/// A parcel with fewer transfers stays in its entry.
const MIN_STAGED_TRANSFER_COUNT: usize = 32;
/// A chunk closes at this size.
const FULL_CHUNK_BYTES: usize = 1 << 20;
/// A chunk of any size closes when less than this remains to be executed: about 20 ms of a replay.
const MIN_LEAD_BYTES: usize = 256 << 10;

/// The open chunk of one term's stream.
#[derive(Default)]
pub(crate) struct Stager {
    term: u64,
    /// Parcels below this offset belong to an earlier leadership, and may never be executed.
    start_offset: u64,
    chunk_offset: u64,
    chunk: Vec<u8>,
}

impl Stager {
    pub fn is_eligible(parcel: &HoldParcel) -> bool {
        parcel.transfers.len() >= MIN_STAGED_TRANSFER_COUNT
    }

    /// Discards the open chunk, to which no entry refers.
    pub fn begin_leadership(&mut self, term: u64) {
        let offset = if term == self.term { self.chunk_offset } else { 0 };
        *self = Self { term, start_offset: offset, chunk_offset: offset, chunk: Vec::new() };
    }

    pub fn push_parcel(
        &mut self,
        source: RegionId,
        parcel: &HoldParcel,
        store: &StagingStore,
    ) -> StagedParcel {
        let start = self.chunk.len();
        parcel.encode_into(&mut self.chunk);
        let bytes = &self.chunk[start..];
        let staged = StagedParcel {
            source,
            offset: self.chunk_offset + start as u64,
            length: bytes.len() as u32,
            checksum: crc32fast::hash(bytes),
        };
        if self.chunk.len() >= FULL_CHUNK_BYTES {
            self.close_chunk(store);
        }
        staged
    }

    /// Double buffering: the open chunk closes once it is larger than the unexecuted closed ones.
    pub fn close_chunk_if_due(&mut self, store: &StagingStore) {
        if self.chunk.is_empty() {
            return;
        }
        let executed_offset = store.get_executed_offset(self.term).max(self.start_offset);
        if self.chunk_offset - executed_offset < self.chunk.len().max(MIN_LEAD_BYTES) as u64 {
            self.close_chunk(store);
        }
    }

    fn close_chunk(&mut self, store: &StagingStore) {
        let length = self.chunk.len().next_multiple_of(CHUNK_ALIGNMENT);
        let mut chunk = std::mem::replace(&mut self.chunk, Vec::with_capacity(length));
        chunk.resize(length, 0);
        store.queue_chunk(self.term, chunk.into());
        self.chunk_offset += length as u64;
    }
}
