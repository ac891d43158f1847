//! Bit flips in a data directory, as a failing disk makes them.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use zledger_storage::find_stream_end;

use crate::disk::ignore_not_found;

/// One more than the largest number of replicas in a region, plus a margin at the end.
const POSITION_COUNT: u64 = 11;

/// Flips two bits of one byte, more than a checksum can correct, in the oldest log segment, in the
/// block results and in the snapshot. The byte's position in the written part of each file
/// depends on `replica_index`, so that the replicas of a region lose different entries.
pub(crate) fn corrupt_directory(directory: &Path, replica_index: u8) -> io::Result<()> {
    let names = fs::read_dir(directory)?.map(|entry| Ok(entry?.file_name()));
    let mut names = names.collect::<io::Result<Vec<_>>>()?;
    names.sort_unstable();
    for prefix in ["derived-blocks", "snapshot-", "log-"] {
        if let Some(name) = names.iter().find(|name| name.to_string_lossy().starts_with(prefix)) {
            // A running replica renames and removes files.
            ignore_not_found(flip_bits(&directory.join(name), prefix == "log-", replica_index))?;
        }
    }
    Ok(())
}

fn flip_bits(path: &Path, is_log: bool, replica_index: u8) -> io::Result<()> {
    let file = File::options().read(true).write(true).open(path)?;
    let length =
        if is_log { find_stream_end(&fs::read(path)?) as u64 } else { file.metadata()?.len() };
    let offset = length * (u64::from(replica_index) + 1) / POSITION_COUNT;
    let mut byte = [0];
    if offset < length {
        file.read_exact_at(&mut byte, offset)?;
        file.write_all_at(&[byte[0] ^ 0x11], offset)?;
    }
    Ok(())
}
