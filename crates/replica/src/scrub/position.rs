//! The stored position of the scrub, so that a pass continues after a restart.
//!
//! The file is a hint: it is never synced, and a corrupted one only restarts the pass. Its name
//! makes it a derived file, so the rebuild that follows any repair removes it with the data it
//! refers to.

use std::io;

use serde::{Deserialize, Serialize};
use zledger_merkle::compute_tree_head;
use zledger_storage::{Disk, TreeFile};
use zledger_types::ProtocolVersion;
use zledger_types::encoding::{Format, Tag};

use super::{Coverage, Stage};
use crate::checksummed_file::{load_checksummed_file, store_checksummed_file};
use crate::history::SCRUB_POSITION_NAME;

impl Format for Stage {
    const TAG: Tag = Tag::ScrubPosition;
}

/// Replaces a [`Stage`] in a pass that omits archived blocks.
#[derive(Serialize, Deserialize)]
struct PartialPosition<S>(S, Coverage);

impl<S: Serialize> Format for PartialPosition<S> {
    const TAG: Tag = Tag::ScrubPosition;

    fn get_version(&self) -> ProtocolVersion {
        ProtocolVersion::V4
    }
}

/// Returns `None` unless an intact position in the history of `header_tree` is stored.
pub(super) fn load_position(disk: &dyn Disk, header_tree: &TreeFile) -> Option<(Stage, Coverage)> {
    let bytes = load_checksummed_file(disk, SCRUB_POSITION_NAME)?;
    let PartialPosition(mut stage, coverage) = match ProtocolVersion::of_encoding(&bytes) {
        ProtocolVersion::V4 => PartialPosition::decode(&bytes).ok()?,
        _ => PartialPosition(Stage::decode(&bytes).ok()?, Coverage::default()),
    };
    if let Stage::Blocks { end_height, chain, .. } = &mut stage {
        let head = chain.headers.head();
        if head.size > header_tree.len() {
            // The remaining blocks are above the snapshot, so this start executes them again.
            *end_height = 0;
        } else if compute_tree_head(header_tree, head.size).ok()? != head {
            return None;
        }
    }
    Some((stage, coverage))
}

pub(super) fn store_position(
    disk: &dyn Disk,
    stage: &Stage,
    coverage: &Coverage,
) -> io::Result<()> {
    let bytes = match *coverage == Coverage::default() {
        true => stage.encode(),
        false => PartialPosition(stage, coverage.clone()).encode(),
    };
    store_checksummed_file(disk, SCRUB_POSITION_NAME, &bytes).map(drop)
}

pub(super) fn remove_position(disk: &dyn Disk) -> io::Result<()> {
    disk.remove(SCRUB_POSITION_NAME)
}

#[cfg(test)]
mod tests {
    use zledger_types::encoding::FormatSamples;

    use super::*;

    #[test]
    fn released_variants_are_unchanged() {
        FormatSamples::default().add_local::<Stage>().assert_compatible("scrub.txt");
    }
}
