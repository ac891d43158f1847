//! A region that resumes without a recovered quorum, while the other region is unreachable.

use zledger_consensus::LogSource;
use zledger_storage::{Log, MemoryDisk};
use zledger_types::QuarantineKind;
use zledger_types::service::ServiceError;

use crate::corruption::{Corruption, corrupt_file, list_segments};
use crate::region::{LOG_OPTIONS, Region, build_transfer, get_account};

const REGIONS_WAIT: &str = "the other regions to confirm";

fn is_waiting_for_regions(region: &Region, index: usize) -> bool {
    region.get_status(index).waiting_for.is_some_and(|reason| reason.contains(REGIONS_WAIT))
}

#[test]
fn writes_wait_for_an_unreachable_region_once_and_across_a_failover() {
    let mut region = Region::create(5, 4);
    region.list_indexes().for_each(|index| region.cut_power(index, 0));
    region.start_all();
    region.wait_until("the wait begins", |region| is_waiting_for_regions(region, 0));
    region.run_for(1000);
    let leader = usize::from(region.get_status(0).leader.unwrap());
    region.kill(leader);
    let follower = (leader + 1) % 5;
    region.run_for(4000);
    let error = region.submit(follower, vec![build_transfer(4, get_account(0, 2))]).unwrap_err();
    assert!(
        matches!(&error, ServiceError::Unavailable(cause) if cause.contains(REGIONS_WAIT)),
        "{error}"
    );
    // The request waited for 3 s.
    region.run_for(2500);
    assert!(region.is_ready(follower));
    region.send_transfers(4);

    region.kill_all();
    region.start_all();
    region.run_for(2000);
    assert!(region.list_indexes().all(|index| region.is_ready(index)));
    region.check_history();
}

/// Returns a region in which replicas 2 to 6 have resumed without 200 transfers that the stopped
/// replicas 0 and 1 have.
fn lose_history() -> Region {
    let mut region = Region::create(7, 4);
    let backups = [2, 3].map(|index| (index, region.machines[index].disk.deep_copy()));
    (4..7).for_each(|index| region.kill(index));
    region.send_transfers(200);
    region.run_for(2000);
    region.list_indexes().for_each(|index| region.cut_power(index, 0));
    backups.into_iter().for_each(|(index, disk)| region.machines[index].disk = disk);
    (2..7).for_each(|index| region.start(index));
    region.wait_for_leader();
    region
}

fn read_log(disk: &MemoryDisk) -> Vec<zledger_consensus::Entry> {
    let (_, log) = Log::open(std::sync::Arc::new(disk.deep_copy()), LOG_OPTIONS).unwrap();
    log.read_entries(1, log.get_last_index() + 1, u64::MAX).unwrap()
}

#[test]
fn late_replica_keeps_its_conflicting_log_and_is_not_told_to_erase_it() {
    let mut region = lose_history();
    let expected = read_log(&region.machines[0].disk);
    for seed in 0..2 {
        region.start(0);
        region.run_for(3000);
        let status = region.get_status(0);
        assert_eq!(status.storage.quarantine.unwrap().kind, QuarantineKind::Divergence);
        let reason = status.waiting_for.unwrap();
        assert!(
            reason.contains("Keep its data directory") && !reason.contains("--format"),
            "{reason}"
        );
        region.cut_power(0, seed);
    }
    assert!(read_log(&region.machines[0].disk) == expected);
}

#[test]
fn late_replica_repairs_its_log_only_from_the_same_history() {
    let mut region = lose_history();
    // The new history grows past the corrupted entries.
    region.run_for(120_000);
    let disk = region.machines[0].disk.clone();
    corrupt_file(&disk, &list_segments(&disk)[1], Corruption::FlippedBits, 50);
    region.start(0);
    // First with a leader, and then with a recovered majority that has none.
    for is_isolated in [false, true] {
        (2..7).for_each(|index| region.machines[index].is_isolated = is_isolated);
        region.run_for(2000);
        region.machines.iter_mut().for_each(|machine| machine.is_isolated = false);
        region.run_for(5000);
        let reason = region.get_status(0).waiting_for.unwrap();
        assert!(reason.contains("the repair of its log"), "{reason}");
    }
}
