//! Accounts.

use axum::{Extension, extract::State, response::Response};
use bytes::Bytes;
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};
use zledger_api::{self as api, Batch, BatchReply, LookupReply, Outcome, ProblemCode};
use zledger_types::{AccountAction, ClientIdentity, Principal, Request, StatusChange};

use super::{BatchQuery, Caller, Shared, Writer};
use crate::{
    Backend,
    access::{Operation, check_role},
    decode::{PathParameter, Query, decode_json},
    error::{Error, Result},
    render::{convert_time, encode_json},
    service::Service,
    validate::{Validator, validate_list},
};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct AccountQuery {
    /// The oldest acceptable checkpoint for an account of another region.
    #[serde(default)]
    min_checkpoint: u64,
}

/// The body of a request to unfreeze an account.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[expect(dead_code, reason = "only the description uses it")]
struct UnfreezeRequest {
    /// The idempotency key, which every resend repeats.
    id: api::Uuid,
}

/// Opens an account of the calling bank.
#[utoipa::path(
    post, path = "/v1/accounts", request_body = api::OpenAccountRequest,
    responses((status = OK, description = "The recorded outcome", body = Outcome<String>))
)]
pub(crate) async fn open_account<B: Backend>(
    State(service): Shared<B>,
    Extension(identity): Writer,
    _: Query,
    body: Bytes,
) -> Result<Response> {
    check_role(identity.principal, Operation::OpenAccount)?;
    service.handle_write(identity, body, Validator::validate_opening).await
}

/// Opens up to 8,192 accounts of the calling bank.
#[utoipa::path(
    post, path = "/v1/accounts/batch", params(BatchQuery),
    request_body = Batch<api::OpenAccountRequest>,
    responses((status = OK, description = "Each item's result", body = BatchReply<String>))
)]
pub(crate) async fn open_accounts<B: Backend>(
    State(service): Shared<B>,
    Extension(identity): Writer,
    Query(query): Query<BatchQuery>,
    body: Bytes,
) -> Result<Response> {
    check_role(identity.principal, Operation::OpenAccount)?;
    service.handle_batch(identity, body, query.receipts, Validator::validate_opening).await
}

/// Reads up to 8,192 accounts of this region in one linearizable read.
#[utoipa::path(
    post, path = "/v1/accounts/lookup", request_body = api::AccountLookup,
    responses((status = OK, description = "The accounts", body = LookupReply<api::Account>))
)]
pub(crate) async fn lookup_accounts<B: Backend>(
    State(service): Shared<B>,
    Extension(principal): Caller,
    _: Query,
    body: Bytes,
) -> Result<Response> {
    let validate = |validator: &Validator, lookup: api::AccountLookup| {
        validate_list("ids", lookup.ids, |id| validator.parse_local_account("", &id))
    };
    let ids = service.parse_body(principal, body, validate).await?;
    let accounts = service.backend.read_accounts(ids).await?;
    service
        .render_reply(accounts.len(), move |renderer| {
            let results = accounts.iter().map(|&account| Some(renderer.render_account(account?)));
            Ok(LookupReply { results: results.collect() })
        })
        .await
}

/// Reads an account: linearizably in its own region, and as of a checkpoint in any other.
#[utoipa::path(
    get, path = "/v1/accounts/{id}", params(("id" = api::AccountId, Path), AccountQuery),
    responses((status = OK, description = "The account", body = api::Account))
)]
pub(crate) async fn get_account<B: Backend>(
    State(service): Shared<B>,
    Extension(principal): Caller,
    PathParameter(text): PathParameter,
    Query(query): Query<AccountQuery>,
) -> Result<Response> {
    let id = service
        .validate(principal, |service| service.parse_accessible_account("id", &text))
        .await?;
    let (account, checkpoint, as_of) = if id.region() == service.region {
        (service.backend.read_accounts(vec![id]).await?.pop().flatten(), None, None)
    } else {
        let remote = service.backend.read_remote_account(id, query.min_checkpoint).await?;
        (remote.account, Some(remote.checkpoint), Some(convert_time(remote.as_of_ms)))
    };
    let Some(account) = account else {
        let mut error = Error::for_field(ProblemCode::NotFound, "id", text, "no such account");
        error.0.checkpoint = checkpoint;
        return Err(error);
    };
    Ok(encode_json(&api::Account { checkpoint, as_of, ..service.renderer.render_account(account) }))
}

/// Freezes an account, which blocks new debits and credits.
#[utoipa::path(
    post, path = "/v1/accounts/{id}/freeze", params(("id" = api::AccountId, Path)),
    request_body = Option<api::StatusChangeRequest>,
    responses((status = OK, description = "The recorded outcome", body = Outcome<String>))
)]
pub(crate) async fn freeze_account<B: Backend>(
    State(service): Shared<B>,
    Extension(identity): Writer,
    PathParameter(id): PathParameter,
    _: Query,
    body: Bytes,
) -> Result<Response> {
    change_account(&service, identity, id, &body, AccountAction::Freeze).await
}

/// Unfreezes an account. Only the operator can undo the operator's freeze.
#[utoipa::path(
    post, path = "/v1/accounts/{id}/unfreeze", params(("id" = api::AccountId, Path)),
    request_body = UnfreezeRequest,
    responses((status = OK, description = "The recorded outcome", body = Outcome<String>))
)]
pub(crate) async fn unfreeze_account<B: Backend>(
    State(service): Shared<B>,
    Extension(identity): Writer,
    PathParameter(id): PathParameter,
    _: Query,
    body: Bytes,
) -> Result<Response> {
    change_account(&service, identity, id, &body, AccountAction::Unfreeze).await
}

/// Closes an account whose `available` and `held` are zero.
#[utoipa::path(
    post, path = "/v1/accounts/{id}/close", params(("id" = api::AccountId, Path)),
    request_body = Option<api::StatusChangeRequest>,
    responses((status = OK, description = "The recorded outcome", body = Outcome<String>))
)]
pub(crate) async fn close_account<B: Backend>(
    State(service): Shared<B>,
    Extension(identity): Writer,
    PathParameter(id): PathParameter,
    _: Query,
    body: Bytes,
) -> Result<Response> {
    change_account(&service, identity, id, &body, AccountAction::Close).await
}

async fn change_account<B: Backend>(
    service: &Service<B>,
    ClientIdentity { principal, credential, .. }: ClientIdentity,
    id: String,
    body: &[u8],
    action: AccountAction,
) -> Result<Response> {
    check_role(principal, Operation::ChangeAccount)?;
    let account =
        service.validate(principal, |service| service.parse_local_account("id", &id)).await?;
    let is_absent = matches!(body.trim_ascii(), b"" | b"null");
    let request: api::StatusChangeRequest =
        if is_absent { Default::default() } else { decode_json(body)? };
    if action == AccountAction::Unfreeze && request.id.is_none() {
        let detail = "an unfreeze needs the body {\"id\": UUID}, with one id for all attempts, so \
                      that a delayed attempt cannot undo a later freeze";
        return Err(api::Problem::new(ProblemCode::InvalidRequest, detail).with_field("id").into());
    }
    let change_id = request.id.unwrap_or_else(api::Uuid::new_v4);
    let is_by_operator = principal == Principal::Operator;
    let change = StatusChange { id: change_id.into(), account, action, is_by_operator };
    let request = Request::ChangeAccount(change);
    service.submit_request(credential, id, request).await.map_err(|mut error| {
        if error.0.code == ProblemCode::OutcomeUnknown {
            error.0.detail += &format!(r#", with the body {{"id": "{change_id}"}}"#);
        }
        error
    })
}
