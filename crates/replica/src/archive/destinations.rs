//! Which destinations work, and which copies suffice to replace the local one.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use super::Archive;
use crate::history::Section;

/// The most defective objects that the status names for one destination.
const MAX_DEFECT_COUNT: usize = 16;

/// What is known to be wrong with one destination.
#[derive(Default)]
pub(super) struct Condition {
    /// While it is set, only a probe calls the store, so that no request waits for a timeout.
    outage: Option<String>,
    /// The cause for each object that is missing or altered.
    pub defects: BTreeMap<u64, String>,
}

impl Archive {
    /// Describes each outage and defect.
    pub fn list_problems(&self) -> Vec<String> {
        let mut problems = Vec::new();
        for (destination, condition) in self.settings.destinations.iter().zip(&self.conditions) {
            let (address, condition) = (destination.store.get_address(), condition.lock());
            let causes = condition.outage.iter().chain(condition.defects.values());
            problems.extend(causes.map(|cause| format!("{address}: {cause}")));
        }
        problems
    }

    pub fn has_outage(&self) -> bool {
        self.list_working().count() < self.conditions.len()
    }

    /// Ends the outage of each store that answers again.
    pub fn probe_stores(&self) {
        for destination in
            (0..self.conditions.len()).filter(|&destination| !self.is_working(destination))
        {
            let error = self.fetch_index(destination, 0).err().filter(|error| !is_defect(error));
            self.conditions[destination].lock().outage = error.map(|error| error.to_string());
        }
    }

    /// Returns whether enough destinations have the object `number`, judged by its index alone.
    pub fn has_sufficient_indexes(&self, number: u64) -> io::Result<bool> {
        let sections = self.read_sections(number)?;
        let has_index = |&destination: &usize| {
            let result = self.check_index(destination, number, &sections);
            result.map_err(|error| self.record_failure(destination, number, &error)).is_ok()
        };
        Ok(self.is_sufficient(self.list_working().filter(has_index)))
    }

    pub(super) fn check_index(
        &self,
        destination: usize,
        number: u64,
        sections: &[Section],
    ) -> io::Result<()> {
        let index = self.fetch_index(destination, number)?;
        sections
            .iter()
            .enumerate()
            .try_for_each(|(page, section)| index.check_section(page, section))
    }

    pub(super) fn is_working(&self, destination: usize) -> bool {
        self.conditions[destination].lock().outage.is_none()
    }

    pub(super) fn list_working(&self) -> impl Iterator<Item = usize> {
        (0..self.conditions.len()).filter(|&destination| self.is_working(destination))
    }

    /// Returns whether copies in all `destinations` allow the removal of the local one.
    pub(super) fn is_sufficient(&self, destinations: impl Iterator<Item = usize>) -> bool {
        let mut domains = BTreeSet::new();
        for destination in destinations.map(|index| &self.settings.destinations[index]) {
            if destination.is_replicated {
                return true;
            }
            domains.extend(destination.store.get_failure_domain());
        }
        domains.len() >= 2
    }

    /// Records the failure of a call about the object `number`, which should exist.
    pub(super) fn record_failure(&self, destination: usize, number: u64, error: &io::Error) {
        let (mut condition, name) = (self.conditions[destination].lock(), self.format_name(number));
        let is_new = if is_defect(error) {
            let cause = match error.kind() {
                io::ErrorKind::NotFound => format!("{name} is missing"),
                _ => format!("{name}: {error}"),
            };
            condition.defects.len() < MAX_DEFECT_COUNT
                && condition.defects.insert(number, cause).is_none()
        } else {
            condition.outage.replace(error.to_string()).is_none()
        };
        if is_new {
            let address = self.get_store(destination).get_address();
            tracing::error!(%error, address, name, "the archive has failed");
        }
        self.discard_index(destination, number);
    }
}

/// Returns whether `error` is about one object, in a store that works.
fn is_defect(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::InvalidData)
}
