//! Checks that checkpoints conserve money (P3) and form one chain in all regions (P5).

use std::collections::BTreeMap;

use super::{ViolationKind, Violations};
use crate::accounts::AccountLayout;
use crate::history::{Checkpoint, History, Totals};

pub fn check_checkpoints(layout: &AccountLayout, history: &History, violations: &mut Violations) {
    let mut chain = BTreeMap::<u64, &Checkpoint>::new();
    for checkpoint in history.regions.iter().flat_map(|region| &region.checkpoints) {
        let first = *chain.entry(checkpoint.number).or_insert(checkpoint);
        if first != checkpoint {
            let description = format_args!("regions disagree: {first:?} and {checkpoint:?}");
            violations.add(ViolationKind::InconsistentCheckpoint, description);
        }
    }
    for (previous, next) in chain.values().zip(chain.values().skip(1)) {
        if !next.covers_heights(&previous.heights) {
            let description = format_args!(
                "checkpoint {} covers heights {:?}, after {:?}",
                next.number, next.heights, previous.heights
            );
            violations.add(ViolationKind::InconsistentCheckpoint, description);
        }
    }
    chain.values().for_each(|checkpoint| check_conservation(layout, checkpoint, violations));
    match chain.last_key_value() {
        Some((_, last)) => check_final_totals(layout, &history.initial_totals, last, violations),
        None => violations.add(ViolationKind::Conservation, "no region served a checkpoint"),
    }
}

fn check_conservation(
    layout: &AccountLayout,
    checkpoint: &Checkpoint,
    violations: &mut Violations,
) {
    for (currency, totals) in layout.currencies.iter().zip(&checkpoint.totals) {
        // Money in flight is still held at its source, so it cannot exceed the held total.
        let is_conserved = totals.available + totals.in_flight == totals.issued - totals.redeemed
            && totals.available >= 0
            && (0..=totals.held).contains(&totals.in_flight);
        if !is_conserved {
            let description =
                format_args!("checkpoint {} has {} {totals:?}", checkpoint.number, currency.code);
            violations.add(ViolationKind::Conservation, description);
        }
    }
}

/// Once every transfer is final, the run has added exactly its issuances to the available total.
fn check_final_totals(
    layout: &AccountLayout,
    initial: &[Totals],
    last: &Checkpoint,
    violations: &mut Violations,
) {
    for (index, currency) in layout.currencies.iter().enumerate() {
        let account_count = layout.count_funded_accounts(index) * layout.get_region_count() as u64;
        let issued = initial[index].issued
            + i128::from(account_count) * i128::from(currency.opening_balance);
        let redeemed = initial[index].redeemed;
        let expected =
            Totals { issued, redeemed, available: issued - redeemed, held: 0, in_flight: 0 };
        if last.totals[index] != expected {
            let description = format_args!(
                "final checkpoint {} has {} {:?}, expected {expected:?}",
                last.number, currency.code, last.totals[index]
            );
            violations.add(ViolationKind::Conservation, description);
        }
    }
}
