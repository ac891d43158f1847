//! The commit index beside the signing key, and directories that are formatted as new.

use zledger_replica::DiskOrigin;
use zledger_storage::{Disk, Fault, MemoryDisk};

use crate::corruption::read_file;
use crate::epochs::recover_with_loss;
use crate::region::{Region, assert_waiting, build_transfer, get_account};

/// The record is synced within this time.
const SYNC_DELAY_MS: u64 = 2200;

fn copy_disks(region: &Region) -> Vec<MemoryDisk> {
    region.machines.iter().map(|machine| machine.disk.deep_copy()).collect()
}

fn reboot_with_disks(region: &mut Region, disks: Vec<MemoryDisk>) {
    for (index, disk) in disks.into_iter().enumerate() {
        region.cut_power(index, index as u64);
        region.machines[index].disk = disk;
    }
    region.start_all();
}

/// Reboots the region with old data directories, and returns the current ones.
fn roll_back_every_disk(region: &mut Region) -> Vec<MemoryDisk> {
    let old_disks = copy_disks(region);
    region.send_transfers(4);
    region.run_for(SYNC_DELAY_MS);
    let current_disks = copy_disks(region);
    reboot_with_disks(region, old_disks);
    region.run_for(15_000);
    assert_refuses_to_resume(region);
    current_disks
}

fn assert_refuses_to_resume(region: &mut Region) {
    for index in region.list_indexes() {
        assert_waiting(region, index, "a candidate with the committed index");
        let status = region.get_status(index);
        assert_eq!(status.leader, None);
        assert!(status.storage.last_damage.unwrap().contains("older copy"));
    }
}

#[test]
fn region_resumes_after_a_power_cut_while_one_data_directory_is_current() {
    for (replica_count, old_count) in [(2, 1), (3, 1), (3, 2), (4, 2), (5, 2), (7, 3), (7, 6)] {
        let mut region = Region::create(replica_count, 20);
        let mut disks = copy_disks(&region);
        region.send_transfers(4);
        region.run_for(SYNC_DELAY_MS);
        disks.splice(old_count.., copy_disks(&region).split_off(old_count));
        reboot_with_disks(&mut region, disks);
        region.check_history();
        assert!(region.get_status(0).storage.last_damage.unwrap().contains("older copy"));
    }
}

#[test]
fn old_data_directories_do_not_elect_a_replica_that_missed_their_recorded_commit() {
    let mut region = Region::create(3, 20);
    region.run_for(100);
    let mut disks = copy_disks(&region);
    region.send_transfers(4);
    region.run_for(100);
    region.kill(2);
    disks[2] = region.machines[2].disk.deep_copy();
    region.send_transfers(4);
    region.run_for(SYNC_DELAY_MS);
    let current_disks = copy_disks(&region);
    reboot_with_disks(&mut region, disks);
    // Neither a restart nor a reboot forgets the record.
    for _ in 0..2 {
        region.run_for(15_000);
        assert!(region.list_indexes().all(|index| region.get_status(index).leader.is_none()));
        assert_waiting(&mut region, 0, "a candidate with the committed index");
        let disks = copy_disks(&region);
        reboot_with_disks(&mut region, disks);
    }
    assert_eq!(region.get_status(0).storage.damage_count, 1);
    region.kill(1);
    region.machines[1].disk = current_disks[1].clone();
    region.start(1);
    region.check_history();
}

#[test]
fn rollback_to_directories_from_before_their_first_start_is_detected() {
    let mut region = Region::create(3, 20);
    for index in region.list_indexes() {
        region.cut_power(index, 0);
        region.format(index, DiskOrigin::Existing);
    }
    let formatted_disks = copy_disks(&region);
    region.start_all();
    region.fund_accounts();
    region.run_for(SYNC_DELAY_MS);
    reboot_with_disks(&mut region, formatted_disks);
    for _ in 0..2 {
        region.run_for(15_000);
        assert_refuses_to_resume(&mut region);
        region.start_all();
    }
}

#[test]
fn rollback_of_every_data_directory_is_detected_after_a_power_cut() {
    for replica_count in [1, 2, 3, 7] {
        let mut region = Region::create(replica_count, 20);
        let current_disks = roll_back_every_disk(&mut region);
        reboot_with_disks(&mut region, current_disks);
        region.check_history();
    }
}

#[test]
fn directories_of_an_earlier_cluster_are_detected_despite_their_longer_logs() {
    let mut region = Region::create(3, 300);
    region.run_for(SYNC_DELAY_MS);
    let earlier_disks = copy_disks(&region);
    region.create_cluster(4);
    region.run_for(SYNC_DELAY_MS);
    reboot_with_disks(&mut region, earlier_disks);
    region.run_for(15_000);
    assert_waiting(&mut region, 0, "3 behind");
}

#[test]
fn directory_from_before_a_wipe_is_detected_while_its_replacement_is_empty() {
    let mut region = Region::create(3, 20);
    let old_disks = copy_disks(&region);
    region.send_transfers(4);
    region.run_for(SYNC_DELAY_MS);
    region.kill_all();
    region.format(0, DiskOrigin::Replaced);
    region.start(0);
    region.run_for(SYNC_DELAY_MS);
    assert_eq!(region.get_status(0).storage.damage_count, 0);
    region.cut_power(0, 0);
    region.machines[0].disk = old_disks[0].clone();
    region.start(0);
    region.run_for(3000);
    assert!(region.get_status(0).storage.last_damage.unwrap().contains("older copy"));
    // Only its record shows that the other two machines are rolled back too.
    for index in [1, 2] {
        region.cut_power(index, 0);
        region.restore_machine(index, old_disks[index].clone());
        region.start(index);
    }
    region.run_for(15_000);
    assert!(region.list_indexes().all(|index| region.get_status(index).leader.is_none()));
    assert_waiting(&mut region, 0, "a candidate with the committed index");
}

#[test]
fn history_that_a_recovery_gave_up_does_not_block_the_next_reboot() {
    let mut region = Region::create(3, 20);
    let old_disks = copy_disks(&region);
    // The lost history has higher terms than the new one.
    for _ in 0..4 {
        region.start_all();
        region.send_transfers(4);
    }
    region.run_for(SYNC_DELAY_MS);
    reboot_with_disks(&mut region, old_disks);
    recover_with_loss(&mut region);
    region
        .wait_until("all are ready", |region| region.list_indexes().all(|it| region.is_ready(it)));
    let disks = copy_disks(&region);
    reboot_with_disks(&mut region, disks);
    region.wait_for_leader();
}

/// Release 0.3 leaves the record as it is, also when it creates the cluster again.
#[test]
fn record_that_an_earlier_release_left_behind_is_harmless() {
    for is_created_again in [false, true] {
        let mut region = Region::create(3, 300);
        region.run_for(SYNC_DELAY_MS);
        let key_disks = Vec::from_iter(region.machines.iter().map(|it| it.key_disk.deep_copy()));
        match is_created_again {
            true => region.create_cluster(4),
            false => region.send_transfers(4),
        }
        region.run_for(SYNC_DELAY_MS);
        region.machines.iter_mut().zip(key_disks).for_each(|(it, disk)| it.key_disk = disk);
        let disks = copy_disks(&region);
        reboot_with_disks(&mut region, disks);
        region.check_history();
    }
}

#[test]
fn unwritable_key_directory_shows_in_the_status_and_stops_nothing() {
    let mut region = Region::create(1, 0);
    let key_disk = region.machines[0].key_disk.clone();
    let name = key_disk.list().unwrap().remove(0);
    let contents = read_file(&key_disk, &name);
    key_disk.set_fault(Some(Fault::FailAfter(0)));
    region.send_transfers(4);
    region.run_for(SYNC_DELAY_MS);
    assert!(region.get_status(0).storage.commit_record_error.is_some());
    assert_eq!(read_file(&key_disk, &name), contents);
    key_disk.set_fault(None);
    region.run_for(SYNC_DELAY_MS);
    assert_eq!(region.get_status(0).storage.commit_record_error, None);
    roll_back_every_disk(&mut region);
}

#[test]
fn reinstalled_members_that_are_formatted_as_new_are_behind() {
    let mut region = Region::create(3, 20);
    region.kill(2);
    region.send_transfers(4);
    region.kill_all();
    let disks = copy_disks(&region);
    for index in [0, 1] {
        region.cut_power(index, 0);
        region.machines[index].key_disk = MemoryDisk::new();
        region.format(index, DiskOrigin::Existing);
    }
    region.start_all();
    region.run_for(15_000);
    assert_waiting(&mut region, 0, "1 proven, 0 unverified, 2 behind");
    assert!(region.submit(2, vec![build_transfer(20, get_account(0, 2))]).is_err());
    reboot_with_disks(&mut region, disks);
    region.check_history();
}

#[test]
fn creation_survives_a_power_cut_or_a_kill_at_any_time() {
    for (delay_ms, must_reboot) in (0..1500).step_by(50).flat_map(|it| [(it, false), (it, true)]) {
        let mut region = Region::create(3, 0);
        for index in region.list_indexes() {
            region.cut_power(index, 0);
            region.format(index, DiskOrigin::Existing);
        }
        region.start_all();
        region.run_for(delay_ms);
        if must_reboot {
            region.list_indexes().for_each(|index| region.cut_power(index, delay_ms));
        }
        region.start_all();
        region.wait_for_leader();
    }
}
