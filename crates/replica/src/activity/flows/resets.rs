//! The resets of a source's time, as both sides of a channel know them.
//!
//! A channel batch does not record the epoch of a hold, so the destination cannot tell when the
//! source's time was reset. Both sides therefore use the first checkpoint that has the new epoch.

use std::io;

use zledger_types::view::RegionView;
use zledger_types::{Checkpoint, LedgerTime, RegionId, get_unix_ms};

use crate::activity::reader::find_first;
use crate::history::History;

/// The source's head in the first checkpoint after a reset.
pub(super) struct ResetBound {
    /// The holds below this sequence number count no later than at `second`.
    pub sent_count: u64,
    pub second: u64,
}

pub(super) struct ChannelResets {
    pub bounds: Vec<ResetBound>,
    /// Whether the source has an epoch that no checkpoint has, so that a bound is still unknown.
    pub is_pending: bool,
}

impl ChannelResets {
    /// `source_time_ms` is the packed time of the latest known block of `source`.
    pub fn read(
        history: &History,
        view: &RegionView,
        (source, destination): (RegionId, RegionId),
        source_time_ms: u64,
    ) -> io::Result<Self> {
        let get_epoch = |checkpoint: &Checkpoint| {
            checkpoint.cut.get_head(source).map_or(0, |head| LedgerTime::unpack(head.time_ms).epoch)
        };
        let last_epoch = view.global.latest_checkpoint.as_deref().map_or(0, get_epoch);
        let (mut bounds, mut epoch) = (Vec::new(), 0);
        while epoch < last_epoch {
            let number = find_first(1..view.global.get_checkpoint_number(), |number| {
                Ok(get_epoch(&*history.read_cached_checkpoint(number)?) > epoch)
            })?;
            let checkpoint = history.read_cached_checkpoint(number)?;
            let cut = &checkpoint.cut;
            let head = cut.get_head(source).zip(cut.get_channel(source, destination));
            bounds.extend(head.map(|(head, channel)| ResetBound {
                sent_count: channel.sent_count,
                second: get_unix_ms(head.time_ms) / 1000,
            }));
            epoch = get_epoch(&checkpoint).max(epoch + 1);
        }
        Ok(Self { bounds, is_pending: LedgerTime::unpack(source_time_ms).epoch > last_epoch })
    }

    /// Returns the number of holds that may precede a reset. Their recorded times may be in the
    /// future, so any of them may have been held in a period that does not count it.
    pub fn count_earlier_holds(&self) -> u64 {
        self.bounds.last().map_or(0, |bound| bound.sent_count)
    }
}
