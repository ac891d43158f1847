//! Restarts from a base and a delta snapshot, and corruption to either.

use zledger_storage::Disk;
use zledger_types::Request;

use crate::corruption::{Corruption, corrupt_file};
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
