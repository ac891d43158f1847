//! Tells whether the log may have a request's key, without a leader or a confirmed execution.

use std::collections::HashSet;
use std::io;

use zledger_consensus::LogSource;
use zledger_types::{Request, RequestKey};

use super::{History, Side, decode_block};

/// Bounds the work for one write. A longer unexecuted part of the log may have any key.
const MAX_UNEXECUTED_BYTES: u64 = 1 << 20;

impl History {
    /// Returns false only if no durable entry, committed or not, has a request with one of `keys`.
    pub(crate) fn may_have_key(&self, keys: &HashSet<RequestKey>) -> io::Result<bool> {
        // The height is read first, so that a block which is executed meanwhile is not missed.
        let (first_index, end_index) = (self.get_height() + 1, self.log.get_last_index() + 1);
        let hashes = Vec::from_iter(keys.iter().map(|&key| self.hash_key(Side::Source, key)));
        let mut is_indexed = false;
        self.index.lookup_batch(&hashes, |_, _| is_indexed = true)?;
        if is_indexed {
            return Ok(true);
        }
        let entries = self.log.read_entries(first_index, end_index, MAX_UNEXECUTED_BYTES)?;
        for entry in &entries {
            let block = decode_block(entry)?;
            if block.requests.iter().filter_map(Request::get_key).any(|key| keys.contains(&key)) {
                return Ok(true);
            }
        }
        Ok(first_index + (entries.len() as u64) < end_index)
    }
}
