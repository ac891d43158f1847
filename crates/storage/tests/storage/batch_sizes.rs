//! Faults at every operation and sector of each way to commit a batch: copied to a slot, or written
//! once and confirmed by a second sync.

use std::io;
use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use zledger_consensus::{Entry, HardState, LogSource};
use zledger_storage::{
    Disk, Fault, FileSystemDisk, Log, LogOptions, LogRepair, LogWriter, MemoryDisk, RepairStep,
    Salvage, find_stream_end,
};

use crate::destroyed_sectors::PHYSICAL_SECTOR_SIZE;
use crate::support::*;

/// Its slots have 32 KiB, and so could hold every batch of [`ENTRY_SIZES`].
const OPTIONS: LogOptions = LogOptions {
    initial_segment_bytes: 1100 << 10,
    max_segment_bytes: 1100 << 10,
    max_open_segments: 2,
};
const MAX_COPY_BYTES: u64 = 12_000;
/// Small, medium and large batches, each after each.
const ENTRY_SIZES: [usize; 10] = [300, 2500, 9000, 8000, 14_000, 15_000, 700, 13_000, 6000, 3000];
const SEGMENT_NAME: &str = "log-0000000000";

fn create_entry(index: usize) -> Entry {
    let payload = vec![index as u8 + 1; ENTRY_SIZES[index]].into();
    Entry { index: index as u64 + 1, term: 1, payload, ..Entry::default() }
}

fn commit_entry(writer: &mut LogWriter, entry: Entry) -> io::Result<()> {
    writer.append(&HardState { term: 1, ..HardState::default() }, &[entry])?;
    writer.sync()
}

/// Returns a log with the first `batch_count` batches of [`ENTRY_SIZES`].
fn create_log(batch_count: usize) -> (MemoryDisk, LogWriter) {
    let disk = MemoryDisk::new();
    Log::format(&share_disk(&disk)).unwrap();
    let (mut writer, _) = Log::open(share_disk(&disk), OPTIONS).unwrap();
    writer.set_max_copy_bytes(MAX_COPY_BYTES);
    (0..batch_count).for_each(|index| commit_entry(&mut writer, create_entry(index)).unwrap());
    (disk, writer)
}

/// Opens the log, verifies its entries and returns their number.
fn count_entries(disk: &MemoryDisk) -> io::Result<usize> {
    let (_, reader) = Log::open(share_disk(disk), OPTIONS)?;
    let entries = reader.read_entries(1, reader.get_last_index() + 1, u64::MAX)?;
    assert!(entries.iter().cloned().eq((0..entries.len()).map(create_entry)));
    Ok(entries.len())
}

#[test]
fn batch_above_the_copy_limit_is_written_once() {
    let (disk, mut writer) = create_log(0);
    for (index, size) in ENTRY_SIZES.map(|size| size as u64).into_iter().enumerate() {
        let (earlier_bytes, earlier_sync_count) = (disk.get_written_bytes(), disk.get_sync_count());
        commit_entry(&mut writer, create_entry(index)).unwrap();
        let written_bytes = disk.get_written_bytes() - earlier_bytes;
        let sync_count = disk.get_sync_count() - earlier_sync_count;
        if size > MAX_COPY_BYTES {
            assert!(sync_count == 2 && written_bytes < size + 6000, "{size}: {written_bytes}");
        } else {
            assert!(sync_count == 1 && written_bytes > 2 * size, "{size}: {written_bytes}");
        }
    }
}

#[test]
fn power_loss_at_every_operation_keeps_acknowledged_batches() {
    let mut kept_counts = [0; 2];
    for index in 0..ENTRY_SIZES.len() {
        for (operation_count, seed) in (0..=4).flat_map(|it| (0..12).map(move |seed| (it, seed))) {
            let (disk, mut writer) = create_log(index);
            disk.set_fault(Some(Fault::FailAfter(operation_count)));
            let is_acknowledged = commit_entry(&mut writer, create_entry(index)).is_ok();
            assert!(is_acknowledged || operation_count < 4);
            let destroyed_count = disk.destroy_unsynced_sectors(seed, seed as usize % 2);
            disk.crash(seed + 100 * index as u64);
            let label = format!("batch {index}, {operation_count} operations, seed {seed}");
            let entry_count = count_entries(&disk).unwrap_or_else(|error| {
                assert_eq!(destroyed_count, 1, "{label}: {error}");
                let salvage = Salvage::scan(share_disk(&disk)).unwrap();
                assert!(!salvage.has_lost_tail(), "{label}: {error}");
                let mut repair = LogRepair::begin(salvage, OPTIONS).unwrap();
                while repair.run_step().unwrap() == RepairStep::Copied {}
                repair.finish().unwrap();
                count_entries(&disk).unwrap()
            });
            assert!(entry_count >= index + usize::from(is_acknowledged), "{label}");
            kept_counts[entry_count - index] += usize::from(!is_acknowledged);
        }
    }
    assert!(kept_counts.iter().all(|&count| count > 20), "{kept_counts:?}");
}

/// Applies `damage` to a copy of each log and each `step` bytes of its last batch, and asserts that
/// the batch is restored or reported as lost.
fn assert_damage_is_detected(step: usize, damage: impl Fn(&MemoryDisk, usize)) {
    let (mut start, mut lost_count, mut restored_count) = (512, 0, 0);
    for batch_count in 1..=ENTRY_SIZES.len() {
        let (original, _) = create_log(batch_count);
        let end = find_stream_end(&read_file(&original, SEGMENT_NAME));
        for offset in (start / step * step..end).step_by(step) {
            let disk = original.deep_copy();
            damage(&disk, offset);
            let label = format!("{batch_count} batches, offset {offset}");
            if let Ok(entry_count) = count_entries(&disk) {
                assert_eq!(entry_count, batch_count, "{label}");
                restored_count += 1;
                continue;
            }
            assert!(ENTRY_SIZES[batch_count - 1] as u64 > MAX_COPY_BYTES, "{label}");
            assert_corruption(count_entries(&disk), SEGMENT_NAME);
            assert!(Salvage::scan(share_disk(&disk)).unwrap().has_lost_tail(), "{label}");
            lost_count += 1;
        }
        start = end - 512;
    }
    assert!(lost_count > 0 && restored_count > 0, "{lost_count}, {restored_count}");
}

#[test]
fn zeroed_sector_of_an_acknowledged_batch_is_no_torn_tail() {
    assert_damage_is_detected(512, |disk, offset| {
        disk.open(SEGMENT_NAME).unwrap().write_at(offset as u64, &[0; 512]).unwrap();
    });
}

#[test]
fn zeroed_suffix_of_an_acknowledged_batch_is_no_torn_tail() {
    assert_damage_is_detected(512, |disk, offset| {
        disk.open(SEGMENT_NAME).unwrap().write_at(offset as u64, &[0; 32_768]).unwrap();
    });
}

#[test]
fn destroyed_sector_of_an_acknowledged_batch_is_no_torn_tail() {
    assert_damage_is_detected(PHYSICAL_SECTOR_SIZE, |disk, offset| {
        let file = disk.open(SEGMENT_NAME).unwrap();
        file.write_at(offset as u64, &[0xa5; PHYSICAL_SECTOR_SIZE]).unwrap();
    });
}

#[test]
fn unreadable_sector_of_an_acknowledged_batch_is_no_torn_tail() {
    assert_damage_is_detected(PHYSICAL_SECTOR_SIZE, |disk, offset| {
        disk.make_unreadable(SEGMENT_NAME, offset).unwrap();
    });
}

#[test]
fn transient_read_error_in_the_last_batch_or_a_slot_loses_nothing() {
    for batch_count in 1..=ENTRY_SIZES.len() {
        let (original, _) = create_log(batch_count);
        let bytes = read_file(&original, SEGMENT_NAME);
        let end = find_stream_end(&bytes);
        let start = end.saturating_sub(ENTRY_SIZES[batch_count - 1] + 1024);
        let stream_offsets = (start..end).step_by(PHYSICAL_SECTOR_SIZE).chain([end - 1]);
        let slot_offsets = [bytes.len() - (64 << 10), bytes.len() - (32 << 10)];
        for (offset, slot_offset) in stream_offsets.flat_map(|it| slot_offsets.map(|s| (it, s))) {
            let disk = original.deep_copy();
            disk.make_unreadable(SEGMENT_NAME, offset).unwrap();
            disk.make_unreadable(SEGMENT_NAME, slot_offset).unwrap();
            let label = format!("{batch_count} batches, offsets {offset} and {slot_offset}");
            assert!(count_entries(&disk).ok().is_none_or(|it| it == batch_count), "{label}");
            disk.clear_read_errors();
            assert_eq!(count_entries(&disk).unwrap(), batch_count, "{label}");
        }
    }
}

#[test]
fn slots_of_the_next_segment_fit_the_copy_limit() {
    let (disk, mut writer) = create_log(0);
    writer.set_max_copy_bytes(8000);
    let payload = vec![1; OPTIONS.max_segment_bytes as usize].into();
    commit_entry(&mut writer, Entry { payload, ..create_entry(0) }).unwrap();
    let name = disk.list().unwrap().pop().unwrap();
    let gap_and_slot_bytes = read_file(&disk, &name).len() as u64 - OPTIONS.max_segment_bytes;
    assert_eq!(gap_and_slot_bytes, (32 << 10) + 2 * (16 << 10));

    let earlier_sync_count = disk.get_sync_count();
    let entries =
        [2, 3].map(|index| Entry { index, payload: vec![2; 7900].into(), ..create_entry(0) });
    entries.iter().for_each(|entry| commit_entry(&mut writer, entry.clone()).unwrap());
    assert_eq!(disk.get_sync_count() - earlier_sync_count, 2);
    disk.open(&name).unwrap().write_at(8192, &[0; 8192]).unwrap();
    let (_, reader) = Log::open(share_disk(&disk), OPTIONS).unwrap();
    assert_eq!(reader.read_entries(2, 4, u64::MAX).unwrap(), entries);
}

#[test]
fn buffered_and_direct_commits_alternate_on_real_files() {
    // The default temporary directory may be in memory, where no write is direct.
    let directory = tempfile::tempdir_in("/var/tmp").unwrap();
    let disk: Arc<dyn Disk> = Arc::new(FileSystemDisk::new(directory.path()).unwrap());
    Log::format(&disk).unwrap();
    let (mut writer, reader) = Log::open(disk.clone(), OPTIONS).unwrap();
    writer.set_max_copy_bytes(MAX_COPY_BYTES);
    let (rng, mut entries) = (&mut SmallRng::seed_from_u64(0), Vec::new());
    for index in 1..=400 {
        let max_size = *[600, 600, 5000, 30_000].choose(rng).unwrap();
        let payload = generate_bytes(rng, max_size).into();
        entries.push(Entry { index, payload, ..create_entry(0) });
        commit_entry(&mut writer, entries[index as usize - 1].clone()).unwrap();
        let start = index.saturating_sub(3);
        let recent_entries = reader.read_entries(start + 1, index + 1, u64::MAX).unwrap();
        assert!(recent_entries == entries[start as usize..], "entry {index}");
    }
    assert!(disk.list().unwrap().len() > 1);
    let (writer, reader) = Log::open(disk, OPTIONS).unwrap();
    assert_eq!(writer.get_restored_damage(), None);
    assert!(reader.read_entries(1, 401, u64::MAX).unwrap() == entries);
}
