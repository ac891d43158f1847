//! An on-disk map from key prefixes to the runs that have them, which replaces the Bloom filters
//! that do not fit in memory. One page read excludes a new key from all of those runs.
//!
//! A run that has reached its final size gets the next *run number*. The key space is divided into
//! shards, and each shard covers the runs below its own number. A [rewrite](rewrite) brings one
//! shard up to date, so work and temporary space are bounded by a shard, and the filter cache can
//! drop that key range at once. A shard has one [layer](layer), or two once it is so large that
//! rewriting it each time would cost too much.
//!
//! The summary is derived from the runs alone. If it is missing or corrupted, lookups read the
//! runs' own filters until it is rewritten.
//!
//! A valid page of another summary would report a stored key as new. So the summary's manifest counts
//! only if the index's manifest has the fingerprints of all its runs, and the checksum of each page
//! covers the fingerprints of its layer's runs.

mod layer;
mod page;
mod rewrite;

use std::collections::BTreeSet;
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub(super) use self::rewrite::ShardRewrite;

use self::layer::{Layer, LayerDescriptor, MAX_RUN_COUNT, PageCache, Scope, is_layer_name};
use super::corruption::SummaryCorruption;
use super::manifest::Manifest;
use super::run::RunInfo;
use super::{Lookup, Shared, scale_to_range};
use crate::Disk;
use crate::error::create_corruption_error;
use crate::format::{Magic, read_value, store_value};

const MAGIC: Magic = *b"ZLIDXSMF";
pub(super) const MAX_SHARD_COUNT: usize = 1024;
pub(super) const MAX_LAYER_COUNT: usize = 2;

#[derive(Clone)]
pub(super) struct Summary {
    next_layer_id: u64,
    /// By run number.
    pub runs: Vec<RunInfo>,
    /// Their count is a power of two.
    pub shards: Vec<Shard>,
}

/// Layers with consecutive run numbers from 0 on.
#[derive(Clone, Default)]
pub(super) struct Shard(Vec<Arc<Layer>>);

#[derive(Serialize, Deserialize)]
struct SummaryManifest {
    next_layer_id: u64,
    runs: Vec<RunInfo>,
    shards: Vec<Vec<LayerDescriptor>>,
}

impl Shard {
    /// Returns the number of the first run that the shard does not cover.
    pub fn get_run_count(&self) -> u32 {
        self.0.last().map_or(0, |layer| layer.descriptor.run_numbers.end)
    }
}

impl SummaryManifest {
    fn is_valid(&self) -> bool {
        let is_valid_shard = |layers: &Vec<LayerDescriptor>| {
            let end = layers.iter().try_fold(0, |end, LayerDescriptor { run_numbers, .. }| {
                (run_numbers.start == end && !run_numbers.is_empty()).then_some(run_numbers.end)
            });
            layers.len() <= MAX_LAYER_COUNT
                && end.is_some_and(|end| end as usize <= self.runs.len())
        };
        self.shards.len().is_power_of_two()
            && self.shards.len() <= MAX_SHARD_COUNT
            && self.runs.len() <= MAX_RUN_COUNT
            && self.shards.iter().all(is_valid_shard)
    }

    fn read(disk: &dyn Disk, name: &str) -> io::Result<Self> {
        Some(read_value(disk, name, MAGIC)?)
            .filter(Self::is_valid)
            .ok_or_else(|| create_corruption_error(name, 0, "inconsistent shards"))
    }
}

impl Summary {
    /// Opens what is intact of the stored summary of `manifest`'s runs, and removes the rest.
    /// A new summary gets `shard_count` shards.
    pub fn recover(
        disk: &dyn Disk,
        index_name: &str,
        manifest: &Manifest,
        shard_count: usize,
        corruption: &SummaryCorruption,
    ) -> io::Result<Self> {
        let (names, name) = (disk.list()?, format_manifest_name(index_name));
        let mut summary = Self {
            next_layer_id: 0,
            runs: Vec::new(),
            shards: vec![Shard::default(); shard_count],
        };
        if names.contains(&name) {
            let listed_runs = BTreeSet::from_iter(&manifest.runs);
            let is_listed = |run: &RunInfo| listed_runs.contains(&run.descriptor);
            match corruption.absorb_corruption(SummaryManifest::read(disk, &name))? {
                Some(stored) if stored.runs.iter().all(is_listed) => {
                    summary = Self::open(disk, index_name, stored, corruption)?;
                }
                // The index was reset, or a release without summaries has merged the runs. Their
                // ids may be used again, so the removal must be durable.
                _ => disk.remove(&name).and_then(|()| disk.sync_directory())?,
            }
        }
        let layers = summary.shards.iter().flat_map(|shard| &shard.0);
        let used_names: BTreeSet<_> = layers.map(|layer| layer.file.get_name()).collect();
        (names
            .iter()
            .filter(|name| is_layer_name(index_name, name) && !used_names.contains(&name[..])))
        .try_for_each(|name| disk.remove(name))?;
        Ok(summary)
    }

    fn open(
        disk: &dyn Disk,
        index_name: &str,
        SummaryManifest { next_layer_id, runs, shards }: SummaryManifest,
        corruption: &SummaryCorruption,
    ) -> io::Result<Self> {
        let shard_count = shards.len() as u64;
        let mut summary = Self { next_layer_id, runs, shards: Vec::new() };
        let mut has_lost_shard = false;
        for (shard_index, layers) in shards.into_iter().enumerate() {
            let scope = Scope { runs: &summary.runs, shard_index, shard_count };
            let open_layer = |layer| Layer::open(disk, index_name, layer, scope).map(Arc::new);
            let layers =
                corruption.absorb_corruption(layers.into_iter().map(open_layer).collect())?;
            has_lost_shard |= layers.is_none();
            summary.shards.push(Shard(layers.unwrap_or_default()));
        }
        if has_lost_shard {
            summary.store(disk, index_name)?;
        }
        Ok(summary)
    }

    /// Replaces the stored manifest durably. The contents of its layers must be durable.
    pub fn store(&self, disk: &dyn Disk, index_name: &str) -> io::Result<()> {
        let describe_shard =
            |shard: &Shard| shard.0.iter().map(|layer| layer.descriptor.clone()).collect();
        let manifest = SummaryManifest {
            next_layer_id: self.next_layer_id,
            runs: self.runs.clone(),
            shards: self.shards.iter().map(describe_shard).collect(),
        };
        store_value(disk, format_manifest_name(index_name), MAGIC, &manifest)
    }

    pub fn find_shard_index(&self, key: u64) -> usize {
        scale_to_range(key, self.shards.len() as u64) as usize
    }

    fn get_scope(&self, shard_index: usize) -> Scope<'_> {
        Scope { runs: &self.runs, shard_index, shard_count: self.shards.len() as u64 }
    }

    fn get_key_range(&self, shard_index: usize) -> RangeInclusive<u64> {
        let max_offset = u64::MAX / self.shards.len() as u64;
        let first_key = max_offset.wrapping_add(1) * shard_index as u64;
        first_key..=first_key + max_offset
    }

    /// Returns the first of the shards that cover the fewest runs, and that count.
    pub fn find_oldest_shard(&self) -> (usize, u32) {
        let counts = self.shards.iter().map(Shard::get_run_count).enumerate();
        counts.min_by_key(|&(_, count)| count).expect("a summary has a shard")
    }

    pub fn prefetch_key(&self, key: u64) {
        self.shards[self.find_shard_index(key)].0.iter().for_each(|layer| layer.prefetch_key(key));
    }

    /// Reports the values of `key` in the runs that its shard covers.
    pub fn lookup_key(&self, shared: &Shared, key: u64, lookup: &mut Lookup) -> io::Result<()> {
        let shard_index = self.find_shard_index(key);
        for layer in &self.shards[shard_index].0 {
            let mut page = PageCache::default();
            let run_numbers = shared.corruption.check_shard(
                shard_index,
                layer.find_runs(key, &mut page, &mut lookup.read_count),
            )?;
            let run_numbers =
                run_numbers.unwrap_or_else(|| layer.descriptor.run_numbers.clone().collect());
            for number in run_numbers {
                let run = self.runs[number as usize].open(&*shared.disk, &shared.name)?;
                run.lookup_key(key, lookup)?;
            }
        }
        Ok(())
    }

    /// Verifies up to `max_count` pages of a layer from `first_page` on, and has its shard rewritten
    /// if they are corrupted. Returns the index after them, and the layer's page count.
    pub fn verify_layer(
        &self,
        shared: &Shared,
        (shard_index, layer_index): (usize, usize),
        first_page: u64,
        max_count: u64,
    ) -> io::Result<(u64, u64)> {
        let Some(layer) = self.shards[shard_index].0.get(layer_index) else { return Ok((0, 0)) };
        let page_count = layer.descriptor.page_count;
        let end = page_count.min(first_page.saturating_add(max_count));
        let result = Layer::open(
            &*shared.disk,
            &shared.name,
            layer.descriptor.clone(),
            self.get_scope(shard_index),
        )
        .and_then(|layer| layer.file.read_pages(first_page.min(end)..end));
        let is_intact = shared.corruption.check_shard(shard_index, result)?.is_some();
        Ok((if is_intact { end } else { page_count }, page_count))
    }

    /// Fails if an intact page hides one of `keys` from the lookups of the run with its number.
    /// Returns the number of pages read.
    pub fn verify_keys(&self, shared: &Shared, mut keys: Vec<(u64, u32)>) -> io::Result<u64> {
        keys.sort_unstable();
        let mut read_count = 0;
        for keys in keys.chunk_by(|a, b| self.find_shard_index(a.0) == self.find_shard_index(b.0)) {
            let shard_index = self.find_shard_index(keys[0].0);
            for layer in &self.shards[shard_index].0 {
                let mut page = PageCache::default();
                for (key, number) in
                    keys.iter().filter(|it| layer.descriptor.run_numbers.contains(&it.1))
                {
                    let result = layer.find_runs(*key, &mut page, &mut read_count);
                    let Some(numbers) = shared.corruption.check_shard(shard_index, result)? else {
                        break;
                    };
                    if !numbers.contains(number) {
                        return Err(layer.file.create_corruption_error(0, "it hides a stored key"));
                    }
                }
            }
        }
        Ok(read_count)
    }

    /// Verifies the stored manifest, and replaces it if it is corrupted.
    pub fn verify_manifest(&self, shared: &Shared) -> io::Result<()> {
        if self.runs.is_empty() {
            return Ok(());
        }
        let result = SummaryManifest::read(&*shared.disk, &format_manifest_name(&shared.name));
        match shared.corruption.absorb_corruption(result)? {
            Some(_) => Ok(()),
            None => self.store(&*shared.disk, &shared.name),
        }
    }
}

pub(super) fn is_summary_file_name(index_name: &str, name: &str) -> bool {
    name.strip_suffix(".tmp").unwrap_or(name) == format_manifest_name(index_name)
        || is_layer_name(index_name, name)
}

fn format_manifest_name(index_name: &str) -> String {
    format!("{index_name}.summary")
}
