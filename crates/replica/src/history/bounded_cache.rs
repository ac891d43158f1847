//! A shared cache with a limit on the total weight of its values.

use std::collections::{BTreeMap, VecDeque};

use parking_lot::Mutex;

/// Evicts in the order of insertion. The value of a key must never change.
pub(super) struct BoundedCache<K, V> {
    max_weight: usize,
    entries: Mutex<Entries<K, V>>,
}

struct Entries<K, V> {
    values: BTreeMap<K, V>,
    /// Each key with its weight, oldest first.
    keys: VecDeque<(K, usize)>,
    weight: usize,
}

impl<K: Copy + Ord, V: Clone> BoundedCache<K, V> {
    pub fn new(max_weight: usize) -> Self {
        let entries = Entries { values: BTreeMap::new(), keys: VecDeque::new(), weight: 0 };
        Self { max_weight, entries: Mutex::new(entries) }
    }

    pub fn get(&self, key: K) -> Option<V> {
        self.entries.lock().values.get(&key).cloned()
    }

    pub fn insert(&self, key: K, value: V, weight: usize) {
        // It is declared first, so the evicted values are freed outside the lock.
        let mut evicted = Vec::new();
        let entries = &mut *self.entries.lock();
        if entries.values.contains_key(&key) {
            return;
        }
        entries.values.insert(key, value);
        entries.keys.push_back((key, weight));
        entries.weight += weight;
        while entries.weight > self.max_weight
            && let Some((oldest, weight)) = entries.keys.pop_front()
        {
            entries.weight -= weight;
            evicted.push(entries.values.remove(&oldest));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn oldest_values_are_evicted_and_a_repeated_key_counts_once() {
        let cache = BoundedCache::new(10);
        for (key, weight) in [(1, 4), (2, 4), (2, 4), (3, 2)] {
            cache.insert(key, key * 10, weight);
        }
        assert_eq!([1, 2, 3].map(|key| cache.get(key)), [Some(10), Some(20), Some(30)]);
        cache.insert(4, 40, 5);
        assert_eq!([1, 2, 3, 4].map(|key| cache.get(key)), [None, None, Some(30), Some(40)]);
    }
}
