//! Administration: one route for all commands, and the settings that they produce.

use axum::{Extension, extract::State, response::Response};
use bytes::Bytes;
use zledger_api::{self as api, Outcome, ProblemCode};
use zledger_types::{AdminAction, AdminRequest, ClientIdentity, Request};

use super::{Caller, Shared, transfers::parse_transfer_id};
use crate::{
    Backend,
    access::{Operation, check_role},
    credentials::CredentialCheck,
    decode::{PathParameter, Query, decode_json},
    error::{Error, Result},
    link_settings::render_link_settings,
    render::encode_json,
    settlement_accounts::list_required_checks,
};

/// Records a command in this region's chain, with the sender's credential id.
///
/// Only the treasury may change BICs, settlement accounts and approval thresholds, and it may add
/// banks too. While a threshold is set, those changes need an approval. Every other command is the
/// operator's.
#[utoipa::path(
    post, path = "/v1/admin/commands", request_body = api::AdminRequest,
    responses((status = OK, description = "The recorded outcome", body = Outcome<String>))
)]
pub(crate) async fn send_command<B: Backend>(
    State(service): Shared<B>,
    Extension(principal): Caller,
    Extension(identity): Extension<ClientIdentity>,
    _: Query,
    body: Bytes,
) -> Result<Response> {
    // A role that may not add a bank may send no command, whatever its body.
    check_role(principal, Operation::AddBank)?;
    let api::AdminRequest { id, action } = decode_json(&body)?;
    check_role(principal, Operation::classify_action(&action))?;
    let required_checks = list_required_checks(&action);
    let action = service.create_validator(principal).validate_action(action)?;
    let operator = identity.credential;
    let check = CredentialCheck { backend: service.backend.clone(), identity };
    let request = AdminRequest { id: id.into(), operator, action };
    match request.is_self_issuance() {
        // The first operator, or the successor of a lost one, has nobody else to record it.
        true => check.require_admission().await?,
        false => check.require_active().await?,
    }
    service.check_settlement_accounts(&request, required_checks).await?;
    if let AdminAction::DecideHolds(verdict) = &request.action {
        super::readmission::check_verdict(&service, verdict).await?;
    }
    let action = request.action.get_name();
    tracing::info!(%id, %operator, action, "received an administration command");
    service.submit_request(operator, id, Request::Administer(Box::new(request))).await
}

/// Reads the thresholds in a recorded `set_link_settings` command, which its resend must repeat.
#[utoipa::path(
    get, path = "/v1/admin/commands/{id}/link", params(("id" = String, Path, format = Uuid)),
    responses((status = OK, description = "The command's thresholds", body = api::LinkSettings))
)]
pub(crate) async fn get_link_command<B: Backend>(
    State(service): Shared<B>,
    Extension(principal): Caller,
    PathParameter(id): PathParameter,
    _: Query,
) -> Result<Response> {
    check_role(principal, Operation::ReadSettings)?;
    let action = service.backend.read_command(parse_transfer_id(&id)?).await?;
    let Some(AdminAction::SetLinkSettings(settings)) = action else {
        let detail = "this region has recorded no set_link_settings command with this id";
        return Err(Error::for_field(ProblemCode::NotFound, "id", id, detail));
    };
    Ok(encode_json(&render_link_settings(&settings)))
}

/// Reads this region's present settings, linearizably.
#[utoipa::path(
    get, path = "/v1/admin/settings",
    responses((status = OK, description = "The settings", body = api::Settings))
)]
pub(crate) async fn get_settings<B: Backend>(
    State(service): Shared<B>,
    Extension(principal): Caller,
    _: Query,
) -> Result<Response> {
    check_role(principal, Operation::ReadSettings)?;
    let settings = service.backend.read_settings().await?;
    Ok(encode_json(&service.renderer.render_settings(&settings)))
}
