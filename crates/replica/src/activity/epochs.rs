//! Booking times on a chain whose time an operator has reset.
//!
//! A block is booked at its own Unix time, or at that of a later reset if that is earlier. Booking
//! times therefore never decrease, and every period is still one range of heights.

use std::io;

use zledger_types::LedgerTime;

use super::ActivityReader;

/// The time of the first block of each epoch after the first, in order.
pub(super) struct EpochStarts(Vec<LedgerTime>);

impl EpochStarts {
    /// Returns the lowest packed time of a block that is booked at `unix_ms` or later.
    pub fn find_packed_time(&self, unix_ms: u64) -> u64 {
        let start = self.0.iter().rfind(|start| start.unix_ms < unix_ms);
        LedgerTime { epoch: start.map_or(0, |start| start.epoch), unix_ms }.pack()
    }

    /// Returns the Unix time at which a block with the packed `time_ms` is booked.
    pub fn get_booking_time_ms(&self, time_ms: u64) -> u64 {
        let time = LedgerTime::unpack(time_ms);
        let later_starts = self.0.iter().filter(|start| start.epoch > time.epoch);
        later_starts.map(|start| start.unix_ms).fold(time.unix_ms, u64::min)
    }
}

impl ActivityReader<'_> {
    /// Lists the epochs that start at or below `last_height`.
    pub(super) fn list_epoch_starts(&self, last_height: u64) -> io::Result<EpochStarts> {
        let mut starts = Vec::new();
        for epoch in 1..=self.get_time_epoch() {
            let height = self.find_height_before(LedgerTime { epoch, unix_ms: 0 }.pack())?.1 + 1;
            for block in self.read_blocks(height..=height.min(last_height)) {
                starts.push(LedgerTime::unpack(block?.record.header.time_ms));
            }
        }
        Ok(EpochStarts(starts))
    }
}
