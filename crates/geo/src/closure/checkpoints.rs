//! Finds the most holds that any checkpoint shows as decided. The latest one does not suffice,
//! because a higher head of a restored chain replaces the head that decided them.

use std::io;

use zledger_types::view::RegionView;
use zledger_types::{Cut, RegionId};

use super::{has_alarm, have_others_stopped};
use crate::GatewayStore;

/// The number of checkpoints that one poll searches.
const MAX_SEARCHED_COUNT: usize = 64;

#[derive(Default)]
pub(super) struct CheckpointSearch {
    next_number: Option<u64>,
    decided_count: u64,
}

impl CheckpointSearch {
    /// Advances the search. Returns its result once this region can get no further checkpoint with
    /// a new head of `peer`. Stored entries count too, since another region may have committed them.
    pub fn poll_decided_count(
        &mut self,
        view: &RegionView,
        peer: RegionId,
        store: &impl GatewayStore,
    ) -> io::Result<Option<u64>> {
        let (region, latest_number) = (view.membership.region, view.global.get_checkpoint_number());
        let get_count = |cut: &Cut| cut.get_channel(peer, region).map_or(0, |it| it.decided_count);
        let first_number = match self.next_number {
            Some(number) => number,
            None => find_first_covering_checkpoint(view, peer, store)?,
        };
        let next_number = self.next_number.insert(first_number);
        for number in (first_number..=latest_number).take(MAX_SEARCHED_COUNT) {
            let count = get_count(&store.read_checkpoint(number)?.cut);
            (self.decided_count, *next_number) = (self.decided_count.max(count), number + 1);
        }
        let empty_cut = Cut::new(view.peers.len());
        let cut = view.global.latest_checkpoint.as_ref().map_or(&empty_cut, |it| &it.cut);
        let is_complete = *next_number > latest_number
            && (has_alarm(view, region) || have_others_stopped(view, cut, peer));
        let proposals = view.global.uncommitted.iter().filter_map(|entry| entry.proposal.as_ref());
        let counts = proposals.map(|it| &it.cut).chain([cut]).map(get_count);
        Ok(is_complete.then(|| counts.fold(self.decided_count, u64::max)))
    }
}

/// Returns the number of the first checkpoint that covers the oldest open hold for `peer`. No
/// earlier cut can have decided it.
fn find_first_covering_checkpoint(
    view: &RegionView,
    peer: RegionId,
    store: &impl GatewayStore,
) -> io::Result<u64> {
    let mut numbers = 1..view.global.get_checkpoint_number() + 1;
    while !numbers.is_empty() {
        let middle = numbers.start.midpoint(numbers.end);
        let cut = store.read_checkpoint(middle)?.cut;
        let side = cut.get_channel(view.membership.region, peer);
        match side.is_some_and(|it| it.sent_count > view.peers[peer.index()].resolved_count) {
            true => numbers.end = middle,
            false => numbers.start = middle + 1,
        }
    }
    Ok(numbers.start)
}
