//! Whether the time on which the clocks agree may be used.
//!
//! The *reference* is the last confirmed time, advanced by the monotonic clock. A time that
//! continues it is confirmed. Any other is a *step*, which a majority of the regions must confirm.
//! A reference survives a restart of its replica, and voters exchange their
//! [`references`](super::references). So only a reboot of all of them loses it, which leaves the
//! [`record`](super::record). A reference that no other region has had ends when they contradict it.

use zledger_types::service::{ClockStatus, TimeSource};
use zledger_types::{CLOCK_TOLERANCE_MS, Now, TimeBounds};

use super::record::RESTORED_SAMPLE_KEY;
use super::sample::{Reading, Sample, find_median};
use super::{MAX_REGION_AGE_MS, RegionClock};

/// A region that has no other one to ask confirms a step once it has lasted this long.
const STEP_DELAY_MS: u64 = 60_000;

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
        let own = self.read_own_reference(now);
        // After a pause of this machine, the voters are also ahead of what they had before.
        let is_superseded = reference.is_some_and(|it| self.is_superseded(it, now));
        if !is_superseded && own.is_some_and(|it| self.has_missed_time(it, now)) {
            self.reference = reference.map(create_sample);
            self.expire_region_samples(now);
        }
        let (_, agreed) = self.read_clocks(now);
        self.reference.take_if(|_| reference.is_none());
        let stepped = agreed.filter(|it| !reference.is_some_and(|other| it.is_near(other)));
        // A round may have a majority before it has agreement, which must not restart a step.
        self.step.take_if(|step| {
            let first = step.first_sample.get_reading(now.monotonic_ms());
            agreed.is_some() && !stepped.is_some_and(|it| it.is_near(first))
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
        // Until the clocks agree, nothing shows whether the voters that have answered were paused.
        let adopted = agreed.and(reference);
        self.reference =
            confirmed.map(create_sample).or(self.reference).or(adopted.map(create_sample));
        self.record_correction(own, now);
        self.is_peer_confirmed = self.read_own_reference(now).is_some_and(|own| {
            self.has_witness(own, now) || self.read_regions(now).iter().any(|it| it.is_near(own))
        });
    }

    /// Remembers the later references, if the own one no longer continues `previous`.
    fn record_correction(&mut self, previous: Option<Reading>, now: Now) {
        let monotonic_ms = now.monotonic_ms();
        self.superseded_reference.take_if(|it| it.get_age_ms(monotonic_ms) > MAX_REGION_AGE_MS);
        let own = self.reference.map(|it| it.get_reading(monotonic_ms));
        if own.zip(previous).map_or(own != previous, |(own, it)| !own.is_near(it))
            && let Some(later) = (self.list_references(now).map(|it| it.0).chain(previous))
                .filter(|it| own.is_none_or(|own| it.is_ahead_of(own)))
                .reduce(Reading::extend_to)
        {
            self.superseded_reference = Some(Sample::new(later, 0, 0, monotonic_ms));
        }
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
                let latest_ms = bounds.latest_ms.max(self.find_latest_reference_ms(now));
                Some(TimeBounds { latest_ms, ..bounds })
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

    /// Returns the bounds of the time while no majority of the voters' clocks agrees.
    pub(super) fn find_paused_bounds(&self, now: Now) -> TimeBounds {
        let replies = self.select_round(now).readings;
        let mut readings: Vec<_> = replies.iter().map(|&(_, reading)| reading).collect();
        let median = find_median(&mut readings, self.get_majority());
        let range = match self.read_reference(now) {
            Some(reference) => Some(median.map_or(reference, |it| it.extend_to(reference))),
            None => median.and(readings.iter().copied().reduce(Reading::extend_to)),
        };
        // A rebooted voter has only its wall clock, and may be the only one that was not paused.
        // The references of a majority include one that was not.
        let has_majority = self.list_references(now).count() >= self.get_majority();
        let latest_ms = (replies.iter())
            .filter(|&&(voter, _)| {
                !has_majority && self.read_replica_reference(voter, now).is_none()
            })
            .map(|(_, reading)| reading.latest_ms)
            .chain(median.is_none().then_some(now.unix_ms))
            .fold(self.find_latest_reference_ms(now), u64::max);
        range.map_or(TimeBounds::UNKNOWN, |it| TimeBounds {
            earliest_ms: it.earliest_ms,
            latest_ms: it.latest_ms.max(latest_ms).saturating_add(CLOCK_TOLERANCE_MS),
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
            let commitment = self.read_regions(now).into_iter().find(|it| it.is_near(reference))?;
            Some(reference.clamp_to(commitment)).filter(|it| agreed.is_ahead_of(*it))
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
        let Some(peer_confirmed) = self.peer_confirmed_time else { return false };
        let peer_confirmed = peer_confirmed.get_reading(now.monotonic_ms());
        peer_confirmed.is_ahead_of(reading)
            && !self.is_contradicted(now)
            && !self.regions.contains_key(&RESTORED_SAMPLE_KEY)
            && self.read_agreed_median(now).is_none_or(|it| !peer_confirmed.is_ahead_of(it))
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

    /// Returns whether the sampled regions contradict a `reference` that none of them has had.
    pub(super) fn is_refuted(&self, reference: Reading, now: Now) -> bool {
        if self.is_peer_confirmed || self.peer_count == 0 || self.has_witness(reference, now) {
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
