//! Issuance and redemption.

use axum::{Extension, extract::State, response::Response};
use bytes::Bytes;
use zledger_api::{self as api, Batch, BatchReply, Outcome};

use super::{BatchQuery, Shared, Writer};
use crate::{
    Backend,
    access::{Operation, check_role},
    decode::Query,
    error::Result,
    validate::Validator,
};

/// Issues money into an account.
#[utoipa::path(
    post, path = "/v1/issuances", request_body = api::SupplyRequest,
    responses((status = OK, description = "The recorded outcome", body = Outcome<String>))
)]
pub(crate) async fn issue_money<B: Backend>(
    State(service): Shared<B>,
    Extension(identity): Writer,
    _: Query,
    body: Bytes,
) -> Result<Response> {
    check_role(identity.principal, Operation::ChangeSupply)?;
    service.handle_write(identity, body, Validator::validate_issuance).await
}

/// Records up to 8,192 independent issuances.
#[utoipa::path(
    post, path = "/v1/issuances/batch", params(BatchQuery),
    request_body = Batch<api::SupplyRequest>,
    responses((status = OK, description = "Each item's result", body = BatchReply<String>))
)]
pub(crate) async fn issue_batch<B: Backend>(
    State(service): Shared<B>,
    Extension(identity): Writer,
    Query(query): Query<BatchQuery>,
    body: Bytes,
) -> Result<Response> {
    check_role(identity.principal, Operation::ChangeSupply)?;
    service.handle_batch(identity, body, query.receipts, Validator::validate_issuance).await
}

/// Funds up to 8,192 accounts atomically under one id.
#[utoipa::path(
    post, path = "/v1/issuances/bulk", request_body = api::BulkIssuanceRequest,
    responses((status = OK, description = "The recorded outcome", body = Outcome<String>))
)]
pub(crate) async fn issue_bulk<B: Backend>(
    State(service): Shared<B>,
    Extension(identity): Writer,
    _: Query,
    body: Bytes,
) -> Result<Response> {
    check_role(identity.principal, Operation::ChangeSupply)?;
    service.handle_write(identity, body, Validator::validate_bulk_issuance).await
}

/// Redeems money from an account.
#[utoipa::path(
    post, path = "/v1/redemptions", request_body = api::SupplyRequest,
    responses((status = OK, description = "The recorded outcome", body = Outcome<String>))
)]
pub(crate) async fn redeem_money<B: Backend>(
    State(service): Shared<B>,
    Extension(identity): Writer,
    _: Query,
    body: Bytes,
) -> Result<Response> {
    check_role(identity.principal, Operation::ChangeSupply)?;
    service.handle_write(identity, body, Validator::validate_redemption).await
}
