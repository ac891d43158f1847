//! The node's part in keeping time: it samples the voters' clocks, and chooses each block's time.

use std::sync::atomic::Ordering;

use zledger_types::{
    CLOCK_TOLERANCE_MS, ClockStatus, LedgerTime, Now, ProtocolVersion, TimeSource,
};

use super::clock::{CONFIRMATION_TIMEOUT_US, ClockMessage, RETRY_INTERVAL_US, SAMPLE_INTERVAL_US};
use super::{ConsensusActor, ConsensusActorMessage};
use crate::Ports;

/// How long transfers wait for the voters' samples before they are ordered at a paused time.
const SAMPLING_TIMEOUT_US: u64 = 1_000_000;
/// A new leader asks the other regions before it advances ledger time by more than this.
const MAX_UNCONFIRMED_ADVANCE_MS: u64 = 60_000;

#[derive(Default)]
pub(super) struct ClockState {
    next_request_us: u64,
    /// When a round first found no majority of the voters sampled.
    unsampled_since_us: Option<u64>,
    pub leadership_start_us: u64,
}

impl ConsensusActor {
    pub(super) fn poll_clock(&mut self, now: Now, ports: &impl Ports) {
        if now.monotonic_us < self.clock.next_request_us {
            return;
        }
        let membership = self.context.get_membership();
        let voters: Vec<_> = membership.get_current().list_voters().collect();
        let versions = self.context.peer_versions.list_members(membership.get_current());
        let has_version_1_voter = voters.iter().any(|it| versions[it] == Some(ProtocolVersion::V1));
        let is_sampled = {
            let mut clock = self.context.clock.lock();
            clock.update(voters.clone(), has_version_1_voter, now);
            clock.estimate_time(now).skew_ms.is_some()
        };
        self.clock.unsampled_since_us.take_if(|_| is_sampled);
        self.clock.next_request_us =
            now.monotonic_us + if is_sampled { SAMPLE_INTERVAL_US } else { RETRY_INTERVAL_US };
        let (own_replica, request) =
            (self.context.replica(), ClockMessage::Request(now.monotonic_ms()));
        for voter in voters.into_iter().filter(|&voter| voter != own_replica) {
            self.send_message(voter, ConsensusActorMessage::Clock(request.clone()), ports);
        }
    }

    pub(super) fn handle_clock_message(
        &mut self,
        from: u8,
        message: ClockMessage,
        ports: &impl Ports,
    ) {
        let now = ports.now();
        match message {
            ClockMessage::Request(requested_at_ms) => {
                let reply = self.context.clock.lock().create_replica_reply(requested_at_ms, now);
                self.send_message(
                    from,
                    ConsensusActorMessage::Clock(ClockMessage::Reply(reply)),
                    ports,
                );
            }
            ClockMessage::Reply(reply) => {
                self.context.clock.lock().handle_replica_reply(from, reply, now);
            }
        }
    }

    /// Returns the `time_ms` of the next block, or `None` while transfers should wait for samples
    /// that are on their way. A time of 0 pauses ledger time.
    pub(super) fn choose_block_time(&mut self, now: Now) -> Option<u64> {
        let status = self.context.clock.lock().estimate_time(now);
        if status.source == TimeSource::None {
            return (status.skew_ms.is_some() || self.has_sampling_timed_out(now)).then_some(0);
        }
        let executed = LedgerTime::unpack(self.context.executed_time_ms.load(Ordering::Relaxed));
        if self.needs_confirmation(&status, executed, now) {
            return None;
        }
        // A reset to a time in the past would reopen statements that closed correctly.
        let is_behind = status.region_skew_ms.is_some_and(|it| it < -(CLOCK_TOLERANCE_MS as i64));
        let epoch = match is_behind {
            true => executed.epoch,
            false => self.context.history.get_view().administration.time_epoch,
        };
        Some(LedgerTime { epoch, unix_ms: status.unix_ms }.pack())
    }

    fn has_sampling_timed_out(&mut self, now: Now) -> bool {
        let since_us = *self.clock.unsampled_since_us.get_or_insert(now.monotonic_us);
        now.monotonic_us >= since_us + SAMPLING_TIMEOUT_US
    }

    /// After a restart of the whole region, a long outage looks like clocks that came up wrong.
    fn needs_confirmation(&self, status: &ClockStatus, executed: LedgerTime, now: Now) -> bool {
        executed.unix_ms > 0
            && status.unix_ms > executed.unix_ms + MAX_UNCONFIRMED_ADVANCE_MS
            && now.monotonic_us < self.clock.leadership_start_us + CONFIRMATION_TIMEOUT_US
            && self.context.history.get_view().administration.protocol_version > ProtocolVersion::V1
            && self.context.clock.lock().can_be_outvoted(status.unix_ms, now)
    }
}
