//! Admission across the two blocks of a round.

use std::ops::Range;

use zledger_geo::DrainDemand;
use zledger_types::{
    AccountId, AdminAction, AdminRequest, Administration, Alarm, AlarmKind, Amount, BankId,
    CredentialId, HoldBatch, MemberChange, NumberedHold, PaymentDetails, PaymentKey, PaymentOrigin,
    PaymentType, ProtocolVersion, Reference, Transfer, TransferId,
};

use super::*;
use crate::limiter::tests::TestLedger;

const NOW: Now = Now { monotonic_us: 0, unix_ms: 0 };
const LAST_HEIGHT: u64 = 9;
const LARGE_COUNT: u8 = MAX_SMALL_WEIGHT as u8 + 1;

fn create_batcher() -> Batcher {
    let intake = Intake::new(TestLedger::new().limiter, LAST_HEIGHT, Vec::new());
    Batcher::new(RegionId(0), LAST_HEIGHT, intake, Pacer::new(NOW.monotonic_us, None), NOW)
}

fn push_command(batcher: &mut Batcher, command: &Command) {
    batcher.push_delivery(Delivery::new(command, usize::MAX));
}

/// Returns the deliveries of the next round.
fn take_deliveries(batcher: &mut Batcher, height: u64, now: Now) -> Vec<Command> {
    batcher.build_round(height, now).deliveries.iter().map(Delivery::decode_command).collect()
}

fn create_time(undecidable_deadlines_ms: Range<u64>) -> Option<RoundTime> {
    Some(RoundTime { undecidable_deadlines_ms, ..RoundTime::default() })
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
        batcher.set_time(create_time(100..200));
        let submission = Submission::new(LAST_HEIGHT, vec![Request::Transfer(transfer)]);
        batcher.push_submission((0, 0), submission, NOW).unwrap();
        let round = batcher.build_round(LAST_HEIGHT + 1, NOW);
        assert_eq!(round.blocks[0].requests.is_empty(), is_refused, "{region}, {deadline_ms}");
    }
}

/// The command has only offsets, but each refund's event has its transfer, with up to 4 KiB of details.
#[test]
fn round_takes_a_bounded_number_of_unplanned_refunds() {
    let outcomes = zledger_types::OutcomeBatch::refuse_undecided(0, 256);
    let mut batcher = create_batcher();
    (0..64).for_each(|_| {
        push_command(&mut batcher, &Command::DeliverOutcomes(RegionId(1), outcomes.clone()))
    });
    for arrival_count in [0, 1 << 30] {
        batcher.pacer.record_demand(DrainDemand { arrival_count, is_send_limited: false });
    }
    let now = Now { monotonic_us: 1_000_000, ..NOW };
    batcher.advance_time(now, LAST_HEIGHT);
    assert_eq!(take_deliveries(&mut batcher, LAST_HEIGHT + 1, now).len(), 4);
}

/// A burst of arrivals raises the pacer's quota to 65,536 holds, which can have 36 MB.
#[test]
fn round_of_large_holds_fits_a_frame_between_replicas() {
    let get_account = |region| AccountId::new(RegionId(region), BankId(1), 1).unwrap();
    let longest_id = "𠮷".repeat(35);
    let payment = PaymentDetails {
        payment_type: PaymentType::Customer,
        end_to_end_id: longest_id.clone(),
        instruction_id: Some(longest_id.clone()),
        transaction_id: Some(longest_id),
        uetr: Some([1; 16]),
        digest: [1; 8],
        rejection_code: None,
        origin: None,
        summary: None,
    };
    let transfer = Transfer {
        id: TransferId([1; 16]),
        debit_account: get_account(1),
        credit_account: get_account(0),
        amount: Amount::new(1).unwrap(),
        currency: "JPY".parse().unwrap(),
        reference: Some(Box::new(Reference::Payment(Box::new(payment)))),
        deadline_ms: None,
    };
    let holds = HoldBatch { transfers: vec![transfer; 256], ..Default::default() };
    let (delivery, delivery_count) =
        (Delivery::new(&Command::DeliverHolds(RegionId(1), holds), usize::MAX), 256);
    let mut batcher = create_batcher();
    (0..delivery_count).for_each(|_| batcher.push_delivery(delivery.clone()));
    for arrival_count in [0, 10_000_000] {
        batcher.pacer.record_demand(DrainDemand { arrival_count, is_send_limited: false });
    }
    batcher.advance_time(NOW, LAST_HEIGHT);
    let mut taken_count = 0;
    for height in LAST_HEIGHT + 1..LAST_HEIGHT + 20 {
        let now = Now { monotonic_us: height * 50_000, ..NOW };
        batcher.advance_time(now, height - 1);
        let deliveries = batcher.build_round(height, now).deliveries;
        let byte_count = deliveries.len() * delivery.bytes.len();
        assert!(byte_count < 8 << 20, "block {height} has {byte_count} bytes of deliveries");
        taken_count += deliveries.len();
    }
    assert_eq!(taken_count, delivery_count);
}

/// Returns which of six rounds take deliveries from a backlog.
fn list_delivering_rounds(normal_p99_us: u64, has_requests: bool) -> [bool; 6] {
    let get_account = |region| AccountId::new(RegionId(region), BankId(1), 1).unwrap();
    let transfer = Transfer {
        id: TransferId([1; 16]),
        debit_account: get_account(1),
        credit_account: get_account(0),
        amount: Amount::new(1).unwrap(),
        currency: "JPY".parse().unwrap(),
        reference: None,
        deadline_ms: None,
    };
    let holds = HoldBatch { transfers: vec![transfer; 256], ..Default::default() };
    let command = Command::DeliverHolds(RegionId(1), holds);
    let mut batcher = Batcher { pacer: Pacer::new(0, Some(normal_p99_us)), ..create_batcher() };
    (0..100).for_each(|_| push_command(&mut batcher, &command));
    let mut height = LAST_HEIGHT;
    [1, 2, 3, 4, 5, 6].map(|id: u8| {
        let now = Now { monotonic_us: u64::from(id) * 2_000, ..NOW };
        batcher.advance_time(now, height);
        if has_requests {
            let submission = Submission::new(height, create_requests(id..id + 1));
            batcher.push_submission((0, id.into()), submission, now).unwrap();
        }
        let round = batcher.build_round(height + 1, now);
        assert_eq!(round.responses.len(), usize::from(has_requests));
        height += round.blocks.len() as u64;
        !round.deliveries.is_empty()
    })
}

#[test]
fn delivery_batches_alternate_with_requests_only_on_a_fast_disk() {
    assert_eq!(list_delivering_rounds(5_000, true), [true, false, true, false, true, false]);
    assert_eq!(list_delivering_rounds(5_000, false), [true; 6]);
    assert_eq!(list_delivering_rounds(50_000, true), [true; 6]);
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
        let holds = HoldBatch { first_sequence, transfers: vec![transfer], ..Default::default() };
        Command::DeliverHolds(RegionId(source), holds)
    };
    let commands =
        [(1, 0, Some(150)), (2, 0, None), (1, 1, None), (2, 1, None)].map(create_command);
    let mut batcher = create_batcher();
    commands.iter().for_each(|command| batcher.push_delivery(Delivery::new(command, usize::MAX)));
    for (height, undecidable_ms, indexes) in [(10, 100..200, [1, 3]), (11, 0..0, [0, 2])] {
        let now = Now { monotonic_us: height * 1_000_000, ..NOW };
        batcher.advance_time(now, height - 1);
        batcher.set_time(create_time(undecidable_ms));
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
fn activation_refuses_a_submission_that_was_checked_before_it() {
    let activation = create_request(255, AdminAction::ActivateProtocolVersion(ProtocolVersion::V4));
    let (_, responses) = build_round([create_requests(0..LARGE_COUNT), vec![activation]]);
    assert_eq!(responses[0], Err(SubmitError::StaleLookup));
    assert!(responses[1].is_ok());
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

#[test]
fn payment_refuses_a_submission_that_has_not_seen_its_secondary_key() {
    let create_submission = |bank, number: u8, covered_height, is_guarded| {
        let account = AccountId::new(RegionId(0), BankId(bank), 1).unwrap();
        let transfer = Transfer {
            id: TransferId([0x80 + number; 16]),
            debit_account: account,
            credit_account: account,
            amount: Amount::MAX,
            currency: "EUR".parse().unwrap(),
            reference: Some("E [pacs.008 digest=0123456789abcdef]".into()),
            deadline_ms: None,
        };
        let guarded_keys =
            transfer.list_payment_keys().into_iter().filter(|_| is_guarded).collect();
        Submission {
            covered_height,
            requests: vec![Request::Transfer(transfer)],
            guarded_keys,
            queued_at_us: None,
            required_term: None,
        }
    };
    let mut batcher = create_batcher();
    for (number, (bank, covered_height, is_guarded, expected_count)) in (0..).zip([
        (1, LAST_HEIGHT, true, 1),
        (1, LAST_HEIGHT, true, 0),
        (2, LAST_HEIGHT, true, 1),
        (1, LAST_HEIGHT + 1, true, 1),
        (1, LAST_HEIGHT, false, 1),
    ]) {
        let submission = create_submission(bank, number, covered_height, is_guarded);
        batcher.push_submission((0, number.into()), submission, NOW).unwrap();
        let Round { blocks, .. } = batcher.build_round(LAST_HEIGHT + 1 + u64::from(number), NOW);
        assert_eq!(blocks[0].requests.len(), expected_count, "submission {number}");
    }
}

#[test]
fn submission_of_release_0_3_is_refused_after_a_payment_that_it_may_repeat() {
    let create_submission = |number: u8, is_flagged, key| {
        let account = AccountId::new(RegionId(0), BankId(1), 1).unwrap();
        let (id, text) = (TransferId([0x80 + number; 16]), "E [pacs.008 digest=0123456789abcdef]");
        let origin = PaymentOrigin {
            message_digest: [0; 8],
            content_digest: [0; 8],
            settlement_day: None,
            is_flagged,
            sibling_count: 0,
        };
        let payment = PaymentDetails {
            uetr: Some(id.0),
            origin: Some(origin),
            summary: None,
            ..PaymentDetails::parse_summary(id, text).unwrap()
        };
        let transfer = Transfer {
            id,
            debit_account: account,
            credit_account: account,
            amount: Amount::MAX,
            currency: "EUR".parse().unwrap(),
            reference: Some(Box::new(Reference::Payment(payment.into()))),
            deadline_ms: None,
        };
        let requests = vec![Request::Transfer(transfer)];
        Submission {
            covered_height: LAST_HEIGHT,
            requests,
            guarded_keys: [key].into(),
            queued_at_us: None,
            required_term: None,
        }
    };
    let earlier_key = PaymentKey([7; 16]);
    for (flags, key, expected_count) in [
        ([false, false], earlier_key, 2),
        ([false, true], earlier_key, 1),
        ([true, false], earlier_key, 1),
        ([false, true], PaymentKey::VERSION_MARKER, 2),
    ] {
        let mut batcher = create_batcher();
        for (number, is_flagged) in (0..).zip(flags) {
            let submission = create_submission(number, is_flagged, key);
            batcher.push_submission((0, number.into()), submission, NOW).unwrap();
        }
        let Round { blocks, .. } = batcher.build_round(LAST_HEIGHT + 1, NOW);
        assert_eq!(blocks[0].requests.len(), expected_count, "{flags:?} {key:?}");
    }
}

#[test]
fn undecidable_deadline_defers_only_the_holds_from_its_source() {
    let create_delivery = |source, first_sequence, deadline_ms| {
        let account = AccountId::new(RegionId(0), BankId(1), 1).unwrap();
        let transfer = Transfer {
            id: TransferId([0; 16]),
            debit_account: account,
            credit_account: account,
            amount: Amount::MAX,
            currency: "EUR".parse().unwrap(),
            reference: None,
            deadline_ms,
        };
        let channel_batch =
            HoldBatch { first_sequence, transfers: vec![transfer], ..Default::default() };
        Command::DeliverHolds(RegionId(source), channel_batch)
    };
    let deferred = [(0, Some(10)), (1, None), (2, None)].map(|it| create_delivery(1, it.0, it.1));
    let other = create_delivery(2, 0, Some(20));
    let (mut batcher, now) = (create_batcher(), Now { monotonic_us: 1_000_000, ..NOW });
    batcher.advance_time(now, LAST_HEIGHT);
    [&deferred[0], &deferred[1], &other].into_iter().for_each(|it| push_command(&mut batcher, it));
    batcher.set_time(Some(RoundTime {
        time_ms: 0,
        undecidable_deadlines_ms: 10..20,
        is_paused: true,
        is_behind: true,
        ..RoundTime::default()
    }));
    push_command(&mut batcher, &deferred[2]);
    assert_eq!(take_deliveries(&mut batcher, LAST_HEIGHT + 1, now), [other]);
    batcher.set_time(Some(RoundTime::default()));
    assert_eq!(take_deliveries(&mut batcher, LAST_HEIGHT + 2, now), deferred);
}

#[test]
fn expiry_waits_while_its_deadline_is_undecidable() {
    let create_expiry = |deadline_ms| {
        let get_account = |region| AccountId::new(RegionId(region), BankId(1), 1).unwrap();
        let transfer = Transfer {
            id: TransferId([1; 16]),
            debit_account: get_account(0),
            credit_account: get_account(1),
            amount: Amount::MAX,
            currency: "EUR".parse().unwrap(),
            reference: None,
            deadline_ms: Some(deadline_ms),
        };
        Command::ExpireHolds(vec![NumberedHold { sequence: deadline_ms, transfer }])
    };
    let (mut batcher, now) = (create_batcher(), Now { monotonic_us: 1_000_000, ..NOW });
    batcher.advance_time(now, LAST_HEIGHT);
    [150, 50].into_iter().for_each(|it| push_command(&mut batcher, &create_expiry(it)));
    batcher.set_time(create_time(100..200));
    assert_eq!(take_deliveries(&mut batcher, LAST_HEIGHT + 1, now), [create_expiry(50)]);
    batcher.set_time(create_time(0..0));
    assert_eq!(take_deliveries(&mut batcher, LAST_HEIGHT + 2, now), [create_expiry(150)]);
}

fn create_drain_pause(id: u8) -> Submission {
    let action = AdminAction::LimitDrain { source: None, transfers_per_second: 0, duration_ms: 1 };
    let requests = vec![create_request(id, action)];
    Submission { covered_height: LAST_HEIGHT, requests, ..Submission::default() }
}

#[test]
fn drain_limit_is_refused_while_the_time_is_paused_only_before_version_4() {
    for (protocol_version, is_refused) in
        [(ProtocolVersion::V3, true), (ProtocolVersion::V4, false)]
    {
        let mut batcher = create_batcher();
        batcher
            .drain_clock
            .record_settings(&Administration { protocol_version, ..Default::default() });
        batcher.set_time(Some(RoundTime { is_paused: true, ..RoundTime::default() }));
        batcher.push_submission((0, 0), create_drain_pause(0), NOW).unwrap();
        let Round { blocks, responses, .. } = batcher.build_round(LAST_HEIGHT + 1, NOW);
        assert_eq!(matches!(responses[0].1, Err(SubmitError::UndecidableDeadline)), is_refused);
        assert_eq!(blocks[0].requests.is_empty(), is_refused);
    }
}

fn create_issuance() -> Request {
    let (id, account) = (TransferId([1; 16]), AccountId::from_bits(1));
    let (amount, currency) = (Amount::MAX, "EUR".parse().unwrap());
    Request::Issue(zledger_types::SupplyChange { id, account, amount, currency })
}

/// Returns whether a new leader refuses `request` in a round at `time`.
fn is_refused_at(time: RoundTime, request: &Request) -> bool {
    let mut batcher = create_batcher();
    batcher.set_time(Some(time));
    batcher
        .push_submission((0, 0), Submission::new(LAST_HEIGHT, vec![request.clone()]), NOW)
        .unwrap();
    let Round { blocks, responses, .. } = batcher.build_round(LAST_HEIGHT + 1, NOW);
    assert_eq!(blocks[0].requests.is_empty(), responses[0].1.is_err());
    matches!(responses[0].1, Err(SubmitError::UndecidableDeadline))
}

#[test]
fn request_waits_while_its_day_or_the_expiry_of_an_approval_is_undecidable() {
    use zledger_types::{Approval, ApprovalSubject, ApprovalThreshold};

    const DAY_MS: u64 = Approval::LIFETIME_MS;
    let (currency, mut settings) = ("EUR".parse().unwrap(), Administration::default());
    let changes = vec![DirectoryChange::RemoveSettlementAccount(BankId(1), currency)];
    let threshold = ApprovalThreshold { amount: 1, day: 0, used_amount: 0 };
    settings.approvals.thresholds.insert(currency, threshold);
    let subjects = [
        ApprovalSubject::Issuance(currency, Vec::new()),
        ApprovalSubject::Directory(changes.clone()),
    ];
    for (time_ms, subject) in [100, 200].into_iter().zip(subjects.clone()) {
        settings.approvals.open.push(Approval { subject, approver: Default::default(), time_ms });
    }
    let requests = [
        create_issuance(),
        create_request(1, AdminAction::ChangeDirectory(changes)),
        create_request(1, AdminAction::Approve(subjects[0].clone())),
    ];
    for (times_ms, executed_height, is_ahead, expected) in [
        (300..DAY_MS - 1, LAST_HEIGHT, false, [false, false, false]),
        (300..DAY_MS - 1, LAST_HEIGHT, true, [false, false, true]),
        (300..DAY_MS - 1, LAST_HEIGHT - 1, false, [true, true, false]),
        (300..DAY_MS, LAST_HEIGHT, false, [true, false, false]),
        (DAY_MS..DAY_MS + 100, LAST_HEIGHT, false, [true, false, false]),
        (DAY_MS + 100..DAY_MS + 200, LAST_HEIGHT, false, [false, true, false]),
        (300..2 * DAY_MS, LAST_HEIGHT, false, [true, true, true]),
        (DAY_MS..DAY_MS, LAST_HEIGHT - 1, false, [false, false, false]),
    ] {
        let actual = requests.each_ref().map(|request| {
            let settings = (executed_height, Arc::new(settings.clone()));
            let time = RoundTime { settings, is_ahead, ..create_time(times_ms.clone()).unwrap() };
            is_refused_at(time, request)
        });
        assert_eq!(actual, expected, "{times_ms:?}");
    }
}

/// A known issue: the pacer counts holds, and its floor of them can exceed the network's rate.
#[test]
#[should_panic(expected = "the drain exceeds a gigabit network")]
fn drain_of_large_holds_yields_to_slow_local_requests() {
    const FOLLOWER_COUNT: usize = 6;
    const NETWORK_BYTES_PER_SECOND: usize = 125_000_000;
    let get_account = |region| AccountId::new(RegionId(region), BankId(1), 1).unwrap();
    let transfer = Transfer {
        id: TransferId([1; 16]),
        debit_account: get_account(1),
        credit_account: get_account(0),
        amount: Amount::new(1).unwrap(),
        currency: "JPY".parse().unwrap(),
        // It has the size of the largest details.
        reference: Some("x".repeat(4096).into()),
        deadline_ms: None,
    };
    let holds = HoldBatch { transfers: vec![transfer; 32], ..Default::default() };
    let delivery = Delivery::new(&Command::DeliverHolds(RegionId(1), holds), usize::MAX);
    let mut batcher = Batcher { pacer: Pacer::new(0, Some(3000)), ..create_batcher() };
    let (mut queued_count, mut last_second_bytes) = (0, 0);
    for round in 1..=300 {
        (queued_count..64).for_each(|_| batcher.push_delivery(delivery.clone()));
        let (now, height) = (Now { monotonic_us: round * 10_000, ..NOW }, LAST_HEIGHT + round);
        batcher.pacer.record_latency(95_000);
        batcher.advance_time(now, height - 1);
        let taken_count = batcher.build_round(height, now).deliveries.len();
        queued_count = 64 - taken_count;
        if round > 200 {
            last_second_bytes += taken_count * delivery.expanded_byte_count * FOLLOWER_COUNT;
        }
    }
    assert!(
        last_second_bytes < NETWORK_BYTES_PER_SECOND,
        "the drain exceeds a gigabit network, with {last_second_bytes} bytes per second"
    );
}
