//! A bounded search of the payers' statements, for earlier imports that no id leads to.

use std::collections::HashSet;

use anyhow::Result;
use futures_util::future::try_join_all;
use jiff::{SignedDuration, Timestamp};
use zledger_client::{
    StatementQuery,
    api::{AccountId, Direction, MAX_PAGE_ITEMS, ProblemCode, StatementEntry, TransferRequest},
};

use super::sender::{Lane, Sender};

const SEARCHED_PERIOD: SignedDuration = SignedDuration::from_hours(35 * 24);
/// For each lane.
const MAX_PAYER_COUNT: usize = 8;
/// For each payer.
const MAX_PAGE_COUNT: usize = 16;
/// The UUID version of derived ids.
const DERIVED_ID_VERSION: usize = 8;

/// Calls `find_match` with non-empty pages of the debits with derived ids of the first payers of
/// `transfers`, and returns one of its matches.
pub async fn search_recent_debits<T>(
    sender: &Sender<'_, TransferRequest>,
    transfers: &[TransferRequest],
    find_match: impl AsyncFn(&Lane, &AccountId, &[StatementEntry]) -> Result<Option<T>>,
) -> Result<Option<T>> {
    let searches = sender.list_lanes().iter().map(async |lane| {
        let mut visited = HashSet::new();
        let payers = lane.row_indexes.iter().map(|&index| &transfers[index].debit_account);
        for payer in payers.filter(|&payer| visited.insert(payer)).take(MAX_PAYER_COUNT) {
            if let Some(found) = search_statement(lane, payer, &find_match).await? {
                return anyhow::Ok(Some(found));
            }
        }
        Ok(None)
    });
    Ok(try_join_all(searches).await?.into_iter().flatten().next())
}

/// A statement is in ascending order, and the latest debits matter most. So the period that remains
/// after a page is halved, and the later half is searched first.
async fn search_statement<T>(
    lane: &Lane,
    payer: &AccountId,
    find_match: &impl AsyncFn(&Lane, &AccountId, &[StatementEntry]) -> Result<Option<T>>,
) -> Result<Option<T>> {
    let (now, limit, direction) = (Timestamp::now(), Some(MAX_PAGE_ITEMS), Some(Direction::Debit));
    let mut periods = vec![(Some(now - SEARCHED_PERIOD), None)];
    for _ in 0..MAX_PAGE_COUNT {
        let Some((from, to)) = periods.pop() else { break };
        let query = StatementQuery { from, to, direction, limit, cursor: None };
        let mut page = match lane.client.get_account_statement(payer, &query).await {
            Err(error) if error.has_code(ProblemCode::NotFound) => break,
            result => result?,
        };
        if let Some(last) = page.entries.last().filter(|_| page.next_cursor.is_some()) {
            let half = last.time.duration_until(to.unwrap_or(now)) / 2;
            let middle = Some(last.time + half.max(SignedDuration::ZERO));
            periods.extend([(Some(last.time), middle), (middle, to)]);
        }
        page.entries.retain(|entry| entry.id.get_version_num() == DERIVED_ID_VERSION);
        if !page.entries.is_empty()
            && let Some(found) = find_match(lane, payer, &page.entries).await?
        {
            return Ok(Some(found));
        }
    }
    Ok(None)
}
