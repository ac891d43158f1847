//! A destination that is unmounted, incomplete, read-only or partly unreadable, or that has the objects
//! of a history that a restore gave up.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Waker};

use zledger_replica::{ArchiveDestination, DiskOrigin, MemoryArchive};
use zledger_storage::Disk;
use zledger_types::BankId;

use crate::archive::{
    create_region, get_storage, resend_first, wait_for_problem, wait_until_removed,
};
use crate::region::{Region, build_transfer, get_account};

/// Fills several objects, and gives the replicas time to archive them.
fn extend_history(region: &mut Region) {
    for _ in 0..6 {
        region.send_transfers(4);
        // The payer could not fund as many settled ones.
        for _ in 0..20 {
            let leader = region.wait_for_leader();
            let first_number = 10_000 + 4 * region.get_status(leader).height as usize;
            let numbers = first_number..first_number + 4;
            let rejected = numbers.map(|number| build_transfer(number, get_account(0, 9)));
            region.submit(leader, rejected.collect()).unwrap();
        }
        region.run_for(1000);
    }
    region.run_for(5000);
}

fn list_first_heights(region: &Region) -> Vec<u64> {
    region.list_indexes().map(|index| get_storage(region, index).first_local_height).collect()
}

fn wait_until_healthy(region: &mut Region, min_archived_height: u64) {
    region.wait_until("the archive is complete", |region| {
        region.list_indexes().map(|index| get_storage(region, index)).all(|storage| {
            storage.archive_problems.is_empty()
                && storage.archived_height.min(storage.first_local_height) > min_archived_height
        })
    });
}

/// Returns a region with one replicated destination, which has the only copy of its first blocks.
fn create_archived_region() -> (Region, Arc<MemoryArchive>) {
    let (mut region, mut stores) = create_region(&["a"], true);
    wait_until_removed(&mut region);
    region.run_for(5000);
    (region, stores.remove(0))
}

fn get_object_name(store: &MemoryArchive, number: usize) -> String {
    store.objects.lock().keys().nth(number).unwrap().clone()
}

#[test]
fn empty_mount_point_gets_no_object_and_allows_no_removal() {
    // Before the first object, only the marker tells the store from the mount point.
    for has_objects in [false, true] {
        let (mut region, store) = (Region::create(3, 4), Arc::new(MemoryArchive::default()));
        region.settings.state_root_interval = 200;
        let archive = &mut region.settings.archive;
        archive.destinations.push(ArchiveDestination { store: store.clone(), is_replicated: true });
        (archive.local_log_bytes, archive.object_section_count) = (0, 4);
        region.start_all();
        region.run_for(5000);
        if has_objects {
            (0..2).for_each(|_| extend_history(&mut region));
        }
        assert_eq!(store.objects.lock().is_empty(), !has_objects);
        store.is_unmounted.store(true, Ordering::Relaxed);
        let (first_heights, height) = (list_first_heights(&region), region.get_status(0).height);
        region.start_all();
        (0..2).for_each(|_| extend_history(&mut region));
        assert_eq!(list_first_heights(&region), first_heights);
        assert!(store.mount_point.lock().is_empty());
        wait_for_problem(&mut region, "another store");
        store.is_unmounted.store(false, Ordering::Relaxed);
        wait_until_healthy(&mut region, height);
        region.check_history();
    }
}

#[test]
fn store_of_release_0_4_is_adopted_only_where_its_objects_are() {
    let (mut region, store) = create_archived_region();
    region.kill_all();
    store.markers.lock().clear();
    for machine in &region.machines {
        let names = machine.disk.list().unwrap().into_iter();
        names
            .filter(|it| it.starts_with("archive-"))
            .for_each(|it| machine.disk.remove(&it).unwrap());
    }
    store.is_unmounted.store(true, Ordering::Relaxed);
    region.start_all();
    let (first_heights, height) = (list_first_heights(&region), region.get_status(0).height);
    extend_history(&mut region);
    assert_eq!(list_first_heights(&region), first_heights);
    assert_eq!(get_storage(&region, 0).archived_height, 0);
    store.is_unmounted.store(false, Ordering::Relaxed);
    wait_until_healthy(&mut region, height);
    region.check_history();
}

#[test]
fn store_that_lacks_an_earlier_object_allows_no_removal() {
    let (mut region, store) = create_archived_region();
    // The gap is then far from the objects of the next segment.
    (0..3).for_each(|_| extend_history(&mut region));
    region.settings.archive.verification_interval_ms = 60_000;
    let name = get_object_name(&store, 1);
    let object = store.objects.lock().remove(&name).unwrap();
    region.start_all();
    let (first_heights, height) = (list_first_heights(&region), region.get_status(0).height);
    extend_history(&mut region);
    assert_eq!(list_first_heights(&region), first_heights);
    wait_for_problem(&mut region, "blocks-00000001 is missing");
    store.objects.lock().insert(name, object);
    wait_until_healthy(&mut region, height);
}

#[test]
fn added_destination_has_every_object_up_to_the_archived_height() {
    let (mut region, old_store) = create_archived_region();
    (0..3).for_each(|_| extend_history(&mut region));
    assert!(old_store.objects.lock().len() > 5);
    let store = Arc::new(MemoryArchive { name: "b".to_owned(), ..MemoryArchive::default() });
    let name = get_object_name(&old_store, 0);
    store.objects.lock().insert(name.clone(), old_store.objects.lock()[&name].clone());
    let archive = &mut region.settings.archive;
    archive.verification_interval_ms = 3_600_000;
    archive.destinations.push(ArchiveDestination { store, is_replicated: true });
    region.start_all();
    let height = region.get_status(0).height;
    extend_history(&mut region);
    region.wait_until("the status calls the archive complete", |region| {
        let mut statuses = region.list_indexes().map(|index| get_storage(region, index));
        statuses.all(|it| it.archived_height >= height.max(it.first_local_height - 1))
    });
    region.settings.archive.destinations.remove(0);
    region.start_all();
    region.check_history();
}

#[test]
fn store_that_refuses_writes_serves_reads_and_keeps_its_problem() {
    let (mut region, store) = create_archived_region();
    store.is_read_only.store(true, Ordering::Relaxed);
    region.start_all();
    let height = region.get_status(0).height;
    extend_history(&mut region);
    for _ in 0..100 {
        let problems = get_storage(&region, 0).archive_problems.concat();
        assert!(problems.contains("refuses an upload"), "{problems:?}");
        region.run_for(100);
    }
    region.check_history();
    store.is_read_only.store(false, Ordering::Relaxed);
    wait_until_healthy(&mut region, height);
}

#[test]
fn unreadable_object_fails_only_the_reads_of_its_blocks() {
    let (mut region, store) = create_archived_region();
    *store.unreadable_name.lock() = Some(get_object_name(&store, 0));
    region.settings.scrub_bytes_per_second = 0;
    region.start_all();
    let leader = region.wait_for_leader();
    resend_first(&mut region, leader).unwrap_err();
    let first_height = get_storage(&region, leader).first_local_height;
    let number = region.positions.iter().rposition(|it| it.height < first_height).unwrap();
    let transfer = build_transfer(number, get_account(0, 2));
    assert_eq!(region.submit(leader, vec![transfer]).unwrap()[0].1, region.positions[number]);
}

#[test]
fn replacement_installs_while_one_of_two_destinations_is_down() {
    for down_index in 0..2 {
        let (mut region, stores) = create_region(&["a", "b"], false);
        wait_until_removed(&mut region);
        stores[down_index].is_down.store(true, Ordering::Relaxed);
        region.format(2, DiskOrigin::Replaced);
        region.start(2);
        region.wait_until("it is ready", |region| region.is_ready(2));
        assert!(get_storage(&region, 2).first_local_height > 100);
        region.check_history();
    }
}

#[test]
fn history_after_a_restore_is_archived_beside_the_one_that_it_gave_up() {
    let (mut region, store) = create_archived_region();
    let old_disks = [0, 1, 2].map(|index| region.machines[index].disk.deep_copy());
    let transfer_count = region.positions.len();
    extend_history(&mut region);
    region.list_indexes().for_each(|index| region.cut_power(index, 0));
    let (old_objects, lost_height) =
        (store.objects.lock().clone(), region.positions.last().unwrap().height);
    (0..).zip(old_disks).for_each(|(index, disk)| region.restore_machine(index, disk));
    region.positions.truncate(transfer_count);
    region.start_all();
    region.run_for(30_000);
    for _ in 0..3 {
        extend_history(&mut region);
        assert_eq!(get_storage(&region, 0).archive_problems, [""; 0]);
    }
    wait_until_healthy(&mut region, lost_height);
    assert!(store.objects.lock().keys().any(|name| name.ends_with(".1")));
    assert!(old_objects.iter().all(|(name, object)| store.objects.lock()[name] == object));

    // Neither a rebuild nor an installation takes a block of the other history.
    region.kill(1);
    region.machines[1].disk.remove("derived-blocks.offsets").unwrap();
    region.start(1);
    region.wait_until("it is rebuilt", |region| region.is_ready(1));
    region.format(2, DiskOrigin::Replaced);
    region.start(2);
    region.check_history();
    wait_until_healthy(&mut region, lost_height);
}

#[test]
fn rebuild_waits_for_the_destination_that_has_its_history() {
    let (mut region, stores) = create_region(&["a", "b"], true);
    wait_until_removed(&mut region);
    region.run_for(5000);
    let old_disks = [0, 1, 2].map(|index| region.machines[index].disk.deep_copy());
    let transfer_count = region.positions.len();
    // This election takes the term that the restored region uses again.
    region.start_all();
    extend_history(&mut region);
    region.list_indexes().for_each(|index| region.cut_power(index, 0));
    let lost_height = region.positions.last().unwrap().height;
    (0..).zip(old_disks).for_each(|(index, disk)| region.restore_machine(index, disk));
    region.positions.truncate(transfer_count);
    stores[0].is_read_only.store(true, Ordering::Relaxed);
    region.start_all();
    region.run_for(30_000);
    (0..2).for_each(|_| extend_history(&mut region));
    assert!(get_storage(&region, 1).first_local_height > lost_height);
    region.kill(1);
    region.machines[1].disk.remove("derived-blocks.offsets").unwrap();
    stores[1].is_down.store(true, Ordering::Relaxed);
    region.start(1);
    region.run_for(10_000);
    stores[1].is_down.store(false, Ordering::Relaxed);
    region.wait_until("it is rebuilt", |region| region.is_ready(1));
    region.check_history();
}

/// Bug 425: nothing tells the mount point from a new store.
#[test]
#[should_panic(expected = "segments were removed for the mount point")]
fn first_contact_with_an_unmounted_store_allows_no_removal() {
    let store = Arc::new(MemoryArchive { is_unmounted: true.into(), ..MemoryArchive::default() });
    let mut region = Region::create(3, 4);
    region.settings.state_root_interval = 200;
    let archive = &mut region.settings.archive;
    archive.destinations.push(ArchiveDestination { store, is_replicated: true });
    (archive.local_log_bytes, archive.object_section_count) = (0, 4);
    region.start_all();
    (0..3).for_each(|_| extend_history(&mut region));
    assert_eq!(list_first_heights(&region), [1; 3], "segments were removed for the mount point");
}

/// Bug 426: the new replica must index the archived blocks before it serves any feed.
#[test]
#[should_panic(expected = "the feed's end needs the archive")]
fn restarted_replica_serves_local_entries_before_it_has_indexed_the_archive() {
    let (mut region, store) = create_archived_region();
    region.format(2, DiskOrigin::Replaced);
    region.start(2);
    region.wait_until("it has installed", |region| region.get_status(2).height > 0);
    store.is_down.store(true, Ordering::Relaxed);
    region.kill(2);
    region.start(2);
    region.send_transfers(4);
    region.wait_until("it is ready", |region| region.is_ready(2));
    let [expected, actual] = [0, 2].map(|index| {
        let service = region.get_service(index);
        region.run_to_completion(service.read_feed(BankId(1), 1 + 2 * 682, 1))
    });
    assert_eq!(expected.unwrap().entries.len(), 1);
    assert!(actual.is_ok(), "the feed's end needs the archive: {:?}", actual.err());
}

#[test]
fn large_lookup_waits_for_the_archive_only_on_its_threads() {
    let (mut region, _store) = create_archived_region();
    // The scrub and the indexes would fill the cache.
    region.machines.iter_mut().for_each(|machine| machine.is_maintenance_stalled = true);
    region.start_all();
    let leader = region.wait_for_leader();
    region.run_for(5000);
    // That actor runs the jobs of all reader threads here.
    region.machines[leader].are_calls_stalled = true;
    let get_id = |number| build_transfer(number, get_account(0, 2)).get_key().unwrap().id;
    let service = region.get_service(leader);
    let mut lookup = pin!(service.read_transfers(BankId(1), (0..100).map(get_id).collect()));
    for _ in 0..10 {
        assert!(lookup.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
        region.run_for(50);
    }
    region.machines[leader].are_calls_stalled = false;
    assert!(region.run_to_completion(lookup).unwrap().iter().all(|records| records.len() == 1));
}

#[test]
fn scrub_reads_the_archive_only_through_its_threads() {
    let (mut region, store) = create_archived_region();
    region.wait_until_repaired();
    region.machines.iter_mut().for_each(|machine| machine.are_calls_stalled = true);
    store.max_read_bytes.store(0, Ordering::Relaxed);
    region.run_for(60_000);
    assert_eq!(store.max_read_bytes.load(Ordering::Relaxed), 0);
    let pass_count = get_storage(&region, 0).scrub_pass_count;
    region.run_for(10_000);
    assert_eq!(get_storage(&region, 0).scrub_pass_count, pass_count, "no pass needed the archive");
    region.machines.iter_mut().for_each(|machine| machine.are_calls_stalled = false);
    region.wait_until_repaired();
}

#[test]
fn defect_that_the_audit_finds_in_an_earlier_object_stops_the_removal() {
    let (mut region, store) = create_archived_region();
    (0..3).for_each(|_| extend_history(&mut region));
    *store.unreadable_name.lock() = Some(get_object_name(&store, 1));
    region.wait_until("every replica has found the defect", |region| {
        region.list_indexes().all(|index| !get_storage(region, index).archive_problems.is_empty())
    });
    let (first_heights, height) = (list_first_heights(&region), region.get_status(0).height);
    (0..2).for_each(|_| extend_history(&mut region));
    assert_eq!(list_first_heights(&region), first_heights);
    *store.unreadable_name.lock() = None;
    wait_until_healthy(&mut region, height);
}
