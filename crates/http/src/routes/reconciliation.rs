//! The reconciliation report.

use std::collections::BTreeSet;
use std::time::Duration;

use axum::{Extension, extract::State, response::Response};
use serde::Deserialize;
use tokio::time::{Instant, sleep};
use utoipa::IntoParams;
use zledger_api::{self as api, ProblemCode};
use zledger_types::service::{BankFlows, PublishedCheckpoint};
use zledger_types::{BankId, Corridor, Currency, Cut, LinkMode, Principal, Reason, Tally};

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
    let is_covered = |cut: &Cut| report.is_covered_by(cut.get_head(service.renderer.region));
    let (published, is_covered) =
        wait_for_coverage(&service, is_covered, query.wait_for_checkpoint).await?;
    let reconciliation = match bank {
        Some(_) => Default::default(),
        None => reconcile_checkpoint(&published)?,
    };
    let renderer = &service.renderer;
    let source =
        api::ReportSource { height: report.height, time: convert_time(report.time_ms), is_covered };
    Ok(encode_json(&api::Reconciliation {
        stopped_regions: list_stopped_regions(&service, &published),
        checkpoint: published.checkpoint.number,
        root: published.root.to_string(),
        channels: reconciliation
            .corridors
            .iter()
            .map(|row| render_corridor(renderer, row))
            .collect(),
        totals: render_totals(&reconciliation),
        sources: [(renderer.get_region_name(renderer.region), source)].into(),
        banks: report.rows.iter().map(|row| render_bank_flows(renderer, row)).collect(),
    }))
}

pub(super) fn list_stopped_regions<B: Backend>(
    service: &Service<B>,
    published: &PublishedCheckpoint,
) -> BTreeSet<api::RegionName> {
    let alarms = service.backend.get_status().alarms.into_iter().map(|alarm| alarm.region);
    let regions = alarms.chain(published.checkpoint.cut.list_stopped_regions());
    regions.map(|id| service.renderer.get_region_name(id)).collect()
}

/// Returns the only bank to report, or `None` for all.
pub(super) async fn select_bank<B: Backend>(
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
            service.validate(principal, |service| service.resolve_sender(requested)).await.map(Some)
        }
        (_, None) => Ok(None),
    }
}

/// Returns the latest checkpoint, and whether its cut `covers` the report.
pub(super) async fn wait_for_coverage<B: Backend>(
    service: &Service<B>,
    covers: impl Fn(&Cut) -> bool,
    may_wait: bool,
) -> Result<(PublishedCheckpoint, bool)> {
    let deadline = Instant::now() + if may_wait { COVERAGE_TIMEOUT } else { Duration::ZERO };
    let is_cut_off = || {
        service
            .backend
            .get_status()
            .links
            .iter()
            .all(|link| link.state.mode == LinkMode::Autonomous)
    };
    loop {
        let published = service.backend.read_checkpoint(None).await?;
        let cut = &published.checkpoint.cut;
        // A lost head can have the same cursors as its rebuild, and other totals.
        let height = cut.get_height(service.renderer.region);
        let is_lost = service.backend.get_administration().readmissions.is_lost_height(height);
        let is_covered = !is_lost && covers(cut);
        if is_covered || Instant::now() >= deadline || is_cut_off() {
            return Ok((published, is_covered));
        }
        sleep(POLL_INTERVAL).await;
    }
}

fn render_corridor(renderer: &Renderer, row: &Corridor) -> api::ChannelReport {
    let [sent, credited, refunded, open] = [row.sent, row.credited, row.refunded, row.open]
        .map(|tally| render_tally(row.currency, tally));
    let [source, destination] =
        [row.source, row.destination].map(|id| renderer.get_region_name(id));
    let currency = row.currency.code().into();
    api::ChannelReport { source, destination, currency, sent, credited, refunded, open }
}

pub(super) fn render_refund(currency: Currency, reason: Reason, tally: Tally) -> api::RefundTally {
    let api::Tally { count, amount } = render_tally(currency, tally);
    api::RefundTally { reason: convert_reason(reason), count, amount }
}

fn render_bank_flows(renderer: &Renderer, row: &BankFlows) -> api::BankReport {
    let refunds =
        row.refunds.iter().map(|&(reason, tally)| render_refund(row.currency, reason, tally));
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
