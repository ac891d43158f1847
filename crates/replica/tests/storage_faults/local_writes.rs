//! Local writes that an operator has resumed end wherever the log may have lost blocks again.

use std::sync::Arc;
use std::task::{Context, Waker};

use zledger_consensus::LogSource;
use zledger_replica::{ConsensusInput, Ports, decode_block};
use zledger_state::{Ledger, MemoryOutbox};
use zledger_storage::Log;
use zledger_types::service::{ReceiptMode, ServiceError, Status};
use zledger_types::{
    AccountAction, AdminAction, Alarm, AlarmKind, AttributedRequest, Command, Control,
    CredentialId, ProtocolVersion, RegionId, Request, StatusChange, TransferId,
};

use crate::members::build_command;
use crate::region::{LOG_OPTIONS, Region, build_transfer, get_account};

/// Returns a region of three replicas that accepts writes despite an alarm about its own history.
fn create_resumed_region(version: ProtocolVersion) -> Region {
    let mut region = Region::create_at_version(3, 4, version);
    let leader = region.wait_for_leader();
    let (ports, kind) = (&region.machines[leader].ports, AlarmKind::Rollback);
    let alarm = Alarm { region: RegionId(0), kind, evidence: vec![], proof: None };
    ports.send(ConsensusInput::ProposeControl(Control::RaiseAlarm(alarm.into())));
    region.run_for(1000);
    region.submit(leader, build_command(3, AdminAction::ResumeLocalWrites)).unwrap();
    region.send_transfers(4);
    region
}

fn cut_all_power(region: &mut Region) {
    region.list_indexes().for_each(|index| region.cut_power(index, 0));
    region.start_all();
}

/// Executes replica 0's blocks as an auditor does, without their terms. Returns the number of
/// stops, and whether local writes are resumed at the end.
fn execute_blocks(region: &Region) -> (usize, bool) {
    let (_, log) = Log::open(Arc::new(region.machines[0].disk.deep_copy()), LOG_OPTIONS).unwrap();
    let (mut ledger, mut outbox) =
        (Ledger::new(region.genesis.clone(), RegionId(0)), MemoryOutbox::default());
    let mut stop_count = 0;
    for index in 1..=log.get_last_index() {
        let block = decode_block(&log.read_entries(index, index + 1, 0).unwrap()[0]).unwrap();
        let is_stop =
            |command: &&Command| matches!(command, Command::Control(Control::StopLocalWrites));
        stop_count += block.commands.iter().filter(is_stop).count();
        ledger.execute(&block, &mut outbox).unwrap();
    }
    (stop_count, ledger.administration().has_resumed_local_writes)
}

#[track_caller]
fn assert_stopped(region: &mut Region) {
    region
        .wait_until("all are ready", |region| region.list_indexes().all(|it| region.is_ready(it)));
    for index in region.list_indexes() {
        let result = region.submit(index, vec![build_transfer(100, get_account(0, 2))]);
        assert!(matches!(result, Err(ServiceError::Stopped(_))), "replica {index}: {result:?}");
        region.check_responses(index);
    }
}

#[test]
fn blocks_record_the_stop_from_version_4_on() {
    for (version, expected) in [(ProtocolVersion::V3, (0, true)), (ProtocolVersion::V4, (1, false))]
    {
        let mut region = create_resumed_region(version);
        cut_all_power(&mut region);
        assert_stopped(&mut region);
        assert_eq!(execute_blocks(&region), expected, "version {version}");
    }
}

#[test]
fn no_write_settles_between_the_election_and_the_stop() {
    let mut region = create_resumed_region(ProtocolVersion::V4);
    // The third replica keeps its confirmed state, and so looks writes up before the stop.
    let leader = region.wait_for_leader();
    for index in [leader, (leader + 1) % 3] {
        region.cut_power(index, 0);
        region.start(index);
    }
    let mut writes = Vec::new();
    for number in 100..1000 {
        let service = region.get_service(number % 3);
        let requests = vec![build_transfer(number, get_account(0, 2))];
        writes.push(Box::pin(async move {
            let result =
                service.submit(CredentialId::default(), requests, ReceiptMode::Shared).await;
            assert!(result.is_err(), "transfer {number} is recorded");
        }));
        writes.retain_mut(|it| {
            it.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending()
        });
        region.run_for(5);
    }
    writes.into_iter().for_each(|write| region.run_to_completion(write));
    assert_stopped(&mut region);
}

#[test]
fn next_leader_records_the_stop_that_its_predecessor_did_not() {
    let mut region = create_resumed_region(ProtocolVersion::V4);
    cut_all_power(&mut region);
    region.machines.iter_mut().for_each(|machine| machine.is_executor_stalled = true);
    region.wait_until("there is a leader", |region| region.get_status(0).leader.is_some());
    region.run_for(500);
    assert_eq!(execute_blocks(&region), (0, true));
    region.start(region.get_status(0).leader.unwrap().into());
    region.machines.iter_mut().for_each(|machine| machine.is_executor_stalled = false);
    assert_stopped(&mut region);
    assert_eq!(execute_blocks(&region), (1, false));
}

#[test]
fn resumption_after_the_stop_outlasts_leader_changes() {
    let mut region = create_resumed_region(ProtocolVersion::V4);
    cut_all_power(&mut region);
    assert_stopped(&mut region);
    region.submit(0, build_command(4, AdminAction::ResumeLocalWrites)).unwrap();
    for _ in 0..3 {
        let leader = region.wait_for_leader();
        region.start(leader);
        region.run_for(3000);
        region.send_transfers(4);
    }
    assert_eq!(execute_blocks(&region), (1, true));
}

#[test]
fn stopped_region_takes_an_attributed_freeze_only_from_an_operator() {
    let mut region = create_resumed_region(ProtocolVersion::V4);
    cut_all_power(&mut region);
    assert_stopped(&mut region);
    let [by_bank, by_operator] = [false, true].map(|is_by_operator| {
        let (id, account, action) = (TransferId([9; 16]), get_account(0, 1), AccountAction::Freeze);
        let operation =
            Request::ChangeAccount(StatusChange { id, account, action, is_by_operator });
        let request =
            AttributedRequest { credential: CredentialId::default(), reference: None, operation };
        region.submit(0, vec![Request::Attributed(request.into())])
    });
    assert!(matches!(by_bank, Err(ServiceError::Stopped(_))), "{by_bank:?}");
    assert_eq!(by_operator.unwrap()[0].0, Status::Settled);
}
