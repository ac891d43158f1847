//! A replica without a snapshot installs one from its peers, instead of executing the log.

use std::sync::Arc;

use zledger_replica::DiskOrigin;
use zledger_storage::{Disk, Fault, SnapshotReader};
use zledger_types::service::Status;
use zledger_types::{BankId, PaymentLookup, Request, Transfer, TransferId};

use crate::corruption::{Corruption, corrupt_file, remove_files, rewrite_first_transfer};
use crate::foreign_files::copy_files;
use crate::region::{Region, assert_waiting, build_transfer, get_account};
use crate::state_roots::{enable_roots, get_root_height};

/// Returns a region with roots and open holds, and a stopped follower.
fn create_region(replica_count: u8) -> (Region, usize) {
    let mut region = Region::create(replica_count, 200);
    enable_roots(&mut region);
    region.send_transfers(100);
    let follower = (region.wait_for_leader() + 1) % usize::from(replica_count);
    region.kill(follower);
    (region, follower)
}

fn is_installing(region: &Region, index: usize, part_name: &str) -> bool {
    let reason = region.get_status(index).waiting_for.unwrap_or_default();
    reason.starts_with("the installation of a snapshot") && reason.contains(part_name)
}

/// Requires the replica to start from a root, and to execute no block below it.
#[track_caller]
pub fn wait_until_installed(region: &mut Region, index: usize) {
    region.wait_until("it has a state", |region| region.get_status(index).height > 0);
    assert_eq!(region.get_status(index).height, get_root_height(region, index));
}

#[test]
fn wiped_or_restored_replica_installs_and_stays_behind_until_it_rejoins() {
    for keeps_log in [false, true] {
        let (mut region, index) = create_region(3);
        if keeps_log {
            for prefix in ["snapshot", "derived", "identity"] {
                remove_files(&region.machines[index].disk, prefix);
            }
        } else {
            region.format(index, DiskOrigin::Replaced);
        }
        region.send_transfers(20);
        region.start(index);
        region.wait_until("it installs", |region| is_installing(region, index, ""));
        wait_until_installed(&mut region, index);
        // Without its watermark and its peers, nothing but the directory says what it is.
        region.machines[index].is_isolated = true;
        region.cut_power(index, 0);
        region.start(index);
        region.run_for(1000);
        assert_waiting(&mut region, index, "0 unverified, 1 behind");
        region.machines[index].is_isolated = false;
        region.check_history();
        // Its own next root equals that of the replicas that executed everything.
        let height = region.get_status(index).height;
        region.send_transfers(100);
        region.wait_until("there is a new root", |region| get_root_height(region, index) > height);
        region.check_history();
        assert_eq!(region.get_status(index).storage.damage_count, u64::from(keeps_log));
    }
}

#[test]
fn installed_replica_finds_a_payment_by_its_secondary_keys() {
    let (mut region, index) = create_region(3);
    let Request::Transfer(transfer) = build_transfer(0, get_account(0, 9)) else { unreachable!() };
    let reference = Some("E [pacs.008 digest=0123456789abcdef]".into());
    let payment = Transfer { id: TransferId([0x80; 16]), reference, ..transfer };
    let keys = payment.list_payment_keys();
    assert!(!keys.is_empty());
    let leader = region.wait_for_leader();
    region.submit(leader, vec![Request::Transfer(payment.clone())]).unwrap();
    region.format(index, DiskOrigin::Replaced);
    region.start(index);
    wait_until_installed(&mut region, index);
    region.wait_until("it is ready", |region| region.is_ready(index));
    let service = region.get_service(index);
    for key in keys {
        let lookup = PaymentLookup { ids: Vec::new(), keys: [(key, 1)].into() };
        let records = region.run_to_completion(service.find_payments(BankId(1), lookup)).unwrap();
        assert_eq!(records.into_transfers(), std::slice::from_ref(&payment));
    }
    region.check_history();
    assert_eq!(region.get_status(index).storage.damage_count, 0);
}

#[test]
fn identity_from_before_an_installation_hides_no_transfer() {
    let (mut region, index) = create_region(3);
    region.settings.scrub_bytes_per_second = 0;
    region.format(index, DiskOrigin::Replaced);
    let earlier = zledger_storage::MemoryDisk::new();
    copy_files(&region.machines[index].disk, &earlier, "identity");
    region.start(index);
    wait_until_installed(&mut region, index);
    region.kill(index);
    copy_files(&earlier, &region.machines[index].disk, "identity");
    region.start(index);
    region.wait_until("it is ready", |region| region.is_ready(index));
    let service = region.get_service(index);
    let read = service.read_transfers(BankId(1), vec![TransferId([0; 16])]);
    assert_eq!(region.run_to_completion(read).unwrap().iter().flatten().count(), 1);
}

#[test]
fn installed_snapshot_has_the_fingerprint_of_the_derived_files() {
    let (mut region, index) = create_region(3);
    region.format(index, DiskOrigin::Replaced);
    region.start(index);
    wait_until_installed(&mut region, index);
    let disk = Arc::new(region.machines[index].disk.clone());
    let mut snapshot = SnapshotReader::open_latest(disk).unwrap().unwrap();
    assert_eq!(snapshot.height(), get_root_height(&region, index));
    assert!(snapshot.read_trailer().unwrap().is_some());
}

#[test]
fn installed_replica_has_the_open_holds() {
    let (mut region, index) = create_region(3);
    let account = get_account(0, 3);
    let leader = region.wait_for_leader();
    let Request::Transfer(transfer) = build_transfer(5000, get_account(1, 1)) else {
        unreachable!()
    };
    region.submit(leader, vec![Request::OpenAccount(account, transfer.currency)]).unwrap();
    let holds =
        Vec::from_iter((5000..5040).map(|number| build_transfer(number, get_account(1, 1))));
    let send_hold = |hold: &Request| {
        region.run_for(1100);
        region.submit(leader, vec![hold.clone()]).unwrap()[0]
    };
    let expected = Vec::from_iter(holds.iter().map(send_hold));
    assert!(expected.iter().all(|(status, _)| *status == Status::Held));
    region.format(index, DiskOrigin::Replaced);
    region.start(index);
    wait_until_installed(&mut region, index);
    region.wait_until_repaired();
    assert_eq!(region.submit(index, holds).unwrap(), expected);
    let [own, other] = [index, leader].map(|index| region.get_status(index).links.remove(0));
    assert_eq!((own.sent_count, own.buffered_parcel_count), (40, other.buffered_parcel_count));
    let height = region.get_status(index).height;
    region.wait_until("a new root covers the outbox", |region| {
        get_root_height(region, index) > height
    });
    region.run_for(1000);
    assert!(region.is_ready(index));
}

#[test]
fn power_cut_at_any_disk_operation_loses_nothing() {
    let (mut region, index) = create_region(3);
    cut_power_during_installations(&mut region, index, 7);
}

/// Replaces the replica repeatedly, and cuts its power `step` disk operations later each time.
pub fn cut_power_during_installations(region: &mut Region, index: usize, step: usize) {
    for operation_count in (0..).step_by(step) {
        region.kill(index);
        region.format(index, DiskOrigin::Replaced);
        region.start(index);
        region.wait_until("it installs", |region| is_installing(region, index, ""));
        region.machines[index].disk.set_fault(Some(Fault::FailAfter(operation_count)));
        region.stops_at_failure = true;
        region.wait_until("it stops", |region| region.machines[index].replica.is_none());
        region.stops_at_failure = false;
        let is_complete =
            region.machines[index].recovery == Some(zledger_replica::Recovery::Reopen);
        region.machines[index].disk.set_fault(None);
        region.cut_power(index, operation_count);
        region.start(index);
        wait_until_installed(region, index);
        region.wait_until("it is ready", |region| region.is_ready(index));
        region.check_responses(index);
        assert_eq!(region.get_status(index).storage.damage_count, 0, "{operation_count}");
        if is_complete {
            assert!(operation_count > 50);
            break;
        }
    }
    region.check_history();
}

#[test]
fn rewritten_log_of_the_only_other_follower_is_refused() {
    let (mut region, index) = create_region(3);
    let other = 3 - index - region.wait_for_leader();
    region.settings.scrub_bytes_per_second = 0;
    region.run_for(5000);
    // After a restart, its indexer would find the rewrite.
    rewrite_first_transfer(&region.machines[other].disk);
    region.format(index, DiskOrigin::Replaced);
    region.start(index);
    wait_until_installed(&mut region, index);
    region.wait_until("it is ready", |region| region.is_ready(index));
    region.check_responses(index);
}

#[test]
fn corruption_during_an_installation_is_repaired() {
    for name in ["installation", "derived-blocks", "derived-sections.tree", "log-0000000000"] {
        let (mut region, index) = create_region(3);
        region.format(index, DiskOrigin::Replaced);
        region.start(index);
        region.wait_until("it has copied some history", |region| {
            let names = region.machines[index].disk.list().unwrap();
            is_installing(region, index, "section")
                && names.iter().any(|name| name.starts_with("log-0000000000-"))
        });
        let names = region.machines[index].disk.list().unwrap();
        let name = names.iter().find(|candidate| candidate.starts_with(name)).unwrap();
        corrupt_file(&region.machines[index].disk, name, Corruption::FlippedBits, 50);
        region.check_history();
    }
}

#[test]
fn installation_starts_again_if_its_snapshot_was_corrupted_before_a_restart() {
    let (mut region, index) = create_region(3);
    region.format(index, DiskOrigin::Replaced);
    region.start(index);
    region.wait_until("it copies the history", |region| is_installing(region, index, "section"));
    let names = region.machines[index].disk.list().unwrap();
    let name = names.iter().find(|name| name.starts_with("snapshot-")).unwrap();
    corrupt_file(&region.machines[index].disk, name, Corruption::FlippedBits, 50);
    region.start(index);
    wait_until_installed(&mut region, index);
    region.check_history();
}

#[test]
fn replica_executes_the_log_if_its_peers_cannot_supply_the_state() {
    let (mut region, index) = create_region(3);
    region.format(index, DiskOrigin::Replaced);
    region.start(index);
    region.wait_until("it installs", |region| is_installing(region, index, ""));
    region.machines[index].is_isolated = true;
    region.wait_until("it gives up", |region| !is_installing(region, index, ""));
    region.machines[index].is_isolated = false;
    region.wait_until("it has a state", |region| region.get_status(index).height > 0);
    assert_ne!(region.get_status(index).height, get_root_height(&region, index));
    region.check_history();
}

#[test]
fn periodic_captures_do_not_delay_an_offer() {
    let (mut region, index) = create_region(3);
    let leader = region.wait_for_leader();
    region.send_transfers(100);
    let height = get_root_height(&region, leader);
    region.wait_until("there is a new root", |region| get_root_height(region, leader) > height);
    region.format(index, DiskOrigin::Replaced);
    region.start(index);
    region.run_for(1000);
    assert!(region.get_status(index).height > 0, "{:?}", region.get_status(index).waiting_for);
}

#[test]
fn capture_that_a_restarted_follower_cannot_sign_is_replaced() {
    let (mut region, index) = create_region(3);
    let other = 3 - index - region.wait_for_leader();
    region.machines[other].is_executor_stalled = true;
    region.format(index, DiskOrigin::Replaced);
    region.start(index);
    region.run_for(2500);
    region.send_transfers(400);
    // Its signature is lost, and its next start is from a snapshot above the capture.
    region.machines[other].is_isolated = true;
    region.machines[other].is_executor_stalled = false;
    region.run_for(120);
    region.machines[other].is_isolated = false;
    region.start(other);
    region.run_for(6000);
    assert!(region.get_status(index).height > 0, "{:?}", region.get_status(index).waiting_for);
    region.check_history();
}

#[test]
fn replica_waits_for_the_offer_of_a_leader_whose_maintenance_is_slow() {
    let (mut region, index) = create_region(3);
    let leader = region.wait_for_leader();
    region.machines[leader].are_maintenance_inputs_stalled = true;
    region.format(index, DiskOrigin::Replaced);
    region.start(index);
    region.run_for(3000);
    assert_eq!(region.get_status(index).height, 0, "the replica executes the log");
    region.machines[leader].are_maintenance_inputs_stalled = false;
    wait_until_installed(&mut region, index);
    region.check_history();
}

#[test]
fn replica_executes_the_log_if_the_leader_never_answers() {
    let (mut region, index) = create_region(3);
    let leader = region.wait_for_leader();
    region.machines[leader].are_maintenance_inputs_stalled = true;
    region.format(index, DiskOrigin::Replaced);
    region.start(index);
    region.wait_until("it is ready", |region| region.is_ready(index));
    region.check_responses(index);
}

#[test]
fn region_resumes_after_a_power_loss_while_a_replica_installs() {
    let (mut region, index) = create_region(5);
    region.format(index, DiskOrigin::Replaced);
    region.start(index);
    region.wait_until("it installs", |region| is_installing(region, index, ""));
    region.machines[index].is_maintenance_stalled = true;
    region.list_indexes().for_each(|index| region.cut_power(index, 0));
    region.start_all();
    region.send_transfers(4);
    assert!(is_installing(&region, index, ""));
    region.machines[index].is_maintenance_stalled = false;
    region.check_history();
}

#[test]
fn recovery_that_needs_an_installing_replica_says_to_wait() {
    let (mut region, index) = create_region(3);
    region.format(index, DiskOrigin::Replaced);
    region.start(index);
    region.wait_until("it installs", |region| is_installing(region, index, ""));
    region.list_indexes().for_each(|index| region.cut_power(index, 0));
    [index, (index + 1) % 3].into_iter().for_each(|index| region.start(index));
    let refusal = crate::epochs::require_refusal(&mut region);
    assert!(refusal.contains("Repeat the command when that has ended"), "{refusal}");
}
