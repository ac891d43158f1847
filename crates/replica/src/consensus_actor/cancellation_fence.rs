//! Disables cancellation and expiry wherever the log may have lost blocks.
//!
//! A lost block may have sent a hold that this log still has as unsent, and the destination may have
//! credited it. So the leader records [`Control::SetHeadConfirmed`] as false for every peer before
//! any other block. The gateway reverts that once the peer has accepted a new head.

use zledger_consensus::{Entry, WriteFence};
use zledger_types::encoding::Format;
use zledger_types::{Block, Command, Control, ProtocolVersion};

use super::ConsensusActor;

/// Follows the committed entries after a snapshot, whose signing point follows any earlier fence.
pub(super) struct FenceTracker {
    /// False during the elections at a region's creation, which are never proven.
    has_blocks: bool,
    /// The last unproven election, until a block follows it. From version 4 on, that block is the
    /// fence. An epoch's first block has its own.
    unfenced_height: Option<u64>,
}

impl FenceTracker {
    pub fn new(executed_height: u64) -> Self {
        Self { has_blocks: executed_height > 0, unfenced_height: None }
    }

    /// Takes committed entries, in order.
    pub fn record_entries(&mut self, entries: &[Entry]) {
        for entry in entries {
            if !entry.payload.is_empty() {
                (self.has_blocks, self.unfenced_height) = (true, None);
            } else if self.has_blocks && WriteFence::from_entry(entry) == Some(WriteFence::Start) {
                self.unfenced_height = Some(entry.index);
            }
        }
    }
}

impl ConsensusActor {
    /// Proposes the fence if it is due, and returns whether other blocks may be proposed. This
    /// replica must lead, and have dispatched the entries of earlier terms.
    pub(super) fn poll_cancellation_fence(&mut self) -> bool {
        let Some(election_height) = self.fence.unfenced_height else { return true };
        // It is read first, so that the view includes it.
        let executed_height = self.context.history.get_height();
        if executed_height < election_height {
            return false;
        }
        let commands = self.list_fence_commands();
        if commands.is_empty() {
            return true;
        }
        // An entry that is not executed yet may be the fence.
        if executed_height == self.consensus.get_status().last_index {
            tracing::info!(
                election_height,
                "the election had no proven quorum, so blocks may be lost; no hold is cancelled or \
                 expires until its destination has accepted a new head"
            );
            self.consensus.propose(Block { commands, ..Block::default() }.encode().into());
        }
        false
    }

    /// Returns no command below protocol version 4, which has no cancellation.
    pub(super) fn list_fence_commands(&self) -> Vec<Command> {
        let version = self.context.history.get_view().administration.protocol_version;
        let peers = (self.context.genesis.region_ids())
            .filter(|&peer| peer != self.context.region() && version >= ProtocolVersion::V4);
        peers.map(|peer| Command::Control(Control::SetHeadConfirmed(peer, false))).collect()
    }
}
