//! The reconciliation report.

use std::time::Duration;

use axum::{Extension, extract::State, response::Response};
use serde::Deserialize;
use tokio::time::{Instant, sleep};
use utoipa::IntoParams;
use zledger_api::{self as api, ProblemCode};
use zledger_types::{
    BankFlows, BankId, BankReport, Corridor, LinkMode, Principal, PublishedCheckpoint,
};

use super::{Caller, Shared};
use crate::{
    Backend,
    decode::Query,
    error::{Error, Result},
    render::{
        Renderer, convert_reason, convert_time, encode_json, reconcile_checkpoint, render_tally,
        render_totals,
    },
    service::Service,
};

/// With working links, a checkpoint covers an event after about a second and two round trips.
const COVERAGE_TIMEOUT: Duration = Duration::from_secs(4);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct ReportQuery {
    /// The only bank to report. A bank's credential always gets its own report.
    #[param(minimum = 1, maximum = 16383)]
    bank: Option<u16>,
    /// Wait up to 4 s for a checkpoint that covers the bank rows, unless the region is cut off.
    #[serde(default)]
    wait_for_checkpoint: bool,
}

/// Reports `sent = credited + refunded + open` for the whole ledger as of the latest checkpoint,
/// and for each bank's transfers from this region as of now.
#[utoipa::path(
    get, path = "/v1/reconciliation", params(ReportQuery),
    responses((status = OK, description = "The report", body = api::Reconciliation))
)]
pub(crate) async fn get_reconciliation<B: Backend>(
    State(service): Shared<B>,
    Extension(principal): Caller,
    Query(query): Query<ReportQuery>,
) -> Result<Response> {
    let bank = select_bank(&service, principal, query.bank).await?;
    let report = service.backend.read_bank_report(bank).await?;
    let timeout = if query.wait_for_checkpoint { COVERAGE_TIMEOUT } else { Duration::ZERO };
    let (published, is_covered) = wait_for_coverage(&service, &report, timeout).await?;
    let balances = match bank {
        Some(_) => Default::default(),
        None => reconcile_checkpoint(&published)?,
    };
    let renderer = &service.renderer;
    let source =
        api::ReportSource { height: report.height, time: convert_time(report.time_ms), is_covered };
    let alarms = service.backend.get_status().alarms.into_iter().map(|alarm| alarm.region);
    let stopped_regions = alarms.chain(published.checkpoint.cut.list_stopped_regions());
    Ok(encode_json(&api::Reconciliation {
        stopped_regions: stopped_regions.map(|id| renderer.get_region_name(id)).collect(),
        checkpoint: published.checkpoint.number,
        root: published.root.to_string(),
        channels: balances.corridors.iter().map(|row| render_corridor(renderer, row)).collect(),
        totals: render_totals(&balances),
        sources: [(renderer.get_region_name(renderer.region), source)].into(),
        banks: report.rows.iter().map(|row| render_bank_flows(renderer, row)).collect(),
    }))
}

/// Returns the only bank to report, or `None` for all.
async fn select_bank<B: Backend>(
    service: &Service<B>,
    principal: Principal,
    requested: Option<u16>,
) -> Result<Option<BankId>> {
    match (principal, requested) {
        (Principal::Bank(own), Some(other)) if own.0 != other => {
            let detail = format!("bank {own} may read only its own report");
            Err(Error::for_field(ProblemCode::Forbidden, "bank", other, detail))
        }
        (Principal::Bank(own), _) => Ok(Some(own)),
        (_, Some(_)) => {
            service.validate(principal, |it| it.resolve_sender(requested)).await.map(Some)
        }
        (_, None) => Ok(None),
    }
}

/// Returns the latest checkpoint, and whether it covers `report`.
async fn wait_for_coverage<B: Backend>(
    service: &Service<B>,
    report: &BankReport,
    timeout: Duration,
) -> Result<(PublishedCheckpoint, bool)> {
    let deadline = Instant::now() + timeout;
    let is_cut_off = || {
        service.backend.get_status().links.iter().all(|it| it.state.mode == LinkMode::Autonomous)
    };
    loop {
        let published = service.backend.read_checkpoint(None).await?;
        let head = published.checkpoint.cut.get_head(service.renderer.region);
        let is_covered = report.is_covered_by(head);
        if is_covered || Instant::now() >= deadline || is_cut_off() {
            return Ok((published, is_covered));
        }
        sleep(POLL_INTERVAL).await;
    }
}

fn render_corridor(renderer: &Renderer, row: &Corridor) -> api::ChannelReport {
    let [sent, credited, refunded, open] =
        [row.sent, row.credited, row.refunded, row.open].map(|it| render_tally(row.currency, it));
    let [source, destination] =
        [row.source, row.destination].map(|id| renderer.get_region_name(id));
    let currency = row.currency.code().into();
    api::ChannelReport { source, destination, currency, sent, credited, refunded, open }
}

fn render_bank_flows(renderer: &Renderer, row: &BankFlows) -> api::BankReport {
    let refunds = row.refunds.iter().map(|&(reason, tally)| {
        let api::Tally { count, amount } = render_tally(row.currency, tally);
        api::RefundTally { reason: convert_reason(reason), count, amount }
    });
    api::BankReport {
        source: renderer.get_region_name(renderer.region),
        destination: renderer.get_region_name(row.destination),
        bank: row.bank.0,
        currency: row.currency.code().into(),
        sent: render_tally(row.currency, row.sent),
        credited: render_tally(row.currency, row.released),
        refunded: render_tally(row.currency, row.sum_refunds()),
        open: render_tally(row.currency, row.compute_open()),
        refunds: refunds.collect(),
        oldest_open: row.oldest_hold.as_ref().map(|hold| api::OldestHold {
            id: hold.transfer.id.into(),
            debit_account: renderer.render_account_id(hold.transfer.debit_account),
            amount: row.currency.format_amount(hold.transfer.amount).into(),
            held_since: convert_time(hold.time_ms),
        }),
    }
}
