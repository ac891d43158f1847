//! When the leader seals a block.

/// A seal follows this much weight at once. One unit changes at most two accounts, so with the
/// last block the changes stay below the 100,000 or so that a mirror takes without a scan.
const MAX_UNSEALED_WEIGHT: usize = 30_000;

/// What the blocks since the last seal contain, in increasing order of urgency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum PendingContent {
    /// No money moved. Seals continue, so that checkpoints show that the region is alive.
    Nothing,
    /// Events that a checkpoint should cover soon.
    Events,
    /// Holds or outcomes, which cannot be sent before they are sealed.
    ChannelBatches,
}

#[derive(Debug)]
pub(super) struct SigningPointTimer {
    sealed_at_us: Option<u64>,
    unsealed: PendingContent,
    unsealed_weight: usize,
}

impl SigningPointTimer {
    pub fn new() -> Self {
        Self { sealed_at_us: None, unsealed: PendingContent::Nothing, unsealed_weight: 0 }
    }

    pub fn get_due_time_us(&self) -> u64 {
        let interval_us = match self.unsealed {
            PendingContent::Nothing => 1_000_000,
            PendingContent::Events => 250_000,
            PendingContent::ChannelBatches => 15_000,
        };
        self.sealed_at_us.map_or(0, |sealed_at_us| sealed_at_us + interval_us)
    }

    /// Records a new block whose requests and deliveries have `weight`, and returns whether to seal it.
    pub fn record_block(&mut self, now_us: u64, content: PendingContent, weight: usize) -> bool {
        self.unsealed = self.unsealed.max(content);
        self.unsealed_weight += weight;
        let is_due =
            now_us >= self.get_due_time_us() || self.unsealed_weight >= MAX_UNSEALED_WEIGHT;
        if is_due {
            *self = Self { sealed_at_us: Some(now_us), ..Self::new() };
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn weight_seals_before_the_interval_ends() {
        let mut timer = SigningPointTimer::new();
        let sealed =
            (0..10).filter(|&now_us| timer.record_block(now_us, PendingContent::Events, 8192));
        assert_eq!(sealed.collect::<Vec<_>>(), [0, 4, 8]);
    }
}
