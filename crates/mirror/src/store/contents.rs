//! The layers and checkpoints of one mirror replica at one moment.

use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_types::AccountId;
use zledger_types::service::RemoteAccount;

use super::cursor::AccountCursor;
use super::layer::Layer;
use crate::chunk::Chunk;
use crate::message::{CopyReply, CopyRequest};

/// A checkpoint whose state is retained: no merge removes a layer boundary that it refers to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PinnedCheckpoint {
    pub number: u64,
    /// Indexed by region. The mirror replica's own region, a stopped region and an optional one that
    /// the mirror replica lacked have `None`.
    pub heads: Vec<Option<PinnedHead>>,
}

/// One origin's state in a [`PinnedCheckpoint`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PinnedHead {
    /// The height of the highest layer that belongs to the state, or 0.
    pub layer_height: u64,
    pub time_ms: u64,
}

/// The values at `height` of at least the accounts that changed after an earlier height. A layer has
/// every account that changed since the layer below it, so the lower layers are not needed.
pub struct LayerScan {
    pub height: u64,
    layers: Vec<Arc<Layer>>,
    cursor: AccountCursor,
}

impl LayerScan {
    /// Returns the next accounts and whether they are the last, or `None` if a layer is damaged.
    pub fn read_chunk(&mut self) -> Option<(Chunk, bool)> {
        let accounts = self.cursor.read_chunk();
        let is_intact = !self.layers.iter().any(|layer| layer.is_corrupted());
        is_intact.then(|| (accounts, self.cursor.get_next_id().is_none()))
    }
}

/// Cheap to clone, which is how it is published to readers.
#[derive(Clone, Default)]
pub struct Contents {
    /// Indexed by region, in increasing order of height. Each prefix is the origin's exact state
    /// at the height of its last layer, where a higher layer overrides a lower one.
    pub layers: Vec<Vec<Arc<Layer>>>,
    /// In increasing order of number.
    pub checkpoints: Vec<PinnedCheckpoint>,
    /// The highest checkpoint that is known to be readable.
    pub readable_checkpoint: u64,
    /// Whether a layer may have data from before protocol version 3, and so from a seal that a
    /// restore of its origin discarded.
    pub is_legacy: bool,
}

impl Contents {
    /// Returns `None` if checkpoint `number` is not pinned, or a layer is damaged. The only error
    /// is [`io::ErrorKind::WouldBlock`].
    pub fn read_account(&self, id: AccountId, number: u64) -> io::Result<Option<RemoteAccount>> {
        let Some((head, layers)) = self.find_state(id.region().index(), number) else {
            return Ok(None);
        };
        let mut account = None;
        for layer in layers.iter().rev() {
            account = match layer.find_account(id) {
                Ok(account) => account,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Err(error),
                Err(error) => {
                    layer.mark_corrupted(&error);
                    return Ok(None);
                }
            };
            if account.is_some() {
                break;
            }
        }
        Ok(Some(RemoteAccount { account, checkpoint: number, as_of_ms: head.time_ms }))
    }

    /// Returns `None` like [`Self::read_account`].
    pub fn read_accounts(&self, request: CopyRequest) -> Option<CopyReply> {
        let (head, layers) = self.find_state(request.origin.index(), request.checkpoint)?;
        let mut cursor = AccountCursor::new(layers, request.first_id);
        let accounts = cursor.read_chunk();
        let is_intact = !layers.iter().any(|layer| layer.is_corrupted());
        let (next_id, is_legacy) = (cursor.get_next_id(), self.is_legacy);
        is_intact.then_some(CopyReply { request, head, accounts, next_id, is_legacy })
    }

    /// Scans the layers of `origin` that end in `(since_height, max_height]`, if there is one.
    /// Legacy layers never leave the region.
    pub fn scan_layers(
        &self,
        origin: usize,
        since_height: u64,
        max_height: u64,
    ) -> Option<LayerScan> {
        let layers = self.layers.get(origin).filter(|_| !self.is_legacy)?.iter();
        let is_selected =
            |layer: &&Arc<Layer>| since_height < layer.height() && layer.height() <= max_height;
        let layers: Vec<_> = layers.filter(is_selected).cloned().collect();
        let height = layers.last()?.height();
        Some(LayerScan {
            height,
            cursor: AccountCursor::new(&layers, AccountId::from_bits(0)),
            layers,
        })
    }

    /// Returns the head and the layers of `origin` at checkpoint `number`, if they are pinned.
    pub fn find_state(&self, origin: usize, number: u64) -> Option<(PinnedHead, &[Arc<Layer>])> {
        let checkpoint = self.checkpoints.iter().find(|pinned| pinned.number == number)?;
        let (head, layers) = ((*checkpoint.heads.get(origin)?)?, &self.layers[origin]);
        Some((head, &layers[..layers.partition_point(|layer| layer.height() <= head.layer_height)]))
    }

    /// Returns the height of the highest layer of `origin`, or 0.
    pub fn get_top_height(&self, origin: usize) -> u64 {
        self.layers[origin].last().map_or(0, |layer| layer.height())
    }

    /// Returns whether a checkpoint refers to the layer of `origin` at `height`.
    pub fn is_pinned(&self, origin: usize, height: u64) -> bool {
        let mut heads = self.checkpoints.iter().filter_map(|pinned| pinned.heads[origin]);
        heads.any(|head| head.layer_height == height)
    }

    /// Records that checkpoint `number` is readable, and unpins those below it.
    pub fn set_readable_checkpoint(&mut self, number: u64) {
        self.readable_checkpoint = number;
        self.checkpoints.retain(|pinned| pinned.number >= number);
    }

    /// Discards all but the lowest `layer_count` layers of `origin`, and the checkpoints that
    /// need the discarded ones.
    pub fn truncate(&mut self, origin: usize, layer_count: usize) {
        self.layers[origin].truncate(layer_count);
        let top_height = self.get_top_height(origin);
        self.checkpoints
            .retain(|pinned| pinned.heads[origin].is_none_or(|h| h.layer_height <= top_height));
    }
}
