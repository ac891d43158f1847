//! ISO 20022 messages, each answered with a pacs.002.
//!
//! A report states only recorded outcomes, with their receipts, and rejections that follow from the
//! message alone. Any other failure is a problem document, so an unknown outcome is never `RJCT`.

mod payments;
mod queries;

use axum::{
    Extension,
    extract::State,
    http::header,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use utoipa::ToSchema;
use zledger_api::{ProblemCode, Uuid};
use zledger_iso20022::{
    Body, CONTENT_TYPE, Message, MessageError, ReportContext, StatusReport, TransactionReport,
    XmlError, parse_message,
};
use zledger_types::{ClientIdentity, Receipt};

use self::{payments::settle_payments, queries::respond_to_queries};
use super::{Shared, Writer};
use crate::{
    Backend,
    access::{Operation, check_role, get_default_sender},
    admission::Share,
    decode::Query,
    error::{Error, Result},
    guard::attach_permit,
    render::{convert_time, encode_base64},
    service::{RESULT_BYTES, TYPICAL_ITEM_BYTES},
};

/// The report of each transaction, and the receipts that cover their records.
type Answer = (Vec<TransactionReport>, Vec<Receipt>);

/// The bytes of an XML document, in the encoding that it declares.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
#[expect(dead_code, reason = "only the description uses it")]
struct XmlDocument(Bytes);

/// Settles a pacs.008 or pacs.009, or answers a pacs.028. A resend returns each payment's current
/// status. A document without a readable `MsgId` gets a problem document.
#[utoipa::path(
    post, path = "/v1/iso20022",
    request_body(
        content = inline(XmlDocument), content_type = "application/xml",
        description = "One message, with or without an envelope and `AppHdr`"
    ),
    responses((
        status = OK, description = "A pacs.002.001.10", body = String,
        content_type = "application/xml"
    ))
)]
pub(crate) async fn send_message<B: Backend>(
    State(service): Shared<B>,
    Extension(ClientIdentity { principal, credential, .. }): Writer,
    _: Query,
    body: Bytes,
) -> Result<Response> {
    check_role(principal, Operation::SendTransfer)?;
    let (bank, item_count) = (get_default_sender(principal)?, body.len() / TYPICAL_ITEM_BYTES);
    let parse = move || parse_message(&body).map_err(describe_message_error);
    let Message { header: original, body } = service.run_job(item_count, parse).await?;
    let transaction_count = match &body {
        Ok(Body::Payments(payments)) => payments.len(),
        Ok(Body::StatusQueries(queries)) => queries.len(),
        Err(_) => 0,
    };
    // A pacs.002 also repeats each transaction's details.
    let permit = service
        .pools
        .reserve_reply(Share::Role(principal), transaction_count * 2 * RESULT_BYTES)?;
    let response = match body {
        Ok(Body::Payments(payments)) => {
            Ok(settle_payments(&service, credential, bank, payments).await?)
        }
        Ok(Body::StatusQueries(queries)) => Ok(respond_to_queries(&service, bank, queries).await?),
        Err(reason) => Err(reason),
    };
    let (genesis, region) = (service.renderer.genesis.clone(), service.region);
    let version = service.backend.get_administration().protocol_version;
    let time = convert_time(service.backend.get_unix_ms());
    let encode = move || {
        let receipts = response.iter().flat_map(|(_, it)| it).map(encode_base64).collect();
        let report = StatusReport { original, transactions: response.map(|(it, _)| it), receipts };
        let id = Uuid::new_v4();
        Ok(report.encode(ReportContext { id, time, genesis: &genesis, region, version }))
    };
    let reply = service.run_job(item_count, encode).await?;
    Ok(attach_permit(([(header::CONTENT_TYPE, CONTENT_TYPE)], reply).into_response(), permit).await)
}

fn describe_message_error(error: MessageError) -> Error {
    let is_too_large = error == MessageError::Xml(XmlError::TooManyElements);
    let code = if is_too_large { ProblemCode::TooLarge } else { ProblemCode::InvalidRequest };
    zledger_api::Problem::new(code, format!("FF01: {error}")).with_field("body").into()
}
