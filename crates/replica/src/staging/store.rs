//! This replica's durable prefix of each stream. No lock is held during I/O.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use zledger_consensus::Entry;
use zledger_storage::{Disk, File};
use zledger_types::Block;
use zledger_types::encoding::Format;

use super::{CHUNK_ALIGNMENT, StagedBlock};
use crate::history::decode_block;

/// The most that [`StagingStore::read_chunk`] returns.
pub const MAX_STAGED_CHUNK_BYTES: usize = 2 << 20;
const FILE_PREFIX: &str = "staged-";
const MAX_CACHED_BYTES: usize = 8 << 20;

struct StreamFile {
    file: Arc<dyn File>,
    durable_length: u64,
}

struct CachedChunk {
    term: u64,
    offset: u64,
    data: Bytes,
}

#[derive(Default)]
struct State {
    /// By term.
    streams: BTreeMap<u64, StreamFile>,
    /// The newest durable chunks.
    cache: VecDeque<CachedChunk>,
    cached_bytes: usize,
    /// The term and the end offset of the last parcel that the executor asked for.
    execution_position: (u64, u64),
}

impl State {
    fn get_length(&self, term: u64) -> u64 {
        self.streams.get(&term).map_or(0, |stream| stream.durable_length)
    }

    /// Returns the rest of the cached chunk that contains `offset`.
    fn find_cached(&self, term: u64, offset: u64) -> Option<Bytes> {
        let chunk = self.cache.iter().rfind(|it| it.term == term && it.offset <= offset)?;
        let start = (offset - chunk.offset) as usize;
        (start < chunk.data.len()).then(|| chunk.data.slice(start..))
    }
}

/// The staging files of one replica.
pub struct StagingStore {
    disk: Arc<dyn Disk>,
    state: Mutex<State>,
    appended: Condvar,
    /// Serializes the writers.
    append_lock: Mutex<()>,
    /// The leader's unwritten chunks and their terms. The gateway's window bounds them.
    queue: Mutex<VecDeque<(u64, Bytes)>>,
    queued: Condvar,
}

impl StagingStore {
    /// Trusts each file's length, which a process crash preserves but a power loss may not.
    pub(crate) fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let mut state = State::default();
        for name in disk.list()? {
            if let Some(term) = name.strip_prefix(FILE_PREFIX).and_then(|it| it.parse().ok()) {
                let file = disk.open(&name)?;
                file.bypass_cache();
                file.sync()?;
                let length = file.get_length()?;
                let durable_length = length - length % CHUNK_ALIGNMENT as u64;
                state.streams.insert(term, StreamFile { file, durable_length });
            }
        }
        Ok(Self {
            disk,
            state: state.into(),
            appended: Condvar::new(),
            append_lock: Mutex::default(),
            queue: Mutex::default(),
            queued: Condvar::new(),
        })
    }

    /// Returns the durable length of the stream of `term`.
    pub fn get_length(&self, term: u64) -> u64 {
        self.state.lock().get_length(term)
    }

    /// Returns the term of the stream that the executor is waiting for.
    pub fn get_missing_term(&self) -> Option<u64> {
        let state = self.state.lock();
        let (term, offset) = state.execution_position;
        (state.get_length(term) < offset).then_some(term)
    }

    pub(super) fn get_executed_offset(&self, term: u64) -> u64 {
        let (executed_term, offset) = self.state.lock().execution_position;
        if executed_term == term { offset } else { 0 }
    }

    pub(super) fn queue_chunk(&self, term: u64, data: Bytes) {
        self.queue.lock().push_back((term, data));
        self.queued.notify_one();
    }

    /// Waits for the leader's next chunk, appends it, and returns its term.
    pub fn append_queued_chunk(&self) -> io::Result<u64> {
        let mut queue = self.queue.lock();
        self.queued.wait_while(&mut queue, |queue| queue.is_empty());
        let (term, data) = queue.pop_front().expect("the wait ends with a chunk");
        drop(queue);
        self.append_chunk(term, self.get_length(term), data).map(|()| term)
    }

    /// Writes and syncs `data`, unless the stream of `term` no longer ends at `offset`.
    pub fn append_chunk(&self, term: u64, offset: u64, data: Bytes) -> io::Result<()> {
        let _guard = self.append_lock.lock();
        if self.get_length(term) != offset {
            return Ok(());
        }
        let file = self.get_file(term).map_or_else(|| self.create_file(term), Ok)?;
        file.write_at(offset, &data)?;
        file.sync()?;
        let mut state = self.state.lock();
        state.streams.insert(term, StreamFile { file, durable_length: offset + data.len() as u64 });
        state.cached_bytes += data.len();
        state.cache.push_back(CachedChunk { term, offset, data });
        // The evicted chunks are freed outside the lock.
        let mut evicted = Vec::new();
        while state.cached_bytes > MAX_CACHED_BYTES
            && let Some(chunk) = state.cache.pop_front()
        {
            state.cached_bytes -= chunk.data.len();
            evicted.push(chunk);
        }
        drop(state);
        self.appended.notify_all();
        Ok(())
    }

    /// Returns the durable data from `offset` on, which is empty if there is none within `timeout`.
    pub fn read_chunk(&self, term: u64, offset: u64, timeout: Duration) -> io::Result<Bytes> {
        let mut state = self.state.lock();
        self.appended.wait_while_for(&mut state, |it| it.get_length(term) <= offset, timeout);
        if let Some(data) = state.find_cached(term, offset) {
            return Ok(data);
        }
        let length = state.get_length(term).saturating_sub(offset);
        drop(state);
        self.read_range(term, offset..offset + length.min(MAX_STAGED_CHUNK_BYTES as u64))
    }

    /// Returns the complete block of the next `entry` to execute, once its parcels are durable.
    pub(crate) fn wait_for_block(&self, entry: &Entry) -> io::Result<Block> {
        self.resolve_entry(entry, |end_offset| {
            let mut state = self.state.lock();
            state.execution_position = (entry.term, end_offset);
            self.appended.wait_while(&mut state, |it| it.get_length(entry.term) < end_offset);
        })
    }

    /// Returns the complete block of an executed `entry`.
    pub(crate) fn read_block(&self, entry: &Entry) -> io::Result<Block> {
        self.resolve_entry(entry, |_| {})
    }

    fn resolve_entry(&self, entry: &Entry, wait_for_offset: impl FnOnce(u64)) -> io::Result<Block> {
        if !StagedBlock::is_in_entry(entry) {
            return decode_block(entry);
        }
        let block = StagedBlock::decode(&entry.payload)?;
        let range = block.get_range();
        wait_for_offset(range.end);
        block.resolve_parcels(&self.read_range(entry.term, range)?)
    }

    fn read_range(&self, term: u64, range: Range<u64>) -> io::Result<Bytes> {
        let length = (range.end - range.start) as usize;
        let mut data = Vec::new();
        while data.len() < length {
            let (offset, remaining) = (range.start + data.len() as u64, length - data.len());
            let cached = self.state.lock().find_cached(term, offset);
            match cached {
                Some(cached) if cached.len() >= length && data.is_empty() => {
                    return Ok(cached.slice(..length));
                }
                Some(cached) => data.extend_from_slice(&cached[..remaining.min(cached.len())]),
                None => {
                    let file = self.get_file(term).ok_or_else(|| {
                        io::Error::other(format!("there is no staging file for term {term}"))
                    })?;
                    data.resize(length, 0);
                    file.read_at(offset, &mut data[length - remaining..])?;
                }
            }
        }
        Ok(data.into())
    }

    fn get_file(&self, term: u64) -> Option<Arc<dyn File>> {
        self.state.lock().streams.get(&term).map(|stream| stream.file.clone())
    }

    fn create_file(&self, term: u64) -> io::Result<Arc<dyn File>> {
        let file = self.disk.create(&format!("{FILE_PREFIX}{term}"))?;
        file.bypass_cache();
        self.disk.sync_directory().map(|()| file)
    }
}
