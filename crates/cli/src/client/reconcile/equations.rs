//! The equations of reconciliation reports.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use zledger_client::api::{Amount, BankReport, ChannelReport, Reconciliation, Tally};

/// Checks each report's equations, and that reports of the same checkpoint are equal.
pub(super) fn find_violations(reports: &[Reconciliation]) -> Result<Vec<String>> {
    let mut violations = Vec::new();
    for (index, report) in reports.iter().enumerate() {
        let prefix = format!("checkpoint {}", report.checkpoint);
        for row in &report.banks {
            violations.extend(check_bank_row(row)?);
        }
        violations.extend(compare_views(report)?);
        match reports[..index].iter().find(|other| other.checkpoint == report.checkpoint) {
            Some(other) if have_equal_checkpoints(other, report) => continue,
            Some(_) => violations.push(format!("{prefix}: two regions report different contents")),
            None => {}
        }
        violations.extend(check_equations(report)?.iter().map(|text| format!("{prefix}: {text}")));
    }
    Ok(violations)
}

fn have_equal_checkpoints(first: &Reconciliation, second: &Reconciliation) -> bool {
    first.root == second.root && first.channels == second.channels && first.totals == second.totals
}

/// Returns the equation that `row` violates.
fn check_bank_row(row: &BankReport) -> Result<Option<String>> {
    let BankReport { source, destination, bank, currency, .. } = row;
    let refunds: Vec<_> = row
        .refunds
        .iter()
        .map(|refund| Tally { count: refund.count, amount: refund.amount.clone() })
        .collect();
    let equation = if !is_sum(&row.sent, &[&row.credited, &row.refunded, &row.open])? {
        "sent = credited + refunded + open"
    } else if !is_sum(&row.refunded, &Vec::from_iter(&refunds))? {
        "refunded = the sum of refunds"
    } else {
        return Ok(None);
    };
    Ok(Some(format!(
        "{currency} of bank {bank} from {source} to {destination} violates {equation}"
    )))
}

/// Returns the region pairs whose bank rows contradict the signed `sent` of a checkpoint that covers
/// them. The checkpoint can have later transfers.
fn compare_views(report: &Reconciliation) -> Result<Vec<String>> {
    let mut tallies = BTreeMap::<_, Vec<_>>::new();
    let is_covered =
        |row: &&BankReport| report.sources.get(&row.source).is_some_and(|source| source.is_covered);
    // A report for one bank has no figures of the checkpoint.
    for row in report.banks.iter().filter(is_covered).filter(|_| !report.channels.is_empty()) {
        tallies.entry((&row.source, &row.destination, &row.currency)).or_default().push(&row.sent);
    }
    let mut violations = Vec::new();
    for (key @ (source, destination, currency), parts) in tallies {
        let mut channels = report.channels.iter();
        let channel = channels
            .find(|channel| (&channel.source, &channel.destination, &channel.currency) == key);
        let count: u128 = parts.iter().map(|part| u128::from(part.count)).sum();
        let is_consistent = match channel {
            Some(channel) => count < channel.sent.count.into() || is_sum(&channel.sent, &parts)?,
            // The checkpoint's figures can omit a stopped region, which is an alarm.
            None => !report.stopped_regions.is_empty(),
        };
        if !is_consistent {
            let corridor = format!("{currency} from {source} to {destination}");
            violations.push(format!("{corridor} violates sent = the sum of the banks' sent"));
        }
    }
    Ok(violations)
}

/// Returns whether `parts` add up to `total`, in count and amount.
pub(super) fn is_sum(total: &Tally, parts: &[&Tally]) -> Result<bool> {
    Ok(u128::from(total.count) == parts.iter().map(|part| u128::from(part.count)).sum()
        && sum_amounts([&total.amount])? == sum_amounts(parts.iter().map(|part| &part.amount))?)
}

/// Returns the equations that the checkpoint of `report` violates.
fn check_equations(report: &Reconciliation) -> Result<Vec<String>> {
    let mut violations = Vec::new();
    for row in &report.channels {
        let ChannelReport { source, destination, currency, sent, credited, refunded, open } = row;
        if !is_sum(sent, &[credited, refunded, open])? {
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

#[cfg(test)]
pub(super) mod tests {
    use serde_json::{Value, json};

    use super::*;

    pub fn build_report(edits: &[(&str, Value)]) -> Reconciliation {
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
            "sources": {"sg": {"height": 9, "time": "2026-01-01T00:00:00Z", "is_covered": true}},
            "banks": [{
                "source": "sg", "destination": "fra", "bank": 1, "currency": "EUR",
                "sent": {"count": 6, "amount": "6.00"},
                "credited": {"count": 2, "amount": "2.25"},
                "refunded": {"count": 2, "amount": "2.00"},
                "open": {"count": 2, "amount": "1.75"},
                "refunds": [{"reason": "account_closed", "count": 2, "amount": "2.00"}],
            }],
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
            ("/banks/0/open/amount", json!("1.76"), "bank 1 from sg to fra violates sent"),
            ("/banks/0/refunds/0/count", json!(1), "the sum of refunds"),
            ("/totals", json!({}), "no totals"),
            ("/banks/0/currency", json!("USD"), "the sum of the banks' sent"),
        ] {
            let violations = find_violations(&[build_report(&[(pointer, value)])]).unwrap();
            assert!(matches!(&violations[..], [only] if only.contains(expected)), "{violations:?}");
        }
    }

    #[test]
    fn bank_rows_add_up_to_a_checkpoint_that_covers_them() {
        let edits = [
            ("/banks/0/sent/amount", json!("6.01")),
            ("/banks/0/open/amount", json!("1.76")),
            ("/sources/sg/is_covered", json!(false)),
        ];
        assert_eq!(find_violations(&[build_report(&edits)]).unwrap(), [""; 0]);
        let expected = ["EUR from sg to fra violates sent = the sum of the banks' sent"];
        assert_eq!(find_violations(&[build_report(&edits[..2])]).unwrap(), expected);
    }

    #[test]
    fn different_roots_for_one_checkpoint_are_a_violation() {
        let reports = [build_report(&[]), build_report(&[("/root", json!("cd"))])];
        let expected = ["checkpoint 7: two regions report different contents"];
        assert_eq!(find_violations(&reports).unwrap(), expected);
    }
}
