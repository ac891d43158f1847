//! Finds a repeated idempotency key by an external merge sort.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io;

use serde::{Deserialize, Serialize};
use zledger_types::{BankId, RequestKey, TransferId};

use crate::record_file::{RecordFile, flatten_lists};

/// A run takes 24 MiB while it is collected, and one chunk while it is merged.
const RUN_KEY_COUNT: usize = 1 << 20;
const CHUNK_KEY_COUNT: usize = 256;

/// The id as two integers, which compare faster than bytes, then the bank.
type SortKey = (u64, u64, u16);

#[derive(Default, Serialize, Deserialize)]
pub struct KeyRuns {
    /// Emptied by [`Self::close_run`] before the state is saved.
    #[serde(skip)]
    open_run: Vec<SortKey>,
    /// The offset at which each closed run ends.
    run_ends: Vec<u64>,
}

impl KeyRuns {
    pub fn insert(&mut self, key: RequestKey, file: &mut RecordFile) -> io::Result<()> {
        self.open_run.push(pack_key(key));
        if self.open_run.len() == RUN_KEY_COUNT { self.close_run(file) } else { Ok(()) }
    }

    pub fn close_run(&mut self, file: &mut RecordFile) -> io::Result<()> {
        self.open_run.sort_unstable();
        for chunk in self.open_run.chunks(CHUNK_KEY_COUNT) {
            file.append_value(&chunk.iter().copied().map(unpack_key).collect::<Vec<_>>())?;
        }
        self.open_run.clear();
        self.run_ends.push(file.get_length());
        Ok(())
    }

    /// Returns a key that was inserted twice.
    pub fn find_duplicate(&mut self, file: &mut RecordFile) -> io::Result<Option<RequestKey>> {
        self.close_run(file)?;
        let starts = std::iter::once(0).chain(self.run_ends.iter().copied());
        let read_run = |(start, &end)| flatten_lists::<RequestKey>(file.read_range(start, end));
        let mut runs: Vec<_> = starts.zip(&self.run_ends).map(read_run).collect();
        let mut read_next = |index: usize| -> io::Result<_> {
            Ok(runs[index].next().transpose()?.map(|key| Reverse((pack_key(key), index))))
        };
        let firsts = (0..self.run_ends.len()).filter_map(|index| read_next(index).transpose());
        let (mut heap, mut previous) = (firsts.collect::<io::Result<BinaryHeap<_>>>()?, None);
        while let Some(Reverse((key, index))) = heap.pop() {
            if previous.replace(key) == Some(key) {
                return Ok(Some(unpack_key(key)));
            }
            heap.extend(read_next(index)?);
        }
        Ok(None)
    }
}

fn pack_key(key: RequestKey) -> SortKey {
    let id = u128::from_be_bytes(key.id.0);
    ((id >> 64) as u64, id as u64, key.bank.0)
}

fn unpack_key((high, low, bank): SortKey) -> RequestKey {
    let id = u128::from(high) << 64 | u128::from(low);
    RequestKey { bank: BankId(bank), id: TransferId(id.to_be_bytes()) }
}
