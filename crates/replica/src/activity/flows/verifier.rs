//! Derives each stored table again from its predecessor and the blocks, for the scrub.

use std::io;

use serde::{Deserialize, Serialize};
use zledger_types::encoding::Format;

use super::table::Table;
use super::{TABLES_NAME, finish_table, read_table_before};
use crate::activity::indexer::SEGMENT_WEIGHT;
use crate::activity::verifier::WEIGHT_COST_BYTES;
use crate::archive::is_archive_failure;
use crate::history::History;
use crate::scrub::Coverage;

/// The position of a verification. After a restart it continues at the start of its table.
#[derive(Serialize, Deserialize)]
pub(crate) struct FlowVerifier {
    index: u64,
    /// The number of tables at the start of the verification.
    table_count: u64,
    /// The table so far, and the weight of its blocks.
    #[serde(skip)]
    progress: Option<(Table, usize)>,
    /// The scrub reports only an error that a second call repeats.
    #[serde(skip)]
    finding: Option<String>,
}

impl FlowVerifier {
    pub fn new(history: &History) -> Self {
        Self {
            index: 0,
            table_count: history.files.activity.flows.tables.len(),
            progress: None,
            finding: None,
        }
    }

    /// Returns the cost in bytes, or `None` at the end. A table is omitted unless `coverage` has its first
    /// block, and the archive supplies what it needs.
    pub fn verify_next(
        &mut self,
        history: &History,
        coverage: &Coverage,
    ) -> io::Result<Option<u64>> {
        if let Some(cause) = &self.finding {
            return Err(io::Error::new(io::ErrorKind::InvalidData, cause.clone()));
        }
        let result = self.run_step(history, coverage);
        if result.as_ref().is_err_and(is_archive_failure) {
            self.index += 1;
            return Ok(Some(0));
        }
        result.inspect_err(|error| {
            self.finding = (error.kind() == io::ErrorKind::InvalidData).then(|| error.to_string());
        })
    }

    fn run_step(&mut self, history: &History, coverage: &Coverage) -> io::Result<Option<u64>> {
        let (tables, index) = (&history.files.activity.flows.tables, self.index);
        // A restart truncates the tables.
        if index >= self.table_count.min(tables.len()) {
            return Ok(None);
        }
        let (mut table, first_weight) = match self.progress.take() {
            Some(progress) => progress,
            None => {
                let mut table = read_table_before(tables, index)?;
                if !coverage.has_height(table.height + 1) {
                    self.index += 1;
                    return Ok(Some(0));
                }
                table.cancellations.clear();
                (table, 0)
            }
        };
        let (mut weight, mut is_full) = (first_weight, false);
        let mut blocks = history.scan_blocks(table.height + 1..=history.get_height());
        while !is_full && let Some(block) = blocks.next().transpose()? {
            table.add_block(history, &block, |_| true);
            weight += block.get_weight();
            is_full = finish_table(&mut table, weight, &block);
            if !is_full && weight - first_weight >= SEGMENT_WEIGHT {
                self.progress = Some((table, weight));
                return Ok(Some((weight - first_weight) as u64 * WEIGHT_COST_BYTES));
            }
        }
        if !is_full || tables.read(index)? != table.encode() {
            let message = format!("item {index} of {TABLES_NAME} was not derived from the blocks");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        self.index += 1;
        Ok(Some((weight - first_weight) as u64 * WEIGHT_COST_BYTES))
    }
}
