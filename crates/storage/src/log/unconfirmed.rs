//! Decides which of the intact entries before a gap are still part of the log.
//!
//! A replica that catches up stores no commit index, so most of its log can precede a gap without
//! being known as committed. Two properties of Raft settle it from terms alone:
//!
//! - All logs with an entry of some term have the same entries of earlier terms.
//! - A log with an entry of some term has every entry of that term with a lower index.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Salvage;
use super::salvage::Run;

/// Some terms of one state of a log, ascending, each with the index after its last known entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TermEnds(Vec<(u64, u64)>);

impl TermEnds {
    pub(super) fn from_runs(runs: &[Run]) -> Self {
        let last_runs =
            runs.chunk_by(|left, right| left.term == right.term).filter_map(<[_]>::last);
        Self(last_runs.map(|run| (run.term, run.indexes.end)).collect())
    }
}

impl Salvage {
    /// Describes the intact entries, and each earlier state of the log that has unconfirmed ones.
    pub fn list_term_ends(&self) -> Vec<TermEnds> {
        self.earlier_states.iter().cloned().chain([TermEnds::from_runs(&self.runs)]).collect()
    }

    pub(super) fn confirm_entries(&mut self, other_logs: &[TermEnds]) {
        if self.unconfirmed_runs.is_empty() {
            return;
        }
        let known_ends = self.infer_term_ends(other_logs);
        self.runs.extend(self.unconfirmed_runs.iter().cloned().filter_map(|mut run| {
            run.indexes.end = run.indexes.end.min(*known_ends.get(&run.term)?);
            (!run.indexes.is_empty()).then_some(run)
        }));
        self.runs.sort_by_key(|run| run.indexes.start);
        // An entry may have been confirmed before, or written twice.
        let mut next_index = 0;
        self.runs.retain_mut(|run| {
            run.indexes.start = run.indexes.start.max(next_index);
            next_index = next_index.max(run.indexes.end);
            !run.indexes.is_empty()
        });
    }

    /// Returns, for each term that this log is known to have, a lower bound of its end.
    fn infer_term_ends(&self, other_logs: &[TermEnds]) -> BTreeMap<u64, u64> {
        let mut known_ends = BTreeMap::from_iter(TermEnds::from_runs(&self.runs).0);
        loop {
            let previous_ends = known_ends.clone();
            for TermEnds(ends) in self.earlier_states.iter().chain(other_logs) {
                let shared = ends.iter().rposition(|(term, _)| known_ends.contains_key(term));
                for &(term, end) in &ends[..shared.unwrap_or(0)] {
                    let known_end = known_ends.entry(term).or_default();
                    *known_end = end.max(*known_end);
                }
            }
            if known_ends == previous_ends {
                return known_ends;
            }
        }
    }
}
