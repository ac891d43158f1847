//! What a replica remembers about the time across a restart.
//!
//! Without a reboot, the record and the uptime give the reference exactly. The rest of this module is
//! for a reboot of the whole region.
//!
//! The record of a replica that was down may be outdated, so voters without a reference exchange
//! theirs, and the leader uses the newest of a majority. A contradiction returns as an expired sample,
//! which the voters relay like that of a region.

use std::io;

use serde::{Deserialize, Serialize};
use zledger_storage::Disk;
use zledger_types::{Now, RegionId, TimeBounds};

use super::sample::{Reading, Sample, find_median, has_agreement};
use super::{EXPIRED_AGE_MS, RegionClock};
use crate::Ports;
use crate::checksummed_file::{load_checksummed_file, replace_checksummed_file};
use crate::context::Context;

const FILE_NAME: &str = "region-time";
/// The key of the sample that a restart derives from the disk. No region has it.
pub(super) const RESTORED_SAMPLE_KEY: RegionId = RegionId(u8::MAX);
/// The interval at which the writer compares the stored record with the current one.
const POLL_INTERVAL_MS: u64 = 100;
/// The least time between two writes.
const STORE_INTERVAL_MS: u64 = 1000;
/// A record of confirmed clocks is stored again once it predicts the time this badly.
const MAX_DRIFT_MS: u64 = 250;
/// A record of confirmed clocks is stored again at this interval while the height changes.
const REFRESH_INTERVAL_MS: u64 = 10_000;
const PEER_CONFIRMED_FLAG: u64 = 1;
const REFERENCE_FLAG: u64 = 2;

/// Three clocks at one instant.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct TimeRecord {
    /// The reference, or else the time that contradicts the clocks.
    time: Reading,
    /// The Unix time on which the voters' clocks agree.
    median_ms: u64,
    uptime_ms: u64,
    /// Whether `time` is a reference that another region has had.
    is_peer_confirmed: bool,
    /// The Unix time of the last such reference, advanced by the time for which replicas have run.
    peer_confirmed_ms: u64,
    /// The executed height, which orders the records of different replicas.
    height: u64,
    /// If `time` is a reference, the boot of the machine that `uptime_ms` counts from, or else 0.
    #[serde(skip)]
    boot_id: u32,
}

impl TimeRecord {
    fn is_contradiction(&self) -> bool {
        !self.time.is_near(Reading::from_exact(self.median_ms))
    }

    /// Returns the Unix time at `uptime_ms`. After a reboot, the result is too early.
    fn predict_time_ms(&self, uptime_ms: u64) -> Option<u64> {
        self.time.earliest_ms.checked_add(uptime_ms.checked_sub(self.uptime_ms)?)
    }

    /// Returns the time if the clocks have not been set since, or `None` if they were set back.
    fn advance_contradiction(&self, median: Reading) -> Option<Reading> {
        let is_set_back = Reading::from_exact(self.median_ms).is_ahead_of(median);
        let elapsed_ms = median.earliest_ms.saturating_sub(self.median_ms);
        (self.is_contradiction() && !is_set_back).then(|| self.time.advance(elapsed_ms))
    }

    /// `boot_id` shares a field with two flags. Release 0.3 also stored it for other times than a reference.
    fn load(disk: &dyn Disk) -> Option<Self> {
        let bytes = load_checksummed_file(disk, FILE_NAME)?;
        let fields: [[u8; 8]; 7] = bytes.as_chunks().0.try_into().ok()?;
        let [earliest_ms, latest_ms, median_ms, uptime_ms, flag, peer_confirmed_ms, height] =
            fields.map(u64::from_le_bytes);
        let time = Reading { earliest_ms, latest_ms };
        let is_peer_confirmed = flag & PEER_CONFIRMED_FLAG != 0;
        let boot_id = if flag & REFERENCE_FLAG != 0 { (flag >> 32) as u32 } else { 0 };
        Some(Self {
            time,
            median_ms,
            uptime_ms,
            is_peer_confirmed,
            peer_confirmed_ms,
            height,
            boot_id,
        })
    }

    fn store(&self, disk: &dyn Disk) -> io::Result<()> {
        let Self {
            time,
            median_ms,
            uptime_ms,
            is_peer_confirmed,
            peer_confirmed_ms,
            height,
            boot_id,
        } = *self;
        let Reading { earliest_ms, latest_ms } = time;
        let fields = [
            earliest_ms,
            latest_ms,
            median_ms,
            uptime_ms,
            u64::from(boot_id) << 32
                | if boot_id != 0 { REFERENCE_FLAG } else { 0 }
                | if is_peer_confirmed { PEER_CONFIRMED_FLAG } else { 0 },
            peer_confirmed_ms,
            height,
        ];
        replace_checksummed_file(disk, FILE_NAME, fields.map(u64::to_le_bytes).as_flattened())
    }
}

impl RegionClock {
    /// Reads the record of the previous process, if there is one. `has_marker` is whether the rejoin
    /// marker has survived, without which the machine counts as rebooted.
    pub fn load_record(&mut self, disk: &dyn Disk, ports: &impl Ports, has_watermark: bool) {
        let Some(record) = TimeRecord::load(disk) else { return };
        let (uptime_ms, now) = (ports.get_uptime_ms(), ports.now());
        self.restore_record(record, uptime_ms, now);
        if has_watermark
            && record.boot_id != 0
            && record.boot_id == ports.get_boot_id()
            && record.time.is_precise()
            && let Some(downtime_ms) = uptime_ms.checked_sub(record.uptime_ms)
        {
            let reference = Sample::new(record.time.advance(downtime_ms), 0, 0, now.monotonic_ms());
            (self.reference, self.is_peer_confirmed) = (Some(reference), record.is_peer_confirmed);
            self.loaded_record = None;
        }
    }

    pub(super) fn restore_record(&mut self, record: TimeRecord, uptime_ms: u64, now: Now) {
        self.loaded_record = Some(record);
        self.merge_record(record, now);
        if let Some(time_ms) = record.predict_time_ms(uptime_ms) {
            let sample = Sample::new(Reading::from_exact(time_ms), 0, 0, now.monotonic_ms());
            self.predictions.insert(self.replica, sample);
        }
    }

    /// Keeps the newer of `record` and the known one.
    pub(super) fn merge_record(&mut self, record: TimeRecord, now: Now) {
        let get_order = |it: TimeRecord| (it.height, it.time.earliest_ms);
        if self.newest_record.is_none_or(|it| get_order(it) < get_order(record)) {
            self.set_newest_record(record, now);
        }
    }

    fn set_newest_record(&mut self, record: TimeRecord, now: Now) {
        // Only a time that another region has had corrects an earlier one of that kind.
        let known_ms = if record.is_peer_confirmed { 0 } else { self.read_peer_confirmed_ms(now) };
        self.set_peer_confirmed_ms(record.peer_confirmed_ms.max(known_ms), now);
        self.newest_record = Some(record);
    }

    /// Returns the Unix time of `peer_confirmed_time`, or 0.
    pub(super) fn read_peer_confirmed_ms(&self, now: Now) -> u64 {
        self.peer_confirmed_time.map_or(0, |it| it.get_reading(now.monotonic_ms()).earliest_ms)
    }

    pub(super) fn set_peer_confirmed_ms(&mut self, unix_ms: u64, now: Now) {
        self.peer_confirmed_time =
            Some(Sample::new(Reading::from_exact(unix_ms), 0, 0, now.monotonic_ms()));
    }

    /// Compares the clocks with the voters' records, and with the last block's Unix time `ledger_ms`.
    /// Accepts them if they continue the recorded time, and else keeps what contradicts them.
    pub fn compare_with_disk(&mut self, ledger_ms: u64, now: Now) {
        let Some(median) = self.read_agreed_median(now) else { return };
        if let Some(record) = self.loaded_record.take()
            && self.read_prediction(self.replica, now).is_some_and(|it| median.is_near(it))
            && (record.is_peer_confirmed || !self.is_contradicted(now))
        {
            self.reference = Some(Sample::new(median, 0, 0, now.monotonic_ms()));
            self.is_peer_confirmed = record.is_peer_confirmed;
            return self.update_reference(now);
        }
        // Clocks that were set back pass the record's `median_ms` again, so it is compared only once.
        let newest = self.newest_record.filter(|_| !self.has_compared_record);
        self.has_compared_record = true;
        // Clocks that are behind a time that has passed do not show how long the region was down.
        let passed_ms = (ledger_ms.max(self.find_agreed_prediction_ms(now).unwrap_or(0)))
            .max(newest.map_or(0, |it| it.time.earliest_ms));
        let later = Reading { earliest_ms: passed_ms, latest_ms: TimeBounds::UNKNOWN.latest_ms };
        let contradiction = (newest.and_then(|it| it.advance_contradiction(median)))
            .or(later.is_ahead_of(median).then_some(later));
        if let Some(time) = contradiction {
            let sample = Sample::new(time, EXPIRED_AGE_MS, 0, now.monotonic_ms());
            self.regions.entry(RESTORED_SAMPLE_KEY).or_insert(sample);
            self.update_reference(now);
        }
    }

    /// Ends a contradiction that only the disks support.
    pub fn discard_restored_sample(&mut self, now: Now) {
        self.regions.remove(&RESTORED_SAMPLE_KEY);
        self.step = None;
        self.update_reference(now);
    }

    /// Returns the time that the record and the uptime of `replica` predict.
    pub(super) fn read_prediction(&self, replica: u8, now: Now) -> Option<Reading> {
        self.predictions.get(&replica).map(|it| it.get_reading(now.monotonic_ms()))
    }

    /// Returns a lower bound of the Unix time. It needs the agreement of a majority, because the
    /// prediction of a replica that has moved to another machine can be too late.
    fn find_agreed_prediction_ms(&self, now: Now) -> Option<u64> {
        let mut readings: Vec<_> =
            self.voters.iter().filter_map(|&voter| self.read_prediction(voter, now)).collect();
        let median = find_median(&mut readings, self.get_majority())?;
        has_agreement(&readings, self.get_majority()).then_some(median.earliest_ms)
    }

    /// Returns `None` while the clocks disagree, or nothing confirms or contradicts them.
    pub(super) fn create_record(
        &self,
        (boot_id, uptime_ms): (u32, u64),
        height: u64,
        now: Now,
    ) -> Option<TimeRecord> {
        let (median, reference) = (self.read_agreed_median(now)?, self.read_reference(now));
        let boot_id = if reference.is_some() { boot_id } else { 0 };
        let time = reference.or_else(|| {
            let regions = self.read_last_regions(now).into_iter().filter(|it| !it.is_near(median));
            let farthest = regions.max_by_key(|it| it.measure_skew_ms(median).unsigned_abs());
            farthest.filter(|_| self.is_contradicted(now))
        })?;
        // The delay of a slow sample must not be stored as a contradiction.
        let median_ms = time.clamp_to(median).earliest_ms;
        let is_peer_confirmed = self.is_peer_confirmed;
        let peer_confirmed_ms =
            if is_peer_confirmed { time.earliest_ms } else { self.read_peer_confirmed_ms(now) };
        // A replica that is replaying its log has not reached the height of its last record yet.
        let height = height.max(self.newest_record.map_or(0, |it| it.height));
        Some(TimeRecord {
            time,
            median_ms,
            uptime_ms,
            is_peer_confirmed,
            peer_confirmed_ms,
            height,
            boot_id,
        })
    }
}

/// Keeps the stored record current.
#[derive(Default)]
pub(crate) struct TimeRecordWriter {
    stored: Option<TimeRecord>,
    next_poll_ms: u64,
}

impl TimeRecordWriter {
    pub fn update_record(&mut self, context: &Context, disk: &dyn Disk, ports: &impl Ports) {
        let now = ports.now();
        if now.monotonic_ms() < self.next_poll_ms {
            return;
        }
        let uptime_ms = ports.get_uptime_ms();
        self.next_poll_ms = now.monotonic_ms() + POLL_INTERVAL_MS;
        let height = context.history.get_height();
        let mut clock = context.clock.lock();
        let Some(record) = clock.create_record((ports.get_boot_id(), uptime_ms), height, now)
        else {
            return;
        };
        clock.set_newest_record(record, now);
        drop(clock);
        let predicted_ms = (self.stored)
            .filter(|it| !it.is_contradiction() && it.is_peer_confirmed == record.is_peer_confirmed)
            .filter(|it| {
                it.height == record.height || uptime_ms < it.uptime_ms + REFRESH_INTERVAL_MS
            })
            .and_then(|it| it.predict_time_ms(uptime_ms));
        if record.is_contradiction()
            || predicted_ms.is_none_or(|it| it.abs_diff(record.time.earliest_ms) > MAX_DRIFT_MS)
        {
            self.next_poll_ms = now.monotonic_ms() + STORE_INTERVAL_MS;
            // A write that lacks space or a file descriptor is repeated.
            self.stored = record.store(disk).is_ok().then_some(record);
        }
    }
}
