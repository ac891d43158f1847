//! Targets for files. Each opens an edited directory, reads everything, and writes to it.

use std::io;
use std::sync::{Arc, LazyLock};

use zledger_consensus::{Entry, HardState, LogSource};
use zledger_merkle::{hash_leaf, prove_inclusion};
use zledger_mirror::{Mirror, MirrorConfig};
use zledger_replica::{Ports, Replica};
use zledger_storage::{
    ArrayFile, Disk, Index, IndexOptions, Log, LogOptions, LogRepair, LogWriter, MemoryDisk,
    RecordFile, RepairStep, Salvage, SnapshotReader, SnapshotWriter, TreeFile,
};
use zledger_types::{AccountId, BankId, RegionId};

use crate::cluster::{QueuePorts, configure_replica};
use crate::disk_edit::DiskEdits;
use crate::fixture::FIXTURE;

const ITEM_COUNT: u64 = 12;

fn create_disk(write_files: fn(Arc<dyn Disk>) -> io::Result<()>) -> MemoryDisk {
    let disk = Arc::new(MemoryDisk::new());
    write_files(disk.clone()).unwrap();
    disk.deep_copy()
}

fn get_log_options() -> LogOptions {
    LogOptions { initial_segment_bytes: 1024, max_segment_bytes: 1024, ..LogOptions::default() }
}

fn append_entry(writer: &mut LogWriter, index: u64, term: u64) -> io::Result<()> {
    let entry = Entry { index, term, payload: vec![1; 100].into(), ..Entry::default() };
    writer.append(&HardState { term, vote: Some(1), ..HardState::default() }, &[entry])?;
    writer.sync()
}

static LOG_DISK: LazyLock<MemoryDisk> = LazyLock::new(|| {
    create_disk(|disk| {
        Log::format(&disk)?;
        let (mut writer, _) = Log::open(disk, get_log_options())?;
        // The second term replaces a suffix.
        let positions = (1..9).map(|index| (index, 1)).chain((6..14).map(|index| (index, 2)));
        positions.into_iter().try_for_each(|(index, term)| append_entry(&mut writer, index, term))
    })
});

pub fn read_log(edits: DiskEdits) {
    use_log(edits.apply(&LOG_DISK, ""));
}

fn use_log(disk: Arc<dyn Disk>) {
    let Ok((mut writer, reader)) = Log::open(disk, get_log_options()) else {
        return;
    };
    let last_index = reader.get_last_index();
    for index in (1..16).chain([last_index]) {
        let entries = reader.read_entries(index, last_index + 1, 1000).unwrap_or_default();
        assert!(entries.iter().zip(index..).all(|(entry, expected)| entry.index == expected));
        _ = reader.get_term(index);
    }
    _ = append_entry(&mut writer, last_index + 1, 3);
}

/// A repaired log must be readable, or else a replica would fail and recover without end.
pub fn salvage_log(edits: DiskEdits) {
    let disk = edits.apply(&LOG_DISK, "");
    let repair_log = || {
        let salvage = Salvage::scan(disk.clone())?;
        for index in (1..16).chain([salvage.get_last_index()]) {
            let entries = salvage.read_entries(index..u64::MAX, 1000).unwrap_or_default();
            assert!(entries.iter().zip(index..).all(|(entry, expected)| entry.index == expected));
        }
        let mut repair = LogRepair::begin(salvage, get_log_options())?;
        while repair.run_step()? == RepairStep::Copied {}
        repair.finish()
    };
    if repair_log().is_ok() {
        let (_, reader) = Log::open(disk.clone(), get_log_options()).unwrap();
        let last_index = reader.get_last_index();
        let entries = reader.read_entries(1, last_index + 1, u64::MAX).unwrap();
        assert_eq!(entries.len() as u64, last_index);
        use_log(disk);
    }
}

pub fn read_derived_files(edits: DiskEdits) {
    type Files = (RecordFile, ArrayFile<8>, TreeFile);
    fn open_files(disk: Arc<dyn Disk>, length: u64) -> io::Result<Files> {
        Ok((
            RecordFile::open(disk.clone(), "records", length, 1)?,
            ArrayFile::open(disk.clone(), "array", length, 1)?,
            TreeFile::open(disk, "tree", length, 1)?,
        ))
    }
    fn append_items((records, array, tree): &Files) -> io::Result<()> {
        for index in 0..ITEM_COUNT {
            records.append(&vec![1; index as usize])?;
            array.append(&index.to_le_bytes())?;
            tree.append(hash_leaf(&index.to_le_bytes()))?;
        }
        records.sync().and(array.sync()).and(tree.sync())
    }
    static DISK: LazyLock<MemoryDisk> =
        LazyLock::new(|| create_disk(|disk| append_items(&open_files(disk, 0)?)));
    let Ok(files) = open_files(edits.apply(&DISK, ""), ITEM_COUNT) else { return };
    for index in 0..ITEM_COUNT {
        _ = (
            files.0.read(index),
            files.1.read(index),
            prove_inclusion(&files.2, index, ITEM_COUNT),
        );
    }
    _ = (files.0.discard_before(ITEM_COUNT / 2), append_items(&files));
}

pub fn read_index(edits: DiskEdits) {
    fn open_index(disk: Arc<dyn Disk>) -> io::Result<Index> {
        let options = IndexOptions { memtable_entries: 64, merge_fanout: 3, ..Default::default() };
        Index::open(disk, "ids", options)
    }
    fn get_key(number: u64) -> u64 {
        number.wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }
    fn write_run(index: &Index, height: u64) -> io::Result<()> {
        let pairs: Vec<_> =
            (height * 40..height * 40 + 40).map(|number| (get_key(number), number)).collect();
        index.insert(height, &pairs);
        index.request_flush(height);
        let maintainer = index.get_maintainer();
        while maintainer.run_step(|height| Ok(Some(height)))? {}
        Ok(())
    }
    static DISK: LazyLock<MemoryDisk> = LazyLock::new(|| {
        create_disk(|disk| {
            let index = open_index(disk)?;
            (1..3).try_for_each(|height| write_run(&index, height))
        })
    });
    let Ok(index) = open_index(edits.apply(&DISK, "")) else { return };
    let keys: Vec<_> = (30..160).map(get_key).collect();
    _ = index.lookup_batch(&keys, |_, _| {});
    // The third run starts a merge.
    _ = write_run(&index, 3).and_then(|()| index.lookup_batch(&keys, |_, _| {}));
}

pub fn read_snapshot_file(edits: DiskEdits) {
    static DISK: LazyLock<MemoryDisk> = LazyLock::new(|| {
        create_disk(|disk| {
            let mut writer = SnapshotWriter::create(disk, 7)?;
            [&b"summary"[..], b"", b"accounts"]
                .iter()
                .try_for_each(|chunk| writer.write_chunk(chunk))?;
            writer.finish()
        })
    });
    if let Ok(Some(mut reader)) = SnapshotReader::open_latest(edits.apply(&DISK, "")) {
        while let Ok(Some(_)) = reader.read_chunk() {}
    }
}

/// Covers the identity, the watermark, and the file lengths in a snapshot.
pub fn open_data_directory((edits, watermark): (DiskEdits, Option<Vec<u8>>)) {
    let disk = edits.apply(&FIXTURE.disk, "");
    let mut config = configure_replica(&FIXTURE.genesis, &FIXTURE.signer, disk);
    config.watermark = watermark.map(|body| [&[21, 1], &body[..]].concat());
    _ = Replica::open(config, QueuePorts::default());
}

pub fn read_mirror_files(edits: DiskEdits) {
    let genesis = FIXTURE.genesis.clone();
    // The fixture was formatted with this secret.
    let directory_id = zledger_merkle::hash_leaf(&[0; 16]);
    let config = MirrorConfig { genesis, region: RegionId(0), replica: 0, directory_id };
    let (mut mirror, reader) = Mirror::open(config, edits.apply(&FIXTURE.disk, "mirror-"));
    for (number, checkpoint) in [(1, 1), (2, 2), (300, 3), (404, 4)] {
        _ = reader.read(AccountId::new(RegionId(1), BankId(2), number).unwrap(), checkpoint);
        _ = mirror.poll_output(QueuePorts::default().now());
    }
}
