//! Disks that fail, fill up or are slow.

use zledger_replica::Recovery;
use zledger_storage::Fault;
use zledger_types::service::{ServiceError, Status};

use crate::region::{Machine, Region, build_transfer, get_account};

#[test]
fn failed_sync_stops_the_replica() {
    let mut region = Region::create(3, 20);
    let leader = region.wait_for_leader();
    region.machines[leader].disk.set_fault(Some(Fault::FailSync));
    region.wait_until("the leader stops", |region| region.machines[leader].recovery.is_some());
    assert_eq!(region.machines[leader].recovery, Some(Recovery::Stop));
    region.send_transfers(20);
    region.machines[leader].disk.set_fault(None);
    region.start(leader);
    region.check_history();
}

#[test]
fn full_disks_refuse_cross_region_transfers_first_and_lose_nothing() {
    let mut region = Region::create(3, 300);
    region.run_for(2100);
    region.machines.iter().for_each(|machine| machine.disk.set_fault(Some(Fault::StorageFull)));
    region.run_for(10);
    let cross_region = vec![build_transfer(9999, get_account(1, 1))];
    assert!(matches!(region.submit(0, cross_region), Err(ServiceError::Overloaded(_))));
    region.send_transfers(4);

    let is_waiting = |machine: &Machine| machine.recovery == Some(Recovery::WaitForSpace);
    region.wait_until("a majority stops", |region| {
        region.machines.iter().filter(|machine| is_waiting(machine)).count() > 1
    });
    for index in region.list_indexes() {
        if let Err(error) = region.try_start(index) {
            assert_eq!(Recovery::choose(&error), Recovery::WaitForSpace, "{error}");
        }
        region.machines[index].disk.set_fault(None);
    }
    region.start_all();
    assert!(
        region.list_indexes().all(|index| region.get_status(index).height > 0),
        "the snapshots are kept"
    );
    region.check_history();
    let results = region.submit(0, vec![build_transfer(9999, get_account(1, 1))]).unwrap();
    assert_eq!(results[0].0, Status::Held);
}

#[test]
fn leader_hands_over_only_if_its_disk_is_slower_than_the_others() {
    for sync_interval_ms in [400, u64::MAX] {
        let mut region = Region::create(3, 0);
        let leader = region.wait_for_leader();
        let term = region.get_status(leader).term;
        region.machines[leader].sync_interval_ms = sync_interval_ms;
        region.wait_until("the term changes", |region| {
            region.get_status((leader + 1) % 3).term > term
        });
        assert_ne!(region.wait_for_leader(), leader);
        region.send_transfers(8);
    }

    let mut region = Region::create(3, 0);
    let term = region.get_status(0).term;
    for (machine, interval_ms) in region.machines.iter_mut().zip([200, 215, 235]) {
        machine.sync_interval_ms = interval_ms;
    }
    region.send_transfers(400);
    assert_eq!(region.get_status(0).term, term);
}

#[test]
fn new_leader_that_is_still_executing_its_log_hands_over() {
    let mut region = Region::create(3, 0);
    let leader = region.wait_for_leader();
    // The replica after a failed leader campaigns first.
    let (successor, other) = ((leader + 1) % 3, (leader + 2) % 3);
    region.machines[successor].is_executor_stalled = true;
    region.send_transfers(8);
    region.kill(leader);
    let is_leader = |region: &Region, index| region.get_status(index).leader == Some(index as u8);
    region.wait_until("the successor leads", |region| is_leader(region, successor));
    region.wait_until("the other replica leads", |region| is_leader(region, other));
    region.start(leader);
    region.send_transfers(8);
}
