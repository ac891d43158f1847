//! Lookups and proofs of issuances and redemptions.

use axum::{Extension, extract::State, response::Response};
use serde::Deserialize;
use utoipa::IntoParams;
use zledger_api::{self as api, ProblemCode};
use zledger_types::service::AuditRecord;
use zledger_types::{BankId, Principal};

use super::{Caller, Shared, transfers::parse_transfer_id};
use crate::{
    Backend,
    access::{Operation, check_role},
    decode::{PathParameter, Query},
    error::{Error, Result},
    render::encode_base64,
    service::Service,
};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct ProofParameters {
    /// The checkpoint to prove against. Defaults to the latest.
    checkpoint: Option<u64>,
}

/// Reads an issuance or a bulk issuance of this region, with its sender and its receipt.
#[utoipa::path(
    get, path = "/v1/issuances/{id}", params(("id" = Uuid, Path)),
    responses((status = OK, description = "The issuance", body = api::AuditRecord))
)]
pub(crate) async fn get_issuance<B: Backend>(
    State(service): Shared<B>,
    Extension(principal): Caller,
    PathParameter(id): PathParameter,
    _: Query,
) -> Result<Response> {
    SupplyRead { service: &service, principal, id, is_redemption: false }.serve_record().await
}

/// Proves an issuance or a bulk issuance against a checkpoint.
#[utoipa::path(
    get, path = "/v1/issuances/{id}/proof", params(("id" = Uuid, Path), ProofParameters),
    responses((status = OK, description = "The proof", body = api::SupplyProof))
)]
pub(crate) async fn get_issuance_proof<B: Backend>(
    State(service): Shared<B>,
    Extension(principal): Caller,
    PathParameter(id): PathParameter,
    Query(ProofParameters { checkpoint }): Query<ProofParameters>,
) -> Result<Response> {
    SupplyRead { service: &service, principal, id, is_redemption: false }
        .serve_proof(checkpoint)
        .await
}

/// Reads a redemption of this region, with its sender and its receipt.
#[utoipa::path(
    get, path = "/v1/redemptions/{id}", params(("id" = Uuid, Path)),
    responses((status = OK, description = "The redemption", body = api::AuditRecord))
)]
pub(crate) async fn get_redemption<B: Backend>(
    State(service): Shared<B>,
    Extension(principal): Caller,
    PathParameter(id): PathParameter,
    _: Query,
) -> Result<Response> {
    SupplyRead { service: &service, principal, id, is_redemption: true }.serve_record().await
}

/// Proves a redemption against a checkpoint.
#[utoipa::path(
    get, path = "/v1/redemptions/{id}/proof", params(("id" = Uuid, Path), ProofParameters),
    responses((status = OK, description = "The proof", body = api::SupplyProof))
)]
pub(crate) async fn get_redemption_proof<B: Backend>(
    State(service): Shared<B>,
    Extension(principal): Caller,
    PathParameter(id): PathParameter,
    Query(ProofParameters { checkpoint }): Query<ProofParameters>,
) -> Result<Response> {
    SupplyRead { service: &service, principal, id, is_redemption: true }
        .serve_proof(checkpoint)
        .await
}

struct SupplyRead<'a, B> {
    service: &'a Service<B>,
    principal: Principal,
    id: String,
    is_redemption: bool,
}

impl<B: Backend> SupplyRead<'_, B> {
    async fn serve_record(&self) -> Result<Response> {
        let record = self.read_record().await?;
        let receipt =
            self.service.backend.create_receipt(BankId::TREASURY, record.position).await?;
        self.render_reply(record, move |record| api::AuditRecord {
            receipt: Some(encode_base64(&receipt)),
            ..record
        })
        .await
    }

    async fn serve_proof(&self, checkpoint: Option<u64>) -> Result<Response> {
        let record = self.read_record().await?;
        let published =
            self.service.backend.prove_audit_record(record.position, checkpoint).await?;
        let build_document = move |record| api::SupplyProof {
            version: api::Proof::VERSION,
            checkpoint: published.proof.checkpoint.number,
            root: published.root.to_string(),
            record: api::AuditRecord { role: None, ..record },
            proof: encode_base64(&published.proof),
        };
        self.render_reply(record, build_document).await
    }

    async fn read_record(&self) -> Result<AuditRecord> {
        check_role(self.principal, Operation::ReadSupply)?;
        let record = self.service.backend.read_audit_record(parse_transfer_id(&self.id)?).await?;
        let is_selected = |AuditRecord { request, .. }: &AuditRecord| {
            request
                .get_supply_postings()
                .is_some_and(|postings| postings.is_debit == self.is_redemption)
        };
        record.filter(is_selected).ok_or_else(|| {
            let name = if self.is_redemption { "redemption" } else { "issuance" };
            let detail = format!("this region has no such {name}");
            Error::for_field(ProblemCode::NotFound, "id", &self.id, detail)
        })
    }

    async fn render_reply<Document: serde::Serialize>(
        &self,
        record: AuditRecord,
        build_document: impl FnOnce(api::AuditRecord) -> Document + Send + 'static,
    ) -> Result<Response> {
        let administration = self.service.backend.get_administration();
        let reply = self.service.render_reply(record.request.get_weight(), move |renderer| {
            Ok(build_document(renderer.render_audit_record(&record, &administration, |_| true)))
        });
        reply.await
    }
}
