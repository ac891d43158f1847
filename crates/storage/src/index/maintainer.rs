//! Compactions of memtables, flushes and merges, in bounded steps.
//!
//! Runs are grouped into tiers by size, and `merge_fanout` runs of a tier are merged into one. A
//! flush preempts every merge, and a merge preempts those of higher tiers, and the summary, so
//! no long job delays the flushes or the merges that keep the number of runs low.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::{fmt, io, mem};

use super::compact_table::CompactTable;
use super::manifest::Manifest;
use super::memtable::Memtable;
use super::merge::Merge;
use super::run::{Run, RunDescriptor, RunScanner};
use super::run_writer::RunWriter;
use super::summary::ShardRewrite;
use super::version::{RunSet, Table, Version};
use super::{Flush, Ingest, Pair, Shared, compute_fingerprint};
use crate::format::remove_obsolete_file;

/// An entry of the summary has a fifth of the size of a pair.
const SUMMARY_STEP_FACTOR: usize = 5;

/// Does the background work of an [`Index`](super::Index).
#[derive(Clone)]
pub struct IndexMaintainer {
    shared: Arc<Shared>,
}

/// The flush and the merges that are in progress.
pub(super) struct Jobs {
    next_run_id: u64,
    started: BTreeMap<Priority, Job>,
    rewrite: Option<ShardRewrite>,
    /// Kept until no lookup uses them, because the last close of a removed file frees its blocks,
    /// which blocks the thread.
    retired_runs: Vec<Arc<RunSet>>,
}

/// Identifies a job. The least one runs first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Priority {
    Flush,
    Merge { tier: u32 },
}

/// What a job replaces with its output.
enum Input {
    /// The oldest pending flushes: one, or several of compact tables.
    Flush {
        flushes: Vec<Flush>,
        height: u64,
        fingerprint: u64,
    },
    Runs(Vec<Arc<Run>>),
}

struct Job {
    input: Input,
    pairs: Box<dyn Iterator<Item = io::Result<Pair>> + Send>,
    remaining_count: u64,
    /// `None` if there is no pair to write.
    writer: Option<RunWriter>,
}

impl Jobs {
    pub fn new(next_run_id: u64) -> Self {
        Self { next_run_id, started: BTreeMap::new(), rewrite: None, retired_runs: Vec::new() }
    }
}

impl IndexMaintainer {
    pub(super) fn new(shared: Arc<Shared>) -> Self {
        Self { shared }
    }

    /// Writes and syncs at most [`step_entries`](super::IndexOptions::step_entries) entries of the
    /// most urgent job, or about as many bytes of the summary, or compacts one memtable.
    /// Returns whether more work is due. After a failure, every later call fails.
    ///
    /// `get_fingerprint` returns a value that identifies all entries up to a height. While their
    /// source is not durable it returns `None`, and the flush of that height waits.
    pub fn run_step(
        &self,
        get_fingerprint: impl Fn(u64) -> io::Result<Option<u64>>,
    ) -> io::Result<bool> {
        let mut jobs = self.shared.jobs.lock();
        self.shared.failure.run_guarded(|| {
            self.preallocate_memtable();
            if !self.compact_memtable() {
                match self.select_input(&get_fingerprint)? {
                    Some((priority, input)) => self.step_run(&mut jobs, priority, input)?,
                    None => self.step_summary(&mut jobs)?,
                }
            }
            jobs.retired_runs.retain(|runs| Arc::strong_count(runs) > 1);
            let needs_compaction = self.shared.ingest.lock().find_memtable_to_compact().is_some();
            Ok(needs_compaction
                || self.select_input(&get_fingerprint)?.is_some()
                || jobs.rewrite.is_some()
                || self.select_shard().is_some())
        })
    }

    /// Returns whether the next step merges runs.
    pub fn is_merging(&self) -> bool {
        self.list_due_flushes().is_empty() && self.select_merge().is_some()
    }

    fn list_due_flushes(&self) -> Vec<Flush> {
        self.shared.ingest.lock().list_due_flushes(self.shared.options.merge_fanout)
    }

    /// Returns whether it replaced a memtable. The caller holds `jobs`, so no flush ends meanwhile.
    fn compact_memtable(&self) -> bool {
        let Shared { ingest, version, options, .. } = &*self.shared;
        let Some((flush_index, memtable)) = ingest.lock().find_memtable_to_compact() else {
            return false;
        };
        let table = Table::Compact(Arc::new(CompactTable::new(&memtable, options)));
        let mut ingest = ingest.lock();
        let mut next_version = Version::clone(&version.load());
        let table_index = count_tables(ingest.pending_flushes.range(..flush_index));
        next_version.tables[table_index] = table.clone();
        ingest.pending_flushes[flush_index].table = Some(table);
        version.store(Arc::new(next_version));
        true
    }

    fn step_run(&self, jobs: &mut Jobs, priority: Priority, input: Input) -> io::Result<()> {
        let mut job = match jobs.started.remove(&priority) {
            Some(job) => job,
            None => self.start_job(jobs, input)?,
        };
        if job.write_pairs(self.shared.options.step_entries)? {
            jobs.started.insert(priority, job);
            return Ok(());
        }
        let output = job.writer.map(RunWriter::finish).transpose()?;
        self.install_output(jobs, &job.input, output)
    }

    fn step_summary(&self, jobs: &mut Jobs) -> io::Result<()> {
        let (shared, previous) = (&*self.shared, self.shared.version.load().runs.clone());
        let mut rewrite = match (jobs.rewrite.take(), self.select_shard()) {
            (Some(rewrite), _) => rewrite,
            (None, None) => return Ok(()),
            (None, Some((shard_index, is_repair))) => {
                let new_runs = previous.list_new_final_runs(&shared.options);
                ShardRewrite::start(shared, &previous.summary, new_runs, shard_index, is_repair)?
            }
        };
        let max_count = shared.options.step_entries.saturating_mul(SUMMARY_STEP_FACTOR);
        match rewrite.write_entries(shared, max_count)? {
            None => {}
            Some(true) => jobs.rewrite = Some(rewrite),
            Some(false) => rewrite.finish(shared, |summary| {
                let (runs, summary) = (previous.list_open_runs(), Arc::new(summary));
                let runs = RunSet::load(runs, summary, &previous.filtered, &shared.options)?;
                self.publish_runs(jobs, runs, None);
                Ok(())
            })?,
        }
        Ok(())
    }

    fn select_shard(&self) -> Option<(usize, bool)> {
        self.shared.select_shard(self.shared.options.filter_cache_bytes)
    }

    fn preallocate_memtable(&self) {
        let Shared { ingest, options, .. } = &*self.shared;
        let create_memtable = match &*ingest.lock() {
            Ingest { preallocated_memtable: Some(_), .. } => return,
            Ingest { are_flushes_postponed: true, .. } => Memtable::for_bulk_inserts,
            _ => Memtable::new,
        };
        let memtable = create_memtable(options.memtable_entries);
        ingest.lock().preallocated_memtable = Some(memtable);
    }

    /// Returns the most urgent work. The inputs of a started job stay until it is installed, so
    /// its priority is selected again.
    fn select_input(
        &self,
        get_fingerprint: impl Fn(u64) -> io::Result<Option<u64>>,
    ) -> io::Result<Option<(Priority, Input)>> {
        let flushes = self.list_due_flushes();
        if let Some(&Flush { height, .. }) = flushes.last()
            && let Some(fingerprint) = get_fingerprint(height)?
        {
            return Ok(Some((Priority::Flush, Input::Flush { flushes, height, fingerprint })));
        }
        Ok(self.select_merge())
    }

    fn select_merge(&self) -> Option<(Priority, Input)> {
        let (options, version) = (&self.shared.options, self.shared.version.load());
        let (tier, runs) = (version.runs.list_tiers(options).into_iter())
            .find(|(_, runs)| runs.len() >= options.merge_fanout)?;
        let runs = runs.into_iter().take(options.merge_fanout).cloned().collect();
        Some((Priority::Merge { tier }, Input::Runs(runs)))
    }

    fn start_job(&self, jobs: &mut Jobs, input: Input) -> io::Result<Job> {
        let (remaining_count, pairs): (u64, Box<dyn Iterator<Item = _> + Send>) = match &input {
            Input::Flush { flushes, .. } => {
                let tables = flushes.iter().flat_map(|flush| &flush.table);
                let tables = tables.map(|table| match table {
                    Table::Memtable(it) => Arc::new(CompactTable::new(it, &self.shared.options)),
                    Table::Compact(table) => table.clone(),
                });
                let (pair_count, pairs) = CompactTable::merge_tables(tables.collect());
                (pair_count, Box::new(pairs.map(Ok)))
            }
            Input::Runs(runs) => {
                let merge = Merge::new(runs.iter().cloned().map(RunScanner::new).collect())?;
                (runs.iter().map(|run| run.pair_count).sum(), Box::new(merge))
            }
        };
        let (disk, name, id) = (&*self.shared.disk, &self.shared.name, jobs.next_run_id);
        jobs.next_run_id += 1;
        let descriptor = RunDescriptor {
            id,
            page_count: 0,
            fingerprint: self.compute_run_fingerprint(&input),
            has_bound_pages: self.shared.binds_pages.load(Ordering::Relaxed),
        };
        let writer = (remaining_count > 0)
            .then(|| RunWriter::create(disk, name, descriptor, remaining_count));
        Ok(Job { input, pairs, remaining_count, writer: writer.transpose()? })
    }

    /// Two runs have the same fingerprint only if they have the same pairs.
    fn compute_run_fingerprint(&self, input: &Input) -> u64 {
        let parts = match input {
            Input::Flush { fingerprint, .. } => {
                vec![self.shared.ingest.lock().durable_fingerprint, *fingerprint]
            }
            Input::Runs(runs) => runs.iter().map(|run| run.descriptor.fingerprint).collect(),
        };
        compute_fingerprint(&parts)
    }

    /// Replaces `input` with `output`: in the manifest, then for lookups, then in the directory.
    fn install_output(
        &self,
        jobs: &mut Jobs,
        input: &Input,
        output: Option<Run>,
    ) -> io::Result<()> {
        let shared = &*self.shared;
        let (durable_height, fingerprint, merged_runs) = match input {
            Input::Flush { height, fingerprint, .. } => (*height, *fingerprint, &[][..]),
            Input::Runs(runs) => {
                let ingest = shared.ingest.lock();
                (ingest.durable_height, ingest.durable_fingerprint, &runs[..])
            }
        };
        let previous = shared.version.load().runs.clone();
        let mut runs = previous.list_open_runs();
        runs.retain(|run| merged_runs.iter().all(|merged| !Arc::ptr_eq(merged, run)));
        runs.extend(output.map(Arc::new));
        let runs =
            RunSet::load(runs, previous.summary.clone(), &previous.filtered, &shared.options)?;
        let listed_runs = runs.list_runs().map(|run| run.descriptor).collect();
        let (discarded_height, next_run_id) = (shared.discarded_height, jobs.next_run_id);
        let stored_height = shared.ingest.lock().durable_height;
        let key_version = shared.options.key_version;
        Manifest {
            durable_height,
            fingerprint,
            discarded_height,
            next_run_id,
            runs: listed_runs,
            key_version,
        }
        .store(&*shared.disk, &shared.name, stored_height)?;
        self.publish_runs(jobs, runs, Some(input));
        merged_runs
            .iter()
            .try_for_each(|run| remove_obsolete_file(&*shared.disk, run.file.get_name()))
    }

    /// Makes lookups use `runs`, which include the output of `input`.
    fn publish_runs(&self, jobs: &mut Jobs, runs: RunSet, input: Option<&Input>) {
        let mut ingest = self.shared.ingest.lock();
        let mut version = Version::clone(&self.shared.version.load());
        if let Some(Input::Flush { flushes, height, fingerprint }) = input {
            version.tables.drain(..count_tables(flushes.iter()));
            ingest.pending_flushes.drain(..flushes.len());
            (ingest.durable_height, ingest.durable_fingerprint) = (*height, *fingerprint);
        }
        jobs.retired_runs.push(mem::replace(&mut version.runs, Arc::new(runs)));
        self.shared.version.store(Arc::new(version));
    }
}

fn count_tables<'a>(flushes: impl Iterator<Item = &'a Flush>) -> usize {
    flushes.filter(|flush| flush.table.is_some()).count()
}

impl fmt::Debug for IndexMaintainer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("IndexMaintainer").field(&self.shared.name).finish()
    }
}

impl Job {
    /// Writes at most `max_count` pairs, and returns whether more remain.
    fn write_pairs(&mut self, max_count: usize) -> io::Result<bool> {
        let Some(writer) = &mut self.writer else { return Ok(false) };
        for pair in self.pairs.by_ref().take(max_count) {
            writer.add_pair(pair?);
        }
        self.remaining_count = self.remaining_count.saturating_sub(max_count as u64);
        if self.remaining_count > 0 {
            writer.sync_pages()?;
        }
        Ok(self.remaining_count > 0)
    }
}
