//! Chooses the checkpoint that the mirror replicas are to reach, and proposes it once a majority of the
//! voters has it. After any minority's crash, some replica then still serves it.
//!
//! A mirror replica can only pin a checkpoint at which it stops, so the leader gives all of them the same
//! target, and keeps it until it is readable or evidently out of reach.

use std::collections::BTreeMap;

use zledger_types::view::RegionView;
use zledger_types::{Control, RegionId};

use super::Context;
use super::feed::Feed;
use crate::message::{MirrorReplicaMessage, MirrorReplicaStatus, SessionId};
use crate::target::Target;
use crate::{MirrorConfig, MirrorOutput};

/// A mirror replica is unresponsive after this long without a status.
const REPORT_TIMEOUT_MS: u64 = 2000;
/// Bounds the rate of the mirror replicas' commits.
const MIN_TARGET_INTERVAL_MS: u64 = 700;
/// A target may be unreachable, such as after a scan at a later height.
const TARGET_TIMEOUT_MS: u64 = 2500;
const TARGET_RETRANSMISSION_TIMEOUT_MS: u64 = 250;
/// An origin whose head is the same in this many checkpoints is cut off.
const CUT_OFF_CHECKPOINT_COUNT: u64 = 10;

struct MirrorReplicaProgress {
    status: MirrorReplicaStatus,
    heard_at_ms: u64,
    send_target_at_ms: u64,
}

/// See the module documentation.
pub struct Coordinator {
    mirror_replicas: BTreeMap<u8, MirrorReplicaProgress>,
    target: Option<Target>,
    targeted_at_ms: u64,
    proposed_number: u64,
    scan_ids: SessionId,
    /// For each region, its height in the last target and the first target with that height.
    head_ages: BTreeMap<usize, (u64, u64)>,
    pub feeds: BTreeMap<RegionId, Feed>,
}

impl Coordinator {
    pub fn new(config: &MirrorConfig, term: u64) -> Self {
        Self {
            mirror_replicas: BTreeMap::new(),
            target: None,
            targeted_at_ms: 0,
            proposed_number: 0,
            scan_ids: SessionId { term, sequence: 0 },
            head_ages: BTreeMap::new(),
            feeds: config.iter_origins().map(|origin| (origin, Feed::new(origin))).collect(),
        }
    }

    /// `status` must have one origin per region.
    pub fn handle_status(&mut self, now_ms: u64, mirror_replica: u8, status: MirrorReplicaStatus) {
        for (origin, feed) in &mut self.feeds {
            feed.handle_status(now_ms, mirror_replica, status.origins[origin.index()]);
        }
        let send_target_at_ms =
            self.mirror_replicas.get(&mirror_replica).map_or(0, |old| old.send_target_at_ms);
        let progress = MirrorReplicaProgress { status, heard_at_ms: now_ms, send_target_at_ms };
        self.mirror_replicas.insert(mirror_replica, progress);
    }

    pub fn poll(&mut self, context: &mut Context, view: &RegionView) {
        let now_ms = context.now_ms;
        self.mirror_replicas
            .retain(|_, progress| now_ms < progress.heard_at_ms + REPORT_TIMEOUT_MS);
        self.propose_if_durable(context, view);
        self.update_target(now_ms, view);
        let Some(target) = &self.target else { return };
        for (&mirror_replica, progress) in &mut self.mirror_replicas {
            let has_target = progress.status.target_number == target.number;
            if !has_target && now_ms >= progress.send_target_at_ms {
                progress.send_target_at_ms = now_ms + TARGET_RETRANSMISSION_TIMEOUT_MS;
                context.outbox.send_to_mirror_replica(
                    mirror_replica,
                    MirrorReplicaMessage::Target(target.clone()),
                );
            }
        }
        for (origin, feed) in &mut self.feeds {
            let Some(head) = target.heads[origin.index()] else {
                *feed = Feed::new(*origin);
                continue;
            };
            let heights: BTreeMap<_, _> = (self.mirror_replicas.iter())
                .map(|(&mirror_replica, progress)| {
                    (mirror_replica, progress.status.origins[origin.index()].height)
                })
                .collect();
            // Once a majority has the head, it becomes readable and the others copy it locally.
            let members = view.membership.get_current();
            let voter_heights = members.list_voters().filter_map(|voter| heights.get(&voter));
            let reached_count = voter_heights.filter(|&&it| it >= head.accounts_height).count();
            let needs_relay = head.is_optional && reached_count < members.get_majority();
            feed.poll(context, head, heights, needs_relay, &mut self.scan_ids);
        }
    }

    fn propose_if_durable(&mut self, context: &mut Context, view: &RegionView) {
        let members = view.membership.get_current();
        let majority = members.get_majority();
        let iter_numbers = || {
            let mirror_replicas =
                members.list_voters().filter_map(|voter| self.mirror_replicas.get(&voter));
            mirror_replicas.flat_map(|mirror_replica| &mirror_replica.status.checkpoints)
        };
        let durable = iter_numbers()
            .filter(|&&number| number > self.proposed_number.max(view.readable_checkpoint))
            .filter(|&number| iter_numbers().filter(|&other| other == number).count() >= majority);
        if let Some(&number) = durable.max() {
            self.proposed_number = number;
            context.outbox.0.push(MirrorOutput::Propose(Control::SetReadableCheckpoint(number)));
        }
    }

    fn update_target(&mut self, now_ms: u64, view: &RegionView) {
        let latest = view.global.latest_checkpoint.as_ref().filter(|it| !it.is_placeholder());
        let Some(latest) = latest else { return };
        let is_due = self.target.as_ref().is_none_or(|target| {
            let is_readable = view.readable_checkpoint >= target.number;
            let interval_ms = if is_readable { MIN_TARGET_INTERVAL_MS } else { TARGET_TIMEOUT_MS };
            latest.number > target.number && now_ms >= self.targeted_at_ms + interval_ms
        });
        if is_due {
            let mut target = Target::new(latest, view);
            self.mark_cut_off_origins(&mut target);
            (self.target, self.targeted_at_ms) = (Some(target), now_ms);
        }
    }

    /// A cut-off origin cannot answer a scan, so mirror replicas that have all lost it must not wait for it.
    fn mark_cut_off_origins(&mut self, target: &mut Target) {
        for (origin, head) in target.heads.iter_mut().enumerate() {
            let Some(head) = head else { continue };
            let age = self.head_ages.entry(origin).or_insert((head.height, target.number));
            if age.0 != head.height {
                *age = (head.height, target.number);
            }
            head.is_optional = target.number - age.1 >= CUT_OFF_CHECKPOINT_COUNT;
        }
    }
}
