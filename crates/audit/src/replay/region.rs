//! Replays one region from its saved state to the end of its export.

use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::time::Instant;
use std::{fs, io};

use serde::{Deserialize, Serialize};
use zledger_merkle::Frontier;
use zledger_types::encoding::{Format, Tag};
use zledger_types::{AccountId, Genesis, ProtocolVersion, SignedTreeHead, StateRoot};

use super::accounts::Account;
use super::authenticator::{Authenticator, StateKey};
use super::links::{ExcessReturn, check_links, record_links, record_page};
use super::machine::Machine;
use super::pages::read_pages;
use super::spill::Spill;
use super::{Fault, ReplayOptions, require_rule};
use crate::RegionExport;
use crate::record_file::{PREFIX_BYTES, RecordFile, add_path, flatten_lists};

const STATE_FILE_NAME: &str = "state";
const CHUNK_ACCOUNT_COUNT: usize = 16_384;
const CODE_RECORD_BYTES: u64 = PREFIX_BYTES + 16;

/// Starts the second record of the state file. Release 0.4, whose spill files differ, has 0 or 1 there.
const STATE_LAYOUT: u8 = 2;

/// The first record of the state file. One with `excess_returns` and those of
/// [`Machine::save_extension`] follow it, then chunks of accounts, and then the file's authentication code.
#[derive(Serialize, Deserialize)]
pub struct RegionState {
    /// A saved state applies only to the export that it was computed from.
    pub export: RegionExport,
    pub machine: Machine,
    pub account_count: u64,
    #[serde(skip)]
    pub excess_returns: Vec<ExcessReturn>,
    /// The offset of the next page.
    pub offset: u64,
    /// Whether all checks of this region alone have passed, and the accounts were freed.
    is_complete: bool,
    spill_lengths: Vec<u64>,
    /// See [`RegionReplay::compute_file_codes`].
    file_codes: Vec<[u8; 16]>,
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
    /// The root at which the export starts, and the pages of its state.
    pub start: Option<(StateRoot, RecordFile)>,
    directory: PathBuf,
    key: StateKey,
    /// One for each item of `state.file_codes`.
    authenticators: Vec<Authenticator>,
}

impl RegionReplay {
    /// Resumes from the state in `directory` if it was saved with `key`, from the same `start` and
    /// `blocks`, and is intact. Otherwise it starts at the first exported block.
    pub fn open(
        genesis: &Genesis,
        export: &RegionExport,
        statement: SignedTreeHead,
        (mut start, blocks): (Option<(StateRoot, RecordFile)>, &RecordFile),
        directory: PathBuf,
        key: StateKey,
    ) -> io::Result<Self> {
        let open_files = |state: RegionState| -> io::Result<Self> {
            let mut spill = Spill::open(&directory, genesis.regions().len(), &state.spill_lengths)?;
            let authenticators = vec![Authenticator::new(&key); spill.list_files().count() + 2];
            Ok(Self {
                state,
                spill,
                statement,
                start: None,
                directory: directory.clone(),
                key,
                authenticators,
            })
        };
        if let Ok(Some(state)) = load_state(&directory.join(STATE_FILE_NAME), &key)
            && state.export == *export
            && has_only_regular_files(&directory)?
            && let Ok(mut replay) = open_files(state)
        {
            replay.start = start.take();
            if replay.compute_file_codes(blocks)? == replay.state.file_codes {
                return Ok(replay);
            }
            start = replay.start;
        }
        let removal =
            fs::symlink_metadata(&directory).map_or(Ok(()), |_| fs::remove_dir_all(&directory));
        removal.and_then(|()| fs::create_dir(&directory)).map_err(|it| add_path(&directory, it))?;
        let replay = open_files(RegionState {
            export: export.clone(),
            machine: Machine::new(genesis, statement.statement.region),
            account_count: 0,
            excess_returns: Vec::new(),
            offset: 0,
            is_complete: false,
            spill_lengths: Vec::new(),
            file_codes: Vec::new(),
        })?;
        Ok(Self { start, ..replay })
    }

    /// Loads the state at which the export starts, if it has one, unless this replay is resumed.
    pub fn load_start_state(&mut self, genesis: &Genesis) -> Result<(), Fault> {
        if let Some((root, file)) = &self.start
            && self.state.spill_lengths.is_empty()
        {
            self.state.machine = Machine::load(genesis, root, file, &mut self.spill)?;
        }
        Ok(())
    }

    /// Calls `report_bytes` with the size of each page, and stops if that breaks. A [`Fault::Rule`]
    /// is always in blocks that the statement covers.
    pub fn run(
        &mut self,
        genesis: &Genesis,
        file: &RecordFile,
        options: &ReplayOptions,
        report_bytes: impl Fn(u64) -> ControlFlow<()>,
    ) -> Result<(), Fault> {
        let result = self.apply_pages(genesis, file, options, &report_bytes);
        if let Err(Fault::Rule(_)) = result {
            let headers = self.state.machine.roots.start_headers.clone();
            self.require_signed(&hash_headers(headers, file, options, || report_bytes(0))?)?;
        }
        result?;
        if self.state.is_complete { Ok(()) } else { self.check_end(file) }
    }

    fn apply_pages(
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
                    let is_rebuilt = self.state.machine.is_rebuilding();
                    let version = match is_rebuilt {
                        true => genesis.protocol_version(),
                        false => self.state.machine.administration.protocol_version,
                    };
                    record_links(block, is_rebuilt, version, &mut self.spill)?;
                    self.state.machine.apply_block(genesis, block, &mut self.spill)?;
                }
                let start = std::mem::replace(&mut self.state.offset, page.end_offset);
                record_page(&page.blocks, start, &mut self.spill)?;
                let is_interrupted = report_bytes(page.end_offset - start).is_break();
                if is_interrupted || save_time.elapsed() >= options.save_interval {
                    self.save_state(file)?;
                    save_time = Instant::now();
                }
                if is_interrupted {
                    return Err(Fault::Interrupted);
                }
            }
            Ok(())
        })
    }

    fn require_signed(&self, headers: &Frontier) -> Result<(), Fault> {
        let (actual, expected) = (headers.head(), self.statement.statement.blocks);
        if actual == expected {
            return Ok(());
        }
        Err(Fault::Hash(format!(
            "the {} exported blocks are not the {} that the region signed",
            actual.size, expected.size
        )))
    }

    fn check_end(&mut self, file: &RecordFile) -> Result<(), Fault> {
        self.require_signed(&self.state.machine.headers)?;
        let (machine, checkpoints) =
            (&mut self.state.machine, self.statement.statement.checkpoints);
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
        self.state.excess_returns = check_links(file, &self.spill, machine.roots.start_height)?;
        machine.spill_open_channel_batches(&mut self.spill)?;
        self.state.is_complete = true;
        Ok(self.save_state(file)?)
    }

    /// Returns the codes of the spill files, which must be synced, of the replayed `blocks`, and
    /// of the start state.
    fn compute_file_codes(&mut self, blocks: &RecordFile) -> io::Result<Vec<[u8; 16]>> {
        let files = self.spill.list_files().map(|file| (&*file, file.get_length()));
        let start = self.start.as_ref().map(|(_, file)| (file, file.get_length()));
        (files.chain([(blocks, self.state.offset)]).chain(start).zip(&mut self.authenticators))
            .map(|((file, length), authenticator)| authenticator.compute_code(file, length))
            .collect()
    }

    fn save_state(&mut self, blocks: &RecordFile) -> io::Result<()> {
        self.state.machine.keys.close_run(&mut self.spill.keys)?;
        self.state.spill_lengths = self.spill.sync()?;
        self.state.file_codes = self.compute_file_codes(blocks)?;
        let path = self.directory.join(STATE_FILE_NAME);
        let temporary_path = path.with_extension("new");
        let mut file = RecordFile::open_for_append(&temporary_path, 0)?;
        file.append(&self.state.encode())?;
        file.append_value(&(STATE_LAYOUT, &self.state.excess_returns))?;
        self.state.machine.save_extension(&mut file)?;
        let mut accounts = self.state.machine.accounts.list_accounts();
        while accounts.len() > 0 {
            file.append_value(&accounts.by_ref().take(CHUNK_ACCOUNT_COUNT).collect::<Vec<_>>())?;
        }
        let length = file.sync()?;
        file.append(&Authenticator::new(&self.key).compute_code(&file, length)?)?;
        file.sync()?;
        fs::rename(&temporary_path, &path).map_err(|error| add_path(&path, error))
    }
}

/// Appends all headers in `file` to `headers`, and verifies their events. Stops if `poll` breaks.
fn hash_headers(
    mut headers: Frontier,
    file: &RecordFile,
    options: &ReplayOptions,
    poll: impl Fn() -> ControlFlow<()>,
) -> Result<Frontier, Fault> {
    std::thread::scope(|scope| {
        for page in read_pages(scope, file, 0, options.hash_thread_count.get()) {
            page?.blocks.iter().for_each(|it| headers.push(it.header.compute_hash()));
            if poll().is_break() {
                return Err(Fault::Interrupted);
            }
        }
        Ok(headers)
    })
}

/// A directory that came with the export can link to files that must not be truncated.
fn has_only_regular_files(directory: &Path) -> io::Result<bool> {
    let mut entries = fs::read_dir(directory)?;
    entries.try_fold(!directory.is_symlink(), |result, it| Ok(result && it?.file_type()?.is_file()))
}

/// Returns `None` unless the file was saved with `key`.
fn load_state(path: &Path, key: &StateKey) -> io::Result<Option<RegionState>> {
    let length = fs::metadata(path)?.len();
    let Some(end) = length.checked_sub(CODE_RECORD_BYTES) else { return Ok(None) };
    let (file, mut offset, mut code_offset) = (RecordFile::open_for_read(path, length)?, 0, end);
    if file.read_record(&mut code_offset)? != Authenticator::new(key).compute_code(&file, end)? {
        return Ok(None);
    }
    let record = file.read_record(&mut offset)?;
    let mut state = RegionState::decode(&record).map_err(|error| add_path(path, error.into()))?;
    let layout: u8;
    (layout, state.excess_returns) = file.read_value(&mut offset)?;
    if layout != STATE_LAYOUT {
        return Ok(None);
    }
    state.machine.load_extension(&file, &mut offset)?;
    for entry in flatten_lists::<(AccountId, Account)>(file.read_range(offset, end)) {
        let (id, account) = entry?;
        state.machine.accounts.add_account(id, account);
    }
    Ok(Some(state))
}

#[cfg(test)]
mod tests {
    use zledger_types::encoding::FormatSamples;

    use super::*;

    /// The state file stores accounts without a tag.
    #[derive(Serialize, Deserialize)]
    struct StoredAccount(Account);

    impl Format for StoredAccount {
        const TAG: Tag = Tag::AccountChunk;
    }

    #[test]
    fn released_variants_are_unchanged() {
        FormatSamples::default()
            .add_shared::<crate::Evidence>()
            .add_shared::<crate::SignedCommitment>()
            .add_local::<RegionState>()
            .add_local::<StoredAccount>()
            .assert_compatible("audit.txt");
    }
}
