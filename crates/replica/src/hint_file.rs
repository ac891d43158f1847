//! Small files that are overwritten in place. A damaged or missing one is the same as none.

use std::io;
use std::sync::Arc;

use zledger_merkle::hash_leaf;
use zledger_storage::{Disk, File};

use crate::health::is_damage;

/// Exceeds the hash and the largest contents.
const MAX_FILE_BYTES: u64 = 4096;

/// Returns the contents of the file `name`, if it is intact.
pub(crate) fn load_hint(disk: &dyn Disk, name: &str) -> Option<Vec<u8>> {
    let file = disk.open(name).ok()?;
    let mut bytes = vec![0; file.get_length().ok()?.min(MAX_FILE_BYTES) as usize];
    file.read_at(0, &mut bytes).ok()?;
    let (hash, contents) = bytes.split_first_chunk()?;
    (*hash == hash_leaf(contents).0).then(|| contents.to_vec())
}

/// Writes `contents` after their hash. Returns the file, which is not synced.
pub(crate) fn store_hint(
    disk: &dyn Disk,
    name: &str,
    contents: &[u8],
) -> io::Result<Arc<dyn File>> {
    let file = match disk.open(name) {
        Err(error) if is_damage(&error) => disk.create(name)?,
        result => result?,
    };
    let bytes = [&hash_leaf(contents).0[..], contents].concat();
    file.write_at(0, &bytes)?;
    if file.get_length()? > bytes.len() as u64 {
        file.set_length(bytes.len() as u64)?;
    }
    Ok(file)
}
