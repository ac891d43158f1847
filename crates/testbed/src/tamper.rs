//! Rewrites of acknowledged history, as a region's own operators could make them.
//!
//! The log is copied through the storage crate with one or two payloads replaced, so every checksum
//! is valid and every entry keeps its index and term. Rehashing needs no code here: a replica
//! without derived files executes its log again, and signs the result with its own key. The state
//! roots that the log has recorded would contradict that result, so those records are removed.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fmt, fs};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use serde::Deserialize;
use zledger_config::ServerConfig;
use zledger_consensus::{Entry, HardState, LogSource};
use zledger_storage::{Disk, FileSystemDisk, Log, LogOptions, LogReader, SnapshotReader};
use zledger_types::encoding::Format;
use zledger_types::{Amount, Block, Command, Control, Request, Transfer, TransferId};

use crate::directory::ReplicaPaths;
use crate::{Controller, ReplicaAction, ReplicaName, disk};

const LOG_PREFIX: &str = "log-";
const DERIVED_PREFIXES: [&str; 2] = ["derived-", "snapshot"];
const READ_BYTES: u64 = 4 << 20;

/// The change that [`Controller::tamper`] makes to a transfer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Alteration {
    /// Changes its amount by one minor unit.
    #[default]
    Edit,
    /// Removes it from its block.
    Drop,
    /// Swaps it with the next transfer in the log.
    Reorder,
}

/// The parameters of [`Controller::tamper`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Tampering {
    /// The change.
    pub alteration: Alteration,
    /// The transfer to change; by default the region's first.
    pub transfer: Option<TransferId>,
    /// Removes the derived files and snapshots, so that the replicas rehash the rewritten history.
    pub rehash: bool,
}

/// What [`Controller::tamper`] changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rewrite {
    /// The transfer.
    pub transfer: TransferId,
    /// The height of its original block.
    pub height: u64,
    /// How many replicas hash the changed block again. Without [`Tampering::rehash`], those whose
    /// snapshot is below `height` do, because a restart executes the log from the snapshot on.
    pub rehashing_count: usize,
}

impl fmt::Display for Rewrite {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { transfer, height, rehashing_count } = self;
        write!(
            formatter,
            "rewrote transfer {transfer} at height {height}; replicas that rehash it: {rehashing_count}"
        )
    }
}

impl Controller {
    /// Kills `replicas`, which are in one region, makes the same change to each one's log, and
    /// restarts them. They are restarted after an error too.
    pub async fn tamper(&self, replicas: &[ReplicaName], tampering: Tampering) -> Result<Rewrite> {
        ensure!(
            replicas.is_sorted_by(|a, b| a.region == b.region),
            "the replicas to tamper with are in more than one region"
        );
        self.apply_to_all(replicas, ReplicaAction::Kill).await?;
        let get_directory = |name| ReplicaPaths::new(self.get_directory(), name).data_directory;
        let directories: Vec<_> = replicas.iter().map(get_directory).collect();
        let result =
            tokio::task::spawn_blocking(move || rewrite_logs(&directories, tampering)).await?;
        self.apply_to_all(replicas, ReplicaAction::Restart).await?;
        result
    }

    /// Restores every replica of `region` from the copy that [`Self::save_disk`] made, as after a
    /// reboot from images of the machines: all stop before any starts, and their watermarks and the
    /// commit indexes beside their keys are gone. Nothing in the region then knows of the later history.
    pub async fn restore_region(&self, region: &str) -> Result<()> {
        let topology = self.get_status().await?.topology;
        topology.find_region(region)?;
        let replicas = topology.list_region_replicas(region);
        let get_paths = |name| ReplicaPaths::new(self.get_directory(), name);
        for name in &replicas {
            ensure!(
                get_paths(name).saved_data_directory.exists(),
                "replica {name} has no saved disk"
            );
        }
        self.apply_to_all(&replicas, ReplicaAction::Kill).await?;
        for name in &replicas {
            let config = ServerConfig::load(&get_paths(name).config)?;
            let directory = &config.runtime_directory;
            disk::reset_directory(directory)
                .with_context(|| format!("cannot empty {}", directory.display()))?;
            remove_commit_indexes(&config.signing_key.with_file_name("."))?;
        }
        self.apply_to_all(&replicas, ReplicaAction::RestoreDisk).await
    }

    async fn apply_to_all(&self, replicas: &[ReplicaName], action: ReplicaAction) -> Result<()> {
        try_join_all(replicas.iter().map(|name| self.apply_action(name, action))).await.map(drop)
    }
}

/// Removes the second commit index from the directory of a replica's signing key.
fn remove_commit_indexes(key_directory: &Path) -> Result<()> {
    let disk = FileSystemDisk::open_shared(key_directory)?;
    let mut names = disk.list()?.into_iter().filter(|name| name.starts_with("commit-index-"));
    Ok(names.try_for_each(|name| disk.remove(&name))?)
}

fn rewrite_logs(directories: &[PathBuf], tampering: Tampering) -> Result<Rewrite> {
    let logs: Vec<_> =
        directories.iter().map(|path| StoppedLog::open(path)).collect::<Result<_>>()?;
    let source = logs.iter().max_by_key(|log| log.hard_state.commit_index);
    let (transfer, height, entries) = plan_rewrite(source.context("no replica")?, tampering)?;
    let rehashing_count =
        logs.iter().filter(|log| tampering.rehash || log.snapshot_height < height).count();
    for log in logs {
        let directory = log.directory.clone();
        let is_rehashed = tampering.rehash || log.snapshot_height < height;
        log.replace_entries(&entries, is_rehashed.then_some(height), tampering.rehash)
            .with_context(|| format!("cannot rewrite the log in {}", directory.display()))?;
    }
    Ok(Rewrite { transfer, height, rehashing_count })
}

/// Returns the selected transfer, its height, and the changed entries.
fn plan_rewrite(log: &StoppedLog, tampering: Tampering) -> Result<(TransferId, u64, Vec<Entry>)> {
    let expected_count = if tampering.alteration == Alteration::Reorder { 2 } else { 1 };
    let (mut blocks, mut found) = (BTreeMap::new(), Vec::new());
    // The stored commit index lags, and a caller that names a transfer has its acknowledgement.
    let last_index = match tampering.transfer {
        Some(_) => log.reader.get_last_index(),
        None => log.hard_state.commit_index,
    };
    log.visit_entries(last_index, |entries| {
        for entry in entries.into_iter().filter(|entry| !entry.payload.is_empty()) {
            let block = Block::decode(&entry.payload)?;
            for (index, request) in block.requests.iter().enumerate() {
                if let Request::Transfer(transfer) = request
                    && found.len() < expected_count
                    && (!found.is_empty() || tampering.transfer.is_none_or(|id| id == transfer.id))
                {
                    found.push((entry.index, index, transfer.clone()));
                    blocks.entry(entry.index).or_insert_with(|| (entry.clone(), block.clone()));
                }
            }
        }
        Ok(found.len() < expected_count)
    })?;
    let subject = tampering.transfer.map_or("transfer".to_owned(), |id| format!("transfer {id}"));
    let directory = log.directory.display();
    ensure!(!found.is_empty(), "the log in {directory} has no committed {subject}");
    ensure!(found.len() == expected_count, "the log in {directory} has no later transfer to swap");

    let (height, id) = (found[0].0, found[0].2.id);
    let mut transfers: Vec<_> = found.iter().map(|(_, _, transfer)| transfer.clone()).collect();
    match tampering.alteration {
        Alteration::Edit => change_amount(&mut transfers[0]),
        Alteration::Drop => transfers.clear(),
        Alteration::Reorder => transfers.reverse(),
    }
    for (offset, (height, index, _)) in found.into_iter().enumerate() {
        let requests = &mut blocks.get_mut(&height).expect("inserted above").1.requests;
        requests.splice(index..=index, transfers.get(offset).cloned().map(Request::Transfer));
    }
    let encode = |(entry, block): (Entry, Block)| Entry { payload: block.encode().into(), ..entry };
    Ok((id, height, blocks.into_values().map(encode).collect()))
}

fn remove_state_roots(entry: &mut Entry, first_height: u64) -> Result<()> {
    if entry.index <= first_height || entry.payload.is_empty() {
        return Ok(());
    }
    let mut block = Block::decode(&entry.payload)?;
    block.commands.retain(|command| {
        !matches!(command, Command::Control(Control::RecordStateRoot(certified)) if certified.root.height >= first_height)
    });
    entry.payload = block.encode().into();
    Ok(())
}

fn change_amount(transfer: &mut Transfer) {
    let amount = transfer.amount.get();
    let changed = Amount::new(amount - 1).or(Amount::new(amount + 1));
    transfer.amount = changed.expect("every amount has a valid neighbour");
}

/// The log of a stopped replica. It holds the lock of the data directory.
struct StoppedLog {
    directory: PathBuf,
    disk: Arc<dyn Disk>,
    reader: LogReader,
    hard_state: HardState,
    snapshot_height: u64,
}

impl StoppedLog {
    fn open(directory: &Path) -> Result<Self> {
        let open_log = || -> Result<Self> {
            let disk: Arc<dyn Disk> = Arc::new(FileSystemDisk::new(directory)?);
            let (writer, reader) = Log::open(disk.clone(), LogOptions::default())?;
            let snapshot = SnapshotReader::open_latest(disk.clone())?;
            Ok(Self {
                directory: directory.to_owned(),
                disk,
                reader,
                hard_state: writer.get_hard_state(),
                snapshot_height: snapshot.map_or(0, |snapshot| snapshot.height()),
            })
        };
        open_log().with_context(|| format!("cannot open the log in {}", directory.display()))
    }

    /// Passes the entries up to `last_index` to `visit` in batches, while it returns `true`.
    fn visit_entries(
        &self,
        last_index: u64,
        mut visit: impl FnMut(Vec<Entry>) -> Result<bool>,
    ) -> Result<()> {
        let mut index = 1;
        while index <= last_index {
            let entries = self.reader.read_entries(index, last_index + 1, READ_BYTES)?;
            index += entries.len() as u64;
            if !visit(entries)? {
                break;
            }
        }
        Ok(())
    }

    /// Replaces each entry that has the index and term of one of `replacements`. A replica that
    /// lacks such an entry later receives it from its leader. No state root of
    /// `first_rehashed_height` or above remains.
    fn replace_entries(
        self,
        replacements: &[Entry],
        first_rehashed_height: Option<u64>,
        remove_derived: bool,
    ) -> Result<()> {
        let staging = tempfile::tempdir_in(self.directory.join(".."))?;
        self.copy_log(staging.path(), replacements, first_rehashed_height)?;
        for name in self.disk.list()? {
            let is_derived = DERIVED_PREFIXES.iter().any(|prefix| name.starts_with(prefix));
            if name.starts_with(LOG_PREFIX) || remove_derived && is_derived {
                self.disk.remove(&name)?;
            }
        }
        for entry in fs::read_dir(staging.path())? {
            let entry = entry?;
            fs::rename(entry.path(), self.directory.join(entry.file_name()))?;
        }
        Ok(self.disk.sync_directory()?)
    }

    fn copy_log(
        &self,
        destination: &Path,
        replacements: &[Entry],
        first_rehashed_height: Option<u64>,
    ) -> Result<()> {
        let disk: Arc<dyn Disk> = Arc::new(FileSystemDisk::new(destination)?);
        Log::format(&disk)?;
        let (mut writer, _) = Log::open(disk, LogOptions::default())?;
        self.visit_entries(self.reader.get_last_index(), |mut entries| {
            for entry in &mut entries {
                let is_same =
                    |other: &&Entry| (other.index, other.term) == (entry.index, entry.term);
                if let Some(replacement) = replacements.iter().find(is_same) {
                    *entry = replacement.clone();
                }
                first_rehashed_height.map_or(Ok(()), |height| remove_state_roots(entry, height))?;
            }
            writer.append(&HardState::default(), &entries)?;
            writer.sync()?;
            Ok(true)
        })?;
        writer.append(&self.hard_state, &[])?;
        Ok(writer.sync()?)
    }
}

#[cfg(test)]
mod tests {
    use zledger_types::{AccountId, BankId, RegionId};

    use super::*;

    const HARD_STATE: HardState =
        HardState { term: 2, vote: Some(1), commit_index: 3, configuration_index: 0 };

    /// Creates a log with an empty entry, then blocks with transfers 1 and 2, 3, and uncommitted 4.
    fn create_log(directory: &Path) {
        let account = AccountId::new(RegionId(0), BankId(1), 1).unwrap();
        let build_request = |number: &u8| {
            Request::Transfer(Transfer {
                id: TransferId([*number; 16]),
                debit_account: account,
                credit_account: account,
                amount: Amount::new(10).unwrap(),
                currency: "EUR".parse().unwrap(),
                reference: None,
                deadline_ms: None,
            })
        };
        let blocks = [&[1, 2][..], &[3], &[4]].map(|numbers| {
            Block { requests: numbers.iter().map(build_request).collect(), ..Block::default() }
                .encode()
        });
        let entries = (1..).zip([Vec::new()].into_iter().chain(blocks)).map(|(index, payload)| {
            Entry { index, term: 2, payload: payload.into(), ..Entry::default() }
        });
        fs::create_dir(directory).unwrap();
        fs::write(directory.join("derived-blocks"), b"").unwrap();
        let disk: Arc<dyn Disk> = Arc::new(FileSystemDisk::new(directory).unwrap());
        Log::format(&disk).unwrap();
        let (mut writer, _) = Log::open(disk, LogOptions::default()).unwrap();
        writer.append(&HARD_STATE, &Vec::from_iter(entries)).unwrap();
        writer.sync().unwrap();
    }

    /// Returns `HEIGHT:NUMBER=AMOUNT` for each transfer after the rewrite.
    fn apply_tampering(alteration: Alteration, number: Option<u8>, rehash: bool) -> Result<String> {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("data");
        create_log(&directory);
        let transfer = number.map(|number| TransferId([number; 16]));
        rewrite_logs(std::slice::from_ref(&directory), Tampering { alteration, transfer, rehash })?;

        assert_eq!(directory.join("derived-blocks").exists(), !rehash);
        let log = StoppedLog::open(&directory).unwrap();
        assert_eq!(log.hard_state, HARD_STATE);
        let mut descriptions = Vec::new();
        for entry in log.reader.read_entries(2, 5, READ_BYTES).unwrap() {
            for request in Block::decode(&entry.payload).unwrap().requests {
                let Request::Transfer(Transfer { id, amount, .. }) = request else { continue };
                descriptions.push(format!("{}:{}={}", entry.index, id.0[0], amount.get()));
            }
        }
        Ok(descriptions.join(" "))
    }

    #[test]
    fn each_alteration_changes_only_its_transfers() {
        for (alteration, number, rehash, expected) in [
            (Alteration::Edit, None, false, "2:1=9 2:2=10 3:3=10 4:4=10"),
            (Alteration::Drop, Some(2), true, "2:1=10 3:3=10 4:4=10"),
            (Alteration::Reorder, None, true, "2:2=10 2:1=10 3:3=10 4:4=10"),
            (Alteration::Reorder, Some(2), false, "2:1=10 2:3=10 3:2=10 4:4=10"),
        ] {
            assert_eq!(apply_tampering(alteration, number, rehash).unwrap(), expected);
        }
    }

    #[test]
    fn missing_transfers_are_errors() {
        let get_error = |alteration, number| {
            apply_tampering(alteration, Some(number), false).unwrap_err().to_string()
        };
        assert!(get_error(Alteration::Edit, 9).contains("has no committed transfer 09090909-"));
        assert!(get_error(Alteration::Reorder, 4).contains("has no later transfer to swap"));
    }
}
