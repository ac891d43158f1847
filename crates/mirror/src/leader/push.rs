//! Pushes send a seal's changes ahead of its head, so that they are present if an outage follows.
//!
//! A restore of the origin can still discard that seal and reuse its height. The receiver therefore
//! uses or relays a push only once the roots of consecutive pushes link it to a checkpointed head.
//!
//! In an outage that checkpoint can be hours away, and the origin cannot repeat the push. So the
//! leader shares its unconfirmed pushes with the replicas that may succeed it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

use zledger_types::{PriorityClass, RegionId, TreeHead};

use super::{Context, MAX_CONTROL_CLASS_BYTES};
use crate::change_buffer::ChangeBuffer;
use crate::message::{LinkedDelta, RegionMessage};

/// Bounds the pushes ahead of heads and global consensus to about a second at 1 Mbit/s.
const WINDOW_BYTES: usize = 128 << 10;
/// A window with fewer bytes needs no probe yet.
const MIN_PROBED_BYTES: usize = WINDOW_BYTES / 8;
/// The memory for one origin's pushes that await a checkpoint.
const MAX_UNCONFIRMED_BYTES: usize = 4 << 20;
/// The leader sends each replica at most this much of one origin's pushes in each interval.
const MAX_SHARED_BYTES: usize = 128 << 10;
const SHARE_INTERVAL_MS: u64 = 100;
/// A push that is still unconfirmed is shared again after this long, for replicas that restarted.
const RESHARE_DELAY_MS: u64 = 3000;

/// Pushes to one region as much as its link carries. The region pulls the rest.
pub struct PushSender {
    region: RegionId,
    /// The time and size of each push that may still be queued, oldest first.
    window: VecDeque<(u64, usize)>,
    byte_count: usize,
}

impl PushSender {
    pub fn new(region: RegionId) -> Self {
        Self { region, window: VecDeque::new(), byte_count: 0 }
    }

    pub fn push_delta(&mut self, context: &mut Context, linked: &LinkedDelta) {
        let byte_count = linked.delta.get_byte_count();
        if byte_count > MAX_CONTROL_CLASS_BYTES || self.byte_count + byte_count > WINDOW_BYTES {
            return;
        }
        self.window.push_back((context.now_ms, byte_count));
        self.byte_count += byte_count;
        let message = match context.has_linked_pushes {
            true => RegionMessage::LinkedPush(linked.clone()),
            false => RegionMessage::Push(linked.delta.clone()),
        };
        context.outbox.send_to_region(self.region, PriorityClass::Control, message);
    }

    pub fn advance_window(&mut self, context: &mut Context) {
        while self.byte_count >= MIN_PROBED_BYTES
            && let Some((_, byte_count)) = (self.window).pop_front_if(|(at_ms, _)| {
                context.poll_is_drained(self.region, PriorityClass::Control, *at_ms)
            })
        {
            self.byte_count -= byte_count;
        }
    }
}

/// One origin's pushes that no checkpoint has confirmed. The lowest are evicted first.
#[derive(Default)]
pub struct PushReceiver {
    /// With the time from which each is to be shared.
    deltas_by_height: BTreeMap<u64, (LinkedDelta, u64)>,
    byte_count: usize,
    next_share_ms: u64,
}

impl PushReceiver {
    pub fn handle_push(&mut self, linked: LinkedDelta) {
        self.remove_delta(linked.delta.height);
        self.byte_count += linked.delta.get_byte_count();
        self.deltas_by_height.insert(linked.delta.height, (linked, 0));
        while self.byte_count > MAX_UNCONFIRMED_BYTES
            && let Some(&height) = self.deltas_by_height.keys().next()
        {
            self.remove_delta(height);
        }
    }

    /// Moves the deltas that lead to `blocks`, the tree of a checkpointed head, into `buffer`.
    pub fn confirm_deltas(&mut self, blocks: TreeHead, buffer: &mut ChangeBuffer) {
        let (mut height, mut root) = (blocks.size, Some(blocks.root));
        while let Some(linked) = self.remove_delta(height).filter(|it| Some(it.root) == root) {
            (height, root) = (linked.delta.since_height, linked.since_root);
            buffer.insert(linked.delta);
        }
    }

    /// Returns the pushes above `checkpointed_height` that the leader is to share now.
    pub fn poll_shared(&mut self, now_ms: u64, checkpointed_height: u64) -> Vec<LinkedDelta> {
        let (mut shared, mut byte_count) = (Vec::new(), 0);
        if now_ms < self.next_share_ms {
            return shared;
        }
        self.next_share_ms = now_ms + SHARE_INTERVAL_MS;
        let above = (Bound::Excluded(checkpointed_height), Bound::Unbounded);
        for (_, (linked, share_at_ms)) in self.deltas_by_height.range_mut(above) {
            if now_ms >= *share_at_ms && byte_count < MAX_SHARED_BYTES {
                *share_at_ms = now_ms + RESHARE_DELAY_MS;
                byte_count += linked.delta.get_byte_count();
                shared.push(linked.clone());
            }
        }
        shared
    }

    fn remove_delta(&mut self, height: u64) -> Option<LinkedDelta> {
        let (linked, _) = self.deltas_by_height.remove(&height)?;
        self.byte_count -= linked.delta.get_byte_count();
        Some(linked)
    }
}
