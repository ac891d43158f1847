//! Detects that two regions' global logs contradict each other, and agrees where they resume.
//!
//! Two majorities of three regions can intersect in the faulty one alone, which can then commit a
//! different entry with each honest region. Raft assumes that this never happens, and would stall
//! or merge cuts that do not reconcile. So a message whose [`LogSummary`] contradicts the
//! recipient's checkpoints never reaches it.
//!
//! No region retracts a checkpoint. Instead the honest regions choose a [`GlobalBase`] above all
//! their checkpoints, fill their chains up to it, and start a new Raft log there. Messages carry
//! the sender's base, and the highest one wins.

use std::cmp::Ordering;
use std::io;

use zledger_consensus::Status;
use zledger_types::encoding::Format;
use zledger_types::view::GlobalState;
use zledger_types::{Checkpoint, GlobalBase, Hash};

use crate::GatewayStore;
use crate::message::LogSummary;

/// How the sender's log relates to this region's.
pub(super) enum Relation {
    Compatible,
    /// The sender has a lower base, and will adopt this region's.
    Outdated,
    /// The logs contradict each other, or the sender has a higher base.
    Diverged,
}

impl LogSummary {
    /// A leader has stored every entry of an earlier term, because its vote requests waited for that.
    pub fn new(state: &GlobalState, status: &Status) -> Self {
        let terms = state.uncommitted.iter().map(|entry| entry.term);
        Self {
            base: state.base,
            term: status.term,
            checkpoint_number: state.get_checkpoint_number(),
            checkpoint_id: state.latest_checkpoint.as_deref().map(identify_checkpoint),
            leader_terms: status.is_leader.then(|| terms.collect()),
        }
    }

    /// Compares the sender's log with the checkpoints of this region, whose current term is `term`.
    pub(super) fn compare_log(
        &self,
        state: &GlobalState,
        term: u64,
        store: &impl GatewayStore,
    ) -> io::Result<Relation> {
        Ok(match self.base.cmp(&state.base) {
            Ordering::Less => Relation::Outdated,
            Ordering::Greater => Relation::Diverged,
            Ordering::Equal => match state.latest_checkpoint.as_deref() {
                Some(latest)
                    if self.has_other_checkpoint(latest, store)?
                        || self.is_leader_without(latest, term) =>
                {
                    Relation::Diverged
                }
                _ => Relation::Compatible,
            },
        })
    }

    /// Returns the base at which both logs can resume, given this region's highest checkpoint
    /// number and term. That is the sender's base if this region can still reach it.
    pub(super) fn choose_base(&self, own: GlobalBase, number: u64, term: u64) -> GlobalBase {
        if self.base > own && self.base.number > number && self.base.term >= term {
            return self.base;
        }
        GlobalBase {
            number: number.max(self.checkpoint_number).max(self.base.number).saturating_add(1),
            term: term.max(self.term).saturating_add(1),
        }
    }

    /// Only the region with more checkpoints can tell. Above a base, hashes differ by design.
    fn has_other_checkpoint(
        &self,
        latest: &Checkpoint,
        store: &impl GatewayStore,
    ) -> io::Result<bool> {
        let Some((term, hash)) = self.checkpoint_id else { return Ok(false) };
        let (own_term, own_hash) = match self.checkpoint_number {
            number if number == latest.number => identify_checkpoint(latest),
            number if (1..latest.number).contains(&number) => {
                identify_checkpoint(&store.read_checkpoint(number)?)
            }
            _ => return Ok(false),
        };
        Ok(term != own_term || (self.base.number == 0 && hash != own_hash))
    }

    /// A leader has every entry that was committed in an earlier term (section 5.4 of the Raft
    /// paper), unless a faulty region voted for it.
    fn is_leader_without(&self, latest: &Checkpoint, own_term: u64) -> bool {
        let Some(terms) = &self.leader_terms else { return false };
        self.term >= own_term
            && self.term > latest.term
            && self.checkpoint_number < latest.number
            && terms.get((latest.number - self.checkpoint_number - 1) as usize)
                != Some(&latest.term)
    }
}

fn identify_checkpoint(checkpoint: &Checkpoint) -> (u64, Hash) {
    (checkpoint.term, checkpoint.compute_hash())
}
