//! The holds of a stopped channel that are open, although a later one has ended.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use zledger_types::{Reason, Transfer};

#[derive(Default, Serialize, Deserialize)]
pub struct SkippedHolds {
    /// In the order of their sequence numbers, in which they also end.
    pub transfers: VecDeque<Transfer>,
    /// The end sequence of each channel batch that the cursor has passed, and that has an open hold
    /// or follows one.
    pub batch_ends: VecDeque<u64>,
    /// By sequence number: the reason of each that was refunded, and whether it was cancelled. The
    /// file of refunds must stay sorted.
    pub refunds: BTreeMap<u64, (Reason, bool)>,
}
