//! Administration: one route for all commands, and the settings that they produce.

use axum::{Extension, extract::State, response::Response};
use bytes::Bytes;
use zledger_api::{self as api, Outcome};
use zledger_types::{
    AdminAction, AdminRequest, ClientIdentity, DrainLimit, LinkSettings, MemberChange, RegionId,
    RegionSettings, Request,
};

use super::credentials::{parse_credential_id, validate_issuance};
use super::{Caller, Shared, members::parse_enrollment};
use crate::{
    Backend,
    access::{Operation, check_role},
    credentials::CredentialCheck,
    decode::{Query, decode_json},
    error::{Error, Result},
    render::{Renderer, convert_time, encode_json},
    validate::{Validator, validate_list},
};

/// Copies link settings between the API's type and the ledger's, which have the same fields.
macro_rules! convert_link_settings {
    ($source:expr => $($target:ident)::+) => {
        $($target)::+ {
            silence_timeout_ms: $source.silence_timeout_ms,
            enter_rtt_ms: $source.enter_rtt_ms,
            rtt_window_ms: $source.rtt_window_ms,
            leave_rtt_ms: $source.leave_rtt_ms,
            hold_down_ms: $source.hold_down_ms,
            hold_down_factor: $source.hold_down_factor,
            max_hold_down_ms: $source.max_hold_down_ms,
            relapse_decay_ms: $source.relapse_decay_ms,
            flush_age_ms: $source.flush_age_ms,
            max_buffered_count: $source.max_buffered_count,
        }
    };
}

/// Records an operator's command in this region's chain, with the operator's credential id.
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
    check_role(principal, Operation::Administer)?;
    let api::AdminRequest { id, action } = decode_json(&body)?;
    let action = validate_action(&service.create_validator(principal), action)?;
    let operator = identity.credential;
    // The first operator, or the successor of a lost one, has nobody else to record it.
    if !matches!(action, AdminAction::IssueCredential { credential, .. } if credential == operator)
    {
        CredentialCheck { backend: service.backend.clone(), identity }.require_active().await?;
    }
    tracing::info!(%id, %operator, action = action.get_name(), "received an administration command");
    let request = AdminRequest { id: id.into(), operator, action };
    service.submit_request(operator, id, Request::Administer(Box::new(request))).await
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
    Ok(encode_json(&render_settings(&service.renderer, &settings)))
}

fn validate_action(validator: &Validator, action: api::AdminAction) -> Result<AdminAction> {
    match action {
        api::AdminAction::SetLinkSettings(document) => {
            let settings = convert_link_settings!(document => LinkSettings);
            settings.validate().map_err(|error| {
                Error::for_invalid_field(error.field, error.value, error.requirement)
            })?;
            Ok(AdminAction::SetLinkSettings(settings))
        }
        api::AdminAction::LimitDrain { source, transfers_per_second, duration_seconds } => {
            let duration_ms = u64::from(duration_seconds) * 1000;
            if !(1..=DrainLimit::MAX_DURATION_MS).contains(&duration_ms) {
                let detail = format!("expected 1 to {}", DrainLimit::MAX_DURATION_MS / 1000);
                return Err(Error::for_invalid_field("duration_seconds", duration_seconds, detail));
            }
            let source = parse_source(validator, source)?;
            Ok(AdminAction::LimitDrain { source, transfers_per_second, duration_ms })
        }
        api::AdminAction::ChangeDirectory { changes } => {
            let validate = |change| super::directory::validate_change(&validator.genesis, change);
            validate_list("changes", changes, validate).map(AdminAction::ChangeDirectory)
        }
        api::AdminAction::AddLearner { enrollment } => {
            Ok(AdminAction::ChangeMembers(MemberChange::AddLearner(parse_enrollment(&enrollment)?)))
        }
        api::AdminAction::PromoteLearner { replica } => {
            Ok(AdminAction::ChangeMembers(MemberChange::Promote(replica)))
        }
        api::AdminAction::RemoveReplica { replica } => {
            Ok(AdminAction::ChangeMembers(MemberChange::Remove(replica)))
        }
        api::AdminAction::RotateKey { enrollment } => {
            Ok(AdminAction::ChangeMembers(MemberChange::RotateKey(parse_enrollment(&enrollment)?)))
        }
        api::AdminAction::TransferLeadership { replica } => {
            Ok(AdminAction::TransferLeadership(replica))
        }
        api::AdminAction::ResumeDrain { source } => {
            Ok(AdminAction::ResumeDrain(parse_source(validator, source)?))
        }
        api::AdminAction::IssueCredential {
            credential,
            principal,
            holder,
            expires_at,
            replaces,
        } => Ok(AdminAction::IssueCredential {
            credential: parse_credential_id("credential", &credential)?,
            record: validate_issuance(&principal, holder, expires_at)?,
            replaces: replaces.map(|id| parse_credential_id("replaces", &id)).transpose()?,
        }),
        api::AdminAction::RevokeCredential { credential } => {
            Ok(AdminAction::RevokeCredential(parse_credential_id("credential", &credential)?))
        }
    }
}

fn parse_source(validator: &Validator, name: Option<api::RegionName>) -> Result<Option<RegionId>> {
    let Some(name) = name else { return Ok(None) };
    match validator.genesis.find_region(&name) {
        Some(source) if source != validator.region => Ok(Some(source)),
        _ => Err(Error::for_invalid_field("source", name, "expected the name of another region")),
    }
}

fn render_settings(renderer: &Renderer, settings: &RegionSettings) -> api::Settings {
    let RegionSettings { administration, link, time_ms } = settings;
    let drain_limits = renderer.genesis.region_ids().filter_map(|source| {
        let limit = administration.get_drain_limit(source, *time_ms)?;
        Some((renderer.get_name(source), render_drain_limit(limit)))
    });
    api::Settings {
        region: renderer.get_name(renderer.region),
        changed_height: administration.changed_height,
        link: convert_link_settings!(link => api::LinkSettings),
        drain_limits: drain_limits.collect(),
    }
}

pub(crate) fn render_drain_limit(limit: DrainLimit) -> api::DrainLimit {
    let DrainLimit { transfers_per_second, expires_at_ms } = limit;
    api::DrainLimit { transfers_per_second, expires_at: convert_time(expires_at_ms) }
}
