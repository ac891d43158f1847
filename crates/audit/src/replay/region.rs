//! Replays one region from its saved state to the end of its export.

use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::time::Instant;
use std::{fs, io};

use serde::{Deserialize, Serialize};
use zledger_types::encoding::{Format, Tag};
use zledger_types::{Genesis, ProtocolVersion, SignedTreeHead, StateRoot, TreeHeadClaim};

use super::links::{check_links, record_links, record_page};
use super::machine::Machine;
use super::pages::read_pages;
use super::spill::Spill;
use super::{Fault, ReplayOptions, require_rule};
use crate::RegionExport;
use crate::record_file::{RecordFile, add_path};

const STATE_FILE_NAME: &str = "state";

/// The first record of the state file. Pages of accounts follow it.
#[derive(Serialize, Deserialize)]
pub struct RegionState {
    /// A saved state applies only to the export that it was computed from.
    pub export: RegionExport,
    pub machine: Machine,
    pub account_count: u64,
    /// The offset of the next page.
    pub offset: u64,
    /// Whether all checks of this region alone have passed, and the accounts were freed.
    is_complete: bool,
    spill_lengths: Vec<u64>,
}

impl Format for RegionState {
    const TAG: Tag = Tag::ReplayState;

    fn get_version(&self) -> ProtocolVersion {
        ProtocolVersion::V2
    }
}

pub struct RegionReplay {
    pub state: RegionState,
    pub spill: Spill,
    pub statement: SignedTreeHead,
    directory: PathBuf,
}

impl RegionReplay {
    /// Resumes from the state in `directory`, or starts at the first block.
    pub fn open(
        genesis: &Genesis,
        export: &RegionExport,
        statement: SignedTreeHead,
        directory: PathBuf,
    ) -> io::Result<Self> {
        fs::create_dir_all(&directory).map_err(|error| add_path(&directory, error))?;
        let path = directory.join(STATE_FILE_NAME);
        let saved = path.try_exists()?.then(|| load_state(&path)).transpose()?.flatten();
        let state = match saved.filter(|state| state.export == *export) {
            Some(state) => state,
            None => {
                _ = fs::remove_file(&path);
                RegionState {
                    export: export.clone(),
                    machine: Machine::new(genesis, statement.statement.region),
                    account_count: 0,
                    offset: 0,
                    is_complete: false,
                    spill_lengths: Vec::new(),
                }
            }
        };
        let spill = Spill::open(&directory, genesis.regions().len(), &state.spill_lengths)?;
        Ok(Self { state, spill, statement, directory })
    }

    /// Loads the state of `root` from the pages in `file`, unless this replay is a resumed one.
    pub fn start_at_root(
        &mut self,
        genesis: &Genesis,
        root: &StateRoot,
        file: &RecordFile,
    ) -> Result<(), Fault> {
        if self.state.spill_lengths.is_empty() {
            self.state.machine = Machine::load(genesis, root, file, &mut self.spill)?;
        }
        Ok(())
    }

    /// Calls `report_bytes` with the size of each page, and stops if that breaks.
    pub fn run(
        &mut self,
        genesis: &Genesis,
        file: &RecordFile,
        options: &ReplayOptions,
        report_bytes: impl Fn(u64) -> ControlFlow<()>,
    ) -> Result<(), Fault> {
        let mut save_time = Instant::now();
        std::thread::scope(|scope| {
            for page in read_pages(scope, file, self.state.offset, options.hash_thread_count.get())
            {
                let page = page?;
                for block in &page.blocks {
                    record_links(block, self.state.machine.is_rebuilding(), &mut self.spill)?;
                    self.state.machine.apply_block(genesis, block, &mut self.spill)?;
                }
                let start = std::mem::replace(&mut self.state.offset, page.end_offset);
                record_page(&page.blocks, start, &mut self.spill)?;
                let is_interrupted = report_bytes(page.end_offset - start).is_break();
                if is_interrupted || save_time.elapsed() >= options.save_interval {
                    self.save_state()?;
                    save_time = Instant::now();
                }
                if is_interrupted {
                    return Err(Fault::Interrupted);
                }
            }
            Ok(())
        })?;
        if self.state.is_complete { Ok(()) } else { self.check_end(file) }
    }

    fn check_end(&mut self, file: &RecordFile) -> Result<(), Fault> {
        let (machine, TreeHeadClaim { blocks, checkpoints, .. }) =
            (&mut self.state.machine, self.statement.statement);
        if machine.headers.head() != blocks {
            return Err(Fault::Hash(format!(
                "the {} exported blocks are not the {} that the region signed",
                machine.headers.size(),
                blocks.size
            )));
        }
        require_rule(machine.global_log.tree.head() == checkpoints, || {
            "the checkpoints that the blocks commit are not those that the region signed".into()
        })?;
        require_rule(machine.accounts.has_correct_totals(), || {
            "the totals are not the sums of the accounts".into()
        })?;
        self.state.account_count = machine.accounts.remove_all();
        if let Some(key) = machine.keys.find_duplicate(&mut self.spill.keys)? {
            return Err(Fault::Rule(format!(
                "id {} of bank {} has two outcomes",
                key.id, key.bank
            )));
        }
        check_links(file, &self.spill, machine.roots.start_height)?;
        machine.close_channel_batches(false, &mut self.spill)?;
        self.state.is_complete = true;
        Ok(self.save_state()?)
    }

    fn save_state(&mut self) -> io::Result<()> {
        self.state.machine.keys.close_run(&mut self.spill.keys)?;
        self.state.spill_lengths = self.spill.sync()?;
        let path = self.directory.join(STATE_FILE_NAME);
        let temporary_path = path.with_extension("new");
        let mut file = RecordFile::open_for_append(&temporary_path, 0)?;
        file.append(&self.state.encode())?;
        self.state.machine.accounts.list_pages().try_for_each(|page| file.append_value(&page))?;
        file.sync()?;
        fs::rename(&temporary_path, &path).map_err(|error| add_path(&path, error))
    }
}

/// Returns `None` for a state of version 1, which lacks the send limits. The replay then starts again.
fn load_state(path: &Path) -> io::Result<Option<RegionState>> {
    let (file, mut offset) = (RecordFile::open_for_read(path, fs::metadata(path)?.len())?, 0);
    let record = file.read_record(&mut offset)?;
    if ProtocolVersion::of_encoding(&record) == ProtocolVersion::V1 {
        return Ok(None);
    }
    let mut state = RegionState::decode(&record).map_err(|error| add_path(path, error.into()))?;
    for page in file.read_range(offset, file.get_length()) {
        state.machine.accounts.add_page(page?);
    }
    Ok(Some(state))
}
