//! The stored position of the scrub, so that a pass continues after a restart.
//!
//! The file is a hint: it is never synced, and a corrupted one only restarts the pass. Its name
//! makes it a derived file, so the rebuild that follows any repair removes it with the data it
//! refers to.

use std::io;

use zledger_merkle::hash_leaf;
use zledger_storage::Disk;
use zledger_types::Hash;
use zledger_types::encoding::{Format, Tag};

use super::Stage;
use crate::history::SCRUB_POSITION_NAME;

/// Exceeds the hash and a [`Stage`] with the largest frontier.
const MAX_FILE_BYTES: u64 = 4096;

impl Format for Stage {
    const TAG: Tag = Tag::ScrubPosition;
}

/// Returns `None` if no intact position is stored.
pub(super) fn load_position(disk: &dyn Disk) -> Option<Stage> {
    let file = disk.open(SCRUB_POSITION_NAME).ok()?;
    let mut bytes = vec![0; file.get_length().ok()?.min(MAX_FILE_BYTES) as usize];
    file.read_at(0, &mut bytes).ok()?;
    let (hash, encoding) = bytes.split_first_chunk()?;
    (Hash(*hash) == hash_leaf(encoding)).then(|| Stage::decode(encoding).ok())?
}

pub(super) fn store_position(disk: &dyn Disk, stage: &Stage) -> io::Result<()> {
    let file = disk.open(SCRUB_POSITION_NAME).or_else(|_| disk.create(SCRUB_POSITION_NAME))?;
    let bytes = [&stage.compute_hash().0[..], &stage.encode()].concat();
    file.write_at(0, &bytes)?;
    file.set_length(bytes.len() as u64)
}

pub(super) fn remove_position(disk: &dyn Disk) -> io::Result<()> {
    disk.remove(SCRUB_POSITION_NAME)
}
