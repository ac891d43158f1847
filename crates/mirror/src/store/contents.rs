//! The layers and checkpoints of one holder at one moment.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_types::{AccountId, RemoteAccount};

use super::layer::Layer;

/// A checkpoint whose state is retained: no merge removes a layer boundary that it refers to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PinnedCheckpoint {
    pub number: u64,
    /// Indexed by region. The holder's own region, a stopped region and an optional one that
    /// the holder lacked have `None`.
    pub heads: Vec<Option<PinnedHead>>,
}

/// One origin's state in a [`PinnedCheckpoint`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PinnedHead {
    /// The height of the highest layer that belongs to the state, or 0.
    pub layer_height: u64,
    pub time_ms: u64,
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
}

impl Contents {
    /// Returns `None` if checkpoint `number` is not pinned, or a layer is damaged.
    pub fn read_account(&self, id: AccountId, number: u64) -> Option<RemoteAccount> {
        let origin = id.region().index();
        let checkpoint = self.checkpoints.iter().find(|pinned| pinned.number == number)?;
        let head = (*checkpoint.heads.get(origin)?)?;
        let layers = self.layers[origin].iter().filter(|layer| layer.height() <= head.layer_height);
        let mut account = None;
        for layer in layers.rev() {
            account =
                layer.find_account(id).inspect_err(|error| layer.mark_corrupted(error)).ok()?;
            if account.is_some() {
                break;
            }
        }
        Some(RemoteAccount { account, checkpoint: number, as_of_ms: head.time_ms })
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

    /// Discards all but the lowest `layer_count` layers of `origin`, and the checkpoints that
    /// need the discarded ones.
    pub fn truncate(&mut self, origin: usize, layer_count: usize) {
        self.layers[origin].truncate(layer_count);
        let top_height = self.get_top_height(origin);
        self.checkpoints
            .retain(|pinned| pinned.heads[origin].is_none_or(|h| h.layer_height <= top_height));
    }
}
