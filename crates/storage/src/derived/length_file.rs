//! The synced length of a derived file that no snapshot describes.

use std::io;

use crate::Disk;
use crate::format::{Magic, StoredFile};

const MAGIC: Magic = *b"ZLLENGTH";

/// Returns the last length and fingerprint that were written to `name`, or zeros if the file does not exist.
pub fn read_length_file(disk: &dyn Disk, name: &str) -> io::Result<(u64, u64)> {
    if !disk.list()?.iter().any(|existing| existing == name) {
        return Ok((0, 0));
    }
    StoredFile::open(disk, name, MAGIC).map(|(_, [length, fingerprint])| (length, fingerprint))
}

/// Replaces the file `name`, durably and atomically.
pub fn write_length_file(
    disk: &dyn Disk,
    name: &str,
    length: u64,
    fingerprint: u64,
) -> io::Result<()> {
    StoredFile::create(disk, &format!("{name}.tmp"), MAGIC, [length, fingerprint])?
        .publish_as(disk, name.to_owned())
}
