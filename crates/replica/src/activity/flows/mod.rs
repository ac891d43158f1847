//! The index behind the report of the flows between banks.
//!
//! A [`Table`] has the tallies of every pair of banks from the start of the chain. One is stored
//! about every 65,000 events. Channels are ordered, so the tallies up to any hold are those of the
//! last table before it plus the blocks that follow, and a period is the difference of two such
//! sums. A report therefore costs the same for any period and at any age.
//!
//! The tables are a function of the chain. The activity indexer passes on each block that it reads.
//! If the tables are behind it, as after a restart, they advance by a scan of their own.

mod items;
mod report;
mod resets;
mod table;
#[cfg(test)]
mod tests;
mod verifier;

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use parking_lot::Mutex;
use zledger_storage::{Disk, RecordFile};
use zledger_types::encoding::Format;
use zledger_types::{Hash, RegionId};

use self::items::ItemKind;
pub(crate) use self::report::FlowReader;
use self::table::Table;
pub(crate) use self::verifier::FlowVerifier;
use super::indexer::{Progress, STEP_WEIGHT};
use super::length_file::{open_at_length, store_length, verify_length};
use super::reader::find_first;
use crate::history::{ExecutedBlock, History};

const TABLES_NAME: &str = "derived-activity-flows";
const LENGTH_NAME: &str = "derived-activity-flows.length";

/// A table is stored once its blocks have this weight, and this much for each of its rows. The
/// second bounds the tables to about half a byte per event, however many banks there are.
const MIN_TABLE_WEIGHT: usize = if cfg!(test) { 1 << 8 } else { 1 << 16 };
const ROW_WEIGHT: usize = if cfg!(test) { 1 } else { 32 };

/// Returns, by sequence number, the Unix second that a channel batch of version 1 or 2 records for
/// each hold for `peer` in the blocks at `heights`. Later holds may be absent.
pub(crate) fn list_batch_seconds(
    history: &History,
    peer: RegionId,
    heights: RangeInclusive<u64>,
) -> io::Result<BTreeMap<u64, u64>> {
    let tables = &history.files.activity.flows.tables;
    let is_above = |index| Ok(read_table_before(tables, index + 1)?.height >= *heights.start());
    let Table { mut reader, height, .. } =
        read_table_before(tables, find_first(0..tables.len(), is_above)?)?;
    let (mut seconds, mut blocks) =
        (BTreeMap::new(), history.scan_blocks(height + 1..=*heights.end()));
    while !reader.has_exact_times()
        && let Some(block) = blocks.next().transpose()?
    {
        reader.visit_items(history, &block, |item| {
            if (item.kind, item.peer) == (ItemKind::Hold, peer) && heights.contains(&block.height())
            {
                seconds.insert(item.sequence, item.second);
            }
        });
    }
    Ok(seconds)
}

pub(super) struct FlowIndex {
    disk: Arc<dyn Disk>,
    pub tables: RecordFile,
    /// The table after the last indexed block, and the weight since the last stored one.
    current: Mutex<(Table, usize)>,
    /// The contents of the length file.
    synced_length: Mutex<u64>,
}

impl FlowIndex {
    /// Opens the synced tables that end at or below `max_height`.
    pub fn open(disk: &Arc<dyn Disk>, max_height: u64, owner: u64) -> io::Result<Self> {
        let open_tables = |length| RecordFile::open(disk.clone(), TABLES_NAME, length, owner);
        let synced = open_at_length(&**disk, LENGTH_NAME, |length| {
            let tables = open_tables(length)?;
            tables.hash_tail(0..length).map(|tail| (tables, vec![tail]))
        })?;
        let is_above = |index| Ok(read_table_before(&synced, index + 1)?.height > max_height);
        let length = find_first(0..synced.len(), is_above)?;
        store_length(&**disk, LENGTH_NAME, length, &[synced.hash_tail(0..length)?])?;
        let tables = open_tables(length)?;
        let mut table = read_table_before(&tables, length)?;
        table.cancellations.clear();
        let current = Mutex::new((table, 0));
        Ok(Self { disk: disk.clone(), tables, current, synced_length: Mutex::new(length) })
    }

    pub fn get_height(&self) -> u64 {
        self.current.lock().0.height
    }

    /// Returns the height and the header hash of the last stored table. No block may have been added.
    pub fn get_last_header(&self) -> (u64, Hash) {
        let table = &self.current.lock().0;
        (table.height, table.header_hash)
    }

    /// Indexes `block` if it is the next one. Returns the number of bytes written.
    pub fn add_block(&self, history: &History, block: &ExecutedBlock) -> io::Result<u64> {
        let (table, weight) = &mut *self.current.lock();
        if block.height() != table.height + 1 {
            return Ok(0);
        }
        table.add_block(history, block, |_| true);
        *weight += block.get_weight();
        if !finish_table(table, *weight, block) {
            return Ok(0);
        }
        let record = table.encode();
        self.tables.append(&record)?;
        table.cancellations.clear();
        *weight = 0;
        Ok(record.len() as u64)
    }

    /// Indexes some of the blocks up to the executed `height`. Any thread may call it.
    pub fn index_blocks(&self, history: &History, height: u64) -> io::Result<Progress> {
        let (mut blocks, mut weight) = (history.scan_blocks(self.get_height() + 1..=height), 0);
        while weight < STEP_WEIGHT
            && let Some(block) = blocks.next().transpose()?
        {
            weight += block.get_weight();
            history.files.activity.count_written_bytes(self.add_block(history, &block)?);
        }
        Ok(Progress { weight, is_current: self.get_height() >= height })
    }

    pub fn verify_length(&self) -> io::Result<()> {
        let length = self.synced_length.lock();
        verify_length(&*self.disk, LENGTH_NAME, *length, &[self.tables.hash_tail(0..*length)?])
    }

    pub fn sync(&self) -> io::Result<()> {
        let (mut synced_length, length) = (self.synced_length.lock(), self.tables.len());
        if length > *synced_length {
            self.tables.sync()?;
            store_length(&*self.disk, LENGTH_NAME, length, &[self.tables.hash_tail(0..length)?])?;
            *synced_length = length;
        }
        Ok(())
    }
}

/// Returns whether `table` is stored after its last `block`, when its blocks have `weight`.
fn finish_table(table: &mut Table, weight: usize, block: &ExecutedBlock) -> bool {
    let is_full = weight >= MIN_TABLE_WEIGHT.max(ROW_WEIGHT * table.count_rows());
    if is_full {
        table.header_hash = block.record.header.compute_hash();
    }
    is_full
}

/// Returns the table at which the blocks of the table `index` start.
fn read_table_before(tables: &RecordFile, index: u64) -> io::Result<Table> {
    match index.checked_sub(1) {
        None => Ok(Table::default()),
        Some(previous) => Ok(Table::decode(&tables.read(previous)?)?),
    }
}
