//! Whole replicas on disks that lose power, flip bits, lose files, fill up, fail and stall.

mod region;
mod revocation;
mod snapshots;

use std::sync::Arc;

use zledger_consensus::LogSource;
use zledger_replica::{DiskOrigin, Recovery};
use zledger_storage::{Disk, Fault, Log, MemoryDisk};
use zledger_types::encoding::Format;
use zledger_types::{
    AuditTree, DiskAttestation, DiskStatement, QuarantineKind, RegionId, ServiceError, Status,
};

use crate::region::{LOG_OPTIONS, Region, build_transfer, get_account};

#[derive(Clone, Copy, Debug)]
enum Damage {
    FlippedBit,
    /// Two in one byte, which only a peer can restore.
    FlippedBits,
    Truncation,
    Removal,
}

fn read_file(disk: &MemoryDisk, name: &str) -> Vec<u8> {
    let file = disk.open(name).unwrap();
    let mut bytes = vec![0; file.get_length().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    bytes
}

/// Damages the file at `percent` of its length without trailing zeros.
fn damage_file(disk: &MemoryDisk, name: &str, damage: Damage, percent: usize) {
    let (file, bytes) = (disk.open(name).unwrap(), read_file(disk, name));
    let Some(last_offset) = bytes.iter().rposition(|&byte| byte != 0) else { return };
    let offset = last_offset * percent / 100;
    match damage {
        Damage::FlippedBit => file.write_at(offset as u64, &[bytes[offset] ^ 4]).unwrap(),
        Damage::FlippedBits => file.write_at(offset as u64, &[bytes[offset] ^ 5]).unwrap(),
        Damage::Truncation => file.set_length(offset as u64).unwrap(),
        Damage::Removal => disk.remove(name).unwrap(),
    }
    file.sync().unwrap();
    disk.sync_directory().unwrap();
}

/// Returns the segments that have entries. The last one is the active one.
fn list_segments(disk: &MemoryDisk) -> Vec<String> {
    let has_entries = |name: &String| read_file(disk, name).iter().skip(512).any(|&byte| byte != 0);
    let names = disk.list().unwrap().into_iter();
    names.filter(|name| name.starts_with("log-")).filter(has_entries).collect()
}

fn find_text(bytes: &[u8], text: &str) -> Option<usize> {
    bytes.windows(text.len()).position(|window| window == text.as_bytes())
}

/// Changes the reference of the first transfer, and writes the log again with valid checksums.
fn rewrite_first_transfer(disk: &MemoryDisk) {
    let shared: Arc<dyn Disk> = Arc::new(disk.clone());
    let (writer, reader) = Log::open(shared.clone(), LOG_OPTIONS).unwrap();
    let mut entries = reader.read_entries(1, reader.get_last_index() + 1, u64::MAX).unwrap();
    for entry in &mut entries {
        if let Some(offset) = find_text(&entry.payload, "transfer 0000") {
            entry.payload =
                [&entry.payload[..offset], b"T", &entry.payload[offset + 1..]].concat().into();
        }
    }
    remove_files(disk, "log");
    Log::format(&shared).unwrap();
    let (mut new_writer, _) = Log::open(shared, LOG_OPTIONS).unwrap();
    new_writer.append(&writer.get_hard_state(), &entries).unwrap();
    new_writer.sync().unwrap();
}

fn remove_files(disk: &MemoryDisk, prefix: &str) {
    let names = disk.list().unwrap();
    names
        .iter()
        .filter(|name| name.starts_with(prefix))
        .for_each(|name| disk.remove(name).unwrap());
}

#[track_caller]
fn assert_waiting(region: &mut Region, index: usize, expected_text: &str) {
    let reason = region.get_status(index).waiting_for.unwrap_or_default();
    assert!(reason.contains(expected_text), "replica {index} waits for {reason:?}");
    let result = region.submit(index, vec![build_transfer(0, get_account(0, 2))]);
    assert!(result.is_err(), "replica {index} answered {result:?}");
}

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

fn damage_every_file(damage: Damage, is_running: bool) {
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
        println!("{damage:?} in {name}");
        damage_file(&disk, &name, damage, 40);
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
        .for_each(|is_running| damage_every_file(Damage::FlippedBits, is_running));
}

#[test]
fn truncation_of_any_file_is_repaired() {
    [false, true]
        .into_iter()
        .for_each(|is_running| damage_every_file(Damage::Truncation, is_running));
}

#[test]
fn removal_of_any_file_is_repaired() {
    [false, true].into_iter().for_each(|is_running| damage_every_file(Damage::Removal, is_running));
}

#[test]
fn different_damage_in_every_log_loses_nothing() {
    let mut region = Region::create(3, 600);
    for index in region.list_indexes() {
        region.cut_power(index, 0);
        let disk = &region.machines[index].disk;
        let segments = list_segments(disk);
        damage_file(disk, &segments[0], Damage::FlippedBits, 15 + 30 * index);
        remove_files(disk, "snapshot");
    }
    // Only replica 2 has the entries of this segment.
    for index in [0, 1] {
        let disk = &region.machines[index].disk;
        damage_file(disk, &list_segments(disk)[2], Damage::Removal, 0);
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
        damage_file(disk, &list_segments(disk)[0], Damage::FlippedBits, 50);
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
    damage_file(disk, &list_segments(disk)[1], Damage::Removal, 0);
    region.start(2);
    region.check_history();
}

#[test]
fn leader_that_finds_damage_while_a_follower_catches_up_is_replaced() {
    let mut region = Region::create(5, 300);
    region.settings.scrub_bytes_per_second = 0;
    region.start_all();
    let leader = region.wait_for_leader();
    let (disk, follower) = (&region.machines[leader].disk, (leader + 1) % 5);
    damage_file(disk, &list_segments(disk)[0], Damage::FlippedBits, 50);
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
fn read_that_finds_damage_fails_and_starts_the_repair() {
    let mut region = Region::create(3, 300);
    region.settings.scrub_bytes_per_second = 0;
    region.start_all();
    region.wait_until("replica 0 is ready", |region| region.is_ready(0));
    damage_file(&region.machines[0].disk, "derived-blocks", Damage::Truncation, 1);
    let resend = |region: &mut Region| region.submit(0, vec![build_transfer(0, get_account(0, 2))]);
    assert!(matches!(resend(&mut region), Err(ServiceError::Unavailable(_))));
    region.wait_until("replica 0 is ready again", |region| region.is_ready(0));
    assert_eq!(resend(&mut region).unwrap()[0].0, Status::Settled);
}

/// Leaves replica 1 with the only log that has the last transfers, and stops it. Replica 2 missed
/// them, and `damage` makes replica 0 forget them.
fn check_forgetful_replica_stays_behind(damage: impl FnOnce(&mut Region, MemoryDisk)) {
    let mut region = Region::create(3, 100);
    region.kill(2);
    let backup = region.machines[0].disk.deep_copy();
    region.send_transfers(8);
    region.kill_all();
    damage(&mut region, backup);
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
    check_forgetful_replica_stays_behind(|region, backup| region.machines[0].disk = backup);
}

#[test]
fn truncated_log_is_behind_even_without_a_marker() {
    check_forgetful_replica_stays_behind(|region, _| {
        region.cut_power(0, 0);
        let disk = &region.machines[0].disk;
        damage_file(disk, list_segments(disk).last().unwrap(), Damage::Truncation, 50);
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
        region.machines[0].ports.marker.take();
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
fn new_cluster_starts_despite_the_markers_of_an_earlier_one() {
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

#[test]
fn rewritten_record_quarantines_the_replica_until_its_directory_is_replaced() {
    for expected_kind in [QuarantineKind::RewrittenBlock, QuarantineKind::Divergence] {
        let mut region = Region::create(3, 300);
        region.kill(0);
        rewrite_first_transfer(&region.machines[0].disk);
        if expected_kind == QuarantineKind::Divergence {
            remove_files(&region.machines[0].disk, "snapshot");
        }
        region.wait_for_leader();
        region.run_for(100);
        region.start(0);
        if expected_kind == QuarantineKind::Divergence {
            // This read would be granted before the next head is certified.
            let service = region.get_service(0);
            assert!(region.run_to_completion(service.sign_statement(Default::default())).is_err());
        }
        for seed in 0..2 {
            region.run_for(3000);
            assert_eq!(region.get_status(0).storage.quarantine.unwrap().kind, expected_kind);
            assert_waiting(&mut region, 0, "--format replacement");
            region.cut_power(0, seed);
            region.start(0);
        }
        region.send_transfers(4);
        region.kill(0);
        region.format(0, DiskOrigin::Replaced);
        region.start(0);
        region.check_history();
    }
}

#[test]
fn failed_sync_stops_the_replica() {
    let mut region = Region::create(3, 20);
    let leader = region.wait_for_leader();
    region.machines[leader].disk.set_fault(Some(Fault::FailSync));
    region.wait_until("the leader stops", |region| region.machines[leader].recovery.is_some());
    assert_eq!(region.machines[leader].recovery, Some(Recovery::Stop));
    region.send_transfers(20);
    region.machines[leader].disk.set_fault(None);
    region.start(leader);
    region.check_history();
}

#[test]
fn full_disks_refuse_cross_region_transfers_first_and_lose_nothing() {
    let mut region = Region::create(3, 300);
    region.run_for(2100);
    region.machines.iter().for_each(|machine| machine.disk.set_fault(Some(Fault::StorageFull)));
    region.run_for(10);
    let cross_region = vec![build_transfer(9999, get_account(1, 1))];
    assert!(matches!(region.submit(0, cross_region), Err(ServiceError::Overloaded(_))));
    region.send_transfers(4);

    let is_waiting = |machine: &region::Machine| machine.recovery == Some(Recovery::WaitForSpace);
    region.wait_until("a majority stops", |region| {
        region.machines.iter().filter(|it| is_waiting(it)).count() > 1
    });
    for index in region.list_indexes() {
        if let Err(error) = region.try_start(index) {
            assert_eq!(Recovery::choose(&error), Recovery::WaitForSpace, "{error}");
        }
        region.machines[index].disk.set_fault(None);
    }
    region.start_all();
    assert!(
        region.list_indexes().all(|index| region.get_status(index).height > 0),
        "the snapshots are kept"
    );
    region.check_history();
    let results = region.submit(0, vec![build_transfer(9999, get_account(1, 1))]).unwrap();
    assert_eq!(results[0].0, Status::Held);
}

#[test]
fn leader_hands_over_only_if_its_disk_is_slower_than_the_others() {
    for sync_interval_ms in [400, u64::MAX] {
        let mut region = Region::create(3, 0);
        let leader = region.wait_for_leader();
        let term = region.get_status(leader).term;
        region.machines[leader].sync_interval_ms = sync_interval_ms;
        region.wait_until("the term changes", |region| {
            region.get_status((leader + 1) % 3).term > term
        });
        assert_ne!(region.wait_for_leader(), leader);
        region.send_transfers(8);
    }

    let mut region = Region::create(3, 0);
    let term = region.get_status(0).term;
    for (machine, interval_ms) in region.machines.iter_mut().zip([200, 215, 235]) {
        machine.sync_interval_ms = interval_ms;
    }
    region.send_transfers(400);
    assert_eq!(region.get_status(0).term, term);
}

#[test]
fn attestation_takes_effect_without_a_leader_and_is_recorded_after_the_election() {
    let mut region = Region::create(3, 20);
    region.list_indexes().for_each(|index| region.cut_power(index, 0));
    [0, 1].into_iter().for_each(|index| region.start(index));
    region.run_for(3000);
    assert_waiting(&mut region, 0, "to start or be attested");

    let sign = |region: &Region, index: usize, incarnation| {
        let reason = format!("replica {index} was not restored");
        let statement = DiskStatement { region: RegionId(0), incarnation, time_ms: 1, reason };
        DiskAttestation::new(statement, &region.machines[index].signer)
    };
    let attestations = [0, 1].map(|index| {
        let service = region.get_service(index);
        let attestation = sign(&region, index, service.get_incarnation());
        let mut altered = attestation.clone();
        altered.statement.time_ms += 1;
        for invalid in
            [altered, sign(&region, index, 5), sign(&region, 2, service.get_incarnation())]
        {
            assert!(service.attest_disk(invalid).is_err());
        }
        service.attest_disk(attestation.clone()).unwrap();
        attestation
    });
    region.send_transfers(4);
    region.run_for(10_000);
    let (service, height) = (region.get_service(0), region.get_status(0).height);
    let chain = region.run_to_completion(service.read_page(AuditTree::Blocks, 1..=height)).unwrap();
    for attestation in attestations {
        let expected = &attestation.encode()[2..];
        assert_eq!(chain.windows(expected.len()).filter(|window| *window == expected).count(), 1);
    }
}

#[test]
fn flipped_bit_in_the_last_sector_of_every_log_needs_no_operator() {
    for replica_count in [1, 3] {
        let mut region = Region::create(replica_count, 100);
        for index in region.list_indexes() {
            region.cut_power(index, 0);
            let disk = &region.machines[index].disk;
            damage_file(disk, list_segments(disk).last().unwrap(), Damage::FlippedBit, 100);
        }
        region.start_all();
        region.check_history();
    }
}

#[test]
fn new_leader_that_is_still_executing_its_log_hands_over() {
    let mut region = Region::create(3, 0);
    let leader = region.wait_for_leader();
    // The replica after a failed leader campaigns first.
    let (successor, other) = ((leader + 1) % 3, (leader + 2) % 3);
    region.machines[successor].is_executor_stalled = true;
    region.send_transfers(8);
    region.kill(leader);
    let is_leader = |region: &Region, index| region.get_status(index).leader == Some(index as u8);
    region.wait_until("the successor leads", |region| is_leader(region, successor));
    region.wait_until("the other replica leads", |region| is_leader(region, other));
    region.start(leader);
    region.send_transfers(8);
}

#[test]
fn resend_of_a_rewritten_transfer_is_not_answered_from_it() {
    let mut region = Region::create(3, 300);
    region.settings.scrub_bytes_per_second = 0;
    region.kill(0);
    rewrite_first_transfer(&region.machines[0].disk);
    region.start(0);
    region.wait_until("replica 0 is ready", |region| region.is_ready(0));
    assert!(region.submit(0, vec![build_transfer(0, get_account(0, 2))]).is_err());
    let quarantine = region.get_status(0).storage.quarantine.unwrap();
    assert_eq!(quarantine.kind, QuarantineKind::RewrittenBlock);
}

/// The other replica cannot elect a leader alone, so no leader can tell this one to give up.
#[test]
fn pair_recovers_from_damage_to_entries_that_only_one_replica_has() {
    use zledger_consensus::Entry;
    use zledger_storage::{Disk, Log};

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
