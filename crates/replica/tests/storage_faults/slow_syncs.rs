//! Slow syncs of the data volume or of the key's directory must not stop the id index, and move the
//! leadership only if that helps.

use std::io;
use std::pin::pin;
use std::task::{Context, Waker};

use zledger_replica::{Actor, Effect, Ports};
use zledger_storage::MemoryDisk;
use zledger_types::service::ReceiptMode;
use zledger_types::{CredentialId, Now};

use crate::region::{Region, TestPorts, build_transfer, get_account};

const SYNC_DURATION_US: u64 = 600_000;

/// Its monotonic clock also advances with each sync of `disk` after the first `skipped_count`.
struct SlowSyncPorts {
    ports: TestPorts,
    disk: MemoryDisk,
    skipped_count: u64,
}

impl SlowSyncPorts {
    fn get_sync_time_us(&self) -> u64 {
        (self.disk.get_sync_count() - self.skipped_count) * SYNC_DURATION_US
    }
}

impl Ports for SlowSyncPorts {
    fn now(&self) -> Now {
        let now = self.ports.now();
        Now { monotonic_us: now.monotonic_us + self.get_sync_time_us(), ..now }
    }

    fn get_uptime_ms(&self) -> u64 {
        self.ports.get_uptime_ms()
    }

    fn get_boot_id(&self) -> u32 {
        self.ports.get_boot_id()
    }

    fn send(&self, effect: impl Into<Effect>) {
        self.ports.send(effect);
    }

    fn store_watermark(&self, watermark: &[u8]) -> io::Result<()> {
        self.ports.store_watermark(watermark)
    }

    fn run_blocking<T>(&self, work: impl FnOnce() -> T) -> T {
        work()
    }
}

#[test]
fn periodic_syncs_of_a_slow_disk_leave_a_third_of_the_time_to_other_maintenance() {
    let mut region = Region::create(1, 20);
    region.run_for(5000);
    region.machines[0].is_maintenance_stalled = true;
    let (ports, disk) = (region.machines[0].ports.clone(), region.machines[0].disk.clone());
    let mut ports = SlowSyncPorts { ports, skipped_count: disk.get_sync_count(), disk };
    let start_ms = region.get_true_time_ms();
    // Only the files that have grown are synced.
    for _ in 0..200 {
        let sync_count = ports.disk.get_sync_count();
        region.send_transfers(1);
        region.run_for(500);
        ports.skipped_count += ports.disk.get_sync_count() - sync_count;
        region.machines[0].replica.as_mut().unwrap().maintenance.poll(&ports).unwrap();
    }
    let (sync_time_ms, other_time_ms) =
        (ports.get_sync_time_us() / 1000, region.get_true_time_ms() - start_ms);
    assert!((1..2 * other_time_ms).contains(&sync_time_ms), "{sync_time_ms} {other_time_ms}");
}

#[test]
fn maintenance_never_waits_for_a_sync_in_the_key_directory() {
    let mut region = Region::create(1, 20);
    region.pause_for(5000);
    let machine = &mut region.machines[0];
    let (replica, sync_count) =
        (machine.replica.as_mut().unwrap(), machine.key_disk.get_sync_count());
    replica.maintenance.poll(&machine.ports).unwrap();
    assert_eq!(machine.key_disk.get_sync_count(), sync_count);
    replica.host_record.poll(&machine.ports).unwrap();
    assert_eq!(machine.key_disk.get_sync_count(), sync_count + 1);
}

/// Stalls the leader's log, commits a block without it, and starts the next while `stalled_count`
/// of the six followers are stalled too. The others acknowledge it, and then stall if
/// `is_stall_shared`. Returns whether the leader hands over within 4 s.
fn detect_leadership_transfer(stalled_count: usize, is_stall_shared: bool) -> bool {
    let mut region = Region::create(7, 4);
    region.run_for(3000);
    let leader = region.wait_for_leader();
    let stall_logs = |region: &mut Region, follower_count: usize| {
        for offset in 0..=follower_count {
            region.machines[(leader + offset) % 7].sync_interval_ms = u64::MAX;
        }
    };
    stall_logs(&mut region, 0);
    let service = region.get_service(leader);
    let submit_transfer = |number| {
        let requests = vec![build_transfer(number, get_account(0, 2))];
        service.submit(CredentialId::default(), requests, ReceiptMode::Shared)
    };
    region.run_to_completion(submit_transfer(100)).unwrap();
    stall_logs(&mut region, stalled_count);
    let mut write = pin!(submit_transfer(101));
    let is_committed = (0..40).any(|_| {
        region.run_for(5);
        write.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_ready()
    });
    assert_eq!(is_committed, stalled_count <= 2, "{stalled_count} stalled followers");
    if is_stall_shared {
        stall_logs(&mut region, 6);
    }
    (0..400).any(|_| {
        region.run_for(10);
        region.get_status(leader).leader != Some(leader as u8)
    })
}

#[test]
fn leader_stays_if_a_minority_acknowledges_a_block_just_before_every_disk_stalls() {
    for stalled_count in 3..=6 {
        assert!(
            !detect_leadership_transfer(stalled_count, true),
            "{stalled_count} stalled followers"
        );
    }
}

#[test]
fn leader_with_a_stalled_disk_hands_over_while_a_quorum_commits_without_it() {
    for stalled_count in 0..=2 {
        assert!(
            detect_leadership_transfer(stalled_count, false),
            "{stalled_count} stalled followers"
        );
    }
}
