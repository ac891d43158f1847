//! Chooses the replicas that hold mirrors.
//!
//! The choice needs no agreement: the readable checkpoint is replicated state, and any replica that
//! has pinned it answers exactly. So each leader derives the holders from the replicas' reports. It
//! replaces a holder that stays silent, and removes the least useful one when there are too many.

use std::collections::BTreeMap;

use crate::message::{Assignment, HolderStatus, Outbox};

/// A replica is unresponsive after this long without a report.
pub const REPORT_TIMEOUT_MS: u64 = 2000;
/// A replacement costs a scan of every origin, so it waits for longer than a restart takes.
const REPLACEMENT_DELAY_MS: u64 = 120_000;
/// The same while the responsive holders are too few to advance the readable checkpoint.
const URGENT_REPLACEMENT_DELAY_MS: u64 = 10_000;
const BROADCAST_INTERVAL_MS: u64 = 1000;

struct Report {
    /// The pinned checkpoints, or `None` if the replica is no holder.
    checkpoints: Option<Vec<u64>>,
    heard_at_ms: u64,
}

/// See the module documentation.
pub struct HolderAssigner {
    holder_count: usize,
    /// Of the responsive replicas.
    reports: BTreeMap<u8, Report>,
    /// Since when the holders have been too few, and since when too few for a majority.
    shortage_since_ms: [Option<u64>; 2],
    assignment: Assignment,
    next_broadcast_ms: u64,
}

impl HolderAssigner {
    pub fn new(holder_count: u8, term: u64) -> Self {
        Self {
            holder_count: holder_count.into(),
            reports: BTreeMap::new(),
            shortage_since_ms: [None; 2],
            assignment: Assignment { term, ..Assignment::default() },
            next_broadcast_ms: 0,
        }
    }

    pub fn handle_report(&mut self, now_ms: u64, replica: u8, status: Option<&HolderStatus>) {
        let checkpoints = status.map(|status| status.checkpoints.clone());
        self.reports.insert(replica, Report { checkpoints, heard_at_ms: now_ms });
    }

    pub fn is_holder(&self, replica: u8) -> bool {
        self.assignment.holders.contains(&replica)
    }

    /// Updates the assignment, and sends it to the responsive replicas if it changed or is due again.
    pub fn poll(&mut self, now_ms: u64, readable_checkpoint: u64, outbox: &mut Outbox) {
        self.reports.retain(|_, report| now_ms < report.heard_at_ms + REPORT_TIMEOUT_MS);
        let (holders, removed) = self.choose_holders(now_ms, readable_checkpoint);
        let assignment = &mut self.assignment;
        let is_changed = (&holders, &removed) != (&assignment.holders, &assignment.removed);
        if is_changed || now_ms >= self.next_broadcast_ms {
            (assignment.holders, assignment.removed) = (holders, removed);
            assignment.sequence += 1;
            self.next_broadcast_ms = now_ms + BROADCAST_INTERVAL_MS;
            self.reports
                .keys()
                .for_each(|&replica| outbox.send_assignment(replica, assignment.clone()));
        }
    }

    /// Returns the holders and the removed replicas, each in increasing order.
    fn choose_holders(&mut self, now_ms: u64, readable_checkpoint: u64) -> (Vec<u8>, Vec<u8>) {
        // A removal stays until the replica applies it, since the files may be gone already.
        let is_current = |(replica, report): &(&u8, &Report)| {
            report.checkpoints.is_some() || self.assignment.holders.contains(replica)
        };
        let (mut removed, mut holders): (Vec<_>, Vec<_>) = (self.reports.iter())
            .filter(is_current)
            .map(|(&replica, _)| replica)
            .partition(|replica| self.assignment.removed.contains(replica));
        holders.sort_by_key(|replica| {
            let checkpoints = self.reports[replica].checkpoints.as_deref().unwrap_or_default();
            std::cmp::Reverse((checkpoints.contains(&readable_checkpoint), checkpoints.last()))
        });
        removed.extend(holders.drain(self.holder_count.min(holders.len())..));
        if self.is_replacement_due(now_ms, holders.len()) {
            let standbys = self.reports.iter().filter(|(replica, report)| {
                report.checkpoints.is_none() && !holders.contains(replica)
            });
            let standbys = standbys.map(|(&replica, _)| replica);
            let new_holders: Vec<_> = standbys.take(self.holder_count - holders.len()).collect();
            holders.extend(new_holders);
        }
        holders.sort_unstable();
        removed.sort_unstable();
        (holders, removed)
    }

    fn is_replacement_due(&mut self, now_ms: u64, responsive_count: usize) -> bool {
        let levels = [
            (self.holder_count, REPLACEMENT_DELAY_MS),
            (self.holder_count / 2 + 1, URGENT_REPLACEMENT_DELAY_MS),
        ];
        let mut is_due = false;
        for (since_ms, (needed_count, delay_ms)) in self.shortage_since_ms.iter_mut().zip(levels) {
            *since_ms = (responsive_count < needed_count).then(|| since_ms.unwrap_or(now_ms));
            is_due |= since_ms.is_some_and(|since_ms| now_ms >= since_ms + delay_ms);
        }
        is_due
    }
}
