use std::collections::BTreeMap;
use std::ops::Range;

use tempfile::TempDir;
use zledger_consensus::HardState;
use zledger_storage::{Disk, FileSystemDisk, Log, LogOptions, LogRepair, MemoryDisk};
use zledger_types::Block;
use zledger_types::encoding::Format;

use super::*;
use crate::archive::tests::{create_genesis, open_archive};
use crate::copy_from_disk;

/// The term of a first restore's entry.
const RESTORED: u64 = 1 << 44;
const OPTIONS: LogOptions = LogOptions {
    initial_segment_bytes: 64 << 10,
    max_segment_bytes: 64 << 10,
    max_open_segments: 1,
};
const PAYLOAD_BYTES: usize = 2000;

/// A host whose log has one batch for each block.
struct Host(TempDir);

impl Host {
    fn create(terms: &[u64], commit_index: u64) -> Self {
        let host = Self(tempfile::tempdir().unwrap());
        fs::create_dir(host.get_data_directory()).unwrap();
        let disk = host.open_disk();
        Log::format(&disk).unwrap();
        let (mut writer, _) = Log::open(disk, OPTIONS).unwrap();
        for (index, &term) in (1..).zip(terms) {
            let payload =
                [Block::default().encode(), vec![index as u8; PAYLOAD_BYTES]].concat().into();
            let state =
                HardState { term, commit_index: commit_index.min(index), ..HardState::default() };
            writer.append(&state, &[Entry { index, term, payload, ..Entry::default() }]).unwrap();
            writer.sync().unwrap();
        }
        host
    }

    fn get_data_directory(&self) -> PathBuf {
        self.0.path().join("data")
    }

    fn open_disk(&self) -> Arc<dyn Disk> {
        Arc::new(FileSystemDisk::new(self.get_data_directory()).unwrap())
    }

    fn copy_to(&self, archive: &mut Archive) -> Result<()> {
        let source = (&create_genesis(), &Default::default());
        copy_from_disk(archive, &self.get_data_directory(), source, None, &|_, _| {})
    }

    fn read_files(&self) -> BTreeMap<PathBuf, Vec<u8>> {
        let paths = fs::read_dir(self.get_data_directory()).unwrap().map(|it| it.unwrap().path());
        paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
    }

    /// Flips one bit in each byte at `offsets` from the start of the payload at `height`.
    fn flip_bits(self, height: u8, offsets: Range<usize>) -> Self {
        let path = self.get_data_directory().join("log-0000000000");
        let mut bytes = fs::read(&path).unwrap();
        let start = bytes.windows(8).position(|window| window == [height; 8]).unwrap();
        bytes[start..][offsets].iter_mut().for_each(|byte| *byte ^= 1);
        fs::write(path, bytes).unwrap();
        self
    }

    fn erase_copies_of_log_end(self) -> Self {
        let path = self.get_data_directory().join("log-0000000000");
        let mut bytes = fs::read(&path).unwrap();
        let end = zledger_storage::find_stream_end(&bytes);
        bytes[end..].fill(0);
        fs::write(path, bytes).unwrap();
        self
    }
}

/// Extends a new backup from one host after another. Returns its terms, and each copy's error.
fn copy_hosts<const N: usize>(hosts: [&Host; N]) -> (Vec<u64>, [String; N]) {
    let directory = tempfile::tempdir().unwrap();
    let mut archive = open_archive(directory.path()).unwrap();
    let errors = hosts.map(|host| {
        let files = host.read_files();
        let result = host.copy_to(&mut archive);
        assert!(host.read_files() == files, "the copy changed its source");
        result.err().map(|error| error.to_string()).unwrap_or_default()
    });
    let files = archive.read_files().collect::<Result<Vec<_>>>().unwrap();
    (files.iter().flatten().map(|entry| entry.term).collect(), errors)
}

/// Asserts the backup's terms, and that each copy fails with its expected text, or else succeeds.
#[track_caller]
fn assert_copies<const N: usize>(copies: [(&Host, Option<&str>); N], expected_terms: &[u64]) {
    let (terms, errors) = copy_hosts(copies.map(|(host, _)| host));
    for (error, (_, expected)) in errors.iter().zip(copies) {
        assert!(expected.map_or(error.is_empty(), |it| error.contains(it)), "{errors:?}");
    }
    assert_eq!(terms, expected_terms);
}

const CONFLICT: Option<&str> = Some("more recent than the backup");

#[test]
fn most_recent_log_wins_over_a_longer_log_of_a_deposed_leader() {
    let [first, successor, deposed, lagging] =
        &[&[1][..], &[1, 2, 2], &[1, 1, 1, 1], &[1, 2]].map(|terms| Host::create(terms, 1));
    assert_copies([first, successor, deposed, lagging].map(|host| (host, None)), &[1, 2, 2]);
    assert_copies([(deposed, None), (successor, CONFLICT)], &[1, 1, 1, 1]);
}

#[test]
fn later_term_does_not_supersede_a_committed_block() {
    let (fork, original) = (&Host::create(&[1, 2], 2), &Host::create(&[1, 1], 2));
    assert_copies([(fork, None), (original, CONFLICT)], &[1, 2]);
}

#[test]
fn restore_supersedes_no_block() {
    let current = &Host::create(&[1, 1, 1], 0);
    let unstarted = &Host::create(&[1, RESTORED], 1);
    assert_copies([(unstarted, None), (current, None), (unstarted, None)], &[1, 1, 1]);
    let terms = [1, RESTORED, RESTORED + 1];
    let started = &Host::create(&terms, 0);
    assert_copies([(started, None), (current, CONFLICT)], &terms);
    assert_copies([(current, None), (started, CONFLICT)], &[1, 1, 1]);
    let terms = [1, RESTORED + 9, RESTORED + 10];
    assert_copies([(&Host::create(&terms, 0), None), (started, CONFLICT)], &terms);
}

#[test]
fn flipped_bit_is_corrected_also_during_a_repair() {
    let host = &Host::create(&[1, 1, 1], 3).erase_copies_of_log_end().flip_bits(2, 1000..1001);
    assert_copies([(host, None)], &[1, 1, 1]);
    drop(LogRepair::begin(Salvage::scan(host.open_disk()).unwrap(), OPTIONS).unwrap());
    assert_copies([(host, None)], &[1, 1, 1]);
}

#[test]
fn blocks_after_a_gap_are_copied_once_another_disk_has_filled_it() {
    let corrupted = &Host::create(&[1; 4], 4).flip_bits(2, 1000..1020);
    let lagging = &Host::create(&[1; 2], 2);
    let gap = Some("is damaged before height 3");
    assert_copies([(corrupted, gap), (lagging, None), (corrupted, None)], &[1; 4]);
}

#[test]
fn damaged_end_is_reported_after_the_intact_blocks_are_copied() {
    let host = &Host::create(&[1; 3], 3).erase_copies_of_log_end().flip_bits(3, 1000..1020);
    assert_copies([(host, Some("may have had later blocks"))], &[1; 2]);
}

#[test]
fn blocks_that_a_repair_could_not_read_are_copied_from_the_retained_segments() {
    let host = &Host::create(&[1; 50], 50);
    let disk = host.open_disk();
    let file = disk.open("log-0000000001").unwrap();
    let mut bytes = vec![0; file.get_length().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    file.write_at(0, &vec![0xff; bytes.len()]).unwrap();
    let mut repair = LogRepair::begin(Salvage::scan(disk).unwrap(), OPTIONS).unwrap();
    repair.finish().unwrap();
    file.write_at(0, &bytes).unwrap();
    drop((repair, file));
    assert_copies([(host, None)], &[1; 50]);
}

#[test]
fn damaged_end_is_read_from_its_copy() {
    let host = &Host::create(&[1; 3], 3).flip_bits(3, 1000..1020);
    assert_copies([(host, None)], &[1; 3]);
}

/// Scans a copy of `host` in which one physical sector of the first segment is unreadable.
/// `select_offset` gets the end of that segment's stream.
fn scan_with_unreadable_sector(host: &Host, select_offset: fn(usize) -> usize) -> SurvivingLog {
    let disk = MemoryDisk::new();
    for (path, bytes) in host.read_files() {
        let name = path.file_name().unwrap().to_str().unwrap();
        disk.create(name).unwrap().write_at(0, &bytes).unwrap();
        if name == "log-0000000000" {
            let offset = select_offset(zledger_storage::find_stream_end(&bytes));
            disk.make_unreadable(name, offset).unwrap();
        }
    }
    let disk = OverlayDisk::new(Box::new(disk)).unwrap();
    SurvivingLog::scan_directory(disk, host.get_data_directory()).unwrap().remove(0)
}

#[test]
fn unreadable_last_sector_is_read_from_its_copy() {
    let directory = tempfile::tempdir().unwrap();
    let archive = open_archive(directory.path()).unwrap();
    for count in [1, 5, 25] {
        let log = scan_with_unreadable_sector(&Host::create(&vec![1; count], 1), |end| end - 1);
        assert_eq!((log.read_page(1).unwrap().len(), log.has_lost_tail), (count, false));
        assert_eq!(log.find_difference(&archive).unwrap(), Some(Difference::Continuation));
    }
}

#[test]
fn unreadable_sector_hides_only_its_own_blocks() {
    let host = Host::create(&[1; 10], 1);
    let log = scan_with_unreadable_sector(&host, |_| 8192);
    assert_eq!((log.read_page(1).unwrap().len(), log.read_page(7).unwrap().len()), (3, 4));
    // A restore would take a log without any block for a lost disk.
    let log = scan_with_unreadable_sector(&host, |_| 0);
    assert_eq!((log.is_lost(), log.end.height), (false, 10));
}

#[test]
fn archived_log_extends_only_a_backup_that_reaches_its_local_part() {
    let host = Host::create(&[1; 100], 100);
    let entries = Salvage::scan(host.open_disk()).unwrap().read_entries(1..101, u64::MAX).unwrap();
    let (writer, reader) = Log::open(host.open_disk(), OPTIONS).unwrap();
    let first_height = reader.find_next_start(0).unwrap();
    reader.discard_before(first_height, 0).unwrap();
    drop((writer, reader));

    let directory = tempfile::tempdir().unwrap();
    let mut archive = open_archive(directory.path()).unwrap();
    let copy_log = |archive: &mut _| host.copy_to(archive);
    for entry in &entries[..first_height as usize - 1] {
        let error = copy_log(&mut archive).unwrap_err();
        assert!(error.to_string().contains("only in the replica's archive"), "{error}");
        archive.append(vec![entry.clone()]).unwrap();
        archive.flush_tail(None).unwrap();
    }
    copy_log(&mut archive).unwrap();
    assert!(archive.read_files().flat_map(Result::unwrap).eq(entries));
}

#[test]
fn manifest_marks_the_blocks_that_no_disk_knows_to_be_committed() {
    let directory = tempfile::tempdir().unwrap();
    for (commit_index, expected) in [(2, Some(2)), (1, Some(2)), (3, Some(3)), (4, None)] {
        let mut archive = open_archive(directory.path()).unwrap();
        Host::create(&[1, 1, 1, 1], commit_index).copy_to(&mut archive).unwrap();
        assert_eq!(crate::Manifest::load(directory.path()).unwrap().committed_height, expected);

        archive.omit_uncommitted_blocks(2);
        let last_height = if expected == Some(2) { 2 } else { 4 };
        assert_eq!(archive.read_last_entry().unwrap().unwrap().index, last_height);
        assert_eq!(
            archive.read_files().map(|it| it.unwrap().len() as u64).sum::<u64>(),
            last_height
        );
    }
}
