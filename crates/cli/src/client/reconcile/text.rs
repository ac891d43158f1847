//! The reconciliation report as tables.

use zledger_client::api::{
    Amount, BankReport, ChannelFlows, Currency, FlowReport, Reconciliation, Tally,
};

use crate::client::output::{format_section, format_table};

/// Formats the sections of `report` that have a row.
pub fn format_report(report: &Reconciliation) -> String {
    let mut sections = vec![format!("Checkpoint {}, root {}\n", report.checkpoint, report.root)];
    let mut add_section = |title, table| sections.push(format_section(title, table));
    add_section("Region pairs at the checkpoint", format_channels(report));
    add_section("Money at the checkpoint", format_totals(report));
    add_section("Shortfalls among the issued money", format_shortfalls(report));
    add_section("Banks, as each source region knows them now", format_banks(&report.banks));
    add_section("Oldest open holds", format_oldest_holds(&report.banks));
    add_section("Refunds", format_refunds(&report.banks));
    add_section("Source regions", format_sources(report));
    sections.concat()
}

/// Formats the sections of `flows` that have a row.
pub fn format_flows(flows: &FlowReport) -> String {
    let outgoing = flows.outgoing.iter().flat_map(|channel| {
        channel.rows.iter().map(move |row| {
            let [from, to, currency, is_final] =
                format_flow_key(channel, [row.sending_bank, row.receiving_bank], &row.currency);
            let [sent, refunded, open] = [&row.sent, &row.refunded, &row.open].map(format_optional);
            [from, to, currency, sent, format_tally(&row.credited), refunded, open, is_final]
        })
    });
    let incoming = flows.incoming.iter().flat_map(|channel| {
        channel.rows.iter().map(move |row| {
            let [from, to, currency, is_final] =
                format_flow_key(channel, [row.sending_bank, row.receiving_bank], &row.currency);
            [
                from,
                to,
                currency,
                format_tally(&row.credited),
                format_optional(&row.refused),
                is_final,
            ]
        })
    });
    let outgoing_header =
        ["FROM", "TO", "CURRENCY", "SENT (COUNT)", "CREDITED", "REFUNDED", "OPEN", "FINAL"];
    let incoming_header = ["FROM", "TO", "CURRENCY", "CREDITED (COUNT)", "REFUSED", "FINAL"];
    format_section("Flows of the period, as sent", format_table(outgoing_header, outgoing))
        + &format_section(
            "Flows of the period, as received",
            format_table(incoming_header, incoming),
        )
}

fn format_flow_key<Row>(
    channel: &ChannelFlows<Row>,
    [sender, receiver]: [u16; 2],
    currency: &Currency,
) -> [String; 4] {
    let ChannelFlows { source, destination, is_final, .. } = channel;
    let finality = if *is_final { "yes" } else { "not yet" };
    [
        format!("{source}:{sender}"),
        format!("{destination}:{receiver}"),
        currency.to_string(),
        finality.into(),
    ]
}

fn format_optional(tally: &Option<Tally>) -> String {
    tally.as_ref().map_or_else(|| "-".into(), format_tally)
}

fn format_channels(report: &Reconciliation) -> String {
    let rows = report.channels.iter().map(|row| {
        let [sent, credited, refunded, open] =
            [&row.sent, &row.credited, &row.refunded, &row.open].map(format_tally);
        let (source, destination) = (row.source.to_string(), row.destination.to_string());
        [source, destination, row.currency.to_string(), sent, credited, refunded, open]
    });
    format_table(["FROM", "TO", "CURRENCY", "SENT (COUNT)", "CREDITED", "REFUNDED", "OPEN"], rows)
}

fn format_totals(report: &Reconciliation) -> String {
    let rows = report.totals.iter().map(|(currency, totals)| {
        let [issued, redeemed, available, held, in_flight] =
            [&totals.issued, &totals.redeemed, &totals.available, &totals.held, &totals.in_flight]
                .map(Amount::to_string);
        [currency.to_string(), issued, redeemed, available, held, in_flight]
    });
    format_table(["CURRENCY", "ISSUED", "REDEEMED", "AVAILABLE", "HELD", "IN_FLIGHT"], rows)
}

fn format_shortfalls(report: &Reconciliation) -> String {
    let rows = report.totals.iter().filter_map(|(currency, totals)| {
        Some([currency.to_string(), totals.shortfall.as_ref()?.to_string()])
    });
    format_table(["CURRENCY", "AMOUNT"], rows)
}

fn format_banks(banks: &[BankReport]) -> String {
    let rows = banks.iter().map(|row| {
        let [source, destination, bank, currency] = format_key(row);
        let [sent, credited, refunded, open] =
            [&row.sent, &row.credited, &row.refunded, &row.open].map(format_tally);
        [source, destination, bank, currency, sent, credited, refunded, open]
    });
    let header = ["FROM", "TO", "BANK", "CURRENCY", "SENT (COUNT)", "CREDITED", "REFUNDED", "OPEN"];
    format_table(header, rows)
}

fn format_oldest_holds(banks: &[BankReport]) -> String {
    let rows = banks.iter().filter_map(|row| {
        let (hold, [source, destination, bank, currency]) =
            (row.oldest_open.as_ref()?, format_key(row));
        let (amount, held_since) = (hold.amount.to_string(), hold.held_since.to_string());
        Some([source, destination, bank, currency, amount, held_since, hold.id.to_string()])
    });
    format_table(["FROM", "TO", "BANK", "CURRENCY", "AMOUNT", "HELD_SINCE", "ID"], rows)
}

fn format_refunds(banks: &[BankReport]) -> String {
    let rows = banks.iter().flat_map(|row| {
        row.refunds.iter().map(|refund| {
            let [source, destination, bank, currency] = format_key(row);
            let (amount, count) = (refund.amount.to_string(), refund.count.to_string());
            [source, destination, bank, currency, refund.reason.to_string(), amount, count]
        })
    });
    format_table(["FROM", "TO", "BANK", "CURRENCY", "REASON", "AMOUNT", "COUNT"], rows)
}

fn format_sources(report: &Reconciliation) -> String {
    let rows = report.sources.iter().map(|(region, source)| {
        let coverage = if source.is_covered { "yes" } else { "not yet" };
        [region.to_string(), source.height.to_string(), source.time.to_string(), coverage.into()]
    });
    format_table(["REGION", "HEIGHT", "TIME", "COVERED BY THE CHECKPOINT"], rows)
}

fn format_key(row: &BankReport) -> [String; 4] {
    let BankReport { source, destination, bank, currency, .. } = row;
    [source.to_string(), destination.to_string(), bank.to_string(), currency.to_string()]
}

fn format_tally(tally: &Tally) -> String {
    format!("{} ({})", tally.amount, tally.count)
}
