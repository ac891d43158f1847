//! Listings of transfers, accounts and the audit trail.

use std::io;

use zledger_types::service::{
    AuditRecord, ListItem, ListPage, ListQuery, ListSubject, ServiceError, Status,
};
use zledger_types::{Event, Position};

use crate::Ports;
use crate::activity::{MAX_FOREGROUND_ITEM_COUNT, Match, SearchReader};
use crate::history::HistoryReader;
use crate::service::Service;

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
        let (ListPage { items: matches, next_position }, weight) =
            self.read_index(|has_expired| {
                let Some(reader) = SearchReader::catch_up(history, has_expired)? else {
                    return Ok(None);
                };
                let find = || reader.find_page(&query, start, limit).map(Some);
                let is_large = limit > MAX_FOREGROUND_ITEM_COUNT;
                if is_large { self.ports.run_at_low_priority(find) } else { find() }
            })?;
        tracing::debug!(item_count = matches.len(), weight, "read a page of a listing");
        let mut items: Vec<_> = match query.subject {
            ListSubject::Accounts(_) => self.describe_accounts(&matches).await?,
            _ => self.read_index(|_| {
                let mut reader = HistoryReader::new(history);
                matches
                    .into_iter()
                    .map(|found| describe_request(&mut reader, found).map(Some))
                    .collect()
            })?,
        };
        if let ListSubject::OpenHolds { .. } = query.subject {
            // A hold can end between the search and its description.
            items
                .retain(|item| matches!(item, ListItem::Transfer(it) if it.status == Status::Held));
        }
        Ok(ListPage { items, next_position })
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
