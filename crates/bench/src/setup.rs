//! Opens and funds the accounts through the public API.

use std::sync::Arc;

use anyhow::{Context as _, Result, anyhow, ensure};
use zledger_client::{Client, api};

use crate::accounts::{Account, AccountKind};
use crate::context::Traffic;
use crate::documents::{build_account_id, format_amount};
use crate::parallel::run_jobs;
use crate::progress::Stage;
use crate::session::Session;

const CONCURRENT_REQUESTS: usize = 6;

/// Creates the accounts of the session's region, and returns the height of the last change.
pub async fn create_accounts(session: &Arc<Session>, stage: &Stage) -> Result<u64> {
    let treasury = session.context.create_client("treasury", Traffic::Bulk)?;
    let bank_count = session.banks.len();
    let end = session.context.layout.get_closed_range().end as usize;
    let stride = bank_count * api::MAX_BATCH_ITEMS;
    // Each job takes a bank's next consecutive account numbers, which the ledger stores compactly.
    let first_indexes =
        (0..end).step_by(stride).flat_map(|start| start..end.min(start + bank_count));
    let jobs = first_indexes.map(|first_index| {
        let (session, treasury, stage) = (session.clone(), treasury.clone(), stage.clone());
        async move {
            let indexes = (first_index..end).step_by(bank_count).take(api::MAX_BATCH_ITEMS);
            let accounts: Vec<_> =
                indexes.map(|index| Account::new(session.region, index as u32)).collect();
            create_bank_accounts(&session, &treasury, &accounts, &stage).await
        }
    });
    let heights = run_jobs(CONCURRENT_REQUESTS, jobs).await;
    let heights = heights
        .with_context(|| format!("cannot create the accounts of {}", session.get_region_name()))?;
    Ok(heights.into_iter().max().unwrap_or(0))
}

async fn create_bank_accounts(
    session: &Session,
    treasury: &Client,
    accounts: &[Account],
    stage: &Stage,
) -> Result<u64> {
    let layout = &session.context.layout;
    let mut height = open_accounts(session, accounts).await?;
    let (closed, mut funded): (Vec<_>, Vec<_>) =
        accounts.iter().partition(|&&account| layout.get_kind(account) == AccountKind::Closed);
    funded.sort_by_key(|&account| layout.get_currency(account));
    for group in
        funded.chunk_by(|&first, &second| layout.get_currency(first) == layout.get_currency(second))
    {
        height = fund_accounts(session, treasury, group).await?;
        stage.advance(group.len() as u64);
    }
    for account in closed {
        let id = build_account_id(layout, account);
        let outcome = session
            .get_owner(account)
            .change_account_status(&id, api::AccountAction::Close)
            .await?;
        height = get_settled_height(&outcome)?;
    }
    Ok(height)
}

async fn open_accounts(session: &Session, accounts: &[Account]) -> Result<u64> {
    let layout = &session.context.layout;
    let build_item = |&account| api::OpenAccountRequest {
        id: build_account_id(layout, account),
        currency: layout.currencies[layout.get_currency(account)].code.as_str().into(),
    };
    let items: Vec<_> = accounts.iter().map(build_item).collect();
    let reply =
        session.get_owner(accounts[0]).open_accounts(&items, api::ReceiptMode::Shared).await?;
    ensure!(
        reply.results.len() == items.len(),
        "{} openings have {} results",
        items.len(),
        reply.results.len()
    );
    reply.results.into_iter().try_fold(0, |height, result| {
        let outcome = result.into_result().map_err(|problem| anyhow!("{problem}"))?;
        Ok(get_settled_height(&outcome)?.max(height))
    })
}

/// Issues the opening balance to `accounts`, which have one currency.
async fn fund_accounts(session: &Session, treasury: &Client, accounts: &[Account]) -> Result<u64> {
    let layout = &session.context.layout;
    let currency = &layout.currencies[layout.get_currency(accounts[0])];
    let amount = format_amount(currency.opening_balance, currency.decimals);
    let build_item = |&account| api::BulkIssuanceItem {
        account: build_account_id(layout, account),
        amount: amount.clone(),
    };
    let request = api::BulkIssuanceRequest {
        reference: None,
        id: api::Uuid::new_v4(),
        currency: currency.code.as_str().into(),
        items: accounts.iter().map(build_item).collect(),
    };
    let outcome = treasury.issue_bulk(&request).await?;
    get_settled_height(&outcome)
        .with_context(|| format!("cannot issue {amount} {} per account", currency.code))
}

fn get_settled_height(outcome: &api::Outcome<impl std::fmt::Display>) -> Result<u64> {
    let api::Outcome { id, status, reason, position, .. } = outcome;
    ensure!(
        *status == api::OutcomeStatus::Settled,
        "request {id} is {status:?} with reason {reason:?}"
    );
    Ok(position.height)
}
