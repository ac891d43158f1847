//! Decides whether maintenance yields to a drain.
//!
//! A large backlog flows before its link is `Reconciling`, and the end that has less to send is
//! `Connected` before the other has finished. Heavy live traffic alone is no drain.

use zledger_types::view::{PeerView, RegionView};
use zledger_types::{DrainTimer, LinkMode};

/// Maintenance resumes when one drain has lasted this long.
const MAX_DEFERRAL_US: u64 = 600_000_000;

pub(super) struct DrainMonitor {
    timer: DrainTimer,
    /// Detects that a large backlog has stalled, so that an outage is no part of a drain's duration.
    backlog_timer: DrainTimer,
    is_draining: bool,
}

impl Default for DrainMonitor {
    fn default() -> Self {
        Self {
            timer: DrainTimer::new(MAX_DEFERRAL_US),
            backlog_timer: DrainTimer::new(u64::MAX),
            is_draining: false,
        }
    }
}

impl DrainMonitor {
    /// Returns whether work that can wait yields.
    pub fn observe_view(&mut self, view: &RegionView, now_us: u64) -> bool {
        let get_cursor = |peer: &PeerView| peer.get_drain_cursor(view.membership.region);
        let backlog_progress = (view.list_large_backlog_peers())
            .filter(|peer| self.is_draining || peer.link.mode != LinkMode::Connected)
            .map(get_cursor)
            .reduce(u64::wrapping_add);
        let is_advancing = self.backlog_timer.observe_progress(backlog_progress, now_us);
        let cursors = view.list_reconciling_peers().map(get_cursor);
        let progress =
            cursors.chain(backlog_progress.filter(|_| is_advancing)).reduce(u64::wrapping_add);
        self.is_draining = self.timer.observe_progress(progress, now_us);
        self.is_draining
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use zledger_state::Ledger;
    use zledger_types::LinkMode::{Autonomous, Connected, Reconciling};
    use zledger_types::{BankId, Genesis, Region, RegionId, SigningKey};

    use super::*;

    #[test]
    fn large_backlog_is_a_drain_from_its_flush_until_it_is_small() {
        let replica_keys = vec![(&SigningKey::from_bytes(&[1; 32])).into()];
        let region = Region { name: "a".to_owned(), banks: vec![BankId(1)], replica_keys };
        let genesis = Arc::new(Genesis::new(vec![region]).unwrap());
        let mut view = Ledger::new(genesis, RegionId(0)).get_view();
        view.peers.push(PeerView { sent_count: 1_000_000, ..PeerView::default() });
        let mut monitor = DrainMonitor::default();
        for (time_s, mode, target_count, resolved_count, expected) in [
            (0, Connected, 0, 0, false),
            (1, Autonomous, 0, 0, false),
            (2, Autonomous, 900_000, 1, true),
            (12, Autonomous, 900_000, 1, false),
            (9000, Autonomous, 900_000, 2, true),
            (9001, Reconciling, 900_000, 3, true),
            (9002, Connected, 0, 900_000, true),
            (9003, Connected, 0, 999_000, false),
        ] {
            let peer = &mut view.peers[1];
            (peer.link.mode, peer.link.target_count) = (mode, target_count);
            peer.resolved_count = resolved_count;
            assert_eq!(monitor.observe_view(&view, time_s * 1_000_000), expected, "{time_s} s");
        }
    }
}
