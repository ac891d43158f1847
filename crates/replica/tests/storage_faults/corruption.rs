//! Ways to damage a data directory.

use std::sync::Arc;

use zledger_consensus::LogSource;
use zledger_storage::{Disk, Log, MemoryDisk, SnapshotReader, SnapshotWriter, find_stream_end};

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

/// Corrupts the file at `percent` of its length without trailing zeros, or of a log's stream.
pub fn corrupt_file(disk: &MemoryDisk, name: &str, corruption: Corruption, percent: usize) {
    let (file, mut bytes) = (disk.open(name).unwrap(), read_file(disk, name));
    if name.starts_with("log-") {
        // Without its copies, damage to the log's end needs a repair too.
        let slots = bytes.split_off(find_stream_end(&bytes));
        file.write_at(bytes.len() as u64, &vec![0; slots.len()]).unwrap();
    }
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
    let has_entries = |name: &String| find_stream_end(&read_file(disk, name)) > 512;
    let names = disk.list().unwrap().into_iter();
    names.filter(|name| name.starts_with("log-")).filter(has_entries).collect()
}

/// Changes the reference of the first transfer, and writes the log again with valid checksums.
pub fn rewrite_first_transfer(disk: &MemoryDisk) {
    rewrite_log(disk, b"transfer 0000", b"Transfer 0000");
}

/// Replaces `old` with `new` in each entry, and writes the log again with valid checksums.
pub fn rewrite_log(disk: &MemoryDisk, old: &[u8], new: &[u8]) {
    let shared: Arc<dyn Disk> = Arc::new(disk.clone());
    let (writer, reader) = Log::open(shared.clone(), LOG_OPTIONS).unwrap();
    let mut entries = reader.read_entries(1, reader.get_last_index() + 1, u64::MAX).unwrap();
    for entry in &mut entries {
        if let Some(offset) = entry.payload.windows(old.len()).position(|window| window == old) {
            entry.payload = [&entry.payload[..offset], new, &entry.payload[offset + old.len()..]]
                .concat()
                .into();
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

/// Flips the bit at `offset` and some of the next 32, so that a CRC-32 over them stays valid.
pub fn forge_bits(disk: &MemoryDisk, name: &str, offset: usize, bit: u32) {
    const CRC_POLYNOMIAL: u64 = 0x01_db71_0641;
    let mut bytes = read_file(disk, name)[offset..offset + 5].to_vec();
    bytes.iter_mut().zip((CRC_POLYNOMIAL << bit).to_le_bytes()).for_each(|(it, mask)| *it ^= mask);
    disk.open(name).unwrap().write_at(offset as u64, &bytes).unwrap();
}

/// Replaces the snapshots by the base, after `edit` has seen its chunks and its trailer.
pub fn rewrite_snapshot(
    disk: &MemoryDisk,
    edit: impl FnOnce(&mut [Vec<u8>], &mut Option<Vec<u8>>),
) {
    let disk: Arc<dyn Disk> = Arc::new(disk.clone());
    let latest = SnapshotReader::open_latest(disk.clone()).unwrap().unwrap();
    let mut reader = latest.open_base(&*disk).unwrap().unwrap_or(latest);
    let mut chunks = Vec::from_iter(std::iter::from_fn(|| reader.read_chunk().unwrap()));
    let mut trailer = reader.read_trailer().unwrap();
    edit(&mut chunks, &mut trailer);
    let names = disk.list().unwrap();
    names.iter().filter(|it| it.starts_with("snapshot-")).for_each(|it| disk.remove(it).unwrap());
    let mut writer = SnapshotWriter::create(disk, reader.height()).unwrap();
    chunks.iter().for_each(|chunk| writer.write_chunk(chunk).unwrap());
    writer.finish_with_trailer(trailer.as_deref()).unwrap();
}
