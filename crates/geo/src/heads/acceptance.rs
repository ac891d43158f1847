//! Learns from the peers' statuses whether they accept this gateway's heads.
//!
//! A peer's verified height alone shows nothing, because it may be of a head that this region has
//! lost. But it advances only by a head that extends all that the peer has proven.

use std::collections::{BTreeMap, BTreeSet};

use zledger_types::RegionId;

use crate::message::HeadCursor;

#[derive(Default)]
pub(crate) struct HeadAcceptance {
    /// The height of this gateway's first head.
    first_height: Option<u64>,
    /// The verified height in each peer's first status.
    initial_heights: BTreeMap<RegionId, u64>,
    accepting_peers: BTreeSet<RegionId>,
}

impl HeadAcceptance {
    pub fn handle_own_head(&mut self, height: u64) {
        self.first_height.get_or_insert(height);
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
    use super::*;

    #[test]
    fn peer_accepts_only_by_proving_a_new_head_and_every_earlier_one() {
        let (mut acceptance, peer) = (HeadAcceptance::default(), RegionId(1));
        acceptance.handle_own_head(20);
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
