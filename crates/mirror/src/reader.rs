//! Reads from any thread, against the state that the holder last published.

use std::io;
use std::sync::Arc;

use parking_lot::RwLock;
use zledger_types::{AccountId, RemoteAccount};

use crate::store::Contents;

/// Reads remote accounts from this replica's mirror.
#[derive(Clone, Default)]
pub struct MirrorReader {
    contents: Arc<RwLock<Arc<Contents>>>,
}

impl MirrorReader {
    /// Reads `id` at `readable_checkpoint`, or at a later checkpoint that is known to be readable.
    /// The caller must have obtained `readable_checkpoint` through a linearizable read. At
    /// checkpoint 0 no account exists.
    ///
    /// Returns `None` if this replica cannot answer, and the caller then asks another holder. That
    /// includes a damaged file, which is then discarded and rebuilt.
    pub fn read(
        &self,
        id: AccountId,
        readable_checkpoint: u64,
    ) -> io::Result<Option<RemoteAccount>> {
        let contents = self.contents.read().clone();
        let number = readable_checkpoint.max(contents.readable_checkpoint);
        if number == 0 {
            return Ok(Some(RemoteAccount { account: None, checkpoint: 0, as_of_ms: 0 }));
        }
        Ok(contents.read_account(id, number))
    }

    pub(crate) fn publish(&self, contents: Contents) {
        *self.contents.write() = Arc::new(contents);
    }
}
