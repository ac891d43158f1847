//! A region that may have lost blocks refunds no unsent hold until the destination accepts its head.

use zledger_replica::{ConsensusInput, Ports};
use zledger_types::service::{ReceiptMode, RequestResult, StatementQuery, Status};
use zledger_types::{BankId, Control, Reason, RegionId, TransferId};

use crate::recovery_quorum::{resume_without_dead_host, set_recovery_quorum};
use crate::region::{Region, build_transfer, get_account};

const HOLD_NUMBER: usize = 1 << 20;
const CANCELLED: Option<Status> = Some(Status::Refunded(Reason::Cancelled));

/// Returns a region of three replicas with one hold that is not in its channel's tree.
fn create_region_with_unsent_hold() -> Region {
    let mut region = Region::create(3, 4);
    let leader = region.wait_for_leader();
    let results = region.submit(leader, vec![build_transfer(HOLD_NUMBER, get_account(1, 1))]);
    assert_eq!(results.unwrap()[0].0, Status::Held);
    region
}

fn cut_all_power(region: &mut Region) {
    region.list_indexes().for_each(|index| region.cut_power(index, 0));
    region.start_all();
}

fn restart_leader(region: &mut Region) {
    let leader = region.wait_for_leader();
    region.start(leader);
    region.run_for(3000);
}

/// Requests the hold's cancellation, and returns its status afterwards, or `None` if it is refused
/// for the unconfirmed head.
fn cancel_hold(region: &mut Region) -> Option<Status> {
    region.wait_until("all are ready", |it| it.list_indexes().all(|index| it.is_ready(index)));
    let (service, id) = (region.get_service(0), TransferId((HOLD_NUMBER as u128).to_le_bytes()));
    let request =
        service.cancel_transfers(Default::default(), BankId(1), vec![id], ReceiptMode::Shared);
    let status = match region.run_to_completion(request).unwrap().results[0] {
        RequestResult::Recorded { status, .. } => Some(status),
        RequestResult::HeadUnconfirmed => None,
        ref result => panic!("unexpected result {result:?}"),
    };
    assert_eq!(region.get_status(0).links[0].needs_head_confirmation, status.is_none());
    assert_eq!(region.get_status(0).links[0].refunded_count, u64::from(status.is_some()));
    status
}

#[test]
fn unproven_election_disables_cancellation_until_the_head_is_confirmed() {
    let mut region = create_region_with_unsent_hold();
    cut_all_power(&mut region);
    assert_eq!(cancel_hold(&mut region), None);
    restart_leader(&mut region);
    assert_eq!(cancel_hold(&mut region), None);

    let leader = region.wait_for_leader();
    let confirmation = Control::SetHeadConfirmed(RegionId(1), true);
    region.machines[leader].ports.send(ConsensusInput::ProposeControl(confirmation));
    region.run_for(1000);
    restart_leader(&mut region);
    assert_eq!(cancel_hold(&mut region), CANCELLED);
}

#[test]
fn next_leader_records_the_fence_that_its_predecessor_did_not() {
    let mut region = create_region_with_unsent_hold();
    cut_all_power(&mut region);
    region.machines.iter_mut().for_each(|machine| machine.is_executor_stalled = true);
    region.wait_until("there is a leader", |region| region.get_status(0).leader.is_some());
    region.run_for(500);
    region.start(region.get_status(0).leader.unwrap().into());
    region.machines.iter_mut().for_each(|machine| machine.is_executor_stalled = false);
    assert_eq!(cancel_hold(&mut region), None);
}

#[test]
fn election_by_a_recovery_quorum_disables_cancellation() {
    let mut region = Region::create(7, 4);
    set_recovery_quorum(&mut region, 201, Some(6));
    let results = region.submit(0, vec![build_transfer(HOLD_NUMBER, get_account(1, 1))]);
    assert_eq!(results.unwrap()[0].0, Status::Held);
    region.run_for(1000);
    resume_without_dead_host(&mut region);
    region.start(6);
    assert_eq!(cancel_hold(&mut region), None);
}

#[test]
fn restart_without_a_reboot_keeps_holds_cancellable() {
    let mut region = create_region_with_unsent_hold();
    region.kill_all();
    region.start_all();
    assert_eq!(cancel_hold(&mut region), CANCELLED);
}

#[test]
fn batch_that_repeats_an_id_records_one_cancellation() {
    let mut region = create_region_with_unsent_hold();
    let (service, id) = (region.get_service(0), TransferId((HOLD_NUMBER as u128).to_le_bytes()));
    let request =
        service.cancel_transfers(Default::default(), BankId(1), vec![id; 100], ReceiptMode::Shared);
    let reply = region.run_to_completion(request).unwrap();
    let is_cancelled =
        |it: &_| matches!(it, RequestResult::Recorded { status, .. } if Some(*status) == CANCELLED);
    assert!(reply.results.len() == 100 && reply.results.iter().all(is_cancelled));
    assert_eq!(reply.receipts[0].header.events.size, 1);
}

#[test]
fn statement_does_not_read_a_block_for_each_cancelled_hold() {
    const BLOCK_COUNT: usize = 30;
    let mut region = Region::create(1, 0);
    let numbers = HOLD_NUMBER..HOLD_NUMBER + 900;
    let holds = numbers.clone().map(|number| build_transfer(number, get_account(1, 1)));
    region.submit(0, holds.collect()).unwrap();
    region.run_for(1000);
    let held_time_ms = region.get_true_time_ms();
    region.run_for(1000);
    // Consecutive holds end in different blocks, as with unordered deadlines.
    for offset in 0..BLOCK_COUNT {
        let numbers = numbers.clone().skip(offset).step_by(BLOCK_COUNT);
        let ids = numbers.map(|number| TransferId((number as u128).to_le_bytes())).collect();
        let service = region.get_service(0);
        let request =
            service.cancel_transfers(Default::default(), BankId(1), ids, ReceiptMode::Shared);
        region.run_to_completion(request).unwrap();
    }
    (region.settings.block_cache_weight, region.settings.scrub_bytes_per_second) = (0, 0);
    restart_leader(&mut region);
    let (service, disk) = (region.get_service(0), region.machines[0].disk.clone());
    for (to_ms, expected_count) in [(Some(held_time_ms), numbers.len()), (None, 0)] {
        let (account, from_ms) = (get_account(0, 1), to_ms.or(Some(region.get_true_time_ms())));
        let query = StatementQuery { account, from_ms, to_ms, direction: None };
        let cursor = region.run_to_completion(service.open_statement(query)).unwrap();
        let start_bytes = disk.get_read_bytes();
        let page = region.run_to_completion(service.read_statement(cursor, 1000)).unwrap();
        let read_bytes = disk.get_read_bytes() - start_bytes;
        assert_eq!(page.open_holds.len(), expected_count);
        // Each lookup reads one page of the id index, and the scan reads each block once.
        let max_bytes = numbers.len() as u64 * 4096 + (1 << 20);
        assert!(read_bytes < max_bytes, "the page has read {read_bytes} bytes");
    }
}
