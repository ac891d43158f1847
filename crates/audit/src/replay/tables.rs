//! Writes the transfers and the balances at a checkpoint as CSV, after a replay without findings.
//!
//! The checkpoint is known only once every region is replayed, so the blocks are read again. Each
//! pass must end at the checkpoint's head, so a file that changed meanwhile yields no table.

mod rows;

use std::fs;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::Serialize;
use tempfile::NamedTempFile;
use zledger_types::encoding::Format;
use zledger_types::{Checkpoint, ExportedBlock, Genesis, Hash};

use self::rows::{BALANCE_COLUMNS, HoldStates, RowFormatter, TRANSFER_COLUMNS};
use super::machine::Machine;
use super::pages::read_pages;
use super::region::RegionReplay;
use super::spill::Spill;
use super::{Fault, ReplayOptions};
use crate::export::get_blocks_path;
use crate::record_file::RecordFile;

/// The CSV files that a replay writes. It never overwrites a file.
#[derive(Clone, Debug, Default)]
pub struct TableOptions {
    /// Gets one row for each transfer, issuance and redemption.
    pub transfers_path: Option<PathBuf>,
    /// Gets one row for each account.
    pub balances_path: Option<PathBuf>,
    /// The checkpoint's number. The default is the last one that the export covers in every region.
    pub checkpoint: Option<u64>,
}

/// What the CSV files describe.
#[derive(Debug, Serialize)]
pub struct TableReport {
    /// The checkpoint's number.
    pub checkpoint: u64,
    /// The root of the global tree at that checkpoint.
    pub root: Hash,
    /// The number of rows in the file of transfers, if there is one.
    pub transfer_row_count: Option<u64>,
    /// The number of rows in the file of balances, if there is one.
    pub balance_row_count: Option<u64>,
}

/// A CSV file that gets its name only when it is complete.
struct Table {
    path: PathBuf,
    writer: csv::Writer<NamedTempFile>,
    row_count: u64,
}

impl Table {
    fn create(path: &Path, columns: &[&str]) -> Result<Self> {
        ensure!(fs::symlink_metadata(path).is_err(), "{} already exists", path.display());
        let path = std::path::absolute(path)?;
        let file = NamedTempFile::new_in(path.parent().unwrap_or(&path))
            .with_context(|| format!("cannot create {}", path.display()))?;
        let mut writer =
            csv::WriterBuilder::new().terminator(csv::Terminator::CRLF).from_writer(file);
        writer.write_record(columns)?;
        Ok(Self { path, writer, row_count: 0 })
    }

    fn append_row(&mut self, cells: &[String]) -> Result<()> {
        self.row_count += 1;
        let result = self.writer.write_record(cells);
        result.with_context(|| format!("cannot write {}", self.path.display()))
    }

    /// Returns the number of rows.
    fn persist(self) -> Result<u64> {
        let describe_failure = || format!("cannot write {}", self.path.display());
        let file = self.writer.into_inner().map_err(csv::IntoInnerError::into_error);
        let file = file.with_context(describe_failure)?;
        file.as_file().sync_all().with_context(describe_failure)?;
        file.persist_noclobber(&self.path).with_context(describe_failure)?;
        Ok(self.row_count)
    }
}

/// The requested files. They are created before the replay, so that a wrong path fails at once.
pub struct Tables {
    transfers: Option<Table>,
    balances: Option<Table>,
}

impl Tables {
    /// Returns `None` if `options` has no path.
    pub fn create(options: &TableOptions) -> Result<Option<Self>> {
        let create_table = |path: &Option<PathBuf>, columns: &[&str]| {
            path.as_deref().map(|path| Table::create(path, columns)).transpose()
        };
        let transfers = create_table(&options.transfers_path, &TRANSFER_COLUMNS)?;
        let balances = create_table(&options.balances_path, &BALANCE_COLUMNS)?;
        if let (Some(first), Some(second)) = (&transfers, &balances) {
            let path = first.path.display();
            ensure!(first.path != second.path, "both tables have the path {path}");
        }
        Ok((transfers.is_some() || balances.is_some()).then_some(Self { transfers, balances }))
    }

    pub fn write_rows(mut self, export: &VerifiedExport) -> Result<TableReport> {
        let (checkpoint, root) = export.select_checkpoint()?;
        let formatter = RowFormatter::new(export.genesis);
        if let Some(table) = &mut self.balances {
            for replay in export.regions {
                let machine = export.execute_blocks(replay, &checkpoint)?;
                for account in machine.accounts.list_pages().flat_map(|page| page.0) {
                    table.append_row(&formatter.format_balance(&account)?)?;
                }
            }
        }
        if let Some(table) = &mut self.transfers {
            let mut holds = HoldStates::default();
            for machine in export.regions.iter().map(|replay| &replay.state.machine) {
                for (source, channel) in export.genesis.region_ids().zip(&machine.channels) {
                    holds.set_first_decision((source, machine.region), channel.first_decision);
                }
            }
            for replay in export.regions {
                export.visit_blocks(replay, &checkpoint, |block| {
                    holds.add_events(block.header.region, &block.events);
                    Ok(())
                })?;
            }
            for replay in export.regions {
                export.visit_blocks(replay, &checkpoint, |block| {
                    formatter.visit_transfer_rows(block, &holds, |row| table.append_row(row))
                })?;
            }
        }
        Ok(TableReport {
            checkpoint: checkpoint.number,
            root,
            transfer_row_count: self.transfers.map(Table::persist).transpose()?,
            balance_row_count: self.balances.map(Table::persist).transpose()?,
        })
    }
}

/// An export in which all `regions` have passed.
pub struct VerifiedExport<'a> {
    pub genesis: &'a Genesis,
    pub directory: &'a Path,
    pub regions: &'a [RegionReplay],
    pub options: &'a ReplayOptions,
    /// Gets temporary files.
    pub work_directory: &'a Path,
    /// Breaks after an interrupt.
    pub poll: &'a dyn Fn() -> ControlFlow<()>,
}

impl VerifiedExport<'_> {
    /// Returns the requested checkpoint, and the root of the global tree that ends with it.
    fn select_checkpoint(&self) -> Result<(Checkpoint, Hash)> {
        let requested_number = self.options.tables.checkpoint;
        let (mut selected, mut first_number, mut last_number) = (None, u64::MAX, 0);
        for replay in self.regions {
            let mut tree = replay.state.machine.roots.start_checkpoints.tree.clone();
            for record in replay.spill.checkpoints.read_values::<(u64, Checkpoint)>() {
                let (_, checkpoint) = record?;
                let number = checkpoint.number;
                tree.push(checkpoint.compute_hash());
                let is_new = !(first_number..=last_number).contains(&number);
                if is_new && self.covers_checkpoint(&checkpoint)? {
                    if requested_number.map_or(number > last_number, |it| it == number) {
                        selected = Some((checkpoint, tree.head().root));
                    }
                    (first_number, last_number) =
                        (first_number.min(number), last_number.max(number));
                }
            }
        }
        selected.ok_or_else(|| match requested_number.filter(|_| last_number > 0) {
            Some(number) => anyhow!(
                "the export does not cover checkpoint {number} in every region; the first that it \
                 covers is {first_number}, and the last is {last_number}"
            ),
            None => anyhow!("the export covers no checkpoint in every region; export again"),
        })
    }

    /// Returns whether every head of `checkpoint` was recomputed. That is not so for a head outside
    /// the exported blocks, or in those that a readmitted region has lost.
    fn covers_checkpoint(&self, checkpoint: &Checkpoint) -> Result<bool> {
        for RegionReplay { state, spill, .. } in self.regions {
            let start_height = state.machine.roots.start_height;
            let is_covered = match &checkpoint.cut.0[state.machine.region.index()] {
                Some(certified) => spill.has_head(&certified.head, start_height)? == Some(true),
                None => start_height == 0,
            };
            if !is_covered {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns the state of the region of `replay` at `checkpoint`.
    fn execute_blocks(&self, replay: &RegionReplay, checkpoint: &Checkpoint) -> Result<Machine> {
        let directory = tempfile::tempdir_in(self.work_directory)?;
        let mut spill = Spill::open(directory.path(), self.genesis.regions().len(), &[])?;
        let mut machine = match &replay.start {
            Some((root, file)) => {
                Machine::load(self.genesis, root, file, &mut spill).map_err(describe_fault)?
            }
            None => Machine::new(self.genesis, replay.state.machine.region),
        };
        self.visit_blocks(replay, checkpoint, |block| {
            machine.apply_block(self.genesis, block, &mut spill).map_err(describe_fault)
        })?;
        Ok(machine)
    }

    /// Calls `visit` with each block of `replay` up to the region's head in `checkpoint`.
    fn visit_blocks(
        &self,
        replay: &RegionReplay,
        checkpoint: &Checkpoint,
        mut visit: impl FnMut(&ExportedBlock) -> Result<()>,
    ) -> Result<()> {
        let machine = &replay.state.machine;
        let Some(certified) = &checkpoint.cut.0[machine.region.index()] else { return Ok(()) };
        let path = get_blocks_path(self.directory, self.genesis, machine.region);
        let file = RecordFile::open_for_read(&path, replay.state.export.byte_count)?;
        let (mut headers, expected) = (machine.roots.start_headers.clone(), certified.head.blocks);
        std::thread::scope(|scope| {
            for page in read_pages(scope, &file, 0, self.options.hash_thread_count.get()) {
                for block in &page.map_err(describe_fault)?.blocks {
                    visit(block)?;
                    headers.push(block.header.compute_hash());
                    if headers.size() == expected.size && headers.head() == expected {
                        return Ok(());
                    }
                }
                if (self.poll)().is_break() {
                    return Err(describe_fault(Fault::Interrupted));
                }
            }
            bail!("{} changed after its verification", path.display())
        })
    }
}

fn describe_fault(fault: Fault) -> anyhow::Error {
    match fault {
        Fault::Hash(cause) | Fault::Rule(cause) => {
            anyhow!("the export changed after its verification: {cause}")
        }
        Fault::Io(error) => error.into(),
        Fault::Interrupted => anyhow!("interrupted before the CSV files were complete"),
    }
}
