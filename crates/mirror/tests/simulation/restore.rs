//! A restore discards seals whose heads no other region has, and reuses their heights.

use zledger_storage::MemoryDisk;
use zledger_types::ProtocolVersion;

use crate::cluster::{Cluster, REPLICA_COUNT};
use crate::{ALL_REGIONS, start_loaded_cluster};

/// Discards the seals that region 2 makes during `run_lost_period`.
fn restore_after(cluster: &mut Cluster, run_lost_period: impl FnOnce(&mut Cluster)) {
    let mut backup = cluster.regions[2].model.clone();
    backup.restore_count += 1;
    cluster.regions[2].are_heads_lost = true;
    run_lost_period(cluster);
    (cluster.regions[2].model, cluster.regions[2].are_heads_lost) = (backup, false);
    (0..REPLICA_COUNT).for_each(|replica| cluster.start_replica(2, replica));
}

fn verify_restored_accounts(cluster: &mut Cluster) {
    cluster.run_for(8000);
    cluster.run_until_current(10_000, ALL_REGIONS);
    for region in 0..2 {
        assert!((0..2100).all(|index| cluster.verify_read(region, 1, 2, index)));
    }
}

#[test]
fn pushes_of_discarded_seals_are_not_applied() {
    for version in ProtocolVersion::list_supported() {
        let mut cluster = start_loaded_cluster(&[2000; 3]);
        cluster.set_protocol_version(version);
        restore_after(&mut cluster, |cluster| cluster.run_for(200));
        verify_restored_accounts(&mut cluster);
    }
}

#[test]
fn pushes_of_discarded_seals_are_not_relayed() {
    let mut cluster = start_loaded_cluster(&[2000; 3]);
    cluster.regions[0].unheard_region = Some(2);
    restore_after(&mut cluster, |cluster| cluster.run_for(5000));
    cluster.regions[1].unheard_region = Some(2);
    cluster.run_for(6000);
    cluster.regions.iter_mut().for_each(|region| region.unheard_region = None);
    verify_restored_accounts(&mut cluster);
}

#[test]
fn scan_of_a_discarded_seal_is_not_stored() {
    let mut cluster = start_loaded_cluster(&[2000; 3]);
    restore_after(&mut cluster, |cluster| {
        let scan_count = cluster.regions[2].scan_count;
        cluster.replace_disk(0, 1, MemoryDisk::new());
        cluster.run_until(5000, |cluster| cluster.regions[2].scan_count > scan_count);
        cluster.run_for(1000);
    });
    verify_restored_accounts(&mut cluster);
}
