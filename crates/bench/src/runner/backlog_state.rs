//! Gives a fast-forwarded backlog the page cache of a long outage, and records its state.

use anyhow::Result;

use super::Runner;
use crate::data_directories::DataDirectories;
use crate::monitor::Sample;
use crate::progress::Stage;
use crate::report::BacklogAtHeal;

impl Runner {
    /// Evicts the history of the local replicas, and returns their number.
    pub(super) async fn evict_history(&self) -> Result<usize> {
        let directories = DataDirectories::find_local(&self.context.cluster_file);
        tokio::task::spawn_blocking(move || directories.evict_history()).await?
    }

    /// Evicts what the scrub and the load have read or written since the `backlog` step.
    pub(super) async fn evict_backlog(&mut self, stage: &Stage) -> Result<usize> {
        let evicted_count = self.evict_history().await?;
        let replica_count = DataDirectories::find_local(&self.context.cluster_file).replica_count;
        if evicted_count < replica_count {
            let warning = format!(
                "the backlog was not evicted from the page cache of {} of {replica_count} \
                 replicas, because cluster.json names no data_directory on a local disk for them",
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
            background_work_replica_count: replicas.filter(|it| it.has_background_work).count(),
        });
    }
}
