use std::io::ErrorKind;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use zledger_storage::{
    Disk, Fault, Index, IndexOptions, MemoryDisk, ScrubCursor, run_without_waiting,
};

use crate::index::*;
use crate::support::*;

fn open_index(disk: &MemoryDisk, options: IndexOptions) -> Index {
    Index::open(share_disk(disk), "ids", options).unwrap()
}

fn list_summary_files(disk: &MemoryDisk) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|name| name.starts_with("ids.summary")).collect()
}

/// Returns the mean number of reads in a lookup of a new key.
fn measure_reads(disk: &MemoryDisk, index: &Index) -> f64 {
    let (mut rng, start_count) =
        (SmallRng::seed_from_u64(u64::MAX), disk.get_blocking_read_count());
    let initial_reported_count = index.get_read_count();
    (0..2000).for_each(|_| assert_eq!(index.lookup(rng.random()).unwrap(), []));
    let read_count = disk.get_blocking_read_count() - start_count;
    assert_eq!(index.get_read_count() - initial_reported_count, read_count);
    read_count as f64 / 2000.0
}

fn run_scrub(index: &Index) {
    let mut cursor = ScrubCursor::default();
    while index.verify_next(&mut cursor).unwrap().is_some() {}
}

fn create_summarized_index(height: u64) -> MemoryDisk {
    let disk = MemoryDisk::new();
    let index = open_index(&disk, TWO_LAYER_OPTIONS);
    for height in 1..=height {
        index.insert(height, &generate_pairs(height));
        while index.get_maintainer().run_step(|height| Ok(Some(height))).unwrap() {}
    }
    flush_index(&index, height);
    disk
}

#[test]
fn new_key_costs_one_read_per_layer_at_any_size_and_after_a_restart() {
    for (max_single_layer_factor, max_read_count) in [(1000, 1.06), (0, 2.06)] {
        let options = IndexOptions {
            memtable_entries: 2500,
            filter_cache_bytes: 10 * 4096,
            step_entries: 1 << 14,
            max_single_layer_factor,
            ..OPTIONS
        };
        let (disk, mut rng) = (MemoryDisk::new(), SmallRng::seed_from_u64(1));
        let (mut index, mut samples) = (open_index(&disk, options), Vec::new());
        for height in 1..=240 {
            let pairs: Vec<_> = (0..2500).map(|_| (rng.random(), height)).collect();
            samples.extend(pairs.iter().copied().step_by(50));
            index.bind_pages();
            index.insert(height, &pairs);
            flush_index(&index, height);
            if height % 20 == 0 {
                index = open_index(&disk, options);
                let read_count = measure_reads(&disk, &index);
                assert!(read_count <= max_read_count, "{read_count} reads at height {height}");
            }
        }
        let start_count = disk.get_blocking_read_count();
        samples.iter().for_each(|&(key, value)| assert_eq!(index.lookup(key).unwrap(), [value]));
        let read_count = (disk.get_blocking_read_count() - start_count) as f64;
        assert!(read_count / samples.len() as f64 <= max_read_count + 2.5, "{read_count} reads");
    }
}

#[test]
fn index_without_a_summary_gets_one_and_is_exact_at_every_step() {
    let disk = create_filled_index(1500);
    assert_eq!(list_summary_files(&disk), [""; 0]);
    let options = IndexOptions { memtable_entries: 20, step_entries: 1000, ..ONE_LAYER_OPTIONS };
    let index = open_index(&disk, options);
    assert!(index.is_backlogged() && measure_reads(&disk, &index) > 2.0);
    while index.get_maintainer().run_step(|height| Ok(Some(height))).unwrap() {
        check_contents(&index, 1500).unwrap();
    }
    assert!(!index.is_backlogged() && measure_reads(&disk, &index) < 1.5);
    check_contents(&open_index(&disk, ONE_LAYER_OPTIONS), 1500).unwrap();
}

#[test]
fn power_loss_at_any_operation_of_a_rewrite_keeps_all_entries() {
    let original = create_summarized_index(200);
    let index = open_index(&original, OPTIONS);
    (201..=230).for_each(|height| index.insert(height, &generate_pairs(height)));
    flush_index(&index, 230);
    for options in [ONE_LAYER_OPTIONS, TWO_LAYER_OPTIONS] {
        let options = IndexOptions { step_entries: 150, ..options };
        for operation_count in 0.. {
            let disk = original.deep_copy();
            let maintainer = open_index(&disk, options).get_maintainer();
            disk.set_fault(Some(Fault::FailAfter(operation_count)));
            let mut steps =
                std::iter::repeat_with(|| maintainer.run_step(|height| Ok(Some(height))));
            let Some(Err(error)) = steps.find(|result| !matches!(result, Ok(true))) else {
                assert!(operation_count > 20, "no shard was rewritten");
                break;
            };
            assert_injected(&error);
            disk.crash(operation_count);
            let index = open_index(&disk, options);
            flush_index(&index, 230);
            check_contents(&index, 230).unwrap();
            assert_eq!(index.take_summary_corruption(), None);
        }
    }
}

#[test]
fn deferred_summary_writes_each_shard_once() {
    let disk = MemoryDisk::new();
    let index = open_index(&disk, IndexOptions { filter_cache_bytes: 0, ..ONE_LAYER_OPTIONS });
    index.set_summary_deferred(true);
    for height in 1..=200 {
        index.insert(height, &generate_pairs(height));
        flush_index(&index, height);
    }
    assert!(!index.is_backlogged() && list_summary_files(&disk).is_empty());
    index.set_summary_deferred(false);
    flush_index(&index, 200);
    assert_eq!(list_summary_files(&disk).last().unwrap(), "ids.summary-0000000003");
    check_contents(&index, 200).unwrap();
}

#[test]
fn summary_of_other_runs_is_discarded() {
    let (summarized, disk) = (create_summarized_index(300), create_filled_index(400));
    for name in list_summary_files(&summarized) {
        disk.create(&name).unwrap().write_at(0, &read_file(&summarized, &name)).unwrap();
    }
    check_contents(&open_index(&disk, ONE_LAYER_OPTIONS), 400).unwrap();
    assert_eq!(list_summary_files(&disk), [""; 0]);
}

/// Returns an index whose files have the same names and sizes for each `seed`, and its pairs.
fn create_random_index(seed: u64, fingerprint_base: u64) -> (MemoryDisk, Vec<(u64, u64)>) {
    let (disk, mut rng) = (MemoryDisk::new(), SmallRng::seed_from_u64(seed));
    let index = open_index(&disk, IndexOptions { filter_cache_bytes: 0, ..ONE_LAYER_OPTIONS });
    let pairs = Vec::from_iter((1..=400).map(|value| (rng.random(), value)));
    index.insert(1, &pairs);
    index.request_flush(1);
    while index.get_maintainer().run_step(|height| Ok(Some(fingerprint_base + height))).unwrap() {}
    (disk, pairs)
}

fn copy_files(source: &MemoryDisk, destination: &MemoryDisk, names: &[String]) {
    for name in names {
        destination.create(name).unwrap().write_at(0, &read_file(source, name)).unwrap();
    }
}

fn scan_all_pairs(index: &Index) -> std::io::Result<Vec<(u64, u64)>> {
    let (mut pairs, mut next_key) = (Vec::new(), Some(0));
    while let Some(key) = next_key {
        next_key = index.scan_pairs(key, |key, value| pairs.push((key, value)))?.1;
    }
    pairs.sort_unstable_by_key(|pair| pair.1);
    Ok(pairs)
}

#[test]
fn valid_summary_files_of_another_history_hide_no_key() {
    let (foreign_disk, _) = create_random_index(2, 200);
    let names = list_summary_files(&foreign_disk);
    assert_eq!(names.len(), 5);
    for names in [&names[..], &names[1..]] {
        let (disk, pairs) = create_random_index(1, 100);
        copy_files(&foreign_disk, &disk, names);
        let index = open_index(&disk, ONE_LAYER_OPTIONS);
        pairs.iter().for_each(|&(key, value)| assert_eq!(index.lookup(key).unwrap(), [value]));
        assert_eq!(scan_all_pairs(&index).unwrap(), pairs);
    }
}

#[test]
fn scan_finds_a_summary_page_that_hides_a_key_behind_a_valid_checksum() {
    let [(disk, pairs), (forged_disk, _)] = [1, 2].map(|seed| create_random_index(seed, 100));
    assert_eq!(scan_all_pairs(&open_index(&disk, ONE_LAYER_OPTIONS)).unwrap(), pairs);
    let names = list_summary_files(&disk);
    copy_files(&forged_disk, &disk, &names[2..3]);
    assert_corruption(scan_all_pairs(&open_index(&disk, ONE_LAYER_OPTIONS)), &names[2]);
}

#[test]
fn old_run_of_another_history_is_corrupt() {
    let [(disk, pairs), (foreign_disk, _)] = [1, 2].map(|it| create_random_index(it, 100 * it));
    let name = "ids.run-0000000000".to_owned();
    copy_files(&foreign_disk, &disk, std::slice::from_ref(&name));
    assert_corruption(open_index(&disk, ONE_LAYER_OPTIONS).lookup(pairs[0].0), &name);
}

#[test]
fn corrupted_summary_gives_exact_results_and_is_repaired() {
    let original = create_summarized_index(300);
    let names = list_summary_files(&original);
    assert!(names.len() > 5, "{names:?} has no second layer");
    for name in names {
        for offset in [9, read_file(&original, &name).len() - 1] {
            for finder in ["open", "lookup", "scrub", "rewrite"] {
                let disk = original.deep_copy();
                let mut index = open_index(&disk, ONE_LAYER_OPTIONS);
                flip_bit(&disk, &name, offset);
                let mut height = 300;
                match finder {
                    "open" => index = open_index(&disk, ONE_LAYER_OPTIONS),
                    "lookup" => check_contents(&index, height).unwrap(),
                    "scrub" => run_scrub(&index),
                    _ => {
                        (301..=400)
                            .for_each(|height| index.insert(height, &generate_pairs(height)));
                        height = 400;
                    }
                }
                flush_index(&index, height);
                if finder != "rewrite" {
                    run_scrub(&index);
                    let finding = index.take_summary_corruption().unwrap();
                    assert!(finding.starts_with(&name), "{finding}");
                    flush_index(&index, height);
                }
                let index = open_index(&disk, ONE_LAYER_OPTIONS);
                run_scrub(&index);
                check_contents(&index, height).unwrap();
                assert_eq!(index.take_summary_corruption(), None, "{finder} in {name} at {offset}");
            }
        }
    }
}

#[test]
fn missing_or_corrupted_old_run_gives_an_error() {
    let disk = create_summarized_index(300);
    let name = disk.list().unwrap().into_iter().find(|name| name.contains(".run-")).unwrap();
    let index = open_index(&disk, ONE_LAYER_OPTIONS);
    flip_bit(&disk, &name, 5000);
    assert_corruption(check_contents(&index, 300), &name);
    disk.remove(&name).unwrap();
    assert_corruption(check_contents(&index, 300), &name);
    assert_corruption(Index::open(share_disk(&disk), "ids", ONE_LAYER_OPTIONS), &name);
}

#[test]
fn cold_lookup_waits_only_where_it_may() {
    let disk = create_summarized_index(300);
    let index = open_index(&disk, ONE_LAYER_OPTIONS);
    let key = 3 << 61;
    assert_eq!(run_without_waiting(|| index.lookup(key)).unwrap(), []);
    disk.set_cold(true);
    let error = run_without_waiting(|| index.lookup(key)).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::WouldBlock);
    check_contents(&index, 300).unwrap();
    assert_eq!(index.take_summary_corruption(), None);
}
