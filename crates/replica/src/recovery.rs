//! Opens the stored data, and decides what to do if some of it is corrupted.
//!
//! A corrupted range of a derived file is copied from the other replicas, if they have it.
//!
//! After any other corruption, the whole log is scanned. If the log is corrupted, it is repaired
//! from the other replicas. Otherwise the corruption is in derived data, which is discarded and
//! rebuilt by execution.

use std::io;
use std::sync::Arc;

use zledger_consensus::{Consensus, DiskOrigin, LogSource, Recovered, RecoveryState, RejoinConfig};
use zledger_state::Ledger;
use zledger_storage::{
    Disk, Index, Log, LogReader, LogRepair, LogWriter, MemoryDisk, Salvage, is_snapshot_name,
    is_unfinished_snapshot_name,
};
use zledger_types::encoding::Format;
use zledger_types::{CertifiedStateRoot, Quarantine, QuarantineKind};

use crate::archive::Archive;
use crate::consensus_actor::StoredWatermark;
use crate::history::{DERIVED_PREFIX, Files, INDEX_NAME, SnapshotLayout};
use crate::installation::{Installer, PROGRESS_NAME, Progress, WAIT_REASON};
use crate::log_loader::LogLoader;
use crate::range_repair::RangeRepair;
use crate::settings::TICK_US;
use crate::snapshots::{LoadedSnapshot, load_latest_snapshot};
use crate::{Health, ReplicaConfig};

/// Why a replica takes no part in its region until it is opened again.
pub(crate) enum Suspension {
    Quarantine(Quarantine),
    Repair(Box<LogRepair>),
    Installation(Box<Installer>),
    RangeRepair(Box<RangeRepair>),
}

impl Suspension {
    /// Returns what the replica waits for, to complete "waiting for".
    pub fn describe_wait(&self) -> String {
        match self {
            Self::Repair(_) => "the repair of its log".to_owned(),
            Self::RangeRepair(repair) => repair.describe_wait(),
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
        Ok((open_state(config, disk, DiskOrigin::Replaced)?, Some(suspension)))
    };
    let identity = health.get_identity();
    if let Some(quarantine) = identity.quarantine {
        tracing::error!(quarantine.cause, "the replica is quarantined");
        return suspend(Suspension::Quarantine(quarantine));
    }
    if identity.needs_rebuild {
        remove_derived(&*config.disk, health)?;
    }
    if !identity.is_corrupted
        && let Some(progress @ (Progress::Started | Progress::History(..))) =
            Progress::load(&*config.disk)?
    {
        match Installer::open(config, health, progress) {
            Err(error) if is_corruption(&error) => health.mark_corrupted(&error)?,
            result => return suspend(Suspension::Installation(result?.into())),
        }
    } else if !identity.is_corrupted {
        match open_intact_state(config, health) {
            Err(error) if is_corruption(&error) => health.mark_corrupted(&error)?,
            result => return Ok((result?, None)),
        }
    }
    if let Some(repair) = RangeRepair::start(&config.disk, &health.get_identity()) {
        return suspend(Suspension::RangeRepair(repair.into()));
    }
    let salvage = Salvage::scan(config.disk.clone())?;
    if salvage.is_corrupted() {
        return suspend(begin_repair(config, salvage)?);
    }
    tracing::warn!("the log is intact; rebuilding the derived data from it");
    remove_derived(&*config.disk, health)?;
    match open_intact_state(config, health) {
        // Rewriting the log also resolves a contradiction between intact sectors.
        Err(error) if is_corruption(&error) => suspend(begin_repair(config, salvage)?),
        result => {
            let state = result?;
            health.update_identity(|identity| identity.is_corrupted = false)?;
            Ok((state, None))
        }
    }
}

pub(crate) fn is_corruption(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    matches!(error.kind(), InvalidData | NotFound | UnexpectedEof)
}

fn begin_repair(config: &ReplicaConfig, salvage: Salvage) -> io::Result<Suspension> {
    let (last_index, has_lost_tail) = (salvage.get_last_index(), salvage.has_lost_tail());
    tracing::warn!(last_index, has_lost_tail, "repairing the log");
    Ok(Suspension::Repair(Box::new(LogRepair::begin(salvage, config.settings.log)?)))
}

/// Also stores that the replica is behind, because a reboot erases the watermark that shows it.
fn open_intact_state(config: &ReplicaConfig, health: &Health) -> io::Result<StoredState> {
    health.update_identity(|identity| {
        // The watermark is from before the format: of an earlier cluster, or of this one.
        if std::mem::take(&mut identity.is_unused) && decode_watermark(config).is_some() {
            identity.origin = DiskOrigin::Reformatted;
        }
    })?;
    let origin = health.get_identity().origin;
    let state = open_state(config, config.disk.clone(), origin)?;
    if state.consensus.get_recovery_state() == RecoveryState::DataLost
        && origin == DiskOrigin::Existing
    {
        health.update_identity(|identity| identity.origin = DiskOrigin::RolledBack)?;
    }
    Ok(state)
}

fn open_state(
    config: &ReplicaConfig,
    disk: Arc<dyn Disk>,
    origin: DiskOrigin,
) -> io::Result<StoredState> {
    // An unfinished snapshot is useless, and may be what filled the disk.
    remove_files(&*disk, is_unfinished_snapshot_name)?;
    let (writer, log) = Log::open(disk.clone(), config.settings.log)?;
    let (LoadedSnapshot { ledger, base_height, layout }, files, index) =
        load_derived(config, &disk, &log)?;
    let (settings, region) = (config.settings.archive.clone(), config.signer.region);
    let archive = Arc::new(Archive::new(settings, &config.genesis, region, files.clone()));
    log.set_archive(archive.clone());
    let recovered = Recovered {
        hard_state: writer.get_hard_state(),
        last_index: log.get_last_index(),
        applied_index: ledger.height(),
    };
    tracing::info!(recovered.applied_index, recovered.last_index, ?origin, "loaded the state");
    let log_loader = LogLoader::new(log.clone());
    let mut consensus =
        Consensus::new(configure_consensus(config, origin), recovered, log_loader.clone())?;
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

/// An unreadable watermark proves nothing, which is the same as having none.
fn decode_watermark(config: &ReplicaConfig) -> Option<StoredWatermark> {
    StoredWatermark::decode(config.watermark.as_deref()?).ok()
}

fn configure_consensus(config: &ReplicaConfig, origin: DiskOrigin) -> zledger_consensus::Config {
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
        rejoin: Some(RejoinConfig {
            incarnation: config.incarnation,
            watermark: decode_watermark(config).map(|watermark| watermark.0),
            tolerated_rollbacks: config.settings.tolerated_rollbacks,
            voter_wait_ticks: (config.settings.recovery_wait_ms * 1000 / TICK_US) as u32,
            disk: origin,
        }),
    }
}

/// Loads the state at the latest snapshot, or at height 0, and the files as of that height.
fn load_derived(
    config: &ReplicaConfig,
    disk: &Arc<dyn Disk>,
    log: &LogReader,
) -> io::Result<(LoadedSnapshot, Files, Index)> {
    let genesis = &config.genesis;
    let snapshot = load_latest_snapshot(genesis, disk)?.unwrap_or_else(|| LoadedSnapshot {
        ledger: Ledger::new(genesis.clone(), config.signer.region),
        layout: SnapshotLayout::default(),
        base_height: 0,
    });
    let LoadedSnapshot { ledger, layout, .. } = &snapshot;
    let index = Index::open(disk.clone(), INDEX_NAME, config.settings.index)?;
    let (height, index_height) = (ledger.height(), index.get_durable_height());
    let (last_index, term) = (log.get_last_index(), layout.term);
    if height > index_height.min(last_index) || log.get_term(height)? != term {
        let message = format!(
            "the snapshot at height {height} and term {term} does not match the index (height \
             {index_height}) or the log (last index {last_index})"
        );
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    let files = Files::open(disk, genesis.regions().len(), &layout.lengths)?;
    files.discard_resolved_holds(&ledger.get_first_unresolved_channel_batches(), u64::MAX)?;
    Ok((snapshot, files, index))
}

/// The flag makes a start after a crash remove the rest.
fn remove_derived(disk: &dyn Disk, health: &Health) -> io::Result<()> {
    health.update_identity(|identity| identity.needs_rebuild = true)?;
    remove_files(disk, |name| name == PROGRESS_NAME)?;
    remove_derived_files(disk)?;
    health.update_identity(|identity| identity.needs_rebuild = false)
}

pub(crate) fn remove_derived_files(disk: &dyn Disk) -> io::Result<()> {
    remove_files(disk, |name| name.starts_with(DERIVED_PREFIX) || is_snapshot_name(name))?;
    disk.sync_directory()
}

fn remove_files(disk: &dyn Disk, is_selected: impl Fn(&str) -> bool) -> io::Result<()> {
    disk.list()?.iter().filter(|name| is_selected(name)).try_for_each(|name| disk.remove(name))
}
