//! What `zledger backup` reads.

use axum::{
    Extension,
    extract::State,
    http::header,
    response::{IntoResponse, Response},
};
use zledger_api as api;

use super::{Caller, PageQuery, Shared};
use crate::{
    Backend,
    access::{Operation, check_role},
    decode::Query,
    error::Result,
    render::encode_json,
};

/// Copies up to 1 MiB of consecutive, committed entries of this region's log.
#[utoipa::path(
    get, path = "/v1/admin/log", params(PageQuery),
    responses((
        status = OK, description = "An encoded `LogPage`",
        content_type = "application/octet-stream"
    ))
)]
pub(crate) async fn read_log<B: Backend>(
    State(service): Shared<B>,
    Extension(principal): Caller,
    Query(query): Query<PageQuery>,
) -> Result<Response> {
    check_role(principal, Operation::BackUp)?;
    let page = service.export_throttle.run_job(service.backend.read_log(query.to_range()?)).await?;
    Ok(([(header::CONTENT_TYPE, "application/octet-stream")], page).into_response())
}

/// Reads, linearizably, the highest head of each other region that this region has recorded.
#[utoipa::path(
    get, path = "/v1/admin/recorded-heads",
    responses((status = OK, description = "The heads", body = api::ListReply<api::CertifiedHead>))
)]
pub(crate) async fn list_recorded_heads<B: Backend>(
    State(service): Shared<B>,
    Extension(principal): Caller,
    _: Query,
) -> Result<Response> {
    check_role(principal, Operation::BackUp)?;
    let heads = service.backend.read_recorded_heads().await?;
    let results = heads.iter().map(|certified| service.renderer.render_head(certified)).collect();
    Ok(encode_json(&api::ListReply { results }))
}
