//! Helpers for injecting faults.

use std::fmt::Debug;
use std::io;
use std::sync::Arc;

use rand::RngExt;
use rand::rngs::SmallRng;
use zledger_storage::{Disk, Fault, MemoryDisk};

pub fn share_disk(disk: &MemoryDisk) -> Arc<dyn Disk> {
    Arc::new(disk.clone())
}

pub fn generate_bytes(rng: &mut SmallRng, max_size: usize) -> Vec<u8> {
    let mut bytes = vec![0; rng.random_range(0..=max_size)];
    if rng.random_bool(0.9) {
        rng.fill(&mut bytes[..]);
    }
    bytes
}

/// Makes the disk fail after a random number of operations below `limit`.
pub fn schedule_failure(disk: &MemoryDisk, rng: &mut SmallRng, limit: u64) {
    disk.set_fault(Some(Fault::FailAfter(rng.random_range(0..limit))));
}

/// Models a power loss, or a process crash, which keeps the unsynced writes unsynced.
pub fn crash_randomly(disk: &MemoryDisk, rng: &mut SmallRng) {
    if rng.random_bool(0.7) {
        disk.crash(rng.random());
    } else {
        disk.set_fault(None);
    }
}

pub fn read_file(disk: &dyn Disk, name: &str) -> Vec<u8> {
    let file = disk.open(name).unwrap();
    let mut bytes = vec![0; file.get_length().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    bytes
}

pub fn flip_bit(disk: &dyn Disk, name: &str, offset: usize) {
    let byte = read_file(disk, name)[offset] ^ (1 << (offset % 8));
    disk.open(name).unwrap().write_at(offset as u64, &[byte]).unwrap();
}

#[track_caller]
pub fn assert_injected(error: &io::Error) {
    assert!(error.to_string().contains("injected"), "unexpected error: {error}");
}

/// Asserts that `result` reports corruption in a file whose name starts with `name`.
#[track_caller]
pub fn assert_corruption<T: Debug>(result: io::Result<T>, name: &str) {
    let error = result.unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::InvalidData, "{error}");
    let message = error.to_string();
    assert!(message.starts_with(name) && message.contains("at offset"), "{message}");
}
