//! The condition of the data directory, and the decision on how to recover from a failure.
//!
//! A running replica repairs almost nothing in place. It records the finding durably and stops, and
//! [`Replica::open`](crate::Replica::open) acts on the record. So the start is the only recovery
//! path, whether an actor, a client's read or the scrub found the corruption.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::{fmt, io};

use parking_lot::Mutex;
use zledger_consensus::{DiskOrigin, Epoch};
use zledger_storage::{Disk, Log, is_damage, is_read_error};
use zledger_types::service::StorageStatus;
use zledger_types::{ProtocolVersion, Quarantine, QuarantineKind, Signer};

use crate::ReplicaConfig;
use crate::account_check::Sample;
use crate::archive::is_archive_error;
use crate::checksummed_file::{load_checksummed_file, replace_checksummed_file};
use crate::epoch::EpochRecord;
use crate::host_record::HostRecord;
use crate::identity::Identity;

const MAX_CAUSE_BYTES: usize = 400;
/// An empty file that shows a quarantine even if no file can be read.
const QUARANTINE_FLAG_FILE_NAME: &str = "quarantined";
/// Has the first finding of the [plan check](crate::plan_check), until an operator removes it.
const WRONG_PLAN_NAME: &str = "wrong-release-plan";

/// What a driver does after an actor or [`Replica::open`](crate::Replica::open) has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recovery {
    /// Drop all actors, and open the replica again.
    Reopen,
    /// The same, once the disk has free space.
    WaitForSpace,
    /// Stay stopped: the device failed a write or a sync, or the configuration is wrong.
    Stop,
}

impl Recovery {
    /// Returns the recovery from `error`.
    pub fn choose(error: &io::Error) -> Self {
        match error.kind() {
            _ if is_archive_error(error) => Self::Reopen,
            io::ErrorKind::InvalidData | io::ErrorKind::Interrupted => Self::Reopen,
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::WaitForSpace,
            _ => Self::Stop,
        }
    }
}

#[derive(Debug)]
struct QuarantineError(Quarantine);

impl fmt::Display for QuarantineError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0.cause)
    }
}

impl std::error::Error for QuarantineError {}

/// Returns an error that keeps the replica out of its region, also after a restart.
pub(crate) fn create_quarantine_error(kind: QuarantineKind, cause: String) -> io::Error {
    let quarantine = Quarantine { kind, cause: truncate_cause(cause) };
    io::Error::new(io::ErrorKind::InvalidData, QuarantineError(quarantine))
}

fn truncate_cause(mut cause: String) -> String {
    cause.truncate(cause.floor_char_boundary(MAX_CAUSE_BYTES));
    cause
}

/// The shared, durable record of a data directory's condition.
pub struct Health {
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) host_record: HostRecord,
    /// Never locked during I/O.
    identity: Mutex<Identity>,
    /// Whether the device failed to read the identity. `identity` is then a stand-in for a lost
    /// one, and nothing is written.
    is_identity_unreadable: AtomicBool,
    epoch_record: Mutex<Option<Arc<EpochRecord>>>,
    /// Serializes the writes of `identity`.
    store_lock: Mutex<()>,
    /// The kind and the message of the first failure that ends this incarnation.
    failure: OnceLock<(io::ErrorKind, String)>,
    /// Whether the process is about to end, and so must not lead.
    pub(crate) is_stopping: AtomicBool,
    min_available_bytes: u64,
    available_bytes: AtomicU64,
    /// The corruption count, and the monotonic time in milliseconds at which it was first seen.
    latest_corruption: Mutex<(u64, u64)>,
    wrong_plan: OnceLock<String>,
    pub(crate) scrub_pass_count: AtomicU64,
    /// Makes the executor take a snapshot at the next signing point.
    pub(crate) needs_snapshot: AtomicBool,
    /// A state that rests on a snapshot, and that the scrub must derive again from the log.
    pub(crate) unconfirmed_sample: Mutex<Option<Sample>>,
}

impl Health {
    pub(crate) fn open(config: &ReplicaConfig) -> io::Result<Self> {
        let disk = &*config.disk;
        let (stored, read_error) = match Identity::load(disk, &config.signer) {
            Err(error) if is_read_error(&error) => (None, Some(error)),
            result => (result?, None),
        };
        if stored.is_none() && !Log::has_segments(disk)? {
            let finding = match disk.list()?.first() {
                None => "is empty".to_owned(),
                Some(name) => format!(
                    "has {name:?}, but no identity and no log. Check data_directory and its mount"
                ),
            };
            let message = format!(
                "the data directory {finding}. If this replica lost its data, run \
                 `zledger server --config FILE --format replacement`; use `--format new` only to \
                 create the cluster"
            );
            return Err(io::Error::new(io::ErrorKind::NotFound, message));
        }
        let health = Self {
            disk: config.disk.clone(),
            identity: Mutex::new(stored.map_or_else(|| create_lost_identity(config), Ok)?),
            host_record: HostRecord::load(
                config.key_directory.clone(),
                &*config.disk,
                &config.signer,
            ),
            is_identity_unreadable: read_error.is_some().into(),
            epoch_record: Mutex::new(EpochRecord::load(disk).map(Arc::new)),
            store_lock: Mutex::default(),
            is_stopping: false.into(),
            failure: OnceLock::new(),
            min_available_bytes: config.settings.min_available_bytes,
            available_bytes: disk.get_available_bytes()?.into(),
            latest_corruption: Mutex::default(),
            wrong_plan: load_checksummed_file(disk, WRONG_PLAN_NAME)
                .map_or_else(OnceLock::new, |cause| {
                    String::from_utf8_lossy(&cause).into_owned().into()
                }),
            scrub_pass_count: 0.into(),
            needs_snapshot: false.into(),
            unconfirmed_sample: Mutex::default(),
        };
        if let Some(error) = read_error {
            return health.count_corruption(error.to_string()).map(|()| health);
        }
        health.repair_identity()?;
        // After a killed process or a failed sync, what was read may be only in the page cache, or
        // only in the first copy. `update` would never store it again.
        health.get_identity().store(disk)?;
        health.store_quarantine_flag_file()?;
        Ok(health)
    }

    fn store_quarantine_flag_file(&self) -> io::Result<()> {
        // Concurrent creations of one file fail.
        let _store_guard = self.store_lock.lock();
        if self.get_identity().quarantine.is_none() || has_quarantine_flag_file(&*self.disk)? {
            return Ok(());
        }
        self.disk.create(QUARANTINE_FLAG_FILE_NAME)?;
        self.disk.sync_directory()
    }

    pub(crate) fn is_identity_unreadable(&self) -> bool {
        self.is_identity_unreadable.load(Ordering::Relaxed)
    }

    /// Returns whether the device now reads what it failed to read of the identity.
    pub(crate) fn retry_identity_read(&self, signer: &Signer) -> bool {
        !Identity::load(&*self.disk, signer).is_err_and(|error| is_read_error(&error))
    }

    /// Overwrites the unreadable identity with its stand-in, so that the replica is behind.
    pub(crate) fn give_up_identity(&self) -> io::Result<()> {
        let _store_guard = self.store_lock.lock();
        self.get_identity().store(&*self.disk)?;
        self.is_identity_unreadable.store(false, Ordering::Relaxed);
        Ok(())
    }

    /// Records durably what `error` shows about the data directory, and stops the consensus actor.
    /// A driver must call this with the error of any actor, or the next start may not repair the
    /// cause.
    pub fn record_failure(&self, error: &io::Error) -> Recovery {
        // An actor uses only files that must exist, so a missing or short one is damaged too.
        let corruption = io::Error::new(io::ErrorKind::InvalidData, error.to_string());
        let quarantine = error.get_ref().and_then(|inner| inner.downcast_ref::<QuarantineError>());
        let error = if is_damage(error) { &corruption } else { error };
        let result = match quarantine {
            Some(QuarantineError(quarantine)) => self
                .update_identity(|identity| {
                    identity.quarantine.get_or_insert_with(|| quarantine.clone());
                })
                .and_then(|()| self.store_quarantine_flag_file()),
            None if error.kind() == io::ErrorKind::InvalidData => self.mark_corrupted(error),
            None => Ok(()),
        };
        let error = result.as_ref().err().unwrap_or(error);
        let kind = match error.kind() {
            // The finding is stored, and must not be stored again as another one.
            io::ErrorKind::InvalidData => io::ErrorKind::Interrupted,
            _ if is_archive_error(error) => io::ErrorKind::Interrupted,
            kind => kind,
        };
        self.failure.get_or_init(|| (kind, error.to_string()));
        Recovery::choose(error)
    }

    /// Records the error of a read whose failure does not by itself stop an actor.
    pub(crate) fn record_read_error(&self, error: &io::Error) {
        if error.kind() == io::ErrorKind::InvalidData {
            self.record_failure(error);
        } else if error.kind() == io::ErrorKind::PermissionDenied {
            // Only an operator can repair it, and a restart would fail.
            let cause = truncate_cause(error.to_string());
            if self.get_identity().last_damage.as_ref() != Some(&cause) {
                _ = self.count_corruption(cause);
            }
        }
    }

    pub(crate) fn has_failed(&self) -> bool {
        self.failure.get().is_some()
    }

    /// Fails if a failure was recorded.
    pub(crate) fn check_running(&self) -> io::Result<()> {
        self.failure.get().map_or(Ok(()), |(kind, message)| Err(io::Error::new(*kind, &**message)))
    }

    pub(crate) fn get_identity(&self) -> Identity {
        self.identity.lock().clone()
    }

    /// Without the identity, the record shows the epoch. Without the record, the replica is sealed.
    pub(crate) fn get_epoch(&self) -> Epoch {
        let start = self.get_epoch_record().map(|record| record.start).unwrap_or_default();
        let id = self.identity.lock().epoch_id;
        Epoch { id: if id == 0 { start.id } else { id }, start }
    }

    pub(crate) fn get_epoch_record(&self) -> Option<Arc<EpochRecord>> {
        self.epoch_record.lock().clone()
    }

    /// An earlier release would ignore `id`, so it also refuses the directory from then on.
    pub(crate) fn store_epoch_id(&self, id: u64) -> io::Result<()> {
        self.update_identity(|identity| {
            (identity.epoch_id, identity.version) = (id, identity.version.max(ProtocolVersion::V4));
        })
    }

    pub(crate) fn store_epoch_record(&self, record: EpochRecord) -> io::Result<()> {
        record.store(&*self.disk)?;
        *self.epoch_record.lock() = Some(Arc::new(record));
        Ok(())
    }

    /// Applies `change` to the identity, and stores it if it differs.
    pub(crate) fn update_identity(&self, change: impl FnOnce(&mut Identity)) -> io::Result<()> {
        let _store_guard = self.store_lock.lock();
        let mut identity = self.get_identity();
        change(&mut identity);
        if identity != *self.identity.lock() {
            if !self.is_identity_unreadable() {
                identity.store(&*self.disk)?;
            }
            *self.identity.lock() = identity;
        }
        Ok(())
    }

    /// Makes the next start locate the corruption.
    pub(crate) fn mark_corrupted(&self, error: &io::Error) -> io::Result<()> {
        self.update_identity(|identity| {
            if !std::mem::replace(&mut identity.is_corrupted, true) {
                add_corruption(identity, error.to_string());
            }
        })
    }

    /// Reports corruption that the caller repairs without a restart.
    pub(crate) fn count_corruption(&self, cause: String) -> io::Result<()> {
        self.update_identity(|identity| add_corruption(identity, cause))
    }

    /// Reports a release plan that differs from the outbox. The status keeps the first `cause`.
    pub(crate) fn record_wrong_plan(&self, cause: String) -> io::Result<()> {
        tracing::error!("{cause}");
        match self.wrong_plan.set(cause.clone()) {
            Ok(()) => replace_checksummed_file(&*self.disk, WRONG_PLAN_NAME, cause.as_bytes()),
            Err(_) => Ok(()),
        }
    }

    /// Rewrites the identity files if one of them is corrupted.
    pub(crate) fn repair_identity(&self) -> io::Result<()> {
        let store_guard = self.store_lock.lock();
        let corrupted_name = Identity::find_corrupted_copy(&*self.disk)?;
        drop(store_guard);
        corrupted_name
            .map_or(Ok(()), |name| self.count_corruption(format!("{name} is corrupt or missing")))
    }

    pub(crate) fn measure_available_bytes(&self) -> io::Result<()> {
        self.available_bytes.store(self.disk.get_available_bytes()?, Ordering::Relaxed);
        Ok(())
    }

    pub(crate) fn is_low_on_space(&self) -> bool {
        self.available_bytes.load(Ordering::Relaxed) < self.min_available_bytes
    }

    /// Returns the age of the latest corruption. Corruption has the time of the first call after
    /// it.
    pub(crate) fn measure_corruption_age_ms(&self, monotonic_ms: u64) -> Option<u64> {
        let count = self.identity.lock().damage_count;
        let mut latest = self.latest_corruption.lock();
        if latest.0 < count {
            *latest = (count, monotonic_ms);
        }
        (count > 0).then(|| monotonic_ms.saturating_sub(latest.1))
    }

    pub(crate) fn get_status(&self, monotonic_ms: u64) -> StorageStatus {
        let damage_age_ms = self.measure_corruption_age_ms(monotonic_ms);
        let identity = self.identity.lock();
        StorageStatus {
            available_bytes: self.available_bytes.load(Ordering::Relaxed),
            min_available_bytes: self.min_available_bytes,
            is_low_on_space: self.is_low_on_space(),
            scrub_pass_count: self.scrub_pass_count.load(Ordering::Relaxed),
            index_read_count: 0,
            damage_count: identity.damage_count,
            last_damage: identity.last_damage.clone(),
            damage_age_ms,
            state_root_height: None,
            first_local_height: 1,
            archived_height: 0,
            archive_problems: Vec::new(),
            quarantine: identity.quarantine.clone(),
            is_key_on_data_volume: self.host_record.is_on_data_volume(),
            commit_record_error: self.host_record.get_error(),
            wrong_release_plan: self.wrong_plan.get().cloned(),
        }
    }
}

fn add_corruption(identity: &mut Identity, cause: String) {
    tracing::warn!(cause, "the data directory is damaged");
    identity.damage_count += 1;
    identity.last_damage = Some(truncate_cause(cause));
}

fn has_quarantine_flag_file(disk: &dyn Disk) -> io::Result<bool> {
    Ok(disk.list()?.iter().any(|name| name == QUARANTINE_FLAG_FILE_NAME))
}

/// Without either copy, the replica may have been behind, and its index has an unknown secret.
fn create_lost_identity(config: &ReplicaConfig) -> io::Result<Identity> {
    let seed = zledger_merkle::hash_leaf(&config.incarnation.to_le_bytes());
    // Only the holder of the key can compute this, and the signature is never published.
    let secret = zledger_merkle::hash_leaf(&config.signer.sign(seed).s).0;
    let secret = *secret.first_chunk().expect("a hash has 32 bytes");
    let mut identity = Identity::new(&config.signer, DiskOrigin::RolledBack, secret);
    identity.needs_rebuild = true;
    // Of the two kinds, this one tells the operator to keep the directory.
    identity.quarantine = has_quarantine_flag_file(&*config.disk)?.then(|| Quarantine {
        kind: QuarantineKind::Divergence,
        cause: "it was quarantined, and both identity files with the cause are damaged".to_owned(),
    });
    Ok(identity)
}
