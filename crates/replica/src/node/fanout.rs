//! Which followers the leader keeps waiting.
//!
//! A commit needs only a majority, so the leader sends at once to just enough followers, and
//! batches the stream to the *spare* ones. Each of those then wakes and syncs about 100 times a
//! second instead of 1,000. If a commit is late, the leader sends to all of them, and the fastest
//! become the new majority. Only the timing of messages changes, which consensus never relies on.
//! See `journal/spare-followers.md`.

use zledger_consensus::{Message, Status, Urgency};

/// The longest time that a message is held.
const MAX_DELAY_US: u64 = 10_000;
/// A follower's own clients wait for its execution, so nothing is held for this long after it
/// forwarded a submission.
const CLIENT_ACTIVITY_US: u64 = 200_000;
/// A commit is late after this multiple of the usual wait, within the limits.
const LATE_RATIO: f64 = 2.5;
const LATE_LIMITS_US: (u64, u64) = (1_500, MAX_DELAY_US);
/// The weight of one commit in the moving average of the wait.
const WAIT_GAIN: f64 = 0.02;

#[derive(Clone, Default)]
struct Peer {
    held: Vec<Message>,
    /// When `held` must be sent.
    deadline_us: u64,
    is_spare: bool,
    has_clients_until_us: u64,
}

pub(super) struct Fanout {
    /// By replica index.
    peers: Vec<Peer>,
    commit_index: u64,
    /// Since when an entry has been waiting without the commit index advancing.
    waiting_since_us: Option<u64>,
    mean_wait_us: f64,
    /// Set from a late commit, or a change of leader, until the next commit.
    is_broadcasting: bool,
}

impl Fanout {
    pub fn new(replica_count: u8) -> Self {
        Self {
            peers: vec![Peer::default(); replica_count.into()],
            commit_index: 0,
            waiting_since_us: None,
            mean_wait_us: 0.0,
            is_broadcasting: true,
        }
    }

    pub fn record_submission(&mut self, replica: u8, now_us: u64) {
        if let Some(peer) = self.peers.get_mut(usize::from(replica)) {
            peer.has_clients_until_us = now_us + CLIENT_ACTIVITY_US;
            peer.deadline_us = 0;
        }
    }

    /// Follows the commit index. `list_spare` returns the followers that the latest commit needed
    /// least.
    pub fn observe(&mut self, now_us: u64, status: &Status, list_spare: impl FnOnce() -> Vec<u8>) {
        if std::mem::replace(&mut self.commit_index, status.commit_index) < status.commit_index {
            if let Some(since_us) = self.waiting_since_us.take() {
                let wait_us = (now_us - since_us).min(MAX_DELAY_US) as f64;
                self.mean_wait_us += WAIT_GAIN * (wait_us - self.mean_wait_us);
            }
            if std::mem::take(&mut self.is_broadcasting) {
                let spare = list_spare();
                for (replica, peer) in (0..).zip(&mut self.peers) {
                    peer.is_spare = spare.contains(&replica);
                }
            }
        }
        if status.last_index > status.commit_index {
            self.waiting_since_us.get_or_insert(now_us);
        }
        let is_late = self.get_late_time_us().is_some_and(|time_us| time_us <= now_us);
        self.is_broadcasting |= is_late || !status.is_leader;
    }

    pub fn push(&mut self, replica: u8, message: Message, now_us: u64) {
        let peer = &mut self.peers[usize::from(replica)];
        let can_wait = now_us >= peer.has_clients_until_us
            && match message.get_urgency() {
                Urgency::Commit => true,
                Urgency::Quorum => peer.is_spare,
                Urgency::Always => false,
            };
        if !can_wait {
            peer.deadline_us = now_us;
        } else if peer.held.is_empty() {
            peer.deadline_us = now_us + MAX_DELAY_US;
        }
        peer.held.push(message);
    }

    /// Calls `send` with each message that is due, in the order in which they were pushed.
    pub fn release(&mut self, now_us: u64, mut send: impl FnMut(u8, Message)) {
        for (replica, peer) in (0..).zip(&mut self.peers) {
            if self.is_broadcasting || peer.deadline_us <= now_us {
                peer.held.drain(..).for_each(|message| send(replica, message));
            }
        }
    }

    /// Returns when [`Self::observe`] and [`Self::release`] must run next.
    pub fn get_wake_time_us(&self) -> Option<u64> {
        let holding = self.peers.iter().filter(|peer| !peer.held.is_empty());
        let deadline_us = holding.map(|peer| peer.deadline_us).min()?;
        Some(self.get_late_time_us().map_or(deadline_us, |time_us| time_us.min(deadline_us)))
    }

    fn get_late_time_us(&self) -> Option<u64> {
        let (min_us, max_us) = LATE_LIMITS_US;
        let limit_us = ((self.mean_wait_us * LATE_RATIO) as u64).clamp(min_us, max_us);
        self.waiting_since_us.map(|since_us| since_us + limit_us)
    }
}
