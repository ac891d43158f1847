//! The node's part in keeping time: it samples the voters' clocks, and chooses each block's time.

use std::ops::Range;

use zledger_types::service::{ClockStatus, TimeSource};
use zledger_types::{CLOCK_TOLERANCE_MS, LedgerTime, Now, ProtocolVersion, RegionId, TimeBounds};

use super::batcher::RoundTime;
use super::clock::{
    CONFIRMATION_TIMEOUT_US, ClockMessage, ProbeQueue, RETRY_INTERVAL_US, SAMPLE_INTERVAL_US,
};
use super::clock_check::ClockWaiter;
use super::{ConsensusActor, ConsensusActorMessage};
use crate::Ports;

/// How long transfers wait for the voters' samples before they are ordered at a paused time.
const SAMPLING_TIMEOUT_US: u64 = 1_000_000;

#[derive(Default)]
pub(super) struct ClockState {
    next_request_us: u64,
    /// When a round first found no majority of the voters in agreement.
    paused_since_us: Option<u64>,
    /// Since when, under any leader, the other regions could have confirmed the clocks.
    first_confirmation_start_us: Option<u64>,
    /// Since when, under the current leader, the other regions could have confirmed the clocks.
    pub confirmation_start_us: Option<u64>,
    /// The ledger's Unix time at `confirmation_start_us`.
    initial_ledger_ms: u64,
    /// The administration's `time_epoch` at `confirmation_start_us`, or at the last reset since.
    time_epoch: u16,
    pub waiters: ProbeQueue<ClockWaiter>,
}

impl ConsensusActor {
    pub(super) fn poll_clock(&mut self, now: Now, ports: &impl Ports) {
        if now.monotonic_us >= self.clock.next_request_us
            || self.context.clock.lock().has_wall_clock_gained(now)
        {
            self.start_clock_round(now, ports);
        }
    }

    /// Samples the voters, and also asks the leader if too few of them have answered lately.
    pub(super) fn start_clock_round(&mut self, now: Now, ports: &impl Ports) {
        let voters: Vec<_> = self.context.get_membership().get_current().list_voters().collect();
        let peer_count = self.count_clock_peers();
        self.poll_confirmation(now);
        let mut clock = self.context.clock.lock();
        let needs_leader_time = clock.needs_leader_time(now);
        let request = clock.start_round(voters.clone(), peer_count, now);
        let status = clock.estimate_own_time(now);
        self.clock.paused_since_us.take_if(|_| status.source != TimeSource::None);
        let is_awaited = (self.clock.paused_since_us)
            .is_some_and(|since_us| now.monotonic_us < since_us + SAMPLING_TIMEOUT_US);
        let is_complete = status.skew_ms.is_some() && clock.has_reference() && !is_awaited;
        drop(clock);
        self.clock.next_request_us =
            now.monotonic_us + if is_complete { SAMPLE_INTERVAL_US } else { RETRY_INTERVAL_US };
        self.drop_expired_waiters(now);
        self.clock.waiters.record_request(now.monotonic_ms());
        let own_replica = self.context.replica();
        for voter in voters.into_iter().filter(|&voter| voter != own_replica) {
            self.send_message(voter, ConsensusActorMessage::Clock(request.clone()), ports);
        }
        if let Some(leader) = self.epoch.1.filter(|&it| needs_leader_time && it != own_replica)
            && self.context.peer_versions.get_version(leader) != Some(ProtocolVersion::V3)
        {
            let request = ClockMessage::TimeRequest(now.monotonic_ms());
            self.send_message(leader, ConsensusActorMessage::Clock(request), ports);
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
                let clock = self.context.clock.lock();
                let reply =
                    clock.add_reference(clock.create_replica_reply(requested_at_ms, now), now);
                drop(clock);
                self.send_message(from, ConsensusActorMessage::Clock(reply), ports);
            }
            ClockMessage::TimeRequest(requested_at_ms) => {
                self.receive_time_request(from, requested_at_ms, now);
            }
            reply => self.context.clock.lock().handle_replica_reply(from, reply, now),
        }
    }

    /// Returns the `time_ms` of a block that has no transfer, if it has one.
    pub(super) fn choose_block_time(&mut self, now: Now) -> Option<u64> {
        self.choose_round_time(now).map(|it| it.time_ms)
    }

    /// Returns the time of the next round, or `None` while transfers should wait for samples that
    /// are on their way.
    pub(super) fn choose_round_time(&mut self, now: Now) -> Option<RoundTime> {
        let is_waiting = self.poll_confirmation(now);
        let clock = self.context.clock.lock();
        let (mut status, has_reference) = (clock.estimate_own_time(now), clock.has_reference());
        drop(clock);
        let is_paused = status.source == TimeSource::None;
        self.clock.paused_since_us.take_if(|_| !is_paused);
        let restart_time_ms = self.choose_restart_time_ms(status.wall_clock_ms, now);
        let is_delayed = is_waiting && restart_time_ms.is_none();
        self.context.consensus_actor.update(|status| status.is_waiting_for_time = is_delayed);
        let can_order = match status.source {
            TimeSource::None => self.has_sampling_timed_out(now),
            TimeSource::Majority | TimeSource::OtherRegions if is_waiting => {
                let earliest_ms = restart_time_ms?;
                status.bounds = Some(TimeBounds { earliest_ms, ..TimeBounds::UNKNOWN });
                true
            }
            TimeSource::Majority | TimeSource::OtherRegions => true,
        };
        let executed = LedgerTime::unpack(self.context.executor.get().executed_time_ms);
        let unix_ms =
            if is_paused { 0 } else { status.bounds.map_or(status.unix_ms, |it| it.earliest_ms) };
        // A reset to a time in the past would reopen statements that closed correctly.
        let is_behind = is_waiting
            || unix_ms < if has_reference { status.unix_ms } else { status.wall_clock_ms }
            || status.region_skew_ms.is_some_and(|it| it < -(CLOCK_TOLERANCE_MS as i64));
        let history = &self.context.history;
        let settings = (history.get_height(), history.get_view().administration.clone());
        let epoch = if is_behind { executed.epoch } else { settings.1.time_epoch };
        let time = if unix_ms == 0 { LedgerTime::default() } else { LedgerTime { epoch, unix_ms } };
        let ledger_ms = time.max(executed).unix_ms;
        let undecidable_deadlines_ms = find_undecidable_deadlines(&status, ledger_ms);
        can_order.then(|| RoundTime {
            time_ms: time.pack(),
            is_paused,
            is_behind,
            is_ahead: undecidable_deadlines_ms.start < ledger_ms,
            settings,
            undecidable_deadlines_ms,
        })
    }

    /// Returns a time that has surely passed, while nothing confirms the clocks' `unix_ms`. Returns
    /// `None` if they are further ahead, since a transfer could then be booked before it was sent.
    fn choose_restart_time_ms(&self, unix_ms: u64, now: Now) -> Option<u64> {
        let waited_ms = now.monotonic_us.saturating_sub(self.clock.confirmation_start_us?) / 1000;
        let passed_ms = unix_ms.min(self.clock.initial_ledger_ms + waited_ms);
        (unix_ms - passed_ms <= CLOCK_TOLERANCE_MS).then_some(passed_ms)
    }

    fn has_sampling_timed_out(&mut self, now: Now) -> bool {
        let since_us = *self.clock.paused_since_us.get_or_insert(now.monotonic_us);
        now.monotonic_us >= since_us + SAMPLING_TIMEOUT_US
    }

    /// Returns how many regions can answer. No clock sample crosses a channel that an alarm has stopped.
    fn count_clock_peers(&self) -> usize {
        let (view, own_region) = (self.context.history.get_view(), self.context.region());
        let has_alarm = |region: RegionId| view.peers[region.index()].alarm.is_some();
        if view.administration.protocol_version == ProtocolVersion::V1 || has_alarm(own_region) {
            return 0;
        }
        self.context.genesis.region_ids().filter(|&it| it != own_region && !has_alarm(it)).count()
    }

    /// After a reboot of the whole region, a long outage looks like clocks that came up wrong.
    /// Accepts them once the wait for the other regions is over, and returns whether it continues.
    fn poll_confirmation(&mut self, now: Now) -> bool {
        if self.context.clock.lock().has_reference() {
            return false;
        }
        if self.epoch.1.is_some() && self.context.is_execution_confirmed() {
            self.clock.first_confirmation_start_us.get_or_insert(now.monotonic_us);
        }
        let Some(timeout_us) = self.get_confirmation_timeout_us() else { return true };
        let executed = LedgerTime::unpack(self.context.executor.get().executed_time_ms);
        let view = self.context.history.get_view();
        if self.clock.confirmation_start_us.is_none() {
            self.clock.initial_ledger_ms = executed.unix_ms;
            self.clock.time_epoch = view.administration.time_epoch;
        }
        let start_us = *self.clock.confirmation_start_us.get_or_insert(now.monotonic_us);
        let first_start_us = *self.clock.first_confirmation_start_us.get_or_insert(start_us);
        let mut clock = self.context.clock.lock();
        // At protocol version 1, one leader's clock may have chosen the last block's time.
        let is_version_1 = view.administration.protocol_version == ProtocolVersion::V1;
        clock.compare_with_disk(if is_version_1 { 0 } else { executed.unix_ms }, now);
        // A reset declares the clocks right, and the stored times wrong.
        if executed.epoch > self.clock.time_epoch {
            self.clock.time_epoch = executed.epoch;
            clock.discard_restored_sample(now);
        }
        // A new leader does not repeat the wait, but connects to the regions before it accepts clocks.
        let is_connecting = now.monotonic_us < start_us + timeout_us.min(CONFIRMATION_TIMEOUT_US);
        let is_waiting = now.monotonic_us < first_start_us + timeout_us
            || (is_connecting && !clock.is_contradicted(now));
        if !is_waiting {
            clock.accept_clocks(now);
        }
        is_waiting && !clock.has_reference()
    }

    /// Returns `None` if this replica may not end the wait for the other regions yet.
    fn get_confirmation_timeout_us(&self) -> Option<u64> {
        let context = &self.context;
        let is_new_chain = context.executor.get().executed_time_ms == 0
            && context.cluster_id.get_creation_time_ms().is_none();
        // A follower gets the reference from its leader.
        let (leadership, _) = self.leader_state.as_ref()?;
        if !is_new_chain && context.history.get_height() < leadership.start_height {
            return None;
        }
        let can_be_confirmed = !is_new_chain && self.count_clock_peers() > 0;
        let timeout_us = CONFIRMATION_TIMEOUT_US.max(context.settings.recovery_wait_ms * 1000);
        Some(if can_be_confirmed { timeout_us } else { 0 })
    }
}

/// Returns the deadlines that a block at the Unix time `ledger_ms` could judge wrongly.
fn find_undecidable_deadlines(status: &ClockStatus, ledger_ms: u64) -> Range<u64> {
    let earliest_ms = status.bounds.map_or(status.unix_ms, |it| it.earliest_ms);
    let is_ledger_ahead = earliest_ms > 0 && ledger_ms > earliest_ms + CLOCK_TOLERANCE_MS;
    let start_ms = if is_ledger_ahead { earliest_ms } else { ledger_ms };
    start_ms..status.bounds.map_or(0, |it| it.latest_ms).max(ledger_ms)
}
