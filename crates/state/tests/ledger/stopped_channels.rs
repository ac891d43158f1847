//! The end of the holds that a closure has left open: by a verdict, or after a readmission.

use std::sync::Arc;

use zledger_state::{CommandResult, Ledger};
use zledger_types::view::ClosureState;
use zledger_types::*;

use crate::region::*;

const HOLD_COUNT: u16 = 600;
const INVALID: Outcome = Outcome::Rejected(Reason::InvalidCommand);

fn create_hold(sequence: u16) -> Transfer {
    let id = TransferId(u128::from(sequence).to_le_bytes());
    Transfer { id, ..create_transfer(create_id(A, 0), create_id(B, 0), 1) }
}

pub fn administer(region: &mut TestRegion, action: AdminAction) -> Outcome {
    let request = AdminRequest { id: TransferId([0; 16]), operator: CredentialId([0; 32]), action };
    region.submit(Request::Administer(request.into()))
}

pub fn create_verdict(ending: HoldEnding, exceptions: &[u16]) -> AdminAction {
    let exceptions = exceptions.iter().map(|&sequence| create_hold(sequence).get_key()).collect();
    let justification = "case 7".into();
    AdminAction::DecideHolds(ChannelVerdict { destination: B, ending, exceptions, justification })
}

pub fn raise_alarm(region: &mut TestRegion) {
    let alarm = Alarm { region: B, kind: AlarmKind::Rollback, evidence: Vec::new(), proof: None };
    region.apply(Command::Control(Control::RaiseAlarm(Arc::new(alarm))));
}

/// Also checks the invariants, and continues from a snapshot.
fn apply_command(region: &mut TestRegion, command: Command) -> CommandResult {
    let result = region.apply(command).results.commands.remove(0);
    region.add_signing_point();
    let chunks = region.ledger.create_snapshot().encode_chunks(0).into_iter().map(Ok);
    region.ledger = Ledger::load_snapshot(create_genesis(), chunks, None).unwrap();
    result
}

/// Region A has cancelled hold 1, skipped the holds 0..3 and 250..300, and refunded the others
/// below 400.
fn close_channel() -> TestRegion {
    let (mut a, mut b) = (TestRegion::new(A, &[1000]), TestRegion::new(B, &[0]));
    (0..HOLD_COUNT).for_each(|sequence| _ = a.submit(Request::Transfer(create_hold(sequence))));
    let cancellation = NumberedHold { sequence: 1, transfer: create_hold(1) };
    assert_eq!(a.submit(Request::Cancel(cancellation.into())), Outcome::Settled);
    assert_eq!(administer(&mut a, create_verdict(HoldEnding::Refund, &[])), INVALID);
    [&mut a, &mut b].into_iter().for_each(raise_alarm);
    a.add_signing_point();
    let final_head = b.add_signing_point();
    for (first_sequence, count, skipped_count) in [(3, 247, 3), (300, 100, 50)] {
        let outcomes = OutcomeBatch::refuse_undecided(first_sequence, count);
        a.apply(Command::DeliverFinalOutcomes(final_head.clone(), outcomes, skipped_count));
    }
    assert_eq!(a.get_balance(0), (748, 252));
    a
}

/// Approves epoch 1 of B in `a`, and returns the rebuilt region, which has abandoned its hold 0.
pub fn approve_readmission(a: &mut TestRegion) -> TestRegion {
    let mut b = TestRegion::new(B, &[5]);
    b.submit(Request::Transfer(create_transfer(create_id(B, 0), create_id(A, 0), 5)));
    b.add_signing_point();
    let (base, attestation) = (b.ledger.get_block_tree(), "stopped".to_owned());
    let request = ReadmissionRequest { region: B, epoch: 1, base, attestation };
    assert_eq!(administer(a, AdminAction::ApproveReadmission(request.clone())), Outcome::Settled);
    let begin = RebuildStep::Begin(request, CredentialId([0; 32]));
    for step in [begin, RebuildStep::AbandonHolds(A, 1), RebuildStep::Complete(vec![0; 2])] {
        assert_eq!(
            apply_command(&mut b, Command::Control(Control::Rebuild(step))),
            CommandResult::Applied
        );
    }
    b
}

#[test]
fn rebuild_repeats_a_hold_despite_its_floor() {
    let mut b = TestRegion::new(B, &[5]);
    let floor = BalanceFloor { min_available: Amount::new(1).unwrap(), text: None };
    let reference = Some(Reference::Floor(floor.into()).into());
    let transfer = create_transfer(create_id(B, 0), create_id(A, 0), 5);
    let hold = Request::Transfer(Transfer { reference, ..transfer });
    assert_eq!(b.submit(hold.clone()), Outcome::Rejected(Reason::InsufficientFunds));
    let (base, attestation) = (b.ledger.get_block_tree(), "stopped".to_owned());
    let request = ReadmissionRequest { region: B, epoch: 1, base, attestation };
    let begin = Control::Rebuild(RebuildStep::Begin(request, CredentialId([0; 32])));
    assert_eq!(apply_command(&mut b, Command::Control(begin)), CommandResult::Applied);
    assert_eq!(b.submit(hold), Outcome::Held { sequence: 0 });
}

#[test]
fn verdict_ends_each_open_hold_once() {
    let mut a = close_channel();
    let command = Command::ApplyVerdict(B, u64::MAX);
    assert_eq!(apply_command(&mut a, command.clone()), CommandResult::Ignored);
    // The cancelled hold 1 and the refunded hold 5 stay refunded.
    let verdict = create_verdict(HoldEnding::Refund, &[0, 1, 5, 299, 599]);
    assert_eq!(administer(&mut a, verdict.clone()), Outcome::Settled);
    let mut heights = Vec::new();
    for expected in [(755, 244), (798, 200), (997, 0)] {
        heights.push(a.ledger.height() + 1);
        let end_sequence = if expected.1 == 200 { 300 } else { u64::MAX };
        apply_command(&mut a, Command::ApplyVerdict(B, end_sequence));
        assert_eq!(a.get_balance(0), expected);
    }
    assert_eq!(apply_command(&mut a, command), CommandResult::Ignored);
    assert_eq!(administer(&mut a, verdict), INVALID);
    let view = a.ledger.get_view();
    assert_eq!((view.peers[1].oldest_held_time_ms, view.channels[1].resolving_index), (None, 3));
    let find_height = |sequence| view.administration.readmissions.find_late_height(B, sequence);
    let [first, second] = [0, 1].map(|index| Some(heights[index]));
    assert_eq!([2, 3, 255, 256, 400].map(find_height), [first, None, first, second, None]);
    assert_eq!(view.find_first_skipped_at(B, heights[0]), Some(256));
}

#[test]
fn second_verdict_cannot_change_the_endings_of_the_first() {
    let mut a = close_channel();
    assert_eq!(administer(&mut a, create_verdict(HoldEnding::Refund, &[0, 599])), Outcome::Settled);
    for (ending, exceptions) in [
        (HoldEnding::Refund, &[2][..]),
        (HoldEnding::Refund, &[]),
        (HoldEnding::Refund, &[0, 2, 599]),
        (HoldEnding::Release, &[0, 599]),
    ] {
        assert_eq!(administer(&mut a, create_verdict(ending, exceptions)), INVALID);
    }
    assert_eq!(administer(&mut a, create_verdict(HoldEnding::Refund, &[599, 0])), Outcome::Settled);
    while apply_command(&mut a, Command::ApplyVerdict(B, u64::MAX)) != CommandResult::Ignored {}
    assert_eq!(a.get_balance(0), (998, 0));
}

#[test]
fn approval_voids_a_verdict_that_was_not_applied() {
    let mut a = close_channel();
    administer(&mut a, create_verdict(HoldEnding::Release, &[]));
    let mut b = approve_readmission(&mut a);
    assert_eq!(apply_command(&mut a, Command::ApplyVerdict(B, 600)), CommandResult::Ignored);
    a.record_head(&mut b);
    raise_alarm(&mut a);
    assert_eq!(apply_command(&mut a, Command::ApplyVerdict(B, 600)), CommandResult::Ignored);
    assert_eq!(a.get_balance(0), (748, 252));
    assert_eq!(administer(&mut a, create_verdict(HoldEnding::Refund, &[])), Outcome::Settled);
}

#[test]
fn outcomes_of_a_readmitted_region_end_only_the_open_holds() {
    let mut a = close_channel();
    a.apply(Command::Control(Control::RecordDebitedBanks(B, Vec::new())));
    let mut head = approve_readmission(&mut a).add_signing_point();
    Arc::make_mut(&mut head).head.channels[A.index()].decided_count = HOLD_COUNT.into();
    let create_outcomes = |sequences: std::ops::Range<u64>| {
        let find_reason = |sequence| match sequence {
            1 => Some(Reason::Cancelled),
            2 => Some(Reason::AccountClosed),
            _ => matches!(sequence, 3..250 | 300..400).then_some(Reason::ChannelStopped),
        };
        let refusals = (0..).zip(sequences.clone());
        let refusals =
            refusals.filter_map(|(offset, it)| Some(Refusal { offset, reason: find_reason(it)? }));
        let (first_sequence, count) = (sequences.start, sequences.count() as u32);
        OutcomeBatch { first_sequence, count, refusals: refusals.collect() }
    };
    let commands = (0..).zip([0..100, 100..200, 200..450]);
    let commands = Vec::from_iter(
        commands.map(|it| Command::DeliverLateOutcomes(B, it.0, create_outcomes(it.1))),
    );
    assert_eq!(apply_command(&mut a, commands[0].clone()), CommandResult::Ignored);
    a.apply(Command::Control(Control::RecordHeads { head, dependencies: Vec::new() }));
    assert!(a.ledger.administration().may_have_debits(B, BankId(1)), "the leader asks again");

    // 347 holds have ended, which is no position in the stream.
    for command in [commands[1].clone(), Command::DeliverOutcomes(B, create_outcomes(347..350))] {
        assert_eq!(apply_command(&mut a, command), CommandResult::Ignored);
    }
    for (command, held) in commands.into_iter().zip([250, 250, 150]) {
        assert!(apply_command(&mut a, command.clone()).is_resolution());
        assert_eq!(apply_command(&mut a, command), CommandResult::Ignored);
        assert_eq!(a.get_balance(0), (749, held));
    }
    assert_eq!(a.ledger.get_view().channels[B.index()].closure, ClosureState::default());
    apply_command(&mut a, Command::DeliverOutcomes(B, create_outcomes(450..600)));
    assert_eq!(a.get_balance(0), (749, 0));
}

#[test]
fn destination_refuses_the_holds_that_a_readmitted_region_has_abandoned() {
    let mut a = TestRegion::new(A, &[0]);
    raise_alarm(&mut a);
    let mut b = approve_readmission(&mut a);
    b.submit(Request::Issue(create_supply_change(create_id(B, 0), 2)));
    b.submit(Request::Transfer(create_transfer(create_id(B, 0), create_id(A, 0), 2)));
    a.receive(&mut b, Stream::Holds);
    b.receive(&mut a, Stream::Outcomes);
    assert_eq!((a.get_balance(0), b.get_balance(0)), ((2, 0), (5, 0)));
}
