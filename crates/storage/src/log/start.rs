//! The start of a log whose oldest segments were archived and removed.

use std::io;

use serde::{Deserialize, Serialize};
use zledger_consensus::{Entry, HardState, LogSource};

use crate::format::{Magic, read_value, store_value};
use crate::{Disk, is_read_error};

const MAGIC: Magic = *b"ZLLOGBEG";
/// Nothing else says where the log starts, so there are two copies.
const NAMES: [&str; 2] = ["log-start", "log-start.copy"];

/// The first local segment, and what consensus needs to know about the entries before it. Those
/// are all committed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogStart {
    pub(super) sequence: u64,
    /// The last index before that segment.
    pub(super) previous_index: u64,
    /// The first index and the number of each term up to there.
    terms: Vec<(u64, u64)>,
    /// The last configuration entry up to there, or a later committed one.
    pub(super) configuration: Option<Entry>,
}

impl LogStart {
    /// Returns the start at `first_index`, which is not below this one, of the entries in `source`.
    /// `configuration_index` is that of the hard state at or after the entry before it.
    pub fn advance(
        &self,
        source: &impl LogSource,
        first_index: u64,
        configuration_index: u64,
    ) -> io::Result<Self> {
        let (mut terms, previous_index) = (self.terms.clone(), first_index - 1);
        let (mut low, last_term) = (self.previous_index + 1, source.get_term(previous_index)?);
        while let term = terms.last().map_or(0, |last| last.1)
            && term < last_term
        {
            let mut high = previous_index;
            while low < high {
                let middle = low.midpoint(high);
                if source.get_term(middle)? > term { high = middle } else { low = middle + 1 }
            }
            terms.push((low, source.get_term(low)?));
        }
        let configuration = match configuration_index {
            0 => None,
            index => source.read_entries(index, index + 1, 0)?.pop(),
        };
        Ok(Self { sequence: self.sequence, previous_index, terms, configuration })
    }

    /// Returns whether `entry` is before the start, and has the term of the log's entry.
    pub fn has_entry(&self, entry: &Entry) -> bool {
        entry.index <= self.previous_index && entry.term == self.get_term(entry.index)
    }

    /// `index` is at most `previous_index`.
    pub(super) fn get_term(&self, index: u64) -> u64 {
        self.terms[..self.terms.partition_point(|term| term.0 <= index)]
            .last()
            .map_or(0, |term| term.1)
    }

    /// Returns a hard state that the log had at or before its first local entry.
    pub(super) fn get_hard_state(&self) -> HardState {
        let commit_index = self.previous_index;
        let index = self.configuration.as_ref().map_or(0, |entry| entry.index);
        let (term, configuration_index) = (self.get_term(commit_index), index);
        HardState { term, vote: None, commit_index, configuration_index }
    }

    /// Reads the later of the intact copies, and restores the other.
    pub(super) fn recover(disk: &dyn Disk) -> io::Result<Self> {
        let existing = disk.list()?;
        if !NAMES.iter().any(|name| existing.iter().any(|existing_name| existing_name == name)) {
            return Ok(Self::default());
        }
        let start = match NAMES.map(|name| read_value::<Self>(disk, name, MAGIC)) {
            [Ok(first), Ok(second)] if first == second => return Ok(first),
            [Ok(start), _] | [Err(_), Ok(start)] => start,
            // The log then lacks its first segments, and is repaired like any other that does.
            [Err(first), Err(second)] => {
                // A copy that the device cannot read may be intact, and so may fail on every replica.
                let is_corruption = |error: &io::Error| {
                    error.kind() == io::ErrorKind::InvalidData && !is_read_error(error)
                };
                if let Some(error) = [first, second].into_iter().find(|error| !is_corruption(error))
                {
                    return Err(error);
                }
                let mut names = existing.iter().filter(|name| NAMES.contains(&name.as_str()));
                return names.try_for_each(|name| disk.remove(name)).map(|()| Self::default());
            }
        };
        start.store(disk).map(|()| start)
    }

    /// The first copy is never behind the second.
    pub(super) fn store(&self, disk: &dyn Disk) -> io::Result<()> {
        NAMES.iter().try_for_each(|&name| store_value(disk, name.to_owned(), MAGIC, self))
    }
}
