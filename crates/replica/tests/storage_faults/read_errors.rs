//! Data that cannot be read is unknown, not lost.

use std::io;
use std::sync::Arc;

use zledger_consensus::{Entry, LogSource};
use zledger_replica::{DiskOrigin, KeyDirectory, Replica, ReplicaConfig};
use zledger_storage::{Disk, Fault, File, Log, LogRepair, MemoryDisk, find_stream_end};

use crate::corruption::{list_segments, read_file};
use crate::epochs::{recover_with_loss, require_refusal};
use crate::region::{Region, assert_waiting};

/// Longer than any wait of a replica.
const LONG_FAULT_MS: u64 = 90_000;
const IDENTITY_NAMES: [&str; 2] = ["identity", "identity.copy"];

/// Fails every read of the log files that the replica has now.
pub fn make_log_unreadable(region: &Region, index: usize) {
    let disk = &region.machines[index].disk;
    for name in disk.list().unwrap().iter().filter(|name| name.starts_with("log-")) {
        let offsets = (0..read_file(disk, name).len()).step_by(4096);
        offsets.for_each(|offset| disk.make_unreadable(name, offset).unwrap());
    }
}

fn list_retained_names(disk: &MemoryDisk) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|name| name.starts_with("retained-")).collect()
}

/// Returns the entries up to `height` of the oldest log that the replica has retained, or else of
/// its current one.
fn read_oldest_log(region: &Region, index: usize, height: u64) -> Vec<Entry> {
    let copy = region.machines[index].disk.deep_copy();
    while LogRepair::revert_to_retained_segments(&copy).unwrap() {}
    let (_, log) = Log::open(Arc::new(copy), region.settings.log).unwrap();
    log.read_entries(1, height.min(log.get_last_index()) + 1, u64::MAX).unwrap()
}

#[test]
fn read_errors_on_the_whole_volumes_of_a_majority_need_no_operator() {
    for (replica_count, failed_count, must_reboot) in
        [(1, 1, false), (1, 1, true), (3, 2, false), (3, 3, true), (7, 4, false), (7, 7, true)]
    {
        let mut region = Region::create(replica_count, 100);
        for index in 0..failed_count {
            if must_reboot {
                region.cut_power(index, 0);
            }
            region.machines[index].disk.set_fault(Some(Fault::FailReads));
            region.start(index);
        }
        region.run_for(LONG_FAULT_MS);
        assert_waiting(&mut region, 0, "a successful read");
        region.machines.iter().for_each(|machine| machine.disk.set_fault(None));
        region.check_history();
    }
}

#[test]
fn running_replicas_survive_read_errors_on_their_whole_volumes() {
    let mut region = Region::create(3, 100);
    region.machines.iter().for_each(|machine| machine.disk.set_fault(Some(Fault::FailReads)));
    region.run_for(LONG_FAULT_MS);
    assert_waiting(&mut region, 0, "a successful read");
    region.machines.iter().for_each(|machine| machine.disk.set_fault(None));
    region.check_history();
}

#[test]
fn read_errors_in_the_logs_of_a_majority_of_followers_need_no_operator() {
    for (replica_count, failed_count) in [(3, 2), (7, 4), (7, 6)] {
        let mut region = Region::create(replica_count, 100);
        let leader = region.wait_for_leader();
        for index in region.list_indexes().filter(|&it| it != leader).take(failed_count) {
            make_log_unreadable(&region, index);
            region.start(index);
        }
        region.run_for(LONG_FAULT_MS);
        region.machines.iter().for_each(|machine| machine.disk.clear_read_errors());
        region.check_history();
    }
}

#[test]
fn peer_without_a_leader_does_not_make_a_replica_give_up_its_unreadable_log() {
    let mut region = Region::create(2, 20);
    make_log_unreadable(&region, 0);
    region.start(0);
    region.run_for(LONG_FAULT_MS);
    assert_waiting(&mut region, 0, "a successful read");
    region.format(0, DiskOrigin::Replaced);
    region.start(0);
    region.check_history();
}

#[test]
fn permanently_unreadable_data_of_a_minority_is_replaced_also_after_a_power_cut() {
    let mut region = Region::create(7, 100);
    for must_reboot in [false, true] {
        region.run_for(3000);
        if must_reboot {
            region.list_indexes().for_each(|index| region.cut_power(index, 0));
        }
        make_log_unreadable(&region, 0);
        let disk = &region.machines[1].disk;
        IDENTITY_NAMES.iter().for_each(|name| disk.make_unreadable(name, 0).unwrap());
        region.start_all();
        region.check_history();
    }
}

/// With a damaged slot, only the marker shows that the intact copy is the latest.
#[test]
fn repaired_log_that_covers_the_watermark_leaves_the_only_voter_proven() {
    let mut region = Region::create(1, 100);
    region.kill(0);
    let disk = region.machines[0].disk.clone();
    let name = list_segments(&disk).pop().unwrap();
    let bytes = read_file(&disk, &name);
    for offset in [find_stream_end(&bytes) - 1, bytes.len() - 1] {
        disk.make_unreadable(&name, offset).unwrap();
    }
    region.start(0);
    region.check_history();
    assert_eq!(list_retained_names(&disk), [""; 0]);
}

#[test]
fn log_that_no_peer_has_replaced_survives_long_read_errors_and_a_recovery() {
    let mut region = Region::create(1, 100);
    let height = region.get_status(0).height;
    region.run_for(100);
    let expected = read_oldest_log(&region, 0, height);
    make_log_unreadable(&region, 0);
    region.start(0);
    region.run_for(LONG_FAULT_MS);
    assert_waiting(&mut region, 0, "a successful read");
    let refusal = require_refusal(&mut region);
    assert!(refusal.contains("no replica has a usable log"), "{refusal}");
    region.machines[0].disk.clear_read_errors();
    region.check_history();
    assert!(read_oldest_log(&region, 0, height) == expected, "the retained log is lost");
}

/// Replica 2 has the only copy of the last transfers when the others are recovered from old disks.
#[test]
fn no_rejoin_removes_a_retained_log_after_the_region_has_lost_history() {
    for is_key_disk_lost in [false, true] {
        let mut region = Region::create(3, 20);
        let old_disks = [0, 1].map(|index| region.machines[index].disk.deep_copy());
        region.send_transfers(8);
        region.run_for(100);
        let height = region.get_status(2).height;
        region.kill_all();
        let expected = read_oldest_log(&region, 2, height);
        make_log_unreadable(&region, 2);
        for (index, disk) in old_disks.into_iter().enumerate() {
            region.machines[index].disk = disk;
            region.start(index);
        }
        recover_with_loss(&mut region);
        // The new history grows beyond the lost one.
        region.wait_until("the log is longer", |region| region.get_status(0).height > height + 5);
        if is_key_disk_lost {
            region.machines[2].key_disk = MemoryDisk::new();
        }
        for _ in 0..2 {
            region.start(2);
            region.run_for(20_000);
            assert!(region.is_ready(2), "{:?}", region.get_status(2).waiting_for);
            assert!(read_oldest_log(&region, 2, height) == expected, "the retained log is lost");
            make_log_unreadable(&region, 2);
        }
    }
}

/// A disk on which no derived file can be created or opened, as if its header were unreadable.
#[derive(Debug)]
struct DiskWithoutDerivedFiles(MemoryDisk);

impl DiskWithoutDerivedFiles {
    fn get_disk(&self, name: &str) -> io::Result<&MemoryDisk> {
        match name.starts_with("derived-") {
            true => Err(io::Error::new(io::ErrorKind::InvalidData, format!("cannot read {name}"))),
            false => Ok(&self.0),
        }
    }
}

impl Disk for DiskWithoutDerivedFiles {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.get_disk(name)?.create(name)
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.get_disk(name)?.open(name)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn rename(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.0.rename(old_name, new_name)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.0.sync_directory()
    }
}

#[test]
fn read_error_during_a_rebuild_of_the_derived_files_does_not_stop_the_replica() {
    let mut region = Region::create(3, 100);
    let index = (region.wait_for_leader() + 1) % 3;
    let disk = region.machines[index].disk.clone();
    for name in disk.list().unwrap().iter().filter(|name| name.starts_with("derived-")) {
        disk.make_unreadable(name, 0).unwrap();
    }
    region.stops_at_failure = true;
    region.wait_until("the replica has failed", |it| it.machines[index].recovery.is_some());
    region.stops_at_failure = false;
    region.kill(index);

    let machine = &region.machines[index];
    let config = ReplicaConfig {
        genesis: region.genesis.clone(),
        signer: machine.signer.clone(),
        settings: region.settings.clone(),
        disk: Arc::new(DiskWithoutDerivedFiles(disk.clone())),
        watermark: machine.ports.watermark.borrow().clone(),
        key_directory: KeyDirectory::new(machine.key_disk.clone()),
        recorded_set: None,
        incarnation: 1,
    };
    Replica::open(config, machine.ports.clone()).unwrap();
    disk.clear_read_errors();
    region.start(index);
    region.check_history();
}
