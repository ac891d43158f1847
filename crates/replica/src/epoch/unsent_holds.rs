//! Lists the holds that are unsent at an epoch's base, which a recovery with a loss refunds.

use std::io;

use serde::{Deserialize, Serialize};
use zledger_state::{Ledger, Outbox};
use zledger_types::encoding::{Format, Tag};
use zledger_types::{HoldBatch, NumberedHold, ProtocolVersion, RegionId, Stream, Transfer};

/// Bounds the reads and the size of one [`UnsentHoldPage`].
const MAX_PAGE_CHANNEL_BATCHES: u64 = 256;

/// A request to a sealed replica, whose reply is an [`UnsentHoldPage`]. It changes nothing.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct UnsentHoldQuery {
    /// The height of the state, from the replica's executed height to the end of its log.
    pub height: u64,
    /// The destination of the holds.
    pub peer: RegionId,
    /// 0, or the previous page's [`UnsentHoldPage::next_index`].
    pub first_index: u64,
}

/// Open holds of one channel that are not in its tree, in order and without their references.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UnsentHoldPage {
    /// The holds.
    pub holds: Vec<NumberedHold>,
    /// The index of the next page's first channel batch, if there is such a page.
    pub next_index: Option<u64>,
}

impl Format for UnsentHoldQuery {
    const TAG: Tag = Tag::UnsentHoldQuery;

    fn get_version(&self) -> ProtocolVersion {
        ProtocolVersion::V5
    }
}

impl Format for UnsentHoldPage {
    const TAG: Tag = Tag::UnsentHoldPage;

    fn get_version(&self) -> ProtocolVersion {
        ProtocolVersion::V5
    }
}

impl UnsentHoldQuery {
    /// Answers from `ledger`, which must be at `self.height` and have the region `self.peer`.
    pub(crate) fn read_page(
        &self,
        ledger: &Ledger,
        outbox: &dyn Outbox,
    ) -> io::Result<UnsentHoldPage> {
        let mut page = UnsentHoldPage::default();
        // No hold can be cancelled before version 4, so none is refunded.
        if ledger.administration().protocol_version < ProtocolVersion::V4 {
            return Ok(page);
        }
        let view = ledger.get_view().channels.swap_remove(self.peer.index()).cancellations;
        let open_index = view.unsent_channel_batches.end;
        let first_index = self.first_index.clamp(view.unsent_channel_batches.start, open_index);
        let last_index = open_index.min(first_index + MAX_PAGE_CHANNEL_BATCHES - 1);
        for index in first_index..=last_index {
            let batch = match index == open_index {
                true => ledger.get_open_hold_batch(self.peer).clone(),
                false => HoldBatch::decode(&outbox.read_channel_batch(
                    self.peer,
                    Stream::Holds,
                    index,
                )?)?,
            };
            for (sequence, transfer) in (batch.first_sequence..).zip(batch.transfers) {
                if view.masks.find_reason(sequence).is_none() {
                    let transfer = Transfer { reference: None, ..transfer };
                    page.holds.push(NumberedHold { sequence, transfer });
                }
            }
        }
        page.next_index = (last_index < open_index).then_some(last_index + 1);
        Ok(page)
    }
}
