use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::thread;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use zledger_merkle::{MemoryTree, NodeSource, hash_leaf, prove_inclusion};
use zledger_storage::{ArrayFile, Disk, Fault, FileSystemDisk, MemoryDisk, RecordFile, TreeFile};

use crate::support::*;

#[derive(Default)]
struct Model {
    records: Vec<Vec<u8>>,
    /// The length in the latest snapshot.
    snapshot_length: usize,
    discarded_count: usize,
}

/// Resumes all three kinds of file from the snapshot, and uses them until the disk fails.
fn run_until_failure(disk: &MemoryDisk, model: &mut Model, rng: &mut SmallRng) -> io::Result<()> {
    model.records.truncate(model.snapshot_length);
    let length = model.snapshot_length as u64;
    let records = RecordFile::open(share_disk(disk), "records", length, 1)?;
    let array = ArrayFile::<32>::open(share_disk(disk), "array", length, 1)?;
    let tree = TreeFile::open(share_disk(disk), "tree", length, 1)?;
    let mut model_tree =
        MemoryTree::from_leaves(model.records.iter().map(|r| hash_leaf(r)).collect());
    loop {
        let max_size = if rng.random_bool(0.02) { 100_000 } else { 300 };
        let record = generate_bytes(rng, max_size);
        let leaf = hash_leaf(&record);
        records.append(&record)?;
        array.append(&leaf.0)?;
        tree.append(leaf)?;
        model.records.push(record);
        model_tree.push(leaf);

        let length = model.records.len() as u64;
        assert_eq!([records.len(), array.len(), tree.len()], [length; 3]);
        assert_eq!(tree.head(), model_tree.head());
        let index = rng.random_range(model.discarded_count as u64..length);
        assert_eq!(records.read(index)?, model.records[index as usize]);
        assert_eq!(array.read(index)?, hash_leaf(&model.records[index as usize]).0);
        let Ok(expected_proof) = prove_inclusion(&model_tree, index, length);
        assert_eq!(prove_inclusion(&tree, index, length)?, expected_proof);

        if rng.random_bool(0.2) {
            records.sync().and_then(|()| array.sync()).and_then(|()| tree.sync())?;
            if rng.random_bool(0.5) {
                model.snapshot_length = model.records.len();
            }
        } else if rng.random_bool(0.03) {
            model.discarded_count = rng.random_range(model.discarded_count..=model.snapshot_length);
            records.discard_before(model.discarded_count as u64)?;
        }
    }
}

#[test]
fn crash_keeps_everything_up_to_the_snapshot() {
    for seed in 0..100 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (disk, mut model) = (MemoryDisk::new(), Model::default());
        for _ in 0..10 {
            schedule_failure(&disk, rng, 70);
            assert_injected(&run_until_failure(&disk, &mut model, rng).unwrap_err());
            crash_randomly(&disk, rng);
        }
    }
}

fn create_record_file() -> (MemoryDisk, RecordFile) {
    let disk = MemoryDisk::new();
    let records = RecordFile::open(share_disk(&disk), "records", 0, 1).unwrap();
    (0..5).for_each(|index| records.append(&vec![7; index]).unwrap());
    records.sync().unwrap();
    (disk, records)
}

#[test]
fn flipped_bit_in_any_byte_is_reported() {
    let (original, _) = create_record_file();
    for name in original.list().unwrap() {
        for offset in 0..read_file(&original, &name).len() {
            let disk = original.deep_copy();
            flip_bit(&disk, &name, offset);
            let result = RecordFile::open(share_disk(&disk), "records", 5, 1)
                .and_then(|records| (0..5).try_for_each(|index| records.read(index).map(drop)));
            assert_corruption(result, &name);
        }
    }
}

#[test]
fn invalid_calls_are_rejected() {
    let (disk, records) = create_record_file();
    assert_eq!(records.read(5).unwrap_err().kind(), ErrorKind::InvalidInput);
    assert_eq!(records.discard_before(6).unwrap_err().kind(), ErrorKind::InvalidInput);
    records.discard_before(2).unwrap();
    assert_eq!(records.read(1).unwrap_err().kind(), ErrorKind::NotFound);
    assert_corruption(RecordFile::open(share_disk(&disk), "records", 6, 1), "records");
    assert_corruption(RecordFile::open(share_disk(&disk), "missing", 1, 1), "missing");
    assert_corruption(ArrayFile::<4>::open(share_disk(&disk), "records.offsets", 1, 1), "records");
    let tree = TreeFile::open(share_disk(&disk), "tree", 0, 1).unwrap();
    tree.append(hash_leaf(b"")).unwrap();
    for (level, index) in [(0, 1), (1, 0), (200, 0)] {
        assert_eq!(tree.get_node(level, index).unwrap_err().kind(), ErrorKind::InvalidInput);
    }
}

#[test]
fn failed_sync_is_not_retried() {
    let (disk, records) = create_record_file();
    records.append(b"lost").unwrap();
    disk.set_fault(Some(Fault::FailSync));
    assert_injected(&records.sync().unwrap_err());
    disk.set_fault(None);
    assert_injected(&records.sync().unwrap_err());
    assert_injected(&records.append(b"").unwrap_err());
}

#[test]
fn buffer_is_bounded_and_discard_frees_real_space() {
    let directory = tempfile::tempdir().unwrap();
    let disk: Arc<dyn Disk> = Arc::new(FileSystemDisk::new(directory.path()).unwrap());
    let records = RecordFile::open(disk, "records", 0, 1).unwrap();
    (0..34).for_each(|index| records.append(&vec![index; 1 << 20]).unwrap());
    let get_metadata = || directory.path().join("records").metadata().unwrap();
    assert!(get_metadata().len() > 32 << 20);
    records.sync().unwrap();
    records.discard_before(33).unwrap();
    assert!(records.read(33).unwrap() == vec![33; 1 << 20]);
    #[cfg(target_os = "linux")]
    assert!(std::os::unix::fs::MetadataExt::blocks(&get_metadata()) * 512 < 2 << 20);
}

/// A device cannot change a part of an unreadable sector, and a failed write stops the replica.
#[test]
fn discard_changes_only_whole_sectors() {
    let disk = MemoryDisk::new();
    let records = RecordFile::open(share_disk(&disk), "records", 0, 1).unwrap();
    (0..20).for_each(|_| records.append(&[7; 1000]).unwrap());
    records.sync().unwrap();
    let original = read_file(&disk, "records");
    let mut zeroed_count = 0;
    for index in 1..=20 {
        records.discard_before(index).unwrap();
        let actual = read_file(&disk, "records");
        let changed =
            actual.chunks(4096).zip(original.chunks(4096)).filter(|(new, old)| new != old);
        let changed = Vec::from_iter(changed.map(|(new, _)| new));
        assert!(changed.iter().all(|it| *it == [0; 4096]), "discard_before({index})");
        zeroed_count = changed.len();
        (index..20).for_each(|it| assert_eq!(records.read(it).unwrap(), [7; 1000][..]));
    }
    assert_eq!(zeroed_count, 3);
}

#[test]
fn records_stay_readable_during_concurrent_syncs() {
    const RECORD_COUNT: u64 = 30_000;
    let create_record = |index: u64| index.to_le_bytes().repeat(index as usize % 20);
    let records = RecordFile::open(share_disk(&MemoryDisk::new()), "records", 0, 1).unwrap();
    thread::scope(|scope| {
        let appender = scope.spawn(|| {
            for index in 0..RECORD_COUNT {
                records.append(&create_record(index)).unwrap();
                for index in [index, index.saturating_sub(index % 50)] {
                    assert_eq!(records.read(index).unwrap(), create_record(index));
                }
            }
        });
        while !appender.is_finished() {
            records.sync().unwrap();
        }
    });
}

#[test]
fn ranges_of_written_and_buffered_records_are_read_and_verified() {
    let disk = MemoryDisk::new();
    let file = RecordFile::open(share_disk(&disk), "records", 0, 1).unwrap();
    let expected: Vec<_> = (0..12).map(|size| vec![size; size.into()]).collect();
    for (index, record) in expected.iter().enumerate() {
        file.append(record).unwrap();
        if index == 7 {
            file.sync().unwrap();
        }
    }
    for (start, end) in (0..=12).flat_map(|end| (0..=end).map(move |start| (start, end))) {
        assert_eq!(file.read_range(start as u64..end as u64).unwrap(), expected[start..end]);
    }
    assert_eq!(file.read_range(5..13).unwrap_err().kind(), ErrorKind::InvalidInput);
    let stored = disk.open("records").unwrap();
    stored.write_at(stored.get_length().unwrap() - 6, &[0xff]).unwrap();
    assert_eq!(file.read_range(0..8).unwrap_err().kind(), ErrorKind::InvalidData);
}

#[test]
fn open_file_that_another_owners_overwrites_is_corrupt() {
    for name in ["records", "records.offsets"] {
        let [disk, foreign_disk] = [1, 2].map(|byte| {
            let disk = MemoryDisk::new();
            // Releases 0.1 and 0.2 store 0 as every file's owner.
            let records = RecordFile::open(share_disk(&disk), "records", 0, 0).unwrap();
            records.append(&[byte; 9]).and_then(|()| records.sync()).unwrap();
            disk
        });
        let records = RecordFile::open(share_disk(&disk), "records", 1, 7).unwrap();
        assert_eq!(records.read(0).unwrap(), [1; 9][..]);
        let source = foreign_disk.open(name).unwrap();
        let mut contents = vec![0; source.get_length().unwrap() as usize];
        source.read_at(0, &mut contents).unwrap();
        disk.open(name).unwrap().write_at(0, &contents).unwrap();
        assert_corruption(records.read(0), name);
        assert_corruption(records.read_range(0..1), name);
    }
}

/// The kernel's own read-ahead of a cold outbox delayed the log's syncs during a drain.
#[test]
fn sequential_read_of_evicted_records_loads_a_bounded_range_ahead() {
    const RECORD_SIZE: u64 = 8 << 10;
    let read_device_bytes = || {
        let text = std::fs::read_to_string("/proc/thread-self/io").unwrap();
        let value = text.lines().find_map(|line| line.strip_prefix("read_bytes: "));
        value.unwrap().parse::<u64>().unwrap()
    };
    // The default temporary directory may be in memory.
    let directory = tempfile::tempdir_in("/var/tmp").unwrap();
    let disk = Arc::new(FileSystemDisk::new(directory.path()).unwrap());
    let records = RecordFile::open(disk, "records", 0, 1).unwrap();
    (0..1024).for_each(|_| records.append(&[1; RECORD_SIZE as usize]).unwrap());
    records.sync().unwrap();
    let file = std::fs::File::open(directory.path().join("records")).unwrap();
    rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    let initial_bytes = read_device_bytes();
    for index in 0..512 {
        assert_eq!(records.read(index).unwrap().len() as u64, RECORD_SIZE);
        let loaded_bytes = read_device_bytes() - initial_bytes;
        let ahead_kib = loaded_bytes.saturating_sub((index + 1) * RECORD_SIZE) >> 10;
        assert!(ahead_kib <= 768, "{ahead_kib} KiB are loaded beyond record {index}");
    }
}

#[test]
fn unreadable_sector_that_appends_would_change_is_reported_at_the_start() {
    let disk = MemoryDisk::new();
    let array = ArrayFile::<32>::open(share_disk(&disk), "array", 0, 1).unwrap();
    (0..200).for_each(|_| array.append(&[1; 32]).unwrap());
    array.sync().unwrap();
    disk.make_unreadable("array", 4096).unwrap();
    let result = ArrayFile::<32>::open(share_disk(&disk), "array", 200, 1);
    assert_eq!(result.err().map(|error| error.kind()), Some(ErrorKind::InvalidData));
}
