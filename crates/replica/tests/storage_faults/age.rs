//! Replicas whose history is no longer in memory: cold reads, the index's summary, and the scrub.

use std::pin::pin;
use std::task::{Context, Poll, Waker};

use zledger_storage::{Disk, IndexOptions};
use zledger_types::service::ReceiptMode;
use zledger_types::{BankId, CredentialId, TransferId};

use crate::corruption::{Corruption, corrupt_file};
use crate::foreign_files::copy_files;
use crate::region::{Region, build_transfer, get_account};

/// Returns a region whose old ids are found through the summary, and whose caches are empty.
fn create_aged_region(replica_count: u8) -> Region {
    let mut region = Region::create(replica_count, 400);
    region.settings.index =
        IndexOptions { filter_cache_bytes: 0, summary_shard_count: 2, ..region.settings.index };
    region.start_all();
    region.send_transfers(4);
    region.run_for(2000);
    for machine in &region.machines {
        let names = machine.disk.list().unwrap();
        assert!(names.iter().any(|name| name.starts_with("derived-ids.summary-")), "{names:?}");
        machine.disk.set_cold(true);
    }
    region
}

/// Runs `request` on replica 0, and checks that none of its polls waits for the disk.
fn run_without_blocking<T>(region: &mut Region, request: impl Future<Output = T>) -> T {
    let (mut request, disk) = (pin!(request), region.machines[0].disk.clone());
    loop {
        let initial_count = disk.get_blocking_read_count();
        let poll = request.as_mut().poll(&mut Context::from_waker(Waker::noop()));
        assert_eq!(disk.get_blocking_read_count(), initial_count, "the request's thread waited");
        match poll {
            Poll::Ready(output) => return output,
            Poll::Pending => region.run_for(10),
        }
    }
}

#[test]
fn cold_requests_do_not_block_their_thread() {
    let mut region = create_aged_region(1);
    let service = region.get_service(0);
    let submit = |number| {
        let requests = vec![build_transfer(number, get_account(0, 2))];
        service.submit(CredentialId::default(), requests, ReceiptMode::Shared)
    };
    let initial_count = region.get_status(0).storage.index_read_count;
    assert!(!run_without_blocking(&mut region, submit(1000)).unwrap().has_resends);
    assert!(region.get_status(0).storage.index_read_count > initial_count);
    assert!(run_without_blocking(&mut region, submit(3)).unwrap().has_resends);
    let ids = [7_u128, 5000].map(|number| TransferId(number.to_le_bytes()));
    let read = service.read_transfers(BankId(1), ids.to_vec());
    let records = run_without_blocking(&mut region, read).unwrap();
    assert_eq!(Vec::from_iter(records.iter().map(Vec::len)), [1, 0]);
    let receipt = service.create_receipt(BankId(1), records[0][0].position);
    run_without_blocking(&mut region, receipt).unwrap().verify_events().unwrap();
}

#[test]
fn cached_lookup_needs_no_other_thread() {
    let mut region = create_aged_region(1);
    region.machines[0].disk.set_cold(false);
    let (service, initial_count) = (region.get_service(0), region.machines[0].read_job_count);
    let requests = vec![build_transfer(1000, get_account(0, 2))];
    let write = service.submit(CredentialId::default(), requests, ReceiptMode::Shared);
    run_without_blocking(&mut region, write).unwrap();
    assert_eq!(region.machines[0].read_job_count, initial_count);
}

#[test]
fn consensus_actor_never_waits_for_the_log_of_a_restart_or_of_a_lagging_follower() {
    let mut region = Region::create(3, 100);
    region.kill(2);
    region.send_transfers(400);
    // A restart empties the cache of entries, and closes the segments.
    region.start(0);
    region.start(1);
    // The first poll reads the cluster's creation time, which must precede any message.
    region.run_for(5);
    region.machines.iter().for_each(|machine| machine.disk.set_cold(true));
    region.machines.iter_mut().for_each(|machine| machine.node_read_count = 0);
    let leader = region.wait_for_leader();
    let height = region.get_status(leader).height;
    region.start(2);
    region.run_for(5);
    region.machines[2].node_read_count = 0;
    region.wait_until("the follower has caught up", |region| region.get_status(2).height >= height);
    assert_eq!(
        Vec::from_iter(region.machines.iter().map(|machine| machine.node_read_count)),
        [0; 3]
    );
    region.check_history();
}

#[test]
fn corrupted_summary_is_reported_and_repaired_without_a_restart() {
    let mut region = create_aged_region(1);
    let (disk, incarnation) =
        (region.machines[0].disk.clone(), region.get_service(0).get_incarnation());
    let names = disk.list().unwrap();
    let name = names.iter().find(|name| name.starts_with("derived-ids.summary-")).unwrap();
    corrupt_file(&disk, name, Corruption::Truncation, 1);
    region.check_history();
    assert_eq!(region.get_status(0).storage.damage_count, 1);
    assert_eq!(region.get_service(0).get_incarnation(), incarnation);
    assert!(!disk.list().unwrap().contains(name));
}

#[test]
fn summary_of_a_peer_hides_no_transfer() {
    for prefix in ["derived-ids.summary", "derived-ids.summary-"] {
        let mut region = create_aged_region(3);
        region.kill(0);
        copy_files(&region.machines[1].disk, &region.machines[0].disk, prefix);
        region.settings.scrub_bytes_per_second = 0;
        region.start(0);
        region.wait_until("replica 0 is ready", |region| region.is_ready(0));
        region.check_resends(0);
    }
}

fn count_passes(region: &Region) -> u64 {
    region.get_status(0).storage.scrub_pass_count
}

#[test]
fn scrub_ends_each_pass_in_time_at_any_configured_rate() {
    let mut region = Region::create(1, 900);
    (region.settings.scrub_bytes_per_second, region.settings.max_scrub_pass_ms) = (1, 10_000);
    region.settings.scrub_pause_ms = 0;
    region.start(0);
    region.run_for(3000);
    assert_eq!(count_passes(&region), 0, "the scrub is several times faster than it must be");
    region.run_for(17_000);
    assert!(count_passes(&region) >= 2);
}
