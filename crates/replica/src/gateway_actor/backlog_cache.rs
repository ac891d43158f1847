//! The oldest unresolved hold batches of each channel, which the leader loads during an outage.
//!
//! A drain then neither reads nor verifies them. On a shared device, its reads of a cold outbox made
//! every sync of the log half as long again. See `journal/drain-cost.md`.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use zledger_flow_control::TokenBucket;
use zledger_types::RegionId;
use zledger_types::service::MemoryStatus;

/// For all channels together. Four hours of 450 holds a second take about 200 MB.
const MAX_CACHED_BYTES: usize = 256 << 20;
/// The share of that limit that a batch takes besides its bytes.
const BATCH_OVERHEAD_BYTES: usize = 64;
/// With less available memory, no further batch is loaded.
const MIN_AVAILABLE_BYTES: u64 = 2 << 30;
/// One call loads at most this much, which takes about 0.5 ms.
const MAX_STEP_BYTES: u64 = 512 << 10;

/// Clones share the batches.
#[derive(Clone, Default)]
pub(super) struct BacklogCache(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    channels: BTreeMap<RegionId, CachedBatches>,
    byte_count: usize,
    budget: Option<TokenBucket>,
}

/// Consecutive verified batches.
#[derive(Default)]
struct CachedBatches {
    first_index: u64,
    batches: VecDeque<Bytes>,
}

/// What bounds a call of [`BacklogCache::load_batches`].
#[derive(Clone, Copy)]
pub(super) struct LoadLimits {
    pub now_us: u64,
    pub bytes_per_second: u64,
    pub memory: Option<MemoryStatus>,
}

impl BacklogCache {
    /// Returns the hold batch `index` for `peer`, if it is cached.
    pub fn get_batch(&self, peer: RegionId, index: u64) -> Option<Bytes> {
        let state = self.0.lock();
        let channel = state.channels.get(&peer)?;
        channel.batches.get(index.checked_sub(channel.first_index)? as usize).cloned()
    }

    /// Frees the batches for `peer` before `index`, and never loads them.
    pub fn discard_before(&self, peer: RegionId, index: u64) {
        let State { channels, byte_count, .. } = &mut *self.0.lock();
        let CachedBatches { first_index, batches } = channels.entry(peer).or_default();
        let count = index.saturating_sub(*first_index).min(batches.len() as u64);
        *byte_count -= batches.drain(..count as usize).map(|it| get_cost(&it)).sum::<usize>();
        *first_index = index.max(*first_index);
    }

    /// Extends the channels of `backlogs`, which has each one's number of batches, starting with the
    /// shortest. `read_batch` may fail with `WouldBlock` or `NotFound`, which ends this call. Low
    /// memory frees all batches instead.
    pub fn load_batches(
        &self,
        backlogs: &[(RegionId, u64)],
        LoadLimits { now_us, bytes_per_second, memory }: LoadLimits,
        read_batch: impl Fn(RegionId, u64) -> io::Result<Bytes>,
    ) -> io::Result<()> {
        let State { channels, byte_count, budget } = &mut *self.0.lock();
        if memory.is_some_and(|memory| memory.is_low()) {
            channels.values_mut().for_each(|channel| channel.batches = VecDeque::new());
            *byte_count = 0;
        }
        if memory.is_some_and(|memory| memory.available_bytes < MIN_AVAILABLE_BYTES) {
            return Ok(());
        }
        let budget = budget.get_or_insert(TokenBucket::new(now_us, 0));
        budget.refill(now_us, bytes_per_second, MAX_STEP_BYTES);
        while !budget.has_debt() && *byte_count < MAX_CACHED_BYTES {
            let candidates = backlogs.iter().filter_map(|&(peer, end_index)| {
                let CachedBatches { first_index, batches } = channels.entry(peer).or_default();
                let index = *first_index + batches.len() as u64;
                (index < end_index).then_some((batches.len(), peer, index))
            });
            let Some((_, peer, index)) = candidates.min() else { break };
            let batch = match read_batch(peer, index) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                Err(error) if error.kind() == io::ErrorKind::NotFound => break,
                result => result?,
            };
            budget.charge(get_cost(&batch) as u64);
            *byte_count += get_cost(&batch);
            channels.entry(peer).or_default().batches.push_back(batch);
        }
        Ok(())
    }
}

fn get_cost(batch: &Bytes) -> usize {
    batch.len() + BATCH_OVERHEAD_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEERS: [RegionId; 2] = [RegionId(1), RegionId(2)];
    const BATCH_BYTES: usize = (64 << 10) - BATCH_OVERHEAD_BYTES;

    /// Polls every 10 ms at 8 MiB/s, until `end_seconds`. A batch starts with its index.
    fn load_until(
        cache: &BacklogCache,
        end_seconds: u64,
        end_indexes: [u64; 2],
        available_bytes: u64,
    ) {
        let words = Bytes::from_iter((0..1 << 16).flat_map(u32::to_le_bytes));
        let read_batch = |_, index| Ok(words.slice(4 * index as usize..).slice(..BATCH_BYTES));
        let backlogs = Vec::from_iter(PEERS.into_iter().zip(end_indexes));
        let memory = Some(MemoryStatus { total_bytes: 8 << 30, available_bytes });
        for now_us in (0..=end_seconds * 1_000_000).step_by(10_000) {
            let limits = LoadLimits { now_us, bytes_per_second: 8 << 20, memory };
            cache.load_batches(&backlogs, limits, read_batch).unwrap();
        }
    }

    /// Also checks that each batch has its index.
    fn count_batches(cache: &BacklogCache) -> [usize; 2] {
        PEERS.map(|peer| {
            let batches =
                (0..10_000).filter_map(|it| Some((it, cache.get_batch(peer, it.into())?)));
            batches
                .inspect(|(index, batch)| assert_eq!(batch[..4], u32::to_le_bytes(*index)))
                .count()
        })
    }

    #[test]
    fn channels_share_the_rate_and_the_limit() {
        for (seconds, end_indexes, expected) in [
            (1, [9000, 9000], [65, 64]),
            (60, [9000, 9000], [2048, 2048]),
            (60, [96, 9000], [96, 4000]),
        ] {
            let cache = BacklogCache::default();
            load_until(&cache, seconds, end_indexes, 4 << 30);
            assert_eq!(count_batches(&cache), expected);
        }
    }

    #[test]
    fn resolved_batches_make_room_and_are_not_loaded() {
        let cache = BacklogCache::default();
        load_until(&cache, 60, [9000, 0], 4 << 30);
        for (index, expected_count) in [(96, 4000), (5000, 0)] {
            cache.discard_before(PEERS[0], index);
            assert_eq!(count_batches(&cache), [expected_count, 0]);
        }
        load_until(&cache, 120, [9000, 0], 4 << 30);
        assert_eq!(count_batches(&cache), [4000, 0]);
    }

    #[test]
    fn scarce_memory_stops_the_loads_and_low_memory_frees_them() {
        let cache = BacklogCache::default();
        for (seconds, end_index, available_bytes, expected_count) in
            [(1, 10, 4 << 30, 10), (2, 20, 3 << 29, 10), (3, 20, 1 << 29, 0), (4, 20, 4 << 30, 20)]
        {
            load_until(&cache, seconds, [end_index, 0], available_bytes);
            assert_eq!(count_batches(&cache), [expected_count, 0]);
        }
    }

    #[test]
    fn only_corruption_is_an_error() {
        use io::ErrorKind::*;
        let limits = LoadLimits { now_us: 0, bytes_per_second: 1, memory: None };
        for (kind, is_error) in [(WouldBlock, false), (NotFound, false), (InvalidData, true)] {
            let result = BacklogCache::default()
                .load_batches(&[(PEERS[0], 1)], limits, |_, _| Err(kind.into()));
            assert_eq!(result.is_err(), is_error, "{kind}");
        }
    }
}
