//! The incremental verification of an index's files.

use std::io;

use super::manifest::Manifest;
use super::run::Run;
use super::summary::MAX_LAYER_COUNT;
use super::{Index, PAGE_SIZE};
use crate::ScrubCursor;

const STEP_PAGE_COUNT: u64 = 16;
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
        let remaining_runs = runs.list_runs().filter(|run| run.id >= cursor.file_id);
        if let Some(run) = remaining_runs.min_by_key(|run| run.id) {
            // After a restart, a stored cursor's id can belong to a shorter run.
            let start = get_start(run.id).max(1).min(run.page_count);
            let end = run.page_count.min(start + STEP_PAGE_COUNT);
            let opened = Run::open(&*shared.disk, &shared.name, (run.id, run.page_count))?;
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
}
