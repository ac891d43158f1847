//! Finds the last recovery that has accepted a loss, which a later lossless one must not hide.

use std::io;

use zledger_consensus::{LogSource, get_epoch_number};
use zledger_geo::BlockLoss;
use zledger_types::{Command, Control};

use super::LOSSLESS_TEXT;
use crate::context::Context;
use crate::history::decode_block;

/// Returns the last loss whose base is at least `min_height`. The base of the replica's epoch must
/// be executed and durable. No archived block is read: an epoch that starts among those counts as
/// a loss.
pub(crate) fn find_last_loss(context: &Context, min_height: u64) -> io::Result<Option<BlockLoss>> {
    let Some(record) = context.health.get_epoch_record() else { return Ok(None) };
    let (log, mut base_height) = (&context.history.log, record.start.base.index);
    let mut is_lossless = !record.start.may_lack_commits;
    while is_lossless && base_height >= min_height {
        let number = get_epoch_number(log.get_term(base_height)?);
        if number == 0 {
            return Ok(None);
        }
        let (last_height, mut heights) = (base_height, 1..base_height);
        while !heights.is_empty() {
            let middle = heights.start.midpoint(heights.end);
            match get_epoch_number(log.get_term(middle)?) < number {
                true => heights.start = middle + 1,
                false => heights.end = middle,
            }
        }
        base_height = heights.start - 1;
        is_lossless = heights.start >= log.get_first_index()
            && is_lossless_epoch(log, heights.start..=last_height)?;
    }
    Ok((base_height >= min_height).then_some(BlockLoss { base_height }))
}

/// Returns whether the first block among an epoch's `heights` states that nothing is lost. An epoch
/// without a block has passed its loss on to the next.
fn is_lossless_epoch(log: &impl LogSource, heights: impl Iterator<Item = u64>) -> io::Result<bool> {
    for height in heights {
        let entry = &log.read_entries(height, height + 1, 0)?[0];
        if !entry.payload.is_empty() {
            return Ok(decode_block(entry)?.commands.iter().any(|command| {
                let Command::Control(Control::RecordAttestation(it)) = command else {
                    return false;
                };
                it.statement
                    .reason
                    .split_once("; ")
                    .is_some_and(|it| it.1.starts_with(LOSSLESS_TEXT))
            }));
        }
    }
    Ok(true)
}
