//! Answers pulls from the buffers of recent changes.
//!
//! A requester pulls the next deltas only after it has applied a reply, so a long gap takes a round
//! trip for each reply. Replies therefore grow while each is quickly followed by the next pull. They
//! stay small on a narrow or flapping link, which might never deliver a large one.

use std::collections::BTreeMap;

use zledger_types::{PriorityClass, RegionId};

use super::{Context, MAX_CONTROL_CLASS_BYTES};
use crate::change_buffer::Delta;
use crate::chunk::MAX_CHUNK_ACCOUNTS;
use crate::message::RegionMessage;

/// The limit doubles if the next pull comes within this time of a reply, and else halves.
const MAX_GROWTH_INTERVAL_MS: u64 = 750;
/// Leaves room for the envelope in a message of 4 MiB.
const MAX_REPLY_BYTES: usize = 3 << 20;
const MAX_REPLY_ACCOUNTS: usize = 16 * MAX_CHUNK_ACCOUNTS;

/// A reply that ended below the requested height.
struct PartialReply {
    height: u64,
    sent_at_ms: u64,
    max_account_count: usize,
}

/// By requester and origin.
#[derive(Default)]
pub struct PullResponder(BTreeMap<(RegionId, RegionId), PartialReply>);

impl PullResponder {
    pub fn respond_to_pull(
        &mut self,
        context: &mut Context,
        (requester, origin): (RegionId, RegionId),
        since_height: u64,
        max_height: u64,
    ) {
        let (key, now_ms) = ((requester, origin), context.now_ms);
        let Some(buffer) = context.buffers.get(origin.index()) else { return };
        let max_account_count = match self.0.get(&key).filter(|it| it.height == since_height) {
            Some(last) if now_ms <= last.sent_at_ms + MAX_GROWTH_INTERVAL_MS => {
                MAX_REPLY_ACCOUNTS.min(2 * last.max_account_count)
            }
            Some(last) => MAX_CHUNK_ACCOUNTS.max(last.max_account_count / 2),
            None => MAX_CHUNK_ACCOUNTS,
        };
        let (mut deltas, mut byte_count) = (Vec::<Delta>::new(), 0);
        for delta in buffer.get_chain(since_height, max_height, max_account_count) {
            if byte_count + delta.get_byte_count() > MAX_REPLY_BYTES {
                break;
            }
            byte_count += delta.get_byte_count();
            deltas.push(delta.clone());
        }
        // A probe has no deltas, and leaves the limit as it is.
        if let Some(&Delta { height, .. }) = deltas.last() {
            match height < max_height && buffer.has_successor(height) {
                true => self
                    .0
                    .insert(key, PartialReply { height, sent_at_ms: now_ms, max_account_count }),
                false => self.0.remove(&key),
            };
        }
        // An empty reply answers a probe or starts a scan. Neither may overtake queued data.
        let is_small = (1..=MAX_CONTROL_CLASS_BYTES).contains(&byte_count);
        let priority_class =
            if is_small { PriorityClass::Control } else { PriorityClass::Background };
        let message = RegionMessage::PullReply { origin, since_height, deltas };
        context.outbox.send_to_region(requester, priority_class, message);
    }
}
