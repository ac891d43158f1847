//! What each event contributes to the flows between banks.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use zledger_types::service::BankPair;
use zledger_types::{
    AdminAction, Amount, Control, Event, MAX_CHANNEL_BATCH_SIZE, MAX_REGION_COUNT, Outcome,
    ProtocolVersion, Reason, RegionId, Request, Transfer, get_unix_ms,
};

use crate::activity::entries::list_hold_times;
use crate::history::{ExecutedBlock, History};

/// The kinds of items. Within a channel, all but cancellations come in the order of their holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum ItemKind {
    Hold,
    /// The source has learned the decision. Only a refund has a tally.
    Resolution,
    /// Also the refund of a skipped hold, which is as unordered.
    Cancellation,
    Decision,
}

/// A row, and the reason of a refund or a refusal.
pub(super) type TallyKey = (BankPair, Option<Reason>);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Item {
    pub peer: RegionId,
    pub kind: ItemKind,
    /// Of the hold, or of the last of several.
    pub sequence: u64,
    /// For a hold or a decision, the Unix second that its channel batch records for the hold.
    pub second: u64,
    pub tally: Option<(TallyKey, Amount)>,
}

/// Follows the resolutions, and the channel batches of versions 1 and 2, which record only the time
/// of their first hold.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct ItemReader {
    /// The active version.
    version: ProtocolVersion,
    /// For each region, at those versions.
    channels: [OpenChannelBatch; MAX_REGION_COUNT],
    /// For each region, at every version.
    resolutions: [ResolvedHolds; MAX_REGION_COUNT],
}

/// The holds of one channel that have a resolution: those below `end_sequence`, except `gaps`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct ResolvedHolds {
    end_sequence: u64,
    /// The holds that a stopped channel has [skipped](zledger_types::view::ClosureState::skipped).
    gaps: Vec<Range<u64>>,
}

impl ResolvedHolds {
    /// Returns `false` if the holds were skipped. Those end in order among themselves.
    fn add_range(&mut self, first_sequence: u64, count: u64) -> bool {
        if let Some(gap) = self.gaps.first_mut().filter(|gap| gap.start == first_sequence) {
            gap.start += count;
            self.gaps.retain(|gap| !gap.is_empty());
            return false;
        }
        self.gaps.extend(Some(self.end_sequence..first_sequence).filter(|gap| !gap.is_empty()));
        self.end_sequence = first_sequence + count;
        true
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct OpenChannelBatch {
    first_sequence: u64,
    size: usize,
    second: u64,
    send_limit: Option<u64>,
}

impl Item {
    fn new(kind: ItemKind, sequence: u64, transfer: &Transfer, reason: Option<Reason>) -> Self {
        let (debit, credit) = (transfer.debit_account, transfer.credit_account);
        let pair =
            BankPair { sender: debit.bank(), receiver: credit.bank(), currency: transfer.currency };
        let peer = if kind == ItemKind::Decision { debit.region() } else { credit.region() };
        Self { peer, kind, sequence, second: 0, tally: Some(((pair, reason), transfer.amount)) }
    }

    fn for_resolution(peer: RegionId, sequence: u64) -> Self {
        Self { peer, kind: ItemKind::Resolution, sequence, second: 0, tally: None }
    }
}

impl ItemReader {
    /// Returns the ranges of sequence numbers without a resolution in the channel to `peer`.
    pub fn list_unresolved_ranges(&self, peer: RegionId) -> impl Iterator<Item = Range<u64>> {
        let ResolvedHolds { end_sequence, gaps } = &self.resolutions[peer.index()];
        gaps.iter().cloned().chain(std::iter::once(*end_sequence..u64::MAX))
    }

    /// Returns whether channel batches record the time of each hold from here on.
    pub fn has_exact_times(&self) -> bool {
        self.version >= ProtocolVersion::V3
    }

    /// Calls `visit` with each item of `block`, which must be the next one.
    pub fn visit_items(
        &mut self,
        history: &History,
        block: &ExecutedBlock,
        mut visit: impl FnMut(Item),
    ) {
        if block.height() == 1 {
            self.version = history.get_initial_version();
        }
        let block_second = get_unix_ms(block.record.header.time_ms) / 1000;
        let mut hold_times_ms = list_hold_times(block);
        block.visit_events(|_, event| match event {
            Event::Request { request, outcome } => match (&*request, outcome) {
                (Request::Transfer(transfer), Outcome::Held { sequence }) => {
                    let item = Item::new(ItemKind::Hold, sequence, transfer, None);
                    visit(Item { second: self.add_hold(&item, block_second), ..item });
                }
                (Request::Administer(request), Outcome::Settled) => {
                    if let AdminAction::ActivateProtocolVersion(version) = request.action {
                        self.version = version;
                    }
                }
                _ => {}
            },
            Event::Decision { sequence, transfer, refusal, .. } => {
                let second = hold_times_ms.next().unwrap_or(0) / 1000;
                visit(Item {
                    second,
                    ..Item::new(ItemKind::Decision, sequence, &transfer, refusal)
                });
            }
            Event::Cancellation { sequence, transfer, reason } => {
                visit(Item::new(ItemKind::Cancellation, sequence, &transfer, Some(reason)));
            }
            Event::Release { destination, first_sequence, count }
            | Event::Skip { destination, first_sequence, count } => {
                if self.resolutions[destination.index()].add_range(first_sequence, count.into()) {
                    visit(Item::for_resolution(destination, first_sequence + u64::from(count) - 1));
                }
            }
            Event::Refund { sequence, transfer, reason } => {
                let item = Item::new(ItemKind::Resolution, sequence, &transfer, Some(reason));
                let is_in_order = self.resolutions[item.peer.index()].add_range(sequence, 1);
                visit(if is_in_order {
                    item
                } else {
                    Item { kind: ItemKind::Cancellation, ..item }
                });
            }
            Event::Control(control) => {
                if let Control::SetLinkState(peer, state) = &*control {
                    self.channels[peer.index()].send_limit = state.get_send_limit();
                }
            }
        });
        if block.record.header.is_signing_point {
            for open in &mut self.channels {
                let send_limit = open.send_limit.filter(|_| self.version >= ProtocolVersion::V2);
                if send_limit.is_none_or(|limit| open.first_sequence < limit) {
                    open.size = 0;
                }
            }
        }
    }

    /// Returns the second that its channel batch records for the hold `item`.
    fn add_hold(&mut self, item: &Item, block_second: u64) -> u64 {
        if self.has_exact_times() {
            return block_second;
        }
        let open = &mut self.channels[item.peer.index()];
        if open.size == 0 {
            (open.first_sequence, open.second) = (item.sequence, block_second);
        }
        open.size = (open.size + 1) % MAX_CHANNEL_BATCH_SIZE;
        open.second
    }
}
