//! Seeded multi-region simulations. Throughout each one, reads are compared with a naive model.
//!
//! Timeouts are in virtual time, and so do not depend on the machine.

mod cluster;
mod measurement;
mod metered_disk;
mod model;
mod narrow_links;
mod outages;
mod random_faults;
mod readmission;
mod restore;
mod upgrade;

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use zledger_storage::{Fault, MemoryDisk};
use zledger_types::{LinkMode, Now, RegionId};

use crate::cluster::{Cluster, REPLICA_COUNT};

const ALL_REGIONS: &[usize] = &[0, 1, 2];
/// More accounts than a change buffer takes from one seal.
const LARGE_CHANGE_COUNT: usize = 200_000;

fn start_loaded_cluster(account_counts: &[u64]) -> Cluster {
    let mut cluster = Cluster::new(1, account_counts);
    cluster.run_until_current(10_000, ALL_REGIONS);
    cluster.run_until(10_000, |cluster| !cluster.has_background_work());
    cluster
}

fn count_scans(cluster: &Cluster) -> u64 {
    cluster.regions.iter().map(|region| region.scan_count).sum()
}

#[test]
fn steady_state_follows_every_checkpoint_with_two_syncs_and_no_scan() {
    let mut cluster = start_loaded_cluster(&[2000; 3]);
    let get_counts = |cluster: &Cluster| {
        let region = &cluster.regions[0];
        (region.view.readable_checkpoint, region.replicas[1].counters.sync_count.load(Relaxed))
    };
    let ((first_checkpoint, first_syncs), scan_count) =
        (get_counts(&cluster), count_scans(&cluster));
    cluster.run_for(30_000);
    let (checkpoint, syncs) = get_counts(&cluster);
    assert_eq!(checkpoint - first_checkpoint, 30);
    assert!(syncs - first_syncs <= 62, "{} syncs in 30 s", syncs - first_syncs);
    assert_eq!(count_scans(&cluster), scan_count);
    for mirror_replica in 0..REPLICA_COUNT {
        assert!((0..2100).all(|index| cluster.verify_read(0, mirror_replica, 1, index)));
    }
}

#[test]
fn idle_and_empty_regions_need_no_delta() {
    let mut cluster = Cluster::new(1, &[0, 100, 0]);
    cluster.regions.iter_mut().for_each(|region| region.changes_per_signing_point = 0);
    cluster.run_until_current(10_000, ALL_REGIONS);
    let scan_count = count_scans(&cluster);
    cluster.elect_leader(0, 3);
    cluster.run_until_current(2500, ALL_REGIONS);
    cluster.signing_point(1, 10);
    cluster.run_for(3000);
    assert!((0..110).all(|index| cluster.verify_read(0, 1, 1, index)));
    assert_eq!(count_scans(&cluster), scan_count);
}

#[test]
fn single_region_does_nothing() {
    let mut cluster = Cluster::new(1, &[100]);
    cluster.run_for(3000);
    assert_eq!(cluster.regions[0].view.readable_checkpoint, 0);
    assert!(cluster.regions[0].replicas[0].disk.list().unwrap().is_empty());
}

#[test]
fn two_regions_advance_while_the_third_is_cut_off() {
    let mut cluster = start_loaded_cluster(&[2000; 3]);
    // Region 0 misses region 2's last changes, which only region 1 can then supply.
    cluster.regions[0].unheard_region = Some(2);
    cluster.run_for(500);
    cluster.regions[2].is_cut_off = true;
    cluster.run_for(3000);
    cluster.run_until_current(3000, &[0, 1]);
    assert!((0..2100).all(|index| cluster.verify_read(0, 1, 2, index)));
    assert!((0..2100).all(|index| cluster.verify_read(2, 1, 0, index)));

    (cluster.regions[2].is_cut_off, cluster.regions[0].unheard_region) = (false, None);
    cluster.run_until_current(6000, ALL_REGIONS);
}

#[test]
fn old_checkpoint_is_served_while_a_scan_is_deferred() {
    check_scan_deferral(1, 300_000);
}

#[test]
fn scan_is_not_deferred_to_a_replay_that_does_not_advance() {
    check_scan_deferral(0, 10_000);
}

fn check_scan_deferral(resolved_per_second: u64, expected_ms: u64) {
    let mut cluster = start_loaded_cluster(&[100, 400_000, 100]);
    cluster.regions[2].is_cut_off = true;
    let peer = &mut cluster.regions[0].view.peers[1];
    (peer.link.mode, peer.sent_count) = (LinkMode::Reconciling, 1_000_000);
    let (scan_count, start_ms) = (count_scans(&cluster), cluster.now_ms);
    cluster.signing_point(1, LARGE_CHANGE_COUNT);
    while count_scans(&cluster) == scan_count {
        assert!(cluster.now_ms < start_ms + expected_ms + 5000, "the scan is still deferred");
        assert!(cluster.can_serve(0, 1));
        // The opposite direction has live traffic.
        cluster.regions[0].view.peers[1].decided_count += 1;
        cluster.regions[0].view.peers[1].resolved_count =
            (cluster.now_ms - start_ms) / 1000 * resolved_per_second;
        cluster.run_for(10);
    }
    assert!(cluster.now_ms >= start_ms + expected_ms, "the scan started at {} ms", cluster.now_ms);
    cluster.run_until_current(6000, &[0]);
    assert!((0..400_000).step_by(137).all(|index| cluster.verify_read(0, 2, 1, index)));
}

#[test]
fn large_merge_follows_its_own_rate_and_delays_no_scan() {
    let set_merge_rate = |cluster: &mut Cluster, bytes_per_second| {
        let (mirror, _) = cluster.regions[0].replicas[0].process.as_mut().unwrap();
        mirror.set_large_merge_rate(bytes_per_second);
    };
    let mut cluster = Cluster::new(1, &[100, 400_000, 100]);
    cluster.run_for(20);
    set_merge_rate(&mut cluster, 0);
    cluster.run_until_current(10_000, ALL_REGIONS);
    for bytes_per_second in [0, 10_000] {
        set_merge_rate(&mut cluster, bytes_per_second);
        cluster.run_for(15_000);
        assert!(cluster.has_background_work() && cluster.verify_read(0, 0, 1, 0));
    }
    set_merge_rate(&mut cluster, 100 << 20);
    cluster.run_until(10_000, |cluster| !cluster.has_background_work());
    assert!((0..400_000).step_by(137).all(|index| cluster.verify_read(0, 0, 1, index)));
}

#[test]
fn changes_too_large_to_push_are_pulled_without_a_scan() {
    let mut cluster = start_loaded_cluster(&[100, 200_000, 100]);
    let (first, scan_count) = (cluster.regions[0].view.readable_checkpoint, count_scans(&cluster));
    for round in 0..100 {
        cluster.signing_point(1, if round % 20 == 0 { 60_000 } else { 2000 });
        cluster.run_for(100);
    }
    assert!(cluster.regions[0].view.readable_checkpoint >= first + 4);
    assert_eq!(count_scans(&cluster), scan_count);
}

#[test]
fn slow_or_dead_mirror_replica_does_not_stop_a_scan() {
    for is_dead in [false, true] {
        let mut cluster = Cluster::new(1, &[0, 2_500_000]);
        cluster.regions[0].replicas[2].poll_interval_ms = 1500;
        cluster.run_until(5000, |cluster| cluster.regions[1].scan_count > 0);
        if is_dead {
            cluster.crash_replica(0, 2);
        }
        cluster.run_until(10_000, |cluster| cluster.regions[0].view.readable_checkpoint > 1);
        assert!(!cluster.can_serve(0, 2));
    }
}

#[test]
fn wiped_mirror_replica_is_rebuilt_while_the_others_advance() {
    let mut cluster = start_loaded_cluster(&[100, 300_000, 100]);
    let (start_ms, first) = (cluster.now_ms, cluster.regions[0].view.readable_checkpoint);
    cluster.replace_disk(0, 1, MemoryDisk::new());
    assert!(!cluster.can_serve(0, 1));
    cluster.run_until_current(10_000, &[0]);
    let advanced = cluster.regions[0].view.readable_checkpoint - first;
    assert!(advanced >= (cluster.now_ms - start_ms) / 1000);
    assert!((0..300_000).step_by(101).all(|index| cluster.verify_read(0, 1, 1, index)));
}

#[test]
fn readable_checkpoint_needs_a_majority_and_survives_a_power_loss() {
    let mut cluster = start_loaded_cluster(&[2000; 3]);
    cluster.run_for(200);
    let readable = cluster.regions[0].view.readable_checkpoint;
    (3..REPLICA_COUNT).for_each(|mirror_replica| cluster.crash_replica(0, mirror_replica));
    cluster.run_for(60_000);
    assert_eq!(cluster.regions[0].view.readable_checkpoint, readable);
    (0..3).for_each(|mirror_replica| cluster.crash_replica(0, mirror_replica));
    for mirror_replica in 0..REPLICA_COUNT {
        cluster.start_replica(0, mirror_replica);
        assert!((0..2100).all(|index| cluster.verify_read(0, mirror_replica, 1, index)));
    }
    cluster.run_until_current(10_000, &[0]);
}

#[test]
fn cut_off_region_that_needs_a_scan_does_not_freeze_the_others() {
    let mut cluster = start_loaded_cluster(&[2000; 3]);
    cluster.regions[2].is_cut_off = true;
    cluster.run_for(2000);
    // Without their buffers and mirrors, neither region can supply region 2's accounts.
    for mirror_replica in 0..REPLICA_COUNT {
        cluster.replace_disk(1, mirror_replica, MemoryDisk::new());
        cluster.replace_disk(0, mirror_replica, MemoryDisk::new());
    }
    cluster.run_until_current(20_000, &[0]);
    cluster.run_until_current(3000, &[0]);
    assert!(!cluster.verify_read(0, 1, 2, 0));

    cluster.regions[2].is_cut_off = false;
    cluster.run_until(10_000, |cluster| cluster.verify_read(0, 1, 2, 0));
}

#[test]
fn surviving_minority_serves_a_cut_off_region_while_the_others_stay_current() {
    let mut cluster = start_loaded_cluster(&[2000; 3]);
    cluster.regions[2].is_cut_off = true;
    cluster.run_for(2000);
    cluster.start_replica(1, 0);
    let survivor = REPLICA_COUNT - 1;
    (0..survivor)
        .for_each(|mirror_replica| cluster.replace_disk(0, mirror_replica, MemoryDisk::new()));
    cluster.run_until_current(20_000, &[0]);
    cluster.run_until_current(3000, &[0]);
    assert!((0..2100).all(|index| cluster.verify_read(0, survivor, 2, index)));

    cluster.regions[2].is_cut_off = false;
    cluster.run_until(10_000, |cluster| cluster.verify_read(0, 1, 2, 0));
}

fn take_damage(cluster: &mut Cluster, replica_index: usize) -> Vec<String> {
    cluster.regions[0].replicas[replica_index].process.as_mut().unwrap().0.take_damage()
}

#[test]
fn corrupted_page_is_detected_and_rebuilt() {
    let mut cluster = start_loaded_cluster(&[100, 20_000, 100]);
    let disk = cluster.regions[0].replicas[1].disk.clone();
    for name in disk.list().unwrap().iter().filter(|name| name.contains("data")) {
        disk.open(name).unwrap().write_at(5000, &[0x55; 64]).unwrap();
    }
    assert!(!(0..20_000).all(|index| cluster.verify_read(0, 1, 1, index)));
    cluster.run_until_current(10_000, &[0]);
    assert!(take_damage(&mut cluster, 1)[0].contains("mirror-data-"));
    assert!(take_damage(&mut cluster, 0).is_empty() && take_damage(&mut cluster, 1).is_empty());
    assert!((0..20_000).all(|index| cluster.verify_read(0, 1, 1, index)));
}

#[test]
fn files_of_an_earlier_cluster_with_the_same_trust_root_are_discarded() {
    let earlier_disk = start_loaded_cluster(&[3000; 3]).regions[0].replicas[2].memory_disk.clone();
    let mut cluster = start_loaded_cluster(&[2000; 3]);
    cluster.replace_disk(0, 1, earlier_disk);
    cluster.run_until_current(10_000, &[0]);
    assert!((0..3000).all(|index| cluster.verify_read(0, 1, 1, index)));
}

#[test]
fn scrub_finds_a_damaged_page_that_nobody_reads() {
    let mut cluster = start_loaded_cluster(&[100, 20_000, 100]);
    let run_scrub = |cluster: &Cluster| {
        let (_, reader) = cluster.regions[0].replicas[1].process.as_ref().unwrap();
        let mut cursor = zledger_mirror::MirrorCursor::default();
        std::iter::from_fn(|| reader.verify_next(&mut cursor).transpose())
            .sum::<std::io::Result<u64>>()
    };
    assert!(run_scrub(&cluster).unwrap() > 20_000);
    let disk = cluster.regions[0].replicas[1].disk.clone();
    for name in disk.list().unwrap().iter().filter(|name| name.contains("data")) {
        disk.open(name).unwrap().write_at(5000, &[0x55; 64]).unwrap();
    }
    run_scrub(&cluster).unwrap_err();
    cluster.run_for(100);
    assert!(take_damage(&mut cluster, 1)[0].contains("mirror-data-"));
    cluster.run_until_current(10_000, &[0]);
    assert!((0..20_000).all(|index| cluster.verify_read(0, 1, 1, index)));
}

#[test]
fn full_disk_pauses_only_its_mirror_replica() {
    let mut cluster = start_loaded_cluster(&[2000; 3]);
    let first = cluster.regions[0].view.readable_checkpoint;
    cluster.regions[0].replicas[0].memory_disk.set_fault(Some(Fault::StorageFull));
    cluster.run_for(10_000);
    assert_eq!(cluster.regions[0].view.readable_checkpoint, first + 10);
    assert!(!cluster.can_serve(0, 0));
    cluster.regions[0].replicas[0].memory_disk.set_fault(None);
    cluster.run_until_current(6000, &[0]);
}

#[test]
fn merges_bound_the_disk_space() {
    let mut cluster = start_loaded_cluster(&[0, 5000, 0]);
    cluster.regions[2].is_cut_off = true;
    cluster.regions[1].changes_per_signing_point = 100;
    let written = cluster.regions[0].replicas[0].counters.clone();
    cluster.run_until(600_000, |cluster| {
        assert!(cluster.regions[0].replicas[0].memory_disk.get_used_bytes() < 9 << 20);
        written.written_bytes.load(Relaxed) > 13 << 20
    });
}

#[test]
fn malformed_messages_are_dropped() {
    let mut cluster = start_loaded_cluster(&[100; 3]);
    let now = Now { monotonic_us: cluster.now_ms * 1000, unix_ms: 0 };
    let (mirror, _) = cluster.regions[0].replicas[0].process.as_mut().unwrap();
    // The last three decode, but have no origins, no heads, and region 9.
    let payloads: [&[u8]; 6] = [
        b"",
        &[17, 2, 0],
        &[17, 1, 200],
        &[17, 1, 0, 0, 0, 0],
        &[17, 1, 1, 0, 99, 0],
        &[17, 1, 2, 1, 9, 0, 0],
    ];
    for payload in payloads.map(Bytes::from_static) {
        mirror.handle_replica_message(now, 1, payload.clone());
        mirror.handle_region_message(now, RegionId(1), payload);
    }
    cluster.run_until_current(2500, ALL_REGIONS);
}
