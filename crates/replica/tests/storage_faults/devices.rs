//! Disks that fail, fill up or are slow, and leaders that cannot serve.

use std::sync::Arc;

use zledger_consensus::HardState;
use zledger_replica::Recovery;
use zledger_storage::{Disk, Fault, Log, find_stream_end};
use zledger_types::service::{MemoryStatus, ServiceError, Status};
use zledger_types::{AdminAction, MAX_DETAILS_BYTES, Request, TransferDetails};

use crate::corruption::{list_segments, read_file};
use crate::epochs::{recover_with_loss, recover_without_loss};
use crate::members::build_command;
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
fn holds_are_refused_once_their_endings_need_the_free_space() {
    const SPARE_BYTES: usize = 6 << 20;
    let mut region = Region::create(3, 0);
    let available_bytes = region.settings.min_available_bytes + SPARE_BYTES as u64;
    let limit_space = |region: &Region| {
        let fault = Some(Fault::LimitedSpace(available_bytes));
        region.machines.iter().for_each(|machine| machine.disk.set_fault(fault));
    };
    limit_space(&region);
    region.run_for(2100);
    let text: Arc<str> = "x".repeat(MAX_DETAILS_BYTES).into();
    let build_hold = |number| {
        let Request::Transfer(transfer) = build_transfer(number, get_account(1, 1)) else {
            unreachable!()
        };
        let details = TransferDetails::Open { salt: [0; 16], text: text.clone() };
        Request::Transfer(transfer.with_details(details))
    };
    let batches = (0..20).map(|index| (1000 + 256 * index..).take(256).map(build_hold).collect());
    let batch_count = batches.take_while(|batch: &Vec<_>| region.submit(0, batch.clone()).is_ok());
    let details_bytes = batch_count.count() * 256 * MAX_DETAILS_BYTES;
    assert!((SPARE_BYTES / 4..SPARE_BYTES / 2).contains(&details_bytes), "{details_bytes}");

    for _ in 0..2 {
        let result = region.submit(0, vec![build_transfer(99_999, get_account(1, 1))]);
        assert!(
            matches!(&result, Err(ServiceError::Overloaded(it)) if it.contains("endings")),
            "{result:?}"
        );
        region.send_transfers(4);
        region.start(0);
        limit_space(&region);
        region.wait_until("it is ready", |region| region.is_ready(0));
        region.run_for(2100);
    }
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

#[test]
fn replica_that_is_still_executing_its_log_hands_over_after_every_election() {
    let mut region = Region::create(3, 0);
    let stalled = (region.wait_for_leader() + 1) % 3;
    region.machines[stalled].is_executor_stalled = true;
    for id_byte in 2..5 {
        region.send_transfers(8);
        let leader = region.wait_for_leader();
        let action = AdminAction::TransferLeadership(Some(stalled as u8));
        region.submit(leader, build_command(id_byte, action)).unwrap();
        region.wait_until("it leads", |it| it.get_status(stalled).leader == Some(stalled as u8));
        wait_for_leadership_transfer(&mut region, stalled);
    }
}

#[track_caller]
fn wait_for_leadership_transfer(region: &mut Region, leader: usize) -> usize {
    region.wait_until("another replica leads", |region| {
        region.get_status(leader).leader.is_some_and(|it| it != leader as u8)
    });
    let successor = region.wait_for_leader();
    assert!(!region.machines[successor].is_executor_stalled, "the successor executes no block");
    successor
}

#[test]
fn leader_whose_execution_stalls_hands_over_to_a_replica_that_executes() {
    let mut region = Region::create(5, 0);
    let leader = region.wait_for_leader();
    let term = region.get_status(leader).term;
    for index in [leader, (leader + 1) % 5] {
        region.machines[index].is_executor_stalled = true;
    }
    wait_for_leadership_transfer(&mut region, leader);
    assert_eq!(region.get_status(leader).term, term + 1);
    region.send_transfers(8);
}

#[test]
fn leader_whose_background_reads_stall_hands_over_to_a_replica_that_reads() {
    let mut region = Region::create(5, 0);
    let leader = region.wait_for_leader();
    let term = region.get_status(leader).term;
    for index in [leader, (leader + 1) % 5] {
        region.machines[index].are_calls_stalled = true;
    }
    region.run_for(9000);
    assert_eq!(region.get_status(leader).term, term);
    assert_ne!(wait_for_leadership_transfer(&mut region, leader), (leader + 1) % 5);
    assert_eq!(region.get_status(leader).term, term + 1);
    region.send_transfers(8);
}

#[test]
fn stopping_leader_avoids_successors_that_are_still_executing() {
    for offset in [1, 2] {
        let mut region = Region::create(3, 0);
        let leader = region.wait_for_leader();
        let term = region.get_status(leader).term;
        region.machines[(leader + offset) % 3].is_executor_stalled = true;
        region.run_for(2000);
        region.get_service(leader).begin_shutdown();
        wait_for_leadership_transfer(&mut region, leader);
        assert_eq!(region.get_status(leader).term, term + 1);
        region.send_transfers(8);
    }
}

#[test]
fn leader_hands_over_only_if_it_has_much_less_memory_than_a_follower() {
    let mut region = Region::create(3, 400);
    let leader = region.wait_for_leader();
    let term = region.get_status(leader).term;
    let set_memory = |region: &Region, offset: usize, available_bytes| {
        let memory = MemoryStatus { available_bytes, total_bytes: 8 << 30 };
        region.get_service((leader + offset) % 3).record_memory(memory);
    };
    (0..3).for_each(|offset| set_memory(&region, offset, 8000 + 1000 * offset as u64));
    region.run_for(30_000);
    assert_eq!(region.get_status(leader).term, term);
    set_memory(&region, 2, 4 << 30);
    let result = region.submit((leader + 2) % 3, vec![build_transfer(400, get_account(0, 2))]);
    assert!(matches!(result, Err(ServiceError::Limited(_))), "{result:?}");
    assert_eq!(wait_for_leadership_transfer(&mut region, leader), (leader + 2) % 3);
    region.send_transfers(8);
}

/// Cuts the power of a region of three, and turns the last written 4 KiB of `damaged_count` logs
/// into garbage.
fn destroy_last_physical_sectors(damaged_count: usize) -> Region {
    let mut region = Region::create(3, 100);
    let locate_end = |region: &Region, index: usize| {
        let disk = &region.machines[index].disk;
        let name = list_segments(disk).pop().unwrap();
        (find_stream_end(&read_file(disk, &name)), name)
    };
    while !region.list_indexes().all(|index| (5000..7500).contains(&locate_end(&region, index).0)) {
        region.send_transfers(4);
    }
    region.list_indexes().for_each(|index| region.cut_power(index, 0));
    for index in 0..damaged_count {
        let file = region.machines[index].disk.open(&locate_end(&region, index).1).unwrap();
        file.write_at(4096, &[0xa5; 4096]).unwrap();
    }
    region.start_all();
    region.run_for(15_000);
    region
}

#[test]
fn destroyed_physical_sector_of_a_minority_loses_nothing() {
    let mut region = destroy_last_physical_sectors(1);
    // Two unverified disks of three are no quorum.
    if !region.is_ready(1) {
        recover_without_loss(&mut region);
    }
    region.check_history();
}

#[test]
fn destroyed_physical_sector_of_every_voter_loses_nothing() {
    let mut region = destroy_last_physical_sectors(3);
    assert!(region.list_indexes().all(|index| region.get_status(index).storage.damage_count > 0));
    assert!(region.is_ready(0), "acknowledged entries are on no disk");
    region.check_history();
}

/// If a batch and its copy are both destroyed, no disk shows that it was not acknowledged.
#[test]
fn power_cut_that_destroys_every_unsynced_sector_of_every_voter_loses_nothing() {
    let mut region = Region::create(3, 100);
    region.kill_all();
    for index in region.list_indexes() {
        let disk = region.machines[index].disk.clone();
        let (mut writer, _) = Log::open(Arc::new(disk.clone()), region.settings.log).unwrap();
        let hard_state = writer.get_hard_state();
        writer.append(&HardState { term: hard_state.term + 1, ..hard_state }, &[]).unwrap();
        disk.set_fault(Some(Fault::FailAfter(2)));
        writer.sync().unwrap_err();
        assert!(disk.destroy_unsynced_sectors(index as u64, usize::MAX) >= 2);
        region.cut_power(index, 0);
    }
    region.start_all();
    region.run_for(15_000);
    assert!(region.list_indexes().all(|index| !region.is_ready(index)));
    recover_with_loss(&mut region);
    region.check_history();
}
