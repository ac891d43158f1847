//! A readmission replaces checkpointed blocks. A follower can receive its leader's messages about
//! the new epoch before it executes the readmission.

use crate::cluster::{Cluster, REPLICA_COUNT};

const REGION: usize = 0;
const ORIGIN: usize = 1;
const FOLLOWER: usize = 3;

/// Readmits `ORIGIN` while `FOLLOWER` is down. Each seal of the new epoch has `change_count` changes.
fn readmit_origin_without_follower(change_count: usize) -> Cluster {
    let mut cluster = Cluster::new(1, &[2000; 2]);
    cluster.run_until_current(20_000, &[REGION, ORIGIN]);
    let mut backup = cluster.regions[ORIGIN].model.clone();
    cluster.run_for(5000);
    cluster.crash_replica(REGION, FOLLOWER);

    // The model no longer has the lost blocks, which the readable checkpoint still refers to.
    cluster.unverified_region = Some(REGION);
    backup.start_epoch(cluster.regions[ORIGIN].model.height + 10);
    cluster.regions[ORIGIN].model = backup;
    cluster.regions[ORIGIN].changes_per_signing_point = change_count;
    (0..REPLICA_COUNT).for_each(|replica| cluster.start_replica(ORIGIN, replica));
    cluster.run_for(3000);
    cluster.run_until_current(20_000, &[REGION]);
    cluster.unverified_region = None;
    cluster
}

/// Returns the number of reads that `FOLLOWER` answers, and panics at a wrong answer.
fn count_verified_reads(cluster: &Cluster) -> usize {
    (0..2500).filter(|&index| cluster.verify_read(REGION, FOLLOWER, ORIGIN, index)).count()
}

fn verify_returning_follower(change_count: usize) {
    for should_restart in [false, true] {
        let mut cluster = readmit_origin_without_follower(change_count);
        cluster.regions[REGION].replicas[FOLLOWER].is_execution_paused = true;
        cluster.start_replica(REGION, FOLLOWER);
        for _ in 0..20 {
            cluster.run_for(500);
            assert_eq!(count_verified_reads(&cluster), 0);
        }
        if should_restart {
            cluster.crash_replica(REGION, FOLLOWER);
            cluster.start_replica(REGION, FOLLOWER);
        }
        cluster.regions[REGION].replicas[FOLLOWER].is_execution_paused = false;
        cluster.run_until_current(20_000, &[REGION]);
        assert_eq!(count_verified_reads(&cluster), 2500);
    }
}

#[test]
fn target_of_a_new_epoch_is_not_pinned_on_lost_layers() {
    verify_returning_follower(0);
}

#[test]
fn scan_of_a_new_epoch_is_not_applied_to_lost_layers() {
    verify_returning_follower(5);
}
