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

/// Delivers the holds of `source` with their masks, as its gateway would.
fn receive_holds(destination: &mut TestRegion, source: &mut TestRegion) {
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
    let mut a = start_outage(5000);
    let holds = Vec::from_iter((0..5000).map(|_| {
        a.time_ms += 1000;
        hold(&mut a, None)
    }));
    cancel(&mut a, &holds[4998]);
    set_link(&mut a, LinkMode::Reconciling, 5000);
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
    for region in [&mut a, &mut b] {
        let alarm =
            Alarm { region: B, kind: AlarmKind::Rollback, evidence: Vec::new(), proof: None };
        region.apply(Command::Control(Control::RaiseAlarm(Arc::new(alarm))));
    }
    a.add_signing_point();
    a.apply(Command::DeliverFinalOutcomes(
        b.add_signing_point(),
        OutcomeBatch::refuse_undecided(0, 2),
        0,
    ));
    assert_eq!(a.get_balance(0), (9, 1), "hold 2 is still open");
}
