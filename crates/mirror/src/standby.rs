//! Follows the assignments of a leader of release 0.1 or 0.2, during a rolling upgrade.
//!
//! Such a leader supplies only some holders, and replaces one only with a replica that reports as a
//! standby. A standby keeps its files, because a leader of a later release needs every replica.

use crate::message::Assignment;

/// See the module documentation.
#[derive(Default)]
pub struct StandbyState {
    /// The term and sequence of the newest assignment.
    assignment_id: (u64, u64),
    /// The term whose leader has removed this replica from its holders.
    removal_term: Option<u64>,
}

impl StandbyState {
    pub fn apply_assignment(&mut self, assignment: &Assignment, replica: u8) {
        let id = (assignment.term, assignment.sequence);
        if id <= self.assignment_id {
            return;
        }
        self.assignment_id = id;
        if assignment.holders.contains(&replica) {
            self.removal_term = None;
        } else if assignment.removed.contains(&replica) {
            self.removal_term = Some(assignment.term);
        }
    }

    pub fn is_standby(&self, term: u64) -> bool {
        self.removal_term == Some(term)
    }
}
