//! Decides the peer's holds, and records their outcomes for it.

use std::io;

use zledger_types::{HoldBatch, MAX_CHANNEL_BATCH_SIZE, Reason, Refusal};

use super::Channel;
use crate::balances::{Balances, CreditTallies};
use crate::{CommandResult, Outbox};

impl Channel {
    /// Credits or refuses each transfer of the peer's `channel_batch`. It refuses all below
    /// `refused_count`.
    pub fn deliver_holds(
        &mut self,
        channel_batch: &HoldBatch,
        (time_ms, refused_count): (u64, u64),
        balances: &mut Balances,
        outbox: &mut impl Outbox,
    ) -> io::Result<CommandResult> {
        let abandoned_count = refused_count.saturating_sub(channel_batch.first_sequence);
        let get_refusal = |offset: u32| {
            let cancellation =
                channel_batch.mask.as_ref().and_then(|it| it.get_reason(offset.into()));
            cancellation.or((u64::from(offset) < abandoned_count).then_some(Reason::ChannelStopped))
        };
        self.decide_holds(channel_batch, time_ms, get_refusal, balances, outbox)
    }

    /// Like [`Self::deliver_holds`]. It refuses each offset for which `get_refusal` has a reason.
    #[inline]
    pub fn decide_holds(
        &mut self,
        channel_batch: &HoldBatch,
        time_ms: u64,
        get_refusal: impl Fn(u32) -> Option<Reason>,
        balances: &mut Balances,
        outbox: &mut impl Outbox,
    ) -> io::Result<CommandResult> {
        let is_next = channel_batch.first_sequence == self.view.decided_count
            && self.is_covered(
                |peer| peer.sent_count,
                channel_batch.first_sequence,
                channel_batch.transfers.len(),
            )
            && channel_batch.is_valid(self.peer, self.region);
        if !is_next {
            return Ok(CommandResult::Ignored);
        }
        let transfers = &channel_batch.transfers;
        let (refusals, tallies) = balances.credit_all(transfers, time_ms, get_refusal);
        for CreditTallies { currency, credited, refused, .. } in tallies {
            let flows = self.flows.entry(currency).or_default();
            flows.credited += credited;
            flows.refused += refused;
        }
        self.append_outcomes(transfers.len() as u32, &refusals, outbox)?;
        self.view.delivered_hold_batches += 1;
        Ok(CommandResult::Decided(refusals))
    }

    /// Adds `count` decisions to the open outcome batch, and closes it whenever it is full.
    fn append_outcomes(
        &mut self,
        count: u32,
        refusals: &[Refusal],
        outbox: &mut impl Outbox,
    ) -> io::Result<()> {
        let mut start = 0;
        while start < count {
            let open = &mut self.open_outcomes;
            let end = count.min(start + MAX_CHANNEL_BATCH_SIZE as u32 - open.count);
            for refusal in refusals.iter().filter(|it| (start..end).contains(&it.offset)) {
                let offset = open.count + refusal.offset - start;
                open.refusals.push(Refusal { offset, ..*refusal });
            }
            open.count += end - start;
            self.view.decided_count += u64::from(end - start);
            if open.count as usize == MAX_CHANNEL_BATCH_SIZE {
                self.close_outcomes(outbox)?;
            }
            start = end;
        }
        Ok(())
    }
}
