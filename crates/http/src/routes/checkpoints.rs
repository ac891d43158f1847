//! Global checkpoints.

use axum::{Extension, extract::State, response::Response};
use zledger_api as api;
use zledger_types::Principal;

use super::{Caller, Shared};
use crate::{
    Backend,
    decode::{PathParameter, Query},
    error::{Error, Result},
    render::encode_json,
};

/// Reads the latest checkpoint that this region knows.
#[utoipa::path(
    get, path = "/v1/checkpoints/latest",
    responses((status = OK, description = "The checkpoint", body = api::Checkpoint))
)]
pub(crate) async fn get_latest_checkpoint<B: Backend>(
    State(service): Shared<B>,
    Extension(principal): Caller,
    _: Query,
) -> Result<Response> {
    let checkpoint = service.backend.read_checkpoint(None).await?;
    Ok(encode_checkpoint(service.renderer.render_checkpoint(checkpoint)?, principal))
}

/// Reads a checkpoint by its number, from 1.
#[utoipa::path(
    get, path = "/v1/checkpoints/{number}", params(("number" = u64, Path)),
    responses((status = OK, description = "The checkpoint", body = api::Checkpoint))
)]
pub(crate) async fn get_checkpoint<B: Backend>(
    State(service): Shared<B>,
    Extension(principal): Caller,
    PathParameter(text): PathParameter,
    _: Query,
) -> Result<Response> {
    let number = text.parse().map_err(|_| {
        Error::for_invalid_field("number", &text, "expected a checkpoint number or \"latest\"")
    })?;
    let checkpoint = service.backend.read_checkpoint(Some(number)).await?;
    Ok(encode_checkpoint(service.renderer.render_checkpoint(checkpoint)?, principal))
}

/// While one transfer is held, `in_flight` is its amount, so a bank gets no totals.
fn encode_checkpoint(mut checkpoint: api::Checkpoint, principal: Principal) -> Response {
    if matches!(principal, Principal::Bank(_)) {
        checkpoint.totals.clear();
        checkpoint.are_totals_withheld = true;
    }
    encode_json(&checkpoint)
}
