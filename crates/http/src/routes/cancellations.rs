//! A bank's cancellation of transfers that are held and never left their region.

use axum::{Extension, extract::State, response::Response};
use bytes::Bytes;
use zledger_api::{self as api, Batch, BatchReply, Outcome, ProblemCode, Uuid};
use zledger_types::service::ReceiptMode;
use zledger_types::{ClientIdentity, TransferId};

use super::{BatchQuery, Shared, Writer, transfers::parse_transfer_id};
use crate::{
    Backend,
    access::{Operation, check_role},
    decode::{PathParameter, Query},
    error::{Error, Result},
    guard::attach_permit,
    render::encode_json,
    validate::{Validator, validate_list},
};

/// Cancels a transfer whose hold never left this region, and makes its amount available at once.
///
/// The outcome is `refunded`, with the position and the receipt of the cancellation or of an
/// earlier expiry. A transfer that may have been sent, or has ended otherwise, gets 409 `too_late`.
/// A resend is safe. The request has no body.
#[utoipa::path(
    post, path = "/v1/transfers/{id}/cancel", params(("id" = Uuid, Path)),
    responses((status = OK, description = "The refund", body = Outcome<String>))
)]
pub(crate) async fn cancel_transfer<B: Backend>(
    State(service): Shared<B>,
    Extension(ClientIdentity { principal, credential, .. }): Writer,
    PathParameter(id): PathParameter,
    _: Query,
    body: Bytes,
) -> Result<Response> {
    check_role(principal, Operation::SendTransfer)?;
    if !matches!(body.trim_ascii(), b"" | b"{}") {
        return Err(Error::new(ProblemCode::InvalidRequest, "this route takes no body"));
    }
    let (id, mode) = (parse_transfer_id(&id)?, ReceiptMode::Individual);
    let bank = service.validate(principal, |service| service.resolve_sender(None)).await?;
    let acknowledgement =
        (service.backend.cancel_transfers(credential, bank, vec![id], mode).await)
            .map_err(|error| service.mark_possible_resend(error))?;
    let result = service.renderer.render_result(Uuid::from(id), &acknowledgement, 0, mode);
    Ok(encode_json(&result.into_result().map_err(Error)?))
}

/// Cancels up to 8,192 transfers independently. An item that is too late or unknown has an `error`.
#[utoipa::path(
    post, path = "/v1/cancellations/batch", params(BatchQuery),
    request_body = Batch<api::CancellationRequest>,
    responses((status = OK, description = "Each item's result", body = BatchReply<String>))
)]
pub(crate) async fn cancel_transfers<B: Backend>(
    State(service): Shared<B>,
    Extension(ClientIdentity { principal, credential, .. }): Writer,
    Query(query): Query<BatchQuery>,
    body: Bytes,
) -> Result<Response> {
    check_role(principal, Operation::SendTransfer)?;
    let validate = |validator: &Validator, batch: Batch<api::CancellationRequest>| {
        let ids = validate_list("items", batch.items, |item| Ok(item.id))?;
        Ok((validator.resolve_sender(None)?, ids))
    };
    let (bank, ids) = service.parse_body(principal, body, validate).await?;
    let keys = ids.iter().copied().map(TransferId::from).collect();
    let (mode, permit) = service.reserve_batch_reply(principal, ids.len(), query.receipts)?;
    let acknowledgement = (service.backend.cancel_transfers(credential, bank, keys, mode).await)
        .map_err(|error| service.mark_possible_resend(error))?;
    let reply = service.render_reply(ids.len(), move |renderer| {
        Ok(renderer.render_batch(ids, &acknowledgement, mode))
    });
    Ok(attach_permit(reply.await?, permit).await)
}
