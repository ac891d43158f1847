//! Scripted situations, which do not depend on the faults that a seed draws.

mod approvals;
mod archived_holds;
mod creation_time;
mod deferred_sync;
mod double_loss;
mod expiry;
mod initial_recovery;
mod key_directory;
mod partial_activation;
mod restored_vote;
mod second_recovery;
mod slow_disks;
mod unsynced_base;

use zledger_consensus::{DiskOrigin, RecoveryState};
use zledger_types::{ProtocolVersion, RegionId};

use crate::check::Verdict;
use crate::coverage::Counter;
use crate::machine::Address;
use crate::scenario::{HOUR_US, SECOND_US};
use crate::upgrade::UpgradePlan;
use crate::world::World;
use crate::{Options, Property, logs};

/// Runs `script` on a cluster that has clients until the end of the safety phase, and no faults.
fn try_script(seed: u64, options: Options, script: impl FnOnce(&mut World) -> Verdict) -> Verdict {
    let options = Options { changes_members: Some(false), loses_regions: Some(false), ..options };
    logs::capture_logs(seed, options.is_verbose, || {
        let mut world = World::new(seed, &options);
        world.scenario.trigger_probability = 0.0;
        world.start_cluster();
        script(&mut world)
    })
}

fn run_script(seed: u64, options: Options, script: impl FnOnce(&mut World) -> Verdict) {
    assert_eq!(try_script(seed, options, script), Ok(()), "seed {seed}");
}

/// Requires `script` to violate `expected_property` with the bug of `options`, in a message that
/// contains `expected_text`, and to pass without the bug.
fn assert_bug_is_caught(
    options: Options,
    expected_property: Property,
    expected_text: &str,
    script: fn(&mut World) -> Verdict,
) {
    for seed in [0, 2] {
        let violation = try_script(seed, options.clone(), script)
            .expect_err(&format!("seed {seed} passes with the bug"));
        assert_eq!(violation.property, expected_property, "seed {seed}: {violation}");
        assert!(violation.message.contains(expected_text), "seed {seed}: {violation}");
        run_script(seed, Options { injected_bug: None, ..options.clone() }, script);
    }
}

/// Records local transfers until every voter of `region` has removed its present blocks.
fn archive_present_blocks(world: &mut World, region: RegionId) -> Verdict {
    let end_us = world.now_us + 120 * SECOND_US;
    let (replicas, height) = (world.list_voters(region), world.checker.get_height(region));
    while !world.is_true_on(&replicas, |status| status.storage.first_local_height > height) {
        assert!(world.now_us < end_us, "block {height} is not removed");
        for _ in 0..10 {
            let operation = world.draw_local_write(region);
            world.require_operation(region, None, operation);
        }
        world.wait_for_replies("the local transfers are recorded")?;
    }
    Ok(())
}

/// Seven connected regions keep waking each other, which must not make their timers exact.
#[test]
fn long_outage_of_one_region_in_eight_terminates() {
    let (size, outage_hours, max_event_count) = (Some((8, 1)), Some(24), Some(3_000_000));
    run_script(0, Options { size, outage_hours, max_event_count, ..Options::default() }, |world| {
        let outage_us = world.scenario.outage_us.clone().expect("the options have an outage");
        world.run_until(outage_us.start)?;
        world.isolate_region(RegionId(0), outage_us.end);
        world.run_until(world.scenario.safety_end_us)?;
        assert!(world.now_us > 24 * HOUR_US);
        assert!(world.coverage.has_reached(Counter::MessageDelayedInOutage));
        world.run_recovery()
    });
}

/// The replicas of one region do the same if some of their messages are late.
#[test]
fn long_outage_with_reordered_messages_terminates() {
    let (size, outage_hours, max_event_count) = (Some((1, 9)), Some(24), Some(500_000));
    run_script(0, Options { size, outage_hours, max_event_count, ..Options::default() }, |world| {
        world.scenario.lan_reorder_probability = 0.2;
        let start_us = world.scenario.get_slack_range().start;
        world.run_until(start_us + 3 * world.scenario.timer_slack_us)?;
        assert!(world.coverage.has_reached(Counter::MessageDelayedInOutage));
        Ok(())
    });
}

/// Only the end of its log shows that the voter that is behind has no block after the backup.
#[test]
fn region_is_recovered_before_version_4_beside_an_empty_disk() {
    let options = Options { size: Some((2, 5)), outage_hours: Some(0), ..Options::default() };
    run_script(7, options, |world| {
        let wiped = Address { region: RegionId(0), replica: 4 };
        assert_eq!(world.scenario.upgrade_plan, UpgradePlan::Partial);
        world.run_until(world.scenario.safety_end_us)?;
        world.run_recovery()?;
        world.wait_until("the last blocks have no request", |world| {
            world.checker.list_controls_after_signing_point(wiped.region).is_some()
        })?;
        world.restore_from_last_signing_point(wiped.region);
        world.machines[wiped].format_disk(DiskOrigin::Replaced, [0; 16]);
        world.run_until(world.now_us + 2 * SECOND_US)?;
        world.start_region(wiped.region);
        for address in world.list_replicas(wiped.region) {
            assert_eq!(world.get_installed_version(address), ProtocolVersion::V3);
        }
        world.run_recovery()
    });
}

/// A voter that has not heard from every other one would stay behind if the others left term 0
/// without it. One lost disk would then leave no quorum.
#[test]
fn new_region_recovers_from_a_lost_disk_after_a_voter_was_cut_off_from_another() {
    for replica_count in [4, 5] {
        let size = Some((1, replica_count));
        run_script(0, Options { size, outage_hours: Some(0), ..Options::default() }, |world| {
            let replicas = Vec::from_iter(world.list_replicas(RegionId(0)));
            world.cut_paths(&replicas[1..2], &replicas[..1], 3 * SECOND_US);
            while world.is_true_on(&replicas, |status| status.term == 0) || world.now_us < 100_000 {
                assert!(world.now_us < 10 * SECOND_US, "no election has started");
                world.run_until(world.now_us + 20)?;
            }
            assert_eq!(world.checker.get_height(RegionId(0)), 0);
            world.kill_process(replicas[3]);
            world.machines[replicas[3]].format_disk(DiskOrigin::Replaced, [0; 16]);
            world.run_recovery()?;
            assert!(!world.coverage.has_reached(Counter::LosslessRecovery));
            Ok(())
        });
    }
}

/// An installed snapshot has no fingerprint of the derived files. Its start must not compare the last
/// resolution of a channel with an archived block instead.
#[test]
fn replacement_starts_after_the_last_resolution_is_archived() {
    let options = Options { size: Some((2, 3)), outage_hours: Some(0), ..Options::default() };
    run_script(8, options, |world| {
        let settings = &mut world.scenario.settings;
        (settings.snapshot_interval, settings.state_root_interval) = (200, 200);
        settings.background_bytes_per_second = 16 << 20;
        world.run_until(world.scenario.safety_end_us)?;
        world.run_recovery()?;
        assert!(world.coverage.has_reached(Counter::Release));
        let region = RegionId(0);
        let (replicas, height) = (world.list_voters(region), world.checker.get_height(region));
        archive_present_blocks(world, region)?;
        world.kill_process(replicas[2]);
        world.machines[replicas[2]].format_disk(DiskOrigin::Replaced, [0; 16]);
        world.run_recovery()?;
        assert!(world.coverage.has_reached(Counter::SnapshotInstalled));
        assert!(world.is_true_on(&replicas, |status| status.storage.first_local_height > height));
        Ok(())
    });
}

/// Every recovery stops local writes, so the operator must not run one for a leader's restart.
#[test]
fn resumed_local_writes_outlast_a_restart_beside_a_damaged_spare_host() {
    for seed in (0..16).map(|index| 17 * index) {
        let options = Options { size: Some((1, 2)), outage_hours: Some(0), ..Options::default() };
        run_script(seed, options, |world| {
            world.run_until(world.scenario.safety_end_us)?;
            world.run_recovery()?;
            let spare = world.provision_machine(RegionId(0)).expect("the region has 2 replicas");
            let machine = &mut world.machines[spare];
            (machine.has_corrupt_log, machine.recovery_state) = (true, RecoveryState::DataLost);
            let scenario = &mut world.scenario;
            (scenario.changes_members, scenario.min_voter_count) = (true, 2);
            world.run_until(world.now_us + SECOND_US)?;
            world.check_write_stop()
        });
    }
}
