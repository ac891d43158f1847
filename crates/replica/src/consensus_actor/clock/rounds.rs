//! The voters' samples, grouped by the request that they answer.
//!
//! Samples of different requests are never combined, because two minorities that were wrong one
//! after the other would then be a majority.
//!
//! Samples age by the monotonic clock, which stops in a paused virtual machine. So a round that a
//! majority has answered replaces the older ones, unless every reply shows that no time was missed.

use std::collections::BTreeMap;

use zledger_types::Now;

use super::sample::{Reading, Sample, has_agreement};

/// A round outlasts a few lost replies.
pub(super) const MAX_VOTER_AGE_MS: u64 = 5000;

/// The voters' replies to one request.
#[derive(Default)]
pub(super) struct Round {
    pub readings: Vec<(u8, Reading)>,
    /// The time since the request.
    pub age_ms: u64,
}

#[derive(Default)]
struct Replies {
    samples: BTreeMap<u8, Sample>,
    /// Whether one of them leaves open that this machine was paused before the request.
    allows_pause: bool,
}

impl Replies {
    fn read_voters(&self, voters: &[u8], now: Now) -> Vec<(u8, Reading)> {
        let read_voter =
            |it: &u8| Some((*it, self.samples.get(it)?.get_reading(now.monotonic_ms())));
        voters.iter().filter_map(read_voter).collect()
    }
}

/// All times are monotonic times of requests.
#[derive(Default)]
pub(super) struct Rounds {
    replies: BTreeMap<u64, Replies>,
    first_request_ms: Option<u64>,
    /// The newest round that a majority has answered.
    answered_ms: Option<u64>,
    /// The newest round in which a majority agrees.
    agreed_ms: Option<u64>,
}

impl Rounds {
    /// Starts the round of a request that `replica` sends at `now`.
    pub fn start_round(&mut self, replica: u8, voters: &[u8], now: Now) {
        let monotonic_ms = now.monotonic_ms();
        self.first_request_ms.get_or_insert(monotonic_ms);
        self.replies.retain(|&it, _| monotonic_ms <= it + MAX_VOTER_AGE_MS);
        self.replies.insert(monotonic_ms, Replies::default());
        let reading = Reading::from_exact(now.unix_ms);
        self.record_reading((replica, reading), monotonic_ms, false, voters, now);
    }

    /// Returns whether a reply to the request of `requested_at_ms` may be used.
    pub fn is_current(&self, requested_at_ms: u64, now: Now) -> bool {
        // A later time is that of a request from before a restart.
        let age_ms = now.monotonic_ms().checked_sub(requested_at_ms);
        age_ms.is_some_and(|it| it <= MAX_VOTER_AGE_MS)
            && self.first_request_ms.is_some_and(|it| it <= requested_at_ms)
    }

    pub fn record_reading(
        &mut self,
        (replica, reading): (u8, Reading),
        requested_at_ms: u64,
        allows_pause: bool,
        voters: &[u8],
        now: Now,
    ) {
        let Some(replies) = self.replies.get_mut(&requested_at_ms) else { return };
        let round_trip_ms = now.monotonic_ms() - requested_at_ms;
        let sample = Sample::new(reading, 0, round_trip_ms, now.monotonic_ms());
        replies.samples.entry(replica).or_insert(sample);
        replies.allows_pause |= allows_pause;
        let readings = replies.read_voters(voters, now);
        if readings.len() <= voters.len() / 2 {
            return;
        }
        self.answered_ms = self.answered_ms.max(Some(requested_at_ms));
        let is_agreed = is_agreed(&readings, voters);
        self.agreed_ms = self.agreed_ms.max(is_agreed.then_some(requested_at_ms));
        if is_agreed || replies.allows_pause {
            self.replies.retain(|&it, _| it >= requested_at_ms);
        }
    }

    /// Returns the time of the newest request that a majority has answered.
    pub fn get_answered_time_ms(&self) -> Option<u64> {
        self.answered_ms
    }

    /// Returns the time of the oldest request after that one.
    pub fn find_unanswered_time_ms(&self) -> Option<u64> {
        self.replies.keys().copied().find(|&it| Some(it) > self.answered_ms)
    }

    pub fn is_last_round_agreed(&self) -> bool {
        self.replies.last_key_value().is_some_and(|(&it, _)| Some(it) == self.agreed_ms)
    }

    /// Returns the newest round in which a majority of `voters` agrees, or else the one with the most
    /// replies.
    pub fn select_round(&self, voters: &[u8], now: Now) -> Round {
        let (monotonic_ms, mut largest) = (now.monotonic_ms(), Round::default());
        let current = self.replies.range(monotonic_ms.saturating_sub(MAX_VOTER_AGE_MS)..);
        for (&requested_at_ms, replies) in current.rev() {
            let round = Round {
                readings: replies.read_voters(voters, now),
                age_ms: monotonic_ms.saturating_sub(requested_at_ms),
            };
            if is_agreed(&round.readings, voters) {
                return round;
            } else if round.readings.len() > largest.readings.len() {
                largest = round;
            }
        }
        largest
    }
}

fn is_agreed(readings: &[(u8, Reading)], voters: &[u8]) -> bool {
    let readings: Vec<_> = readings.iter().map(|&(_, reading)| reading).collect();
    has_agreement(&readings, voters.len() / 2 + 1)
}
