//! Mirrors from before protocol version 3, which may have a seal that a restore discarded.

use zledger_storage::MemoryDisk;
use zledger_types::{LinkMode, ProtocolVersion, RegionId};

use crate::cluster::{Cluster, REPLICA_COUNT};
use crate::model::create_id;
use crate::outages::{miss_unbuffered_seal, run_with_reads};
use crate::{ALL_REGIONS, LARGE_CHANGE_COUNT};

const ACCOUNT_COUNT: u64 = 20_000;
/// Covers the turn of every mirror replica.
const REBUILD_DURATION_MS: u64 = 230_000;

fn start_legacy_cluster(seed: u64) -> Cluster {
    let account_counts = [200, 200, ACCOUNT_COUNT];
    let mut cluster = Cluster::with_protocol_version(seed, &account_counts, ProtocolVersion::V2);
    cluster.regions.iter_mut().for_each(|region| region.changes_per_signing_point = 1);
    cluster.run_until_current(10_000, ALL_REGIONS);
    cluster.run_for(2000);
    cluster
}

/// Activates version 3. The mirror replicas of region 1 have the mirrors of another history.
fn activate_with_wrong_mirrors() -> Cluster {
    let (mut cluster, other) = (start_legacy_cluster(1), start_legacy_cluster(2));
    cluster.run_for(2000);
    cluster.unverified_region = Some(1);
    for (index, replica) in other.regions[1].replicas.iter().enumerate() {
        cluster.replace_disk(1, index, replica.memory_disk.clone());
    }
    cluster.run_until_current(10_000, &[0]);
    cluster.set_protocol_version(ProtocolVersion::V3);
    cluster
}

fn verify_accounts(cluster: &Cluster, region: usize, replica: usize) {
    assert!((0..ACCOUNT_COUNT).all(|index| cluster.verify_read(region, replica, 2, index)));
}

#[test]
fn wrong_legacy_mirrors_are_rebuilt() {
    let mut cluster = activate_with_wrong_mirrors();
    cluster.run_for(REBUILD_DURATION_MS);
    (0..REPLICA_COUNT).for_each(|replica| verify_accounts(&cluster, 1, replica));
}

#[test]
fn copy_of_a_wrong_legacy_mirror_is_rebuilt() {
    let mut cluster = activate_with_wrong_mirrors();
    cluster.regions[1].is_cut_off = true;
    cluster.run_for(2000);
    cluster.replace_disk(1, 0, MemoryDisk::new());
    cluster.run_for(10_000);
    // The mark survives a restart.
    cluster.start_replica(1, 0);
    cluster.regions[1].is_cut_off = false;
    cluster.run_for(50_000);
    verify_accounts(&cluster, 1, 0);
}

#[test]
fn legacy_mirror_is_not_relayed() {
    let mut cluster = start_legacy_cluster(1);
    cluster.set_protocol_version(ProtocolVersion::V3);
    cluster.run_for(3000);
    let missed_height = cluster.regions[2].model.height + 1;
    miss_unbuffered_seal(&mut cluster, 2, 1);
    cluster.run_for(20_000);
    assert!(cluster.get_readable_height(0, 2) < missed_height);
    cluster.regions[2].is_cut_off = false;
    cluster.run_until_current(20_000, ALL_REGIONS);
}

#[test]
fn rebuild_refuses_no_read_and_happens_once() {
    let mut cluster = start_legacy_cluster(1);
    // The buffers no longer reach back to the first seal, and a scan takes longer than a turn.
    cluster.signing_point(2, LARGE_CHANGE_COUNT);
    cluster.run_for(10_000);
    cluster.priority_class_bytes_per_ms = 20;
    cluster.set_protocol_version(ProtocolVersion::V3);
    run_with_reads(&mut cluster, REBUILD_DURATION_MS);
    cluster.priority_class_bytes_per_ms = u64::MAX;
    run_with_reads(&mut cluster, REBUILD_DURATION_MS);
    (0..REPLICA_COUNT).for_each(|replica| cluster.start_replica(0, replica));
    cluster.run_until_current(10_000, ALL_REGIONS);
    let scan_count = cluster.regions[2].scan_count;
    run_with_reads(&mut cluster, 40_000);
    assert_eq!(cluster.regions[2].scan_count, scan_count);
}

#[test]
fn legacy_mirror_of_a_cut_off_region_is_kept() {
    let mut cluster = start_legacy_cluster(1);
    cluster.set_protocol_version(ProtocolVersion::V3);
    cluster.regions[2].is_cut_off = true;
    for region in &mut cluster.regions[..2] {
        region.view.peers[2].link.mode = LinkMode::Autonomous;
    }
    for _ in 0..50 {
        cluster.run_for(1000);
        assert!(cluster.verify_read(0, 0, 2, 0));
    }
}

#[test]
fn slow_rebuild_keeps_the_mirrors_of_a_majority() {
    let mut cluster = start_legacy_cluster(1);
    cluster.truncate_members(0, 3);
    // The buffers no longer reach back to the first seal.
    cluster.signing_point(2, LARGE_CHANGE_COUNT);
    cluster.run_for(10_000);
    cluster.set_protocol_version(ProtocolVersion::V3);
    let set_write_rate = |cluster: &mut Cluster, bytes_per_second| {
        let (mirror, _) = cluster.regions[0].replicas[0].process.as_mut().unwrap();
        mirror.set_write_rate(bytes_per_second);
    };
    let has_mirror = |cluster: &Cluster, replica| cluster.verify_read(0, replica, 2, 0);
    cluster.run_until(60_000, |cluster| !has_mirror(cluster, 0));
    // The fetch takes longer than a turn.
    set_write_rate(&mut cluster, 100);
    for _ in 0..45 {
        cluster.run_for(1000);
        assert_eq!([0, 1, 2].map(|replica| has_mirror(&cluster, replica)), [false, true, true]);
    }
    // The turns resume after the fetch.
    set_write_rate(&mut cluster, 100 << 20);
    for replica in [1, 2] {
        cluster.run_until(120_000, |cluster| !has_mirror(cluster, replica));
    }
}

#[test]
fn mirror_replica_that_crashes_in_its_rebuild_does_not_block_the_others() {
    let mut cluster = activate_with_wrong_mirrors();
    cluster.truncate_members(1, 3);
    cluster.elect_leader(1, 2);
    cluster.run_until(60_000, |cluster| {
        let (_, reader) = cluster.regions[1].replicas[0].process.as_ref().unwrap();
        let number = cluster.regions[1].view.readable_checkpoint;
        reader.read(create_id(RegionId(2), 0), number).unwrap().is_none()
    });
    cluster.run_for(100);
    cluster.crash_replica(1, 0);
    cluster.run_for(100_000);
    (1..3).for_each(|replica| verify_accounts(&cluster, 1, replica));
}
