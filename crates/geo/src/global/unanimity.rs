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

/// How far a region's global log can be relied on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LogState {
    /// It has every promise of the region.
    Intact,
    /// The region abstains, but knows of no loss, as after a power cut.
    Unverified,
    /// The region abstains, and has accepted a loss of blocks.
    Truncated,
}

/// What a unanimous quorum has promised.
pub(super) struct UnanimousPromise {
    pub promise: Promise,
    /// Whether the regions that have lost blocks, or are declared lost, are a majority.
    pub is_majority_lost: bool,
}

struct LatestPromise {
    promise: Promise,
    /// That of its sender.
    log_state: LogState,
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
        log_state: LogState,
        is_withheld: bool,
    ) {
        if let Some(promise) = message.get_promise() {
            let withheld = is_withheld.then(|| message.clone());
            self.latest.insert(from, LatestPromise { promise, log_state, withheld });
        }
    }

    /// Returns what a unanimous quorum has promised. `own_state` refers to the region of `view`.
    pub fn find_unanimous_promise(
        &mut self,
        view: &RegionView,
        own_state: LogState,
        is_stopped: impl Fn(RegionId) -> bool,
    ) -> Option<UnanimousPromise> {
        let peers = (0..view.peers.len() as u8).map(RegionId);
        let (stopped_peers, voting_peers): (Vec<_>, Vec<_>) =
            peers.filter(|&peer| peer != view.membership.region).partition(|&it| is_stopped(it));
        self.latest.retain(|peer, _| voting_peers.contains(peer));
        let promises = voting_peers.iter().map(|it| Some(self.latest.get(it)?.promise));
        let promise = promises.reduce(|common, promise| common?.intersect(promise?))??;
        let states = Vec::from_iter(self.latest.values().map(|it| it.log_state).chain([own_state]));
        let count_states = |state| states.iter().filter(|it| **it == state).count();
        // Unless the others are a majority, each committed entry is in an intact log.
        let may_lack_entries = 2 * count_states(LogState::Intact) < view.peers.len();
        let awaited_region = (stopped_peers.iter().copied())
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
            return None;
        }
        let omitted_count = stopped_peers
            .iter()
            .filter(|&&peer| !is_out_of_quorums(view, peer, &voting_peers))
            .count();
        let is_majority_lost =
            2 * (count_states(LogState::Truncated) + omitted_count) > view.peers.len();
        Some(UnanimousPromise { promise, is_majority_lost })
    }

    /// Returns as much of each withheld message as `common`, a unanimous promise, covers.
    pub fn release_messages(&mut self, common: Promise) -> Vec<(RegionId, Message)> {
        let release_message = |(&region, latest): (&RegionId, &mut LatestPromise)| {
            let LatestPromise { promise, withheld, .. } = latest;
            let message = match common {
                _ if common == *promise => withheld.take(),
                Promise::Entries { index, .. } => withheld.clone()?.remove_promise(index),
                Promise::Vote { .. } => None,
            };
            Some((region, message?))
        };
        self.latest.iter_mut().filter_map(release_message).collect()
    }
}

/// Returns whether the global log of `stopped_peer` was declared lost, or has no committed entry
/// that the region of `view` lacks.
fn can_omit_log(view: &RegionView, stopped_peer: RegionId, voting_peers: &[RegionId]) -> bool {
    view.administration.readmissions.is_declared_lost(stopped_peer)
        || is_out_of_quorums(view, stopped_peer, voting_peers)
}

/// Returns whether all other regions have stopped `stopped_peer` in their heads of a checkpoint, so
/// that it was part of no quorum for a later entry.
fn is_out_of_quorums(view: &RegionView, stopped_peer: RegionId, voting_peers: &[RegionId]) -> bool {
    let has_stopped_peer = |&region: &RegionId| {
        let head = view.global.latest_checkpoint.as_ref().and_then(|it| it.cut.get_head(region));
        head.is_some_and(|head| {
            head.channels[stopped_peer.index()].is_stopped
                && has_current_epochs(view, head, stopped_peer)
        })
    };
    voting_peers.iter().chain([&view.membership.region]).all(has_stopped_peer)
}
