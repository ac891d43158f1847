//! A page of account rows that other threads can read while execution changes it.
//!
//! Transfers touch random pages, so copying a shared page at its first change would copy most of
//! the table within a second of a drain, and stall execution in page faults. A shared page keeps
//! its changed rows aside instead, until its readers have released it.

use std::sync::Arc;

use crate::accounts::Row;

/// A shared page with more changed rows than this is copied, which bounds their linear search.
const MAX_OVERLAY_SIZE: usize = 64;

/// The offset and the value of each changed row.
type Overlay = Vec<(usize, Row)>;

/// An owned page is written without an atomic operation.
#[derive(Clone)]
pub(crate) enum Page {
    Owned(Vec<Row>),
    /// The rows that readers hold, and the changes since.
    Shared(Arc<Vec<Row>>, Overlay),
}

impl Page {
    #[inline]
    pub fn get_row(&self, offset: usize) -> &Row {
        match self {
            Self::Owned(rows) => &rows[offset],
            Self::Shared(rows, overlay) => find_row(rows, overlay, offset),
        }
    }

    #[inline]
    pub fn modify_row(&mut self, offset: usize) -> &mut Row {
        match self {
            Self::Owned(rows) => &mut rows[offset],
            Self::Shared(..) => self.modify_shared_row(offset),
        }
    }

    #[inline(never)]
    fn modify_shared_row(&mut self, offset: usize) -> &mut Row {
        if let Self::Shared(rows, overlay) = self
            && (Arc::strong_count(rows) == 1 || overlay.len() == MAX_OVERLAY_SIZE)
        {
            self.make_owned();
        }
        match self {
            Self::Owned(rows) => &mut rows[offset],
            Self::Shared(rows, overlay) => {
                let index =
                    overlay.iter().position(|change| change.0 == offset).unwrap_or_else(|| {
                        overlay.push((offset, rows[offset]));
                        overlay.len() - 1
                    });
                &mut overlay[index].1
            }
        }
    }

    /// Copies the rows only if a reader still holds them.
    pub fn make_owned(&mut self) -> &mut Vec<Row> {
        if let Self::Shared(rows, overlay) = self {
            let mut rows = std::mem::take(Arc::make_mut(rows));
            overlay.iter().for_each(|&(offset, row)| rows[offset] = row);
            *self = Self::Owned(rows);
        }
        let Self::Owned(rows) = self else { unreachable!("the page was just made owned") };
        rows
    }

    /// Returns the present rows, which later changes leave alone. It copies no page.
    pub fn share(&mut self) -> FrozenPage {
        if let Self::Shared(rows, overlay) = self
            && (overlay.is_empty() || Arc::strong_count(rows) > 1)
        {
            return FrozenPage { rows: rows.clone(), overlay: overlay.clone() };
        }
        let rows = Arc::new(std::mem::take(self.make_owned()));
        *self = Self::Shared(rows.clone(), Vec::new());
        FrozenPage { rows, overlay: Vec::new() }
    }
}

/// A page at one height, for a reader.
#[derive(Clone, Debug)]
pub(crate) struct FrozenPage {
    rows: Arc<Vec<Row>>,
    overlay: Overlay,
}

impl FrozenPage {
    pub fn get_row(&self, offset: usize) -> &Row {
        find_row(&self.rows, &self.overlay, offset)
    }

    /// Copies the page only if it changed while an earlier reader held it.
    pub fn into_rows(mut self) -> Arc<Vec<Row>> {
        for (offset, row) in self.overlay {
            Arc::make_mut(&mut self.rows)[offset] = row;
        }
        self.rows
    }
}

fn find_row<'a>(rows: &'a [Row], overlay: &'a Overlay, offset: usize) -> &'a Row {
    overlay.iter().find(|change| change.0 == offset).map_or(&rows[offset], |change| &change.1)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use zledger_types::AccountId;

    use super::*;

    const ROW_COUNT: usize = 4 * MAX_OVERLAY_SIZE;

    fn create_page() -> Page {
        Page::Owned(vec![Row::new(AccountId::from_bits(0), 0, 0); ROW_COUNT])
    }

    #[test]
    fn each_reader_keeps_its_version_through_random_changes() {
        let (mut random, mut page) = (StdRng::seed_from_u64(1), create_page());
        let (mut expected, mut readers) = (vec![0; ROW_COUNT], Vec::new());
        for value in 1..20_000 {
            let offset = random.random_range(0..ROW_COUNT);
            assert_eq!(page.get_row(offset).available, expected[offset]);
            (page.modify_row(offset).available, expected[offset]) = (value, value);
            match random.random_range(0..150) {
                0 => readers.push((page.share(), expected.clone())),
                1 | 2 if let Some((rows, expected)) = readers.pop() => {
                    assert!(rows.into_rows().iter().map(|row| row.available).eq(expected));
                }
                _ => {}
            }
        }
    }

    #[test]
    fn few_changes_of_a_shared_page_copy_nothing() {
        let mut page = create_page();
        let reader = page.share().into_rows();
        let address = reader.as_ptr();
        (0..MAX_OVERLAY_SIZE).for_each(|offset| page.modify_row(offset).held = 1);
        drop(reader);
        assert_eq!(page.make_owned().as_ptr(), address);
    }
}
