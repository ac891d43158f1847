//! Devices that destroy a whole physical sector, in a power loss or later.

use std::io;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use zledger_consensus::{Entry, HardState, LogSource};
use zledger_storage::{
    Disk, Log, LogOptions, LogRepair, LogWriter, MemoryDisk, RepairStep, Salvage, find_stream_end,
};

use crate::support::*;

const OPTIONS: LogOptions =
    LogOptions { initial_segment_bytes: 16_384, max_segment_bytes: 65_536, max_open_segments: 2 };
pub const PHYSICAL_SECTOR_SIZE: usize = 4096;

/// What the log has acknowledged. Each batch has a higher term.
#[derive(Default)]
struct SyncedLog {
    term: u64,
    entries: Vec<Entry>,
}

impl SyncedLog {
    fn generate(rng: &mut SmallRng) -> (Self, MemoryDisk) {
        let (mut log, disk) = (Self::default(), MemoryDisk::new());
        Log::format(&share_disk(&disk)).unwrap();
        let mut writer = log.reopen(&disk, OPTIONS).unwrap();
        (0..rng.random_range(1..30)).for_each(|_| log.append_batch(&mut writer, rng).unwrap());
        (log, disk)
    }

    /// Some batches have only a hard state, and some exceed a slot.
    fn append_batch(&mut self, writer: &mut LogWriter, rng: &mut SmallRng) -> io::Result<()> {
        let (term, count) = (self.term + 1, rng.random_range(0..3));
        let create_entry = |index| {
            let max_size = if rng.random_bool(0.1) { 30_000 } else { 900 };
            Entry { index, term, payload: generate_bytes(rng, max_size).into(), ..Entry::default() }
        };
        let entries =
            Vec::from_iter((self.entries.len() as u64 + 1..).take(count).map(create_entry));
        writer.append(&HardState { term, ..HardState::default() }, &entries)?;
        writer.sync()?;
        self.term = term;
        self.entries.extend(entries);
        Ok(())
    }

    /// Asserts that the log has all that it acknowledged, and adopts any later batch.
    fn reopen(&mut self, disk: &MemoryDisk, options: LogOptions) -> io::Result<LogWriter> {
        let (writer, reader) = Log::open(share_disk(disk), options)?;
        let entries = reader.read_entries(1, reader.get_last_index() + 1, u64::MAX)?;
        let term = writer.get_hard_state().term;
        assert!(term >= self.term && entries.starts_with(&self.entries), "a synced batch is lost");
        *self = Self { term, entries };
        Ok(writer)
    }

    /// Reopens the log, and appends until the disk fails. A larger size rewrites the header of a
    /// nearly empty segment.
    fn run_until_failure(&mut self, disk: &MemoryDisk, rng: &mut SmallRng) -> io::Result<()> {
        let max_segment_bytes = rng.random_range(OPTIONS.initial_segment_bytes..100_000);
        let mut writer = self.reopen(disk, LogOptions { max_segment_bytes, ..OPTIONS })?;
        loop {
            self.append_batch(&mut writer, rng)?;
        }
    }
}

/// Repairs the log without a peer. Returns whether its tail may be lost.
fn repair_alone(disk: &MemoryDisk) -> bool {
    let salvage = Salvage::scan(share_disk(disk)).unwrap();
    let has_lost_tail = salvage.has_lost_tail();
    let mut repair = LogRepair::begin(salvage, OPTIONS).unwrap();
    while repair.run_step().unwrap() == RepairStep::Copied {}
    repair.finish().unwrap();
    has_lost_tail
}

fn get_active_name(disk: &MemoryDisk) -> String {
    disk.list().unwrap().pop().unwrap()
}

fn overwrite_sector(disk: &MemoryDisk, offset: usize, byte: u8) {
    let file = disk.open(&get_active_name(disk)).unwrap();
    let offset = offset - offset % PHYSICAL_SECTOR_SIZE;
    file.write_at(offset as u64, &[byte; PHYSICAL_SECTOR_SIZE]).unwrap();
}

#[test]
fn power_loss_that_destroys_unsynced_sectors_keeps_synced_batches() {
    let mut destroyed_count = 0;
    for seed in 0..300 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (mut log, disk) = SyncedLog::generate(rng);
        let max_count = [1, 2, usize::MAX][seed as usize % 3];
        for _ in 0..15 {
            let limit = if rng.random_bool(0.4) { 12 } else { 60 };
            schedule_failure(&disk, rng, limit);
            assert_injected(&log.run_until_failure(&disk, rng).unwrap_err());
            if rng.random_bool(0.8) {
                destroyed_count += disk.destroy_unsynced_sectors(rng.random(), max_count);
                disk.crash(rng.random());
            }
            disk.set_fault(None);
            if Log::open(share_disk(&disk.deep_copy()), OPTIONS).is_err() {
                assert!(!repair_alone(&disk) || max_count > 1, "seed {seed}");
            }
        }
        log.reopen(&disk, OPTIONS).unwrap();
    }
    assert!(destroyed_count > 1000, "{destroyed_count}");
}

#[test]
fn last_physical_sector_is_restored_and_reported() {
    for seed in 0..300 {
        let (mut log, disk) = SyncedLog::generate(&mut SmallRng::seed_from_u64(seed));
        let name = get_active_name(&disk);
        let offset = find_stream_end(&read_file(&disk, &name)) - 1;
        match seed % 2 {
            0 => overwrite_sector(&disk, offset, 0xa5),
            _ => disk.make_unreadable(&name, offset).unwrap(),
        }
        let writer = log.reopen(&disk, OPTIONS).unwrap();
        assert!(writer.get_restored_damage().unwrap().starts_with(&name), "seed {seed}");
        assert_eq!(log.reopen(&disk, OPTIONS).unwrap().get_restored_damage(), None, "seed {seed}");
    }
}

/// Only a slot is zeroed, because zeros in the stream are identical to writes that never happened.
#[test]
fn later_damage_to_a_batch_and_its_copy_is_never_taken_for_a_destroyed_write() {
    let mut lost_tail_count = 0;
    for seed in 0..60 {
        let (log, original) = SyncedLog::generate(&mut SmallRng::seed_from_u64(seed));
        let bytes = read_file(&original, &get_active_name(&original));
        let offsets = (0..bytes.len()).step_by(PHYSICAL_SECTOR_SIZE);
        let offsets = Vec::from_iter(offsets.filter(|&it| bytes[it..][..512] != [0; 512]));
        let pairs = offsets.iter().rev().take(8).flat_map(|&first| {
            offsets.iter().rev().take(8).flat_map(move |&it| [(first, it, 0), (first, it, 0xa5)])
        });
        for (first_offset, second_offset, second_byte) in pairs {
            if second_byte == 0 && second_offset < find_stream_end(&bytes) {
                continue;
            }
            let disk = original.deep_copy();
            overwrite_sector(&disk, first_offset, 0xa5);
            overwrite_sector(&disk, second_offset, second_byte);
            let mut log = SyncedLog { term: log.term, entries: log.entries.clone() };
            // The first attempt must not erase the evidence.
            if log.reopen(&disk, OPTIONS).is_err() && log.reopen(&disk, OPTIONS).is_err() {
                let salvage = Salvage::scan(share_disk(&disk)).unwrap();
                let end = (salvage.get_hard_state().term, salvage.get_last_index());
                let is_complete = end == (log.term, log.entries.len() as u64);
                assert!(salvage.is_corrupted(), "seed {seed}");
                assert!(is_complete || salvage.has_lost_tail(), "seed {seed}");
                lost_tail_count += usize::from(salvage.has_lost_tail());
            }
        }
    }
    assert!(lost_tail_count > 100, "{lost_tail_count}");
}

#[test]
fn enlarging_a_segment_keeps_its_slots_small() {
    let create_options =
        |size| LogOptions { initial_segment_bytes: size, max_segment_bytes: size, ..OPTIONS };
    let (mut log, disk) = (SyncedLog::default(), MemoryDisk::new());
    Log::format(&share_disk(&disk)).unwrap();
    let mut writer = log.reopen(&disk, create_options(1 << 20)).unwrap();
    let rng = &mut SmallRng::seed_from_u64(0);
    while log.entries.iter().map(|entry| entry.payload.len()).sum::<usize>() < 600_000 {
        log.append_batch(&mut writer, rng).unwrap();
    }
    drop(writer);
    log.reopen(&disk, create_options(2 << 20)).unwrap();
    let length = read_file(&disk, &get_active_name(&disk)).len();
    assert!(length < 3 << 20, "the slots hold the whole stream: the file has {length} bytes");
}

#[test]
fn start_after_a_torn_seal_keeps_the_slots_small_and_detects_a_truncation() {
    const SIZE: u64 = 1 << 20;
    let options = LogOptions { initial_segment_bytes: SIZE, max_segment_bytes: SIZE, ..OPTIONS };
    let (mut log, disk) = (SyncedLog::default(), MemoryDisk::new());
    Log::format(&share_disk(&disk)).unwrap();
    let mut writer = log.reopen(&disk, options).unwrap();
    let (name, rng) = (get_active_name(&disk), &mut SmallRng::seed_from_u64(0));
    while disk.list().unwrap().contains(&name) {
        log.append_batch(&mut writer, rng).unwrap();
    }
    drop(writer);
    // Reverts the rename, and erases the end of the seal.
    let names = disk.list().unwrap();
    names[1..].iter().for_each(|name| disk.remove(name).unwrap());
    disk.rename(&names[0], &name).unwrap();
    let file = disk.open(&name).unwrap();
    file.write_at(file.get_length().unwrap() - 512, &[0; 512]).unwrap();

    log.reopen(&disk, options).unwrap();
    let name = disk.list().unwrap().remove(0);
    let bytes = read_file(&disk, &name);
    let length = bytes.len() as u64;
    assert!(length < 2 * SIZE, "the slots hold the whole stream: the file has {length} bytes");
    assert!(find_stream_end(&bytes) as u64 > SIZE);
    log.reopen(&disk, options).unwrap();
    disk.open(&name).unwrap().set_length(SIZE).unwrap();
    assert_corruption(log.reopen(&disk, options), &name);
}
