use std::io;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use zledger_consensus::{Entry, HardState, LogSource};
use zledger_storage::{
    ArchiveSource, Disk, Log, LogOptions, LogRepair, LogStart, MemoryDisk, RepairStep, Salvage,
    ScrubCursor, find_stream_end,
};

use crate::support::*;

const OPTIONS: LogOptions =
    LogOptions { initial_segment_bytes: 4096, max_segment_bytes: 16_384, max_open_segments: 2 };

/// A log, and every state that it had. As in Raft, only a new term replaces uncommitted entries.
struct WrittenLog {
    disk: MemoryDisk,
    hard_state: HardState,
    states: Vec<Vec<Entry>>,
}

impl WrittenLog {
    fn generate(rng: &mut SmallRng) -> Self {
        let disk = MemoryDisk::new();
        Log::format(&share_disk(&disk)).unwrap();
        let (mut writer, _) = Log::open(share_disk(&disk), OPTIONS).unwrap();
        let (mut hard_state, mut entries, mut states) = (HardState::default(), vec![], vec![]);
        for _ in 0..rng.random_range(1..60) {
            let (count, commit_index) = (rng.random_range(0..5), hard_state.commit_index as usize);
            if rng.random_bool(0.2) {
                (hard_state.term, hard_state.vote) = (hard_state.term + 1, Some(rng.random()));
                if count > 0 {
                    entries.truncate(rng.random_range(commit_index..=entries.len()));
                }
            }
            let start = entries.len();
            if rng.random_bool(0.5) {
                hard_state.commit_index = rng.random_range(commit_index..=start) as u64;
            }
            for index in (start as u64 + 1..).take(count) {
                let max_size = if rng.random_bool(0.05) { 9000 } else { 600 };
                let payload = generate_bytes(rng, max_size).into();
                entries.push(Entry { index, term: hard_state.term, payload, ..Entry::default() });
            }
            writer.append(&hard_state, &entries[start..]).unwrap();
            writer.sync().unwrap();
            states.push(entries.clone());
        }
        Self { disk, hard_state, states }
    }

    fn corrupt_randomly(&self, rng: &mut SmallRng) {
        let names = self.disk.list().unwrap();
        let Some(name) = names.get(rng.random_range(0..names.len().max(1))) else { return };
        let length = read_file(&self.disk, name).len();
        match rng.random_range(0..6) {
            _ if length == 0 => {}
            0 => self.disk.remove(name).unwrap(),
            1 => self
                .disk
                .open(name)
                .unwrap()
                .set_length(rng.random_range(0..length) as u64)
                .unwrap(),
            2 => flip_bit(&self.disk, name, rng.random_range(0..length)),
            _ => {
                let offset = rng.random_range(0..length);
                (offset..length).take(2).for_each(|offset| flip_bit(&self.disk, name, offset));
            }
        }
    }

    /// Takes missing entries from any state that has the next one. Returns whether the tail is lost.
    fn repair(&self, disk: &MemoryDisk) -> io::Result<bool> {
        let salvage = Salvage::scan(share_disk(disk))?;
        let has_lost_tail = salvage.has_lost_tail();
        let mut repair = LogRepair::begin(salvage, OPTIONS)?;
        loop {
            match repair.run_step()? {
                RepairStep::Copied => {}
                RepairStep::Complete => return repair.finish().map(|()| has_lost_tail),
                RepairStep::Missing { indexes, next_term } => {
                    let (start, end) = (indexes.start as usize - 1, indexes.end as usize - 1);
                    let has_next = |state: &&Vec<Entry>| {
                        state.get(end).is_some_and(|entry| entry.term == next_term)
                    };
                    let state = self.states.iter().find(has_next).unwrap();
                    repair.append_missing(&state[start..end.min(start + 3)])?;
                }
            }
        }
    }
}

fn read_log(disk: &MemoryDisk) -> io::Result<(HardState, Vec<Entry>)> {
    let (writer, reader) = Log::open(share_disk(disk), OPTIONS)?;
    let mut cursor = ScrubCursor::default();
    while reader.verify_next(&mut cursor)?.is_some() {}
    Ok((writer.get_hard_state(), reader.read_entries(1, reader.get_last_index() + 1, u64::MAX)?))
}

/// An archive that is a whole copy of the log.
struct LogArchive(zledger_storage::LogReader);

impl ArchiveSource for LogArchive {
    fn read_archived_entries(
        &self,
        _start: &LogStart,
        indexes: std::ops::Range<u64>,
        max_bytes: u64,
    ) -> std::io::Result<Vec<Entry>> {
        self.0.read_entries(indexes.start, indexes.end, max_bytes)
    }
}

#[test]
fn repair_restores_the_log_or_reports_a_lost_tail_despite_crashes() {
    let mut counts = [0; 2];
    for seed in 0..3000 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let log = WrittenLog::generate(rng);
        assert!(!Salvage::scan(share_disk(&log.disk)).unwrap().is_corrupted(), "seed {seed}");
        (0..rng.random_range(1..4)).for_each(|_| log.corrupt_randomly(rng));
        let disk = log.disk.deep_copy();
        let salvage = Salvage::scan(share_disk(&disk)).unwrap();
        assert!(salvage.is_corrupted() || read_log(&disk.deep_copy()).is_ok(), "seed {seed}");

        for _ in 0..rng.random_range(0..3) {
            schedule_failure(&disk, rng, 60);
            _ = log.repair(&disk).inspect_err(assert_injected);
            crash_randomly(&disk, rng);
        }
        log.repair(&disk).unwrap();
        disk.crash(seed);
        let (hard_state, entries) = read_log(&disk).unwrap();
        let expected = log.states.last().unwrap();
        if salvage.has_lost_tail() {
            assert_eq!(entries.len() as u64, salvage.get_last_index(), "seed {seed}");
            assert!(log.states.iter().any(|state| state.starts_with(&entries)), "seed {seed}");
            assert!(
                expected.starts_with(&entries[..hard_state.commit_index as usize]),
                "seed {seed}"
            );
        } else {
            assert_eq!((hard_state, &entries), (log.hard_state, expected), "seed {seed}");
        }
        let has_only_log = || disk.list().unwrap().iter().all(|name| name.starts_with("log"));
        assert!(salvage.has_lost_tail() || has_only_log(), "seed {seed}");
        LogRepair::remove_retained_segments(&disk).unwrap();
        assert!(has_only_log(), "seed {seed}");
        counts[usize::from(salvage.has_lost_tail())] += 1;
    }
    assert!(counts.iter().all(|&count| count > 300), "{counts:?}");
}

/// Each round makes the log unreadable from a random segment on, until its repair is finished.
#[test]
fn unreadable_segments_are_retained_despite_crashes_and_later_repairs() {
    for seed in 0..300 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let log = WrittenLog::generate(rng);
        let (disk, expected) = (&log.disk, read_log(&log.disk).unwrap());
        for _ in 0..rng.random_range(1..4) {
            let mut names = disk.list().unwrap();
            names.retain(|name| name.starts_with("log-"));
            for name in &names[rng.random_range(0..names.len())..] {
                let offsets = (0..read_file(disk, name).len()).step_by(4096);
                offsets.for_each(|offset| disk.make_unreadable(name, offset).unwrap());
            }
            schedule_failure(disk, rng, 60);
            _ = log.repair(disk).inspect_err(assert_injected);
            crash_randomly(disk, rng);
            log.repair(disk).unwrap();
            disk.clear_read_errors();
        }
        let copy = disk.deep_copy();
        while LogRepair::revert_to_retained_segments(&copy).unwrap() {}
        assert!(read_log(&copy).unwrap() == expected, "seed {seed}: the repair destroyed entries");

        let repaired = read_log(disk).unwrap();
        schedule_failure(disk, rng, 12);
        _ = LogRepair::remove_retained_segments(disk).inspect_err(assert_injected);
        crash_randomly(disk, rng);
        assert_eq!(read_log(disk).unwrap(), repaired, "seed {seed}");
        let copy = disk.deep_copy();
        while LogRepair::revert_to_retained_segments(&copy).unwrap() {
            let (_, entries) = read_log(&copy).unwrap();
            assert!(log.states.iter().any(|state| state.starts_with(&entries)), "seed {seed}");
        }
        LogRepair::remove_retained_segments(disk).unwrap();
        assert!(disk.list().unwrap().iter().all(|name| name.starts_with("log")), "seed {seed}");
    }
}

/// The last batch starts in an unreadable physical sector, and one other sector fails some reads.
fn check_transient_read_errors(last_payload_size: usize) {
    let original = MemoryDisk::new();
    Log::format(&share_disk(&original)).unwrap();
    let options = LogOptions { initial_segment_bytes: 16_384, ..OPTIONS };
    let (mut writer, _) = Log::open(share_disk(&original), options).unwrap();
    for (index, size) in (1..).zip([600, 600, last_payload_size]) {
        let entry = Entry { index, term: 1, payload: vec![7; size].into(), ..Entry::default() };
        writer.append(&HardState { term: 1, ..HardState::default() }, &[entry]).unwrap();
        writer.sync().unwrap();
    }
    let (name, expected) = ("log-0000000000", read_log(&original.deep_copy()).unwrap().1);
    let mut patched_count = 0;
    for offset in (4096..read_file(&original, name).len()).step_by(4096) {
        for read_count in (1..10).chain([u64::MAX]) {
            let disk = original.deep_copy();
            disk.make_unreadable(name, 0).unwrap();
            disk.fail_reads(name, offset, read_count).unwrap();
            _ = read_log(&disk);
            let salvage = Salvage::scan(share_disk(&disk)).unwrap();
            // The older slot must supply the earlier batches, in case the errors are permanent.
            let entries = salvage.read_entries(1..u64::MAX, u64::MAX).unwrap();
            patched_count += usize::from(salvage.has_lost_tail() && entries == expected[..2]);
            disk.clear_read_errors();
            let salvage = Salvage::scan(share_disk(&disk)).unwrap();
            let entries = salvage.read_entries(1..u64::MAX, u64::MAX).unwrap();
            assert!(entries == expected, "{read_count} failed reads at {offset} destroy a batch");
        }
    }
    assert!(patched_count > 0);
}

#[test]
fn transient_read_errors_in_the_last_batch_and_its_copy_lose_nothing() {
    check_transient_read_errors(600);
}

/// The newer slot does not hold the start of the batch, so the older one must not be written there.
#[test]
fn transient_read_errors_in_a_batch_that_exceeds_its_slot_lose_nothing() {
    check_transient_read_errors(10_000);
}

#[test]
fn archived_segments_are_removed_despite_crashes_and_corruption() {
    let mut discard_count = 0;
    for seed in 0..1000 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let log = WrittenLog::generate(rng);
        let (disk, expected) = (&log.disk, log.states.last().unwrap());
        let (_, archive) = Log::open(share_disk(&disk.deep_copy()), OPTIONS).unwrap();
        let open_log = || {
            let (_, reader) = Log::open(share_disk(disk), OPTIONS)?;
            reader.set_archive(std::sync::Arc::new(LogArchive(archive.clone())));
            io::Result::Ok(reader)
        };
        let discard_all = || {
            let reader = open_log()?;
            while let Some(index) = reader
                .find_next_start(0)
                .filter(|&next_start| next_start <= log.hard_state.commit_index)
            {
                reader.discard_before(index, 0)?;
            }
            io::Result::Ok(reader.get_first_index())
        };
        schedule_failure(disk, rng, 40);
        _ = discard_all().inspect_err(assert_injected);
        crash_randomly(disk, rng);
        let first_index = discard_all().unwrap();
        discard_count += usize::from(first_index > 1);

        log.corrupt_randomly(rng);
        let has_lost_tail = log.repair(disk).unwrap();
        disk.crash(seed);
        let reader = open_log().unwrap();
        assert_eq!(reader.get_first_index(), first_index, "seed {seed}");
        let entries =
            reader.read_entries(first_index, reader.get_last_index() + 1, u64::MAX).unwrap();
        let (archived, local) = expected.split_at(first_index as usize - 1);
        assert!(has_lost_tail || entries == local, "seed {seed}");
        for entry in archived {
            assert_eq!(reader.get_term(entry.index).unwrap(), entry.term, "seed {seed}");
            assert_eq!(reader.read_entries(entry.index, entry.index + 1, 0).unwrap()[0], *entry);
        }
    }
    assert!(discard_count > 300, "{discard_count}");
}

#[test]
fn torn_tail_is_not_corruption() {
    for seed in 0..500 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let WrittenLog { disk, hard_state, .. } = WrittenLog::generate(rng);
        let (mut writer, reader) = Log::open(share_disk(&disk), OPTIONS).unwrap();
        let (index, payload) = (reader.get_last_index() + 1, generate_bytes(rng, 9000).into());
        let entry = Entry { index, term: hard_state.term, payload, ..Entry::default() };
        writer.append(&hard_state, &[entry]).unwrap();
        schedule_failure(&disk, rng, 9);
        _ = writer.sync();
        disk.crash(seed);
        assert!(!Salvage::scan(share_disk(&disk)).unwrap().is_corrupted(), "seed {seed}");
    }
}

#[test]
fn scrub_finds_a_flipped_bit_in_any_sealed_sector() {
    let log = (0..).map(|seed| WrittenLog::generate(&mut SmallRng::seed_from_u64(seed)));
    let disk = log.map(|log| log.disk).find(|disk| disk.list().unwrap().len() > 3).unwrap();
    let (_, reader) = Log::open(share_disk(&disk), OPTIONS).unwrap();
    for name in disk.list().unwrap().iter().filter(|name| name.matches('-').count() == 2) {
        for offset in (5..read_file(&disk, name).len()).step_by(512) {
            flip_bit(&disk, name, offset);
            let mut cursor = ScrubCursor::default();
            let results = std::iter::from_fn(|| reader.verify_next(&mut cursor).transpose());
            assert_corruption(results.sum::<io::Result<u64>>(), name);
            flip_bit(&disk, name, offset);
        }
    }
}

#[test]
fn one_flipped_bit_needs_no_peer_and_loses_no_tail() {
    for seed in 0..300 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut log = WrittenLog::generate(rng);
        for name in log.disk.list().unwrap() {
            let last_offset = find_stream_end(&read_file(&log.disk, &name)) - 1;
            let offsets = [last_offset, rng.random_range(0..=last_offset)];
            flip_bit(&log.disk, &name, offsets[seed as usize % 2]);
        }
        let expected = std::mem::take(&mut log.states).pop().unwrap();
        assert!(!log.repair(&log.disk).unwrap(), "seed {seed}");
        assert_eq!(read_log(&log.disk).unwrap(), (log.hard_state, expected), "seed {seed}");
    }
}

/// No checksum covers a directory entry.
#[test]
fn segment_whose_name_has_a_wrong_first_index_is_repaired() {
    for seed in 0..100 {
        let log = WrittenLog::generate(&mut SmallRng::seed_from_u64(seed));
        let expected = (log.hard_state, log.states.last().unwrap().clone());
        for name in log.disk.list().unwrap().iter().filter(|name| name.matches('-').count() == 2) {
            let disk = log.disk.deep_copy();
            disk.rename(name, &format!("{name}0")).unwrap();
            assert!(Salvage::scan(share_disk(&disk)).unwrap().is_corrupted(), "seed {seed}");
            assert!(!log.repair(&disk).unwrap(), "seed {seed}");
            assert_eq!(read_log(&disk).unwrap(), expected, "seed {seed}");
        }
    }
}

#[test]
fn truncation_of_a_first_or_repaired_segment_loses_the_tail() {
    for seed in 0..100 {
        let log = WrittenLog::generate(&mut SmallRng::seed_from_u64(seed));
        for _ in 0..2 {
            let disk = log.disk.deep_copy();
            let name = disk.list().unwrap().pop().unwrap();
            disk.open(&name).unwrap().set_length(512).unwrap();
            assert_corruption(read_log(&disk), &name);
            assert!(Salvage::scan(share_disk(&disk)).unwrap().has_lost_tail(), "seed {seed}");
            log.repair(&log.disk).unwrap();
        }
    }
}

#[test]
fn zeroed_active_segment_loses_the_tail_and_a_zeroed_spare_does_not() {
    for seed in 0..100 {
        let log = WrittenLog::generate(&mut SmallRng::seed_from_u64(seed));
        let (_, reader) = Log::open(share_disk(&log.disk), OPTIONS).unwrap();
        reader.get_preallocator().run_step(0).unwrap();
        let names = log.disk.list().unwrap();
        let [.., active, spare] = &names[..] else { panic!("{names:?} lacks a spare") };
        for name in [active, spare] {
            let disk = log.disk.deep_copy();
            disk.open(name).unwrap().write_at(0, &vec![0; read_file(&disk, name).len()]).unwrap();
            let salvage = Salvage::scan(share_disk(&disk)).unwrap();
            assert_eq!(salvage.has_lost_tail(), name == active, "seed {seed}, {name}");
        }
    }
}
