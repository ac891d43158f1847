use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use zledger_storage::{Disk, Index, IndexOptions, MemoryDisk};

use crate::support::*;

/// All filters fit in the cache, so there is no summary.
pub const OPTIONS: IndexOptions = IndexOptions {
    memtable_entries: 200,
    merge_fanout: 3,
    filter_cache_bytes: 1 << 30,
    step_entries: 500,
    summary_shard_count: 4,
    max_single_layer_factor: 1000,
    key_version: 1,
};
/// The cache holds three filter pages, so lookups evict filters.
const SMALL_CACHE_OPTIONS: IndexOptions = IndexOptions { filter_cache_bytes: 3 * 4096, ..OPTIONS };
pub const ONE_LAYER_OPTIONS: IndexOptions =
    IndexOptions { filter_cache_bytes: 4 * 4096, step_entries: 200, ..OPTIONS };
pub const TWO_LAYER_OPTIONS: IndexOptions =
    IndexOptions { max_single_layer_factor: 0, ..ONE_LAYER_OPTIONS };

/// Returns mostly uniform pairs, with repeated and extreme keys and values of every width.
pub fn generate_pairs(height: u64) -> Vec<(u64, u64)> {
    let mut rng = SmallRng::seed_from_u64(height);
    let max_count = if rng.random_bool(0.05) { 500 } else { 60 };
    let count = rng.random_range(0..max_count);
    let generate_pair = |_| {
        let key = match rng.random_range(0..100) {
            0 => rng.random_range(0..3),
            1 => u64::MAX,
            _ => rng.random(),
        };
        (key, rng.random::<u64>() >> rng.random_range(height % 64..64))
    };
    (0..count).map(generate_pair).collect()
}

/// Checks that `index` has exactly the pairs up to `height`, and none of the next height.
pub fn check_contents(index: &Index, height: u64) -> io::Result<()> {
    let mut expected: BTreeMap<u64, Vec<u64>> = BTreeMap::new();
    expected.extend(generate_pairs(height + 1).iter().map(|pair| (pair.0, Vec::new())));
    for (key, value) in (1..=height).flat_map(generate_pairs) {
        expected.entry(key).or_default().push(value);
    }
    let keys: Vec<_> = expected.keys().copied().collect();
    let mut actual = vec![Vec::new(); keys.len()];
    index.lookup_batch(&keys, |key_index, value| actual[key_index].push(value))?;
    for ((key, mut expected), mut actual) in expected.into_iter().zip(actual) {
        expected.sort_unstable();
        actual.sort_unstable();
        assert_eq!(actual, expected, "key {key} at height {height}");
    }
    Ok(())
}

pub fn flush_index(index: &Index, height: u64) {
    index.request_flush(height);
    while index.get_maintainer().run_step(|height| Ok(Some(height))).unwrap() {}
    assert_eq!(index.get_durable_height(), height);
}

pub fn create_filled_index(height: u64) -> MemoryDisk {
    let disk = MemoryDisk::new();
    let index = Index::open(share_disk(&disk), "ids", OPTIONS).unwrap();
    (1..=height).for_each(|height| index.insert(height, &generate_pairs(height)));
    flush_index(&index, height);
    disk
}

/// Recovers, drains from an earlier height, and inserts until the disk fails.
fn run_until_failure(
    disk: &MemoryDisk,
    durable: &mut u64,
    postponement_rate: f64,
    rng: &mut SmallRng,
) -> io::Result<()> {
    let index = Index::open(share_disk(disk), "ids", SMALL_CACHE_OPTIONS)?;
    assert!(index.get_durable_height() >= *durable);
    *durable = index.get_durable_height();
    check_contents(&index, *durable)?;
    let mut height = durable.saturating_sub(3);
    loop {
        height += 1;
        index.insert(height, &generate_pairs(height));
        if rng.random_bool(0.05) {
            index.request_flush(height);
        }
        if postponement_rate > 0.0 && rng.random_bool(postponement_rate) {
            index.set_flushes_postponed(rng.random_bool(0.6));
        }
        if rng.random_bool(0.4) {
            let result = index.get_maintainer().run_step(|height| Ok(Some(height)));
            *durable = index.get_durable_height();
            result.inspect_err(|_| check_contents(&index, height.max(*durable)).unwrap())?;
        }
    }
}

#[test]
fn crash_keeps_exactly_the_entries_up_to_the_durable_height() {
    check_crashes(0.0);
}

#[test]
fn crash_keeps_exactly_the_durable_entries_while_flushes_are_postponed_at_random() {
    check_crashes(0.1);
}

fn check_crashes(postponement_rate: f64) {
    for seed in 0..40 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (disk, mut durable_height) = (MemoryDisk::new(), 0);
        for _ in 0..12 {
            schedule_failure(&disk, rng, 120);
            assert_injected(
                &run_until_failure(&disk, &mut durable_height, postponement_rate, rng).unwrap_err(),
            );
            crash_randomly(&disk, rng);
        }
    }
}

/// Returns an index with postponed flushes, whose maintainer got a step whenever one was urgent.
fn create_postponed_index(disk: &MemoryDisk, last_height: u64) -> Index {
    let options = IndexOptions { merge_fanout: 8, ..OPTIONS };
    let index = Index::open(share_disk(disk), "ids", options).unwrap();
    index.set_flushes_postponed(true);
    for height in 1..=last_height {
        index.insert(height, &generate_pairs(height));
        while index.has_urgent_work() {
            index.get_maintainer().run_step(|height| Ok(Some(height))).unwrap();
        }
    }
    index
}

#[test]
fn postponed_flushes_write_nothing_and_later_share_runs_without_urgency() {
    let disk = MemoryDisk::new();
    let index = create_postponed_index(&disk, 200);
    assert!(!index.get_maintainer().run_step(|height| Ok(Some(height))).unwrap());
    assert_eq!((index.get_durable_height(), index.count_stored_pairs()), (0, 0));
    assert!(disk.list().unwrap().is_empty());
    index.set_flushes_postponed(false);
    let mut run_count = 0;
    while index.has_postponed_flushes() {
        assert!(!index.has_urgent_work() && !index.is_backlogged() && !index.is_full());
        let durable_height = index.get_durable_height();
        index.get_maintainer().run_step(|height| Ok(Some(height))).unwrap();
        run_count += u64::from(index.get_durable_height() > durable_height);
        check_contents(&index, 200).unwrap();
    }
    assert!(index.count_stored_pairs() > run_count * 4 * OPTIONS.memtable_entries as u64);
    disk.crash(0);
    let reopened = Index::open(share_disk(&disk), "ids", OPTIONS).unwrap();
    assert!(reopened.get_durable_height() > 190);
    check_contents(&reopened, reopened.get_durable_height()).unwrap();
}

#[test]
fn postponed_flushes_above_the_limit_are_written_oldest_first() {
    let index = create_postponed_index(&MemoryDisk::new(), 1000);
    check_contents(&index, 1000).unwrap();
    let unflushed_count = (index.get_durable_height() + 1..=1000).flat_map(generate_pairs).count();
    let memtable_count = unflushed_count / OPTIONS.memtable_entries;
    assert!((40..=64).contains(&memtable_count), "{memtable_count}");
}

#[test]
fn requested_flush_is_not_postponed() {
    let index = create_postponed_index(&MemoryDisk::new(), 200);
    index.request_flush(100);
    assert!(index.has_urgent_work());
    while index.get_maintainer().run_step(|height| Ok(Some(height))).unwrap() {}
    assert!((100..190).contains(&index.get_durable_height()) && !index.has_urgent_work());
    flush_index(&index, 200);
    check_contents(&index, 200).unwrap();
}

#[test]
fn lookup_with_a_limit_reports_that_many_values_of_each_key() {
    check_lookup_limit(OPTIONS);
    check_lookup_limit(SMALL_CACHE_OPTIONS);
}

fn check_lookup_limit(options: IndexOptions) {
    let index = Index::open(share_disk(&MemoryDisk::new()), "ids", options).unwrap();
    let insert_pairs = |height: u64| index.insert(height, &[(1, height), (1, height << 32)]);
    (1..=1000).for_each(insert_pairs);
    flush_index(&index, 1000);
    (1001..=1010).for_each(insert_pairs);
    index.insert(1011, &[(2, 0)]);
    for (limit, expected_counts) in [(1, [1, 1, 0]), (513, [513, 1, 0]), (5000, [2020, 1, 0])] {
        let mut counts = [0; 3];
        index.lookup_batch_with_limit(&[1, 2, 3], limit, |it, _| counts[it] += 1).unwrap();
        assert_eq!(counts, expected_counts);
    }
}

#[test]
fn merges_bound_the_run_count_and_keep_all_entries() {
    let disk = create_filled_index(1500);
    assert!(disk.list().unwrap().len() <= 15);
    for filter_cache_bytes in [0, 1 << 20] {
        let options = IndexOptions { filter_cache_bytes, ..OPTIONS };
        check_contents(&Index::open(share_disk(&disk), "ids", options).unwrap(), 1500).unwrap();
    }
}

#[test]
fn identical_keys_span_many_pages() {
    check_identical_keys(OPTIONS);
    check_identical_keys(SMALL_CACHE_OPTIONS);
}

fn check_identical_keys(options: IndexOptions) {
    let disk = MemoryDisk::new();
    let index = Index::open(share_disk(&disk), "ids", options).unwrap();
    index.insert(1, &(0..10_000).map(|value| (1 << 63, value)).collect::<Vec<_>>());
    flush_index(&index, 1);
    let mut values = index.lookup(1 << 63).unwrap();
    values.sort_unstable();
    assert!(values.into_iter().eq(0..10_000));
    assert_eq!(index.lookup(0).unwrap().capacity(), 0);
}

#[test]
fn corrupted_page_gives_an_error_and_no_false_negative() {
    check_corrupted_pages(OPTIONS);
    check_corrupted_pages(SMALL_CACHE_OPTIONS);
}

fn check_corrupted_pages(options: IndexOptions) {
    let original = create_filled_index(120);
    let reopen_and_check = |disk: &MemoryDisk| {
        Index::open(share_disk(disk), "ids", options).and_then(|index| check_contents(&index, 120))
    };
    for name in original.list().unwrap() {
        let length = read_file(&original, &name).len();
        for offset in [9, length - 1].into_iter().chain((4096..length).step_by(2500)) {
            let disk = original.deep_copy();
            flip_bit(&disk, &name, offset);
            assert_corruption(reopen_and_check(&disk), &name);
            disk.open(&name).unwrap().set_length(offset as u64).unwrap();
            assert_corruption(reopen_and_check(&disk), &name);
        }
    }
}

#[test]
fn flush_request_covers_heights_without_entries() {
    let disk = create_filled_index(3);
    flush_index(&Index::open(share_disk(&disk), "ids", OPTIONS).unwrap(), 10);
    disk.crash(0);
    assert_eq!(Index::open(share_disk(&disk), "ids", OPTIONS).unwrap().get_durable_height(), 10);
}

#[test]
fn backlog_is_reported_until_maintenance() {
    let index = Index::open(share_disk(&MemoryDisk::new()), "ids", OPTIONS).unwrap();
    (1..=50).for_each(|height| index.insert(height, &generate_pairs(height)));
    assert!(index.is_backlogged());
    flush_index(&index, 50);
    assert!(!index.is_backlogged());
}

#[test]
fn runs_stay_bounded_if_only_flushes_and_a_backlog_get_steps() {
    check_run_count_bound(OPTIONS);
    check_run_count_bound(SMALL_CACHE_OPTIONS);
}

fn check_run_count_bound(options: IndexOptions) {
    let disk = MemoryDisk::new();
    let index = Index::open(share_disk(&disk), "ids", options).unwrap();
    let maintainer = index.get_maintainer();
    for height in 1..=200 {
        index.insert(height, &generate_pairs(height));
        index.request_flush(height);
        while index.get_durable_height() < height || index.is_backlogged() {
            maintainer.run_step(|height| Ok(Some(height))).unwrap();
        }
    }
    let file_count = disk.list().unwrap().len();
    assert!(file_count < 20 * options.merge_fanout, "{file_count}");
    check_contents(&index, 200).unwrap();
}

#[test]
fn invalid_options_are_rejected() {
    let options = IndexOptions { merge_fanout: 1, ..OPTIONS };
    let error = Index::open(share_disk(&MemoryDisk::new()), "ids", options).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::InvalidInput);
}

#[test]
fn lookup_sees_each_insert_once_during_flushes_and_merges() {
    check_concurrent_lookups(OPTIONS);
    check_concurrent_lookups(SMALL_CACHE_OPTIONS);
    check_concurrent_lookups(TWO_LAYER_OPTIONS);
}

fn check_concurrent_lookups(options: IndexOptions) {
    let get_key = |height: u64| height.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let index = Index::open(share_disk(&MemoryDisk::new()), "ids", options).unwrap();
    index.insert(1, &[(get_key(1), 1)]);
    let inserted_height = AtomicU64::new(1);
    thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for height in 2..40_000 {
                index.insert(height, &[(get_key(height), height)]);
                inserted_height.store(height, Ordering::Release);
                assert_eq!(index.lookup(get_key(height / 2)).unwrap(), [height / 2]);
            }
        });
        thread::scope(|inner_scope| {
            inner_scope.spawn(|| {
                while !writer.is_finished() {
                    index.set_flushes_postponed(
                        inserted_height.load(Ordering::Acquire) % 10_000 > 6000,
                    );
                    index.get_maintainer().run_step(|height| Ok(Some(height))).unwrap();
                }
            });
            let mut rng = SmallRng::seed_from_u64(0);
            while !writer.is_finished() {
                let last_height = inserted_height.load(Ordering::Acquire);
                for height in [last_height, rng.random_range(1..=last_height)] {
                    assert_eq!(index.lookup(get_key(height)).unwrap(), [height]);
                }
            }
        });
    });
}

#[test]
fn scan_reports_each_pair_once_while_runs_are_merged() {
    check_scan_during_merges(OPTIONS);
    check_scan_during_merges(SMALL_CACHE_OPTIONS);
}

fn check_scan_during_merges(options: IndexOptions) {
    const HEIGHT: u64 = 2000;
    let index = Index::open(share_disk(&create_filled_index(HEIGHT)), "ids", options).unwrap();
    let (mut next_key, mut height, mut actual) = (Some(0), HEIGHT, Vec::new());
    let mut expected = Vec::from_iter((1..=HEIGHT).flat_map(generate_pairs));
    while let Some(first_key) = next_key {
        next_key = index.scan_pairs(first_key, |key, value| actual.push((key, value))).unwrap().1;
        for _ in 0..200 {
            height += 1;
            let pairs = generate_pairs(height);
            expected.extend(pairs.iter().filter(|pair| next_key.is_some_and(|key| pair.0 >= key)));
            index.insert(height, &pairs);
        }
        flush_index(&index, height);
    }
    assert!(height > HEIGHT + 600, "the scan has several steps");
    actual.sort_unstable();
    expected.sort_unstable();
    assert!(actual == expected);
}
