//! `zledger reconcile`: prints the reconciliation report and checks its equations.

use anyhow::{Context, Result, bail};
use clap::Args;
use futures_util::future::join_all;
use zledger_client::api::{Amount, ChannelReport, ProblemCode, Reconciliation, Tally};

use super::{
    Options, Session,
    output::{format_table, print_document},
    run_to_completion,
};

#[derive(Args)]
pub struct Arguments {
    /// The region to ask [default: all; the newest report is printed]
    #[arg(long)]
    region: Option<String>,
    #[command(flatten)]
    options: Options,
}

pub fn run(Arguments { region, options }: Arguments) -> Result<()> {
    run_to_completion(async {
        let reports = fetch_reports(&options.open_session("auditor")?, region).await?;
        let newest = reports.iter().max_by_key(|report| report.checkpoint);
        let newest = newest.context("no region returned a reconciliation report")?;
        let violations = find_violations(&reports)?;
        let verdict = if violations.is_empty() { "All equations hold." } else { "" };
        print_document(options.json, newest, &format!("{}\n{verdict}", format_report(newest)))?;
        if !violations.is_empty() {
            bail!("the ledger does not reconcile:\n  {}", violations.join("\n  "));
        }
        Ok(())
    })
}

/// Skips a region that has no report, but fails if one finds its own checkpoint invalid.
async fn fetch_reports(session: &Session, region: Option<String>) -> Result<Vec<Reconciliation>> {
    let regions: Vec<_> = match &region {
        Some(region) => vec![region],
        None => session.cluster.regions.keys().collect(),
    };
    let queries = regions.iter().map(|region| session.client.get_reconciliation(region));
    let mut reports = Vec::new();
    for (region, result) in regions.iter().zip(join_all(queries).await) {
        match result {
            Ok(report) => reports.push(report),
            Err(error) if error.has_code(ProblemCode::InternalError) => bail!("{region}: {error}"),
            Err(error) => eprintln!("warning: no report from {region}: {error}"),
        }
    }
    Ok(reports)
}

/// Checks each report's equations, and that reports of the same checkpoint are equal.
fn find_violations(reports: &[Reconciliation]) -> Result<Vec<String>> {
    let mut violations = Vec::new();
    for (index, report) in reports.iter().enumerate() {
        let prefix = format!("checkpoint {}", report.checkpoint);
        match reports[..index].iter().find(|other| other.checkpoint == report.checkpoint) {
            Some(other) if other == report => continue,
            Some(_) => violations.push(format!("{prefix}: two regions report different contents")),
            None => {}
        }
        violations.extend(check_equations(report)?.iter().map(|text| format!("{prefix}: {text}")));
    }
    Ok(violations)
}

/// Returns the equations that `report` violates.
fn check_equations(report: &Reconciliation) -> Result<Vec<String>> {
    let mut violations = Vec::new();
    for row in &report.channels {
        let ChannelReport { source, destination, currency, sent, credited, refunded, open } = row;
        let parts = [credited, refunded, open];
        if u128::from(sent.count) != parts.iter().map(|part| u128::from(part.count)).sum()
            || sum_amounts([&sent.amount])? != sum_amounts(parts.map(|part| &part.amount))?
        {
            let corridor = format!("{currency} from {source} to {destination}");
            violations.push(format!("{corridor} violates sent = credited + refunded + open"));
        }
        if !report.totals.contains_key(currency) {
            violations.push(format!("{currency} has transfers but no totals"));
        }
    }
    for (currency, totals) in &report.totals {
        let uses = [&totals.available, &totals.in_flight, &totals.redeemed];
        if sum_amounts(uses)? != sum_amounts([&totals.issued])? {
            violations
                .push(format!("{currency} violates available + in_flight = issued - redeemed"));
        }
        let rows = report.channels.iter().filter(|row| row.currency == *currency);
        if sum_amounts(rows.map(|row| &row.open.amount))? != sum_amounts([&totals.in_flight])? {
            violations.push(format!("{currency} violates in_flight = the sum of open"));
        }
    }
    Ok(violations)
}

/// Returns the sum in minor units. Reply amounts of one currency have the same number of decimals.
fn sum_amounts<'a>(amounts: impl IntoIterator<Item = &'a Amount>) -> Result<u128> {
    amounts.into_iter().try_fold(0_u128, |sum, amount| {
        let minor_units = amount.replacen('.', "", 1).parse().ok();
        let sum = minor_units.and_then(|minor_units| sum.checked_add(minor_units));
        sum.with_context(|| format!("the report has an invalid amount {amount:?}"))
    })
}

/// Formats `report` as two tables.
pub fn format_report(report: &Reconciliation) -> String {
    let format_tally = |tally: &Tally| format!("{} ({})", tally.amount, tally.count);
    let channel_rows = report.channels.iter().map(|row| {
        let [sent, credited, refunded, open] =
            [&row.sent, &row.credited, &row.refunded, &row.open].map(format_tally);
        let (source, destination) = (row.source.to_string(), row.destination.to_string());
        [source, destination, row.currency.to_string(), sent, credited, refunded, open]
    });
    let total_rows = report.totals.iter().map(|(currency, totals)| {
        let [issued, redeemed, available, held, in_flight] =
            [&totals.issued, &totals.redeemed, &totals.available, &totals.held, &totals.in_flight]
                .map(Amount::to_string);
        [currency.to_string(), issued, redeemed, available, held, in_flight]
    });
    let channel_header = ["FROM", "TO", "CURRENCY", "SENT (COUNT)", "CREDITED", "REFUNDED", "OPEN"];
    let total_header = ["CURRENCY", "ISSUED", "REDEEMED", "AVAILABLE", "HELD", "IN_FLIGHT"];
    format!(
        "Checkpoint {}, root {}\n\n{}\n{}",
        report.checkpoint,
        report.root,
        format_table(channel_header, channel_rows),
        format_table(total_header, total_rows)
    )
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn build_report(edits: &[(&str, Value)]) -> Reconciliation {
        let mut document = json!({
            "checkpoint": 7,
            "root": "ab",
            "channels": [{
                "source": "sg", "destination": "fra", "currency": "EUR",
                "sent": {"count": 6, "amount": "6.00"},
                "credited": {"count": 3, "amount": "3.25"},
                "refunded": {"count": 2, "amount": "2.00"},
                "open": {"count": 1, "amount": "0.75"},
            }],
            "totals": {"EUR": {
                "issued": "100.00", "redeemed": "10.00", "available": "89.25",
                "held": "1.75", "in_flight": "0.75",
            }},
        });
        for (pointer, value) in edits {
            *document.pointer_mut(pointer).unwrap() = value.clone();
        }
        serde_json::from_value(document).unwrap()
    }

    #[test]
    fn balanced_reports_have_no_violation() {
        assert!(find_violations(&[build_report(&[]), build_report(&[])]).unwrap().is_empty());
    }

    #[test]
    fn each_violated_equation_is_named() {
        for (pointer, value, expected) in [
            ("/channels/0/credited/count", json!(4), "sent = credited"),
            ("/channels/0/refunded/amount", json!("2.01"), "sent = credited"),
            ("/totals/EUR/available", json!("89.26"), "issued - redeemed"),
            ("/channels", json!([]), "the sum of open"),
            ("/totals", json!({}), "no totals"),
        ] {
            let violations = find_violations(&[build_report(&[(pointer, value)])]).unwrap();
            assert!(matches!(&violations[..], [only] if only.contains(expected)), "{violations:?}");
        }
    }

    #[test]
    fn different_roots_for_one_checkpoint_are_a_violation() {
        let reports = [build_report(&[]), build_report(&[("/root", json!("cd"))])];
        let expected = ["checkpoint 7: two regions report different contents"];
        assert_eq!(find_violations(&reports).unwrap(), expected);
    }
}
