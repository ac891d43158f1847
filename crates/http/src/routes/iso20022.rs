//! ISO 20022 messages. Their payments are submitted like a batch of JSON transfers.
//!
//! A report states only recorded outcomes, and rejections that follow from the message alone. Any
//! other failure is a problem document, so an unknown outcome is never `RJCT`.

use std::collections::HashMap;

use axum::{
    Extension,
    extract::State,
    http::header,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use jiff::Timestamp;
use utoipa::ToSchema;
use zledger_api::{ProblemCode, Uuid};
use zledger_iso20022::{
    Body, CONTENT_TYPE, Instruction, Message, MessageError, Payment, PaymentStatus, Route, Router,
    StatusQuery, StatusReport, TransactionReport, XmlError, parse_message,
};
use zledger_types::{
    BankId, ClientIdentity, CredentialId, Principal, ReceiptMode, Request, RequestResult,
    ServiceError, Status, Transfer, TransferId, TransferRecord,
};

use super::{Shared, Writer};
use crate::{
    Backend,
    access::{Operation, check_role, get_default_sender},
    decode::Query,
    error::{Error, Result},
    service::{Service, TYPICAL_ITEM_BYTES},
};

/// The transfer that the ledger has under a payment's id, unless that is another type of request.
type Recorded = Option<(Transfer, Status)>;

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
    let transactions = match body {
        Ok(Body::Payments(payments)) => {
            Ok(settle_payments(&service, credential, bank, payments).await?)
        }
        Ok(Body::StatusQueries(queries)) => Ok(answer_queries(&service, bank, queries).await?),
        Err(reason) => Err(reason),
    };
    let report = StatusReport { original, transactions };
    let encode = move || Ok(report.encode(Uuid::new_v4(), Timestamp::now()));
    let reply = service.run_job(item_count, encode).await?;
    Ok(([(header::CONTENT_TYPE, CONTENT_TYPE)], reply).into_response())
}

fn describe_message_error(error: MessageError) -> Error {
    let is_too_large = error == MessageError::Xml(XmlError::TooManyElements);
    let code = if is_too_large { ProblemCode::TooLarge } else { ProblemCode::InvalidRequest };
    zledger_api::Problem::new(code, format!("FF01: {error}")).with_field("body").into()
}

async fn settle_payments<B: Backend>(
    service: &Service<B>,
    credential: CredentialId,
    bank: BankId,
    payments: Vec<Payment>,
) -> Result<Vec<TransactionReport>> {
    let item_count = payments.len();
    let (payments, transfers) = create_transfers(service, bank, payments).await?;
    let mut records =
        record_transfers(&*service.backend, credential, bank, transfers).await?.into_iter();
    let create_report = move |Payment { ids, instruction }| {
        let status = instruction.as_ref().map_or_else(
            |reason| PaymentStatus::Rejected(reason.clone()),
            |it| it.get_status(records.next().flatten().as_ref().map(|(it, status)| (it, *status))),
        );
        TransactionReport {
            ids,
            original: None,
            transfer_id: instruction.ok().map(|it| it.id),
            status,
        }
    };
    service.run_job(item_count, move || Ok(payments.into_iter().map(create_report).collect())).await
}

/// Returns `payments` with one transfer for each valid one.
async fn create_transfers<B: Backend>(
    service: &Service<B>,
    bank: BankId,
    payments: Vec<Payment>,
) -> Result<(Vec<Payment>, Vec<Transfer>)> {
    let (directory, item_count) = (service.read_directory().await?, payments.len());
    let validator = service.create_validator(Principal::Bank(bank));
    let route_payments = move || {
        let router = Router::new(&validator.genesis, &directory, bank).ok_or_else(|| {
            Error::new(
                ProblemCode::Forbidden,
                format!("this region's directory has no bank {bank}"),
            )
        })?;
        let routes: Vec<_> =
            list_instructions(&payments).map(|it| router.route_payment(it)).collect();
        for (instruction, route) in list_instructions(&payments).zip(&routes) {
            let region = route.debit_account().region();
            validator.check_region(region, "EndToEndId", instruction.end_to_end_id())?;
        }
        Ok((payments, routes))
    };
    let (payments, routes) = service.run_job(item_count, route_payments).await?;
    let accounts = routes.iter().map(Route::debit_account).collect();
    let accounts = service.backend.read_accounts(accounts).await?;
    let create = move || {
        let items = list_instructions(&payments).zip(routes).zip(accounts);
        let transfers =
            items.map(|((it, route), account)| route.create_transfer(it, account.is_some()));
        let transfers = transfers.collect();
        Ok((payments, transfers))
    };
    service.run_job(item_count, create).await
}

fn list_instructions(payments: &[Payment]) -> impl Iterator<Item = &Instruction> {
    payments.iter().filter_map(|payment| payment.instruction.as_ref().ok())
}

/// Submits `transfers`. After a change of the directory, a resend is another transfer and so a
/// conflict; the original is then returned, and its digest decides.
async fn record_transfers(
    backend: &impl Backend,
    credential: CredentialId,
    bank: BankId,
    transfers: Vec<Transfer>,
) -> Result<Vec<Recorded>> {
    if transfers.is_empty() {
        return Ok(Vec::new());
    }
    let requests = transfers.iter().cloned().map(Request::Transfer).collect();
    let results = backend.submit(credential, requests, ReceiptMode::Shared).await?.results;
    let conflicts =
        transfers.iter().zip(&results).filter(|(_, it)| **it == RequestResult::Conflict);
    let conflict_ids = conflicts.map(|(transfer, _)| transfer.id).collect();
    let originals = read_transfers(backend, bank, conflict_ids).await;
    // The other transfers of the message are recorded by now.
    let originals = originals.map_err(|error| ServiceError::UnknownOutcome(error.to_string()))?;
    let select_record = |(transfer, result): (Transfer, _)| match result {
        RequestResult::Recorded { status, .. } => Some((transfer, status)),
        RequestResult::Conflict => {
            originals.get(&transfer.id).map(|record| (record.transfer.clone(), record.status))
        }
    };
    Ok(transfers.into_iter().zip(results).map(select_record).collect())
}

async fn answer_queries<B: Backend>(
    service: &Service<B>,
    bank: BankId,
    queries: Vec<StatusQuery>,
) -> Result<Vec<TransactionReport>> {
    let ids = queries.iter().flat_map(StatusQuery::list_transfer_ids).collect();
    let records = read_transfers(&*service.backend, bank, ids).await?;
    let answer_query = move |query: StatusQuery| {
        let matches = query.list_transfer_ids().filter_map(|id| records.get(&id).cloned());
        let matches: Vec<_> = matches.collect();
        query.create_report(&matches)
    };
    service
        .run_job(queries.len(), move || Ok(queries.into_iter().map(answer_query).collect()))
        .await
}

/// Returns those of `ids` under which `bank` has sent a transfer.
async fn read_transfers(
    backend: &impl Backend,
    bank: BankId,
    ids: Vec<TransferId>,
) -> std::result::Result<HashMap<TransferId, TransferRecord>, ServiceError> {
    if ids.is_empty() {
        return Ok(HashMap::new());
    }
    // One call reads each old block once, however many ids there are.
    let matches = backend.read_transfers(bank, ids).await?;
    let records = matches.into_iter().filter_map(|records| records.into_iter().next());
    Ok(records.map(|record| (record.transfer.id, record)).collect())
}
