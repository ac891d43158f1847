//! A disk that is lost after a recovery, before the other replicas have caught up.

use zledger_consensus::{DiskOrigin, RecoveryState};
use zledger_storage::Fault;
use zledger_types::RegionId;

use super::run_script;
use crate::Options;
use crate::check::Verdict;
use crate::client::Job;
use crate::coverage::Counter;
use crate::scenario::{MILLISECOND_US, SECOND_US};
use crate::world::World;

const REGION: RegionId = RegionId(0);

/// With `is_join_interrupted`, the hosts that missed the first epoch crash again as they join it.
fn cut_power_twice(world: &mut World, is_join_interrupted: bool) -> Verdict {
    world.run_until(world.scenario.safety_end_us)?;
    world.run_recovery()?;
    let voters = world.list_voters(REGION);
    let (absent, present) = voters.split_at(voters.len() / 2);
    for &address in &voters {
        world.cut_power(address);
        world.machines[address].is_retired = absent.contains(&address);
        world.schedule_restart(address);
    }
    world.wait_until("the first recovery ends", |world| {
        world.is_true_on(present, |status| status.epoch > 0 && status.waiting_for.is_none())
    })?;
    // An interrupted recovery uses up a number.
    let process = world.machines[present[0]].process.as_ref().expect("the replica is ready");
    let first_epoch = process.replica.service.get_status().epoch;
    let base_height = world.checker.get_height(REGION);
    let operation = world.draw_local_write(REGION);
    world.require_operation(REGION, None, operation);
    world.wait_for_replies("the first epoch records a transfer")?;
    assert!(world.checker.get_height(REGION) > base_height);

    for &address in &voters {
        world.cut_power(address);
        world.machines[address].is_retired = false;
        world.schedule_restart(address);
    }
    for &address in absent.iter().filter(|_| is_join_interrupted) {
        world.machines[address].set_disk_fault(Some(Fault::FailAfter(1_000_000)));
    }
    let wiped = &mut world.machines[present[0]];
    wiped.format_disk(DiskOrigin::Replaced, [0; 16]);
    wiped.recovery_state = RecoveryState::DataLost;
    world.run_recovery()?;
    assert!(
        world.is_true_on(&voters, |status| status.epoch > first_epoch),
        "{}",
        world.describe_processes()
    );
    Ok(())
}

/// The operator accepts no loss here, so the command must count the joined disks as intact.
#[test]
fn second_recovery_beside_hosts_that_missed_the_first_loses_nothing() {
    for (seed, size) in [(0, (1, 3)), (0, (3, 3)), (2, (2, 5))] {
        let options = Options { size: Some(size), outage_hours: Some(0), ..Options::default() };
        for is_join_interrupted in [false, true] {
            run_script(seed, options.clone(), |world| cut_power_twice(world, is_join_interrupted));
        }
    }
}

fn wipe_only_copy_of_base(world: &mut World) -> Verdict {
    world.run_until(world.scenario.safety_end_us)?;
    world.run_recovery()?;
    let voters = world.list_voters(REGION);
    let (mut followers, mut leaders) = (voters.clone(), voters.clone());
    leaders.retain(|&it| world.is_true_on(&[it], |status| status.leader == Some(it.replica)));
    followers.retain(|it| !leaders.contains(it));
    let (leader, until_us) = (leaders[0], world.now_us + 10 * SECOND_US);
    for follower in &followers {
        world.lan.get_path(leader, follower.replica).cut_until_us = until_us;
    }
    let operation = world.draw_local_write(REGION);
    world.start_job(Job {
        region: REGION,
        replica: Some(leader.replica),
        operation,
        is_required: false,
    });
    world.run_until(world.now_us + 100 * MILLISECOND_US)?;

    for &address in &voters {
        world.cut_power(address);
        world.machines[address].is_retired = address == followers[0];
        world.schedule_restart(address);
    }
    world.wait_until("the first epoch starts", |world| {
        world.coverage.has_reached(Counter::LosslessRecovery)
    })?;
    assert!(world.now_us < until_us, "the leader's last entries have been copied");
    world.kill_process(leader);
    world.machines[leader].format_disk(DiskOrigin::Replaced, [0; 16]);
    world.machines[leader].recovery_state = RecoveryState::DataLost;
    world.end_permanent_faults();
    world.run_recovery()?;
    assert!(world.is_true_on(&voters, |status| status.epoch > 1));
    Ok(())
}

/// The first epoch's base ends with entries that were never committed, and then exist nowhere.
#[test]
fn second_recovery_below_the_base_of_the_first_loses_nothing() {
    let options = Options { size: Some((1, 3)), outage_hours: Some(0), ..Options::default() };
    run_script(0, options, wipe_only_copy_of_base);
}

/// A disk passes on the doubt of an accepted loss until it has a commit of that epoch.
#[test]
fn second_recovery_before_the_first_commit_after_a_restore_loses_nothing() {
    let options = Options { size: Some((1, 4)), outage_hours: Some(0), ..Options::default() };
    run_script(0, options, |world| {
        world.run_until(world.scenario.safety_end_us)?;
        world.run_recovery()?;
        world.wait_until("the last blocks have no request", |world| {
            world.checker.list_controls_after_signing_point(REGION).is_some()
        })?;
        world.restore_from_last_signing_point(REGION);
        world.run_until(world.now_us + 2 * SECOND_US)?;
        world.start_region(REGION);
        let end_us = world.now_us + 10 * SECOND_US;
        while world.find_leader(REGION).is_none() {
            assert!(world.now_us < end_us, "the restored region has no leader");
            world.run_until(world.now_us + 20)?;
        }
        // The operator has seen the leader, and no longer treats the region as restored.
        world.begin_recovery(REGION, false);
        let voters = world.list_voters(REGION);
        for &address in &voters {
            world.cut_power(address);
            world.schedule_restart(address);
        }
        for &address in &voters[..2] {
            world.machines[address].format_disk(DiskOrigin::Replaced, [0; 16]);
            world.machines[address].recovery_state = RecoveryState::DataLost;
        }
        world.run_recovery()?;
        assert!(
            world.is_true_on(&voters, |status| status.epoch > 1),
            "{}",
            world.describe_processes()
        );
        Ok(())
    });
}
