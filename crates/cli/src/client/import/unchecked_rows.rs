//! The unpaid rows of a resumed file, which an earlier form of that file can have paid under references
//! that [`SimilarRows`](super::similar_rows::SimilarRows) does not recognize.
//!
//! A file with a recorded row continues an import, so any of its references can have been edited. One
//! without can be a new file of a program that always passes `--resume`. Its rows match only if a
//! spreadsheet can have converted one reference into the other.

use std::collections::HashMap;

use zledger_client::api::TransferRequest;

use super::{
    cell_values::CellShape,
    earlier_debits::Debit,
    similar_rows::{Payment, split_row},
};

pub struct UncheckedRows<'a> {
    has_recorded_row: bool,
    groups: HashMap<Payment<'a>, RowGroup>,
}

/// The rows with the same accounts and amount.
struct RowGroup {
    /// Debits below this block height are known to be other payments.
    min_height: u64,
    first_index: usize,
    /// The index of the first row with each shape, if the file has no recorded row.
    shapes: HashMap<CellShape, usize>,
}

impl<'a> UncheckedRows<'a> {
    pub fn new(has_recorded_row: bool) -> Self {
        Self { has_recorded_row, groups: HashMap::new() }
    }

    /// `min_height` must be the same for all rows of one debit account.
    pub fn add_row(&mut self, index: usize, row: &'a TransferRequest, min_height: u64) {
        let (payment, reference) = split_row(row);
        let create_group = || RowGroup { min_height, first_index: index, shapes: HashMap::new() };
        let group = self.groups.entry(payment).or_insert_with(create_group);
        if !self.has_recorded_row
            && let Some(shape) = CellShape::parse(reference)
        {
            group.shapes.entry(shape).or_insert(index);
        }
    }

    /// Returns the index of a row that can be `debit`, which no row of the file accounts for.
    pub fn find_row(&self, debit: &Debit) -> Option<usize> {
        let payment: Payment = [&debit.payer, &debit.payee, &debit.amount];
        let group = self.groups.get(&payment).filter(|it| debit.height >= it.min_height)?;
        if self.has_recorded_row {
            return Some(group.first_index);
        }
        let shape = CellShape::parse(debit.reference.as_deref()?)?;
        let matches = group.shapes.iter().filter(|(it, _)| it.can_be_conversion_of(&shape));
        matches.map(|(_, &index)| index).min()
    }
}
