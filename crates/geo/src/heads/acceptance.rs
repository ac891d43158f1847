//! Learns whether the peers accept this gateway's heads, and whether they have recorded one.
//!
//! A peer's verified height alone shows nothing, because it may be of a head that this region has
//! lost. But it advances only by a head that extends all that the peer has proven.
//!
//! That is only the opinion of the peer's gateway, which may be deposed and unaware of a lost head that
//! its successor recorded. A record in the peer's committed state binds every leader of that region:
//! it extends all earlier records, and all later ones extend it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use zledger_types::{RegionId, TreeHead};

use crate::message::HeadCursor;

/// A busy region's heads of about a minute. A peer that lags by more is confirmed by a later record.
const MAX_RECENT_HEAD_COUNT: usize = 4096;

#[derive(Default)]
pub(crate) struct HeadAcceptance {
    /// The height of this gateway's first head.
    first_height: Option<u64>,
    /// The verified height in each peer's first status.
    initial_heights: BTreeMap<RegionId, u64>,
    accepting_peers: BTreeSet<RegionId>,
    /// The block trees of this gateway's last heads, oldest first.
    recent_heads: VecDeque<TreeHead>,
    recording_peers: BTreeSet<RegionId>,
}

impl HeadAcceptance {
    pub fn handle_own_head(&mut self, blocks: TreeHead) {
        self.first_height.get_or_insert(blocks.size);
        if self.recent_heads.len() == MAX_RECENT_HEAD_COUNT {
            self.recent_heads.pop_front();
        }
        self.recent_heads.push_back(blocks);
    }

    /// Takes the block tree of the head that the committed state of `peer` has recorded.
    pub fn handle_record(&mut self, peer: RegionId, blocks: TreeHead) {
        if !self.is_recorded_by(peer) && self.recent_heads.contains(&blocks) {
            self.recording_peers.insert(peer);
        }
    }

    /// Returns whether `peer` has committed a record of one of this gateway's heads. It has then
    /// decided no hold of a lost block, and never will.
    pub fn is_recorded_by(&self, peer: RegionId) -> bool {
        self.recording_peers.contains(&peer)
    }

    pub fn handle_cursor(&mut self, peer: RegionId, cursor: &HeadCursor) {
        let verified_height = cursor.verified_sizes[0];
        let initial_height = *self.initial_heights.entry(peer).or_insert(verified_height);
        // An earlier head that came through another region still needs its own proof.
        let mut heights = cursor.unverified_heights.iter().chain([&verified_height]);
        if verified_height > initial_height
            && self.first_height.is_some_and(|first| heights.all(|&height| height >= first))
        {
            self.accepting_peers.insert(peer);
        }
    }

    pub fn is_accepted_by(&self, peer: RegionId) -> bool {
        self.accepting_peers.contains(&peer)
    }
}

#[cfg(test)]
mod tests {
    use zledger_types::Hash;

    use super::*;

    fn build_tree(size: u64, root_byte: u8) -> TreeHead {
        TreeHead { size, root: Hash([root_byte; 32]) }
    }

    #[test]
    fn only_the_record_of_a_head_of_this_gateway_counts() {
        let (mut acceptance, peer) = (HeadAcceptance::default(), RegionId(1));
        acceptance.handle_own_head(build_tree(20, 1));
        acceptance.handle_own_head(build_tree(22, 2));
        for (size, root_byte, expected) in
            [(15, 0, false), (20, 9, false), (25, 9, false), (20, 1, true)]
        {
            acceptance.handle_record(peer, build_tree(size, root_byte));
            assert_eq!(acceptance.is_recorded_by(peer), expected, "{size} {root_byte}");
        }
        assert!(!acceptance.is_recorded_by(RegionId(2)));
    }

    #[test]
    fn peer_accepts_only_by_proving_a_new_head_and_every_earlier_one() {
        let (mut acceptance, peer) = (HeadAcceptance::default(), RegionId(1));
        acceptance.handle_own_head(build_tree(20, 1));
        for (verified_height, unverified_heights, expected) in
            [(25, vec![], false), (25, vec![], false), (30, vec![15], false), (30, vec![28], true)]
        {
            let verified_sizes = [verified_height, 0, 0];
            acceptance
                .handle_cursor(peer, &HeadCursor { epoch: 0, verified_sizes, unverified_heights });
            assert_eq!(acceptance.is_accepted_by(peer), expected, "{verified_height}");
        }
    }
}
