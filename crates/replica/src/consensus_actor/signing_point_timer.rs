//! When the leader makes a block a signing point.

/// A signing point follows this much weight at once. One unit changes at most two accounts, so with
/// the last block the changes stay below the 100,000 or so that a mirror takes without a scan.
static MAX_PENDING_WEIGHT: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| std::env::var("PACER_MAX_PENDING_WEIGHT").map_or(30_000, |it| it.parse().unwrap()));
/// A cross-region transfer waits for two signing points, and each signing point costs every leader
/// its signatures and packets. This interval keeps finality p99 near 320 ms. See
/// `journal/leader-cost.md`.
const CHANNEL_BATCH_SIGNING_POINT_INTERVAL_US: u64 = 25_000;

/// What the blocks since the last signing point contain, in increasing order of urgency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum PendingContent {
    /// No money moved. Signing points continue, so that checkpoints show that the region is alive.
    Nothing,
    /// Events that a checkpoint should cover soon.
    Events,
    /// Holds or outcomes, which cannot be sent before a signing point.
    ChannelBatches,
    /// A capture of the state, whose own block must be a signing point.
    Capture,
}

#[derive(Debug)]
pub(super) struct SigningPointTimer {
    signing_point_at_us: Option<u64>,
    pending_content: PendingContent,
    pending_weight: usize,
}

impl SigningPointTimer {
    pub fn new() -> Self {
        Self {
            signing_point_at_us: None,
            pending_content: PendingContent::Nothing,
            pending_weight: 0,
        }
    }

    pub fn get_due_time_us(&self) -> u64 {
        let interval_us = match self.pending_content {
            PendingContent::Nothing => 1_000_000,
            PendingContent::Events => 250_000,
            PendingContent::ChannelBatches => CHANNEL_BATCH_SIGNING_POINT_INTERVAL_US,
            PendingContent::Capture => 0,
        };
        self.signing_point_at_us.map_or(0, |signing_point_at_us| signing_point_at_us + interval_us)
    }

    /// Records a new block whose requests and deliveries have `weight`, and returns whether it is a
    /// signing point.
    pub fn record_block(&mut self, now_us: u64, content: PendingContent, weight: usize) -> bool {
        self.pending_content = self.pending_content.max(content);
        self.pending_weight += weight;
        let is_due = now_us >= self.get_due_time_us() || self.pending_weight >= *MAX_PENDING_WEIGHT;
        if is_due {
            *self = Self { signing_point_at_us: Some(now_us), ..Self::new() };
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn weight_causes_a_signing_point_before_the_interval_ends() {
        let mut timer = SigningPointTimer::new();
        let signing_points =
            (0..10).filter(|&now_us| timer.record_block(now_us, PendingContent::Events, 8192));
        assert_eq!(signing_points.collect::<Vec<_>>(), [0, 4, 8]);
    }
}
