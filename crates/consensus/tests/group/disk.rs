//! An in-memory log that holds only durable state.

use std::cell::RefCell;
use std::io;
use std::rc::Rc;

use zledger_consensus::{DiskOrigin, Entry, Epoch, HardState, LogPosition, LogSource, WriteBatch};

#[derive(Clone)]
pub struct Disk {
    pub origin: DiskOrigin,
    pub epoch: Epoch,
    pub hard_state: HardState,
    pub entries: Vec<Entry>,
    pub read_byte_count: usize,
    pub is_unreadable: bool,
}

impl Disk {
    pub fn format(origin: DiskOrigin) -> Self {
        let (epoch, hard_state, entries) = Default::default();
        Self { origin, epoch, hard_state, entries, read_byte_count: 0, is_unreadable: false }
    }

    pub fn write(&mut self, batch: WriteBatch) {
        if let Some(first) = batch.entries.first() {
            assert!(first.index <= self.entries.len() as u64 + 1, "write leaves a gap");
            self.entries.truncate(first.index as usize - 1);
        }
        self.entries.extend(batch.entries);
        self.hard_state = batch.hard_state;
        assert!(self.hard_state.commit_index <= self.entries.len() as u64);
    }

    pub fn find_last_commit(&self) -> Option<LogPosition> {
        let entry = &self.entries[self.hard_state.commit_index.checked_sub(1)? as usize];
        Some(LogPosition { term: entry.term, index: entry.index })
    }

    fn check_readable(&self) -> io::Result<()> {
        if self.is_unreadable { Err(io::Error::other("injected read error")) } else { Ok(()) }
    }
}

#[derive(Clone)]
pub struct SharedDisk(pub Rc<RefCell<Disk>>);

impl LogSource for SharedDisk {
    fn read_entries(&self, first: u64, end: u64, max_bytes: u64) -> io::Result<Vec<Entry>> {
        let mut disk = self.0.borrow_mut();
        disk.check_readable()?;
        let mut byte_count = 0;
        let range = disk.entries[first as usize - 1..end as usize - 1].iter();
        let fitting = range.take_while(|entry| {
            byte_count += entry.payload.len() as u64;
            entry.index == first || byte_count <= max_bytes
        });
        let entries: Vec<Entry> = fitting.cloned().collect();
        disk.read_byte_count += entries.iter().map(|entry| entry.payload.len()).sum::<usize>();
        Ok(entries)
    }

    fn get_term(&self, index: u64) -> io::Result<u64> {
        let disk = self.0.borrow();
        disk.check_readable()?;
        Ok(disk.entries[index as usize - 1].term)
    }
}
