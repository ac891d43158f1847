//! A replica that may have lost acknowledged data catches up before it counts.

use zledger_replica::{DiskOrigin, Recovery};
use zledger_storage::{Disk, MemoryDisk};

use crate::corruption::{Corruption, corrupt_file, list_segments, read_file, remove_files};
use crate::region::{RESTORES, Region, assert_waiting};

#[test]
fn power_cut_on_all_seven_replicas_loses_no_acknowledged_transfer() {
    let mut region = Region::create(7, 0);
    for round in 0..10 {
        region.send_transfers(100);
        for index in region.list_indexes() {
            region.cut_power(index, 7 * round + index as u64);
        }
        region.start_all();
    }
    region.check_history();
    assert!(region.list_indexes().all(|index| region.get_status(index).storage.damage_count == 0));
}

/// Leaves replica 1 with the only log that has the last transfers, and stops it. Replica 2 missed
/// them, and `corruption` makes replica 0 forget them.
fn check_forgetful_replica_stays_behind(corruption: impl FnOnce(&mut Region, MemoryDisk)) {
    let mut region = Region::create(3, 100);
    region.kill(2);
    let backup = region.machines[0].disk.deep_copy();
    region.send_transfers(8);
    region.kill_all();
    corruption(&mut region, backup);
    region.start(2);
    for seed in 0..2 {
        region.start(0);
        region.run_for(3000);
        assert_waiting(&mut region, 0, "1 proven, 0 unverified, 1 behind");
        region.cut_power(0, seed);
    }
    region.start_all();
    region.check_history();

    // Once it has rejoined, it counts again.
    region.kill_all();
    [0, 2].into_iter().for_each(|index| region.start(index));
    region.send_transfers(4);
}

#[test]
fn detected_rollback_survives_a_reboot() {
    // Without the commit index beside the key, only the watermark shows the rollback.
    for restore_disk in RESTORES {
        check_forgetful_replica_stays_behind(|region, backup| restore_disk(region, 0, backup));
    }
}

#[test]
fn truncated_log_is_behind_even_without_a_watermark() {
    check_forgetful_replica_stays_behind(|region, _| {
        region.cut_power(0, 0);
        let disk = &region.machines[0].disk;
        corrupt_file(disk, list_segments(disk).last().unwrap(), Corruption::Truncation, 50);
    });
}

#[test]
fn loss_of_both_identity_files_is_treated_as_a_rollback() {
    check_forgetful_replica_stays_behind(|region, _| {
        remove_files(&region.machines[0].disk, "identity")
    });
}

#[test]
fn identity_that_a_start_has_read_survives_a_power_cut() {
    let names = ["identity", "identity.copy"];
    for seed in 0..4 {
        let mut region = Region::create(1, 0);
        region.kill_all();
        let updated = read_file(&region.machines[0].disk, names[0]);
        region.format(0, DiskOrigin::Existing);
        // A process was killed between its first write of an update and the sync.
        let disk = region.machines[0].disk.clone();
        disk.open(names[0]).unwrap().write_at(0, &updated).unwrap();
        region.machines[0].ports.watermark.take();
        region.machines[0].key_disk = MemoryDisk::new();
        region.start(0);
        region.cut_power(0, seed);
        for name in names {
            assert!(read_file(&disk, name) == updated, "{name} is outdated with seed {seed}");
        }
    }
}

#[test]
fn member_that_is_formatted_as_new_by_mistake_is_behind() {
    check_forgetful_replica_stays_behind(|region, _| region.format(0, DiskOrigin::Existing));
}

#[test]
fn new_cluster_starts_despite_the_watermarks_of_an_earlier_one() {
    for replica_count in [1, 2, 3, 7] {
        let mut region = Region::create(replica_count, 0);
        region.kill_all();
        region.list_indexes().for_each(|index| region.format(index, DiskOrigin::Existing));
        region.start_all();
        region.fund_accounts();
        region.send_transfers(4);
        region.check_history();
    }
}

#[test]
fn empty_directory_is_refused_with_the_command_to_format_it() {
    let mut region = Region::create(1, 0);
    region.machines[0].disk = MemoryDisk::new();
    let error = region.try_start(0).unwrap_err();
    assert!(error.to_string().contains("--format replacement"), "{error}");
    assert_eq!(Recovery::choose(&error), Recovery::Stop);
    assert!(region.machines[0].disk.list().unwrap().is_empty());
}

/// Only the latest blocks show whether a link is autonomous, so that a mirror must be copied first.
#[test]
fn replaced_disk_without_mirrors_is_not_ready_before_it_has_executed_the_log() {
    let mut region = Region::create(3, 100);
    let leader = region.wait_for_leader();
    let (replaced, other) = ((leader + 1) % 3, (leader + 2) % 3);
    // Without the other follower, the rejoin cannot end before the executor stalls.
    [replaced, other].into_iter().for_each(|index| region.kill(index));
    region.format(replaced, DiskOrigin::Replaced);
    region.start(replaced);
    region.wait_until("it has a seal", |region| region.get_status(replaced).head_age_ms.is_some());
    region.machines[replaced].is_executor_stalled = true;
    region.start(other);
    region.run_for(3000);
    let reason = region.get_status(replaced).waiting_for.unwrap_or_default();
    assert!(reason.starts_with("the execution of"), "replica {replaced} waits for {reason:?}");
    region.machines[replaced].is_executor_stalled = false;
    region.wait_until("it is ready", |region| region.is_ready(replaced));
}
