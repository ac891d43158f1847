//! The loss of a region's blocks after its last signing point.
//!
//! The model keeps the checkpoints that those blocks committed, so each must recur unchanged.

use zledger_consensus::{Entry, WriteFence, has_epoch_boundary};
use zledger_merkle::Frontier;
use zledger_replica::decode_block;
use zledger_types::encoding::Format;
use zledger_types::{Command, Control, RegionId};

use super::Checker;

impl Checker {
    /// Returns whether `region` had a recovery, or an unproven election after its first block with a
    /// payload, above its head in the latest checkpoint that it knows.
    pub fn may_have_lost_vote(&self, region: RegionId) -> bool {
        let chain = &self.chains[region.index()];
        let checkpoint = self.get_checkpoint(chain.checkpoint_tree.size());
        let covered_height = checkpoint.map_or(0, |it| it.cut.get_height(region));
        let (mut previous_term, mut has_payload) = (0, false);
        chain.entries.iter().any(|entry| {
            let may_follow_loss = has_epoch_boundary(previous_term, entry.term)
                || (has_payload && WriteFence::from_entry(entry) == Some(WriteFence::Start));
            previous_term = entry.term;
            has_payload |= !entry.payload.is_empty();
            may_follow_loss && entry.index > covered_height
        })
    }

    /// Returns the commands after the last seal of `region`, or `None` if it has no seal, or if a
    /// later block changes an account or a member set.
    pub fn list_controls_after_signing_point(&self, region: RegionId) -> Option<Vec<Control>> {
        let chain = &self.chains[region.index()];
        let mut controls = Vec::new();
        for entry in &chain.entries[*chain.signing_points.last_key_value()?.0 as usize..] {
            let block = decode_block(entry).ok().filter(|block| block.requests.is_empty())?;
            for command in block.commands {
                match command {
                    Command::Control(Control::RecordMemberSet(_)) => return None,
                    Command::Control(control) => controls.push(control),
                    _ => return None,
                }
            }
        }
        Some(controls)
    }

    /// Drops the blocks that [`Self::list_controls_after_signing_point`] has listed, and returns
    /// the others.
    pub fn truncate_to_last_signing_point(&mut self, region: RegionId) -> Vec<Entry> {
        let chain = &mut self.chains[region.index()];
        let height =
            *chain.signing_points.last_key_value().expect("the chain has a signing point").0;
        chain.entries.truncate(height as usize);
        chain.headers.truncate(height as usize);
        chain.header_tree = Frontier::default();
        chain.headers.iter().for_each(|header| chain.header_tree.push(header.compute_hash()));
        chain.balances.height = height;
        (chain.global_entries, chain.checkpoint_tree) = chain.signed_global_log.clone();
        chain.was_restored = true;
        for channel in &mut self.channels[region.index()] {
            channel.unsent = channel.signed_unsent.clone();
        }
        chain.entries.clone()
    }
}
