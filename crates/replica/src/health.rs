//! The condition of the data directory, and the decision on how to recover from a failure.
//!
//! A running replica repairs almost nothing in place. It records the finding durably and stops, and
//! [`Replica::open`](crate::Replica::open) acts on the record. So the start is the only recovery
//! path, whether an actor, a client's read or the scrub found the corruption.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::{fmt, io};

use parking_lot::Mutex;
use zledger_consensus::DiskOrigin;
use zledger_storage::Disk;
use zledger_types::service::StorageStatus;
use zledger_types::{DiskAttestation, Quarantine, QuarantineKind};

use crate::ReplicaConfig;
use crate::identity::Identity;

const MAX_CAUSE_BYTES: usize = 400;
const REPAIRED_SUFFIX: &str = "; repaired from peers";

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
    disk: Arc<dyn Disk>,
    /// Never locked during I/O.
    identity: Mutex<Identity>,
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
    pub(crate) scrub_pass_count: AtomicU64,
    /// Makes the executor take a snapshot at the next signing point.
    pub(crate) needs_snapshot: AtomicBool,
}

impl Health {
    pub(crate) fn open(config: &ReplicaConfig) -> io::Result<Self> {
        let disk = &*config.disk;
        if disk.list()?.is_empty() {
            let message = "the data directory is empty. If this replica lost its data, run \
                           `zledger server --config FILE --format replacement`; use `--format new` \
                           only to create the cluster";
            return Err(io::Error::new(io::ErrorKind::NotFound, message));
        }
        let stored = Identity::load(disk, &config.signer)?;
        let health = Self {
            disk: config.disk.clone(),
            identity: Mutex::new(stored.unwrap_or_else(|| create_lost_identity(config))),
            store_lock: Mutex::default(),
            is_stopping: false.into(),
            failure: OnceLock::new(),
            min_available_bytes: config.settings.min_available_bytes,
            available_bytes: disk.get_available_bytes()?.into(),
            latest_corruption: Mutex::default(),
            scrub_pass_count: 0.into(),
            needs_snapshot: false.into(),
        };
        health.repair_identity()?;
        // After a killed process or a failed sync, what was read may be only in the page cache, or
        // only in the first copy. `update` would never store it again.
        health.get_identity().store(disk)?;
        Ok(health)
    }

    /// Records durably what `error` shows about the data directory, and stops the consensus actor.
    /// A driver must call this with the error of any actor, or the next start may not repair the
    /// cause.
    pub fn record_failure(&self, error: &io::Error) -> Recovery {
        let quarantine = error.get_ref().and_then(|inner| inner.downcast_ref::<QuarantineError>());
        let result = match quarantine {
            Some(QuarantineError(quarantine)) => self.update_identity(|identity| {
                identity.quarantine.get_or_insert_with(|| quarantine.clone());
            }),
            None if error.kind() == io::ErrorKind::InvalidData => self.mark_corrupted(error),
            None => Ok(()),
        };
        let error = result.as_ref().err().unwrap_or(error);
        let kind = match error.kind() {
            // The finding is stored, and must not be stored again as another one.
            io::ErrorKind::InvalidData => io::ErrorKind::Interrupted,
            kind => kind,
        };
        self.failure.get_or_init(|| (kind, error.to_string()));
        Recovery::choose(error)
    }

    /// Records the error of a read whose failure does not by itself stop an actor.
    pub(crate) fn record_read_error(&self, error: &io::Error) {
        if error.kind() == io::ErrorKind::InvalidData {
            self.record_failure(error);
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

    pub(crate) fn get_unrecorded_attestation(&self) -> Option<DiskAttestation> {
        self.identity.lock().unrecorded_attestation.clone()
    }

    /// Applies `change` to the identity, and stores it if it differs.
    pub(crate) fn update_identity(&self, change: impl FnOnce(&mut Identity)) -> io::Result<()> {
        let _store_guard = self.store_lock.lock();
        let mut identity = self.get_identity();
        change(&mut identity);
        if identity != *self.identity.lock() {
            identity.store(&*self.disk)?;
            *self.identity.lock() = identity;
        }
        Ok(())
    }

    /// Makes the next start locate the corruption.
    pub(crate) fn mark_corrupted(&self, error: &io::Error) -> io::Result<()> {
        self.update_identity(|identity| {
            if !std::mem::replace(&mut identity.is_corrupted, true) {
                // The peers' bytes were no repair, as for channel batches that they have discarded.
                let repaired = format!("{error}{REPAIRED_SUFFIX}");
                identity.needs_rebuild |= identity.last_damage == Some(repaired);
                add_corruption(identity, error.to_string());
            }
        })
    }

    /// Records that the range of the latest corruption was replaced. If that corruption is found
    /// again, the derived data is rebuilt.
    pub(crate) fn mark_range_repaired(&self) -> io::Result<()> {
        self.update_identity(|identity| {
            identity.is_corrupted = false;
            identity.last_damage.iter_mut().for_each(|cause| cause.push_str(REPAIRED_SUFFIX));
        })
    }

    /// Reports corruption that the caller repairs without a restart.
    pub(crate) fn count_corruption(&self, cause: String) -> io::Result<()> {
        self.update_identity(|identity| add_corruption(identity, cause))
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
        }
    }
}

fn add_corruption(identity: &mut Identity, cause: String) {
    tracing::warn!(cause, "the data directory is damaged");
    identity.damage_count += 1;
    identity.last_damage = Some(truncate_cause(cause));
}

/// Without either copy, the replica may have been behind, and its index has an unknown secret.
fn create_lost_identity(config: &ReplicaConfig) -> Identity {
    let seed = zledger_merkle::hash_leaf(&config.incarnation.to_le_bytes());
    // Only the mirror replica of the key can compute this, and the signature is never published.
    let secret = zledger_merkle::hash_leaf(&config.signer.sign(seed).s).0;
    let secret = *secret.first_chunk().expect("a hash has 32 bytes");
    let mut identity = Identity::new(&config.signer, DiskOrigin::RolledBack, secret);
    identity.needs_rebuild = true;
    identity
}
