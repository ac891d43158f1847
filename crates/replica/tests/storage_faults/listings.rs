//! A listing beside writes.

use std::pin::pin;
use std::task::{Context, Poll, Waker};

use zledger_types::Request;
use zledger_types::service::{ListItem, ListQuery, ListSubject};

use crate::region::{OPENING_BALANCE, Region, build_transfer, get_account};

#[test]
fn complete_page_of_accounts_has_all_the_money_whenever_another_is_opened_and_paid() {
    let mut region = Region::create(3, 0);
    let leader = region.wait_for_leader();
    let build_opening =
        |number| Request::OpenAccount(get_account(0, number), "JPY".parse().unwrap());
    region.submit(leader, (10..100).map(build_opening).collect()).unwrap();
    let (service, subject) = (region.get_service(leader), ListSubject::Accounts(None));
    let query = ListQuery {
        subject,
        bank: None,
        account: None,
        reference: None,
        from_ms: None,
        to_ms: None,
    };
    let mut incomplete_count = 0;
    for poll_count in 0..20 {
        let mut listing = pin!(service.list_items(query.clone(), None, 1000));
        let early_result = (0..poll_count).find_map(|_| {
            region.run_for(5);
            match listing.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
                Poll::Ready(result) => Some(result),
                Poll::Pending => None,
            }
        });
        let number = 100 + poll_count;
        let payment = build_transfer(number as usize, get_account(0, number));
        region.submit(leader, vec![build_opening(number), payment]).unwrap();
        let page = early_result.unwrap_or_else(|| region.run_to_completion(listing)).unwrap();
        if page.next_position.is_some() {
            incomplete_count += 1;
            let rest = service.list_items(query.clone(), page.next_position, 1000);
            let items = region.run_to_completion(rest).unwrap().items;
            let expected = get_account(0, number);
            assert!(
                matches!(&items[..], [ListItem::Account(it, _)] if it.id == expected),
                "{items:?}"
            );
            continue;
        }
        let balances = page.items.iter().map(|item| match item {
            ListItem::Account(account, _) => account.available,
            other => panic!("{other:?} is no account"),
        });
        assert_eq!(balances.sum::<u64>(), OPENING_BALANCE, "after {poll_count} polls");
    }
    assert!((1..20).contains(&incomplete_count), "{incomplete_count} pages have a cursor");
}
