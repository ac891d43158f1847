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

pub use array_file::ArrayFile;
pub use length_file::{read_length_file, write_length_file};
pub use low_nodes::{LeafSource, OMITTED_LEVEL_COUNT};
pub use record_file::RecordFile;
pub use tree_file::TreeFile;
