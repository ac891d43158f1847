//! The bank directory, and the validation of the operator's changes to it.

use std::collections::BTreeMap;

use axum::{Extension, extract::State, response::Response};
use zledger_api as api;
use zledger_types::{BankId, BankIdentifier, Directory, DirectoryChange, Genesis, Principal};

use super::{Caller, Shared};
use crate::{
    Backend,
    access::can_access_account,
    decode::Query,
    error::{Error, Result},
    render::Renderer,
    validate::parse_currency,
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
    let directory = service.read_directory().await?;
    let item_count = directory.list_banks().count() + directory.list_identifiers().count();
    let render = move |renderer: &Renderer| Ok(render_directory(renderer, &directory, principal));
    service.render_reply(item_count, render).await
}

/// Checks what no state of the directory could make valid.
pub(crate) fn validate_change(
    genesis: &Genesis,
    change: api::DirectoryChange,
) -> Result<DirectoryChange> {
    Ok(match change {
        api::DirectoryChange::AddBank { bank, home_region: name } => {
            let home_region = genesis.find_region(&name).ok_or_else(|| {
                Error::for_invalid_field("home_region", &name, "the ledger has no such region")
            })?;
            DirectoryChange::AddBank { bank: validate_bank(bank)?, home_region }
        }
        api::DirectoryChange::AddIdentifier { bank, identifier } => {
            DirectoryChange::AddIdentifier(validate_bank(bank)?, parse_identifier(&identifier)?)
        }
        api::DirectoryChange::RemoveIdentifier { bank, identifier } => {
            DirectoryChange::RemoveIdentifier(validate_bank(bank)?, parse_identifier(&identifier)?)
        }
        api::DirectoryChange::SetSettlementAccount { account, currency } => {
            let id = genesis.parse_account_id_with(&account, BankId::is_valid_member);
            let id = id.map_err(|error| Error::for_invalid_field("account", account, error))?;
            DirectoryChange::SetSettlementAccount(id, parse_currency(&currency)?)
        }
        api::DirectoryChange::RemoveSettlementAccount { bank, currency } => {
            let currency = parse_currency(&currency)?;
            DirectoryChange::RemoveSettlementAccount(validate_bank(bank)?, currency)
        }
    })
}

fn validate_bank(number: u16) -> Result<BankId> {
    Some(BankId(number)).filter(|bank| bank.is_valid_member()).ok_or_else(|| {
        Error::for_invalid_field("bank", number, format!("expected 1 to {}", BankId::MAX))
    })
}

fn parse_identifier(text: &str) -> Result<BankIdentifier> {
    text.parse().map_err(|error| Error::for_invalid_field("identifier", text, error))
}

fn render_directory(
    renderer: &Renderer,
    directory: &Directory,
    principal: Principal,
) -> api::Directory {
    let mut banks = BTreeMap::new();
    for (bank, region) in directory.list_banks() {
        let (identifiers, settlement_accounts) = Default::default();
        let home_region = renderer.get_name(region);
        banks.insert(
            bank,
            api::Bank { bank: bank.0, home_region, identifiers, settlement_accounts },
        );
    }
    for (identifier, bank) in directory.list_identifiers() {
        banks.entry(bank).and_modify(|entry| entry.identifiers.push(identifier.to_string()));
    }
    let accounts = directory.list_settlement_accounts();
    for (account, currency) in accounts.filter(|&(it, _)| can_access_account(principal, it)) {
        let id = renderer.genesis.format_account_id(account).into();
        banks.entry(account.bank()).and_modify(|entry| {
            entry.settlement_accounts.insert(currency.code().into(), id);
        });
    }
    api::Directory { banks: banks.into_values().collect() }
}
