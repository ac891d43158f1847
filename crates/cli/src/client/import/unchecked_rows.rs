//! The unpaid rows of a resumed file, which an earlier form of that file can have paid under references
//! that [`SimilarRows`](super::similar_rows::SimilarRows) does not recognize.
//!
//! A file with a recorded row continues an import, so any of its references can have been edited. One
//! without can be a new file of a program that always passes `--resume`. Its rows match every debit with
//! their accounts and amount, unless the [notations](super::notations) prove different payments.

use std::collections::HashMap;

use zledger_client::api::TransferRequest;

use super::{
    earlier_debits::Debit,
    notations::{Notation, ParsedReference, ValueKey},
    similar_rows::{Payment, split_row},
};

/// The block heights from which a debit can be one of a file's rows in another form.
#[derive(Clone, Copy, Default)]
pub struct UncheckedHeights {
    /// With a reference that a spreadsheet has converted.
    pub converted: u64,
    /// With any reference, if the file has a recorded row. It is not below `converted`.
    pub edited: u64,
}

pub struct UncheckedRows<'a> {
    has_recorded_row: bool,
    groups: HashMap<Payment<'a>, RowGroup>,
    /// The first row with each list of month names, among those in their group's first notation.
    values: HashMap<(Payment<'a>, ValueKey), Vec<MonthRow>>,
}

/// The rows with the same accounts and amount.
struct RowGroup {
    heights: UncheckedHeights,
    first_index: usize,
    first_notation: Notation,
    /// The index of the first row in another notation.
    other_notation_index: Option<usize>,
}

struct MonthRow {
    index: usize,
    month_names: Vec<String>,
}

impl<'a> UncheckedRows<'a> {
    pub fn new(has_recorded_row: bool) -> Self {
        Self { has_recorded_row, groups: HashMap::new(), values: HashMap::new() }
    }

    /// `heights` must be the same for all rows of one debit account.
    pub fn add_row(&mut self, index: usize, row: &'a TransferRequest, heights: UncheckedHeights) {
        let (payment, reference) = split_row(row);
        let ParsedReference { notation, value_key, month_names } =
            ParsedReference::parse(reference);
        let group = self.groups.entry(payment).or_insert_with(|| RowGroup {
            heights,
            first_index: index,
            first_notation: notation.clone(),
            other_notation_index: None,
        });
        if notation != group.first_notation {
            group.other_notation_index.get_or_insert(index);
        } else if let Some(key) = value_key {
            let rows = self.values.entry((payment, key)).or_default();
            if rows.iter().all(|it| it.month_names != month_names) {
                rows.push(MonthRow { index, month_names });
            }
        }
    }

    /// Returns the index of a row that can be `debit`, which no row of the file accounts for.
    pub fn find_row(&self, debit: &Debit) -> Option<usize> {
        let payment: Payment = [&debit.payer, &debit.payee, &debit.amount];
        let group = self.groups.get(&payment).filter(|it| debit.height >= it.heights.converted)?;
        if self.has_recorded_row && debit.height >= group.heights.edited {
            return Some(group.first_index);
        }
        let reference = debit.reference.as_deref().filter(|it| !it.is_empty())?;
        let mut parsed = ParsedReference::parse(reference);
        if parsed.notation != group.first_notation {
            return Some(group.first_index);
        }
        group.other_notation_index.or_else(|| {
            let rows = self.values.get(&(payment, parsed.value_key.take()?))?;
            rows.iter().find(|it| parsed.can_have_month(&it.month_names)).map(|it| it.index)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::{
        super::similar_rows::tests::{create_debit, create_row},
        *,
    };

    fn find_row(references: &[&str], debit: &str) -> Option<usize> {
        let rows = Vec::from_iter(references.iter().map(|it| create_row(it)));
        let mut unchecked = UncheckedRows::new(false);
        for (index, row) in rows.iter().enumerate() {
            unchecked.add_row(index, row, UncheckedHeights::default());
        }
        unchecked.find_row(&create_debit(debit))
    }

    #[test]
    fn converted_reference_is_found() {
        for (original, forms) in [
            ("MAR2027", &["Mar-27", "Thg3-27", "46447"][..]),
            ("01MAR2027", &["01-Mar-27", "令和9年3月1日"]),
            ("2027-03", &["Thg3-27", "มี.ค.-27", "मार्च-27", "III.27", "03-27"]),
            ("มี.ค. 2027", &["Thg3-27"]),
            ("Jun-2027", &["čvn-27", "juin-27"]),
            ("13/3/2027", &["3/13/2027", "13/03/27", "13/3/2570", "2027/3/13"]),
            ("03/01/2027", &["01/03/2027"]),
            ("2027-03-01 10:30:45.6789", &["2027-03-01 10:30:45.679", "2027-03-01 10:30:46"]),
            ("2027-03-01T10:30Z", &["1/3/2027 10:30 SA"]),
            ("-Rent", &["Err:509", "#N/A", "=-Rent"]),
            ("4711.123456789", &["4711.123457"]),
            ("-1234567890123456", &["-1234567890123450"]),
            ("100 kr", &["100,00 kr"]),
            ("true", &["WAHR"]),
        ] {
            for saved in forms {
                let found = [find_row(&[original], saved), find_row(&[saved], original)];
                assert_eq!(found, [Some(0); 2], "{original} as {saved}");
            }
        }
        assert_eq!(find_row(&["1/4/2027", "46447"], "2/4/2027"), Some(1));
        assert_eq!(find_row(&["Mar-27", "Apr-27"], "avr-27"), Some(1));
    }

    #[test]
    fn references_of_one_notation_differ() {
        for references in [
            &["R838", "R12", "5f3a-R", "Invoice 7", "Invoice 8", "Salary March", "March"][..],
            &["Salary March 2027", "Rent 2027-03", "INV-2027-001", "2027年3月給与", "Fee"],
            &["9", "10", "27", "2027", "46447", "2027000000000019", "2027000000000021"],
            &["2027-03-01", "2027-01-03", "2028-03-01"],
            &["9/1/2027", "10/1/2027", "10/13/2027"],
            &["3/1/2027 9:30 AM", "3/1/2027 9:30 PM", "3/2/2027 10:30 AM"],
            &["Mar 2027", "May 2027", "Nov 2027", "March 2028"],
            &["Monday, March 1, 2027", "Thursday, April 1, 2027"],
            &["2027年3月", "2027年4月"],
            &["4711.9", "4711.10"],
            &["- Fee March", "- Rent 4"],
        ] {
            for (index, debit) in references.iter().enumerate() {
                let others = [&references[..index], &references[index + 1..]].concat();
                assert_eq!(find_row(&others, debit).map(|it| others[it]), None, "{debit}");
            }
        }
    }
}
