//! The segments that are zero-filled ahead of a burst.

use zledger_consensus::{Entry, HardState};
use zledger_storage::{Disk, Fault, Log, LogOptions, LogReader, LogWriter, MemoryDisk};

use crate::support::*;

const SEGMENT_BYTES: u64 = 4 << 20;
const OPTIONS: LogOptions = LogOptions {
    initial_segment_bytes: SEGMENT_BYTES,
    max_segment_bytes: SEGMENT_BYTES,
    max_open_segments: 2,
};

fn create_log() -> (MemoryDisk, LogWriter, LogReader) {
    let disk = MemoryDisk::new();
    Log::format(&share_disk(&disk)).unwrap();
    let (writer, reader) = Log::open(share_disk(&disk), OPTIONS).unwrap();
    (disk, writer, reader)
}

fn measure_start_read_bytes(reserve_bytes: u64) -> u64 {
    let (disk, _, reader) = create_log();
    while reader.get_preallocator().run_step(reserve_bytes).unwrap() {}
    assert!(reader.get_preallocator().get_zeroed_bytes().abs_diff(reserve_bytes) < 10_000);
    disk.crash(0);
    Log::open(share_disk(&disk), OPTIONS).unwrap();
    disk.get_read_bytes()
}

#[test]
fn start_samples_a_large_reserve() {
    let [small, large] = [2, 10].map(|count| measure_start_read_bytes(count * SEGMENT_BYTES));
    assert!(large - small < SEGMENT_BYTES, "{small} and {large} bytes");
}

#[test]
fn used_segment_after_several_erased_ones_is_reported() {
    let (original, mut writer, _) = create_log();
    for index in 1..=4 {
        let payload = vec![1; if index < 4 { SEGMENT_BYTES as usize } else { 100 }].into();
        let entry = Entry { index, term: 1, payload, ..Entry::default() };
        writer.append(&HardState::default(), &[entry]).unwrap();
        writer.sync().unwrap();
    }
    let names = original.list().unwrap();
    assert_eq!(names.len(), 4);
    for has_slots in [false, true] {
        let disk = original.deep_copy();
        for name in &names[..3] {
            let file = disk.open(name).unwrap();
            file.set_length(512).unwrap();
            file.set_length(SEGMENT_BYTES).unwrap();
            disk.rename(name, &name[..14]).unwrap();
        }
        let file = disk.open(&names[3]).unwrap();
        match has_slots {
            true => file.write_at(512, &[0; 512]).unwrap(),
            false => file.set_length(SEGMENT_BYTES).unwrap(),
        }
        assert_corruption(Log::open(share_disk(&disk), OPTIONS), &names[0][..14]);
    }
}

#[test]
fn full_disk_gets_no_reserve() {
    let (disk, _, reader) = create_log();
    reader.get_preallocator().create_next_segment().unwrap();
    disk.set_fault(Some(Fault::StorageFull));
    assert!(!reader.get_preallocator().run_step(2 * SEGMENT_BYTES).unwrap());
    assert_eq!(reader.get_preallocator().get_zeroed_bytes(), 0);
}
