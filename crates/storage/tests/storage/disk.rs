use std::collections::BTreeSet;
use std::io::ErrorKind;

use zledger_storage::{Disk, Fault, FileSystemDisk, MemoryDisk, run_without_waiting};

use crate::support::read_file;

fn check_disk_contract(disk: &dyn Disk) {
    let file = disk.create("first").unwrap();
    file.write_at(2, b"abc").unwrap();
    file.allocate(6).unwrap();
    assert_eq!(read_file(disk, "first"), b"\0\0abc\0");
    assert_eq!(file.read_at(4, &mut [0; 3]).unwrap_err().kind(), ErrorKind::UnexpectedEof);
    disk.create("second").unwrap();
    disk.rename("first", "second").unwrap();
    assert_eq!(disk.list().unwrap(), ["second"]);
    assert_eq!(disk.open("first").unwrap_err().kind(), ErrorKind::NotFound);
    assert_eq!(disk.create("second").unwrap().get_length().unwrap(), 0);
    assert_eq!(file.get_length().unwrap(), 6);
    assert_eq!(disk.create("a/b").unwrap_err().kind(), ErrorKind::InvalidInput);
    disk.remove("second").unwrap();
    disk.sync_directory().unwrap();
    assert!(disk.list().unwrap().is_empty());
}

#[test]
fn both_disks_follow_the_same_contract() {
    let directory = tempfile::tempdir().unwrap();
    check_disk_contract(&FileSystemDisk::new(directory.path()).unwrap());
    check_disk_contract(&MemoryDisk::new());
}

#[test]
fn directory_lock_is_exclusive() {
    let directory = tempfile::tempdir().unwrap();
    let disk = FileSystemDisk::new(directory.path()).unwrap();
    assert_eq!(FileSystemDisk::new(directory.path()).unwrap_err().kind(), ErrorKind::ResourceBusy);
    drop(disk);
    FileSystemDisk::new(directory.path()).unwrap();
}

#[test]
fn crash_persists_every_subset_of_unsynced_sectors_and_names() {
    let mut outcomes = BTreeSet::new();
    for seed in 0..500 {
        let disk = MemoryDisk::new();
        let file = disk.create("synced").unwrap();
        file.write_at(0, &[1; 1536]).unwrap();
        file.sync().unwrap();
        disk.sync_directory().unwrap();
        file.write_at(512, &[2; 1024]).unwrap();
        disk.create("unsynced").unwrap();
        disk.crash(seed);
        assert!(file.sync().is_err());
        let bytes = read_file(&disk, "synced");
        assert_eq!(bytes[..512], [1; 512]);
        outcomes.insert((bytes, disk.list().unwrap()));
    }
    assert_eq!(outcomes.len(), 8);
}

#[test]
fn injected_faults_fail_operations_and_spare_copies() {
    let disk = MemoryDisk::new();
    let file = disk.create("file").unwrap();
    file.write_at(0, b"old").unwrap();
    file.sync().unwrap();
    disk.set_fault(Some(Fault::StorageFull));
    assert_eq!(file.write_at(3, b"!").unwrap_err().kind(), ErrorKind::StorageFull);
    file.write_at(0, b"new").unwrap();
    let copy = disk.deep_copy();
    disk.set_fault(Some(Fault::FailSync));
    assert!(file.sync().is_err());
    assert_eq!(read_file(&disk, "file"), b"old");
    assert_eq!(read_file(&copy, "file"), b"new");
}

#[test]
fn file_that_cannot_be_opened_or_read_is_corrupt() {
    let directory = tempfile::tempdir().unwrap();
    let disk = FileSystemDisk::new(directory.path()).unwrap();
    std::os::unix::fs::symlink("loop", directory.path().join("loop")).unwrap();
    let (path, mode) = (directory.path().join("pipe"), rustix::fs::Mode::RWXU);
    rustix::fs::mkfifoat(rustix::fs::CWD, path, mode).unwrap();
    let error = disk.open("pipe").unwrap().read_at(0, &mut [0]).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::InvalidData, "{error}");
    assert_eq!(disk.open("loop").unwrap_err().kind(), ErrorKind::InvalidData);
    assert_eq!(disk.open("missing").unwrap_err().kind(), ErrorKind::NotFound);
}

#[test]
fn cached_listing_follows_the_own_changes_and_ends_on_request() {
    let directory = tempfile::tempdir().unwrap();
    let disk = FileSystemDisk::new(directory.path()).unwrap();
    disk.set_listing_cached(true);
    std::fs::write(directory.path().join("foreign"), b"").unwrap();
    check_disk_contract(&disk);
    disk.set_listing_cached(false);
    assert_eq!(disk.list().unwrap(), ["foreign"]);
}

#[test]
fn nonblocking_read_returns_the_data_or_would_block() {
    // The default temporary directory may be in memory.
    let directory = tempfile::tempdir_in("/var/tmp").unwrap();
    let disk = FileSystemDisk::new(directory.path()).unwrap();
    let (file, mut buffer) = (disk.create("file").unwrap(), [0; 8192]);
    file.write_at(0, &[7; 8192]).unwrap();
    match run_without_waiting(|| file.read_at(0, &mut buffer)) {
        Ok(()) => assert_eq!(buffer, [7; 8192]),
        // The file system lacks `RWF_NOWAIT`.
        Err(error) => assert_eq!(error.kind(), ErrorKind::WouldBlock),
    }
    // A partial result must be taken neither for the data nor for a truncated file.
    let partial_read = run_without_waiting(|| file.read_at(4096, &mut buffer));
    assert_eq!(partial_read.unwrap_err().kind(), ErrorKind::WouldBlock);
    assert_eq!(
        run_without_waiting(|| disk.open("file")).unwrap_err().kind(),
        ErrorKind::WouldBlock
    );
    disk.open("file").unwrap().read_at(0, &mut buffer).unwrap();
    assert_eq!(buffer, [7; 8192]);
}
