//! Ends the holds that a closure has left open, by a readmitted region's outcomes or by a verdict.

use std::io;
use std::ops::Range;

use zledger_types::{
    ChannelVerdict, HoldBatch, MAX_CHANNEL_BATCH_SIZE, OutcomeBatch, Reason, Refusal,
};

use super::Channel;
use crate::balances::Balances;
use crate::{CommandResult, Outbox, ResolvedRun};

impl Channel {
    /// Applies the outcome batch at `index` to the holds that are still open.
    pub fn deliver_late_outcomes(
        &mut self,
        (index, outcomes): (u64, &OutcomeBatch),
        balances: &mut Balances,
        outbox: &impl Outbox,
    ) -> io::Result<CommandResult> {
        let is_next = index == self.view.delivered_outcome_batches
            && outcomes.first_sequence <= self.get_resolved_prefix()
            && outcomes.is_valid()
            && outcomes.get_end() <= self.get_sendable_count()
            && self.is_covered(
                |peer| peer.decided_count,
                outcomes.first_sequence,
                outcomes.count as _,
            );
        if !is_next || self.list_skips(outcomes).is_none() {
            return Ok(CommandResult::Ignored);
        }
        let result = self.resolve_open_holds(outcomes, balances, outbox)?;
        let is_complete = self.get_resolved_prefix() >= outcomes.get_end();
        self.view.delivered_outcome_batches += u64::from(is_complete);
        Ok(result)
    }

    /// Ends the open ones among the next [`MAX_CHANNEL_BATCH_SIZE`] holds below `end_sequence`.
    pub fn apply_verdict(
        &mut self,
        (verdict, end_sequence): (&ChannelVerdict, u64),
        balances: &mut Balances,
        outbox: &impl Outbox,
    ) -> io::Result<CommandResult> {
        let first_sequence = self.get_resolved_prefix();
        let end_sequence = (first_sequence + MAX_CHANNEL_BATCH_SIZE as u64)
            .min(end_sequence)
            .min(self.get_sendable_count());
        if end_sequence <= first_sequence {
            return Ok(CommandResult::Ignored);
        }
        let Some(holds) = self.read_unresolved_holds(first_sequence..end_sequence, outbox)? else {
            return Ok(CommandResult::Ignored);
        };
        let refusals = (0..).zip(&holds).filter_map(|(offset, hold)| {
            let cancellation = self.unsent.masks.find_reason(first_sequence + u64::from(offset));
            let reason: Reason = cancellation.or(verdict.get_refusal(hold.get_key()))?;
            Some(Refusal { offset, reason })
        });
        let (count, refusals) = (holds.len() as u32, refusals.collect());
        self.resolve_open_holds(&OutcomeBatch { first_sequence, count, refusals }, balances, outbox)
    }

    /// No hold before `outcomes` is open, and `outcomes` refuses each cancelled one. It stops at the
    /// first run that a wrong plan has left uncovered.
    fn resolve_open_holds(
        &mut self,
        outcomes: &OutcomeBatch,
        balances: &mut Balances,
        outbox: &impl Outbox,
    ) -> io::Result<CommandResult> {
        let mut runs = Vec::new();
        while self.get_resolved_prefix() < outcomes.get_end() {
            let skipped = self.closure.skipped.first().cloned();
            let open = skipped.clone().unwrap_or(self.view.resolved_count..u64::MAX);
            let outcomes = outcomes.slice(open.start..open.end.min(outcomes.get_end()));
            let skips = self.list_final_skips(&outcomes).expect("each cancelled hold is refused");
            let result = match skipped {
                None => self.resolve_holds(&outcomes, skips, balances, outbox)?,
                Some(_) => self.resolve_skipped_holds(&outcomes, skips, balances, outbox)?,
            };
            let Some((refunded, skips)) = result.get_resolution() else {
                return Ok(if runs.is_empty() {
                    result
                } else {
                    CommandResult::ResolvedRuns(runs)
                });
            };
            let (refunded, skips) = (refunded.to_vec(), skips.to_vec());
            runs.push(ResolvedRun { outcomes, refunded, skips, was_skipped: skipped.is_some() });
        }
        Ok(CommandResult::ResolvedRuns(runs))
    }

    /// Ends a prefix of the first skipped range.
    fn resolve_skipped_holds(
        &mut self,
        outcomes: &OutcomeBatch,
        skips: Vec<u32>,
        balances: &mut Balances,
        outbox: &impl Outbox,
    ) -> io::Result<CommandResult> {
        let result = self.resolve_later_holds(outcomes, skips, balances, outbox)?;
        if !result.is_resolution() {
            return Ok(result);
        }
        self.closure.skipped[0].start = outcomes.get_end();
        self.closure.skipped.retain(|range| !Range::is_empty(range));
        let prefix = self.get_resolved_prefix();
        self.load_resolving(outbox)?;
        let is_resolved =
            |holds: &mut HoldBatch| holds.first_sequence + holds.transfers.len() as u64 <= prefix;
        while self.resolving.take_if(is_resolved).is_some() {
            self.resolving_index += 1;
            self.load_resolving(outbox)?;
        }
        self.unsent.remove_resolved(prefix);
        let first_sequence = self.update_oldest_hold();
        self.unsent.clear_masks_before(first_sequence);
        Ok(result)
    }
}
