//! Each bank's share of the transfers that a region has sent to other regions.
//!
//! These figures are replicated state, but no head contains them: heads appear in every proof, and
//! a proof must not reveal another bank's business.

use crate::{BankId, Currency, Head, Reason, RegionId, Tally, Transfer};

/// The cross-region transfers from one region, after one block.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BankReport {
    /// The height of that block.
    pub height: u64,
    /// The time of that block.
    pub time_ms: u64,
    /// The cursors of the channel to each region.
    pub cursors: Vec<OutgoingCursors>,
    /// In increasing order of destination, bank and currency.
    pub rows: Vec<BankFlows>,
}

/// How far a source has come in one channel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OutgoingCursors {
    /// The number of holds.
    pub sent_count: u64,
    /// The number of those whose outcome has arrived.
    pub resolved_count: u64,
    /// The number of holds that were refunded, after a refusal or a cancellation.
    pub refunded_count: u64,
}

impl BankReport {
    /// Returns whether `head`, of the report's region, commits to every hold, release and refund
    /// that the report counts.
    pub fn is_covered_by(&self, head: Option<&Head>) -> bool {
        self.cursors.iter().enumerate().all(|(index, cursors)| {
            let channel = head.and_then(|head| head.channels.get(index));
            let (sent_count, resolved_count) =
                channel.map_or((0, 0), |channel| (channel.sent_count, channel.count_endings()));
            let flows = channel.into_iter().flat_map(|channel| channel.flows.values());
            let refunded_count =
                flows.fold(0, |sum, flows| flows.refunded.count.saturating_add(sum));
            cursors.sent_count <= sent_count
                && cursors.resolved_count <= resolved_count
                && cursors.refunded_count <= refunded_count
        })
    }
}

/// The transfers of one bank and currency to one region: `sent = released + refunded + open`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BankFlows {
    /// The payees' region.
    pub destination: RegionId,
    /// The payers' bank.
    pub bank: BankId,
    /// The currency.
    pub currency: Currency,
    /// Acknowledged as held.
    pub sent: Tally,
    /// Known at the source to be credited.
    pub released: Tally,
    /// Returned to the payer, for each reason that occurred.
    pub refunds: Vec<(Reason, Tally)>,
    /// The first transfer that is still held.
    pub oldest_hold: Option<OldestHold>,
}

impl BankFlows {
    /// Returns the sum of the refunds.
    pub fn sum_refunds(&self) -> Tally {
        self.refunds.iter().map(|&(_, tally)| tally).sum()
    }

    /// Returns the transfers that are still held.
    pub fn compute_open(&self) -> Tally {
        let open = self.sent.checked_sub(self.released);
        open.and_then(|open| open.checked_sub(self.sum_refunds())).expect("a hold ends only once")
    }
}

/// A transfer that is neither released nor refunded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OldestHold {
    /// The transfer.
    pub transfer: Transfer,
    /// The Unix time of its block.
    pub time_ms: u64,
}
