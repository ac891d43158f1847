//! Executes the commands of a readmission. See [`zledger_types::RebuildStep`].

use std::io;
use std::sync::Arc;

use zledger_types::{
    Administration, Adoption, ChannelSummary, Currency, HoldBatch, LedgerTime, ProtocolVersion,
    RebuildStep, RegionId, Totals, TreeHead,
};

use crate::rules::{AdminContext, apply_rebuild_step, record_adoption};
use crate::{CommandResult, Ledger, Outbox};

impl Ledger {
    /// Returns the tree of the headers so far.
    pub fn get_block_tree(&self) -> TreeHead {
        self.chain.headers.head()
    }

    /// Returns the tree of the checkpoints so far.
    pub fn get_checkpoint_tree(&self) -> TreeHead {
        self.cross_region.checkpoint_tree.head()
    }

    /// Returns this region's side of the channels with `peer`, as a head would state it.
    pub fn summarize_channel(&self, peer: RegionId) -> ChannelSummary {
        self.cross_region.channels[peer.index()].summarize()
    }

    /// Returns this region's money in `currency`.
    pub fn get_totals(&self, currency: Currency) -> Totals {
        self.balances.totals.get(&currency).copied().unwrap_or_default()
    }

    /// Returns `None`, and changes nothing, if `adoption` is ignored.
    pub(crate) fn adopt_readmission(&mut self, adoption: &Adoption) -> Option<()> {
        let (region, height) = (self.cross_region.region, self.height() + 1);
        let time_ms = self.chain.get_unix_ms();
        let context = AdminContext { genesis: &self.genesis, region, height, time_ms };
        let mut administration = Administration::clone(&self.cross_region.administration);
        (administration.protocol_version >= ProtocolVersion::V4).then_some(())?;
        record_adoption(&mut administration.readmissions, context, adoption).ok()?;
        self.cross_region.close_channel(&mut administration, adoption.start.region).ok()?;
        self.cross_region.administration = Arc::new(administration);
        Some(())
    }

    pub(crate) fn is_rebuilding(&self) -> bool {
        self.cross_region.administration.readmissions.is_rebuilding
    }

    pub(crate) fn execute_rebuild_step(
        &mut self,
        step: &RebuildStep,
        outbox: &mut impl Outbox,
    ) -> io::Result<CommandResult> {
        let (region, height) = (self.cross_region.region, self.height() + 1);
        let time_ms = self.chain.get_unix_ms();
        let context = AdminContext { genesis: &self.genesis, region, height, time_ms };
        let has_other_base =
            matches!(step, RebuildStep::Begin(request, _) if request.base != self.get_block_tree());
        let administration = Arc::make_mut(&mut self.cross_region.administration);
        let is_last_reset = *step == RebuildStep::ResetTime
            && administration.time_epoch >= LedgerTime::MAX_REGION_EPOCH;
        if has_other_base
            || is_last_reset
            || administration.protocol_version < ProtocolVersion::V4
            || apply_rebuild_step(&mut administration.readmissions, context, step).is_none()
        {
            return Ok(CommandResult::Ignored);
        }
        let channels = &mut self.cross_region.channels;
        match step {
            RebuildStep::Begin(..) => {
                administration.has_resumed_local_writes = false;
                if channels[region.index()].view.alarm.take().is_some() {
                    administration.debited_banks.retain(|_, banks| !banks.is_empty());
                }
            }
            RebuildStep::ResetTime => administration.time_epoch += 1,
            RebuildStep::CloseChannelBatch(peer, stream) => {
                channels[peer.index()].close_channel_batch(*stream, outbox)?;
            }
            RebuildStep::Complete(channel_batch_counts) => {
                for (channel, &channel_batch_count) in channels.iter_mut().zip(channel_batch_counts)
                {
                    channel.view.delivered_hold_batches = channel_batch_count;
                }
            }
            _ => {}
        }
        Ok(CommandResult::Applied)
    }

    /// Delivers `channel_batch` with the outcomes of the last [`RebuildStep::DictateOutcomes`].
    pub(crate) fn deliver_dictated_holds(
        &mut self,
        peer: RegionId,
        channel_batch: &HoldBatch,
        outbox: &mut impl Outbox,
    ) -> io::Result<CommandResult> {
        let readmissions = &mut Arc::make_mut(&mut self.cross_region.administration).readmissions;
        let outcomes = readmissions.dictated_outcomes.take().filter(|batch| {
            (batch.first_sequence, batch.count as usize)
                == (channel_batch.first_sequence, channel_batch.transfers.len())
        });
        let Some((outcomes, channel)) = outcomes.zip(self.cross_region.get_channel(peer)) else {
            return Ok(CommandResult::Ignored);
        };
        let get_refusal =
            |offset: u32| outcomes.find_refusal(channel_batch.first_sequence + u64::from(offset));
        self.balances.ignores_restrictions = true;
        // No deadline has passed at time 0.
        let result =
            channel.decide_holds(channel_batch, 0, get_refusal, &mut self.balances, outbox);
        self.balances.ignores_restrictions = false;
        result
    }
}
