//! A bound on work in flight that one client cannot exhaust.
//!
//! A client may hold at most as much as remains free: the dynamic threshold that switches use for
//! shared packet buffers. One greedy client gets half of the capacity, and `n` of them converge to
//! `1 / (n + 1)` each, which leaves one more share free without a per-client setting. A client that
//! holds nothing is always admitted, so the total is at most the capacity plus one request per
//! client. Such a request takes at most half of what is free from the others, whatever its cost.

use std::collections::{BTreeMap, btree_map::Entry};
use std::sync::Arc;

use parking_lot::Mutex;
use zledger_flow_control::fits_fair_share;
use zledger_types::{CredentialId, Principal};

/// Inactive credentials together get this fraction of the roles' capacity.
const INACTIVE_CAPACITY_DIVISOR: usize = 16;

/// The holder of a share.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Share {
    /// All active credentials of one role.
    Role(Principal),
    /// One revoked or unrecorded credential, or all certificates without a role.
    Inactive(Option<CredentialId>),
}

/// A pool for the roles, and a small one beside it for inactive credentials. Those may connect, to
/// learn the cause or to record an operator, but take nothing from any role.
pub(crate) struct PartitionedPool {
    roles: Arc<FairPool<Share>>,
    inactive: Arc<FairPool<Share>>,
}

impl PartitionedPool {
    pub fn new(capacity: usize) -> Self {
        let inactive = FairPool::new(capacity / INACTIVE_CAPACITY_DIVISOR);
        Self { roles: FairPool::new(capacity), inactive }
    }

    pub fn try_acquire(&self, share: Share, cost: usize) -> Option<Permit<Share>> {
        match share {
            Share::Role(_) => self.roles.try_acquire(share, cost),
            Share::Inactive(_) => self.inactive.try_acquire(share, cost),
        }
    }

    /// Takes one unit as if the roles had `capacity`, which not even an idle client may exceed.
    pub fn try_acquire_within(&self, share: Share, capacity: usize) -> Option<Permit<Share>> {
        let (pool, capacity) = match share {
            Share::Role(_) => (&self.roles, capacity),
            Share::Inactive(_) => (&self.inactive, capacity / INACTIVE_CAPACITY_DIVISOR),
        };
        pool.try_acquire_within(share, capacity).filter(|permit| permit.charge == 1)
    }
}

/// A pool of units shared among clients identified by `Key`.
pub(crate) struct FairPool<Key> {
    capacity: usize,
    /// The most that one client may hold, however much is free.
    max_share: usize,
    usage: Mutex<Usage<Key>>,
}

struct Usage<Key> {
    /// The sum of the permits' charges.
    total: usize,
    /// The sum of each client's costs.
    by_client: BTreeMap<Key, usize>,
}

/// Units that return to their pool on drop.
pub(crate) struct Permit<Key: Copy + Ord> {
    pool: Arc<FairPool<Key>>,
    client: Key,
    cost: usize,
    /// The part of `cost` that other clients cannot use.
    charge: usize,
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
        let mut permit = self.create_empty_permit(client);
        permit.try_grow(cost).then_some(permit)
    }

    /// Takes one unit as if the pool had `capacity`.
    pub fn try_acquire_within(
        self: &Arc<Self>,
        client: Key,
        capacity: usize,
    ) -> Option<Permit<Key>> {
        let mut permit = self.create_empty_permit(client);
        permit.try_grow_within(1, capacity).then_some(permit)
    }

    fn create_empty_permit(self: &Arc<Self>, client: Key) -> Permit<Key> {
        Permit { pool: self.clone(), client, cost: 0, charge: 0 }
    }
}

impl<Key: Copy + Ord> Permit<Key> {
    /// Raises this permit's cost to at least `cost`, or returns false if that exceeds the share.
    pub fn try_grow(&mut self, cost: usize) -> bool {
        cost <= self.cost || self.try_grow_within(cost, self.pool.capacity)
    }

    fn try_grow_within(&mut self, cost: usize, capacity: usize) -> bool {
        let Usage { total, by_client } = &mut *self.pool.usage.lock();
        let held = by_client.entry(self.client).or_default();
        let (other_held, other_total) = (*held - self.cost, *total - self.charge);
        let free = capacity.saturating_sub(other_total);
        let remaining = free.saturating_sub(cost).min(self.pool.max_share);
        if !fits_fair_share(other_held as u64, cost as u64, remaining as u64) {
            return false;
        }
        (self.cost, self.charge) = (cost, cost.min(free.div_ceil(2)));
        (*held, *total) = (other_held + self.cost, other_total + self.charge);
        true
    }
}

impl<Key: Copy + Ord> Drop for Permit<Key> {
    fn drop(&mut self) {
        let Usage { total, by_client } = &mut *self.pool.usage.lock();
        *total -= self.charge;
        if let Entry::Occupied(mut held) = by_client.entry(self.client) {
            *held.get_mut() -= self.cost;
            if *held.get() == 0 {
                held.remove();
            }
        }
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
        let _permits = [2, 3, 4, 5].map(|client| pool.try_acquire(client, 10).unwrap());
        assert_eq!(acquire_all(&pool, 1).len(), 1);
    }

    #[test]
    fn request_of_any_cost_leaves_half() {
        let pool = FairPool::new(1000);
        let mut permit = pool.try_acquire(0, 1).unwrap();
        assert!(pool.try_acquire(0, 500).is_none());
        assert!(permit.try_grow(1000) && pool.try_acquire(0, 1).is_none());
        assert_eq!(acquire_all(&pool, 1).len(), 250);
    }

    #[test]
    fn inactive_credentials_take_no_connection_from_a_role_and_have_a_hard_limit() {
        let pool = PartitionedPool::new(1600);
        let fill_share =
            |share| Vec::from_iter(std::iter::from_fn(|| pool.try_acquire_within(share, 160)));
        let ids = (0..20).map(|index| CredentialId([index; 32]));
        let permits: Vec<_> = ids.flat_map(|id| fill_share(Share::Inactive(Some(id)))).collect();
        assert_eq!((permits.len(), fill_share(Share::Role(Principal::Operator)).len()), (10, 80));
    }
}
