//! ISO 20022 messages, each answered with a pacs.002, or a camt.056 with a camt.029.
//!
//! A report states only recorded outcomes, with their receipts, and rejections that follow from the
//! message alone. Any other failure is a problem document, so an unknown outcome is never `RJCT`.

mod attempts;
mod cancellations;
mod payments;
mod queries;
mod returns;
mod settlement_times;

use axum::{
    Extension,
    extract::State,
    http::header,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};
use zledger_api::{ProblemCode, Uuid};
use zledger_iso20022::{
    Body, CONTENT_TYPE, Message, MessageError, ReportContext, Resolution, StatusReason,
    StatusReport, TransactionReport, XmlError, parse_message,
};
use zledger_types::{ClientIdentity, MAX_ATTEMPT_COUNT, Receipt};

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

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct MessageQuery {
    /// For a pacs.008 or pacs.009: makes this attempt of each payment whose earlier attempts were
    /// all rejected for lack of funds. Any other payment gets the status of its last attempt.
    #[param(minimum = 1, maximum = 10)]
    attempt: Option<u8>,
}

impl MessageQuery {
    /// Returns the number of the attempt, by default 1.
    fn validate_attempt(&self, body: Option<&Body>) -> Result<u8> {
        let number = self.attempt.unwrap_or(1);
        let detail = if !(1..=MAX_ATTEMPT_COUNT).contains(&number) {
            &format!("expected 1 to {MAX_ATTEMPT_COUNT}")
        } else if number > 1 && !matches!(body, None | Some(Body::Payments(_))) {
            "only a pacs.008 or pacs.009 has attempts"
        } else {
            return Ok(number);
        };
        Err(Error::for_invalid_field("attempt", number, detail))
    }
}

/// Settles a pacs.008, pacs.009 or pacs.004, answers a pacs.028, or cancels the payments of a
/// camt.056. A resend returns each payment's current status. A document without a readable id gets
/// a problem document.
#[utoipa::path(
    post, path = "/v1/iso20022", params(MessageQuery),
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
    Query(query): Query<MessageQuery>,
    body: Bytes,
) -> Result<Response> {
    check_role(principal, Operation::SendTransfer)?;
    let (bank, item_count) = (get_default_sender(principal)?, body.len() / TYPICAL_ITEM_BYTES);
    let parse = move || parse_message(&body).map_err(describe_message_error);
<<<<<<< HEAD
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
||||||| 8c602e51
    let Message { header: original, body } = service.run_job(item_count, parse).await?;
    let response = match body {
        Ok(Body::Payments(payments)) => {
            Ok(settle_payments(&service, credential, bank, payments).await?)
        }
        Ok(Body::StatusQueries(queries)) => Ok(respond_to_queries(&service, bank, queries).await?),
        Err(reason) => Err(reason),
=======
    let Message { header: original, case, body } = service.run_job(item_count, parse).await?;
    let attempt = query.validate_attempt(body.as_ref().ok())?;
    let encode_receipts = |receipts: Vec<Receipt>| receipts.iter().map(encode_base64).collect();
    let encode_document: Encoder = if let Some(case) = case {
        let (transactions, receipts) = match body {
            Ok(Body::Cancellations(cancellations)) => {
                split_response(cancel_payments(&service, credential, bank, cancellations).await?)
            }
            body => (Err(body.expect_err("only a camt.056 has a case")), Vec::new()),
        };
        Box::new(move |context| {
            let receipts = encode_receipts(receipts);
            Resolution { original, case, bank, transactions, receipts }.encode(context)
        })
    } else {
        let (transactions, receipts) = match body {
            Ok(Body::Payments(payments)) => split_response(
                settle_payments(&service, credential, bank, payments, attempt).await?,
            ),
            Ok(Body::Returns(returns)) => {
                split_response(return_payments(&service, credential, bank, returns).await?)
            }
            Ok(Body::StatusQueries(queries)) => {
                split_response(respond_to_queries(&service, bank, queries).await?)
            }
            body => (Err(body.expect_err("a camt.056 has a case")), Vec::new()),
        };
        let reports = transactions.as_deref().unwrap_or_default();
        let settlement_times = read_settlement_times(&service, bank, reports).await?;
        Box::new(move |context| {
            StatusReport {
                original,
                transactions,
                settlement_times,
                receipts: encode_receipts(receipts),
            }
            .encode(context)
        })
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
    };
    let (genesis, region) = (service.renderer.genesis.clone(), service.region);
<<<<<<< HEAD
    let version = service.backend.get_administration().protocol_version;
    let time = convert_time(service.backend.get_unix_ms());
    let encode = move || {
        let receipts = response.iter().flat_map(|(_, it)| it).map(encode_base64).collect();
        let report = StatusReport { original, transactions: response.map(|(it, _)| it), receipts };
        let id = Uuid::new_v4();
        Ok(report.encode(ReportContext { id, time, genesis: &genesis, region, version }))
    };
||||||| 8c602e51
    let time = convert_time(service.backend.get_unix_ms());
    let encode = move || {
        let receipts = response.iter().flat_map(|(_, it)| it).map(encode_base64).collect();
        let report = StatusReport { original, transactions: response.map(|(it, _)| it), receipts };
        let id = Uuid::new_v4();
        Ok(report.encode(ReportContext { id, time, genesis: &genesis, region }))
    };
=======
    let (id, time) = (Uuid::new_v4(), convert_time(service.backend.get_unix_ms()));
    let encode = move || Ok(encode_document(ReportContext { id, time, genesis: &genesis, region }));
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
    let reply = service.run_job(item_count, encode).await?;
    Ok(attach_permit(([(header::CONTENT_TYPE, CONTENT_TYPE)], reply).into_response(), permit).await)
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
