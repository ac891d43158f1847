//! The time of a region that restarts while the other region is unreachable.

use std::pin::pin;
use std::task::{Context, Poll, Waker};

use zledger_replica::{ConsensusInput, Ports, decode_block};
use zledger_types::service::{ReceiptMode, RequestResult, ServiceError, StatementQuery, Status};
use zledger_types::{
    AccountId, AdminAction, Alarm, AlarmKind, BankId, CLOCK_TOLERANCE_MS, Command, Control,
    CredentialId, HoldBatch, Limit, LimitChange, Position, Reason, RegionId, Request, Transfer,
};

use super::read_log;
use crate::corruption::remove_files;
use crate::members::build_command;
use crate::region::{Region, build_transfer, get_account};

const STEP_MS: i64 = 60_000;
/// Exceeds an election and the wait for the other regions.
const RESUMPTION_MS: u64 = 15_000;
const EXPIRED: Status = Status::Rejected(Reason::DeadlineExpired);

/// Returns a region whose clocks can step back by [`STEP_MS`].
fn create_region() -> Region {
    let mut region = Region::create(3, 4);
    region.run_for(2 * STEP_MS as u64);
    region
}

fn get_true_time_ms(region: &Region) -> u64 {
    region.get_true_time_ms()
}

fn set_clock_offsets(region: &Region, offset_ms: i64) {
    region.machines.iter().for_each(|machine| machine.ports.clock_offset_ms.set(offset_ms));
}

fn reboot_region(region: &mut Region, offset_ms: i64) {
    region.list_indexes().for_each(|index| region.cut_power(index, 0));
    set_clock_offsets(region, offset_ms);
    region.run_for(5000);
    region.start_all();
    region.run_for(RESUMPTION_MS);
}

fn find_leader(region: &Region) -> Option<usize> {
    let is_leader = |&index: &usize| {
        region.machines[index].replica.is_some()
            && region.get_status(index).leader == Some(index as u8)
    };
    region.list_indexes().find(is_leader)
}

/// Reboots the region and stops its leaders, until `index` leads during the wait for other regions.
fn reboot_until_leader(region: &mut Region, index: usize) {
    for _ in 0..20 {
        region.list_indexes().for_each(|index| region.cut_power(index, 0));
        region.start_all();
        region.wait_until("there is a leader", |region| find_leader(region).is_some());
        if let Some(leader) = find_leader(region).filter(|&leader| leader != index) {
            region.run_for(1000);
            region.kill(leader);
            region.wait_until("there is a successor", |region| find_leader(region).is_some());
        }
        if find_leader(region) == Some(index) {
            return region.run_for(RESUMPTION_MS);
        }
    }
    panic!("replica {index} did not become the leader");
}

/// Makes the region one that has no other region to ask.
fn stop_channels(region: &mut Region) {
    let leader = region.wait_for_leader();
    let ports = &region.machines[leader].ports;
    let alarm = Alarm { region: RegionId(1), kind: AlarmKind::Fork, evidence: vec![], proof: None };
    let command = Command::Control(Control::RaiseAlarm(alarm.into()));
    ports.send(ConsensusInput::create_proposal(
        ports.leadership.get().unwrap(),
        command,
        usize::MAX,
    ));
    region.run_for(1000);
}

/// Submits a new transfer, whose deadline is `delay_ms` after the true time, to the leader.
fn submit_transfer(
    region: &mut Region,
    delay_ms: Option<i64>,
) -> Result<(Status, Position), ServiceError> {
    region.wait_until("there is a leader", |region| find_leader(region).is_some());
    let now_ms = get_true_time_ms(region);
    let Request::Transfer(mut transfer) = build_transfer(now_ms as usize, get_account(0, 2)) else {
        panic!("the request is no transfer");
    };
    transfer.deadline_ms = delay_ms.map(|it| now_ms.saturating_add_signed(it));
    Ok(region.submit(find_leader(region).unwrap(), vec![Request::Transfer(transfer)])?[0])
}

#[track_caller]
fn assert_undecided(region: &mut Region, delay_ms: i64) {
    let result = submit_transfer(region, Some(delay_ms));
    assert!(format!("{result:?}").contains("paused or unconfirmed"), "{result:?}");
    assert_eq!(submit_transfer(region, None).unwrap().0, Status::Settled);
}

#[track_caller]
fn assert_deadlines_decided(region: &mut Region) {
    assert_eq!(submit_transfer(region, Some(5000)).unwrap().0, Status::Settled);
    assert_eq!(submit_transfer(region, Some(-5000)).unwrap().0, EXPIRED);
}

#[test]
fn transfer_after_a_restart_is_not_booked_before_it_was_sent() {
    for has_record in [true, false] {
        let mut region = create_region();
        region.kill_all();
        for machine in region.machines.iter().filter(|_| !has_record) {
            remove_files(&machine.disk, "region-time");
        }
        region.run_for(30_000);
        region.start_all();
        let (sent_ms, mut errors) = (get_true_time_ms(&region), Vec::new());
        let position = loop {
            match submit_transfer(&mut region, None) {
                Ok((_, position)) => break position,
                Err(error) => errors.push(error.to_string()),
            }
            assert!(get_true_time_ms(&region) < sent_ms + RESUMPTION_MS, "{errors:?}");
        };
        let log = read_log(&region.machines[find_leader(&region).unwrap()].disk);
        let time_ms = decode_block(&log[position.height as usize - 1]).unwrap().time_ms;
        assert!(time_ms + CLOCK_TOLERANCE_MS >= sent_ms, "sent at {sent_ms}, booked at {time_ms}");
        assert_eq!(errors.is_empty(), has_record, "{errors:?}");
        assert!(errors.iter().all(|it| it.contains("to confirm its region's time")), "{errors:?}");
        assert_deadlines_decided(&mut region);
    }
}

#[test]
fn wrong_minority_moves_no_booking_time_after_a_pause() {
    let mut region = create_region();
    let leader = region.wait_for_leader();
    region.machines[leader].ports.clock_offset_ms.set(STEP_MS);
    region.run_for(2000);
    region.pause_for(8000);
    // The first majority that answers has the wrong clock.
    let slow_follower = (leader + 1) % 3;
    region.machines[slow_follower].is_isolated = true;
    let sent_ms = get_true_time_ms(&region);
    let request = build_transfer(sent_ms as usize, get_account(0, 2));
    let service = region.get_service(leader);
    let write = service.submit(CredentialId::default(), vec![request], ReceiptMode::Shared);
    let mut write = pin!(write);
    assert!(write.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
    region.run_for(150);
    region.machines[slow_follower].is_isolated = false;
    let RequestResult::Recorded { position, .. } =
        region.run_to_completion(write).unwrap().results[0]
    else {
        panic!("the request conflicts with a recorded one");
    };
    let log = read_log(&region.machines[leader].disk);
    let time_ms = decode_block(&log[position.height as usize - 1]).unwrap().time_ms;
    assert!(time_ms + CLOCK_TOLERANCE_MS >= sent_ms, "sent at {sent_ms}, booked at {time_ms}");
}

/// Returns a region whose leader has just resumed from a pause of 30 s, and that leader. One follower
/// is down, so the other cannot replace it.
fn create_region_with_resumed_leader(is_follower_restarted: bool) -> (Region, usize) {
    let mut region = create_region();
    let leader = region.wait_for_leader();
    region.kill((leader + 1) % 3);
    region.run_for(6500);
    region.freeze_during(leader, |region| {
        if is_follower_restarted {
            region.start((leader + 2) % 3);
        }
        region.run_for(30_000);
    });
    (region, leader)
}

#[test]
fn leader_whose_clocks_both_stopped_settles_no_expired_transfer() {
    for (is_follower_restarted, delay_ms) in [(false, 0), (false, 2000), (true, 0), (true, 7000)] {
        let (mut region, leader) = create_region_with_resumed_leader(is_follower_restarted);
        region.run_for(delay_ms);
        assert_undecided(&mut region, -5000);
        assert_eq!(submit_transfer(&mut region, Some(STEP_MS)).unwrap().0, Status::Settled);
        region.machines[leader].ports.clock_offset_ms.set(30_000);
        region.run_for(3000);
        assert_deadlines_decided(&mut region);
    }
}

#[test]
fn paused_leader_whose_clock_was_ahead_settles_no_expired_transfer() {
    for lead_ms in [10_000, 30_000, STEP_MS] {
        let mut region = create_region();
        let leader = region.wait_for_leader();
        region.machines[leader].ports.clock_offset_ms.set(lead_ms);
        region.run_for(6500);
        region.kill((leader + 1) % 3);
        region.freeze_during(leader, |region| region.run_for(30_000));
        match lead_ms {
            // The pause has made the wall clock right.
            30_000 => assert_eq!(submit_transfer(&mut region, Some(-5000)).unwrap().0, EXPIRED),
            _ => assert_undecided(&mut region, -5000),
        }
        region.machines[leader].ports.clock_offset_ms.set(30_000);
        region.run_for(3000);
        assert_deadlines_decided(&mut region);
    }
}

#[test]
fn paused_leader_beside_a_rebooted_follower_settles_no_expired_transfer() {
    let mut region = create_region();
    let leader = region.wait_for_leader();
    let follower = (leader + 2) % 3;
    region.kill((leader + 1) % 3);
    region.freeze_during(leader, |region| {
        region.kill(follower);
        remove_files(&region.machines[follower].disk, "region-time");
        region.start(follower);
        region.run_for(30_000);
    });
    region.run_for(7000);
    assert_undecided(&mut region, -5000);
}

/// Asserts that a new transfer is booked at the time at which it was sent.
#[track_caller]
fn assert_booked_on_time(region: &mut Region) {
    let (sent_ms, (_, position)) =
        (get_true_time_ms(region), submit_transfer(region, None).unwrap());
    let log = read_log(&region.machines[find_leader(region).unwrap()].disk);
    let time_ms = decode_block(&log[position.height as usize - 1]).unwrap().time_ms;
    assert!(
        time_ms.abs_diff(sent_ms) <= CLOCK_TOLERANCE_MS,
        "sent at {sent_ms}, booked at {time_ms}"
    );
}

#[test]
fn followers_that_restart_beside_a_paused_minority_move_no_booking_time() {
    for (voter_count, has_record) in [(3, true), (3, false), (7, true), (7, false)] {
        let mut region = Region::create(voter_count, 4);
        region.run_for(5000);
        let leader = region.wait_for_leader();
        let followers = Vec::from_iter(region.list_indexes().filter(|&it| it != leader));
        let (paused, restarted) = followers.split_at(followers.len() / 2);
        freeze_all_during(&mut region, paused, &|region| region.run_for(30_000));
        // The restarted followers hear first from the paused ones, whose wall clocks are set.
        region.machines[leader].is_isolated = true;
        paused.iter().for_each(|&it| region.machines[it].ports.clock_offset_ms.set(30_000));
        for &index in restarted {
            region.kill(index);
            if !has_record {
                remove_files(&region.machines[index].disk, "region-time");
            }
            region.start(index);
        }
        region.run_for(150);
        region.machines[leader].is_isolated = false;
        region.run_for(3000);
        assert_booked_on_time(&mut region);
        assert_deadlines_decided(&mut region);
    }
}

fn freeze_all_during(region: &mut Region, indexes: &[usize], work: &dyn Fn(&mut Region)) {
    match indexes {
        [] => work(region),
        [index, rest @ ..] => region.freeze_during(*index, |it| freeze_all_during(it, rest, work)),
    }
}

#[test]
fn follower_that_reaches_only_its_leader_has_the_time_after_a_pause() {
    let mut region = Region::create(5, 4);
    let leader = region.wait_for_leader();
    let follower = (leader + 1) % 5;
    for other in region.list_indexes().filter(|&it| it != leader && it != follower) {
        region.machines[other].unreachable_peers.push(follower);
        region.machines[follower].unreachable_peers.push(other);
    }
    for pause_ms in [0, 30_000] {
        region.run_for(10_000);
        region.freeze_during(follower, |region| region.run_for(pause_ms));
        let service = region.get_service(follower);
        region.run_to_completion(service.check_clock()).unwrap();
        let clock = region.get_status(follower).clock;
        assert_eq!(clock.bounds, None, "{clock:?}");
        assert!(clock.unix_ms.abs_diff(get_true_time_ms(&region)) <= 100, "{clock:?}");
    }
}

#[test]
fn clock_check_of_an_isolated_follower_times_out() {
    let mut region = Region::create(3, 4);
    let follower = (region.wait_for_leader() + 1) % 3;
    region.machines[follower].is_isolated = true;
    region.run_for(10_000);
    let service = region.get_service(follower);
    let (mut check, mut context) =
        (pin!(service.check_clock()), Context::from_waker(Waker::noop()));
    assert!(check.as_mut().poll(&mut context).is_pending());
    region.run_for(service.get_request_timeout().as_millis() as u64 + 1000);
    assert!(matches!(check.poll(&mut context), Poll::Ready(Err(_))), "the check has not failed");
}

#[test]
fn restart_with_clocks_set_back_delays_only_the_deadlines_between_the_two_times() {
    let mut region = create_region();
    for offset_ms in [-2000, -STEP_MS] {
        region.kill_all();
        set_clock_offsets(&region, offset_ms);
        region.run_for(5000);
        region.start_all();
        region.run_for(3000);
        assert_eq!(submit_transfer(&mut region, Some(2000)).unwrap().0, Status::Settled);
        assert_undecided(&mut region, -500);
    }
}

#[test]
fn leader_whose_clocks_both_stopped_credits_no_expired_hold() {
    let (mut region, leader) = create_region_with_resumed_leader(false);
    let (ports, now_ms) = (region.machines[leader].ports.clone(), get_true_time_ms(&region));
    for (first_sequence, deadline_ms) in [(0, Some(now_ms - 5000)), (1, None)] {
        let Request::Transfer(transfer) = build_transfer(first_sequence, get_account(0, 2)) else {
            panic!("the request is no transfer");
        };
        let debit_account = AccountId::new(RegionId(1), BankId(2), 1).unwrap();
        let transfers = vec![Transfer { debit_account, deadline_ms, ..transfer }];
        let first_sequence = first_sequence as u64;
        let channel_batch = HoldBatch { first_sequence, transfers, ..HoldBatch::default() };
        let command = Command::DeliverHolds(RegionId(1), channel_batch);
        ports.send(ConsensusInput::create_proposal(
            ports.leadership.get().unwrap(),
            command,
            usize::MAX,
        ));
    }
    // Returns the sequence number of each ordered parcel, and whether its block is after the deadline.
    let list_deliveries = |region: &Region| {
        let mut deliveries = Vec::new();
        for entry in read_log(&region.machines[leader].disk) {
            let block = decode_block(&entry).unwrap();
            for command in block.commands {
                if let Command::DeliverHolds(_, channel_batch) = command {
                    deliveries.push((channel_batch.first_sequence, block.time_ms > now_ms - 5000));
                }
            }
        }
        deliveries
    };
    region.run_for(3000);
    assert_eq!(list_deliveries(&region), []);
    ports.clock_offset_ms.set(30_000);
    region.run_for(3000);
    assert_eq!(list_deliveries(&region), [(0, true), (1, true)]);
}

#[test]
fn follower_whose_clocks_both_stopped_reports_no_closed_statement_as_open() {
    let mut region = create_region();
    let follower = (region.wait_for_leader() + 1) % 3;
    region.run_for(200);
    region.freeze_during(follower, |region| region.run_for(14_000));
    let to_ms = Some(get_true_time_ms(&region) - 3000);
    let query =
        StatementQuery { account: get_account(0, 2), from_ms: None, to_ms, direction: None };
    let service = region.get_service(follower);
    let result = region.run_to_completion(service.open_statement(query));
    assert!(!matches!(result, Ok(it) if !it.is_closed), "the statement is open");
    region.run_for(100);
    assert!(region.run_to_completion(service.open_statement(query)).unwrap().is_closed);
}

#[test]
fn bank_limit_holds_while_the_time_is_paused_and_after_a_replay_of_that_period() {
    let mut region = create_region();
    let leader = region.wait_for_leader();
    let values = vec![(Limit::WritesPerSecond, Some(2)), (Limit::WriteBurst, Some(5))];
    let action = AdminAction::SetLimits(LimitChange { bank: None, values });
    region.submit(leader, build_command(99, action)).unwrap();
    let follower = (leader + 1) % 3;
    region.machines[leader].ports.clock_offset_ms.set(STEP_MS);
    region.machines[follower].ports.clock_offset_ms.set(-STEP_MS);
    region.run_for(30_000);
    let submit_to = |region: &mut Region, index: usize| {
        let request = build_transfer(get_true_time_ms(region) as usize, get_account(0, 2));
        region.submit(index, vec![request])
    };
    for index in [leader, follower] {
        let accepted_count = (0..30).take_while(|_| submit_to(&mut region, index).is_ok()).count();
        assert!((5..10).contains(&accepted_count), "{accepted_count} transfers were accepted");
        region.run_for(10_000);
    }
    // The follower replays those transfers from its log, and gets these from the leader.
    region.kill(follower);
    for _ in 0..20 {
        submit_to(&mut region, leader).unwrap();
        region.run_for(1000);
    }
    region.start(follower);
    region.wait_until("the follower is ready", |region| region.is_ready(follower));
    submit_to(&mut region, follower).unwrap();
}

#[test]
fn bank_limit_holds_after_leader_changes() {
    let mut region = create_region();
    // A restarted replica knows only the usage after its snapshot.
    region.machines.iter_mut().for_each(|machine| machine.is_maintenance_stalled = true);
    let leader = region.wait_for_leader();
    let values = vec![(Limit::WritesPerSecond, Some(1)), (Limit::WriteBurst, Some(50))];
    let action = AdminAction::SetLimits(LimitChange { bank: None, values });
    region.submit(leader, build_command(99, action)).unwrap();
    let count_accepted = |region: &mut Region| {
        (0..100).take_while(|_| submit_transfer(region, None).is_ok()).count()
    };
    assert!(count_accepted(&mut region) >= 45);
    let start_ms = get_true_time_ms(&region);
    // Each restarted leader replays the first entries of its successors.
    for _ in 0..3 {
        let leader = region.wait_for_leader();
        region.kill(leader);
        region.wait_for_leader();
        region.run_for(3000);
        region.start(leader);
        region.wait_until("the replica is ready", |region| region.is_ready(leader));
    }
    let accepted_count = count_accepted(&mut region) as u64;
    let allowed_count = (get_true_time_ms(&region) - start_ms) / 1000 + 2;
    assert!(accepted_count <= allowed_count, "accepted {accepted_count} of {allowed_count}");
}

fn pause_drain(region: &mut Region, command_number: u8) {
    let leader = region.wait_for_leader();
    let action =
        AdminAction::LimitDrain { source: None, transfers_per_second: 0, duration_ms: 5000 };
    region.submit(leader, build_command(command_number, action)).unwrap();
}

fn count_limiting_replicas(region: &Region) -> usize {
    region.list_indexes().filter(|&it| region.get_status(it).links[0].drain_limit.is_some()).count()
}

#[test]
fn drain_limit_ends_while_the_clocks_are_behind_ledger_time() {
    let mut region = create_region();
    set_clock_offsets(&region, -STEP_MS);
    region.run_for(5000);
    for command_number in [98, 99] {
        pause_drain(&mut region, command_number);
        region.run_for(4500);
        assert_eq!(count_limiting_replicas(&region), 3);
        region.run_for(2000);
        assert_eq!(count_limiting_replicas(&region), 0, "the drain limit has not ended");
    }
}

#[test]
fn restart_revives_no_drain_limit_while_the_clocks_are_behind_ledger_time() {
    let mut region = create_region();
    set_clock_offsets(&region, -STEP_MS);
    region.run_for(5000);
    pause_drain(&mut region, 99);
    region.run_for(10_000);
    let follower = (region.wait_for_leader() + 1) % 3;
    region.start(follower);
    region.wait_until("the follower is ready", |region| region.is_ready(follower));
    assert_eq!(count_limiting_replicas(&region), 0, "the drain limit applies again");
}

#[test]
fn drain_limit_keeps_its_duration_when_clocks_that_were_behind_are_corrected() {
    let mut region = create_region();
    set_clock_offsets(&region, -STEP_MS);
    region.run_for(30_000);
    pause_drain(&mut region, 99);
    set_clock_offsets(&region, 0);
    region.run_for(4500);
    assert_eq!(count_limiting_replicas(&region), 3, "the drain limit has ended early");
    region.run_for(1000);
    assert_eq!(count_limiting_replicas(&region), 0);
}

#[test]
fn drain_limit_lasts_its_duration_while_the_time_is_paused_and_the_leader_restarts() {
    let mut region = create_region();
    region.machines[0].ports.clock_offset_ms.set(-STEP_MS);
    region.machines[1].ports.clock_offset_ms.set(STEP_MS);
    region.run_for(30_000);
    pause_drain(&mut region, 99);
    region.run_for(3000);
    let leader = region.wait_for_leader();
    region.start(leader);
    region.run_for(1900);
    assert_eq!(count_limiting_replicas(&region), 3);
    region.run_for(2000);
    assert_eq!(count_limiting_replicas(&region), 0);
}

#[test]
fn clocks_behind_the_last_block_decide_no_deadline() {
    let mut region = create_region();
    reboot_region(&mut region, -STEP_MS);
    assert_undecided(&mut region, -5000);
    // The clocks pass the last block's time, so the log no longer contradicts them.
    region.run_for(2 * STEP_MS as u64);
    assert_undecided(&mut region, -5000);
    reboot_region(&mut region, -STEP_MS);
    assert_undecided(&mut region, -5000);
    set_clock_offsets(&region, 0);
    region.run_for(2000);
    assert_deadlines_decided(&mut region);
}

#[test]
fn unconfirmed_step_decides_no_deadline_after_a_reboot_or_a_failover() {
    for offset_ms in [STEP_MS, -STEP_MS] {
        let mut region = create_region();
        set_clock_offsets(&region, offset_ms);
        region.run_for(2 * STEP_MS as u64);
        for _ in 0..2 {
            reboot_region(&mut region, offset_ms);
            assert_undecided(&mut region, offset_ms / 2);
        }
        // The next leader has no record of its own.
        let leader = region.wait_for_leader();
        for index in region.list_indexes().filter(|&index| index != leader) {
            region.kill(index);
            remove_files(&region.machines[index].disk, "region-time");
            region.start(index);
            region.run_for(2000);
        }
        region.kill(leader);
        region.run_for(RESUMPTION_MS);
        assert_undecided(&mut region, offset_ms / 2);
        set_clock_offsets(&region, 0);
        region.run_for(2000);
        assert_deadlines_decided(&mut region);
    }
}

#[test]
fn clocks_that_were_corrected_while_the_region_was_down_are_accepted() {
    for (offset_ms, is_rebooted) in [(STEP_MS, true), (STEP_MS, false), (-STEP_MS, false)] {
        let mut region = create_region();
        set_clock_offsets(&region, offset_ms);
        region.run_for(2 * STEP_MS as u64);
        if is_rebooted {
            reboot_region(&mut region, 0);
        } else {
            region.kill_all();
            set_clock_offsets(&region, 0);
            region.start_all();
        }
        assert_deadlines_decided(&mut region);
    }
}

#[test]
fn outdated_record_of_one_replica_delays_no_deadline() {
    let mut region = create_region();
    set_clock_offsets(&region, -STEP_MS);
    region.run_for(5000);
    let follower = (region.wait_for_leader() + 1) % 3;
    region.kill(follower);
    set_clock_offsets(&region, 0);
    region.run_for(5000);
    reboot_region(&mut region, 0);
    assert_deadlines_decided(&mut region);
}

#[test]
fn outdated_contradiction_of_the_leader_delays_no_deadline() {
    for offset_ms in [STEP_MS, -STEP_MS] {
        let mut region = create_region();
        set_clock_offsets(&region, offset_ms);
        region.run_for(5000);
        let follower = (region.wait_for_leader() + 1) % 3;
        region.kill(follower);
        set_clock_offsets(&region, 0);
        region.run_for(2 * STEP_MS as u64);
        reboot_until_leader(&mut region, follower);
        assert_deadlines_decided(&mut region);
    }
}

#[test]
fn leader_that_missed_a_contradiction_decides_no_deadline() {
    let mut region = create_region();
    let follower = (region.wait_for_leader() + 1) % 3;
    region.kill(follower);
    set_clock_offsets(&region, STEP_MS);
    region.run_for(5000);
    reboot_until_leader(&mut region, follower);
    assert_undecided(&mut region, STEP_MS / 2);
}

#[test]
fn clocks_behind_the_time_that_the_uptimes_predict_decide_no_deadline() {
    let mut region = create_region();
    region.kill_all();
    region.run_for(2 * STEP_MS as u64);
    set_clock_offsets(&region, -STEP_MS);
    region.start_all();
    region.run_for(RESUMPTION_MS);
    assert_undecided(&mut region, -5000);
    set_clock_offsets(&region, 0);
    region.run_for(2000);
    assert_deadlines_decided(&mut region);
}

#[test]
fn clocks_ahead_of_the_time_that_the_uptimes_predict_decide_no_deadline() {
    let mut region = create_region();
    region.kill_all();
    region.run_for(20_000);
    set_clock_offsets(&region, STEP_MS);
    for _ in 0..2 {
        region.start_all();
        region.run_for(RESUMPTION_MS);
        assert_undecided(&mut region, STEP_MS / 2);
        assert_booked_on_time(&mut region);
        region.kill_all();
    }
    set_clock_offsets(&region, 0);
    region.start_all();
    assert_deadlines_decided(&mut region);
}

#[test]
fn reboot_after_which_the_uptimes_pass_the_recorded_ones_delays_no_deadline() {
    let mut region = create_region();
    region.list_indexes().for_each(|index| region.cut_power(index, 0));
    region.run_for(3 * STEP_MS as u64);
    region.start_all();
    region.run_for(RESUMPTION_MS);
    assert_deadlines_decided(&mut region);
}

#[test]
fn replicas_on_other_machines_with_longer_uptimes_delay_no_deadline() {
    for uptimes_ms in [[3_600_000, 0, 0], [3_600_000, 7_200_000, 10_800_000]] {
        let mut region = create_region();
        region.kill_all();
        for (machine, uptime_ms) in region.machines.iter().zip(uptimes_ms) {
            machine.ports.uptime_offset_ms.set(uptime_ms);
        }
        reboot_until_leader(&mut region, 0);
        assert_deadlines_decided(&mut region);
    }
}

#[test]
fn region_without_peers_does_not_accept_clocks_behind_its_last_block_at_once() {
    let mut region = create_region();
    stop_channels(&mut region);
    reboot_region(&mut region, -STEP_MS);
    assert_undecided(&mut region, -5000);
    set_clock_offsets(&region, 0);
    region.run_for(2000);
    assert_deadlines_decided(&mut region);
}

#[test]
fn time_reset_ends_the_contradiction_by_the_last_block() {
    let mut region = create_region();
    reboot_region(&mut region, 10 * STEP_MS);
    assert_eq!(submit_transfer(&mut region, None).unwrap().0, Status::Settled);
    reboot_region(&mut region, 0);
    assert_undecided(&mut region, 5000);
    let leader = region.wait_for_leader();
    region.submit(leader, build_command(2, AdminAction::ResetTime)).unwrap();
    assert_eq!(submit_transfer(&mut region, None).unwrap().0, Status::Settled);
    region.run_for(3000);
    assert_deadlines_decided(&mut region);
    reboot_region(&mut region, 0);
    assert_deadlines_decided(&mut region);
}

#[test]
fn time_reset_that_would_have_no_effect_is_refused() {
    let mut region = create_region();
    reboot_region(&mut region, 10 * STEP_MS);
    region.machines[0].ports.clock_offset_ms.set(0);
    region.machines[1].ports.clock_offset_ms.set(-STEP_MS);
    region.run_for(10_000);
    let leader = region.wait_for_leader();
    let result = region.submit(leader, build_command(2, AdminAction::ResetTime));
    assert!(format!("{result:?}").contains("A time reset is also refused"), "{result:?}");
    set_clock_offsets(&region, 0);
    region.run_for(2000);
    region.submit(leader, build_command(2, AdminAction::ResetTime)).unwrap();
    region.run_for(2000);
    assert_eq!(region.get_status(leader).clock.ledger_lead_ms, 0);
}

#[test]
fn region_whose_channels_are_stopped_confirms_a_correction_of_its_clocks() {
    let mut region = create_region();
    stop_channels(&mut region);
    // After this downtime, nothing on the disks contradicts the clocks.
    region.kill_all();
    region.run_for(2 * STEP_MS as u64);
    reboot_region(&mut region, -STEP_MS);
    set_clock_offsets(&region, 0);
    region.run_for(30_000);
    assert_undecided(&mut region, -5000);
    region.run_for(35_000);
    assert_deadlines_decided(&mut region);
}

/// Outside the fault model. The region sees the same as after a shorter downtime with correct clocks.
#[test]
#[should_panic(expected = "an expired transfer settled")]
fn clocks_behind_by_less_than_the_downtime_decide_no_deadline() {
    let mut region = create_region();
    region.kill_all();
    region.run_for(2 * STEP_MS as u64);
    reboot_region(&mut region, -STEP_MS);
    let result = submit_transfer(&mut region, Some(-5000));
    assert!(!matches!(result, Ok((Status::Settled, _))), "an expired transfer settled");
}
