//! The steps of `zledger region recover`.

use axum::{
    Extension,
    extract::State,
    http::header,
    response::{IntoResponse, Response},
};
use bytes::Bytes;

use super::{Shared, Writer};
use crate::{
    Backend,
    access::{Operation, check_role},
    decode::Query,
    error::Result,
};

/// Runs one step of `zledger region recover` on this replica, which needs no leader for it.
#[utoipa::path(
    post, path = "/v1/admin/recovery",
    request_body(
        description = "An encoded `RecoveryStep` or `UnsentHoldQuery`",
        content_type = "application/octet-stream"
    ),
    responses((
        status = OK, description = "An encoded `ReplicaReport` or `UnsentHoldPage`",
        content_type = "application/octet-stream"
    ))
)]
pub(crate) async fn run_recovery_step<B: Backend>(
    State(service): Shared<B>,
    Extension(identity): Writer,
    _: Query,
    body: Bytes,
) -> Result<Response> {
    check_role(identity.principal, Operation::Administer)?;
    let report = service.backend.run_recovery_step(body.into(), identity.credential).await?;
    Ok(([(header::CONTENT_TYPE, "application/octet-stream")], report).into_response())
}
