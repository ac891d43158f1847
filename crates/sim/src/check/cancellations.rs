//! Which holds can be cancelled, their cancellation, and the replies to it.
//!
//! The model predicts each result from its own copy of the rule. That a cancelled hold is never
//! credited does not rest on that rule: deliveries are compared with the holds themselves.

use std::borrow::Cow;
use std::collections::VecDeque;

use zledger_types::service::{Acknowledgement, RequestResult, Status};
use zledger_types::{
    Control, Event, MAX_CHANNEL_BATCH_DETAILS_BYTES, MAX_CHANNEL_BATCH_SIZE, NumberedHold, Outcome,
    ProtocolVersion, Reason, RegionId, RequestKey, Transfer, get_unix_ms,
};

use super::chain::Events;
use super::channels::Channel;
use super::{Checker, Invocation, Verdict, fail, require};
use crate::coverage::Counter;

const MAX_CHANNEL_BATCHES_PER_SIGNING_POINT: usize = 4096;

/// The channel batches of one channel that are not in its tree.
#[derive(Clone, Default)]
pub(super) struct Unsent {
    /// The first sequence number of each closed one.
    closed: VecDeque<u64>,
    /// The first sequence number of the open one.
    open: Option<u64>,
    open_details_bytes: usize,
    send_limit: Option<u64>,
    needs_confirmation: bool,
    /// The height of the last block that confirmed the region's head.
    confirmed_height: u64,
    /// The height of the last block that set `needs_confirmation` while it was clear.
    unconfirmed_height: u64,
}

impl Unsent {
    fn set_head_confirmed(&mut self, is_confirmed: bool, height: u64) {
        if is_confirmed {
            self.confirmed_height = height;
        } else if !self.needs_confirmation {
            self.unconfirmed_height = height;
        }
        self.needs_confirmation = !is_confirmed;
    }

    pub fn add_hold(&mut self, sequence: u64, details_bytes: usize, version: ProtocolVersion) {
        self.open_details_bytes += details_bytes;
        let first_sequence = *self.open.get_or_insert(sequence);
        if sequence + 1 - first_sequence == MAX_CHANNEL_BATCH_SIZE as u64
            || self.open_details_bytes >= MAX_CHANNEL_BATCH_DETAILS_BYTES
        {
            self.close_channel_batch(version);
        }
    }

    pub fn add_signing_point(&mut self, version: ProtocolVersion, is_stopped: bool) {
        let limit = self
            .send_limit
            .filter(|_| version >= ProtocolVersion::V2 && !is_stopped)
            .unwrap_or(u64::MAX);
        if self.open.is_some_and(|first_sequence| first_sequence < limit) {
            self.close_channel_batch(version);
        }
        let count = self.closed.partition_point(|&first_sequence| first_sequence < limit);
        self.closed.drain(..count.min(MAX_CHANNEL_BATCHES_PER_SIGNING_POINT));
    }

    pub fn close_channel_batch(&mut self, version: ProtocolVersion) {
        let channel_batch = self.open.take().filter(|_| version >= ProtocolVersion::V4);
        self.closed.extend(channel_batch);
        self.open_details_bytes = 0;
    }
}

impl Channel {
    /// Iterates over the sequence numbers of the holds that a cancellation would end.
    fn list_cancellable(&self) -> impl DoubleEndedIterator<Item = u64> {
        let Unsent { closed, open, needs_confirmation, .. } = &self.unsent;
        let first = closed.front().copied().or(*open).filter(|_| !needs_confirmation);
        let sequences = first.unwrap_or(u64::MAX)..self.holds.len() as u64;
        sequences.filter(|&sequence| self.holds[sequence as usize].cancellation.is_none())
    }

    fn can_cancel(&self, sequence: u64) -> bool {
        self.list_cancellable().next().is_some_and(|first| first <= sequence)
            && self.holds.get(sequence as usize).is_some_and(|hold| hold.cancellation.is_none())
    }
}

impl Checker {
    pub fn get_version(&self, region: RegionId) -> ProtocolVersion {
        self.chains[region.index()].activated_version.max(self.genesis.protocol_version())
    }

    /// Returns the last transfers from `source` to `destination` that could be cancelled now.
    pub fn list_cancellable(&self, source: RegionId, destination: RegionId) -> Vec<&Transfer> {
        let channel = &self.channels[source.index()][destination.index()];
        let sequences = channel.list_cancellable().rev().take(2 * MAX_CHANNEL_BATCH_SIZE);
        sequences.map(|sequence| &channel.holds[sequence as usize].transfer).collect()
    }

    /// Returns the Unix time of the last block of `region`.
    pub fn get_ledger_time_ms(&self, region: RegionId) -> u64 {
        self.chains[region.index()].headers.last().map_or(0, |header| get_unix_ms(header.time_ms))
    }

    /// Returns whether `region` has an unsent hold that can expire, with a deadline before `unix_ms`.
    pub fn has_overdue_hold(&self, region: RegionId, unix_ms: u64) -> bool {
        self.get_version(region) >= ProtocolVersion::V4
            && self.channels[region.index()].iter().any(|channel| {
                let get_deadline =
                    |sequence: u64| channel.holds[sequence as usize].transfer.deadline_ms;
                let mut deadlines_ms = channel.list_cancellable().filter_map(get_deadline);
                deadlines_ms.any(|deadline_ms| deadline_ms < unix_ms)
            })
    }

    pub(super) fn apply_activation(&mut self, region: RegionId, version: ProtocolVersion) {
        if self.get_version(region) < ProtocolVersion::V4 && version >= ProtocolVersion::V4 {
            let channels = self.channels[region.index()].iter_mut();
            let height = self.chains[region.index()].headers.len() as u64 + 1;
            channels.for_each(|channel| channel.unsent.set_head_confirmed(false, height));
        }
        self.chains[region.index()].activated_version = version;
    }

    pub(super) fn apply_link_control(&mut self, region: RegionId, control: &Control) {
        let channels = &mut self.channels[region.index()];
        match *control {
            Control::SetLinkState(peer, state) => {
                channels[peer.index()].unsent.send_limit = state.get_send_limit();
            }
            Control::SetHeadConfirmed(peer, is_confirmed) => {
                let height = self.chains[region.index()].headers.len() as u64 + 1;
                channels[peer.index()].unsent.set_head_confirmed(is_confirmed, height);
                self.coverage.count_if(is_confirmed, Counter::HeadConfirmedAfterRestore);
            }
            _ => {}
        }
    }

    /// Returns whether the hold ended.
    pub(super) fn cancel_hold(
        &mut self,
        &NumberedHold { sequence, ref transfer }: &NumberedHold,
        reason: Reason,
        events: &mut Events,
    ) -> Result<bool, crate::Violation> {
        let (source, destination) = (events.region, transfer.credit_account.region());
        let is_active = self.get_version(source) >= ProtocolVersion::V4;
        let channel = &mut self.channels[source.index()][destination.index()];
        let is_allowed = is_active && channel.can_cancel(sequence);
        let hold = channel.holds.get_mut(sequence as usize);
        let Some(hold) = hold.filter(|hold| hold.transfer == *transfer) else {
            fail!(
                ExactlyOnce,
                "{transfer:?}, to be cancelled as hold {sequence}, is not that hold"
            );
        };
        let is_expiry = reason == Reason::DeadlineExpired;
        let is_due = self.rebuild.is_some()
            || transfer.deadline_ms.is_some_and(|deadline_ms| deadline_ms < events.time_ms);
        if !is_allowed || (is_expiry && !is_due) {
            let is_sent = hold.cancellation.is_none();
            self.coverage.count_if(is_sent, Counter::CancellationLostRace);
            return Ok(false);
        }
        require!(
            hold.decision.is_none() || (self.rebuild.is_some() && hold.refusal == Some(reason)),
            ExactlyOnce,
            "{transfer:?} is cancelled after its decision"
        );
        hold.cancellation = Some((events.get_next_position(), reason));
        self.chains[source.index()].balances.resolve(transfer, true);
        self.coverage.count(if is_expiry { Counter::Expiry } else { Counter::Cancellation });
        events.push(&Event::Cancellation { sequence, transfer: Cow::Borrowed(transfer), reason });
        Ok(true)
    }

    pub(super) fn check_cancellations(
        &self,
        at: Invocation,
        keys: &[RequestKey],
        Acknowledgement { results, receipts, .. }: &Acknowledgement,
    ) -> Verdict {
        require!(results.len() == keys.len(), Acknowledgement, "{results:?} for {keys:?}");
        receipts.iter().try_for_each(|receipt| self.check_receipt(at.region, receipt))?;
        for (key, &result) in keys.iter().zip(results) {
            let record = self.chains[at.region.index()].records.get(key);
            let hold = record.and_then(|record| self.get_hold(record));
            let cancellation = hold.and_then(|hold| hold.cancellation);
            let is_valid = match (result, record) {
                (RequestResult::NotFound, _) => {
                    record.is_none_or(|record| record.position.height > at.height)
                }
                (RequestResult::Recorded { status, position, receipt_index }, _) => {
                    let has_event = receipts.get(receipt_index).is_some_and(|receipt| {
                        let indexes =
                            receipt.first_index..receipt.first_index + receipt.events.len() as u32;
                        receipt.header.height == position.height
                            && indexes.contains(&position.index)
                    });
                    has_event
                        && cancellation.is_some_and(|cancellation| {
                            (cancellation.0, Status::Refunded(cancellation.1)) == (position, status)
                        })
                }
                (RequestResult::TooLate(status), Some(record)) => {
                    self.coverage.count_if(status == Status::Held, Counter::CancellationTooLate);
                    // A hold becomes cancellable again only if the channel became unconfirmed after
                    // the request's start, and was then confirmed.
                    let is_final = match (record.outcome, hold) {
                        (Outcome::Held { sequence }, Some(hold))
                            if !self.was_restored(at.region) =>
                        {
                            let destination = hold.transfer.credit_account.region();
                            let channel = &self.channels[at.region.index()][destination.index()];
                            let Unsent { unconfirmed_height, confirmed_height, .. } =
                                channel.unsent;
                            unconfirmed_height.min(confirmed_height) > at.height
                                || (!channel.can_cancel(sequence) && cancellation.is_none())
                        }
                        _ => true,
                    };
                    let heights = [at.height, u64::MAX];
                    is_final
                        && (heights.iter().any(|&height| self.get_status(record, height) == status))
                }
                (RequestResult::HeadUnconfirmed, Some(record)) => {
                    let unsent = hold.map(|hold| {
                        let destination = hold.transfer.credit_account.region();
                        &self.channels[at.region.index()][destination.index()].unsent
                    });
                    unsent
                        .is_some_and(|it| it.needs_confirmation || it.confirmed_height > at.height)
                        && (record.position.height > at.height
                            || self.get_status(record, at.height) == Status::Held)
                }
                _ => false,
            };
            require!(is_valid, Acknowledgement, "the cancellation of {key:?} got {result:?}");
        }
        Ok(())
    }

    fn was_restored(&self, region: RegionId) -> bool {
        self.chains[region.index()].was_restored
    }
}
