use zledger_types::{Region, SigningKey};

use super::*;

pub(crate) fn create_genesis() -> Genesis {
    let key = (&SigningKey::from_bytes(&[1; 32])).into();
    let region = Region { name: "sg".into(), banks: Vec::new(), replica_keys: vec![key] };
    Genesis::new(vec![region]).unwrap()
}

pub(crate) fn create_entry(index: u64, payload_bytes: usize) -> Entry {
    Entry { index, term: 1, payload: vec![1; payload_bytes].into(), ..Entry::default() }
}

pub(crate) fn open_archive(directory: &Path) -> Result<Archive> {
    Archive::open_for_append(directory, &create_genesis(), "sg")
}

fn open_writer(directory: &Path) -> Archive {
    open_archive(directory).unwrap()
}

fn store_entry(archive: &mut Archive, payload_bytes: usize) {
    archive.append(vec![create_entry(archive.get_next_height(), payload_bytes)]).unwrap();
    archive.flush_tail(None).unwrap();
}

fn list_heights(archive: &Archive) -> Vec<u64> {
    archive.read_files().flat_map(Result::unwrap).map(|entry| entry.index).collect()
}

fn read_heights(directory: &Path) -> Result<Vec<u64>> {
    Ok(list_heights(&Archive::open(directory, &create_genesis())?))
}

fn list_names(directory: &Path) -> Vec<String> {
    let names = fs::read_dir(directory).unwrap().map(|dir| dir.unwrap().file_name());
    let mut names: Vec<_> = names.map(|name| name.into_string().unwrap()).collect();
    names.sort();
    names
}

#[test]
fn full_tail_becomes_a_file_of_blocks_while_a_reader_keeps_its_state() {
    let directory = tempfile::tempdir().unwrap();
    let (directory, mut writer) = (directory.path(), open_writer(directory.path()));
    store_entry(&mut writer, 10);
    let reader = Archive::open(directory, &create_genesis()).unwrap();
    for payload_bytes in [TARGET_FILE_BYTES, 10, 10] {
        store_entry(&mut writer, payload_bytes);
    }
    let expected = [MANIFEST_FILE.into(), format!("blocks-{:020}", 1), format!("tail-{:020}", 3)];
    assert_eq!(list_names(directory), expected);
    assert_eq!(list_heights(&reader), [1]);
    assert_eq!(read_heights(directory).unwrap(), [1, 2, 3, 4]);
    assert!(Archive::open_for_append(directory, &create_genesis(), "sg").is_err());
}

#[test]
fn every_interrupted_write_leaves_a_backup_that_opens_and_resumes() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let manifest_path = directory.join(MANIFEST_FILE);
    // Before the first manifest's rename.
    fs::write(directory.join(".tmpAb12Cd"), "{").unwrap();
    store_entry(&mut open_writer(directory), 10);
    let tail_path = Manifest::load(directory).unwrap().tail.unwrap().get_path(directory);
    let [manifest, tail] = [&manifest_path, &tail_path].map(|path| fs::read(path).unwrap());
    store_entry(&mut open_writer(directory), 20);
    let longer_tail = fs::read(&tail_path).unwrap();

    // Within an append, and after it but before the manifest. Later rounds also find the file of
    // blocks that no manifest refers to.
    for length in [tail.len() + 1, tail.len() + 40, longer_tail.len()] {
        fs::write(&manifest_path, &manifest).unwrap();
        fs::write(&tail_path, &longer_tail[..length]).unwrap();
        assert_eq!(read_heights(directory).unwrap(), [1]);
        let mut writer = open_writer(directory);
        store_entry(&mut writer, 1);
        store_entry(&mut writer, 1);
        assert_eq!(read_heights(directory).unwrap(), [1, 2, 3]);
        writer.flush().unwrap();
    }

    // After the manifest of a file of blocks, but before the tail's removal.
    fs::write(&tail_path, tail).unwrap();
    assert_eq!(list_heights(&open_writer(directory)), [1, 2, 3]);
    assert_eq!(list_names(directory), [MANIFEST_FILE.into(), format!("blocks-{:020}", 1)]);
}

#[test]
fn shortened_or_corrupted_tail_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let (directory, mut writer) = (directory.path(), open_writer(directory.path()));
    store_entry(&mut writer, 10);
    store_entry(&mut writer, 10);
    let path = writer.manifest.tail.unwrap().get_path(directory);
    let original = fs::read(&path).unwrap();
    for offset in 0..original.len() {
        let mut corrupted = original.clone();
        corrupted[offset] ^= 1;
        for contents in [&corrupted, &original[..offset]] {
            fs::write(&path, contents).unwrap();
            let error = read_heights(directory).unwrap_err().to_string();
            assert!(error.contains(TAIL_PREFIX), "{error}");
        }
    }
}

#[test]
fn new_volume_and_interrupted_write_are_no_foreign_files() {
    let directory = tempfile::tempdir().unwrap();
    fs::create_dir(directory.path().join("lost+found")).unwrap();
    for name in [".backup.json.tmp-a1B2c3", ".tmpa1B2c3"] {
        let path = directory.path().join(name);
        fs::write(&path, "").unwrap();
        open_archive(directory.path()).unwrap();
        assert!(!path.exists());
    }
}

#[test]
fn directory_with_a_foreign_file_is_refused_unchanged() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("notes"), "").unwrap();
    let (_, path) = tempfile::NamedTempFile::new_in(&directory).unwrap().keep().unwrap();
    assert!(open_archive(directory.path()).is_err() && path.exists());
}

#[test]
fn scrub_continues_across_runs_and_stays_at_a_damaged_file() {
    let directory = tempfile::tempdir().unwrap();
    let mut archive = open_archive(directory.path()).unwrap();
    for index in 1..=3 {
        archive.append(vec![Entry { index, ..Entry::default() }]).unwrap();
        archive.flush().unwrap();
    }
    let path = archive.get_file_path(2);
    drop(archive);
    let scrub_one_file = |_| {
        let mut archive = open_archive(directory.path()).unwrap();
        archive.scrub_files(1).and_then(|()| archive.flush()).is_ok()
    };
    assert_eq!([1, 2].map(scrub_one_file), [true, true]);
    fs::write(path, "damaged").unwrap();
    assert_eq!([3, 1, 2, 2].map(scrub_one_file), [true, true, false, false]);
}

#[test]
fn scrub_covers_the_files_before_a_tail() {
    let directory = tempfile::tempdir().unwrap();
    let mut archive = open_writer(directory.path());
    store_entry(&mut archive, 1);
    archive.flush().unwrap();
    store_entry(&mut archive, 1);
    archive.scrub_files(u64::MAX).unwrap();
    fs::write(archive.get_file_path(1), "damaged").unwrap();
    assert!(archive.scrub_files(u64::MAX).is_err());
}

#[test]
fn scrub_replaces_a_damaged_or_missing_tail() {
    let directory = tempfile::tempdir().unwrap();
    let mut archive = open_writer(directory.path());
    for is_missing in [false, true] {
        store_entry(&mut archive, 1);
        archive.scrub_tail().unwrap();
        let path = archive.manifest.tail.unwrap().get_path(directory.path());
        if is_missing { fs::remove_file(path) } else { fs::write(path, "damaged") }.unwrap();
        assert!(read_heights(directory.path()).is_err());
        archive.scrub_tail().unwrap();
    }
    assert_eq!(read_heights(directory.path()).unwrap(), [1, 2]);
}
