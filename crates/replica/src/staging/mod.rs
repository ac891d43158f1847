//! A prototype that replicates large hold parcels outside the log. See
//! [`Settings::stage_replay`](crate::Settings::stage_replay).
//!
//! The leader of a term appends parcels to that term's *stream*, and every replica keeps a durable
//! prefix of it in one file. A stream has one writer and is never truncated, so any replica can
//! serve its prefix. An entry refers to a parcel only once the leader and a majority have synced
//! it, and a replica executes the entry only once it has synced the parcel too.

mod entry;
mod stager;
mod store;

pub(crate) use self::entry::{StagedBlock, StagedParcel};
pub(crate) use self::stager::Stager;
pub use self::store::{MAX_STAGED_CHUNK_BYTES, StagingStore};

/// A chunk is padded to a multiple of this, so that all of it bypasses the page cache.
const CHUNK_ALIGNMENT: usize = 4096;
