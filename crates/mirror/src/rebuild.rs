//! Decides when a mirror replica discards its legacy layers, to fetch the accounts from their origins again.
//!
//! Releases 0.1 and 0.2 could store a seal that a restore of its origin discarded, and nothing shows
//! whether they did. The mirror replicas take turns, and only advances of the readable checkpoint count. A
//! scan can take longer than a turn, so each mirror replica announces that it is fetching, and an advance
//! does not count while a further discard would leave only a minority with the accounts.

use std::collections::BTreeMap;

use zledger_types::view::RegionView;
use zledger_types::{LinkMode, ProtocolVersion};

use crate::MirrorConfig;
use crate::message::{Message, Outbox};
use crate::store::Store;

/// The number of advances between the turns of two members.
const ADVANCES_PER_TURN: usize = 30;
/// A mirror replica no longer counts as fetching after this long without a [`Message::Fetching`].
const FETCHING_TIMEOUT_MS: u64 = 5000;

/// See the module documentation.
pub struct RebuildSchedule {
    config: MirrorConfig,
    readable_checkpoint: u64,
    advance_count: usize,
    /// Whether the store has lacked the readable checkpoint since it was opened or cleared.
    is_fetching: bool,
    /// The time of each other mirror replica's last [`Message::Fetching`].
    fetching_at_ms: BTreeMap<u8, u64>,
}

impl RebuildSchedule {
    pub fn new(config: &MirrorConfig) -> Self {
        Self {
            config: config.clone(),
            readable_checkpoint: 0,
            advance_count: 0,
            is_fetching: config.genesis.protocol_version() < ProtocolVersion::V3,
            fetching_at_ms: BTreeMap::new(),
        }
    }

    pub fn handle_fetching(&mut self, now_ms: u64, mirror_replica: u8) {
        self.fetching_at_ms.insert(mirror_replica, now_ms);
    }

    /// Sends [`Message::Fetching`] unless `store` has reached the readable checkpoint.
    pub fn announce_fetching(
        &mut self,
        view: &RegionView,
        is_view_current: bool,
        store: &Store,
        outbox: &mut Outbox,
    ) {
        if !self.is_fetching || view.administration.protocol_version < ProtocolVersion::V3 {
            return;
        }
        let has_origin = |index| store.is_readable(index) || view.peers[index].alarm.is_some();
        self.is_fetching =
            !is_view_current || !self.config.iter_origins().all(|it| has_origin(it.index()));
        for &member in view.membership.get_current().members.keys() {
            if self.is_fetching && member != self.config.replica {
                outbox.send_to_replica(member, &Message::Fetching);
            }
        }
    }

    /// Returns whether the voters that are fetching leave no majority without this one. A voter that
    /// is down does not count, because it could keep a wrong mirror in use indefinitely.
    fn is_needed_for_majority(&self, now_ms: u64, view: &RegionView) -> bool {
        let members = view.membership.get_current();
        let is_fetching = |voter: &u8| {
            self.fetching_at_ms.get(voter).is_some_and(|ms| now_ms < ms + FETCHING_TIMEOUT_MS)
        };
        let fetching_count = members.list_voters().filter(is_fetching).count();
        let other_count = members.list_voters().filter(|&it| it != self.config.replica).count();
        fetching_count > 0 && other_count < fetching_count + members.get_majority()
    }

    /// Returns whether the mirror replica's turn has come, and every origin can answer a scan.
    pub fn poll_is_due(&mut self, now_ms: u64, view: &RegionView, is_deferred: bool) -> bool {
        let has_advanced = view.readable_checkpoint > self.readable_checkpoint;
        self.readable_checkpoint = view.readable_checkpoint;
        let mut peers = self.config.iter_origins().map(|origin| &view.peers[origin.index()]);
        let is_connected =
            peers.all(|it| it.alarm.is_some() || it.link.mode == LinkMode::Connected);
        if !has_advanced
            || !is_connected
            || is_deferred
            || self.is_needed_for_majority(now_ms, view)
        {
            return false;
        }
        self.advance_count += 1;
        let turn = view.membership.get_current().members.range(..self.config.replica).count() + 1;
        let is_due = self.advance_count >= turn * ADVANCES_PER_TURN;
        if is_due {
            (self.advance_count, self.is_fetching) = (0, true);
        }
        is_due
    }
}
