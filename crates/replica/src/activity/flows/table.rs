//! The tallies of all channels from the start of the chain to one block.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use zledger_types::encoding::{Format, Tag};
use zledger_types::{Hash, MAX_REGION_COUNT, RegionId, Tally};

use super::items::{Item, ItemKind, ItemReader, TallyKey};
use crate::history::{ExecutedBlock, History};

pub(super) type Tallies = BTreeMap<TallyKey, Tally>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Table {
    pub height: u64,
    pub time_ms: u64,
    /// In a stored table, the hash of the header at `height`.
    pub header_hash: Hash,
    pub reader: ItemReader,
    /// By region, and then by [`ItemKind`].
    series: [[Series; 4]; MAX_REGION_COUNT],
    /// The cancellations since the previous table, which a sum cannot select by sequence number.
    pub cancellations: Vec<Item>,
}

/// The items of one kind in one channel.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Series {
    /// The sequence number after that of the last item.
    pub end_sequence: u64,
    /// The second of the last item.
    pub second: u64,
    /// The sequence number and the second of each item whose second is below the previous one's,
    /// because the source's time was reset.
    pub resets: Vec<(u64, u64)>,
    pub tallies: Tallies,
}

impl Format for Table {
    const TAG: Tag = Tag::FlowTable;
}

impl Table {
    /// Adds the items of `block`, which must be the next one, that are selected.
    pub fn add_block(
        &mut self,
        history: &History,
        block: &ExecutedBlock,
        mut is_selected: impl FnMut(&Item) -> bool,
    ) {
        self.reader.visit_items(history, block, |item| {
            if is_selected(&item) {
                self.series[item.peer.index()][item.kind as usize].add_item(&item);
                self.cancellations
                    .extend(Some(item).filter(|item| item.kind == ItemKind::Cancellation));
            }
        });
        (self.height, self.time_ms) = (block.height(), block.record.header.time_ms);
    }

    pub fn get_series(&self, peer: RegionId, kind: ItemKind) -> &Series {
        &self.series[peer.index()][kind as usize]
    }

    pub fn count_rows(&self) -> usize {
        self.series.as_flattened().iter().map(|series| series.tallies.len()).sum()
    }
}

impl Series {
    pub fn add_item(&mut self, item: &Item) {
        if item.second < self.second {
            self.resets.push((item.sequence, item.second));
        }
        (self.end_sequence, self.second) = (item.sequence + 1, item.second);
        if let Some((key, amount)) = item.tally {
            self.tallies.entry(key).or_default().record(amount);
        }
    }
}
