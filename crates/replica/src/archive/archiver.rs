//! Uploads objects, removes the local segments that verified copies cover, and checks old objects.
//!
//! It keeps nothing durable but the start of the log. After a restart it finds the objects that
//! exist, and it reads each one back in full right before it relies on it.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use parking_lot::Mutex;
use zledger_storage::LogRepair;

use super::object::{INDEX_BYTES, build_object, verify_object};
use super::{Archive, is_archive_error};
use crate::Ports;
use crate::context::Context;
use crate::history::Section;
use crate::read_queue::{ReadClass, Requester};

/// The time between steps that find nothing to do, and between calls to a store that is down.
const IDLE_INTERVAL_US: u64 = 500_000;
/// What removing a segment counts as in the background budget.
const REMOVAL_COST_BYTES: u64 = 4 << 20;

/// The part of the maintenance actor that starts the archiver's steps on a thread that may wait.
#[derive(Default)]
pub(crate) struct ArchiverActor {
    /// Empty while a step runs. It has the cost of the last step until the next poll.
    slot: Arc<Mutex<Option<(Archiver, u64)>>>,
    is_started: bool,
    next_step_us: u64,
}

impl ArchiverActor {
    /// A restart reads the log from `snapshot_height` on. While `is_paused`, a step only probes.
    pub fn poll(
        &mut self,
        context: &Arc<Context>,
        snapshot_height: u64,
        is_paused: bool,
        ports: &impl Ports,
    ) {
        let now_us = ports.now().monotonic_us;
        if context.archive.conditions.is_empty() || context.participation.is_suspended() {
            return;
        }
        let mut slot = self.slot.lock();
        if !std::mem::replace(&mut self.is_started, true) {
            *slot = Some((Archiver::default(), 0));
        }
        if let Some((_, delay_us)) = &mut *slot {
            self.next_step_us = self.next_step_us.max(now_us + std::mem::take(delay_us));
        }
        let Some((mut archiver, _)) = slot.take_if(|_| now_us >= self.next_step_us) else { return };
        drop(slot);
        let (slot, step_context) = (self.slot.clone(), context.clone());
        let job = move || {
            let step = Step { context: &step_context, archive: &step_context.archive, now_us };
            let delay_us = match archiver.run_step(&step, snapshot_height, is_paused) {
                Ok(0) => IDLE_INTERVAL_US,
                Ok(cost) => cost * 1_000_000 / step_context.get_background_bytes_per_second(),
                Err(error) => {
                    step_context.health.record_read_error(&error);
                    tracing::warn!(%error, "archiving pauses");
                    10 * IDLE_INTERVAL_US
                }
            };
            *slot.lock() = Some((archiver, delay_us));
            None
        };
        let is_queued =
            context.reads.try_start((ReadClass::Archive, Requester::Archiver), ports, job);
        self.is_started &= is_queued;
    }
}

#[derive(Default)]
struct Archiver {
    /// For each destination, the first object that it is not known to have.
    upload_numbers: Vec<u64>,
    /// The number of certified objects, and when this replica may upload the last of them.
    certified: (u64, u64),
    /// The objects before this one have enough verified copies for their segments to be removed.
    verified_count: u64,
    /// The next object of the background verification, modulo their count, and its time.
    audit: (u64, u64),
}

struct Step<'a> {
    context: &'a Context,
    archive: &'a Archive,
    now_us: u64,
}

impl Archiver {
    /// Returns the cost in bytes of the background budget. An error is one of the local files.
    fn run_step(&mut self, step: &Step, snapshot_height: u64, is_paused: bool) -> io::Result<u64> {
        step.archive.probe_stores();
        let Step { context, archive, now_us } = *step;
        let (history, section_count) = (&context.history, archive.settings.object_section_count);
        let Some(root) = history.get_state_root().filter(|_| !is_paused) else { return Ok(0) };
        let count =
            root.root.sections.size.min(history.files.sections.records.len()) / section_count;
        if self.upload_numbers.is_empty() {
            let section_index = history.files.find_section(history.log.get_first_index())?;
            let first_number = section_index / section_count;
            // After corruption, the sections are built again first.
            if section_index == history.files.sections.records.len()
                || !context.is_execution_confirmed()
            {
                return Ok(0);
            }
            self.upload_numbers = vec![first_number; archive.conditions.len()];
            (self.verified_count, self.audit.0) = (first_number, context.incarnation);
        }
        // A turn must end before the next is scheduled, or frequent roots would postpone it forever.
        let is_turn_over =
            archive.list_working().all(|it| self.upload_numbers[it] >= self.certified.0);
        if count > self.certified.0 && is_turn_over {
            // The replicas take turns, so that usually only the first uploads to a shared store.
            self.certified = (count, now_us + u64::from(context.replica()) * 2 * IDLE_INTERVAL_US);
        }
        let max_height = snapshot_height.min(history.files.activity.get_indexed_height());
        let cost = self.upload_next(step)? + self.discard_next(step, max_height)?;
        if cost > 0 { Ok(cost) } else { self.audit_next(step) }
    }

    fn upload_next(&mut self, step: &Step) -> io::Result<u64> {
        let (count, turn_us) = self.certified;
        let lowest =
            step.archive.list_working().map(|destination| self.upload_numbers[destination]).min();
        let Some(number) = lowest.filter(|&number| number < count && step.now_us >= turn_us) else {
            return Ok(0);
        };
        let (sections, mut object) = (step.archive.read_sections(number)?, None);
        for destination in step.archive.list_working() {
            if self.upload_numbers[destination] != number {
                continue;
            }
            let result = match step.archive.check_index(destination, number, &sections) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {
                    let Some(object) = step.build_object(&mut object, &sections)? else { continue };
                    step.write_object(destination, number, object)
                }
                result => result,
            };
            result.unwrap_or_else(|error| step.archive.record_failure(destination, number, &error));
            self.upload_numbers[destination] += u64::from(step.archive.is_working(destination));
        }
        if self.upload_numbers.iter().all(|&upload_number| upload_number > number) {
            let height = sections[sections.len() - 1].totals.height;
            step.archive.archived_height.store(height, Ordering::Relaxed);
        }
        Ok(object.map_or(INDEX_BYTES, |object| object.len() as u64))
    }

    /// Removes the first segment, or verifies the next object that this needs.
    fn discard_next(&mut self, step: &Step, max_height: u64) -> io::Result<u64> {
        let (history, settings) = (&step.context.history, &step.archive.settings);
        let next_start = history.log.find_next_start(settings.local_log_bytes);
        let Some(first_index) = next_start.filter(|&next_start| {
            next_start <= max_height && step.archive.is_sufficient(step.archive.list_working())
        }) else {
            return Ok(0);
        };
        let section_index = history.files.find_section(first_index - 1)?;
        let last_number = section_index / settings.object_section_count;
        let uploaded_count = self.upload_numbers.iter().copied().max().unwrap_or(0);
        if last_number >= uploaded_count
            || LogRepair::has_retained_segments(&*step.context.health.disk)?
        {
            return Ok(0);
        }
        if self.verified_count <= last_number {
            let (is_sufficient, byte_count) = step.verify_copies(self.verified_count)?;
            self.verified_count += u64::from(is_sufficient);
            // After a failure, the next attempt need not follow at once.
            return Ok(byte_count.max(REMOVAL_COST_BYTES) * if is_sufficient { 1 } else { 8 });
        }
        let configuration_index =
            history.files.read_section(section_index)?.totals.configuration_index;
        history.log.discard_before(first_index, configuration_index)?;
        Ok(REMOVAL_COST_BYTES)
    }

    /// Alternates between the known defects, which may have been mended, and all other objects.
    fn audit_next(&mut self, step: &Step) -> io::Result<u64> {
        let (turn, time_us) = self.audit;
        if step.now_us < time_us {
            return Ok(0);
        }
        let interval_us = step.archive.settings.verification_interval_ms * 1000;
        let conditions = step.archive.conditions.iter();
        let defects = Vec::from_iter(
            conditions.flat_map(|mutex| Vec::from_iter(mutex.lock().defects.keys().copied())),
        );
        self.audit = (turn.wrapping_add(1), step.now_us + interval_us);
        let defect = turn.checked_rem(defects.len() as u64).map(|index| defects[index as usize]);
        let numbers = defect.into_iter().chain(turn.checked_rem(self.verified_count));
        numbers.map(|number| Ok(step.verify_copies(number)?.1)).sum()
    }
}

impl Step<'_> {
    /// Returns the object that is in `slot` or can be built, or `None` if its entries are unavailable.
    fn build_object(
        &self,
        slot: &mut Option<Bytes>,
        sections: &[Section],
    ) -> io::Result<Option<Bytes>> {
        if slot.is_none() {
            match build_object(&self.context.history.log, sections) {
                Err(error) if is_archive_error(&error) => return Ok(None),
                result => *slot = Some(result?),
            }
        }
        Ok(slot.clone())
    }

    fn write_object(&self, destination: usize, number: u64, object: Bytes) -> io::Result<()> {
        let result = self
            .archive
            .get_store(destination)
            .write_object(&self.archive.format_name(number), object);
        result.map_err(|error| io::Error::other(format!("cannot store an object: {error}")))
    }

    /// Reads every copy of the object `number`, and restores those that are missing. An altered
    /// copy stays, as evidence. Returns whether the intact ones suffice, and the bytes read.
    fn verify_copies(&self, number: u64) -> io::Result<(bool, u64)> {
        let (sections, name) =
            (self.archive.read_sections(number)?, self.archive.format_name(number));
        let read_copy = |destination| {
            let object = self.archive.get_store(destination).read_object(&name, None)?;
            verify_object(&object, &sections).map(|()| object)
        };
        let results = Vec::from_iter(
            self.archive.list_working().map(|destination| (destination, read_copy(destination))),
        );
        let mut object = results.iter().find_map(|(_, result)| result.as_ref().ok()).cloned();
        let (mut intact, mut byte_count) = (Vec::new(), 0);
        for (destination, mut result) in results {
            if result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
                && let Some(object) = self.build_object(&mut object, &sections)?
            {
                tracing::warn!(name, "restoring a missing copy in the archive");
                result = self
                    .write_object(destination, number, object)
                    .and_then(|()| read_copy(destination));
            }
            match result {
                Ok(object) => {
                    self.archive.conditions[destination].lock().defects.remove(&number);
                    intact.push(destination);
                    byte_count += object.len() as u64;
                }
                Err(error) => self.archive.record_failure(destination, number, &error),
            }
        }
        Ok((self.archive.is_sufficient(intact.into_iter()), byte_count))
    }
}
