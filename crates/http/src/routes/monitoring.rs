//! Routes that describe this replica. They work without a quorum.

use std::sync::LazyLock;

use axum::{
    Extension,
    extract::State,
    http::header,
    response::{IntoResponse, Response},
};
use serde_json::json;
use zledger_api::{self as api, ProblemCode};
use zledger_types::{BankId, ClientIdentity, CredentialStatus, Principal};

use super::Shared;
use crate::{
    Backend,
    decode::Query,
    error::{Error, Result},
    metrics,
    openapi::build_description,
    render::encode_json,
    service::Service,
    usage::Usage,
};

/// Reads this replica's own state.
#[utoipa::path(
    get, path = "/v1/status",
    responses((status = OK, description = "The status", body = api::Status))
)]
pub(crate) async fn get_status<B: Backend>(
    State(service): Shared<B>,
    Extension(identity): Extension<ClientIdentity>,
    _: Query,
) -> Response {
    encode_json(&read_status(&service, &identity))
}

/// These routes also answer a credential that no operator has recorded.
fn is_active<B: Backend>(service: &Service<B>, identity: &ClientIdentity) -> bool {
    service.backend.get_administration().get_credential_status(identity) == CredentialStatus::Active
}

fn is_privileged<B: Backend>(service: &Service<B>, identity: &ClientIdentity) -> bool {
    matches!(identity.principal, Principal::Operator | Principal::Auditor | Principal::Monitor)
        && is_active(service, identity)
}

/// Returns the status without what `identity` may not see.
fn read_status<B: Backend>(service: &Service<B>, identity: &ClientIdentity) -> api::Status {
    let shows_amounts = is_privileged(service, identity);
    let shows_transfers = shows_amounts && identity.principal != Principal::Monitor;
    let mut status = service.get_status(shows_transfers);
    status.mark_blocked_links();
    if !shows_amounts {
        status.withhold_amounts();
        let own_bank = match identity.principal {
            Principal::Bank(bank) | Principal::Reader(bank) => Some(bank),
            Principal::Treasury => Some(BankId::TREASURY),
            _ => None,
        };
        let own_bank = own_bank.filter(|_| is_active(service, identity));
        let own_number = own_bank.map(|bank| bank.to_string());
        status.limits.banks.retain(|number, _| Some(number) == own_number.as_ref());
    }
    status
}

/// Reads this replica's metrics.
#[utoipa::path(
    get, path = "/metrics",
    responses((status = OK, description = "The Prometheus text format", content_type = "text/plain"))
)]
pub(crate) async fn get_metrics<B: Backend>(
    State(service): Shared<B>,
    Extension(identity): Extension<ClientIdentity>,
    _: Query,
) -> Response {
    let usage = is_privileged(&service, &identity).then(Usage::read_counters).unwrap_or_default();
    let text = service.metrics.encode_text_with_usage(&read_status(&service, &identity), &usage);
    ([(header::CONTENT_TYPE, metrics::CONTENT_TYPE)], text).into_response()
}

/// Succeeds while the process serves requests.
#[utoipa::path(get, path = "/healthz", responses((status = OK, description = "It is running")))]
pub(crate) async fn check_health(_: Query) -> Response {
    encode_json(&json!({"status": "ok"}))
}

/// Succeeds if the replica is caught up, knows a leader and can sync its log.
#[utoipa::path(get, path = "/readyz", responses((status = OK, description = "It is ready")))]
pub(crate) async fn check_readiness<B: Backend>(
    State(service): Shared<B>,
    _: Query,
) -> Result<Response> {
    match service.backend.get_status().waiting_for {
        None => Ok(encode_json(&json!({"status": "ready"}))),
        Some(cause) => Err(Error::new(ProblemCode::Unavailable, format!("waiting for {cause}"))),
    }
}

/// Reads this description.
#[utoipa::path(
    get, path = "/openapi.json",
    responses((status = OK, description = "The OpenAPI document", content_type = "application/json"))
)]
pub(crate) async fn get_openapi(_: Query) -> Response {
    static DOCUMENT: LazyLock<serde_json::Value> = LazyLock::new(build_description);
    encode_json(&*DOCUMENT)
}
