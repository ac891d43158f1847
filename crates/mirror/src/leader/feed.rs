//! Advances the mirror replicas' copies of one origin to a target head.
//!
//! A mirror replica gets its changes from the first source that has them: the leader's buffer, the
//! origin's buffer, a third region's buffer if the origin does not reply, and last a scan. While
//! the origin is cut off, a third region answers that scan from its mirror.

use std::collections::{BTreeMap, VecDeque};

use zledger_types::{PriorityClass, RegionId};

use super::Context;
use super::scan_receiver::{Relay, ScanReceiver};
use crate::change_buffer::Delta;
use crate::message::{MirrorReplicaMessage, OriginStatus, RegionMessage, SessionId};
use crate::target::TargetHead;

const DELTA_RETRANSMISSION_TIMEOUT_MS: u64 = 500;
const PULL_TIMEOUT_MS: u64 = 1000;
/// An unanswered pull is probed after this long, so that its loss is known by its timeout.
const PROBE_DELAY_MS: u64 = PULL_TIMEOUT_MS / 2;
/// The interval between pulls while a replay has priority.
const DEFERRED_PULL_INTERVAL_MS: u64 = 3000;

/// A height whose successor is not in the leader's buffer.
#[derive(Default)]
struct Gap {
    pulled_at_ms: Option<u64>,
    /// The origin's buffer does not have the successor either.
    needs_scan: bool,
    /// A third region's buffer does not have it.
    needs_relayed_scan: bool,
}

/// See the module documentation.
pub struct Feed {
    origin: RegionId,
    gaps: BTreeMap<u64, Gap>,
    /// The time of each pull whose reply may still arrive, by region and `since_height`.
    pending_pulls: BTreeMap<(RegionId, u64), u64>,
    next_deferred_pull_at_ms: u64,
    /// The third regions that have replied without deltas, in the order in which they get a scan.
    relays: VecDeque<RegionId>,
    /// For each mirror replica, the `since_height` and the time of the last delta.
    sent_deltas: BTreeMap<u8, (u64, u64)>,
    /// A mirror replica takes part in at most one.
    pub scans: BTreeMap<SessionId, ScanReceiver>,
}

impl Feed {
    pub fn new(origin: RegionId) -> Self {
        Self {
            origin,
            gaps: BTreeMap::new(),
            pending_pulls: BTreeMap::new(),
            next_deferred_pull_at_ms: 0,
            relays: VecDeque::new(),
            sent_deltas: BTreeMap::new(),
            scans: BTreeMap::new(),
        }
    }

    pub fn handle_status(&mut self, now_ms: u64, mirror_replica: u8, status: OriginStatus) {
        self.scans.values_mut().for_each(|scan| scan.handle_status(now_ms, mirror_replica, status));
    }

    pub fn handle_pull_reply(
        &mut self,
        context: &mut Context,
        from: RegionId,
        since_height: u64,
        deltas: Vec<Delta>,
    ) {
        self.pending_pulls.remove(&(from, since_height));
        let buffer = &mut context.buffers[self.origin.index()];
        deltas.into_iter().for_each(|delta| buffer.insert(delta));
        if let Some(gap) = self.gaps.get_mut(&since_height)
            && !buffer.has_successor(since_height)
        {
            if from == self.origin {
                gap.needs_scan = true;
            } else {
                gap.needs_relayed_scan = true;
                if !self.relays.contains(&from) {
                    self.relays.push_back(from);
                }
            }
        }
    }

    pub fn has_background_work(&self) -> bool {
        !self.scans.is_empty() || self.gaps.values().any(|gap| gap.needs_scan)
    }

    /// `heights` maps each responsive mirror replica to its height. `needs_relay` allows scans from third
    /// regions.
    pub fn poll(
        &mut self,
        context: &mut Context,
        head: TargetHead,
        mut heights: BTreeMap<u8, u64>,
        needs_relay: bool,
        session_ids: &mut SessionId,
    ) {
        self.scans.retain(|_, scan| scan.poll(context.now_ms, needs_relay, context.outbox));
        self.remove_lost_pulls(context);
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
            let max_relayed_height = needs_relay.then_some(head.height);
            self.start_scan_if_needed(context.now_ms, uncovered, max_relayed_height, session_ids);
        }
    }

    /// The reply to a probe shows that the link works now. A flapping one may fail again before the
    /// next timeout, so a pull that the origin has missed is repeated at once.
    fn remove_lost_pulls(&mut self, context: &mut Context) {
        self.pending_pulls.retain(|&(region, since_height), &mut at_ms| {
            let is_lost = context.now_ms >= at_ms + PROBE_DELAY_MS
                && context.poll_is_drained(region, PriorityClass::Control, at_ms);
            if is_lost
                && region == self.origin
                && let Some(gap) = self.gaps.get_mut(&since_height)
            {
                gap.pulled_at_ms = None;
            }
            !is_lost
        });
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
        let may_relay = is_retry && context.has_linked_pushes;
        for region in context.config.iter_origins().filter(|&region| may_relay || region == origin)
        {
            // A further reply would only wait behind the overdue one.
            let mut pending = self.pending_pulls.range((region, 0)..=(region, u64::MAX));
            if pending.any(|(_, at_ms)| now_ms >= at_ms + PULL_TIMEOUT_MS) {
                continue;
            }
            self.pending_pulls.insert((region, since_height), now_ms);
            let message = RegionMessage::Pull { origin, since_height, max_height };
            context.outbox.send_to_region(region, PriorityClass::Control, message);
        }
    }

    /// Empty mirror replicas never share a scan with others, which would then wait for every account.
    fn start_scan_if_needed(
        &mut self,
        now_ms: u64,
        mut heights: BTreeMap<u8, u64>,
        max_relayed_height: Option<u64>,
        session_ids: &mut SessionId,
    ) {
        let Some((gap_height, relay)) = self.select_scan(max_relayed_height) else { return };
        heights.retain(|_, height| *height <= gap_height && (*height == 0) == (gap_height == 0));
        let id = session_ids.allocate_next();
        self.scans.insert(id, ScanReceiver::new(now_ms, self.origin, relay, id, &heights));
    }

    /// Returns the height of the gap to scan, and the third region to ask instead of the origin.
    fn select_scan(&mut self, max_relayed_height: Option<u64>) -> Option<(u64, Option<Relay>)> {
        if let Some((&height, _)) = self.gaps.iter().rfind(|(_, gap)| gap.needs_scan) {
            return Some((height, None));
        }
        let max_height = max_relayed_height?;
        let (&height, _) = self.gaps.iter().rfind(|(_, gap)| gap.needs_relayed_scan)?;
        Some((height, Some(Relay { region: self.relays.pop_front()?, max_height })))
    }
}
