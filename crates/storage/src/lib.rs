//! A replica's durable state: the log, the files and indexes derived from it, and snapshots.
//!
//! Only the [`Log`] is synced on the write path. [`RecordFile`], [`ArrayFile`], [`TreeFile`] and
//! [`Index`] are derived from it: they are synced in the background, and a restart resumes them
//! from the positions stored in the latest snapshot ([`SnapshotReader`]).
//!
//! The crate starts no thread and reads no clock. Background work is exposed as bounded steps
//! ([`Preallocator`], [`IndexMaintainer`]), and all I/O goes through the [`Disk`] trait.
//!
//! # Errors
//!
//! Corruption is [`std::io::ErrorKind::InvalidData`] and names the file and the offset. An invalid
//! argument is [`std::io::ErrorKind::InvalidInput`] and changes nothing. After a failed write or
//! sync, the object refuses all further writes, because the kernel may have dropped the data.
//!
//! `docs/contributors/storage.md` describes the files, and `journal/storage-layouts.md` their
//! byte layouts.

mod derived;
mod disk;
mod error;
mod format;
mod index;
mod log;
mod scrub;
mod snapshot;

pub use derived::{
    ArrayFile, LeafSource, OMITTED_LEVEL_COUNT, RecordFile, TreeFile, read_length_file,
    write_length_file,
};
pub use disk::{
    Disk, Fault, File, FileSystemDisk, MemoryDisk, Reclaimer, check_may_wait, open_for_overwrite,
    run_without_waiting,
};
pub use error::{is_damage, is_read_error};
pub use format::verify_header;
pub use index::{Index, IndexMaintainer, IndexOptions, VALUE_LOW_BITS, is_index_file_name};
pub use log::{
    ArchiveSource, Log, LogOptions, LogReader, LogRepair, LogStart, LogWriter, Preallocator,
    RepairStep, Salvage, TermEnds, find_stream_end,
};
pub use scrub::ScrubCursor;
pub use snapshot::{
    SnapshotReader, SnapshotWriter, find_latest_snapshot_height, is_snapshot_name,
    is_unfinished_snapshot_name,
};
