//! Determines when mirrors defer large work to the replay of buffered transfers.

use zledger_types::view::{PeerView, RegionView};
use zledger_types::{DrainTimer, LinkMode, RegionId};

/// A replay of fewer transfers than this ends too soon to need the priority.
const LARGE_BACKLOG_COUNT: u64 = 50_000;
/// After this long, mirrors proceed although the replay continues. The backlog of four hours takes
/// 260 s at the replay's lowest rate.
const MAX_DEFERRAL_US: u64 = 300_000_000;

/// Tracks the progress of a large backlog's replay.
pub struct BacklogMonitor {
    timer: DrainTimer,
    /// The sum of the cursors of the links that replay a large backlog, if one does.
    progress: Option<u64>,
}

impl Default for BacklogMonitor {
    fn default() -> Self {
        Self { timer: DrainTimer::new(MAX_DEFERRAL_US), progress: None }
    }
}

impl BacklogMonitor {
    pub fn handle_view(&mut self, now_ms: u64, region: RegionId, view: &RegionView) {
        let peers = view.peers.iter();
        let replaying = peers.filter(|peer| count_replaying(region, peer) >= LARGE_BACKLOG_COUNT);
        let cursors = replaying.map(|peer| peer.get_drain_cursor(region));
        self.progress = cursors.reduce(u64::wrapping_add);
        self.timer.observe_progress(self.progress, now_ms * 1000);
    }

    pub fn poll_should_defer(&mut self, now_ms: u64) -> bool {
        self.timer.observe_progress(self.progress, now_ms * 1000)
    }
}

/// Counts both directions, because this end can be `Connected` while the peer still replays.
fn count_replaying(region: RegionId, peer: &PeerView) -> u64 {
    // After a long outage, a flush starts the replay before the hold-down ends.
    if peer.link.mode == LinkMode::Autonomous && peer.link.target_count <= peer.resolved_count {
        return 0;
    }
    peer.count_incoming(region).saturating_add(peer.count_outgoing())
}
