//! A mirror replica's disk state: one stack of layers per origin, and the checkpoints pinned in them.
//!
//! Changes take effect in memory, and become durable together in [`Store::commit`]. After an I/O
//! error the store must be dropped and opened again. Readers get only committed layers, because they
//! outlive the store, and a failed sync can lose the others.

mod contents;
mod cursor;
mod files;
mod layer;
mod manifest;
mod merge;
#[cfg(test)]
mod tests;

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use zledger_storage::{Disk, is_damage};
use zledger_types::{Hash, ProtocolVersion};

use self::contents::PinnedCheckpoint;
pub use self::contents::{Contents, LayerScan, PinnedHead};
use self::files::FileSet;
use self::layer::Layer;
pub use self::layer::LayerWriter;
use self::manifest::{Manifest, ManifestSlots};
use self::merge::{Merge, MergePlan};
use crate::pacer::Pacer;
use crate::target::{Target, TargetHead};
use crate::{MirrorConfig, MirrorReader};

const MAX_PINNED_CHECKPOINTS: usize = 16;
/// An origin with this many layers takes no delta until a merge ends.
const MAX_LAYER_COUNT: usize = 256;

/// See the module documentation.
pub struct Store {
    ledger: Hash,
    directory_id: Hash,
    own_region: usize,
    reader: MirrorReader,
    files: FileSet,
    manifest_slots: ManifestSlots,
    manifest_sequence: u64,
    contents: Contents,
    /// For each origin, the highest height known to have the same accounts as the top layer.
    heights: Vec<u64>,
    /// For each origin, see [`Self::set_valid_heights`].
    valid_heights: Vec<RangeInclusive<u64>>,
    merge: Option<Merge>,
    is_dirty: bool,
    /// The error of each layer that was discarded since [`Self::take_damage`].
    corruption: Vec<String>,
}

impl Store {
    /// Loads the latest manifest, without the layers that are damaged or missing.
    pub fn open(
        config: &MirrorConfig,
        disk: &Arc<dyn Disk>,
        reader: MirrorReader,
    ) -> io::Result<Self> {
        let (ledger, region_count) = (config.genesis.id(), config.genesis.regions().len());
        let manifest_slots = ManifestSlots::open(disk.as_ref())?;
        let manifest = manifest_slots.recover_latest(&[ledger, config.directory_id])?;
        let files = FileSet::open(disk.clone())?;
        let mut contents = Contents {
            layers: vec![Vec::new(); region_count],
            checkpoints: manifest.checkpoints,
            readable_checkpoint: 0,
            is_legacy: manifest.owner != config.directory_id
                && config.genesis.protocol_version() < ProtocolVersion::V3,
        };
        let mut corruption = Vec::new();
        for (origin, descriptors) in manifest.layers.into_iter().enumerate() {
            let layers = descriptors.into_iter().map_while(|descriptor| {
                Layer::open(&files, descriptor)
                    .inspect_err(|error| {
                        tracing::warn!(%error, origin, "discarding a mirror layer");
                        corruption.extend(is_damage(error).then(|| error.to_string()));
                    })
                    .ok()
            });
            contents.layers[origin] = layers.map(Arc::new).collect();
            contents.truncate(origin, contents.layers[origin].len());
        }
        reader.publish(contents.clone());
        Ok(Self {
            ledger,
            directory_id: config.directory_id,
            own_region: config.region.index(),
            reader,
            files,
            manifest_slots,
            manifest_sequence: manifest.sequence,
            heights: (0..region_count).map(|origin| contents.get_top_height(origin)).collect(),
            valid_heights: vec![0..=0; region_count],
            contents,
            merge: None,
            is_dirty: true,
            corruption,
        })
    }

    pub fn take_damage(&mut self) -> Vec<String> {
        std::mem::take(&mut self.corruption)
    }

    /// See [`Contents::is_legacy`].
    pub fn is_legacy(&self) -> bool {
        self.contents.is_legacy
    }

    /// Must precede the commit of a layer that was copied from a legacy store.
    pub fn mark_legacy(&mut self) {
        self.contents.is_legacy = true;
    }

    pub fn has_layers(&self) -> bool {
        self.contents.layers.iter().any(|layers| !layers.is_empty())
    }

    /// Durably discards every layer and checkpoint. The store is then no legacy one.
    pub fn clear(&mut self) -> io::Result<()> {
        self.contents.layers.iter_mut().for_each(Vec::clear);
        self.contents.checkpoints.clear();
        self.contents.is_legacy = false;
        self.heights.fill(0);
        self.merge = None;
        self.files.close_shared_file();
        self.commit()
    }

    /// Returns the highest height at which the store has the exact accounts of `origin`.
    pub fn get_height(&self, origin: usize) -> u64 {
        self.heights[origin]
    }

    /// Returns the numbers of the pinned checkpoints, all of which are durable.
    pub fn get_checkpoint_numbers(&self) -> Vec<u64> {
        self.contents.checkpoints.iter().map(|pinned| pinned.number).collect()
    }

    /// Returns whether the changes in `(since_height, height]` would give a newer exact state.
    pub fn can_apply(&self, origin: usize, since_height: u64, height: u64) -> bool {
        self.is_valid_height(origin, height) && self.can_extend(origin, since_height, height)
    }

    /// Like [`Self::can_apply`], but `height` may become valid later, as that of a scan does.
    pub fn can_extend(&self, origin: usize, since_height: u64, height: u64) -> bool {
        (since_height..height).contains(&self.heights[origin])
            && self.contents.layers[origin].len() < MAX_LAYER_COUNT
    }

    pub fn create_writer(&mut self, is_large: bool) -> io::Result<LayerWriter> {
        let file = if is_large { self.files.create_file() } else { self.files.get_shared_file() };
        self.is_dirty = true;
        file.map(LayerWriter::new)
    }

    /// Adds a layer, for whose heights [`Self::can_apply`] must hold.
    pub fn push_layer(
        &mut self,
        origin: usize,
        writer: LayerWriter,
        height: u64,
    ) -> io::Result<()> {
        self.contents.layers[origin].push(Arc::new(writer.finish(height)?));
        self.heights[origin] = height;
        self.is_dirty = true;
        Ok(())
    }

    /// Pins and commits `target` if every origin's top layer has the accounts of its head. An
    /// optional head may be missing if no other mirror replica has its origin (`is_lost`), and the oldest
    /// pinned checkpoint does not have it either.
    pub fn pin_if_reached(
        &mut self,
        target: &Target,
        is_lost: impl Fn(usize) -> bool,
    ) -> io::Result<()> {
        let heads: Vec<_> = (target.heads.iter().enumerate())
            .map(|(origin, head)| self.match_head(origin, head.as_ref()?))
            .collect();
        let checkpoints = &mut self.contents.checkpoints;
        let is_reached = (0..heads.len()).all(|origin| {
            let is_served = checkpoints.first().is_some_and(|it| it.heads[origin].is_some());
            origin == self.own_region
                || heads[origin].is_some()
                || target.heads[origin]
                    .is_none_or(|head| head.is_optional && !is_served && is_lost(origin))
        });
        let is_new = checkpoints.last().is_none_or(|last| last.number < target.number);
        if !is_reached || !is_new || target.number < self.contents.readable_checkpoint {
            return Ok(());
        }
        while checkpoints.len() >= MAX_PINNED_CHECKPOINTS {
            // The first one may be the readable checkpoint.
            checkpoints.remove(1);
        }
        checkpoints.push(PinnedCheckpoint { number: target.number, heads });
        self.commit()
    }

    /// Matches only the top layer, which is never an inner boundary of the merge in progress.
    fn match_head(&mut self, origin: usize, head: &TargetHead) -> Option<PinnedHead> {
        let layer_height = self.contents.get_top_height(origin);
        if origin == self.own_region
            || head.height < layer_height
            || !self.is_valid_height(origin, head.height)
        {
            return None;
        }
        let height = &mut self.heights[origin];
        if !head.has_accounts_of(head.height.min(*height)) {
            return None;
        }
        *height = head.height.max(*height);
        Some(PinnedHead { layer_height, time_ms: head.time_ms })
    }

    pub fn get_readable_checkpoint(&self) -> u64 {
        self.contents.readable_checkpoint
    }

    /// Returns whether the store has `origin` at the readable checkpoint.
    pub fn is_readable(&self, origin: usize) -> bool {
        self.contents.find_state(origin, self.contents.readable_checkpoint).is_some()
    }

    /// Translates another mirror replica's `head` if the top layer has the same accounts, or it has none.
    pub fn find_equal_head(&self, origin: usize, head: PinnedHead) -> Option<PinnedHead> {
        let layer_height = self.contents.get_top_height(origin);
        match head.layer_height {
            0 => Some(head),
            height => (layer_height..=self.heights[origin])
                .contains(&height)
                .then_some(PinnedHead { layer_height, ..head }),
        }
    }

    /// Replaces the layers up to `height` with one that has every account. No pinned checkpoint's
    /// head may be below `height`.
    pub fn replace_lower_layers(
        &mut self,
        origin: usize,
        writer: LayerWriter,
        height: u64,
    ) -> io::Result<()> {
        let Contents { layers, checkpoints, .. } = &mut self.contents;
        let lower_count = layers[origin].partition_point(|layer| layer.height() <= height);
        layers[origin].splice(..lower_count, [Arc::new(writer.finish(height)?)]);
        for head in checkpoints.iter_mut().filter_map(|pinned| pinned.heads[origin].as_mut()) {
            head.layer_height = head.layer_height.max(height);
        }
        self.heights[origin] = self.heights[origin].max(height);
        self.merge = None;
        self.is_dirty = true;
        Ok(())
    }

    /// Adds `head`, whose layers the store has, to checkpoint `number` if that is still readable.
    pub fn pin_copy(&mut self, origin: usize, number: u64, head: PinnedHead) -> io::Result<()> {
        if number != self.contents.readable_checkpoint {
            return Ok(());
        }
        let checkpoints = &mut self.contents.checkpoints;
        if checkpoints.first().is_none_or(|first| first.number != number) {
            checkpoints
                .insert(0, PinnedCheckpoint { number, heads: vec![None; self.heights.len()] });
        }
        checkpoints[0].heads[origin] = Some(head);
        self.commit()
    }

    /// Unpins the checkpoints below `number`.
    pub fn set_readable_checkpoint(&mut self, number: u64) {
        if number > self.contents.readable_checkpoint {
            self.contents.set_readable_checkpoint(number);
            self.reader.update_contents(|committed| committed.set_readable_checkpoint(number));
        }
    }

    /// Discards each layer that failed a read, together with the layers above it.
    pub fn discard_corrupted_layers(&mut self) {
        for origin in 0..self.heights.len() {
            if let Some(index) = self.contents.layers[origin].iter().position(|l| l.is_corrupted())
            {
                self.corruption.extend(self.contents.layers[origin][index].get_damage().cloned());
                self.discard_layers(origin, index);
            }
        }
    }

    /// Sets the heights that are known to be on the current chain of `origin`, and discards a copy
    /// that is below them. The store adds layers and pins heads only at these heights.
    pub fn set_valid_heights(&mut self, origin: usize, valid_heights: RangeInclusive<u64>) {
        if (1..*valid_heights.start()).contains(&self.heights[origin]) {
            self.discard_layers(origin, 0);
        }
        self.valid_heights[origin] = valid_heights;
    }

    /// Returns whether `height` is above the valid heights, so that its chain is not known yet.
    pub fn is_future_height(&self, origin: usize, height: u64) -> bool {
        height > *self.valid_heights[origin].end()
    }

    /// Returns whether `height` is valid, and on the same chain as the stored layers. After a
    /// restart those can be above the valid heights, and of a later epoch.
    pub fn is_valid_height(&self, origin: usize, height: u64) -> bool {
        self.valid_heights[origin].contains(&height)
            && !self.is_future_height(origin, self.heights[origin])
    }

    /// Discards the layers of `origin` from `index` on.
    fn discard_layers(&mut self, origin: usize, index: usize) {
        self.contents.truncate(origin, index);
        self.heights[origin] = self.contents.get_top_height(origin);
        self.merge = None;
        self.files.close_shared_file();
        self.is_dirty = true;
        // After an uncommitted merge, `index` differs in the committed layers.
        self.reader.update_contents(|committed| {
            let is_kept = |layer: &Arc<Layer>| layer.height() <= self.heights[origin];
            committed.truncate(origin, committed.layers[origin].partition_point(is_kept));
        });
    }

    /// Merges one chunk. Returns `false` if no merge is due, or the current one is large and
    /// `large_pacer` has no budget.
    pub fn run_merge_step(
        &mut self,
        pacer: &mut Pacer,
        large_pacer: &mut Pacer,
        defer_large: bool,
    ) -> io::Result<bool> {
        let defer_large = defer_large || !large_pacer.has_budget();
        if self.merge.is_none() {
            let plan = MergePlan::find_all(&self.contents).find(|p| !(defer_large && p.is_large()));
            let Some(plan) = plan else { return Ok(false) };
            let writer = self.create_writer(plan.is_large())?;
            self.merge = Some(Merge::new(plan, &self.contents, writer));
        }
        if let Some(merge) = &mut self.merge {
            if merge.plan.is_large() && !large_pacer.has_budget() {
                return Ok(false);
            }
            let chunk = merge.cursor.read_chunk();
            pacer.charge(&chunk);
            if merge.plan.is_large() {
                large_pacer.charge(&chunk);
            }
            merge.writer.append(&chunk)?;
        }
        self.discard_corrupted_layers();
        let finished = self.merge.take_if(|merge| merge.is_finished());
        if let Some((plan, writer)) = finished.map(Merge::into_output) {
            let layers = &mut self.contents.layers[plan.origin];
            let merged = writer.finish(layers[plan.layers.end - 1].height())?;
            layers.splice(plan.layers.clone(), [Arc::new(merged)]);
            self.is_dirty = true;
            // The inputs occupy the disk until the next commit.
            if plan.is_large() {
                self.commit()?;
            }
        }
        Ok(true)
    }

    /// Returns whether a large merge is in progress or due.
    pub fn has_large_merge(&self) -> bool {
        self.merge.as_ref().is_some_and(|merge| merge.plan.is_large())
            || MergePlan::find_all(&self.contents).any(|plan| plan.is_large())
    }

    /// Returns whether a commit would store or remove anything.
    pub fn is_dirty(&self) -> bool {
        self.is_dirty
    }

    /// Makes the layers and checkpoints durable, publishes them, and removes unused files.
    pub fn commit(&mut self) -> io::Result<()> {
        self.files.sync()?;
        self.manifest_sequence += 1;
        let describe = |layers: &Vec<Arc<Layer>>| layers.iter().map(|l| l.descriptor).collect();
        self.manifest_slots.write(&Manifest {
            owner: if self.contents.is_legacy { self.ledger } else { self.directory_id },
            sequence: self.manifest_sequence,
            layers: self.contents.layers.iter().map(describe).collect(),
            checkpoints: self.contents.checkpoints.clone(),
        })?;
        self.is_dirty = false;
        self.reader.publish(self.contents.clone());
        self.files.remove_unused()
    }
}
