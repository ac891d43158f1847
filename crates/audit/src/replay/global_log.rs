//! A region's copy of the global log, from which its checkpoints follow.

use serde::{Deserialize, Serialize};
use zledger_merkle::Frontier;
use zledger_types::encoding::Format;
use zledger_types::{Checkpoint, Genesis, GlobalEntry};

use super::{Fault, require_rule};
use crate::rules::create_checkpoint;

#[derive(Default, Serialize, Deserialize)]
pub struct GlobalLog {
    pub tree: Frontier,
    pub latest: Option<Checkpoint>,
    pub uncommitted: Vec<GlobalEntry>,
}

impl GlobalLog {
    /// Replaces the uncommitted entries from `first_index` on. Committed ones never change.
    pub fn write_entries(
        &mut self,
        first_index: u64,
        entries: &[GlobalEntry],
    ) -> Result<(), Fault> {
        let first_uncommitted = self.tree.size() + 1;
        for (offset, entry) in (0..).zip(entries) {
            let index = first_index.saturating_add(offset);
            let Some(kept_count) = index.checked_sub(first_uncommitted) else { continue };
            require_rule(kept_count <= self.uncommitted.len() as u64, || {
                format!("global entry {index} leaves a gap")
            })?;
            self.uncommitted.truncate(kept_count as usize);
            self.uncommitted.push(entry.clone());
        }
        Ok(())
    }

    /// Returns the checkpoints that the entries up to `index` become.
    pub fn commit_entries(
        &mut self,
        genesis: &Genesis,
        index: u64,
    ) -> Result<Vec<Checkpoint>, Fault> {
        let count = index.saturating_sub(self.tree.size());
        require_rule(count <= self.uncommitted.len() as u64, || {
            format!("global entry {index} is committed but not stored")
        })?;
        let derive_checkpoint = |entry| {
            let checkpoint = create_checkpoint(genesis, self.latest.as_ref(), &entry);
            self.tree.push(checkpoint.compute_hash());
            self.latest.insert(checkpoint).clone()
        };
        Ok(self.uncommitted.drain(..count as usize).map(derive_checkpoint).collect())
    }
}
