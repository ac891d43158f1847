//! A record that was rewritten with valid checksums is never served.

use zledger_replica::DiskOrigin;
use zledger_types::QuarantineKind;

use crate::corruption::{remove_files, rewrite_first_transfer};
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
