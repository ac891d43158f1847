use std::io;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use zledger_storage::{Disk, MemoryDisk, SnapshotReader, SnapshotWriter};

use crate::support::*;

fn generate_chunks(height: u64) -> Vec<Vec<u8>> {
    let mut rng = SmallRng::seed_from_u64(height);
    let max_size = if height % 16 == 15 { 1 << 20 } else { 200 };
    (0..height % 6).map(|_| generate_bytes(&mut rng, max_size)).collect()
}

fn write_snapshot(disk: &MemoryDisk, height: u64) -> io::Result<()> {
    let mut writer = SnapshotWriter::create(share_disk(disk), height)?;
    generate_chunks(height).iter().try_for_each(|chunk| writer.write_chunk(chunk))?;
    writer.finish()
}

/// Checks the contents of the latest snapshot, and returns its height.
fn check_latest(disk: &MemoryDisk) -> io::Result<Option<u64>> {
    let Some(mut reader) = SnapshotReader::open_latest(share_disk(disk))? else { return Ok(None) };
    let chunks = std::iter::from_fn(|| reader.read_chunk().transpose());
    assert!(chunks.collect::<io::Result<Vec<_>>>()? == generate_chunks(reader.height()));
    Ok(Some(reader.height()))
}

#[test]
fn crash_leaves_the_previous_or_the_new_snapshot() {
    for seed in 0..100 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (disk, mut previous) = (MemoryDisk::new(), None);
        for height in 1..20 {
            schedule_failure(&disk, rng, 10);
            let result = write_snapshot(&disk, height).inspect_err(assert_injected);
            if result.is_ok() {
                assert_eq!(disk.list().unwrap().len(), 1);
            }
            crash_randomly(&disk, rng);
            let latest = check_latest(&disk).unwrap();
            assert!(latest == Some(height) || (result.is_err() && latest == previous));
            previous = latest;
        }
    }
}

#[test]
fn base_is_kept_until_the_next_complete_snapshot() {
    let disk = MemoryDisk::new();
    write_snapshot(&disk, 3).unwrap();
    for height in [6, 12] {
        SnapshotWriter::create_delta(share_disk(&disk), height, 3).unwrap().finish().unwrap();
    }
    let names = disk.list().unwrap();
    let delta = SnapshotReader::open_latest(share_disk(&disk)).unwrap().unwrap();
    let base = delta.open_base(&disk).unwrap().unwrap();
    assert_eq!((names.len(), base.height(), delta.height()), (2, 3, 12));
    assert!(base.open_base(&disk).unwrap().is_none());

    write_snapshot(&disk, 13).unwrap();
    assert_eq!(disk.list().unwrap().len(), 1);
    assert_corruption(delta.open_base(&disk), &names[0]);
}

#[test]
fn flipped_bit_or_truncation_at_any_offset_is_reported() {
    let original = MemoryDisk::new();
    write_snapshot(&original, 3).unwrap();
    let name = &original.list().unwrap()[0];
    for offset in 0..read_file(&original, name).len() {
        let disk = original.deep_copy();
        flip_bit(&disk, name, offset);
        assert_corruption(check_latest(&disk), name);
        disk.open(name).unwrap().set_length(offset as u64).unwrap();
        assert_corruption(check_latest(&disk), name);
    }
}
