//! Sends this region's heads to one peer.

use std::io;
use std::sync::Arc;

use zledger_types::encoding::Format;
use zledger_types::{CertifiedHead, Cut, Head, Now, PrefixProof, PriorityClass, RegionId, Tree};

use super::chain::MAX_UNVERIFIED_COUNT;
use super::window::HeadWindow;
use crate::message::{
    ConsistencyProof, Epoch, HeadCursor, HeadUpdate, Message, TreeSizes, get_tree_sizes, list_trees,
};
use crate::output::Outputs;
use crate::store::get_if_loaded;
use crate::{GatewayOutput, GatewayStore};

/// A head that no channel batch waits for is sent at most this often. One per signing point, with
/// its proofs and signatures, would take about 1 Mbit/s from a drain.
const IDLE_HEAD_INTERVAL_MS: u64 = 250;
/// While the link lags, one head that channel batches wait for is sent per interval. They are late
/// anyway, and on a narrow link the heads would displace them.
///
/// The intervals of all links start together, so that those send the same heads. A relayed head
/// that the direct link has skipped blocks the peer's deliveries for the round trip of its proof.
const LAGGING_HEAD_INTERVAL_MS: u64 = 125;

/// What decides how often heads are sent.
#[derive(Clone, Copy)]
pub(crate) struct LinkLoad {
    /// Whether a new hold would be sent at once.
    pub can_send_holds: bool,
    /// Whether holds in either direction, or heads, take several round trips.
    pub is_lagging: bool,
    /// The round trip of probes, which wait behind no message.
    pub rtt_ms: u64,
}

/// The state of one session's heads.
pub(crate) struct HeadSender {
    region: RegionId,
    peer: RegionId,
    epoch: Epoch,
    /// The peer's verified sizes once it has received all that was sent.
    base_sizes: TreeSizes,
    /// The heads that were sent in this epoch: this region's last, and its dependencies.
    sent: Cut,
    last_send_ms: Option<u64>,
    pub window: HeadWindow,
    /// The height that the peer last reported as verified.
    acknowledged_height: u64,
    /// The heights that the peer wants verified.
    requested_heights: Vec<u64>,
}

impl HeadSender {
    pub fn new(region: RegionId, peer: RegionId, cursor: &HeadCursor) -> Self {
        let requested_heights = cursor.unverified_heights.iter().take(MAX_UNVERIFIED_COUNT);
        Self {
            region,
            peer,
            epoch: cursor.epoch,
            base_sizes: cursor.verified_sizes,
            sent: Cut::new(0),
            last_send_ms: None,
            window: HeadWindow::new(),
            acknowledged_height: cursor.verified_sizes[0],
            requested_heights: requested_heights.copied().collect(),
        }
    }

    pub fn handle_cursor(&mut self, cursor: &HeadCursor) {
        let restarted = Self::new(self.region, self.peer, cursor);
        if cursor.epoch == self.epoch {
            self.requested_heights = restarted.requested_heights;
            self.acknowledged_height = restarted.acknowledged_height;
        } else {
            *self = restarted;
        }
    }

    /// Returns the heights of the last head sent and of the last that the peer has proven.
    pub fn get_progress(&self) -> (u64, u64) {
        (self.base_sizes[0], self.acknowledged_height)
    }

    /// Returns the head against which the peer can verify ranges.
    pub fn get_shared_head(&self) -> Option<&Head> {
        self.sent.get_head(self.region).filter(|head| head.height() == self.base_sizes[0])
    }

    /// Sends this region's head in `cut` if it is new and due, and the proofs that the peer asked for.
    pub fn poll_messages(
        &mut self,
        now: Now,
        cut: &Cut,
        LinkLoad { can_send_holds, is_lagging, rtt_ms }: LinkLoad,
        store: &impl GatewayStore,
        outputs: &mut Outputs,
    ) -> io::Result<()> {
        self.window.acknowledge_height(now.monotonic_ms(), self.acknowledged_height, rtt_ms);
        let age_ms = self.last_send_ms.map_or(u64::MAX, |time| now.monotonic_ms() - time);
        let is_new_interval = age_ms > now.monotonic_ms() % LAGGING_HEAD_INTERVAL_MS;
        if let Some(head) = &cut.0[self.region.index()]
            && head.head.height() > self.sent.get_height(self.region)
            && self.window.can_send(now.monotonic_ms())
            && (!is_lagging || is_new_interval)
            && (age_ms >= IDLE_HEAD_INTERVAL_MS
                || self.covers_new_channel_batches(&head.head, can_send_holds))
            && let Some(update) = get_if_loaded(self.create_update(head, cut, store))?
        {
            self.last_send_ms = Some(now.monotonic_ms());
            let payload = Message::Head(update).encode();
            self.window.record_head(now.monotonic_ms(), head.head.height(), payload.len());
            outputs.push(GatewayOutput::Send(self.peer, PriorityClass::Control, payload.into()));
            if head.head.height() > self.base_sizes[0] {
                self.base_sizes = get_tree_sizes(&head.head, self.peer);
            }
            self.sent = cut.clone();
        }
        let Some(new_height) = self.get_shared_head().map(Head::height) else { return Ok(()) };
        while let Some(&old_height) =
            self.requested_heights.iter().find(|requested_height| **requested_height <= new_height)
            && let Some(proof) =
                get_if_loaded(prove_prefix(store, Tree::Blocks, old_height, new_height))?
        {
            self.requested_heights.retain(|&height| height != old_height);
            if let Some(proof) = proof {
                let message = ConsistencyProof { old_height, new_height, proof };
                outputs.send(self.peer, PriorityClass::Control, &Message::Consistency(message));
            }
        }
        Ok(())
    }

    /// Channel batches for other regions count too. Those regions relay the head, and the peer
    /// could not record their heads until it had this one with a proof.
    fn covers_new_channel_batches(&self, head: &Head, can_send_holds: bool) -> bool {
        self.get_shared_head().is_none_or(|shared| {
            shared.channels.iter().zip(&head.channels).enumerate().any(|(index, (old, new))| {
                let are_holds_due = can_send_holds || index != self.peer.index();
                old.outcomes != new.outcomes || (are_holds_due && old.holds != new.holds)
            })
        })
    }

    /// A head below the peer's is sent too. The peer ignores it if this leader is merely deposed,
    /// and raises an alarm if the region was rolled back.
    fn create_update(
        &self,
        head: &Arc<CertifiedHead>,
        cut: &Cut,
        store: &impl GatewayStore,
    ) -> io::Result<HeadUpdate> {
        let dependencies = cut.iter().filter(|certified| {
            let Head { region, blocks, .. } = certified.head;
            let is_third_region = region != self.region && region != self.peer;
            let is_sent =
                self.get_shared_head().is_some() && blocks.size <= self.sent.get_height(region);
            is_third_region && !is_sent
        });
        let new_sizes = get_tree_sizes(&head.head, self.peer);
        let mut proofs = [None, None, None];
        for (index, tree) in list_trees(self.peer).into_iter().enumerate() {
            proofs[index] = prove_prefix(store, tree, self.base_sizes[index], new_sizes[index])?;
        }
        Ok(HeadUpdate {
            epoch: self.epoch,
            head: head.clone(),
            base_height: self.base_sizes[0],
            proofs,
            dependencies: dependencies.cloned().collect(),
        })
    }
}

/// Returns `None` where no proof is needed or none exists.
fn prove_prefix(
    store: &impl GatewayStore,
    tree: Tree,
    old_size: u64,
    new_size: u64,
) -> io::Result<Option<PrefixProof>> {
    let is_needed = (1..new_size).contains(&old_size);
    is_needed.then(|| store.prove_prefix(tree, old_size, new_size)).transpose()
}
