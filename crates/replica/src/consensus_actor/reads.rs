//! Linearizable reads that wait for their ReadIndex grant, and then for the log to reach it.

use std::collections::VecDeque;

use zledger_consensus::ReadGrant;

use crate::executor::Query;

struct Read {
    id: u64,
    granted_index: Option<u64>,
    deadline_us: u64,
    query: Query,
}

/// Ordered by id, with the granted reads first.
#[derive(Default)]
pub(super) struct Reads {
    reads: VecDeque<Read>,
    last_id: u64,
}

impl Reads {
    /// Returns the read's id.
    pub fn insert(&mut self, query: Query, deadline_us: u64) -> u64 {
        self.last_id += 1;
        self.reads.push_back(Read { id: self.last_id, granted_index: None, deadline_us, query });
        self.last_id
    }

    pub fn handle_grant(&mut self, grant: ReadGrant) {
        let granted_count = self.reads.partition_point(|read| read.granted_index.is_some());
        for read in
            self.reads.range_mut(granted_count..).take_while(|read| read.id <= grant.read_id)
        {
            read.granted_index = Some(grant.index);
        }
    }

    /// Returns whether the oldest read may run on the state at `height`.
    pub fn is_ready(&self, height: u64) -> bool {
        self.reads.front().and_then(|read| read.granted_index).is_some_and(|index| index <= height)
    }

    /// Removes the reads that may run on the state at `height`.
    pub fn take_ready(&mut self, height: u64) -> impl Iterator<Item = Query> {
        std::iter::from_fn(move || {
            self.is_ready(height).then(|| self.reads.pop_front()).flatten().map(|read| read.query)
        })
    }

    /// Drops the expired queries, which cancels their replies.
    pub fn drop_expired(&mut self, now_us: u64) {
        self.reads.retain(|read| read.deadline_us > now_us);
    }
}
