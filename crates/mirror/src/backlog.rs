//! Determines when mirrors defer large work to the replay of buffered transfers.

use zledger_types::view::{PeerView, RegionView};
use zledger_types::{DrainTimer, LinkMode, RegionId};

/// A replay of fewer transfers than this ends too soon to need the priority.
const LARGE_BACKLOG_COUNT: u64 = 50_000;
/// After this long, mirrors proceed although the replay continues. The backlog of four hours takes
/// 260 s at the replay's lowest rate.
const MAX_DEFERRAL_US: u64 = 300_000_000;
/// For this long after a replay, the banks' feeds read its blocks from the device. Scans then get
/// only a share of the write rate, which delays them by at most 4 s. See `journal/drain-time.md`.
const SCAN_THROTTLE_MS: u64 = 6000;
const THROTTLED_SCAN_COST_FACTOR: usize = 3;

/// Tracks the progress of a large backlog's replay.
pub struct BacklogMonitor {
    timer: DrainTimer,
    /// The sum of the cursors of the links that replay a large backlog, if one does.
    progress: Option<u64>,
    scans_throttled_until_ms: u64,
}

impl Default for BacklogMonitor {
    fn default() -> Self {
        Self {
            timer: DrainTimer::new(MAX_DEFERRAL_US),
            progress: None,
            scans_throttled_until_ms: 0,
        }
    }
}

impl BacklogMonitor {
    pub fn handle_view(&mut self, now_ms: u64, region: RegionId, view: &RegionView) {
        let peers = view.peers.iter();
        let replaying = peers.filter(|peer| count_replaying(region, peer) >= LARGE_BACKLOG_COUNT);
        let cursors = replaying.map(|peer| peer.get_drain_cursor(region));
        let progress = cursors.reduce(u64::wrapping_add);
        if self.progress.is_some() && progress.is_none() {
            self.scans_throttled_until_ms = now_ms + SCAN_THROTTLE_MS;
        }
        self.progress = progress;
        self.timer.observe_progress(self.progress, now_ms * 1000);
    }

    /// Returns how many times a scan's bytes count toward the write rate at `now_ms`.
    pub fn get_scan_cost_factor(&self, now_ms: u64) -> usize {
        if now_ms < self.scans_throttled_until_ms { THROTTLED_SCAN_COST_FACTOR } else { 1 }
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
