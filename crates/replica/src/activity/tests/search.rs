//! Listings against a scan of every event, and their cost on a short and a long history.

use std::collections::BTreeSet;

use zledger_types::service::{AuditKind, ListQuery, ListSubject};

use super::*;
use crate::activity::{Match, SearchReader};

fn create_query(subject: ListSubject, bank: Option<BankId>) -> ListQuery {
    ListQuery { subject, bank, account: None, reference: None, from_ms: None, to_ms: None }
}

impl Model {
    /// Appends a block that may start with an opening or a request of the audit trail.
    fn append_varied_block(&mut self) {
        let transfer = self.draw_transfer(HOME, HOME);
        let Transfer { id, debit_account: account, amount, currency, .. } = transfer;
        let (action, operator) = (AccountAction::Freeze, CredentialId([1; 32]));
        let reference = format!("R-{}", self.rng.random_range(0..40));
        let request = match self.rng.random_range(0..10) {
            0..3 => Request::OpenAccount(account, currency),
            3 => Request::ChangeAccount(StatusChange { id, account, action, is_by_operator: true }),
            4 => Request::Redeem(SupplyChange { id, account, amount, currency })
                .with_reference(Some(reference.into())),
            5 => {
                let action =
                    AdminAction::SetSuspension { bank: account.bank(), is_suspended: true };
                Request::Administer(Box::new(AdminRequest { id, operator, action }))
            }
            6 => Request::Transfer(Transfer { reference: Some(reference.into()), ..transfer }),
            _ => return self.append_block(),
        };
        let is_rejected = self.rng.random_bool(0.1);
        let outcome =
            if is_rejected { Outcome::Rejected(Reason::AccountClosed) } else { Outcome::Settled };
        self.add_request(request, outcome);
        self.append_block();
    }

    fn draw_query(&mut self) -> ListQuery {
        let account = self.draw_account(HOME);
        let kinds = AuditKind::ALL.into_iter().filter(|_| self.rng.random_bool(0.7)).collect();
        let subject = match self.rng.random_range(0..5) {
            0 => ListSubject::Accounts(self.rng.random_bool(0.5).then(get_currency)),
            1 | 2 => ListSubject::AuditTrail(kinds),
            _ => ListSubject::Transfers,
        };
        let mut query = create_query(subject, self.rng.random_bool(0.9).then_some(account.bank()));
        if query.bank.is_some() && !matches!(query.subject, ListSubject::Accounts(_)) {
            let reference = format!("R-{}", self.rng.random_range(0..40));
            query.account = self.rng.random_bool(0.5).then_some(account);
            query.reference = self.rng.random_bool(0.3).then_some(reference);
        }
        let mut times = [(); 2].map(|()| self.rng.random_range(0..=self.block.time_ms * 5 / 4));
        times.sort_unstable();
        [query.from_ms, query.to_ms] = times.map(|time| self.rng.random_bool(0.4).then_some(time));
        query
    }

    fn scan_events(&self) -> Vec<Match> {
        let mut events = Vec::new();
        for block in self.history.scan_blocks(1..=self.history.get_height()).map(Result::unwrap) {
            block.visit_events(|index, event| {
                let (height, time_ms) = (block.height(), block.block.time_ms);
                let position = Position { height, index };
                events.push(Match { position, time_ms, event: event.into_owned() });
            });
        }
        events
    }

    /// Returns the number of items that were compared.
    fn check_listings(&mut self, query_count: usize) -> usize {
        let (events, mut item_count) = (self.scan_events(), 0);
        for _ in 0..query_count {
            let (query, mut opened) = (self.draw_query(), BTreeSet::new());
            let period = query.from_ms.unwrap_or(0)..query.to_ms.unwrap_or(u64::MAX);
            let expected: Vec<_> = (events.iter())
                .filter(|found| {
                    is_match(&found.event, &query, &mut opened) && period.contains(&found.time_ms)
                })
                .collect();
            let limit = self.rng.random_range(1..4) + expected.len() / 5;
            let reader = SearchReader::catch_up(&self.history, || false).unwrap().unwrap();
            let (mut actual, mut start) = (Vec::new(), None);
            loop {
                let (page, _) = reader.find_page(&query, start, limit).unwrap();
                assert!(page.items.len() <= limit);
                actual.extend(page.items);
                start = page.next_position;
                if start.is_none() {
                    break;
                }
            }
            let counts = (actual.len(), expected.len());
            assert!(actual.iter().eq(expected), "{query:?}: {counts:?}");
            item_count += actual.len();
        }
        item_count
    }

    fn complete_index(&self) {
        let mut maintainer = ActivityMaintainer::default();
        while maintainer.run_step(&self.history, false).unwrap() > 0 {}
        self.history.files.activity.sync().unwrap();
    }

    fn reopen_index(&mut self, node_counts: &[u64]) {
        self.history.files.activity =
            Arc::new(ActivityIndex::open(&self.disk, node_counts, 1).unwrap());
    }
}

/// `opened` has the accounts of the earlier events.
fn is_match(event: &Event<'_>, query: &ListQuery, opened: &mut BTreeSet<AccountId>) -> bool {
    let concerns = |accounts: &[AccountId], reference: Option<&str>| {
        query.bank.is_none_or(|bank| accounts.iter().any(|account| account.bank() == bank))
            && query.account.is_none_or(|account| accounts.contains(&account))
            && query.reference.as_deref().is_none_or(|text| Some(text) == reference)
    };
    let (request, outcome) = match event {
        Event::Request { request, outcome } => (request.clone().into_owned(), *outcome),
        Event::Decision { transfer, .. } => {
            (Request::Transfer(transfer.clone().into_owned()), Outcome::Settled)
        }
        _ => return false,
    };
    let is_rejected = matches!(outcome, Outcome::Rejected(_));
    let has_kind =
        |kind| matches!(&query.subject, ListSubject::AuditTrail(kinds) if kinds.contains(&kind));
    match request.get_operation() {
        Request::Transfer(transfer) => {
            let accounts = [transfer.debit_account, transfer.credit_account];
            query.subject == ListSubject::Transfers
                && concerns(
                    &accounts[..2 - usize::from(is_rejected)],
                    transfer.get_reference_text(),
                )
        }
        &Request::OpenAccount(account, _) => {
            matches!(query.subject, ListSubject::Accounts(_))
                && !is_rejected
                && opened.insert(account)
                && concerns(&[account], None)
        }
        Request::ChangeAccount(change) => {
            has_kind(AuditKind::AccountStatus) && concerns(&[change.account], None)
        }
        Request::Redeem(redemption) => {
            has_kind(AuditKind::Supply)
                && concerns(&[redemption.account], request.get_attributed_reference())
        }
        Request::IssueBulk(issuance) => {
            has_kind(AuditKind::Supply)
                && concerns(&Vec::from_iter(issuance.items.iter().map(|pair| pair.0)), None)
        }
        Request::Administer(command) => {
            let AdminAction::SetSuspension { bank, .. } = command.action else { unreachable!() };
            has_kind(AuditKind::Directory)
                && concerns(&[create_account(RegionId(1), bank, 0)], None)
        }
        other => unreachable!("{other:?} is not generated"),
    }
}

#[test]
fn listings_equal_a_scan_across_restarts_and_an_upgrade() {
    let (mut model, mut item_count) = (Model::new(), 0);
    let mut snapshot_counts = Vec::new();
    for block_count in [0, 1, 30, 100, 700, 1000, 1500] {
        (0..block_count).for_each(|_| model.append_varied_block());
        item_count += model.check_listings(25);
        model.complete_index();
        item_count += model.check_listings(25);
        // The restart has the previous round's snapshot.
        let node_counts = model.history.files.activity.get_node_counts();
        model.reopen_index(&std::mem::replace(&mut snapshot_counts, node_counts));
    }
    assert!(item_count > 10_000 && snapshot_counts.len() == 2, "{item_count}, {snapshot_counts:?}");

    // Release 0.1 leaves a complete tree of balances, and no search index.
    model.complete_index();
    for name in model.disk.list().unwrap().iter().filter(|name| name.contains("search")) {
        model.disk.remove(name).unwrap();
    }
    model.reopen_index(&snapshot_counts);
    let step_count = std::cell::Cell::new(0);
    let has_expired = || step_count.replace(step_count.get() + 1) >= 10;
    assert!(SearchReader::catch_up(&model.history, has_expired).unwrap().is_none());
    assert!(model.check_listings(50) > 1000);
}

/// Returns the item count, the decoded weight and the bytes read from the index for some queries
/// whose results are all in the middle of `block_count` blocks.
fn count_reads(block_count: usize) -> Vec<(usize, usize, u64)> {
    let disk = Arc::new(MemoryDisk::new());
    let mut model = Model { disk: disk.clone(), ..Model::new() };
    model.reopen_index(&[]);
    (0..block_count / 2).for_each(|_| model.append_varied_block());
    let account = create_account(HOME, BankId(9), 1);
    let transfer = Transfer {
        debit_account: account,
        reference: Some("rare".into()),
        ..model.draw_transfer(HOME, HOME)
    };
    let (id, busy_bank, action) =
        (transfer.id, transfer.credit_account.bank(), AccountAction::Freeze);
    for request in [
        Request::OpenAccount(account, get_currency()),
        Request::Transfer(transfer),
        Request::ChangeAccount(StatusChange { id, account, action, is_by_operator: true }),
    ] {
        model.add_request(request, Outcome::Settled);
    }
    (0..block_count / 2).for_each(|_| model.append_varied_block());
    model.complete_index();
    let select = |subject| create_query(subject, Some(account.bank()));
    let queries = [
        select(ListSubject::Transfers),
        ListQuery {
            from_ms: Some(9),
            to_ms: Some(model.block.time_ms - 9),
            ..select(ListSubject::Transfers)
        },
        ListQuery { account: Some(account), ..select(ListSubject::Transfers) },
        ListQuery {
            reference: Some("rare".into()),
            ..create_query(ListSubject::Transfers, Some(busy_bank))
        },
        select(ListSubject::Accounts(None)),
        select(ListSubject::AuditTrail(AuditKind::ALL.into())),
    ];
    let reader = SearchReader::catch_up(&model.history, || false).unwrap().unwrap();
    let count = |query| {
        let start_bytes = disk.get_read_bytes();
        let (page, weight) = reader.find_page(&query, None, 100).unwrap();
        assert_eq!(page.next_position, None);
        (page.items.len(), weight, disk.get_read_bytes() - start_bytes)
    };
    queries.map(count).into()
}

#[test]
fn reads_follow_the_result_and_not_the_history() {
    let [short, long] = [1000, 64_000].map(count_reads);
    println!("items, weight and index bytes: {short:?} and {long:?}");
    for ((_, _, short_bytes), (item_count, weight, long_bytes)) in short.into_iter().zip(long) {
        // The segment of the result, and the open one.
        assert!(item_count == 1 && weight < 3 * 1024, "{item_count} items of weight {weight}");
        assert!(long_bytes < 8 * short_bytes, "{short_bytes} bytes grew to {long_bytes}");
    }
}

#[test]
fn reader_of_a_feed_indexes_no_search_keys_in_a_drain() {
    let mut model = Model::new();
    model.link_mode = LinkMode::Reconciling;
    (0..200).for_each(|_| model.append_varied_block());
    ActivityReader::catch_up(&model.history, |_| false, || false, |step| step()).unwrap();
    assert_eq!(model.history.files.activity.search.get_height(), 0);

    model.link_mode = LinkMode::Connected;
    (0..2000).for_each(|_| model.append_varied_block());
    let mut maintainer = ActivityMaintainer::default();
    let index = model.history.files.activity.clone();
    while index.search.get_height() < 200 {
        assert!(index.get_version().last_boundary.height <= 200);
        maintainer.run_step(&model.history, false).unwrap();
    }
    model.complete_index();
    assert_eq!(index.get_indexed_height(), model.history.get_height());
    assert!(model.check_listings(25) > 1000);
}

#[test]
fn holds_that_end_during_a_search_stay_in_its_page() {
    let mut model = Model::new();
    (0..300).for_each(|_| model.append_block());
    let mut view = (*model.history.get_view()).clone();
    view.peers.iter_mut().for_each(|peer| peer.resolved_count = u64::MAX);
    model.next_view = Some(view.into());
    let append_block = model.take_block();
    let query = create_query(ListSubject::OpenHolds { sender: None, receiver: None }, None);
    let reader = SearchReader::catch_up(&model.history, || false).unwrap().unwrap();
    let list_holds =
        |reader: &SearchReader<'_>| reader.find_page(&query, None, 1000).unwrap().0.items;
    let expected = list_holds(&reader);

    append_block(&model.history);
    assert!(!expected.is_empty() && list_holds(&reader) == expected);
    assert!(
        list_holds(&SearchReader::catch_up(&model.history, || false).unwrap().unwrap()).is_empty()
    );
}

#[test]
fn listing_shows_the_booking_time_by_which_it_selects() {
    let mut model = Model::new();
    (0..200).for_each(|_| model.append_block());
    let reset_ms = model.block.time_ms / 2;
    model.block.time_ms = LedgerTime { epoch: 1, unix_ms: reset_ms }.pack();
    model.append_block();
    let to_ms = Some(get_unix_ms(model.block.time_ms) + 1);
    let query = ListQuery { to_ms, ..create_query(ListSubject::Transfers, None) };
    let reader = SearchReader::catch_up(&model.history, || false).unwrap().unwrap();
    let items = reader.find_page(&query, None, 100_000).unwrap().0.items;
    assert!(items.iter().any(|found| found.position.height > 190));
    assert!(items.iter().all(|found| Some(get_unix_ms(found.time_ms)) < to_ms));
}
