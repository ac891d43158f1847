//! Neither an outage nor a minority's crash gets a remote read refused.

use zledger_storage::{Disk, MemoryDisk};
use zledger_types::LinkMode;

use crate::cluster::{Cluster, REPLICA_COUNT};
use crate::{ALL_REGIONS, LARGE_CHANGE_COUNT, start_loaded_cluster};

/// Requires, at every tick, that some replica of each region answers for each other region.
pub fn run_with_reads(cluster: &mut Cluster, duration_ms: u64) {
    let end_ms = cluster.now_ms + duration_ms;
    cluster.run_until(duration_ms, |cluster| {
        for (region, origin) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
            assert!(
                (0..REPLICA_COUNT).any(|replica| cluster.verify_read(region, replica, origin, 0)),
                "region {region} refuses reads of region {origin} at {} ms",
                cluster.now_ms
            );
        }
        cluster.now_ms >= end_ms
    });
}

#[test]
fn reads_continue_after_the_crash_of_a_minority() {
    for minority in [[0, 1, 2], [2, 3, 4], [0, 5, 6]] {
        for cut_off_region in [None, Some(0), Some(2)] {
            let mut cluster = start_loaded_cluster(&[200; 3]);
            cut_off_region.inspect(|&region| cluster.regions[region].is_cut_off = true);
            run_with_reads(&mut cluster, 1000);
            minority.into_iter().for_each(|replica| cluster.crash_replica(0, replica));
            cluster.elect_leader(0, (0..REPLICA_COUNT).find(|it| !minority.contains(it)).unwrap());
            run_with_reads(&mut cluster, 15_000);
            if cut_off_region != Some(0) {
                cluster.run_until_current(3000, &[0]);
            }
        }
    }
}

#[test]
fn region_stays_readable_if_its_last_changes_cannot_be_pulled() {
    let mut cluster = start_loaded_cluster(&[200, 200, 20_000]);
    cluster.signing_point(2, 4000);
    cluster.regions[2].is_cut_off = true;
    run_with_reads(&mut cluster, 20_000);
    for replica in 0..REPLICA_COUNT {
        cluster.crash_replica(0, replica);
        cluster.start_replica(0, replica);
    }
    run_with_reads(&mut cluster, 20_000);
    cluster.regions[2].is_cut_off = false;
    cluster.run_until_current(6000, ALL_REGIONS);
}

#[test]
fn reads_continue_while_every_disk_is_replaced_in_an_outage() {
    for cut_off_region in [0, 2] {
        let mut cluster = start_loaded_cluster(&[200, 200, 100_000]);
        cluster.run_for(3000);
        cluster.regions[cut_off_region].is_cut_off = true;
        run_with_reads(&mut cluster, 2000);
        for minority in [0..3, 3..6, 6..7] {
            minority.for_each(|replica| cluster.replace_disk(0, replica, MemoryDisk::new()));
            run_with_reads(&mut cluster, 10_000);
        }
        assert!((0..100_100).all(|index| cluster.verify_read(0, 6, 2, index)));
        cluster.regions[cut_off_region].is_cut_off = false;
        cluster.run_until_current(6000, ALL_REGIONS);
    }
}

/// The heads from before the cut reach a checkpoint only after the leaders have changed.
#[test]
fn connected_regions_advance_after_leader_changes_in_a_total_outage() {
    for restarted_count in [0, 1, REPLICA_COUNT] {
        let mut cluster = start_loaded_cluster(&[200; 3]);
        cluster.are_checkpoints_paused = true;
        cluster.run_for(1000);
        cluster.regions.iter_mut().for_each(|region| region.is_cut_off = true);
        cluster.run_for(300);
        for replica in 0..restarted_count.max(1) {
            for region in [0, 1] {
                cluster.elect_leader(region, (replica + 1) % REPLICA_COUNT);
                if restarted_count > 0 {
                    cluster.crash_replica(region, replica);
                    cluster.start_replica(region, replica);
                }
            }
            run_with_reads(&mut cluster, 4000);
        }
        cluster.are_checkpoints_paused = false;
        cluster.regions[..2].iter_mut().for_each(|region| region.is_cut_off = false);
        cluster.run_until_current(10_000, &[0, 1]);
    }
}

/// Each period brings a head of region 2, whose changes can be pulled only in the next one.
fn assert_progress_in_each_period(up_ms: u64) {
    for down_ms in [3000, 4000, 4500] {
        let (mut cluster, mut numbers) = (start_loaded_cluster(&[200; 3]), Vec::new());
        for _ in 0..10 {
            for (is_cut_off, duration_ms) in [(true, down_ms), (false, up_ms)] {
                cluster.regions[2].is_cut_off = is_cut_off;
                run_with_reads(&mut cluster, duration_ms);
            }
            numbers.push(cluster.regions[0].view.readable_checkpoint);
        }
        let is_increasing = numbers.is_sorted_by(|earlier, later| earlier < later);
        assert!(is_increasing, "remote reads froze at down_ms {down_ms}: {numbers:?}");
    }
}

#[test]
fn flapping_region_stops_the_readable_checkpoint_for_one_period_at_most() {
    assert_progress_in_each_period(700);
}

/// A known issue. A head crosses the link in less time than a probe and a pull.
#[test]
#[should_panic(expected = "remote reads froze")]
fn region_that_returns_too_briefly_for_a_pull_does_not_stop_the_readable_checkpoint() {
    assert_progress_in_each_period(400);
}

/// Region 0 misses a seal of `origin` that only the mirror replicas of `relay` have, and no buffer. It then
/// reaches every region but `origin`.
pub fn miss_unbuffered_seal(cluster: &mut Cluster, origin: usize, relay: usize) {
    let regions = 0..cluster.regions.len();
    let others = Vec::from_iter(regions.filter(|&region| region != origin && region != relay));
    others.iter().for_each(|&region| cluster.regions[region].is_cut_off = true);
    cluster.signing_point(origin, LARGE_CHANGE_COUNT);
    cluster.run_for(1000);
    cluster.run_until_current(20_000, &[relay]);
    cluster.regions[origin].is_cut_off = true;
    cluster.run_for(1000);
    cluster.elect_leader(relay, 1);
    others.iter().for_each(|&region| cluster.regions[region].is_cut_off = false);
}

#[test]
fn missed_changes_of_a_cut_off_region_come_from_the_mirror_of_another() {
    for (region_count, relay) in [(3, 1), (5, 1), (5, 3)] {
        let mut cluster = start_loaded_cluster(&vec![100_000; region_count]);
        let origin = region_count - 1;
        miss_unbuffered_seal(&mut cluster, origin, relay);
        cluster.fault_probability = 0.02;
        cluster.run_until_current(40_000, &Vec::from_iter(0..origin));
        let mirror_replica =
            (0..REPLICA_COUNT).find(|&it| cluster.verify_read(0, it, origin, 0)).unwrap();
        assert!((0..100_100).all(|index| cluster.verify_read(0, mirror_replica, origin, index)));
    }
}

#[test]
fn damaged_mirror_relays_no_partial_state() {
    let mut cluster = start_loaded_cluster(&[200, 200, 100_000]);
    miss_unbuffered_seal(&mut cluster, 2, 1);
    let disk = cluster.regions[1].replicas[1].memory_disk.clone();
    for name in disk.list().unwrap().iter().filter(|name| name.starts_with("mirror-data-")) {
        let file = disk.open(name).unwrap();
        file.write_at(file.get_length().unwrap() / 2, &[0xff; 8]).unwrap();
    }
    cluster.run_until_current(40_000, &[0, 1]);
    cluster.run_for(8000);
    assert!((0..100_100).all(|index| cluster.verify_read(0, 0, 2, index)));
}

/// The readable checkpoint cannot advance with region 2, and a majority has not copied it yet.
#[test]
fn replaced_disks_do_not_advance_past_the_last_copy_of_a_region() {
    let mut cluster = start_loaded_cluster(&[200, 200, 100_000]);
    cluster.signing_point(2, 4000);
    cluster.regions[2].is_cut_off = true;
    run_with_reads(&mut cluster, 20_000);
    for replica in 1..REPLICA_COUNT {
        cluster.replace_disk(0, replica, MemoryDisk::new());
        run_with_reads(&mut cluster, 300);
    }
    run_with_reads(&mut cluster, 40_000);
    assert!((0..REPLICA_COUNT).all(|replica| cluster.verify_read(0, replica, 2, 0)));
}

fn lacks_first_copy(cluster: &Cluster, replica: usize) -> bool {
    let (mirror, _) = cluster.regions[0].replicas[replica].process.as_ref().unwrap();
    !mirror.list_uncopied_origins(cluster.get_now()).is_empty()
}

#[test]
fn replaced_disk_without_a_leader_does_not_give_up_its_copy() {
    let mut cluster = start_loaded_cluster(&[200; 3]);
    cluster.regions[0].is_cut_off = true;
    cluster.run_for(2000);
    cluster.elect_leader(0, 2);
    cluster.replace_disk(0, 1, MemoryDisk::new());
    cluster.run_for(1000);
    for replica in &mut cluster.regions[0].replicas {
        replica.process.as_mut().unwrap().0.handle_leader(None, 0);
    }
    cluster.run_for(20_000);
    assert!(lacks_first_copy(&cluster, 1), "no holder could answer without a leader");
    cluster.elect_leader(0, 2);
    cluster.run_until(5000, |cluster| !lacks_first_copy(cluster, 1));
    assert!([1, 2].iter().all(|&origin| cluster.verify_read(0, 1, origin, 0)));
}

#[test]
fn replaced_disks_stop_waiting_for_a_copy_that_no_mirror_replica_has() {
    let mut cluster = start_loaded_cluster(&[200; 3]);
    cluster.regions[0].is_cut_off = true;
    cluster.run_for(2000);
    (0..REPLICA_COUNT).for_each(|replica| cluster.replace_disk(0, replica, MemoryDisk::new()));
    assert!(lacks_first_copy(&cluster, 0));
    cluster.run_until(15_000, |it| (0..REPLICA_COUNT).all(|index| !lacks_first_copy(it, index)));
}

#[test]
fn new_leader_serves_the_changes_of_a_drain_without_a_scan() {
    for has_drain_ended in [false, true] {
        let mut cluster = start_loaded_cluster(&[200; 3]);
        let (scan_count, region) = (cluster.regions[1].scan_count, &mut cluster.regions[1]);
        let peer = &mut region.view.peers[0];
        (peer.link.mode, peer.sent_count) = (LinkMode::Reconciling, 1_000_000);
        // No other region gets these changes from the first leader.
        region.is_cut_off = true;
        run_with_reads(&mut cluster, 3000);
        if has_drain_ended {
            cluster.regions[1].view.peers[0].resolved_count = 1_000_000;
            run_with_reads(&mut cluster, 3000);
        }
        cluster.elect_leader(1, 3);
        cluster.regions[1].is_cut_off = false;
        cluster.run_until_current(5000, ALL_REGIONS);
        assert_eq!(cluster.regions[1].scan_count, scan_count);
    }
}

/// At one round trip for each of the 30 signing points, this would take 8 s.
#[test]
fn long_chain_of_buffered_changes_is_pulled_in_few_round_trips() {
    let mut cluster = start_loaded_cluster(&[200, 100_000, 200]);
    let scan_count = cluster.regions[1].scan_count;
    cluster.regions[1].is_cut_off = true;
    (0..30).for_each(|_| cluster.signing_point(1, 20_000));
    cluster.regions[1].is_cut_off = false;
    cluster.run_until_current(5000, &[0]);
    assert_eq!(cluster.regions[1].scan_count, scan_count);
}
