//! The recorded readmissions, and the evidence from which a lost region is rebuilt.

use axum::{
    Extension,
    extract::State,
    http::header,
    response::{IntoResponse, Response},
};
use serde::Deserialize;
use utoipa::IntoParams;
use zledger_api as api;
use zledger_types::service::EvidenceQuery;
use zledger_types::{
    Administration, ChannelVerdict, HoldDecision, HoldVerdict, ReadmissionRecord,
    ReadmissionRequest, Shortfall, encoding::Format,
};

use super::{Caller, Shared};
use crate::{
    Backend,
    access::{Operation, check_role},
    decode::Query,
    error::{Error, Result},
    render::{Renderer, encode_json},
    service::Service,
};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct ChannelQuery {
    /// The lost region.
    #[param(value_type = String)]
    region: api::RegionName,
    /// Selects the traffic in a run of blocks that ends at this height.
    #[param(minimum = 1)]
    last_block: Option<u64>,
    /// Selects this region's outcome batches from this index on.
    first_outcome: Option<u64>,
    /// Whether the statement may precede the approval of a readmission, and so can still change.
    preview: Option<bool>,
}

/// Reads one page of what this region knows of its channels with a lost region. Without a
/// selection, that is the statement of its cursors.
#[utoipa::path(
    get, path = "/v1/admin/channel-evidence", params(ChannelQuery),
    responses((
        status = OK, description = "An encoded `EvidencePage`",
        content_type = "application/octet-stream"
    ))
)]
pub(crate) async fn read_channel_evidence<B: Backend>(
    State(service): Shared<B>,
    Extension(principal): Caller,
    Query(query): Query<ChannelQuery>,
) -> Result<Response> {
    check_role(principal, Operation::BackUp)?;
    let region = service.create_validator(principal).require_peer("region", query.region)?;
    let query = match (query.last_block, query.first_outcome) {
        (None, None) if query.preview == Some(true) => EvidenceQuery::Preview,
        (None, None) => EvidenceQuery::Statement,
        (None, Some(index)) => EvidenceQuery::Outcomes(index),
        (Some(height @ 1..), None) => EvidenceQuery::Blocks(height),
        (Some(height), _) => {
            let detail = "expected at least 1, and no first_outcome";
            return Err(Error::for_invalid_field("last_block", height, detail));
        }
    };
    let read = service.backend.read_channel_evidence(region, query);
    let page = service.export_throttle.run_job(read).await?.encode();
    Ok(([(header::CONTENT_TYPE, "application/octet-stream")], page).into_response())
}

/// Reads, linearizably, the readmissions that this region has recorded, its shortfalls and its verdicts.
#[utoipa::path(
    get, path = "/v1/admin/readmissions",
    responses((status = OK, description = "The readmissions", body = api::Readmissions))
)]
pub(crate) async fn get_readmissions<B: Backend>(
    State(service): Shared<B>,
    Extension(principal): Caller,
    _: Query,
) -> Result<Response> {
    check_role(principal, Operation::ReadSettings)?;
    let settings = service.backend.read_settings().await?;
    let (readmissions, renderer) = (&settings.administration.readmissions, &service.renderer);
    let shortfalls =
        readmissions.shortfalls.iter().map(|shortfall| render_shortfall(renderer, shortfall));
    Ok(encode_json(&api::Readmissions {
        region: renderer.get_region_name(renderer.region),
        records: readmissions
            .records
            .iter()
            .map(|record| render_record(renderer, &settings.administration, record))
            .collect(),
        shortfalls: shortfalls.collect(),
        verdicts: Vec::from_iter(readmissions.verdicts.iter().map(|record| api::VerdictRecord {
            verdict: renderer.render_verdict(&record.verdict),
            operator: record.operator.to_string(),
            height: record.height,
        })),
    }))
}

/// Refuses a `verdict` that would change the one in force. Execution rejects it only from protocol
/// version 5 on, and names no cause.
pub(super) async fn check_verdict<B: Backend>(
    service: &Service<B>,
    verdict: &ChannelVerdict,
) -> Result<()> {
    let settings = service.backend.read_settings().await?;
    let readmissions = &settings.administration.readmissions;
    let Some(record) = readmissions.find_conflicting_verdict(service.region, verdict) else {
        return Ok(());
    };
    let detail = format!(
        "the verdict at height {} gives these holds other endings, and cannot be changed; \
         `zledger admin readmissions` lists it",
        record.height
    );
    let destination = service.renderer.get_region_name(verdict.destination);
    Err(Error::for_invalid_field("destination", destination, detail))
}

fn render_record(
    renderer: &Renderer,
    administration: &Administration,
    record: &ReadmissionRecord,
) -> api::ReadmissionRecord {
    let ReadmissionRequest { region, epoch, base, ref attestation } = record.request;
    api::ReadmissionRecord {
        request: api::ReadmissionRequest {
            region: renderer.get_region_name(region),
            epoch,
            base_height: base.size,
            base_root: base.root.to_string(),
            attestation: attestation.clone(),
        },
        operator: (!record.is_adopted()).then(|| record.operator.to_string()),
        is_exclusive: administration.is_approval_exclusive(record),
        height: record.height,
        start_height: Some(record.start_height).filter(|&height| height > 0),
        decisions: record
            .decisions
            .iter()
            .map(|decision| render_decision(renderer, decision))
            .collect(),
    }
}

fn render_decision(renderer: &Renderer, decision: &HoldDecision) -> api::HoldDecision {
    api::HoldDecision {
        source: renderer.get_region_name(decision.source),
        first_sequence: decision.sequences.start,
        count: decision.sequences.end.saturating_sub(decision.sequences.start),
        verdict: match decision.verdict {
            HoldVerdict::Refund => api::HoldVerdict::Refund,
            HoldVerdict::Deliver => api::HoldVerdict::Deliver,
        },
        justification: decision.justification.clone(),
    }
}

fn render_shortfall(renderer: &Renderer, shortfall: &Shortfall) -> api::Shortfall {
    let Shortfall { transfer, amount } = shortfall;
    api::Shortfall {
        bank: transfer.get_key().bank.0,
        transfer: renderer.render_content(transfer),
        amount: transfer.currency.format_amount(*amount).into(),
    }
}
