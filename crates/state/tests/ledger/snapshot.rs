//! Snapshots and frozen accounts, while execution continues.

use std::io;

use zledger_state::Ledger;
use zledger_types::*;

use crate::region::*;

fn send_payment(region: &mut TestRegion, payer_number: u64, payee: AccountId, amount: u64) {
    region.submit(Request::Transfer(create_transfer(create_id(A, payer_number), payee, amount)));
}

fn load_chunks(base: Vec<Vec<u8>>, delta: Option<Vec<Vec<u8>>>) -> io::Result<Ledger> {
    let list_chunks = |chunks: Vec<_>| chunks.into_iter().map(Ok);
    Ledger::load_snapshot(create_genesis(), list_chunks(base), delta.map(list_chunks))
}

#[test]
fn loaded_snapshot_continues_with_the_same_heads() {
    let (mut a, mut b) = (TestRegion::new(A, &[1000; 20_000]), TestRegion::new(B, &[0]));
    (0..600).for_each(|number| send_payment(&mut a, number * 31, create_id(B, number % 2), 7));
    b.receive(&mut a, Stream::Holds);
    let (snapshot, outbox) = (a.ledger.create_snapshot(), a.outbox.clone());
    let head = b.add_signing_point();
    let finish = |region: &mut TestRegion| {
        let control = Control::RecordHeads { head: head.clone(), dependencies: Vec::new() };
        region.apply(Command::Control(control));
        b.list_deliveries(A, Stream::Outcomes)
            .into_iter()
            .for_each(|command| _ = region.apply(command));
        send_payment(region, 19_999, create_id(A, 0), 1000);
        (region.add_signing_point(), region.get_balance(0), region.get_balance(31))
    };
    let expected = finish(&mut a);
    assert_eq!((expected.1, expected.2), ((1993, 0), (1000, 0)));

    let ledger = load_chunks(snapshot.encode_chunks(0), None).unwrap();
    assert_eq!(finish(&mut TestRegion { ledger, outbox, ..a }), expected);
}

#[test]
fn snapshot_whose_balances_differ_from_its_totals_is_refused() {
    let [honest, other] = [100, 101].map(|balance| {
        let mut region = TestRegion::new(A, &[balance]);
        region.add_signing_point();
        region.ledger.create_snapshot().encode_chunks(0)
    });
    let error = load_chunks(vec![honest[0].clone(), other[1].clone()], None).err().unwrap();
    assert_eq!(error.to_string(), "the snapshot's balances differ from its totals");
}

#[test]
fn base_and_delta_load_the_same_state_as_a_new_base() {
    // Two threads load this many accounts, and the new ones fill the last range and start another.
    let mut region = TestRegion::new(A, &vec![1000; 147_400]);
    let base_height = region.add_signing_point().head.height();
    let base = region.ledger.create_snapshot().encode_chunks(0);
    (0..1000)
        .for_each(|number| send_payment(&mut region, number * 97, create_id(A, number % 3), 5));
    for number in 200_000..200_100 {
        region.submit(Request::OpenAccount(create_id(A, number), get_euro()));
        send_payment(&mut region, 0, create_id(A, number), 1);
    }
    region.add_signing_point();
    let snapshot = region.ledger.create_snapshot();
    assert!((500..2000).contains(&snapshot.estimate_changed_count(base_height)));
    let delta = snapshot.encode_chunks(base_height);
    assert!(delta.concat().len() < base.concat().len() / 50);

    let mut ledger = load_chunks(base.clone(), Some(delta.clone())).unwrap();
    let expected = region.ledger.create_snapshot().encode_chunks(0);
    assert!(ledger.create_snapshot().encode_chunks(0) == expected);
    for id in (0..200_200).map(|number| create_id(A, number)) {
        assert_eq!(ledger.get_account(id), region.ledger.get_account(id));
    }

    let error = load_chunks(delta.clone(), None).err().unwrap();
    assert_eq!(
        error.to_string(),
        format!("the snapshot has base height {base_height}, expected 0")
    );
    assert!(load_chunks(expected, Some(delta.clone())).is_err());
    assert!(load_chunks(base[..5].to_vec(), Some(delta)).is_err());
}

#[test]
fn signing_points_and_scans_list_each_changed_account_once() {
    let mut region = TestRegion::new(A, &[10, 10, 10]);
    let height = region.add_signing_point().head.height();
    (0..2).for_each(|_| send_payment(&mut region, 0, create_id(A, 2), 1));
    let signing_point =
        region.execute(Block { is_signing_point: true, ..Block::default() }).signing_point.unwrap();
    let scan = region.ledger.freeze_accounts().into_changed_since(height);
    send_payment(&mut region, 0, create_id(A, 1), 5);
    let balances: Vec<_> = scan.map(|account| (account.id.number(), account.available)).collect();
    assert_eq!(balances, [(0, 8), (2, 12)]);
    assert_eq!(
        (signing_point.changes.previous_height, signing_point.changes.accounts.len()),
        (height, 2)
    );
}
