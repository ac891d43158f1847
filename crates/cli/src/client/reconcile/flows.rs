//! Compares the two sides of each channel for the holds of one period.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::join_all;
use jiff::{SignedDuration, Timestamp};
use zledger_client::api::{ChannelFlows, Currency, FlowReport, IncomingFlow, OutgoingFlow, Tally};
use zledger_client::{Client, Error, FlowQuery};

use super::equations::is_sum;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Returns a time after every hold that `regions` have acknowledged, by their own clocks.
pub(super) async fn fetch_period_end(client: &Client, regions: &[String]) -> Option<Timestamp> {
    let reports = join_all(regions.iter().map(|region| client.get_reconciliation(region))).await;
    let sources = reports.into_iter().flatten().flat_map(|report| report.sources.into_values());
    sources.map(|source| source.time).max()?.checked_add(SignedDuration::from_millis(1)).ok()
}

/// Returns the report of each of `regions`, with only the channels from or to `only_region`.
pub(super) async fn fetch_flows(
    client: &Client,
    regions: &[String],
    query: FlowQuery,
    only_region: Option<&str>,
) -> Vec<Result<FlowReport, Error>> {
    let mut results = join_all(regions.iter().map(|region| client.get_flows(region, query))).await;
    if let Some(region) = only_region {
        for report in results.iter_mut().flatten() {
            report.outgoing.retain(|it| it.source == region || it.destination == region);
            report.incoming.retain(|it| it.source == region || it.destination == region);
        }
    }
    results
}

/// Returns once the period is final in all `regions`, or after the client's timeout.
pub(super) async fn wait_until_final(
    client: &Client,
    regions: &[String],
    query: FlowQuery,
    only_region: Option<&str>,
) {
    let deadline = Instant::now() + client.get_timeout();
    let is_pending = |result: &Result<FlowReport, Error>| {
        result.as_ref().is_ok_and(|report| {
            let is_recovered = report.is_covered && list_open_channels(report).is_empty();
            report.stopped_regions.is_empty() && !is_recovered
        })
    };
    while fetch_flows(client, regions, query, only_region).await.iter().any(is_pending)
        && Instant::now() < deadline
    {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns every region's channels with the newest checkpoint, which covers what any earlier does.
pub(super) fn merge_flows(reports: Vec<FlowReport>) -> Option<FlowReport> {
    reports.into_iter().reduce(|mut merged, report| {
        if report.checkpoint > merged.checkpoint {
            (merged.checkpoint, merged.root) = (report.checkpoint, report.root);
        }
        merged.is_covered &= report.is_covered;
        merged.outgoing.extend(report.outgoing);
        merged.incoming.extend(report.incoming);
        merged.stopped_regions.extend(report.stopped_regions);
        merged
    })
}

/// Returns the channels that are not final on a side that `report` has.
fn list_open_channels(report: &FlowReport) -> BTreeSet<String> {
    let outgoing = report.outgoing.iter().filter(|flows| !flows.is_final).map(format_channel);
    outgoing
        .chain(report.incoming.iter().filter(|flows| !flows.is_final).map(format_channel))
        .collect()
}

/// Iterates over the channels that are final on both sides, whose figures must therefore be equal.
pub(super) fn pair_final_sides(
    report: &FlowReport,
) -> impl Iterator<Item = (&ChannelFlows<OutgoingFlow>, &ChannelFlows<IncomingFlow>)> {
    report.outgoing.iter().filter(|flows| flows.is_final).filter_map(|outgoing| {
        let mut finals = report.incoming.iter().filter(|flows| flows.is_final);
        Some((outgoing, finals.find(|flows| format_channel(flows) == format_channel(outgoing))?))
    })
}

/// Checks each row's equation, and that the two sides of each final channel agree.
pub(super) fn find_flow_violations(report: &FlowReport) -> Result<Vec<String>> {
    let mut violations = Vec::new();
    for channel in &report.outgoing {
        for row in &channel.rows {
            if let (Some(sent), Some(refunded), Some(open)) = (&row.sent, &row.refunded, &row.open)
                && !is_sum(sent, &[&row.credited, refunded, open])?
            {
                let name =
                    format_row(channel, (row.sending_bank, row.receiving_bank, &row.currency));
                violations.push(format!("{name} violates sent = credited + refunded + open"));
            }
        }
    }
    for (outgoing, incoming) in pair_final_sides(report) {
        let mut sides = BTreeMap::<_, [_; 2]>::new();
        for row in &outgoing.rows {
            sides.entry((row.sending_bank, row.receiving_bank, &row.currency)).or_default()[0] =
                Some((&row.credited, row.refunded.as_ref()));
        }
        for row in &incoming.rows {
            sides.entry((row.sending_bank, row.receiving_bank, &row.currency)).or_default()[1] =
                Some((&row.credited, row.refused.as_ref()));
        }
        for (key, sides) in sides.into_iter().filter(|(_, [first, second])| first != second) {
            let ([source, destination], name) = (sides.map(format_side), format_row(outgoing, key));
            violations
                .push(format!("{name}: the source has {source}; the destination {destination}"));
        }
    }
    Ok(violations)
}

/// Returns the statement that the period is final, or else why `report` does not show it.
///
/// It takes both sides of each channel: a transfer that its destination has decided can still be
/// held at its source, and a hold that its source has cancelled can still be undecided.
pub(super) fn prove_period_final(report: &FlowReport) -> Result<String, String> {
    let FlowReport { checkpoint, root, .. } = report;
    let to = report.to.ok_or("no region gave its time")?;
    let start = report.from.map(|from| format!("from {from} and ")).unwrap_or_default();
    let subject = format!("transfer that was held {start}before {to}");
    let channels = Vec::from_iter(list_open_channels(report)).join(", ");
    if !channels.is_empty() {
        let rows = report.outgoing.iter().flat_map(|channel| &channel.rows);
        let open_count: u64 =
            rows.filter_map(|row| row.open.as_ref()).map(|tally| tally.count).sum();
        return Err(format!(
            "a {subject} may be open in {channels}; the count of open holds is {open_count}"
        ));
    }
    let outgoing = BTreeSet::from_iter(report.outgoing.iter().map(format_channel));
    let incoming = BTreeSet::from_iter(report.incoming.iter().map(format_channel));
    if let Some(channel) = outgoing.symmetric_difference(&incoming).next() {
        return Err(format!("only one side of the channel from {channel} was read"));
    }
    if !report.is_covered {
        return Err(format!("checkpoint {checkpoint} does not cover the period"));
    }
    Ok(format!("Every {subject} is final. Proof: checkpoint {checkpoint}, root {root}."))
}

fn format_channel<Row>(channel: &ChannelFlows<Row>) -> String {
    format!("{} to {}", channel.source, channel.destination)
}

fn format_row<Row>(
    channel: &ChannelFlows<Row>,
    (sender, receiver, currency): (u16, u16, &Currency),
) -> String {
    format!("{currency} from bank {sender} to bank {receiver} ({})", format_channel(channel))
}

fn format_side(side: Option<(&Tally, Option<&Tally>)>) -> String {
    let Some((credited, returned)) = side else { return "no transfer".into() };
    let returned = returned
        .map(|returned| format!(" and {} ({}) not credited", returned.amount, returned.count));
    format!("{} ({}) credited{}", credited.amount, credited.count, returned.unwrap_or_default())
}

#[cfg(test)]
pub(super) mod tests {
    use serde_json::{Value, json};

    use super::*;

    pub fn build_flows(edits: &[(&str, Value)]) -> FlowReport {
        let (credited, returned) =
            (json!({"count": 3, "amount": "3.25"}), json!({"count": 2, "amount": "2.00"}));
        let mut document = json!({
            "to": "2027-01-08T00:00:00Z", "checkpoint": 7, "root": "ab", "is_covered": true, "stopped_regions": [],
            "outgoing": [{"source": "sg", "destination": "fra", "is_final": true, "rows": [{
                "sending_bank": 1, "receiving_bank": 15, "currency": "EUR",
                "sent": {"count": 5, "amount": "5.25"}, "credited": credited,
                "refunded": returned, "open": {"count": 0, "amount": "0.00"},
            }]}],
            "incoming": [{"source": "sg", "destination": "fra", "is_final": true, "rows": [{
                "sending_bank": 1, "receiving_bank": 15, "currency": "EUR",
                "credited": credited, "refused": returned,
            }]}],
        });
        for (pointer, value) in edits {
            *document.pointer_mut(pointer).unwrap() = value.clone();
        }
        serde_json::from_value(document).unwrap()
    }

    #[test]
    fn each_difference_between_final_sides_is_named() {
        assert_eq!(find_flow_violations(&build_flows(&[])).unwrap(), [""; 0]);
        for (pointer, value, expected) in [
            ("/outgoing/0/rows/0/sent/amount", json!("5.26"), "violates sent = credited"),
            ("/incoming/0/rows/0/credited/amount", json!("3.26"), "destination 3.26 (3) credited"),
            ("/incoming/0/rows/0/refused/count", json!(1), "2.00 (1) not credited"),
            ("/incoming/0/rows", json!([]), "the destination no transfer"),
            ("/outgoing/0/rows", json!([]), "the source has no transfer"),
        ] {
            let violations = find_flow_violations(&build_flows(&[(pointer, value)])).unwrap();
            assert!(matches!(&violations[..], [only] if only.contains(expected)), "{violations:?}");
        }
    }

    #[test]
    fn sides_may_differ_until_both_are_final() {
        let edits = [("/incoming/0/rows", json!([])), ("/incoming/0/is_final", json!(false))];
        let report = build_flows(&edits);
        assert_eq!(find_flow_violations(&report).unwrap(), [""; 0]);
        assert_eq!(list_open_channels(&report), ["sg to fra".to_owned()].into());
    }
}
