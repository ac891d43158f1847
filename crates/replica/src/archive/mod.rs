//! Moves old blocks to an archive, and reads them back from there.
//!
//! An [object](object) has the log entries of consecutive [sections](crate::history::Section), so
//! every replica of a region builds the same bytes, and a certified state root vouches for each
//! page of it. The [archiver](archiver) uploads objects and removes the log segments that they
//! cover. The log then passes reads below its start to the [reader](reader).
//!
//! A failure of the archive is never corruption of the replica. `journal/archive.md` has the
//! design.

mod archiver;
mod destinations;
mod memory;
mod object;
mod offline;
mod reader;
mod section_reader;

use std::fmt::Debug;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

pub(crate) use self::archiver::ArchiverActor;
pub use self::memory::MemoryArchive;
pub use self::offline::ArchivedLog;
pub(crate) use self::reader::{Archive, run_without_archive};
pub(crate) use self::section_reader::SectionReader;

/// A place for immutable objects. Every call ends within a timeout.
pub trait ArchiveStore: Send + Sync + Debug {
    /// Returns the store's address, for messages.
    fn get_address(&self) -> String;

    /// Returns a value that is equal for two stores that one failure can destroy together.
    fn get_failure_domain(&self) -> io::Result<String>;

    /// Reads `range` of the object `name`, or all of it. An absent object is
    /// [`io::ErrorKind::NotFound`], and an absent store is another error.
    fn read_object(&self, name: &str, range: Option<Range<u64>>) -> io::Result<Bytes>;

    /// Stores the object `name` atomically and durably, unless it exists. Another replica may have
    /// verified that copy and removed its own segments, or it is evidence of an alteration.
    fn write_object(&self, name: &str, bytes: Bytes) -> io::Result<()>;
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

/// The kind of an error that says that no destination has supplied a block.
const UNAVAILABLE: io::ErrorKind = io::ErrorKind::HostUnreachable;
/// The kind of an error that says that a read needs the archive, and may not wait for it.
pub(crate) const NEEDS_ARCHIVE: io::ErrorKind = io::ErrorKind::ResourceBusy;

/// Returns whether `error` is about the archive, so that the same read can succeed later.
pub(crate) fn is_archive_error(error: &io::Error) -> bool {
    matches!(error.kind(), UNAVAILABLE | NEEDS_ARCHIVE)
}
