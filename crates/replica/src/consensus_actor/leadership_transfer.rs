//! Moves the leadership away from a replica that cannot serve.
//!
//! The leader and its followers exchange their [`ReplicaHealth`]. The leader hands over only to a follower
//! that has been better for some time, so a fault that all replicas share moves nothing.

mod follower_latency;
mod replica_health;
mod slow_disk;
mod starvation;

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use futures_channel::oneshot;
use zledger_consensus::{MemberMask, Status};
use zledger_types::LATEST_HEIGHT;

use self::follower_latency::FollowerLatency;
use self::replica_health::Degradation;
pub(crate) use self::replica_health::Resource;
pub use self::replica_health::{Reachability, ReplicaHealth};
use self::slow_disk::{SlowDiskDetector, is_much_slower};
use self::starvation::{StarvationMeter, StarvationReport};
use super::{ConsensusActor, ConsensusActorMessage, TICK_US};
use crate::{CallInput, GatewayInput, MirrorInput, PeerMessage, Ports, WanCommand};

/// A follower counts as stalled if it has not finished the work that was due one interval ago.
const REPORT_INTERVAL_US: u64 = 500_000;
/// A leader counts as stalled if its executor or its gateway makes no progress for this long.
const STALL_TIMEOUT_US: u64 = 5_000_000;
/// The same for its mirror and its calls, which wait for the disk in normal operation too. For a
/// follower the limit is [`STALL_TIMEOUT_US`], so a stall that both share moves nothing.
const BACKGROUND_STALL_TIMEOUT_US: u64 = 10_000_000;
/// A leader also counts as stalled if it needs longer than this to execute the blocks that it
/// inherited.
const MAX_LEADER_LOG_REPLAY_US: u64 = 2_000_000;
/// An actor's step may wait for this many syncs. So for each follower, those timeouts grow by this
/// multiple of its own latency.
const MAX_SYNCS_PER_STEP: u64 = 16;
/// The time between two leadership transfers of one replica doubles from the first value to the second.
const MIN_BACKOFF_US: u64 = 1_000_000;
const MAX_BACKOFF_US: u64 = 64_000_000;
/// It starts again after this long without a leadership transfer.
const BACKOFF_RESET_US: u64 = 300_000_000;

impl Degradation {
    /// Returns how long a follower must have been better.
    fn get_delay_us(self) -> u64 {
        match self {
            // Their detection includes a delay.
            Self::Stalled | Self::SlowDisk | Self::Starved => 0,
            Self::DiskSpace | Self::Memory | Self::SigningKey => 2_000_000,
            // It outlasts the result of a probe from before an outage.
            Self::UnreachableRegion => 10_000_000,
        }
    }
}

/// The leader's record of another voter.
#[derive(Default)]
struct Follower {
    replica_health: ReplicaHealth,
    starvation: Option<StarvationReport>,
    /// The leader's degradation in comparison with it, and the time at which that began.
    advantage: Option<(Degradation, u64)>,
}

/// Measures for how long an actor has not taken its inputs.
#[derive(Default)]
struct Ping {
    /// The awaited reply, and the time of the request.
    pending: Option<(oneshot::Receiver<()>, u64)>,
}

impl Ping {
    fn send_unless_pending(&mut self, now_us: u64, send: impl FnOnce(oneshot::Sender<()>)) {
        if self.pending.is_none() {
            let (sender, receiver) = oneshot::channel();
            self.pending = Some((receiver, now_us));
            send(sender);
        }
    }

    /// Returns the age of the request, unless it has been answered.
    fn poll_wait_us(&mut self, now_us: u64) -> Option<u64> {
        self.pending.take_if(|(reply, _)| reply.try_recv() != Ok(None));
        self.pending.as_ref().map(|(_, time_us)| now_us - time_us)
    }
}

#[derive(Default)]
pub(super) struct LeadershipTransferState {
    own: ReplicaHealth,
    /// The term and the leader that `followers`, the latencies and `replay_start_us` belong to.
    epoch: (u64, Option<u8>),
    /// Since when committed blocks have waited without a break.
    replay_start_us: u64,
    followers: BTreeMap<u8, Follower>,
    latencies: BTreeMap<u8, FollowerLatency>,
    /// That of a quorum. Until it has committed a round, the leader proposes no other, so the latency
    /// of a follower that has acknowledged the round says nothing about its disk now.
    commit_latency: FollowerLatency,
    detector: SlowDiskDetector,
    starvation: StarvationMeter,
    /// By how much a stalled leader has exceeded its timeout.
    stall_excess_us: u64,
    /// The executed height, and the time since which a committed block has waited at it.
    execution: (u64, u64),
    /// Of the gateway, the mirror and the calls.
    pings: [Ping; 3],
    reported_commit_index: u64,
    next_report_us: u64,
    next_poll_us: u64,
    last_leadership_transfer_us: u64,
    backoff_us: u64,
}

impl LeadershipTransferState {
    fn detect_stall(&mut self, status: &Status, height: u64, now_us: u64) -> bool {
        let [gateway_us, mirror_us, calls_us] =
            self.pings.each_mut().map(|ping| ping.poll_wait_us(now_us));
        let background_us = mirror_us.max(calls_us).unwrap_or(0);
        if height != self.execution.0 || height >= status.commit_index {
            self.execution = (height, now_us);
        }
        if height >= status.commit_index {
            self.replay_start_us = now_us;
        }
        if !status.is_leader {
            return gateway_us.is_some()
                || background_us >= STALL_TIMEOUT_US
                || height.min(status.durable_index) < self.reported_commit_index;
        }
        let is_replaying = height + 1 < status.term_start_index;
        let replay_us = if is_replaying { now_us - self.replay_start_us } else { 0 };
        let foreground_us = gateway_us.unwrap_or(0).max(now_us - self.execution.1);
        let excess_us = (foreground_us.checked_sub(STALL_TIMEOUT_US))
            .max(background_us.checked_sub(BACKGROUND_STALL_TIMEOUT_US))
            .max(replay_us.checked_sub(MAX_LEADER_LOG_REPLAY_US));
        self.stall_excess_us = excess_us.unwrap_or(0);
        excess_us.is_some()
    }

    fn get_latency_us(&self, replica: u8) -> u64 {
        self.latencies.get(&replica).map_or(0, FollowerLatency::get_latency_us)
    }

    /// Returns whether `replica` acknowledges much later than the fastest follower.
    fn is_lagging(&self, replica: u8) -> bool {
        let fastest_us = self.latencies.values().map(FollowerLatency::get_latency_us).min();
        is_much_slower(self.get_latency_us(replica), fastest_us.unwrap_or(0))
    }

    /// Returns whether most of the followers that report have enough CPU time. On a machine that
    /// starves all of them, one may have by chance.
    fn is_starved_alone(&self, now_us: u64) -> bool {
        let reports = self.followers.values().filter_map(|follower| follower.starvation);
        let reports = reports.filter(|report| report.is_current(now_us));
        let healthy = reports.clone().filter(|report| report.is_healthy_beside(&self.starvation));
        2 * healthy.count() > reports.count()
    }

    /// Returns the reported health of `replica`, with each of the leader's degradations that it may share.
    fn assess_follower(&self, replica: u8, follower: &Follower, now_us: u64) -> ReplicaHealth {
        let (own, latency_us) = (&self.own, self.get_latency_us(replica));
        let mut replica_health = follower.replica_health.clone();
        replica_health.is_stalled |=
            own.is_stalled && self.stall_excess_us < MAX_SYNCS_PER_STEP * latency_us;
        let write_latency_us = latency_us.max(self.commit_latency.get_latency_us());
        replica_health.has_slow_disk = own.has_slow_disk
            && !(self.detector.is_slower_than(write_latency_us)
                && self.commit_latency.has_sample_since(self.detector.get_evidence_start_us()));
        replica_health.is_starved = if own.is_starved {
            !self.is_starved_alone(now_us)
                || !follower.starvation.is_some_and(|it| it.is_healthy_beside(&self.starvation))
        } else {
            follower.starvation.is_some_and(StarvationReport::is_starved)
        };
        replica_health
    }

    /// Returns the followers that the leader should hand over to, each with the reason.
    fn list_successors(&mut self, now_us: u64) -> Vec<(u8, Degradation)> {
        let mut successors = Vec::new();
        let assessed: Vec<_> =
            self.followers.iter().map(|(&id, it)| self.assess_follower(id, it, now_us)).collect();
        for ((&replica, Follower { advantage, .. }), replica_health) in
            self.followers.iter_mut().zip(assessed)
        {
            let degradation = self.own.find_degradation(&replica_health);
            advantage.take_if(|(previous, _)| Some(*previous) != degradation);
            let Some(degradation) = degradation else { continue };
            let (_, start_us) = *advantage.get_or_insert((degradation, now_us));
            if now_us - start_us >= degradation.get_delay_us()
                && now_us - self.last_leadership_transfer_us >= self.backoff_us
                && replica_health.can_succeed(&self.own, degradation)
            {
                successors.push((replica, degradation));
            }
        }
        successors
    }

    fn record_leadership_transfer(&mut self, now_us: u64) {
        let previous_us = std::mem::replace(&mut self.last_leadership_transfer_us, now_us);
        let backoff_us = if now_us - previous_us < BACKOFF_RESET_US { self.backoff_us } else { 0 };
        self.backoff_us = (2 * backoff_us).clamp(MIN_BACKOFF_US, MAX_BACKOFF_US);
    }

    /// Returns `members` without the followers that vote but can endorse no member set.
    pub fn filter_signers(&self, members: MemberMask) -> MemberMask {
        let has_key = |replica: &u8| {
            self.followers.get(replica).is_none_or(|it| !it.replica_health.lacks_key)
        };
        members.iter().filter(has_key).collect()
    }
}

impl ConsensusActor {
    /// Times the leader's writes, and does its other work once in each tick.
    pub(super) fn poll_leadership_transfer(&mut self, ports: &impl Ports) {
        let (status, now_us) = (self.consensus.get_status(), ports.now().monotonic_us);
        if status.is_leader && self.context.health.is_stopping.load(Ordering::Relaxed) {
            return self.transfer_leadership_before_stop();
        }
        let state = &mut self.leadership_transfer;
        state.starvation.record_poll(now_us);
        state.own.has_slow_disk = state.detector.observe(&status, now_us);
        if now_us < state.next_poll_us && state.epoch == (status.term, status.leader) {
            return;
        }
        // After a pause of the whole process, the other actors have yet to run.
        if now_us >= state.next_poll_us + REPORT_INTERVAL_US {
            state.execution.1 = now_us;
            let pending = state.pings.iter_mut().flat_map(|ping| &mut ping.pending);
            pending.for_each(|(_, time_us)| *time_us = now_us);
        }
        state.next_poll_us = now_us + TICK_US;
        if state.epoch != (status.term, status.leader) {
            (state.epoch, state.replay_start_us) = ((status.term, status.leader), now_us);
            state.followers.clear();
            state.latencies.clear();
            state.commit_latency = FollowerLatency::default();
            // The new leader must know this replica's key before it checks a member command.
            if let Some(leader) = status.leader.filter(|_| !status.is_leader) {
                ports.send((
                    leader,
                    PeerMessage::ConsensusActor(ConsensusActorMessage::ReplicaHealth(
                        state.own.clone(),
                    )),
                ));
            }
        }
        state.own.is_stalled =
            state.detect_stall(&status, self.context.history.get_height(), now_us);
        if now_us >= state.next_report_us {
            self.report_replica_health(&status, now_us, ports);
        }
        if status.is_leader {
            let commit_latency = &mut self.leadership_transfer.commit_latency;
            commit_latency.observe(status.last_index, status.commit_index, now_us);
            for (replica, index) in self.consensus.list_acknowledged_indexes() {
                let latency = self.leadership_transfer.latencies.entry(replica).or_default();
                latency.observe(status.last_index, index, now_us);
            }
            self.transfer_leadership_if_degraded(now_us, ports);
        }
    }

    pub(super) fn handle_replica_health(
        &mut self,
        from: u8,
        replica_health: ReplicaHealth,
        ports: &impl Ports,
    ) {
        let status = self.consensus.get_status();
        if status.is_leader {
            self.leadership_transfer.followers.entry(from).or_default().replica_health =
                replica_health;
        } else if status.leader == Some(from) {
            self.probe_regions(&replica_health, ports);
        }
    }

    pub(super) fn handle_starvation(&mut self, from: u8, lost_percent: u8, ports: &impl Ports) {
        if let Some(follower) = self.leadership_transfer.followers.get_mut(&from) {
            let received_at_us = ports.now().monotonic_us;
            follower.starvation = Some(StarvationReport { lost_percent, received_at_us });
        }
    }

    fn report_replica_health(&mut self, status: &Status, now_us: u64, ports: &impl Ports) {
        let (context, state) = (self.context.clone(), &mut self.leadership_transfer);
        state.next_report_us = now_us + REPORT_INTERVAL_US;
        state.reported_commit_index = status.commit_index;
        let [gateway, mirror, calls] = &mut state.pings;
        gateway.send_unless_pending(now_us, |reply| ports.send(GatewayInput::Ping(reply)));
        mirror.send_unless_pending(now_us, |reply| ports.send(MirrorInput::Ping(reply)));
        calls.send_unless_pending(now_us, |reply| ports.send(CallInput::Ping(reply)));
        let (membership, replica) = (context.get_membership(), context.replica());
        [state.own.disk, state.own.memory] = context.limiter.measure_resources(ports.now());
        state.own.disk.is_short |= context.health.is_low_on_space();
        state.own.lacks_key = membership.get_current().get_voter_key(replica).is_some()
            && context.keys.find_in_set(membership.get_signing_set(LATEST_HEIGHT)).is_none();
        state.own.regions =
            context.genesis.region_ids().map(|region| ports.get_reachability(region)).collect();
        let lost_percent = state.starvation.finish_interval(now_us);
        state.own.is_starved = state.starvation.is_starved();
        let replica_health = state.own.clone();
        if status.is_leader {
            self.probe_regions(&replica_health, ports);
        }
        for peer in membership.get_current().list_voters().filter(|&it| it != replica) {
            if status.is_leader || status.leader == Some(peer) {
                self.send_message(
                    peer,
                    ConsensusActorMessage::ReplicaHealth(replica_health.clone()),
                    ports,
                );
            }
            if status.leader == Some(peer) {
                self.send_message(peer, ConsensusActorMessage::Starvation(lost_percent), ports);
            }
        }
    }

    /// Probes the regions that `leader` does not reach. A follower that reaches one of them also
    /// probes the others, since it must be no worse there.
    fn probe_regions(&self, leader: &ReplicaHealth, ports: &impl Ports) {
        let is_candidate = leader.has_worse_link_than(&self.leadership_transfer.own);
        for (region, &reachability) in self.context.genesis.region_ids().zip(&leader.regions) {
            if is_candidate || reachability < Reachability::Leader {
                ports.probe_region(region);
            }
        }
    }

    fn transfer_leadership_before_stop(&mut self) {
        let is_healthy = |follower: &Follower| {
            follower
                .replica_health
                .can_succeed(&self.leadership_transfer.own, Degradation::SigningKey)
        };
        let healthy =
            self.leadership_transfer.followers.iter().filter(|(_, follower)| is_healthy(follower));
        self.consensus.transfer_leadership_to(healthy.map(|(&replica, _)| replica).collect());
        self.consensus.transfer_leadership();
    }

    /// Successors are tried in cyclic order, because some faults show only on a leader.
    fn transfer_leadership_if_degraded(&mut self, now_us: u64, ports: &impl Ports) {
        let mut successors = self.leadership_transfer.list_successors(now_us);
        let own_replica = self.context.replica();
        successors.sort_by_key(|&(replica, cause)| {
            (cause, self.leadership_transfer.is_lagging(replica), replica.wrapping_sub(own_replica))
        });
        for (successor, cause) in successors {
            self.consensus.transfer_leadership_to([successor].into_iter().collect());
            if !self.consensus.get_status().is_leader {
                tracing::warn!(successor, ?cause, "handed over the leadership");
                self.leadership_transfer.record_leadership_transfer(now_us);
                // A stalled gateway would keep its sessions open.
                return ports.send(WanCommand::Deactivate);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DOWN: Reachability = Reachability::None;
    const UP: Reachability = Reachability::Leader;

    /// Returns the seconds, of the first 200, at which a leader with `own` hands over.
    fn list_leadership_transfers(
        own: ReplicaHealth,
        get_follower: impl Fn(u64) -> ReplicaHealth,
    ) -> Vec<u64> {
        let mut state = LeadershipTransferState { own, ..LeadershipTransferState::default() };
        let hands_over = |&second: &u64| {
            state.followers.entry(1).or_default().replica_health = get_follower(second);
            let is_due = !state.list_successors(second * 1_000_000).is_empty();
            if is_due {
                state.record_leadership_transfer(second * 1_000_000);
            }
            is_due
        };
        (0..200).filter(hands_over).collect()
    }

    fn create_replica_health(regions: [Reachability; 2]) -> ReplicaHealth {
        ReplicaHealth { regions: regions.into(), ..ReplicaHealth::default() }
    }

    /// Runs a leader and six followers for a minute, and returns the millisecond of the first leadership transfer.
    /// `is_running` takes a replica and a millisecond. The leader is replica 0.
    fn find_starved_leadership_transfer_ms(is_running: impl Fn(u8, u64) -> bool) -> Option<u64> {
        let mut state = LeadershipTransferState::default();
        let mut replicas: [(StarvationMeter, u64); 7] = Default::default();
        (0..60_000).find(|&now_ms| {
            let now_us = now_ms * 1000;
            for (replica, (meter, due_us)) in (0..).zip(&mut replicas) {
                if !is_running(replica, now_ms) {
                    continue;
                }
                let meter = if replica == 0 { &mut state.starvation } else { meter };
                meter.record_poll(now_us);
                if now_us >= *due_us {
                    *due_us = now_us + REPORT_INTERVAL_US + 7000 * u64::from(replica);
                    let lost_percent = meter.finish_interval(now_us);
                    let report = StarvationReport { lost_percent, received_at_us: now_us };
                    if replica > 0 {
                        state.followers.entry(replica).or_default().starvation = Some(report);
                    }
                }
            }
            state.own.is_starved = state.starvation.is_starved();
            is_running(0, now_ms) && !state.list_successors(now_us).is_empty()
        })
    }

    #[test]
    fn starved_leader_hands_over_only_if_most_followers_have_cpu_time() {
        for period_ms in [20, 100, 240] {
            let find_transfer_ms = |starved_count| {
                find_starved_leadership_transfer_ms(|replica, now_ms| {
                    replica >= starved_count || now_ms < 5200 || now_ms % period_ms < period_ms / 20
                })
            };
            for starved_count in [1, 3] {
                let time_ms = find_transfer_ms(starved_count).unwrap();
                assert!((5200..7000).contains(&time_ms), "{time_ms} ms, period {period_ms} ms");
            }
            assert_eq!([4, 6, 7].map(find_transfer_ms), [None; 3], "period {period_ms} ms");
        }
    }

    #[test]
    fn one_pause_of_the_leader_or_of_the_machine_moves_nothing() {
        for (paused_count, pauses_ms) in [(1, 5000..5280), (1, 5300..5580), (7, 5300..9000)] {
            let is_running =
                |replica, now_ms| replica >= paused_count || !pauses_ms.contains(&now_ms);
            assert_eq!(find_starved_leadership_transfer_ms(is_running), None, "{pauses_ms:?}");
        }
    }

    #[test]
    fn stall_moves_the_leadership_later_to_a_follower_whose_syncs_could_explain_it() {
        let own = ReplicaHealth { is_stalled: true, ..ReplicaHealth::default() };
        let mut state = LeadershipTransferState { own, ..LeadershipTransferState::default() };
        for (replica, acknowledged_index) in [(1, 0), (2, 1)] {
            state.followers.insert(replica, Follower::default());
            let latency = state.latencies.entry(replica).or_default();
            [0, 4_000_000].into_iter().for_each(|it| latency.observe(1, acknowledged_index, it));
        }
        assert!(state.is_lagging(1) && !state.is_lagging(2));
        state.stall_excess_us = 20_000_000;
        assert_eq!(state.list_successors(0), [(2, Degradation::Stalled)]);
        state.stall_excess_us = 70_000_000;
        assert_eq!(state.list_successors(0).len(), 2);
    }

    #[test]
    fn repeated_leadership_transfers_back_off() {
        let own = ReplicaHealth { is_stalled: true, ..ReplicaHealth::default() };
        assert_eq!(
            list_leadership_transfers(own, |_| ReplicaHealth::default()),
            [0, 1, 3, 7, 15, 31, 63, 127, 191]
        );
    }

    #[test]
    fn links_move_the_leadership_only_to_a_follower_that_stays_better_and_is_nowhere_worse() {
        let find_leadership_transfer = |get_follower: &dyn Fn(u64) -> ReplicaHealth| {
            list_leadership_transfers(create_replica_health([DOWN, UP]), get_follower)
                .first()
                .copied()
        };
        assert_eq!(
            find_leadership_transfer(&|_| create_replica_health([Reachability::Follower, UP])),
            Some(10)
        );
        assert_eq!(find_leadership_transfer(&|_| create_replica_health([DOWN, UP])), None);
        assert_eq!(find_leadership_transfer(&|_| create_replica_health([UP, DOWN])), None);
        let flap_link =
            |second| create_replica_health([if second % 9 < 8 { UP } else { DOWN }, UP]);
        assert_eq!(find_leadership_transfer(&flap_link), None);
        let disk = Resource { is_short: true, allowance_bytes: 0 };
        assert_eq!(
            find_leadership_transfer(&|_| ReplicaHealth { disk, ..create_replica_health([UP; 2]) }),
            None
        );
    }
}
