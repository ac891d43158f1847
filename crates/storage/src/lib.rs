//! Log segments, snapshots, append-only files and indexes.

mod disk;

pub use disk::{Disk, Fault, File, FileSystemDisk, MemoryDisk};
