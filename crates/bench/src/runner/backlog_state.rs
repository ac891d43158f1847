//! Gives a fast-forwarded backlog the state that a long outage leaves, and records that state.

use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::{Instant, sleep};

use super::Runner;
use super::waiting::wait_until;
use crate::data_directories::DataDirectories;
use crate::deferred_work::{MIN_IDLE_US, ReplicaWatch};
use crate::monitor::Sample;
use crate::progress::Stage;
use crate::report::BacklogAtHeal;

/// A smaller backlog postpones too little work to wait for.
const MIN_AGED_TRANSFER_COUNT: u64 = 200_000;
/// The timeout has this many seconds, and as many again for each million transfers of a region.
/// That is about four times the measured duration; see `journal/benchmark-realism.md`.
const AGING_TIMEOUT_SECONDS: f64 = 30.0;
/// A replica notices within this time that it is idle, and starts the snapshot that is then due.
const IDLE_DETECTION_DELAY: Duration = Duration::from_secs(2);

impl Runner {
    /// Completes what hours would have done gradually: the snapshots and merges that a backlog of
    /// `transfer_count` per region postponed, and the writeback of its files.
    pub(super) async fn age_backlog(&mut self, transfer_count: u64, stage: &Stage) -> Result<()> {
        if transfer_count >= MIN_AGED_TRANSFER_COUNT {
            let seconds = AGING_TIMEOUT_SECONDS * (1.0 + transfer_count as f64 / 1e6);
            let (timeout, started_at) = (Duration::from_secs(seconds as u64), Instant::now());
            // An idle replica works many times as fast. The second wait is for any work that it
            // began just before the transfers resumed.
            let loads = self.get_load_generator().pause_transfers();
            sleep(IDLE_DETECTION_DELAY).await;
            let result = self.wait_for_background_work(timeout, stage).await;
            self.get_load_generator().restore_loads(loads);
            let result = match result {
                Ok(()) => self.wait_for_background_work(timeout, stage).await,
                error => error,
            };
            let seconds = started_at.elapsed().as_secs_f64();
            match result {
                Ok(()) => stage.print_result(&format!("no background work after {seconds:.1} s")),
                Err(error) => self.add_warning(error.to_string(), stage),
            }
        }
        self.evict_history().await.map(drop)
    }

    async fn wait_for_background_work(&self, timeout: Duration, stage: &Stage) -> Result<()> {
        let mut watch = ReplicaWatch::new(&self.monitor.get_sample());
        let check_idle = async || {
            let sample = self.monitor.get_sample();
            watch.record_sample(&sample, MIN_IDLE_US, |state| !state.has_background_work);
            let busy_count = watch.count_pending();
            stage.set_message(format!("{busy_count} replicas have background work"));
            ensure!(busy_count == 0, "{busy_count} replicas have the backlog's background work");
            Ok(())
        };
        wait_until(timeout, check_idle).await
    }

    /// Evicts the history of the local replicas, or with a hook of all, and returns their number.
    async fn evict_history(&self) -> Result<usize> {
        let directories = DataDirectories::find_local(&self.context.cluster_file);
        if std::env::var_os("ZLEDGER_KEEP_CACHE").is_some() {
            rustix::fs::sync();
            return Ok(directories.replica_count);
        }
        if let Some(hook) = &self.hook {
            return hook.run(&["evict"]).await.map(|()| directories.replica_count);
        }
        tokio::task::spawn_blocking(move || directories.evict_history()).await?
    }

    /// Evicts what the scrub and the load have read or written since the `backlog` step.
    pub(super) async fn evict_backlog(&mut self, stage: &Stage) -> Result<usize> {
        let evicted_count = self.evict_history().await?;
        let replica_count = DataDirectories::find_local(&self.context.cluster_file).replica_count;
        if evicted_count < replica_count {
            let warning = format!(
                "the backlog was not evicted from the page cache of {} of {replica_count} \
                 replicas, because there is no --hook, and cluster.json names no data_directory on a \
                 local disk for them",
                replica_count - evicted_count
            );
            self.add_warning(warning, stage);
        }
        Ok(evicted_count)
    }

    /// Keeps the state at the heal that has the largest backlog.
    pub(super) fn record_backlog(&mut self, sample: &Sample, evicted_replica_count: usize) {
        let (recorded, buffered_count) =
            (&mut self.record.report.backlog_at_heal, sample.count_buffered());
        if buffered_count <= recorded.as_ref().map_or(0, |backlog| backlog.buffered_count) {
            return;
        }
        let links = sample.links.iter().flatten().filter(|link| link.count_buffered() > 0);
        let parcel_count: Option<u64> = links.map(|link| link.buffered_parcel_count).sum();
        let replicas = sample.replicas.iter().flatten().flatten();
        *recorded = Some(BacklogAtHeal {
            buffered_count,
            parcel_count,
            mean_parcel_size: (parcel_count.filter(|&count| count > 0))
                .map(|count| buffered_count as f64 / count as f64),
            evicted_replica_count,
            background_work_replica_count: replicas
                .filter(|replica_state| replica_state.has_background_work)
                .count(),
        });
    }
}
