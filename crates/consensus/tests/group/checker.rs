//! The safety properties, checked on everything that members report.

use std::collections::BTreeMap;

use zledger_consensus::Entry;

#[derive(Debug, PartialEq, Eq)]
pub enum Violation {
    CommittedEntryChanged { index: u64 },
    TwoLeaders { term: u64 },
    StaleRead { granted_index: u64, committed_index: u64 },
}

#[derive(Default)]
pub struct Checker {
    /// Every entry that any member has applied.
    pub committed: Vec<Entry>,
    /// The incarnation that led each term.
    pub leaders: BTreeMap<u64, u64>,
    pub read_count: u64,
    /// The first violation.
    pub violation: Option<Violation>,
}

impl Checker {
    pub fn check_applied(&mut self, entry: Entry) {
        match self.committed.get(entry.index as usize - 1) {
            None => self.committed.push(entry),
            Some(committed) if *committed == entry => {}
            Some(_) => self.report(Violation::CommittedEntryChanged { index: entry.index }),
        }
    }

    pub fn check_leader(&mut self, term: u64, incarnation: u64) {
        if *self.leaders.entry(term).or_insert(incarnation) != incarnation {
            self.report(Violation::TwoLeaders { term });
        }
    }

    /// `committed_index` is the highest index applied anywhere when the read was requested.
    pub fn check_read(&mut self, granted_index: u64, committed_index: u64) {
        self.read_count += 1;
        if granted_index < committed_index {
            self.report(Violation::StaleRead { granted_index, committed_index });
        }
    }

    pub fn report_conflict(&mut self, index: u64) {
        self.report(Violation::CommittedEntryChanged { index });
    }

    fn report(&mut self, violation: Violation) {
        self.violation.get_or_insert(violation);
    }
}
