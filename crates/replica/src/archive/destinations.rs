//! Which destinations work, and which copies suffice to replace the local one.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use super::slow_reads::SlowRead;
use super::store_record::read_marker;
use super::{Archive, StoreError};

/// The most defective objects that the status names for one destination.
const MAX_LISTED_DEFECT_COUNT: usize = 16;
/// An uploader checks no further objects while its destination has this many defects.
pub(super) const MAX_DEFECT_COUNT: usize = 1024;

/// What is known about one destination.
#[derive(Default)]
pub(super) struct Condition {
    /// While it is set, only a probe calls the store, so that no request waits for a timeout.
    outage: Option<String>,
    /// Why the store gets no further objects. It does not affect reads.
    pub write_problem: Option<String>,
    /// By object number.
    pub defects: BTreeMap<u64, Defect>,
    /// Each object before this one was found in the identified store, or is among `defects`.
    pub checked_count: u64,
    /// The last height of the objects of [`Self::count_complete_objects`].
    pub complete_height: u64,
}

/// An object that a destination should have, and does not supply.
pub(super) struct Defect {
    pub error: StoreError,
    /// The number of failed attempts to restore it, and the time of the next.
    pub retry: (u32, u64),
}

impl Condition {
    /// Returns the number of the first object that the store is not known to have.
    pub fn count_complete_objects(&self) -> u64 {
        self.defects.keys().next().map_or(u64::MAX, |&number| number).min(self.checked_count)
    }
}

impl Archive {
    /// Describes each outage, refusal of writes, slow read and defect.
    pub fn list_problems(&self) -> Vec<String> {
        let mut problems = Vec::new();
        for (destination, condition) in self.conditions.iter().enumerate() {
            let slowness =
                self.slow_reads[destination].lock().as_ref().map(SlowRead::describe_problem);
            let (address, condition) =
                (self.get_store(destination).get_address(), condition.lock());
            let defects = condition.defects.values().take(MAX_LISTED_DEFECT_COUNT);
            let causes = condition.outage.iter().chain(&condition.write_problem).cloned();
            let causes =
                causes.chain(slowness).chain(defects.map(|defect| defect.error.to_string()));
            problems.extend(causes.map(|cause| format!("{address}: {cause}")));
        }
        problems.dedup();
        problems
    }

    /// Returns the height up to which every destination is known to have all blocks.
    pub fn get_archived_height(&self) -> u64 {
        self.conditions.iter().map(|it| it.lock().complete_height).min().unwrap_or(0)
    }

    /// Ends the outage of each store that answers again. Returns whether there was any outage.
    pub fn probe_stores(&self) -> bool {
        let failed = Vec::from_iter((0..self.conditions.len()).filter(|&it| !self.is_working(it)));
        failed.iter().for_each(|&destination| self.probe_store(destination));
        !failed.is_empty()
    }

    /// Any answer ends the outage, also a refusal, which concerns only its object.
    pub(super) fn probe_store(&self, destination: usize) {
        let outage = match read_marker(self.get_store(destination), &self.format_marker_name()) {
            Err(StoreError::Unavailable(cause)) => Some(cause),
            _ => None,
        };
        self.conditions[destination].lock().outage = outage;
    }

    /// Returns whether any destination has the object `number`, judged by its index alone.
    pub fn has_object(&self, number: u64) -> io::Result<bool> {
        for destination in self.list_readable(number) {
            if self.check_object(destination, number, false)?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Compares the object `number` with its sections: all of it if `is_full`, or else its index.
    /// Returns the size of the compared pages, or `None` after it has recorded a failure.
    pub(super) fn check_object(
        &self,
        destination: usize,
        number: u64,
        is_full: bool,
    ) -> io::Result<Option<u64>> {
        let sections = self.read_sections(number)?;
        let check = || {
            let generations =
                self.search_store(destination, number, |index| index.has_sections(&sections))?;
            let object = generations.get_match()?;
            if is_full { object.verify_contents(self.get_store(destination)) } else { Ok(0) }
        };
        Ok(check().map_err(|error| self.record_failure(destination, number, &error)).ok())
    }

    pub(super) fn is_working(&self, destination: usize) -> bool {
        self.conditions[destination].lock().outage.is_none()
    }

    /// Returns the destinations that a read of the object `number` tries, in order.
    pub(super) fn list_readable(&self, number: u64) -> Vec<usize> {
        let mut working =
            Vec::from_iter((0..self.conditions.len()).filter(|&it| self.is_working(it)));
        working.sort_by_cached_key(|&it| {
            let is_slow = self.is_slow(it);
            (self.conditions[it].lock().defects.contains_key(&number), is_slow)
        });
        working
    }

    /// Returns whether copies in all `destinations` allow the removal of the local one.
    pub(super) fn is_sufficient(&self, destinations: &[usize]) -> bool {
        let destinations = destinations.iter().map(|&index| &self.settings.destinations[index]);
        let domains = destinations.clone().flat_map(|it| it.store.get_failure_domain());
        destinations.clone().any(|it| it.is_replicated) || BTreeSet::from_iter(domains).len() >= 2
    }

    /// Records the failure of a read of the object `number`, which should exist.
    pub(super) fn record_failure(&self, destination: usize, number: u64, error: &StoreError) {
        match error {
            StoreError::Unavailable(_) => self.record_outage(destination, error),
            _ => self.record_defect(destination, number, error),
        }
        self.discard_index(destination, number);
    }

    pub(super) fn record_outage(&self, destination: usize, error: &StoreError) {
        if self.conditions[destination].lock().outage.replace(error.to_string()).is_none() {
            self.log_failure(destination, error);
        }
    }

    pub(super) fn record_defect(&self, destination: usize, number: u64, error: &StoreError) {
        let mut condition = self.conditions[destination].lock();
        if let Some(defect) = condition.defects.get_mut(&number) {
            defect.error = error.clone();
        } else if condition.defects.len() < MAX_DEFECT_COUNT {
            condition.defects.insert(number, Defect { error: error.clone(), retry: (0, 0) });
            self.log_failure(destination, error);
        } else {
            // The uploader finds it again.
            condition.checked_count = condition.checked_count.min(number);
        }
    }

    pub(super) fn record_write_problem(&self, destination: usize, cause: String) {
        if self.conditions[destination].lock().write_problem.replace(cause.clone()).is_none() {
            self.log_failure(destination, &cause);
        }
    }

    fn log_failure(&self, destination: usize, error: &dyn std::fmt::Display) {
        let address = self.get_store(destination).get_address();
        tracing::error!(%error, address, "the archive has failed");
    }
}
