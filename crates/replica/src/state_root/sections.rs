//! Keeps the sections current, in bounded steps.

use std::io;

use crate::context::Context;
use crate::history::{RunningTotals, SectionBuilder};

/// Once the sections are current, the log is read only this often.
const READ_INTERVAL_US: u64 = 1_000_000;

#[derive(Default)]
pub(super) struct SectionMaintainer {
    /// `None` before the first step.
    builder: Option<SectionBuilder>,
    /// Whether the last step left executed blocks unread.
    pub has_backlog: bool,
    next_read_us: u64,
}

impl SectionMaintainer {
    /// Returns the totals up to the last block that was read.
    pub fn get_totals(&self) -> RunningTotals {
        self.builder.as_ref().map(SectionBuilder::get_totals).unwrap_or_default()
    }

    /// Returns the cost in bytes. It does not pause below `awaited_height`.
    pub fn run_step(
        &mut self,
        context: &Context,
        awaited_height: u64,
        now_us: u64,
    ) -> io::Result<u64> {
        let is_awaited = self.get_totals().height < awaited_height;
        if now_us < self.next_read_us && !self.has_backlog && !is_awaited {
            return Ok(0);
        }
        self.next_read_us = now_us + READ_INTERVAL_US;
        let (history, last_height) = (&context.history, context.get_stored_height());
        let builder = match &mut self.builder {
            Some(builder) => builder,
            None => self.builder.insert(SectionBuilder::new(&history.files)?),
        };
        let read_count = match builder.run_step(history, last_height) {
            Ok(read_count) => read_count,
            Err(error) if error.kind() == io::ErrorKind::InvalidData => return Err(error),
            // Opening an old log segment can fail for a lack of file descriptors. A failed write is
            // reported again by the next sync.
            Err(error) => {
                tracing::warn!(%error, "the sections cannot advance");
                (self.builder, self.has_backlog) = (None, false);
                return Ok(0);
            }
        };
        self.has_backlog = builder.get_totals().height < last_height;
        Ok(if self.has_backlog { read_count } else { 0 })
    }
}
