//! The bank directory, and the validation of the operator's changes to it.

use std::collections::BTreeMap;

use axum::{Extension, extract::State, response::Response};
use zledger_api as api;
use zledger_types::{Administration, DebitScope, Principal, RegionId};

use super::{Caller, Shared};
use crate::{
    Backend,
    access::can_access_account,
    decode::Query,
    error::Result,
    render::{Renderer, listing::convert_debit_scope},
};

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
    // This read makes the next one linearizable.
    let directory = service.read_directory().await?;
    let administration = service.backend.get_administration();
    let item_count = directory.list_banks().count() + directory.list_identifiers().count();
    let region = service.region;
    let render = move |renderer: &Renderer| {
        Ok(render_directory(renderer, region, &administration, principal))
    };
    service.render_reply(item_count, render).await
}

fn render_directory(
    renderer: &Renderer,
    own_region: RegionId,
    administration: &Administration,
    principal: Principal,
) -> api::Directory {
    let (directory, mut banks) = (administration.get_directory(&renderer.genesis), BTreeMap::new());
    let mut checked_regions = BTreeMap::<_, Vec<_>>::new();
    for (bank, region) in directory.list_banks() {
        let scope = administration.get_debit_scope(&renderer.genesis, bank);
        if region == own_region && scope == DebitScope::HomeChecked {
            let others = renderer.genesis.region_ids().filter(|&it| it != region);
            for other in others.filter(|&it| administration.may_have_debits(it, bank)) {
                checked_regions.entry(bank.0).or_default().push(renderer.get_region_name(other));
            }
        }
        let debit_scope = administration.debit_scopes.get(&bank).copied().map(convert_debit_scope);
        let entry = api::Bank {
            bank: bank.0,
            home_region: renderer.get_region_name(region),
            identifiers: Vec::new(),
            settlement_accounts: BTreeMap::new(),
            is_suspended: administration.suspended_banks.contains(&bank),
            debit_scope,
        };
        banks.insert(bank, entry);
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
    api::Directory { banks: banks.into_values().collect(), checked_regions }
}
