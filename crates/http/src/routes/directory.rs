//! The bank directory, and the validation of the operator's changes to it.

use std::collections::{BTreeMap, BTreeSet};

use axum::{Extension, extract::State, response::Response};
use zledger_api as api;
use zledger_types::{BankId, Directory, Principal};

use super::{Caller, Shared};
use crate::{Backend, access::can_access_account, decode::Query, error::Result, render::Renderer};

/// Reads this region's copy of the bank directory, linearizably.
#[utoipa::path(
    get, path = "/v1/directory",
    responses((status = OK, description = "The directory", body = api::Directory))
)]
pub(crate) async fn get_directory<B: Backend>(
    State(service): Shared<B>,
    Extension(principal): Caller,
    _: Query,
) -> Result<Response> {
    let directory = service.read_directory().await?;
    let suspended_banks = service.backend.get_administration().suspended_banks.clone();
    let item_count = directory.list_banks().count() + directory.list_identifiers().count();
    let render = move |renderer: &Renderer| {
        Ok(render_directory(renderer, &directory, &suspended_banks, principal))
    };
    service.render_reply(item_count, render).await
}

fn render_directory(
    renderer: &Renderer,
    directory: &Directory,
    suspended_banks: &BTreeSet<BankId>,
    principal: Principal,
) -> api::Directory {
    let mut banks = BTreeMap::new();
    for (bank, region) in directory.list_banks() {
        let (identifiers, settlement_accounts) = Default::default();
        let home_region = renderer.get_region_name(region);
        let is_suspended = suspended_banks.contains(&bank);
        banks.insert(
            bank,
            api::Bank { bank: bank.0, home_region, identifiers, settlement_accounts, is_suspended },
        );
    }
    for (identifier, bank) in directory.list_identifiers() {
        banks.entry(bank).and_modify(|entry| entry.identifiers.push(identifier.to_string()));
    }
    let accounts = directory.list_settlement_accounts();
    for (account, currency) in
        accounts.filter(|&(account_id, _)| can_access_account(principal, account_id))
    {
        let id = renderer.genesis.format_account_id(account).into();
        banks.entry(account.bank()).and_modify(|entry| {
            entry.settlement_accounts.insert(currency.code().into(), id);
        });
    }
    api::Directory { banks: banks.into_values().collect() }
}
