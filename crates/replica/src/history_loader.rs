//! Reads channel batches, checkpoints and tree nodes on reader threads, for the gateway and the
//! executor.
//!
//! The gateway's reads fail with [`io::ErrorKind::WouldBlock`] until the data is in memory. The
//! executor cannot skip a block, so its channel batches are loaded ahead of the outcomes that need
//! them. Every record is verified before it is returned. See `journal/age.md`.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use zledger_merkle::{Hash, NodeSource};
use zledger_storage::{TreeFile, run_without_waiting};
use zledger_types::Tree;

use crate::history::HashedFile;
use crate::read_queue::{ReadClass, ReadQueues, Requester};
use crate::{Effect, Ports};

/// The records of one read. Full channel batches make it 256 KiB, the unit of the files'
/// read-ahead.
const BATCH_RECORD_COUNT: u64 = 32;
/// A load reads batches until it has this much, or reaches the end of the file.
const MIN_LOAD_BYTES: usize = 128 << 10;
/// Per file. The sender, the check of outcomes and the expiry each use up to three.
const MAX_LOAD_COUNT: usize = 9;
/// The loads that [`HistoryLoader::read_ahead`] keeps ready.
const READ_AHEAD_LOAD_COUNT: usize = 3;
/// A reader of a backlog verifies this many records with one proof.
const RUN_RECORD_COUNT: u64 = 8;
/// Per file: one for each of the sender, the check of outcomes and the expiry.
const MAX_RUN_COUNT: usize = 3;
/// Per file. A proof has at most 128 nodes.
const MAX_NODE_COUNT: usize = 1024;

/// A node's level and index.
type NodeKey = (u8, u64);

/// Loads by key, oldest first. The result is `None` while a load is pending.
struct Loads<K, T>(VecDeque<(K, Option<io::Result<T>>)>);

impl<K: PartialEq, T> Loads<K, T> {
    fn find_position(&self, key: &K) -> Option<usize> {
        self.0.iter().position(|load| load.0 == *key)
    }

    fn add_pending(&mut self, key: K, max_count: usize) {
        if self.0.len() == max_count {
            self.0.pop_front();
        }
        self.0.push_back((key, None));
    }

    /// Has no effect if the load was evicted meanwhile.
    fn store_result(&mut self, key: &K, result: io::Result<T>) {
        if let Some(position) = self.find_position(key) {
            self.0[position].1 = Some(result);
        }
    }

    /// Returns the error of the load of `key` once, if it has failed.
    fn take_error(&mut self, key: &K) -> io::Result<()> {
        let position =
            self.0.iter().position(|load| load.0 == *key && matches!(load.1, Some(Err(_))));
        let load = position.and_then(|position| self.0.remove(position));
        load.and_then(|load| load.1).transpose().map(drop)
    }
}

/// What was loaded for one [`Tree`] and its records.
struct FileLoads {
    tree: Tree,
    /// By the index of the first record.
    records: Loads<u64, Vec<Bytes>>,
    nodes: Loads<NodeKey, Hash>,
    /// The next index of each sequential reader, and the verified records from there on. The least
    /// recently used comes first.
    runs: VecDeque<(u64, std::vec::IntoIter<Bytes>)>,
}

impl FileLoads {
    /// Returns the loaded records from `index` to the end of their load.
    fn find_records(&self, index: u64) -> Option<&[Bytes]> {
        self.records.0.iter().find_map(|(first_index, result)| {
            let records = result.as_ref()?.as_ref().ok()?;
            records
                .get(index.checked_sub(*first_index)? as usize..)
                .filter(|record| !record.is_empty())
        })
    }

    /// Returns the record at `index`, if a run starts with it.
    fn take_from_run(&mut self, index: u64) -> Option<Bytes> {
        let position = self.runs.iter().position(|run| run.0 == index)?;
        let (_, records) = self.runs.remove(position)?;
        self.start_run(index, records)
    }

    /// Returns the first of `records`, which is at `index`, and keeps the others.
    fn start_run(&mut self, index: u64, mut records: std::vec::IntoIter<Bytes>) -> Option<Bytes> {
        let first = records.next();
        if records.len() > 0 {
            self.runs.push_back((index + 1, records));
            self.runs.drain(..self.runs.len().saturating_sub(MAX_RUN_COUNT));
        }
        first
    }
}

enum LoadRequest {
    Records(HashedFile, u64),
    Nodes(TreeFile, Vec<NodeKey>),
}

#[derive(Default)]
struct State {
    files: Vec<FileLoads>,
    /// The loads that no thread was asked for yet.
    unstarted: Vec<(Tree, LoadRequest)>,
}

impl State {
    fn get_loads(&mut self, tree: Tree) -> &mut FileLoads {
        let position = self.files.iter().position(|loads| loads.tree == tree);
        let position = position.unwrap_or_else(|| {
            let (records, nodes) = (Loads(VecDeque::new()), Loads(VecDeque::new()));
            self.files.push(FileLoads { tree, records, nodes, runs: VecDeque::new() });
            self.files.len() - 1
        });
        &mut self.files[position]
    }

    fn request_records(&mut self, tree: Tree, file: &HashedFile, first_index: u64) {
        let loads = &mut self.get_loads(tree).records;
        if loads.find_position(&first_index).is_none() {
            loads.add_pending(first_index, MAX_LOAD_COUNT);
            self.unstarted.push((tree, LoadRequest::Records(file.clone(), first_index)));
        }
    }
}

/// A [`Tree`] identifies a tree file, and the file of its records. Clones share the loads.
#[derive(Clone, Default)]
pub(crate) struct HistoryLoader(Arc<Mutex<State>>);

impl HistoryLoader {
    /// Returns the record at `index` if a load has it.
    pub fn get_loaded_record(&self, tree: Tree, index: u64) -> Option<Bytes> {
        self.0.lock().get_loads(tree).find_records(index).map(|records| records[0].clone())
    }

    /// Returns the record at `index`, or requests its load and fails with `WouldBlock`.
    pub fn try_read_record(&self, tree: Tree, file: &HashedFile, index: u64) -> io::Result<Bytes> {
        if let Some(record) = self.get_loaded_record(tree, index) {
            return Ok(record);
        }
        if let Some(record) = self.0.lock().get_loads(tree).take_from_run(index) {
            return Ok(record);
        }
        let run = index..index + RUN_RECORD_COUNT;
        let result = run_without_waiting(|| {
            if matches!(tree, Tree::Stream(..)) && run.end <= file.records.len() {
                let records = file.read_verified_range(run)?.into_iter();
                let first = self.0.lock().get_loads(tree).start_run(index, records);
                Ok(first.expect("`run` is not empty"))
            } else {
                file.read_verified_record(index)
            }
        });
        if is_would_block(&result) {
            let mut state = self.0.lock();
            state.get_loads(tree).records.take_error(&index)?;
            state.request_records(tree, file, index);
        }
        result
    }

    /// Requests the next load for a sequential reader at `index`, and frees the loads before it.
    /// Less than a batch is no backlog, so it was appended recently and is not loaded.
    pub fn read_ahead(&self, tree: Tree, file: &HashedFile, mut index: u64) {
        let mut state = self.0.lock();
        state.get_loads(tree).records.0.retain(|(first_index, result)| match result {
            Some(Ok(records)) => first_index + records.len() as u64 > index,
            Some(Err(_)) => *first_index >= index,
            None => true,
        });
        for _ in 0..READ_AHEAD_LOAD_COUNT {
            let loads = state.get_loads(tree);
            if let Some(records) = loads.find_records(index) {
                index += records.len() as u64;
            } else if loads.records.0.iter().all(|load| load.1.is_some())
                && index + BATCH_RECORD_COUNT <= file.records.len()
            {
                return state.request_records(tree, file, index);
            }
        }
    }

    /// Returns the result of `prove`, or requests the load of every node that it lacked
    /// and fails with `WouldBlock`. Which nodes `prove` reads must not depend on their hashes.
    pub fn try_prove<T>(
        &self,
        tree: Tree,
        file: &TreeFile,
        prove: impl FnOnce(&AvailableNodes) -> io::Result<T>,
    ) -> io::Result<T> {
        let nodes = AvailableNodes { loader: self, tree, file, missing_keys: RefCell::default() };
        let proof = prove(&nodes)?;
        let mut keys = nodes.missing_keys.into_inner();
        if keys.is_empty() {
            return Ok(proof);
        }
        let mut state = self.0.lock();
        let loads = &mut state.get_loads(tree).nodes;
        keys.retain(|key| {
            let is_new = loads.find_position(key).is_none();
            if is_new {
                loads.add_pending(*key, MAX_NODE_COUNT);
            }
            is_new
        });
        if !keys.is_empty() {
            state.unstarted.push((tree, LoadRequest::Nodes(file.clone(), keys)));
        }
        Err(io::ErrorKind::WouldBlock.into())
    }

    /// Starts the loads that were requested since the last call. Each ends with the effect that
    /// `create_effect` returns.
    pub fn start_loads(
        &self,
        queues: &ReadQueues,
        ports: &impl Ports,
        create_effect: fn() -> Option<Effect>,
    ) {
        let unstarted = std::mem::take(&mut self.0.lock().unstarted);
        for (tree, request) in unstarted {
            let loader = self.clone();
            let job = move || {
                loader.run_load(tree, request);
                create_effect()
            };
            if !queues.try_start((ReadClass::Device, Requester::Consensus), ports, job) {
                // The next read requests it again.
                self.0.lock().files.retain(|loads| loads.tree != tree);
            }
        }
    }

    fn run_load(&self, tree: Tree, request: LoadRequest) {
        match request {
            LoadRequest::Records(file, first_index) => {
                let result = read_records(&file, first_index);
                self.0.lock().get_loads(tree).records.store_result(&first_index, result);
            }
            LoadRequest::Nodes(file, keys) => {
                for key @ (level, index) in keys {
                    let result = file.get_node(level, index);
                    self.0.lock().get_loads(tree).nodes.store_result(&key, result);
                }
            }
        }
    }
}

/// The nodes in memory. Any other reads as a placeholder, so that one pass finds all of them.
pub(crate) struct AvailableNodes<'a> {
    loader: &'a HistoryLoader,
    tree: Tree,
    file: &'a TreeFile,
    missing_keys: RefCell<Vec<NodeKey>>,
}

impl NodeSource for AvailableNodes<'_> {
    type Error = io::Error;

    fn get_node(&self, level: u8, index: u64) -> io::Result<Hash> {
        let result = run_without_waiting(|| self.file.get_node(level, index));
        if !is_would_block(&result) {
            return result;
        }
        let (mut state, key) = (self.loader.0.lock(), (level, index));
        let loads = &mut state.get_loads(self.tree).nodes;
        loads.take_error(&key)?;
        match loads.find_position(&key).map(|position| &loads.0[position].1) {
            Some(&Some(Ok(node))) => Ok(node),
            _ => {
                self.missing_keys.borrow_mut().push(key);
                Ok(Hash::default())
            }
        }
    }
}

fn is_would_block<T>(result: &io::Result<T>) -> bool {
    result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
}

/// Returns at least the record at `first_index`, which must exist.
fn read_records(file: &HashedFile, first_index: u64) -> io::Result<Vec<Bytes>> {
    let (mut records, mut byte_count, end_index) = (Vec::new(), 0, file.records.len());
    for index in (first_index..end_index).step_by(BATCH_RECORD_COUNT as usize) {
        let batch = file.read_verified_range(index..end_index.min(index + BATCH_RECORD_COUNT))?;
        byte_count += batch.iter().map(Bytes::len).sum::<usize>();
        records.extend(batch);
        if byte_count >= MIN_LOAD_BYTES {
            break;
        }
    }
    Ok(records)
}
