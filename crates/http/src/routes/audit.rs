//! Evidence about a region's chain. The pages of blocks contain payments, and a head contains sums
//! from which one transfer's amount can follow. Every role may read the rest.

use axum::{
    Extension,
    extract::State,
    http::header,
    response::{IntoResponse, Response},
};
use serde::Deserialize;
use utoipa::IntoParams;
use zledger_api as api;
use zledger_types::service::StateQuery;
use zledger_types::{AuditTree, Hash, TreeHead};

use super::{Caller, PageQuery, Shared};
use crate::{
    Backend,
    access::{Operation, check_role},
    decode::Query,
    error::{Error, Result},
    render::{encode_base64, encode_json, render_tree},
    service::Service,
    throttle::Throttle,
};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct HeadQuery {
    /// Whether to conceal the sums, which a head allows from protocol version 4 on.
    #[serde(default)]
    concealed: bool,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct StatementQuery {
    /// 32 bytes in hex, which the signature covers.
    #[param(value_type = String, pattern = "^[0-9a-fA-F]{64}$")]
    nonce: Hash,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct HeadersQuery {
    /// Up to 256 comma-separated heights, each from 1 to `size`.
    #[param(pattern = "^[1-9][0-9]*(,[1-9][0-9]*){0,255}$")]
    heights: String,
    /// The size of the tree that the proofs lead to.
    #[param(minimum = 1)]
    size: u64,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct ConsistencyQuery {
    /// The tree.
    tree: api::TreeName,
    /// Up to 256 comma-separated sizes, each from 1 to `new_size`.
    #[param(pattern = "^[1-9][0-9]*(,[1-9][0-9]*){0,255}$")]
    old_sizes: String,
    /// The size of the tree that the proofs lead to.
    #[param(minimum = 1)]
    new_size: u64,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct StatePageQuery {
    /// The height of the state root.
    height: u64,
    /// From 0.
    page: u64,
}

/// Reads the region's latest certified head, also while the region is cut off from the others.
/// A bank may read only its concealed form.
#[utoipa::path(
    get, path = "/v1/audit/head", params(HeadQuery),
    responses((status = OK, description = "The head", body = api::CertifiedHead))
)]
pub(crate) async fn get_head<B: Backend>(
    State(service): Shared<B>,
    Extension(principal): Caller,
    Query(HeadQuery { concealed }): Query<HeadQuery>,
) -> Result<Response> {
    if !concealed {
        check_role(principal, Operation::ReadHeads)?;
    }
    let certified = service.backend.read_certified_head().await?;
    let certified = match certified.to_concealed().filter(|_| concealed) {
        Some(concealed) => concealed,
        None => check_role(principal, Operation::ReadHeads).map(|()| certified)?,
    };
    Ok(encode_json(&service.renderer.render_head(&certified)))
}

/// Signs, with `nonce`, the trees of everything that the region committed before this request.
#[utoipa::path(
    get, path = "/v1/audit/statement", params(StatementQuery),
    responses((status = OK, description = "The statement", body = api::Statement))
)]
pub(crate) async fn get_statement<B: Backend>(
    State(service): Shared<B>,
    Query(query): Query<StatementQuery>,
) -> Result<Response> {
    let signed = service.backend.sign_statement(query.nonce).await?;
    Ok(encode_json(&api::Statement {
        region: service.renderer.get_region_name(signed.statement.region),
        replica: signed.signature.replica,
        blocks: render_tree(signed.statement.blocks),
        checkpoints: render_tree(signed.statement.checkpoints),
        statement: encode_base64(&signed),
    }))
}

/// Reads block headers with their inclusion proofs in the tree of a statement or a head.
#[utoipa::path(
    get, path = "/v1/audit/headers", params(HeadersQuery),
    responses((status = OK, description = "The proofs", body = api::ListReply<api::HeaderProof>))
)]
pub(crate) async fn get_headers<B: Backend>(
    State(service): Shared<B>,
    Query(HeadersQuery { heights, size }): Query<HeadersQuery>,
) -> Result<Response> {
    let heights = parse_list("heights", &heights, size)?;
    let job = service.backend.prove_headers(heights, size);
    let proofs = service.proof_throttle.run_job(job).await?;
    (service.render_reply(proofs.len(), move |_| {
        let results = proofs.iter().map(|proof| api::HeaderProof {
            header: encode_base64(&proof.header),
            path: render_hashes(&proof.path),
        });
        Ok(api::ListReply { results: results.collect() })
    }))
    .await
}

/// Reads consistency proofs of the region's tree of headers, or of the global tree.
#[utoipa::path(
    get, path = "/v1/audit/consistency", params(ConsistencyQuery),
    responses(
        (status = OK, description = "The proofs", body = api::ListReply<api::ConsistencyProof>)
    )
)]
pub(crate) async fn get_consistency<B: Backend>(
    State(service): Shared<B>,
    Query(query): Query<ConsistencyQuery>,
) -> Result<Response> {
    let old_sizes = parse_list("old_sizes", &query.old_sizes, query.new_size)?;
    let tree = match query.tree {
        api::TreeName::Blocks => AuditTree::Blocks,
        api::TreeName::Checkpoints => AuditTree::Checkpoints,
    };
    let job = service.backend.prove_prefixes(tree, old_sizes.clone(), query.new_size);
    let proofs = service.proof_throttle.run_job(job).await?;
    (service.render_reply(proofs.len(), move |_| {
        let results =
            old_sizes.into_iter().zip(proofs).map(|(size, proof)| api::ConsistencyProof {
                old: render_tree(TreeHead { size, root: proof.root }),
                proof: render_hashes(&proof.hashes),
            });
        Ok(api::ListReply { results: results.collect() })
    }))
    .await
}

/// Exports consecutive checkpoints with their certified heads. A bank may not.
#[utoipa::path(
    get, path = "/v1/audit/checkpoints", params(PageQuery),
    responses((
        status = OK, description = "An encoded `CheckpointPage`",
        content_type = "application/octet-stream"
    ))
)]
pub(crate) async fn export_checkpoints<B: Backend>(
    State(service): Shared<B>,
    Extension(principal): Caller,
    Query(query): Query<PageQuery>,
) -> Result<Response> {
    check_role(principal, Operation::ReadHeads)?;
    read_page(&service, &service.proof_throttle, AuditTree::Checkpoints, query).await
}

/// Exports the headers and events of consecutive blocks. Only the auditor may.
#[utoipa::path(
    get, path = "/v1/audit/blocks", params(PageQuery),
    responses((
        status = OK, description = "An encoded `BlockPage`",
        content_type = "application/octet-stream"
    ))
)]
pub(crate) async fn export_blocks<B: Backend>(
    State(service): Shared<B>,
    Extension(principal): Caller,
    Query(query): Query<PageQuery>,
) -> Result<Response> {
    check_role(principal, Operation::ExportBlocks)?;
    read_page(&service, &service.export_throttle, AuditTree::Blocks, query).await
}

/// Has the region capture its state, certify the root, and retain the state while it is being read.
/// The answer is 429 with `Retry-After` until then. Only the auditor may.
#[utoipa::path(
    post, path = "/v1/audit/state",
    responses((
        status = OK, description = "An encoded `CertifiedStateRoot`",
        content_type = "application/octet-stream"
    ))
)]
pub(crate) async fn capture_state<B: Backend>(
    State(service): Shared<B>,
    Extension(principal): Caller,
    _: Query,
    body: axum::body::Bytes,
) -> Result<Response> {
    check_role(principal, Operation::ExportBlocks)?;
    if !body.is_empty() {
        return Err(Error::for_invalid_field(
            "body",
            format!("{} bytes", body.len()),
            "expected none",
        ));
    }
    Ok(render_bytes(service.backend.read_retained_state(StateQuery::Root).await?))
}

/// Exports one page of a state, or answers 404 unless this replica retains it. Only the auditor may.
#[utoipa::path(
    get, path = "/v1/audit/state", params(StatePageQuery),
    responses((
        status = OK, description = "An encoded `AuditState`, `AccountPage` or `ParcelPage`",
        content_type = "application/octet-stream"
    ))
)]
pub(crate) async fn export_state<B: Backend>(
    State(service): Shared<B>,
    Extension(principal): Caller,
    Query(StatePageQuery { height, page }): Query<StatePageQuery>,
) -> Result<Response> {
    check_role(principal, Operation::ExportBlocks)?;
    let query = StateQuery::Page { height, index: page };
    Ok(render_bytes(service.backend.read_retained_state(query).await?))
}

fn render_bytes(bytes: Vec<u8>) -> Response {
    ([(header::CONTENT_TYPE, "application/octet-stream")], bytes).into_response()
}

async fn read_page<B: Backend>(
    service: &Service<B>,
    throttle: &Throttle,
    tree: AuditTree,
    query: PageQuery,
) -> Result<Response> {
    let page = throttle.run_job(service.backend.read_page(tree, query.to_range()?)).await?;
    Ok(render_bytes(page))
}

/// Parses comma-separated numbers, each from 1 to `maximum`.
fn parse_list(field: &str, text: &str, maximum: u64) -> Result<Vec<u64>> {
    let count = text.split(',').count();
    if count > api::MAX_PROOF_COUNT {
        let detail = format!("expected at most {} numbers", api::MAX_PROOF_COUNT);
        return Err(Error::for_invalid_field(field, format!("{count} numbers"), detail));
    }
    let parse_number = |part: &str| {
        let number = part.parse().ok().filter(|number| (1..=maximum).contains(number));
        number.ok_or_else(|| {
            Error::for_invalid_field(field, part, format!("expected 1 to {maximum}"))
        })
    };
    text.split(',').map(parse_number).collect()
}

fn render_hashes(hashes: &[Hash]) -> Vec<String> {
    hashes.iter().map(Hash::to_string).collect()
}
