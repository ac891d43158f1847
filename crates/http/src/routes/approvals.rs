//! The second approval of issuances and redemptions above a threshold.

use axum::{Extension, extract::State, response::Response};
use bytes::Bytes;
use zledger_api::{self as api, Outcome};
use zledger_types::{AdminAction, AdminRequest, Request};

use super::{Caller, Shared, Writer};
use crate::{
    Backend,
    access::{Operation, check_role},
    decode::Query,
    error::Result,
    validate::Validator,
};

/// Lets another treasury credential send one issuance, redemption, or change of a threshold or of the
/// directory.
///
/// The approval lasts 24 hours, or until its credential is revoked, and replaces an open one with the
/// same subject. A request that lacks a required approval is `rejected` with `approval_required`.
#[utoipa::path(
    post, path = "/v1/approvals", request_body = api::ApprovalRequest,
    responses((status = OK, description = "The recorded outcome", body = Outcome<String>))
)]
pub(crate) async fn send_approval<B: Backend>(
    State(service): Shared<B>,
    Extension(identity): Writer,
    _: Query,
    body: Bytes,
) -> Result<Response> {
    check_role(identity.principal, Operation::Approve)?;
    let validate = |validator: &Validator, document: api::ApprovalRequest| {
        Ok((document.id, validator.validate_approval_subject(document.subject)?))
    };
    let (id, subject) = service.parse_body(identity.principal, body, validate).await?;
    let (operator, action) = (identity.credential, AdminAction::Approve(subject));
    let request = AdminRequest { id: id.into(), operator, action };
    service.submit_request(operator, id, Request::Administer(Box::new(request))).await
}

/// Reads this region's thresholds and open approvals, linearizably.
#[utoipa::path(
    get, path = "/v1/approvals",
    responses((status = OK, description = "The thresholds and approvals", body = api::Approvals))
)]
pub(crate) async fn get_approvals<B: Backend>(
    State(service): Shared<B>,
    Extension(principal): Caller,
    _: Query,
) -> Result<Response> {
    check_role(principal, Operation::ReadApprovals)?;
    let (settings, region) = (service.backend.read_settings().await?, service.region);
    let open = settings.administration.approvals.open.iter();
    let item_count = open.map(|approval| approval.subject.count_items()).sum();
    service
        .render_reply(item_count, move |renderer| Ok(renderer.render_approvals(region, &settings)))
        .await
}
