//! Turns a fork that replay found into evidence that needs no export.
//!
//! The export's statement signs the replayed trees, so a consistency proof from the contradicted
//! size convicts its signer. The proof's nodes are computed from the spill files in a few passes.

use std::io;
use std::ops::Range;

use zledger_merkle::{Frontier, NodeSource};
use zledger_types::encoding::Format;
use zledger_types::{AuditTree, Checkpoint, Genesis, Hash, PrefixProof};

use super::region::RegionReplay;
use crate::{Evidence, EvidenceDocument, SignedCommitment};

/// Returns `None` if the `tree` of `commitment` is a prefix of that of `replay`, or is larger. A
/// replay from a state root lacks the earlier leaves, and so has no proof either.
pub fn prove_fork(
    genesis: &Genesis,
    replay: &RegionReplay,
    tree: AuditTree,
    commitment: SignedCommitment,
) -> io::Result<Option<EvidenceDocument>> {
    let statement = replay.statement;
    let (old_size, new_size) =
        (commitment.get_min_size(tree), statement.statement.get_tree(tree).size);
    if !(1..=new_size).contains(&old_size) || replay.state.machine.roots.start_height > 0 {
        return Ok(None);
    }
    let prefix = PrefixProof::create(&SpilledTree { replay, tree }, old_size, new_size)?;
    Ok(EvidenceDocument::new(&Evidence::Fork { tree, commitment, statement, prefix }, genesis).ok())
}

struct SpilledTree<'a> {
    replay: &'a RegionReplay,
    tree: AuditTree,
}

impl SpilledTree<'_> {
    fn visit_leaves(&self, indexes: Range<u64>, mut visit: impl FnMut(Hash)) -> io::Result<()> {
        let spill = &self.replay.spill;
        match self.tree {
            AuditTree::Blocks => indexes.into_iter().try_for_each(|index| {
                spill.read_block_hashes(index).map(|hashes| visit(hashes.header))
            }),
            AuditTree::Checkpoints => {
                let file = &spill.checkpoints;
                let mut offset = (0..indexes.start)
                    .try_fold(0, |record_offset, _| file.skip_record(record_offset))?;
                indexes.into_iter().try_for_each(|_| {
                    let (_, checkpoint): (u64, Checkpoint) = file.read_value(&mut offset)?;
                    visit(checkpoint.compute_hash());
                    Ok(())
                })
            }
        }
    }
}

impl NodeSource for SpilledTree<'_> {
    type Error = io::Error;

    fn get_node(&self, level: u8, index: u64) -> io::Result<Hash> {
        let mut subtree = Frontier::default();
        self.visit_leaves(index << level..(index + 1) << level, |leaf| subtree.push(leaf))?;
        Ok(subtree.head().root)
    }
}
