//! Moves old blocks to an archive, and reads them back from there.
//!
//! An [object](object) has the log entries of consecutive [sections](crate::history::Section), so
//! every replica of a region builds the same bytes, and a certified state root vouches for each
//! page of it. An [uploader](uploader) keeps each destination complete, and the [remover](remover)
//! removes the log segments that complete destinations cover. The log then passes reads below its
//! start to the [reader](reader).
//!
//! A failure of the archive is an [`ArchiveError`], and never corruption of the replica.
//! `journal/archive.md` has the design.

mod access;
mod archiver;
mod destinations;
mod error;
mod memory;
mod object;
mod object_list;
mod offline;
mod page_cache;
mod reader;
mod remover;
mod section_reader;
mod slow_reads;
mod store_record;
mod stored_object;
#[cfg(test)]
pub(crate) mod tests;
mod uploader;

use std::fmt::Debug;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

pub(crate) use self::access::{
    run_on_archive_thread, run_with_deferred_loads, run_without_archive,
};
pub(crate) use self::archiver::ArchiverActor;
pub(crate) use self::error::{ArchiveError, is_archive_failure, needs_archive};
pub use self::error::{StoreError, is_archive_error};
pub use self::memory::MemoryArchive;
pub use self::offline::ArchivedLog;
pub(crate) use self::reader::Archive;
pub(crate) use self::section_reader::SectionReader;

/// A place for immutable objects. A call fails once the store has been silent for a timeout.
pub trait ArchiveStore: Send + Sync + Debug {
    /// Returns the store's address, for messages.
    fn get_address(&self) -> String;

    /// Returns a value that is equal for two stores that one failure can destroy together.
    fn get_failure_domain(&self) -> Result<String, StoreError>;

    /// Reads the part of the non-empty `range` that the object `name` has.
    fn read_object(&self, name: &str, range: Range<u64>) -> Result<ObjectPart, StoreError>;

    /// Like [`Self::read_object`], but returns `None` if data still arrives after `deadline`. The
    /// default is for a store that is never slow.
    fn read_object_within(
        &self,
        name: &str,
        range: Range<u64>,
        _deadline: Duration,
    ) -> Result<Option<ObjectPart>, StoreError> {
        self.read_object(name, range).map(Some)
    }

    /// Stores the object `name` atomically and durably, unless it exists. Another replica may have
    /// verified that copy and removed its own segments, or it is evidence of an alteration.
    ///
    /// Nothing is stored if `chunks` has fewer than `size` bytes.
    fn write_object(
        &self,
        name: &str,
        size: u64,
        chunks: &mut dyn Iterator<Item = Bytes>,
    ) -> Result<(), StoreError>;
}

/// The result of [`ArchiveStore::read_object`].
#[derive(Debug, Default)]
pub struct ObjectPart {
    /// The bytes in the range.
    pub bytes: Bytes,
    /// The size of the whole object. It may be 0 if `bytes` is empty.
    pub object_size: u64,
}

/// One store that gets a copy of every object.
#[derive(Clone, Debug)]
pub struct ArchiveDestination {
    /// The store.
    pub store: Arc<dyn ArchiveStore>,
    /// Whether the operator has declared that the store keeps several copies by itself.
    pub is_replicated: bool,
}

/// Where old blocks go, and when.
#[derive(Clone, Debug)]
pub struct ArchiveSettings {
    /// In the order in which reads try them. Without any, nothing is archived.
    pub destinations: Vec<ArchiveDestination>,
    /// How much of the newest log stays local although it is archived.
    pub local_log_bytes: u64,
    /// The number of sections in an object, at most 128. It must never change for a region.
    pub object_section_count: u64,
    /// The time between the verifications of two objects that have no local copy any more.
    pub verification_interval_ms: u64,
}

impl Default for ArchiveSettings {
    fn default() -> Self {
        Self {
            destinations: Vec::new(),
            local_log_bytes: 64 << 30,
            object_section_count: 128,
            verification_interval_ms: 60_000,
        }
    }
}
