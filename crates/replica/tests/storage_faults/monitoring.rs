//! What a replica tells operators and clients about slow disks and a lost quorum.

use zledger_types::WriteCounts;
use zledger_types::service::{ServiceError, Status};

use crate::region::{Region, build_transfer, get_account};

/// Returns the result of transfer `number` at replica `index`, and its duration in milliseconds.
fn send_transfer(
    region: &mut Region,
    index: usize,
    number: usize,
) -> (Result<Status, ServiceError>, u64) {
    let start_ms = region.get_true_time_ms();
    let result = region.submit(index, vec![build_transfer(number, get_account(0, 2))]);
    (result.map(|results| results[0].0), region.get_true_time_ms() - start_ms)
}

fn set_sync_intervals(region: &mut Region, interval_ms: u64) {
    region.machines.iter_mut().for_each(|machine| machine.sync_interval_ms = interval_ms);
}

#[test]
fn follower_that_cannot_sync_is_not_ready_in_an_idle_region() {
    for sync_interval_ms in [u64::MAX, 15_000] {
        let mut region = Region::create(3, 0);
        let leader = region.wait_for_leader();
        let follower = (leader + 1) % 3;
        region.machines[follower].sync_interval_ms = sync_interval_ms;
        region.run_for(60_000);
        for _ in 0..30 {
            region.run_for(1000);
            let reason = region.get_status(follower).waiting_for.unwrap_or_default();
            assert!(reason.contains("a sync of its log takes"), "{reason:?}");
            assert!(region.is_ready(leader) && region.is_ready((leader + 2) % 3));
        }
        region.machines[follower].sync_interval_ms = 1;
        region.wait_until("the follower is ready", |region| region.is_ready(follower));
    }
}

#[test]
fn region_on_slow_disks_stays_ready_and_reports_its_syncs_and_writes() {
    let mut region = Region::create(3, 0);
    let leader = region.wait_for_leader();
    region.run_for(11_000);
    let get_counts = |region: &Region| region.get_status(leader).writes.recent;
    assert_eq!(send_transfer(&mut region, leader, 0).0, Ok(Status::Settled));
    assert_eq!(get_counts(&region), WriteCounts { count: 1, ..WriteCounts::default() });
    assert!(region.get_status(leader).log_syncs.time_us <= 10_000);

    set_sync_intervals(&mut region, 400);
    for number in 1..6 {
        assert_eq!(send_transfer(&mut region, leader, number).0, Ok(Status::Settled));
    }
    assert!(matches!(get_counts(&region), WriteCounts { slow_count: 4.., failed_count: 0, .. }));

    set_sync_intervals(&mut region, 4000);
    for _ in 0..60 {
        region.run_for(500);
        assert!(region.list_indexes().all(|index| region.is_ready(index)));
    }
    assert_eq!(get_counts(&region), WriteCounts::default());
    assert!(region.list_indexes().all(|it| region.get_status(it).log_syncs.time_us > 2_000_000));
    let (result, _) = send_transfer(&mut region, leader, 6);
    assert!(matches!(result, Err(ServiceError::UnknownOutcome(_))), "{result:?}");
    let expected = WriteCounts { count: 1, failed_count: 1, ..WriteCounts::default() };
    assert_eq!(get_counts(&region), expected);
    assert_eq!(region.get_status(leader).writes.total.failed_count, 1);
}

#[test]
fn replica_that_has_long_had_no_leader_refuses_at_once_and_without_effect() {
    for is_leader_left in [true, false] {
        let mut region = Region::create(3, 1);
        let survivor = (region.wait_for_leader() + usize::from(!is_leader_left)) % 3;
        region.run_for(100);
        let others = [1, 2].map(|offset| (survivor + offset) % 3);
        others.iter().for_each(|&index| region.kill(index));
        region.run_for(5000);

        let (result, duration_ms) = send_transfer(&mut region, survivor, 1);
        assert!(matches!(result, Err(ServiceError::Unavailable(_))), "{result:?}");
        assert!(duration_ms <= 60, "{duration_ms} ms");
        let (result, duration_ms) = send_transfer(&mut region, survivor, 0);
        assert!(matches!(result, Err(ServiceError::UnknownOutcome(_))), "it is paid: {result:?}");
        assert!(duration_ms <= 60, "{duration_ms} ms");
        let counts = region.get_status(survivor).writes.recent;
        assert_eq!((counts.unready_count, counts.failed_count), (2, 0));

        others.iter().for_each(|&index| region.start(index));
        region.check_history();
    }
}

#[test]
fn write_waits_for_each_election_and_is_unknown_once_a_leader_has_it() {
    let mut region = Region::create(3, 0);
    for number in 0..3 {
        let leader = region.wait_for_leader();
        region.kill(leader);
        assert_eq!(send_transfer(&mut region, (leader + 2) % 3, number).0, Ok(Status::Settled));
        region.start(leader);
        region.run_for(5000);
    }
    let leader = region.wait_for_leader();
    region.machines[leader].is_isolated = true;
    let (result, _) = send_transfer(&mut region, leader, 3);
    assert!(matches!(result, Err(ServiceError::UnknownOutcome(_))), "{result:?}");
}

#[test]
fn resend_without_a_leader_is_unknown_if_the_log_has_it_unexecuted_or_unconfirmed() {
    for must_restart in [false, true] {
        let mut region = Region::create(3, 1);
        let leader = region.wait_for_leader();
        region.run_for(100);
        [1, 2].into_iter().for_each(|offset| region.kill((leader + offset) % 3));
        let (result, _) = send_transfer(&mut region, leader, 1);
        assert!(matches!(result, Err(ServiceError::UnknownOutcome(_))), "{result:?}");
        if must_restart {
            region.start(leader);
        }
        region.run_for(5000);
        for number in [0, 1] {
            let (result, _) = send_transfer(&mut region, leader, number);
            assert!(matches!(result, Err(ServiceError::UnknownOutcome(_))), "{number}: {result:?}");
        }
        let (result, _) = send_transfer(&mut region, leader, 2);
        assert!(matches!(result, Err(ServiceError::Unavailable(_))), "{result:?}");
    }
}

#[test]
fn replica_reports_background_work_until_its_first_step_of_maintenance_has_found_none() {
    let mut region = Region::create(3, 4);
    region.machines[0].is_maintenance_stalled = true;
    region.start(0);
    region.wait_until("it is ready", |region| region.is_ready(0));
    assert!(region.get_status(0).has_background_work);
    region.machines[0].is_maintenance_stalled = false;
    region.wait_until("it has no work", |region| !region.get_status(0).has_background_work);
}
