//! The compensation protocol between two regions.

use zledger_state::CommandResult;
use zledger_types::*;

use crate::region::*;

fn send(source: &mut TestRegion, payee_number: u64, amount: u64) -> Outcome {
    source.submit(Request::Transfer(create_transfer(
        create_id(A, 0),
        create_id(B, payee_number),
        amount,
    )))
}

fn is_ignored(region: &mut TestRegion, command: &Command) -> bool {
    let execution = region.apply(command.clone());
    execution.results.commands == [CommandResult::Ignored] && execution.header.events.size == 0
}

#[test]
fn refusal_delivered_three_times_is_refunded_once() {
    let (mut a, mut b) = (TestRegion::new(A, &[500]), TestRegion::new(B, &[]));
    assert_eq!(send(&mut a, 0, 100), Outcome::Held { sequence: 0 });
    b.receive(&mut a, Stream::Holds);
    a.submit(create_status_change(create_id(A, 0), AccountAction::Freeze));
    for _ in 0..3 {
        a.receive(&mut b, Stream::Outcomes);
        assert_eq!(a.get_balance(0), (500, 0));
    }
    b.submit(Request::OpenAccount(create_id(B, 0), get_euro()));
    b.receive(&mut a, Stream::Holds);
    assert_eq!(b.get_balance(0), (0, 0));
    assert_eq!(a.ledger.get_view().peers[B.index()].refunded_count, 1);
}

#[test]
fn delivery_needs_the_cursor_a_covering_head_and_no_alarm() {
    let (mut a, mut b) = (TestRegion::new(A, &[500]), TestRegion::new(B, &[0]));
    for amount in [1, 10, 100] {
        send(&mut a, 0, amount);
        a.add_signing_point();
    }
    let deliveries = a.list_deliveries(B, Stream::Holds);
    assert!(is_ignored(&mut b, &deliveries[0]), "no head covers it");
    b.record_head(&mut a);
    assert!(is_ignored(&mut b, &deliveries[1]), "it is above the cursor");
    assert!(!is_ignored(&mut b, &deliveries[0]));
    assert!(is_ignored(&mut b, &deliveries[0]), "it is below the cursor");
    let alarm = Alarm { region: A, kind: AlarmKind::Fork, evidence: Vec::new(), proof: None };
    b.apply(Command::Control(Control::RaiseAlarm(alarm.into())));
    assert!(is_ignored(&mut b, &deliveries[1]), "the channel is stopped");
    assert_eq!(b.get_balance(0), (1, 0));
}

#[test]
fn outage_stores_full_channel_batches_at_any_rate_of_signing_points() {
    let mut a = TestRegion::new(A, &[1000]);
    let set_link = |a: &mut TestRegion, mode, target_count| {
        let state = LinkState { mode, target_count, ..LinkState::default() };
        a.apply(Command::Control(Control::SetLinkState(B, state)));
        a.add_signing_point();
    };
    let list_sizes = |a: &TestRegion| {
        let deliveries = a.list_deliveries(B, Stream::Holds);
        Vec::from_iter(deliveries.iter().map(Command::get_weight))
    };
    set_link(&mut a, LinkMode::Autonomous, 0);
    for _ in 0..600 {
        send(&mut a, 0, 1);
        a.add_signing_point();
    }
    assert_eq!(list_sizes(&a), [256, 256]);
    set_link(&mut a, LinkMode::Autonomous, 512);
    assert_eq!(list_sizes(&a), [256, 256]);
    set_link(&mut a, LinkMode::Autonomous, 513);
    assert_eq!(list_sizes(&a), [256, 256, 88]);
    send(&mut a, 0, 1);
    set_link(&mut a, LinkMode::Reconciling, 601);
    assert_eq!(list_sizes(&a), [256, 256, 88, 1]);
    set_link(&mut a, LinkMode::Autonomous, 601);
    for time_ms in [5000, 5999, 6000, 8500] {
        a.time_ms = time_ms;
        send(&mut a, 0, 1);
    }
    assert_eq!(list_sizes(&a)[4..], [2, 1], "no channel batch spans two seconds");
}

#[test]
fn only_the_destination_applies_the_deadline() {
    let (mut a, mut b) = (TestRegion::new(A, &[500]), TestRegion::new(B, &[0]));
    let transfer = create_transfer(create_id(A, 0), create_id(B, 0), 100);
    for deadline_ms in [1500, 2500] {
        a.submit(Request::Transfer(Transfer {
            deadline_ms: Some(deadline_ms),
            ..transfer.clone()
        }));
    }
    (a.time_ms, b.time_ms) = (9000, 2000);
    b.receive(&mut a, Stream::Holds);
    assert_eq!(a.get_balance(0), (300, 200));
    a.receive(&mut b, Stream::Outcomes);
    assert_eq!([a.get_balance(0), b.get_balance(0)], [(400, 0), (100, 0)]);
}

#[test]
fn releases_are_the_runs_between_refunds() {
    let (mut a, mut b) = (TestRegion::new(A, &[500]), TestRegion::new(B, &[0]));
    for payee_number in [0, 0, 9, 9, 0] {
        send(&mut a, payee_number, 1);
    }
    b.receive(&mut a, Stream::Holds);
    a.record_head(&mut b);
    let block = Block { commands: b.list_deliveries(A, Stream::Outcomes), ..Block::default() };
    let mut ranges = Vec::new();
    a.execute(block.clone()).results.visit_events(&block, |event| {
        ranges.push(match event {
            Event::Release { first_sequence, count, .. } => ("release", first_sequence, count),
            Event::Refund { sequence, .. } => ("refund", sequence, 1),
            other => panic!("unexpected {other:?}"),
        });
    });
    assert_eq!(ranges, [("release", 0, 2), ("refund", 2, 1), ("refund", 3, 1), ("release", 4, 1)]);
}

#[test]
fn credit_that_is_not_yet_released_is_counted_once() {
    let (mut a, mut b) = (TestRegion::new(A, &[500]), TestRegion::new(B, &[0]));
    let before_hold = a.add_signing_point();
    send(&mut a, 0, 100);
    b.receive(&mut a, Stream::Holds);
    let totals = Cut(vec![Some(a.add_signing_point()), Some(b.add_signing_point())])
        .reconcile()
        .unwrap()
        .totals[&get_euro()];
    assert_eq!((totals.available, totals.held, totals.in_flight), (500, 100, 0));
    let inconsistent = Cut(vec![Some(before_hold), Some(b.add_signing_point())]);
    assert_eq!(inconsistent.reconcile(), Err(CutError::Inconsistent { from: A, to: B }));
}
