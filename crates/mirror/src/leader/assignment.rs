//! Chooses the replicas that hold mirrors.
//!
//! The choice needs no agreement: the readable checkpoint is replicated state, and any replica that
//! has pinned it answers exactly. So each leader derives the holders from the replicas' reports. It
//! replaces a holder that stays silent, and removes the least useful one when there are too many.

use std::collections::BTreeMap;

use crate::message::{Assignment, MirrorReplicaStatus, Outbox};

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
pub struct MirrorReplicaAssigner {
    mirror_replica_count: usize,
    /// Of the responsive replicas.
    reports: BTreeMap<u8, Report>,
    /// Since when the holders have been too few, and since when too few for a majority.
    shortage_since_ms: [Option<u64>; 2],
    assignment: Assignment,
    next_broadcast_ms: u64,
}

impl MirrorReplicaAssigner {
    pub fn new(mirror_replica_count: u8, term: u64) -> Self {
        Self {
            mirror_replica_count: mirror_replica_count.into(),
            reports: BTreeMap::new(),
            shortage_since_ms: [None; 2],
            assignment: Assignment { term, ..Assignment::default() },
            next_broadcast_ms: 0,
        }
    }

    pub fn handle_report(
        &mut self,
        now_ms: u64,
        replica: u8,
        status: Option<&MirrorReplicaStatus>,
    ) {
        let checkpoints = status.map(|status| status.checkpoints.clone());
        self.reports.insert(replica, Report { checkpoints, heard_at_ms: now_ms });
    }

    pub fn is_mirror_replica(&self, replica: u8) -> bool {
        self.assignment.mirror_replicas.contains(&replica)
    }

    /// Updates the assignment, and sends it to the responsive replicas if it changed or is due again.
    pub fn poll(&mut self, now_ms: u64, readable_checkpoint: u64, outbox: &mut Outbox) {
        self.reports.retain(|_, report| now_ms < report.heard_at_ms + REPORT_TIMEOUT_MS);
        let (mirror_replicas, removed) = self.choose_mirror_replicas(now_ms, readable_checkpoint);
        let assignment = &mut self.assignment;
        let is_changed =
            (&mirror_replicas, &removed) != (&assignment.mirror_replicas, &assignment.removed);
        if is_changed || now_ms >= self.next_broadcast_ms {
            (assignment.mirror_replicas, assignment.removed) = (mirror_replicas, removed);
            assignment.sequence += 1;
            self.next_broadcast_ms = now_ms + BROADCAST_INTERVAL_MS;
            self.reports
                .keys()
                .for_each(|&replica| outbox.send_assignment(replica, assignment.clone()));
        }
    }

    /// Returns the holders and the removed replicas, each in increasing order.
    fn choose_mirror_replicas(
        &mut self,
        now_ms: u64,
        readable_checkpoint: u64,
    ) -> (Vec<u8>, Vec<u8>) {
        // A removal stays until the replica applies it, since the files may be gone already.
        let is_current = |(replica, report): &(&u8, &Report)| {
            report.checkpoints.is_some() || self.assignment.mirror_replicas.contains(replica)
        };
        let (mut removed, mut mirror_replicas): (Vec<_>, Vec<_>) = (self.reports.iter())
            .filter(is_current)
            .map(|(&replica, _)| replica)
            .partition(|replica| self.assignment.removed.contains(replica));
        mirror_replicas.sort_by_key(|replica| {
            let checkpoints = self.reports[replica].checkpoints.as_deref().unwrap_or_default();
            std::cmp::Reverse((checkpoints.contains(&readable_checkpoint), checkpoints.last()))
        });
        removed
            .extend(mirror_replicas.drain(self.mirror_replica_count.min(mirror_replicas.len())..));
        if self.is_replacement_due(now_ms, mirror_replicas.len()) {
            let standbys = self.reports.iter().filter(|(replica, report)| {
                report.checkpoints.is_none() && !mirror_replicas.contains(replica)
            });
            let standbys = standbys.map(|(&replica, _)| replica);
            let new_mirror_replicas: Vec<_> =
                standbys.take(self.mirror_replica_count - mirror_replicas.len()).collect();
            mirror_replicas.extend(new_mirror_replicas);
        }
        mirror_replicas.sort_unstable();
        removed.sort_unstable();
        (mirror_replicas, removed)
    }

    fn is_replacement_due(&mut self, now_ms: u64, responsive_count: usize) -> bool {
        let levels = [
            (self.mirror_replica_count, REPLACEMENT_DELAY_MS),
            (self.mirror_replica_count / 2 + 1, URGENT_REPLACEMENT_DELAY_MS),
        ];
        let mut is_due = false;
        for (since_ms, (needed_count, delay_ms)) in self.shortage_since_ms.iter_mut().zip(levels) {
            *since_ms = (responsive_count < needed_count).then(|| since_ms.unwrap_or(now_ms));
            is_due |= since_ms.is_some_and(|since_ms| now_ms >= since_ms + delay_ms);
        }
        is_due
    }
}
