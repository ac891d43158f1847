//! Waits for states of the cluster.

use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use tokio::time::{Instant, sleep};
use zledger_client::api;

use super::Runner;
use crate::documents::convert_checkpoint;
use crate::history::Checkpoint;
use crate::progress::Stage;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Long enough for a wiped replica to catch up on the reference history.
const REPLICA_TIMEOUT: Duration = Duration::from_mins(10);
/// Several times the 30 s after which an autonomous link flushes its outbox.
const PROGRESS_TIMEOUT: Duration = Duration::from_mins(2);
/// Several times the interval between checkpoints.
const CHECKPOINT_INTERVAL_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a replica that no supervisor of this machine runs may take to answer again.
const MAX_REMOTE_DOWNTIME: Duration = Duration::from_secs(30);

/// Polls `condition` until it returns `Ok`, and fails with its last `Err` after `timeout`.
pub async fn wait_until<T>(
    timeout: Duration,
    mut condition: impl AsyncFnMut() -> Result<T>,
) -> Result<T> {
    let deadline = Instant::now() + timeout;
    loop {
        match condition().await {
            Ok(value) => return Ok(value),
            Err(error) if Instant::now() >= deadline => bail!("{error:#} after {timeout:?}"),
            Err(_) => sleep(POLL_INTERVAL).await,
        }
    }
}

impl Runner {
    /// Waits until every replica answers and is ready. See [`Self::wait_for_replicas`].
    pub(super) async fn wait_until_healthy(
        &self,
        max_downtime: Option<Duration>,
        stage: &Stage,
    ) -> Result<()> {
        self.wait_for_replicas(max_downtime, stage, |_, _| Ok(())).await
    }

    /// A supervisor reports a replica that exits, so one that only starts slowly has no limit.
    pub(super) fn get_max_downtime(&self) -> Option<Duration> {
        self.controller.is_none().then_some(MAX_REMOTE_DOWNTIME)
    }

    /// Waits until [`Self::check_replicas`] passes. It fails at once on an alarm, a quarantine, or a
    /// replica that has not answered for `max_downtime`.
    async fn wait_for_replicas(
        &self,
        max_downtime: Option<Duration>,
        stage: &Stage,
        check: impl Fn(usize, &api::Status) -> Result<()>,
    ) -> Result<()> {
        let check_all = async || {
            let down = max_downtime
                .map(|duration| self.monitor.list_down_replicas(duration))
                .unwrap_or_default();
            if !down.is_empty() {
                return Ok(Err(anyhow!(down.join("; "))));
            }
            if let Err(error) = self.monitor.check_quarantines() {
                return Ok(Err(error));
            }
            let result = self.check_replicas(&check);
            result.inspect_err(|error| stage.set_message(error.to_string())).map(Ok)
        };
        self.wait_unless_stopped(REPLICA_TIMEOUT, check_all).await?
    }

    /// Like [`wait_until`], but fails at once if an alarm stops a region. A timeout also names the
    /// replicas that are down.
    async fn wait_unless_stopped<T>(
        &self,
        timeout: Duration,
        condition: impl AsyncFnMut() -> Result<T>,
    ) -> Result<T> {
        tokio::select! {
            biased;
            error = self.wait_for_alarm() => Err(error),
            result = wait_until(timeout, condition) => {
                result.map_err(|error| anyhow!("{error:#}{}", self.describe_down_replicas()))
            }
        }
    }

    async fn wait_for_alarm(&self) -> anyhow::Error {
        loop {
            match self.monitor.check_alarms(|_| true) {
                Ok(()) => sleep(POLL_INTERVAL).await,
                Err(error) => return error,
            }
        }
    }

    /// Returns a suffix for the message of a timeout, which is empty if all replicas answer.
    pub(super) fn describe_down_replicas(&self) -> String {
        let descriptions = self.monitor.list_down_replicas(Duration::ZERO).into_iter();
        descriptions.flat_map(|description| ["; ".to_owned(), description]).collect()
    }

    /// Waits until the changes up to `heights` are applied, checkpointed and mirrored everywhere,
    /// and no replica has background work, so that none of it slows the baseline.
    pub(super) async fn wait_until_idle(&self, heights: &[u64], stage: &Stage) -> Result<()> {
        let number = self.wait_for_checkpoint(0, heights, |_| true).await?.number;
        let check_idle = |region: usize, status: &api::Status| {
            let (height, readable) = (status.height, status.readable_checkpoint);
            ensure!(
                height >= heights[region],
                "is at height {height}, expected {}",
                heights[region]
            );
            ensure!(
                heights.len() == 1 || readable >= number,
                "reads at checkpoint {readable}, expected {number}"
            );
            ensure!(!status.has_background_work, "has background work");
            Ok(())
        };
        self.wait_for_replicas(self.get_max_downtime(), stage, check_idle).await
    }

    /// Waits until the latest checkpoint of `region` covers `heights` and satisfies `predicate`.
    pub(super) async fn wait_for_checkpoint(
        &self,
        region: usize,
        heights: &[u64],
        predicate: impl Fn(&Checkpoint) -> bool,
    ) -> Result<Checkpoint> {
        let name = self.context.get_region_name(region);
        let read_checkpoint = async || {
            let Some(reply) = self.read_latest_checkpoint(region).await? else {
                bail!("{name} has no checkpoint")
            };
            let checkpoint = convert_checkpoint(&self.context.layout, &reply)?;
            let is_expected = checkpoint.covers_heights(heights) && predicate(&checkpoint);
            ensure!(
                is_expected,
                "{name} has {checkpoint:?}, expected one that settles heights {heights:?}"
            );
            Ok(checkpoint)
        };
        self.wait_unless_stopped(PROGRESS_TIMEOUT, read_checkpoint).await
    }

    /// Returns a checkpoint that covers the present, or the latest one if the ledger makes no more.
    pub(super) async fn wait_for_new_checkpoint(&self) -> Result<Option<api::Checkpoint>> {
        let heights = self.monitor.fetch_sample(&self.auditor).await.heights;
        let covering = self.wait_for_checkpoint(0, &heights, |_| true);
        let _ = tokio::time::timeout(CHECKPOINT_INTERVAL_TIMEOUT, covering).await;
        self.read_latest_checkpoint(0).await
    }

    /// Waits until no cross-region transfer is held, for as long as their number keeps falling.
    pub(super) async fn wait_until_drained(&self, stage: &Stage) -> Result<()> {
        let mut buffered_count = self.monitor.fetch_sample(&self.auditor).await.count_buffered();
        while buffered_count > 0 {
            let read_lower_count = async || {
                let sample = self.monitor.get_sample();
                stage.set_message(sample.describe_links());
                ensure!(
                    sample.count_buffered() < buffered_count,
                    "no progress with {}",
                    sample.describe_links()
                );
                Ok(sample.count_buffered())
            };
            buffered_count = self.wait_unless_stopped(PROGRESS_TIMEOUT, read_lower_count).await?;
        }
        Ok(())
    }

    /// Checks that every polled replica that was not removed answers, is ready, and passes `check`.
    fn check_replicas(&self, check: impl Fn(usize, &api::Status) -> Result<()>) -> Result<()> {
        for (region, name) in self.context.scenario.regions.iter().enumerate() {
            let statuses = self.monitor.list_statuses(region);
            for index in self.monitor.list_members(region) {
                let Some(status) = statuses.iter().find(|status| status.replica == index) else {
                    bail!("replica {name}-{index} does not answer")
                };
                let waiting_for = status.waiting_for.as_deref().unwrap_or("a leader");
                ensure!(status.ready, "replica {name}-{index} waits for {waiting_for}");
                check(region, status).map_err(|error| anyhow!("replica {name}-{index} {error}"))?;
            }
        }
        Ok(())
    }
}
