//! A record that was rewritten with valid checksums is never served.

use zledger_replica::DiskOrigin;
use zledger_storage::Disk;
use zledger_types::{
    AuditTree, BankId, ProtocolVersion, QuarantineKind, Request, TransferDetails, TransferId,
};

use crate::corruption::{remove_files, rewrite_first_transfer, rewrite_log};
use crate::region::{Region, assert_waiting, build_transfer, get_account};

#[test]
fn rewritten_record_quarantines_the_replica_until_its_directory_is_replaced() {
    for (expected_kind, expected_advice) in [
        (QuarantineKind::RewrittenBlock, "--format replacement"),
        (QuarantineKind::Divergence, "Keep its data directory"),
    ] {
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
            assert_waiting(&mut region, 0, expected_advice);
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
fn quarantine_survives_read_errors_in_both_identity_files() {
    let mut region = Region::create(3, 300);
    region.kill(0);
    let disk = region.machines[0].disk.clone();
    rewrite_first_transfer(&disk);
    region.start(0);
    region.run_for(3000);
    assert!(region.get_status(0).storage.quarantine.is_some());
    let names = disk.list().unwrap();
    ["identity", "identity.copy"].iter().for_each(|name| disk.make_unreadable(name, 0).unwrap());
    region.cut_power(0, 0);
    region.start(0);
    assert_waiting(&mut region, 0, "Keep its data directory");
    assert_eq!(disk.list().unwrap(), names);
}

#[test]
fn resend_of_a_rewritten_transfer_is_not_answered_from_it() {
    let mut region = Region::create(3, 300);
    region.machines[0].is_maintenance_stalled = true;
    region.kill(0);
    rewrite_first_transfer(&region.machines[0].disk);
    region.start(0);
    region.wait_until("replica 0 is ready", |region| region.is_ready(0));
    assert!(region.submit(0, vec![build_transfer(0, get_account(0, 2))]).is_err());
    let quarantine = region.get_status(0).storage.quarantine.unwrap();
    assert_eq!(quarantine.kind, QuarantineKind::RewrittenBlock);
}

/// Changes the id of transfer 77 in the log of the stopped replica 0.
fn rewrite_transfer_id(region: &Region) {
    let [old, new] = [77_u128, 7777].map(u128::to_le_bytes);
    rewrite_log(&region.machines[0].disk, &old, &new);
}

fn read_payee_balance(region: &mut Region) -> u64 {
    let leader = region.wait_for_leader();
    let service = region.get_service(leader);
    let accounts = region.run_to_completion(service.read_accounts(vec![get_account(0, 2)]));
    accounts.unwrap()[0].unwrap().available
}

#[test]
fn no_kind_of_read_uses_a_rewritten_block() {
    for kind in ["resend", "lookup", "feed", "export"] {
        let mut region = Region::create(3, 600);
        region.kill(0);
        rewrite_transfer_id(&region);
        region.wait_for_leader();
        region.machines[0].is_maintenance_stalled = true;
        region.start(0);
        region.wait_until("replica 0 is ready", |region| region.is_ready(0));
        let (service, numbers) = (region.get_service(0), 70..100);
        let is_refused = match kind {
            "resend" => {
                let requests = numbers.map(|number| build_transfer(number, get_account(0, 2)));
                region.submit(0, requests.collect()).is_err()
            }
            "lookup" => {
                let ids = numbers.map(|number| TransferId((number as u128).to_le_bytes()));
                region.run_to_completion(service.read_transfers(BankId(1), ids.collect())).is_err()
            }
            "feed" => region.run_to_completion(service.read_feed(BankId(1), 0, 500)).is_err(),
            _ => region.run_to_completion(service.read_page(AuditTree::Blocks, 1..=120)).is_err(),
        };
        assert!(is_refused, "{kind}");
        region.run_for(100);
        assert_eq!(read_payee_balance(&mut region), 600, "{kind}");
        let quarantine = region.get_status(0).storage.quarantine.unwrap();
        assert_eq!(quarantine.kind, QuarantineKind::RewrittenBlock);
    }
}

#[test]
fn resend_is_not_looked_up_in_an_execution_that_no_head_has_confirmed() {
    let mut region = Region::create(3, 300);
    // The leader must have proposed every block above the replica's height.
    region.kill(0);
    region.wait_for_leader();
    region.start(0);
    region.run_for(1000);
    region.kill(0);
    rewrite_transfer_id(&region);
    ["snapshot", "derived"].iter().for_each(|it| remove_files(&region.machines[0].disk, it));
    region.wait_for_leader();
    region.machines[0].is_isolated = true;
    region.start(0);
    region.run_for(100);
    region.machines[0].is_isolated = false;
    assert!(region.submit(0, vec![build_transfer(77, get_account(0, 2))]).is_err());
    region.run_for(1000);
    assert_eq!(read_payee_balance(&mut region), 300);
}

/// Release 0.4 executed such a block, so a ledger of its version must still run.
#[test]
fn details_that_were_replaced_by_their_digest_are_a_rewrite_from_version_5_on() {
    // Both forms have 33 bytes.
    let (salt, text) = ([9; 16], "Debtor Ltd 4711");
    let open = [&[6][..], &salt, &[15], text.as_bytes()].concat();
    let digest = zledger_merkle::hash_leaf(&[&salt[..], text.as_bytes()].concat());
    let cases = ["execution", "scrub", "read"].map(|detector| (ProtocolVersion::V5, detector));
    for (version, detector) in [(ProtocolVersion::V4, "execution")].into_iter().chain(cases) {
        let mut region = Region::create_at_version(3, 4, version);
        let Request::Transfer(transfer) = build_transfer(9999, get_account(0, 2)) else { panic!() };
        let transfer = transfer.with_details(TransferDetails::Open { salt, text: text.into() });
        region.submit(0, vec![Request::Transfer(transfer)]).unwrap();
        region.send_transfers(300);
        region.kill(0);
        rewrite_log(&region.machines[0].disk, &open, &[&[7][..], &digest.0].concat());
        region.machines[0].is_maintenance_stalled = detector != "scrub";
        if detector == "execution" {
            remove_files(&region.machines[0].disk, "snapshot");
        }
        region.start(0);
        region.run_for(6000);
        if detector == "read" {
            let service = region.get_service(0);
            let lookup =
                service.read_transfers(BankId(1), vec![TransferId(9999_u128.to_le_bytes())]);
            assert!(region.run_to_completion(lookup).is_err());
            region.run_for(100);
        }
        let cause = region.get_status(0).storage.quarantine.map(|it| it.cause);
        let is_reported = cause.as_ref().map(|it| it.contains("replaced by their digest"));
        assert_eq!(
            is_reported,
            (version == ProtocolVersion::V5).then_some(true),
            "{detector}: {cause:?}"
        );
    }
}
