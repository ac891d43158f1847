//! Checks a [`History`] against promises P1 to P4.
//!
//! The checker knows only what clients sent and received, and does its own arithmetic. It is sound:
//! every violation that it reports is one. Where the record cannot decide a question, such as the
//! exact moment at which a credit from another region arrived, it accepts every possibility.

mod balances;
mod checkpoints;
mod linearizability;
mod order;
mod outcomes;
mod reads;
#[cfg(test)]
mod tests;
mod timeline;
mod violation;

use self::order::{IncomingCredit, Order};
pub(crate) use self::violation::Violations;
pub use self::violation::{Violation, ViolationKind};
use crate::accounts::AccountLayout;
use crate::history::History;
use crate::parallel::map_regions;

/// Returns the violations in `history`.
pub(crate) fn check_history(layout: &AccountLayout, history: &History) -> Violations {
    let region_count = history.regions.len();
    let orders = map_regions(region_count, |region| {
        let mut violations = Violations::default();
        let order = Order::new(&history.regions[region], &mut violations);
        outcomes::check_outcomes(layout, &history.regions[region], &order, &mut violations);
        (order, violations)
    });
    let (orders, findings): (Vec<_>, Vec<_>) = orders.into_iter().unzip();

    let replays = map_regions(region_count, |region| {
        let mut violations = Violations::default();
        let credits = IncomingCredit::list_for_destination(&orders, region);
        balances::replay_region(
            layout,
            history,
            region,
            &orders[region],
            &credits,
            &mut violations,
        );
        let timelines = timeline::build_timelines(layout, history, &orders, region);
        reads::check_remote_reads(layout, history, region, &orders, &timelines, &mut violations);
        (timelines, violations)
    });
    let (timelines, replay_findings): (Vec<_>, Vec<_>) = replays.into_iter().unzip();

    let mut violations = Violations::default();
    findings.into_iter().chain(replay_findings).for_each(|found| violations.merge(found));
    linearizability::check_linearizability(layout, history, &orders, &timelines, &mut violations);
    checkpoints::check_checkpoints(layout, history, &mut violations);
    violations
}
