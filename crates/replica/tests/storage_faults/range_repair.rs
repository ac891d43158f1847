//! Corruption in a derived file is replaced with the peers' bytes, and nothing is executed again.

use std::sync::Arc;

use zledger_storage::{ArrayFile, Disk};

use crate::corruption::{Corruption, corrupt_file, read_file};
use crate::region::{Region, build_transfer, get_account};
use crate::state_roots::enable_roots;

fn create_region() -> Region {
    let mut region = Region::create(3, 300);
    enable_roots(&mut region);
    region.send_transfers(200);
    region.run_for(3000);
    region
}

/// Returns the height that replica `index` loads after it has reported `name` as corrupted.
fn wait_for_reopening(region: &mut Region, index: usize, name: &str) -> u64 {
    let is_repairing = |region: &Region| {
        let reason = region.get_status(index).waiting_for.unwrap_or_default();
        reason.starts_with(&format!("the repair of {name} at offset"))
    };
    region.wait_until("the repair has started", is_repairing);
    region.wait_until("the repair has ended", |region| !is_repairing(region));
    region.get_status(index).height
}

#[test]
fn corrupted_range_is_copied_from_peers() {
    for name in ["blocks", "blocks.offsets", "blocks.tree", "sections"] {
        for corruption in [Corruption::FlippedBits, Corruption::Truncation] {
            let (mut region, name) = (create_region(), format!("derived-{name}"));
            let disk = region.machines[0].disk.clone();
            let (original, height) = (read_file(&disk, &name), region.get_status(0).height);
            corrupt_file(&disk, &name, corruption, 40);
            assert!(
                wait_for_reopening(&mut region, 0, &name) > height / 2,
                "{corruption:?} in {name}"
            );
            assert!(read_file(&disk, &name).starts_with(&original[..original.len() * 3 / 4]));
            region.check_history();
            assert_eq!(region.get_status(0).storage.damage_count, 1, "{corruption:?} in {name}");
        }
    }
}

#[test]
fn restarted_and_installed_replicas_store_the_same_bytes() {
    let mut region = create_region();
    region.start(1);
    region.kill(2);
    region.format(2, zledger_replica::DiskOrigin::Replaced);
    region.start(2);
    region.send_transfers(200);
    region.wait_until_repaired();
    for name in ["derived-blocks", "derived-blocks.tree"] {
        corrupt_file(&region.machines[0].disk, name, Corruption::FlippedBits, 20);
        assert!(wait_for_reopening(&mut region, 0, name) > 0, "{name}");
        region.check_history();
    }
}

#[test]
fn bytes_of_a_single_peer_are_not_copied() {
    let (mut region, name) = (create_region(), "derived-blocks");
    region.kill(1);
    corrupt_file(&region.machines[0].disk, name, Corruption::FlippedBits, 40);
    assert_eq!(wait_for_reopening(&mut region, 0, name), 0);
    region.start(1);
    region.check_history();
    assert_eq!(region.get_status(0).storage.damage_count, 1);
}

#[test]
fn corruption_that_spans_several_windows_is_repaired_at_once() {
    let (mut region, name) = (Region::create(3, 4), "derived-blocks");
    region.settings.snapshot_interval = 20_000;
    region.start_all();
    let account = |number| get_account(0, number);
    for round in 0..600 {
        let open =
            |number| zledger_types::Request::OpenAccount(account(number), "JPY".parse().unwrap());
        let leader = region.wait_for_leader();
        region.submit(leader, (0..1000).map(|number| open(number + round % 2)).collect()).unwrap();
    }
    region.run_for(5000);
    region.kill(0);
    let file = region.machines[0].disk.open(name).unwrap();
    assert!(file.get_length().unwrap() > 700 << 10);
    file.write_at(1000, &[0xff; 600 << 10]).unwrap();
    region.start(0);
    assert!(wait_for_reopening(&mut region, 0, name) > 600);
    region.settings.scrub_bytes_per_second = 1 << 30;
    region.start_all();
    region.check_history();
    assert_eq!(region.get_status(0).storage.damage_count, 1);
}

#[test]
fn corruption_that_returns_after_its_repair_causes_a_rebuild() {
    let (mut region, name) = (create_region(), "derived-blocks");
    let file = region.machines[0].disk.open(name).unwrap();
    for expects_rebuild in [false, true] {
        file.write_at(1000, b"damage").unwrap();
        let count = region.get_status(0).storage.damage_count;
        region.wait_until("it has restarted", |region| {
            region.get_status(0).storage.damage_count > count && region.get_status(0).height == 0
        });
        let reason = region.get_status(0).waiting_for.unwrap();
        assert_eq!(reason.contains("the repair of"), !expects_rebuild, "{reason}");
        region.check_history();
    }
}

const OUTBOX_NAME: &str = "derived-holds-1";
const HEADER_BYTES: u64 = 32;

/// Returns a region with 3 full batches of holds, and their end offsets in the file. Replicas 1 and
/// 2 have discarded as many as `discarded_counts` says, and only replica 0 reads its own.
fn create_region_with_discards(discarded_counts: [usize; 2]) -> (Region, Vec<u64>) {
    let mut region = Region::create(3, 0);
    let (leader, build_hold) =
        (region.wait_for_leader(), |id| build_transfer(id, get_account(1, 1)));
    region.submit(leader, (1000..1768).map(build_hold).collect()).unwrap();
    region.send_transfers(200);
    region.run_for(3000);
    let disk = Arc::new(region.machines[0].disk.clone());
    let offsets = ArrayFile::<8>::open(disk, &format!("{OUTBOX_NAME}.offsets"), 3).unwrap();
    let read_end_offset = |index| HEADER_BYTES + u64::from_le_bytes(offsets.read(index).unwrap());
    let end_offsets = Vec::from_iter((0..3).map(read_end_offset));
    let scrub_rate = std::mem::take(&mut region.settings.scrub_bytes_per_second);
    (1..3).for_each(|index| region.start(index));
    region.settings.scrub_bytes_per_second = scrub_rate;
    region.run_for(3000);
    for (machine, count) in region.machines[1..].iter().zip(discarded_counts) {
        machine
            .disk
            .open(OUTBOX_NAME)
            .unwrap()
            .deallocate(HEADER_BYTES..end_offsets[count - 1])
            .unwrap();
    }
    (region, end_offsets)
}

#[test]
fn channel_batches_that_peers_have_discarded_are_not_overwritten() {
    for discarded_counts in [[2, 2], [1, 2]] {
        let (mut region, end_offsets) = create_region_with_discards(discarded_counts);
        let disk = region.machines[0].disk.clone();
        let original = read_file(&disk, OUTBOX_NAME);
        disk.open(OUTBOX_NAME).unwrap().write_at(end_offsets[1] + 10, b"damage").unwrap();
        assert!(wait_for_reopening(&mut region, 0, OUTBOX_NAME) > 0, "{discarded_counts:?}");
        assert_eq!(read_file(&disk, OUTBOX_NAME), original, "{discarded_counts:?}");
    }
}

#[test]
fn corrupted_channel_batch_that_peers_have_discarded_causes_a_rebuild() {
    let (mut region, end_offsets) = create_region_with_discards([2, 2]);
    let file = region.machines[0].disk.open(OUTBOX_NAME).unwrap();
    file.write_at(end_offsets[0] + 10, b"damage").unwrap();
    assert_eq!(wait_for_reopening(&mut region, 0, OUTBOX_NAME), 0);
    assert_eq!(region.get_status(0).storage.damage_count, 1);
}
