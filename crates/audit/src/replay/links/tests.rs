use std::borrow::Cow;

use zledger_types::{
    AccountId, Amount, BankId, BlockHeader, Reason, Reference, RegionId, Request, ReturnContent,
    ReturnDetails, TransferId,
};

use super::*;

const ORIGINAL_POSITION: Position = Position { height: 2, index: 0 };
const HELD: Outcome = Outcome::Held { sequence: 0 };
const UNFUNDED: Outcome = Outcome::Rejected(Reason::InsufficientFunds);

fn create_account(bank: u16) -> AccountId {
    AccountId::new(RegionId(0), BankId(bank), 1).unwrap()
}

fn create_original() -> Transfer {
    Transfer {
        id: TransferId([1; 16]),
        debit_account: create_account(1),
        credit_account: create_account(2),
        amount: Amount::new(100).unwrap(),
        currency: "EUR".parse().unwrap(),
        reference: None,
        deadline_ms: None,
    }
}

/// Every return states that all of the original is still returnable.
fn create_return(amount: u64, original_position: Position) -> Transfer {
    let content = ReturnContent {
        return_id: "R".into(),
        reason_code: None,
        text: None,
        payment: None,
        is_flagged: false,
    };
    let original_id = create_original().id;
    let details = ReturnDetails {
        original_id,
        original_position,
        number: 1,
        returnable_amount: 100,
        content,
    };
    Transfer {
        id: TransferId([2; 16]),
        debit_account: create_account(2),
        credit_account: create_account(1),
        amount: Amount::new(amount).unwrap(),
        reference: Some(Reference::Return(details.into()).into()),
        ..create_original()
    }
}

fn create_request(transfer: Transfer, outcome: Outcome) -> Event<'static> {
    Event::Request { request: Cow::Owned(Request::Transfer(transfer)), outcome }
}

fn create_refund(transfer: Transfer) -> Event<'static> {
    Event::Refund { sequence: 0, transfer: Cow::Owned(transfer), reason: Reason::AccountFrozen }
}

/// Checks a history of one page per event: another transfer, the original with `outcome`, and `events`.
fn find_violation(outcome: Outcome, events: &[Event<'static>]) -> Option<String> {
    find_violation_with_rebuild(outcome, events, 0)
}

/// The first `rebuilt_count` of `events` are in a rebuild.
fn find_violation_with_rebuild(
    outcome: Outcome,
    events: &[Event<'static>],
    rebuilt_count: u64,
) -> Option<String> {
    check_history(outcome, events, rebuilt_count, ProtocolVersion::V4).err()
}

fn check_history(
    outcome: Outcome,
    events: &[Event<'static>],
    rebuilt_count: u64,
    version: ProtocolVersion,
) -> Result<Vec<ExcessReturn>, String> {
    let directory = tempfile::tempdir().unwrap();
    let mut spill = Spill::open(directory.path(), 1, &[]).unwrap();
    let mut export = RecordFile::open_for_append(&directory.path().join("export"), 0).unwrap();
    let other = Transfer { id: TransferId([9; 16]), ..create_original() };
    let start =
        [create_request(other, Outcome::Settled), create_request(create_original(), outcome)];
    for (height, event) in (1..).zip(start.iter().chain(events)) {
        let header = BlockHeader {
            region: RegionId(0),
            height,
            previous: Default::default(),
            time_ms: 0,
            is_signing_point: false,
            events: zledger_merkle::Frontier::default().head(),
        };
        let page = BlockPage(vec![ExportedBlock { header, events: vec![event.clone()] }]);
        let is_rebuilt = (3..3 + rebuilt_count).contains(&height);
        record_links(&page.0[0], is_rebuilt, version, &mut spill).unwrap();
        record_page(&page.0, export.get_length(), &mut spill).unwrap();
        export.append(&page.encode()).unwrap();
    }
    match check_links(&export, &spill, 0) {
        Ok(excess_returns) => Ok(excess_returns),
        Err(Fault::Rule(cause)) => Err(cause),
        Err(_) => panic!("the check did not complete"),
    }
}

#[test]
fn returns_may_reach_the_original_but_never_exceed_it() {
    let pay_back = |amount| create_request(create_return(amount, ORIGINAL_POSITION), HELD);
    let refund = create_refund(create_return(60, ORIGINAL_POSITION));
    let valid = [pay_back(60), pay_back(40), refund.clone(), pay_back(60)];
    assert_eq!(find_violation(Outcome::Settled, &valid), None);
    let violation = find_violation(Outcome::Settled, &[pay_back(60), pay_back(41), refund]);
    assert!(violation.unwrap().contains("exceed it"));
}

#[test]
fn return_must_reverse_the_credit_that_it_names() {
    let valid = create_return(1, ORIGINAL_POSITION);
    let mut cases = vec![
        (UNFUNDED, valid.clone()),
        (HELD, valid.clone()),
        (Outcome::Settled, Transfer { credit_account: create_account(3), ..valid }),
    ];
    for (height, index) in [(0, 0), (1, 0), (2, 1), (9, 0)] {
        cases.push((Outcome::Settled, create_return(1, Position { height, index })));
    }
    for (outcome, transfer) in cases {
        let violation = find_violation(outcome, &[create_request(transfer, Outcome::Settled)]);
        assert!(violation.unwrap().contains("is not its original"));
    }
}

#[test]
fn rebuilt_return_of_a_lost_credit_counts_toward_the_rebuilt_credit() {
    let pay_back =
        |amount, height| create_request(create_return(amount, Position { height, index: 0 }), HELD);
    let decide = |refusal| Event::Decision {
        sequence: 0,
        transfer: Cow::Owned(create_original()),
        refusal,
        batch_proof: None,
    };
    let check = |events: &[_]| find_violation_with_rebuild(UNFUNDED, events, 2);
    assert_eq!(check(&[pay_back(60, 9), decide(None), pay_back(40, 4)]), None);
    let violation = check(&[pay_back(60, 9), decide(None), pay_back(41, 4)]);
    assert!(violation.unwrap().contains("exceed it"));
    let violation = check(&[pay_back(60, 9), decide(Some(Reason::Cancelled))]);
    assert!(violation.unwrap().contains("is not its original"));
}

#[test]
fn returns_exceed_their_original_only_until_the_refunds_of_the_same_rebuild() {
    let transfer = create_return(60, ORIGINAL_POSITION);
    let hold = create_request(transfer.clone(), HELD);
    let events = [hold.clone(), hold, create_refund(transfer)];
    assert_eq!(find_violation_with_rebuild(Outcome::Settled, &events, 3), None);
    let violation = find_violation_with_rebuild(Outcome::Settled, &events, 2);
    assert!(violation.unwrap().contains("exceed it"));
}

#[test]
fn excess_after_a_skipped_number_is_an_incident_only_before_version_5() {
    let create_numbered_return = |number, amount| {
        let transfer = create_return(amount, ORIGINAL_POSITION);
        let details = ReturnDetails { number, ..transfer.get_return().unwrap().clone() };
        Transfer { reference: Some(Reference::Return(details.into()).into()), ..transfer }
    };
    let pay_back = |number, amount| create_request(create_numbered_return(number, amount), HELD);
    let list_amounts = |events: &[_], version| {
        let excess_returns = check_history(Outcome::Settled, events, 0, version);
        excess_returns.map(|it| Vec::from_iter(it.into_iter().map(|excess| excess.amount)))
    };
    let refund = create_refund(create_numbered_return(2, 30));
    let events = [pay_back(33, 100), pay_back(1, 70), pay_back(2, 30), refund];
    assert_eq!(list_amounts(&events, ProtocolVersion::V4), Ok(vec!["0.70".to_owned()]));
    for (events, version) in [
        (&events[..], ProtocolVersion::V5),
        (&[pay_back(1, 100), pay_back(2, 100)], ProtocolVersion::V4),
        (&[pay_back(1, 1), pay_back(3, 101)], ProtocolVersion::V4),
    ] {
        assert!(list_amounts(events, version).unwrap_err().contains("exceed it"));
    }
}
