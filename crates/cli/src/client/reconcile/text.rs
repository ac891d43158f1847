//! The reconciliation report as tables.

use zledger_client::api::{Amount, BankReport, Reconciliation, Tally};

use crate::client::output::format_table;

/// Formats the sections of `report` that have a row.
pub fn format_report(report: &Reconciliation) -> String {
    let mut sections = vec![format!("Checkpoint {}, root {}\n", report.checkpoint, report.root)];
    let mut add_section = |title: &str, table: String| {
        if table.lines().count() > 1 {
            sections.push(format!("{title}\n{table}"));
        }
    };
    add_section("Region pairs at the checkpoint", format_channels(report));
    add_section("Money at the checkpoint", format_totals(report));
    add_section("Banks, as each source region knows them now", format_banks(&report.banks));
    add_section("Oldest open holds", format_oldest_holds(&report.banks));
    add_section("Refunds", format_refunds(&report.banks));
    add_section("Source regions", format_sources(report));
    sections.join("\n")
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
