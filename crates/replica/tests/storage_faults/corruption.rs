//! Ways to damage a data directory.

use std::sync::Arc;

use zledger_consensus::LogSource;
use zledger_storage::{Disk, Log, MemoryDisk};

use crate::region::LOG_OPTIONS;

#[derive(Clone, Copy, Debug)]
pub enum Corruption {
    FlippedBit,
    /// Two in one byte, which only a peer can restore.
    FlippedBits,
    Truncation,
    Removal,
}

pub fn read_file(disk: &MemoryDisk, name: &str) -> Vec<u8> {
    let file = disk.open(name).unwrap();
    let mut bytes = vec![0; file.get_length().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    bytes
}

/// Corrupts the file at `percent` of its length without trailing zeros.
pub fn corrupt_file(disk: &MemoryDisk, name: &str, corruption: Corruption, percent: usize) {
    let (file, bytes) = (disk.open(name).unwrap(), read_file(disk, name));
    let Some(last_offset) = bytes.iter().rposition(|&byte| byte != 0) else { return };
    let offset = last_offset * percent / 100;
    match corruption {
        Corruption::FlippedBit => file.write_at(offset as u64, &[bytes[offset] ^ 4]).unwrap(),
        Corruption::FlippedBits => file.write_at(offset as u64, &[bytes[offset] ^ 5]).unwrap(),
        Corruption::Truncation => file.set_length(offset as u64).unwrap(),
        Corruption::Removal => disk.remove(name).unwrap(),
    }
    file.sync().unwrap();
    disk.sync_directory().unwrap();
}

/// Returns the segments that have entries. The last one is the active one.
pub fn list_segments(disk: &MemoryDisk) -> Vec<String> {
    let has_entries = |name: &String| read_file(disk, name).iter().skip(512).any(|&byte| byte != 0);
    let names = disk.list().unwrap().into_iter();
    names.filter(|name| name.starts_with("log-")).filter(has_entries).collect()
}

pub fn find_text(bytes: &[u8], text: &str) -> Option<usize> {
    bytes.windows(text.len()).position(|window| window == text.as_bytes())
}

/// Changes the reference of the first transfer, and writes the log again with valid checksums.
pub fn rewrite_first_transfer(disk: &MemoryDisk) {
    let shared: Arc<dyn Disk> = Arc::new(disk.clone());
    let (writer, reader) = Log::open(shared.clone(), LOG_OPTIONS).unwrap();
    let mut entries = reader.read_entries(1, reader.get_last_index() + 1, u64::MAX).unwrap();
    for entry in &mut entries {
        if let Some(offset) = find_text(&entry.payload, "transfer 0000") {
            entry.payload =
                [&entry.payload[..offset], b"T", &entry.payload[offset + 1..]].concat().into();
        }
    }
    remove_files(disk, "log");
    Log::format(&shared).unwrap();
    let (mut new_writer, _) = Log::open(shared, LOG_OPTIONS).unwrap();
    new_writer.append(&writer.get_hard_state(), &entries).unwrap();
    new_writer.sync().unwrap();
}

pub fn remove_files(disk: &MemoryDisk, prefix: &str) {
    let names = disk.list().unwrap();
    names
        .iter()
        .filter(|name| name.starts_with(prefix))
        .for_each(|name| disk.remove(name).unwrap());
}
