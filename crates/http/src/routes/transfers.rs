//! Transfers and their proofs.
//!
//! A transfer that the caller may not read gets the same reply as one that does not exist.

use std::{fmt::Display, sync::Arc};

use axum::{Extension, extract::State, response::Response};
use bytes::Bytes;
use serde::Deserialize;
use utoipa::IntoParams;
use zledger_api::{
    self as api, Batch, BatchReply, LookupReply, Outcome, ProblemCode, RegionName, Uuid,
};
use zledger_types::service::{ServiceError, TransferRecord};
use zledger_types::{AccountIdError, BankId, Genesis, Principal, RegionId, TransferId};

use super::{BatchQuery, Caller, Shared, Writer};
use crate::{
    Backend,
    access::{Operation, can_read_transfer, check_role},
    decode::{PathParameter, Query},
    error::{Error, Result},
    render::encode_json,
    service::Service,
    validate::{Validator, validate_list},
};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct TransferQuery {
    /// The sending bank. Defaults to the caller.
    #[param(minimum = 1, maximum = 16383)]
    bank: Option<u16>,
    /// The debit account's region. Required if the sender has used the id in several regions.
    source_region: Option<RegionName>,
}

impl TransferQuery {
    /// Reads the transfer whose id is the text `id`, if `principal` may read it.
    pub(super) async fn read_transfer<B: Backend>(
        &self,
        service: &Service<B>,
        principal: Principal,
        id: &str,
    ) -> Result<TransferRecord> {
        let (id, source) = (parse_transfer_id(id)?, self.source_region.as_deref());
        let selector = service
            .validate(principal, |service| Selector::new(service, self.bank, source))
            .await?;
        selector.read_transfer(service, id).await
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct ProofQuery {
    /// The sending bank. Defaults to the caller.
    #[param(minimum = 1, maximum = 16383)]
    bank: Option<u16>,
    /// The debit account's region. Required if the sender has used the id in several regions.
    source_region: Option<RegionName>,
    /// The checkpoint to prove against. Defaults to the latest.
    checkpoint: Option<u64>,
}

/// Sends a transfer. A resend returns its current status with its original position.
#[utoipa::path(
    post, path = "/v1/transfers", request_body = api::TransferRequest,
    responses((status = OK, description = "The recorded outcome", body = Outcome<String>))
)]
pub(crate) async fn send_transfer<B: Backend>(
    State(service): Shared<B>,
    Extension(identity): Writer,
    _: Query,
    body: Bytes,
) -> Result<Response> {
    check_role(identity.principal, Operation::SendTransfer)?;
    service.handle_write(identity, body, Validator::validate_transfer).await
}

/// Sends up to 8,192 independent transfers, which are applied in order.
#[utoipa::path(
    post, path = "/v1/transfers/batch", params(BatchQuery),
    request_body = Batch<api::TransferRequest>,
    responses((status = OK, description = "Each item's result", body = BatchReply<String>))
)]
pub(crate) async fn send_transfers<B: Backend>(
    State(service): Shared<B>,
    Extension(identity): Writer,
    Query(query): Query<BatchQuery>,
    body: Bytes,
) -> Result<Response> {
    check_role(identity.principal, Operation::SendTransfer)?;
    service.handle_batch(identity, body, query.receipts, Validator::validate_transfer).await
}

/// Reads the current status of up to 8,192 transfers of one sender, without receipts.
#[utoipa::path(
    post, path = "/v1/transfers/lookup", request_body = api::TransferLookup,
    responses((status = OK, description = "The transfers", body = LookupReply<api::Transfer>))
)]
pub(crate) async fn lookup_transfers<B: Backend>(
    State(service): Shared<B>,
    Extension(principal): Caller,
    _: Query,
    body: Bytes,
) -> Result<Response> {
    check_role(principal, Operation::ReadTransfer)?;
    let validate = |validator: &Validator, lookup: api::TransferLookup| {
        let selector = Selector::new(validator, lookup.bank, lookup.source_region.as_deref())?;
        Ok((selector, validate_list("ids", lookup.ids, |id| Ok(id.into()))?))
    };
    let (selector, ids) = service.parse_body(principal, body, validate).await?;
    let records = service.backend.read_transfers(selector.sender, ids).await?;
    service
        .render_reply(records.len(), move |renderer| {
            let results = records.into_iter().enumerate().map(|(index, records)| {
                let record = selector.select_record(records, format_args!("ids[{index}]"))?;
                Ok(record.map(|record| renderer.render_transfer(&record, None)))
            });
            Ok(LookupReply { results: results.collect::<Result<_>>()? })
        })
        .await
}

/// Reads a transfer that this region sent or received, with its current status and its receipt.
#[utoipa::path(
    get, path = "/v1/transfers/{id}", params(("id" = Uuid, Path), TransferQuery),
    responses((status = OK, description = "The transfer", body = api::Transfer))
)]
pub(crate) async fn get_transfer<B: Backend>(
    State(service): Shared<B>,
    Extension(principal): Caller,
    PathParameter(id): PathParameter,
    Query(query): Query<TransferQuery>,
) -> Result<Response> {
    check_role(principal, Operation::ReadTransfer)?;
    let record = query.read_transfer(&service, principal, &id).await?;
    let sender = record.transfer.debit_account.bank();
    let receipt = service.backend.create_receipt(sender, record.position).await?;
    Ok(encode_json(&service.renderer.render_transfer(&record, Some(&receipt))))
}

/// Proves each of a transfer's events that a checkpoint covers.
#[utoipa::path(
    get, path = "/v1/transfers/{id}/proof", params(("id" = Uuid, Path), ProofQuery),
    responses((status = OK, description = "The proof", body = api::Proof))
)]
pub(crate) async fn get_proof<B: Backend>(
    State(service): Shared<B>,
    Extension(principal): Caller,
    PathParameter(id): PathParameter,
    Query(query): Query<ProofQuery>,
) -> Result<Response> {
    check_role(principal, Operation::ReadTransfer)?;
    let id = parse_transfer_id(&id)?;
    let source = query.source_region.as_deref();
    let selector =
        service.validate(principal, |service| Selector::new(service, query.bank, source)).await?;
    let sender = selector.sender;
    // This check comes first, because even an error of the prover can reveal that the id exists.
    let is_receiver = matches!(principal, Principal::Bank(bank) if bank != sender);
    let readable = match is_receiver {
        true => Some(selector.read_transfer(&service, id).await?.transfer),
        false => None,
    };
    let source =
        readable.as_ref().map(|readable| readable.debit_account.region()).or(selector.source);
    let mut proof = service.backend.prove_transfer(sender, id, source, query.checkpoint).await?;
    // The receiver gets only the transfer that it was authorized to read.
    let proven = proof.proof.steps.first().and_then(|step| step.event.get_transfer());
    if readable.is_some_and(|readable| proven != Some(&readable)) {
        return Err(create_unknown_transfer_error(sender, id));
    }
    if matches!(principal, Principal::Bank(_)) {
        proof.proof.conceal_sums();
    }
    Ok(encode_json(&service.renderer.render_proof(&proof)?))
}

/// Selects the transfer that a read means. An id is unique only for one sender and source region.
struct Selector {
    genesis: Arc<Genesis>,
    principal: Principal,
    sender: BankId,
    source: Option<RegionId>,
}

impl Selector {
    fn new(validator: &Validator, bank: Option<u16>, source_region: Option<&str>) -> Result<Self> {
        let genesis = validator.genesis.clone();
        let find_region = |name| {
            let region = genesis.find_region(name);
            region.ok_or_else(|| {
                Error::for_invalid_field("source_region", name, AccountIdError::UnknownRegion)
            })
        };
        let source = source_region.map(find_region).transpose()?;
        // Another region can have a member that this region's directory still lacks.
        let sender = match bank.map(BankId).filter(|bank| bank.is_valid_member()) {
            Some(bank) => bank,
            None => validator.resolve_sender(bank)?,
        };
        Ok(Self { genesis, principal: validator.principal, sender, source })
    }

    async fn read_transfer(
        &self,
        service: &Service<impl Backend>,
        id: TransferId,
    ) -> Result<TransferRecord> {
        let records = service.backend.read_transfers(self.sender, vec![id]).await?.remove(0);
        if let Some(record) = self.select_record(records, "id")? {
            return Ok(record);
        }
        service.validate(self.principal, |it| it.resolve_sender(Some(self.sender.0))).await?;
        Err(create_unknown_transfer_error(self.sender, id))
    }

    /// Returns the one match among `records`, which have the id in `field`. A record that the caller
    /// may not read causes no ambiguity, because the error would reveal it.
    fn select_record(
        &self,
        mut records: Vec<TransferRecord>,
        field: impl Display,
    ) -> Result<Option<TransferRecord>> {
        let get_source = |record: &TransferRecord| record.transfer.debit_account.region();
        records.retain(|record| {
            can_read_transfer(self.principal, record)
                && self.source.is_none_or(|source| source == get_source(record))
        });
        if records.len() <= 1 {
            return Ok(records.pop());
        }
        let names =
            records.iter().map(|record| self.genesis.get_region_name(get_source(record)).into());
        let Error(problem) = ServiceError::AmbiguousId(names.collect()).into();
        Err(problem.with_field(field).with_value(records[0].transfer.id).into())
    }
}

fn create_unknown_transfer_error(sender: BankId, id: TransferId) -> Error {
    let detail = format!("this region has no such transfer from bank {sender}");
    Error::for_field(ProblemCode::NotFound, "id", id, detail)
}

pub(super) fn parse_transfer_id(text: &str) -> Result<TransferId> {
    let result = text.parse::<Uuid>().map(TransferId::from);
    result
        .map_err(|error| Error::for_invalid_field("id", text, format!("expected a UUID: {error}")))
}
