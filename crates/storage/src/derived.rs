//! Append-only files whose contents can be recomputed from the log.
//!
//! Each type is a cloneable handle with one appender and any number of readers. An append is
//! buffered in memory and readable at once. `sync`, called from any thread, makes all earlier
//! appends durable and does not block the appender.
//!
//! The files do not record their own length. The caller stores a synced length in its snapshot and
//! passes it to `open`, which discards the rest, so there is no torn tail to detect.
//!
//! The caller also decides at `open` whether a file is its own. The header then gets the caller's
//! `owner` tag, which every read from the disk compares. A file that another directory's has since
//! overwritten is thus corrupt, although its checksums are valid.

mod array_file;
mod block_file;
mod length_file;
mod low_nodes;
mod record_file;
mod tree_file;

use std::ops::Range;

pub use array_file::ArrayFile;
pub use length_file::{read_length_file, write_length_file};
pub use low_nodes::LeafSource;
pub use record_file::RecordFile;
pub use tree_file::TreeFile;

use crate::Disk;
use crate::format::{HEADER_SIZE, StoredFile};

/// Returns the header of the file `name`, if it is intact and that of an array or of records.
pub fn read_derived_header(disk: &dyn Disk, name: &str) -> Option<Vec<u8>> {
    let file = StoredFile::open_unverified(disk, name).ok()?;
    let header = file.read_block(0, HEADER_SIZE as usize, [0, 0]).ok()?;
    [array_file::MAGIC, record_file::MAGIC]
        .iter()
        .any(|magic| header.starts_with(magic))
        .then_some(header)
}

/// Returns the file offsets of the [discarded](RecordFile::discard_before) records in `window`,
/// which has a record file's bytes from `offset` on. They read as zeros, so the range can also cover
/// zeros of a retained record. It starts after the header.
pub fn find_discarded_range(offset: u64, window: &[u8]) -> Range<u64> {
    let start = offset.max(HEADER_SIZE);
    let records = window.iter().skip((start - offset) as usize);
    start..start + records.take_while(|&&byte| byte == 0).count() as u64
}
