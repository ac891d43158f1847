//! What a replica remembers about the time across a restart of its whole region.
//!
//! Only a leader uses its record, because that of a replica that was down may be outdated. A
//! contradiction returns as an expired sample, which the voters relay like that of a region.

use std::io;

use zledger_storage::Disk;
use zledger_types::{Now, RegionId, TimeBounds};

use super::sample::{Reading, Sample};
use super::{MAX_REGION_AGE_MS, RegionClock};
use crate::Ports;
use crate::context::Context;
use crate::hint_file::{load_hint, store_hint};

const FILE_NAME: &str = "region-time";
/// The key of the sample that a restart derives from the disk. No region has it.
pub(super) const RESTORED_SAMPLE_KEY: RegionId = RegionId(u8::MAX);
/// The interval at which the writer compares the stored record with the current one.
const POLL_INTERVAL_MS: u64 = 100;
/// The least time between two writes.
const STORE_INTERVAL_MS: u64 = 1000;
/// A record of confirmed clocks is stored again once it predicts the time this badly.
const MAX_DRIFT_MS: u64 = 250;

/// Three clocks at one instant.
#[derive(Clone, Copy, Debug)]
pub(super) struct TimeRecord {
    /// The reference, or else the time that contradicts the clocks.
    time: Reading,
    /// The Unix time on which the voters' clocks agree.
    median_ms: u64,
    uptime_ms: u64,
    /// Whether `time` is a reference that another region has had.
    is_witnessed: bool,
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

    fn load(disk: &dyn Disk) -> Option<Self> {
        let bytes = load_hint(disk, FILE_NAME)?;
        let fields: [[u8; 8]; 5] = bytes.as_chunks().0.try_into().ok()?;
        let [earliest_ms, latest_ms, median_ms, uptime_ms, flag] = fields.map(u64::from_le_bytes);
        let time = Reading { earliest_ms, latest_ms };
        Some(Self { time, median_ms, uptime_ms, is_witnessed: flag != 0 })
    }

    fn store(&self, disk: &dyn Disk) -> io::Result<()> {
        let Self { time, median_ms, uptime_ms, is_witnessed } = *self;
        let fields = [time.earliest_ms, time.latest_ms, median_ms, uptime_ms, is_witnessed.into()];
        store_hint(disk, FILE_NAME, fields.map(u64::to_le_bytes).as_flattened())?.sync()?;
        disk.sync_directory()
    }
}

impl RegionClock {
    /// Reads the record of the previous process, if there is one.
    pub fn load_record(&mut self, disk: &dyn Disk, ports: &impl Ports) {
        let start_uptime_ms = ports.get_uptime_ms().saturating_sub(ports.now().monotonic_ms());
        self.loaded_record = TimeRecord::load(disk).map(|record| (record, start_uptime_ms));
    }

    /// Compares the clocks with the loaded record, and with the last block's Unix time `ledger_ms`.
    /// Accepts them if they continue the recorded time, and else keeps what contradicts them.
    pub fn compare_with_disk(&mut self, ledger_ms: u64, now: Now) {
        let Some(median) = self.read_agreed_median(now) else { return };
        let loaded = self.loaded_record.take();
        if let Some((record, start_uptime_ms)) = loaded
            && let Some(time_ms) = record.predict_time_ms(start_uptime_ms + now.monotonic_ms())
            && median.is_near(Reading::from_exact(time_ms))
            && (record.is_witnessed || !self.is_contradicted(now))
        {
            self.reference = Some(Sample::new(median, 0, 0, now.monotonic_ms()));
            self.is_witnessed = record.is_witnessed;
            return self.update_reference(now);
        }
        // Clocks that are behind the last block do not show how long the region was down.
        let after_ledger =
            Reading { earliest_ms: ledger_ms, latest_ms: TimeBounds::UNKNOWN.latest_ms };
        let contradiction = (loaded.and_then(|(record, _)| record.advance_contradiction(median)))
            .or(after_ledger.is_ahead_of(median).then_some(after_ledger));
        if let Some(time) = contradiction {
            let sample = Sample::new(time, MAX_REGION_AGE_MS + 1, 0, now.monotonic_ms());
            self.regions.entry(RESTORED_SAMPLE_KEY).or_insert(sample);
            self.update_reference(now);
        }
    }

    /// Returns `None` while the clocks disagree, or nothing confirms or contradicts them.
    pub(super) fn create_record(&self, uptime_ms: u64, now: Now) -> Option<TimeRecord> {
        let median = self.read_agreed_median(now)?;
        let time = self.read_reference(now).or_else(|| {
            let regions = self.read_last_regions(now).into_iter().filter(|it| !it.is_near(median));
            let farthest = regions.max_by_key(|it| it.measure_skew_ms(median).unsigned_abs());
            farthest.filter(|_| self.is_contradicted(now))
        })?;
        // The delay of a slow sample must not be stored as a contradiction.
        let median_ms = time.clamp_to(median).earliest_ms;
        Some(TimeRecord { time, median_ms, uptime_ms, is_witnessed: self.is_witnessed })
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
        let Some(record) = context.clock.lock().create_record(uptime_ms, now) else { return };
        let predicted_ms = (self.stored)
            .filter(|it| !it.is_contradiction() && it.is_witnessed == record.is_witnessed)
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
