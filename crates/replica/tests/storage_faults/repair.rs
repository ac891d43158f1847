//! A replica repairs corrupted files, from its own log or from its peers.

use std::sync::Arc;

use zledger_consensus::{Entry, HardState, LogSource};
use zledger_replica::DiskOrigin;
use zledger_storage::{Disk, Log, LogOptions, MemoryDisk};
use zledger_types::service::{ServiceError, Status};

use crate::corruption::{Corruption, corrupt_file, list_segments, read_file, remove_files};
use crate::read_errors::make_log_unreadable;
use crate::region::{Region, assert_waiting, build_transfer, get_account};

fn corrupt_every_file(corruption: Corruption, is_running: bool) {
    let mut region = Region::create(3, 300);
    let names = region.machines[0].disk.list().unwrap();
    for kind in ["identity", "log-", "snapshot-", "derived-blocks", "derived-ids.run", "mirror-"] {
        assert!(names.iter().any(|name| name.starts_with(kind)), "{names:?} lacks {kind}");
    }
    // A repair renames files, so each one is selected by its position in the directory.
    for position in 0..names.len() {
        let (disk, damage_count) =
            (region.machines[0].disk.clone(), region.get_status(0).storage.damage_count);
        let Some(name) = disk.list().unwrap().into_iter().nth(position) else { break };
        if name.contains("-0") && name.starts_with("derived") && !name.contains("ids") {
            // The files for the region itself are like the empty ones for the other region.
            continue;
        }
        let is_sealed_segment = name.starts_with("log-") && name.matches('-').count() == 2;
        let must_be_reported = is_sealed_segment
            || ["identity", "derived-blocks"].iter().any(|kind| name.starts_with(kind));
        region.run_for(2500);
        if !disk.list().unwrap().contains(&name) {
            continue;
        }
        println!("{corruption:?} in {name}");
        corrupt_file(&disk, &name, corruption, 40);
        if !is_running {
            region.cut_power(0, 0);
            region.start(0);
        }
        region.check_history();
        assert!(!must_be_reported || region.get_status(0).storage.damage_count > damage_count);
        region.send_transfers(4);
    }
    region.start_all();
    region.check_history();
}

#[test]
fn flipped_bits_in_any_file_are_repaired() {
    [false, true]
        .into_iter()
        .for_each(|is_running| corrupt_every_file(Corruption::FlippedBits, is_running));
}

#[test]
fn truncation_of_any_file_is_repaired() {
    [false, true]
        .into_iter()
        .for_each(|is_running| corrupt_every_file(Corruption::Truncation, is_running));
}

#[test]
fn removal_of_any_file_is_repaired() {
    [false, true]
        .into_iter()
        .for_each(|is_running| corrupt_every_file(Corruption::Removal, is_running));
}

#[test]
fn different_corruption_in_every_log_loses_nothing() {
    let mut region = Region::create(3, 600);
    for index in region.list_indexes() {
        region.cut_power(index, 0);
        let disk = &region.machines[index].disk;
        let segments = list_segments(disk);
        corrupt_file(disk, &segments[0], Corruption::FlippedBits, 15 + 30 * index);
        remove_files(disk, "snapshot");
    }
    // Only replica 2 has the entries of this segment.
    for index in [0, 1] {
        let disk = &region.machines[index].disk;
        corrupt_file(disk, &list_segments(disk)[2], Corruption::Removal, 0);
    }
    region.start_all();
    region.check_history();
    assert!(region.list_indexes().all(|index| region.get_status(index).storage.damage_count > 0));
}

#[test]
fn replica_keeps_its_intact_entries_and_stays_out_while_no_peer_has_the_missing_ones() {
    let mut region = Region::create(3, 600);
    region.kill_all();
    for index in [0, 1] {
        let disk = &region.machines[index].disk;
        corrupt_file(disk, &list_segments(disk)[0], Corruption::FlippedBits, 50);
    }
    for seed in 0..3 {
        for index in [0, 1] {
            region.cut_power(index, seed);
            region.start(index);
        }
        region.run_for(3000);
        [0, 1]
            .into_iter()
            .for_each(|index| assert_waiting(&mut region, index, "the repair of its log"));
    }
    let disk = &region.machines[2].disk;
    assert!(list_segments(disk).len() > 2, "the removed segment is not the active one");
    corrupt_file(disk, &list_segments(disk)[1], Corruption::Removal, 0);
    region.start(2);
    region.check_history();
}

#[test]
fn leader_that_finds_corruption_while_a_follower_catches_up_is_replaced() {
    let mut region = Region::create(5, 300);
    region.settings.scrub_bytes_per_second = 0;
    region.start_all();
    let leader = region.wait_for_leader();
    let (disk, follower) = (&region.machines[leader].disk, (leader + 1) % 5);
    corrupt_file(disk, &list_segments(disk)[0], Corruption::FlippedBits, 50);
    region.kill(follower);
    region.format(follower, DiskOrigin::Replaced);
    region.start(follower);
    region.wait_until("all are ready", |region| {
        region.list_indexes().all(|index| region.is_ready(index))
    });
    assert_eq!(region.get_status(leader).storage.damage_count, 1);
    region.settings.scrub_bytes_per_second = 1 << 20;
    region.start_all();
    region.check_history();
}

#[test]
fn replica_that_restarts_often_finishes_a_scrub_pass() {
    let mut region = Region::create(1, 20);
    region.settings.scrub_bytes_per_second = 0;
    region.kill(0);
    region.start(0);
    region.run_for(1_200_000);
    region.settings.scrub_bytes_per_second = 1 << 20;
    let count_passes = |_: &usize| {
        region.kill(0);
        region.start(0);
        region.run_for(2500);
        let storage = region.get_status(0).storage;
        assert_eq!(storage.last_damage, None);
        storage.scrub_pass_count
    };
    let pass_counts: Vec<_> = [0; 8].iter().map(count_passes).collect();
    assert_eq!(pass_counts[0], 0, "a pass must outlast one process");
    assert!(pass_counts.contains(&1), "{pass_counts:?}");
    region.check_history();
}

#[test]
fn read_that_finds_corruption_fails_and_starts_the_repair() {
    let mut region = Region::create(3, 300);
    region.settings.scrub_bytes_per_second = 0;
    region.start_all();
    region.wait_until("replica 0 is ready", |region| region.is_ready(0));
    corrupt_file(&region.machines[0].disk, "derived-blocks", Corruption::Truncation, 1);
    let resend = |region: &mut Region| region.submit(0, vec![build_transfer(0, get_account(0, 2))]);
    assert!(matches!(resend(&mut region), Err(ServiceError::Unavailable(_))));
    region.wait_until("replica 0 is ready again", |region| region.is_ready(0));
    assert_eq!(resend(&mut region).unwrap()[0].0, Status::Settled);
}

#[test]
fn flipped_bit_in_the_last_sector_of_every_log_needs_no_operator() {
    for replica_count in [1, 3] {
        let mut region = Region::create(replica_count, 100);
        for index in region.list_indexes() {
            region.cut_power(index, 0);
            let disk = &region.machines[index].disk;
            corrupt_file(disk, list_segments(disk).last().unwrap(), Corruption::FlippedBit, 100);
        }
        region.start_all();
        region.check_history();
    }
}

/// The other replica cannot elect a leader alone, so no leader can tell this one to give up.
#[test]
fn pair_recovers_from_corruption_to_entries_that_only_one_replica_has() {
    let mut region = Region::create(2, 10);
    region.kill_all();
    let disk = region.machines[0].disk.clone();
    let (mut writer, log) =
        Log::open(std::sync::Arc::new(disk.clone()), region.settings.log).unwrap();
    let hard_state = writer.get_hard_state();
    for (index, byte) in (log.get_last_index() + 1..).zip([0xa1, 0xa2, 0xa3]) {
        let payload = vec![byte; 1500].into();
        let entry = Entry { index, term: hard_state.term, payload, ..Entry::default() };
        writer.append(&hard_state, &[entry]).unwrap();
        writer.sync().unwrap();
    }
    for name in disk.list().unwrap().iter().filter(|name| name.starts_with("log-")) {
        let file = disk.open(name).unwrap();
        let mut bytes = vec![0; file.get_length().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        if let Some(offset) = bytes.windows(480).position(|window| window == [0xa1; 480]) {
            file.write_at(offset as u64, &[0; 8]).unwrap();
        }
    }
    region.start_all();
    region.check_history();
    assert!(region.get_status(0).storage.damage_count > 0);
}

#[test]
fn scrub_advances_if_each_process_verifies_less_than_a_mebibyte() {
    let mut region = Region::create(1, 300);
    region.settings.scrub_bytes_per_second = 0;
    region.start(0);
    region.run_for(600_000);
    remove_files(&region.machines[0].disk, "derived-scrub-position");
    region.settings.scrub_bytes_per_second = 1 << 20;
    let has_finished_pass = (0..60).any(|_| {
        region.start(0);
        region.run_for(500);
        region.get_status(0).storage.scrub_pass_count > 0
    });
    assert!(has_finished_pass);
}

#[test]
fn file_that_is_removed_before_its_rename_or_removal_does_not_stop_the_replica() {
    for prefix in ["log-", "derived-ids.run-"] {
        let mut region = Region::create(3, 100);
        region.settings.scrub_bytes_per_second = 0;
        let follower = (region.wait_for_leader() + 1) % 3;
        region.start(follower);
        let disk = region.machines[follower].disk.clone();
        match prefix {
            "log-" => disk.remove(list_segments(&disk).last().unwrap()).unwrap(),
            _ => remove_files(&disk, prefix),
        }
        region.send_transfers(880);
        assert_eq!(region.machines[follower].recovery, None, "{prefix}");
        region.wait_until("the follower is ready", |region| region.is_ready(follower));
        region.check_resends(follower);
    }
}

#[test]
fn transient_read_errors_in_every_log_need_no_operator() {
    for (replica_count, must_restart) in [(1, false), (1, true), (3, false), (3, true)] {
        let mut region = Region::create(replica_count, 100);
        region.list_indexes().for_each(|index| make_log_unreadable(&region, index));
        if must_restart {
            region.start_all();
        }
        region.run_for(20_000);
        region.machines.iter().for_each(|machine| machine.disk.clear_read_errors());
        region.check_history();
    }
}

#[test]
fn unreadable_log_of_a_minority_is_replaced_at_once_and_then_removed() {
    let mut region = Region::create(3, 100);
    make_log_unreadable(&region, 0);
    region.start(0);
    region.run_for(10_000);
    assert!(region.is_ready(0));
    let mut names = region.machines[0].disk.list().unwrap();
    names.retain(|name| ["damaged-", "repair-", "retained-"].iter().any(|it| name.starts_with(it)));
    assert_eq!(names, [""; 0]);
    region.check_history();
}

/// A replica that catches up stores no commit index with the entries that it copies.
#[test]
fn damage_around_changes_of_leader_is_repaired_after_every_disk_was_replaced() {
    const TERM_COUNT: usize = 7;
    for gap_count in [3, 6] {
        let mut region = Region::create(3, 0);
        region.settings.log.initial_segment_bytes = 1 << 17;
        region.settings.log.max_segment_bytes = 1 << 17;
        for _ in 0..TERM_COUNT {
            region.send_transfers(120);
            let leader = region.wait_for_leader();
            region.start(leader);
            region.run_for(1000);
        }
        region.kill_all();
        for index in region.list_indexes() {
            let disk = &region.machines[index].disk;
            copy_log_without_commit_indexes(disk, region.settings.log);
            let (name, file) = ("log-0000000000", disk.open("log-0000000000").unwrap());
            let bytes = read_file(disk, name);
            // A sector boundary can split a reference, but not those of two neighbors.
            let find_transfer = |number: usize| {
                let texts = [number, number + 1].map(|it| format!("transfer {it:04}").into_bytes());
                bytes.windows(13).position(|window| texts.iter().any(|it| it == window)).unwrap()
            };
            for term in (1..=gap_count).skip(index).step_by(3) {
                let (start, end) = (find_transfer(120 * term - 2), find_transfer(120 * term));
                file.write_at(start as u64, &vec![0xff; end - start]).unwrap();
            }
        }
        region.start_all();
        region.check_history();
    }
}

/// Writes the log again as a catch-up does, with one entry in each batch.
fn copy_log_without_commit_indexes(disk: &MemoryDisk, options: LogOptions) {
    let shared: Arc<dyn Disk> = Arc::new(disk.clone());
    let (writer, reader) = Log::open(shared.clone(), options).unwrap();
    let entries = reader.read_entries(1, reader.get_last_index() + 1, u64::MAX).unwrap();
    let hard_state = writer.get_hard_state();
    remove_files(disk, "log");
    Log::format(&shared).unwrap();
    let (mut writer, _) = Log::open(shared, options).unwrap();
    for entry in entries {
        writer.append(&HardState { commit_index: 0, ..hard_state }, &[entry]).unwrap();
        writer.sync().unwrap();
    }
    writer.append(&hard_state, &[]).unwrap();
    writer.sync().unwrap();
}
