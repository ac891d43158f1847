//! Bit flips in a data directory, as a failing disk makes them.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::disk::ignore_not_found;

const SECTOR_BYTES: u64 = 512;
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
            ignore_not_found(flip_bits(&directory.join(name), replica_index))?;
        }
    }
    Ok(())
}

fn flip_bits(path: &Path, replica_index: u8) -> io::Result<()> {
    let file = File::options().read(true).write(true).open(path)?;
    let length = measure_written_bytes(&file)?;
    let offset = length * (u64::from(replica_index) + 1) / POSITION_COUNT;
    let mut byte = [0];
    if offset < length {
        file.read_exact_at(&mut byte, offset)?;
        file.write_all_at(&[byte[0] ^ 0x11], offset)?;
    }
    Ok(())
}

/// Returns the length without the preallocated sectors of zeros at the end.
fn measure_written_bytes(file: &File) -> io::Result<u64> {
    let (mut length, mut sector) = (file.metadata()?.len(), [0; SECTOR_BYTES as usize]);
    while let Some(offset) = length.checked_sub(SECTOR_BYTES) {
        file.read_exact_at(&mut sector, offset)?;
        if sector.iter().any(|&byte| byte != 0) {
            break;
        }
        length = offset;
    }
    Ok(length)
}
