//! A bank's return of a transfer that it received.

use axum::{Extension, extract::State, response::Response};
use bytes::Bytes;
use zledger_api::{self as api, Outcome, ProblemCode};
use zledger_iso20022::{ReturnResult, ReturnSubmission};
use zledger_types::service::{ReturnCursor, ReturnRequest, TransferRecord};
use zledger_types::{
    ClientIdentity, MAX_RETURN_COUNT, MAX_RETURN_ID_BYTES, Principal, ReturnContent, is_reason_code,
};

use super::{Caller, Shared, Writer, transfers::TransferQuery};
use crate::{
    Backend,
    access::{Operation, can_access_account, can_read_transfer, check_role},
    decode::{PathParameter, Query},
    error::{Error, Result},
    render::encode_json,
    service::Service,
    validate::{Validator, parse_amount, parse_currency, validate_reference},
};

/// Pays back part or all of a settled transfer, from its credit account to its debit account.
///
/// The outcome's `id` is the return's own transfer id, which the ledger derives. A return that
/// would take the settled and held returns above the original's amount is `rejected` with
/// `exceeds_original`. A resend with the same `return_id` gets the return's current status.
#[utoipa::path(
    post, path = "/v1/transfers/{id}/returns", params(("id" = Uuid, Path), TransferQuery),
    request_body = api::ReturnRequest,
    responses((status = OK, description = "The recorded outcome", body = Outcome<String>))
)]
pub(crate) async fn return_transfer<B: Backend>(
    State(service): Shared<B>,
    Extension(ClientIdentity { principal, credential, .. }): Writer,
    PathParameter(id): PathParameter,
    Query(query): Query<TransferQuery>,
    body: Bytes,
) -> Result<Response> {
    check_role(principal, Operation::SendTransfer)?;
    let request = service.parse_body(principal, body, validate_return).await?;
    let original = (read_original(&service, principal, &id, &query).await)
        .map_err(|error| service.mark_possible_resend(error))?;
    let (account, currency) = (original.transfer.credit_account, original.transfer.currency);
    if !can_access_account(principal, account) {
        let detail = format!("only bank {}, which it credits, may return it", account.bank());
        return Err(Error::for_field(ProblemCode::Forbidden, "id", id, detail));
    }
    if request.currency != currency {
        let detail = format!("expected the original's currency, {}", currency.code());
        return Err(Error::for_invalid_field("currency", request.currency.code(), detail));
    }
    let cursor = ReturnCursor::new(original).ok_or_else(|| {
        Error::for_invalid_field("id", &id, "the transfer was not credited, so it has no return")
    })?;
    let return_id = request.content.return_id.clone();
    let submission = ReturnSubmission { cursor, request, unrecorded_rejection: None };
    let (results, receipts) =
        (service.record_returns(credential, account.bank(), vec![submission]).await)
            .map_err(|error| service.mark_possible_resend(error))?;
    match &results[0] {
        ReturnResult::Recorded(record) => {
            let api::Transfer { id, status, reason, position, receipt, .. } =
                service.renderer.render_transfer(record, receipts.first());
            Ok(encode_json(&Outcome { id, status, reason, position, receipt }))
        }
        ReturnResult::Conflict => {
            let detail = "another return of this transfer has the return_id, with other content";
            Err(Error::for_field(ProblemCode::IdConflict, "return_id", return_id, detail))
        }
        ReturnResult::Rejected(_) | ReturnResult::PossibleDuplicate(_) => {
            unreachable!("only a pacs.004 has this result")
        }
        ReturnResult::LimitReached => {
            let detail = format!("the transfer already has {MAX_RETURN_COUNT} recorded returns");
            Err(Error::for_invalid_field("id", id, detail))
        }
    }
}

/// Lists the returns of a transfer, in its credit account's region. The original's sender does not
/// see rejected ones.
#[utoipa::path(
    get, path = "/v1/transfers/{id}/returns", params(("id" = Uuid, Path), TransferQuery),
    responses((status = OK, description = "The returns", body = api::ReturnList))
)]
pub(crate) async fn list_returns<B: Backend>(
    State(service): Shared<B>,
    Extension(principal): Caller,
    PathParameter(id): PathParameter,
    Query(query): Query<TransferQuery>,
) -> Result<Response> {
    check_role(principal, Operation::ReadTransfer)?;
    let original = read_original(&service, principal, &id, &query).await?;
    let (bank, currency) = (original.transfer.credit_account.bank(), original.transfer.currency);
    let (mut returns, mut returnable_amount) = (Vec::new(), 0);
    if let Some(mut cursor) = ReturnCursor::new(original) {
        let ids = Vec::from_iter(cursor.list_next_ids());
        let records = service.read_sent_transfers(bank, ids.clone()).await?;
        for record in ids.iter().map(|id| records.get(id)) {
            cursor.advance(record);
            let record = record.filter(|record| {
                record.transfer.get_return().is_some() && can_read_transfer(principal, record)
            });
            returns.extend(record.map(|record| service.renderer.render_transfer(record, None)));
        }
        returnable_amount = cursor.returnable_amount();
    }
    let returnable_amount = currency.format_amount(returnable_amount).into();
    Ok(encode_json(&api::ReturnList {
        returnable_amount,
        currency: currency.code().into(),
        returns,
    }))
}

/// Reads a transfer whose returns this region orders.
async fn read_original<B: Backend>(
    service: &Service<B>,
    principal: Principal,
    id: &str,
    query: &TransferQuery,
) -> Result<TransferRecord> {
    let original = query.read_transfer(service, principal, id).await?;
    let region = original.transfer.credit_account.region();
    service.create_validator(principal).check_region(region, "id", id).map(|()| original)
}

fn validate_return(_: &Validator, document: api::ReturnRequest) -> Result<ReturnRequest> {
    let api::ReturnRequest { return_id, amount, currency, reason_code, reference } = document;
    if !(1..=MAX_RETURN_ID_BYTES).contains(&return_id.len()) || return_id.contains(char::is_control)
    {
        let detail = format!("expected 1 to {MAX_RETURN_ID_BYTES} bytes and no control character");
        return Err(Error::for_invalid_field("return_id", return_id, detail));
    }
    if let Some(code) = reason_code.as_deref().filter(|code| !is_reason_code(code)) {
        let detail = "expected 1 to 4 upper-case letters or digits";
        return Err(Error::for_invalid_field("reason_code", code, detail));
    }
    let (currency, text) = (parse_currency(&currency)?, reference.map(validate_reference));
    let content = ReturnContent {
        return_id,
        reason_code,
        text: text.transpose()?,
        payment: None,
        is_flagged: false,
    };
    Ok(ReturnRequest {
        amount: parse_amount(&amount, currency)?,
        currency,
        deadline_ms: None,
        alternative_digest: None,
        content,
    })
}
