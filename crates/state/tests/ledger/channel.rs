//! The compensation protocol between two regions.

use zledger_state::{CommandResult, Ledger};
use zledger_types::encoding::Format;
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
}

#[test]
fn channel_batch_closes_at_256_kib_of_details_and_is_stored_compressed() {
    let (mut a, mut b) = (TestRegion::new(A, &[1000]), TestRegion::new(B, &[0]));
    let transfer = create_transfer(create_id(A, 0), create_id(B, 0), 1);
    let lengths = [4096; 63].into_iter().chain([4095, 0, 1]).chain([4096; 65]);
    let requests = lengths.map(|length| {
        let details = TransferDetails::Open { salt: [1; 16], text: "x".repeat(length).into() };
        let transfer = transfer.clone();
        Request::Transfer(if length == 0 { transfer } else { transfer.with_details(details) })
    });
    a.execute(Block { requests: requests.collect(), ..Block::default() });
    let tree = a.add_signing_point().head.channels[B.index()].holds;
    let deliveries = a.list_deliveries(B, Stream::Holds);
    assert_eq!(Vec::from_iter(deliveries.iter().map(Command::get_weight)), [66, 64, 1]);
    let leaves = deliveries.iter().map(|command| command.get_holds().unwrap().1.compute_hash());
    assert_eq!(tree.root, zledger_merkle::compute_root(&Vec::from_iter(leaves)));
    let stored = a.outbox.get_channel_batches(B, Stream::Holds);
    assert!(stored.iter().all(|bytes| bytes.len() < 20 << 10));
    b.receive(&mut a, Stream::Holds);
    a.receive(&mut b, Stream::Outcomes);
    assert_eq!([a.get_balance(0), b.get_balance(0)], [(869, 0), (131, 0)]);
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

/// Holds one transfer at each of `times_ms` during an outage, and returns their parcel's encoding.
fn hold_during_outage(source: &mut TestRegion, times_ms: &[u64]) -> Vec<u8> {
    let state = LinkState { mode: LinkMode::Autonomous, ..LinkState::default() };
    source.apply(Command::Control(Control::SetLinkState(B, state)));
    for &time_ms in times_ms {
        source.time_ms = time_ms;
        send(source, 0, 1);
        source.add_signing_point();
        let chunks = source.ledger.create_snapshot().encode_chunks(0).into_iter().map(Ok);
        source.ledger = Ledger::load_snapshot(create_genesis(), chunks, None).unwrap();
    }
    source.apply(Command::Control(Control::SetLinkState(B, LinkState::default())));
    source.add_signing_point();
    source.outbox.get_channel_batches(B, Stream::Holds)[0].to_vec()
}

#[test]
fn parcel_of_an_outage_has_the_time_of_each_hold() {
    let after_reset = LedgerTime { epoch: 1, unix_ms: 1500 }.pack();
    let times_ms = [2000, 2000, 32_000, 32_000, 14_400_000, after_reset];
    let bytes = hold_during_outage(&mut TestRegion::new(A, &[500]), &times_ms);
    let channel_batch = HoldBatch::decode_canonical(&bytes).unwrap();
    assert_eq!(
        std::array::from_fn(|index| channel_batch.get_time_ms(index)),
        times_ms.map(get_unix_ms)
    );
}

#[test]
fn parcel_of_an_outage_keeps_its_bytes_at_version_2() {
    let regions = create_genesis().regions().to_vec();
    let genesis = Genesis::with_protocol_version(regions, ProtocolVersion::V2).unwrap();
    let mut a = TestRegion { ledger: Ledger::new(genesis.into(), A), ..TestRegion::new(A, &[]) };
    a.submit(Request::OpenAccount(create_id(A, 0), get_euro()));
    a.submit(Request::Issue(create_supply_change(create_id(A, 0), 2)));
    let transfers = vec![create_transfer(create_id(A, 0), create_id(B, 0), 1); 2];
    let expected = HoldBatch { time_ms: 2000, transfers, ..HoldBatch::default() };
    assert_eq!(hold_during_outage(&mut a, &[2000, 32_000]), expected.encode());
}

fn raise_alarm(region: &mut TestRegion, subject: RegionId) {
    let alarm = Alarm { region: subject, kind: AlarmKind::Rollback, evidence: vec![], proof: None };
    region.apply(Command::Control(Control::RaiseAlarm(alarm.into())));
}

#[test]
fn stopped_channel_ends_holds_only_as_a_final_head_allows() {
    let (mut a, mut b) = (TestRegion::new(A, &[500]), TestRegion::new(B, &[0]));
    send(&mut a, 0, 1);
    b.receive(&mut a, Stream::Holds);
    send(&mut a, 0, 10);
    let open_head = b.add_signing_point();
    raise_alarm(&mut b, B);
    b.receive(&mut a, Stream::Holds);
    assert_eq!(b.get_balance(0), (1, 0), "a delivery followed the region's own alarm");

    let final_head = b.add_signing_point();
    let release = |first_sequence, count| OutcomeBatch { first_sequence, count, refusals: vec![] };
    let deliver =
        |channel_batch| Command::DeliverFinalOutcomes(final_head.clone(), channel_batch, 0);
    assert!(is_ignored(&mut a, &deliver(release(0, 1))), "the source has no alarm");
    raise_alarm(&mut a, B);
    assert!(is_ignored(&mut a, &Command::DeliverFinalOutcomes(open_head, release(0, 1), 0)));
    assert!(is_ignored(&mut a, &deliver(release(0, 2))), "hold 1 is undecided");
    assert!(!is_ignored(&mut a, &deliver(release(0, 1))));
    assert!(is_ignored(&mut a, &deliver(release(1, 1))), "hold 1 is undecided");
    assert!(is_ignored(&mut a, &deliver(OutcomeBatch::refuse_undecided(1, 2))));
    for _ in 0..2 {
        a.apply(deliver(OutcomeBatch::refuse_undecided(1, 1)));
        assert_eq!(a.get_balance(0), (499, 0));
    }
}

#[test]
fn skipped_holds_stay_open_in_heads_reports_and_snapshots() {
    let (mut a, mut b) = (TestRegion::new(A, &[500]), TestRegion::new(B, &[0]));
    for amount in [1, 2, 4, 8, 16, 32] {
        send(&mut a, 0, amount);
        a.add_signing_point();
    }
    [&mut a, &mut b].into_iter().for_each(|region| raise_alarm(region, B));
    let final_head = b.add_signing_point();
    let refund = |first_sequence, count, skipped_count| {
        let channel_batch = OutcomeBatch::refuse_undecided(first_sequence, count);
        Command::DeliverFinalOutcomes(final_head.clone(), channel_batch, skipped_count)
    };
    assert!(is_ignored(&mut a, &refund(2, 1, 1)), "the refund of hold 0 is missing");
    for command in [refund(0, 1, 0), refund(2, 2, 1), refund(5, 1, 1)] {
        assert!(!is_ignored(&mut a, &command));
        a.add_signing_point();
        let chunks = a.ledger.create_snapshot().encode_chunks(0).into_iter().map(Ok);
        a.ledger = zledger_state::Ledger::load_snapshot(create_genesis(), chunks, None).unwrap();
        assert!(is_ignored(&mut a, &command));
    }
    assert!(is_ignored(&mut a, &refund(1, 1, 0)), "a skipped hold never ends");
    assert_eq!(a.get_balance(0), (482, 18));
    let view = a.ledger.get_view();
    assert_eq!(Vec::from_iter((0..6).filter(|&it| !view.is_resolved(B, it))), [1, 4]);
    let head = &a.add_signing_point().head;
    assert_eq!((head.channels[1].resolved_count, head.channels[1].count_endings()), (1, 4));
    let report = a.ledger.draft_bank_report(None).complete(&a.outbox).unwrap();
    assert!(head.is_valid(2) && report.is_covered_by(Some(head)));
    assert_eq!(report.rows[0].oldest_hold.as_ref().unwrap().transfer.amount.get(), 2);
}

#[test]
fn bank_report_omits_the_holds_that_ended_behind_a_skipped_one() {
    let (mut a, mut b) = (TestRegion::new(A, &[500]), TestRegion::new(B, &[0]));
    let [second, third] = [2, 3].map(|bank| AccountId::new(A, BankId(bank), 0).unwrap());
    for payer in [second, third] {
        a.submit(Request::OpenAccount(payer, get_euro()));
        a.submit(Request::Issue(create_supply_change(payer, 100)));
    }
    for (payer, amount) in [(create_id(A, 0), 1), (second, 2), (third, 4), (third, 8)] {
        a.submit(Request::Transfer(create_transfer(payer, create_id(B, 0), amount)));
    }
    a.add_signing_point();
    [&mut a, &mut b].into_iter().for_each(|region| raise_alarm(region, B));
    a.apply(Command::DeliverFinalOutcomes(
        b.add_signing_point(),
        OutcomeBatch::refuse_undecided(1, 2),
        1,
    ));
    let report = a.ledger.draft_bank_report(None).complete(&a.outbox).unwrap();
    let amounts = report.rows.iter().map(|it| Some(it.oldest_hold.as_ref()?.transfer.amount.get()));
    assert_eq!(Vec::from_iter(amounts), [Some(1), None, Some(8)]);
}
