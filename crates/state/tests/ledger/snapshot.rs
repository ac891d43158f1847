//! Snapshots and frozen accounts, while execution continues.

use zledger_state::Ledger;
use zledger_types::*;

use crate::region::*;

fn pay(region: &mut TestRegion, payer_number: u64, payee: AccountId, amount: u64) {
    region.submit(Request::Transfer(create_transfer(create_id(A, payer_number), payee, amount)));
}

#[test]
fn loaded_snapshot_continues_with_the_same_heads() {
    let (mut a, mut b) = (TestRegion::new(A, &[1000; 20_000]), TestRegion::new(B, &[0]));
    (0..600).for_each(|number| pay(&mut a, number * 31, create_id(B, number % 2), 7));
    b.receive(&mut a, Stream::Holds);
    let (mut chunks, outbox) = (a.ledger.create_snapshot(), a.outbox.clone());
    let head = b.seal();
    let finish = |region: &mut TestRegion| {
        let control = Control::RecordHeads { head: head.clone(), dependencies: Vec::new() };
        region.apply(Command::Control(control));
        b.list_deliveries(A, Stream::Outcomes)
            .into_iter()
            .for_each(|command| _ = region.apply(command));
        pay(region, 19_999, create_id(A, 0), 1000);
        (region.seal(), region.get_balance(0), region.get_balance(31))
    };
    let expected = finish(&mut a);
    assert_eq!((expected.1, expected.2), ((1993, 0), (1000, 0)));

    let ledger = Ledger::load_snapshot(create_genesis(), || Ok(chunks.next().unwrap())).unwrap();
    assert_eq!(chunks.next(), None);
    assert_eq!(finish(&mut TestRegion { ledger, outbox, ..a }), expected);
}

#[test]
fn snapshot_whose_balances_differ_from_its_totals_is_refused() {
    let [honest, other] = [100, 101].map(|balance| {
        let mut region = TestRegion::new(A, &[balance]);
        region.seal();
        region.ledger.create_snapshot()
    });
    let mut chunks = honest.take(1).chain(other.skip(1));
    let error =
        Ledger::load_snapshot(create_genesis(), || Ok(chunks.next().unwrap())).err().unwrap();
    assert_eq!(error.to_string(), "the snapshot's balances differ from its totals");
}

#[test]
fn seals_and_scans_list_each_changed_account_once() {
    let mut region = TestRegion::new(A, &[10, 10, 10]);
    let height = region.seal().head.height();
    (0..2).for_each(|_| pay(&mut region, 0, create_id(A, 2), 1));
    let seal = region.execute(Block { is_sealed: true, ..Block::default() }).seal.unwrap();
    let scan = region.ledger.freeze_accounts().into_changed_since(height);
    pay(&mut region, 0, create_id(A, 1), 5);
    let balances: Vec<_> = scan.map(|account| (account.id.number(), account.available)).collect();
    assert_eq!(balances, [(0, 8), (2, 12)]);
    assert_eq!((seal.changes.previous_height, seal.changes.accounts.len()), (height, 2));
}
