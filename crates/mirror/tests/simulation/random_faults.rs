//! Injects random faults, then stops them and requires every mirror replica to become current.
//!
//! `MIRROR_SEEDS=N` runs the first `N` seeds instead of the default few.

use rand::RngExt;
use rand::seq::IndexedRandom;
use zledger_storage::{Disk, Fault, MemoryDisk};

use crate::LARGE_CHANGE_COUNT;
use crate::cluster::{Cluster, REPLICA_COUNT};

#[test]
fn reads_stay_exact_and_mirrors_converge() {
    let seed_count = std::env::var("MIRROR_SEEDS").map_or(8, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed {seed}");
        assert!(run_seed(seed).verified_read_count > 1000);
    }
}

#[test]
fn simulation_is_deterministic() {
    let summarize =
        |cluster: Cluster| (cluster.now_ms, cluster.wan_bytes, cluster.verified_read_count);
    assert_eq!(summarize(run_seed(0)), summarize(run_seed(0)));
}

fn run_seed(seed: u64) -> Cluster {
    let account_counts = &[300_000, 500, 3000, 0][..2 + seed as usize % 3];
    let mut cluster = Cluster::new(seed, account_counts);
    cluster.fault_probability = cluster.random.random_range(0.0..0.1);
    for _ in 0..60 {
        inject_fault(&mut cluster);
        let duration_ms = cluster.random.random_range(0..1500);
        cluster.run_for(duration_ms);
    }
    let regions: Vec<_> = (0..account_counts.len()).collect();
    for &region in &regions {
        cluster.regions[region].is_cut_off = false;
        for index in 0..REPLICA_COUNT {
            let replica = &cluster.regions[region].replicas[index];
            replica.memory_disk.set_fault(None);
            if replica.process.is_none() {
                cluster.start_replica(region, index);
            }
        }
    }
    cluster.run_until_current(60_000, &regions);
    cluster.run_for(3000);
    cluster
}

fn inject_fault(cluster: &mut Cluster) {
    let region = cluster.random.random_range(0..cluster.regions.len());
    let index = cluster.random.random_range(0..REPLICA_COUNT);
    let disk = cluster.regions[region].replicas[index].memory_disk.clone();
    let random = &mut cluster.random;
    match random.random_range(0..16) {
        0 => cluster.crash_replica(region, index),
        1..=4 => {
            cluster.crash_replica(region, index);
            cluster.start_replica(region, index);
        }
        5 => cluster.replace_disk(region, index, MemoryDisk::new()),
        6 | 7 => cluster.elect_leader(region, index),
        8 | 9 => {
            cluster.regions.iter_mut().for_each(|region| region.is_cut_off = false);
            cluster.regions[region].is_cut_off = random.random_bool(0.5);
        }
        10 => {
            cluster.regions[region].changes_per_signing_point = *[0, 1, 20].choose(random).unwrap()
        }
        11 => cluster.signing_point(region, LARGE_CHANGE_COUNT / (1 + 20 * (index % 2))),
        12 => {
            let faults = [Fault::FailAfter(random.random_range(0..9)), Fault::FailSync];
            disk.set_fault(faults.choose(random).copied());
        }
        _ => corrupt_file(cluster, &disk),
    }
}

fn corrupt_file(cluster: &mut Cluster, disk: &MemoryDisk) {
    disk.set_fault(None);
    let names = disk.list().unwrap();
    let Some(name) = names.choose(&mut cluster.random) else { return };
    let file = disk.open(name).unwrap();
    let offset = cluster.random.random_range(0..=file.get_length().unwrap());
    match cluster.random.random_range(0..3) {
        0 => disk.remove(name).unwrap(),
        1 => file.set_length(offset).unwrap(),
        _ => file.write_at(offset, &[cluster.random.random()]).unwrap(),
    }
}
