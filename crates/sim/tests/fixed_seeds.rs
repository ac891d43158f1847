//! The fixed seeds, and the injected bugs that they must catch.

use std::num::NonZero;
use std::ops::{ControlFlow, Range};

use zledger_sim::{Counter, Counts, InjectedBug, Options, Property, run_seeds, run_simulation};

const FIXED_SEEDS: Range<u64> = 0..300;
/// The fixed seeds have about 25 readmissions, too few to reach each of their paths reliably.
const LOSS_SEEDS: Range<u64> = 300..380;
/// Half of these roll the lost region back first, and few reach each way in which its holds end.
const CLOSURE_SEEDS: Range<u64> = 380..500;
const RECOVERY_QUORUM_SEEDS: Range<u64> = 500..520;
/// The seeds of each round are this much higher than those of the previous one.
const ROUND_SEED_OFFSET: u64 = 1000;
/// A counter that one seed in a round reaches on average is missed by 1 schedule in 400.
const MAX_ROUND_COUNT: u64 = 6;
const REFERENCE_SIZE: Option<(u8, u8)> = Some((3, 7));

fn get_thread_count() -> usize {
    std::thread::available_parallelism().map_or(1, NonZero::get).min(12)
}

fn run_passing_seeds(seeds: Range<u64>, options: &Options, counts: &mut Counts) {
    let failure = run_seeds(seeds, options, get_thread_count(), |report| {
        *counts += &report.counts;
        match report.violation {
            Some(violation) => ControlFlow::Break(format!("seed {}: {violation}", report.seed)),
            None => ControlFlow::Continue(()),
        }
    });
    assert_eq!(failure.break_value(), None, "{options:?}");
}

/// Only one to four fixed seeds reach some counters, and any change of the schedule can make them
/// miss. Further rounds of seeds then run, which must pass too.
#[test]
fn fixed_seeds_pass_and_reach_every_counter() {
    let mut counts = Counts::default();
    let with_losses =
        Options { size: Some((4, 1)), loses_regions: Some(true), ..Options::default() };
    let with_closures =
        Options { size: Some((3, 1)), changes_members: Some(false), ..with_losses.clone() };
    let with_recovery_quorum =
        Options { size: REFERENCE_SIZE, has_recovery_quorum: true, ..Options::default() };
    let groups = [
        (FIXED_SEEDS, Options::default()),
        (LOSS_SEEDS, with_losses),
        (CLOSURE_SEEDS, with_closures),
        (RECOVERY_QUORUM_SEEDS, with_recovery_quorum),
    ];
    let mut unreached = Counter::ALL.to_vec();
    for round in 0..MAX_ROUND_COUNT {
        let offset = round * ROUND_SEED_OFFSET;
        for (seeds, options) in &groups {
            run_passing_seeds(seeds.start + offset..seeds.end + offset, options, &mut counts);
        }
        unreached.retain(|&counter| counts[counter] == 0);
        if unreached.is_empty() {
            return;
        }
        println!("round {round} has not reached {unreached:?}");
    }
    panic!("no seed reached {unreached:?}");
}

/// A replica that stops or panics does not count: the checker's own comparison must fail.
fn assert_caught(bug: InjectedBug, expected: Property) {
    let options = Options {
        size: REFERENCE_SIZE,
        outage_hours: Some(0),
        has_recovery_quorum: bug == InjectedBug::ThirdMachineImage,
        injected_bug: Some(bug),
        ..Options::default()
    };
    let seed = run_seeds(FIXED_SEEDS, &options, 2, |report| match report.violation {
        Some(violation) if violation.property == expected => ControlFlow::Break(report.seed),
        _ => ControlFlow::Continue(()),
    });
    let seed = seed.break_value().unwrap_or_else(|| panic!("no seed violates {expected:?}"));
    let control = run_simulation(seed, &Options { injected_bug: None, ..options });
    assert_eq!(control.violation, None, "seed {seed} fails without {bug:?} too");
}

#[test]
fn double_credit_is_caught() {
    assert_caught(InjectedBug::DoubleCredit, Property::ExactlyOnce);
}

#[test]
fn credit_of_a_cancelled_hold_is_caught() {
    assert_caught(InjectedBug::CreditCancelledHold, Property::ExactlyOnce);
}

#[test]
fn refund_on_timer_is_caught() {
    assert_caught(InjectedBug::RefundOnTimer, Property::ExactlyOnce);
}

#[test]
fn vote_with_restored_disk_is_caught() {
    assert_caught(InjectedBug::VoteWithRestoredDisk, Property::Durability);
}

#[test]
fn third_machine_image_beside_a_recovery_quorum_is_caught() {
    assert_caught(InjectedBug::ThirdMachineImage, Property::Durability);
}

#[test]
fn stale_read_is_caught() {
    assert_caught(InjectedBug::StaleRead, Property::Linearizability);
}

#[test]
fn inconsistent_cut_is_caught() {
    assert_caught(InjectedBug::InconsistentCut, Property::Conservation);
}
