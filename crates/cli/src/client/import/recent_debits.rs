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
const MAX_PAGE_COUNT: usize = 4;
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

async fn search_statement<T>(
    lane: &Lane,
    payer: &AccountId,
    find_match: &impl AsyncFn(&Lane, &AccountId, &[StatementEntry]) -> Result<Option<T>>,
) -> Result<Option<T>> {
    let limit = Some(MAX_PAGE_ITEMS);
    let (from, direction) = (Some(Timestamp::now() - SEARCHED_PERIOD), Some(Direction::Debit));
    let mut query = StatementQuery { from, direction, limit, ..StatementQuery::default() };
    for _ in 0..MAX_PAGE_COUNT {
        let mut page = match lane.client.get_account_statement(payer, &query).await {
            Err(error) if error.has_code(ProblemCode::NotFound) => break,
            result => result?,
        };
        page.entries.retain(|entry| entry.id.get_version_num() == DERIVED_ID_VERSION);
        if !page.entries.is_empty()
            && let Some(found) = find_match(lane, payer, &page.entries).await?
        {
            return Ok(Some(found));
        }
        let Some(cursor) = page.next_cursor else { break };
        query = StatementQuery { cursor: Some(cursor), limit, ..StatementQuery::default() };
    }
    Ok(None)
}
