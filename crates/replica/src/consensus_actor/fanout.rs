//! When a replica sends its consensus messages to each peer.
//!
//! A commit needs only a majority, so the leader sends at once to just enough followers, and
//! batches the stream to the *non-quorum* ones. Each of those then wakes and syncs about 100 times
//! a second instead of 1,000. If a commit is late, the leader sends to all of them, and the fastest
//! become the new majority. Only the timing of messages changes, which consensus never relies on.
//! See `journal/spare-followers.md`.
//!
//! Each batch of reads needs a heartbeat and its reply. While an entry is being replicated, those
//! wait briefly for the next append or acknowledgement, and share its write and its packet. See
//! `journal/leader-cost.md`.

use zledger_consensus::{Status, Urgency};
use zledger_flow_control::trace::{self, Parameter};

/// The longest time that a message is held.
const MAX_DELAY_US: u64 = 10_000;
/// The longest time that a heartbeat or its reply waits for another message to the same peer.
const MAX_READ_DELAY_US: u64 = 2_000;
/// A follower's own clients wait for its execution, so nothing is held for this long after it
/// forwarded a submission.
const CLIENT_ACTIVITY_US: u64 = 200_000;
/// A commit is late after this multiple of the usual wait, within the limits.
const LATE_RATIO: f64 = 2.5;
const LATE_LIMITS_US: (u64, u64) = (1_500, MAX_DELAY_US);
/// The weight of one commit in the moving average of the wait.
const WAIT_GAIN: f64 = 0.02;

#[derive(Clone)]
struct Peer<M> {
    held: Vec<M>,
    /// When `held` must be sent.
    deadline_us: u64,
    /// Whether a read waits for a message in `held`.
    delays_read: bool,
    is_non_quorum: bool,
    has_clients_until_us: u64,
}

impl<M> Peer<M> {
    fn new() -> Self {
        Self {
            held: Vec::new(),
            deadline_us: 0,
            delays_read: false,
            is_non_quorum: false,
            has_clients_until_us: 0,
        }
    }
}

pub(super) struct Fanout<M> {
    /// By replica index. It grows when a replica is added.
    peers: Vec<Peer<M>>,
    commit_index: u64,
    /// Since when an entry has been waiting without the commit index advancing.
    waiting_since_us: Option<u64>,
    mean_wait_us: f64,
    extra_count: Option<u64>,
    /// Set from a late commit, or a change of leader, until the next commit.
    is_broadcasting: bool,
    is_leader: bool,
    /// Whether the leader waits for a commit, after which it appends again under load, or a follower
    /// for its disk, after which it acknowledges.
    is_message_expected: bool,
}

impl<M: Clone> Fanout<M> {
    pub fn new(replica_count: u8) -> Self {
        Self {
            peers: vec![Peer::new(); replica_count.into()],
            commit_index: 0,
            waiting_since_us: None,
            mean_wait_us: 0.0,
            extra_count: None,
            is_broadcasting: true,
            is_leader: false,
            is_message_expected: false,
        }
    }

    pub fn record_submission(&mut self, replica: u8, now_us: u64) {
        if let Some(peer) = self.peers.get_mut(usize::from(replica)) {
            peer.has_clients_until_us = now_us + CLIENT_ACTIVITY_US;
            peer.deadline_us = 0;
        }
    }

    /// Follows the commit index. `list_non_quorum` returns the followers that the latest commit
    /// needed least.
    pub fn record_status(
        &mut self,
        now_us: u64,
        status: &Status,
        list_non_quorum: impl FnOnce() -> Vec<u8>,
    ) {
        if std::mem::replace(&mut self.commit_index, status.commit_index) < status.commit_index {
            if let Some(since_us) = self.waiting_since_us.take() {
                let wait_us = (now_us - since_us).min(MAX_DELAY_US) as f64;
                self.mean_wait_us += WAIT_GAIN * (wait_us - self.mean_wait_us);
            }
            if std::mem::take(&mut self.is_broadcasting) {
                let mut non_quorum = list_non_quorum();
                let extra_count = trace::get_override(Parameter::ExtraFollowerCount).unwrap_or(0);
                non_quorum.drain(..non_quorum.len().min(extra_count as usize));
                for (replica, peer) in (0..=u8::MAX).zip(&mut self.peers) {
                    peer.is_non_quorum = non_quorum.contains(&replica);
                }
            }
        }
        if status.last_index > status.commit_index {
            self.waiting_since_us.get_or_insert(now_us);
        }
        let extra_count = trace::get_override(Parameter::ExtraFollowerCount);
        self.is_broadcasting |=
            std::mem::replace(&mut self.extra_count, extra_count) != extra_count;
        let is_late = self.get_late_time_us().is_some_and(|time_us| time_us <= now_us);
        self.is_broadcasting |= is_late || !status.is_leader;
        self.is_leader = status.is_leader;
        let done_index = if status.is_leader { status.commit_index } else { status.durable_index };
        self.is_message_expected = done_index < status.last_index;
    }

    pub fn push(&mut self, replica: u8, urgency: Urgency, message: M, now_us: u64) {
        if usize::from(replica) >= self.peers.len() {
            self.peers.resize_with(usize::from(replica) + 1, Peer::new);
        }
        let rank =
            self.peers[..usize::from(replica)].iter().filter(|it| it.is_non_quorum).count() as u64;
        let peer = &mut self.peers[usize::from(replica)];
        let delay_us = match urgency {
            _ if now_us < peer.has_clients_until_us => 0,
            Urgency::Commit if self.is_leader => MAX_DELAY_US,
            Urgency::Quorum | Urgency::Read if self.is_leader && peer.is_non_quorum => {
                let period_us =
                    trace::get_override(Parameter::FanoutDelayUs).unwrap_or(MAX_DELAY_US);
                if trace::get_override(Parameter::StaggeredFanout).is_some() {
                    period_us - (now_us + rank * period_us / 3) % period_us
                } else {
                    period_us
                }
            }
            Urgency::Read => {
                peer.delays_read = true;
                MAX_READ_DELAY_US
            }
            Urgency::Commit | Urgency::Quorum | Urgency::Always => 0,
        };
        if peer.held.is_empty() || now_us + delay_us < peer.deadline_us {
            peer.deadline_us = now_us + delay_us;
        }
        peer.held.push(message);
    }

    /// Calls `send` with each message that is due, in the order in which they were pushed.
    pub fn release_messages(&mut self, now_us: u64, mut send: impl FnMut(u8, M)) {
        for (replica, peer) in (0..=u8::MAX).zip(&mut self.peers) {
            if (self.is_leader && self.is_broadcasting)
                || (peer.delays_read && !self.is_message_expected)
                || peer.deadline_us <= now_us
            {
                peer.delays_read = false;
                peer.held.drain(..).for_each(|message| send(replica, message));
            }
        }
    }

    /// Returns when [`Self::record_status`] and [`Self::release_messages`] must run next.
    pub fn get_wake_time_us(&self) -> Option<u64> {
        let holding = self.peers.iter().filter(|peer| !peer.held.is_empty());
        let deadline_us = holding.map(|peer| peer.deadline_us).min()?;
        let late_time_us = self.get_late_time_us().filter(|_| self.is_leader);
        Some(late_time_us.map_or(deadline_us, |time_us| time_us.min(deadline_us)))
    }

    fn get_late_time_us(&self) -> Option<u64> {
        let (min_us, max_us) = LATE_LIMITS_US;
        let ratio =
            trace::get_override(Parameter::LatePercent).map_or(LATE_RATIO, |it| it as f64 / 100.0);
        let limit_us = ((self.mean_wait_us * ratio) as u64).clamp(min_us, max_us);
        self.waiting_since_us.map(|since_us| since_us + limit_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_status(commit_index: u64, last_index: u64) -> Status {
        Status { is_leader: true, commit_index, last_index, ..Status::default() }
    }

    /// Returns the fanout of leader 0 of three, whose non-quorum follower is 2.
    fn create_fanout() -> Fanout<&'static str> {
        let mut fanout = Fanout::new(3);
        fanout.record_status(0, &create_status(1, 1), || vec![2]);
        fanout
    }

    fn take_sent(fanout: &mut Fanout<&'static str>, now_us: u64) -> Vec<(u8, &'static str)> {
        let mut sent = Vec::new();
        fanout.release_messages(now_us, |replica, message| sent.push((replica, message)));
        sent
    }

    #[test]
    fn non_quorum_follower_gets_its_messages_in_order_at_the_deadline() {
        let mut fanout = create_fanout();
        fanout.push(1, Urgency::Quorum, "append", 0);
        fanout.push(2, Urgency::Quorum, "append", 0);
        fanout.push(2, Urgency::Commit, "commit", 900);
        assert_eq!(take_sent(&mut fanout, 900), [(1, "append")]);
        assert_eq!(fanout.get_wake_time_us(), Some(MAX_DELAY_US));
        assert_eq!(take_sent(&mut fanout, MAX_DELAY_US), [(2, "append"), (2, "commit")]);
    }

    #[test]
    fn late_commit_reaches_every_follower_and_selects_a_new_non_quorum_follower() {
        let mut fanout = create_fanout();
        fanout.record_status(0, &create_status(1, 2), Vec::new);
        fanout.push(2, Urgency::Quorum, "first", 0);
        let late_us = fanout.get_wake_time_us().unwrap();
        assert_eq!(late_us, LATE_LIMITS_US.0);
        fanout.record_status(late_us, &create_status(1, 2), Vec::new);
        assert_eq!(take_sent(&mut fanout, late_us), [(2, "first")]);
        fanout.record_status(2000, &create_status(2, 3), || vec![1]);
        (1..=2).for_each(|replica| fanout.push(replica, Urgency::Quorum, "second", 2000));
        assert_eq!(take_sent(&mut fanout, 2000), [(2, "second")]);
    }

    #[test]
    fn heartbeat_waits_only_for_a_pending_commit() {
        let mut fanout = create_fanout();
        fanout.push(1, Urgency::Read, "idle", 0);
        assert_eq!(take_sent(&mut fanout, 0), [(1, "idle")]);
        fanout.record_status(0, &create_status(1, 2), Vec::new);
        fanout.push(1, Urgency::Read, "first", 0);
        assert_eq!(take_sent(&mut fanout, 0), []);
        fanout.record_status(500, &create_status(2, 3), Vec::new);
        fanout.push(1, Urgency::Quorum, "append", 500);
        assert_eq!(take_sent(&mut fanout, 500), [(1, "first"), (1, "append")]);
        (1..=2).for_each(|replica| fanout.push(replica, Urgency::Read, "second", 600));
        assert_eq!(take_sent(&mut fanout, 600), []);
        fanout.record_status(900, &create_status(3, 3), Vec::new);
        assert_eq!(take_sent(&mut fanout, 900), [(1, "second")]);
    }

    #[test]
    fn heartbeat_reply_waits_for_the_disk_until_its_deadline() {
        let mut fanout = create_fanout();
        let create_follower_status = |durable_index, last_index| Status {
            is_leader: false,
            durable_index,
            ..create_status(1, last_index)
        };
        fanout.record_status(0, &create_follower_status(1, 1), Vec::new);
        fanout.push(2, Urgency::Read, "idle", 0);
        assert_eq!(take_sent(&mut fanout, 0), [(2, "idle")]);
        fanout.record_status(0, &create_follower_status(1, 3), Vec::new);
        fanout.push(2, Urgency::Read, "first", 0);
        assert_eq!(take_sent(&mut fanout, 0), []);
        fanout.record_status(500, &create_follower_status(2, 3), Vec::new);
        fanout.push(2, Urgency::Always, "accepted", 500);
        assert_eq!(take_sent(&mut fanout, 500), [(2, "first"), (2, "accepted")]);
        fanout.push(2, Urgency::Read, "second", 600);
        let deadline_us = 600 + MAX_READ_DELAY_US;
        assert_eq!(fanout.get_wake_time_us(), Some(deadline_us));
        assert_eq!(take_sent(&mut fanout, deadline_us - 1), []);
        assert_eq!(take_sent(&mut fanout, deadline_us), [(2, "second")]);
    }

    #[test]
    fn nothing_is_held_from_a_follower_whose_clients_wait() {
        let mut fanout = create_fanout();
        fanout.push(2, Urgency::Quorum, "append", 0);
        fanout.push(2, Urgency::Always, "read grant", 5);
        assert_eq!(take_sent(&mut fanout, 5), [(2, "append"), (2, "read grant")]);
        fanout.record_submission(2, 10);
        fanout.push(2, Urgency::Commit, "commit", 20);
        assert_eq!(take_sent(&mut fanout, 20), [(2, "commit")]);
    }
}
