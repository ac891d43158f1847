//! How long a replica keeps a captured state for another one.

use super::message::PartTree;

/// The root must be recorded within this time.
const CERTIFICATION_TIMEOUT_US: u64 = 60_000_000;
/// The other replicas get at least this long to sign after this one has its root.
const MIN_SIGNING_TIMEOUT_US: u64 = 3_000_000;
/// The state is kept this long after the record, and after each request.
const IDLE_TIMEOUT_US: u64 = 15_000_000;
/// It is offered only this long, so that the replicas that were not asked yet still have it.
const OFFER_TIMEOUT_US: u64 = 8_000_000;

/// Monotonic times.
pub(super) struct Retention {
    start_us: u64,
    pub offer_end_us: u64,
    /// The accounts cost memory, and are needed only at first.
    pub accounts_end_us: u64,
    pub end_us: u64,
}

impl Retention {
    pub fn new(now_us: u64) -> Self {
        let end_us = now_us + CERTIFICATION_TIMEOUT_US;
        Self { start_us: now_us, offer_end_us: end_us, accounts_end_us: end_us, end_us }
    }

    /// Records that this replica has its root. A replica that has restarted since the capture may
    /// never sign it, so after a timeout a request causes a new capture.
    pub fn start_signing(&mut self, now_us: u64) {
        let timeout_us = MIN_SIGNING_TIMEOUT_US.max(2 * (now_us - self.start_us));
        self.offer_end_us = self.offer_end_us.min(now_us + timeout_us);
    }

    pub fn start_offer(&mut self, now_us: u64) {
        self.offer_end_us = now_us + OFFER_TIMEOUT_US;
        self.end_us = now_us + IDLE_TIMEOUT_US;
        self.accounts_end_us = self.end_us;
    }

    /// Records a request for a part of `tree`.
    pub fn extend(&mut self, tree: PartTree, now_us: u64) {
        self.end_us = self.end_us.max(now_us + IDLE_TIMEOUT_US);
        if matches!(tree, PartTree::Summary(_) | PartTree::Accounts(_)) {
            self.accounts_end_us = self.end_us;
        }
    }
}
