//! The outcome of each request within one region.

use zledger_types::Outcome::{Rejected, Settled};
use zledger_types::*;

use crate::region::*;

#[test]
fn rejected_transfer_names_its_cause_and_changes_nothing() {
    let mut region = TestRegion::new(A, &[100, 0, 0, 0]);
    let [payer, payee, frozen, closed, dollars, unknown] =
        [0, 1, 2, 3, 4, 5].map(|n| create_id(A, n));
    region.submit(create_status_change(frozen, AccountAction::Freeze));
    region.submit(create_status_change(closed, AccountAction::Close));
    region.submit(Request::OpenAccount(dollars, "USD".parse().unwrap()));
    let late = Transfer { deadline_ms: Some(999), ..create_transfer(payer, payee, 1) };
    for (transfer, reason) in [
        (create_transfer(payer, payee, 101), Reason::InsufficientFunds),
        (create_transfer(payer, frozen, 1), Reason::AccountFrozen),
        (create_transfer(frozen, payee, 1), Reason::AccountFrozen),
        (create_transfer(payer, closed, 1), Reason::AccountClosed),
        (create_transfer(payer, dollars, 1), Reason::CurrencyMismatch),
        (create_transfer(payer, unknown, 1), Reason::AccountNotFound),
        (late, Reason::DeadlineExpired),
    ] {
        assert_eq!(region.submit(Request::Transfer(transfer)), Rejected(reason));
    }
    assert_eq!([region.get_balance(0), region.get_balance(1)], [(100, 0), (0, 0)]);
}

#[test]
fn floor_rejects_a_local_transfer_or_a_hold_that_would_leave_less() {
    for (payee, held_amount) in [(create_id(A, 1), 0), (create_id(B, 0), 60)] {
        let mut region = TestRegion::new(A, &[100, 0]);
        let mut submit_transfer = |payee, amount, floor| {
            let floor = BalanceFloor { min_available: Amount::new(floor).unwrap(), text: None };
            let reference = Some(Reference::Floor(floor.into()).into());
            let transfer = create_transfer(create_id(A, 0), payee, amount);
            region.submit(Request::Transfer(Transfer { reference, ..transfer }))
        };
        let (rejection, max) = (Rejected(Reason::InsufficientFunds), Amount::MAX.get());
        assert_eq!(submit_transfer(payee, 60, 41), rejection);
        assert_eq!(submit_transfer(payee, max, max), rejection);
        assert_eq!(submit_transfer(create_id(A, 404), 60, 41), rejection);
        assert!(!matches!(submit_transfer(payee, 60, 40), Rejected(_)));
        assert_eq!(submit_transfer(payee, 1, 40), rejection);
        assert_eq!(region.get_balance(0), (40, held_amount));
    }
}

#[test]
fn payer_without_funds_learns_nothing_about_the_payee() {
    let mut region = TestRegion::new(A, &[0, 0, 0, 0]);
    let [payer, open, frozen, closed, dollars, unknown] =
        [0, 1, 2, 3, 4, 5].map(|n| create_id(A, n));
    region.submit(create_status_change(frozen, AccountAction::Freeze));
    region.submit(create_status_change(closed, AccountAction::Close));
    region.submit(Request::OpenAccount(dollars, "USD".parse().unwrap()));
    for payee in [open, frozen, closed, dollars, unknown] {
        let outcome = region.submit(Request::Transfer(create_transfer(payer, payee, 1)));
        assert_eq!(outcome, Rejected(Reason::InsufficientFunds), "{payee:?}");
    }
}

#[test]
fn account_closes_only_when_empty_and_never_reopens() {
    let mut region = TestRegion::new(A, &[5]);
    let account = create_id(A, 0);
    let close = create_status_change(account, AccountAction::Close);
    assert_eq!(region.submit(close.clone()), Rejected(Reason::AccountNotEmpty));
    assert_eq!(region.submit(Request::Redeem(create_supply_change(account, 5))), Settled);
    assert_eq!(region.submit(close), Settled);
    let reopen = Request::OpenAccount(account, get_euro());
    assert_eq!(region.submit(reopen), Rejected(Reason::AccountClosed));
}

#[test]
fn supply_cap_limits_net_issuance() {
    let mut region = TestRegion::new(A, &[Amount::MAX.get()]);
    let change = create_supply_change(create_id(A, 0), 1);
    assert_eq!(region.submit(Request::Issue(change.clone())), Rejected(Reason::SupplyCapExceeded));
    assert_eq!(region.submit(Request::Redeem(change.clone())), Settled);
    assert_eq!(region.submit(Request::Issue(change)), Settled);
}

#[test]
fn bulk_issuance_funds_all_accounts_or_none() {
    let mut region = TestRegion::new(A, &[0, 0]);
    let create_issuance = |numbers: &[u64], amount| {
        let items = numbers.iter().map(|&number| (create_id(A, number), amount)).collect();
        Request::IssueBulk(BulkIssuance { id: TransferId([0; 16]), currency: get_euro(), items })
    };
    let seven = Amount::new(7).unwrap();
    assert_eq!(region.submit(create_issuance(&[0, 9], seven)), Rejected(Reason::AccountNotFound));
    let excess = create_issuance(&[0; 40], Amount::MAX);
    assert_eq!(region.submit(excess), Rejected(Reason::SupplyCapExceeded));
    assert_eq!(region.submit(create_issuance(&[0, 1, 0], seven)), Settled);
    assert_eq!([region.get_balance(0), region.get_balance(1)], [(14, 0), (7, 0)]);
}

#[test]
fn headers_form_a_chain_whose_time_never_decreases() {
    let mut region = TestRegion::new(A, &[]);
    let first = region.execute(Block::default());
    region.time_ms = 5;
    let second = region.execute(Block::default()).header;
    assert_eq!(first.header.previous, create_genesis().id());
    assert_eq!((second.height, second.previous, second.time_ms), (2, first.header_hash, 1000));
}
