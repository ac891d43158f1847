//! The flows between banks in one period.

use axum::{Extension, extract::State, response::Response};
use jiff::Timestamp;
use serde::Deserialize;
use utoipa::IntoParams;
use zledger_api as api;
use zledger_types::service::{BankPair, ChannelFlows, HoldPeriod, PairFlows};
use zledger_types::{BankId, Cut, RegionId, Tally};

use super::reconciliation::{list_stopped_regions, render_refund, select_bank, wait_for_coverage};
use super::statements::{check_period, round_up_to_ms};
use super::{Caller, Shared};
use crate::{
    Backend,
    decode::Query,
    error::Result,
    render::{Renderer, convert_time, encode_json, render_tally},
};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct FlowQuery {
    /// The inclusive start of the period, which is rounded up to a whole second. Defaults to the
    /// start of the ledger.
    from: Option<Timestamp>,
    /// The exclusive end of the period, which is rounded up to a whole second. Without it, no
    /// channel is final.
    to: Option<Timestamp>,
    /// Report as this bank sees it. A bank's credential always gets its own report.
    #[param(minimum = 1, maximum = 16383)]
    bank: Option<u16>,
    /// Wait up to 4 s for a checkpoint that covers the rows, unless the region is cut off.
    #[serde(default)]
    wait_for_checkpoint: bool,
}

/// Reports the transfers to and from this region that were held in a period, by pair of banks.
#[utoipa::path(
    get, path = "/v1/reconciliation/flows", params(FlowQuery),
    responses((status = OK, description = "The report", body = api::FlowReport))
)]
pub(crate) async fn get_flows<B: Backend>(
    State(service): Shared<B>,
    Extension(principal): Caller,
    Query(query): Query<FlowQuery>,
) -> Result<Response> {
    let bank = select_bank(&service, principal, query.bank).await?;
    check_period(query.from, query.to)?;
    let [from_s, to_s] =
        [query.from, query.to].map(|time| time.map(|time| round_up_to_ms(time).div_ceil(1000)));
    let (period, renderer) = (HoldPeriod { from_s, to_s }, &service.renderer);
    let report = service.read_queue.run_in_turn(service.backend.read_flows(period)).await?;
    let region = renderer.region;
    let is_covered = |cut: &Cut| report.is_covered_by(region, period, cut);
    let (published, is_covered) =
        wait_for_coverage(&service, is_covered, query.wait_for_checkpoint).await?;
    let view = RowView { renderer, bank };
    let render_outgoing = |flows: &ChannelFlows| {
        view.render_channel([region, flows.peer], flows, render_outgoing_row)
    };
    let render_incoming = |flows: &ChannelFlows| {
        view.render_channel([flows.peer, region], flows, render_incoming_row)
    };
    Ok(encode_json(&api::FlowReport {
        from: from_s.map(|second| convert_time(second * 1000)),
        to: to_s.map(|second| convert_time(second * 1000)),
        checkpoint: published.checkpoint.number,
        root: published.root.to_string(),
        is_covered,
        outgoing: report.outgoing.iter().map(render_outgoing).collect(),
        incoming: report.incoming.iter().map(render_incoming).collect(),
        stopped_regions: list_stopped_regions(&service, &published),
    }))
}

/// Selects the rows that one bank may see, or all.
struct RowView<'a> {
    renderer: &'a Renderer,
    bank: Option<BankId>,
}

impl RowView<'_> {
    /// A receiving bank learns nothing about the transfers that it was not credited.
    fn render_channel<Row>(
        &self,
        regions: [RegionId; 2],
        channel: &ChannelFlows,
        render_row: fn(BankPair, &PairFlows, bool) -> Row,
    ) -> api::ChannelFlows<Row> {
        let [source, destination] = regions.map(|id| self.renderer.get_region_name(id));
        let rows = channel.rows.iter().filter_map(|(&pair, flows)| {
            let is_complete = self.bank.is_none_or(|bank| bank == pair.sender);
            let is_credited = self.bank == Some(pair.receiver) && flows.credited.count > 0;
            (is_complete || is_credited).then(|| render_row(pair, flows, is_complete))
        });
        api::ChannelFlows { source, destination, is_final: channel.is_final, rows: rows.collect() }
    }
}

fn render_outgoing_row(pair: BankPair, flows: &PairFlows, is_complete: bool) -> api::OutgoingFlow {
    let render = |tally| is_complete.then(|| render_tally(pair.currency, tally));
    let refunds = flows.returned.iter().filter(|_| is_complete);
    api::OutgoingFlow {
        sending_bank: pair.sender.0,
        receiving_bank: pair.receiver.0,
        currency: pair.currency.code().into(),
        sent: render(flows.total),
        credited: render_tally(pair.currency, flows.credited),
        refunded: render(flows.returned.values().copied().sum::<Tally>()),
        open: render(flows.open),
        refunds: refunds
            .map(|(&reason, &tally)| render_refund(pair.currency, reason, tally))
            .collect(),
    }
}

fn render_incoming_row(pair: BankPair, flows: &PairFlows, is_complete: bool) -> api::IncomingFlow {
    let refused = flows.returned.values().copied().sum();
    api::IncomingFlow {
        sending_bank: pair.sender.0,
        receiving_bank: pair.receiver.0,
        currency: pair.currency.code().into(),
        credited: render_tally(pair.currency, flows.credited),
        refused: is_complete.then(|| render_tally(pair.currency, refused)),
    }
}
