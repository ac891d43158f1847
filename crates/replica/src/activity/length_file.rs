//! The synced length of files that no snapshot describes, with a fingerprint of their ends.

use std::io;

use zledger_merkle::compute_root;
use zledger_storage::{Disk, read_length_file, write_length_file};
use zledger_types::Hash;

/// Stores `length`, and the hashes of the files' ends as of it.
pub(super) fn store_length(
    disk: &dyn Disk,
    name: &str,
    length: u64,
    tails: &[Hash],
) -> io::Result<()> {
    write_length_file(disk, name, length, compute_fingerprint(tails))
}

/// Returns what `open` makes of the stored length, which is 0 without a file. Fails unless the hashes
/// that it also returns are the stored ones.
pub(super) fn open_at_length<T>(
    disk: &dyn Disk,
    name: &str,
    open: impl FnOnce(u64) -> io::Result<(T, Vec<Hash>)>,
) -> io::Result<T> {
    let (length, fingerprint) = read_length_file(disk, name)?;
    let (files, tails) = open(length)?;
    if length > 0 {
        check_contents(name, (length, fingerprint), length, &tails)?;
    }
    Ok(files)
}

/// Fails unless the file has `length` and the fingerprint of `tails`.
pub(super) fn verify_length(
    disk: &dyn Disk,
    name: &str,
    length: u64,
    tails: &[Hash],
) -> io::Result<()> {
    check_contents(name, read_length_file(disk, name)?, length, tails)
}

fn check_contents(name: &str, stored: (u64, u64), length: u64, tails: &[Hash]) -> io::Result<()> {
    if stored != (length, compute_fingerprint(tails)) {
        let message = format!("{name} and its files are not of one history");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    Ok(())
}

fn compute_fingerprint(tails: &[Hash]) -> u64 {
    u64::from_le_bytes(*compute_root(tails).0.first_chunk().expect("a hash has 32 bytes"))
}
