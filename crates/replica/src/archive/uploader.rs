//! Keeps one destination complete: it identifies the store, checks that it has each object, uploads
//! those that it lacks, and verifies old ones.

use std::io;

use bytes::Bytes;
use zledger_merkle::hash_leaf;

use super::archiver::{IDLE_INTERVAL_US, ObjectCounts, Step, Task};
use super::destinations::MAX_DEFECT_COUNT;
use super::object::{INDEX_BYTES, ObjectEncoder, ObjectIndex, create_alteration_error};
use super::store_record::{StoreRecord, read_marker};
use super::stored_object::{Generations, StoredObject};
use super::{StoreError, is_archive_error};
use crate::restore::find_loss_height;

/// About a second of calls to a remote store.
const STEP_OBJECT_COUNT: u64 = 32;
/// A start checks this many of the recorded objects again, which have about 64 GiB.
const RECHECKED_OBJECT_COUNT: u64 = 4096;
/// The record is written after this many further objects.
const RECORD_INTERVAL: u64 = 256;
const RETRY_INTERVAL_US: u64 = 2_000_000;

pub(super) struct Uploader {
    destination: usize,
    /// The id of the store that the destination's condition describes.
    store_id: Option<Bytes>,
    /// The store has had all objects before this one. If it lacks one, it may have lost others.
    seen_count: u64,
    /// Whether the store had every removed block at the last step.
    is_complete: bool,
    /// The number of objects for which this replica's turn has come.
    due_count: u64,
    /// A higher number, and the time of its turn.
    next_turn: Option<(u64, u64)>,
    /// The end of the pause after a refused write.
    retry_us: u64,
    /// The number of background verifications, and the time of the next.
    audit: (u64, u64),
}

enum Failure {
    Local(io::Error),
    Read(StoreError),
    /// The store refuses writes, or may not get any.
    Write(String),
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::Local(error)
    }
}

impl From<StoreError> for Failure {
    fn from(error: StoreError) -> Self {
        Self::Read(error)
    }
}

impl Task for Uploader {
    fn run_step(&mut self, step: &Step) -> io::Result<u64> {
        let archive = step.archive;
        if !archive.is_working(self.destination) {
            archive.probe_store(self.destination);
        }
        if step.is_paused || step.now_us < self.retry_us || !archive.is_working(self.destination) {
            return Ok(0);
        }
        let Some(counts) = step.count_objects()? else { return Ok(0) };
        let result = self.update_store(step, counts);
        let condition = &archive.conditions[self.destination];
        let complete_count = condition.lock().count_complete_objects();
        self.seen_count = self.seen_count.max(complete_count);
        let is_complete = counts.removed > 0 && complete_count >= counts.removed;
        if !std::mem::replace(&mut self.is_complete, is_complete) && is_complete {
            let address = archive.get_store(self.destination).get_address();
            tracing::info!(address, "the archive destination has every removed block");
        }
        let complete_height = archive.read_last_height(complete_count)?;
        condition.lock().complete_height = complete_height;
        match result {
            // The uploaders share one budget.
            Ok(cost) => return Ok(cost * archive.conditions.len() as u64),
            Err(Failure::Local(error)) => return Err(error),
            Err(Failure::Read(error @ StoreError::Unavailable(_))) => {
                archive.record_outage(self.destination, &error);
                return Ok(0);
            }
            Err(Failure::Read(error)) => {
                archive.record_write_problem(self.destination, error.to_string())
            }
            Err(Failure::Write(cause)) => archive.record_write_problem(self.destination, cause),
        }
        self.retry_us = step.now_us + RETRY_INTERVAL_US;
        Ok(0)
    }
}

impl Uploader {
    pub fn new(destination: usize) -> Self {
        Self {
            destination,
            store_id: None,
            seen_count: 0,
            is_complete: false,
            due_count: 0,
            next_turn: None,
            retry_us: 0,
            audit: (0, 0),
        }
    }

    fn update_store(&mut self, step: &Step, counts: ObjectCounts) -> Result<u64, Failure> {
        // The replicas take turns, so that usually only the first uploads to a shared store.
        if counts.certified > self.due_count {
            let turn_us = step.now_us + u64::from(step.context.replica()) * 2 * IDLE_INTERVAL_US;
            self.next_turn.get_or_insert((counts.certified, turn_us));
        }
        if let Some((count, _)) = self.next_turn.take_if(|turn| turn.1 <= step.now_us) {
            self.due_count = count;
        }
        let condition = &step.archive.conditions[self.destination];
        let (defect_number, has_unchecked) = {
            let condition = condition.lock();
            let due_defects = condition.defects.iter().filter(|(_, it)| it.retry.1 <= step.now_us);
            let defect_number = due_defects.min_by_key(|(_, it)| it.retry.1).map(|it| *it.0);
            (defect_number, condition.checked_count < self.due_count)
        };
        let is_audit_due = step.now_us >= self.audit.1 && counts.removed > 0;
        if self.store_id.is_some() && defect_number.is_none() && !has_unchecked && !is_audit_due {
            return Ok(0);
        }
        let record = self.identify_store(step, counts)?;
        let mut cost = 0;
        if let Some(number) = defect_number {
            cost += self.retry_defect(step, number, counts)?;
        }
        if is_audit_due {
            let number = step.context.incarnation.wrapping_add(self.audit.0) % counts.removed;
            let interval_us = step.archive.settings.verification_interval_ms * 1000;
            self.audit = (self.audit.0 + 1, step.now_us + interval_us);
            step.archive.probe_speed(self.destination);
            cost += step.archive.check_object(self.destination, number, true)?.unwrap_or(0);
        }
        cost += self.check_next_objects(step)?;
        let object_count = self.seen_count.min(counts.removed);
        if !(record.object_count..record.object_count + RECORD_INTERVAL).contains(&object_count) {
            let file_name = StoreRecord::format_file_name(step.archive, self.destination);
            StoreRecord { object_count, ..record }.save(&*step.context.health.disk, &file_name)?;
        }
        Ok(cost)
    }

    /// Fails unless the store at the destination's address is the recorded one, or can replace it.
    fn identify_store(
        &mut self,
        step: &Step,
        counts: ObjectCounts,
    ) -> Result<StoreRecord, Failure> {
        let (archive, disk) = (step.archive, &*step.context.health.disk);
        let (store, name) = (archive.get_store(self.destination), archive.format_marker_name());
        let condition = &archive.conditions[self.destination];
        let id = read_marker(store, &name)?;
        let file_name = StoreRecord::format_file_name(archive, self.destination);
        let record = match StoreRecord::load(disk, &file_name) {
            Some(record) if id.as_ref() == Some(&record.id) => record,
            old_record => {
                (self.store_id, condition.lock().checked_count) = (None, 0);
                if old_record.is_some() && !self.has_last_removed_object(step, counts)? {
                    return Err(Failure::Write(format!(
                        "it is another store than before, because {name} is absent or differs. \
                         Mount it, or if it was replaced, remove {file_name} from the data directory"
                    )));
                }
                let id = id.map_or_else(|| self.create_marker(step), Ok)?;
                let record = StoreRecord { id, object_count: 0 };
                record.save(disk, &file_name)?;
                record
            }
        };
        if self.store_id.replace(record.id.clone()).is_none() {
            self.seen_count = record.object_count.min(counts.removed);
            let mut condition = condition.lock();
            condition.checked_count = self.seen_count.saturating_sub(RECHECKED_OBJECT_COUNT);
            condition.write_problem = None;
        }
        Ok(record)
    }

    fn has_last_removed_object(&self, step: &Step, counts: ObjectCounts) -> Result<bool, Failure> {
        let Some(number) = counts.removed.checked_sub(1) else { return Ok(false) };
        let sections = step.archive.read_sections(number)?;
        let is_match = |index: &ObjectIndex| index.has_sections(&sections);
        Ok(step.archive.search_store(self.destination, number, is_match)?.has_match)
    }

    /// Returns the id of the marker, which another replica may have created first.
    fn create_marker(&self, step: &Step) -> Result<Bytes, Failure> {
        let (store, name) =
            (step.archive.get_store(self.destination), step.archive.format_marker_name());
        let seed = format!("{} {} {}", step.context.incarnation, step.now_us, store.get_address());
        let id = Bytes::from(format!("{}\n", hash_leaf(seed.as_bytes())));
        let result = store.write_object(&name, id.len() as u64, &mut std::iter::once(id));
        read_marker(store, &name)?.ok_or_else(|| {
            describe_write_failure(&result.err().unwrap_or(StoreError::Missing(name)))
        })
    }

    /// Returns the cost in bytes. It ends after an upload.
    fn check_next_objects(&mut self, step: &Step) -> Result<u64, Failure> {
        let (condition, mut cost) = (&step.archive.conditions[self.destination], 0);
        while cost < STEP_OBJECT_COUNT * INDEX_BYTES && step.archive.is_working(self.destination) {
            let number = match &*condition.lock() {
                it if it.checked_count >= self.due_count => break,
                it if it.defects.len() >= MAX_DEFECT_COUNT => break,
                it => it.checked_count,
            };
            cost += self.restore_object(step, number, false)?;
            let mut condition = condition.lock();
            condition.checked_count += u64::from(condition.checked_count == number);
        }
        Ok(cost)
    }

    /// Returns the cost in bytes. The pause doubles with each attempt, up to that of the audit.
    fn retry_defect(
        &mut self,
        step: &Step,
        number: u64,
        counts: ObjectCounts,
    ) -> Result<u64, Failure> {
        let mut condition = step.archive.conditions[self.destination].lock();
        // A read without sections can overshoot.
        if number >= counts.certified {
            condition.defects.remove(&number);
            return Ok(0);
        }
        if let Some(defect) = condition.defects.get_mut(&number) {
            let max_delay_us = step.archive.settings.verification_interval_ms * 1000;
            let delay_us = max_delay_us.min(IDLE_INTERVAL_US << defect.retry.0.min(16));
            defect.retry = (defect.retry.0 + 1, step.now_us + delay_us);
        }
        drop(condition);
        self.restore_object(step, number, true)
    }

    /// Uploads the object `number` if the store lacks it, and verifies all of it if `is_full`.
    /// Records a failed read as a defect. Returns the cost in bytes.
    fn restore_object(&mut self, step: &Step, number: u64, is_full: bool) -> Result<u64, Failure> {
        let (archive, mut cost) = (step.archive, INDEX_BYTES);
        let result = self.obtain_object(step, number, &mut cost).and_then(|object| match is_full {
            true => Ok(object.verify_contents(archive.get_store(self.destination))?),
            false => Ok(0),
        });
        match result {
            Ok(verified_bytes) => {
                let mut condition = archive.conditions[self.destination].lock();
                // An intact index disproves only an absence.
                if condition.defects.get(&number).is_some_and(|it| is_full || it.error.is_absence())
                {
                    condition.defects.remove(&number);
                }
                if condition.defects.is_empty() && condition.checked_count + 1 >= self.due_count {
                    condition.write_problem = None;
                }
                Ok(cost + verified_bytes)
            }
            Err(Failure::Read(error)) => {
                // As a defect, an object on which the store hangs is not read again at once.
                archive.record_failure(self.destination, number, &error);
                archive.record_defect(self.destination, number, &error);
                Ok(cost)
            }
            Err(failure) => Err(failure),
        }
    }

    /// Returns the store's copy of the object `number`, after an upload if it has none.
    fn obtain_object(
        &mut self,
        step: &Step,
        number: u64,
        cost: &mut u64,
    ) -> Result<StoredObject, Failure> {
        let (archive, destination) = (step.archive, self.destination);
        let sections = archive.read_sections(number)?;
        let search = || archive.search_store(destination, number, |it| it.has_sections(&sections));
        let generations = search()?;
        if let Ok(object) = generations.get_match() {
            return Ok(object.clone());
        }
        let name = generations.find_free_name()?;
        if number < self.seen_count {
            (self.seen_count, archive.conditions[destination].lock().checked_count) = (0, 0);
        }
        for object in &generations.objects {
            *cost += self.verify_abandoned_object(step, number, object)?;
        }
        let convert_error = |error| convert_source_error(error, &generations);
        let mut encoder =
            ObjectEncoder::new(&step.context.history.log, &sections).map_err(convert_error)?;
        *cost += encoder.size;
        let result = archive.get_store(destination).write_object(&name, encoder.size, &mut encoder);
        encoder.error.map_or(Ok(()), Err).map_err(convert_error)?;
        if result.is_ok() {
            archive.conditions[destination].lock().write_problem = None;
        }
        // Another replica may have been first, and a store can close the connection for that.
        match (search()?.get_match(), result) {
            (Err(_), Err(error)) => Err(describe_write_failure(&error)),
            (object, _) => Ok(object?.clone()),
        }
    }

    /// Fails unless `object`, which is not this log's object `number`, can be of a history that the
    /// region has given up. Returns the number of bytes read.
    fn verify_abandoned_object(
        &self,
        step: &Step,
        number: u64,
        object: &StoredObject,
    ) -> Result<u64, Failure> {
        let (history, first_height) = (&step.context.history, object.index.first_height);
        let index = history.files.find_section(first_height)?;
        let is_misplaced = index < history.files.sections.records.len()
            && index != number * step.archive.get_object_section_count()
            && object.index.has_section(0, &history.files.read_section(index)?);
        if is_misplaced || find_loss_height(history, 0, step.context.get_stored_height())? == 0 {
            let cause = "it has other blocks than the log";
            return Err(create_alteration_error(&object.name, cause).into());
        }
        let byte_count = object.verify_contents(step.archive.get_store(self.destination))?;
        tracing::info!(object.name, "keeping an object of a history that a restore gave up");
        Ok(byte_count)
    }
}

/// If no destination supplies the entries for an upload, the object's absence stays the finding.
fn convert_source_error(error: io::Error, generations: &Generations) -> Failure {
    if is_archive_error(&error) { generations.describe_mismatch().into() } else { error.into() }
}

fn describe_write_failure(error: &StoreError) -> Failure {
    Failure::Write(format!("it refuses an upload: {error}"))
}
