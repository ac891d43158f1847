//! Files with valid checksums that are stale, foreign or ahead of the log.

use std::sync::Arc;

use zledger_replica::{DiskOrigin, KeyDirectory, Recovery, format_directory};
use zledger_storage::{Disk, MemoryDisk, find_stream_end};
use zledger_types::service::{ReceiptMode, Status};
use zledger_types::{Amount, BankId, ProtocolVersion, Reason, Request, SupplyChange, TransferId};

use crate::corruption::{
    forge_bits, list_segments, read_file, remove_files, rewrite_first_transfer, rewrite_snapshot,
};
use crate::region::{Region, assert_waiting, build_transfer, get_account};

fn write_file(disk: &MemoryDisk, name: &str, contents: &[u8]) {
    disk.create(name).unwrap().write_at(0, contents).unwrap();
}

fn list_files(disk: &MemoryDisk, prefix: &str) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|name| name.starts_with(prefix)).collect()
}

pub fn copy_files(source: &MemoryDisk, target: &MemoryDisk, prefix: &str) {
    remove_files(target, prefix);
    for name in list_files(source, prefix) {
        write_file(target, &name, &read_file(source, &name));
    }
}

/// Starts replica 0 without a scrub, and requires a finding and the acknowledged positions.
#[track_caller]
fn assert_rebuilt(region: &mut Region, context: &str) {
    region.settings.scrub_bytes_per_second = 0;
    region.start(0);
    region.wait_until("replica 0 is ready", |region| region.is_ready(0));
    region.check_resends(0);
    assert!(region.get_status(0).storage.damage_count > 0, "{context} was not reported");
}

#[test]
fn identity_of_an_earlier_format_hides_no_transfer() {
    for names in [&["identity"][..], &["identity", "identity.copy"]] {
        let mut region = Region::create(3, 300);
        region.kill(0);
        let (machine, earlier) = (&region.machines[0], MemoryDisk::new());
        let shared: Arc<dyn Disk> = Arc::new(earlier.clone());
        let key_directory = KeyDirectory::new(machine.key_disk.clone());
        format_directory(&shared, &key_directory, &machine.signer, DiskOrigin::Replaced, [9; 16])
            .unwrap();
        names.iter().for_each(|name| write_file(&machine.disk, name, &read_file(&earlier, name)));
        assert_rebuilt(&mut region, "the identity");
    }
}

#[test]
fn stale_identity_copy_does_not_end_a_quarantine() {
    let mut region = Region::create(3, 300);
    region.kill(0);
    let disk = region.machines[0].disk.clone();
    let stale = read_file(&disk, "identity");
    rewrite_first_transfer(&disk);
    region.start(0);
    region.wait_until("the quarantine", |it| it.get_status(0).storage.quarantine.is_some());
    write_file(&disk, "identity", &stale);
    region.start(0);
    assert!(region.get_status(0).storage.quarantine.is_some());
}

#[test]
fn index_of_a_peer_hides_no_transfer() {
    for prefix in ["derived-ids.run-", "derived-ids.manifest", "derived-ids"] {
        let mut region = Region::create(3, 300);
        region.kill(0);
        copy_files(&region.machines[1].disk, &region.machines[0].disk, prefix);
        assert_rebuilt(&mut region, prefix);
    }
}

#[test]
fn index_page_of_a_peer_hides_no_transfer() {
    let mut region = Region::create(3, 300);
    region.kill(0);
    let [own, peer] = [0, 1].map(|index| region.machines[index].disk.clone());
    let name = list_files(&own, "derived-ids.run-").remove(0);
    own.open(&name).unwrap().write_at(4096, &read_file(&peer, &name)[4096..8192]).unwrap();
    region.start(0);
    region.check_history();
}

#[test]
fn index_page_with_a_forged_checksum_hides_no_transfer() {
    for is_filter in [false, true] {
        let mut region = Region::create(3, 300);
        region.kill(0);
        let disk = region.machines[0].disk.clone();
        let name = list_files(&disk, "derived-ids.run-").remove(0);
        let run = read_file(&disk, &name);
        if is_filter {
            let offset = (4096..).find(|&offset| run[offset] != 0).unwrap();
            forge_bits(&disk, &name, offset, run[offset].trailing_zeros());
        } else {
            forge_bits(&disk, &name, run.len() - 4096, 0);
        }
        region.start(0);
        region.wait_until_repaired();
        let (service, ids) =
            (region.get_service(0), (0..300_u128).map(|it| TransferId(it.to_le_bytes())));
        let read = service.read_transfers(BankId(1), ids.collect());
        let found = region.run_to_completion(read).unwrap();
        assert_eq!(found.iter().flatten().count(), 300, "a forged index page hides a transfer");
        assert_eq!(region.get_status(0).storage.damage_count, 1);
    }
}

/// Requires that the scrub reports forged bits at `offset` of the file `name`, and removes them.
#[track_caller]
fn assert_forgery_is_rebuilt(region: &mut Region, name: &str, offset: usize) {
    region.run_for(15_000);
    let (disk, count) =
        (region.machines[0].disk.clone(), region.get_status(0).storage.damage_count);
    region.kill(0);
    let original = read_file(&disk, name);
    forge_bits(&disk, name, offset, 0);
    region.start(0);
    region.wait_until_repaired();
    region.run_for(3000);
    assert_eq!(region.get_status(0).storage.damage_count, count + 1, "{name}");
    assert_eq!(read_file(&disk, name)[..offset + 5], original[..offset + 5], "{name}");
}

/// Returns a region of one replica with 40 full parcels of holds, whose ids `first_number` selects.
/// Its link is down, so from protocol version 4 on they would have no leaves.
fn create_region_with_holds(first_number: usize) -> Region {
    let mut region = Region::create_at_version(1, 0, ProtocolVersion::V3);
    let (amount, currency) = (Amount::new(40 * 256).unwrap(), "JPY".parse().unwrap());
    let change =
        SupplyChange { id: TransferId([2; 16]), account: get_account(0, 1), amount, currency };
    region.submit(0, vec![Request::Issue(change)]).unwrap();
    for number in first_number..first_number + 40 {
        let holds = (0..256).map(|it| build_transfer(number * 256 + it, get_account(1, 1)));
        region.submit(0, holds.collect()).unwrap();
    }
    region
}

#[test]
fn foreign_bytes_in_the_middle_of_a_channel_file_are_rebuilt() {
    let mut region = create_region_with_holds(100);
    assert_forgery_is_rebuilt(&mut region, "derived-holds-1", 100);
    // This is the parent of the first two leaves.
    assert_forgery_is_rebuilt(&mut region, "derived-holds-1.tree", 32 + 2 * 36);
}

#[test]
fn unsent_and_cancelled_holds_are_no_damage() {
    let mut region = Region::create(1, 0);
    let holds = (0..600).map(|number| build_transfer((1 << 20) + number, get_account(1, 1)));
    let (amount, currency) = (Amount::new(600).unwrap(), "JPY".parse().unwrap());
    let change =
        SupplyChange { id: TransferId([3; 16]), account: get_account(0, 1), amount, currency };
    region.submit(0, [Request::Issue(change)].into_iter().chain(holds).collect()).unwrap();
    let (service, id) = (region.get_service(0), TransferId((1_u128 << 20).to_le_bytes()));
    let cancel =
        service.cancel_transfers(Default::default(), BankId(1), vec![id], ReceiptMode::Shared);
    region.run_to_completion(cancel).unwrap();
    for _ in 0..2 {
        region.run_for(15_000);
        region.wait_until_repaired();
        let service = region.get_service(0);
        let records =
            region.run_to_completion(service.read_transfers(BankId(1), vec![id])).unwrap();
        assert_eq!(records[0][0].status, Status::Refunded(Reason::Cancelled));
        assert_eq!(region.get_status(0).storage.last_damage, None);
        region.start(0);
    }
    assert_forgery_is_rebuilt(&mut region, "derived-holds-1", 100);
}

#[test]
fn foreign_bytes_in_the_middle_of_the_activity_index_are_rebuilt() {
    let mut region = Region::create(1, 4);
    // Each of these blocks ends a segment, and 32 segments fill a leaf.
    for batch in 1..=40 {
        let requests = (0..1024).map(|it| build_transfer(batch * 1024 + it, get_account(0, 9)));
        region.submit(0, requests.collect()).unwrap();
    }
    assert_forgery_is_rebuilt(&mut region, "derived-activity-segments", 32 + 8);
    assert_forgery_is_rebuilt(&mut region, "derived-activity-search-0", 32 + 8);
}

#[test]
fn foreign_channel_files_beside_a_snapshot_without_a_fingerprint_are_not_used() {
    let [mut region, mut other] = [100, 200].map(create_region_with_holds);
    for region in [&mut region, &mut other] {
        region.run_for(15_000);
        region.kill(0);
    }
    rewrite_snapshot(&region.machines[0].disk, |_, trailer| *trailer = None);
    let (own, foreign) = (region.machines[0].disk.deep_copy(), &other.machines[0].disk);
    region.settings.scrub_bytes_per_second = 0;
    let [records, tree] = ["derived-holds-1", "derived-holds-1.tree"];
    for names in [&[][..], &[records], &[tree], &[records, tree]] {
        let disk = own.deep_copy();
        names.iter().for_each(|name| write_file(&disk, name, &read_file(foreign, name)));
        region.cut_power(0, 0);
        region.machines[0].disk = disk;
        region.start(0);
        let corruption = region.get_status(0).storage.last_damage;
        assert_eq!(corruption.is_some(), !names.is_empty(), "{names:?}: {corruption:?}");
    }
}

#[test]
fn each_derived_file_of_an_earlier_cluster_is_rebuilt() {
    let mut region = Region::create(1, 900);
    let earlier = region.machines[0].disk.deep_copy();
    region.create_cluster(300);
    region.cut_power(0, 0);
    let current = region.machines[0].disk.deep_copy();
    let key_disk = region.machines[0].key_disk.deep_copy();
    for prefixes in [
        &["derived-blocks.tree"][..],
        &["derived-blocks"],
        &["derived-ids"],
        &["snapshot-"],
        &["derived-"],
        &["derived-", "snapshot-"],
    ] {
        let disk = current.deep_copy();
        prefixes.iter().for_each(|prefix| copy_files(&earlier, &disk, prefix));
        region.cut_power(0, 0);
        // Each round starts from the same state of the whole machine.
        (region.machines[0].disk, region.machines[0].key_disk) = (disk, key_disk.deep_copy());
        assert_rebuilt(&mut region, &format!("{prefixes:?}"));
    }
}

#[test]
fn derived_files_of_a_shorter_earlier_cluster_are_rebuilt() {
    for has_snapshot in [true, false] {
        let mut region = Region::create(1, 200);
        let earlier = region.machines[0].disk.deep_copy();
        region.create_cluster(0);
        region.run_for(1000);
        region.send_transfers(600);
        region.kill(0);
        let disk = &region.machines[0].disk;
        ["derived-", "snapshot-"].iter().for_each(|prefix| copy_files(&earlier, disk, prefix));
        if !has_snapshot {
            remove_files(disk, "snapshot-");
        }
        assert_rebuilt(&mut region, "the derived data");
    }
}

#[test]
fn index_ahead_of_the_log_does_not_pay_a_new_transfer_twice() {
    let mut region = Region::create(1, 0);
    let mut longer = Region::create(1, 600);
    longer.kill(0);
    region.kill(0);
    copy_files(&longer.machines[0].disk, &region.machines[0].disk, "derived-ids");
    region.start(0);
    region.run_for(1000);
    region.send_transfers(8);
    region.check_history();
}

#[test]
fn index_of_an_earlier_release_is_rebuilt_across_restarts_without_a_finding() {
    let mut region = Region::create(1, 900);
    region.kill(0);
    let disk = region.machines[0].disk.clone();
    // Those releases' manifest ends after its header (32 bytes), its body and a checksum.
    let manifest = read_file(&disk, "derived-ids.manifest");
    let body_size = u64::from_le_bytes(manifest[12..20].try_into().unwrap()) as usize;
    write_file(&disk, "derived-ids.manifest", &manifest[..32 + body_size + 4]);
    disk.open("derived-ids.manifest").unwrap().sync().unwrap();
    for seed in 0..3 {
        region.start(0);
        assert!(region.get_status(0).height > 0, "the snapshot is kept");
        region.run_for(15);
        region.cut_power(0, seed);
    }
    region.start(0);
    region.check_history();
    assert_eq!(region.get_status(0).storage.last_damage, None);
}

#[test]
fn scrub_position_of_an_earlier_cluster_causes_no_quarantine() {
    let mut region = Region::create(1, 0);
    region.settings.scrub_bytes_per_second = 0;
    region.create_cluster(0);
    region.run_for(1_200_000);
    region.settings.scrub_bytes_per_second = 1 << 20;
    region.start(0);
    region.run_for(1500);
    let position = read_file(&region.machines[0].disk, "derived-scrub-position");
    region.create_cluster(4);
    region.run_for(1_200_000);
    region.kill(0);
    write_file(&region.machines[0].disk, "derived-scrub-position", &position);
    region.start(0);
    region.check_history();
}

/// Overwrites the active segment with zeros from its last written 4 KiB page on, with its copies.
fn zero_last_page(disk: &MemoryDisk) {
    let name = list_segments(disk).pop().unwrap();
    let mut contents = read_file(disk, &name);
    let last_offset = find_stream_end(&contents) - 1;
    contents[(last_offset / 4096 * 4096).max(512)..].fill(0);
    write_file(disk, &name, &contents);
}

#[test]
fn zeroed_end_of_the_log_makes_the_replica_behind() {
    for (replica_count, has_host_record) in [(1, true), (1, false), (3, true), (3, false)] {
        let mut region = Region::create(replica_count, 0);
        let get_written_length = |disk: &MemoryDisk| {
            find_stream_end(&read_file(disk, list_segments(disk).last().unwrap()))
        };
        while !(6000..7000).contains(&get_written_length(&region.machines[0].disk)) {
            region.send_transfers(4);
        }
        region.run_for(300);
        region.kill(0);
        region.machines[0].ports.watermark.take();
        if !has_host_record {
            region.machines[0].key_disk = MemoryDisk::new();
        }
        zero_last_page(&region.machines[0].disk);
        region.start(0);
        assert!(region.get_status(0).storage.damage_count > 0);
        if replica_count == 1 {
            region.run_for(15_000);
            assert_waiting(&mut region, 0, "1 behind");
        } else {
            region.check_history();
        }
    }
}

/// The power cut also drops both unsynced commit indexes, so nothing on the host shows the batch.
#[test]
#[should_panic(expected = "the only voter serves without its last batch")]
fn zeroed_last_batch_of_the_only_voter_is_detected() {
    let mut region = Region::create(1, 0);
    let disk = region.machines[0].disk.clone();
    let (earlier, key_disk) = (disk.deep_copy(), region.machines[0].key_disk.deep_copy());
    region.send_transfers(1);
    region.cut_power(0, 0);
    region.machines[0].key_disk = key_disk;
    ["log-", "commit-index"].iter().for_each(|prefix| copy_files(&earlier, &disk, prefix));
    region.start(0);
    region.run_for(15_000);
    assert!(!region.is_ready(0), "the only voter serves without its last batch");
}

const UNRELATED_NAMES: [&str; 6] = [
    "damaged-goods.csv",
    "derived-blocks.bak",
    "derived-ids.run-notes",
    "log-2027-01",
    "snapshot-2027-01-08.tar",
    "snapshot-20270108",
];

#[test]
fn unformatted_directory_with_other_files_is_refused_and_unchanged() {
    let mut region = Region::create(1, 0);
    for name in UNRELATED_NAMES.into_iter().chain(["identity"]) {
        let disk = MemoryDisk::new();
        write_file(&disk, name, b"unrelated");
        region.machines[0].disk = disk.clone();
        let error = region.try_start(0).unwrap_err();
        assert!(error.to_string().contains("--format replacement"), "{error}");
        assert_eq!(Recovery::choose(&error), Recovery::Stop);
        assert_eq!(disk.list().unwrap(), [name]);
        assert_eq!(read_file(&disk, name), b"unrelated");
    }
}

#[test]
fn other_files_in_a_data_directory_are_neither_damage_nor_removed() {
    let mut region = Region::create(1, 300);
    let disk = region.machines[0].disk.clone();
    UNRELATED_NAMES.iter().for_each(|name| write_file(&disk, name, b"unrelated"));
    for expected_damage_count in 0..2 {
        region.start(0);
        region.check_history();
        assert_eq!(region.get_status(0).storage.damage_count, expected_damage_count);
        disk.remove("derived-blocks").unwrap();
    }
    UNRELATED_NAMES.iter().for_each(|name| assert_eq!(read_file(&disk, name), b"unrelated"));
}
