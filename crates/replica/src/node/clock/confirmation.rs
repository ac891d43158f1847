//! Whether the time on which the clocks agree may be used.
//!
//! The *reference* is the last confirmed time, advanced by the monotonic clock. A time that
//! continues it is confirmed. Any other is a *step*, which a majority of the regions must confirm.
//! Voters exchange their references, so only a restart of all of them loses it, which leaves the
//! [`record`](super::record). A reference that no other region has had ends when they contradict it.

use std::collections::BTreeMap;

use zledger_types::{CLOCK_TOLERANCE_MS, ClockStatus, Now, TimeBounds, TimeSource};

use super::record::RESTORED_SAMPLE_KEY;
use super::rounds::MAX_VOTER_AGE_MS;
use super::sample::{Reading, Sample, find_median};
use super::step_filter::STEP_DELAY_MS;
use super::{MAX_REGION_AGE_MS, RegionClock};

/// An agreed time that continues no reference.
pub(super) struct Step {
    first_sample: Sample,
    /// Whether it had no majority among the sampled regions when any was last sampled.
    is_contradicted: bool,
}

impl RegionClock {
    pub fn has_reference(&self) -> bool {
        self.reference.is_some()
    }

    /// Takes the clocks' time as the reference if there is none, unless a region contradicts it.
    pub fn accept_clocks(&mut self, now: Now) {
        if !self.has_reference() && !self.is_contradicted(now) {
            let (_, agreed) = self.read_clocks(now);
            self.reference = agreed.map(|it| Sample::new(it, 0, 0, now.monotonic_ms()));
        }
    }

    /// Updates the step and the reference. Call it after every change of the samples.
    pub(super) fn update_reference(&mut self, now: Now) {
        let create_sample = |reading| Sample::new(reading, 0, 0, now.monotonic_ms());
        let reference = self.read_reference(now);
        let own = self.reference.map(|it| it.get_reading(now.monotonic_ms()));
        // After a pause of this machine, the voters are also ahead of what they had before.
        let is_superseded = (self.superseded_reference.zip(reference))
            .is_some_and(|(it, median)| it.get_reading(now.monotonic_ms()).is_near(median));
        if !is_superseded && own.is_some_and(|it| self.has_missed_time(it, now)) {
            self.reference = reference.map(create_sample);
            self.expire_region_samples(now);
        }
        let (_, agreed) = self.read_clocks(now);
        self.reference.take_if(|_| reference.is_none());
        let stepped = agreed.filter(|it| !reference.is_some_and(|other| it.is_near(other)));
        self.step.take_if(|step| {
            !stepped.is_some_and(|it| it.is_near(step.first_sample.get_reading(now.monotonic_ms())))
        });
        if let Some(stepped) = stepped {
            let (regions, first_sample) = (self.read_last_regions(now), create_sample(stepped));
            let step = self.step.get_or_insert(Step { first_sample, is_contradicted: false });
            if !regions.is_empty() {
                step.is_contradicted = is_opposed(stepped, &regions);
            }
        }
        let confirmed = agreed.and_then(|it| self.find_confirmed_time(it, reference, now));
        // As the reference, a later time of most regions bounds the time in an outage too.
        let later = agreed.and_then(|it| self.find_later_global_time(it, now));
        let confirmed = confirmed.map(|it| later.unwrap_or(it));
        self.reference =
            confirmed.map(create_sample).or(self.reference).or(reference.map(create_sample));
        self.record_correction(own, now);
        self.is_witnessed = self.reference.is_some_and(|own| {
            let own = own.get_reading(now.monotonic_ms());
            self.is_witnessed || self.read_regions(now).iter().any(|it| it.is_near(own))
        });
    }

    /// Remembers the later references, if the own one no longer continues `previous`.
    fn record_correction(&mut self, previous: Option<Reading>, now: Now) {
        let monotonic_ms = now.monotonic_ms();
        self.superseded_reference.take_if(|it| it.get_age_ms(monotonic_ms) > MAX_REGION_AGE_MS);
        let own = self.reference.map(|it| it.get_reading(monotonic_ms));
        if own.zip(previous).map_or(own != previous, |(own, it)| !own.is_near(it))
            && let Some(later) = (self.list_references(now).chain(previous))
                .filter(|it| own.is_none_or(|own| it.is_ahead_of(own)))
                .reduce(Reading::extend_to)
        {
            self.superseded_reference = Some(Sample::new(later, 0, 0, monotonic_ms));
        }
    }

    /// Returns whether a voter's `reference` is behind the own or the median one, and behind the clocks.
    /// Its monotonic clock may then have stood still, so that its samples of the regions are behind as well.
    pub(super) fn has_missed_time(&self, reference: Reading, now: Now) -> bool {
        let own = self.reference.map(|it| it.get_reading(now.monotonic_ms()));
        self.read_reference(now).into_iter().chain(own).any(|it| it.is_ahead_of(reference))
            && self.read_agreed_median(now).is_none_or(|it| it.is_ahead_of(reference))
    }

    /// Corrects `status`, whose time is that of `agreed`, unless that is confirmed.
    pub(super) fn confirm_status(
        &self,
        status: ClockStatus,
        agreed: Reading,
        now: Now,
    ) -> ClockStatus {
        let reference = self.read_reference(now);
        let (mut unix_ms, mut source) = (status.unix_ms, status.source);
        let bounds = match (self.find_confirmed_time(agreed, reference, now), reference) {
            (Some(confirmed), _) => {
                if !confirmed.is_near(agreed) {
                    (unix_ms, source) = (confirmed.earliest_ms, TimeSource::OtherRegions);
                }
                self.find_later_global_time(agreed, now).map(|it| find_bounds(unix_ms, [it]))
            }
            (None, Some(reference)) => {
                let bounds = find_bounds(unix_ms, [agreed, reference]);
                unix_ms = bounds.earliest_ms;
                Some(bounds)
            }
            (None, None) if self.is_contradicted(now) => {
                let bounds = find_bounds(unix_ms, self.read_last_regions(now));
                unix_ms = bounds.earliest_ms;
                Some(bounds)
            }
            (None, None) => Some(TimeBounds::UNKNOWN),
        };
        ClockStatus { unix_ms, source, bounds, ..status }
    }

    /// Returns the bounds of the time while no majority of the voters' `readings` agrees.
    pub(super) fn find_paused_bounds(&self, readings: &mut [Reading], now: Now) -> TimeBounds {
        let median = find_median(readings, self.get_majority());
        let range = match self.read_reference(now) {
            Some(reference) => Some(median.map_or(reference, |it| it.extend_to(reference))),
            None => median.and(readings.iter().copied().reduce(Reading::extend_to)),
        };
        // Most references, and the median, can have missed a suspension.
        let later_times = self.list_voter_readings(&self.later_times, now);
        let references_ms = self.list_references(now).chain(later_times).map(|it| it.latest_ms);
        let latest_ms = references_ms.chain(median.is_none().then_some(now.unix_ms)).max();
        range.map_or(TimeBounds::UNKNOWN, |it| TimeBounds {
            earliest_ms: it.earliest_ms,
            latest_ms: it.latest_ms.max(latest_ms.unwrap_or(0)).saturating_add(CLOCK_TOLERANCE_MS),
        })
    }

    /// Without a peer, nothing else could end a contradiction, so it then expires like a step.
    pub fn is_contradicted(&self, now: Now) -> bool {
        self.step.as_ref().is_some_and(|step| {
            let age_ms = step.first_sample.get_age_ms(now.monotonic_ms());
            step.is_contradicted && (self.peer_count > 0 || age_ms < STEP_DELAY_MS)
        })
    }

    fn find_later_global_time(&self, agreed: Reading, now: Now) -> Option<Reading> {
        self.find_global_time(agreed, now).filter(|it| it.is_ahead_of(agreed))
    }

    /// Returns the time of `agreed` if it is confirmed. Otherwise returns that of `reference`, if it
    /// is earlier and another region has it too.
    fn find_confirmed_time(
        &self,
        agreed: Reading,
        reference: Option<Reading>,
        now: Now,
    ) -> Option<Reading> {
        let Some(reference) = reference else {
            let is_confirmed = self.peer_count > 0 && self.has_support(agreed, None, u64::MAX, now);
            return is_confirmed.then_some(agreed);
        };
        if agreed.is_near(reference) {
            return Some(self.adjust_reference(reference, agreed, now));
        }
        let age_ms =
            self.step.as_ref().map_or(0, |it| it.first_sample.get_age_ms(now.monotonic_ms()));
        let is_confirmed = match self.peer_count {
            0 => age_ms >= STEP_DELAY_MS,
            _ => self.has_support(agreed, Some(reference), age_ms, now),
        };
        is_confirmed.then_some(agreed).or_else(|| {
            let witness = self.read_regions(now).into_iter().find(|it| it.is_near(reference))?;
            Some(reference.clamp_to(witness)).filter(|it| agreed.is_ahead_of(*it))
        })
    }

    /// Moves `reference` to `agreed`, but not away from all sampled regions. Clocks that drift from
    /// both those regions and the monotonic clock thus become a step.
    fn adjust_reference(&self, reference: Reading, agreed: Reading, now: Now) -> Reading {
        let adjusted = reference.clamp_to(agreed);
        let regions = self.read_regions(now).into_iter().reduce(Reading::extend_to);
        regions.map_or(adjusted, |it| adjusted.clamp_to(it.extend_to(reference)))
    }

    pub(super) fn read_last_regions(&self, now: Now) -> Vec<Reading> {
        let samples = self.list_last_region_samples(now);
        let readings = samples.map(|(_, sample)| sample.get_reading(now.monotonic_ms()));
        readings.filter(|it| !self.is_disproved(*it, now)).collect()
    }

    /// Returns whether another region's `reading` is before a time that two regions have had, while
    /// nothing else contradicts this region's clocks.
    fn is_disproved(&self, reading: Reading, now: Now) -> bool {
        let Some(witnessed) = self.witnessed_time else { return false };
        let witnessed = witnessed.get_reading(now.monotonic_ms());
        witnessed.is_ahead_of(reading)
            && !self.is_contradicted(now)
            && !self.regions.contains_key(&RESTORED_SAMPLE_KEY)
            && self.read_agreed_median(now).is_none_or(|it| !witnessed.is_ahead_of(it))
    }

    /// Returns whether a majority of this region and its peers has the time `agreed`, in samples
    /// younger than `max_age_ms`. An older one may be of a time that its region has since corrected.
    /// An imprecise one must also rule out `reference`.
    fn has_support(
        &self,
        agreed: Reading,
        reference: Option<Reading>,
        max_age_ms: u64,
        now: Now,
    ) -> bool {
        let monotonic_ms = now.monotonic_ms();
        let readings = (self.list_region_samples(now))
            .filter(|(_, sample)| sample.get_age_ms(monotonic_ms) < max_age_ms)
            .map(|(_, sample)| sample.get_reading(monotonic_ms))
            .filter(|it| it.is_precise() || !reference.is_some_and(|other| it.is_near(other)))
            .chain(find_median(&mut self.read_voters(now), self.get_majority()));
        2 * readings.filter(|it| it.is_near(agreed)).count() > self.peer_count + 1
    }

    /// Returns this replica's reference and the voters' current ones.
    fn list_references(&self, now: Now) -> impl Iterator<Item = Reading> {
        let own = self.reference.map(|it| it.get_reading(now.monotonic_ms()));
        self.list_voter_readings(&self.voter_references, now).chain(own)
    }

    /// Returns the readings of those `samples` that are current, and of a voter.
    fn list_voter_readings(
        &self,
        samples: &BTreeMap<u8, Sample>,
        now: Now,
    ) -> impl Iterator<Item = Reading> {
        let monotonic_ms = now.monotonic_ms();
        (self.voters.iter().filter_map(|voter| samples.get(voter)))
            .filter(move |sample| sample.get_age_ms(monotonic_ms) <= MAX_VOTER_AGE_MS)
            .map(move |sample| sample.get_reading(monotonic_ms))
    }

    /// Returns the median of the known references, so that no single monotonic clock decides it.
    pub(super) fn read_reference(&self, now: Now) -> Option<Reading> {
        let monotonic_ms = now.monotonic_ms();
        let mut readings: Vec<_> = self.list_references(now).collect();
        let count = readings.len();
        let lower = find_median(&mut readings, count / 2 + 1)?;
        // The clocks decide a tie, in which the lower reference may have missed a suspension.
        let median = (find_median(&mut readings, count.div_ceil(2)))
            .filter(|upper| !upper.is_near(lower))
            .filter(|upper| self.read_agreed_median(now).is_some_and(|it| it.is_near(*upper)))
            .unwrap_or(lower);
        // The own one has no network delay, which would accumulate with every exchange.
        let own = self.reference.map(|it| it.get_reading(monotonic_ms));
        Some(own.filter(|it| it.is_near(median)).unwrap_or(median))
            .filter(|it| !self.is_refuted(*it, now))
    }

    /// Returns whether the sampled regions contradict a `reference` that none of them has had.
    fn is_refuted(&self, reference: Reading, now: Now) -> bool {
        if self.is_witnessed || self.peer_count == 0 {
            return false;
        }
        let regions: Vec<_> = (self.list_last_region_samples(now))
            .filter(|(region, _)| **region != RESTORED_SAMPLE_KEY)
            .map(|(_, sample)| sample.get_reading(now.monotonic_ms()))
            .filter(|it| !self.is_disproved(*it, now))
            .collect();
        is_opposed(reference, &regions)
    }
}

/// Returns whether most of `regions` have another time than `time`.
fn is_opposed(time: Reading, regions: &[Reading]) -> bool {
    2 * regions.iter().filter(|it| !it.is_near(time)).count() > regions.len()
}

/// Returns the narrowest bounds that contain `unix_ms` and `readings`.
fn find_bounds(unix_ms: u64, readings: impl IntoIterator<Item = Reading>) -> TimeBounds {
    let initial = TimeBounds { earliest_ms: unix_ms, latest_ms: unix_ms };
    readings.into_iter().fold(initial, |bounds, reading| TimeBounds {
        earliest_ms: bounds.earliest_ms.min(reading.earliest_ms),
        latest_ms: bounds.latest_ms.max(reading.latest_ms),
    })
}
