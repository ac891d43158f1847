//! Draws transfers and accounts from a [`Load`], deterministically for a given seed.

use std::sync::Arc;

use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::{Exp1, Zipf};

use crate::accounts::{Account, AccountLayout, CurrencyInfo};
use crate::history::Transfer;
use crate::scenario::Load;

/// In minor units.
const DEFAULT_MAX_AMOUNT: u64 = 10_000;
/// An overdraft asks for this many minor units on top of the opening balance: more than the
/// credits of any run add up to.
const OVERDRAFT_EXCESS: u64 = 100_000_000_000_000;

/// A stream of transfers that debit one region.
pub struct Workload {
    layout: Arc<AccountLayout>,
    load: Load,
    region: usize,
    random: SmallRng,
    /// By currency.
    ordinary_accounts: Vec<ShuffledZipf>,
    /// By currency, in minor units.
    max_amounts: Vec<u64>,
    hot_ranks: Zipf<f64>,
    /// Absent if no other region has a positive weight; all transfers are then local.
    destinations: Option<WeightedIndex<f64>>,
    /// Transfers by debit bank that do not fill a batch yet.
    partial_batches: Vec<Vec<Transfer>>,
}

impl Workload {
    /// Creates a stream. `shuffle_seed` fixes which accounts are popular and is the same for all
    /// streams of a run; `stream_seed` must differ between them, because it determines the ids.
    pub fn new(
        layout: Arc<AccountLayout>,
        load: &Load,
        region: usize,
        shuffle_seed: u64,
        stream_seed: u64,
    ) -> Self {
        let mut weights = load.get_destination_weights(&layout.region_names);
        weights[region] = 0.0;
        let ordinary_accounts = (0..layout.currencies.len())
            .map(|currency| {
                ShuffledZipf::new(
                    layout.get_ordinary_range(currency),
                    load.zipf_exponent,
                    shuffle_seed,
                )
            })
            .collect();
        let get_max_amount = |currency: &CurrencyInfo| {
            load.max_amount
                .map_or(DEFAULT_MAX_AMOUNT, |money| money.to_minor_units(currency.decimals))
        };
        Self {
            region,
            random: SmallRng::seed_from_u64(stream_seed),
            ordinary_accounts,
            max_amounts: layout.currencies.iter().map(get_max_amount).collect(),
            hot_ranks: build_zipf(load.hot_account_count.max(1), load.hot_zipf_exponent),
            destinations: WeightedIndex::new(weights).ok(),
            partial_batches: vec![Vec::new(); layout.get_bank_count()],
            load: load.clone(),
            layout,
        }
    }

    /// Returns `batch_size` transfers of a single debit bank.
    ///
    /// Transfers are drawn from the whole region and grouped by bank, so batching leaves the
    /// distribution over accounts unchanged.
    pub fn draw_batch(&mut self, batch_size: usize) -> Vec<Transfer> {
        loop {
            let transfer = self.draw_transfer();
            let batch = &mut self.partial_batches[self.layout.get_bank_index(transfer.debit)];
            batch.reserve_exact(batch_size.saturating_sub(batch.len()));
            batch.push(transfer);
            if batch.len() >= batch_size {
                return std::mem::take(batch);
            }
        }
    }

    /// Returns the members of `batch` that are to be sent twice.
    pub fn draw_duplicates(&mut self, batch: &[Transfer]) -> Vec<Transfer> {
        batch.iter().copied().filter(|_| self.draw_chance(self.load.retry_percent)).collect()
    }

    /// Returns an account of `region` to read, distributed like the creditable credit accounts.
    pub fn draw_read_account(&mut self, region: usize) -> Account {
        if self.draw_chance(self.load.hot_credit_percent) {
            return self.draw_hot_account(region);
        }
        let currency = self.random.random_range(0..self.layout.currencies.len());
        self.draw_ordinary_account(region, currency)
    }

    /// Returns one of the other regions.
    pub fn draw_remote_region(&mut self) -> usize {
        let region_count = self.layout.get_region_count();
        (self.region + self.random.random_range(1..region_count)) % region_count
    }

    /// Returns a uniformly distributed index below `length`.
    pub fn draw_index(&mut self, length: usize) -> usize {
        self.random.random_range(0..length)
    }

    /// Returns the seconds until the next arrival of a Poisson process with `rate` per second.
    pub fn draw_interval(&mut self, rate: f64) -> f64 {
        self.random.sample::<f64, _>(Exp1) / rate
    }

    fn draw_transfer(&mut self) -> Transfer {
        let destination = self.draw_destination();
        let (debit, mut credit) = self.draw_accounts(destination);
        let currency = self.layout.get_currency(debit);
        if destination != self.region && self.draw_chance(self.load.refund_percent) {
            let index = self.layout.select_invalid_index(currency, self.random.random());
            credit = Account::new(destination, index);
        }
        let amount = if self.draw_chance(self.load.overdraft_percent) {
            self.layout.get_opening_balance(debit) + OVERDRAFT_EXCESS
        } else {
            self.random.random_range(1..=self.max_amounts[currency])
        };
        let id = uuid::Builder::from_random_bytes(self.random.random()).into_uuid();
        Transfer { id, debit, credit, amount }
    }

    fn draw_destination(&mut self) -> usize {
        let is_remote = self.draw_chance(self.load.cross_region_percent);
        match &self.destinations {
            Some(destinations) if is_remote => self.random.sample(destinations),
            _ => self.region,
        }
    }

    /// Draws distinct debit and credit accounts of one currency.
    fn draw_accounts(&mut self, destination: usize) -> (Account, Account) {
        // One draw decides both sides, so they are both hot only if the shares exceed 100 percent.
        let percentile = self.random.random_range(0.0..100.0);
        let is_credit_hot = percentile < self.load.hot_credit_percent;
        let is_debit_hot = percentile >= 100.0 - self.load.hot_debit_percent;
        let hot = self.draw_hot_account(self.region);
        let currency = if is_credit_hot || is_debit_hot {
            self.layout.get_currency(hot)
        } else {
            self.random.random_range(0..self.layout.currencies.len())
        };
        let mut debit =
            if is_debit_hot { hot } else { self.draw_ordinary_account(self.region, currency) };
        let credit = if is_credit_hot {
            Account::new(destination, hot.get_index())
        } else {
            self.draw_ordinary_account(destination, currency)
        };
        while debit == credit {
            debit = self.draw_ordinary_account(self.region, currency);
        }
        (debit, credit)
    }

    fn draw_hot_account(&mut self, region: usize) -> Account {
        let rank = self.random.sample(self.hot_ranks) as u32 - 1;
        Account::new(region, self.layout.get_hot_range().start + rank)
    }

    fn draw_ordinary_account(&mut self, region: usize, currency: usize) -> Account {
        Account::new(region, self.ordinary_accounts[currency].draw_index(&mut self.random))
    }

    fn draw_chance(&mut self, percent: f64) -> bool {
        percent > 0.0 && self.random.random_bool(percent / 100.0)
    }
}

fn build_zipf(count: u32, exponent: f64) -> Zipf<f64> {
    Zipf::new(count.into(), exponent).expect("scenario validation bounds count and exponent")
}

/// Zipf ranks over a pseudo-random permutation of an index range, in constant memory.
struct ShuffledZipf {
    range: std::ops::Range<u32>,
    ranks: Zipf<f64>,
    keys: [u32; 4],
}

impl ShuffledZipf {
    fn new(range: std::ops::Range<u32>, exponent: f64, seed: u64) -> Self {
        let keys = SmallRng::seed_from_u64(seed ^ u64::from(range.start) << 32).random();
        Self { ranks: build_zipf(range.len() as u32, exponent), range, keys }
    }

    fn draw_index(&self, random: &mut SmallRng) -> u32 {
        let rank = (random.sample(self.ranks) as u32 - 1).min(self.range.len() as u32 - 1);
        self.range.start + self.permute_rank(rank)
    }

    /// Applies a bijection on the enclosing power of two until the value is in range again.
    fn permute_rank(&self, mut value: u32) -> u32 {
        let length = self.range.len() as u32;
        let mask = length.next_power_of_two() - 1;
        let shift = mask.count_ones().div_ceil(2);
        loop {
            for key in self.keys {
                value = value.wrapping_mul(0x9e37_79b1).wrapping_add(key) & mask;
                value ^= value >> shift;
            }
            if value < length {
                return value;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::accounts::AccountKind;
    use crate::accounts::tests::build_scenario;
    use crate::scenario::DestinationWeights;

    #[test]
    fn rank_permutation_is_a_bijection() {
        for length in [2, 3, 64, 1000] {
            let zipf = ShuffledZipf::new(0..length, 1.0, 7);
            let values: BTreeSet<_> = (0..length).map(|rank| zipf.permute_rank(rank)).collect();
            assert!(values.into_iter().eq(0..length));
        }
    }

    #[test]
    fn optional_keys_shape_amounts_hot_accounts_and_duplicates() {
        let (scenario, layout) = build_scenario(
            "hot_account_count = 2; hot_credit_percent = 100; hot_zipf_exponent = 3; \
             max_amount = 1; retry_percent = 25",
        );
        let mut workload = Workload::new(Arc::new(layout), &scenario.load, 0, 1, 2);
        let batch = workload.draw_batch(8000);
        assert_eq!(batch.iter().map(|transfer| transfer.amount).max(), Some(100));
        let count = batch.iter().filter(|transfer| transfer.credit == batch[0].credit).count();
        assert!(count.min(8000 - count).abs_diff(8000 / 9) < 150, "{count}");
        assert!(workload.draw_duplicates(&batch).len().abs_diff(2000) < 200);
    }

    #[test]
    fn destination_weights_select_the_region() {
        let (mut scenario, _) = build_scenario("cross_region_percent = 100");
        scenario.regions.push("va".into());
        scenario.load.destination_weights = Some(DestinationWeights::InOrder(vec![5.0, 1.0, 3.0]));
        let layout = Arc::new(AccountLayout::new(&scenario, vec![vec![1, 2, 3]; 3], 1).unwrap());
        let batch = Workload::new(layout, &scenario.load, 0, 1, 2).draw_batch(8000);
        let counts = [0, 1, 2].map(|region| {
            batch.iter().filter(|transfer| transfer.credit.get_region() == region).count()
        });
        assert!(counts[0] == 0 && counts[1].abs_diff(2000) < 200, "{counts:?}");
    }

    #[test]
    fn batches_follow_the_configured_mix() {
        let (scenario, layout) = build_scenario(
            "cross_region_percent = 20; zipf_exponent = 0.99; hot_account_count = 2; \
             hot_credit_percent = 50; hot_debit_percent = 10; refund_percent = 5; overdraft_percent = 2",
        );
        let layout = Arc::new(layout);
        let mut workload = Workload::new(layout.clone(), &scenario.load, 0, 1, 2);
        let batches: Vec<_> = (0..1000).map(|_| workload.draw_batch(100)).collect();
        for batch in &batches {
            for transfer in batch {
                assert_eq!(layout.get_bank(transfer.debit), layout.get_bank(batch[0].debit));
                assert_eq!(
                    layout.get_currency(transfer.debit),
                    layout.get_currency(transfer.credit)
                );
                assert_ne!(transfer.debit, transfer.credit);
            }
        }
        let assert_percent = |expected: f64, predicate: &dyn Fn(&Transfer) -> bool| {
            let percent = batches.iter().flatten().filter(|transfer| predicate(transfer)).count()
                as f64
                / 1000.0;
            assert!(
                (percent / expected - 1.0).abs() < 0.15,
                "{percent} percent, expected {expected}"
            );
        };
        assert_percent(20.0, &|transfer| transfer.is_cross_region());
        assert_percent(49.5, &|transfer| layout.get_kind(transfer.credit) == AccountKind::Hot);
        assert_percent(10.0, &|transfer| layout.get_kind(transfer.debit) == AccountKind::Hot);
        assert_percent(0.5, &|transfer| layout.get_kind(transfer.credit) == AccountKind::Closed);
        assert_percent(0.5, &|transfer| layout.get_kind(transfer.credit) == AccountKind::Unknown);
        assert_percent(2.0, &|transfer| transfer.amount > OVERDRAFT_EXCESS);
    }
}
