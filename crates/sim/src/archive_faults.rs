//! Faults of the archive, which accompany other faults.

use std::sync::atomic::Ordering;

use crate::coverage::Counter;
use crate::faults::FaultStep;
use crate::world::{Event, World};

impl World {
    /// May take a destination down until `until_us`, or corruption an object that has a second
    /// copy.
    pub fn inject_archive_fault(&mut self, until_us: u64) {
        let stores = &self.scenario.archives;
        if stores.is_empty() || self.random.draw_bool(0.7) {
            return;
        }
        if stores.len() == 1 || self.random.draw_bool(0.5) {
            stores[self.random.draw_index(stores.len())].is_down.store(true, Ordering::Relaxed);
            self.coverage.count(Counter::ArchiveOutage);
            return self.schedule_event(until_us, Event::Fault(FaultStep::EndArchiveOutage));
        }
        // Reads try the first destination first, and the second stays intact.
        let mut objects = stores[0].objects.lock();
        let index = self.random.draw_index(objects.len().max(1));
        let Some(name) = objects.keys().nth(index).cloned() else { return };
        let mut bytes = objects.remove(&name).expect("it was listed").to_vec();
        if self.random.draw_bool(0.5) {
            // Most of the index is padding.
            let offsets =
                if self.random.draw_bool(0.5) { 0..=99 } else { 8192..=bytes.len() as u64 - 1 };
            bytes[self.random.draw_uniform(offsets) as usize] ^= 1;
            objects.insert(name, bytes.into());
        }
        self.coverage.count(Counter::ArchivedObjectLost);
    }

    pub fn end_archive_outage(&self) {
        self.scenario
            .archives
            .iter()
            .for_each(|store| store.is_down.store(false, Ordering::Relaxed));
    }
}
