//! The bank directory, and the validation of the operator's changes to it.

use std::collections::{BTreeMap, BTreeSet};

use axum::{Extension, extract::State, response::Response};
use zledger_api as api;
use zledger_types::{
    Administration, BankId, PaymentKey, PaymentLookup, Principal, ProtocolVersion,
};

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
    let mut remote_senders = BTreeSet::new();
    if service.renderer.genesis.protocol_version() < ProtocolVersion::V4
        && !matches!(principal, Principal::Bank(_))
    {
        let banks = Vec::from_iter(directory.list_banks().filter(|&(bank, home_region)| {
            home_region != service.region && !administration.debit_scopes.contains_key(&bank)
        }));
        for (bank, _) in banks {
            let keys = [(PaymentKey::REMOTE_DEBIT, 1)].into();
            let records =
                service.backend.find_payments(bank, PaymentLookup { ids: Vec::new(), keys });
            remote_senders.extend((!records.await?.by_key.is_empty()).then_some(bank));
        }
    }
    let item_count = directory.list_banks().count() + directory.list_identifiers().count();
    let render = move |renderer: &Renderer| {
        Ok(render_directory(renderer, &administration, &remote_senders, principal))
    };
    service.render_reply(item_count, render).await
}

fn render_directory(
    renderer: &Renderer,
    administration: &Administration,
    remote_senders: &BTreeSet<BankId>,
    principal: Principal,
) -> api::Directory {
    let (directory, mut banks) = (administration.get_directory(&renderer.genesis), BTreeMap::new());
    for (bank, region) in directory.list_banks() {
        let debit_scope = administration.debit_scopes.get(&bank).copied().map(convert_debit_scope);
        let entry = api::Bank {
            bank: bank.0,
            home_region: renderer.get_region_name(region),
            identifiers: Vec::new(),
            settlement_accounts: BTreeMap::new(),
            is_suspended: administration.suspended_banks.contains(&bank),
            debit_scope,
            has_remote_debits: remote_senders.contains(&bank),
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
    api::Directory { banks: banks.into_values().collect() }
}
