//! The balances that an account can have had, as a function of its region's *cursors*.
//!
//! A region's state is a vector of cursors that never decrease: how many of its own transfers it
//! has applied, and how far it has resolved each outgoing and decided each incoming channel. A
//! channel is consumed in order, so its cursor is a count of transfers in the *source's* order.
//! Clients learn no channel cursor directly. A read of an account determines them up to
//! coincidences between sums of amounts.

use std::ops::Range;

use foldhash::HashMap;

use super::order::Order;
use crate::accounts::{Account, AccountLayout};
use crate::history::{Balance, CANCELLED, History, Status};

/// The number of boxes that one read may examine. Beyond it, a box whose sums bracket the balances
/// counts as an explanation. Only a hot account with several wide cursor ranges gets there.
const SEARCH_BUDGET: usize = 512;

/// The index of the cursor over the region's own transfers and cancellations.
pub const APPLIED: usize = 0;

/// Returns the index of the cursor over the holds for `destination` that are released or refunded.
pub fn get_resolved_index(destination: usize) -> usize {
    1 + 2 * destination
}

/// Returns the index of the cursor over the holds of `source` that are credited or refused.
pub fn get_decided_index(source: usize) -> usize {
    2 + 2 * source
}

/// The lowest and the highest value of each cursor.
#[derive(Clone, Debug)]
pub struct Bounds(pub Vec<(usize, usize)>);

impl Bounds {
    /// Returns the bounds that hold once each region has applied at most `counts[region]` transfers.
    pub fn from_counts(region: usize, counts: impl Iterator<Item = usize>) -> Self {
        let counts: Vec<_> = counts.collect();
        let channels = counts.iter().flat_map(|&count| [(0, counts[region]), (0, count)]);
        Self(std::iter::once((0, counts[region])).chain(channels).collect())
    }

    /// Returns whether some cursor is certainly higher here than in `other`.
    pub fn is_ahead_of(&self, other: &Self) -> bool {
        self.0.iter().zip(&other.0).any(|(own, other)| own.0 > other.1)
    }

    pub fn is_empty(&self) -> bool {
        self.is_ahead_of(self)
    }
}

/// The sum of one cursor's effects on an account, from the cursor value `start` until the next step.
#[derive(Clone, Copy, Default)]
struct Step {
    start: usize,
    /// Added to `available`, and subtracted from `held`. Neither decreases along a channel.
    sums: [i64; 2],
}

/// By cursor, the steps of one account, starting at 0.
pub struct Timeline(Vec<Vec<Step>>);

pub type Timelines = HashMap<Account, Timeline>;

/// Returns the timelines of the accounts of `region` that clients read.
pub fn build_timelines(
    layout: &AccountLayout,
    history: &History,
    orders: &[Order],
    region: usize,
) -> Timelines {
    let remote_reads = history.regions.iter().flat_map(|reader| reader.remote_reads.iter());
    let reads =
        history.regions[region].local_reads.iter().chain(remote_reads.map(|remote| &remote.read));
    let mut timelines = Timelines::default();
    for account in reads.map(|read| read.account).filter(|account| account.get_region() == region) {
        timelines.entry(account).or_insert_with(|| {
            let mut steps = vec![vec![Step::default()]; 1 + 2 * orders.len()];
            steps[APPLIED][0].sums[0] = layout.get_opening_balance(account) as i64;
            Timeline(steps)
        });
    }
    for (source, order) in orders.iter().enumerate() {
        for (count, ordered) in (1..).zip(&order.transfers) {
            let mut add_step = |account, cursor: usize, change| {
                if let Some(timeline) = timelines.get_mut(&account) {
                    timeline.add_step(cursor, count, change);
                }
            };
            let transfer = ordered.record.transfer;
            let (debit, credit, amount) = (transfer.debit, transfer.credit, transfer.amount as i64);
            let resolved = get_resolved_index(credit.get_region());
            match ordered.outcome.status {
                Status::Rejected(_) => {}
                _ if ordered.is_cancellation => add_step(debit, APPLIED, [amount, amount]),
                _ if !transfer.is_cross_region() => {
                    add_step(debit, APPLIED, [-amount, 0]);
                    add_step(credit, APPLIED, [amount, 0]);
                }
                status => {
                    add_step(debit, APPLIED, [-amount, -amount]);
                    if status == Status::Settled {
                        add_step(debit, resolved, [0, amount]);
                        add_step(credit, get_decided_index(source), [amount, 0]);
                    } else if status != Status::Held && status != CANCELLED {
                        add_step(debit, resolved, [amount, amount]);
                    }
                }
            }
        }
    }
    timelines
}

impl Timeline {
    /// Returns the tightest bounds around the states within `allowed` that have `balance`.
    pub fn explain_balance(&self, balance: Balance, allowed: &Bounds) -> Option<Bounds> {
        if allowed.is_empty() || balance.available < 0 || balance.held < 0 {
            return None;
        }
        let find_steps = |cursor: usize, (low, high)| {
            let count_through = |value| self.0[cursor].partition_point(|step| step.start <= value);
            count_through(low) - 1..count_through(high)
        };
        let target = [balance.available, -balance.held].map(i128::from);
        let mut search = Search { timeline: self, target, budget: SEARCH_BUDGET, hull: None };
        let mut ranges: Vec<_> = allowed
            .0
            .iter()
            .enumerate()
            .map(|(cursor, &bounds)| find_steps(cursor, bounds))
            .collect();
        // This cursor's sums go both ways, so its steps are tried one by one.
        for index in ranges[APPLIED].clone() {
            ranges[APPLIED] = index..index + 1;
            for cursor in (0..self.0.len() / 2).map(get_resolved_index) {
                let high = allowed.0[cursor].1.min(self.0[APPLIED][index].start);
                ranges[cursor] = find_steps(cursor, (allowed.0[cursor].0, high));
            }
            search.explore_box(ranges.clone());
        }
        let hull = search.hull?.into_iter().zip(&self.0).zip(&allowed.0);
        let to_bounds = |((range, steps), &(low, high)): ((Range<usize>, &Vec<Step>), _)| {
            let last = steps.get(range.end).map_or(high, |next| next.start - 1);
            (steps[range.start].start.max(low), last.min(high))
        };
        Some(Bounds(hull.map(to_bounds).collect()))
    }

    // The arithmetic saturates, because a faulty ledger can accept any number of huge overdrafts.
    fn add_step(&mut self, cursor: usize, start: usize, change: [i64; 2]) {
        let steps = &mut self.0[cursor];
        let previous = steps[steps.len() - 1].sums;
        let sums = [0, 1].map(|part| previous[part].saturating_add(change[part]));
        steps.push(Step { start, sums });
    }
}

/// A search by bisection for one step of each cursor, such that their sums add up to `target`. A
/// *box* is a range of steps for each cursor.
struct Search<'a> {
    timeline: &'a Timeline,
    target: [i128; 2],
    budget: usize,
    /// The smallest box around the solutions so far.
    hull: Option<Vec<Range<usize>>>,
}

impl Search<'_> {
    fn explore_box(&mut self, mut ranges: Vec<Range<usize>>) {
        let is_point = ranges.iter().all(|range| range.len() == 1);
        if !self.narrow_box(&mut ranges) || self.is_in_hull(&ranges) {
            return;
        }
        if is_point || self.budget == 0 {
            for (hull, range) in self.hull.get_or_insert(ranges.clone()).iter_mut().zip(ranges) {
                *hull = hull.start.min(range.start)..hull.end.max(range.end);
            }
            return;
        }
        self.budget -= 1;
        let widest = (0..ranges.len()).max_by_key(|&cursor| ranges[cursor].len()).unwrap_or(0);
        let Range { start, end } = ranges[widest];
        let middle = start.midpoint(end);
        for half in [start..middle, middle..end] {
            ranges[widest] = half;
            self.explore_box(ranges.clone());
        }
    }

    /// Removes the steps that miss `target` whatever the other cursors are. Returns whether any
    /// remain.
    fn narrow_box(&self, ranges: &mut [Range<usize>]) -> bool {
        if ranges.iter().any(Range::is_empty) {
            return false;
        }
        for (part, target) in self.target.into_iter().enumerate() {
            let get_sum = |step: &Step| i128::from(step.sums[part]);
            let boxed = || self.timeline.0.iter().zip(&*ranges);
            let lowest: i128 = boxed().map(|(steps, range)| get_sum(&steps[range.start])).sum();
            let highest: i128 = boxed().map(|(steps, range)| get_sum(&steps[range.end - 1])).sum();
            for (steps, range) in self.timeline.0.iter().zip(&mut *ranges) {
                let steps = &steps[range.clone()];
                let minimum = get_sum(&steps[steps.len() - 1]) - (highest - target);
                let maximum = get_sum(&steps[0]) + (target - lowest);
                *range = range.start + steps.partition_point(|step| get_sum(step) < minimum)
                    ..range.start + steps.partition_point(|step| get_sum(step) <= maximum);
                if Range::is_empty(range) {
                    return false;
                }
            }
        }
        true
    }

    fn is_in_hull(&self, ranges: &[Range<usize>]) -> bool {
        self.hull.as_ref().is_some_and(|hull| {
            let mut pairs = hull.iter().zip(ranges);
            pairs.all(|(hull, range)| hull.start <= range.start && range.end <= hull.end)
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const COUNT: usize = 12;

    /// Returns the timeline of an account in region 0 of 3, with small amounts that often coincide.
    fn draw_timeline(random: &mut SmallRng) -> Timeline {
        let mut timeline = Timeline(vec![vec![Step::default()]; 7]);
        timeline.0[APPLIED][0].sums[0] = 100;
        for count in 1..=COUNT {
            let (amount, peer) = (random.random_range(1..6), random.random_range(1..3));
            match random.random_range(0..4) {
                0 => timeline.add_step(APPLIED, count, [amount - 3, 0]),
                1 => timeline.add_step(get_decided_index(peer), count, [amount, 0]),
                kind => {
                    timeline.add_step(APPLIED, count, [-amount, -amount]);
                    timeline.add_step(
                        get_resolved_index(peer),
                        count,
                        [amount * (kind - 2), amount],
                    );
                }
            }
        }
        timeline
    }

    #[test]
    fn search_agrees_with_enumeration() {
        for seed in 0..40 {
            let timeline = draw_timeline(&mut SmallRng::seed_from_u64(seed));
            let mut states = vec![Vec::<Step>::new()];
            for steps in &timeline.0 {
                let extend = |state: &Vec<_>| {
                    steps.iter().map(|&step| [state, &[step][..]].concat()).collect::<Vec<_>>()
                };
                states = states.iter().flat_map(extend).collect();
            }
            states.retain(|state| {
                (0..3).all(|peer| state[get_resolved_index(peer)].start <= state[APPLIED].start)
            });
            let mut lowest = HashMap::<_, Vec<usize>>::default();
            for state in states {
                let sums = [0, 1].map(|part| state.iter().map(|step| step.sums[part]).sum::<i64>());
                let starts = lowest.entry(sums).or_insert(vec![usize::MAX; 7]);
                starts.iter_mut().zip(state).for_each(|(low, step)| *low = step.start.min(*low));
            }
            let allowed = Bounds::from_counts(0, [COUNT; 3].into_iter());
            for (available, held) in
                (60..130).flat_map(|available| (0..30).map(move |held| (available, held)))
            {
                let bounds = timeline.explain_balance(Balance { available, held }, &allowed);
                let actual = bounds.map(|bounds| bounds.0.iter().map(|cursor| cursor.0).collect());
                assert_eq!(actual.as_ref(), lowest.get(&[available, -held]), "seed {seed}");
            }
        }
    }
}
