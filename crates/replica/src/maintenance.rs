//! The background actor: it syncs the derived files, builds the indexes and writes snapshots, all
//! within one budget of disk bandwidth, because the log's syncs queue behind these writes.
//! A snapshot goes first, since it bounds the time of a restart. The actor also runs the scrub,
//! which has its own pace. Work that can wait yields to a drain, and then follows the [ramp].

mod drain_monitor;
mod ramp;

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use zledger_storage::{Disk, IndexMaintainer};
use zledger_types::ProtocolVersion;
use zledger_types::view::RegionView;

use self::drain_monitor::DrainMonitor;
use self::ramp::{Priority, Ramp};
use crate::activity::ActivityMaintainer;
use crate::archive::{ArchiverActor, is_archive_error};
use crate::commit_record::store_commit_index;
use crate::consensus_actor::clock::TimeRecordWriter;
use crate::context::Context;
use crate::peer_copy::PeerCopy;
use crate::plan_check::PlanChecker;
use crate::scrub::{Scrub, ScrubPace};
use crate::snapshots::PendingSnapshot;
use crate::state_root::StateRootActor;
use crate::{Actor, Effect, Ports, SnapshotJob, SnapshotMessage, StateRootInput};

const FILE_SYNC_INTERVAL_US: u64 = 2_000_000;
/// The period of the derived files' syncs is at least this multiple of their duration, so that a
/// slow disk leaves time for the id index, which execution waits for.
const FILE_SYNC_PERIOD_FACTOR: u64 = 4;
const IDLE_INTERVAL_US: u64 = 50_000;
const INDEX_BYTES_PER_ENTRY: u64 = 13;
/// A merge also reads its inputs and frees their space, so its writes count several times.
const MERGE_COST_FACTOR: u64 = 3;
/// While a snapshot is written, the merges of the id index get one of this many steps.
const STEPS_PER_MERGE_STEP: u64 = 8;
/// A file system may pass freed space to the device as a discard, which blocks it for longer than
/// a write. One step frees this many channel batches of each outbox, and their size counts several
/// times.
const DISCARD_STEP_CHANNEL_BATCH_COUNT: u64 = 16;
const DISCARD_COST_FACTOR: u64 = 4;

/// An input of [`Maintenance`].
pub enum MaintenanceInput {
    /// Stores a snapshot.
    Snapshot(SnapshotJob),
    /// Concerns a state root.
    StateRoot(StateRootInput),
}

impl From<StateRootInput> for Effect {
    fn from(input: StateRootInput) -> Self {
        MaintenanceInput::StateRoot(input).into()
    }
}

/// The background actor.
pub struct Maintenance {
    context: Arc<Context>,
    disk: Arc<dyn Disk>,
    index: IndexMaintainer,
    activity: ActivityMaintainer,
    plan_checker: PlanChecker,
    snapshot: Option<PendingSnapshot>,
    /// The height of the stored base snapshot, or 0.
    base_height: u64,
    /// For each region, the first hold batch that the stored snapshot needs.
    first_needed_channel_batches: Vec<u64>,
    step_count: u64,
    next_file_sync_us: u64,
    next_commit_sync_us: u64,
    scrub: Scrub,
    drain_monitor: DrainMonitor,
    ramp: Ramp,
    /// The end of the current pause of `ramp`, unless the replica is idle.
    pause_end_us: Option<u64>,
    /// Whether work that can wait yields to the replay of a backlog, or to a pause of `ramp`.
    is_deferring: bool,
    stored_commit_index: u64,
    time_record: TimeRecordWriter,
    scrub_pace: ScrubPace,
    roots: StateRootActor,
    archiver: ArchiverActor,
    peer_copy: Option<PeerCopy>,
    /// The time until which the budget is spent.
    spent_until_us: u64,
    /// Whether a message or a query has caused this poll, which then must not exceed the budget.
    has_message: bool,
}

impl Maintenance {
    pub(crate) fn new(
        context: Arc<Context>,
        disk: Arc<dyn Disk>,
        base_height: u64,
        peer_copy: Option<PeerCopy>,
    ) -> Self {
        let index = context.history.index.get_maintainer();
        Self {
            scrub: Scrub::new(&*disk, &context.history),
            drain_monitor: DrainMonitor::default(),
            ramp: Ramp::default(),
            pause_end_us: None,
            is_deferring: false,
            stored_commit_index: 0,
            time_record: TimeRecordWriter::default(),
            scrub_pace: ScrubPace::default(),
            roots: StateRootActor::default(),
            peer_copy,
            archiver: ArchiverActor::default(),
            spent_until_us: 0,
            has_message: false,
            context,
            disk,
            index,
            activity: ActivityMaintainer::default(),
            plan_checker: PlanChecker::default(),
            snapshot: None,
            base_height,
            first_needed_channel_batches: Vec::new(),
            step_count: 0,
            next_file_sync_us: 0,
            next_commit_sync_us: 0,
        }
    }

    /// Returns the cost in bytes. Flushes and merges yield to a drain, and merges also to a
    /// snapshot and its prerequisites.
    fn step_id_index(&mut self) -> io::Result<u64> {
        self.step_count += 1;
        let index = &self.context.history.index;
        index.set_flushes_postponed(self.is_deferring);
        let is_urgent = index.has_urgent_work();
        let is_merge_deferred =
            self.has_snapshot_prerequisites() && self.index.is_merging() && !index.is_backlogged();
        if (self.is_deferring || is_merge_deferred) && !is_urgent {
            return Ok(0);
        }
        if self
            .snapshot
            .as_ref()
            .is_some_and(|snapshot| index.get_durable_height() >= snapshot.height())
            && !index.is_backlogged()
            && !self.step_count.is_multiple_of(STEPS_PER_MERGE_STEP)
        {
            return Ok(0);
        }
        let factor = if is_urgent || !self.index.is_merging() { 1 } else { MERGE_COST_FACTOR };
        // A block can be executed before it is durable, but the index is never ahead of the log.
        let durable_height = self.context.get_durable_commit_index();
        let has_work = self.index.run_step(|height| {
            let compute = || self.context.history.compute_index_fingerprint(height);
            (height <= durable_height).then(compute).transpose()
        })?;
        let step_bytes = self.context.settings.index.step_entries as u64 * INDEX_BYTES_PER_ENTRY;
        Ok(if has_work { factor * step_bytes } else { 0 })
    }

    /// Returns the cost in bytes. During a drain, it compares only the plans that a snapshot needs.
    fn step_plan_check(&mut self) -> io::Result<u64> {
        let max_height = match self.is_deferring {
            true => self.snapshot.as_ref().map_or(0, PendingSnapshot::height),
            false => u64::MAX,
        };
        self.plan_checker.run_step(&self.context, max_height)
    }

    /// Returns the cost in bytes. The activity index yields to a drain, to a snapshot and its
    /// prerequisites, and to the id index, which execution waits for.
    fn step_indexes(&mut self, ports: &impl Ports) -> io::Result<u64> {
        let cost = self.step_plan_check()? + self.step_id_index()?;
        let Context { history, health, .. } = &*self.context;
        let is_paused = self.is_deferring
            || self.snapshot.is_some()
            || self.has_snapshot_prerequisites()
            || history.index.is_backlogged()
            || health.is_low_on_space();
        let cost = cost + self.activity.run_step(&self.context.history, is_paused)?;
        // No client needs the sections, so they and the next capture wait for the end of the ramp.
        let is_ramping = !self.context.executor.get().is_idle
            && self.ramp.get_percent(ports.now().monotonic_us, Priority::Low) < 100;
        let root_cost = self.roots.run_step(is_paused || is_ramping, &self.context, ports)?;
        let is_busy = cost > 0
            || self.pause_end_us.is_some()
            || self.snapshot.is_some()
            || self.roots.is_busy();
        self.context.background_work.is_maintaining_index.store(is_busy, Ordering::Relaxed);
        Ok(cost + root_cost)
    }

    fn handle_message(
        &mut self,
        from: u8,
        message: SnapshotMessage,
        ports: &impl Ports,
    ) -> io::Result<()> {
        self.has_message = true;
        match (message, &mut self.peer_copy) {
            (reply, Some(copy)) if reply.is_reply() => {
                copy.handle_reply((from, reply), &self.context, ports)?
            }
            (message, _) => self.roots.handle_input(
                StateRootInput::Message(from, message.into()),
                &self.context,
                ports,
            ),
        }
        Ok(())
    }

    fn observe_view(&mut self, now_us: u64) {
        let view = self.context.history.get_view();
        let is_draining = self.drain_monitor.observe_view(&view, now_us);
        if !is_draining {
            self.ramp.record_no_drain(now_us, self.get_ramp_rank(&view));
        } else if view.list_large_backlog_peers().next().is_some() {
            self.ramp.record_large_backlog();
        }
        let is_idle = self.context.executor.get().is_idle;
        self.pause_end_us = self.ramp.get_pause_end_us(now_us).filter(|_| !is_idle);
        let percent = if is_idle { 100 } else { self.ramp.get_percent(now_us, Priority::High) };
        self.context.background_work.mirror_merge_percent.store(percent, Ordering::Relaxed);
        self.is_deferring = is_draining || self.pause_end_us.is_some();
        // The releases that cannot read such pages refuse the directory from this version on.
        if view.administration.protocol_version >= ProtocolVersion::V3 {
            self.context.history.index.bind_pages();
        }
    }

    /// Returns the number of members that start their deferred work earlier. The leader is last.
    fn get_ramp_rank(&self, view: &RegionView) -> u64 {
        let leader = self.context.get_leader();
        let get_order = |replica: u8| (Some(replica) == leader, replica);
        let members = view.membership.get_current().members.keys();
        members.filter(|&&it| get_order(it) < get_order(self.context.replica())).count() as u64
    }

    /// Returns whether work is left that the snapshot after a drain waits for.
    fn has_snapshot_prerequisites(&self) -> bool {
        self.context.history.index.has_postponed_flushes()
            || self.context.plans.has_plan_up_to(u64::MAX)
    }

    fn record_commit_index(&mut self, ports: &impl Ports) {
        // Until the replica has caught up, the stored index tells a restore what this disk has lost.
        if self.context.health.get_identity().origin.is_outdated() {
            return;
        }
        let must_sync = ports.now().monotonic_us >= self.next_commit_sync_us;
        let index = self.context.get_durable_commit_index();
        if std::mem::replace(&mut self.stored_commit_index, index) != index || must_sync {
            // A lack of space or of file descriptors only leaves an older bound.
            _ = store_commit_index(&*self.disk, index, must_sync);
        }
        if must_sync {
            self.next_commit_sync_us = ports.now().monotonic_us + FILE_SYNC_INTERVAL_US;
        }
    }

    fn sync_files_if_due(&mut self, ports: &impl Ports) -> io::Result<()> {
        let start_us = ports.now().monotonic_us;
        if start_us >= self.next_file_sync_us {
            self.context.history.files.sync()?;
            // After a lack of space or of file descriptors, the next call tries again.
            _ = self.context.cluster_id.store_creation_time(&*self.disk);
            let duration_us = ports.now().monotonic_us - start_us;
            self.next_file_sync_us =
                start_us + FILE_SYNC_INTERVAL_US.max(FILE_SYNC_PERIOD_FACTOR * duration_us);
        }
        Ok(())
    }

    /// Returns the number of bytes written.
    fn step_snapshot(&mut self) -> io::Result<u64> {
        let Some(snapshot) = &mut self.snapshot else { return Ok(0) };
        let (byte_count, history) = (snapshot.write_chunks(&self.context)?, &self.context.history);
        if !self.context.plans.has_plan_up_to(snapshot.height()) && snapshot.can_publish(history)? {
            self.scrub.snapshot_height = snapshot.height();
            self.first_needed_channel_batches =
                snapshot.first_unresolved_channel_batches().to_vec();
            if !self.context.archive.is_disabled() && !self.context.health.is_low_on_space() {
                history.files.retain_unindexed_holds(
                    snapshot.get_activity_leaf_count(),
                    &mut self.first_needed_channel_batches,
                );
            }
            self.base_height = self.snapshot.take().expect("matched above").publish(history)?;
            self.context.background_work.is_writing_snapshot.store(false, Ordering::Relaxed);
        }
        Ok(byte_count)
    }

    /// Returns the cost in bytes. Unless space is short, it yields to all `other_cost`.
    fn step_discard(&self, other_cost: u64) -> io::Result<u64> {
        if (other_cost > 0 || self.is_deferring) && !self.context.health.is_low_on_space() {
            return Ok(0);
        }
        let files = &self.context.history.files;
        let first_needed_channel_batches =
            self.roots.limit_discard(&self.first_needed_channel_batches);
        let byte_count = files.discard_resolved_holds(
            &first_needed_channel_batches,
            DISCARD_STEP_CHANNEL_BATCH_COUNT,
        )?;
        Ok(byte_count * DISCARD_COST_FACTOR)
    }

    /// The scrub yields to the replay of a backlog.
    fn step_scrub(&mut self, now_us: u64, has_other_work: bool) -> io::Result<()> {
        let (context, pace) = (&self.context, &mut self.scrub_pace);
        pace.refill(context, now_us, has_other_work, self.is_deferring);
        while pace.can_step() {
            match self.scrub.run_step(context, &self.disk)? {
                Some(_) if self.scrub.has_failed => pace.pause_until(now_us + IDLE_INTERVAL_US),
                Some(byte_count) if self.scrub.is_awaiting_archive() => {
                    pace.charge_step(byte_count);
                    pace.pause_until(now_us + IDLE_INTERVAL_US)
                }
                Some(byte_count) => pace.charge_step(byte_count),
                None => pace.pause_until(now_us + context.settings.scrub_pause_ms * 1000),
            }
        }
        let corruption = context.history.index.take_summary_corruption();
        corruption.map_or(Ok(()), |cause| context.health.count_corruption(cause))
    }
}

impl Actor for Maintenance {
    type Input = MaintenanceInput;

    fn handle(&mut self, input: MaintenanceInput, ports: &impl Ports) -> io::Result<()> {
        match input {
            MaintenanceInput::Snapshot(job) => {
                let (context, disk) = (&self.context, self.disk.clone());
                self.snapshot = Some(PendingSnapshot::start(job, self.base_height, context, disk)?);
            }
            MaintenanceInput::StateRoot(StateRootInput::Message(from, message)) => {
                self.handle_message(from, *message, ports)?;
            }
            MaintenanceInput::StateRoot(input) => {
                self.has_message |= matches!(input, StateRootInput::Query(..));
                self.roots.handle_input(input, &self.context, ports)
            }
        }
        Ok(())
    }

    fn poll(&mut self, ports: &impl Ports) -> io::Result<Option<u64>> {
        let start_us = ports.now().monotonic_us;
        if let Some(peer_copy) = &mut self.peer_copy
            && let Some(wake_time_us) = peer_copy.poll(&self.context, ports)?
        {
            return Ok(Some(wake_time_us));
        }
        if std::mem::take(&mut self.has_message) && start_us < self.spent_until_us {
            return Ok(Some(self.spent_until_us));
        }
        self.context.health.measure_available_bytes()?;
        self.context.health.measure_corruption_age_ms(start_us / 1000);
        self.context.health.host_record.detect_stall(start_us);
        self.observe_view(start_us);
        self.record_commit_index(ports);
        self.time_record.update_record(&self.context, &*self.disk, ports);
        self.sync_files_if_due(ports)?;
        let is_paused = self.is_deferring && !self.context.health.is_low_on_space();
        self.archiver.poll(&self.context, self.scrub.snapshot_height, is_paused, ports);
        let is_for_snapshot = self.snapshot.is_some() || self.has_snapshot_prerequisites();
        let index_cost = match self.step_indexes(ports) {
            // Derived files are being built again from archived blocks, which may return.
            Err(error) if is_archive_error(&error) => 0,
            result => result?,
        };
        let cost = index_cost + self.step_snapshot()?;
        let cost = cost + self.step_discard(cost)?;
        self.step_scrub(start_us, cost > 0)?;
        let delay_us = match cost {
            0 => {
                let wake_time_us = start_us + IDLE_INTERVAL_US;
                return Ok(Some(self.pause_end_us.map_or(wake_time_us, |it| it.min(wake_time_us))));
            }
            // Memtables or runs would otherwise accumulate without bound.
            _ if self.context.history.index.is_backlogged() => 0,
            byte_count => byte_count * 1_000_000 / self.context.get_background_bytes_per_second(),
        };
        let priority = if is_for_snapshot { Priority::High } else { Priority::Low };
        self.ramp.charge_step(start_us, delay_us, priority);
        self.spent_until_us = start_us + delay_us;
        Ok(Some(self.spent_until_us))
    }
}
