//! Determines when mirrors defer large work to the replay of buffered transfers.

use zledger_types::{LinkMode, PeerView, RegionId, RegionView};

/// A replay of fewer transfers than this ends too soon to need the priority.
const LARGE_BACKLOG_COUNT: u64 = 50_000;
/// After this long, mirrors proceed although the replay continues.
const MAX_DEFERRAL_MS: u64 = 60_000;

/// Tracks for how long a large backlog has been replaying.
#[derive(Default)]
pub struct BacklogMonitor {
    replaying_since_ms: Option<u64>,
}

impl BacklogMonitor {
    pub fn handle_view(&mut self, now_ms: u64, region: RegionId, view: &RegionView) {
        let is_replaying =
            view.peers.iter().any(|peer| count_replaying(region, peer) >= LARGE_BACKLOG_COUNT);
        self.replaying_since_ms = is_replaying.then(|| self.replaying_since_ms.unwrap_or(now_ms));
    }

    pub fn should_defer(&self, now_ms: u64) -> bool {
        self.replaying_since_ms.is_some_and(|since_ms| now_ms < since_ms + MAX_DEFERRAL_MS)
    }
}

/// Counts both directions, because this end can be `Connected` while the peer still replays.
fn count_replaying(region: RegionId, peer: &PeerView) -> u64 {
    // After a long outage, a flush starts the replay before the hold-down ends.
    if peer.link.mode == LinkMode::Autonomous && peer.link.target_count <= peer.resolved_count {
        return 0;
    }
    let channel = peer
        .recorded_head
        .as_ref()
        .and_then(|recorded_head| recorded_head.head.channels.get(region.index()));
    let incoming =
        channel.map_or(0, |channel| channel.sent_count.saturating_sub(peer.decided_count));
    incoming.saturating_add(peer.sent_count.saturating_sub(peer.resolved_count))
}
