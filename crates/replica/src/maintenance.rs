//! The background actor: it syncs the derived files, builds the indexes and writes snapshots, all
//! within one budget of disk bandwidth, because the log's syncs queue behind these writes.
//! When it has no such work, it runs the scrub.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use zledger_state::{Ledger, Snapshot};
use zledger_storage::{Disk, IndexMaintainer, SnapshotWriter};
use zledger_types::LinkMode;
use zledger_types::encoding::Format;

use crate::activity::ActivityMaintainer;
use crate::context::Context;
use crate::history::{History, SnapshotLayout};
use crate::scrub::Scrub;
use crate::{Actor, Ports};

const FILE_SYNC_INTERVAL_US: u64 = 2_000_000;
const IDLE_INTERVAL_US: u64 = 50_000;
const INDEX_BYTES_PER_ENTRY: u64 = 13;

/// A captured state that is not yet stored.
pub struct SnapshotJob {
    height: u64,
    layout: SnapshotLayout,
    chunks: Box<Snapshot>,
    /// For each region, the first hold parcel that a restart from this snapshot reads.
    first_unresolved_parcels: Vec<u64>,
}

impl SnapshotJob {
    /// `term` is that of the last executed entry.
    pub(crate) fn capture(ledger: &mut Ledger, history: &History, term: u64) -> Self {
        history.index.request_flush(ledger.height());
        Self {
            height: ledger.height(),
            layout: SnapshotLayout { term, lengths: history.files.get_lengths() },
            chunks: Box::new(ledger.create_snapshot()),
            first_unresolved_parcels: ledger.get_first_unresolved_parcels(),
        }
    }
}

/// The background actor.
pub struct Maintenance {
    context: Arc<Context>,
    disk: Arc<dyn Disk>,
    index: IndexMaintainer,
    activity: ActivityMaintainer,
    snapshot: Option<(SnapshotJob, SnapshotWriter)>,
    /// Whether `snapshot` has written all its chunks.
    is_snapshot_written: bool,
    next_file_sync_us: u64,
    scrub: Scrub,
    next_scrub_us: u64,
}

impl Maintenance {
    pub(crate) fn new(context: Arc<Context>, disk: Arc<dyn Disk>) -> Self {
        let index = context.history.index.get_maintainer();
        Self {
            scrub: Scrub::new(&*disk, context.history.get_height() > 0),
            next_scrub_us: 0,
            context,
            disk,
            index,
            activity: ActivityMaintainer::default(),
            snapshot: None,
            is_snapshot_written: false,
            next_file_sync_us: 0,
        }
    }

    /// Returns the number of bytes written.
    fn step_id_index(&mut self) -> io::Result<u64> {
        let has_work = self.index.run_step()?;
        let step_bytes = self.context.settings.index.step_entries as u64 * INDEX_BYTES_PER_ENTRY;
        Ok(if has_work { step_bytes } else { 0 })
    }

    /// Returns the cost in bytes. The activity index yields to a replay, and to the id index, which
    /// execution waits for.
    fn step_indexes(&mut self) -> io::Result<u64> {
        let Context { history, health, .. } = &*self.context;
        let is_paused =
            self.is_draining() || history.index.is_backlogged() || health.is_low_on_space();
        let cost =
            self.step_id_index()? + self.activity.run_step(&self.context.history, is_paused)?;
        self.context.is_maintaining_index.store(cost > 0, Ordering::Relaxed);
        Ok(cost)
    }

    fn is_draining(&self) -> bool {
        let view = self.context.history.get_view();
        view.peers.iter().any(|peer| peer.link.mode == LinkMode::Reconciling)
    }

    /// Returns the number of bytes written.
    fn step_snapshot(&mut self) -> io::Result<u64> {
        let Some((job, writer)) = &mut self.snapshot else { return Ok(0) };
        if !self.is_snapshot_written
            && let Some(chunk) = job.chunks.next()
        {
            writer.write_chunk(&chunk)?;
            return Ok(chunk.len() as u64);
        }
        self.is_snapshot_written = true;
        // A restart resumes from the snapshot, so everything that it refers to must be durable.
        let history = &self.context.history;
        if history.index.get_durable_height() >= job.height
            && history.is_durable(job.height, job.layout.term)?
        {
            let (job, writer) = self.snapshot.take().expect("matched above");
            history.files.sync()?;
            history.files.activity.sync()?;
            writer.finish()?;
            history.files.discard_resolved_holds(&job.first_unresolved_parcels)?;
            self.scrub.has_snapshot = true;
            tracing::info!(job.height, "wrote a snapshot");
            self.context.is_writing_snapshot.store(false, Ordering::Relaxed);
        }
        Ok(0)
    }

    /// Returns the time until the next poll. The scrub yields to the replay of a backlog.
    fn step_scrub(&mut self, now_us: u64) -> io::Result<u64> {
        let (context, settings) = (&self.context, &self.context.settings);
        if self.is_draining() || context.is_suspended || settings.scrub_bytes_per_second == 0 {
            return Ok(IDLE_INTERVAL_US);
        }
        if now_us >= self.next_scrub_us {
            self.next_scrub_us = now_us
                + match self.scrub.run_step(context, &self.disk)? {
                    Some(byte_count) => byte_count * 1_000_000 / settings.scrub_bytes_per_second,
                    None => settings.scrub_pause_ms * 1000,
                };
        }
        Ok(IDLE_INTERVAL_US.min(self.next_scrub_us - now_us))
    }
}

impl Actor for Maintenance {
    type Input = SnapshotJob;

    fn handle(&mut self, job: SnapshotJob, _ports: &impl Ports) -> io::Result<()> {
        let mut writer = SnapshotWriter::create(self.disk.clone(), job.height)?;
        writer.write_chunk(&job.layout.encode())?;
        (self.snapshot, self.is_snapshot_written) = (Some((job, writer)), false);
        Ok(())
    }

    fn poll(&mut self, ports: &impl Ports) -> io::Result<Option<u64>> {
        let start_us = ports.now().monotonic_us;
        self.context.health.measure_available_bytes()?;
        if start_us >= self.next_file_sync_us {
            self.next_file_sync_us = start_us + FILE_SYNC_INTERVAL_US;
            self.context.history.files.sync()?;
        }
        let delay_us = match self.step_indexes()? + self.step_snapshot()? {
            0 => self.step_scrub(start_us)?,
            // Memtables would otherwise accumulate without bound.
            _ if self.context.history.index.is_backlogged() => 0,
            byte_count => {
                byte_count * 1_000_000 / self.context.settings.background_bytes_per_second
            }
        };
        Ok(Some(start_us + delay_us))
    }
}
