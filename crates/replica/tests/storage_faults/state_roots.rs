//! State roots are recorded at intervals.

use zledger_replica::DiskOrigin;

use crate::region::Region;

pub fn get_root_height(region: &Region, index: usize) -> u64 {
    region.get_status(index).storage.state_root_height.unwrap_or(0)
}

/// Restarts all replicas with a short interval, and waits until each has a root.
pub fn enable_roots(region: &mut Region) {
    region.settings.state_root_interval = 100;
    region.start_all();
    region.wait_until("every replica has a root", |region| {
        region.list_indexes().all(|index| get_root_height(region, index) > 0)
    });
}

#[test]
fn roots_follow_the_work_and_survive_a_restart() {
    let mut region = Region::create(3, 100);
    assert_eq!(get_root_height(&region, 0), 0);
    enable_roots(&mut region);
    region.send_transfers(100);
    let height = region.get_status(0).height;
    region.wait_until("a root covers the transfers", |region| get_root_height(region, 0) > height);
    region.send_transfers(200);
    region.run_for(3000);
    region.cut_power(0, 0);
    region.start(0);
    assert!(get_root_height(&region, 0) > height);
    region.check_history();
}

#[test]
fn replica_executes_a_history_that_has_no_root_yet() {
    let mut region = Region::create(3, 400);
    region.format(0, DiskOrigin::Replaced);
    region.start(0);
    region.check_history();
    assert!(region.list_indexes().all(|index| get_root_height(&region, index) == 0));
}
