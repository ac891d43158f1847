//! Reads from any thread, against the state that the mirror replica last published.

use std::io;
use std::sync::Arc;

use parking_lot::RwLock;
use zledger_types::AccountId;
use zledger_types::service::RemoteAccount;

use crate::message::{CopyReply, CopyRequest, RelayScope};
use crate::store::{Contents, LayerScan};

/// Where [`MirrorReader::verify_next`] continues. The default is the start.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct MirrorCursor {
    layer_index: usize,
    page_index: usize,
}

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
    /// Returns `None` if this replica cannot answer, and the caller then asks another mirror replica. That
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
        contents.read_account(id, number)
    }

    /// Verifies one page. Returns its size, or `None` after the last one. A layer that fails is
    /// discarded and rebuilt. Merges during a pass can make it skip or repeat pages.
    pub fn verify_next(&self, cursor: &mut MirrorCursor) -> io::Result<Option<u64>> {
        let contents = self.contents.read().clone();
        let Some(layer) = contents.layers.iter().flatten().nth(cursor.layer_index) else {
            return Ok(None);
        };
        let Some(page) = layer.runs.iter().flatten().nth(cursor.page_index) else {
            *cursor = MirrorCursor { layer_index: cursor.layer_index + 1, page_index: 0 };
            return Ok(Some(0));
        };
        cursor.page_index += 1;
        layer.verify_page(page).inspect_err(|error| layer.mark_corrupted(error)).map(Some)
    }

    pub(crate) fn read_accounts(&self, request: CopyRequest) -> Option<CopyReply> {
        let contents = self.contents.read().clone();
        contents.read_accounts(request)
    }

    pub(crate) fn scan_layers(&self, scope: RelayScope, since_height: u64) -> Option<LayerScan> {
        let contents = self.contents.read().clone();
        contents.scan_layers(scope.origin.index(), since_height, scope.max_height)
    }

    pub(crate) fn publish(&self, contents: Contents) {
        *self.contents.write() = Arc::new(contents);
    }

    /// Applies `update` to the published contents. Reads in progress keep the previous ones.
    pub(crate) fn update_contents(&self, update: impl FnOnce(&mut Contents)) {
        update(Arc::make_mut(&mut self.contents.write()));
    }
}
