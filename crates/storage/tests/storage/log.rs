use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::thread;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use zledger_consensus::{Entry, HardState, LogSource};
use zledger_storage::{
    Disk, Fault, FileSystemDisk, Log, LogOptions, LogReader, LogWriter, MemoryDisk, ScrubCursor,
    find_stream_end,
};

use crate::destroyed_sectors::PHYSICAL_SECTOR_SIZE;
use crate::support::*;

const OPTIONS: LogOptions =
    LogOptions { initial_segment_bytes: 4096, max_segment_bytes: 32_768, max_open_segments: 2 };

#[derive(Clone, Debug, Default, PartialEq)]
struct Model {
    hard_state: HardState,
    entries: Vec<Entry>,
}

impl Model {
    /// Appends random entries to both logs. They sometimes replace a suffix.
    fn append_randomly(&mut self, writer: &mut LogWriter, rng: &mut SmallRng) {
        let count = rng.random_range(0..5);
        if rng.random_bool(0.15) {
            self.hard_state.term += 1;
            self.hard_state.vote = rng.random_bool(0.5).then(|| rng.random());
        }
        if count > 0 && rng.random_bool(0.15) {
            let max_removed_count = if rng.random_bool(0.2) { 40 } else { 4 };
            let removed_count = rng.random_range(0..max_removed_count);
            self.entries.truncate(self.entries.len().saturating_sub(removed_count));
        }
        let start = self.entries.len();
        self.hard_state.commit_index = rng.random_range(0..=start as u64);
        for index in (start as u64 + 1..).take(count) {
            let max_size = if rng.random_bool(0.03) { 40_000 } else { 700 };
            let (context, payload) = (generate_bytes(rng, 8), generate_bytes(rng, max_size));
            let term = self.hard_state.term;
            self.entries.push(Entry {
                index,
                term,
                context: context.into(),
                payload: payload.into(),
            });
        }
        writer.append(&self.hard_state, &self.entries[start..]).unwrap();
    }
}

fn create_entry(index: u64, size: usize) -> Entry {
    Entry { index, term: 1, context: Bytes::new(), payload: vec![index as u8; size].into() }
}

fn create_log() -> (MemoryDisk, LogWriter, LogReader) {
    let disk = MemoryDisk::new();
    Log::format(&share_disk(&disk)).unwrap();
    let (writer, reader) = Log::open(share_disk(&disk), OPTIONS).unwrap();
    (disk, writer, reader)
}

/// Returns a log with `batch_count` batches of one 700-byte entry.
fn create_filled_log(batch_count: u64) -> MemoryDisk {
    let (disk, mut writer, _) = create_log();
    for index in 1..=batch_count {
        writer.append(&HardState::default(), &[create_entry(index, 700)]).unwrap();
        writer.sync().unwrap();
    }
    disk
}

fn read_all(reader: &LogReader) -> io::Result<Vec<Entry>> {
    reader.read_entries(1, reader.get_last_index() + 1, u64::MAX)
}

fn reopen_and_read(disk: &MemoryDisk) -> io::Result<Model> {
    let (writer, reader) = Log::open(share_disk(disk), OPTIONS)?;
    Ok(Model { hard_state: writer.get_hard_state(), entries: read_all(&reader)? })
}

/// Asserts that the damage at `offset` of `name` is reported: as an error that changes nothing, or
/// after the end of the active segment was restored to `expected`.
#[track_caller]
fn assert_damage_reported(disk: &MemoryDisk, name: &str, offset: usize, expected: &Model) {
    let corrupted_bytes = read_file(disk, name);
    let is_active = disk.list().unwrap().last().is_some_and(|last| last == name);
    let result = Log::open(share_disk(disk), OPTIONS).and_then(|(writer, reader)| {
        let entries = read_all(&reader)?;
        assert!(Model { hard_state: writer.get_hard_state(), entries } == *expected);
        // Only the scrub reads the commit records that pad a seal to a physical sector.
        if !is_active && offset + PHYSICAL_SECTOR_SIZE >= corrupted_bytes.len() {
            let mut cursor = ScrubCursor::default();
            while reader.verify_next(&mut cursor)?.is_some() {}
        }
        Ok(writer.get_restored_damage().is_some_and(|corruption| corruption.starts_with(name)))
    });
    if is_active && matches!(result, Ok(true)) {
        assert!(reopen_and_read(disk).unwrap() == *expected);
    } else {
        assert_corruption(result, name);
        assert!(read_file(disk, name) == corrupted_bytes);
    }
}

fn check_random_read(reader: &LogReader, model: &Model, rng: &mut SmallRng) {
    assert_eq!(reader.get_last_index(), model.entries.len() as u64);
    if model.entries.is_empty() {
        return;
    }
    let start = rng.random_range(0..model.entries.len());
    let end = rng.random_range(start..model.entries.len()) + 1;
    let (max_bytes, mut total_bytes) = (rng.random_range(0..5000), 0);
    let fitting_entries = model.entries[start..end].iter().take_while(|entry| {
        total_bytes += entry.context.len() + entry.payload.len();
        total_bytes <= max_bytes
    });
    let expected = &model.entries[start..][..fitting_entries.count().max(1)];
    let actual = reader.read_entries(start as u64 + 1, end as u64 + 1, max_bytes as u64).unwrap();
    assert_eq!(actual, expected);
    assert_eq!(reader.get_term(start as u64 + 1).unwrap(), expected[0].term);
}

/// Recovers, checks the result against `allowed`, and appends until the disk fails. Leaves the
/// states that the next recovery may find in `allowed`.
fn run_until_failure(
    disk: &MemoryDisk,
    allowed: &mut Vec<Model>,
    rng: &mut SmallRng,
) -> io::Result<()> {
    let (mut writer, reader) = Log::open(share_disk(disk), OPTIONS)?;
    let mut model = Model { hard_state: writer.get_hard_state(), entries: read_all(&reader)? };
    assert!(allowed.contains(&model), "recovered a state that was never synced");
    loop {
        *allowed = vec![model.clone()];
        check_random_read(&reader, &model, rng);
        if rng.random_bool(0.1) {
            let reserve_bytes = if rng.random() { 3 * OPTIONS.max_segment_bytes } else { 0 };
            while reader.get_preallocator().run_step(reserve_bytes)? {}
        }
        for _ in 0..rng.random_range(1..3) {
            model.append_randomly(&mut writer, rng);
        }
        allowed.push(model.clone());
        writer.sync()?;
    }
}

#[test]
fn crash_keeps_synced_batches_and_the_last_batch_atomically() {
    for seed in 0..300 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let disk = MemoryDisk::new();
        Log::format(&share_disk(&disk)).unwrap();
        let mut allowed = vec![Model::default()];
        for _ in 0..25 {
            let limit = if rng.random_bool(0.3) { 8 } else { 60 };
            schedule_failure(&disk, rng, limit);
            assert_injected(&run_until_failure(&disk, &mut allowed, rng).unwrap_err());
            crash_randomly(&disk, rng);
        }
        assert!(allowed.contains(&reopen_and_read(&disk).unwrap()), "seed {seed}");
    }
}

#[test]
fn flipped_bit_in_any_sector_is_reported() {
    let original = create_filled_log(22);
    let expected = reopen_and_read(&original.deep_copy()).unwrap();
    for name in original.list().unwrap() {
        let length = read_file(&original, &name).len();
        for offset in (0..32).chain((512..length).step_by(97)) {
            let disk = original.deep_copy();
            flip_bit(&disk, &name, offset);
            assert_damage_reported(&disk, &name, offset, &expected);
        }
    }
}

#[test]
fn zeroed_sector_before_the_last_batch_is_reported() {
    let original = create_filled_log(30);
    let expected = reopen_and_read(&original.deep_copy()).unwrap();
    let names = original.list().unwrap();
    for name in &names {
        let mut last_sector = find_stream_end(&read_file(&original, name)) / 512 - 1;
        if Some(name) == names.last() {
            last_sector -= 2;
        }
        for sector in 0..=last_sector {
            let disk = original.deep_copy();
            disk.open(name).unwrap().write_at(sector as u64 * 512, &[0; 512]).unwrap();
            assert_damage_reported(&disk, name, sector * 512, &expected);
        }
    }
}

#[test]
fn missing_or_truncated_segment_is_reported() {
    let original = create_filled_log(60);
    assert!(original.list().unwrap().len() >= 4);
    for name in original.list().unwrap() {
        let disk = original.deep_copy();
        let file = disk.open(&name).unwrap();
        // The slots after the active segment's size hold only copies.
        let is_active = Some(&name) == disk.list().unwrap().last();
        let length = if is_active { OPTIONS.max_segment_bytes } else { file.get_length().unwrap() };
        file.set_length(length - 512).unwrap();
        assert_corruption(reopen_and_read(&disk), &name);
        disk.remove(&name).unwrap();
        assert_corruption(reopen_and_read(&disk), &name[..14]);
    }
}

#[test]
fn active_segment_that_is_truncated_inside_its_slots_loses_nothing() {
    let original = create_filled_log(30);
    let expected = reopen_and_read(&original.deep_copy()).unwrap();
    let name = original.list().unwrap().pop().unwrap();
    let file_length = original.open(&name).unwrap().get_length().unwrap();
    for length in (OPTIONS.max_segment_bytes..file_length).step_by(512) {
        let disk = original.deep_copy();
        disk.open(&name).unwrap().set_length(length).unwrap();
        assert!(reopen_and_read(&disk).unwrap() == expected, "length {length}");
    }
}

#[test]
fn remains_of_a_torn_batch_are_erased() {
    let (disk, mut writer, _) = create_log();
    writer.append(&HardState::default(), &[create_entry(1, 2000)]).unwrap();
    disk.set_fault(Some(Fault::FailAfter(1)));
    assert_injected(&writer.sync().unwrap_err());
    disk.set_fault(None);
    let name = &disk.list().unwrap()[0];
    disk.open(name).unwrap().write_at(1024, &[0; 512]).unwrap();
    assert_eq!(reopen_and_read(&disk).unwrap(), Model::default());
    disk.crash(0);
    let bytes = read_file(&disk, name);
    assert!(find_stream_end(&bytes) == 512 && bytes[512..4096].iter().all(|&byte| byte == 0));
}

#[test]
fn failed_sync_is_not_retried() {
    let (disk, mut writer, reader) = create_log();
    writer.append(&HardState::default(), &[create_entry(1, 10)]).unwrap();
    disk.set_fault(Some(Fault::FailSync));
    assert_injected(&writer.sync().unwrap_err());
    disk.set_fault(None);
    assert_injected(&writer.sync().unwrap_err());
    assert_injected(&writer.append(&HardState::default(), &[]).unwrap_err());
    assert_eq!(reader.get_last_index(), 0);
}

#[test]
fn batch_costs_two_writes_and_one_sync() {
    let (disk, mut writer, _) = create_log();
    disk.set_fault(Some(Fault::FailAfter(3)));
    let hard_state = HardState { term: 1, vote: Some(2), commit_index: 1, configuration_index: 1 };
    writer.append(&hard_state, &[create_entry(1, 900), create_entry(2, 900)]).unwrap();
    writer.sync().unwrap();
    disk.crash(0);
    assert_eq!(reopen_and_read(&disk).unwrap().hard_state, hard_state);
}

#[test]
fn invalid_calls_are_rejected() {
    let empty_disk = share_disk(&MemoryDisk::new());
    assert_eq!(Log::open(empty_disk, OPTIONS).unwrap_err().kind(), ErrorKind::NotFound);
    let (disk, mut writer, reader) = create_log();
    assert_eq!(Log::format(&share_disk(&disk)).unwrap_err().kind(), ErrorKind::AlreadyExists);
    let options = LogOptions { max_segment_bytes: 1, ..OPTIONS };
    assert_eq!(Log::open(share_disk(&disk), options).unwrap_err().kind(), ErrorKind::InvalidInput);
    for indexes in [&[0][..], &[2], &[1, 3], &[1, 1]] {
        let entries: Vec<_> = indexes.iter().map(|&index| create_entry(index, 1)).collect();
        let error = writer.append(&HardState::default(), &entries).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::InvalidInput);
    }
    writer.sync().unwrap();
    assert_eq!(reader.get_term(0).unwrap(), 0);
    assert_eq!(reader.get_term(1).unwrap_err().kind(), ErrorKind::InvalidInput);
}

#[test]
fn reserve_is_used_without_being_replaced() {
    let (disk, mut writer, reader) = create_log();
    let count_segments_after_filling = |reserve_bytes| {
        while reader.get_preallocator().run_step(reserve_bytes).unwrap() {}
        disk.list().unwrap().len()
    };
    assert_eq!(count_segments_after_filling(0), 2);
    let reserved_count = count_segments_after_filling(5 * OPTIONS.max_segment_bytes);
    assert!((7..=8).contains(&reserved_count), "{reserved_count}");
    for index in 1..=100 {
        writer.append(&HardState::default(), &[create_entry(index, 700)]).unwrap();
        writer.sync().unwrap();
        assert_eq!(count_segments_after_filling(0), reserved_count);
    }
    let (_, reader) = Log::open(share_disk(&disk), OPTIONS).unwrap();
    assert_eq!(read_all(&reader).unwrap().len(), 100);
}

#[test]
fn real_files_serve_concurrent_reader_and_preallocator() {
    const LAST_INDEX: u64 = 400;
    let create_sized_entry = |index| create_entry(index, if index == 200 { 8 << 20 } else { 333 });
    let directory = tempfile::tempdir().unwrap();
    let disk: Arc<dyn Disk> = Arc::new(FileSystemDisk::new(directory.path()).unwrap());
    Log::format(&disk).unwrap();
    let (mut writer, reader) = Log::open(disk.clone(), OPTIONS).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| {
            while reader.get_last_index() < LAST_INDEX {
                reader.get_preallocator().run_step(OPTIONS.max_segment_bytes).unwrap();
                let index = reader.get_last_index();
                if index > 0 {
                    let entries = reader.read_entries(index, index + 1, 0).unwrap();
                    assert!(entries == [create_sized_entry(index)]);
                }
            }
        });
        for index in 1..=LAST_INDEX {
            writer.append(&HardState::default(), &[create_sized_entry(index)]).unwrap();
            writer.sync().unwrap();
        }
    });
    let (_, reader) = Log::open(disk, OPTIONS).unwrap();
    assert!(read_all(&reader).unwrap().into_iter().eq((1..=LAST_INDEX).map(create_sized_entry)));
}

#[test]
fn payload_range_equals_that_part_of_the_entry() {
    let ((_disk, mut writer, reader), mut model) = (create_log(), Model::default());
    let rng = &mut SmallRng::seed_from_u64(1);
    let mut large_count = 0;
    for _ in 0..500 {
        model.append_randomly(&mut writer, rng);
        writer.sync().unwrap();
        for Entry { index, payload, .. } in model.entries.iter().rev().take(10) {
            let start = rng.random_range(0..=payload.len());
            for range in [start..payload.len(), start / 2..start, start..start] {
                let actual = reader.read_payload_range(*index, payload.len(), range.clone());
                assert_eq!(actual.unwrap(), payload[range]);
            }
            large_count += usize::from(payload.len() > 16 << 10);
        }
    }
    assert!(large_count > 10, "{large_count}");
}
