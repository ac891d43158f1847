//! Measures a mirror replica at full scale on the real file system. It needs 2 GB of disk.
//!
//! `cargo test --release -p zledger-mirror -- --ignored --nocapture`

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use zledger_storage::{Disk, Fault, FileSystemDisk};

use crate::cluster::{Cluster, REPLICA_COUNT};

const ACCOUNT_COUNT: u64 = 18_000_000;

#[test]
#[ignore = "a measurement"]
fn measure_first_load_and_steady_state() {
    let mut cluster = Cluster::new(1, &[0, ACCOUNT_COUNT, ACCOUNT_COUNT]);
    let directories = [(); REPLICA_COUNT].map(|()| tempfile::tempdir().unwrap());
    for (mirror_replica, directory) in directories.iter().enumerate() {
        let disk = FileSystemDisk::new(directory.path()).unwrap();
        cluster.regions[0].replicas[mirror_replica].disk = Arc::new(disk);
        cluster.start_replica(0, mirror_replica);
    }
    for origin in [1, 2] {
        cluster.regions[origin].changes_per_signing_point = 120;
        cluster.regions[origin].replicas[0].memory_disk.set_fault(Some(Fault::StorageFull));
        (1..REPLICA_COUNT).for_each(|mirror_replica| cluster.crash_replica(origin, mirror_replica));
    }
    run_phase(&mut cluster, "load", |cluster| cluster.regions[0].view.readable_checkpoint > 1);
    run_phase(&mut cluster, "merge", |cluster| !cluster.has_background_work());
    let end_ms = cluster.now_ms + 120_000;
    run_phase(&mut cluster, "steady state", |cluster| cluster.now_ms >= end_ms);
    let start = Instant::now();
    cluster.start_replica(0, 1);
    println!("restart: {:?}", start.elapsed());
    assert!(cluster.can_serve(0, 1));
}

fn run_phase(cluster: &mut Cluster, name: &str, is_done: impl Fn(&Cluster) -> bool) {
    let mirror_replica = &cluster.regions[0].replicas[0];
    let (disk, counters) = (mirror_replica.disk.clone(), mirror_replica.counters.clone());
    let (start, mut peak_bytes) = (Instant::now(), 0);
    let virtual_ms = cluster.run_until(200_000, |cluster| {
        peak_bytes = get_used_bytes(disk.as_ref()).max(peak_bytes);
        is_done(cluster)
    });
    println!("{name}: {virtual_ms} ms virtual, {:.1?} real for all replicas", start.elapsed());
    println!("  WAN bytes: {}", std::mem::take(&mut cluster.wan_bytes));
    println!("  written bytes: {}", counters.written_bytes.swap(0, Relaxed));
    println!("  syncs: {}", counters.sync_count.swap(0, Relaxed));
    println!("  disk bytes: {}, peak {peak_bytes}", get_used_bytes(disk.as_ref()));
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    status.lines().filter(|line| line.starts_with("VmHWM")).for_each(|line| println!("  {line}"));
    let (start, read_count) = (Instant::now(), 1000);
    let mut indexes = (0..read_count).map(|step| step * 1_000_003 % ACCOUNT_COUNT);
    assert!(indexes.all(|index| cluster.verify_read(0, 0, 2, index)));
    println!("  read: {:.1?}", start.elapsed() / read_count as u32);
}

fn get_used_bytes(disk: &dyn Disk) -> u64 {
    let names = disk.list().unwrap();
    names.iter().map(|name| disk.open(name).unwrap().get_length().unwrap()).sum()
}
