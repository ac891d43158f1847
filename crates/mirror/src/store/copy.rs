//! Reads and installs one origin's state at a pinned checkpoint, for a copy between mirror
//! replicas.

use std::io;

use super::Store;
use super::contents::{PinnedCheckpoint, PinnedHead};
use super::layer::LayerWriter;
use super::merge::MergedAccounts;
use crate::message::{CopyReply, CopyRequest};

impl Store {
    /// Returns the state of `origin` in the pinned checkpoint `number`.
    pub fn find_pinned_head(&self, origin: usize, number: u64) -> Option<PinnedHead> {
        let pinned = self.contents.checkpoints.iter().find(|pinned| pinned.number == number)?;
        *pinned.heads.get(origin)?
    }

    /// Returns whether the highest layer of `origin` is at `height`, or there is none and that is 0.
    pub fn is_top_height(&self, origin: usize, height: u64) -> bool {
        self.contents.get_top_height(origin) == height
    }

    /// Returns `None` if the checkpoint is not pinned, or a layer is corrupted.
    pub fn read_copy(&self, request: CopyRequest) -> Option<CopyReply> {
        let origin = request.origin.index();
        let head = self.find_pinned_head(origin, request.checkpoint)?;
        let layers = &self.contents.layers[origin];
        let layers = &layers[..layers.partition_point(|layer| layer.height() <= head.layer_height)];
        let mut merged = MergedAccounts::new(layers, request.after_id);
        let (accounts, is_last) = (merged.read_chunk(), merged.is_finished());
        let is_intact = !layers.iter().any(|layer| layer.is_corrupted());
        is_intact.then_some(CopyReply { request, head, accounts, is_last })
    }

    /// Pins `head` as the state of `origin` in checkpoint `number`, and commits. `writer` has all
    /// accounts at that head, and replaces any later layers. Without it, the top layer is that head.
    pub fn install_copy(
        &mut self,
        origin: usize,
        (number, head): (u64, PinnedHead),
        writer: Option<LayerWriter>,
    ) -> io::Result<()> {
        if let Some(writer) = writer {
            let layers = &self.contents.layers[origin];
            let layer_count = layers.partition_point(|layer| layer.height() < head.layer_height);
            self.contents.truncate(origin, layer_count);
            self.merge = None;
            self.push_layer(origin, writer, head.layer_height)?;
        }
        if number >= self.contents.readable_checkpoint {
            let checkpoints = &mut self.contents.checkpoints;
            let index = checkpoints.partition_point(|pinned| pinned.number < number);
            if checkpoints.get(index).is_none_or(|pinned| pinned.number != number) {
                let heads = vec![None; self.heights.len()];
                checkpoints.insert(index, PinnedCheckpoint { number, heads });
            }
            checkpoints[index].heads[origin] = Some(head);
        }
        self.commit()
    }
}
