//! Advances the holders' copies of one origin to a target head.
//!
//! A holder gets its changes from the first source that has them: the leader's buffer, the
//! origin's buffer, a third region's buffer if the origin does not reply, and last a scan.

use std::collections::BTreeMap;

use zledger_types::{PriorityClass, RegionId};

use super::Context;
use super::scan_receiver::ScanReceiver;
use crate::change_buffer::Delta;
use crate::message::{MirrorReplicaMessage, OriginStatus, RegionMessage, SessionId};
use crate::target::TargetHead;

const DELTA_RETRANSMISSION_TIMEOUT_MS: u64 = 500;
const PULL_TIMEOUT_MS: u64 = 1000;
/// The interval between pulls while a replay has priority.
const DEFERRED_PULL_INTERVAL_MS: u64 = 3000;

/// A height whose successor is not in the leader's buffer.
#[derive(Default)]
struct Gap {
    pulled_at_ms: Option<u64>,
    /// The origin's buffer does not have the successor either.
    needs_scan: bool,
}

/// See the module documentation.
pub struct Feed {
    origin: RegionId,
    gaps: BTreeMap<u64, Gap>,
    next_deferred_pull_at_ms: u64,
    /// For each holder, the `since_height` and the time of the last delta.
    sent_deltas: BTreeMap<u8, (u64, u64)>,
    /// A holder takes part in at most one.
    pub scans: BTreeMap<SessionId, ScanReceiver>,
}

impl Feed {
    pub fn new(origin: RegionId) -> Self {
        Self {
            origin,
            gaps: BTreeMap::new(),
            next_deferred_pull_at_ms: 0,
            sent_deltas: BTreeMap::new(),
            scans: BTreeMap::new(),
        }
    }

    pub fn handle_status(&mut self, now_ms: u64, mirror_replica: u8, status: OriginStatus) {
        self.scans.values_mut().for_each(|scan| scan.handle_status(now_ms, mirror_replica, status));
    }

    /// Records that a pull from the origin did not give the successor of `since_height`.
    pub fn handle_origin_miss(&mut self, since_height: u64) {
        if let Some(gap) = self.gaps.get_mut(&since_height) {
            gap.needs_scan = true;
        }
    }

    pub fn has_background_work(&self) -> bool {
        !self.scans.is_empty() || self.gaps.values().any(|gap| gap.needs_scan)
    }

    /// `heights` maps each responsive holder to its height.
    pub fn poll(
        &mut self,
        context: &mut Context,
        head: TargetHead,
        mut heights: BTreeMap<u8, u64>,
        session_ids: &mut SessionId,
    ) {
        self.scans.retain(|_, scan| scan.poll(context.now_ms, context.outbox));
        heights.retain(|&mirror_replica, &mut height| {
            height < head.accounts_height
                && !self.scans.values().any(|s| s.has_mirror_replica(mirror_replica))
        });
        let buffer = &context.buffers[self.origin.index()];
        let (covered, uncovered) =
            heights.into_iter().partition(|&(_, height)| buffer.has_successor(height));
        self.send_deltas(context, head, &covered);
        self.gaps.retain(|height, _| uncovered.values().any(|other| other == height));
        for &height in uncovered.values() {
            self.pull_if_due(context, head, height);
        }
        if !context.should_defer {
            self.start_scan_if_needed(context.now_ms, uncovered, session_ids);
        }
    }

    fn send_deltas(
        &mut self,
        context: &mut Context,
        head: TargetHead,
        heights: &BTreeMap<u8, u64>,
    ) {
        let origin = self.origin;
        let mut cached: Option<Delta> = None;
        for (&mirror_replica, &height) in heights {
            let is_in_flight =
                self.sent_deltas.get(&mirror_replica).is_some_and(|&(since, at_ms)| {
                    since == height && context.now_ms < at_ms + DELTA_RETRANSMISSION_TIMEOUT_MS
                });
            if is_in_flight {
                continue;
            }
            self.sent_deltas.insert(mirror_replica, (height, context.now_ms));
            cached = cached.filter(|delta| delta.since_height == height).or_else(|| {
                (context.buffers[origin.index()].coalesce_chain(height, head.accounts_height))
                    .inspect_err(|error| tracing::warn!(%error, %origin, "cannot coalesce changes"))
                    .ok()?
            });
            if let Some(delta) = cached.clone() {
                context.outbox.send_to_mirror_replica(
                    mirror_replica,
                    MirrorReplicaMessage::Delta { origin, delta },
                );
            }
        }
    }

    fn pull_if_due(&mut self, context: &mut Context, head: TargetHead, since_height: u64) {
        let (origin, now_ms) = (self.origin, context.now_ms);
        let gap = self.gaps.entry(since_height).or_default();
        let is_in_flight = gap.pulled_at_ms.is_some_and(|at_ms| now_ms < at_ms + PULL_TIMEOUT_MS);
        if is_in_flight || (context.should_defer && now_ms < self.next_deferred_pull_at_ms) {
            return;
        }
        self.next_deferred_pull_at_ms = now_ms + DEFERRED_PULL_INTERVAL_MS;
        let is_retry = gap.pulled_at_ms.replace(now_ms).is_some();
        // Pulling past the end of this gap fills later gaps in the same round trip.
        let max_height = head.accounts_height;
        for region in context.config.iter_origins().filter(|&region| is_retry || region == origin) {
            let message = RegionMessage::Pull { origin, since_height, max_height };
            context.outbox.send_to_region(region, PriorityClass::Control, message);
        }
    }

    /// Empty holders never share a scan with others, which would then wait for every account.
    fn start_scan_if_needed(
        &mut self,
        now_ms: u64,
        mut heights: BTreeMap<u8, u64>,
        session_ids: &mut SessionId,
    ) {
        let Some((&gap_height, _)) = self.gaps.iter().rfind(|(_, gap)| gap.needs_scan) else {
            return;
        };
        heights.retain(|_, height| *height <= gap_height && (*height == 0) == (gap_height == 0));
        let id = session_ids.allocate_next();
        self.scans.insert(id, ScanReceiver::new(now_ms, self.origin, id, &heights));
    }
}
