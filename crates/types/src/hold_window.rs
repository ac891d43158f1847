//! Reads the holds of consecutive outcome batches from an outbox, and each channel batch only once.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use crate::encoding::Format;
use crate::{HoldBatch, HoldLocation, OutcomeBatch, ReleasePlan, Transfer};

/// Consecutive decoded channel batches of one stream of holds. It moves only forwards.
#[derive(Clone, Debug, Default)]
pub struct HoldWindow {
    /// The index of the first of `channel_batches`, or else of the next one to read.
    first_index: u64,
    channel_batches: VecDeque<HoldBatch>,
}

impl HoldWindow {
    /// Starts at the channel batch `first_index`, which is `first` if the caller has it.
    pub fn new(first_index: u64, first: Option<HoldBatch>) -> Self {
        Self { first_index, channel_batches: first.into_iter().collect() }
    }

    /// Drops the channel batches before `index`, and never reads them.
    pub fn skip_to_index(&mut self, index: u64) {
        let count = index.saturating_sub(self.first_index).min(self.channel_batches.len() as u64);
        self.channel_batches.drain(..count as usize);
        self.first_index = self.first_index.max(index);
    }

    /// Drops the channel batches that end before `sequences`, and reads those up to their end. After
    /// an error of `read_channel_batch`, the call can be repeated.
    pub fn load_holds<B: AsRef<[u8]>>(
        &mut self,
        sequences: Range<u64>,
        mut read_channel_batch: impl FnMut(u64) -> io::Result<B>,
    ) -> io::Result<()> {
        loop {
            let is_passed = |holds: &mut HoldBatch| get_end(holds) <= sequences.start;
            while self.channel_batches.pop_front_if(is_passed).is_some() {
                self.first_index += 1;
            }
            if self.channel_batches.back().is_some_and(|holds| get_end(holds) >= sequences.end) {
                return Ok(());
            }
            let bytes = read_channel_batch(self.first_index + self.channel_batches.len() as u64)?;
            self.channel_batches.push_back(HoldBatch::decode(bytes.as_ref())?);
        }
    }

    /// Iterates over those holds with `sequences` that are loaded.
    pub fn list_holds(&self, sequences: Range<u64>) -> impl Iterator<Item = &Transfer> {
        self.channel_batches.iter().flat_map(move |holds| {
            let (first, end) = (holds.first_sequence, get_end(holds));
            let get_offset = |sequence: u64| (sequence.clamp(first, end) - first) as usize;
            &holds.transfers[get_offset(sequences.start)..get_offset(sequences.end)]
        })
    }

    /// Returns the location of the hold `sequence`, if it is loaded.
    pub fn locate_hold(&self, sequence: u64) -> Option<HoldLocation> {
        let mut indexed = (self.first_index..).zip(&self.channel_batches);
        let (index, holds) = indexed
            .find(|(_, holds)| (holds.first_sequence..get_end(holds)).contains(&sequence))?;
        Some(HoldLocation::new(index, holds, sequence))
    }

    /// Returns the plan of `outcomes`, if their holds and the next one are loaded.
    pub fn create_plan(&self, outcomes: &OutcomeBatch) -> Option<ReleasePlan> {
        let next_hold = self.locate_hold(outcomes.get_end())?;
        ReleasePlan::new(outcomes, self.list_holds(outcomes.get_sequences()), next_hold)
    }

    /// Returns the channel batch at `index`, if it is loaded.
    pub fn into_channel_batch(mut self, index: u64) -> Option<HoldBatch> {
        self.channel_batches.remove(index.checked_sub(self.first_index)? as usize)
    }
}

fn get_end(holds: &HoldBatch) -> u64 {
    holds.first_sequence + holds.transfers.len() as u64
}
