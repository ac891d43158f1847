//! When the leader seals a block.

/// What the blocks since the last seal contain, in increasing order of urgency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Unsealed {
    /// No money moved. Seals continue, so that checkpoints show that the region is alive.
    Nothing,
    /// Events that a checkpoint should cover soon.
    Events,
    /// Holds or outcomes, which cannot be sent before they are sealed.
    Parcels,
}

#[derive(Debug)]
pub(super) struct SealTimer {
    sealed_at_us: Option<u64>,
    unsealed: Unsealed,
}

impl SealTimer {
    pub fn new() -> Self {
        Self { sealed_at_us: None, unsealed: Unsealed::Nothing }
    }

    pub fn get_due_time_us(&self) -> u64 {
        let interval_us = match self.unsealed {
            Unsealed::Nothing => 1_000_000,
            Unsealed::Events => 250_000,
            Unsealed::Parcels => 15_000,
        };
        self.sealed_at_us.map_or(0, |sealed_at_us| sealed_at_us + interval_us)
    }

    /// Records a new block, and returns whether to seal it.
    pub fn record_block(&mut self, now_us: u64, content: Unsealed) -> bool {
        self.unsealed = self.unsealed.max(content);
        let is_due = now_us >= self.get_due_time_us();
        if is_due {
            *self = Self { sealed_at_us: Some(now_us), unsealed: Unsealed::Nothing };
        }
        is_due
    }
}
