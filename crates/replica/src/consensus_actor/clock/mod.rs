//! The region's time, which no single wall clock decides.
//!
//! Every replica samples the clocks of the region's voters once a second, and the leaders sample
//! the other regions' times. The region's time is the voters' median, unless a majority of the
//! regions agrees on an earlier one. See `journal/ledger-time.md`.

mod region_sampler;
mod sample;
mod step_filter;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use zledger_types::{CLOCK_TOLERANCE_MS, ClockStatus, Now, RegionId, TimeSource};

pub(crate) use self::region_sampler::RegionSampler;
use self::sample::{Reading, Sample, find_median, has_agreement};
use self::step_filter::StepFilter;

pub(crate) const SAMPLE_INTERVAL_US: u64 = 1_000_000;
/// Replaces [`SAMPLE_INTERVAL_US`] while samples are missing.
pub(crate) const RETRY_INTERVAL_US: u64 = 100_000;
/// How long a new leader may wait for the time of the other regions.
pub(crate) const CONFIRMATION_TIMEOUT_US: u64 = 5_000_000;
/// A voter's sample outlasts a few lost replies.
const MAX_VOTER_AGE_MS: u64 = 5000;
/// A region's sample outlasts a change of leader at both ends, and a short outage.
const MAX_REGION_AGE_MS: u64 = 60_000;
/// The replica's own clock is used while it is this close to the median, which is less precise.
const MAX_OWN_SKEW_MS: u64 = 100;

const TOLERANCE_MS: i64 = CLOCK_TOLERANCE_MS as i64;

/// One step of taking a sample, between two replicas or two regions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ClockMessage {
    /// Has the sender's monotonic time in milliseconds.
    Request(u64),
    /// Answers a request at once.
    Reply(ClockReply),
}

/// See [`ClockMessage::Reply`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClockReply {
    requested_at_ms: u64,
    /// A replica's wall clock, or the median of a region's voters.
    reading: Reading,
    /// A replica's samples of other regions, with their ages. A new leader thus has them at once.
    regions: Vec<(RegionId, Reading, u64)>,
}

/// One replica's samples, and the time that it derives from them.
pub(crate) struct RegionClock {
    region_count: usize,
    replica: u8,
    voters: Vec<u8>,
    /// Whether a voter runs a release that answers no request.
    has_version_1_voter: bool,
    replicas: BTreeMap<u8, Sample>,
    regions: BTreeMap<RegionId, Sample>,
    own_clock: StepFilter,
}

impl RegionClock {
    pub fn new(region_count: usize, replica: u8, voters: Vec<u8>, now: Now) -> Self {
        Self {
            region_count,
            replica,
            voters,
            has_version_1_voter: false,
            replicas: BTreeMap::new(),
            regions: BTreeMap::new(),
            own_clock: StepFilter::new(now),
        }
    }

    /// Call it at least once in each [`SAMPLE_INTERVAL_US`].
    pub fn update(&mut self, voters: Vec<u8>, has_version_1_voter: bool, now: Now) {
        (self.voters, self.has_version_1_voter) = (voters, has_version_1_voter);
        self.own_clock.observe(now);
    }

    /// Answers another replica of the region.
    pub fn create_replica_reply(&self, requested_at_ms: u64, now: Now) -> ClockReply {
        let monotonic_ms = now.monotonic_ms();
        let regions = self.list_region_samples(now).map(|(&region, sample)| {
            (region, sample.get_reading(monotonic_ms), sample.get_age_ms(monotonic_ms))
        });
        let reading = Reading::from_exact(now.unix_ms);
        ClockReply { requested_at_ms, reading, regions: regions.collect() }
    }

    /// Answers another region, if this region's voters agree.
    pub fn create_region_reply(&self, requested_at_ms: u64, now: Now) -> Option<ClockReply> {
        let (mut readings, majority) = (self.read_voters(now), self.get_majority());
        let reading = find_median(&mut readings, majority)?;
        let reply = ClockReply { requested_at_ms, reading, regions: Vec::new() };
        has_agreement(&readings, majority).then_some(reply)
    }

    pub fn handle_replica_reply(&mut self, from: u8, reply: ClockReply, now: Now) {
        let requested_at_ms = reply.requested_at_ms;
        record_sample(&mut self.replicas, from, (reply.reading, 0), requested_at_ms, now);
        for (region, reading, age_ms) in reply.regions {
            record_sample(&mut self.regions, region, (reading, age_ms), requested_at_ms, now);
        }
    }

    pub fn handle_region_reply(&mut self, from: RegionId, reply: ClockReply, now: Now) {
        record_sample(&mut self.regions, from, (reply.reading, 0), reply.requested_at_ms, now);
    }

    /// Returns the region's time. The leads of the ledger and the checkpoint are left at 0.
    pub fn estimate_time(&self, now: Now) -> ClockStatus {
        let (mut readings, majority) = (self.read_voters(now), self.get_majority());
        let median = find_median(&mut readings, majority);
        let skew_ms = median.map(|it| Reading::from_exact(now.unix_ms).measure_skew_ms(it));
        let sampled_region_count = self.list_region_samples(now).count() as u8;
        let status = ClockStatus { skew_ms, sampled_region_count, ..ClockStatus::default() };
        match median {
            Some(median) if has_agreement(&readings, majority) => {
                let unix_ms = select_time(median, now.unix_ms);
                self.compare_with_regions(median, ClockStatus { unix_ms, ..status }, now)
            }
            _ => {
                let source =
                    if self.has_version_1_voter { TimeSource::Minority } else { TimeSource::None };
                ClockStatus { unix_ms: self.estimate_without_majority(now), source, ..status }
            }
        }
    }

    pub fn has_sampled_all_regions(&self, now: Now) -> bool {
        self.list_region_samples(now).count() + 1 >= self.region_count
    }

    /// Returns whether the regions that are not sampled could still overrule `unix_ms`.
    pub fn can_be_outvoted(&self, unix_ms: u64, now: Now) -> bool {
        let is_supporter =
            |it: &&Reading| Reading::from_exact(unix_ms).measure_skew_ms(**it) <= TOLERANCE_MS;
        let supporter_count = 1 + self.read_regions(now).iter().filter(is_supporter).count();
        2 * supporter_count < self.region_count && !self.has_sampled_all_regions(now)
    }

    fn compare_with_regions(&self, median: Reading, status: ClockStatus, now: Now) -> ClockStatus {
        let mut readings = self.read_regions(now);
        // More than half of the other regions differ by at least this much.
        let mut skews_ms: Vec<_> = readings.iter().map(|it| median.measure_skew_ms(*it)).collect();
        skews_ms.sort_unstable_by_key(|skew_ms| std::cmp::Reverse(skew_ms.unsigned_abs()));
        let region_skew_ms = skews_ms.get(skews_ms.len() / 2).copied();
        let status = ClockStatus { region_skew_ms, ..status };

        readings.push(median);
        let majority = self.region_count / 2 + 1;
        match find_median(&mut readings, majority) {
            Some(global)
                if has_agreement(&readings, majority)
                    && median.measure_skew_ms(global) > TOLERANCE_MS =>
            {
                let (unix_ms, source) = (global.earliest_ms, TimeSource::OtherRegions);
                ClockStatus { unix_ms, source, ..status }
            }
            _ => status,
        }
    }

    /// Returns the median of the sampled voters, with the replica's own clock free of recent steps.
    fn estimate_without_majority(&self, now: Now) -> u64 {
        let now = Now { unix_ms: self.own_clock.get_unix_ms(now), ..now };
        let mut readings = self.read_voters(now);
        let majority = readings.len() / 2 + 1;
        find_median(&mut readings, majority).map_or(now.unix_ms, |it| select_time(it, now.unix_ms))
    }

    fn read_voters(&self, now: Now) -> Vec<Reading> {
        let monotonic_ms = now.monotonic_ms();
        let read_voter = |voter: &u8| match self.replicas.get(voter) {
            _ if *voter == self.replica => Some(Reading::from_exact(now.unix_ms)),
            sample => sample
                .filter(|sample| sample.get_age_ms(monotonic_ms) <= MAX_VOTER_AGE_MS)
                .map(|sample| sample.get_reading(monotonic_ms)),
        };
        self.voters.iter().filter_map(read_voter).collect()
    }

    fn read_regions(&self, now: Now) -> Vec<Reading> {
        let samples = self.list_region_samples(now);
        samples.map(|(_, sample)| sample.get_reading(now.monotonic_ms())).collect()
    }

    fn list_region_samples(&self, now: Now) -> impl Iterator<Item = (&RegionId, &Sample)> {
        let samples = self.regions.iter();
        samples
            .filter(move |(_, sample)| sample.get_age_ms(now.monotonic_ms()) <= MAX_REGION_AGE_MS)
    }

    fn get_majority(&self) -> usize {
        self.voters.len() / 2 + 1
    }
}

/// Returns `own_ms` if `median` supports it, and else a time that `median` has surely reached.
fn select_time(median: Reading, own_ms: u64) -> u64 {
    let is_supported = Reading::from_exact(own_ms).measure_skew_ms(median).unsigned_abs()
        <= MAX_OWN_SKEW_MS
        && own_ms.saturating_sub(median.earliest_ms) <= CLOCK_TOLERANCE_MS;
    if is_supported { own_ms } else { median.earliest_ms }
}

/// Keeps the newer sample, since replies can be reordered and relayed.
fn record_sample<K: Ord>(
    samples: &mut BTreeMap<K, Sample>,
    key: K,
    (reading, age_ms): (Reading, u64),
    requested_at_ms: u64,
    now: Now,
) {
    let monotonic_ms = now.monotonic_ms();
    // A later time is that of a request from before a restart.
    let Some(round_trip_ms) = monotonic_ms.checked_sub(requested_at_ms) else { return };
    let sample = Sample::new(reading, age_ms, round_trip_ms, monotonic_ms);
    let known = samples.entry(key).or_insert(sample);
    if sample.get_age_ms(monotonic_ms) < known.get_age_ms(monotonic_ms) {
        *known = sample;
    }
}
