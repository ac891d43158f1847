//! Removes the local segments that the archive covers.
//!
//! A destination counts only if its store is identified and has every earlier object. The remover
//! keeps no durable record of a verification: it reads each object back in full before it relies on it.

use std::io;
use std::ops::RangeInclusive;

use zledger_storage::LogRepair;

use super::archiver::{Step, Task};
use super::object_list::ObjectListWriter;
use super::store_record::{StoreRecord, read_marker};

/// What removing a segment counts as in the background budget.
const REMOVAL_COST_BYTES: u64 = 4 << 20;

pub(super) struct Remover {
    /// For each destination, the first object of the local log that was not read back from it.
    verified_counts: Vec<u64>,
    object_list: ObjectListWriter,
}

impl Remover {
    pub fn new(destination_count: usize) -> Self {
        Self {
            verified_counts: vec![0; destination_count],
            object_list: ObjectListWriter::default(),
        }
    }
}

impl Task for Remover {
    /// Removes the first segment, or verifies the next copy that this needs.
    fn run_step(&mut self, step: &Step) -> io::Result<u64> {
        let (archive, history) = (step.archive, &step.context.history);
        // After an installation or an upgrade, the list lacks objects that are already removed.
        let Some(counts) = step.count_objects()? else { return Ok(0) };
        if self.object_list.record_count < counts.removed {
            return self.object_list.extend_list(archive, counts.removed);
        }
        let max_height = step.snapshot_height.min(history.files.activity.get_indexed_height());
        let next_start = history.log.find_next_start(archive.settings.local_log_bytes);
        let Some(first_index) = next_start.filter(|&it| it <= max_height && !step.is_paused) else {
            return Ok(0);
        };
        let page_count = archive.get_object_section_count();
        let first_number = history.files.find_section(history.log.get_first_index())? / page_count;
        let section_index = history.files.find_section(first_index - 1)?;
        let last_number = section_index / page_count;
        let mut destinations = Vec::new();
        for (destination, verified_count) in self.verified_counts.iter_mut().enumerate() {
            let complete_count = archive.conditions[destination].lock().count_complete_objects();
            *verified_count = (*verified_count).min(complete_count).max(first_number);
            if complete_count > last_number && archive.is_working(destination) {
                destinations.push(destination);
            }
        }
        if !archive.is_sufficient(&destinations)
            || LogRepair::has_retained_segments(&*step.context.health.disk)?
        {
            return Ok(0);
        }
        let is_unverified =
            |&&destination: &&usize| self.verified_counts[destination] <= last_number;
        if let Some(&destination) = destinations.iter().find(is_unverified) {
            let verified_count = &mut self.verified_counts[destination];
            let byte_count = archive.check_object(destination, *verified_count, true)?;
            *verified_count += u64::from(byte_count.is_some());
            return Ok(byte_count.unwrap_or(0));
        }
        // A store that was set back to an earlier state lacks the preceding object.
        let numbers = first_number.saturating_sub(1)..=last_number;
        let mut confirmed = Vec::new();
        for destination in destinations {
            match confirm_store(step, destination, numbers.clone())? {
                true => confirmed.push(destination),
                false => self.verified_counts[destination] = first_number,
            }
        }
        if !archive.is_sufficient(&confirmed) {
            return Ok(0);
        }
        while self.object_list.record_count <= last_number {
            self.object_list.extend_list(archive, last_number + 1)?;
        }
        let configuration_index =
            history.files.read_section(section_index)?.totals.configuration_index;
        history.log.discard_before(first_index, configuration_index)?;
        Ok(REMOVAL_COST_BYTES)
    }
}

/// Returns whether the recorded store answers at `destination` now, and has the objects `numbers`.
fn confirm_store(
    step: &Step,
    destination: usize,
    numbers: RangeInclusive<u64>,
) -> io::Result<bool> {
    let (archive, store) = (step.archive, step.archive.get_store(destination));
    let file_name = StoreRecord::format_file_name(archive, destination);
    let Some(record) = StoreRecord::load(&*step.context.health.disk, &file_name) else {
        return Ok(false);
    };
    let has_marker =
        || read_marker(store, &archive.format_marker_name()) == Ok(Some(record.id.clone()));
    if !has_marker() {
        return Ok(false);
    }
    for number in numbers {
        if archive.check_object(destination, number, false)?.is_none() {
            return Ok(false);
        }
    }
    Ok(has_marker())
}
