//! The thread that sends one shard's requests.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context as _, Result};
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};
use zledger_config::CoreSet;

use super::finality::FinalityProbe;
use super::pacer::Pacer;
use crate::context::{Context, Traffic};
use crate::history::{Timestamp, Transfer};
use crate::scenario::Load;
use crate::session::{Recording, Session, TimedSample};
use crate::workload::Workload;

/// Status reads choose among this many recently acknowledged transfers.
const RECENT_TRANSFER_COUNT: usize = 16_384;
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The requests that a shard sends.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ShardRole {
    /// New transfers, and reads of the present.
    Live,
    /// Requests for transfers of the whole run. Their replies are large and may come late in
    /// bursts, which would delay the measured transfers on a shared thread.
    History,
}

/// The state that a shard's requests share. Every request in flight holds a reference.
pub struct Shard {
    pub session: Arc<Session>,
    pub role: ShardRole,
    /// Closed when the load stops.
    pub loads: watch::Receiver<Load>,
    recent_transfers: Mutex<VecDeque<Transfer>>,
    /// Only a region's first live shard has one.
    finality_probe: Option<FinalityProbe>,
}

/// Starts shard `index` of the `shard_count` with `role`. Its record is delivered after `loads` closes.
pub fn start_shard(
    context: &Arc<Context>,
    region: usize,
    role: ShardRole,
    index: usize,
    shard_count: usize,
    loads: watch::Receiver<Load>,
    is_host_shared: bool,
) -> Result<oneshot::Receiver<Result<Recording>>> {
    let shard = Arc::new(Shard {
        session: Session::new(context, region, Traffic::Live)?,
        role,
        loads,
        recent_transfers: Mutex::new(VecDeque::with_capacity(RECENT_TRANSFER_COUNT)),
        finality_probe: (role == ShardRole::Live && index == 0)
            .then(|| FinalityProbe::new(context.layout.get_region_count())),
    });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let pacer = Pacer::new(shard.clone(), shard_count);
    let prefix = if role == ShardRole::Live { "load" } else { "history" };
    let name = format!("{prefix}-{}-{index}", context.get_region_name(region));
    let (sender, receiver) = oneshot::channel();
    thread::Builder::new().name(name).spawn(move || {
        // A real client does not wait behind the replicas' bulk threads. A failure only costs latency.
        if is_host_shared && role == ShardRole::Live {
            _ = CoreSet::Foreground.confine_thread();
        }
        // A closed receiver means that the run was cancelled.
        let _ = sender.send(runtime.block_on(shard.run(pacer)));
    })?;
    Ok(receiver)
}

impl Shard {
    /// Submits `batch`, and sends `duplicates` again after `retry_delay`.
    pub async fn submit_batch(
        self: Arc<Self>,
        batch: Vec<Transfer>,
        duplicates: Vec<Transfer>,
        retry_delay: Duration,
        scheduled_at: Timestamp,
    ) {
        let microseconds = self.session.context.clock.read_time().saturating_sub(scheduled_at);
        self.session.recording.lock().send_delays.push(TimedSample { scheduled_at, microseconds });
        if !duplicates.is_empty() {
            tokio::spawn(self.clone().send_duplicates(duplicates, retry_delay));
        }
        // The session has recorded any error.
        let Ok(outcomes) = self.session.submit_transfers(&batch, scheduled_at).await else {
            return;
        };
        if let Some(probe) = &self.finality_probe {
            probe.offer_transfers(&self.session, &batch, &outcomes, scheduled_at);
        }
        let mut recent = self.recent_transfers.lock();
        recent.truncate(RECENT_TRANSFER_COUNT - 1);
        recent.push_front(batch[0]);
    }

    /// Returns a recently acknowledged transfer, if there is one.
    pub fn draw_recent_transfer(&self, workload: &mut Workload) -> Option<Transfer> {
        let recent = self.recent_transfers.lock();
        (!recent.is_empty()).then(|| recent[workload.draw_index(recent.len())])
    }

    /// Keeps one request in flight until `loads` changes.
    pub async fn run_closed_loop(
        self: Arc<Self>,
        mut workload: Workload,
        load: Load,
        loads: watch::Receiver<Load>,
    ) {
        let retry_delay = Duration::from_secs_f64(load.retry_delay_seconds);
        while loads.has_changed().is_ok_and(|has_changed| !has_changed) {
            let batch = workload.draw_batch(load.batch_size);
            let duplicates = workload.draw_duplicates(&batch);
            let now = self.session.context.clock.read_time();
            self.clone().submit_batch(batch, duplicates, retry_delay, now).await;
        }
    }

    async fn send_duplicates(self: Arc<Self>, duplicates: Vec<Transfer>, delay: Duration) {
        if !delay.is_zero() {
            let _ = tokio::time::timeout(delay, self.wait_until_stopped()).await;
        }
        let _ = self.session.resend_transfers(&duplicates).await;
    }

    async fn run(self: Arc<Self>, pacer: Pacer) -> Result<Recording> {
        let pacing = tokio::spawn(pacer.run());
        if let Some(probe) = &self.finality_probe {
            probe.poll_transfers(&self.session, || self.loads.has_changed().is_err()).await;
        }
        pacing.await?.context("the timer of the load failed")?;
        while Arc::strong_count(&self) > 1 {
            tokio::time::sleep(IDLE_POLL_INTERVAL).await;
        }
        Ok(self.session.take_recording())
    }

    async fn wait_until_stopped(&self) {
        let _ = self.loads.clone().wait_for(|_| false).await;
    }
}
