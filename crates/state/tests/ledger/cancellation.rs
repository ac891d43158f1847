//! Cancellation and expiry of holds that are not in their channel's tree.

use std::sync::Arc;

use zledger_state::{CommandResult, Ledger};
use zledger_types::*;

use crate::region::*;

const TOO_LATE: Outcome = Outcome::Rejected(Reason::TooLate);

fn set_link(region: &mut TestRegion, mode: LinkMode, target_count: u64) {
    let state = LinkState { mode, target_count, ..LinkState::default() };
    region.apply(Command::Control(Control::SetLinkState(B, state)));
}

fn start_outage(balance: u64) -> TestRegion {
    let mut region = TestRegion::new(A, &[balance]);
    set_link(&mut region, LinkMode::Autonomous, 0);
    region
}

fn hold(region: &mut TestRegion, deadline_ms: Option<u64>) -> NumberedHold {
    let transfer = Transfer { deadline_ms, ..create_transfer(create_id(A, 0), create_id(B, 0), 1) };
    let outcome = region.submit(Request::Transfer(transfer.clone()));
    let Outcome::Held { sequence } = outcome else { panic!("{outcome:?}") };
    NumberedHold { sequence, transfer }
}

fn cancel(region: &mut TestRegion, hold: &NumberedHold) -> Outcome {
    region.submit(Request::Cancel(Box::new(hold.clone())))
}

pub fn stop_channel(regions: [&mut TestRegion; 2]) {
    for region in regions {
        let alarm =
            Alarm { region: B, kind: AlarmKind::Rollback, evidence: Vec::new(), proof: None };
        region.apply(Command::Control(Control::RaiseAlarm(Arc::new(alarm))));
    }
}

fn create_region(version: ProtocolVersion) -> TestRegion {
    let genesis = Genesis::with_protocol_version(create_genesis().regions().to_vec(), version);
    let ledger = Ledger::new(genesis.unwrap().into(), A);
    let mut region = TestRegion { ledger, ..TestRegion::new(A, &[]) };
    region.submit(Request::OpenAccount(create_id(A, 0), get_euro()));
    region.submit(Request::Issue(create_supply_change(create_id(A, 0), 1000)));
    region
}

/// Delivers the holds of `source` with their masks, as its gateway would.
pub fn receive_holds(destination: &mut TestRegion, source: &mut TestRegion) {
    destination.record_head(source);
    let masks = source.ledger.get_view().channels[B.index()].cancellations.masks.clone();
    for mut command in source.list_deliveries(B, Stream::Holds) {
        let Command::DeliverHolds(_, channel_batch) = &mut command else { unreachable!() };
        channel_batch.mask = masks.get_mask(channel_batch.first_sequence).copied().map(Box::new);
        destination.apply(command);
    }
}

#[test]
fn hold_can_be_cancelled_once_until_a_signing_point_adds_it_to_the_tree() {
    let (mut a, mut b) = (start_outage(1000), TestRegion::new(B, &[0]));
    let holds: Vec<_> = (0..600).map(|_| hold(&mut a, None)).collect();
    a.add_signing_point();
    // The first channel batch is closed, and the third is open.
    for index in [0, 255, 599] {
        assert_eq!(cancel(&mut a, &holds[index]), Outcome::Settled);
        assert_eq!(cancel(&mut a, &holds[index]), TOO_LATE);
    }
    assert_eq!(cancel(&mut a, &NumberedHold { sequence: 600, ..holds[0].clone() }), TOO_LATE);

    set_link(&mut a, LinkMode::Autonomous, 1);
    assert_eq!(cancel(&mut a, &holds[1]), Outcome::Settled, "no head has the flush yet");
    a.add_signing_point();
    assert_eq!(cancel(&mut a, &holds[254]), TOO_LATE);
    assert_eq!(cancel(&mut a, &holds[256]), Outcome::Settled);
    assert_eq!(a.get_balance(0), (405, 595));

    set_link(&mut a, LinkMode::Reconciling, 600);
    receive_holds(&mut b, &mut a);
    assert_eq!(cancel(&mut a, &holds[598]), TOO_LATE);
    let check_cut = |a: &mut TestRegion, b: &mut TestRegion| {
        let balances = Cut(vec![Some(a.add_signing_point()), Some(b.add_signing_point())])
            .reconcile()
            .unwrap();
        assert_eq!(
            (balances.corridors[0].refunded.count, balances.corridors[0].open.count),
            (5, 0)
        );
    };
    check_cut(&mut a, &mut b);
    a.receive(&mut b, Stream::Outcomes);
    check_cut(&mut a, &mut b);
    assert_eq!((a.get_balance(0), b.get_balance(0)), ((405, 0), (595, 0)));
    assert!(a.ledger.get_view().channels[B.index()].cancellations.masks.is_empty());
}

#[test]
fn mask_stays_until_its_whole_channel_batch_is_resolved() {
    let (mut a, mut b) = (TestRegion::new(A, &[1000]), TestRegion::new(B, &[0]));
    (0..100).for_each(|_| _ = hold(&mut a, None));
    a.add_signing_point();
    set_link(&mut a, LinkMode::Autonomous, 0);
    let holds: Vec<_> = (0..256).map(|_| hold(&mut a, None)).collect();
    assert_eq!(cancel(&mut a, &holds[0]), Outcome::Settled);
    set_link(&mut a, LinkMode::Reconciling, 356);
    receive_holds(&mut b, &mut a);
    a.record_head(&mut b);
    // The first outcome batch has 256 holds, and so ends within the second hold batch.
    let has_mask = b.list_deliveries(A, Stream::Outcomes).into_iter().map(|command| {
        a.apply(command);
        a.ledger.get_view().channels[B.index()].cancellations.masks.get_mask(100).is_some()
    });
    assert_eq!(Vec::from_iter(has_mask), [true, false]);
}

#[test]
fn only_an_overdue_hold_outside_the_tree_expires() {
    let mut a = TestRegion::new(A, &[10]);
    let sent = hold(&mut a, Some(1500));
    a.add_signing_point();
    set_link(&mut a, LinkMode::Autonomous, 0);
    let unsent = [Some(1500), Some(2000), None].map(|deadline_ms| hold(&mut a, deadline_ms));
    a.time_ms = 2000;
    let execution = a.apply(Command::ExpireHolds([&[sent], &unsent[..]].concat()));
    assert_eq!(
        execution.results.commands,
        [CommandResult::Expired(vec![false, true, false, false])]
    );
    assert_eq!((execution.header.events.size, a.get_balance(0)), (1, (7, 3)));
}

#[test]
fn restored_or_rolled_back_region_cancels_nothing() {
    let mut a = start_outage(10);
    let holds = [(); 2].map(|()| hold(&mut a, None));
    for (is_confirmed, expected) in [(false, TOO_LATE), (true, Outcome::Settled)] {
        a.apply(Command::Control(Control::SetHeadConfirmed(B, is_confirmed)));
        assert_eq!(cancel(&mut a, &holds[0]), expected);
    }
    let alarm = Alarm { region: A, kind: AlarmKind::Rollback, evidence: Vec::new(), proof: None };
    a.apply(Command::Control(Control::RaiseAlarm(Arc::new(alarm))));
    assert_eq!(cancel(&mut a, &holds[1]), TOO_LATE);
}

#[test]
fn outcome_that_credits_a_cancelled_hold_is_ignored() {
    let (mut a, mut b) = (start_outage(10), TestRegion::new(B, &[0]));
    let holds = [(); 2].map(|()| hold(&mut a, None));
    cancel(&mut a, &holds[1]);
    set_link(&mut a, LinkMode::Reconciling, 2);
    b.receive(&mut a, Stream::Holds);
    a.receive(&mut b, Stream::Outcomes);
    assert_eq!(
        (a.get_balance(0), a.ledger.get_view().peers[B.index()].resolved_count),
        ((9, 1), 0)
    );
}

#[test]
fn heal_adds_a_long_backlog_to_the_tree_over_several_signing_points_and_a_restart() {
    let mut a = start_outage(5000 * 256);
    // The last hold of each of 5000 channel batches.
    let holds = Vec::from_iter((0..5000).map(|_| {
        let transfer = create_transfer(create_id(A, 0), create_id(B, 0), 1);
        let block = Block { requests: vec![Request::Transfer(transfer); 255], ..Block::default() };
        a.ledger.execute(&block, &mut a.outbox).unwrap();
        hold(&mut a, None)
    }));
    cancel(&mut a, &holds[4998]);
    set_link(&mut a, LinkMode::Reconciling, 5000 * 256);
    assert_eq!(a.add_signing_point().head.channels[B.index()].holds.size, 4096);

    let chunks = a.ledger.create_snapshot().encode_chunks(0).into_iter().map(Ok);
    let ledger = Ledger::load_snapshot(create_genesis(), chunks, None).unwrap();
    let mut restarted = TestRegion { ledger, outbox: a.outbox.clone(), ..a };
    let [expected, actual] = [&mut a, &mut restarted].map(|region| {
        let outcomes = [4095, 4096, 4998].map(|index| cancel(region, &holds[index]));
        assert_eq!(outcomes, [TOO_LATE, Outcome::Settled, TOO_LATE]);
        region.add_signing_point()
    });
    assert_eq!((&actual, actual.head.channels[B.index()].holds.size), (&expected, 5000));
}

#[test]
fn cancelled_hold_is_not_the_oldest_but_keeps_its_share_of_the_outbox() {
    let mut a = start_outage(1000);
    let holds: Vec<_> = (0..300).map(|_| hold(&mut a, None)).collect();
    let last = hold(&mut a, Some(u64::MAX));
    let find_oldest = |a: &TestRegion| {
        let mut report = a.ledger.draft_bank_report(None).complete(&a.outbox).unwrap();
        report.rows.remove(0).oldest_hold.map(|hold| hold.transfer)
    };
    holds.iter().for_each(|hold| _ = cancel(&mut a, hold));
    assert_eq!(find_oldest(&a), Some(last.transfer.clone()));
    cancel(&mut a, &last);
    assert_eq!(find_oldest(&a), None);
    assert_eq!(a.ledger.get_view().channels[B.index()].buffered_counts, [(BankId(1), 301)]);
}

#[test]
fn final_outcomes_do_not_refund_a_cancelled_hold_again() {
    let (mut a, mut b) = (start_outage(10), TestRegion::new(B, &[0]));
    let holds = [(); 3].map(|()| hold(&mut a, None));
    assert_eq!(cancel(&mut a, &holds[0]), Outcome::Settled);
    stop_channel([&mut a, &mut b]);
    a.add_signing_point();
    a.apply(Command::DeliverFinalOutcomes(
        b.add_signing_point(),
        OutcomeBatch::refuse_undecided(0, 2),
        0,
    ));
    assert_eq!(a.get_balance(0), (9, 1), "hold 2 is still open");
}

#[test]
fn final_outcomes_behind_a_skipped_hold_do_not_refund_a_cancelled_hold_again() {
    let (mut a, mut b) = (start_outage(10), TestRegion::new(B, &[0]));
    let holds = [(); 5].map(|()| hold(&mut a, None));
    for index in [0, 2, 4] {
        assert_eq!(cancel(&mut a, &holds[index]), Outcome::Settled);
    }
    stop_channel([&mut a, &mut b]);
    a.add_signing_point();
    let final_head = b.add_signing_point();
    for (first_sequence, count, skipped_count) in [(2, 2, 2), (4, 1, 0)] {
        let outcomes = OutcomeBatch::refuse_undecided(first_sequence, count);
        let command = Command::DeliverFinalOutcomes(final_head.clone(), outcomes, skipped_count);
        let result = a.apply(command).results.commands.remove(0);
        assert_eq!(result.get_resolution().unwrap().1, [0]);
        a.add_signing_point();
        let chunks = a.ledger.create_snapshot().encode_chunks(0).into_iter().map(Ok);
        a.ledger = Ledger::load_snapshot(create_genesis(), chunks, None).unwrap();
    }
    assert_eq!(a.get_balance(0), (9, 1), "only hold 1 is open");
    let head = &a.add_signing_point().head;
    let channel = &head.channels[B.index()];
    assert_eq!((channel.resolved_count, channel.count_endings()), (0, 3));
    assert_eq!(channel.cancelled[&get_euro()].count, 1);
    let report = a.ledger.draft_bank_report(None).complete(&a.outbox).unwrap();
    assert!(report.is_covered_by(Some(head)) && report.rows[0].oldest_hold.is_some());
}

#[test]
fn final_outcomes_neither_release_a_cancelled_hold_nor_end_a_cancellable_one() {
    let (mut a, mut b) = (start_outage(1000), TestRegion::new(B, &[0]));
    let holds = Vec::from_iter((0..256).map(|_| hold(&mut a, None)));
    stop_channel([&mut a, &mut b]);
    let mut final_head = b.add_signing_point();
    let refund = OutcomeBatch::refuse_undecided(0, 1);
    let execution = a.apply(Command::DeliverFinalOutcomes(final_head.clone(), refund, 0));
    assert_eq!(execution.results.commands, [CommandResult::Ignored]);
    assert_eq!(cancel(&mut a, &holds[0]), Outcome::Settled);

    a.add_signing_point();
    assert_eq!(cancel(&mut a, &holds[1]), TOO_LATE);
    Arc::make_mut(&mut final_head).head.channels[A.index()].decided_count = 1;
    let release = OutcomeBatch { first_sequence: 0, count: 1, refusals: Vec::new() };
    let execution = a.apply(Command::DeliverFinalOutcomes(final_head, release, 0));
    assert_eq!(execution.results.commands, [CommandResult::Ignored]);
    assert_eq!(a.get_balance(0), (745, 255));
}

#[test]
fn released_versions_add_a_full_channel_batch_to_the_tree_and_cancel_nothing() {
    for (version, expected) in
        [(1, (2, TOO_LATE)), (2, (1, TOO_LATE)), (3, (1, TOO_LATE)), (4, (0, Outcome::Settled))]
    {
        let mut a = create_region(ProtocolVersion(version));
        set_link(&mut a, LinkMode::Autonomous, 0);
        let holds = Vec::from_iter((0..257).map(|_| {
            a.time_ms += 1000;
            hold(&mut a, Some(u64::MAX))
        }));
        let tree_size = a.add_signing_point().head.channels[B.index()].holds.size;
        assert_eq!((tree_size, cancel(&mut a, &holds[256])), expected, "version {version}");
    }
}

fn activate_version_4(region: &mut TestRegion, command_number: u8) {
    let (id, operator) = (TransferId([command_number; 16]), Default::default());
    let action = AdminAction::ActivateProtocolVersion(ProtocolVersion::V4);
    let request = Request::Administer(AdminRequest { id, operator, action }.into());
    assert_eq!(region.submit(request), Outcome::Settled);
}

#[test]
fn activation_of_version_4_refunds_no_hold_until_the_head_is_confirmed() {
    let mut a = create_region(ProtocolVersion::V3);
    set_link(&mut a, LinkMode::Autonomous, 0);
    let old = hold(&mut a, Some(1500));
    a.time_ms = 2000;
    activate_version_4(&mut a, 1);
    // A bank can resend a transfer that a lost block has sent.
    let new = hold(&mut a, None);
    a.apply(Command::ExpireHolds(vec![old.clone()]));
    assert_eq!([&old, &new].map(|hold| cancel(&mut a, hold)), [TOO_LATE; 2]);
    assert_eq!(a.get_balance(0), (998, 2));

    a.apply(Command::Control(Control::SetHeadConfirmed(B, true)));
    activate_version_4(&mut a, 2);
    assert_eq!([&old, &new].map(|hold| cancel(&mut a, hold)), [Outcome::Settled; 2]);
}

#[test]
fn activation_of_version_4_enables_the_expiry_of_the_open_channel_batch() {
    let mut a = create_region(ProtocolVersion::V3);
    set_link(&mut a, LinkMode::Autonomous, 0);
    let holds = [Some(1500), None].map(|deadline_ms| hold(&mut a, deadline_ms));
    let get_view = |a: &TestRegion| a.ledger.get_view().channels[B.index()].cancellations.clone();
    assert!(!get_view(&a).has_deadlines);

    a.time_ms = 2000;
    activate_version_4(&mut a, 1);
    a.apply(Command::Control(Control::SetHeadConfirmed(B, true)));
    a.add_signing_point();
    assert_eq!(get_view(&a).overdue_holds, holds[..1]);

    // The expirer must still read the channel batch after it has become full.
    (0..MAX_CHANNEL_BATCH_SIZE).for_each(|_| _ = hold(&mut a, None));
    a.add_signing_point();
    assert!(get_view(&a).has_deadlines);
    a.apply(Command::ExpireHolds(holds[..1].to_vec()));
    assert_eq!(a.get_balance(0), (743, 257));
}

#[test]
fn state_digest_covers_the_unsent_holds_only_from_version_4() {
    for (version, is_covered) in [(ProtocolVersion::V3, false), (ProtocolVersion::V4, true)] {
        let [first, second] = [false, true].map(|is_confirmed| {
            let mut a = create_region(version);
            a.apply(Command::Control(Control::SetHeadConfirmed(B, is_confirmed)));
            a.add_signing_point();
            a.ledger.compute_state_digest()
        });
        assert_eq!(first != second, is_covered, "version {version}");
    }
}
