//! The documents of client credentials. The commands that change them go through `admin`.

use std::collections::BTreeSet;

use axum::{Extension, extract::State, response::Response};
use jiff::Timestamp;
use zledger_api as api;
use zledger_types::{CredentialId, Credentials, IssuedCredential, MAX_HOLDER_BYTES};

use super::{Caller, Shared};
use crate::{
    Backend,
    access::{Operation, check_role},
    decode::Query,
    error::{Error, Result},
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

pub(super) fn parse_credential_id(field: &str, text: &str) -> Result<CredentialId> {
    text.parse().map_err(|detail| Error::for_invalid_field(field, text, detail))
}

pub(super) fn validate_issuance(
    principal: &str,
    holder: String,
    expires_at: Timestamp,
) -> Result<IssuedCredential> {
    if !(1..=MAX_HOLDER_BYTES).contains(&holder.len()) || holder.contains(char::is_control) {
        let detail = format!("expected 1 to {MAX_HOLDER_BYTES} bytes without control characters");
        return Err(Error::for_invalid_field("holder", holder, detail));
    }
    Ok(IssuedCredential {
        principal: (principal.parse())
            .map_err(|detail| Error::for_invalid_field("principal", principal, detail))?,
        holder,
        expires_at_ms: (expires_at.as_millisecond().try_into()).map_err(|_| {
            Error::for_invalid_field("expires_at", expires_at, "expected 1970 or later")
        })?,
    })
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
