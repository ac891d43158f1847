//! The first chunk of a snapshot: what the other files must have for it to be usable.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_types::encoding::{DecodeError, Format, Tag};
use zledger_types::{CertifiedStateRoot, ProtocolVersion};

use super::FileLengths;

#[derive(Debug, Default)]
pub(crate) struct SnapshotLayout {
    /// The term of the last executed entry.
    pub term: u64,
    pub lengths: FileLengths,
    /// The highest root that an executed block has recorded.
    pub state_root: Option<Arc<CertifiedStateRoot>>,
}

/// The term and the lengths.
#[derive(Serialize, Deserialize)]
struct LayoutV1(u64, FileLengths);

impl Format for LayoutV1 {
    const TAG: Tag = Tag::SnapshotLayout;
}

/// Adds the number of sections, the root, and the numbers of leaves in the trees of holds.
#[derive(Serialize, Deserialize)]
struct LayoutV4(LayoutV1, u64, Option<Arc<CertifiedStateRoot>>, Vec<u64>);

impl Format for LayoutV4 {
    const TAG: Tag = Tag::SnapshotLayout;

    fn get_version(&self) -> ProtocolVersion {
        ProtocolVersion::V4
    }
}

impl SnapshotLayout {
    pub fn encode_chunk(&self) -> Vec<u8> {
        let first = LayoutV1(self.term, self.lengths.clone());
        match (self.lengths.sections, &self.state_root, &self.lengths.hold_leaves[..]) {
            (0, None, []) => first.encode(),
            (section_count, root, hold_leaves) => {
                LayoutV4(first, section_count, root.clone(), hold_leaves.to_vec()).encode()
            }
        }
    }

    pub fn decode_chunk(bytes: &[u8]) -> Result<Self, DecodeError> {
        let LayoutV4(LayoutV1(term, mut lengths), section_count, state_root, hold_leaves) =
            match ProtocolVersion::of_encoding(bytes) {
                ProtocolVersion::V1 => LayoutV4(LayoutV1::decode(bytes)?, 0, None, Vec::new()),
                _ => LayoutV4::decode(bytes)?,
            };
        (lengths.sections, lengths.hold_leaves) = (section_count, hold_leaves);
        Ok(Self { term, lengths, state_root })
    }
}
