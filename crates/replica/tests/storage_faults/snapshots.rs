//! Restarts from a base and a delta snapshot, and damage to either.

use std::sync::Arc;

use zledger_storage::{Disk, MemoryDisk, SnapshotReader, SnapshotWriter};
use zledger_types::Request;

use crate::damage::{Damage, damage_file};
use crate::region::{Region, get_account};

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
fn damaged_base_is_replaced() {
    for damage in [Damage::FlippedBits, Damage::Truncation, Damage::Removal] {
        for is_running in [false, true] {
            let mut region = create_region_with_delta();
            let base = list_snapshots(&region).remove(0);
            damage_file(&region.machines[0].disk, &base, damage, 70);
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
            assert_eq!(region.get_status(0).storage.damage_count, 1, "{damage:?}, {is_running}");
        }
    }
}

#[test]
fn damaged_or_missing_delta_loses_nothing() {
    for damage in [Damage::FlippedBits, Damage::Truncation, Damage::Removal] {
        let mut region = create_region_with_delta();
        damage_file(&region.machines[0].disk, &list_snapshots(&region)[1], damage, 70);
        region.cut_power(0, 0);
        region.start(0);
        region.check_history();
    }
}

/// Exchanges the balances 700 and 300 in the base snapshot, and keeps its checksums valid.
fn exchange_balances(disk: &MemoryDisk) {
    let disk: Arc<dyn Disk> = Arc::new(disk.clone());
    let latest = SnapshotReader::open_latest(disk.clone()).unwrap().unwrap();
    let mut reader = latest.open_base(&*disk).unwrap().unwrap_or(latest);
    let mut chunks = Vec::from_iter(std::iter::from_fn(|| reader.read_chunk().unwrap()));
    let accounts = chunks.last_mut().unwrap();
    let [first, second] = [700_u16, 300].map(|balance| {
        let varint = [balance as u8 | 0x80, (balance >> 7) as u8];
        accounts.windows(2).position(|window| window == varint).unwrap()
    });
    (0..2).for_each(|offset| accounts.swap(first + offset, second + offset));
    let mut writer = SnapshotWriter::create(disk, reader.height()).unwrap();
    chunks.iter().for_each(|chunk| writer.write_chunk(chunk).unwrap());
    writer.finish_with_trailer(reader.read_trailer().unwrap().as_deref()).unwrap();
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

/// No other replica can contradict the snapshot.
#[test]
#[should_panic(expected = "the only voter serves exchanged balances")]
fn exchanged_balances_of_the_only_voter_are_detected() {
    let mut region = Region::create(1, 300);
    region.run_for(15_000);
    region.kill(0);
    exchange_balances(&region.machines[0].disk);
    region.start(0);
    region.wait_until_repaired();
    let damage_count = region.get_status(0).storage.damage_count;
    assert!(damage_count > 0, "the only voter serves exchanged balances");
}
