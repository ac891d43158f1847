//! Withholds the votes and acknowledgements that depend on a restored region's memory.
//!
//! Such a promise counts only once every other region has made the same one. A forgotten promise
//! cannot contradict that, since the region that received it, or shared it, has agreed too. Without
//! this path, checkpoints would stop for good after a majority of the regions was restored.
//!
//! A stopped region promises nothing, but may be the only one that still has a committed entry. So
//! the quorum omits it only if that is impossible, or if an operator has declared it lost.

use std::collections::BTreeMap;

use zledger_consensus::{Message, Promise};
use zledger_types::RegionId;
use zledger_types::view::RegionView;

use crate::closure::has_current_epochs;

struct LatestPromise {
    promise: Promise,
    /// Whether its sender abstains.
    is_provisional: bool,
    /// Its message, while any of it is withheld.
    withheld: Option<Message>,
}

#[derive(Default)]
pub(super) struct UnanimityGate {
    latest: BTreeMap<RegionId, LatestPromise>,
    /// The stopped region that the last common promise lacked. Only a change is logged.
    awaited_region: Option<RegionId>,
}

impl UnanimityGate {
    /// Notes the promise in `message`, if it has one.
    pub fn record_message(
        &mut self,
        from: RegionId,
        message: &Message,
        is_provisional: bool,
        is_withheld: bool,
    ) {
        if let Some(promise) = message.get_promise() {
            let withheld = is_withheld.then(|| message.clone());
            self.latest.insert(from, LatestPromise { promise, is_provisional, withheld });
        }
    }

    /// Returns as much of each withheld message as a unanimous quorum has promised. `is_abstaining`
    /// refers to the region of `view`.
    pub fn release_messages(
        &mut self,
        view: &RegionView,
        is_abstaining: bool,
        is_stopped: impl Fn(RegionId) -> bool,
    ) -> Vec<(RegionId, Message)> {
        let peers = (0..view.peers.len() as u8).map(RegionId);
        let (stopped_peers, voting_peers): (Vec<_>, Vec<_>) =
            peers.filter(|&peer| peer != view.membership.region).partition(|&it| is_stopped(it));
        let mut promises = voting_peers.iter().map(|it| Some(self.latest.get(it)?.promise));
        let first = promises.next().flatten();
        let Some(common) = promises.fold(first, |common, promise| common?.intersect(promise?))
        else {
            return Vec::new();
        };
        // Unless these regions are a majority, each committed entry is in the log of a voting one.
        let abstaining_count = usize::from(is_abstaining)
            + voting_peers.iter().filter(|peer| self.latest[peer].is_provisional).count();
        let may_lack_entries = 2 * (abstaining_count + stopped_peers.len()) > view.peers.len();
        let awaited_region = (stopped_peers.into_iter())
            .find(|&peer| may_lack_entries && !can_omit_log(view, peer, &voting_peers));
        let previous_region = std::mem::replace(&mut self.awaited_region, awaited_region);
        if let Some(region) = awaited_region {
            if previous_region != awaited_region {
                tracing::error!(
                    %region,
                    "checkpoints wait, because the stopped region may have some that a restored \
                     region has lost; readmit it, or run `zledger admin declare-loss`"
                );
            }
            return Vec::new();
        }
        let release_message = |region: RegionId| {
            let LatestPromise { promise, withheld, .. } = self.latest.get_mut(&region)?;
            let message = match common {
                _ if common == *promise => withheld.take(),
                Promise::Entries { index, .. } => withheld.clone()?.remove_promise(index),
                Promise::Vote { .. } => None,
            };
            Some((region, message?))
        };
        voting_peers.into_iter().filter_map(release_message).collect()
    }
}

/// Returns whether the global log of `stopped_peer` was declared lost, or has no committed entry
/// that the region of `view` lacks.
///
/// The latter holds once all other regions have stopped it in their heads of a checkpoint: it was
/// part of no quorum for a later entry.
fn can_omit_log(view: &RegionView, stopped_peer: RegionId, voting_peers: &[RegionId]) -> bool {
    let has_stopped_peer = |&region: &RegionId| {
        let head = view.global.latest_checkpoint.as_ref().and_then(|it| it.cut.get_head(region));
        head.is_some_and(|head| {
            head.channels[stopped_peer.index()].is_stopped
                && has_current_epochs(view, head, stopped_peer)
        })
    };
    view.administration.readmissions.is_declared_lost(stopped_peer)
        || voting_peers.iter().chain([&view.membership.region]).all(has_stopped_peer)
}
