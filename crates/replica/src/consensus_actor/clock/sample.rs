//! Readings of other clocks, and what a majority of them supports.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use zledger_types::CLOCK_TOLERANCE_MS;

/// The bounds of what a clock shows, in Unix time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Reading {
    pub earliest_ms: u64,
    pub latest_ms: u64,
}

impl Reading {
    pub fn from_exact(unix_ms: u64) -> Self {
        Self { earliest_ms: unix_ms, latest_ms: unix_ms }
    }

    /// Returns the least that this clock is ahead of `other`, or behind it if negative. A slow
    /// network therefore never shows as skew.
    pub fn measure_skew_ms(self, other: Self) -> i64 {
        let subtract = |a: u64, b: u64| i64::try_from(a.saturating_sub(b)).unwrap_or(i64::MAX);
        subtract(self.earliest_ms, other.latest_ms) - subtract(other.earliest_ms, self.latest_ms)
    }

    /// Returns whether the two clocks can be within the tolerance of each other.
    pub fn is_near(self, other: Self) -> bool {
        !self.is_ahead_of(other) && !other.is_ahead_of(self)
    }

    /// Returns whether the bounds are within the tolerance of each other.
    pub fn is_precise(self) -> bool {
        self.latest_ms.saturating_sub(self.earliest_ms) <= CLOCK_TOLERANCE_MS
    }

    /// Returns whether this clock is ahead of `other` by more than the tolerance.
    pub fn is_ahead_of(self, other: Self) -> bool {
        self.earliest_ms.saturating_sub(other.latest_ms) > CLOCK_TOLERANCE_MS
    }

    /// Returns what this clock shows `elapsed_ms` later.
    pub fn advance(self, elapsed_ms: u64) -> Self {
        Self {
            earliest_ms: self.earliest_ms.saturating_add(elapsed_ms),
            latest_ms: self.latest_ms.saturating_add(elapsed_ms),
        }
    }

    /// Returns the narrowest bounds that contain these and `other`.
    pub fn extend_to(self, other: Self) -> Self {
        Self {
            earliest_ms: self.earliest_ms.min(other.earliest_ms),
            latest_ms: self.latest_ms.max(other.latest_ms),
        }
    }

    /// Moves both bounds into those of `other`. A slow sample thus does not widen a precise one.
    pub fn clamp_to(self, other: Self) -> Self {
        let clamp = |time_ms: u64| time_ms.min(other.latest_ms).max(other.earliest_ms);
        Self { earliest_ms: clamp(self.earliest_ms), latest_ms: clamp(self.latest_ms) }
    }
}

/// A reading that advances with the local monotonic clock, so that no step of the local wall clock
/// changes it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sample {
    reading: Reading,
    received_at_ms: u64,
    /// The greatest age that `reading` can have had at `received_at_ms`.
    initial_age_ms: u64,
}

impl Sample {
    /// `reading` was `age_ms` old at some instant of the `round_trip_ms` before `monotonic_ms`.
    pub fn new(reading: Reading, age_ms: u64, round_trip_ms: u64, monotonic_ms: u64) -> Self {
        let latest_ms = reading.latest_ms.saturating_add(round_trip_ms);
        Self {
            reading: Reading { latest_ms, ..reading },
            received_at_ms: monotonic_ms,
            initial_age_ms: age_ms.saturating_add(round_trip_ms),
        }
    }

    pub fn add_age(&mut self, age_ms: u64) {
        self.initial_age_ms = self.initial_age_ms.saturating_add(age_ms);
    }

    pub fn get_age_ms(&self, monotonic_ms: u64) -> u64 {
        self.initial_age_ms.saturating_add(monotonic_ms.saturating_sub(self.received_at_ms))
    }

    pub fn get_reading(&self, monotonic_ms: u64) -> Reading {
        self.reading.advance(monotonic_ms.saturating_sub(self.received_at_ms))
    }
}

/// Returns the latest time that `majority` of the clocks have reached, if there are that many.
pub(super) fn find_median(readings: &mut [Reading], majority: usize) -> Option<Reading> {
    readings.sort_unstable_by_key(|reading| Reverse(reading.latest_ms));
    let latest_ms = readings.get(majority - 1)?.latest_ms;
    readings.sort_unstable_by_key(|reading| Reverse(reading.earliest_ms));
    Some(Reading { earliest_ms: readings[majority - 1].earliest_ms, latest_ms })
}

/// Returns whether `majority` of the clocks can be within the tolerance of each other.
pub(super) fn has_agreement(readings: &[Reading], majority: usize) -> bool {
    readings.iter().any(|highest| {
        let lowest_ms = highest.earliest_ms.saturating_sub(CLOCK_TOLERANCE_MS);
        let is_near =
            |it: &&Reading| it.earliest_ms <= highest.earliest_ms && it.latest_ms >= lowest_ms;
        readings.iter().filter(is_near).count() >= majority
    })
}
