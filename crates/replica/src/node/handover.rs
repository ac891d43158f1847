//! Moves the leadership away from a replica that cannot serve.
//!
//! The leader and its followers exchange their [`Fitness`]. The leader hands over only to a follower
//! that has been better for some time, so a fault that all replicas share moves nothing.

mod fitness;
mod slow_disk;

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use futures_channel::oneshot;
use zledger_consensus::{MemberMask, Status};
use zledger_types::LATEST_HEIGHT;

use self::fitness::Impairment;
pub(crate) use self::fitness::Resource;
pub use self::fitness::{Fitness, Reachability};
use self::slow_disk::SlowDiskDetector;
use super::{Node, NodeMessage, TICK_US};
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
const MAX_LEADER_REPLAY_US: u64 = 2_000_000;
/// The time between two handovers of one replica doubles from the first value to the second.
const MIN_BACKOFF_US: u64 = 1_000_000;
const MAX_BACKOFF_US: u64 = 64_000_000;
/// It starts again after this long without a handover.
const BACKOFF_RESET_US: u64 = 300_000_000;

impl Impairment {
    /// Returns how long a follower must have been better.
    fn get_delay_us(self) -> u64 {
        match self {
            // Their detection includes a delay.
            Self::Stalled | Self::SlowDisk => 0,
            Self::DiskSpace | Self::Memory | Self::SigningKey => 2_000_000,
            // It outlasts the result of a probe from before an outage.
            Self::UnreachableRegion => 10_000_000,
        }
    }
}

/// The leader's record of another voter.
#[derive(Default)]
struct Follower {
    fitness: Fitness,
    /// The leader's impairment in comparison with it, and the time at which that began.
    advantage: Option<(Impairment, u64)>,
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
pub(super) struct HandoverState {
    own: Fitness,
    /// The term and the leader that `followers` and `term_start_us` belong to.
    epoch: (u64, Option<u8>),
    term_start_us: u64,
    followers: BTreeMap<u8, Follower>,
    detector: SlowDiskDetector,
    /// The executed height, and the time since which a committed block has waited at it.
    execution: (u64, u64),
    /// Of the gateway, the mirror and the calls.
    pings: [Ping; 3],
    reported_commit_index: u64,
    next_report_us: u64,
    next_poll_us: u64,
    last_handover_us: u64,
    backoff_us: u64,
}

impl HandoverState {
    fn detect_stall(&mut self, status: &Status, height: u64, now_us: u64) -> bool {
        let [gateway_us, mirror_us, calls_us] =
            self.pings.each_mut().map(|ping| ping.poll_wait_us(now_us));
        let background_us = mirror_us.max(calls_us).unwrap_or(0);
        if height != self.execution.0 || height >= status.commit_index {
            self.execution = (height, now_us);
        }
        if !status.is_leader {
            return gateway_us.is_some()
                || background_us >= STALL_TIMEOUT_US
                || height.min(status.durable_index) < self.reported_commit_index;
        }
        let is_replaying = height + 1 < status.term_start_index;
        gateway_us.unwrap_or(0).max(now_us - self.execution.1) >= STALL_TIMEOUT_US
            || background_us >= BACKGROUND_STALL_TIMEOUT_US
            || (is_replaying && now_us - self.term_start_us >= MAX_LEADER_REPLAY_US)
    }

    /// Returns the followers that the leader should hand over to, each with the reason.
    fn list_successors(&mut self, now_us: u64) -> Vec<(u8, Impairment)> {
        let mut successors = Vec::new();
        for (&replica, Follower { fitness, advantage }) in &mut self.followers {
            let impairment = self.own.find_impairment(fitness);
            advantage.take_if(|(previous, _)| Some(*previous) != impairment);
            let Some(impairment) = impairment else { continue };
            let (_, start_us) = *advantage.get_or_insert((impairment, now_us));
            if now_us - start_us >= impairment.get_delay_us()
                && now_us - self.last_handover_us >= self.backoff_us
                && fitness.can_succeed(&self.own, impairment)
            {
                successors.push((replica, impairment));
            }
        }
        successors
    }

    fn record_handover(&mut self, now_us: u64) {
        let previous_us = std::mem::replace(&mut self.last_handover_us, now_us);
        let backoff_us = if now_us - previous_us < BACKOFF_RESET_US { self.backoff_us } else { 0 };
        self.backoff_us = (2 * backoff_us).clamp(MIN_BACKOFF_US, MAX_BACKOFF_US);
    }

    /// Returns `members` without the followers that vote but can endorse no member set.
    pub fn filter_signers(&self, members: MemberMask) -> MemberMask {
        let has_key =
            |replica: &u8| self.followers.get(replica).is_none_or(|it| !it.fitness.lacks_key);
        members.iter().filter(has_key).collect()
    }
}

impl Node {
    /// Times the leader's writes, and does its other work once in each tick.
    pub(super) fn poll_handover(&mut self, ports: &impl Ports) {
        let (status, now_us) = (self.consensus.get_status(), ports.now().monotonic_us);
        if status.is_leader && self.context.health.is_stopping.load(Ordering::Relaxed) {
            return self.hand_over_before_stop();
        }
        let state = &mut self.handover;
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
            (state.epoch, state.term_start_us) = ((status.term, status.leader), now_us);
            state.followers.clear();
            // The new leader must know this replica's key before it checks a member command.
            if let Some(leader) = status.leader.filter(|_| !status.is_leader) {
                ports.send((leader, PeerMessage::Node(NodeMessage::Fitness(state.own.clone()))));
            }
        }
        state.own.is_stalled =
            state.detect_stall(&status, self.context.history.get_height(), now_us);
        if now_us >= state.next_report_us {
            self.report_fitness(&status, now_us, ports);
        }
        if status.is_leader {
            self.hand_over_if_impaired(now_us, ports);
        }
    }

    pub(super) fn handle_fitness(&mut self, from: u8, fitness: Fitness, ports: &impl Ports) {
        let status = self.consensus.get_status();
        if status.is_leader {
            self.handover.followers.entry(from).or_default().fitness = fitness;
        } else if status.leader == Some(from) {
            self.probe_regions(&fitness, ports);
        }
    }

    fn report_fitness(&mut self, status: &Status, now_us: u64, ports: &impl Ports) {
        let (context, state) = (self.context.clone(), &mut self.handover);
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
        let fitness = state.own.clone();
        if status.is_leader {
            self.probe_regions(&fitness, ports);
        }
        for peer in membership.get_current().list_voters().filter(|&it| it != replica) {
            if status.is_leader || status.leader == Some(peer) {
                self.send_message(peer, NodeMessage::Fitness(fitness.clone()), ports);
            }
        }
    }

    /// Probes the regions that `leader` does not reach. A follower that reaches one of them also
    /// probes the others, since it must be no worse there.
    fn probe_regions(&self, leader: &Fitness, ports: &impl Ports) {
        let is_candidate = leader.has_worse_link_than(&self.handover.own);
        for (region, &reachability) in self.context.genesis.region_ids().zip(&leader.regions) {
            if is_candidate || reachability < Reachability::Leader {
                ports.probe_region(region);
            }
        }
    }

    fn hand_over_before_stop(&mut self) {
        let is_healthy = |follower: &Follower| {
            follower.fitness.can_succeed(&self.handover.own, Impairment::SigningKey)
        };
        let healthy = self.handover.followers.iter().filter(|(_, follower)| is_healthy(follower));
        self.consensus.transfer_leadership_to(healthy.map(|(&replica, _)| replica).collect());
        self.consensus.transfer_leadership();
    }

    /// Successors are tried in cyclic order, because some faults show only on a leader.
    fn hand_over_if_impaired(&mut self, now_us: u64, ports: &impl Ports) {
        let mut successors = self.handover.list_successors(now_us);
        let own_replica = self.context.replica();
        successors.sort_by_key(|&(replica, cause)| (cause, replica.wrapping_sub(own_replica)));
        for (successor, cause) in successors {
            self.consensus.transfer_leadership_to([successor].into_iter().collect());
            if !self.consensus.get_status().is_leader {
                tracing::warn!(successor, ?cause, "handed over the leadership");
                self.handover.record_handover(now_us);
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
    fn list_handovers(own: Fitness, get_follower: impl Fn(u64) -> Fitness) -> Vec<u64> {
        let mut state = HandoverState { own, ..HandoverState::default() };
        let hands_over = |&second: &u64| {
            state.followers.entry(1).or_default().fitness = get_follower(second);
            let is_due = !state.list_successors(second * 1_000_000).is_empty();
            if is_due {
                state.record_handover(second * 1_000_000);
            }
            is_due
        };
        (0..200).filter(hands_over).collect()
    }

    fn create_fitness(regions: [Reachability; 2]) -> Fitness {
        Fitness { regions: regions.into(), ..Fitness::default() }
    }

    #[test]
    fn repeated_handovers_back_off() {
        let own = Fitness { is_stalled: true, ..Fitness::default() };
        assert_eq!(list_handovers(own, |_| Fitness::default()), [0, 1, 3, 7, 15, 31, 63, 127, 191]);
    }

    #[test]
    fn links_move_the_leadership_only_to_a_follower_that_stays_better_and_is_nowhere_worse() {
        let find_handover = |get_follower: &dyn Fn(u64) -> Fitness| {
            list_handovers(create_fitness([DOWN, UP]), get_follower).first().copied()
        };
        assert_eq!(find_handover(&|_| create_fitness([Reachability::Follower, UP])), Some(10));
        assert_eq!(find_handover(&|_| create_fitness([DOWN, UP])), None);
        assert_eq!(find_handover(&|_| create_fitness([UP, DOWN])), None);
        let flap_link = |second| create_fitness([if second % 9 < 8 { UP } else { DOWN }, UP]);
        assert_eq!(find_handover(&flap_link), None);
        let disk = Resource { is_short: true, allowance_bytes: 0 };
        assert_eq!(find_handover(&|_| Fitness { disk, ..create_fitness([UP; 2]) }), None);
    }
}
