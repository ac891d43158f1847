//! A bound on work in flight that one client cannot exhaust. See [`fits_fair_share`].

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use zledger_flow_control::fits_fair_share;

/// A pool of units shared among clients identified by `Key`.
pub(crate) struct FairPool<Key> {
    capacity: usize,
    /// The most that one client may hold, however much is free.
    max_share: usize,
    usage: Mutex<Usage<Key>>,
}

struct Usage<Key> {
    total: usize,
    by_client: BTreeMap<Key, usize>,
}

/// Units that return to their pool on drop.
pub(crate) struct Permit<Key: Copy + Ord> {
    pool: Arc<FairPool<Key>>,
    client: Key,
    cost: usize,
}

impl<Key: Copy + Ord> FairPool<Key> {
    pub fn new(capacity: usize) -> Arc<Self> {
        Self::with_max_share(capacity, usize::MAX)
    }

    pub fn with_max_share(capacity: usize, max_share: usize) -> Arc<Self> {
        let usage = Mutex::new(Usage { total: 0, by_client: BTreeMap::new() });
        Arc::new(Self { capacity, max_share, usage })
    }

    pub fn count_held_units(&self, client: Key) -> usize {
        self.usage.lock().by_client.get(&client).copied().unwrap_or(0)
    }

    /// Returns `None` if `client` would hold more than is free, or than `max_share`.
    pub fn try_acquire(self: &Arc<Self>, client: Key, cost: usize) -> Option<Permit<Key>> {
        let Usage { total, by_client } = &mut *self.usage.lock();
        let held = by_client.entry(client).or_default();
        let free = self.capacity.saturating_sub(*total).min(self.max_share);
        if !fits_fair_share(*held as u64, cost as u64, free as u64) {
            return None;
        }
        *held += cost;
        *total += cost;
        Some(Permit { pool: self.clone(), client, cost })
    }
}

impl<Key: Copy + Ord> Drop for Permit<Key> {
    fn drop(&mut self) {
        let Usage { total, by_client } = &mut *self.pool.usage.lock();
        *total -= self.cost;
        by_client.entry(self.client).and_modify(|held| *held -= self.cost);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn acquire_all(pool: &Arc<FairPool<u8>>, client: u8) -> Vec<Permit<u8>> {
        std::iter::from_fn(|| pool.try_acquire(client, 1)).collect()
    }

    #[test]
    fn greedy_client_leaves_half_and_drop_releases() {
        let pool = FairPool::new(1000);
        let permits = acquire_all(&pool, 0);
        assert_eq!(permits.len(), 500);
        assert_eq!(acquire_all(&pool, 1).len(), 250);
        drop(permits);
        assert_eq!(acquire_all(&pool, 1).len(), 500);
    }

    #[test]
    fn greedy_clients_converge_to_equal_shares() {
        let pool = FairPool::new(1000);
        let mut permits: Vec<_> = (0..4).map(|client| acquire_all(&pool, client)).collect();
        for client in (0..4).cycle().take(4000) {
            permits[usize::from(client)].pop();
            permits[usize::from(client)].extend(acquire_all(&pool, client));
        }
        assert!(permits.iter().all(|permits| permits.len().abs_diff(200) <= 1));
    }

    #[test]
    fn idle_client_is_admitted_to_a_full_pool() {
        let pool = FairPool::new(10);
        let _permit = pool.try_acquire(0, 10).unwrap();
        assert_eq!(acquire_all(&pool, 1).len(), 1);
    }
}
