//! ISO 20022 messages, each answered with a pacs.002, or a camt.056 with a camt.029.
//!
//! A report states only recorded outcomes, with their receipts, and rejections that follow from the
//! message alone. Any other failure is a problem document, so an unknown outcome is never `RJCT`.

mod cancellations;
mod payments;
mod queries;
mod returns;
mod settlement_times;

use std::collections::HashMap;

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
    Body, CONTENT_TYPE, Message, MessageError, ReportContext, Resolution, StatusReason,
    StatusReport, TransactionReport, XmlError, parse_message,
};
use zledger_types::{ClientIdentity, ProtocolVersion, Receipt};

use self::{
    cancellations::cancel_payments, payments::settle_payments, queries::respond_to_queries,
    returns::return_payments, settlement_times::read_settlement_times,
};
use super::{Shared, Writer};
use crate::{
    Backend,
    access::{Operation, check_role, get_default_sender},
    admission::Share,
    decode::Query,
    error::{Error, Result},
    guard::attach_permit,
    render::{convert_time, encode_base64},
    returns::RETURN_LOOKUP_BYTES,
    service::{RESULT_BYTES, TYPICAL_ITEM_BYTES},
};

/// The report of each transaction, and the receipts that cover their records.
type Answer = (Vec<TransactionReport>, Vec<Receipt>);

type Encoder = Box<dyn FnOnce(ReportContext<'_>) -> Vec<u8> + Send>;

/// The bytes of an XML document, in the encoding that it declares.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
#[expect(dead_code, reason = "only the description uses it")]
struct XmlDocument(Bytes);

/// Settles a pacs.008, pacs.009 or pacs.004, answers a pacs.028, or cancels the payments of a
/// camt.056. A resend returns each payment's current status. A document without a readable id gets
/// a problem document.
#[utoipa::path(
    post, path = "/v1/iso20022",
    request_body(
        content = inline(XmlDocument), content_type = "application/xml",
        description = "One message, with or without an envelope and `AppHdr`"
    ),
    responses((
        status = OK, description = "A pacs.002.001.10, or for a camt.056 a camt.029.001.09", body = String,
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
    let Message { header: original, case, body } = service.run_job(item_count, parse).await?;
    let permit =
        service.pools.reserve_reply(Share::Role(principal), estimate_memory_bytes(&body))?;
    let encode_receipts = |receipts: Vec<Receipt>| receipts.iter().map(encode_base64).collect();
    let mark_possible_resend = |error: Error| service.mark_possible_resend(error);
    let encode_document: Encoder = if let Some(case) = case {
        let (transactions, receipts) = match body {
            Ok(Body::Cancellations(cancellations)) => {
                let result = cancel_payments(&service, credential, bank, cancellations).await;
                split_response(result.map_err(mark_possible_resend)?)
            }
            body => (Err(body.expect_err("only a camt.056 has a case")), Vec::new()),
        };
        Box::new(move |context| {
            let receipts = encode_receipts(receipts);
            Resolution { original, case, bank, transactions, receipts }.encode(context)
        })
    } else {
        let (transactions, receipts) = match body {
            Ok(Body::Payments(payments)) => {
                let result = settle_payments(&service, credential, bank, payments).await;
                split_response(result.map_err(mark_possible_resend)?)
            }
            Ok(Body::Returns(returns)) => {
                let result = return_payments(&service, credential, bank, returns).await;
                split_response(result.map_err(mark_possible_resend)?)
            }
            Ok(Body::StatusQueries(queries)) => {
                split_response(respond_to_queries(&service, bank, queries).await?)
            }
            body => (Err(body.expect_err("a camt.056 has a case")), Vec::new()),
        };
        let version = service.backend.get_administration().protocol_version;
        let reports = transactions.as_deref().unwrap_or_default();
        let settlement_times = match version < ProtocolVersion::V4 {
            true => HashMap::new(),
            false => read_settlement_times(&service, bank, reports).await,
        };
        Box::new(move |context| {
            StatusReport {
                original,
                transactions,
                settlement_times,
                receipts: encode_receipts(receipts),
            }
            .encode(context)
        })
    };
    let (genesis, region) = (service.renderer.genesis.clone(), service.region);
    let version = service.backend.get_administration().protocol_version;
    let (id, time) = (Uuid::new_v4(), convert_time(service.backend.get_unix_ms()));
    let encode =
        move || Ok(encode_document(ReportContext { id, time, genesis: &genesis, region, version }));
    let reply = service.run_job(item_count, encode).await?;
    Ok(attach_permit(([(header::CONTENT_TYPE, CONTENT_TYPE)], reply).into_response(), permit).await)
}

/// A report also repeats each transaction's details.
fn estimate_memory_bytes(body: &std::result::Result<Body, StatusReason>) -> usize {
    const REPORT_BYTES: usize = 2 * RESULT_BYTES;
    match body {
        Ok(Body::Payments(payments)) => payments.len() * REPORT_BYTES,
        Ok(Body::Returns(returns)) => returns.len() * (REPORT_BYTES + RETURN_LOOKUP_BYTES),
        Ok(Body::StatusQueries(queries)) => queries.len() * REPORT_BYTES,
        Ok(Body::Cancellations(cancellations)) => cancellations.len() * REPORT_BYTES,
        Err(_) => 0,
    }
}

fn split_response<Report>(
    (reports, receipts): (Vec<Report>, Vec<Receipt>),
) -> (std::result::Result<Vec<Report>, StatusReason>, Vec<Receipt>) {
    (Ok(reports), receipts)
}

fn describe_message_error(error: MessageError) -> Error {
    let is_too_large = error == MessageError::Xml(XmlError::TooManyElements);
    let code = if is_too_large { ProblemCode::TooLarge } else { ProblemCode::InvalidRequest };
    zledger_api::Problem::new(code, format!("FF01: {error}")).with_field("body").into()
}
