//! The currency table, `docs/currencies.csv`.
//!
//! It is part of the formats: a block stores a currency's number and an amount in minor units, so a
//! row that changed or disappeared would alter or invalidate old blocks. Rows are only appended.

use std::sync::LazyLock;

const TEXT: &str = include_str!("../../../../docs/currencies.csv");
/// ISO 4217 numbers have three digits.
pub(super) const NUMBER_LIMIT: usize = 1000;

#[derive(Clone, Copy)]
pub(super) struct Row {
    pub code: &'static str,
    pub decimal_count: u32,
}

struct Table {
    rows_by_number: [Option<Row>; NUMBER_LIMIT],
    /// Sorted by code.
    numbers: Vec<([u8; 3], u16)>,
}

static TABLE: LazyLock<Table> = LazyLock::new(|| {
    let mut table = Table { rows_by_number: [None; NUMBER_LIMIT], numbers: Vec::new() };
    for line in TEXT.lines().skip(1) {
        let (number, row) = parse_line(line).expect("the table is well-formed");
        table.rows_by_number[usize::from(number)] = Some(row);
        table.numbers.push((row.code.as_bytes().try_into().expect("a code has 3 letters"), number));
    }
    table.numbers.sort_unstable();
    table
});

fn parse_line(line: &'static str) -> Option<(u16, Row)> {
    let (code, rest) = line.split_once(',')?;
    let (number, decimal_count) = rest.split_once(',')?;
    Some((number.parse().ok()?, Row { code, decimal_count: decimal_count.parse().ok()? }))
}

#[inline]
pub(super) fn find_row(number: u16) -> Option<Row> {
    *TABLE.rows_by_number.get(usize::from(number))?
}

pub(super) fn find_number(code: &str) -> Option<u16> {
    let code: [u8; 3] = code.as_bytes().try_into().ok()?;
    let index = TABLE.numbers.binary_search_by_key(&code, |&(code, _)| code).ok()?;
    Some(TABLE.numbers[index].1)
}

#[cfg(test)]
mod tests {
    use sha2::{Digest, Sha256};

    use super::*;

    /// These lines have every currency that release 0.1.0 accepted, with its decimals.
    #[test]
    fn released_rows_are_unchanged() {
        let released: String = TEXT.split_inclusive('\n').take(171).collect();
        let digest: String =
            Sha256::digest(released).iter().map(|byte| format!("{byte:02x}")).collect();
        assert_eq!(digest, "ab35e67c1d8bcf2d4e334b402bbcffac5fa28b68405d331493d60d58591d57be");
    }

    #[test]
    fn no_code_or_number_has_two_rows() {
        for (number, row) in TEXT.lines().skip(1).map(|line| parse_line(line).unwrap()) {
            assert_eq!(find_number(row.code), Some(number));
            assert_eq!(find_row(number).unwrap().code, row.code);
        }
        assert_eq!(TABLE.rows_by_number.iter().flatten().count(), TABLE.numbers.len());
    }

    #[test]
    fn python_package_has_the_same_table() {
        assert!(TEXT == include_str!("../../../../sdk/python/src/zledger/currencies.csv"));
    }
}
