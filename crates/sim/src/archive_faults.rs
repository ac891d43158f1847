//! Faults of the archive, which accompany other faults.

use std::sync::atomic::Ordering;

use zledger_replica::MemoryArchive;

use crate::coverage::Counter;
use crate::faults::FaultStep;
use crate::world::{Event, World};

impl World {
    /// May make a destination fail wholly or partly until `until_us`, or corrupt an object that has a
    /// second copy.
    pub fn inject_archive_fault(&mut self, until_us: u64) {
        let stores = &self.scenario.archives;
        if stores.is_empty() || self.random.draw_bool(0.7) {
            return;
        }
        if stores.len() == 1 || self.random.draw_bool(0.5) {
            let store = stores[self.random.draw_index(stores.len())].clone();
            self.fail_store(&store);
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

    fn fail_store(&mut self, store: &MemoryArchive) {
        // Nothing can tell a mount point from a store that no replica has seen yet.
        let is_identified = store.markers.lock().len() == self.genesis.regions().len();
        match self.random.draw_index(5) {
            0 => {
                store.is_read_only.store(true, Ordering::Relaxed);
                self.coverage.count(Counter::ArchiveReadOnly);
            }
            1 if is_identified => {
                store.is_unmounted.store(true, Ordering::Relaxed);
                self.coverage.count(Counter::ArchiveUnmounted);
            }
            2 => {
                let objects = store.objects.lock();
                let name = objects.keys().nth(self.random.draw_index(objects.len().max(1)));
                self.coverage.count_if(name.is_some(), Counter::ArchivedObjectUnreadable);
                *store.unreadable_name.lock() = name.cloned();
            }
            _ => store.is_down.store(true, Ordering::Relaxed),
        }
    }

    pub fn end_archive_outage(&self) {
        for store in &self.scenario.archives {
            for flag in [&store.is_down, &store.is_read_only, &store.is_unmounted] {
                flag.store(false, Ordering::Relaxed);
            }
            *store.unreadable_name.lock() = None;
        }
    }
}
