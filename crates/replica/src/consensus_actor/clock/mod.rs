//! The region's time, which no single wall clock decides.
//!
//! Every replica samples the clocks of the region's voters once a second, and the leaders sample
//! the other regions' times. The region's time is the voters' median, unless a majority of the
//! regions agrees on an earlier one, or it lacks [`confirmation`]. See `journal/ledger-time.md`.

mod confirmation;
mod leader_time;
mod probe;
mod record;
mod references;
mod region_sampler;
mod rounds;
mod sample;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use zledger_types::service::{ClockStatus, TimeSource};
use zledger_types::{CLOCK_TOLERANCE_MS, Now, ProtocolVersion, RegionId};

use self::leader_time::{LeaderTime, TimeReply};
pub(crate) use self::probe::ProbeQueue;
pub(crate) use self::record::TimeRecordWriter;
use self::record::{RESTORED_SAMPLE_KEY, TimeRecord};
pub(crate) use self::region_sampler::RegionSampler;
use self::rounds::{Round, Rounds};
use self::sample::{Reading, Sample, find_median, has_agreement};

pub(crate) const SAMPLE_INTERVAL_US: u64 = 1_000_000;
/// Replaces [`SAMPLE_INTERVAL_US`] while samples are missing.
pub(crate) const RETRY_INTERVAL_US: u64 = 100_000;
/// The least time for which a leader without a reference waits for the other regions.
pub(crate) const CONFIRMATION_TIMEOUT_US: u64 = 5_000_000;
/// A region's sample outlasts a change of leader at both ends, and a short outage.
const MAX_REGION_AGE_MS: u64 = 60_000;
/// A region's sample of this age confirms no time.
const EXPIRED_AGE_MS: u64 = MAX_REGION_AGE_MS + 1;
/// The replica's own clock is used while it is this close to the median, which is less precise.
const MAX_OWN_SKEW_MS: u64 = 100;

/// One step of taking a sample, between two replicas or two regions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ClockMessage {
    /// Has the sender's monotonic time in milliseconds.
    Request(u64),
    /// Answers a request at once.
    Reply(ClockReply),
    /// From protocol version 3 on, the reply of a replica that has a reference time.
    ReferenceReply(ReferenceReply),
    /// From protocol version 3 on, the reply of a replica that has a record, but no reference time.
    RecordReply(Box<RecordReply>),
    /// From protocol version 4 on, asks the leader for its estimate. Has the sender's monotonic time.
    TimeRequest(u64),
    /// Answers a `TimeRequest` after a round that began after its arrival.
    TimeReply(Box<TimeReply>),
}

impl ClockMessage {
    pub(crate) fn get_version(&self) -> ProtocolVersion {
        match self {
            Self::Request(_) | Self::Reply(_) => ProtocolVersion::V2,
            Self::ReferenceReply(_) | Self::RecordReply(_) => ProtocolVersion::V3,
            Self::TimeRequest(_) | Self::TimeReply(_) => ProtocolVersion::V4,
        }
    }
}

/// See [`ClockMessage::RecordReply`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordReply {
    reply: ClockReply,
    /// The newest record that the sender knows.
    record: TimeRecord,
    /// The time that the sender's own record and uptime predict.
    prediction: Option<Reading>,
}

/// See [`ClockMessage::ReferenceReply`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReferenceReply {
    reply: ClockReply,
    reference: Reading,
    is_peer_confirmed: bool,
    /// The sender's lower bound of the time, as in its record.
    peer_confirmed_ms: u64,
}

/// See [`ClockMessage::Reply`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClockReply {
    requested_at_ms: u64,
    /// A replica's wall clock, or the median of a region's voters.
    reading: Reading,
    /// A replica's samples of other regions, with their ages. A new leader thus has them at once.
    /// From release 0.3 on, a region's reply has that region's own sample.
    regions: Vec<(RegionId, Reading, u64)>,
}

/// One replica's samples, and the time that it derives from them.
pub(crate) struct RegionClock {
    region_count: usize,
    replica: u8,
    voters: Vec<u8>,
    /// The number of other regions with which the protocol version and the alarms allow samples.
    peer_count: usize,
    rounds: Rounds,
    reference: Option<Sample>,
    /// Whether another region has had the time of the reference.
    is_peer_confirmed: bool,
    /// The previous process's record until it is used.
    loaded_record: Option<TimeRecord>,
    /// The newest of this replica's records and the relayed ones.
    newest_record: Option<TimeRecord>,
    has_compared_record: bool,
    /// A lower bound of the time, from the last reference that another region has had.
    peer_confirmed_time: Option<Sample>,
    /// By replica, the time that its loaded record and its uptime predict.
    predictions: BTreeMap<u8, Sample>,
    voter_references: BTreeMap<u8, Sample>,
    /// The voters whose reference another region has had.
    peer_confirmed_voters: BTreeSet<u8>,
    /// By voter, the monotonic time since which its reference has been behind by the same amount.
    behind_since_ms: BTreeMap<u8, u64>,
    /// The later reference that voters had when this replica last corrected its own.
    superseded_reference: Option<Sample>,
    step: Option<confirmation::Step>,
    regions: BTreeMap<RegionId, Sample>,
    leader_time: Option<LeaderTime>,
    /// When the last round started.
    last_round_start: Now,
    /// The monotonic time before which a request may have preceded a pause of the machine.
    resumed_at_ms: u64,
}

impl RegionClock {
    pub fn new(region_count: usize, replica: u8, voters: Vec<u8>, now: Now) -> Self {
        Self {
            region_count,
            replica,
            voters,
            peer_count: region_count - 1,
            rounds: Rounds::default(),
            reference: None,
            is_peer_confirmed: false,
            loaded_record: None,
            newest_record: None,
            has_compared_record: false,
            peer_confirmed_time: None,
            predictions: BTreeMap::new(),
            voter_references: BTreeMap::new(),
            peer_confirmed_voters: BTreeSet::new(),
            behind_since_ms: BTreeMap::new(),
            superseded_reference: None,
            step: None,
            regions: BTreeMap::new(),
            leader_time: None,
            last_round_start: now,
            resumed_at_ms: 0,
        }
    }

    /// Returns the request for the other voters. Call it at least once in each [`SAMPLE_INTERVAL_US`].
    pub fn start_round(&mut self, voters: Vec<u8>, peer_count: usize, now: Now) -> ClockMessage {
        (self.voters, self.peer_count) = (voters, peer_count);
        if self.has_wall_clock_gained(now) {
            (self.rounds, self.leader_time) = (Rounds::default(), None);
            self.voter_references.clear();
            self.expire_region_samples(now);
        }
        self.last_round_start = now;
        self.rounds.start_round(self.replica, &self.voters, now);
        self.update_reference(now);
        ClockMessage::Request(now.monotonic_ms())
    }

    pub fn is_last_round_agreed(&self) -> bool {
        self.rounds.is_last_round_agreed()
    }

    /// Returns whether the wall clock has gained on the monotonic one since the last round, as when a
    /// hypervisor sets it after a pause. Every sample may then be behind, so a round must start at once.
    pub fn has_wall_clock_gained(&self, now: Now) -> bool {
        now.unix_ms > extrapolate(self.last_round_start, now) + CLOCK_TOLERANCE_MS
    }

    fn expire_region_samples(&mut self, now: Now) {
        self.regions.values_mut().for_each(|it| it.add_age(EXPIRED_AGE_MS));
        self.resumed_at_ms = now.monotonic_ms();
    }

    /// Adds this replica's reference to `reply`, or else its newest record.
    pub fn add_reference(&self, reply: ClockReply, now: Now) -> ClockMessage {
        let (is_peer_confirmed, peer_confirmed_ms) =
            (self.is_peer_confirmed, self.read_peer_confirmed_ms(now));
        match (self.read_own_reference(now), self.newest_record) {
            (Some(reference), _) => ClockMessage::ReferenceReply(ReferenceReply {
                reply,
                reference,
                is_peer_confirmed,
                peer_confirmed_ms,
            }),
            (None, Some(record)) => {
                let prediction = self.read_prediction(self.replica, now);
                ClockMessage::RecordReply(Box::new(RecordReply { reply, record, prediction }))
            }
            (None, None) => ClockMessage::Reply(reply),
        }
    }

    /// Answers another replica of the region.
    pub fn create_replica_reply(&self, requested_at_ms: u64, now: Now) -> ClockReply {
        let monotonic_ms = now.monotonic_ms();
        let added_age_ms = if self.has_wall_clock_gained(now) { EXPIRED_AGE_MS } else { 0 };
        let regions = self.list_last_region_samples(now).map(|(&region, sample)| {
            let age_ms = sample.get_age_ms(monotonic_ms).saturating_add(added_age_ms);
            (region, sample.get_reading(monotonic_ms), age_ms)
        });
        let reading = Reading::from_exact(now.unix_ms);
        ClockReply { requested_at_ms, reading, regions: regions.collect() }
    }

    /// Answers another region, if the voters of `own_region` agree.
    pub fn create_region_reply(
        &self,
        own_region: RegionId,
        requested_at_ms: u64,
        now: Now,
    ) -> Option<ClockReply> {
        let reading = self.read_agreed_median(now)?;
        let age_ms = self.select_round(now).age_ms;
        Some(ClockReply { requested_at_ms, reading, regions: vec![(own_region, reading, age_ms)] })
    }

    pub fn handle_replica_reply(&mut self, from: u8, message: ClockMessage, now: Now) {
        let (ClockReply { requested_at_ms, reading, regions }, reference) = match message {
            ClockMessage::Request(_) | ClockMessage::TimeRequest(_) => return,
            ClockMessage::TimeReply(reply) => return self.handle_time_reply(*reply, now),
            ClockMessage::Reply(reply) => (reply, None),
            ClockMessage::ReferenceReply(message) => {
                let ReferenceReply { reply, reference, is_peer_confirmed, peer_confirmed_ms } =
                    message;
                // A later one is from before a correction that the sender has missed.
                if !Reading::from_exact(peer_confirmed_ms).is_ahead_of(reference) {
                    self.set_peer_confirmed_ms(
                        peer_confirmed_ms.max(self.read_peer_confirmed_ms(now)),
                        now,
                    );
                }
                (reply, Some((reference, is_peer_confirmed)))
            }
            ClockMessage::RecordReply(message) => {
                let RecordReply { reply, record, prediction } = *message;
                self.merge_record(record, now);
                if let Some(it) = prediction {
                    record_sample(&mut self.predictions, from, (it, 0), reply.requested_at_ms, now);
                }
                (reply, None)
            }
        };
        if !self.rounds.is_current(requested_at_ms, now) {
            return;
        }
        let allows_pause = (reference.zip(self.read_own_reference(now)))
            .is_none_or(|((reference, _), own)| reference.is_ahead_of(own));
        self.rounds.record_reading(
            (from, reading),
            requested_at_ms,
            allows_pause,
            &self.voters,
            now,
        );
        let behind_since_ms = self.record_reference(from, reference, requested_at_ms, now);
        // A sample that a pause has made late is from before its sender was found to be behind.
        let is_trusted = |age_ms: u64| {
            behind_since_ms
                .is_none_or(|it| it + CLOCK_TOLERANCE_MS < requested_at_ms.saturating_sub(age_ms))
        };
        for (region, reading, age_ms) in regions.into_iter().filter(|it| is_trusted(it.2)) {
            record_sample(&mut self.regions, region, (reading, age_ms), requested_at_ms, now);
        }
        self.update_reference(now);
    }

    pub fn handle_region_reply(&mut self, from: RegionId, reply: ClockReply, now: Now) {
        if reply.requested_at_ms < self.resumed_at_ms {
            return;
        }
        let age_ms = reply.regions.first().map_or(0, |&(_, _, age_ms)| age_ms);
        record_sample(&mut self.regions, from, (reply.reading, age_ms), reply.requested_at_ms, now);
        self.update_reference(now);
    }

    /// Returns the region's time. The leads of the ledger and the checkpoint are left at 0.
    pub fn estimate_time(&self, now: Now) -> ClockStatus {
        self.read_leader_time(now).unwrap_or_else(|| self.estimate_own_time(now))
    }

    /// Like [`Self::estimate_time`], but only from this replica's own rounds.
    pub fn estimate_own_time(&self, now: Now) -> ClockStatus {
        match self.read_clocks(now) {
            (status, Some(agreed)) => self.confirm_status(status, agreed, now),
            (status, None) => ClockStatus { bounds: Some(self.find_paused_bounds(now)), ..status },
        }
    }

    pub fn has_sampled_all_regions(&self, now: Now) -> bool {
        self.list_region_samples(now).count() + 1 >= self.region_count
    }

    /// Returns what the wall clocks alone say, and the time on which they agree, if any.
    fn read_clocks(&self, now: Now) -> (ClockStatus, Option<Reading>) {
        let (mut readings, majority) = (self.read_voters(now), self.get_majority());
        let median = find_median(&mut readings, majority);
        let skew_ms = median.map(|it| Reading::from_exact(now.unix_ms).measure_skew_ms(it));
        let median = median.filter(|_| has_agreement(&readings, majority));
        let (unix_ms, source, agreed) = match median {
            Some(median) => match self.find_global_time(median, now) {
                Some(global) if median.is_ahead_of(global) => {
                    (global.earliest_ms, TimeSource::OtherRegions, Some(global))
                }
                _ => (select_time(median, now.unix_ms), TimeSource::Majority, Some(median)),
            },
            None => (self.estimate_without_majority(now), TimeSource::None, None),
        };
        let status = ClockStatus {
            unix_ms,
            wall_clock_ms: unix_ms,
            source,
            skew_ms,
            region_skew_ms: median.and_then(|it| self.measure_region_skew_ms(it, now)),
            sampled_region_count: self.list_region_samples(now).count() as u8,
            ..ClockStatus::default()
        };
        (status, agreed)
    }

    /// More than half of the other regions differ from `median` by at least the result.
    fn measure_region_skew_ms(&self, median: Reading, now: Now) -> Option<i64> {
        let readings = self.read_regions(now);
        let mut skews_ms: Vec<_> = readings.iter().map(|it| median.measure_skew_ms(*it)).collect();
        skews_ms.sort_unstable_by_key(|skew_ms| std::cmp::Reverse(skew_ms.unsigned_abs()));
        skews_ms.get(skews_ms.len() / 2).copied()
    }

    /// Returns the time on which a majority of the regions agrees. This region's is `median`.
    fn find_global_time(&self, median: Reading, now: Now) -> Option<Reading> {
        let (mut readings, majority) = (self.read_regions(now), self.region_count / 2 + 1);
        readings.push(median);
        find_median(&mut readings, majority).filter(|_| has_agreement(&readings, majority))
    }

    /// Returns the median of the sampled voters, with the reference in place of the own clock.
    fn estimate_without_majority(&self, now: Now) -> u64 {
        let own = self.read_own_reference(now).unwrap_or(Reading::from_exact(now.unix_ms));
        let own_ms = select_time(own, now.unix_ms);
        let replies = self.select_round(now).readings.into_iter();
        let mut readings: Vec<_> = replies
            .map(|(voter, it)| if voter == self.replica { Reading::from_exact(own_ms) } else { it })
            .collect();
        let majority = readings.len() / 2 + 1;
        find_median(&mut readings, majority).map_or(own_ms, |it| select_time(it, own_ms))
    }

    /// Returns the median of the voters' clocks, if a majority of them agrees.
    fn read_agreed_median(&self, now: Now) -> Option<Reading> {
        let (mut readings, majority) = (self.read_voters(now), self.get_majority());
        find_median(&mut readings, majority).filter(|_| has_agreement(&readings, majority))
    }

    fn read_voters(&self, now: Now) -> Vec<Reading> {
        self.select_round(now).readings.into_iter().map(|(_, it)| it).collect()
    }

    fn select_round(&self, now: Now) -> Round {
        match self.has_wall_clock_gained(now) {
            true => Round::default(),
            false => self.rounds.select_round(&self.voters, now),
        }
    }

    fn read_regions(&self, now: Now) -> Vec<Reading> {
        let samples = self.list_region_samples(now);
        samples.map(|(_, sample)| sample.get_reading(now.monotonic_ms())).collect()
    }

    fn list_region_samples(&self, now: Now) -> impl Iterator<Item = (&RegionId, &Sample)> {
        let samples = self.regions.iter().filter(move |_| !self.has_wall_clock_gained(now));
        samples
            .filter(move |(_, sample)| sample.get_age_ms(now.monotonic_ms()) <= MAX_REGION_AGE_MS)
    }

    /// Returns the expired samples if there is neither a current one nor a peer-confirmed reference. They
    /// confirm no time, but still contradict one. The restored sample counts only as a last resort.
    fn list_last_region_samples(&self, now: Now) -> impl Iterator<Item = (&RegionId, &Sample)> {
        let needs_expired =
            !self.is_peer_confirmed && self.list_region_samples(now).next().is_none();
        let needs_restored = !self.has_reference() && self.regions.len() == 1;
        let expired = (self.regions.iter()).filter(move |(region, _)| {
            needs_expired && (needs_restored || **region != RESTORED_SAMPLE_KEY)
        });
        self.list_region_samples(now).chain(expired)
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

/// Returns the Unix time at `now` if the wall clock has not stepped since `earlier`.
fn extrapolate(earlier: Now, now: Now) -> u64 {
    earlier.unix_ms + now.monotonic_ms().saturating_sub(earlier.monotonic_ms())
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
