//! Restarts from a base and a delta snapshot, and corruption to either.

use zledger_replica::{ConsensusInput, Ports};
use zledger_storage::{Disk, MemoryDisk};
use zledger_types::encoding::{Format, Tag};
use zledger_types::{
    AdminAction, Administration, Alarm, AlarmKind, Amount, Command, Control, ProtocolVersion,
    RegionId, Request,
};

use crate::corruption::{Corruption, corrupt_file, rewrite_snapshot};
use crate::members::build_command;
use crate::region::{Region, build_transfer, get_account};

/// Returns the names of replica 0's snapshots, the base first.
fn list_snapshots(region: &Region) -> Vec<String> {
    let names = region.machines[0].disk.list().unwrap().into_iter();
    names.filter(|name| name.starts_with("snapshot-")).collect()
}

/// Returns a region of 200 accounts, two of which changed after the base.
fn create_region_with_delta() -> Region {
    let mut region = Region::create(3, 0);
    let open_account =
        |number| Request::OpenAccount(get_account(0, number), "JPY".parse().unwrap());
    region.submit(0, (3..=200).map(open_account).collect()).unwrap();
    region.wait_until("there is a base", |region| list_snapshots(region).len() == 1);
    region.send_transfers(40);
    region.wait_until("there is a delta", |region| list_snapshots(region).len() == 2);
    region
}

#[test]
fn restart_resumes_from_the_delta_and_keeps_the_base() {
    let mut region = create_region_with_delta();
    let before = list_snapshots(&region);
    region.cut_power(0, 0);
    region.start(0);
    assert_eq!(before[1], format!("snapshot-{:020}", region.get_status(0).height));
    region.send_transfers(40);
    region.wait_until("there is a new delta", |region| list_snapshots(region) != before);
    assert_eq!(list_snapshots(&region)[0], before[0]);
    region.cut_power(0, 1);
    region.start(0);
    region.check_history();
    assert_eq!(region.get_status(0).storage.damage_count, 0);
}

#[test]
fn corrupted_base_is_replaced() {
    for corruption in [Corruption::FlippedBits, Corruption::Truncation, Corruption::Removal] {
        for is_running in [false, true] {
            let mut region = create_region_with_delta();
            let base = list_snapshots(&region).remove(0);
            corrupt_file(&region.machines[0].disk, &base, corruption, 70);
            if !is_running {
                region.cut_power(0, 0);
                region.start(0);
            }
            region.wait_until("the base is replaced", |region| {
                !list_snapshots(region).contains(&base)
            });
            region.cut_power(0, 0);
            region.start(0);
            region.check_history();
            assert_eq!(
                region.get_status(0).storage.damage_count,
                1,
                "{corruption:?}, {is_running}"
            );
        }
    }
}

#[test]
fn corrupted_or_missing_delta_loses_nothing() {
    for corruption in [Corruption::FlippedBits, Corruption::Truncation, Corruption::Removal] {
        let mut region = create_region_with_delta();
        corrupt_file(&region.machines[0].disk, &list_snapshots(&region)[1], corruption, 70);
        region.cut_power(0, 0);
        region.start(0);
        region.check_history();
    }
}

/// Exchanges the balances 700 and 300 in the base snapshot, and keeps its checksums valid.
fn exchange_balances(disk: &MemoryDisk) {
    rewrite_snapshot(disk, |chunks, _| {
        let accounts = chunks.last_mut().unwrap();
        let [first, second] = [700, 300].map(|balance| list_offsets(accounts, balance)[0]);
        (0..2).for_each(|offset| accounts.swap(first + offset, second + offset));
    });
}

/// Returns the offsets at which `chunk` has `value`, whose encoding has two bytes.
fn list_offsets(chunk: &[u8], value: u16) -> Vec<usize> {
    let varint = [value as u8 | 0x80, (value >> 7) as u8];
    (0..chunk.len()).filter(|&offset| chunk[offset..].starts_with(&varint)).collect()
}

#[test]
fn snapshot_with_exchanged_balances_is_rebuilt_before_any_answer() {
    for restarts_region in [false, true] {
        let mut region = Region::create(3, 300);
        region.run_for(15_000);
        region.kill(0);
        exchange_balances(&region.machines[0].disk);
        if restarts_region {
            region.start_all()
        } else {
            region.start(0)
        }
        region.wait_until("replica 0 is ready", |region| region.is_ready(0));
        let service = region.get_service(0);
        let accounts = region.run_to_completion(service.read_accounts(vec![get_account(0, 2)]));
        assert_eq!(accounts.unwrap()[0].unwrap().available, 300);
        region.check_history();
        let damage_counts = [0, 1, 2].map(|index| region.get_status(index).storage.damage_count);
        assert_eq!(damage_counts, [1, 0, 0]);
    }
}

#[test]
fn exchanged_balances_of_the_only_voter_are_detected() {
    let mut region = Region::create(1, 300);
    region.run_for(15_000);
    region.kill(0);
    exchange_balances(&region.machines[0].disk);
    region.start(0);
    region.wait_until_repaired();
    let damage_count = region.get_status(0).storage.damage_count;
    assert!(damage_count > 0, "the only voter serves exchanged balances");
    region.check_history();
}

#[test]
fn snapshot_with_an_edited_counter_of_a_bank_is_rebuilt() {
    for replica_count in [1, 3] {
        let mut region = Region::create(replica_count, 0);
        let Request::Transfer(mut hold) = build_transfer(5000, get_account(1, 1)) else { panic!() };
        hold.amount = Amount::new(777).unwrap();
        region.submit(0, vec![Request::Transfer(hold)]).unwrap();
        region.send_transfers(200);
        region.run_for(15_000);
        region.kill(0);
        rewrite_snapshot(&region.machines[0].disk, |chunks, _| {
            // The channel's sum, which a head has, precedes the bank's.
            let offsets = list_offsets(&chunks[1], 777);
            chunks[1][offsets[1]] ^= 1;
        });
        region.start(0);
        region.wait_until_repaired();
        let corruption = region.get_status(0).storage.last_damage.unwrap_or_default();
        assert!(corruption.contains("the state from the snapshot differs"), "{corruption:?}");
    }
}

/// Gives the snapshot the form of release 0.2, which has no trailer and never stops local writes.
fn rewrite_as_resumed(disk: &MemoryDisk, administration: &Administration) {
    #[derive(serde::Serialize)]
    struct Part<'a>(&'a Administration);

    impl Format for Part<'_> {
        const TAG: Tag = Tag::Snapshot;
    }

    let part = Part(administration).encode().split_off(2);
    let has_resumed_local_writes = !administration.has_resumed_local_writes;
    let other =
        Part(&Administration { has_resumed_local_writes, ..administration.clone() }).encode();
    let distance_from_end = part.iter().rev().zip(other.iter().rev()).position(|(a, b)| a != b);
    // A marker and `changed_height` precede the fields that no later command has changed.
    let (watermark, fields) = part.split_at(10);
    let count_height_bytes = |bytes: &[u8]| bytes.iter().position(|&it| it < 0x80).unwrap() + 1;
    rewrite_snapshot(disk, |chunks, trailer| {
        let start = chunks[1].windows(watermark.len()).position(|it| it == watermark).unwrap();
        let stored = &mut chunks[1][start + watermark.len()..];
        let (offset, expected) =
            (count_height_bytes(stored), &fields[count_height_bytes(fields)..]);
        assert!(stored[offset..].starts_with(expected));
        stored[offset + expected.len() - 1 - distance_from_end.unwrap()] = 1;
        *trailer = None;
    });
}

#[test]
fn snapshot_of_release_0_2_has_resumed_writes_only_if_the_log_has() {
    // `r` is a resumption of local writes, and `p` a power cut.
    for (steps, expected) in [("r", true), ("rp", false), ("rpr", true)] {
        let mut region = Region::create_at_version(1, 0, ProtocolVersion::V3);
        let (ports, kind) = (&region.machines[0].ports, AlarmKind::Rollback);
        let alarm = Alarm { region: RegionId(0), kind, evidence: vec![], proof: None };
        let command = Command::Control(Control::RaiseAlarm(alarm.into()));
        ports.send(ConsensusInput::create_proposal(
            ports.leadership.get().unwrap(),
            command,
            usize::MAX,
        ));
        region.run_for(1000);
        for (id_byte, step) in (3..).zip(steps.chars()) {
            if step == 'r' {
                region.submit(0, build_command(id_byte, AdminAction::ResumeLocalWrites)).unwrap();
            } else {
                region.cut_power(0, 0);
                region.start(0);
                region.wait_until("replica 0 is ready", |region| region.is_ready(0));
            }
        }
        let height = region.get_status(0).height;
        // The next snapshot is then a base.
        region.kill(0);
        list_snapshots(&region).iter().for_each(|it| region.machines[0].disk.remove(it).unwrap());
        let name = format!("snapshot-{height:020}");
        region.start(0);
        region.wait_until("replica 0 is ready", |region| region.is_ready(0));
        for id_byte in 10..=u8::MAX {
            region.submit(0, build_command(id_byte, AdminAction::ResumeDrain(None))).unwrap();
        }
        region.wait_until("there is a new base", |region| {
            list_snapshots(region).first().is_some_and(|base| *base > name)
        });
        let administration = region.get_service(0).get_administration();
        assert_eq!(administration.has_resumed_local_writes, expected, "{steps}");
        region.kill(0);
        rewrite_as_resumed(&region.machines[0].disk, &administration);
        region.start(0);
        let loaded = region.get_service(0).get_administration();
        assert_eq!(loaded.has_resumed_local_writes, expected, "{steps}");
        region.run_for(15_000);
        assert_eq!(region.get_status(0).storage.damage_count, 0, "{steps}");
    }
}
