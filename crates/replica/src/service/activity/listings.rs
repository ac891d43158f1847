//! Listings of transfers, accounts and the audit trail.

use std::collections::BTreeMap;
use std::io;

use zledger_types::service::{
    AuditRecord, ListItem, ListPage, ListQuery, ListSubject, ServiceError,
};
use zledger_types::{AccountStatus, BankId, Event, Position, Request};

use crate::Ports;
use crate::activity::{MAX_FOREGROUND_ITEM_COUNT, Match, SearchReader};
use crate::history::HistoryReader;
use crate::service::Service;

/// Bounds the work for a bank that has exhausted a limit. The accounts that one batch has opened
/// need one search.
const MAX_OPENING_SEARCH_COUNT: usize = 8;

impl<P: Ports> Service<P> {
    /// Reads, linearizably, up to `limit` items that match `query`, from the position `start` on.
    pub async fn list_items(
        &self,
        query: ListQuery,
        start: Option<Position>,
        limit: usize,
    ) -> Result<ListPage, ServiceError> {
        self.wait_until_current().await?;
        let history = &self.context.history;
        if start.is_some_and(|start| start.height > history.get_height()) {
            let cause = "the cursor is after the end of this region's chain";
            return Err(ServiceError::NotFound(cause.to_owned()));
        }
        if !matches!(query.subject, ListSubject::Accounts(_)) {
            return Ok(self.search_page(&query, start, limit, describe_request)?.0);
        }
        let (openings, height) = self.search_page(&query, start, limit, |_, found| Ok(found))?;
        let items = self.describe_accounts(&openings.items).await?;
        let mut next_position = openings.next_position;
        // The balances are of a later height, at which the listing is complete only if no account
        // has been opened since the search.
        if next_position.is_none() && history.get_height() > height {
            let start = Some(Position { height: height + 1, index: 0 }).max(start);
            let (later, _) = self.search_page(&query, start, 1, |_, found| Ok(found.position))?;
            next_position = later.items.first().copied().or(later.next_position);
        }
        Ok(ListPage { items, next_position })
    }

    /// Returns the recorded position of each of `requests`, if all repeat the opening of an account
    /// that is not closed. An opening has no id by which the lookup of resends could find it.
    pub(in crate::service) async fn find_recorded_openings(
        &self,
        bank: BankId,
        requests: &[Request],
    ) -> Result<Option<Vec<Position>>, ServiceError> {
        let openings = requests.iter().map(|request| match *request {
            Request::OpenAccount(id, currency) => Some((id, currency)),
            _ => None,
        });
        let Some(openings) = openings.collect::<Option<Vec<_>>>() else { return Ok(None) };
        let accounts = self.read_accounts(openings.iter().map(|&(id, _)| id).collect()).await?;
        if !accounts.iter().zip(&openings).all(|(account, &(_, currency))| {
            account
                .as_ref()
                .is_some_and(|it| it.currency == currency && it.status != AccountStatus::Closed)
        }) {
            return Ok(None);
        }
        let find_openings = |account, start, limit| {
            let (subject, bank) = (ListSubject::Accounts(None), Some(bank));
            let query =
                ListQuery { subject, bank, account, reference: None, from_ms: None, to_ms: None };
            self.search_page(&query, start, limit, |_, found| Ok(found)).map(|(page, _)| page.items)
        };
        let mut positions = BTreeMap::new();
        for _ in 0..MAX_OPENING_SEARCH_COUNT {
            let Some(&(id, _)) = openings.iter().find(|(id, _)| !positions.contains_key(id)) else {
                break;
            };
            let Some(first) = find_openings(Some(id), None, 1)?.pop() else { break };
            let page = find_openings(None, Some(first.position), openings.len())?;
            positions
                .extend(page.iter().filter_map(|it| Some((it.get_opened_account()?, it.position))));
        }
        Ok(openings.iter().map(|(id, _)| positions.get(id).copied()).collect())
    }

    /// Finds and describes a page as of one height, and returns that height too.
    fn search_page<T>(
        &self,
        query: &ListQuery,
        start: Option<Position>,
        limit: usize,
        describe: impl Fn(&mut HistoryReader<'_>, Match) -> io::Result<T>,
    ) -> Result<(ListPage<T>, u64), ServiceError> {
        self.read_index(|has_expired| {
            let Some(mut reader) = SearchReader::catch_up(&self.context.history, has_expired)?
            else {
                return Ok(None);
            };
            let find = || reader.find_page(query, start, limit);
            let is_large = limit > MAX_FOREGROUND_ITEM_COUNT;
            let (ListPage { items: matches, next_position }, weight) =
                if is_large { self.ports.run_at_low_priority(find) } else { find() }?;
            tracing::debug!(item_count = matches.len(), weight, "read a page of a listing");
            let (height, _) = reader.history_reader.get_height_and_view();
            let items =
                matches.into_iter().map(|found| describe(&mut reader.history_reader, found));
            let items = items.collect::<io::Result<_>>()?;
            Ok(Some((ListPage { items, next_position }, height)))
        })
    }

    async fn describe_accounts(&self, openings: &[Match]) -> Result<Vec<ListItem>, ServiceError> {
        let ids = openings.iter().filter_map(Match::get_opened_account).collect();
        let accounts = self.read_accounts(ids).await?.into_iter().zip(openings);
        let items = accounts.map(|(account, opening)| {
            ListItem::Account(account.expect("no account is ever removed"), opening.time_ms)
        });
        Ok(items.collect())
    }
}

fn describe_request(
    reader: &mut HistoryReader<'_>,
    Match { position, time_ms, event }: Match,
) -> io::Result<ListItem> {
    match event {
        Event::Request { request, outcome } if event.get_transfer().is_none() => {
            let request = request.into_owned();
            Ok(ListItem::Audit(AuditRecord { request, outcome, position, time_ms }))
        }
        _ => reader.describe_transfer(position, time_ms, &event).map(ListItem::Transfer),
    }
}
