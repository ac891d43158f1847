//! Confirms the snapshot of a region's only voter, which has no peer to compare its state with.
//!
//! The log is executed again in the background, into a second ledger, up to the first seal after
//! the snapshot.

use std::io;

use zledger_consensus::LogSource;
use zledger_state::{Ledger, OpenHolds};

use super::{BLOCK_COST_BYTES, EVENT_COST_BYTES, STEP_BYTES};
use crate::account_check::Sample;
use crate::context::Context;
use crate::history::{create_rewritten_block_error, decode_block};
use crate::restore::may_follow_loss;

/// One read of the log returns at most this many entries.
const MAX_BATCH_ENTRIES: u64 = 32;

pub(super) struct LogReplay {
    expected: Sample,
    ledger: Ledger,
    outbox: OpenHolds,
    /// The term of the last executed entry.
    term: u64,
}

impl LogReplay {
    pub fn new(expected: Sample, context: &Context) -> Self {
        let ledger = Ledger::new(context.genesis.clone(), context.region());
        Self { expected, ledger, outbox: OpenHolds::default(), term: 0 }
    }

    /// Returns the cost in bytes, or `None` once the state is confirmed.
    pub fn run_step(&mut self, context: &Context) -> io::Result<Option<u64>> {
        let Sample { height, header_hash, digest } = self.expected;
        let first = self.ledger.height() + 1;
        let end = (height.min(context.get_stored_height()) + 1).min(first + MAX_BATCH_ENTRIES);
        // The other stages report a log that cannot be read.
        let entries = context.history.log.read_entries(first, end.max(first), STEP_BYTES);
        let mut byte_count = BLOCK_COST_BYTES;
        for entry in entries.unwrap_or_default() {
            if may_follow_loss(std::mem::replace(&mut self.term, entry.term), &entry) {
                self.ledger.stop_local_writes();
            }
            let execution = self.ledger.execute(&decode_block(&entry)?, &mut self.outbox)?;
            self.outbox.discard_resolved(&self.ledger.get_first_unresolved_channel_batches());
            byte_count += BLOCK_COST_BYTES + EVENT_COST_BYTES * execution.header.events.size;
            if entry.index < height {
                continue;
            }
            // A rebuild would replace results that clients have received.
            if execution.header_hash != header_hash {
                return Err(create_rewritten_block_error(
                    height,
                    "the log executes to another header",
                ));
            }
            if self.ledger.compute_state_digest() != digest {
                let message = format!(
                    "the state from the snapshot differs from that of the log at height {height}"
                );
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
            return Ok(None);
        }
        Ok(Some(byte_count))
    }
}
