//! The position of an incremental verification.

/// Where the next call of a `verify_next` method continues. The default is the start.
///
/// Files are renamed and removed concurrently, so a call can fail on intact data. A failed call
/// does not advance the cursor, and only a repeated failure shows corruption.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct ScrubCursor {
    pub(crate) file_id: u64,
    pub(crate) block_index: u64,
}

impl ScrubCursor {
    /// Moves to `block_index` of the file `file_id`, or to the next file if that is `block_count`.
    pub(crate) fn advance(&mut self, file_id: u64, block_index: u64, block_count: u64) {
        *self = match block_index < block_count {
            true => Self { file_id, block_index },
            false => Self { file_id: file_id + 1, block_index: 0 },
        };
    }
}
