//! Determines when mirrors defer large work to the drain of buffered transfers.

use zledger_flow_control::DrainDeferral;
use zledger_types::RegionId;
use zledger_types::view::RegionView;

/// Tracks for how long a large backlog has been draining.
#[derive(Default)]
pub struct BacklogMonitor(DrainDeferral);

impl BacklogMonitor {
    pub fn handle_view(&mut self, now_ms: u64, region: RegionId, view: &RegionView) {
        self.0.record_state(now_ms * 1000, view.is_draining_large_backlog(region));
    }

    pub fn should_defer(&self, now_ms: u64) -> bool {
        self.0.should_defer(now_ms * 1000)
    }
}
