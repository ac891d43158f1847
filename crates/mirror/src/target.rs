//! The part of a checkpoint that mirrors need.

use serde::{Deserialize, Serialize};
use zledger_types::view::RegionView;
use zledger_types::{Checkpoint, RegionId};

use crate::epochs::is_epoch_pending;

/// A checkpoint that mirror replicas are to reach.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Target {
    pub number: u64,
    /// Indexed by region. A stopped region has `None`: it sends no more changes, so waiting for
    /// it could freeze the reads of every other region.
    pub heads: Vec<Option<TargetHead>>,
}

/// One region's head. The default is the empty region.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TargetHead {
    pub accounts_height: u64,
    pub height: u64,
    pub time_ms: u64,
    /// Whether the region is cut off. If no mirror replica can serve it, they pin the checkpoint without it.
    pub is_optional: bool,
}

impl TargetHead {
    /// Returns whether the accounts at `height` equal the accounts at this head.
    pub fn has_accounts_of(&self, height: u64) -> bool {
        (self.accounts_height..=self.height).contains(&height)
    }
}

impl Target {
    pub fn new(checkpoint: &Checkpoint, view: &RegionView) -> Self {
        let heads = (0..).map(RegionId).zip(&checkpoint.cut.0).map(|(origin, certified)| {
            let head =
                certified.as_ref().map_or_else(TargetHead::default, |certified| TargetHead {
                    accounts_height: certified.head.accounts_height,
                    height: certified.head.height(),
                    time_ms: certified.head.time_ms,
                    is_optional: false,
                });
            let is_stopped = view.peers[origin.index()].alarm.is_some();
            (!is_stopped && !is_epoch_pending(view, origin)).then_some(head)
        });
        Self { number: checkpoint.number, heads: heads.collect() }
    }
}
