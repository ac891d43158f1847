//! Chooses the checkpoint that the holders are to reach, and proposes it once a majority has it.
//!
//! A holder can only pin a checkpoint at which it stops, so the leader gives all of them the same
//! target, and keeps it until it is readable or evidently out of reach.

use std::collections::BTreeMap;

use zledger_types::{Control, RegionId, RegionView};

use super::Context;
use super::feed::Feed;
use crate::message::{HolderMessage, HolderStatus, SessionId};
use crate::target::Target;
use crate::{MirrorConfig, MirrorOutput};

/// Bounds the rate of the holders' commits.
const MIN_TARGET_INTERVAL_MS: u64 = 700;
/// A target may be unreachable, such as after a scan at a later height.
const TARGET_TIMEOUT_MS: u64 = 2500;
const TARGET_RETRANSMISSION_TIMEOUT_MS: u64 = 250;
/// A holder is sent nothing new after this long without a status.
const HOLDER_TIMEOUT_MS: u64 = 2000;

struct HolderProgress {
    status: HolderStatus,
    heard_at_ms: u64,
    send_target_at_ms: u64,
}

/// See the module documentation.
pub struct Coordinator {
    holders: BTreeMap<u8, HolderProgress>,
    target: Option<Target>,
    targeted_at_ms: u64,
    proposed_number: u64,
    scan_ids: SessionId,
    pub feeds: BTreeMap<RegionId, Feed>,
}

impl Coordinator {
    pub fn new(config: &MirrorConfig, term: u64) -> Self {
        Self {
            holders: BTreeMap::new(),
            target: None,
            targeted_at_ms: 0,
            proposed_number: 0,
            scan_ids: SessionId { term, sequence: 0 },
            feeds: config.iter_origins().map(|origin| (origin, Feed::new(origin))).collect(),
        }
    }

    /// `status` must have one origin per region.
    pub fn handle_status(&mut self, now_ms: u64, holder: u8, status: HolderStatus) {
        for (origin, feed) in &mut self.feeds {
            feed.handle_status(now_ms, holder, status.origins[origin.index()]);
        }
        let send_target_at_ms = self.holders.get(&holder).map_or(0, |old| old.send_target_at_ms);
        let progress = HolderProgress { status, heard_at_ms: now_ms, send_target_at_ms };
        self.holders.insert(holder, progress);
    }

    pub fn poll(&mut self, context: &mut Context, view: &RegionView) {
        let now_ms = context.now_ms;
        self.holders.retain(|_, progress| now_ms < progress.heard_at_ms + HOLDER_TIMEOUT_MS);
        self.propose_if_durable(context, view.readable_checkpoint);
        self.update_target(now_ms, view);
        let Some(target) = &self.target else { return };
        for (&holder, progress) in &mut self.holders {
            let has_target = progress.status.target_number == target.number;
            if !has_target && now_ms >= progress.send_target_at_ms {
                progress.send_target_at_ms = now_ms + TARGET_RETRANSMISSION_TIMEOUT_MS;
                context.outbox.send_to_holder(holder, HolderMessage::Target(target.clone()));
            }
        }
        for (origin, feed) in &mut self.feeds {
            let Some(head) = target.heads[origin.index()] else {
                *feed = Feed::new(*origin);
                continue;
            };
            let heights = (self.holders.iter()).map(|(&holder, progress)| {
                (holder, progress.status.origins[origin.index()].height)
            });
            feed.poll(context, head, heights.collect(), &mut self.scan_ids);
        }
    }

    fn propose_if_durable(&mut self, context: &mut Context, readable_checkpoint: u64) {
        let majority = usize::from(context.config.holder_count / 2 + 1);
        let iter_numbers = || self.holders.values().flat_map(|holder| &holder.status.checkpoints);
        let durable = iter_numbers()
            .filter(|&&number| number > self.proposed_number.max(readable_checkpoint))
            .filter(|&number| iter_numbers().filter(|&other| other == number).count() >= majority);
        if let Some(&number) = durable.max() {
            self.proposed_number = number;
            context.outbox.0.push(MirrorOutput::Propose(Control::SetReadableCheckpoint(number)));
        }
    }

    fn update_target(&mut self, now_ms: u64, view: &RegionView) {
        let Some(latest) = &view.global.latest_checkpoint else { return };
        let is_due = self.target.as_ref().is_none_or(|target| {
            let is_readable = view.readable_checkpoint >= target.number;
            let interval_ms = if is_readable { MIN_TARGET_INTERVAL_MS } else { TARGET_TIMEOUT_MS };
            latest.number > target.number && now_ms >= self.targeted_at_ms + interval_ms
        });
        if is_due {
            self.target = Some(Target::new(latest, view));
            self.targeted_at_ms = now_ms;
        }
    }
}
