//! Small files with a hash. A damaged or missing one is the same as none.

use std::io;
use std::sync::Arc;

use zledger_merkle::hash_leaf;
use zledger_storage::{Disk, File, open_for_overwrite};

/// Exceeds the hash and the largest contents.
const MAX_FILE_BYTES: u64 = 1 << 20;

/// Returns the contents of the file `name`, if it is intact.
pub(crate) fn load_checksummed_file(disk: &dyn Disk, name: &str) -> Option<Vec<u8>> {
    load_contents(disk, name, MAX_FILE_BYTES)
}

/// Like [`load_checksummed_file`], for contents that grow with the history.
pub(crate) fn load_large_checksummed_file(disk: &dyn Disk, name: &str) -> Option<Vec<u8>> {
    load_contents(disk, name, u32::MAX.into())
}

fn load_contents(disk: &dyn Disk, name: &str, max_bytes: u64) -> Option<Vec<u8>> {
    let bytes = read_contents(&*disk.open(name).ok()?, max_bytes).ok()?;
    let (hash, contents) = bytes.split_first_chunk()?;
    (*hash == hash_leaf(contents).0).then(|| contents.to_vec())
}

fn read_contents(file: &dyn File, max_bytes: u64) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; file.get_length()?.min(max_bytes) as usize];
    file.read_at(0, &mut bytes).map(|()| bytes)
}

/// Stores `contents` durably. A power loss leaves the earlier ones intact, even if it destroys the
/// physical sector that is being written.
pub(crate) fn replace_checksummed_file(
    disk: &dyn Disk,
    name: &str,
    contents: &[u8],
) -> io::Result<()> {
    let temporary_name = format!("{name}.tmp");
    disk.create(&temporary_name)?;
    store_checksummed_file(disk, &temporary_name, contents)?.sync()?;
    disk.rename(&temporary_name, name)?;
    disk.sync_directory()
}

/// Overwrites the file with `contents` after their hash. Returns the file, which is not synced.
pub(crate) fn store_checksummed_file(
    disk: &dyn Disk,
    name: &str,
    contents: &[u8],
) -> io::Result<Arc<dyn File>> {
    let file = open_for_overwrite(disk, name)?;
    let bytes = [&hash_leaf(contents).0[..], contents].concat();
    file.write_at(0, &bytes)?;
    if file.get_length()? > bytes.len() as u64 {
        file.set_length(bytes.len() as u64)?;
    }
    Ok(file)
}

#[cfg(test)]
mod tests {
    use zledger_storage::{Fault, MemoryDisk};

    use super::*;

    #[test]
    fn new_file_survives_a_power_loss_after_its_sync() {
        for seed in 0..20 {
            let disk = MemoryDisk::new();
            store_checksummed_file(&disk, "hint", b"new").unwrap().sync().unwrap();
            disk.crash(seed);
            assert_eq!(load_checksummed_file(&disk, "hint").unwrap(), b"new", "seed {seed}");
        }
    }

    #[test]
    fn power_loss_during_a_replacement_leaves_the_old_or_the_new_contents() {
        for seed in 0..100 {
            let disk = MemoryDisk::new();
            replace_checksummed_file(&disk, "hint", b"old").unwrap();
            disk.set_fault(Some(Fault::FailAfter(seed % 6)));
            let is_stored = replace_checksummed_file(&disk, "hint", b"new").is_ok();
            disk.destroy_unsynced_sectors(seed, 1);
            disk.crash(seed);
            let contents = load_checksummed_file(&disk, "hint").unwrap();
            assert!(contents == b"new" || contents == b"old" && !is_stored, "seed {seed}");
        }
    }

    #[test]
    fn unreadable_file_is_replaced() {
        let disk = MemoryDisk::new();
        store_checksummed_file(&disk, "hint", b"old").unwrap();
        disk.make_unreadable("hint", 0).unwrap();
        store_checksummed_file(&disk, "hint", b"new").unwrap();
        assert_eq!(load_checksummed_file(&disk, "hint").as_deref(), Some(&b"new"[..]));
    }
}
