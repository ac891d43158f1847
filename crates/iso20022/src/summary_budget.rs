//! Selects the summaries of protocol version 1 that a message reads beyond its first lookup.
//!
//! A partial comparison cannot show that a payment is new, so a key gets all of its summaries or
//! no more of them. The selection affects only which payments are withheld.

use std::collections::{BTreeMap, BTreeSet};

use zledger_types::{PaymentKey, PaymentLookup, PaymentRecords};

use crate::resemblance::MAX_CANDIDATE_COUNT;
use crate::{Instruction, Payment};

/// The number of summaries that a message reads, and of its comparisons with them.
const RECORD_BUDGET: usize = 1 << 16;
const COMPARISON_BUDGET: usize = 1 << 20;
/// The estimated cost of their blocks. A record is on average in the middle of its block.
const READ_BUDGET: u64 = PaymentLookup::MAX_READ_COST / 2;

/// The number of summaries of each key whose blocks are read regardless of any budget.
pub(crate) const UNBUDGETED_COUNT: usize = MAX_CANDIDATE_COUNT + 1;

/// Raises the limits of [`create_lookup`](crate::create_lookup) for the payments with only a `TxId`
/// that can be one of more summaries than its `records` have. Returns whether that lookup has changed.
pub fn extend_summary_lookup(payments: &mut [Payment], records: &PaymentRecords) -> bool {
    let instructions = payments.iter_mut().flat_map(|payment| &mut payment.instruction);
    let (mut items, mut payment_counts) = (Vec::new(), BTreeMap::<PaymentKey, usize>::new());
    for instruction in instructions.filter(|it| it.details.get_own_ids() == [false, true]) {
        let key = instruction.compute_summary_key();
        if records.get_by_key(key).len() > MAX_CANDIDATE_COUNT {
            // A payment whose id has a record is not compared with summaries.
            if records.get_by_id(instruction.id).is_empty() {
                *payment_counts.entry(key).or_default() += 1;
            }
            items.push((instruction, key));
        }
    }
    let (keys, mut has_changed) = (select_keys(payment_counts, records), false);
    for (instruction, key) in items {
        let count = if keys.contains(&key) { RECORD_BUDGET } else { MAX_CANDIDATE_COUNT };
        has_changed |= instruction.max_summary_count != count;
        instruction.max_summary_count = count;
    }
    has_changed
}

/// Returns the keys of `payment_counts` that fit the budgets. Those with the fewest records go first.
fn select_keys(
    payment_counts: BTreeMap<PaymentKey, usize>,
    records: &PaymentRecords,
) -> BTreeSet<PaymentKey> {
    let get_unread = |key| records.unread_positions.get(&key).map_or(&[][..], Vec::as_slice);
    let mut demands = Vec::from_iter(payment_counts.into_iter().map(|(key, payment_count)| {
        (records.get_by_key(key).len() + get_unread(key).len(), payment_count, key)
    }));
    demands.sort_unstable();
    let (mut record_budget, mut comparison_budget) = (RECORD_BUDGET, COMPARISON_BUDGET);
    let (mut read_budget, mut block_costs) = (READ_BUDGET, BTreeMap::<u64, u64>::new());
    let mut keys = BTreeSet::new();
    for (record_count, payment_count, key) in demands {
        if record_count > record_budget || record_count * payment_count > comparison_budget {
            continue;
        }
        let positions = records.get_by_key(key).iter().map(|record| &record.position);
        let (mut raised_costs, mut added_cost) = (BTreeMap::new(), 0);
        for position in positions.chain(get_unread(key)).skip(UNBUDGETED_COUNT) {
            let earlier_cost = block_costs.get(&position.height).copied().unwrap_or(0);
            let block_cost = raised_costs.entry(position.height).or_insert(earlier_cost);
            let cost = PaymentLookup::compute_read_cost(u64::from(position.index) + 1);
            added_cost += cost.saturating_sub(*block_cost);
            *block_cost = cost.max(*block_cost);
        }
        if added_cost <= read_budget {
            record_budget -= record_count;
            comparison_budget -= record_count * payment_count;
            read_budget -= added_cost;
            block_costs.extend(raised_costs);
            keys.insert(key);
        }
    }
    keys
}

impl Instruction {
    pub(crate) fn compute_summary_key(&self) -> PaymentKey {
        self.details.get_summary_attribute(self.amount, self.currency).compute_key()
    }
}
