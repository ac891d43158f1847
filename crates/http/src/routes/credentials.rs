//! The documents of client credentials. The commands that change them go through `admin`.

use std::collections::BTreeSet;

use axum::{Extension, extract::State, response::Response};
use zledger_api as api;
use zledger_types::Credentials;

use super::{Caller, Shared};
use crate::{
    Backend,
    access::{Operation, check_role},
    decode::Query,
    error::Result,
    render::convert_time,
};

/// Lists, linearizably, the credentials that this region has issued or revoked.
#[utoipa::path(
    get, path = "/v1/admin/credentials",
    responses((status = OK, description = "The list", body = api::ListReply<api::Credential>))
)]
pub(crate) async fn list_credentials<B: Backend>(
    State(service): Shared<B>,
    Extension(principal): Caller,
    _: Query,
) -> Result<Response> {
    check_role(principal, Operation::ReadSettings)?;
    let administration = service.backend.read_settings().await?.administration;
    let item_count =
        administration.credentials.issued.len() + administration.credentials.revoked.len();
    service.render_reply(item_count, move |_| Ok(render_list(&administration.credentials))).await
}

fn render_list(Credentials { issued, revoked }: &Credentials) -> api::ListReply<api::Credential> {
    let ids: BTreeSet<_> = issued.keys().chain(revoked.keys()).collect();
    let results = ids.into_iter().map(|id| {
        let record = issued.get(id);
        api::Credential {
            id: id.to_string(),
            principal: record.map(|record| record.principal.to_string()),
            holder: record.map(|record| record.holder.clone()),
            expires_at: record.map(|record| convert_time(record.expires_at_ms)),
            revoked_height: revoked.get(id).copied(),
        }
    });
    api::ListReply { results: results.collect() }
}
