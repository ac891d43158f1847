//! Detects a file that has lost its end, by control totals and by its last cell.

use std::{collections::BTreeMap, str::FromStr};

use anyhow::{Context, Error, Result, anyhow, ensure};
use zledger_client::api::TransferRequest;
use zledger_types::Currency;

use super::{
    Rows,
    amount::DecimalSeparator,
    parse_currency,
    table::Table,
    transfers::{Arguments, COLUMNS},
};

/// A thousands separator follows at most this many digits.
const MAX_GROUP_LENGTH: usize = 3;

/// The expected sum of a file's amounts in one currency.
#[derive(Clone)]
pub struct ControlTotal {
    currency: Currency,
    minor_units: u128,
}

impl FromStr for ControlTotal {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (code, amount) = text.split_once('=').context("expected a form like EUR=1234.50")?;
        let currency = parse_currency(code.trim())?;
        Ok(Self { currency, minor_units: currency.parse_amount(amount.trim())?.get().into() })
    }
}

/// If there are `totals`, fails unless they are the sums of each currency of `transfers`.
pub fn check_totals(transfers: &[TransferRequest], totals: &[ControlTotal]) -> Result<()> {
    if totals.is_empty() {
        return Ok(());
    }
    let mut sums = BTreeMap::<&str, u128>::new();
    for transfer in transfers {
        let amount = transfer.currency.parse::<Currency>()?.parse_amount(&transfer.amount)?;
        *sums.entry(&transfer.currency).or_default() += u128::from(amount.get());
    }
    for &ControlTotal { currency, minor_units: expected } in totals {
        let actual = sums.get(currency.code()).copied().unwrap_or(0);
        ensure!(
            actual == expected,
            "its amounts in {currency} add up to {}, and --total is {}",
            currency.format_amount(actual),
            currency.format_amount(expected)
        );
    }
    for code in sums.into_keys() {
        let has_total = totals.iter().any(|total| total.currency.code() == code);
        ensure!(has_total, "it has amounts in {code}, and no --total for them");
    }
    Ok(())
}

/// Fails if the file may be cut inside a cell that decides who is paid, how much, or until when.
/// Many programs write no line end after the last row, so its absence alone is no error.
pub fn check_last_cell(
    table: &Table<7>,
    rows: &Rows<TransferRequest>,
    arguments: &Arguments,
) -> Result<()> {
    let (Some(index), Some(last_row)) = (table.find_unterminated_column(), rows.items.last())
    else {
        return Ok(());
    };
    // The separator that the option or an earlier row shows.
    let (mut separator, mut cell) = (arguments.decimal_separator, String::new());
    table.visit_rows(|_, cells| {
        separator = separator.or_else(|| DecimalSeparator::infer(&cell));
        cells[index].clone_into(&mut cell);
        Ok(())
    })?;
    let name = COLUMNS[index].names[0];
    let is_complete = match name {
        // No prefix of a valid one is valid.
        "id" | "currency" => true,
        "reference" => {
            if arguments.total.is_empty() {
                eprintln!("warning: the file has no line end after its last reference, {cell:?}");
            }
            true
        }
        "amount" => {
            !arguments.total.is_empty()
                || has_all_decimals(&cell, last_row.currency.parse()?, separator)
        }
        "deadline" => has_whole_offset(&cell),
        _ => false,
    };
    if is_complete { Ok(()) } else { Err(describe_truncation(&rows.lines, name)) }
}

/// `lines` are those of the file's rows.
pub fn describe_truncation(lines: &[u64], column: &str) -> Error {
    anyhow!(
        "line {}: the file may be truncated, because it ends in the column {column} without a line \
         end. If it is complete, add a line end{}",
        lines.last().copied().unwrap_or(1),
        if column == "amount" { " or pass --total" } else { "" }
    )
}

/// Without a `known` separator, `1,25` can also be the start of `1,250.50`.
fn has_all_decimals(amount: &str, currency: Currency, known: Option<DecimalSeparator>) -> bool {
    let separator = known.or_else(|| DecimalSeparator::infer(amount));
    separator.and_then(|it| it.split_number(amount)).is_some_and(|(whole, fraction)| {
        fraction.len() >= (currency.decimal_count() as usize).max(1)
            && (known.is_some() || whole.len() > MAX_GROUP_LENGTH)
    })
}

/// An empty deadline, and one that ends in `+05`, can be the start of another.
fn has_whole_offset(deadline: &str) -> bool {
    matches!(
        deadline.as_bytes(),
        [.., b'Z' | b'z' | b']']
            | [.., b'+' | b'-', _, _, b':', _, _]
            | [.., b'+' | b'-', _, _, _, _]
    )
}

#[cfg(test)]
mod tests {
    use super::{super::amount::parse_amount, *};

    #[test]
    fn no_prefix_of_an_amount_counts_as_complete_with_another_value() {
        let mut complete_count = 0;
        for (code, separator, text) in [
            ("EUR", DecimalSeparator::Point, "1,250,000.55"),
            ("EUR", DecimalSeparator::Point, "5600.1000"),
            ("EUR", DecimalSeparator::Comma, "12.500,05"),
            ("EUR", DecimalSeparator::Comma, "1 250 000,50"),
            ("JPY", DecimalSeparator::Point, "1,234,567,890"),
            ("BHD", DecimalSeparator::Point, "1,234,567.891"),
        ] {
            let currency = code.parse().unwrap();
            let expected = parse_amount(text, currency, Some(separator)).unwrap();
            for prefix in (1..=text.len()).map(|length| &text[..length]) {
                for known in [None, Some(separator)] {
                    if let Ok(actual) = parse_amount(prefix, currency, known)
                        && has_all_decimals(prefix, currency, known)
                    {
                        assert_eq!(actual, expected, "{prefix} of {text}");
                        complete_count += 1;
                    }
                }
            }
        }
        assert_eq!(complete_count, 14);
    }
}
