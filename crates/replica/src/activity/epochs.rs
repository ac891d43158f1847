//! Booking times on a chain whose time an operator has reset.
//!
//! A block is booked at its own Unix time, or at that of a later reset if that is earlier. Booking
//! times therefore never decrease, and every period is still one range of heights.

use std::io;

use zledger_types::LedgerTime;

use super::ActivityReader;

pub(super) struct EpochStarts {
    /// The time of the first block of each epoch after the first, in order.
    starts: Vec<LedgerTime>,
    /// The Unix time of the block before each of them.
    previous_times_ms: Vec<u64>,
}

impl EpochStarts {
    /// Returns the number of resets that moved the time from `unix_ms` or later to before it.
    pub fn count_reopenings(&self, unix_ms: u64) -> u16 {
        let resets = self.starts.iter().zip(&self.previous_times_ms);
        resets.filter(|&(start, &from_ms)| start.unix_ms < unix_ms && unix_ms <= from_ms).count()
            as u16
    }

    /// Returns the lowest packed time of a block that is booked at `unix_ms` or later.
    pub fn find_packed_time(&self, unix_ms: u64) -> u64 {
        let start = self.starts.iter().rfind(|start| start.unix_ms < unix_ms);
        LedgerTime { epoch: start.map_or(0, |start| start.epoch), unix_ms }.pack()
    }

    /// Returns the Unix time at which a block with the packed `time_ms` is booked.
    pub fn get_booking_time_ms(&self, time_ms: u64) -> u64 {
        let time = LedgerTime::unpack(time_ms);
        let later_starts = self.starts.iter().filter(|start| start.epoch > time.epoch);
        later_starts.map(|start| start.unix_ms).fold(time.unix_ms, u64::min)
    }
}

impl ActivityReader<'_> {
    /// Lists the epochs that start at or below `last_height`.
    pub(super) fn list_epoch_starts(&self, last_height: u64) -> io::Result<EpochStarts> {
        let (mut starts, mut previous_times_ms) = (Vec::new(), Vec::new());
        for epoch in 1..=self.get_time_epoch() {
            let height = self.find_height_before(LedgerTime { epoch, unix_ms: 0 }.pack())?.1 + 1;
            let times = (self.read_blocks((height - 1).max(1)..=height.min(last_height)))
                .map(|block| Ok(LedgerTime::unpack(block?.record.header.time_ms)));
            if let [previous, start] = times.collect::<io::Result<Vec<_>>>()?[..] {
                starts.push(start);
                previous_times_ms.push(previous.unix_ms);
            }
        }
        Ok(EpochStarts { starts, previous_times_ms })
    }
}
