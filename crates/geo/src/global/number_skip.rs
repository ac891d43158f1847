//! Skips the checkpoint numbers that a lost majority of the regions may have published.
//!
//! Such a majority can have committed entries of which no copy is left, so neither the end of the
//! longest log nor its uncommitted entries are known to be the last word on their numbers. Before
//! a candidate counts any promise, it therefore drops its uncommitted entries, and moves to a term
//! whose entries are [placeholders](Checkpoint::is_placeholder) up to a number that the lost log
//! cannot have reached. The quorum is unanimous, so the winner has every surviving checkpoint.

use std::io;

use zledger_consensus::Promise;
use zledger_types::{Checkpoint, get_unix_ms};

use super::CHECKPOINT_INTERVAL_MS;
use crate::GatewayStore;

/// A leader proposes one entry in each interval. Each election adds two, and takes two intervals.
const MAX_ENTRIES_PER_INTERVAL: u64 = 2;
/// Covers the differences between the regions' clocks, and a burst of elections.
const MARGIN_COUNT: u64 = 64;
/// The placeholders that a leader proposes ahead of its commit index. They fit in one message.
pub(super) const MAX_UNCOMMITTED_PLACEHOLDERS: u64 = 768;

/// This member's move to a term that skips numbers.
#[derive(Clone, Copy)]
pub(super) struct NumberSkip {
    /// The term that it moved to.
    pub term: u64,
    /// The end of its log then.
    pub last_index: u64,
    /// The term in which it was elected since.
    pub leader_term: Option<u64>,
}

impl NumberSkip {
    /// Returns whether `promise` may count for this member, whose log ends at `last_index`. A log
    /// that has grown under another leader may have been followed by a new loss.
    pub fn admit_promise(&mut self, promise: Promise, last_index: u64) -> bool {
        match promise {
            Promise::Vote { term, is_pre_vote, .. } => {
                let is_admitted = term > self.term && last_index == self.last_index;
                if is_admitted && !is_pre_vote {
                    self.leader_term = Some(term);
                }
                is_admitted || self.leader_term == Some(term)
            }
            Promise::Entries { term, .. } => self.leader_term == Some(term),
        }
    }
}

/// Returns the lowest term that skips every number which a log can have reached by `unix_ms`, if its
/// checkpoints include `latest`, and the ledger was created at `creation_time_ms`.
pub(super) fn compute_skip_term(
    latest: Option<&Checkpoint>,
    (creation_time_ms, unix_ms): (u64, u64),
    store: &impl GatewayStore,
) -> io::Result<u64> {
    let (number, time_ms) = latest.map_or((0, 0), |it| (it.number, it.time_ms));
    // Placeholders repeat the time. Counting from the last would lengthen an interrupted skip.
    let mut numbers = 1..number;
    while latest.is_some_and(Checkpoint::is_placeholder) && !numbers.is_empty() {
        let middle = numbers.start.midpoint(numbers.end);
        match store.read_checkpoint(middle)?.time_ms < time_ms {
            true => numbers.start = middle + 1,
            false => numbers.end = middle,
        }
    }
    let elapsed_ms = unix_ms.saturating_sub(get_unix_ms(time_ms).max(creation_time_ms));
    let lost_count = MAX_ENTRIES_PER_INTERVAL * elapsed_ms.div_ceil(CHECKPOINT_INTERVAL_MS);
    Ok((number.max(numbers.end + lost_count) + MARGIN_COUNT) << Checkpoint::SKIPPED_NUMBER_SHIFT)
}
