//! Delays what depends on the time until the voters have shown that this machine has missed none.

use futures_channel::oneshot;
use zledger_types::{AdminAction, CLOCK_TOLERANCE_MS, Now, RegionId, Request};

use super::SubmitError;
use super::batcher::{Origin, is_dated_by_approvals};
use super::clock::ClockMessage;
use super::delivery::{Delivery, DeliveryKind};
use super::{ConsensusActor, ConsensusActorMessage, Leadership, Submission};
use crate::Ports;
use crate::service::find_lost_region;

/// An item of the consensus actor's [`ProbeQueue`](super::clock::ProbeQueue).
pub(super) enum ClockWaiter {
    Submission(Leadership, Origin, Submission),
    Delivery(Leadership, Delivery),
    /// A reader of the time, which is dropped at the monotonic time in microseconds.
    Reader(oneshot::Sender<()>, u64),
    /// A [`ClockMessage::TimeRequest`], which is dropped at the monotonic time `deadline_us`.
    Follower {
        replica: u8,
        requested_at_ms: u64,
        deadline_us: u64,
    },
}

impl ConsensusActor {
    /// Passes a submission for the leader of `term` to the batcher, now or after a new round.
    pub(super) fn receive_submission(
        &mut self,
        term: u64,
        origin: Origin,
        submission: Submission,
        ports: &impl Ports,
    ) {
        // The sender fails the submission when it learns of the new term or leader.
        let Some((leadership, batcher)) = self.leader_state.as_mut().filter(|it| it.0.term == term)
        else {
            return;
        };
        if let Some(region) = find_lost_region(&self.context, &submission.requests)
            && !(self.context.gateway.get().silent_regions)
                .is_some_and(|it| it.0 == *leadership && it.1.contains(region.0))
        {
            if batcher.record_origin(origin) {
                self.send_response((origin, Err(SubmitError::RegionNotSilent(region))), ports);
            }
            return;
        }
        let depends_on_time = submission.requests.iter().any(|request| match request {
            Request::Transfer(it) => {
                it.deadline_ms.is_some() && it.credit_account.region() == self.context.region()
            }
            Request::Administer(it)
                if matches!(it.action, AdminAction::LimitDrain { .. } | AdminAction::ResetTime) =>
            {
                true
            }
            _ => is_dated_by_approvals(
                request,
                &self.context.history.get_view().administration.approvals,
            ),
        });
        if !depends_on_time {
            if let Err(error) = batcher.push_submission(origin, submission, ports.now()) {
                self.send_response((origin, Err(error)), ports);
            }
        } else if batcher.record_origin(origin) {
            let waiter = ClockWaiter::Submission(*leadership, origin, submission);
            self.clock.waiters.push_item(waiter, ports.now().monotonic_ms());
        }
    }

    /// Passes a delivery of the current `leadership` to the distributor, now or after a new round.
    /// Hold batches stay in order.
    pub(super) fn receive_delivery(
        &mut self,
        leadership: Leadership,
        delivery: Delivery,
        now: Now,
    ) {
        let waiters = &mut self.clock.waiters;
        if delivery.has_deadline()
            || matches!(delivery.kind, DeliveryKind::Holds(_))
                && waiters.list_items().any(|it| matches!(it, ClockWaiter::Delivery(..)))
        {
            waiters.push_item(ClockWaiter::Delivery(leadership, delivery), now.monotonic_ms());
        } else {
            self.distributor.push_delivery(delivery);
        }
    }

    pub(super) fn discard_waiting_deliveries(&mut self, source: RegionId) {
        self.clock.waiters.retain_items(
            |waiter| !matches!(waiter, ClockWaiter::Delivery(_, delivery) if delivery.is_from(source)),
        );
    }

    pub(super) fn receive_reader(
        &mut self,
        reply: oneshot::Sender<()>,
        deadline_us: u64,
        now: Now,
    ) {
        self.clock.waiters.push_item(ClockWaiter::Reader(reply, deadline_us), now.monotonic_ms());
    }

    pub(super) fn receive_time_request(&mut self, replica: u8, requested_at_ms: u64, now: Now) {
        let deadline_us = now.monotonic_us + 1000 * CLOCK_TOLERANCE_MS;
        let waiter = ClockWaiter::Follower { replica, requested_at_ms, deadline_us };
        self.clock.waiters.push_item(waiter, now.monotonic_ms());
    }

    /// Releases the waiters that have their replies, starts a round if one is due, and returns the
    /// monotonic time of the next one in microseconds.
    pub(super) fn poll_clock_waiters(&mut self, ports: &impl Ports) -> Option<u64> {
        if self.clock.waiters.is_empty() {
            return None;
        }
        let now = ports.now();
        if self.release_answered_waiters(now, ports)? <= now.monotonic_ms() {
            self.start_clock_round(now, ports);
        }
        // The round of a sole voter is complete at once.
        self.release_answered_waiters(now, ports).map(|it| 1000 * it)
    }

    /// Drops the waiters whose leadership or timeout has ended.
    pub(super) fn drop_expired_waiters(&mut self, now: Now) {
        let current = self.leader_state.as_ref().map(|it| it.0);
        self.clock.waiters.retain_items(|waiter| match waiter {
            ClockWaiter::Submission(it, ..) | ClockWaiter::Delivery(it, _) => Some(*it) == current,
            ClockWaiter::Reader(_, deadline_us) | ClockWaiter::Follower { deadline_us, .. } => {
                now.monotonic_us < *deadline_us
            }
        });
    }

    /// Returns the monotonic time in milliseconds at which the other waiters need a round.
    fn release_answered_waiters(&mut self, now: Now, ports: &impl Ports) -> Option<u64> {
        let clock = self.context.clock.lock();
        let (answered_ms, is_agreed) = (clock.get_answered_time_ms(), clock.is_last_round_agreed());
        drop(clock);
        while let Some(waiter) = self.clock.waiters.pop_item(answered_ms) {
            self.release_waiter(waiter, now, ports);
        }
        self.clock.waiters.get_due_time_ms(is_agreed)
    }

    fn release_waiter(&mut self, waiter: ClockWaiter, now: Now, ports: &impl Ports) {
        match (waiter, &mut self.leader_state) {
            (ClockWaiter::Follower { replica, requested_at_ms, .. }, _) => {
                let reply = self.context.clock.lock().create_time_reply(requested_at_ms, now);
                let message = ClockMessage::TimeReply(Box::new(reply));
                self.send_message(replica, ConsensusActorMessage::Clock(message), ports);
            }
            (ClockWaiter::Reader(reply, _), _) => _ = reply.send(()),
            (ClockWaiter::Submission(leadership, origin, submission), Some((current, batcher)))
                if leadership == *current =>
            {
                if let Err(error) = batcher.queue_submission(origin, submission, now) {
                    self.send_response((origin, Err(error)), ports);
                }
            }
            (ClockWaiter::Delivery(leadership, delivery), Some((current, _)))
                if leadership == *current =>
            {
                self.distributor.push_delivery(delivery);
            }
            _ => {}
        }
    }
}
