//! Decides when a holder discards its legacy layers, to fetch the accounts from their origins again.
//!
//! Releases 0.1 and 0.2 could store a seal that a restore of its origin discarded, and nothing shows
//! whether they did. The holders take turns, and only advances of the readable checkpoint count. It
//! cannot advance without a majority, so the others keep their layers until the earlier ones are done.

use zledger_types::{LinkMode, RegionView};

use crate::MirrorConfig;

/// The number of advances between the turns of two members.
const ADVANCES_PER_TURN: usize = 30;

/// See the module documentation.
pub struct RebuildSchedule {
    config: MirrorConfig,
    readable_checkpoint: u64,
    advance_count: usize,
}

impl RebuildSchedule {
    pub fn new(config: &MirrorConfig) -> Self {
        Self { config: config.clone(), readable_checkpoint: 0, advance_count: 0 }
    }

    /// Returns whether the holder's turn has come, and every origin can answer a scan.
    pub fn poll_is_due(&mut self, view: &RegionView, is_deferred: bool) -> bool {
        let has_advanced = view.readable_checkpoint > self.readable_checkpoint;
        self.readable_checkpoint = view.readable_checkpoint;
        let mut peers = self.config.iter_origins().map(|origin| &view.peers[origin.index()]);
        let is_connected =
            peers.all(|it| it.alarm.is_some() || it.link.mode == LinkMode::Connected);
        if !has_advanced || !is_connected || is_deferred {
            return false;
        }
        self.advance_count += 1;
        let turn = view.membership.get_current().members.range(..self.config.replica).count() + 1;
        let is_due = self.advance_count >= turn * ADVANCES_PER_TURN;
        if is_due {
            self.advance_count = 0;
        }
        is_due
    }
}
