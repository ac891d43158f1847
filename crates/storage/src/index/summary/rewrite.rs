//! Brings one shard of the summary up to date, in bounded steps.

use std::io;
use std::sync::Arc;

use super::layer::{LayerScanner, LayerWriter, MAX_RUN_COUNT, create_entry};
use super::{Shard, Summary};
use crate::format::remove_obsolete_file;
use crate::index::merge::Merge;
use crate::index::run::{RunInfo, RunScanner, SCAN_PAGE_COUNT};
use crate::index::{IndexOptions, Shared};

/// The pages that the scanners of all runs buffer together, unless there are more runs than that.
const MAX_BUFFERED_PAGE_COUNT: u64 = 2048;
/// The entries that are taken from the runs at a time.
const RUN_BATCH_SIZE: usize = 1024;

pub(in crate::index) struct ShardRewrite {
    shard_index: usize,
    is_repair: bool,
    /// The next summary, apart from the shard's new layer.
    summary: Summary,
    /// The names of the layers that the new one replaces.
    replaced_names: Vec<String>,
    inputs: Vec<Input>,
    writer: LayerWriter,
}

/// Ascending entries. `entries[position..]` is empty only at the end, or before the first read.
struct Input {
    source: Source,
    entries: Vec<u64>,
    position: usize,
}

enum Source {
    Layer(LayerScanner),
    /// The runs from the number on.
    Runs(Merge, u32),
}

impl ShardRewrite {
    /// Starts to cover all runs of `summary`, and `new_runs`, in one shard. A repair reads none of
    /// the shard's layers.
    pub fn start(
        shared: &Shared,
        summary: &Summary,
        new_runs: impl Iterator<Item = RunInfo>,
        shard_index: usize,
        is_repair: bool,
    ) -> io::Result<Self> {
        let (disk, name, mut summary) = (&*shared.disk, &shared.name, summary.clone());
        summary.runs.extend(new_runs);
        assert!(summary.runs.len() <= MAX_RUN_COUNT, "{name} has over {MAX_RUN_COUNT} final runs");
        let (shard_count, keys) = (summary.shards.len() as u64, summary.get_key_range(shard_index));
        let shard = &mut summary.shards[shard_index];
        let first_number = if is_repair { 0 } else { shard.get_run_count() };
        let runs = &summary.runs[first_number as usize..];
        let new_count = runs.iter().map(|run| run.pair_count).sum::<u64>().div_ceil(shard_count);
        let kept_count = match is_repair {
            true => 0,
            false => count_kept_layers(shard, new_count, shard_count, &shared.options),
        };
        let replaced = shard.0.split_off(kept_count);
        let replaced_names =
            replaced.iter().map(|layer| layer.file.get_name().to_owned()).collect();
        let layers = if is_repair { Vec::new() } else { replaced };
        let stored_count: u64 = layers.iter().map(|layer| layer.descriptor.entry_count).sum();

        let pages_per_read =
            (MAX_BUFFERED_PAGE_COUNT / runs.len().max(1) as u64).clamp(1, SCAN_PAGE_COUNT);
        let scanners = runs.iter().map(|run| {
            RunScanner::with_range(Arc::new(run.open(disk, name)?), keys.clone(), pages_per_read)
        });
        let merge = Merge::new(scanners.collect::<io::Result<_>>()?)?;
        let sources = layers.into_iter().map(|layer| Source::Layer(LayerScanner::new(layer)));
        let inputs = (sources.chain([Source::Runs(merge, first_number)]))
            .map(|source| Input { source, entries: Vec::new(), position: 0 })
            .collect();
        let layer = (summary.next_layer_id, shard.get_run_count()..summary.runs.len() as u32);
        let scope = summary.get_scope(shard_index);
        let writer = LayerWriter::create(disk, name, layer, scope, stored_count + new_count)?;
        summary.next_layer_id += 1;
        Ok(Self { shard_index, is_repair, summary, replaced_names, inputs, writer })
    }

    /// Writes at most `max_count` entries, and returns whether more may remain. Returns `None` if
    /// a layer of the shard is corrupted, so that the rewrite must start again as a repair.
    pub fn write_entries(&mut self, shared: &Shared, max_count: usize) -> io::Result<Option<bool>> {
        let mut remaining_count = max_count;
        while remaining_count > 0 {
            for input in
                self.inputs.iter_mut().filter(|input| input.position == input.entries.len())
            {
                let result = input.read_entries();
                if matches!(input.source, Source::Runs(..)) {
                    result?;
                } else if shared.corruption.check_shard(self.shard_index, result)?.is_none() {
                    return Ok(None);
                }
            }
            self.inputs.retain(|input| !input.entries.is_empty());
            self.inputs.sort_unstable_by_key(|input| input.entries[input.position]);
            let Some((first, others)) = self.inputs.split_first_mut() else {
                return Ok(Some(false));
            };
            let limit = others.first().map_or(u64::MAX, |input| input.entries[input.position]);
            let entries = first.entries[first.position..].iter().take(remaining_count);
            for &entry in entries.take_while(|&&entry| entry <= limit) {
                self.writer.add_entry(entry);
                (first.position, remaining_count) = (first.position + 1, remaining_count - 1);
            }
        }
        self.writer.sync_pages().map(|()| Some(true))
    }

    /// Stores the new summary, passes it to `publish`, and then removes the replaced layers.
    pub fn finish(
        mut self,
        shared: &Shared,
        publish: impl FnOnce(Summary) -> io::Result<()>,
    ) -> io::Result<()> {
        self.summary.shards[self.shard_index].0.push(Arc::new(self.writer.finish()?));
        self.summary.store(&*shared.disk, &shared.name)?;
        publish(self.summary)?;
        if self.is_repair {
            shared.corruption.clear_shard(self.shard_index);
        }
        self.replaced_names.iter().try_for_each(|name| remove_obsolete_file(&*shared.disk, name))
    }
}

impl Input {
    fn read_entries(&mut self) -> io::Result<()> {
        self.entries.clear();
        self.position = 0;
        match &mut self.source {
            Source::Layer(scanner) => scanner.read_entries(&mut self.entries),
            Source::Runs(merge, first_number) => {
                // The runs are merged by whole keys, so a batch ends between two prefixes and is
                // then sorted by run number within each.
                let get_prefix = |key| create_entry(key, 0);
                while let Some(key) = merge.peek_key()
                    && (self.entries.len() < RUN_BATCH_SIZE
                        || self.entries.last().map(|&entry| get_prefix(entry))
                            == Some(get_prefix(key)))
                    && let Some((_, run_index)) = merge.read_pair()?
                {
                    self.entries.push(create_entry(key, *first_number + run_index as u32));
                }
                self.entries.sort_unstable();
                Ok(())
            }
        }
    }
}

/// Returns how many of `shard`'s layers stay as they are when it gets `new_count` entries.
///
/// With two layers, the total work is least if the second joins the first at a size of
/// `sqrt(2 * first * new_count)`.
fn count_kept_layers(
    shard: &Shard,
    new_count: u64,
    shard_count: u64,
    options: &IndexOptions,
) -> usize {
    let get_count =
        |index: usize| shard.0.get(index).map_or(0, |layer| layer.descriptor.entry_count);
    let [first, second] = [0, 1].map(|index| u128::from(get_count(index)));
    let max_single_count = u128::from(options.get_filtered_key_count() / shard_count)
        * u128::from(options.max_single_layer_factor);
    usize::from(first > max_single_count && second * second < 2 * first * u128::from(new_count))
}
