//! The incremental verification of an index's files.

use std::io;
use std::sync::Arc;

use super::manifest::Manifest;
use super::run::Run;
use super::summary::MAX_LAYER_COUNT;
use super::{Index, PAGE_SIZE};
use crate::ScrubCursor;

const STEP_PAGE_COUNT: u64 = 16;
/// The pairs that one call of [`Index::scan_pairs`] reports, on average.
const SCAN_PAIR_COUNT: u64 = 16 << 10;
/// With many runs a call reports this many pairs of each, because it reads two pages of each anyway.
const SCAN_PAIR_COUNT_PER_RUN: u64 = 256;
/// A cursor from this file id on names a layer of the summary by its shard, because layers are
/// replaced about as fast as they are verified.
const FIRST_LAYER_FILE_ID: u64 = 1 << 62;

impl Index {
    /// Verifies the next 64 KiB of the runs, then of the summary, and after them the manifests.
    /// Returns the number of bytes read, or `None` at the end. Corruption in the summary is no
    /// error: see [`Self::take_summary_corruption`]. Waits for a running maintenance step.
    pub fn verify_next(&self, cursor: &mut ScrubCursor) -> io::Result<Option<u64>> {
        let (shared, _jobs) = (&*self.shared, self.shared.jobs.lock());
        let runs = shared.version.load().runs.clone();
        let get_start = |file_id| if file_id == cursor.file_id { cursor.block_index } else { 0 };
        let remaining_runs =
            runs.list_runs().map(|run| run.descriptor).filter(|run| run.id >= cursor.file_id);
        if let Some(run) = remaining_runs.min_by_key(|run| run.id) {
            // After a restart, a stored cursor's id can belong to a shorter run.
            let start = get_start(run.id).max(1).min(run.page_count);
            let end = run.page_count.min(start + STEP_PAGE_COUNT);
            let opened = Run::open(&*shared.disk, &shared.name, run)?;
            opened.file.read_pages(start..end)?;
            cursor.advance(run.id, end, run.page_count);
            return Ok(Some((end - start) * PAGE_SIZE as u64));
        }
        let first_slot = cursor.file_id.saturating_sub(FIRST_LAYER_FILE_ID) as usize;
        for slot in first_slot..runs.summary.shards.len() * MAX_LAYER_COUNT {
            let file_id = FIRST_LAYER_FILE_ID + slot as u64;
            let (layer, start) =
                ((slot / MAX_LAYER_COUNT, slot % MAX_LAYER_COUNT), get_start(file_id).max(1));
            let (end, page_count) =
                runs.summary.verify_layer(shared, layer, start, STEP_PAGE_COUNT)?;
            if start < end {
                cursor.advance(file_id, end, page_count);
                return Ok(Some((end - start).min(STEP_PAGE_COUNT) * PAGE_SIZE as u64));
            }
        }
        if runs.list_runs().next().is_some() {
            Manifest::verify(&*shared.disk, &shared.name)?;
        }
        runs.summary.verify_manifest(shared).map(|()| None)
    }

    /// Calls `on_pair` with the durable pairs in a range of keys that starts at `first_key`, and fails
    /// unless a lookup would find each. Merges between two calls change no result. Returns the number
    /// of bytes read, and the first key after the range.
    pub fn scan_pairs(
        &self,
        first_key: u64,
        mut on_pair: impl FnMut(u64, u64),
    ) -> io::Result<(u64, Option<u64>)> {
        let (shared, runs) = (&*self.shared, self.shared.version.load().runs.clone());
        let step_size =
            SCAN_PAIR_COUNT.max(runs.list_runs().count() as u64 * SCAN_PAIR_COUNT_PER_RUN);
        let step_count = runs.list_runs().map(|run| run.pair_count).sum::<u64>() / step_size + 1;
        let last_key = first_key.saturating_add(u64::MAX / step_count);
        let closed_runs = (0..runs.summary.find_oldest_shard().1).map(|number| {
            let run = runs.summary.runs[number as usize].open(&*shared.disk, &shared.name);
            (run.map(Arc::new), Some(number))
        });
        let open_runs = runs.filtered.iter().map(|it| (Ok(it.run.clone()), it.number));
        let (mut page_count, mut numbered_keys) = (0, Vec::new());
        for (run, number) in closed_runs.chain(open_runs) {
            page_count += run?.scan_pairs(first_key..=last_key, &mut |key, value| {
                numbered_keys.extend(number.map(|number| (key, number)));
                on_pair(key, value);
            })?;
        }
        page_count += runs.summary.verify_keys(shared, numbered_keys)?;
        Ok((page_count * PAGE_SIZE as u64, last_key.checked_add(1)))
    }
}
