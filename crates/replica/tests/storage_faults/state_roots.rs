//! State roots are recorded at intervals, and expose a state that no head contradicts.

use std::sync::Arc;

use zledger_storage::{Disk, SnapshotReader, SnapshotWriter};
use zledger_types::QuarantineKind;

use crate::region::Region;

pub fn get_root_height(region: &Region, index: usize) -> u64 {
    region.get_status(index).storage.state_root_height.unwrap_or(0)
}

/// Restarts all replicas with a short interval, and waits until each has a root.
pub fn enable_roots(region: &mut Region) {
    region.settings.are_state_roots_enabled = true;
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
fn balances_that_differ_with_equal_totals_quarantine_the_replica() {
    let mut region = Region::create(3, 300);
    region.run_for(10_000);
    region.kill(0);
    let disk: Arc<dyn Disk> = Arc::new(region.machines[0].disk.clone());
    let latest = SnapshotReader::open_latest(disk.clone()).unwrap().unwrap();
    let mut reader = latest.open_base(&*disk).unwrap().unwrap_or(latest);
    let mut chunks = Vec::from_iter(std::iter::from_fn(|| reader.read_chunk().unwrap()));
    // The balances 700 and 300 become 701 and 299.
    for (old, new) in [([0xbc, 0x05], 0xbd), ([0xac, 0x02], 0xab)] {
        let offset = chunks[2].windows(2).rposition(|bytes| bytes == old).unwrap();
        chunks[2][offset] = new;
    }
    let mut writer = SnapshotWriter::create(disk, reader.height()).unwrap();
    chunks.iter().for_each(|chunk| writer.write_chunk(chunk).unwrap());
    writer.finish().unwrap();
    region.start(0);
    region.wait_until("a head confirms the state", |region| region.is_ready(0));

    region.settings.are_state_roots_enabled = true;
    region.settings.state_root_interval = 100;
    region.start_all();
    region.wait_until("it is quarantined", |region| {
        region.get_status(0).storage.quarantine.is_some()
    });
    let quarantine = region.get_status(0).storage.quarantine.unwrap();
    assert_eq!(quarantine.kind, QuarantineKind::Divergence);
    assert!(quarantine.cause.ends_with("in accounts"), "{}", quarantine.cause);
    region.send_transfers(4);
}
