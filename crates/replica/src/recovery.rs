//! Opens the stored data, and decides what to do if some of it is corrupted.
//!
//! After any corruption, the whole log is scanned. If the log is corrupted, it is repaired
//! from the other replicas. Otherwise the corruption is in derived data, which is discarded and
//! rebuilt by execution.

use std::io;
use std::sync::Arc;

use zledger_consensus::{
    Configuration, Consensus, DiskOrigin, Epoch, HardState, LogPosition, LogSource, RecordedVoters,
    Recovered, RecoveryState, RejoinConfig,
};
use zledger_merkle::hash_leaf;
use zledger_state::Ledger;
use zledger_storage::{
    Disk, Index, Log, LogReader, LogRepair, LogWriter, MemoryDisk, Salvage, is_damage,
    is_snapshot_name, is_unfinished_snapshot_name,
};
use zledger_types::encoding::Format;
use zledger_types::{
    AdminAction, CertifiedStateRoot, Outcome, ProtocolVersion, Quarantine, QuarantineKind, Request,
};

use crate::archive::Archive;
use crate::cluster_id::ClusterId;
use crate::commit_record::load_commit_index;
use crate::consensus_actor::StoredWatermark;
use crate::history::{
    BlockRecord, ExecutedBlock, Files, INDEX_NAME, IndexRecovery, decode_block, is_derived_name,
};
use crate::host_record::{CommittedEntry, store_missing_commit};
use crate::installation::{Installer, PROGRESS_NAME, Progress, WAIT_REASON};
use crate::log_loader::LogLoader;
use crate::rejoin_record::keep_earlier_retained_log;
use crate::restore::may_follow_loss;
use crate::settings::TICK_US;
use crate::snapshots::{LoadedSnapshot, load_latest_snapshot};
use crate::{Health, ReplicaConfig};

/// Why a replica takes no part in its region until it is opened again.
pub(crate) enum Suspension {
    Quarantine(Quarantine),
    Repair(Box<LogRepair>),
    UnreadableIdentity,
    Installation(Box<Installer>),
}

impl Suspension {
    /// Returns what the replica waits for, to complete "waiting for".
    pub fn describe_wait(&self) -> String {
        match self {
            Self::Repair(_) => "the repair of its log".to_owned(),
            Self::UnreadableIdentity => "a successful read of its identity".to_owned(),
            Self::Installation(_) => WAIT_REASON.to_owned(),
            Self::Quarantine(Quarantine { kind: QuarantineKind::RewrittenBlock, cause }) => {
                format!(
                    "an operator to move its data directory aside, as evidence, and run \
                 `zledger server --config FILE --format replacement`, because {cause}"
                )
            }
            // The majority may be the side that is wrong, after more rollbacks than it tolerates.
            Self::Quarantine(Quarantine { kind: QuarantineKind::Divergence, cause }) => format!(
                "an operator to find out which history is right \
                 (docs/operators/disk-faults.md, Quarantine). Keep its data directory, because \
                 {cause}"
            ),
        }
    }

    /// Returns the index that a candidate must have reached to be elected without this replica.
    pub fn get_commit_index(&self) -> Option<u64> {
        match self {
            Self::Repair(repair) => Some(repair.get_salvage().get_hard_state().commit_index),
            Self::UnreadableIdentity => Some(0),
            Self::Quarantine(_) | Self::Installation(_) => None,
        }
    }
}

/// Everything that the actors start from.
pub(crate) struct StoredState {
    pub disk: Arc<dyn Disk>,
    pub writer: LogWriter,
    pub log: LogReader,
    pub ledger: Ledger,
    /// The height of the base snapshot that `ledger` was loaded from, or 0.
    pub base_height: u64,
    /// The last root that was recorded up to that snapshot.
    pub state_root: Option<Arc<CertifiedStateRoot>>,
    pub files: Files,
    pub archive: Arc<Archive>,
    pub index: Index,
    pub consensus: Consensus<LogLoader>,
    /// The source of `consensus`.
    pub log_loader: LogLoader,
}

/// A suspended replica gets an empty state in memory. Its actors then report its status and reach
/// its peers as usual, but can neither answer from the data directory nor change it.
pub(crate) fn recover_state(
    config: &ReplicaConfig,
    health: &Health,
) -> io::Result<(StoredState, Option<Suspension>)> {
    let suspend = |suspension| {
        let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::new());
        Log::format(&disk)?;
        let log = Log::open(disk.clone(), config.settings.log)?;
        Ok((open_state(config, health, disk, log, DiskOrigin::Replaced, None)?, Some(suspension)))
    };
    let identity = health.get_identity();
    if let Some(quarantine) = identity.quarantine {
        tracing::error!(quarantine.cause, "the replica is quarantined");
        return suspend(Suspension::Quarantine(quarantine));
    }
    if health.is_identity_unreadable() {
        return suspend(Suspension::UnreadableIdentity);
    }
    keep_earlier_retained_log(health)?;
    if identity.needs_rebuild {
        remove_derived(&*config.disk, health)?;
    }
    if !identity.is_corrupted
        && let Some(progress @ (Progress::Started | Progress::History(..))) =
            Progress::load(&*config.disk)?
    {
        match Installer::open(config, health, progress) {
            Err(error) if is_damage(&error) => health.mark_corrupted(&error)?,
            result => return suspend(Suspension::Installation(result?.into())),
        }
    } else if !identity.is_corrupted {
        match open_intact_state(config, health) {
            Err(error) if is_damage(&error) => health.mark_corrupted(&error)?,
            result => return Ok((result?, None)),
        }
    }
    let salvage = Salvage::scan(config.disk.clone())?;
    if salvage.is_corrupted() {
        return suspend(begin_repair(config, salvage)?);
    }
    tracing::warn!("the log is intact; rebuilding the derived data from it");
    remove_derived(&*config.disk, health)?;
    match open_intact_state(config, health) {
        // Rewriting the log also resolves a contradiction between intact sectors.
        // Opening the log has changed its segments, so `salvage` no longer describes them.
        Err(error) if is_damage(&error) => {
            suspend(begin_repair(config, Salvage::scan(config.disk.clone())?)?)
        }
        result => {
            let state = result?;
            health.update_identity(|identity| identity.is_corrupted = false)?;
            Ok((state, None))
        }
    }
}

fn begin_repair(config: &ReplicaConfig, salvage: Salvage) -> io::Result<Suspension> {
    let (last_index, has_lost_tail) = (salvage.get_last_index(), salvage.has_lost_tail());
    tracing::warn!(last_index, has_lost_tail, "repairing the log");
    let find_term =
        |index| Ok(salvage.find_intact_entry(index).filter(|it| it.0 == index).map(|it| it.1));
    // The watermark records the last vote and the last entry that the replica has acknowledged.
    let has_all_acknowledged = match decode_watermark(config) {
        Some(watermark) => watermark.0.is_covered_by(salvage.get_hard_state(), find_term)?,
        None => false,
    };
    let mut repair = LogRepair::begin(salvage, config.settings.log)?;
    if has_all_acknowledged {
        repair.confirm_tail();
    }
    Ok(Suspension::Repair(Box::new(repair)))
}

/// Also stores that the replica is behind, because a reboot erases the watermark that shows it.
fn open_intact_state(config: &ReplicaConfig, health: &Health) -> io::Result<StoredState> {
    health.update_identity(|identity| {
        // Only the other voters can tell a new cluster from a member that was formatted by mistake.
        if std::mem::take(&mut identity.is_unused) {
            identity.origin = DiskOrigin::Reformatted;
        }
    })?;
    // An unfinished snapshot is useless, and may be what filled the disk.
    remove_files(&*config.disk, is_unfinished_snapshot_name)?;
    let (writer, log) = Log::open(config.disk.clone(), config.settings.log)?;
    if let Some(corruption) = writer.get_restored_damage() {
        health.count_corruption(corruption.to_owned())?;
    }
    let recorded = detect_lost_tail(&log, writer.get_hard_state().commit_index, health)?;
    let origin = health.get_identity().origin;
    let state = open_state(config, health, config.disk.clone(), (writer, log), origin, recorded)?;
    let has_lost_writes = match origin {
        DiskOrigin::Existing => state.consensus.get_recovery_state() == RecoveryState::DataLost,
        DiskOrigin::Joined => state.consensus.get_log_report().is_behind,
        _ => false,
    };
    if has_lost_writes {
        health.update_identity(|identity| identity.origin = DiskOrigin::RolledBack)?;
    }
    Ok(state)
}

/// Reports a log that once reached further. If only the record beside the signing key shows that,
/// and it is of the same cluster, returns its entry. Otherwise marks the replica as behind.
fn detect_lost_tail(
    log: &LogReader,
    stored_commit_index: u64,
    health: &Health,
) -> io::Result<Option<LogPosition>> {
    let (last_index, commit_index) = (log.get_last_index(), load_commit_index(&*health.disk));
    let identity = health.get_identity();
    // Such a directory is behind anyway, and the host's record is of the one that it replaced.
    let is_replacement = identity.origin == DiskOrigin::Replaced && stored_commit_index == 0;
    let creation_time_ms = ClusterId::load_stored_time(&*health.disk);
    let (cause, recorded) = match health.host_record.get_entry() {
        _ if identity.origin == DiskOrigin::RolledBack => return Ok(None),
        _ if commit_index > last_index => {
            let cause = format!(
                "the log ends at index {last_index}, but had committed entries up to {commit_index}"
            );
            (cause, None)
        }
        Some(entry)
            if !is_replacement && entry.is_after_log(log, last_index, creation_time_ms)? =>
        {
            let CommittedEntry { term, index, .. } = entry;
            let cause = format!(
                "the data directory is an older copy: its log ends at index {last_index}, but the \
                 record beside the signing key has the committed index {index} of term {term}"
            );
            let is_same_cluster = creation_time_ms.is_none_or(|it| it == entry.creation_time_ms);
            if is_same_cluster {
                store_missing_commit(&*health.disk, entry)?;
            }
            (cause, is_same_cluster.then_some(LogPosition { term, index }))
        }
        _ => return Ok(None),
    };
    if identity.last_damage.as_ref() != Some(&cause) {
        health.count_corruption(cause)?;
    }
    if recorded.is_none() {
        health.update_identity(|identity| identity.origin = DiskOrigin::RolledBack)?;
    }
    Ok(recorded)
}

fn open_state(
    config: &ReplicaConfig,
    health: &Health,
    disk: Arc<dyn Disk>,
    (writer, log): (LogWriter, LogReader),
    origin: DiskOrigin,
    recorded_commit: Option<LogPosition>,
) -> io::Result<StoredState> {
    let (snapshot, files, index) =
        load_derived(config, &disk, &log, &health.get_identity().index_secret)?;
    let has_fingerprint = snapshot.has_fingerprint();
    let LoadedSnapshot { mut ledger, base_height, layout, .. } = snapshot;
    let (settings, region) = (config.settings.archive.clone(), config.signer.region);
    let archive =
        Arc::new(Archive::new(settings, &config.genesis, region, files.clone(), disk.clone()));
    log.set_archive(archive.clone());
    let administration = ledger.administration();
    if !has_fingerprint
        && administration.protocol_version < ProtocolVersion::V4
        && administration.has_resumed_local_writes
        && has_possible_loss_after_resumption(ledger.height(), &files, &log)?
    {
        ledger.stop_local_writes();
    }
    let recovered = Recovered {
        hard_state: locate_configuration(writer.get_hard_state(), &log)?,
        last_index: log.get_last_index(),
        applied_index: ledger.height(),
    };
    tracing::info!(recovered.applied_index, recovered.last_index, ?origin, "loaded the state");
    let log_loader = LogLoader::new(log.clone());
    let consensus_config = configure_consensus(config, origin, recorded_commit, health.get_epoch());
    let mut consensus = Consensus::new(consensus_config, recovered, log_loader.clone())?;
    consensus.enable_silence_detection();
    Ok(StoredState {
        disk,
        writer,
        log,
        ledger,
        base_height,
        state_root: layout.state_root,
        files,
        archive,
        index,
        consensus,
        log_loader,
    })
}

/// Returns `hard_state` with a configuration index for which consensus reads no archived entry. A
/// repair can lower the commit index below that entry, and consensus then searches the whole log.
pub(crate) fn locate_configuration(
    mut hard_state: HardState,
    log: &LogReader,
) -> io::Result<HardState> {
    const SCAN_BYTES: u64 = 1 << 20;
    let (first_index, start_index) = (log.get_first_index(), log.get_start_configuration_index());
    let is_local =
        (first_index..=hard_state.commit_index).contains(&hard_state.configuration_index);
    if first_index == 1 || is_local || start_index > hard_state.commit_index {
        return Ok(hard_state);
    }
    let needs_search = hard_state.configuration_index > hard_state.commit_index;
    hard_state.configuration_index = start_index;
    let mut next_index = first_index;
    while needs_search && next_index <= hard_state.commit_index {
        for entry in log.read_entries(next_index, hard_state.commit_index + 1, SCAN_BYTES)? {
            if Configuration::from_entry(&entry).is_some() {
                hard_state.configuration_index = entry.index;
            }
            next_index += 1;
        }
    }
    Ok(hard_state)
}

/// An unreadable watermark proves nothing, which is the same as having none.
fn decode_watermark(config: &ReplicaConfig) -> Option<StoredWatermark> {
    StoredWatermark::decode(config.watermark.as_deref()?).ok()
}

fn configure_consensus(
    config: &ReplicaConfig,
    origin: DiskOrigin,
    recorded_commit: Option<LogPosition>,
    epoch: Epoch,
) -> zledger_consensus::Config {
    let election_ticks = (config.settings.election_timeout_ms * 1000 / TICK_US).max(6) as u32;
    zledger_consensus::Config {
        member: config.signer.replica,
        member_count: config.genesis.get_replica_count(config.signer.region),
        heartbeat_ticks: election_ticks / 6,
        election_ticks,
        max_message_bytes: 512 << 10,
        max_inflight_messages: 64,
        cache_bytes: 32 << 20,
        seed: config.incarnation,
        epoch,
        rejoin: Some(RejoinConfig {
            incarnation: config.incarnation,
            watermark: decode_watermark(config).map(|watermark| watermark.0),
            tolerated_rollbacks: config.settings.tolerated_rollbacks,
            recorded_voters: config.recorded_set.as_ref().map(|set| RecordedVoters {
                min_index: set.height,
                voters: set.list_voters().collect(),
            }),
            recorded_commit,
            disk: origin,
        }),
    }
}

/// Loads the state at the latest snapshot, or at height 0, and the files as of that height.
/// Fails with `InvalidData` unless all of them were derived from `log`.
///
/// It reads no archived entry. The archive may be down, and its entries are verified against these
/// files, so they are no evidence about them.
fn load_derived(
    config: &ReplicaConfig,
    disk: &Arc<dyn Disk>,
    log: &LogReader,
    index_secret: &[u8; 16],
) -> io::Result<(LoadedSnapshot, Files, Index)> {
    let genesis = &config.genesis;
    let snapshot = load_latest_snapshot(genesis, disk)?.unwrap_or_else(|| {
        LoadedSnapshot::from_empty_ledger(Ledger::new(genesis.clone(), config.signer.region))
    });
    let LoadedSnapshot { ledger, layout, .. } = &snapshot;
    let index = Index::open(disk.clone(), INDEX_NAME, config.get_index_options())?;
    let (height, index_height) = (ledger.height(), index.get_durable_height());
    let (last_index, term) = (log.get_last_index(), layout.term);
    let expected_index_height = index_height.max(index.get_discarded_height());
    if height > expected_index_height
        || height.max(index_height) > last_index
        || log.get_term(height)? != term
    {
        let message = format!(
            "the snapshot at height {height} and term {term} does not match the index (height \
             {index_height}) or the log (last index {last_index})"
        );
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    let owner = compute_owner(index_secret);
    let mut files = Files::open(disk, genesis.regions().len(), &layout.lengths, owner)?;
    if !snapshot.matches_files(&files)? || !is_last_header_from_log(ledger, &files, log)? {
        let message = format!(
            "the snapshot at height {height}, the derived files and the log are not of one history"
        );
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    files.verify_roots(ledger)?;
    files.load_record_hashes(ledger);
    IndexRecovery::new(&index, index_secret, height).check_files(&files)?;
    let mut first_needed_channel_batches = ledger.get_first_unresolved_channel_batches();
    if !config.settings.archive.destinations.is_empty() {
        files.recover_unindexed_holds(&mut first_needed_channel_batches);
    }
    files.discard_resolved_holds(&first_needed_channel_batches, u64::MAX)?;
    let read_block = |height: u64| {
        if !(1..=ledger.height()).contains(&height) {
            return Ok(None);
        }
        let record = files.blocks.records.read(height - 1)?;
        Ok(ExecutedBlock::decode(&log.read_entries(height, height + 1, 0)?[0], &record).ok())
    };
    let compares_blocks = !snapshot.has_fingerprint() && log.get_first_index() == 1;
    if compares_blocks {
        files.verify_last_items(read_block)?;
    }
    // The headers stay, so that the indexer reports a difference that a rewritten block caused.
    if compares_blocks && !files.activity.matches_blocks(height, read_block)? {
        tracing::warn!("the activity index is of another history; building it again");
        let lengths = layout.lengths.without_activity();
        files = Files::open(disk, genesis.regions().len(), &lengths, owner)?;
        files.load_record_hashes(ledger);
        files.discard_resolved_holds(&ledger.get_first_unresolved_channel_batches(), u64::MAX)?;
    }
    Ok((snapshot, files, index))
}

/// Returns the tag of the derived files of the directory that has `index_secret`.
pub(crate) fn compute_owner(index_secret: &[u8; 16]) -> u64 {
    u64::from_le_bytes(*hash_leaf(index_secret).0.first_chunk().expect("a hash has 32 bytes"))
}

/// Returns whether execution up to `height` ends the last [`AdminAction::ResumeLocalWrites`]. Release
/// 0.2 never did, so its snapshot would otherwise differ from the state that the log gives.
fn has_possible_loss_after_resumption(
    height: u64,
    files: &Files,
    log: &LogReader,
) -> io::Result<bool> {
    let is_resumption = |request: &Request| matches!(request, Request::Administer(it) if it.action == AdminAction::ResumeLocalWrites);
    for index in (1..=height).rev() {
        let entry = &log.read_entries(index, index + 1, 0)?[0];
        if decode_block(entry)?.requests.iter().any(is_resumption) {
            let executed = ExecutedBlock::decode(entry, &files.blocks.records.read(index - 1)?)?;
            let mut events = executed.block.requests.iter().zip(&executed.record.results.outcomes);
            if events.any(|(it, outcome)| is_resumption(it) && *outcome == Outcome::Settled) {
                return Ok(false);
            }
        }
        if may_follow_loss(log.get_term(index - 1)?, entry) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns whether the last block of `ledger` has the same time in `files` and in `log`. Other
/// events at the same time are a rewritten block, which a rebuild must not adopt.
fn is_last_header_from_log(ledger: &Ledger, files: &Files, log: &LogReader) -> io::Result<bool> {
    let read_time_ms = |height: u64| match height.checked_sub(1) {
        Some(index) => Ok(BlockRecord::decode(&files.blocks.records.read(index)?)?.header.time_ms),
        None => io::Result::Ok(0),
    };
    let height = ledger.height();
    if height == 0 {
        return Ok(true);
    }
    if height < log.get_first_index() {
        return Ok(read_time_ms(height)? == ledger.time_ms());
    }
    let block = decode_block(&log.read_entries(height, height + 1, 0)?[0])?;
    let time_ms = read_time_ms(height - 1)?.max(block.time_ms);
    Ok([read_time_ms(height)?, ledger.time_ms()] == [time_ms; 2])
}

/// The flag makes a start after a crash remove the rest.
fn remove_derived(disk: &dyn Disk, health: &Health) -> io::Result<()> {
    health.update_identity(|identity| identity.needs_rebuild = true)?;
    remove_files(disk, |name| name == PROGRESS_NAME)?;
    remove_derived_files(disk)?;
    health.update_identity(|identity| identity.needs_rebuild = false)
}

pub(crate) fn remove_derived_files(disk: &dyn Disk) -> io::Result<()> {
    remove_files(disk, |name| is_derived_name(name) || is_snapshot_name(name))?;
    disk.sync_directory()
}

fn remove_files(disk: &dyn Disk, is_selected: impl Fn(&str) -> bool) -> io::Result<()> {
    disk.list()?.iter().filter(|name| is_selected(name)).try_for_each(|name| disk.remove(name))
}
