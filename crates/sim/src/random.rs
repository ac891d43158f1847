//! The source of every choice in a run.

use std::ops::RangeInclusive;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

/// Gives the same values on every platform.
pub(crate) struct Random(Xoshiro256PlusPlus);

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(Xoshiro256PlusPlus::seed_from_u64(seed))
    }

    pub fn draw_u64(&mut self) -> u64 {
        self.0.random()
    }

    pub fn draw_bytes<const N: usize>(&mut self) -> [u8; N] {
        self.0.random()
    }

    /// Returns true with `probability`.
    pub fn draw_bool(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.0.random_bool(probability)
    }

    pub fn draw_uniform(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.0.random_range(range)
    }

    /// Gives each order of magnitude in `range`, which starts above 0, the same probability.
    pub fn draw_logarithmic(&mut self, range: RangeInclusive<u64>) -> u64 {
        let (low, high) = range.into_inner();
        let start = 1 << self.0.random_range(low.ilog2()..=high.ilog2());
        self.draw_uniform(low.max(start)..=high.min(2 * start - 1))
    }

    /// Returns an index below `count`.
    pub fn draw_index(&mut self, count: usize) -> usize {
        self.draw_uniform(0..=count as u64 - 1) as usize
    }

    pub fn choose_item<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.draw_index(items.len())]
    }

    pub fn choose_weighted<T: Copy>(&mut self, items: &[(T, u64)]) -> T {
        let mut remainder = self.draw_uniform(1..=items.iter().map(|item| item.1).sum());
        let is_chosen = |(_, weight): &&(T, u64)| {
            remainder = remainder.saturating_sub(*weight);
            remainder == 0
        };
        items.iter().find(is_chosen).expect("the draw is at most the total weight").0
    }

    pub fn shuffle_items<T>(&mut self, items: &mut [T]) {
        rand::seq::SliceRandom::shuffle(items, &mut self.0);
    }
}
