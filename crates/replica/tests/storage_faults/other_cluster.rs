//! Disks of a cluster that was created earlier with the same trust root.

use zledger_storage::MemoryDisk;

use crate::corruption::{Corruption, corrupt_file, list_segments, remove_files};
use crate::region::{RESTORES, Region, Restore, assert_waiting};

/// Returns the disks of a cluster with more elections and blocks, and the cluster that replaced it.
fn create_cluster_twice(replica_count: u8) -> (Vec<MemoryDisk>, Region) {
    let mut region = Region::create(replica_count, 500);
    for _ in 0..4 {
        let leader = region.wait_for_leader();
        region.start(leader);
        region.run_for(1000);
        region.send_transfers(20);
    }
    let disks = region.machines.iter().map(|machine| machine.disk.deep_copy()).collect();
    region.create_cluster(0);
    region.run_for(1000);
    region.send_transfers(300);
    (disks, region)
}

fn reboot_with_disks(region: &mut Region, disks: &[MemoryDisk], restore_disk: Restore) {
    region.list_indexes().for_each(|index| region.cut_power(index, 0));
    (0..).zip(disks).for_each(|(index, disk)| restore_disk(region, index, disk.clone()));
    region.start_all();
}

#[test]
fn region_continues_without_a_minority_of_disks_from_an_earlier_cluster() {
    let cases = RESTORES.into_iter().flat_map(|it| [(3, 1, it), (5, 2, it)]);
    for (replica_count, earlier_count, restore_disk) in cases {
        let (earlier_disks, mut region) = create_cluster_twice(replica_count);
        reboot_with_disks(&mut region, &earlier_disks[..earlier_count], restore_disk);
        region.run_for(15_000);
        for index in earlier_count..replica_count.into() {
            region.check_resends(index);
        }
        region.send_transfers(4);
        assert_waiting(&mut region, 0, "another cluster");
    }
}

#[test]
fn earlier_cluster_does_not_resume_beside_a_disk_of_the_later_one() {
    for restore_disk in RESTORES {
        let (earlier_disks, mut region) = create_cluster_twice(3);
        reboot_with_disks(&mut region, &earlier_disks[..2], restore_disk);
        region.run_for(45_000);
        region
            .list_indexes()
            .for_each(|index| assert_waiting(&mut region, index, "another cluster"));
    }
}

#[test]
fn log_is_not_repaired_from_an_earlier_cluster() {
    for restore_disk in RESTORES {
        let (earlier_disks, mut region) = create_cluster_twice(3);
        region.kill_all();
        restore_disk(&mut region, 0, earlier_disks[0].clone());
        let disk = &region.machines[1].disk;
        corrupt_file(disk, &list_segments(disk)[1], Corruption::Removal, 0);
        [0, 1].into_iter().for_each(|index| region.start(index));
        region.run_for(3000);
        assert_waiting(&mut region, 1, "the repair of its log");
        region.start(2);
        region.wait_until("replica 1 is ready", |region| region.is_ready(1));
        region.check_resends(1);
    }
}

#[test]
fn log_without_its_first_block_is_repaired_only_by_its_own_cluster() {
    let mut region = Region::create(3, 300);
    region.run_for(3000);
    let mut later = Region::create(3, 0);
    later.run_for(1000);
    later.create_cluster(500);
    later.run_for(1000);
    later.kill_all();
    region.kill_all();
    region.machines[0].disk = later.machines[0].disk.clone();
    let disk = &region.machines[1].disk;
    corrupt_file(disk, &list_segments(disk)[0], Corruption::Removal, 0);
    [0, 1].into_iter().for_each(|index| region.start(index));
    region.run_for(3000);
    assert_waiting(&mut region, 1, "the repair of its log");
    region.kill(1);
    region.start(2);
    region.run_for(3000);
    region.start(1);
    region.wait_until("replica 1 is ready", |region| region.is_ready(1));
    region.check_resends(1);
}

#[test]
fn running_cluster_repairs_a_log_of_unknown_origin_beside_a_disk_of_a_later_one() {
    let mut region = Region::create(5, 300);
    let mut later = Region::create(5, 0);
    later.run_for(1000);
    later.create_cluster(4);
    later.run_for(1000);
    later.kill_all();
    region.kill(0);
    region.machines[0].disk = later.machines[0].disk.clone();
    region.start(0);
    region.run_for(3000);
    region.kill(1);
    let disk = &region.machines[1].disk;
    corrupt_file(disk, &list_segments(disk)[0], Corruption::Removal, 0);
    remove_files(disk, "creation-time");
    region.start(1);
    region.wait_until("replica 1 is ready", |region| region.is_ready(1));
    region.check_resends(1);
}
