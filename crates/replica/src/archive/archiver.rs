//! Runs the archive's background tasks, each on a thread of its own, so that a silent store delays
//! no other.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use zledger_consensus::LogSource;

use super::remover::Remover;
use super::uploader::Uploader;
use super::{Archive, is_archive_error};
use crate::Ports;
use crate::context::Context;
use crate::read_queue::{ReadClass, Requester};

/// The time between steps that find nothing to do, and between calls to a store that is down.
pub(super) const IDLE_INTERVAL_US: u64 = 500_000;

pub(super) trait Task: Send {
    /// Returns the cost in bytes of the background budget, which is 0 if there was nothing to do.
    /// An error is one of the local files.
    fn run_step(&mut self, step: &Step) -> io::Result<u64>;

    /// Returns whether the next step should start at once.
    fn is_awaited(&self, _archive: &Archive) -> bool {
        false
    }
}

pub(super) struct Step<'a> {
    pub context: &'a Context,
    pub archive: &'a Archive,
    pub now_us: u64,
    /// A restart reads the log from here on.
    pub snapshot_height: u64,
    /// Whether all work that can wait should.
    pub is_paused: bool,
}

/// Numbers of objects, from the first on.
#[derive(Clone, Copy, Default)]
pub(super) struct ObjectCounts {
    /// Those of which the local log lacks a block.
    pub removed: u64,
    /// Those that a state root covers.
    pub certified: u64,
}

impl Step<'_> {
    /// Returns `None` while the sections are built again, or are not confirmed.
    pub fn count_objects(&self) -> io::Result<Option<ObjectCounts>> {
        let (history, page_count) =
            (&self.context.history, self.archive.get_object_section_count());
        if !self.context.is_execution_confirmed() {
            return Ok(None);
        }
        let section_count = history.files.sections.records.len();
        let root_size = history.get_state_root().map_or(0, |it| it.root.sections.size);
        let removed = match history.log.get_first_index() - 1 {
            0 => 0,
            height => history.files.find_section(height)? / page_count + 1,
        };
        // The root of an installed snapshot covers the removed blocks before a block records it.
        let certified = (root_size.min(section_count) / page_count).max(removed);
        Ok((removed <= section_count / page_count).then_some(ObjectCounts { removed, certified }))
    }
}

/// Runs the [deferred loads](super::run_with_deferred_loads).
struct BlockLoader;

impl Task for BlockLoader {
    fn run_step(&mut self, step: &Step) -> io::Result<u64> {
        let (waiters, mut failed_heights) = (&step.archive.waiters, BTreeSet::new());
        let heights = std::mem::take(&mut *waiters.requested_heights.lock());
        for height in heights {
            match step.context.history.log.read_entries(height, height + 1, 0) {
                Err(error) if is_archive_error(&error) => _ = failed_heights.insert(height),
                result => _ = result?,
            }
        }
        *waiters.failed_heights.lock() = failed_heights;
        Ok(0)
    }

    fn is_awaited(&self, archive: &Archive) -> bool {
        archive.has_requested_loads()
    }
}

struct Slot {
    /// A task, and the delay that its last step asks for. A queued or running step shares it.
    state: Arc<Mutex<(Box<dyn Task>, u64)>>,
    next_step_us: u64,
}

/// The part of the maintenance actor that starts the tasks' steps on threads that may wait.
#[derive(Default)]
pub(crate) struct ArchiverActor {
    slots: Vec<Slot>,
}

impl ArchiverActor {
    /// A restart reads the log from `snapshot_height` on. While `is_paused`, nothing is uploaded or
    /// removed.
    pub fn poll(
        &mut self,
        context: &Arc<Context>,
        snapshot_height: u64,
        is_paused: bool,
        ports: &impl Ports,
    ) {
        let (now_us, destination_count) =
            (ports.now().monotonic_us, context.archive.conditions.len());
        if destination_count == 0 || context.participation.is_suspended() {
            return;
        }
        if self.slots.is_empty() {
            let mut tasks: Vec<Box<dyn Task>> =
                vec![Box::new(BlockLoader), Box::new(Remover::new(destination_count))];
            tasks.extend((0..destination_count).map(|it| Box::new(Uploader::new(it)) as _));
            let create_slot = |task| Slot { state: Arc::new((task, 0).into()), next_step_us: 0 };
            self.slots = tasks.into_iter().map(create_slot).collect();
        }
        for slot in &mut self.slots {
            let Some(state) = Arc::get_mut(&mut slot.state) else { continue };
            let (task, delay_us) = state.get_mut();
            slot.next_step_us = slot.next_step_us.max(now_us + std::mem::take(delay_us));
            if now_us < slot.next_step_us && !task.is_awaited(&context.archive) {
                continue;
            }
            let (state, step_context) = (slot.state.clone(), context.clone());
            let job = move || {
                let (context, (task, delay_us)) = (&*step_context, &mut *state.lock());
                let archive = &*context.archive;
                let step = Step { context, archive, now_us, snapshot_height, is_paused };
                *delay_us = match task.run_step(&step) {
                    Ok(0) => IDLE_INTERVAL_US,
                    Ok(cost) => cost * 1_000_000 / context.get_background_bytes_per_second(),
                    Err(error) => {
                        context.health.record_read_error(&error);
                        tracing::warn!(%error, "archiving pauses");
                        10 * IDLE_INTERVAL_US
                    }
                };
                None
            };
            context.reads.try_start((ReadClass::Archive, Requester::Archiver), ports, job);
        }
    }
}
