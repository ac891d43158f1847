//! The map from a hold's sequence number to its release or refund.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_state::EventGroup;
use zledger_storage::{ArrayFile, Disk};
use zledger_types::{Command, Event, Hash, Position, RegionId};

use super::{ExecutedBlock, pack_position, unpack_position};

/// Clients mostly ask about recent holds, whose items are still in the file's write buffer. A search
/// without a hint first tries the suffixes of these lengths.
const RECENT_ITEM_COUNTS: [u64; 3] = [16, 128, 1024];

/// One item per release, refund or skip event of one channel: the sequence number after the holds that
/// it resolves, then its position. The items are sorted, because the file omits the
/// [late endings](zledger_types::LateEnding), and all other holds are resolved in order.
#[derive(Clone)]
pub(crate) struct Resolutions(ArrayFile<17>);

/// The type of the event that resolved a hold. Its number is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ResolutionKind {
    Release = 0,
    Refund = 1,
    /// The hold had ended before, with an event that the id index has.
    Skip = 2,
}

/// The event that resolved a hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Resolution {
    pub position: Position,
    pub kind: ResolutionKind,
}

impl ExecutedBlock {
    /// Returns the destination, the end sequence and the resolution of each release, refund and skip
    /// that is no late ending.
    pub fn list_resolutions(&self) -> Vec<(RegionId, u64, Resolution)> {
        let mut resolutions = self.list_all_resolutions();
        for (command, result) in self.block.commands.iter().zip(&self.record.results.commands) {
            let (Command::DeliverLateOutcomes(peer, ..) | Command::ApplyVerdict(peer, _)) = command
            else {
                continue;
            };
            for run in result.get_runs().iter().filter(|run| run.was_skipped) {
                let sequences = run.outcomes.get_sequences();
                resolutions.retain(|it| it.0 != *peer || !sequences.contains(&(it.1 - 1)));
            }
        }
        resolutions
    }

    /// Returns the position of the event that can have ended the hold `sequence` for `destination`.
    pub fn locate_resolution(&self, destination: RegionId, sequence: u64) -> Option<Position> {
        let resolutions = self.list_all_resolutions().into_iter();
        let later = resolutions.filter(|it| it.0 == destination && it.1 > sequence);
        later.min_by_key(|it| it.1).map(|it| it.2.position)
    }

    fn list_all_resolutions(&self) -> Vec<(RegionId, u64, Resolution)> {
        let mut resolutions = Vec::new();
        self.record.results.visit_event_groups(&self.block, |index, group| {
            let EventGroup::Single(event) = group else { return };
            let position = Position { height: self.height(), index };
            match event {
                Event::Release { destination, first_sequence, count } => {
                    let resolution = Resolution { position, kind: ResolutionKind::Release };
                    resolutions.push((destination, first_sequence + u64::from(count), resolution));
                }
                Event::Skip { destination, first_sequence, count } => {
                    let resolution = Resolution { position, kind: ResolutionKind::Skip };
                    resolutions.push((destination, first_sequence + u64::from(count), resolution));
                }
                Event::Refund { sequence, transfer, .. } => {
                    let resolution = Resolution { position, kind: ResolutionKind::Refund };
                    resolutions.push((transfer.credit_account.region(), sequence + 1, resolution));
                }
                _ => {}
            }
        });
        resolutions
    }
}

impl Resolutions {
    pub fn open(disk: Arc<dyn Disk>, name: &str, length: u64, owner: u64) -> io::Result<Self> {
        ArrayFile::open(disk, name, length, owner).map(Self)
    }

    pub fn len(&self) -> u64 {
        self.0.len()
    }

    pub fn hash_tail(&self, length: u64) -> io::Result<Hash> {
        self.0.hash_tail(length)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }

    pub fn append(&self, end_sequence: u64, resolution: Resolution) -> io::Result<()> {
        let mut item = [resolution.kind as u8; 17];
        item[..8].copy_from_slice(&end_sequence.to_le_bytes());
        item[8..16].copy_from_slice(&pack_position(resolution.position).to_le_bytes());
        self.0.append(&item)
    }

    /// Returns the resolution of the hold `sequence`, which must be resolved. `hint` is the index
    /// of the item to try first, or 0 for the newest ones, and receives the index of the match.
    pub fn find(&self, sequence: u64, hint: &mut u64) -> io::Result<Resolution> {
        // The match is the first item whose end is above `sequence`, and lies in `low..=high`.
        let (mut low, mut high) = (0, self.len() - 1);
        let guesses = match *hint {
            0 => RECENT_ITEM_COUNTS.map(|count| high.saturating_sub(count)),
            hint => [hint, hint - 1, hint + 1],
        };
        let mut guesses = guesses.into_iter();
        while low < high {
            let guess = guesses.find(|guess| (low..high).contains(guess));
            let index = guess.unwrap_or(low.midpoint(high));
            if self.read(index)?.0 > sequence { high = index } else { low = index + 1 }
        }
        *hint = low;
        Ok(self.read(low)?.1)
    }

    /// Verifies the checksums of the items at `indexes`.
    pub fn verify_items(&self, indexes: Range<u64>) -> io::Result<()> {
        self.0.read_range(indexes).map(drop)
    }

    /// Returns the end sequence and the resolution in the item at `index`.
    pub fn read(&self, index: u64) -> io::Result<(u64, Resolution)> {
        let item = self.0.read(index)?;
        let (&[end_sequence, position], &[kind]) = item.as_chunks() else {
            unreachable!("17 bytes are two words and a byte")
        };
        let position = unpack_position(u64::from_le_bytes(position));
        let kind = match kind {
            0 => ResolutionKind::Release,
            1 => ResolutionKind::Refund,
            _ => ResolutionKind::Skip,
        };
        Ok((u64::from_le_bytes(end_sequence), Resolution { position, kind }))
    }
}

#[cfg(test)]
mod tests {
    use zledger_storage::MemoryDisk;

    use super::*;

    #[test]
    fn every_sequence_maps_to_its_range_from_any_hint() {
        let file = Resolutions::open(Arc::new(MemoryDisk::default()), "file", 0, 1).unwrap();
        let mut expected = Vec::new();
        for (height, count) in (1..).zip([3, 1, 1, 9, 1, 4, 2].repeat(20)) {
            let kinds = [ResolutionKind::Release, ResolutionKind::Refund, ResolutionKind::Skip];
            let resolution =
                Resolution { position: Position { height, index: 2 }, kind: kinds[count % 3] };
            expected.extend(std::iter::repeat_n(resolution, count));
            file.append(expected.len() as u64, resolution).unwrap();
        }
        for (sequence, resolution) in (0..).zip(expected) {
            for mut hint in 0..9 {
                assert_eq!(file.find(sequence, &mut hint).unwrap(), resolution);
            }
        }
    }
}
