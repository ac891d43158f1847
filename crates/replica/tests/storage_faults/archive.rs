//! Old segments move to an archive, which can fail, lose objects or alter them.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use zledger_replica::{ArchiveDestination, ArchiveSettings, DiskOrigin, MemoryArchive};
use zledger_storage::{Disk, LogRepair};
use zledger_types::BankId;
use zledger_types::service::{ServiceError, StorageStatus};

use crate::corruption::{Corruption, corrupt_file, forge_bits, read_file};
use crate::read_errors::make_log_unreadable;
use crate::region::{Region, build_transfer, get_account};

/// Returns a region of three replicas with a store for each name, and a history that fills objects.
pub fn create_region(names: &[&str], is_replicated: bool) -> (Region, Vec<Arc<MemoryArchive>>) {
    let create_store =
        |&name: &&str| Arc::new(MemoryArchive { name: name.into(), ..Default::default() });
    let stores = Vec::from_iter(names.iter().map(create_store));
    let destinations =
        stores.iter().map(|store| ArchiveDestination { store: store.clone(), is_replicated });
    let mut region = Region::create(3, 40);
    region.settings.state_root_interval = 200;
    region.settings.archive = ArchiveSettings {
        destinations: destinations.collect(),
        local_log_bytes: 0,
        object_section_count: 2,
        verification_interval_ms: 500,
    };
    region.start_all();
    for _ in 0..8 {
        region.send_transfers(80);
        region.run_for(1000);
    }
    (region, stores)
}

pub fn get_storage(region: &Region, index: usize) -> StorageStatus {
    region.get_status(index).storage
}

/// Waits until no replica has the block of the first transfer, and empties their caches.
pub fn wait_until_removed(region: &mut Region) {
    region.wait_until("old segments are removed", |region| {
        region.list_indexes().all(|index| get_storage(region, index).first_local_height > 100)
    });
    region.start_all();
    region.wait_until("all are ready", |region| {
        region.list_indexes().all(|index| region.is_ready(index))
    });
}

pub fn resend_first(region: &mut Region, index: usize) -> Result<(), ServiceError> {
    region.submit(index, vec![build_transfer(0, get_account(0, 2))]).map(drop)
}

pub fn wait_for_problem(region: &mut Region, expected: &str) {
    region.wait_until(expected, |region| {
        get_storage(region, 0).archive_problems.concat().contains(expected)
    });
}

#[test]
fn archived_history_answers_resends_and_feeds_after_a_power_cut() {
    let (mut region, _stores) = create_region(&["a", "b"], false);
    wait_until_removed(&mut region);
    region.list_indexes().for_each(|index| region.cut_power(index, index as u64));
    region.start_all();
    region.check_history();
    let service = region.get_service(1);
    let page = region.run_to_completion(service.read_feed(BankId(1), 0, 8192)).unwrap();
    assert_eq!(page.entries.len(), 1 + 2 * 680);
    assert!(
        !region.machines[0]
            .disk
            .list()
            .unwrap()
            .iter()
            .any(|name| name.starts_with("log-0000000000"))
    );
    assert_eq!(get_storage(&region, 0).damage_count, 0);
}

#[test]
fn local_copy_stays_without_two_independent_ones() {
    for names in [&["a"][..], &["same", "same"]] {
        let (mut region, stores) = create_region(names, false);
        region.wait_until("objects are uploaded", |region| {
            get_storage(region, 0).archived_height > 100
        });
        region.run_for(5000);
        assert!(stores.iter().all(|store| store.objects.lock().len() > 2));
        assert!(
            region.list_indexes().all(|index| get_storage(&region, index).first_local_height == 1)
        );
    }
}

#[test]
fn altered_copy_does_not_replace_the_local_one() {
    let (mut region, stores) = create_region(&["a", "b"], false);
    wait_until_removed(&mut region);
    stores[1].is_corrupting.store(true, Ordering::Relaxed);
    let object_count = stores[1].objects.lock().len();
    let height = region.get_status(0).height;
    for _ in 0..8 {
        region.send_transfers(30);
        region.run_for(2000);
    }
    wait_for_problem(&mut region, "was altered");
    assert!(stores[1].objects.lock().len() > object_count);
    assert!(get_storage(&region, 0).first_local_height <= height);
    region.check_history();
}

#[test]
fn outage_fails_only_the_requests_that_need_the_archive() {
    let (mut region, stores) = create_region(&["a"], true);
    wait_until_removed(&mut region);
    stores[0].is_down.store(true, Ordering::Relaxed);
    region.start_all();
    region.send_transfers(40);
    let leader = region.wait_for_leader();
    let error = resend_first(&mut region, leader).unwrap_err();
    assert!(
        matches!(&error, ServiceError::Unavailable(cause) if cause.contains("archive")),
        "{error:?}"
    );
    wait_for_problem(&mut region, "timed out");
    region.wait_until_repaired();
    stores[0].is_down.store(false, Ordering::Relaxed);
    region.wait_until("the outage ends", |region| {
        region.list_indexes().all(|index| get_storage(region, index).archive_problems.is_empty())
    });
    region.check_history();
    assert!(region.list_indexes().all(|index| get_storage(&region, index).damage_count == 0));
}

#[test]
fn missing_or_altered_object_is_detected_and_restored_from_the_other_copy() {
    let (mut region, stores) = create_region(&["a", "b"], false);
    wait_until_removed(&mut region);
    let (name, original) =
        stores[0].objects.lock().first_key_value().map(|(k, v)| (k.clone(), v.clone())).unwrap();
    let substitute = stores[0].objects.lock().values().nth(1).unwrap().clone();
    let mut flipped = original.to_vec();
    flipped[8192 + 200] ^= 1;
    for (first, second) in
        [(flipped.into(), substitute.clone()), (substitute, original.slice(..9000))]
    {
        stores[0].objects.lock().insert(name.clone(), first);
        stores[1].objects.lock().insert(name.clone(), second);
        region.start_all();
        let leader = region.wait_for_leader();
        let read = region.get_service(leader);
        assert!(region.run_to_completion(read.read_feed(BankId(1), 0, 1)).is_err());
        wait_for_problem(&mut region, "was altered");
    }
    stores[0].objects.lock().remove(&name);
    stores[1].objects.lock().insert(name.clone(), original.clone());
    region.check_history();
    region.wait_until("the copy is restored", |region| {
        stores[0].objects.lock().get(&name) == Some(&original)
            && get_storage(region, 0).archive_problems.is_empty()
    });
}

#[test]
fn replacement_copies_only_what_its_archive_lacks() {
    for has_own_copy in [true, false] {
        let (mut region, stores) = create_region(&["a"], true);
        wait_until_removed(&mut region);
        if !has_own_copy {
            region.settings.archive.destinations[0].store = Arc::new(MemoryArchive::default());
        }
        region.format(2, DiskOrigin::Replaced);
        region.start(2);
        region.wait_until("it installs", |region| {
            region
                .get_status(2)
                .waiting_for
                .is_some_and(|waiting_for| waiting_for.contains("installation"))
        });
        region.wait_until("it has installed", |region| region.get_status(2).height > 0);
        assert_eq!(get_storage(&region, 2).first_local_height > 100, has_own_copy);
        region.send_transfers(8);
        region.check_history();
        assert!(!stores[0].objects.lock().is_empty());
    }
}

#[test]
fn replacement_starts_from_a_snapshot_whose_own_block_is_archived() {
    let (mut region, stores) = create_region(&["a"], true);
    wait_until_removed(&mut region);
    // The latest state root must end an object of which the sender has removed a block.
    let is_reached = (1..=20).any(|round| {
        for numbers in Vec::from_iter(1000 * round..1000 * round + 120).chunks(4) {
            let rejected = numbers.iter().map(|&number| build_transfer(number, get_account(0, 9)));
            let leader = region.wait_for_leader();
            region.submit(leader, rejected.collect()).unwrap();
        }
        region.run_for(3000);
        region.format(2, DiskOrigin::Replaced);
        region.start(2);
        region.wait_until("it has installed", |region| region.get_status(2).height > 0);
        get_storage(&region, 2).first_local_height > region.get_status(2).height
    });
    assert!(is_reached, "every installed log had the snapshot's block");
    stores[0].is_down.store(true, Ordering::Relaxed);
    region.start(2);
    region.wait_until("it is ready without the archive", |region| region.is_ready(2));
    stores[0].is_down.store(false, Ordering::Relaxed);
    region.check_history();
    assert_eq!(get_storage(&region, 2).damage_count, 0);
}

#[test]
fn corruption_to_any_local_file_loses_nothing() {
    for prefix in ["log-start", "log-0", "snapshot-", "derived-sections", "derived-ids.manifest"] {
        let (mut region, _stores) = create_region(&["a"], true);
        wait_until_removed(&mut region);
        region.cut_power(0, 0);
        let disk = &region.machines[0].disk;
        let name = disk.list().unwrap().into_iter().find(|name| name.starts_with(prefix)).unwrap();
        corrupt_file(disk, &name, Corruption::Removal, 0);
        region.start(0);
        region.send_transfers(8);
        region.check_history();
    }
}

/// Runs enough passes of the scrub for each archived block to be in one.
fn scrub_whole_archive(region: &mut Region) {
    (0..9).for_each(|_| region.wait_until_repaired());
}

#[test]
fn scrub_finds_forged_indexes_of_archived_history() {
    for prefix in ["derived-ids.run-", "derived-activity-segments"] {
        let (mut region, _stores) = create_region(&["a"], true);
        // A leaf of the activity index has 32 segments, each of over 1,000 transfers.
        let transfer_count = if prefix == "derived-ids.run-" { 0 } else { 34 * 1024 };
        region.settings.index.memtable_entries = if transfer_count > 0 { 8192 } else { 64 };
        region.settings.scrub_bytes_per_second = 64 << 20;
        region.start_all();
        for numbers in Vec::from_iter(1 << 20..(1 << 20) + transfer_count).chunks(1024) {
            let rejected = numbers.iter().map(|&number| build_transfer(number, get_account(0, 9)));
            let leader = region.wait_for_leader();
            region.submit(leader, rejected.collect()).unwrap();
        }
        region.run_for(5000);
        region.send_transfers(300);
        wait_until_removed(&mut region);
        scrub_whole_archive(&mut region);
        assert_eq!(get_storage(&region, 0).damage_count, 0);
        region.kill(0);
        let disk = region.machines[0].disk.clone();
        if transfer_count == 0 {
            let name = disk.list().unwrap().into_iter().find(|it| it.starts_with(prefix)).unwrap();
            forge_bits(&disk, &name, read_file(&disk, &name).len() - 4096, 0);
        } else {
            forge_bits(&disk, prefix, 32 + 3, 0);
        }
        region.start(0);
        scrub_whole_archive(&mut region);
        assert_eq!(get_storage(&region, 0).damage_count, 1, "{prefix}");
        region.check_history();
    }
}

#[test]
fn scrub_ends_its_passes_without_a_finding_in_an_outage_of_the_archive() {
    let (mut region, stores) = create_region(&["a"], true);
    wait_until_removed(&mut region);
    stores[0].is_down.store(true, Ordering::Relaxed);
    scrub_whole_archive(&mut region);
    assert!(region.list_indexes().all(|index| get_storage(&region, index).damage_count == 0));
}

#[test]
fn transient_read_errors_of_every_log_start_lose_nothing() {
    let (mut region, _stores) = create_region(&["a"], true);
    wait_until_removed(&mut region);
    region.kill_all();
    for index in region.list_indexes() {
        for name in ["log-start", "log-start.copy"] {
            region.machines[index].disk.make_unreadable(name, 0).unwrap();
        }
        _ = region.try_start(index);
    }
    region.run_for(5000);
    region.machines.iter().for_each(|machine| machine.disk.clear_read_errors());
    region.start_all();
    region.check_history();
}

#[test]
fn segments_that_a_retained_log_shares_are_not_removed() {
    let (mut region, _stores) = create_region(&["a"], true);
    wait_until_removed(&mut region);
    let index = (region.wait_for_leader() + 1) % 3;
    region.cut_power(index, 0);
    let (disk, start) = (region.machines[index].disk.clone(), "log-start");
    let start_bytes = read_file(&disk, start);
    make_log_unreadable(&region, index);
    for name in [start, "log-start.copy"] {
        disk.create(name).unwrap().write_at(0, &start_bytes).unwrap();
    }
    LogRepair::keep_retained_segments(&disk).unwrap();
    region.start(index);
    region.wait_until("it is ready", |region| region.is_ready(index));
    let first_height = get_storage(&region, index).first_local_height;
    let other_height = get_storage(&region, (index + 1) % 3).first_local_height;
    region.send_transfers(300);
    region.run_for(20_000);
    assert!(get_storage(&region, (index + 1) % 3).first_local_height > other_height);
    assert_eq!(get_storage(&region, index).first_local_height, first_height);
    let names = disk.list().unwrap().into_iter().filter(|name| name.starts_with("retained-"));
    Vec::from_iter(names).iter().for_each(|name| disk.remove(name).unwrap());
    region.wait_until("the segments are removed", |region| {
        get_storage(region, index).first_local_height > first_height
    });
    region.check_history();
}

#[test]
fn installation_waits_for_the_archive_and_refuses_an_altered_object() {
    let (mut region, stores) = create_region(&["a", "b"], true);
    wait_until_removed(&mut region);
    for object in stores[0].objects.lock().values_mut() {
        let mut bytes = object.to_vec();
        bytes[8192 + 20] ^= 1;
        *object = bytes.into();
    }
    stores[1].is_down.store(true, Ordering::Relaxed);
    region.format(2, DiskOrigin::Replaced);
    region.start(2);
    region.run_for(20_000);
    assert!(region.get_status(2).waiting_for.unwrap().ends_with("the archive"));
    stores[1].is_down.store(false, Ordering::Relaxed);
    region.wait_until("it has installed", |region| region.get_status(2).height > 0);
    assert!(get_storage(&region, 2).first_local_height > 100);
    region.check_history();
}

#[test]
fn power_cut_at_any_disk_operation_of_an_installation_from_the_archive_loses_nothing() {
    let (mut region, _stores) = create_region(&["a"], true);
    wait_until_removed(&mut region);
    crate::installation::cut_power_during_installations(&mut region, 2, 13);
}
