//! The leader's guarantee that no key enters the log twice.
//!
//! The replica that receives a request looks its key up in the on-disk index, and reports the
//! height that this lookup covered. The leader checks only the keys that it proposed above that
//! height. So one replica reads the index for a request, instead of all of them, and neither
//! ordering nor execution ever waits for it.

use std::collections::VecDeque;

use foldhash::{HashMap, HashMapExt};
use zledger_types::{Position, RequestKey};

/// Fills a table of 16,384 buckets, which then never grows.
const GENERATION_SIZE: usize = 14_336;
const MAX_GENERATION_COUNT: usize = 48;

struct Generation {
    positions: HashMap<RequestKey, Position>,
    last_height: u64,
}

/// Every key that the leader has proposed above `floor_height`.
pub(super) struct RecentKeys {
    floor_height: u64,
    /// Oldest first.
    generations: VecDeque<Generation>,
}

impl RecentKeys {
    pub fn new(floor_height: u64) -> Self {
        Self { floor_height, generations: VecDeque::new() }
    }

    /// A lookup that covered less than this must be repeated.
    pub fn floor_height(&self) -> u64 {
        self.floor_height
    }

    /// Returns the earlier position of `key`, or else records and returns `next`. The caller's
    /// lookup found nothing up to `covered_height`, which is at least the floor.
    pub fn admit(&mut self, key: RequestKey, covered_height: u64, next: Position) -> Position {
        let newer = self.generations.iter().rev();
        let earlier = (newer.take_while(|generation| generation.last_height > covered_height))
            .find_map(|generation| generation.positions.get(&key));
        if let Some(&earlier) = earlier {
            return earlier;
        }
        if self.generations.back().is_none_or(|last| last.positions.len() == GENERATION_SIZE) {
            let positions = HashMap::with_capacity(GENERATION_SIZE);
            self.generations.push_back(Generation { positions, last_height: 0 });
        }
        let current = self.generations.back_mut().expect("a generation was just ensured");
        current.positions.insert(key, next);
        current.last_height = next.height;
        next
    }

    /// Makes every submission repeat its lookup until its replica has executed `height`.
    pub fn raise_floor(&mut self, height: u64) {
        self.floor_height = self.floor_height.max(height);
    }

    /// Forgets the oldest keys, which raises the floor. Called only between submissions.
    pub fn evict(&mut self) {
        let excess_count = self.generations.len().saturating_sub(MAX_GENERATION_COUNT);
        let newest = self.generations.drain(..excess_count).next_back();
        if let Some(newest) = newest {
            self.raise_floor(newest.last_height);
        }
    }
}

#[cfg(test)]
mod tests {
    use zledger_types::{BankId, TransferId};

    use super::*;

    fn create_key(bank: u16, number: u64) -> RequestKey {
        RequestKey { bank: BankId(bank), id: TransferId(u128::from(number).to_le_bytes()) }
    }

    #[test]
    fn key_keeps_its_first_position_within_its_bank() {
        let mut keys = RecentKeys::new(4);
        let [first, second] = [0, 1].map(|index| Position { height: 5, index });
        assert_eq!(keys.admit(create_key(1, 7), 4, first), first);
        assert_eq!(keys.admit(create_key(1, 7), 4, second), first);
        assert_eq!(keys.admit(create_key(2, 7), 4, second), second);
    }

    #[test]
    fn every_key_above_the_floor_survives_eviction() {
        let mut keys = RecentKeys::new(0);
        let key_count = (GENERATION_SIZE * (MAX_GENERATION_COUNT + 2)) as u64;
        let get_position = |number| Position { height: number / 1000 + 1, index: number as u32 };
        for number in 0..key_count {
            keys.admit(create_key(1, number), number / 1000, get_position(number));
        }
        keys.evict();
        let (floor_height, next) = (keys.floor_height(), get_position(key_count));
        assert_eq!(floor_height, 2 * GENERATION_SIZE as u64 / 1000 + 1);
        for number in (floor_height * 1000..key_count).step_by(97) {
            assert_eq!(keys.admit(create_key(1, number), floor_height, next), get_position(number));
        }
    }
}
