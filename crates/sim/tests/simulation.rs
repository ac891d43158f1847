//! Short runs of the simulator. `fixed_seeds.rs` has the long ones.

use std::ops::ControlFlow;

use zledger_sim::{Counter, Options, run_seeds, run_simulation};

const REFERENCE_SIZE: Option<(u8, u8)> = Some((3, 7));

#[test]
fn small_regions_recover_from_damage_or_power_loss_without_an_operator() {
    for replica_count in [2, 3] {
        let options = Options {
            size: Some((2, replica_count)),
            changes_members: Some(true),
            omits_small_region_recovery: true,
            ..Options::default()
        };
        let _ = run_seeds(0..24, &options, 2, |report| {
            assert_eq!(report.violation, None, "seed {}, {replica_count} replicas", report.seed);
            ControlFlow::<()>::Continue(())
        });
    }
}

#[test]
fn seed_replays_exactly() {
    let options = Options::default();
    let mut trace_hashes = Vec::new();
    // The first run is on another thread, and so has other thread-local hash keys.
    let _ = run_seeds(0..8, &options, 1, |report| {
        assert_eq!(run_simulation(report.seed, &options), report);
        assert!(!trace_hashes.contains(&report.trace_hash), "seed {} repeats", report.seed);
        trace_hashes.push(report.trace_hash);
        ControlFlow::<()>::Continue(())
    });
    assert_eq!(trace_hashes.len(), 8);
}

#[test]
fn reference_cluster_recovers_from_outages_of_4_and_24_hours() {
    for (hours, counter) in [(4, Counter::Outage4Hours), (24, Counter::Outage24Hours)] {
        let options =
            Options { size: REFERENCE_SIZE, outage_hours: Some(hours), ..Options::default() };
        let report = run_simulation(hours, &options);
        assert_eq!(report.violation, None);
        assert_eq!(report.counts[counter], 1);
        assert!(report.elapsed_us > hours * 3_600_000_000);
    }
}

#[test]
fn run_fails_at_its_event_limit() {
    let report = run_simulation(0, &Options { max_event_count: Some(1000), ..Options::default() });
    assert_eq!(report.violation.unwrap().to_string(), "Termination: the run exceeds 1000 events");
}
