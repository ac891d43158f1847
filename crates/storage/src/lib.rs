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
//! `docs/contributors/storage.md` specifies the file formats.

mod derived;
mod disk;
mod error;
mod format;
mod index;
mod log;
mod scrub;
mod snapshot;

<<<<<<< HEAD
pub use derived::{ArrayFile, RecordFile, TreeFile};
pub use disk::{Disk, Fault, File, FileSystemDisk, MemoryDisk, open_for_overwrite};
pub use error::{is_damage, is_read_error};
||||||| 8c602e51
pub use derived::{ArrayFile, RecordFile, TreeFile};
pub use disk::{Disk, Fault, File, FileSystemDisk, MemoryDisk};
=======
pub use derived::{
    ArrayFile, LeafSource, RecordFile, TreeFile, find_discarded_range, read_derived_header,
    read_length_file, write_length_file,
};
pub use disk::{
    Disk, Fault, File, FileSystemDisk, MemoryDisk, Reclaimer, check_may_wait, run_without_waiting,
};
pub use error::parse_corruption;
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
pub use format::verify_header;
pub use index::{Index, IndexMaintainer, IndexOptions, is_index_file_name};
pub use log::{
<<<<<<< HEAD
    Log, LogOptions, LogReader, LogRepair, LogWriter, Preallocator, RepairStep, Salvage, TermEnds,
    find_stream_end,
||||||| 8c602e51
    Log, LogOptions, LogReader, LogRepair, LogWriter, Preallocator, RepairStep, Salvage,
=======
    Log, LogOptions, LogReader, LogRepair, LogStart, LogWriter, Preallocator, RepairStep, Salvage,
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
};
pub use scrub::ScrubCursor;
pub use snapshot::{
    SnapshotReader, SnapshotWriter, find_latest_snapshot_height, is_snapshot_name,
    is_unfinished_snapshot_name,
};
