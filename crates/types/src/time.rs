//! The time input of sans-IO code.

use serde::{Deserialize, Serialize};

/// A reading of both clocks, which the driver passes in.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// Microseconds since an arbitrary start. It never decreases, counts a suspension of the
    /// operating system, and drives all timeouts.
    pub monotonic_us: u64,
    /// Unix time, which may jump. It is only recorded, or compared with recorded times.
    pub unix_ms: u64,
}

impl Now {
    /// Returns the monotonic time in milliseconds.
    pub fn monotonic_ms(self) -> u64 {
        self.monotonic_us / 1000
    }
}

/// The `time_ms` of a block, a head or a checkpoint, unpacked.
///
/// The packed value never decreases along a chain. Its Unix time does so only where an operator's
/// [`ResetTime`](crate::AdminAction::ResetTime) starts a new epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LedgerTime {
    /// The number of resets so far: the bits from 48 on.
    pub epoch: u16,
    /// The low 48 bits.
    pub unix_ms: u64,
}

impl LedgerTime {
    /// The most resets of one region, so that the sum over all regions fits a checkpoint's epoch.
    pub const MAX_REGION_EPOCH: u16 = u16::MAX / crate::MAX_REGION_COUNT as u16;
    const UNIX_BIT_COUNT: u32 = 48;
    /// In the year 10889.
    const MAX_UNIX_MS: u64 = (1 << Self::UNIX_BIT_COUNT) - 1;

    /// Splits a recorded `time_ms`.
    pub fn unpack(time_ms: u64) -> Self {
        let epoch = (time_ms >> Self::UNIX_BIT_COUNT) as u16;
        Self { epoch, unix_ms: time_ms & Self::MAX_UNIX_MS }
    }

    /// Returns the `time_ms` to record. `unix_ms` saturates.
    pub fn pack(self) -> u64 {
        u64::from(self.epoch) << Self::UNIX_BIT_COUNT | self.unix_ms.min(Self::MAX_UNIX_MS)
    }
}

/// Returns the Unix time in the `time_ms` of a block, a head or a checkpoint.
pub fn get_unix_ms(time_ms: u64) -> u64 {
    LedgerTime::unpack(time_ms).unix_ms
}

/// How far clocks may differ and still agree, and how far ledger time may pass a majority's clocks.
pub const CLOCK_TOLERANCE_MS: u64 = 1000;

/// The Unix times between which the true time lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeBounds {
    /// A time that has passed, or 0. Unless the time is paused, a block may have it.
    pub earliest_ms: u64,
    /// A deadline from this time on has not passed.
    pub latest_ms: u64,
}

impl TimeBounds {
    /// Contains every ledger time.
    pub const UNKNOWN: Self = Self { earliest_ms: 0, latest_ms: LedgerTime::MAX_UNIX_MS };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn later_epoch_packs_above_any_earlier_time() {
        let future = LedgerTime { epoch: 0, unix_ms: u64::MAX };
        let reset = LedgerTime { epoch: 1, unix_ms: 1_800_000_000_000 };
        assert!(future.pack() < reset.pack());
        assert_eq!(LedgerTime::unpack(reset.pack()), reset);
        assert_eq!(LedgerTime { epoch: 0, ..reset }.pack(), reset.unix_ms);
    }
}
