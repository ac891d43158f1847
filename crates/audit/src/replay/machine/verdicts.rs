//! The rules for the endings of holds, including those after an alarm.

use zledger_types::{Head, Reason, RegionId, Transfer};

use super::Machine;
use crate::replay::channel::{Ending, EndingCause};
use crate::replay::spill::Spill;
use crate::replay::{Fault, require_rule};
use crate::rules;

impl Machine {
    pub(super) fn end_hold(
        &mut self,
        destination: RegionId,
        sequence: u64,
        ending: Ending,
        spill: &mut Spill,
    ) -> Result<Transfer, Fault> {
        let peer = self.require_peer(destination)?;
        let (cause, is_final) = (self.channels[peer].cause, self.is_channel_final(peer));
        require_rule(cause != EndingCause::Stream || !is_final, || {
            "the channel is stopped, and the block has no final head".into()
        })?;
        let is_source_stopped = self.channels[self.region.index()].is_stopped;
        let readmissions = &mut self.administration.readmissions;
        let history = (!is_source_stopped, !readmissions.records.is_empty());
        let channel = &mut self.channels[peer];
        let was_skipped = channel.closure.is_skipped(sequence);
        let transfer = channel.end_hold(sequence, ending, history, &mut spill.channels[peer])?;
        if cause == EndingCause::Verdict {
            let record = rules::find_verdict(readmissions, self.region, destination);
            let is_stated = record.filter(|it| sequence < it.end_sequence).is_some_and(|record| {
                let is_released = rules::is_released_by(&record.verdict, &transfer);
                let refund = Ending::Refund(Reason::ChannelStopped);
                ending == Ending::Skip
                    || ending == if is_released { Ending::Release } else { refund }
            });
            require_rule(is_stated, || {
                format!("no verdict states this ending of hold {sequence}")
            })?;
        }
        if was_skipped {
            rules::record_late_ending(readmissions, destination, sequence, self.headers.size());
        }
        if ending != Ending::Skip {
            self.accounts.end_hold(&transfer, ending != Ending::Release);
        }
        Ok(transfer)
    }

    /// Makes the next endings for `destination` those of its verdict.
    pub(super) fn cite_verdict(&mut self, destination: RegionId) -> Result<(), Fault> {
        let peer = self.require_peer(destination)?;
        self.channels[peer].cause = EndingCause::Verdict;
        require_rule(self.is_channel_final(peer), || "a verdict needs a stopped channel".into())
    }

    /// Takes the first `head` of an approved epoch.
    pub(super) fn reopen_channel(&mut self, head: &Head) {
        let closure = &mut self.channels[head.region.index()].closure;
        (closure.has_peer_closed, closure.final_head) = (false, None);
        rules::reopen_channel(&mut self.administration, self.region, head);
    }
}
