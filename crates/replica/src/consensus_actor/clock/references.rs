//! The choice of one reference among the voters'.
//!
//! A pause can only make a reference late. So the latest reference of a majority is right while most
//! machines were not paused, however many replicas have copied a late one. A reference is too late or
//! too early only if its replica has missed a correction, and the median outvotes that.

use zledger_types::Now;

use super::rounds::MAX_VOTER_AGE_MS;
use super::sample::{Reading, Sample, find_median};
use super::{RegionClock, record_sample};

/// A voter's reference, and whether another region has had its time.
type Reference = (Reading, bool);

impl RegionClock {
    /// Records the `reference` in the reply of `voter`. Returns the monotonic time since which it has
    /// been behind, if it is: its machine was then paused, or the other regions corrected it.
    pub(super) fn record_reference(
        &mut self,
        voter: u8,
        reference: Option<Reference>,
        requested_at_ms: u64,
        now: Now,
    ) -> Option<u64> {
        let known_ms = self.behind_since_ms.remove(&voter);
        let previous = self.voter_references.get(&voter).copied();
        self.peer_confirmed_voters.remove(&voter);
        let Some((reference, is_peer_confirmed)) = reference else {
            self.voter_references.remove(&voter);
            return None;
        };
        self.peer_confirmed_voters.extend(is_peer_confirmed.then_some(voter));
        record_sample(&mut self.voter_references, voter, (reference, 0), requested_at_ms, now);
        if !self.has_missed_time(reference, now) {
            return None;
        }
        let is_continued =
            previous.is_some_and(|it| it.get_reading(now.monotonic_ms()).is_near(reference));
        let since_ms = known_ms.filter(|_| is_continued).unwrap_or(now.monotonic_ms());
        self.behind_since_ms.insert(voter, since_ms);
        Some(since_ms)
    }

    pub(super) fn read_own_reference(&self, now: Now) -> Option<Reading> {
        self.reference.map(|it| it.get_reading(now.monotonic_ms()))
    }

    /// Returns the reference of `replica`, unless it has none or has not answered recently.
    pub(super) fn read_replica_reference(&self, replica: u8, now: Now) -> Option<Reading> {
        if replica == self.replica {
            return self.read_own_reference(now);
        }
        let is_current = |it: &&Sample| it.get_age_ms(now.monotonic_ms()) <= MAX_VOTER_AGE_MS;
        Some(
            self.voter_references.get(&replica).filter(is_current)?.get_reading(now.monotonic_ms()),
        )
    }

    /// Returns this replica's reference and the other voters' current ones.
    pub(super) fn list_references(&self, now: Now) -> impl Iterator<Item = Reference> {
        let others = self.voters.iter().filter(|&&it| it != self.replica).filter_map(move |it| {
            Some((self.read_replica_reference(*it, now)?, self.peer_confirmed_voters.contains(it)))
        });
        others.chain(self.read_own_reference(now).map(|it| (it, self.is_peer_confirmed)))
    }

    /// Returns a later reference that the clocks continue, or else the median of the references.
    pub(super) fn read_reference(&self, now: Now) -> Option<Reading> {
        let mut readings: Vec<_> = self.list_references(now).map(|it| it.0).collect();
        let majority = readings.len() / 2 + 1;
        let median = find_median(&mut readings, majority)?;
        let selected = self.find_later_reference(median, now).unwrap_or(median);
        // The own one has no network delay, which would accumulate with every exchange.
        let own = self.read_own_reference(now).filter(|it| it.is_near(selected));
        Some(own.unwrap_or(selected)).filter(|it| !self.is_refuted(*it, now))
    }

    /// A reference that other regions have corrected is peer-confirmed, so that an unconfirmed one beside
    /// it may be from before the correction.
    fn find_later_reference(&self, median: Reading, now: Now) -> Option<Reading> {
        let needs_witness = self.list_references(now).any(|it| it.1);
        self.list_references(now)
            .filter(|&(it, is_peer_confirmed)| {
                it.is_ahead_of(median) && is_peer_confirmed == needs_witness
            })
            .map(|it| it.0)
            .filter(|it| !self.is_superseded(*it, now))
            .find(|it| self.read_clocks(now).1.is_some_and(|agreed| agreed.is_near(*it)))
    }

    /// Returns whether a replica whose reference is near `reading` knows that another region had it.
    pub(super) fn has_witness(&self, reading: Reading, now: Now) -> bool {
        self.list_references(now)
            .any(|(it, is_peer_confirmed)| is_peer_confirmed && it.is_near(reading))
    }

    /// Returns whether this replica has recently corrected its reference back from `reading`.
    pub(super) fn is_superseded(&self, reading: Reading, now: Now) -> bool {
        self.superseded_reference
            .is_some_and(|it| it.get_reading(now.monotonic_ms()).is_near(reading))
    }

    /// Returns whether a voter's `reference` is behind the own or the selected one, and behind the clocks.
    /// Its monotonic clock may then have stood still, so that its samples of the regions are behind as well.
    pub(super) fn has_missed_time(&self, reference: Reading, now: Now) -> bool {
        let mut known = self.read_reference(now).into_iter().chain(self.read_own_reference(now));
        known.any(|it| it.is_ahead_of(reference))
            && self.read_agreed_median(now).is_none_or(|it| it.is_ahead_of(reference))
    }

    /// Returns the latest Unix time of any reference, or 0. Most of them can have missed a pause.
    pub(super) fn find_latest_reference_ms(&self, now: Now) -> u64 {
        self.list_references(now).map(|it| it.0.latest_ms).max().unwrap_or(0)
    }
}
