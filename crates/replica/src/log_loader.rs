//! Reads the log for consensus on other threads, so that the consensus actor never waits for the
//! disk.
//!
//! Consensus needs entries from the disk for a lagging follower, and for execution after a restart.
//! It asks whether they are loaded, and asks again when the end of the load wakes the consensus
//! actor.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use zledger_consensus::{Entry, LogSource};
use zledger_storage::{LogReader, run_without_waiting};

use crate::archive::is_archive_error;
use crate::read_queue::{ReadClass, ReadQueues, Requester};
use crate::{ConsensusInput, Ports};

/// One message to a follower, or one dispatch to the executor.
const LOAD_BYTES: u64 = 512 << 10;
/// Bounds the memory of small entries.
const MAX_LOAD_ENTRY_COUNT: u64 = 8192;
/// Each follower and the executor use one load, and the position after their previous one.
const MAX_LOAD_COUNT: usize = 24;

/// Clones share the loads.
#[derive(Clone)]
pub(crate) struct LogLoader {
    log: LogReader,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    /// Oldest first.
    loads: VecDeque<Load>,
    next_id: u64,
    /// The loads that no thread was asked for yet.
    unstarted: Vec<(u64, Range<u64>)>,
}

struct Load {
    id: u64,
    first_index: u64,
    progress: Progress,
}

enum Progress {
    Pending,
    /// A read on the consensus actor's own thread then reports the error.
    Failed,
    /// `entries` is empty once they were all taken.
    Loaded {
        previous_term: u64,
        entries: VecDeque<Entry>,
    },
}

impl State {
    fn find_load(&mut self, first_index: u64) -> Option<&mut Load> {
        self.loads.iter_mut().rfind(|load| load.first_index == first_index)
    }

    fn find_previous_term(&self, first_index: u64) -> Option<u64> {
        let mut loads = self.loads.iter().filter(|load| load.first_index == first_index);
        loads.find_map(|load| match load.progress {
            Progress::Loaded { previous_term, .. } => Some(previous_term),
            _ => None,
        })
    }

    fn add_load(&mut self, first_index: u64, progress: Progress) -> u64 {
        if self.loads.len() == MAX_LOAD_COUNT {
            let is_used_up = |load: &Load| matches!(&load.progress, Progress::Loaded { entries, .. } if entries.is_empty());
            self.loads.remove(self.loads.iter().position(is_used_up).unwrap_or(0));
        }
        self.next_id += 1;
        self.loads.push_back(Load { id: self.next_id, first_index, progress });
        self.next_id
    }
}

impl LogLoader {
    pub fn new(log: LogReader) -> Self {
        Self { log, state: Arc::default() }
    }

    /// Starts the loads that consensus has asked for since the last call.
    pub fn start_loads(&self, queues: &ReadQueues, ports: &impl Ports) {
        let unstarted = std::mem::take(&mut self.state.lock().unstarted);
        for (id, indexes) in unstarted {
            let loader = self.clone();
            let class = ReadClass::select_for_log(&self.log, indexes.start);
            let job =
                move || loader.run_load(id, indexes).then(|| ConsensusInput::LogLoaded.into());
            if !queues.try_start((class, Requester::Consensus), ports, job) {
                self.state.lock().loads.retain(|load| load.id != id);
            }
        }
    }

    /// A load that was discarded meanwhile may have read replaced entries, and has no effect.
    /// Returns false if the archive has failed. Consensus then asks again at its next tick.
    fn run_load(&self, id: u64, Range { start, end }: Range<u64>) -> bool {
        let progress = self.log.get_term(start - 1).and_then(|previous_term| {
            let entries = self.log.read_entries(start, end, LOAD_BYTES)?.into();
            Ok(Progress::Loaded { previous_term, entries })
        });
        let loads = &mut self.state.lock().loads;
        if progress.as_ref().is_err_and(is_archive_error) {
            loads.retain(|load| load.id != id);
            return false;
        }
        if let Some(load) = loads.iter_mut().find(|load| load.id == id) {
            load.progress = progress.unwrap_or(Progress::Failed);
        }
        true
    }
}

impl LogSource for LogLoader {
    fn read_entries(
        &self,
        first_index: u64,
        end_index: u64,
        max_bytes: u64,
    ) -> io::Result<Vec<Entry>> {
        let mut state = self.state.lock();
        let has_entries = |load: &Load| {
            load.first_index == first_index
                && matches!(&load.progress, Progress::Loaded { entries, .. } if !entries.is_empty())
        };
        let Some(Load { progress: Progress::Loaded { entries, .. }, .. }) =
            state.loads.iter_mut().find(|load| has_entries(load))
        else {
            drop(state);
            return self.log.read_entries(first_index, end_index, max_bytes);
        };
        let (mut rest, mut total_bytes) = (std::mem::take(entries), 0);
        let taken = Vec::from_iter(std::iter::from_fn(|| {
            rest.pop_front_if(|entry| {
                total_bytes += (entry.context.len() + entry.payload.len()) as u64;
                entry.index == first_index || entry.index < end_index && total_bytes <= max_bytes
            })
        }));
        let last = taken.last().expect("the first entry is always taken");
        state
            .add_load(last.index + 1, Progress::Loaded { previous_term: last.term, entries: rest });
        Ok(taken)
    }

    fn get_term(&self, index: u64) -> io::Result<u64> {
        let loaded = self.state.lock().find_previous_term(index + 1);
        loaded.map_or_else(|| self.log.get_term(index), Ok)
    }

    fn prepare_entries(&self, first_index: u64, end_index: u64) -> bool {
        let mut state = self.state.lock();
        match state.find_load(first_index).map(|load| &load.progress) {
            Some(Progress::Pending) => false,
            Some(Progress::Failed) => true,
            Some(Progress::Loaded { entries, .. }) if !entries.is_empty() => true,
            Some(Progress::Loaded { .. }) | None => {
                let id = state.add_load(first_index, Progress::Pending);
                let end_index = end_index.min(first_index + MAX_LOAD_ENTRY_COUNT);
                state.unstarted.push((id, first_index..end_index));
                false
            }
        }
    }

    fn prepare_term(&self, index: u64) -> bool {
        run_without_waiting(|| self.get_term(index)).is_ok()
            || self.prepare_entries(index + 1, index + 2)
    }

    fn discard_prepared(&self) {
        let mut state = self.state.lock();
        state.loads.clear();
        state.unstarted.clear();
    }
}
