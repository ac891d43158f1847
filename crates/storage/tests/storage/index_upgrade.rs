//! An index of release 0.1 or 0.2 is built again, and a replica may return to that release meanwhile.

use std::io;
use std::ops::RangeInclusive;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use zledger_storage::{Disk, Index, IndexOptions, MemoryDisk};

use crate::support::*;

/// Earlier releases have no summary.
const OPTIONS: IndexOptions = IndexOptions {
    memtable_entries: 8,
    merge_fanout: 3,
    step_entries: 16,
    ..crate::index::OPTIONS
};
const MANIFEST_NAME: &str = "ids.manifest";
const EARLIER_HEIGHT: u64 = 100;
const FINAL_HEIGHT: u64 = 130;

fn compute_key(height: u64) -> u64 {
    height.wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

/// Opens the index, checks its contents, and extends it up to `end_height`.
fn extend_index(disk: &MemoryDisk, end_height: u64) -> io::Result<RangeInclusive<u64>> {
    extend_index_with(disk, end_height, OPTIONS)
}

fn extend_index_with(
    disk: &MemoryDisk,
    end_height: u64,
    options: IndexOptions,
) -> io::Result<RangeInclusive<u64>> {
    let index = Index::open(share_disk(disk), "ids", options)?;
    let durable_height = index.get_durable_height();
    for height in 1..=FINAL_HEIGHT {
        let expected = Vec::from_iter((height <= durable_height).then_some(height));
        assert_eq!(index.lookup(compute_key(height))?, expected);
    }
    for height in durable_height + 1..=end_height {
        index.insert(height, &[(compute_key(height), height)]);
        if height == end_height {
            index.request_flush(height);
        }
        while index.get_maintainer().run_step(|height| Ok(Some(height)))? {}
    }
    Ok(durable_height..=index.get_durable_height())
}

/// The manifest of those releases ends after its header (32 bytes), its body and a checksum.
fn create_earlier_index() -> MemoryDisk {
    let disk = MemoryDisk::new();
    extend_index(&disk, EARLIER_HEIGHT).unwrap();
    let body_size = u64::from_le_bytes(read_file(&disk, MANIFEST_NAME)[12..20].try_into().unwrap());
    let file = disk.open(MANIFEST_NAME).unwrap();
    file.set_length(32 + body_size + 4).unwrap();
    file.sync().unwrap();
    disk.sync_directory().unwrap();
    disk
}

fn has_files_of(disk: &MemoryDisk, earlier: &MemoryDisk) -> bool {
    let names = disk.list().unwrap();
    let is_kept = |name| names.contains(name) && read_file(disk, name) == read_file(earlier, name);
    earlier.list().unwrap().iter().all(is_kept)
}

/// Those releases report damage if the index ends below their snapshot.
#[test]
fn crash_leaves_the_earlier_index_or_one_that_is_as_high() {
    let earlier = create_earlier_index();
    for seed in 0..80 {
        // Without a cache, the new index gets a summary.
        let options =
            if seed < 40 { OPTIONS } else { IndexOptions { filter_cache_bytes: 0, ..OPTIONS } };
        let (disk, rng) = (earlier.deep_copy(), &mut SmallRng::seed_from_u64(seed));
        let mut previous_height = 0;
        while previous_height < FINAL_HEIGHT {
            schedule_failure(&disk, rng, 120);
            _ = extend_index_with(&disk, FINAL_HEIGHT, options).inspect_err(assert_injected);
            crash_randomly(&disk, rng);
            let height = *extend_index(&disk, 0).unwrap().end();
            assert!(height >= previous_height, "seed {seed}: the rebuild started over");
            assert!(
                height >= EARLIER_HEIGHT || has_files_of(&disk, &earlier),
                "seed {seed}: the earlier index is discarded at height {height}"
            );
            previous_height = height;
        }
    }
}

#[test]
fn completed_rebuild_removes_the_earlier_runs_and_its_own_manifest() {
    let earlier = create_earlier_index();
    let disk = earlier.deep_copy();
    extend_index(&disk, EARLIER_HEIGHT).unwrap();
    let (names, earlier_names) = (disk.list().unwrap(), earlier.list().unwrap());
    assert_eq!(names.len(), earlier_names.len(), "{names:?}");
    assert!(names.iter().all(|name| name == MANIFEST_NAME || !earlier_names.contains(name)));
}

/// Their start removes the unlisted files with the prefix of the runs, and may crash meanwhile.
#[test]
fn rebuild_starts_over_after_a_start_of_the_earlier_release() {
    let earlier = create_earlier_index();
    for seed in 0..20 {
        let (disk, rng) = (earlier.deep_copy(), &mut SmallRng::seed_from_u64(seed));
        extend_index(&disk, EARLIER_HEIGHT - 1).unwrap();
        let (mut names, earlier_names) = (disk.list().unwrap(), earlier.list().unwrap());
        names.retain(|name| !earlier_names.contains(name));
        assert!(names.iter().all(|name| name.starts_with("ids.run-")), "{names:?}");
        names.retain(|_| rng.random_bool(0.5));
        names.iter().for_each(|name| disk.remove(name).unwrap());
        let start_height = if names.is_empty() { EARLIER_HEIGHT - 1 } else { 0 };
        assert_eq!(extend_index(&disk, FINAL_HEIGHT).unwrap(), start_height..=FINAL_HEIGHT);
    }
}
