//! Admission across the two blocks of a round.

use std::ops::Range;

use zledger_types::{
    AccountId, AdminAction, AdminRequest, Alarm, AlarmKind, Amount, BankId, CredentialId,
    HoldBatch, MemberChange, Transfer, TransferId,
};

use super::*;
use crate::limiter::tests::TestLedger;

const NOW: Now = Now { monotonic_us: 0, unix_ms: 0 };
const LAST_HEIGHT: u64 = 9;
const LARGE_COUNT: u8 = MAX_SMALL_WEIGHT as u8 + 1;

fn create_batcher() -> Batcher {
    let intake = Intake::new(TestLedger::new().limiter, LAST_HEIGHT, Vec::new());
    Batcher::new(RegionId(0), LAST_HEIGHT, intake, Pacer::new(NOW.monotonic_us, None))
}

fn create_request(id: u8, action: AdminAction) -> Request {
    let (id, operator) = (TransferId([id; 16]), CredentialId::default());
    Request::Administer(Box::new(AdminRequest { id, operator, action }))
}

fn create_requests(ids: Range<u8>) -> Vec<Request> {
    ids.map(|id| create_request(id, AdminAction::ResumeDrain(None))).collect()
}

/// Returns the blocks of one round, and the positions for each of `submissions`.
fn build_round(
    submissions: [Vec<Request>; 2],
) -> (Vec<Block>, Vec<Result<Vec<Position>, SubmitError>>) {
    let mut batcher = create_batcher();
    for (requests, submission_id) in submissions.into_iter().zip(0..) {
        let submission = Submission::new(LAST_HEIGHT, requests);
        batcher.push_submission((0, submission_id), submission, NOW).unwrap();
    }
    let Round { blocks, mut responses, .. } = batcher.build_round(LAST_HEIGHT + 1, NOW);
    responses.sort_by_key(|(origin, _)| *origin);
    let get_positions = |AssignedPositions { height, positions }| {
        assert!(positions.iter().all(|position| position.height <= height));
        positions
    };
    (blocks, responses.into_iter().map(|(_, response)| response.map(get_positions)).collect())
}

#[test]
fn key_in_a_large_and_a_small_submission_gets_one_position() {
    let (blocks, responses) = build_round([create_requests(0..LARGE_COUNT), create_requests(0..1)]);
    assert_eq!(blocks[0].requests, create_requests(0..1));
    assert_eq!(blocks[1].requests, create_requests(1..LARGE_COUNT));
    let [first, second] = [1, 2].map(|offset| Position { height: LAST_HEIGHT + offset, index: 0 });
    assert_eq!(responses[0].as_ref().unwrap()[..2], [first, second]);
    assert_eq!(responses[1], Ok(vec![first]));
}

#[test]
fn leader_refuses_a_local_deadline_that_it_cannot_decide() {
    let get_account = |region| AccountId::new(RegionId(region), BankId(1), 1).unwrap();
    for (region, deadline_ms, is_refused) in [(0, 150, true), (0, 200, false), (1, 150, false)] {
        let transfer = Transfer {
            id: TransferId([1; 16]),
            debit_account: get_account(0),
            credit_account: get_account(region),
            amount: Amount::new(1).unwrap(),
            currency: "JPY".parse().unwrap(),
            reference: None,
            deadline_ms: Some(deadline_ms),
        };
        let mut batcher = create_batcher();
        batcher.set_time(Some(0), 100..200);
        let submission = Submission::new(LAST_HEIGHT, vec![Request::Transfer(transfer)]);
        batcher.push_submission((0, 0), submission, NOW).unwrap();
        let round = batcher.build_round(LAST_HEIGHT + 1, NOW);
        assert_eq!(round.blocks[0].requests.is_empty(), is_refused, "{region}, {deadline_ms}");
    }
}

#[test]
fn undecidable_deadline_delays_only_the_deliveries_of_its_source() {
    let create_command = |(source, first_sequence, deadline_ms)| {
        let get_account = |region| AccountId::new(RegionId(region), BankId(1), 1).unwrap();
        let transfer = Transfer {
            id: TransferId([1; 16]),
            debit_account: get_account(source),
            credit_account: get_account(0),
            amount: Amount::new(1).unwrap(),
            currency: "JPY".parse().unwrap(),
            reference: None,
            deadline_ms,
        };
        let holds = HoldBatch { first_sequence, time_ms: 0, transfers: vec![transfer], mask: None };
        Command::DeliverHolds(RegionId(source), holds)
    };
    let commands =
        [(1, 0, Some(150)), (2, 0, None), (1, 1, None), (2, 1, None)].map(create_command);
    let mut batcher = create_batcher();
    commands.iter().for_each(|command| batcher.push_delivery(Delivery::new(command, usize::MAX)));
    for (height, undecidable_ms, indexes) in [(10, 100..200, [1, 3]), (11, 0..0, [0, 2])] {
        let now = Now { monotonic_us: height * 1_000_000, ..NOW };
        batcher.advance_time(now, height - 1);
        batcher.set_time(Some(0), undecidable_ms);
        let deliveries = batcher.build_round(height, now).deliveries;
        let actual = Vec::from_iter(deliveries.iter().map(Delivery::decode_command));
        assert_eq!(actual, indexes.map(|index| commands[index].clone()));
    }
}

#[test]
fn revocation_refuses_the_large_submission_that_it_overtakes() {
    let revocation = create_request(255, AdminAction::RevokeCredential(CredentialId([1; 32])));
    let (blocks, responses) =
        build_round([create_requests(0..LARGE_COUNT), vec![revocation.clone()]]);
    assert_eq!(responses[0], Err(SubmitError::StaleLookup));
    assert!(blocks.iter().flat_map(|block| &block.requests).eq([&revocation]));
}

#[test]
fn member_command_refuses_another_that_was_checked_before_it() {
    let create_removal =
        |id| vec![create_request(id, AdminAction::ChangeMembers(MemberChange::Remove(id)))];
    let (_, responses) = build_round([create_removal(1), create_removal(2)]);
    assert!(responses[0].is_ok());
    assert_eq!(responses[1], Err(SubmitError::StaleLookup));
}

#[test]
fn alarm_refuses_the_submissions_that_were_checked_before_it() {
    let mut batcher = create_batcher();
    let (region, kind) = (RegionId(0), AlarmKind::Rollback);
    let alarm = Alarm { region, kind, evidence: Vec::new(), proof: None };
    batcher.push_control(Control::RaiseAlarm(alarm.into()));
    // In the alarm's round, in the next one, and after the alarm's execution.
    for (covered_height, height) in [(9, 10), (9, 11), (10, 12)] {
        let submission = Submission::new(covered_height, create_requests(0..1));
        batcher.push_submission((0, height), submission, NOW).unwrap();
        let Round { blocks, .. } = batcher.build_round(height, NOW);
        assert_eq!(blocks[0].requests.len(), usize::from(covered_height > LAST_HEIGHT));
    }
}

#[test]
fn second_copy_of_a_refused_submission_is_not_ordered() {
    let mut batcher = create_batcher();
    // The stale lookup stands for any refusal that a later copy would not get.
    for (origin, covered_height, expected_count) in
        [((1, 7), 0, 0), ((1, 7), LAST_HEIGHT, 0), ((2, 7), LAST_HEIGHT, 1), ((1, 1 << 40), 12, 1)]
    {
        let id = origin.0 + 2 * u8::from(origin.1 > 7);
        let submission = Submission::new(covered_height, create_requests(id..id + 1));
        _ = batcher.push_submission(origin, submission, NOW);
        let Round { blocks, .. } = batcher.build_round(13, NOW);
        assert_eq!(blocks[0].requests.len(), expected_count, "{origin:?}");
    }
}
