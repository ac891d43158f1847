//! Objects of synthetic entries, and logs whose first entries are in an archive that is down.

use std::sync::atomic::{AtomicBool, Ordering};

use zledger_consensus::{Entry, HardState, LogSource, WriteFence};
use zledger_merkle::hash_leaf;
use zledger_state::Ledger;
use zledger_storage::{ArchiveSource, Disk, Index, IndexOptions, Log, LogOptions, LogStart};
use zledger_storage::{LogReader, MemoryDisk};
use zledger_types::encoding::Format;
use zledger_types::{Block, Genesis, Region, RegionId, SigningKey};

use super::object::{ObjectEncoder, format_name};
use super::object_list::ObjectListWriter;
use super::*;
use crate::LogPage;
use crate::history::{Files, History, RunningTotals, Section};
use crate::recovery::locate_configuration;
use crate::restore::find_loss_height;

fn create_entry(index: u64, term: u64, padding_bytes: usize) -> Entry {
    let payload = [Block::default().encode(), vec![0; padding_bytes]].concat().into();
    Entry { index, term, payload, ..Entry::default() }
}

/// Has the entries from index 1 on.
struct MemoryLog<'a>(&'a [Entry]);

impl LogSource for MemoryLog<'_> {
    fn read_entries(&self, first_index: u64, _: u64, _: u64) -> std::io::Result<Vec<Entry>> {
        Ok(vec![self.0[first_index as usize - 1].clone()])
    }

    fn get_term(&self, index: u64) -> std::io::Result<u64> {
        Ok(self.0[index as usize - 1].term)
    }
}

fn create_start(entries: &[Entry]) -> LogStart {
    LogStart::default().advance(&MemoryLog(entries), entries.len() as u64 + 1, 0).unwrap()
}

/// Makes the formatted log on `disk` start after `entry_count` entries of term 1.
pub(crate) fn remove_first_entries(disk: &Arc<dyn Disk>, entry_count: u64) {
    let entries = Vec::from_iter((1..=entry_count).map(|index| create_entry(index, 1, 0)));
    Log::restart_at(disk, create_start(&entries)).unwrap();
}

/// Returns a section for each entry.
fn create_sections(entries: &[Entry]) -> Vec<Section> {
    let create_section = |entry: &Entry| Section {
        first_height: entry.index,
        totals: RunningTotals { height: entry.index, ..RunningTotals::default() },
        entries: LogPage(vec![entry.clone()]).compute_hash(),
        ..Section::default()
    };
    entries.iter().map(create_section).collect()
}

fn append_section(files: &Files, section: &Section) {
    files.sections.append(&section.encode(), hash_leaf(&section.encode())).unwrap();
}

fn create_genesis() -> Arc<Genesis> {
    let replica_keys = vec![(&SigningKey::from_bytes(&[1; 32])).into()];
    let region = Region { name: "sg".to_owned(), banks: Vec::new(), replica_keys };
    Arc::new(Genesis::new(vec![region]).unwrap())
}

/// Returns a reader of `store` that has no sections.
fn open_archive(store: &Arc<MemoryArchive>, object_section_count: u64) -> Archive {
    open_destinations(
        std::slice::from_ref(store),
        object_section_count,
        Arc::new(MemoryDisk::new()),
    )
}

/// Returns a reader of `stores` that has no sections, in the data directory `disk`.
fn open_destinations(
    stores: &[Arc<MemoryArchive>],
    object_section_count: u64,
    disk: Arc<dyn Disk>,
) -> Archive {
    let create_destination = |store: &Arc<MemoryArchive>| ArchiveDestination {
        store: store.clone(),
        is_replicated: true,
    };
    let destinations = stores.iter().map(create_destination).collect();
    let derived_disk: Arc<dyn Disk> = Arc::new(MemoryDisk::new());
    let settings = ArchiveSettings { destinations, object_section_count, ..Default::default() };
    let files = Files::open(&derived_disk, 1, &Default::default(), 1).unwrap();
    Archive::new(settings, &create_genesis(), RegionId(0), files, disk)
}

/// Stores `entries` in objects of `page_count` pages, whose names end with `suffix`.
fn upload_entries(store: &MemoryArchive, entries: &[Entry], page_count: usize, suffix: &str) {
    let (log, sections) = (MemoryLog(entries), create_sections(entries));
    for (number, sections) in (0..).zip(sections.chunks(page_count)) {
        let name = format_name(&create_genesis(), RegionId(0), number) + suffix;
        let mut encoder = ObjectEncoder::new(&log, sections).unwrap();
        store.write_object(&name, encoder.size, &mut encoder).unwrap();
    }
}

#[test]
fn large_object_is_written_and_read_in_parts_of_bounded_size() {
    const BLOCK_BYTES: usize = 3 << 20;
    let entries = Vec::from_iter((1..=16).map(|index| create_entry(index, 1, BLOCK_BYTES)));
    let (store, sections) = (Arc::new(MemoryArchive::default()), create_sections(&entries));
    let log = MemoryLog(&entries);
    assert!(ObjectEncoder::new(&log, &sections).unwrap().all(|it| it.len() < 2 * BLOCK_BYTES));
    upload_entries(&store, &entries, 16, "");
    let archive = open_archive(&store, 16);
    sections.iter().for_each(|section| append_section(&archive.files, section));
    for entry in &entries {
        assert!(archive.read_entries(entry.index, entry.index + 1, 0).unwrap()[0] == *entry);
    }
    assert!(store.max_read_bytes.load(Ordering::Relaxed) < 2 * BLOCK_BYTES as u64);
    assert!(archive.check_object(0, 0, true).unwrap().unwrap() > 16 * BLOCK_BYTES as u64);
    assert!(store.max_read_bytes.load(Ordering::Relaxed) < 3 * BLOCK_BYTES as u64);
}

#[test]
fn read_during_the_rebuild_of_sections_finds_no_alteration() {
    const ENTRY_COUNT: u64 = 2048;
    let entries = Vec::from_iter((1..=ENTRY_COUNT).map(|index| create_entry(index, 1, 0)));
    let (store, start) = (Arc::new(MemoryArchive::default()), create_start(&entries));
    upload_entries(&store, &entries, 128, "");
    let (archive, is_built) = (open_archive(&store, 128), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for section in create_sections(&entries[..1024]) {
                append_section(&archive.files, &section);
                std::thread::yield_now();
            }
            is_built.store(true, Ordering::Relaxed);
        });
        // In descending order, no read is served by an earlier one.
        for entry in entries[1024..].iter().rev().cycle() {
            let read = archive.read_archived_entries(&start, entry.index..entry.index + 1, 0);
            assert_eq!(read.unwrap()[0], *entry);
            if is_built.load(Ordering::Relaxed) {
                break;
            }
        }
    });
    assert_eq!(archive.list_problems(), [""; 0]);
}

#[test]
fn reader_without_sections_selects_the_generation_of_its_log() {
    let create_history = |term: u64| {
        let get_term = |index| if index <= 3 { 1 } else { term };
        Vec::from_iter((1..=8).map(|index| create_entry(index, get_term(index), 0)))
    };
    let store = Arc::new(MemoryArchive::default());
    // Generation 2 is absent, as after an operator has moved it away.
    let generations = [(1, ""), (2, ".1"), (3, ".3")];
    for (term, suffix) in generations {
        upload_entries(&store, &create_history(term), 2, suffix);
    }
    for (term, _) in generations {
        let (entries, archive) = (create_history(term), open_archive(&store, 2));
        let (settings, genesis) = (&archive.settings, &create_genesis());
        let (start, offline) =
            (create_start(&entries), ArchivedLog { settings, genesis, region: RegionId(0) });
        for entry in &entries {
            let read = archive.read_archived_entries(&start, entry.index..entry.index + 1, 0);
            assert_eq!(read.unwrap()[0], *entry);
            assert_eq!(
                offline
                    .read_entries(&*archive.disk, entry.index, |it| start.has_entry(it))
                    .unwrap()[0],
                *entry
            );
        }
    }
}

#[test]
fn reader_without_sections_rejects_another_history_of_the_same_term() {
    let [abandoned, entries] =
        [1, 2].map(|size| Vec::from_iter((1..=8).map(|index| create_entry(index, 1, size))));
    let stores = [(); 2].map(|()| Arc::new(MemoryArchive::default()));
    let (disk, start): (Arc<dyn Disk>, _) = (Arc::new(MemoryDisk::new()), create_start(&entries));
    // The second history replaces the records of the first.
    for (store, history) in stores.iter().zip([&abandoned, &entries]) {
        upload_entries(store, history, 2, "");
        let archive = open_destinations(&stores, 2, disk.clone());
        create_sections(history).iter().for_each(|it| append_section(&archive.files, it));
        ObjectListWriter::default().extend_list(&archive, 4).unwrap();
    }
    for is_down in [false, true] {
        stores[1].is_down.store(is_down, Ordering::Relaxed);
        let archive = open_destinations(&stores, 2, disk.clone());
        let (settings, genesis) = (&archive.settings, &create_genesis());
        let offline = ArchivedLog { settings, genesis, region: RegionId(0) };
        for entry in &entries {
            for result in [
                archive.read_archived_entries(&start, entry.index..entry.index + 1, 0),
                offline.read_entries(&*disk, entry.index, |it| start.has_entry(it)),
            ] {
                assert_eq!(result.as_ref().ok().map(|it| &it[0]), (!is_down).then_some(entry));
            }
        }
    }
}

#[test]
fn slow_destination_is_reported_and_read_only_as_the_last_resort() {
    let entries = Vec::from_iter((1..=8).map(|index| create_entry(index, 1, 0)));
    let stores = [(); 2].map(|()| Arc::new(MemoryArchive::default()));
    stores.iter().for_each(|store| upload_entries(store, &entries, 2, ""));
    let archive = open_destinations(&stores, 2, Arc::new(MemoryDisk::new()));
    create_sections(&entries).iter().for_each(|it| append_section(&archive.files, it));
    let check_read = |index: u64| {
        let read = archive.read_entries(index, index + 1, 0).unwrap();
        assert_eq!(read[0], entries[index as usize - 1]);
    };
    stores[0].is_slow.store(true, Ordering::Relaxed);
    [1, 3].into_iter().for_each(check_read);
    assert_eq!(stores[0].max_read_bytes.load(Ordering::Relaxed), 0);
    archive.probe_speed(0);
    assert!(archive.list_problems().concat().contains("it is slow"));
    stores[0].is_slow.store(false, Ordering::Relaxed);
    archive.probe_speed(0);
    assert_eq!(archive.list_problems(), [""; 0]);
    stores[0].is_slow.store(true, Ordering::Relaxed);
    stores[1].is_down.store(true, Ordering::Relaxed);
    [5, 7].into_iter().for_each(check_read);
}

/// Returns a log with `local_entries`, whose earlier ones have term 1 and are unavailable.
fn open_partial_log(disk: &Arc<dyn Disk>, local_entries: &[Entry]) -> LogReader {
    Log::format(disk).unwrap();
    remove_first_entries(disk, local_entries[0].index - 1);
    let (mut writer, log) = Log::open(disk.clone(), LogOptions::default()).unwrap();
    writer.append(&HardState { term: 2, ..writer.get_hard_state() }, local_entries).unwrap();
    writer.sync().unwrap();
    let store = Arc::new(MemoryArchive { is_down: true.into(), ..MemoryArchive::default() });
    log.set_archive(Arc::new(open_archive(&store, 2)));
    log
}

/// Returns a history of [`open_partial_log`], with an empty id index and a snapshot at `height`.
fn open_partial_history(local_entries: &[Entry], height: u64) -> History {
    let (disk, genesis): (Arc<dyn Disk>, _) = (Arc::new(MemoryDisk::new()), create_genesis());
    let log = open_partial_log(&disk, local_entries);
    let files = Files::open(&disk, 1, &Default::default(), 1).unwrap();
    let index = Index::open(disk, "ids", IndexOptions::default()).unwrap();
    let mut view = Ledger::new(genesis.clone(), RegionId(0)).get_view();
    view.height = height;
    History::new(genesis, log, files, index, &[0; 16], 0, view)
}

#[test]
fn unproven_election_is_found_while_the_archive_is_down() {
    let mark = Entry { context: vec![WriteFence::Start as u8].into(), ..create_entry(6, 2, 0) };
    let history = open_partial_history(&[create_entry(5, 2, 0), mark], 0);
    assert_eq!(find_loss_height(&history, 4, 6).unwrap(), 6);
    assert_eq!(find_loss_height(&history, 6, 6).unwrap(), 0);
}

#[test]
fn id_index_waits_for_the_archive() {
    let history = open_partial_history(&[create_entry(5, 2, 0)], 4);
    assert!(!history.index_stored_blocks().unwrap());
    assert!(!history.can_append());
}

#[test]
fn configuration_above_a_lowered_commit_index_needs_no_archived_entry() {
    let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::new());
    let log = open_partial_log(&disk, &[5, 6, 7].map(|index| create_entry(index, 2, 0)));
    let stored = HardState { term: 2, vote: None, commit_index: 6, configuration_index: 7 };
    let hard_state = locate_configuration(stored, &log).unwrap();
    assert_eq!(hard_state, HardState { configuration_index: 0, ..stored });
}
