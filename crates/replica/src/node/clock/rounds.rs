//! The voters' samples, grouped by the request that they answer.
//!
//! Samples of different requests are never combined, because two minorities that were wrong one
//! after the other would then be a majority.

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

/// Each replica's sample, by the monotonic time of the request.
#[derive(Default)]
pub(super) struct Rounds(BTreeMap<u64, BTreeMap<u8, Sample>>);

impl Rounds {
    /// Starts the round of a request that `replica` sends at `now`.
    pub fn start_round(&mut self, replica: u8, now: Now) {
        let monotonic_ms = now.monotonic_ms();
        self.0.retain(|&requested_at_ms, _| monotonic_ms <= requested_at_ms + MAX_VOTER_AGE_MS);
        let sample = Sample::new(Reading::from_exact(now.unix_ms), 0, 0, monotonic_ms);
        self.0.insert(monotonic_ms, BTreeMap::from([(replica, sample)]));
    }

    /// Returns whether the request of `requested_at_ms` has a current round.
    pub fn record_reading(
        &mut self,
        replica: u8,
        reading: Reading,
        requested_at_ms: u64,
        now: Now,
    ) -> bool {
        let Some(round) = self.0.get_mut(&requested_at_ms) else { return false };
        let round_trip_ms = now.monotonic_ms() - requested_at_ms;
        round.entry(replica).or_insert(Sample::new(reading, 0, round_trip_ms, now.monotonic_ms()));
        true
    }

    /// Removes the rounds before that of `requested_at_ms`, unless they predict the `reading` of
    /// `replica`. Returns whether it removed any.
    pub fn remove_outdated_rounds(
        &mut self,
        replica: u8,
        reading: Reading,
        requested_at_ms: u64,
        now: Now,
    ) -> bool {
        let round_count = self.0.len();
        self.0.retain(|&started_at_ms, samples| {
            let prediction = samples.get(&replica).map(|it| it.get_reading(now.monotonic_ms()));
            started_at_ms >= requested_at_ms
                || prediction.is_some_and(|it| !reading.is_ahead_of(it))
        });
        self.0.len() < round_count
    }

    /// Returns the newest round in which a majority of `voters` agrees, or else the one with the most
    /// replies.
    pub fn select_round(&self, voters: &[u8], now: Now) -> Round {
        let (monotonic_ms, mut largest) = (now.monotonic_ms(), Round::default());
        let current = self.0.range(monotonic_ms.saturating_sub(MAX_VOTER_AGE_MS)..);
        for (&requested_at_ms, samples) in current.rev() {
            let read_voter = |it: &u8| Some((*it, samples.get(it)?.get_reading(monotonic_ms)));
            let round = Round {
                readings: voters.iter().filter_map(read_voter).collect(),
                age_ms: monotonic_ms.saturating_sub(requested_at_ms),
            };
            let readings: Vec<_> = round.readings.iter().map(|&(_, reading)| reading).collect();
            if has_agreement(&readings, voters.len() / 2 + 1) {
                return round;
            } else if readings.len() > largest.readings.len() {
                largest = round;
            }
        }
        largest
    }
}
